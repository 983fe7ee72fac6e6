//! Gives a new version to every group, and decides whether those that miss it fail the release.
//!
//! The driver goes on giving it to them. Meanwhile they only lack something new, which is no reason
//! to hold up the others. But they don't enforce a lock or a retirement that they lack.
//!
//! A group can also lose a version that it took: an old copy of it may take one before anybody can tell
//! that it is old. So the driver compares what each group says it has with the catalog, in every round.

use crate::Control;
use crate::apps::{Publication, newest};
use crate::layout::Layout;
use crate::survey::{LeaderReport, Survey};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_catalog::{Row, Sql, Timeouts};
use tidewater_model::home::{AppStatus, GroupCall, GroupRoute, GroupStatus};
use tidewater_model::lineage::Rift;
use tidewater_model::versions::{Revision, StoredVersion};
use tidewater_model::{AppId, Code, Result, Version};
use tidewater_schema::App;

/// A version that the catalog has.
pub(crate) struct Release {
    pub version: Arc<StoredVersion>,
    /// They get it when they answer.
    pub groups_behind: Vec<String>,
}

impl Release {
    /// Fails if a group may lack a lock, an unlock or a retirement that this version brings, or that
    /// its publisher asks for again. Every group has those of the `versions` up to `everywhere`.
    pub fn check_in_force(
        self,
        asked: &Publication,
        versions: &App,
        everywhere: Version,
    ) -> Result<Self> {
        let new = &self.version;
        let mut held = (everywhere.0..new.version.0).filter_map(|it| versions.stored(Version(it)));
        let previous = held.clone().next_back().unwrap_or(new);
        let sets_lock = asked.locked.is_some() || previous.locked != new.locked;
        let falls_short = |it: &Arc<StoredVersion>| {
            sets_lock && it.locked != new.locked || Some(it.oldest_live) < asked.retire_before
        };
        let is_strict = previous.oldest_live < new.oldest_live || held.any(falls_short);
        if self.groups_behind.is_empty() || !is_strict {
            return Ok(self);
        }
        Err(Code::OutcomeUnknown.error(format!(
            "version {} of {} is published, but these groups don't have it yet: {}. Its lock or \
             retirement holds there once they answer; publish again to wait for that",
            new.version,
            new.app_name,
            self.groups_behind.join(", ")
        )))
    }
}

/// An app whose newest version every group has once taken.
pub(crate) struct SpreadApp {
    id: AppId,
    name: String,
    newest: Version,
}

/// Names the apps whose newest version, or the last change to its rollout, a group no longer has.
/// The `apps` must have been read before the survey began.
pub(crate) fn forgotten(apps: Vec<SpreadApp>, layout: &Layout, survey: &Survey) -> Vec<String> {
    let homes = layout.homes().filter(|it| !layout.written_off.contains(&it.group));
    let statuses = homes.filter_map(|it| Some(&survey.groups.get(&it.group)?.status));
    let held = Vec::from_iter(statuses.filter(|it| it.rift.is_none()).map(revisions_in));
    let is_forgotten = |app: &SpreadApp| {
        is_lacking(app.newest, held.iter().map(|it| it.get(&app.id).copied().unwrap_or_default()))
    };
    apps.into_iter().filter(is_forgotten).map(|app| app.name).collect()
}

fn revisions_in(status: &GroupStatus) -> BTreeMap<AppId, Revision> {
    status.apps.iter().map(|it| (it.app, it.revision())).collect()
}

/// Whether one of the groups lacks the `newest` version, or has an earlier rollout of it than another.
fn is_lacking(newest: Version, held: impl Iterator<Item = Revision> + Clone) -> bool {
    let latest = held.clone().filter(|(version, _)| *version == newest).max();
    held.min().is_some_and(|least| least < latest.unwrap_or((newest, Default::default())))
}

impl Control {
    pub(crate) async fn spread_apps(&self) -> Result<Vec<SpreadApp>> {
        let sql = Sql::new("SELECT id, name, newest FROM apps WHERE everywhere >= newest");
        let app_in =
            |row: &mut Row| SpreadApp { id: row.get(), name: row.get(), newest: row.get() };
        self.catalog().read(sql, app_in).await
    }

    /// Names the groups that didn't take the newest of the `versions`.
    pub(crate) async fn spread(&self, versions: &App, groups: &[GroupRoute]) -> Vec<String> {
        groups.iter().for_each(|route| self.router().learn(route));
        let routes = &BTreeMap::from_iter(groups.iter().map(|route| (route.group, route)));
        let newest = newest(versions);
        let finish = |group, reply: Option<_>| async move {
            let report = match reply {
                Some(reply) => Ok(LeaderReport::from(reply)),
                None => self.give_and_ask(routes[&group], versions).await,
            };
            // What a stopped old copy takes is gone once its newest folders are put back, which may
            // also have happened between the two calls.
            let is_kept = report.is_ok_and(|LeaderReport { status, .. }| {
                let has_it = |it: &AppStatus| it.app == newest.app && it.newest >= newest.version;
                status.apps.iter().any(has_it) && !status.rift.is_some_and(Rift::is_of_an_old_copy)
            });
            (!is_kept).then_some(group)
        };
        let publish = GroupCall::Publish(versions.for_group(versions.newest()));
        let calls = (vec![publish, GroupCall::Status], Timeouts::COMMIT);
        let ids = Vec::from_iter(routes.keys().copied());
        let behind = self.router().call_groups(ids, calls, finish).await;
        let behind = BTreeSet::from_iter(behind.into_iter().flatten());
        behind.into_iter().map(|group| format!("{group} in {}", routes[&group].region)).collect()
    }

    async fn give_and_ask(&self, route: &GroupRoute, versions: &App) -> Result<LeaderReport> {
        self.give_newest(route, versions).await?;
        self.group_status(route.group, Timeouts::COMMIT).await
    }

    /// The driver's job, which fails until no group is behind.
    pub(crate) async fn spread_to_all(&self, app: &str) -> Result<()> {
        match self.finish_publishing(app).await?.join(", ") {
            behind if behind.is_empty() => Ok(()),
            behind => Err(Code::Unavailable
                .error(format!("these groups don't have its newest version yet: {behind}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::Timestamp;

    fn lacks_2(held: &[(u32, u64)]) -> bool {
        is_lacking(Version(2), held.iter().map(|it| (Version(it.0), Timestamp(it.1 as _))))
    }

    #[test]
    fn a_group_that_has_lost_a_version_or_a_change_to_its_rollout_is_noticed() {
        assert!(lacks_2(&[(2, 0), (1, 9)]));
        assert!(lacks_2(&[(1, 0), (1, 0)]));
        assert!(lacks_2(&[(2, 5), (2, 7)]));
        assert!(!lacks_2(&[(2, 7), (2, 7)]));
        assert!(!lacks_2(&[(2, 0), (3, 7)]), "a later release is the publisher's to spread");
        assert!(!lacks_2(&[]));
    }
}
