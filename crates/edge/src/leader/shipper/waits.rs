//! How long a group's records wait for each lake node. The lake compares those times, and takes the shards
//! from a node that is far slower than the others.

use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::NodeId;

/// A shipment's outcome says something about its node for this long.
const OUTCOME_LASTS: Duration = Duration::from_secs(4);
/// A large shipment takes its time on any node. At this speed, that is not counted as a wait.
const BYTES_A_SECOND: f64 = 2e6;

#[derive(Default)]
pub struct Waits(BTreeMap<NodeId, Wait>);

#[derive(Default)]
struct Wait {
    /// The shipments that have had no answer, by number, each with the time from which it waits.
    unanswered: BTreeMap<u64, Duration>,
    /// The same time for the first of those that have failed since the node last took some records.
    failing_since: Option<Duration>,
    /// Of the last shipment of which it took some.
    took: Duration,
    answered_at: Duration,
}

impl Waits {
    pub fn begin(&mut self, to: NodeId, number: u64, bytes: u64, now: Duration) {
        self.forget_old(now);
        let since = now + Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND);
        self.0.entry(to).or_default().unanswered.insert(number, since);
    }

    pub fn end(&mut self, to: NodeId, number: u64, took_some: bool, now: Duration) {
        let Some(wait) = self.0.get_mut(&to) else { return };
        let Some(since) = wait.unanswered.remove(&number) else { return };
        wait.answered_at = now;
        match took_some {
            true => (wait.failing_since, wait.took) = (None, now.saturating_sub(since)),
            false => _ = wait.failing_since.get_or_insert(since),
        }
    }

    /// For each of the `ingesters` that has lately been sent records.
    pub fn report(&mut self, ingesters: &[NodeId], now: Duration) -> Vec<(NodeId, Duration)> {
        self.forget_old(now);
        self.0.retain(|node, _| ingesters.contains(node));
        let longest = |wait: &Wait| {
            let since =
                wait.unanswered.values().next().into_iter().chain(&wait.failing_since).min();
            wait.took.max(now.saturating_sub(*since.unwrap_or(&now)))
        };
        self.0.iter().map(|(node, wait)| (*node, longest(wait))).collect()
    }

    fn forget_old(&mut self, now: Duration) {
        self.0.retain(|_, it| !it.unanswered.is_empty() || now < it.answered_at + OUTCOME_LASTS);
    }
}

#[test]
fn a_wait_goes_on_through_failures_and_ends_when_records_are_taken() {
    let (mut waits, node, at) = (Waits::default(), NodeId(1), Duration::from_secs);
    for second in 0..9 {
        waits.begin(node, second, 0, at(second));
        waits.end(node, second, false, at(second));
    }
    waits.begin(node, 9, 0, at(9));
    assert_eq!(waits.report(&[node], at(10)), [(node, at(10))]);
    waits.end(node, 9, true, at(11));
    assert_eq!(waits.report(&[node], at(12)), [(node, at(2))]);
    assert_eq!(waits.report(&[node], at(20)), []);

    waits.begin(node, 10, 40_000_000, at(20));
    assert_eq!(waits.report(&[node], at(41)), [(node, at(1))]);
    assert_eq!(waits.report(&[NodeId(2)], at(41)), []);
}
