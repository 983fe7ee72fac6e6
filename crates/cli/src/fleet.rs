//! Doing one thing to many databases.

use crate::remote::{PROGRESS_GAP, Remote};
use serde_json::Value;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::channel;
use std::time::Instant;

/// Gives a report for each name, in their order, and says every few seconds how far it is.
pub fn for_each(
    remote: &Remote,
    names: &[String],
    at_once: usize,
    work: impl Fn(&str) -> Value + Sync,
) -> Vec<Value> {
    let (next, work, (finished, all)) = (&AtomicUsize::new(0), &work, channel());
    let mut reports = vec![Value::Null; names.len()];
    std::thread::scope(|scope| {
        for finished in vec![finished; at_once.min(names.len())] {
            scope.spawn(move || {
                let places = std::iter::repeat_with(|| next.fetch_add(1, Relaxed));
                for place in places.take_while(|place| *place < names.len()) {
                    _ = finished.send((place, work(&names[place])));
                }
            });
        }
        let mut said = Instant::now();
        for (done, (place, report)) in (1..).zip(all) {
            reports[place] = report;
            if said.elapsed() > PROGRESS_GAP {
                remote.remark(&format!("{done} of {} databases are done.", names.len()));
                said = Instant::now();
            }
        }
    });
    reports
}
