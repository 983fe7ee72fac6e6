//! Holds a new version, or a wider stage of one, back for a moment, while a busy group warms up for it.
//!
//! Once it is logged, every active database upgrades within a second or so, and a request waits for each.
//! So their upgrades are first run on snapshots and thrown away, busiest first and one at a time. That
//! leaves the plan worked out, connections open, and the pages that each will need in the cache.

use super::Home;
use crate::env::JobKind;
use crate::state::Database;
use crate::versions::{Apps, add_version};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};
use tidewater_engine::{Allowance, App, Budget, Context, Writes};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, DbId, Version};
use tidewater_replication::Disk;

/// With fewer requests a second, a database's pages may leave the cache again before it upgrades.
const ACTIVE: f32 = 0.2;
/// With fewer to all of an app's active databases, too few would wait for a release to queue up.
const BUSY: f32 = 50.0;
const LONGEST: Duration = Duration::from_secs(3);
/// A try at one database may take this long, and more if it is large.
const LEAST_TIME: Duration = Duration::from_millis(500);
/// After so many in a row, the release is taken to be too costly to run twice.
const COSTLY_TRIES: u32 = 4;
/// Connections are opened for the new version, and for so many of the newest that have had clients.
const OLDER_CLIENTS: usize = 2;

#[derive(Default)]
pub struct WarmUps(BTreeMap<AppId, WarmUp>);

struct WarmUp {
    /// As it will be. While this is held, the group's own copy comes to share its lenses.
    app: App,
    /// The busiest comes last.
    databases: Vec<DbId>,
    is_running: bool,
    costly_tries: u32,
    ends: Duration,
}

impl WarmUps {
    /// For a version that has been logged.
    pub fn end(&mut self, version: &StoredVersion) {
        self.0.retain(|app, it| *app != version.app || it.app.newest() > version.version);
    }
}

impl Home<'_> {
    /// Whether these versions should wait before they are logged. The first call starts the work.
    pub(super) fn is_warming_up_for(&mut self, versions: &[Arc<StoredVersion>]) -> bool {
        let Some(version) = versions.last() else { return false };
        let (id, now) = (version.app, self.env.now.steady);
        let is_urgent =
            version.withdraws || version.rollout.as_ref().is_some_and(|it| it.halt.is_some());
        let is_news = |app: &App| {
            app.is_followed_by(version)
                || app.last().is_some_and(|it| version.has_later_rollout_than(it))
        };
        if is_urgent || !self.leader.apps.get(id).is_some_and(is_news) {
            return false;
        }
        if !self.leader.warm_ups.0.contains_key(&id)
            && let Some(warm_up) = self.plan_warm_up(version)
        {
            self.leader.warm_ups.0.insert(id, warm_up);
            self.continue_warm_up(id);
        }
        self.leader.warm_ups.0.get(&id).is_some_and(|it| it.is_running && now < it.ends)
    }

    fn plan_warm_up(&self, version: &Arc<StoredVersion>) -> Option<WarmUp> {
        let (id, now) = (version.app, self.env.now.steady);
        let mut apps = Apps::from([(id, self.leader.apps.get(id)?.clone())]);
        add_version(&mut apps, version);
        let app = apps.remove(&id)?;
        // A stage must not run on the databases outside it, and those of an earlier stage have had their turn.
        let will_upgrade = |db| {
            self.find(db).is_ok_and(|Database { identity, .. }| {
                identity.app == Some(id)
                    && self.begin_work(db).newest < version.version
                    && app.open_to(&identity.name, identity.version, false) == version.version
            })
        };
        let mut rates = Vec::from_iter(self.leader.locks.rates(now));
        rates.retain(|&(db, rate)| rate >= ACTIVE && will_upgrade(db));
        rates.sort_unstable_by(|a, b| a.1.total_cmp(&b.1).then(a.0.cmp(&b.0)));
        if rates.iter().map(|it| it.1).sum::<f32>() < BUSY {
            return None;
        }
        let databases = rates.into_iter().map(|it| it.0).collect();
        Some(WarmUp { app, databases, is_running: false, costly_tries: 0, ends: now + LONGEST })
    }

    fn continue_warm_up(&mut self, id: AppId) {
        while let Some(warm_up) = self.leader.warm_ups.0.get_mut(&id) {
            let next = warm_up.databases.pop().filter(|_| self.env.now.steady < warm_up.ends);
            warm_up.is_running = next.is_some();
            let app = warm_up.app.clone();
            if next.is_none_or(|db| self.start_try(id, app, db).is_some()) {
                return;
            }
        }
    }

    /// `None` if the database is passed over.
    fn start_try(&mut self, id: AppId, app: App, db: DbId) -> Option<()> {
        self.find(db).ok()?;
        let setting = Some(self.setting(db)).filter(|it| !it.failed_upgrade)?;
        let memory_bytes = self.env.upgrade_memory.first_try();
        let (share, mut view) = (self.env.upgrade_memory.take(memory_bytes)?, self.view(db).ok()?);
        let allowance = Allowance { memory_bytes, least_time: LEAST_TIME, ..self.allowance() };
        let (clients, version) = (self.likely_clients(id, &app), app.newest());
        let work = move |disk: &dyn Disk| {
            let mut pages = view.reader(disk);
            let context = setting.context(&mut pages, Writes::Allowed, Budget::Full);
            let context = Context { app: Some(&app), ..context };
            let is_cheap = setting.engine.warm_up(context, &allowance, &clients);
            drop((pages, share));
            (view.take_fetched(), is_cheap)
        };
        self.spawn_in(JobKind::Slow, None, work, move |home, (fetched, is_cheap)| {
            home.leader.cache.adopt(fetched);
            home.end_try(id, version, is_cheap);
        });
        Some(())
    }

    fn end_try(&mut self, id: AppId, version: Version, was_cheap: bool) {
        let warm_up = self.leader.warm_ups.0.get_mut(&id);
        let Some(warm_up) = warm_up.filter(|it| it.app.newest() == version) else { return };
        warm_up.costly_tries = if was_cheap { 0 } else { warm_up.costly_tries + 1 };
        if warm_up.costly_tries == COSTLY_TRIES {
            warm_up.databases.clear();
        }
        self.continue_warm_up(id);
        if !self.leader.warm_ups.0[&id].is_running {
            self.retry_parked();
        }
    }

    fn likely_clients(&self, id: AppId, app: &App) -> Vec<Version> {
        let used = self.leader.apps.last_used(id, self.leader.apps.newest(id)).map(|it| it.0);
        let live = Vec::from_iter(used.filter(|it| app.admit(*it).is_ok()));
        live.into_iter().rev().take(OLDER_CLIENTS).chain([app.newest()]).collect()
    }
}
