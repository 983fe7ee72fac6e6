//! Rebuilds databases from the lake, and gives them a home under their own ids.
//!
//! The new home's first record is an adoption that changes no rows, so history and the change feed
//! carry on. Rowids, hidden columns and the ids of own tables are as the lake has them.

use crate::copy::Copy;
use crate::pages::Reader;
use crate::{History, Shared, failed, wait};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use tidewater_engine::{Context, PAGE_BYTES};
use tidewater_lake::Database;
use tidewater_model::home::{GroupReply, NewDatabase};
use tidewater_model::mend::{Mend, Mended, PAGES_AT_ONCE, Piece, Rebuilt, Recovered};
use tidewater_model::{Code, Epoch, GroupId, Result, Timestamp};
use tidewater_schema::OwnSchema;

/// How many databases one thread rebuilds, and so how many at most share a call.
const BATCH: usize = 32;
const BATCHES_AT_ONCE: usize = 16;

#[derive(Clone)]
pub struct Recovery {
    pub database: Database,
    pub target: GroupId,
    pub epoch: Epoch,
    pub tokens_revoked_before: Timestamp,
}

impl History {
    pub(crate) async fn recover(&self, mut recoveries: Vec<Recovery>) -> Result<()> {
        recoveries.sort_by_key(|it| (it.target, it.database.db));
        let batches =
            recoveries.chunk_by(|a, b| a.target == b.target).flat_map(|it| it.chunks(BATCH));
        let recover = |batch: Vec<_>| self.on_thread(move |shared| recover_batch(shared, &batch));
        let batches: Vec<_> = batches.map(<[_]>::to_vec).map(recover).collect();
        stream::iter(batches).buffer_unordered(BATCHES_AT_ONCE).try_collect().await
    }
}

fn recover_batch(shared: &Shared, batch: &[Recovery]) -> Result<()> {
    let (target, mut waiting) = (batch[0].target, Vec::<Piece>::new());
    for Recovery { database, epoch, tokens_revoked_before, .. } in batch {
        let copy = rebuild(shared, database, *epoch)?;
        let Database { db, app, version, .. } = *database;
        let rebuilt = Rebuilt {
            database: NewDatabase { db, name: database.name.clone(), app, hidden: false },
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
            waiting.push(Piece { db, epoch: *epoch, after, pages, last });
            let bytes: usize = waiting.iter().map(|piece| piece.pages.len()).sum();
            if bytes >= PAGES_AT_ONCE as usize * PAGE_BYTES {
                match send(shared, target, std::mem::take(&mut waiting))? {
                    Some(Recovered::Staged(file)) => after = Some((file, end)),
                    _ => break,
                }
            }
        }
        metrics::counter!("tidewater_recovered_databases_total").increment(1);
    }
    send(shared, target, waiting).map(drop)
}

fn rebuild(shared: &Shared, database: &Database, epoch: Epoch) -> Result<Copy> {
    let mut copy = Copy::new(shared, Arc::new(database.clone()))?;
    copy.load(shared, |_, _| true)?;
    // Each recovery's epoch is far past the last one's, and so past any id that was given out since.
    let own = database.own_schema.as_deref().map(|own| OwnSchema::rebuilt(own.clone(), epoch.0));
    let mut pages = Reader::new(&copy.store);
    let delta =
        shared.engine.adopt_copy(Context::new(&mut pages, None), own.unwrap_or_default())?;
    copy.store.apply(&delta, &shared.folder).map_err(failed)?;
    Ok(copy)
}

/// Returns what became of the last piece.
fn send(shared: &Shared, target: GroupId, pieces: Vec<Piece>) -> Result<Option<Recovered>> {
    if pieces.is_empty() {
        return Ok(None);
    }
    let are_last: Vec<_> = pieces.iter().map(|piece| piece.last.is_some()).collect();
    let GroupReply::Mended(Mended::Recovered(outcomes)) =
        wait(shared.control.mend(target, Mend::Recover(pieces)))?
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
