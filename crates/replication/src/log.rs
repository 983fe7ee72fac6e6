//! The part of one group's log that a node still keeps.

use crate::{Base, IncarnationId, Index, LogId, Members};
use bytes::Bytes;
use std::collections::VecDeque;
use tidewater_model::{NodeId, Term};

/// What an entry is taken to cost beyond its data, so that empty ones count towards every bound.
const OVERHEAD_BYTES: u64 = 48;

#[derive(Clone, Debug)]
pub(crate) struct Entry {
    pub term: Term,
    pub payload: Payload,
}

#[derive(Clone, Debug)]
pub(crate) enum Payload {
    Data(Bytes),
    /// In force from the moment that it is appended.
    Members(Box<Members>),
}

impl Entry {
    pub fn data(&self) -> Bytes {
        match &self.payload {
            Payload::Data(data) => data.clone(),
            Payload::Members(_) => Bytes::new(),
        }
    }

    /// Its id, if it follows `previous`.
    pub fn id_after(&self, previous: LogId) -> LogId {
        let incarnation = match &self.payload {
            Payload::Data(_) => previous.incarnation,
            Payload::Members(members) => members.incarnation.id,
        };
        LogId { term: self.term, index: previous.index + 1, incarnation }
    }

    fn size_bytes(&self) -> u64 {
        match &self.payload {
            Payload::Data(data) => OVERHEAD_BYTES + data.len() as u64,
            Payload::Members(_) => OVERHEAD_BYTES,
        }
    }
}

pub(crate) struct Log {
    /// The entry just before the first that is kept.
    start: LogId,
    start_offset: u64,
    /// Each entry with the running total of bytes up to its end, and its incarnation.
    entries: VecDeque<(Entry, u64, IncarnationId)>,
    /// The entries up to here have their data only on the disk. A checkpoint covers them.
    shelved: Index,
    /// Each membership with the index that it holds from, in order. Never empty.
    members: Vec<(Index, Members)>,
}

impl Log {
    pub fn after(base: Base) -> Self {
        let members = vec![(base.id.index, base.members)];
        Self { start: base.id, start_offset: 0, entries: VecDeque::new(), shelved: 0, members }
    }

    pub fn start(&self) -> LogId {
        self.start
    }

    pub fn last(&self) -> LogId {
        self.id_at(self.start.index + self.entries.len() as u64).expect("the log has its own end")
    }

    fn slot(&self, index: Index) -> Option<&(Entry, u64, IncarnationId)> {
        self.entries.get(index.checked_sub(self.start.index + 1)? as usize)
    }

    pub fn id_at(&self, index: Index) -> Option<LogId> {
        if index == self.start.index {
            return Some(self.start);
        }
        self.slot(index).map(|&(Entry { term, .. }, _, incarnation)| LogId {
            term,
            index,
            incarnation,
        })
    }

    pub fn contains(&self, id: LogId) -> bool {
        self.id_at(id.index) == Some(id)
    }

    /// The entries after `after`, up to and including `to`.
    pub fn between(&self, after: Index, to: Index) -> impl ExactSizeIterator<Item = &Entry> {
        assert!(after >= self.shelved || after == to, "entries that are shelved must be recalled");
        let range = (after - self.start.index) as usize..(to - self.start.index) as usize;
        self.entries.range(range).map(|(entry, ..)| entry)
    }

    pub fn shelved(&self) -> Index {
        self.shelved.max(self.start.index)
    }

    /// Drops the data of the entries up to `index`, and keeps all else about them.
    pub fn shelve(&mut self, index: Index) {
        let (start, from) = (self.start.index, self.shelved());
        self.shelved = index.clamp(from, self.last().index);
        let places = (from - start) as usize..(self.shelved - start) as usize;
        for (entry, ..) in self.entries.range_mut(places) {
            if let Payload::Data(data) = &mut entry.payload {
                *data = Bytes::new();
            }
        }
    }

    fn offset(&self, index: Index) -> u64 {
        self.slot(index.min(self.last().index)).map_or(self.start_offset, |slot| slot.1)
    }

    pub fn bytes_between(&self, after: Index, to: Index) -> u64 {
        self.offset(to).saturating_sub(self.offset(after))
    }

