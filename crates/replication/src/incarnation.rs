//! Telling one history of a group's log from another.
//!
//! A group that is put back, or founded again, uses terms and indexes that it has used before. It
//! can't know that, so any leader that has not been vouched for begins a new incarnation, with a
//! random id that is part of each [`LogId`]. Most incarnations simply continue the last.
//!
//! Two members compare where their incarnations ended, and so find the fork, if there is one. If
//! only one of them has committed anything after it, the other's entries there can never be, as in
//! any Raft group. If both have, they are different histories. The group's is the one that is
//! serving, or else the one that was vouched for last.
//!
//! A member that has restarted can't tell which of its last entries were committed. An incarnation
//! that nobody has vouched for may be an old copy's, so it gives way if a majority has such entries.

use crate::log::Log;
use crate::{Index, LogId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::{Term, Timestamp};

/// A member that has missed more than this many, beyond the log that is kept, is copied afresh.
const REMEMBERED_FORKS: usize = 16;
/// Far more terms than elections ever skip. 0.3.1 had no incarnations, and set a reseeded group
/// apart from its other histories by a leap of at least this.
pub(crate) const LEAP: u64 = 1 << 16;

/// Zero stands for all that 0.3.1 and earlier wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IncarnationId(pub(crate) u64);

/// What the log says of its own descent. The default is that of 0.3.1 and earlier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub(crate) id: IncarnationId,
    /// The last entries of its latest ancestors, the oldest first.
    forks: Vec<LogId>,
    /// When it, or else its nearest ancestor, was vouched for.
    vouched_at: Timestamp,
    /// What was committed then. A member that has restarted knows of no later commit.
    settled: LogId,
    /// Until it is vouched for: the last entry of the nearest ancestor that was.
    served_to: Option<LogId>,
}

impl Incarnation {
    pub(crate) fn child(&self, id: IncarnationId, last: LogId) -> Self {
        let mut forks = [&self.forks[..], &[last]].concat();
        forks.drain(..forks.len().saturating_sub(REMEMBERED_FORKS));
        Self { id, forks, served_to: self.served_to.or(Some(last)), ..*self }
    }

    pub(crate) fn is_vouched(&self) -> bool {
        self.served_to.is_none()
    }

    pub(crate) fn has_ever_been_vouched(&self) -> bool {
        self.served_to != Some(LogId::default())
    }

    pub(crate) fn vouch(&mut self, now: Timestamp, committed: LogId) {
        self.vouched_at = now.max(Timestamp(self.vouched_at.0 + 1));
        (self.settled, self.served_to) = (committed, None);
    }
}

/// What one member tells another of its log. The default is that of a node with none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The last entry of each incarnation, the oldest first.
    ends: Vec<LogId>,
    committed: LogId,
    vouched_at: Timestamp,
    /// The last entry that may hold a client's write.
    pub served: LogId,
    /// The group has stopped as an old copy or is written off, so what it commits now is worth less
    /// than any write.
    is_refuted: bool,
    /// The group serves from this log now. So it was vouched for after any that lay on a disk
    /// meanwhile, whatever the clocks said then.
    #[serde(default)]
    pub is_serving: bool,
    /// How much of `served` a majority of the voters has now, if this member has restarted.
    #[serde(default)]
    pub held: LogId,
}

/// What a member must do about another's log.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Verdict {
    /// Raft's own rules hold between the two.
    Related,
    /// The other counts for nothing until it has given way.
    Prevail,
    /// This log's entries are void from the first with a later term or index than this.
    CutBack(LogId),
    /// This log is of a history that the group has left.
    GiveUp,
}

impl LogId {
    /// The id that is within both of these.
    fn least(self, other: Self) -> Self {
        Self { term: self.term.min(other.term), index: self.index.min(other.index), ..self }
    }

    fn is_within(self, end: Self) -> bool {
        self.term <= end.term && self.index <= end.index
    }

    fn is_across_a_leap_from(self, other: Self) -> bool {
        self.incarnation == IncarnationId(0)
            && self.index.min(other.index) > 0
            && self.term.0.abs_diff(other.term.0) >= LEAP
    }

