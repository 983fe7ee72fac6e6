//! Counts what a run reached: its own faults and outcomes, and the product's counters.

use metrics::{Counter, Gauge, Histogram, Key, KeyName, Metadata, Recorder, SharedString, Unit};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

/// How often each fault or path was reached.
pub type Coverage = BTreeMap<String, u64>;

pub fn reached(what: impl Into<SharedString>) {
    metrics::counter!(what.into()).increment(1);
}

pub fn measure<T>(run: impl FnOnce() -> T) -> (T, Coverage) {
    let counters = Counters::default();
    let result = metrics::with_local_recorder(&counters, run);
    let named = counters.0.into_inner().into_iter().map(|(key, times)| {
        let mut name = key.name().replace("tidewater_", "counter: ").replace("_total", "");
        name.extend(key.labels().flat_map(|label| [" ", label.value()]));
        (name, times.load(Ordering::Relaxed))
    });
    (result, named.filter(|(_, times)| *times > 0).collect())
}

#[derive(Default)]
struct Counters(RefCell<BTreeMap<Key, Arc<AtomicU64>>>);

impl Recorder for Counters {
    fn describe_counter(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_gauge(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}
    fn describe_histogram(&self, _: KeyName, _: Option<Unit>, _: SharedString) {}

    fn register_counter(&self, key: &Key, _: &Metadata<'_>) -> Counter {
        Counter::from_arc(self.0.borrow_mut().entry(key.clone()).or_default().clone())
    }

    fn register_gauge(&self, _: &Key, _: &Metadata<'_>) -> Gauge {
        Gauge::noop()
    }

    fn register_histogram(&self, _: &Key, _: &Metadata<'_>) -> Histogram {
        Histogram::noop()
    }
}
