//! What a move's items do to a replica, at either end.

use super::{Head, Outcome, Parcel, Part};
use crate::pages::PageChange;
use crate::replica::Replica;
use crate::state::{Arriving, Database, Fate, Gone};
use tidewater_model::home::{GroupRoute, MoveSeen, MoveStep};
use tidewater_model::planted::planted;
use tidewater_model::record::Event;
use tidewater_model::{DbId, Epoch, GroupId, Position};

impl Replica {
    /// The database, if it is here in this epoch.
    pub fn held_in(&mut self, db: DbId, epoch: Epoch) -> Option<&mut Database> {
        self.state.databases.get_mut(&db).filter(|database| database.position.epoch == epoch)
    }

    pub fn seal(&mut self, db: DbId, epoch: Epoch, target: &GroupRoute) {
        let route = self.state.remember_route(target);
        if let Some(database) = self.held_in(db, epoch).filter(|it| it.sealed_for.is_none()) {
            database.sealed_for = Some(route);
            self.census.sealed.insert(db);
            self.log_event(db, Event::Seal { target: target.group });
        }
    }

    pub fn release(&mut self, db: DbId, epoch: Epoch) {
        if let Some(route) = self.held_in(db, epoch).and_then(|database| database.sealed_for) {
            self.note_move(db, epoch.next(), MoveStep::Released(self.state.time));
            self.remove(db, Gone::new(epoch.next(), Fate::MovedTo(route)));
        }
    }

    fn note_move(&mut self, db: DbId, epoch: Epoch, step: MoveStep) {
        let (now, identity) = (self.state.time, &self.state.databases[&db].identity);
        let seen = MoveSeen { db, epoch, version: identity.version, step };
        self.census.note_move(now, identity.app, seen);
    }

    /// Says whether the database was sealed in `epoch`.
    pub fn resume(&mut self, db: DbId, epoch: Epoch, next: Epoch) -> bool {
        let sealed = self.held_in(db, epoch).filter(|it| it.sealed_for.is_some());
        let Some(database) = sealed else { return false };
        (database.sealed_for, database.position.epoch) = (None, next);
        self.log_event(db, Event::Adopt { group: self.id, region: self.region() });
        true
    }

    pub fn receive(&mut self, parcel: Parcel, room: bool) {
        for part in parcel.parts {
            if self.prepare_for(&part, &parcel.source, room) {
                self.take_part(part, parcel.source.group);
            }
        }
    }

    /// Says whether a part is to be taken, and if so makes sure that its database is arriving.
    fn prepare_for(&mut self, part: &Part, source: &GroupRoute, room: bool) -> bool {
        let Head { db, epoch, stamp, born, sealed } = part.head;
        if epoch <= self.state.highest_epoch(db) {
            return false;
        }
        // It is coming back before this group has heard that it was adopted.
        let held = self.state.databases.get(&db).map(|database| database.position.epoch);
        if let Some(held) = held.filter(|held| held.next() < epoch) {
            self.release(db, held);
        }
        let arriving = self.state.arriving.get(&db);
        if self.state.databases.contains_key(&db) || arriving.is_some_and(|it| it.epoch > epoch) {
            return false;
        }
        let arriving = arriving.filter(|arriving| arriving.epoch == epoch);
        // Room for pages was reserved by the first part. Records keep coming until the seal.
        let needs_room = arriving.is_none() || (!sealed && !part.records.is_empty());
        if self.state.closed || !self.state.registered || (needs_room && !room) {
            self.discard_arriving(db);
            if sealed {
                let fate = Fate::RefusedFrom(self.state.remember_route(source));
                self.state.gone.insert(db, Gone::new(epoch, fate));
            }
            return false;
        }
        if let Some(arriving) = arriving {
            let is_late = stamp < arriving.stamp && !planted("take-late-pages");
            return !is_late && born.is_none_or(|born| born == arriving.stored.born);
        }
        if born.is_none() {
            self.discard_arriving(db);
            let (stored, last_heard) = (self.state.new_file(), self.state.time);
            self.state.arriving.insert(db, Arriving { epoch, stamp, stored, last_heard });
        }
        born.is_none()
    }

    fn take_part(&mut self, part: Part, from: GroupId) {
        let Part { head: Head { db, epoch, stamp, .. }, count, pages, records, adopt } = part;
        let arriving = self.state.arriving.get_mut(&db).expect("it has been prepared for");
        (arriving.stamp, arriving.last_heard) = (stamp, self.state.time);
        // The parts of a round come in any order, so only the last may shrink the file.
        let count = if adopt.is_some() { count } else { count.max(arriving.stored.extent.pages) };
        self.pages.commit(db, &mut arriving.stored, PageChange::Whole { count, pages });
        // They are committed at the source, so they are fit to ship even if the move fails.
        records.into_iter().for_each(|record| self.buffer.push(record));
        if let Some((identity, lsn)) = adopt {
            let (stored, position) = (arriving.stored, Position { epoch, lsn });
            self.state.arriving.remove(&db);
            self.insert(db, Database { identity, position, stored, sealed_for: None });
            self.note_move(db, epoch, MoveStep::Adopted { from, time: self.state.time });
            self.log_event(db, Event::Adopt { group: self.id, region: self.region() });
        }
    }

    /// What became of a part that has been applied.
    pub(super) fn outcome(&self, head: Head, room: bool) -> Outcome {
        let (state, Head { db, epoch, stamp, born, .. }) = (&self.state, head);
        let reason = || match () {
            () if state.closed => "it is closed",
            () if !state.registered => "it has not reached the lake yet",
            () => "its disk or its buffer is full",
        };
        let refused =
            |gone: &Gone| gone.epoch == epoch && matches!(gone.fate, Fate::RefusedFrom(_));
        if state.gone.get(&db).is_some_and(refused) {
            return Outcome::Refused(reason().into());
        }
        if epoch <= state.highest_epoch(db) {
            return Outcome::Adopted;
        }
        match state.arriving.get(&db) {
            Some(it) if (it.epoch, it.stamp) == (epoch, stamp) => match born {
                Some(born) if born != it.stored.born => Outcome::Lost,
                _ => Outcome::Staged { born: it.stored.born },
            },
            None if born.is_none() || state.closed || !room => Outcome::Declined(reason().into()),
            _ => Outcome::Lost,
        }
    }
}
