//! Refuses to join two histories in which one id, or one app's name, means two things.
//!
//! That takes a cluster that went on without the store's history, say on empty folders or from an
//! older backup. No merge can keep both meanings, so no consent allows it.

use super::Reseeding;
use std::collections::BTreeSet;
use tidewater_control::several_at_once;
use tidewater_lake::{Database, Lake};
use tidewater_model::home::{GroupRoute, GroupStatus};
use tidewater_model::{Code, GroupId, Result};

impl Reseeding {
    pub(super) async fn check_no_clash(
        &self,
        stored: &Lake,
        fenced: &BTreeSet<GroupId>,
        homes: &[(GroupRoute, GroupStatus)],
    ) -> Result<()> {
        let clash = if self.was_behind
            && let Some(clash) = self.clash_of_groups(stored, fenced).await?
        {
            clash
        } else if let Some(clash) = self.clash_of_apps(stored, homes).await? {
            clash
        } else if self.was_behind
            && let Some(clash) = self.clash_of_databases(stored, homes).await?
        {
            clash
        } else {
            return Ok(());
        };
        Err(Code::Conflict.error(format!(
            "this cluster went on without the history that is now in the store, and the two can't be \
             joined, as {clash}. To restore the store's copy, first export what has been written \
             since. Then stop every node, empty the edges' folders, start them and reseed. To keep \
             the cluster as it is, give it its own store back"
        )))
    }

    /// A group that the lake has fenced hears of no later snapshot, unless it is another lake's.
    async fn clash_of_groups(
        &self,
        stored: &Lake,
        fenced: &BTreeSet<GroupId>,
    ) -> Result<Option<String>> {
        let head = stored.head().await?;
        let mut senders = self.control().senders_among(fenced).await.into_iter();
        let serving = senders.find(|it| !it.is_retired && head.lacks(it.heard));
        Ok(serving.map(|it| format!("group {} has ended in the store, and serves here", it.group)))
    }

    async fn clash_of_apps(
        &self,
        stored: &Lake,
        homes: &[(GroupRoute, GroupStatus)],
    ) -> Result<Option<String>> {
        let (in_store, mut seen) = (stored.newest_versions().await?, BTreeSet::new());
        let asks = homes.iter().map(|(route, _)| self.control().apps_of(route.group));
        for ((route, _), apps) in homes.iter().zip(several_at_once(asks.collect()).await?) {
            for (app, name, newest) in apps {
                let Some(other) = in_store.iter().find(|it| it.0 == app) else {
                    if in_store.iter().any(|it| it.1 == name) {
                        return Ok(Some(format!("{name} was published again as another app")));
                    }
                    continue;
                };
                let shared = newest.min(other.2);
                if !seen.insert((app, shared)) {
                    continue;
                }
                let here = self.control().versions_in(route.group, app, (shared, shared)).await?;
                let there = stored.version(app, shared).await?;
                if here.iter().any(|it| it.published_at != there.published_at) {
                    return Ok(Some(format!("each has its own version {shared} of {name}")));
                }
            }
        }
        Ok(None)
    }

    async fn clash_of_databases(
        &self,
        stored: &Lake,
        homes: &[(GroupRoute, GroupStatus)],
    ) -> Result<Option<String>> {
        let mut in_store = stored.databases(|_| true).await?;
        let asks = homes.iter().map(|(route, _)| self.control().holdings(route));
        for here in several_at_once(asks.collect()).await?.into_iter().flatten() {
            if let Some(there) = in_store.remove(&here.db).filter(|it| it.name != here.name) {
                return Ok(Some(format!("{} and {} have one id", here.name, there.name)));
            }
        }
        let mut unheld = in_store.values().filter(|it| !it.is_deleted());
        Ok(unheld.find_map(|it| clash_of_regions(it, homes)))
    }
}

/// A database is rebuilt in the group of the id that it had, and must not change its region that way.
fn clash_of_regions(database: &Database, homes: &[(GroupRoute, GroupStatus)]) -> Option<String> {
    let Database { group, region: there, .. } = database;
    let here = homes.iter().find(|it| it.0.group == *group)?.1.region.as_ref()?;
    (!there.is_empty() && here != there)
        .then(|| format!("group {group} is in {there} in the store, and in {here} here"))
}
