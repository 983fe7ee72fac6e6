//! Keeps what only the replaced catalog has, by the rules in [`tidewater_catalog::recovery`].
//!
//! Of two catalogs, one goes on to describe the cluster. If the other is the lake's, it stays in the
//! lake's past, just before the reseed's record. The catalog notes each such record once it has
//! merged what came before it, so a later reseed finishes a merge that was interrupted. If the
//! other is the home's, its rows are in the store from before it is dropped until they are merged.

use super::Reseeding;
use super::home::HomeCopy;
use super::rollouts::Newest;
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::{Shared, failed, wait};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::{ObjectStoreExt, path::Path};
use rusqlite::{Connection, Row};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_catalog::recovery::{RULES, Rule, rule_of};
use tidewater_control::{AuditRow, Control, DeletedDatabase};
use tidewater_formats::stored::VERSION;
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Error, GroupId, Result, Timestamp};

const MERGED_TOGETHER: usize = 500;
/// The store's folder for the batches of a home's catalog that are yet to be merged.
const SAVED: &str = "unmerged";
/// The same for the kinds of batch that 0.4.0 would take for damaged ones.
const SAVED_APART: &str = "unmerged-tables";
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
    Rollouts(Vec<Newest>),
    Rows { table: String, rows: Vec<serde_json::Value> },
}

impl Batch {
    fn folder(&self) -> &'static str {
        if matches!(self, Self::Rollouts(_) | Self::Rows { .. }) { SAVED_APART } else { SAVED }
    }
}

/// What is left of a merge for when the catalog has relearnt the live databases.
#[derive(Default)]
pub(super) struct Merging {
    revoked: Revoked,
    pub rollouts: Vec<Newest>,
    reseeds: Vec<Timestamp>,
    saved: Vec<Path>,
}

impl Reseeding {
    /// Puts in the store the rows of a catalog that the lake's is about to replace. Says whether it could.
    /// It fails unless the reason is a page of which no member has a sound copy, as any other may pass.
    pub(super) async fn save_catalog(&self, held: Option<DatabaseInfo>) -> Result<bool> {
        let Some(held) = held else { return Ok(true) };
        let save = move |shared: &Shared| {
            let fetch = || HomeCopy::fetch(shared, GroupId::CATALOG, &held);
            let copy = match (1..FETCHES).fold(fetch(), |last, _| last.or_else(|_| fetch())) {
                Ok(copy) => copy,
                Err(error) => return Ok(Some(error)),
            };
            each_batch(&copy.file, |batch| {
                let bytes = serde_json::to_vec(&batch).map_err(failed)?;
                let (folder, name) = (batch.folder(), rand::random::<u64>());
                let path = format!("{folder}/{name:016x}{}", suffix_of(&bytes));
                wait(shared.lake.store().put(&path.into(), bytes.into()).map_err(unstored))
                    .map(drop)
            })?;
            Ok(None)
        };
        let Some(error) = self.history.on_thread(save).await? else { return Ok(true) };
        if self.control().status_of(GroupId::CATALOG).await?.unmended.is_empty() {
            return Err(Code::Unavailable.error(format!(
                "the edges' catalog can't be read, and so can't be merged with the lake's: {}",
                error.message
            )));
        }
        tracing::warn!(%error, "the edges' catalog is damaged, and can't be merged");
        Ok(false)
    }

    /// A copy that can't be read holds up nothing else, and the reseed names it at its end.
    pub(super) async fn merge_catalogs(&mut self) -> Result<()> {
        let mut merging = Merging::default();
        self.merge_saved(&mut merging).await?;
        if let Err(error) = self.merge_from_the_lake(&mut merging).await {
            self.unrecovered.add_one(DbId::CATALOG, "the catalog's earlier copy", error);
        }
        self.merging = merging;
        self.control().follow_python_choices().await
    }

