//! One member's copy of a group, and how committed entries change it.
//!
//! Applying is deterministic, runs no SQL and touches no disk. Every item but a write checks its
//! own preconditions, so a leader may log it twice, or late, without harm.

use crate::buffer::Buffer;
use crate::census::Census;
use crate::checkpoint::Saving;
use crate::creation::LastImage;
use crate::entry::{self, Effect, Item};
use crate::packs::Packs;
use crate::pages::{Backlog, FileId, PageChange, PageStore};
use crate::staged::{LARGE_WRITE_BYTES, Staged};
use crate::state::{Database, Fate, Gone, Hidden, Identity, State};
use bytes::Bytes;
use std::collections::BTreeSet;
use std::{io, sync::Arc};
use tidewater_engine::Delta;
use tidewater_formats::Unreadable;
use tidewater_model::changes::Changes;
use tidewater_model::home::{NewDatabase, Verdict, WholeCopy};
use tidewater_model::memory::NO_DATABASE;
use tidewater_model::planted::planted;
use tidewater_model::record::{Cause, Event, Record, lsn_of_skip};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, Epoch, GroupId, Lsn, Position, Timestamp};
use tidewater_replication::{IncarnationId, Index, LogId};

/// How many terms a member may be behind, and still be told which of its entries are committed.
const REMEMBERED_TERMS: usize = 256;

pub struct Replica {
    pub id: GroupId,
    /// Names the folder of this copy, so that a new one can be built beside it.
    pub generation: u64,
    pub applied: Index,
    pub incarnation: IncarnationId,
    /// The last entry of each of the latest terms before the state's.
    pub term_ends: Vec<LogId>,
    pub state: State,
    pub pages: PageStore,
    pub buffer: Buffer,
    pub saving: Saving,
    pub purge: crate::purge::Progress,
    pub departures: crate::purge::Departures,
    pub census: Census,
    /// Each database by the hash of its name.
    names: BTreeSet<(u32, DbId)>,
    /// Databases that have left since the leader last looked.
    pub departed: Vec<DbId>,
    /// What large writes have come to hold of the node's memory since the group last looked.
    pub new_large_bytes: usize,
    /// The ids of the items whose last chunks have been applied or dropped, until its group takes them.
    pub unstaged: Vec<u64>,
    /// The same for other items that were put together from chunks, which the log still holds too.
    pub new_copied_bytes: u64,
    last_image: LastImage,
}

pub fn folder(group: GroupId, generation: u64) -> String {
    folder_in(&format!("groups/{group}"), generation)
}

pub fn folder_in(top: &str, generation: u64) -> String {
    format!("{top}/{generation:016x}")
}

