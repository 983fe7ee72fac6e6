//! Rebuilds databases from the lake, and gives them a home under their own ids.
//!
//! The new home's first record is an adoption that changes no rows, so history and the change feed
//! carry on. Rowids, hidden columns and the ids of own tables are as the lake has them.

use crate::copy::{Copy, find_last_write};
use crate::pages::{Reader, Store};
use crate::unexamined::is_unexamined;
use crate::{History, Shared, failed, wait};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_engine::{Context, PAGE_BYTES, is_write};
use tidewater_lake::Database;
use tidewater_model::home::{GroupReply, NewDatabase};
use tidewater_model::mend::{Mend, Mended, PAGES_AT_ONCE, Piece, Rebuilt, Recovered};
use tidewater_model::{Code, DbId, Epoch, Error, GroupId, Result, Timestamp};
use tidewater_schema::OwnSchema;

/// How many databases one thread rebuilds, and so how many at most share a call.
const BATCH: usize = 32;
const BATCHES_AT_ONCE: usize = 16;
const KEYS_AT_ONCE: usize = 4096;

#[derive(Clone)]
pub struct Recovery {
    pub database: Database,
    pub target: GroupId,
    pub epoch: Epoch,
    pub tokens_revoked_before: Timestamp,
}

/// The databases that could not be recovered, and why.
#[derive(Default)]
pub struct Unrecovered(BTreeMap<DbId, (String, Error)>);

impl Unrecovered {
    const MOST_NAMED: usize = 20;

    pub fn has(&self, db: DbId) -> bool {
        self.0.contains_key(&db)
    }

    pub fn ids(&self) -> impl Iterator<Item = DbId> {
        self.0.keys().copied()
    }

    pub fn append(&mut self, mut more: Self) {
        self.0.append(&mut more.0);
    }

    pub fn take(&mut self, databases: &BTreeSet<DbId>) -> Self {
        Self(databases.iter().filter_map(|db| self.0.remove_entry(db)).collect())
    }

    pub fn add_one(&mut self, db: DbId, name: &str, error: Error) {
        self.0.insert(db, (name.into(), error));
    }

    fn add(&mut self, databases: &[&Recovery], error: &Error) {
        let entry = |it: &&Recovery| (it.database.db, (it.database.name.clone(), error.clone()));
        self.0.extend(databases.iter().map(entry));
    }

    /// Fails if there are any.
    pub fn check(&self, advice: &str) -> Result<()> {
        let Some((first, cause)) = self.0.values().next() else { return Ok(()) };
        let mut names: Vec<_> =
            self.0.values().take(Self::MOST_NAMED).map(|it| it.0.clone()).collect();
        let more = self.0.len() - names.len();
        names.extend((more > 0).then(|| format!("and {more} more")));
        Err(Code::OutcomeUnknown.error(format!(
            "every database was dealt with but these, which could not be recovered: {}. For {first} \
             the cause is: {}. {advice}",
            names.join(", "),
            cause.message
        )))
    }
}

impl History {
    /// One that fails holds up none of the others.
    pub(crate) async fn recover(&self, mut recoveries: Vec<Recovery>) -> Result<Unrecovered> {
        // The catalog can't be asked while it is rebuilt, and no request to it outlasts that.
        let updated_at = match recoveries.iter().all(|it| it.database.db == DbId::CATALOG) {
            true => Timestamp(0),
            false => self.0.control.updated_at().await?,
        };
        recoveries.sort_by_key(|it| (it.target, it.database.db));
        let batches =
            recoveries.chunk_by(|a, b| a.target == b.target).flat_map(|it| it.chunks(BATCH));
        let recover = |batch: Vec<_>| {
            self.on_thread(move |shared| Ok(recover_batch(shared, &batch, updated_at)))
        };
        let batches: Vec<_> = batches.map(<[_]>::to_vec).map(recover).collect();
        let batches: Vec<_> =
            stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE).try_collect().await?;
        Ok(Unrecovered(batches.into_iter().flat_map(|failed| failed.0).collect()))
    }
}

/// What the next call will carry.
#[derive(Default)]
struct Waiting {
    pieces: Vec<Piece>,
    last_writes: BTreeMap<DbId, Timestamp>,
}

fn recover_batch(shared: &Shared, batch: &[Recovery], updated_at: Timestamp) -> Unrecovered {
    let (mut unrecovered, mut sent) = (Unrecovered::default(), Vec::new());
    let mut waiting = Waiting::default();
    let mut rest = batch.iter();
    let outcome = rest.try_for_each(|recovery| {
        let Recovery { database, epoch, .. } = recovery;
        let rebuilt = rebuild(shared, database, *epoch, updated_at);
        match rebuilt.and_then(|copy| Ok((copy, last_write(shared, database)?))) {
            Ok((copy, last_write)) => {
                sent.push(recovery);
                hand_over(shared, recovery, &copy, last_write, &mut waiting)?;
            }
            Err(error) => unrecovered.add(&[recovery], &error),
        }
        Ok(())
    });
    if let Err(error) = outcome.and_then(|()| send(shared, batch[0].target, waiting)) {
        sent.extend(rest);
        unrecovered.add(&sent, &error);
    }
    unrecovered
}

