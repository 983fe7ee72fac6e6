//! Gives a new version to every group, and decides whether those that miss it fail the release.
//!
//! The driver goes on giving it to them. Meanwhile they only lack something new, which is no reason
//! to hold up the others. But they don't enforce a lock or a retirement that they lack.

use crate::Control;
use crate::apps::Publication;
use crate::survey::LeaderReport;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_catalog::Timeouts;
use tidewater_model::home::{GroupCall, GroupRoute};
use tidewater_model::lineage::Rift;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Code, Result, Version};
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

impl Control {
    /// Names the groups that didn't take the newest of the `versions`.
    pub(crate) async fn spread(&self, versions: &App, groups: &[GroupRoute]) -> Vec<String> {
        groups.iter().for_each(|route| self.router().learn(route));
        let routes = &BTreeMap::from_iter(groups.iter().map(|route| (route.group, route)));
        let finish = |group, reply: Option<_>| async move {
            let report = match reply {
                Some(reply) => Ok(LeaderReport::from(reply)),
                None => self.give_and_ask(routes[&group], versions).await,
            };
            // What a stopped old copy takes is gone once its newest folders are put back.
            let is_kept =
                report.is_ok_and(|it| !it.status.rift.is_some_and(Rift::is_of_an_old_copy));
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
