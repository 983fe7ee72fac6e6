//! Finds the databases that compute by another version than the released one: those that have taken a
//! staged one, and those that lack the formulas of one that is held back.

use futures::future::try_join_all;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_lake::{App, Focus, Lake, Scan, View};
use tidewater_model::schema::AppVersion;
use tidewater_model::{DbId, Result, ShardId, Version};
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
