//! Finds the node that doesn't get its work done, whatever the cause: a lack of CPU, a narrow link or a closed port.
//!
//! A node can't see the records that are stuck on their way to it. So the groups report how long theirs wait for
//! each node, and a node's wait is the median of those reports. A node is a laggard if that is long, and far longer than
//! another node's. When all are behind, there is none. `journal/slow-lake-nodes.md` has the reasons for the numbers.

use super::{Offer, Report};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::shipping::ROW_BYTES;
use tidewater_model::{GroupId, NodeId};

/// A sound node's records wait for a second or two.
const LATE: Duration = Duration::from_secs(6);
/// From here on, another node gets a try even if none has shown that it can do as much. A bulk load doesn't
/// come so far, since the edges admit only 8 s of it.
const VERY_LATE: Duration = Duration::from_secs(15);
/// A laggard's wait is at least this many times as long as another node's.
const TIMES_AS_LONG: u32 = 2;
/// It must have been so for this long.
const LASTING: Duration = Duration::from_secs(4);
/// A node has this long to load the shards that it gains, and to catch up with them.
const SETTLING: Duration = Duration::from_secs(15);
const REPORT_LIFE: Duration = Duration::from_secs(5);
const WORK_TIME: Duration = Duration::from_secs(8);
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A longer gap between looks was an outage or a pause, after which any node may be behind.
const LONGEST_GAP: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Progress {
    /// Each group's newest, and when it came.
    reports: BTreeMap<GroupId, (Duration, Report)>,
    /// What each round of the last [`WORK_TIME`] has stored, in the edges' measure of cost.
    rounds: VecDeque<(Duration, NodeId, u64)>,
    /// How many shards each node had at the last look, and when it last gained some.
    shards: BTreeMap<NodeId, (usize, Duration)>,
    behind_since: BTreeMap<NodeId, Duration>,
    looked_at: Duration,
}

impl Progress {
    pub fn hear(&mut self, report: &Report, now: Duration) {
        // One that came by way of a slow node may be older than the last.
        let is_news =
            |(at, last): &(Duration, Report)| last.mark <= report.mark || now >= *at + REPORT_LIFE;
        if self.reports.get(&report.group).is_none_or(is_news) {
            self.reports.insert(report.group, (now, report.clone()));
        }
    }

    pub fn see(&mut self, offer: &Offer, now: Duration) {
        offer.reports.iter().flat_map(|all| all.iter()).for_each(|it| self.hear(it, now));
        while self.rounds.pop_front_if(|(at, ..)| *at + WORK_TIME <= now).is_some() {}
        let files = offer.batches.iter().map(|batch| &batch.written.fresh);
        let cost = files.map(|it| it.raw_bytes + ROW_BYTES * it.file.rows).sum();
        self.rounds.extend(offer.from.filter(|_| cost > 0).map(|node| (now, node, cost)));
    }

    /// What all nodes together have lately stored in a second.
    pub fn rate(&self) -> u64 {
        self.rounds.iter().map(|(.., cost)| cost).sum::<u64>() / WORK_TIME.as_secs()
    }

    fn work_of(&self, node: NodeId) -> u64 {
        self.rounds.iter().filter(|(_, by, _)| *by == node).map(|(.., cost)| cost).sum()
    }

    /// `None` if no group has lately had records for it.
    fn wait_for(&self, node: NodeId, now: Duration) -> Option<Duration> {
        let reports = self.reports.values().filter(|(at, _)| now < *at + REPORT_LIFE);
        let waits = reports.flat_map(|(_, report)| &report.waits).filter(|(to, _)| *to == node);
        median(waits.map(|(_, wait)| *wait).collect())
    }

    pub fn is_late(&self, node: NodeId, now: Duration) -> bool {
        self.wait_for(node, now) >= Some(LATE)
    }