    /// Follows every entry of this term, in any incarnation.
    pub(crate) fn end_of(term: Term) -> Self {
        Self { term, index: Index::MAX, incarnation: IncarnationId(u64::MAX) }
    }
}

impl History {
    pub fn of(log: &Log, committed: LogId, is_refuted: bool) -> Self {
        let known = log.members_from(log.start().index).flat_map(|it| &it.incarnation.forks);
        let ends: BTreeSet<_> = known.copied().chain([log.last()]).collect();
        let Incarnation { vouched_at, settled, served_to, .. } = log.members().incarnation;
        Self {
            ends: ends.into_iter().collect(),
            committed: committed.max(settled),
            vouched_at,
            served: served_to.unwrap_or(log.last()),
            is_refuted,
            is_serving: false,
            held: LogId::default(),
        }
    }

    fn last(&self) -> LogId {
        self.ends.last().copied().unwrap_or_default()
    }

    fn end_of(&self, incarnation: IncarnationId) -> Option<LogId> {
        self.ends.iter().rev().find(|end| end.incarnation == incarnation).copied()
    }

    /// Whether an entry that is committed somewhere comes before this log's end, or in its incarnation.
    pub fn includes(&self, id: LogId) -> bool {
        let is_in = |end: LogId| end == self.last() || id.is_within(end);
        self.end_of(id.incarnation).is_some_and(|end| is_in(end) && !id.is_across_a_leap_from(end))
    }

    /// What the two share at most, unless they are in one incarnation or one is behind the other.
    fn fork_from(&self, other: &Self) -> Option<LogId> {
        let (last, others_last) = (self.last(), other.last());
        let is_either_empty = last.index == 0 || others_last.index == 0;
        if is_either_empty || self.includes(others_last) || other.includes(last) {
            return None;
        }
        let common = |own: &LogId| Some((*own, other.end_of(own.incarnation)?));
        let ends = self.ends.iter().rev().find_map(common);
        let ends = ends.filter(|(own, others)| !own.is_across_a_leap_from(*others));
        Some(ends.map(|(own, others)| own.least(others)).unwrap_or_default())
    }

    fn has_a_claim(&self, fork: LogId, other: &Self) -> bool {
        !self.committed.is_within(fork)
            || other.is_refuted && !self.served.is_within(fork)
            || other.served.is_within(fork) && !self.held.is_within(fork)
    }

    /// Whether only this log may have clients' writes after the fork.
    pub fn alone_has_served(&self, fork: LogId, other: &Self) -> bool {
        !self.served.is_within(fork) && other.served.is_within(fork)
    }

    /// Under right clocks, its order never changes while two members keep their logs, so they can't
    /// give up in favour of each other.
    fn rank(&self) -> impl Ord {
        (self.is_serving, self.vouched_at, self.served, self.last())
    }

    pub fn judge(&self, other: &Self) -> Verdict {
        let Some(fork) = self.fork_from(other) else { return Verdict::Related };
        match (self.has_a_claim(fork, other), other.has_a_claim(fork, self)) {
            (false, false) => Verdict::Related,
            (true, false) => Verdict::Prevail,
            (false, true) => Verdict::CutBack(fork),
            (true, true) if self.rank() > other.rank() => Verdict::Prevail,
            (true, true) => Verdict::GiveUp,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Base;

    /// The history of a member whose checkpoint 0.3.1 wrote.
    fn inherited(term: u64, index: Index) -> History {
        let id = LogId { term: Term(term), index, ..LogId::default() };
        History::of(&Log::after(Base { id, ..Base::default() }), id, false)
    }

    #[test]
    fn a_leap_of_an_earlier_version_still_sets_its_history_apart() {
        let leapt = inherited(1_800_000_000_000_000, 40);
        for before in [inherited(3, 10), inherited(9, 90)] {
            assert_eq!(before.judge(&leapt), Verdict::GiveUp);
            assert_eq!(leapt.judge(&before), Verdict::Prevail);
        }
        assert_eq!(inherited(3, 10).judge(&inherited(9, 90)), Verdict::Related);
        assert_eq!(inherited(1_799_999_999_999_998, 20).judge(&leapt), Verdict::Related);
    }
}