fn name_hash(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

impl Replica {
    pub fn new(
        id: GroupId,
        generation: u64,
        applied: Index,
        state: State,
        buffer: Buffer,
        packs: Arc<Packs>,
    ) -> Self {
        let mut census = Census::default();
        state.databases.iter().for_each(|(db, database)| census.add(*db, database));
        let names = state.databases.iter().map(|(db, held)| (name_hash(&held.identity.name), *db));
        let (names, pages) = (names.collect(), PageStore::new(packs));
        let (saving, term_ends, departed) = Default::default();
        Self {
            id,
            generation,
            applied,
            incarnation: IncarnationId::default(),
            saving,
            purge: Default::default(),
            departures: Default::default(),
            term_ends,
            state,
            pages,
            buffer,
            census,
            names,
            departed,
            new_large_bytes: 0,
            unstaged: Vec::new(),
            new_copied_bytes: 0,
            last_image: LastImage::default(),
        }
    }

    pub fn empty(id: GroupId, generation: u64) -> Self {
        let packs = Packs::empty(folder(id, generation).into(), generation);
        Self::new(id, generation, 0, State::default(), Buffer::new(Vec::new()), packs)
    }

    pub fn last_applied(&self) -> LogId {
        LogId { term: self.state.term, index: self.applied, incarnation: self.incarnation }
    }

    /// The last entry that has been applied of each recent term.
    pub fn committed_ends(&self) -> Vec<LogId> {
        self.term_ends.iter().copied().chain([self.last_applied()]).collect()
    }

    pub fn backlog_of(&self, file: FileId) -> Option<Backlog> {
        let stored = self.state.stored(file.db).filter(|it| it.born == file.born)?;
        Some(self.pages.backlog(file.db, stored))
    }

    /// The databases of this name that users may see.
    pub fn named(&self, name: &str) -> impl Iterator<Item = DbId> {
        let hash = name_hash(name);
        let candidates = self.names.range((hash, DbId(0))..=(hash, DbId(u64::MAX)));
        candidates.map(|(_, db)| *db).filter(move |db| {
            let identity = &self.state.databases[db].identity;
            *identity.name == *name && identity.hidden == Hidden::No
        })
    }

    pub fn apply(&mut self, id: LogId, data: &Bytes) -> io::Result<()> {
        assert_eq!(id.index, self.applied + 1, "entries come in order");
        let previous = self.last_applied();
        (self.applied, self.incarnation) = (id.index, id.incarnation);
        if id.term != self.state.term {
            self.term_ends.push(previous);
            self.term_ends.drain(..self.term_ends.len().saturating_sub(REMEMBERED_TERMS));
            self.state.term = id.term;
            self.state.staged.clear();
            self.drop_parts();
        }
        if !data.is_empty() {
            let unreadable = |why| {
                io::Error::other(format!(
                    "entry {} of a group's log can't be read: {why}",
                    id.index
                ))
            };
            let (format, time) = entry::header(data).map_err(unreadable)?;
            assert!(time > self.state.time, "a group's clock only rises");
            self.state.time = time;
            let before = self.shippable();
            self.apply_items(format, data.slice(entry::HEADER_BYTES..)).map_err(unreadable)?;
            if self.shippable() != before {
                self.state.lineage.mark(time, id.term);
            }
        }
        Ok(())
    }

    /// How many records and versions the group has ever had for the lake.
    fn shippable(&self) -> u64 {
        let records: u64 = self.buffer.queues.iter().map(|queue| queue.end - queue.start).sum();
        records + self.state.versions.count() as u64
    }

    fn apply_items(&mut self, format: u8, items: Bytes) -> Result<(), Unreadable> {
        let bytes = entry::in_current_format(format, items)?;
        for item in entry::items(&bytes) {
            match item? {
                Item::Unstage { id, apply: true } => self.unstage(format, id)?,
                item @ Item::Finalize(version) => {
                    version.check_is_known()?;
                    self.apply_item(item, &bytes);
                }
                item => self.apply_item(item, &bytes),
            }
        }
        Ok(())
    }

    fn take_staged(&mut self, id: u64) -> Staged {
        self.unstaged.push(id);
        self.state.staged.remove(&id).unwrap_or_default()
    }

    fn unstage(&mut self, format: u8, id: u64) -> Result<(), Unreadable> {
        let staged = self.take_staged(id);
        match staged.counted_bytes() {
            0 => self.new_copied_bytes += staged.start().len() as u64,
            counted => self.new_large_bytes += counted,
        }
        self.apply_items(format, staged.finish())
    }

    fn apply_item(&mut self, item: Item<'_>, bytes: &Bytes) {
        match item {
            Item::Write { db, position, upgrade, effect } => {
                let event = if upgrade { Event::Upgrade } else { Event::Write };
                self.write(db, position, event, &effect, bytes);
            }
            Item::Create { databases, effect } => {
                for new in databases {
                    let hidden = if new.hidden { Hidden::FromClients } else { Hidden::No };
                    self.create(new, hidden, &effect, bytes);
                }
            }
            Item::CreateFromImage { databases, version } => {
                let app =
                    &self.state.versions.apps[&databases[0].app.expect("an image is an app's")];
                let bytes = self.last_image.effect(app, version);
                let effect = tidewater_formats::codec::decode(&bytes).expect("it was just encoded");
                self.apply_item(Item::Create { databases, effect }, &bytes);
            }
            Item::Reserve { database, effect } => {
                self.create(database, Hidden::FromAll, &effect, bytes);
            }
            Item::Complete(db, copy) => self.complete(db, copy),
            Item::Delete(db) => self.delete(db),
            Item::Bar(db) => {
                self.delete_stub(db);
                if self.state.highest_epoch(db) == Epoch(0) {
                    self.state.gone.insert(db, Gone::new(Epoch(1), Fate::Deleted));
                }
            }
            Item::Reveal(db) => self.amend(db, |identity| identity.hidden = Hidden::No),
            Item::RevokeTokens { db, before } => self.amend(db, |identity| {
                identity.tokens_revoked_before = identity.tokens_revoked_before.max(before);
            }),
            Item::UpgradeFailure { db, failure } => self.set_upgrade_failure(db, failure),
            Item::Publish(version) => self.state.versions.add_whole(&version, self.state.time),
            Item::AddVersion(version) => self.state.versions.add(&version, self.state.time),
            Item::Region(region) => self.state.region = Some(region),
            Item::Registered { shards } => {
                if !std::mem::replace(&mut self.state.registered, true) {
                    self.buffer.set_shards(shards);
                }
            }
            Item::Finalize(version) => {
                self.state.cluster_version = self.state.cluster_version.max(version);
            }
            Item::Previewed(shown) => self.amend(shown.into_inner().0, |identity| {
                let version = shown.map(|(_, version)| version);
                identity.previewed =
                    identity.previewed.filter(|it| **it > *version).or(Some(version));
            }),
            Item::SkipPast(skip) => {
                self.skip_past(skip.into_inner().0, skip.map(|(_, floor)| floor))
            }
            Item::FloorsAreSet(since) => self.state.floors_are_set = Some(since.map(|()| true)),
            Item::Leads(leader) => self.state.note_leader(leader),
            Item::SplitQueues { shards } => self.buffer.split(shards),
            Item::Confirmed { versions, queues } => {
                self.state.confirmed_versions = self.state.confirmed_versions.max(versions);
                (0..).zip(queues).for_each(|(queue, number)| self.buffer.confirm(queue, number));
                self.state
                    .lineage
                    .forget_void(self.buffer.queues.iter().map(|queue| queue.confirmed));
            }
            Item::SetClosed(closed) => self.state.closed = closed || self.state.retired,
            Item::Retire => {
                if self.state.databases.is_empty() {
                    (self.state.closed, self.state.retired) = (true, true);
                }
            }
            Item::Chunk { id, total, bytes: chunk } => {
                self.add_chunk(id, bytes.slice_ref(chunk), total as usize);
            }
            Item::Unstage { id, .. } => drop(self.take_staged(id)),
            Item::Seal { db, epoch, target } => self.seal(db, epoch, &target),
            Item::Release { db, epoch } => self.release(db, epoch),
            Item::Resume { db, epoch } => _ = self.resume(db, epoch, epoch.next()),
            Item::Reclaim { db, epoch, tokens_revoked_before, skipped_to } => {
                let sealed = self.held_in(db, epoch).filter(|it| it.sealed_for.is_some());
                if let Some((database, lsn)) = sealed.zip(skipped_to) {
                    (database.position.lsn, database.identity.written_at) = (*lsn, Timestamp(0));
                }
                // The lake's own record of this has another time, so the next can't name it.
                if self.resume(db, epoch, Verdict::epoch_after(epoch)) {
                    self.amend(db, |identity| identity.written_at = Timestamp(0));
                }
                self.apply_item(Item::RevokeTokens { db, before: tokens_revoked_before }, bytes);
            }
            Item::Parcel { parcel, room } => self.receive(parcel.map(|it| it.within(bytes)), room),
            Item::Rewritten { db, numbers, pages } => self.take_rewritten(db, numbers, pages),
            Item::Swap { db, position, count, parts, effect, rows } => {
                self.swap_rewritten((db, position), count, (parts, rows), &effect);
            }
            Item::Part(part) => self.take_pending_part(*part),
            Item::DropParts => self.drop_parts(),
            Item::LastWrite { db, at, time } => self.note_last_write(db, at, time),
            Item::Begin => self.state.lineage.begin_term(self.state.region.is_some()),
            Item::Heard { heard, standing } => {
                self.state.lineage.hear(heard, standing, self.state.time);
            }
            Item::Stop { rift, as_of } => self.state.lineage.stop(rift, as_of),
            Item::Fix(fixes) => fixes.into_iter().for_each(|fix| self.fix(fix)),
            Item::Rejoin(mut rejoin) => {
                self.keep_stubs(std::mem::take(&mut rejoin.stubs));
                let ends = self.buffer.queues.iter().map(|queue| queue.end).collect();
                self.state.lineage.rejoin(rejoin, ends, self.state.time);
                self.state
                    .lineage
                    .forget_void(self.buffer.queues.iter().map(|queue| queue.confirmed));
            }
            Item::Recover(pieces) => pieces.into_iter().for_each(|piece| self.recover(piece)),
            Item::Discard { db, born } => {
                if self.state.arriving.get(&db).is_some_and(|held| held.stored.born == born) {
                    self.discard_arriving(db);
                }
            }
        }
    }

    fn add_chunk(&mut self, id: u64, chunk: Bytes, total: usize) {
        let mut staged = self.state.staged.remove(&id).unwrap_or_default();
        staged.add(chunk, total);
        if total >= LARGE_WRITE_BYTES
            && staged.counted_bytes() == 0
            && let Some(db) = entry::written_database(staged.start())
        {
            staged.count(self.name_of(db), total);
        }
        self.state.staged.insert(id, staged);
    }

    /// The name that a database's memory is counted under.
    pub fn name_of(&self, db: DbId) -> &str {
        self.state.databases.get(&db).map_or(NO_DATABASE, |database| &database.identity.name)
    }

    fn write(&mut self, db: DbId, at: Position, event: Event, effect: &Effect<'_>, bytes: &Bytes) {
        let database = self.state.databases.get_mut(&db).expect("only a home logs writes");
        let next = Position { lsn: database.position.lsn.next(), ..database.position };
        assert!(
            (at == next && database.sealed_for.is_none()) || planted("skip-epoch-check"),
            "database {db} was written at {at}, after {}",
            database.position
        );
        database.position = at;
        if database.identity.version != effect.version {
            self.census.remove(db, database);
            database.identity.version = effect.version;
            self.census.add(db, database);
        }
        if event == Event::Upgrade {
            let rows = Changes(bytes.slice_ref(effect.changes)).iter().count();
            self.state.upgraded_rows.add(database.identity.app, effect.version, rows);
        }
        let delta = Delta(bytes.slice_ref(effect.delta));
        let change = PageChange::Delta { delta, checks: bytes.slice_ref(effect.checks) };
        self.census.size_bytes -= database.stored.bytes();
        self.pages.commit(db, &mut database.stored, change);
        self.census.size_bytes += database.stored.bytes();
        self.buffer.push(Record {
            writer: effect.writer,
            cause: database.cause(effect.cause),
            own_schema: effect.own_schema.clone(),
            changes: Changes(bytes.slice_ref(effect.changes)),
            ..database.append(db, self.state.time, event)
        });
    }

    fn create(&mut self, new: NewDatabase, hidden: Hidden, effect: &Effect<'_>, bytes: &Bytes) {
        let NewDatabase { db, name, app, floor, .. } = new;
        if self.state.closed || self.state.highest_epoch(db) > Epoch(0) {
            return;
        }
        if self.state.arriving.contains_key(&db) {
            return;
        }
        let identity = Identity {
            name: name.as_str().into(),
            app,
            version: effect.version,
            hidden,
            tokens_revoked_before: Timestamp(0),
            failed_upgrade: None,
            written_at: Timestamp(0),
            changed_at: Timestamp(0),
            previewed: None,
            newly_failed: None,
            floor: None,
        };
        let position = Position { epoch: Epoch(1), lsn: Lsn(0) };
        let stored = self.state.new_file();
        self.insert(db, Database { identity, position, stored, sealed_for: None });
        let (group, region) = (self.id, self.region());
        let event = match hidden {
            Hidden::FromAll => Event::Reserve { name, group, region },
            _ => Event::Create { name, group, region },
        };
        self.write(db, Position { lsn: Lsn(1), ..position }, event, effect, bytes);
        floor.into_iter().for_each(|floor| self.skip_past(db, floor));
    }

    fn skip_past(&mut self, db: DbId, floor: Since<4, Lsn>) {
        let here = self.state.databases.get_mut(&db);
        let Some(database) = here.filter(|it| it.sealed_for.is_none()) else { return };
        database.identity.floor =
            database.identity.floor.filter(|it| **it > *floor).or(Some(floor));
        let last = database.position.lsn;
        if let Some(lsn) = lsn_of_skip(last, *floor) {
            database.position.lsn = lsn;
            self.buffer.push(database.append(
                db,
                self.state.time,
                Event::Skip(floor.map(|_| last)),
            ));
        }
    }

    fn complete(&mut self, db: DbId, WholeCopy { as_of, changes, parts }: WholeCopy) {
        let is_ready = |it: &&Database| it.position == as_of && it.sealed_for.is_none();
        let Some(database) = self.state.databases.get(&db).filter(is_ready) else { return };
        let name = database.identity.name.to_string();
        let event = Event::Complete { name, group: self.id, region: self.region(), parts };
        self.amend(db, |identity| identity.hidden = Hidden::No);
        self.log_changes(db, event, changes, Cause::Copy);
    }

    fn delete(&mut self, db: DbId) {
        if let Some(database) = self.state.databases.get(&db)
            && database.sealed_for.is_none()
        {
            let epoch = database.position.epoch;
            self.log_event(db, Event::Delete);
            let last_lsn = self.state.databases[&db].position.lsn;
            let last_lsn = Since::new(self.state.cluster_version, last_lsn);
            self.remove(db, Gone { last_lsn, ..Gone::new(epoch, Fate::Deleted) });
        }
    }

    pub(crate) fn amend(&mut self, db: DbId, change: impl FnOnce(&mut Identity)) {
        if let Some(database) = self.state.databases.get_mut(&db)
            && database.sealed_for.is_none()
        {
            self.census.remove(db, database);
            change(&mut database.identity);
            self.census.add(db, database);
        }
    }

    pub fn region(&self) -> String {
        self.state.region.clone().unwrap_or_default()
    }

    /// Gives a database that is here its next record, which changes no rows.
    pub fn log_event(&mut self, db: DbId, event: Event) {
        self.log_changes(db, event, Changes::default(), Cause::Write);
    }

    /// Gives it a record that changes no pages.
    fn log_changes(&mut self, db: DbId, event: Event, changes: Changes, cause: Cause) {
        let database = self.state.databases.get_mut(&db).expect("the database is here");
        database.position.lsn = database.position.lsn.next();
        let record = database.append(db, self.state.time, event);
        self.buffer.push(Record { changes, cause: Some(cause), ..record });
    }

    pub fn insert(&mut self, db: DbId, database: Database) {
        self.state.gone.remove(&db);
        self.state.stubs.remove(&db);
        self.census.add(db, &database);
        self.names.insert((name_hash(&database.identity.name), db));
        self.state.databases.insert(db, database);
    }

    pub fn remove(&mut self, db: DbId, gone: Gone) {
        let database = self.state.databases.remove(&db).expect("the database is here");
        self.names.remove(&(name_hash(&database.identity.name), db));
        self.state.gone.insert(db, gone);
        self.census.remove(db, &database);
        self.state.trash.push(database.stored.file(db));
        self.pages.forget(database.stored.file(db));
        self.departed.push(db);
        self.departures.note_change();
    }

    pub fn discard_arriving(&mut self, db: DbId) {
        if let Some(arriving) = self.state.arriving.remove(&db) {
            self.state.trash.push(arriving.stored.file(db));
            self.pages.forget(arriving.stored.file(db));
            let mut discarded =
                self.state.discarded.take().map(Since::into_inner).unwrap_or_default();
            discarded.insert(db, arriving.stored.born);
            self.state.discarded = Since::new(self.state.cluster_version, discarded);
            self.departures.note_change();
        }
    }
}

impl Database {
    /// As [`Database::record`], for one that is being committed: the next will follow it.
    pub fn append(&mut self, db: DbId, time: Timestamp, event: Event) -> Record {
        let record = self.record(db, time, event);
        self.identity.written_at = time;
        if tidewater_engine::is_write(&record.event) {
            self.identity.changed_at = time;
        }
        record
    }

    /// The record at its current position, with no changes.
    pub fn record(&self, db: DbId, time: Timestamp, event: Event) -> Record {
        let (Position { epoch, lsn }, Identity { app, version, .. }) =
            (self.position, &self.identity);
        let app = app.filter(|_| self.identity.hidden != Hidden::FromAll);
        let (version, changes) = (*version, Changes::default());
        Record {
            db,
            epoch,
            lsn,
            time,
            follows: self.identity.written_at,
            app,
            version,
            writer: version,
            event,
            own_schema: None,
            changes,
            cause: Some(Cause::Write),
        }
    }

    /// An import writes as a restore does, and only the database knows that it is being filled.
    pub fn cause(&self, of_commit: Option<Cause>) -> Option<Cause> {
        if self.identity.hidden == Hidden::No { of_commit } else { Some(Cause::Copy) }
    }
}

/// Names one replica of a group, so that a job that outlives it can tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupKey {
    pub id: GroupId,
    generation: u64,
}

impl Replica {
    pub fn key(&self) -> GroupKey {
        GroupKey { id: self.id, generation: self.generation }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_or_a_format_of_a_newer_version_is_an_error() {
        let unknown_item = entry::join(Timestamp(1), &[120]);
        let unknown_format = Bytes::from([&[120], &unknown_item[1..]].concat());
        for (data, advice) in
            [(unknown_item, "newer version"), (unknown_format, "update this node")]
        {
            let (buffer, packs) = (Buffer::new(Vec::new()), Packs::empty("here".into(), 1));
            let mut replica = Replica::new(GroupId(2), 1, 0, State::default(), buffer, packs);
            let error = replica.apply(LogId { index: 1, ..LogId::default() }, &data).unwrap_err();
            assert!(error.to_string().contains(advice), "{error}");
        }
    }
}