    /// Looks at the `able` nodes, if that is due. A wait of up to `by_the_store` may be the store's fault.
    pub fn find_laggard(
        &mut self,
        owners: &[NodeId],
        (able, is_any_relieved): (&[NodeId], bool),
        by_the_store: Duration,
        now: Duration,
    ) -> Option<NodeId> {
        if now < self.looked_at + LOOK_EVERY {
            return None;
        } else if now > std::mem::replace(&mut self.looked_at, now) + LONGEST_GAP {
            self.behind_since.clear();
        }
        self.reports.retain(|_, (at, _)| now < *at + REPORT_LIFE);
        self.count_shards(owners, able, now);
        let waits = BTreeMap::from_iter(able.iter().map(|it| (*it, self.wait_for(*it, now))));
        let is_behind = |node: &NodeId| {
            let Some(wait) = waits[node].filter(|it| *it >= LATE.max(by_the_store)) else {
                return false;
            };
            let others = || waits.iter().filter(|(other, _)| *other != node);
            let is_prompt = |other: Duration| TIMES_AS_LONG * other <= wait;
            // A node that is behind only because it has the most to do is not sick.
            let is_outdone = others().any(|(other, its)| {
                its.is_some_and(is_prompt) && 4 * self.work_of(*node) <= 5 * self.work_of(*other)
            });
            // If the load is to blame, the next node falls behind too. So only one at a time is tried.
            let usual = median(others().filter_map(|(_, its)| *its).collect());
            let is_worth_a_try = wait >= VERY_LATE.max(2 * by_the_store)
                && !is_any_relieved
                && others().next().is_some()
                && usual.is_none_or(is_prompt);
            self.shards[node].0 > 0 && (is_outdone || is_worth_a_try)
        };
        let since = |node: &NodeId| (*node, self.behind_since.get(node).copied().unwrap_or(now));
        self.behind_since = able.iter().filter(|it| is_behind(it)).map(since).collect();
        let is_due = |(node, since): &(&NodeId, &Duration)| {
            now >= **since + LASTING && now >= self.shards[node].1 + SETTLING
        };
        let due = self.behind_since.iter().filter(is_due).map(|(node, _)| *node);
        due.max_by_key(|node| waits[node])
    }

    fn count_shards(&mut self, owners: &[NodeId], able: &[NodeId], now: Duration) {
        let count = |node: &NodeId| {
            let count = owners.iter().filter(|it| *it == node).count();
            let known = self.shards.get(node).filter(|(had, _)| count <= *had);
            (*node, (count, known.map_or(now, |(_, gained_at)| *gained_at)))
        };
        self.shards = able.iter().map(count).collect();
    }
}

/// The lower one of an even number.
fn median(mut waits: Vec<Duration>) -> Option<Duration> {
    let middle = waits.len().checked_sub(1)? / 2;
    Some(*waits.select_nth_unstable(middle).1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::Timestamp;

    /// Each node has a wait in seconds, if it has any records, and the work that it does in a second.
    fn laggard(nodes: &[(Option<u64>, u64)], is_any_relieved: bool, store: u64) -> Option<u32> {
        let (mut progress, ids) = (Progress::default(), (0..).map(NodeId).zip(nodes));
        let able = Vec::from_iter(ids.clone().map(|(id, _)| id));
        (1..100).map(Duration::from_secs).find_map(|now| {
            let waits = ids.clone().filter_map(|(id, it)| Some((id, Duration::from_secs(it.0?))));
            let report = Report { group: GroupId(1), mark: Timestamp(0), waits: waits.collect() };
            progress.hear(&report, now);
            progress.rounds.extend(ids.clone().map(|(id, it)| (now, id, it.1)));
            let store = Duration::from_secs(store);
            progress.find_laggard(&able, (&able, is_any_relieved), store, now).map(|it| it.0)
        })
    }

    #[test]
    fn a_node_is_a_laggard_only_if_another_would_do_better() {
        let [sound, slow, busy, idle] = [(Some(1), 10), (Some(8), 7), (Some(8), 15), (None, 0)];
        assert_eq!(laggard(&[sound, slow, sound], false, 0), Some(1));
        assert_eq!(laggard(&[sound, slow], true, 0), Some(1));
        assert_eq!(laggard(&[sound, slow], false, 9), None, "the store is slow");
        assert_eq!(laggard(&[sound, busy, busy], false, 0), None);
        assert_eq!(laggard(&[idle, slow], false, 0), None);

        let far_behind = (Some(40), 15);
        assert_eq!(laggard(&[idle, far_behind], false, 0), Some(1));
        assert_eq!(laggard(&[sound, far_behind], false, 0), Some(1));
        assert_eq!(laggard(&[sound, far_behind], true, 0), None, "the last try was in vain");
        assert_eq!(laggard(&[far_behind], false, 0), None);
        assert_eq!(laggard(&[far_behind, (Some(25), 30), idle], false, 0), None, "all are behind");
    }
}
