//! Keeps what only the replaced catalog has: audit entries, deleted databases and revocations.
//!
//! Of two catalogs, one goes on to describe the cluster. If the other is the lake's, it stays in the
//! lake's past, just before the reseed's record. The catalog notes each such record once it has
//! merged what came before it, so a later reseed finishes a merge that was interrupted.

use super::Reseeding;
use super::home::HomeCopy;
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::{Shared, failed, wait};
use rusqlite::{Connection, Row};
use std::sync::Arc;
use tidewater_control::{AuditRow, DeletedDatabase};
use tidewater_lake::Database;
use tidewater_model::home::DatabaseInfo;
use tidewater_model::{AppId, DbId, GroupId, Result, Timestamp};

const MERGED_TOGETHER: usize = 500;

/// What is left of a merge for when the catalog has relearnt the live databases.
#[derive(Default)]
pub(super) struct Merging {
    revoked: Vec<(DbId, Timestamp)>,
    reseeds: Vec<Timestamp>,
}

impl Reseeding {
    /// The rows of a catalog that the lake's is about to replace, unless its pages can't be read.
    pub(super) async fn save_catalog(&self, held: Option<DatabaseInfo>) -> Option<OpenFile> {
        let held = held?;
        let fetch = move |shared: &Shared| HomeCopy::fetch(shared, GroupId::CATALOG, &held);
        let fetched = self.history.on_thread(fetch).await;
        let warn = |error: &_| tracing::warn!(%error, "the replaced catalog can't be merged");
        fetched.inspect_err(warn).ok().map(|copy| copy.file)
    }

    /// A copy that the lake can't read holds up nothing else, and the reseed names it at its end.
    pub(super) async fn merge_catalogs(&mut self, saved: Option<OpenFile>) -> Result<Merging> {
        let mut merging = Merging::default();
        if let Some(file) = saved {
            merging.revoked = self.history.on_thread(move |shared| merge(shared, &file)).await?;
        }
        if let Err(error) = self.merge_from_the_lake(&mut merging).await {
            self.unrecovered.add_one(DbId::CATALOG, "the catalog's earlier copy", error);
        }
        Ok(merging)
    }

    async fn merge_from_the_lake(&self, merging: &mut Merging) -> Result<()> {
        let merged = self.control().merges().await?;
        let replaced = self.lake.replaced_states(DbId::CATALOG, &merged).await?;
        for (reseeded_at, catalog) in replaced.into_iter().rev() {
            let work = move |shared: &Shared| merge(shared, &rebuild(shared, catalog)?);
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
    copy.load(shared, |_, table| ["audit", "databases", "updates"].contains(&&*table.name))?;
    OpenFile::new(shared, &copy.store)
}

/// Returns the revocations, which may be of databases that the catalog has yet to relearn.
fn merge(shared: &Shared, other: &OpenFile) -> Result<Vec<(DbId, Timestamp)>> {
    let (other, control, mut revoked) = (&other.connection, &shared.control, Vec::new());
    let has = |table| other.table_exists(Some("main"), table).map_err(failed);
    if has("audit")? {
        // A row with no action is a node's note of what that very catalog has been given.
        let sql = "SELECT id, action, db, copy, entry FROM audit WHERE action <> ''";
        in_pages(other, sql, audit_row, |page| wait(control.merge_audit(page)))?;
    }
    if has("databases")? {
        let sql =
            "SELECT id, name, app, home, hidden, since FROM databases WHERE state = 'deleted'";
        in_pages(other, sql, deleted_database, |page| wait(control.list_deleted(page)))?;
        let sql = "SELECT id, tokens_revoked_before FROM databases WHERE tokens_revoked_before > 0";
        let revocation = |row: &Row<'_>| Ok((id_in(row)?, Timestamp(row.get(1)?)));
        in_pages(other, sql, revocation, |page| {
            revoked.extend_from_slice(page);
            Ok(())
        })?;
    }
    if has("updates")? {
        let at = |row: &Row<'_>| row.get(0).map(Timestamp);
        let sql = "SELECT at FROM updates ORDER BY at DESC LIMIT 1";
        in_pages(other, sql, at, |last| wait(control.merge_update(Some(last[0]))))?;
    } else if has("databases")? {
        wait(control.merge_update(None))?;
    }
    Ok(revoked)
}

fn in_pages<T>(
    connection: &Connection,
    sql: &str,
    read: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    mut take: impl FnMut(&[T]) -> Result<()>,
) -> Result<()> {
    let mut select = connection.prepare(sql).map_err(failed)?;
    let mut rows = select.query_map([], read).map_err(failed)?.fuse().peekable();
    while rows.peek().is_some() {
        let page: rusqlite::Result<Vec<_>> = rows.by_ref().take(MERGED_TOGETHER).collect();
        take(&page.map_err(failed)?)?;
    }
    Ok(())
}

fn id_in(row: &Row<'_>) -> rusqlite::Result<DbId> {
    Ok(DbId(row.get::<_, i64>(0)? as u64))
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
