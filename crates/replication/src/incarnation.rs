//! Telling one history of a group's log from another.
//!
//! A group that is put back, or founded again, uses terms and indexes that it has used before. It
//! can't know that, so any leader that has not been vouched for begins a new incarnation, with a
//! random id that is part of each [`LogId`]. Most incarnations simply continue the last.
//!
//! Two members compare where their incarnations ended, and so find the fork, if there is one. If
//! only one of them has committed anything after it, the other's entries there can never be, as in
//! any Raft group. If both have, they are different histories. The group's is the one that is
//! serving, or else the only one that has begun again since the fork and been vouched for. If both
//! have, nothing in the two logs says which came later, since the clocks of either time may have been
//! wrong. They are then in dispute, and both stay as they are unless the lake has heard of each.
//!
//! A member that has restarted can't tell which of its last entries were committed. An incarnation
//! that nobody has vouched for may be an old copy's, so it never makes a member drop such entries.

use crate::log::Log;
use crate::{Index, LogId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_model::lineage::IncarnationId;
use tidewater_model::planted::planted;
use tidewater_model::{Term, Timestamp};

/// A member that has missed more than this many, beyond the log that is kept, is copied afresh.
const REMEMBERED_FORKS: usize = 16;
/// Far more terms than elections ever skip. 0.3.1 had no incarnations, and set a reseeded group
/// apart from its other histories by a leap of at least this.
pub(crate) const LEAP: u64 = 1 << 16;

/// What the log says of its own descent. The default is that of 0.3.1 and earlier.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub(crate) id: IncarnationId,
    /// The last entries of its latest ancestors, the oldest first.
    forks: Vec<LogId>,
    /// When it, or else its nearest ancestor, was vouched for. It is only shown to operators.
    pub(crate) vouched_at: Timestamp,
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
        (self.vouched_at, self.settled, self.served_to) = (now, committed, None);
    }
}

/// What one member tells another of its log. The default is that of a node with none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The last entry of each incarnation, the oldest first.
    ends: Vec<LogId>,
    committed: LogId,
    /// What was committed when it was last vouched for.
    settled: LogId,
    /// The last entry that may hold a client's write.
    pub served: LogId,
    /// The group has stopped as an old copy or is written off, so what it commits now is worth less
    /// than any write.
    is_refuted: bool,
    /// The group serves from this log now. So it was vouched for after any that lay on a disk
    /// meanwhile, whatever the clocks said then.
    #[serde(default)]
    pub is_serving: bool,
    /// How much of `served` a member that has restarted upholds against one that has served nothing.
    #[serde(default)]
    pub held: LogId,
    /// In a dispute: the last incarnations that shipped, the oldest first, as the lake has just said.
    #[serde(default)]
    pub shipped: Vec<IncarnationId>,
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
    /// One of the two is, but nothing shows which. Neither counts for the other.
    Dispute,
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
        let Incarnation { settled, served_to, .. } = log.members().incarnation;
        Self {
            ends: ends.into_iter().collect(),
            committed: committed.max(settled),
            settled,
            served: served_to.unwrap_or(log.last()),
            is_refuted,
            is_serving: false,
            held: LogId::default(),
            shipped: Vec::new(),
        }
    }

    fn last(&self) -> LogId {
        self.ends.last().copied().unwrap_or_default()
    }

    fn end_of(&self, incarnation: IncarnationId) -> Option<LogId> {
        self.ends.iter().rev().find(|end| end.incarnation == incarnation).copied()
    }

    pub fn has(&self, incarnation: IncarnationId) -> bool {
        self.end_of(incarnation).is_some()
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

    /// The fork, if only this log may have clients' writes after it.
    pub fn alone_has_served_since(&self, other: &Self) -> Option<LogId> {
        self.fork_from(other)
            .filter(|it| !self.served.is_within(*it) && other.served.is_within(*it))
    }

    /// Whether an incarnation that began after the fork has been vouched for.
    fn has_begun_again(&self, fork: LogId, other: &Self) -> bool {
        !self.settled.is_within(fork) && !other.has(self.settled.incarnation)
    }

    /// The lake must have heard of both. A history that it has not may be the later, and have taken
    /// writes during an outage. A majority shows nothing, as any number of members may be put back.
    fn has_shipped_after(&self, other: &Self) -> bool {
        self.shipped.last().is_some_and(|last| self.has(*last) && !other.has(*last))
            && self.shipped.contains(&other.settled.incarnation)
    }

    /// Whether this history has replaced the other, if anything shows which of them has.
    fn is_later(&self, fork: LogId, other: &Self) -> Option<bool> {
        let alone = |own: bool, others: bool| (own != others).then_some(own);
        let begun = (self.has_begun_again(fork, other), other.has_begun_again(fork, self));
        alone(self.is_serving, other.is_serving).or_else(|| match begun {
            (true, false) | (false, true) => Some(begun.0),
            (true, true) if !planted("guess-the-later-history") => {
                alone(self.has_shipped_after(other), other.has_shipped_after(self))
            }
            _ => Some((self.served, self.last()) > (other.served, other.last())),
        })
    }

    pub fn judge(&self, other: &Self) -> Verdict {
        let Some(fork) = self.fork_from(other) else { return Verdict::Related };
        match (self.has_a_claim(fork, other), other.has_a_claim(fork, self)) {
            (false, false) => Verdict::Related,
            (true, false) => Verdict::Prevail,
            (false, true) => Verdict::CutBack(fork),
            (true, true) => match self.is_later(fork, other) {
                Some(true) => Verdict::Prevail,
                Some(false) => Verdict::GiveUp,
                None => Verdict::Dispute,
            },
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
