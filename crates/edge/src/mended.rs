//! What the items of reseeding and recovery do to a replica.

use crate::moves::Stamp;
use crate::pages::{PageChange, WholePages};
use crate::replica::Replica;
use crate::state::{Arriving, Database, Fate, Gone, Hidden, Identity};
use tidewater_model::home::NewDatabase;
use tidewater_model::mend::{Fix, Piece, Rebuilt, Recovered, Stub};
use tidewater_model::record::{Cause, Event, Record};
use tidewater_model::{DbId, Epoch, GroupId, Position, Timestamp};

impl Replica {
    pub fn fix(&mut self, fix: Fix) {
        let (db, is_halted) = (fix.db(), self.state.lineage.is_halted());
        let Some(database) = self.state.databases.get_mut(&db).filter(|_| is_halted) else {
            return;
        };
        let epoch = database.position.epoch;
        match fix {
            Fix::Reseeded(_, link) if epoch < link.position.epoch => {
                (database.position, database.identity.written_at) = (link.position, link.time);
                database.identity.changed_at = link.time;
                database.sealed_for = None;
                self.departed.push(db);
            }
            Fix::Reseeded(..) => {}
            Fix::Drop(_, None) => self.remove(db, Gone::new(epoch, Fate::Deleted)),
            Fix::Drop(_, Some((route, epoch))) => {
                let fate = Fate::MovedTo(self.state.remember_route(&route));
                self.remove(db, Gone::new(epoch, fate));
            }
        }
    }

    /// Takes pages that begin a new file, or that follow on from those that it has.
    pub fn recover(&mut self, Piece { db, epoch, after, pages, last }: Piece<WholePages>) {
        let state = &self.state;
        let can_ship = (state.registered || self.id == GroupId::CATALOG) && !state.retired;
        if !can_ship || state.databases.contains_key(&db) || epoch <= state.highest_epoch(db) {
            return;
        }
        if after.is_none() {
            self.discard_arriving(db);
            let (stored, last_heard) = (self.state.new_file(), self.state.time);
            let stamp = Stamp::default();
            self.state.arriving.insert(db, Arriving { epoch, stamp, stored, last_heard });
        }
        let follows = |new: &&mut Arriving| {
            after.is_none_or(|after| after == (new.stored.born, new.stored.extent.pages))
        };
        let Some(new) = self.state.arriving.get_mut(&db).filter(follows) else { return };
        new.last_heard = self.state.time;
        let count = new.stored.extent.pages + pages.numbers().len() as u32;
        self.pages.commit(db, &mut new.stored, PageChange::Whole { count, pages });
        let Some(Rebuilt { database, version, tokens_revoked_before, follows }) = last else {
            return;
        };
        let NewDatabase { name, app, .. } = database;
        let identity = Identity {
            previewed: None,
            newly_failed: None,
            floor: None,
            name: name.into(),
            app,
            version,
            hidden: Hidden::No,
            tokens_revoked_before,
            failed_upgrade: None,
            written_at: follows.time,
            changed_at: follows.time,
        };
        let (stored, position) = (new.stored, Position { epoch, ..follows.position });
        self.state.arriving.remove(&db);
        self.insert(db, Database { identity, position, stored, sealed_for: None });
        self.log_event(db, Event::Adopt { group: self.id, region: self.region() });
    }

    /// A recovery whose outcome was unknown may have reached this group after all.
    pub fn keep_stubs(&mut self, mut stubs: Vec<(DbId, Stub)>) {
        let state = &mut self.state;
        if state.lineage.is_halted() {
            stubs.retain(|(db, stub)| {
                !state.databases.contains_key(db)
                    && state.highest_epoch(*db) <= stub.last.position.epoch
            });
            state.stubs = stubs.into_iter().collect();
        }
    }

    pub fn delete_stub(&mut self, db: DbId) {
        let Some(Stub { app, version, last, .. }) = self.state.stubs.remove(&db) else { return };
        let Position { epoch, lsn } = last.position;
        self.state.gone.insert(db, Gone::new(epoch, Fate::Deleted));
        self.buffer.push(Record {
            db,
            epoch,
            lsn: lsn.next(),
            time: self.state.time,
            follows: last.time,
            app,
            version,
            writer: version,
            event: Event::Delete,
            own_schema: None,
            changes: Default::default(),
            cause: Some(Cause::Reseed),
        });
    }

    pub fn note_last_write(&mut self, db: DbId, at: Position, time: Timestamp) {
        if let Some(database) = self.state.databases.get_mut(&db).filter(|it| it.position == at) {
            database.identity.changed_at = time;
        }
    }

    pub fn recovered(&self, db: DbId, epoch: Epoch) -> Recovered {
        match self.state.arriving.get(&db) {
            _ if epoch <= self.state.highest_epoch(db) => Recovered::Served,
            Some(new) if new.epoch == epoch => Recovered::Staged(new.stored.born),
            _ => Recovered::Refused,
        }
    }
}
