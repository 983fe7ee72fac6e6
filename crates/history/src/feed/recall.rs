//! Gives a database's followers the records that its home no longer has.
//!
//! Gathering costs about as much for one page as for many, so the rest is kept for the next call.

use super::transactions::Transactions;
use crate::room::{SCAN_BYTES, SMALL_BYTES};
use crate::{History, Shared, items, wait};
use futures::TryStreamExt;
use tidewater_lake::{Database, Window, was_erased};
use tidewater_live::LAST_RECORD;
use tidewater_model::changes::Changes;
use tidewater_model::follow::{
    Followed, PAGE_BYTES, RECORD_BYTES, Recall, Standing, joins_page, reload, reseeded, too_large,
};
use tidewater_model::record::{Event, Record};
use tidewater_model::{Code, DbId, Error, Lsn, Moment, Result, SnapshotId};

/// A window ends with the snapshot that brings it to this many records.
const WINDOW_RECORDS: usize = 100_000;
/// A large window is scanned from several sources at once, and sorted.
const GATHER_BYTES: u64 = 2 * SCAN_BYTES;

impl History {
    pub(crate) async fn recall(self, call: Recall) -> Result<Followed> {
        let db = match call {
            Recall::Read { db, .. } | Recall::OwnSchema(db, _) => db,
            Recall::Stand(at) => at.into_inner().0,
        };
        // An erasure leaves a database's positions.
        if !matches!(call, Recall::OwnSchema(_, LAST_RECORD)) && self.0.lake.is_erased(db).await? {
            return Err(was_erased("the database"));
        }
        match call {
            Recall::Read { db, after } => {
                self.forget_lost_history();
                let window = match self.0.unread.take(db, after) {
                    Some(rest) => rest,
                    None => {
                        let first = state_after(&self.0, db, after).await?;
                        let window = self.on_tool_thread(move |it| gather(it, &first, after)).await;
                        window.map_err(|error| explain(error, after))?
                    }
                };
                let page = self.on_thread(move |shared| read(shared, db, after, window));
                page.await.map(Followed::Records)
            }
            Recall::Stand(at) => {
                let (_, lsn) = at.into_inner();
                let state = state_at(&self.0, db, lsn, lsn).await?;
                let (position, newest) = (state.position(), Default::default());
                let Database { app, version, .. } = state;
                Ok(Followed::Standing(Standing { position, app, version, newest, floor: None }))
            }
            Recall::OwnSchema(db, LAST_RECORD) => {
                let state = state_at_deletion(&self.0, db).await?;
                Ok(Followed::OwnSchema(state.position().lsn, Default::default()))
            }
            Recall::OwnSchema(db, lsn) => {
                let state = state_at(&self.0, db, lsn, lsn).await?;
                Ok(Followed::OwnSchema(lsn, state.own_schema.unwrap_or_default()))
            }
        }
    }
}

fn read(shared: &Shared, db: DbId, after: Lsn, mut window: Transactions) -> Result<Vec<Record>> {
    let (mut page, mut bytes) = (Vec::<Record>::new(), 0);
    while bytes < PAGE_BYTES as usize && window.has_more() {
        match next(&mut window, page.last().map_or(after, |it| it.lsn)) {
            Ok(record) if !joins_page(bytes as u64, &record) => {
                window.put_back(record);
                break;
            }
            Ok(record) => {
                bytes += size_of::<Record>() + record.changes.0.len();
                page.push(record);
            }
            Err(error) if page.is_empty() => return Err(error),
            // The next call meets it again.
            Err(_) => return Ok(page),
        }
    }
    let last = page.last().ok_or_else(|| expired(after))?.lsn;
    if window.has_more() {
        shared.unread.keep(db, last, window);
    }
    Ok(page)
}

fn next(window: &mut Transactions, after: Lsn) -> Result<Record> {
    if let Some(record) = window.take_back() {
        return Ok(record);
    }
    let record = window.next_record()?.ok_or_else(|| expired(after))?.record;
    if matches!(record.event, Event::Reseed(_)) || record.previous() != after {
        return Err(reseeded(after));
    }
    let mut changes = Vec::new();
    while let Some((_, change)) = window.next_change()? {
        changes.extend_from_slice(&change.0);
        if changes.len() > RECORD_BYTES {
            return Err(too_large(record.lsn));
        }
    }
    Ok(Record { changes: Changes(changes.into()), ..record })
}