/// Adds a copy's pages to those that are `waiting`, and sends these whenever they fill a call.
fn hand_over(
    shared: &Shared,
    Recovery { database, target, epoch, tokens_revoked_before }: &Recovery,
    copy: &Copy,
    last_write: Timestamp,
    waiting: &mut Waiting,
) -> Result<()> {
    let Database { db, app, version, .. } = *database;
    let rebuilt = Rebuilt {
        database: NewDatabase { db, name: database.name.clone(), app, hidden: false, floor: None },
        version,
        tokens_revoked_before: *tokens_revoked_before,
        follows: database.last.link(),
    };
    let (count, mut after) = (copy.store.count(), None);
    for first in (0..count).step_by(PAGES_AT_ONCE as usize) {
        let end = count.min(first + PAGES_AT_ONCE);
        let mut pages = vec![[0; PAGE_BYTES]; (end - first) as usize];
        copy.store.read(first, &mut pages).map_err(failed)?;
        let (pages, last) =
            (pages.into_flattened().into(), (end == count).then(|| rebuilt.clone()));
        waiting.pieces.push(Piece { db, epoch: *epoch, after, pages, last });
        waiting.last_writes.insert(db, last_write);
        let bytes: usize = waiting.pieces.iter().map(|piece| piece.pages.len()).sum();
        if bytes >= PAGES_AT_ONCE as usize * PAGE_BYTES {
            match send(shared, *target, std::mem::take(waiting))? {
                Some(Recovered::Staged(file)) => after = Some((file, end)),
                _ => break,
            }
        }
    }
    metrics::counter!("tidewater_recovered_databases_total").increment(1);
    Ok(())
}

/// What the clock of an upgrade that is still to run goes by. Retention doesn't stop a recovery.
fn last_write(shared: &Shared, database: &Database) -> Result<Timestamp> {
    let mut found = database.last.time;
    let Some(app) = database.app.filter(|_| !is_write(&database.last.event)) else {
        return Ok(found);
    };
    let searched = wait(shared.lake.version(app, database.version.next()))
        .and_then(|next| find_last_write(shared, database, Some(next.published_at), &mut found));
    match searched {
        Err(error) if ![Code::NotFound, Code::PastRetention].contains(&error.code) => Err(error),
        _ => Ok(found),
    }
}

fn rebuild(
    shared: &Shared,
    database: &Database,
    epoch: Epoch,
    updated_at: Timestamp,
) -> Result<Copy> {
    let mut copy = Copy::new(shared, Arc::new(database.clone()))?;
    copy.load(shared, |_, _| true)?;
    // Each recovery's epoch is far past the last one's, and so past any id that was given out since.
    let own = database.own_schema.as_deref().map(|own| OwnSchema::rebuilt(own.clone(), epoch.0));
    let mut pages = Reader::new(&copy.store);
    let (own, is_inherited) = (own.unwrap_or_default(), is_unexamined(shared, database)?);
    let delta = shared.engine.adopt_copy(Context::new(&mut pages, None), own, is_inherited)?;
    copy.store.apply(&delta, &shared.folder).map_err(failed)?;
    let delta =
        shared.engine.note_recovery(Context::new(&mut Reader::new(&copy.store), None), epoch)?;
    copy.store.apply(&delta, &shared.folder).map_err(failed)?;
    bar_used_keys(shared, database, &mut copy.store)?;
    if let Some(until) = wait(shared.lake.end_of_unlogged_keys(database, updated_at))? {
        let mut pages = Reader::new(&copy.store);
        let delta = shared.engine.bar_unknown_keys(Context::new(&mut pages, None), until)?;
        copy.store.apply(&delta, &shared.folder).map_err(failed)?;
    }
    Ok(copy)
}

/// Has the pages of a database's successor refuse repeats of the requests whose writes they have.
pub(crate) fn bar_used_keys(shared: &Shared, database: &Database, store: &mut Store) -> Result<()> {
    let mut batches = shared.lake.used_keys(database);
    while let Some(keys) = wait(batches.try_next())? {
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let delta =
                shared.engine.bar_keys(Context::new(&mut Reader::new(store), None), keys)?;
            store.apply(&delta, &shared.folder).map_err(failed)?;
        }
    }
    Ok(())
}

/// Returns what became of the last piece.
fn send(shared: &Shared, target: GroupId, waiting: Waiting) -> Result<Option<Recovered>> {
    let Waiting { pieces, last_writes } = waiting;
    if pieces.is_empty() {
        return Ok(None);
    }
    let are_last: Vec<_> = pieces.iter().map(|piece| piece.last.is_some()).collect();
    let GroupReply::Mended(Mended::Recovered(outcomes)) =
        wait(shared.control.mend(target, Mend::Recover(pieces, last_writes)))?
    else {
        unreachable!("Recover is answered with outcomes")
    };
    let is_taken = |(outcome, is_last): (&Recovered, bool)| match outcome {
        Recovered::Served => true,
        Recovered::Staged(_) => !is_last,
        Recovered::Refused => false,
    };
    match outcomes.iter().zip(are_last).all(is_taken) {
        true => Ok(outcomes.last().copied()),
        false => Err(Code::OutcomeUnknown.error(format!(
            "group {target} did not take every database that was rebuilt for it: run this again"
        ))),
    }
}
