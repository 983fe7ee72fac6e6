//! The apps' versions as of the leader's latest proposal, so that what is logged after a version
//! obeys it, and when each was last used.

use super::log::{Log, Ticket};
use crate::entry::Item;
use crate::env::Env;
use crate::versions::{Apps, add_version, newest_version, revision};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::App;
use tidewater_model::versions::{Revision, StoredVersion};
use tidewater_model::{AppId, Code, GroupId, Result, Timestamp, Version};

/// Every status lists when each version was last used, so that is kept for only so many retired ones.
const REMEMBERED_RETIRED: u32 = 100;

pub struct ProposedApps {
    group: GroupId,
    apps: Apps,
    changed_by: Ticket,
    /// When this leader last served a client of each version.
    last_used: BTreeMap<(AppId, Version), Timestamp>,
}

impl ProposedApps {
    pub fn new(group: GroupId, committed: Apps) -> Self {
        Self { group, apps: committed, changed_by: Ticket::default(), last_used: BTreeMap::new() }
    }

    pub fn get(&self, app: AppId) -> Option<&App> {
        self.apps.get(&app)
    }

    pub fn all(&self) -> impl Iterator<Item = &App> {
        self.apps.values()
    }

    pub fn newest(&self, app: AppId) -> Version {
        newest_version(&self.apps, app)
    }

    pub fn revision(&self, app: AppId) -> Revision {
        revision(&self.apps, app)
    }

    /// The proposal that has the last of the versions.
    pub fn changed_by(&self) -> Ticket {
        self.changed_by
    }

    /// Logs a version unless the group has it with this rollout or a later one, and says whether it was new.
    pub fn publish(
        &mut self,
        env: &mut Env,
        log: &mut Log,
        version: &Arc<StoredVersion>,
    ) -> Result<bool> {
        let (group, name, newest) = (self.group, &version.app_name, self.newest(version.app));
        if add_version(&mut self.apps, version) {
            self.changed_by = log.add(env, &Item::AddVersion(version.clone()));
            let forgotten = Version(version.oldest_live.0.saturating_sub(REMEMBERED_RETIRED));
            let old = (version.app, Version(0))..(version.app, forgotten);
            self.last_used.extract_if(old, |_, _| true).for_each(drop);
            return Ok(true);
        }
        if version.version > newest.next() {
            return Err(Code::Conflict.error(format!(
                "group {group} has {name} only up to version {newest}: publish the versions in order"
            )));
        }
        let known = self.get(version.app).and_then(|app| app.stored(version.version));
        if known.is_none_or(|it| it.published_at != version.published_at) {
            return Err(Code::Unavailable.error(format!(
                "group {group} has another version {} of {name}, which the catalog has lost by \
                 being put back: run `tidewater lake reseed`",
                version.version.min(newest)
            )));
        }
        Ok(false)
    }

    pub fn note_use(&mut self, app: AppId, version: Version, now: Timestamp) {
        self.last_used.insert((app, version), now);
    }

    pub fn last_used(
        &self,
        app: AppId,
        up_to: Version,
    ) -> impl Iterator<Item = (Version, Timestamp)> {
        let used = self.last_used.range((app, Version(0))..=(app, up_to));
        used.map(|((_, version), time)| (*version, *time))
    }
}