    /// The first index at which the entries after `after` reach `bytes`, or else the last.
    pub fn reach(&self, after: Index, bytes: u64) -> Index {
        let limit = self.offset(after) + bytes;
        // It nearly always reaches the end, and a search of a long log misses the CPU's cache.
        if self.entries.back().is_none_or(|slot| slot.1 < limit) {
            return self.last().index;
        }
        let below = self.entries.partition_point(|slot| slot.1 < limit) as u64;
        (self.start.index + below + 1).min(self.last().index)
    }

    /// The last index with no later term or index than these, or else one that is no longer kept.
    pub fn last_up_to(&self, term: Term, index: Index) -> Index {
        let by_term = self.entries.partition_point(|(entry, ..)| entry.term <= term) as u64;
        (self.start.index + by_term).min(index)
    }

    /// The last entry that a log holding `other` could share with this one, if it is still kept.
    pub fn last_that_may_match(&self, other: LogId) -> Option<LogId> {
        let up_to =
            |term| self.id_at(self.last_up_to(term, other.index)).filter(|it| it.term <= term);
        let id = up_to(other.term)?;
        // A term has one leader in each history, and all of its entries are in one incarnation.
        match id.term == other.term && id.incarnation != other.incarnation {
            true => up_to(Term(id.term.0.checked_sub(1)?)),
            false => Some(id),
        }
    }

    pub fn push(&mut self, entry: Entry) -> LogId {
        let last = self.last().index;
        if let Payload::Members(members) = &entry.payload {
            self.members.push((last + 1, (**members).clone()));
        }
        let offset = self.offset(last) + entry.size_bytes();
        let incarnation = entry.id_after(self.last()).incarnation;
        self.entries.push_back((entry, offset, incarnation));
        self.last()
    }

    /// Drops the entries after `index`.
    pub fn truncate(&mut self, index: Index) {
        self.entries.truncate((index - self.start.index) as usize);
        self.shelved = self.shelved.min(index);
        let kept = self.members.partition_point(|(from, _)| *from <= index);
        self.members.truncate(kept.max(1));
    }

    /// Drops the entries up to and including `index`.
    pub fn trim(&mut self, index: Index) {
        let Some(start) = self.id_at(index) else { return };
        self.start_offset = self.offset(index);
        self.entries.drain(..(index - self.start.index) as usize);
        self.start = start;
        self.members.drain(..self.members_slot(index));
    }

    fn members_slot(&self, index: Index) -> usize {
        self.members.partition_point(|(from, _)| *from <= index).saturating_sub(1)
    }

    /// The newest membership, committed or not.
    pub fn members(&self) -> &Members {
        &self.members[self.members.len() - 1].1
    }

    pub fn members_changed_at(&self) -> Index {
        self.members[self.members.len() - 1].0
    }

    pub fn members_at(&self, index: Index) -> &Members {
        &self.members[self.members_slot(index)].1
    }

    /// The membership at `index` and all later ones.
    pub fn members_from(&self, index: Index) -> impl Iterator<Item = &Members> {
        self.members[self.members_slot(index)..].iter().map(|(_, members)| members)
    }

    /// The last entry up to `index` that repeats the membership in the middle of a term, or else 0.
    /// Only a leader that has committed that membership writes one, so no earlier one can return.
    pub fn members_restated_at(&self, index: Index) -> Index {
        let term_at = |index| self.id_at(index).map(|id| id.term);
        let pairs = self.members[..=self.members_slot(index)].array_windows().rev();
        let mut repeats = pairs.filter(|[(_, old), (_, new)]| old == new).map(|[_, (at, _)]| *at);
        repeats.find(|&at| term_at(at - 1) == term_at(at)).unwrap_or(0)
    }

    /// The former members that the log up to `index` does not yet prove to be gone.
    pub fn leavers_at(&self, index: Index) -> impl Iterator<Item = NodeId> {
        let (first, last) = (self.members_restated_at(index), self.members_slot(index));
        let earlier = self.members[self.members_slot(first)..last].iter();
        earlier.flat_map(|(_, it)| it.all()).filter(move |&it| !self.members[last].1.contains(it))
    }

    /// Supplies the membership that holds before any that the kept entries name.
    pub fn set_first_members(&mut self, members: Members) {
        self.members[0].1 = members;
    }

    pub fn base_at(&self, index: Index) -> Option<Base> {
        Some(Base { id: self.id_at(index)?, members: self.members_at(index).clone() })
    }
}