/// `first` is the state that the record after `after` left.
fn gather(shared: &Shared, first: &Database, after: Lsn) -> Result<Transactions> {
    let (db, start) = (first.db, first.last.snapshot);
    let newest = wait(shared.lake.database(db, None))?.ok_or_else(|| reseeded(after))?;
    let mut to = newest.last.snapshot;
    if newest.position().lsn.0.saturating_sub(after.0) > WINDOW_RECORDS as u64 {
        for record in items(shared.lake.records(Some(first), &newest)).take(WINDOW_RECORDS) {
            to = record?.snapshot;
        }
    }
    let window = Window { after: SnapshotId(start.0 - 1), to, app: newest.app, db: Some(db) };
    let mut window = gather_in_turn(shared, &first.name, window)?;
    window.pass_over(start, db, after);
    Ok(window)
}

/// Only gathering tells a window's size, so each is taken for small until it proves large.
fn gather_in_turn(shared: &Shared, name: &str, window: Window) -> Result<Transactions> {
    let small_turn = wait(shared.room.for_groups(name, 1));
    match Transactions::gather(shared, window, None, SMALL_BYTES as usize) {
        Err(error) if error.code == Code::TooLarge => drop(small_turn),
        gathered => return gathered,
    }
    let _turn = shared.room.for_scans(name, GATHER_BYTES);
    Transactions::gather(shared, window, None, usize::MAX)
}

async fn state_at(shared: &Shared, db: DbId, lsn: Lsn, cursor: Lsn) -> Result<Database> {
    let found = shared.lake.database(db, Some(Moment::Record { lsn, db: None })).await;
    found.map_err(|error| explain(error, cursor))?.ok_or_else(|| reseeded(cursor))
}

/// The state that the next record left. That has the next LSN, unless it is a skip.
async fn state_after(shared: &Shared, db: DbId, cursor: Lsn) -> Result<Database> {
    let refusal = match state_at(shared, db, cursor.next(), cursor).await {
        Err(error) if error.code == Code::PastRetention && cursor > Lsn(0) => error,
        found => return found,
    };
    let from = state_at(shared, db, cursor, cursor).await?;
    let newest = shared.lake.database(db, None).await?.ok_or_else(|| reseeded(cursor))?;
    let mut batches = shared.lake.records(Some(&from), &newest);
    while let Some(batch) = batches.try_next().await.map_err(|error| explain(error, cursor))? {
        match batch.first() {
            Some(next) if next.event.skipped_from() == Some(cursor) => {
                return state_at(shared, db, next.position.lsn, cursor).await;
            }
            Some(_) => break,
            None => {}
        }
    }
    // A fork's skip is among the records that load it, which all come with its first one's snapshot.
    if cursor == Lsn(1) { Ok(from) } else { Err(refusal) }
}

async fn state_at_deletion(Shared { lake, .. }: &Shared, db: DbId) -> Result<Database> {
    // A recent deletion is in the lake once that is complete up to now.
    for moment in [None, Some(Moment::Time(lake.now()))] {
        let snapshot = lake.view(moment).await?.cut.snapshot;
        match lake.database(db, Some(Moment::Snapshot(snapshot))).await? {
            Some(state) if state.is_deleted() => return Ok(state),
            _ => {}
        }
    }
    Err(Code::NotFound.error(format!("the lake has no record that deleted database {db}")))
}

/// The lake's refusals tell their reader to ask for another moment, which a follower can't.
fn explain(error: Error, cursor: Lsn) -> Error {
    match error.code {
        Code::NotFound => reseeded(cursor),
        Code::PastRetention => expired(cursor),
        _ => error,
    }
}

fn expired(cursor: Lsn) -> Error {
    reload(format_args!("the changes after record {cursor} are past retention"))
}
