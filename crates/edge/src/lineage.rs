//! What a group's log remembers so that a copy of it, or of the lake, is known for one.
//!
//! A group that is put back always resumes in a new term, later than all that it lost. So it keeps
//! the spans of time across its changes of term in which it logged nothing, and the lake looks for
//! the last entry that it has heard of in those.

use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Range};
use tidewater_model::lineage::{Heard, Rift, Sender, Standing};
use tidewater_model::mend::Rejoin;
use tidewater_model::record::Record;
use tidewater_model::{DbId, GroupId, Term, Timestamp};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage {
    /// Set by the first entry of a release that keeps all this, to whether any came before it.
    is_inherited: Option<bool>,
    mark: Timestamp,
    mark_term: Term,
    /// One for each term with writes that the lake has not confirmed, so the buffer bounds them.
    gaps: Vec<Range<Timestamp>>,
    pub heard: Heard,
    taken_at: Timestamp,
    /// When the lake was last found to share the group's history.
    pub checked_at: Timestamp,
    /// What the lake said of shipments from before this time no longer holds.
    pub reseeded_at: Timestamp,
    pub stopped: Option<Rift>,
    /// It has been reseeded, and serves again from its next term.
    is_rejoining: bool,
    void: Option<Void>,
}

/// The buffered records that a reseed has replaced.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Void {
    /// Where each queue ended then.
    ends: Vec<u64>,
    kept: BTreeMap<DbId, Timestamp>,
}

fn between(earlier: Timestamp, later: Timestamp) -> Range<Timestamp> {
    Timestamp(earlier.0 + 1)..later
}

impl Lineage {
    pub fn begin_term(&mut self, has_had_a_leader: bool) {
        self.is_inherited.get_or_insert(has_had_a_leader);
        // A leader that has stalled begins again within its term, and that leaves a gap too.
        self.mark_term = Term(0);
        if std::mem::take(&mut self.is_rejoining) {
            self.stopped.take_if(|rift| *rift != Rift::WrittenOff);
        }
    }

    /// The highest snapshot that the group knows to have been committed.
    pub fn known_snapshot(&self, has_had_a_leader: bool) -> Heard {
        match self.is_inherited.unwrap_or(has_had_a_leader) {
            true => self.heard.max(Heard::OF_SOME_LAKE),
            false => self.heard,
        }
    }

    pub fn is_halted(&self) -> bool {
        self.stopped.is_some() && !self.is_rejoining
    }

    pub fn is_old_copy(&self) -> bool {
        self.is_halted() && self.stopped.is_some_and(Rift::is_of_an_old_copy)
    }

    pub fn rejoin(&mut self, Rejoin { heard, kept, .. }: Rejoin, ends: Vec<u64>, now: Timestamp) {
        if self.is_halted() {
            (self.heard, self.taken_at, self.gaps) = (heard, Timestamp(0), Vec::new());
            (self.mark, self.reseeded_at, self.is_rejoining) = (now, now, true);
            self.void = Some(Void { ends, kept: kept.into_iter().collect() });
        }
    }

    /// The time of the last entry that had something for the lake.
    pub fn last_mark(&self) -> Timestamp {
        self.mark
    }

    pub fn has_void(&self) -> bool {
        self.void.is_some()
    }

    /// Whether this record of this queue must never be shipped. A kept upgrade's parts are older than it.
    pub fn is_void(&self, queue: usize, number: u64, record: &Record) -> bool {
        let is_replaced = |from: &Timestamp| record.time < *from && !record.event.is_part();
        self.void.as_ref().is_some_and(|void| {
            void.ends.get(queue).is_some_and(|end| number < *end)
                && void.kept.get(&record.db).is_none_or(is_replaced)
        })
    }

    pub fn forget_void(&mut self, confirmed: impl Iterator<Item = u64>) {
        self.void.take_if(|void| confirmed.zip(&void.ends).all(|(number, end)| number >= *end));
    }

    /// Notes an entry that has something for the lake. Members may have replayed different amounts
    /// of an earlier version of Tidewater's log, so those entries don't count.
    pub fn mark(&mut self, time: Timestamp, term: Term) {
        if self.is_inherited.is_none() {
            return;
        }
        if std::mem::replace(&mut self.mark_term, term) != term {
            self.gaps.push(between(self.mark, time));
        }
        self.mark = time;
    }

    pub fn hear(&mut self, heard: Heard, standing: Standing, now: Timestamp) {
        self.heard = self.heard.max(heard);
        self.taken_at = self.taken_at.max(standing.taken_at);
        self.gaps.retain(|gap| gap.end > standing.mark);
        self.checked_at = now;
    }

    /// A write-off is final.
    pub fn stop(&mut self, rift: Rift, as_of: Timestamp) {
        let is_news = as_of >= self.reseeded_at && self.stopped.is_none();
        if is_news || rift == Rift::WrittenOff {
            self.stopped = Some(rift);
        }
    }

    /// `now` is the time of the group's last entry.
    pub fn sender(&self, group: GroupId, now: Timestamp, is_retired: bool) -> Sender {
        let open = between(self.mark, Timestamp(now.0 + 1));
        Sender {
            group,
            mark: self.mark,
            gaps: self.gaps.iter().cloned().chain([open]).collect(),
            heard: self.heard,
            taken_at: self.taken_at,
            is_inherited: self.is_inherited == Some(true),
            is_retired,
            incarnation: None,
        }
    }
}
