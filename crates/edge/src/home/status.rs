//! What a leader reports about its group and its databases.

use super::Home;
use std::collections::BTreeMap;
use tidewater_model::home::{AppStatus, DatabaseInfo, GroupReply, GroupStatus};
use tidewater_model::{AppId, DbId, Timestamp, Version};

/// How many failed upgrades of one app a status lists.
const LISTED_FAILURES: usize = 1000;

/// When this leader last served a client of each version.
#[derive(Default)]
pub struct Usage(BTreeMap<(AppId, Version), Timestamp>);

impl Usage {
    pub fn note(&mut self, app: AppId, version: Version, now: Timestamp) {
        self.0.insert((app, version), now);
    }
}

impl Home<'_> {
    fn requests_per_second(&self, db: DbId) -> f32 {
        let locks = &self.leader.locks;
        locks.active.get(&db).map_or(0.0, |it| locks.requests_per_second(it, self.env.now.steady))
    }

    fn info(&self, db: DbId) -> Option<DatabaseInfo> {
        let database = self.replica.state.databases.get(&db)?;
        let identity = &database.identity;
        Some(DatabaseInfo {
            db,
            name: identity.name.to_string(),
            app: identity.app,
            position: database.position,
            version: identity.version,
            size_bytes: database.stored.bytes(),
            requests_per_second: self.requests_per_second(db),
            failed_upgrade: identity.failed_upgrade.as_deref().cloned(),
        })
    }

    /// Describes those of these databases that are here.
    pub(super) fn describe(&self, databases: impl IntoIterator<Item = DbId>) -> GroupReply {
        GroupReply::Databases(databases.into_iter().filter_map(|db| self.info(db)).collect())
    }

    fn rates(&self) -> impl Iterator<Item = (DbId, f32)> {
        let (locks, now) = (&self.leader.locks, self.env.now.steady);
        locks.active.iter().map(move |(db, active)| (*db, locks.requests_per_second(active, now)))
    }

    pub(super) fn busiest(&self, count: usize) -> GroupReply {
        let mut rates: Vec<_> = self.rates().collect();
        rates.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        self.describe(rates.into_iter().take(count).map(|(db, _)| db))
    }

    pub(super) fn status(&self) -> GroupStatus {
        let state = &self.replica.state;
        let raft = self.env.raft.status(self.replica.id).expect("a leader has its group");
        let mut apps = BTreeMap::new();
        for (id, app) in &self.replica.apps {
            let used = self.leader.usage.0.range((*id, Version(0))..=(*id, app.newest()));
            let last_used = used.map(|((_, version), time)| (*version, *time)).collect();
            let status =
                AppStatus { app: *id, newest: app.newest(), last_used, ..Default::default() };
            apps.insert(*id, (status, BTreeMap::<Version, u64>::new()));
        }
        let mut size_bytes = 0;
        for (db, database) in &state.databases {
            size_bytes += database.stored.bytes();
            let identity = &database.identity;
            let Some((app, counts)) = identity.app.and_then(|app| apps.get_mut(&app)) else {
                continue;
            };
            *counts.entry(identity.version).or_default() += 1;
            if identity.failed_upgrade.is_some() && app.failed_upgrades.len() < LISTED_FAILURES {
                app.failed_upgrades.extend(self.info(*db));
            }
        }
        let with_counts = |(app, counts): (_, BTreeMap<_, _>)| AppStatus {
            databases_by_version: counts.into_iter().collect(),
            ..app
        };
        GroupStatus {
            term: raft.term,
            members: raft.members.voters,
            healthy: raft.healthy,
            registered: state.registered,
            closed: state.closed,
            databases: state.databases.len() as u64,
            size_bytes,
            requests_per_second: self.rates().map(|(_, rate)| rate).sum(),
            oldest_unconfirmed: self.replica.buffer.oldest(),
            apps: apps.into_values().map(with_counts).collect(),
        }
    }
}
