//! Keeps what only the replaced catalog has: audit entries, deleted databases, revocations and caps.
//!
//! Of two catalogs, one goes on to describe the cluster. If the other is the lake's, it stays in the
//! lake's past, just before the reseed's record. The catalog notes each such record once it has
//! merged what came before it, so a later reseed finishes a merge that was interrupted. If the
//! other is the home's, its rows are in the store from before it is dropped until they are merged.

use super::Reseeding;
use super::home::HomeCopy;
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::{Shared, failed, wait};
use futures::{TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, path::Path};
use rusqlite::{Connection, Row};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_control::{AuditRow, Control, DeletedDatabase};
use tidewater_lake::Database;
use tidewater_model::caps::DatedCaps;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::{AppId, Code, DbId, Error, GroupId, Result, Timestamp};

const MERGED_TOGETHER: usize = 500;
/// The store's folder for the batches of a home's catalog that are yet to be merged.
const SAVED: &str = "unmerged";
/// A change of leader must not pass for a catalog that can't be read.
const FETCHES: usize = 3;

type Revoked = Vec<(DbId, Timestamp)>;

/// Some rows of a replaced catalog. The names are stored, as JSON.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Batch {
    Audit(Vec<AuditRow>),
    Deleted(Vec<DeletedDatabase>),
    Revoked(Revoked),
    Updated(Option<Timestamp>),
    Caps(Vec<(DbId, DatedCaps)>),
}

/// What is left of a merge for when the catalog has relearnt the live databases.
#[derive(Default)]
pub(super) struct Merging {
    revoked: Revoked,
    reseeds: Vec<Timestamp>,
    saved: Vec<Path>,
}

impl Reseeding {
    /// Puts in the store the rows of a catalog that the lake's is about to replace. One whose pages
    /// can't be read is given up, since nothing else can be reseeded until it has been replaced.
    pub(super) async fn save_catalog(&self, held: Option<DatabaseInfo>) -> Result<()> {
        let Some(held) = held else { return Ok(()) };
        let save = move |shared: &Shared| {
            let warn = |error: &_| tracing::warn!(%error, "the replaced catalog can't be read");
            let fetch = |_| HomeCopy::fetch(shared, GroupId::CATALOG, &held).inspect_err(warn).ok();
            let Some(copy) = (0..FETCHES).find_map(fetch) else { return Ok(()) };
            each_batch(&copy.file, |batch| {
                let bytes = serde_json::to_vec(&batch).map_err(failed)?;
                let path = format!("{SAVED}/{:016x}{}", rand::random::<u64>(), suffix_of(&bytes));
                wait(shared.lake.store().put(&path.into(), bytes.into()).map_err(unstored))
                    .map(drop)
            })
        };
        self.history.on_thread(save).await
    }

    /// A copy that can't be read holds up nothing else, and the reseed names it at its end.
    pub(super) async fn merge_catalogs(&mut self) -> Result<Merging> {
        let mut merging = Merging::default();
        self.merge_saved(&mut merging).await?;
        if let Err(error) = self.merge_from_the_lake(&mut merging).await {
            self.unrecovered.add_one(DbId::CATALOG, "the catalog's earlier copy", error);
        }
        Ok(merging)
    }

    async fn merge_saved(&mut self, merging: &mut Merging) -> Result<()> {
        let store = self.lake.store().clone();
        let listed = store.list(Some(&SAVED.into())).map_ok(|it| it.location);
        for path in listed.try_collect::<Vec<_>>().await.map_err(unstored)? {
            let bytes = match store.get(&path).and_then(|it| it.bytes()).await {
                // Another reseed has merged it.
                Err(object_store::Error::NotFound { .. }) => continue,
                bytes => bytes.map_err(unstored)?,
            };
            let is_whole = path.as_ref().ends_with(&suffix_of(&bytes));
            let Some(batch) = serde_json::from_slice(&bytes).ok().filter(|_| is_whole) else {
                let error = Code::Unavailable
                    .error(format!("{path} is damaged: put it back, or delete it"));
                self.unrecovered.add_one(DbId::CATALOG, "the catalog's earlier copy", error);
                continue;
            };
            merge(self.control(), batch, &mut merging.revoked).await?;
            merging.saved.push(path);
        }
        Ok(())
    }

    async fn merge_from_the_lake(&self, merging: &mut Merging) -> Result<()> {
        let merged = self.control().merges().await?;
        let replaced = self.lake.replaced_states(DbId::CATALOG, &merged).await?;
        for (reseeded_at, catalog) in replaced.into_iter().rev() {
            let work = move |shared: &Shared| {
                let (file, mut revoked) = (rebuild(shared, catalog)?, Vec::new());
                each_batch(&file, |batch| wait(merge(&shared.control, batch, &mut revoked)))?;
                Ok(revoked)
            };
            merging.revoked.extend(self.history.on_thread(work).await?);
            merging.reseeds.push(reseeded_at);
        }
        Ok(())
    }

    pub(super) async fn finish_merging(&mut self, merging: Merging) -> Result<()> {
        self.control().merge_revocations(&merging.revoked).await?;
        for (db, before) in merging.revoked {
            if let Some(listing) = self.listings.get_mut(&db) {
                listing.tokens_revoked_before = listing.tokens_revoked_before.max(before);
            }
        }
        for path in &merging.saved {
            match self.lake.store().delete(path).await {
                Ok(()) | Err(object_store::Error::NotFound { .. }) => {}
                Err(error) => return Err(unstored(error)),
            }
        }
        match merging.reseeds.is_empty() {
            true => Ok(()),
            false => self.control().note_merges(&merging.reseeds).await,
        }
    }

