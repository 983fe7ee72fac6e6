//! Refuses to reseed a backup from a catalog that was founded after it, on empty folders.
//!
//! That catalog would win as the later one, and lacks the backup's apps, audit trail and deleted
//! databases. Its groups were founded without regard to the backup's, so they must start again too.

use super::Reseeding;
use super::group::is_older;
use super::home::HomeCopy;
use crate::{Shared, failed};
use std::collections::BTreeSet;
use tidewater_lake::Lake;
use tidewater_model::home::{DatabaseInfo, GroupRoute, GroupStatus};
use tidewater_model::{Code, DbId, GroupId, Result};

impl Reseeding {
    /// With `consent`, a cluster that has databases of its own may keep them, unless an app clashes.
    pub(super) async fn check_catalog_knows(
        &self,
        stored: &Lake,
        groups: &[(GroupRoute, GroupStatus)],
        consent: bool,
    ) -> Result<()> {
        if !self.is_catalog_a_newcomer(stored, &groups[0].0).await? {
            return Ok(());
        }
        let (apps, mut has_databases, mut clash) = (stored.newest_versions().await?, false, None);
        for (route, _) in &groups[1..] {
            has_databases |= !self.control().holdings(route).await?.is_empty();
            for (id, name, _) in self.control().apps_of(route.group).await? {
                if apps.iter().any(|it| it.1 == name) && apps.iter().all(|it| it.0 != id) {
                    clash = Some(name);
                }
            }
        }
        let otherwise = match (has_databases, clash) {
            (false, _) => String::new(),
            (true, None) if consent => return Ok(()),
            (true, None) => {
                ". That loses the databases that were made since. To keep those, and lose \
                             the store's audit trail and deleted databases, run this with --yes"
                    .into()
            }
            (true, Some(app)) => format!(
                ". That loses the databases that were made since, so copy their rows first. They \
                 can't be kept, as {app} was published again as another app"
            ),
        };
        Err(Code::Conflict.error(format!(
            "this cluster was started afresh before the store's copy was put in, and knows nothing \
             of it. To restore that copy, stop every node, empty the edges' folders, start them \
             and reseed{otherwise}"
        )))
    }

    async fn is_catalog_a_newcomer(&self, stored: &Lake, catalog: &GroupRoute) -> Result<bool> {
        let mut in_lake = stored.databases(|_| true).await?;
        let Some(last) = in_lake.remove(&DbId::CATALOG).filter(|_| !in_lake.is_empty()) else {
            return Ok(false);
        };
        let rift = self.judge_by(stored, GroupId::CATALOG).await?.rift;
        let held = self.control().holdings(catalog).await?.pop();
        let Some(held) = held.filter(|held| !is_older(rift, Some(held), &last)) else {
            return Ok(false);
        };
        // No row ever leaves a catalog.
        let listed = self.listed_ids(held).await?;
        Ok(!in_lake.keys().any(|db| listed.contains(db)))
    }

    /// A catalog that waits to be vouched for, or has stopped, runs no query, but hands out its pages.
    async fn listed_ids(&self, catalog: DatabaseInfo) -> Result<BTreeSet<DbId>> {
        let ask = async || Result::Ok(self.control().listings().await?.into_keys().collect());
        if let Ok(listed) = ask().await {
            return Ok(listed);
        }
        match self.history.on_thread(move |shared| ids_in_pages(shared, &catalog)).await {
            // It may have begun to serve, and been written.
            Err(_) => ask().await,
            listed => listed,
        }
    }
}

fn ids_in_pages(shared: &Shared, catalog: &DatabaseInfo) -> Result<BTreeSet<DbId>> {
    let copy = HomeCopy::fetch(shared, GroupId::CATALOG, catalog)?;
    let connection = &copy.file.connection;
    if !connection.table_exists(Some("main"), "databases").map_err(failed)? {
        return Ok(BTreeSet::new());
    }
    let mut select = connection.prepare("SELECT id FROM databases").map_err(failed)?;
    let ids = select.query_map([], |row| Ok(DbId(row.get::<_, i64>(0)? as u64)));
    ids.and_then(Iterator::collect).map_err(failed)
}