    async fn merge_saved(&mut self, merging: &mut Merging) -> Result<()> {
        let store = self.lake.store().clone();
        let listed = store.list(Some(&SAVED.into())).chain(store.list(Some(&SAVED_APART.into())));
        let listed = listed.map_ok(|it| it.location);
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
            merge(self.control(), batch, merging).await?;
            merging.saved.push(path);
        }
        Ok(())
    }

    async fn merge_from_the_lake(&self, merging: &mut Merging) -> Result<()> {
        let merged = self.control().merges().await?;
        let replaced = self.lake.replaced_states(DbId::CATALOG, &merged).await?;
        for (reseeded_at, catalog) in replaced.into_iter().rev() {
            let work = move |shared: &Shared| {
                let (file, mut left) = (rebuild(shared, catalog, is_merged)?, Merging::default());
                each_batch(&file, |batch| wait(merge(&shared.control, batch, &mut left)))?;
                Ok(left)
            };
            let left = self.history.on_thread(work).await?;
            merging.revoked.extend(left.revoked);
            merging.rollouts.extend(left.rollouts);
            merging.reseeds.push(reseeded_at);
        }
        Ok(())
    }

    pub(super) async fn finish_merging(&mut self) -> Result<()> {
        let merging = std::mem::take(&mut self.merging);
        for replaced in merging.rollouts.iter().filter(|it| it.rollout.is_some()) {
            let versions = match self.control().versions(&replaced.app).await {
                Err(error) if error.code == Code::NotFound => continue,
                versions => versions?,
            };
            if let Some(last) = versions.last().filter(|it| replaced.is(it)) {
                let mut last = StoredVersion::clone(last);
                last.rollout.clone_from(&replaced.rollout);
                self.control().relearn_rollout(&last).await?;
            }
        }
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
        let deleted = self.in_lake.values().filter(is_unlisted).map(as_deleted);
        self.control().list_deleted(&Vec::from_iter(deleted)).await
    }

    /// For a preview, the databases that the lake's catalog has deleted. It does without them if that copy
    /// can't be read, as the run itself then says why.
    pub(super) async fn deleted_in_catalog(&self, catalog: Database) -> Vec<DbId> {
        let read = move |shared: &Shared| {
            let (file, mut all) = (rebuild(shared, catalog, |it| it == "databases")?, Vec::new());
            let sql = "SELECT id FROM databases WHERE state IN ('deleting', 'deleted')";
            in_pages(&file.connection, sql, id_in, |page| {
                all.extend(page);
                Ok(())
            })?;
            Ok(all)
        };
        self.history.on_thread(read).await.unwrap_or_default()
    }
}

pub(super) fn as_deleted(it: &Database) -> DeletedDatabase {
    DeletedDatabase {
        db: it.db,
        name: it.name.clone(),
        app: it.app,
        home: it.group,
        is_hidden: it.first_lsn.is_none(),
        deleted_at: it.last.time,
    }
}

fn is_merged(table: &str) -> bool {
    matches!(rule_of(table), Some(Rule::Merged | Rule::Added { .. }))
}

fn rebuild(shared: &Shared, catalog: Database, is_read: fn(&str) -> bool) -> Result<OpenFile> {
    let mut copy = Copy::new(shared, Arc::new(catalog))?;
    copy.load(shared, |_, table| is_read(&table.name))?;
    OpenFile::new(shared, &copy.store)
}

async fn merge(control: &Control, batch: Batch, left: &mut Merging) -> Result<()> {
    match batch {
        Batch::Audit(rows) => control.merge_audit(&rows).await?,
        Batch::Deleted(databases) => control.list_deleted(&databases).await?,
        // These may be of databases that the catalog has yet to relearn.
        Batch::Revoked(more) => left.revoked.extend(more),
        Batch::Rollouts(more) => left.rollouts.extend(more),
        Batch::Rows { table, rows } => control.merge_rows(&table, &rows).await?,
        Batch::Updated(at) => control.merge_update(at).await?,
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
    if has("updates")? {
        let at = |row: &Row<'_>| row.get(0).map(Timestamp);
        let sql = "SELECT at FROM updates ORDER BY at DESC LIMIT 1";
        in_pages(other, sql, at, |last| take(Batch::Updated(Some(last[0]))))?;
    } else if has("databases")? {
        take(Batch::Updated(None))?;
    }
    if has("versions")? {
        let sql = "SELECT definition FROM versions
            WHERE (app, version) IN (SELECT app, max(version) FROM versions GROUP BY app)";
        in_pages(other, sql, newest_version, |page| {
            take(Batch::Rollouts(page.into_iter().flatten().collect()))
        })?;
    }
    // A catalog of an earlier format may lack a table, or its last columns.
    let has_last_of = |table: &str, columns: &str| {
        let last = columns.rsplit(", ").next().unwrap_or(columns);
        other.column_exists(Some("main"), table, last).map_err(failed)
    };
    for &(table, rule) in RULES {
        if let Rule::Added { columns, .. } = rule
            && has_last_of(table, columns)?
        {
            let sql = format!("SELECT json_array({columns}) FROM {table}");
            let text = |row: &Row<'_>| row.get::<_, String>(0);
            in_pages(other, &sql, text, |page| {
                let rows = page.iter().map(|row| serde_json::from_str(row).map_err(failed));
                take(Batch::Rows { table: table.into(), rows: rows.collect::<Result<_>>()? })
            })?;
        }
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

/// `None` for a row of 0.3.1 or earlier, which has no rollout.
fn newest_version(row: &Row<'_>) -> rusqlite::Result<Option<Newest>> {
    let version: Option<Arc<StoredVersion>> = VERSION.decode(row.get_ref(0)?.as_blob()?).ok();
    Ok(version.as_deref().map(Newest::of))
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
