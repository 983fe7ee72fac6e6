//! What the items of a large upgrade or write do to a replica.
//!
//! Its pages fill a second file, as those of an arriving database do, while the first goes on
//! serving. One small item then swaps the files and makes the record. If that never comes, the
//! second file is dropped like any that has gone quiet.

use crate::entry::Effect;
use crate::moves::Stamp;
use crate::pages::{PageChange, WholePages};
use crate::replica::Replica;
use crate::state::{Arriving, Hidden};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::ops::Range;
use tidewater_model::changes::Changes;
use tidewater_model::planted::planted;
use tidewater_model::record::{Event, PartKey, Record};
use tidewater_model::{DbId, Position};

impl Replica {
    pub fn take_pending_part(&mut self, part: Record) {
        let pending = self.buffer.push_part(Record { time: self.state.time, ..part });
        self.state.pending_parts.push(pending);
    }

    /// A group runs one large upgrade at a time, and none outlasts its term.
    pub fn drop_parts(&mut self) {
        self.buffer.drop_parts(&std::mem::take(&mut self.state.pending_parts));
    }

    /// Takes pages that begin a new file, or that follow on from those that it has.
    pub fn take_rewritten(&mut self, db: DbId, numbers: Range<u32>, pages: WholePages) {
        let Some(epoch) = self.state.databases.get(&db).map(|it| it.position.epoch) else { return };
        if numbers.start == 0 {
            self.discard_arriving(db);
            let (stored, last_heard) = (self.state.new_file(), self.state.time);
            let stamp = Stamp::default();
            self.state.arriving.insert(db, Arriving { epoch, stamp, stored, last_heard });
        }
        if let Some(new) = self.state.arriving.get_mut(&db)
            && new.stored.extent.pages == numbers.start
        {
            new.last_heard = self.state.time;
            self.pages.commit(db, &mut new.stored, PageChange::Whole { count: numbers.end, pages });
        }
    }

    /// Does nothing unless the new file has all of its `count` pages.
    pub fn swap_rewritten(
        &mut self,
        (db, at): (DbId, Position),
        count: u32,
        (mut parts, rows): (Vec<Bytes>, u32),
        effect: &Effect<'_>,
    ) {
        let (Some(database), Some(new)) =
            (self.state.databases.get_mut(&db), self.state.arriving.get(&db))
        else {
            return;
        };
        let next = Position { lsn: database.position.lsn.next(), ..database.position };
        if at != next || database.sealed_for.is_some() || new.stored.extent.pages != count {
            return;
        }
        let is_upgrade = effect.version != database.identity.version;
        self.census.remove(db, database);
        let old = std::mem::replace(&mut database.stored, new.stored).file(db);
        (database.position, database.identity.version) = (at, effect.version);
        self.census.add(db, database);
        self.state.arriving.remove(&db);
        self.state.trash.push(old);
        self.pages.forget(old);
        let named: BTreeSet<_> = parts.iter().filter_map(|it| PartKey::of_stand_in(it)).collect();
        self.state.pending_parts.retain(|part| !named.contains(&part.key));
        if planted("upgrade-without-its-last-part") {
            parts.pop();
        }
        let event = match (is_upgrade, parts.is_empty()) {
            (true, true) => Event::Upgrade,
            (true, false) => Event::LargeUpgrade { parts },
            (false, true) => Event::Write,
            (false, false) => Event::LargeWrite { parts },
        };
        let changes = Changes(Bytes::copy_from_slice(effect.changes));
        if is_upgrade {
            let rows = rows as usize + changes.iter().count();
            self.state.upgraded_rows.add(database.identity.app, effect.version, rows);
        }
        // A copy's loader swaps beside the group's large upgrade, whose parts these are.
        let has_own_parts = database.identity.hidden != Hidden::FromAll;
        self.buffer.push(Record {
            cause: database.cause(effect.cause),
            own_schema: effect.own_schema.clone(),
            changes,
            ..database.append(db, self.state.time, event)
        });
        if has_own_parts {
            self.drop_parts();
        }
    }
}
