//! An edge's leave to serve, which ends unless the lake or the catalog renews it.
//!
//! A lease counts from the start of a read of `head` or of the catalog, and travels only together with
//! the fences that this read found. So once a group is fenced in both places, every lease that would
//! let it serve has run out one length later, whoever has passed it on. No two clocks are compared but
//! for their rates.

use crate::planted::planted;
use crate::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const DEFAULT_LENGTH: Duration = Duration::from_hours(1);
/// Why an operator's word granted no lease, and what to do.
pub const NEEDS_KEYS: &str = "since an edge that is cut off can't tell whether a token was revoked: run \
     `tidewater cluster vouch` with `--keys FOLDER`, naming the cluster's keys folder or any node's";
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);

/// What one node tells another of the leases that it knows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Renewal {
    pub fenced: BTreeSet<GroupId>,
    /// How long each edge's lease still had to run, at some instant after the question was asked, and
    /// the length that it was granted with.
    pub left: BTreeMap<NodeId, (Duration, Duration)>,
}

impl Renewal {
    /// What a read of `head` or of the catalog gives to one edge.
    pub fn whole(edge: NodeId, length: Duration, fenced: BTreeSet<GroupId>) -> Self {
        Self { fenced, left: [(edge, (length, length))].into() }
    }

    /// As if no lease had been granted for more than this. A write-off goes by the lengths that edges have
    /// now, and other nodes may remember leases from before those were shortened.
    #[must_use]
    pub fn granted_for_at_most(mut self, most: Duration) -> Self {
        for (left, length) in self.left.values_mut() {
            (*left, *length) =
                (left.saturating_sub(length.saturating_sub(most)), most.min(*length));
        }
        self
    }
}

/// The leases that one node knows, by its steady clock. It keeps them only in memory.
#[derive(Debug, Default)]
pub struct Leases {
    fenced: BTreeSet<GroupId>,
    /// The end and the length of each edge's latest.
    ends: BTreeMap<NodeId, (Duration, Duration)>,
}

impl Leases {
    /// Takes the answer to a question that was `asked` then. It may be late, doubled or overtaken.
    pub fn take(&mut self, asked: Duration, renewal: Renewal) {
        self.fenced.extend(renewal.fenced.iter().filter(|_| !planted("renew-without-the-fences")));
        for (edge, (left, length)) in renewal.left {
            let end = asked.saturating_add(left);
            let known = self.ends.entry(edge).or_insert((end, length));
            // Their starts are compared, which may be before this clock's zero.
            if end.saturating_add(known.1) > known.0.saturating_add(length) {
                *known = (end, length);
            }
        }
    }

    pub fn pass_on(&self, now: Duration) -> Renewal {
        let now = if planted("lengthen-a-lease-in-passing") { now / 2 } else { now };
        let left = self
            .ends
            .iter()
            .filter_map(|(edge, (end, length))| Some((*edge, (end.checked_sub(now)?, *length))));
        Renewal { fenced: self.fenced.clone(), left: left.collect() }
    }

    pub fn is_fenced(&self, group: GroupId) -> bool {
        self.fenced.contains(&group)
    }

    pub fn left(&self, edge: NodeId, now: Duration) -> Duration {
        self.ends.get(&edge).map_or(Duration::ZERO, |(end, _)| end.saturating_sub(now))
    }
}

/// Whether a lease has missed several renewals.
pub fn is_overdue(left: Duration, length: Duration) -> bool {
    left < length - length / 10
}

/// How long an edge waits before it asks one source again, which has now failed so many times in a row.
pub fn pause(left: Duration, length: Duration, failures: u32) -> Duration {
    let usual = (length / 30).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
    match failures {
        _ if left.is_zero() => SHORTEST_PAUSE,
        0 => usual,
        _ => (SHORTEST_PAUSE * (1 << (failures - 1).min(5))).min(usual),
    }
}

/// How long a write-off that has fenced its groups must wait for an edge, to which neither the lake nor
/// the catalog has granted anything for `silent_for`. The margin is for the clocks that measure that wait,
/// which NTP may be speeding up.
pub fn wait_after_fence(length: Duration, silent_for: Duration) -> Duration {
    (length + length / crate::clock::SLEW + Duration::from_millis(500)).saturating_sub(silent_for)
}

/// A time in words, to the second, such as `59m 58s`.
pub fn in_words(time: Duration) -> String {
    let seconds = i64::try_from(time.as_millis().div_ceil(1000)).unwrap_or(i64::MAX);
    format!("{:#}", jiff::SignedDuration::from_secs(seconds))
}

#[cfg(test)]
mod tests {
    use super::*;

    const EDGE: NodeId = NodeId(1);
    const fn secs(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn a_write_off_outwaits_a_lease_though_its_clock_runs_a_tenth_fast() {
        assert!(wait_after_fence(secs(3600), Duration::ZERO).div_f64(1.101) > secs(3600));
    }

    #[test]
    fn a_lease_counts_from_its_question_and_never_grows_by_being_passed_on() {
        let (mut first, mut second) = (Leases::default(), Leases::default());
        first.take(secs(100), Renewal::whole(EDGE, secs(60), [GroupId(7)].into()));
        first.take(secs(90), Renewal::whole(EDGE, secs(60), BTreeSet::new()));
        assert_eq!(first.left(EDGE, secs(130)), secs(30));
        // The second's clock is 125 s behind, and its question took 2 s to arrive.
        second.take(secs(3), first.pass_on(secs(130)));
        assert_eq!(second.left(EDGE, secs(5)), secs(28));
        assert!(second.is_fenced(GroupId(7)));
        first.take(secs(131), second.pass_on(secs(6)));
        assert_eq!(first.left(EDGE, secs(160)), secs(0));
        assert_eq!(first.pass_on(secs(161)).left, BTreeMap::new());
    }

    #[test]
    fn a_lease_from_before_its_length_was_shortened_ends_by_the_new_length() {
        let (mut lake, mut edge) = (Leases::default(), Leases::default());
        lake.take(secs(100), Renewal::whole(EDGE, secs(3600), BTreeSet::new()));
        edge.take(secs(0), lake.pass_on(secs(104)).granted_for_at_most(secs(10)));
        assert_eq!(edge.left(EDGE, secs(0)), secs(6));
        edge.take(secs(3590), lake.pass_on(secs(3694)).granted_for_at_most(secs(10)));
        assert_eq!(edge.left(EDGE, secs(3590)), secs(0));
        // The long one doesn't hide a later grant.
        lake.take(secs(200), Renewal::whole(EDGE, secs(10), BTreeSet::new()));
        assert_eq!(lake.left(EDGE, secs(201)), secs(9));
    }
}
