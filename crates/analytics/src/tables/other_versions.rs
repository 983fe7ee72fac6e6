//! Finds the databases that compute by another version than the released one: those that have taken a
//! staged one, and those that lack the formulas of one that is held back.

use crate::computed::virtual_columns;
use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::{App, Focus, Lake, Scan, View};
use tidewater_model::schema::{AppVersion, Column, Generated, Table};
use tidewater_model::{Code, ColumnId, DbId, Result, ShardId, TableId, Version};
use tidewater_schema::following::has_other_formulas;

pub struct OtherVersion {
    pub version: Arc<AppVersion>,
    pub databases: BTreeSet<DbId>,
}

/// Among a scan's databases. `app` is as of `view`.
pub async fn other_versions(
    lake: &Lake,
    app: &App,
    scan: &Scan,
    view: View,
) -> Result<Vec<OtherVersion>> {
    let mut found = Vec::new();
    if app.staged.is_none() && app.held_back == Version(0) {
        return Ok(found);
    }
    for (number, databases) in by_version(lake, scan, view).await? {
        if let Some(version) = app.staged.clone().filter(|it| it.version == number) {
            found.push(OtherVersion { version, databases });
        } else if (Version(1)..app.held_back).contains(&number) {
            let version = lake.version(scan.app, number).await?;
            if has_other_formulas(&version, &app.version) {
                found.push(OtherVersion { version, databases });
            }
        }
    }
    Ok(found)
}

/// Refuses to read a stored column of a database that is still at a version in which it is virtual.
/// That database stores nothing for it, so the lake would give NULL.
pub async fn check_all_stored(
    lake: &Lake,
    app: &App,
    read: &[(TableId, ColumnId)],
    scan: &Scan,
    view: View,
) -> Result<()> {
    let mut suspects = Vec::new();
    for table in &app.version.schema.tables {
        for column in table.columns.iter().filter(|it| read.contains(&(table.id, it.id))) {
            let is_suspect = match column.generated {
                Some(Generated::Virtual) => false,
                None if app.held_back == Version(0) => false,
                Some(Generated::Stored) if app.held_back > Version(0) => true,
                _ => was_virtual(lake, app, table, column).await?,
            };
            suspects.extend(is_suspect.then_some((table, column)));
        }
    }
    if suspects.is_empty() {
        return Ok(());
    }
    for number in by_version(lake, scan, view).await?.into_keys() {
        if !(Version(1)..app.version.version).contains(&number) {
            continue;
        }
        let version = lake.version(scan.app, number).await?;
        if let Some((table, column)) =
            suspects.iter().find(|it| is_virtual_in(&version, it.0, it.1))
        {
            let (state, remedy) = match number < app.held_back {
                true => {
                    ("is held back at", "Mend the databases that `tidewater schema status` lists")
                }
                false => ("awaits its upgrade from", "Ask again, at a snapshot after that upgrade"),
            };
            return Err(Code::BadRequest.error(format!(
                "the column {} of {} is stored now, but a database that {state} version {number} \
                 still computes it, so the lake has no values for it there. {remedy}, or name only the \
                 others with _db IN (…)",
                column.name, table.name
            )));
        }
    }
    Ok(())
}

/// Whether the last column that had its name was virtual. A stored generated column is traced back
/// through versions that lacked the name.
async fn was_virtual(lake: &Lake, app: &App, table: &Table, column: &Column) -> Result<bool> {
    for number in (1..column.added_in.0).rev().map(Version) {
        let version = lake.version(app.version.app, number).await?;
        let Some(then) = version.schema.table(table.id) else { break };
        let has_name = then.columns.iter().any(|it| it.name.eq_ignore_ascii_case(&column.name));
        if has_name || column.generated.is_none() {
            return Ok(is_virtual_in(&version, table, column));
        }
    }
    Ok(false)
}

fn is_virtual_in(version: &AppVersion, table: &Table, column: &Column) -> bool {
    let mut former = version.schema.table(table.id).into_iter().flat_map(virtual_columns);
    former.any(|it| it.id == column.id || it.name.eq_ignore_ascii_case(&column.name))
}

/// A scan's databases, by the version that each had.
pub async fn by_version(
    lake: &Lake,
    scan: &Scan,
    view: View,
) -> Result<BTreeMap<Version, BTreeSet<DbId>>> {
    let focus = Focus { changes_until: None, ..scan.focus.clone() };
    let scan = Scan { cut: view.cut, focus, ..scan.clone() };
    let scans =
        Vec::from_iter(ShardId::all(view.shards).map(|shard| Scan { shard, ..scan.clone() }));
    let searches = Vec::from_iter(scans.iter().map(|it| lake.versions_in(it)));
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    for (db, version) in try_join_all(searches).await?.into_iter().flatten() {
        all.entry(version).or_default().insert(db);
    }
    Ok(all)
}