    /// The catalog's records and a database's reach the lake apart, so neither catalog may list it.
    pub(super) async fn list_the_lakes_deleted(&self) -> Result<()> {
        let is_unlisted = |it: &&Database| it.is_deleted() && !self.listings.contains_key(&it.db);
        let deleted = self.in_lake.values().filter(is_unlisted).map(|it| DeletedDatabase {
            db: it.db,
            name: it.name.clone(),
            app: it.app,
            home: it.group,
            is_hidden: it.first_lsn.is_none(),
            deleted_at: it.last.time,
        });
        self.control().list_deleted(&Vec::from_iter(deleted)).await
    }
}

fn rebuild(shared: &Shared, catalog: Database) -> Result<OpenFile> {
    let mut copy = Copy::new(shared, Arc::new(catalog))?;
    copy.load(shared, |_, table| {
        ["audit", "caps", "databases", "updates"].contains(&&*table.name)
    })?;
    OpenFile::new(shared, &copy.store)
}

async fn merge(control: &Control, batch: Batch, revoked: &mut Revoked) -> Result<()> {
    match batch {
        Batch::Audit(rows) => control.merge_audit(&rows).await?,
        Batch::Deleted(databases) => control.list_deleted(&databases).await?,
        // These may be of databases that the catalog has yet to relearn.
        Batch::Revoked(more) => revoked.extend(more),
        Batch::Updated(at) => control.merge_update(at).await?,
        Batch::Caps(caps) => control.merge_caps(&caps).await?,
    }
    Ok(())
}

fn each_batch(catalog: &OpenFile, mut take: impl FnMut(Batch) -> Result<()>) -> Result<()> {
    let other = &catalog.connection;
    let has = |table| other.table_exists(Some("main"), table).map_err(failed);
    if has("audit")? {
        // A row with no action is a node's note of what that very catalog has been given.
        let sql = "SELECT id, action, db, copy, entry FROM audit WHERE action <> ''";
        in_pages(other, sql, audit_row, |page| take(Batch::Audit(page)))?;
    }
    if has("databases")? {
        let sql =
            "SELECT id, name, app, home, hidden, since FROM databases WHERE state = 'deleted'";
        in_pages(other, sql, deleted_database, |page| take(Batch::Deleted(page)))?;
        let sql = "SELECT id, tokens_revoked_before FROM databases WHERE tokens_revoked_before > 0";
        let revocation = |row: &Row<'_>| Ok((id_in(row)?, Timestamp(row.get(1)?)));
        in_pages(other, sql, revocation, |page| take(Batch::Revoked(page)))?;
    }
    if has("caps")? {
        let sql = "SELECT db, max_bytes_at, max_bytes, suspended_at, suspended FROM caps";
        in_pages(other, sql, caps_row, |page| take(Batch::Caps(page)))?;
    }
    if has("updates")? {
        let at = |row: &Row<'_>| row.get(0).map(Timestamp);
        let sql = "SELECT at FROM updates ORDER BY at DESC LIMIT 1";
        in_pages(other, sql, at, |last| take(Batch::Updated(Some(last[0]))))?;
    } else if has("databases")? {
        take(Batch::Updated(None))?;
    }
    Ok(())
}

/// How the name of an object with these bytes ends.
fn suffix_of(bytes: &[u8]) -> String {
    format!("-{:08x}.json", crc32fast::hash(bytes))
}

fn unstored(error: object_store::Error) -> Error {
    Code::Unavailable.error(format!("the store failed on the replaced catalog's rows: {error}"))
}

fn in_pages<T>(
    connection: &Connection,
    sql: &str,
    read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    mut take: impl FnMut(Vec<T>) -> Result<()>,
) -> Result<()> {
    let mut select = connection.prepare(sql).map_err(failed)?;
    let mut rows = select.query_map([], read).map_err(failed)?.fuse().peekable();
    while rows.peek().is_some() {
        let page: rusqlite::Result<Vec<_>> = rows.by_ref().take(MERGED_TOGETHER).collect();
        take(page.map_err(failed)?)?;
    }
    Ok(())
}

fn id_in(row: &Row<'_>) -> rusqlite::Result<DbId> {
    Ok(DbId(row.get::<_, i64>(0)? as u64))
}

fn caps_row(row: &Row<'_>) -> rusqlite::Result<(DbId, DatedCaps)> {
    let max_bytes = (Timestamp(row.get(1)?), row.get::<_, Option<i64>>(2)?.map(|it| it as u64));
    Ok((id_in(row)?, DatedCaps { max_bytes, suspended: (Timestamp(row.get(3)?), row.get(4)?) }))
}

fn audit_row(row: &Row<'_>) -> rusqlite::Result<AuditRow> {
    let (id, action, db, copy, entry) = row.try_into()?;
    Ok(AuditRow { id, action, db, copy, entry })
}

fn deleted_database(row: &Row<'_>) -> rusqlite::Result<DeletedDatabase> {
    Ok(DeletedDatabase {
        db: id_in(row)?,
        name: row.get(1)?,
        app: row.get::<_, Option<u32>>(2)?.map(AppId),
        home: GroupId(row.get(3)?),
        is_hidden: row.get(4)?,
        deleted_at: Timestamp(row.get(5)?),
    })
}
