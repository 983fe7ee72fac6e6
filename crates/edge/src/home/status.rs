//! What a leader reports about its group and its databases.

use super::Home;
use crate::state::Fate;
use tidewater_model::home::{
    AppStatus, DatabaseInfo, GroupReply, GroupStatus, MoveSeen, MoveStep, Turn,
};
use tidewater_model::updates::Since;
use tidewater_model::{AppId, DbId, Epoch, Version};

/// How many failed upgrades of one app a status lists.
const LISTED_FAILURES: usize = 1000;
const LISTED_STUBS: usize = 20;

impl Home<'_> {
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
            requests_per_second: self.leader.locks.requests_per_second(db, self.env.now.steady),
            failed_upgrade: identity.failed_upgrade.as_deref().cloned(),
            written_at: identity.written_at,
            is_hidden: identity.hidden != crate::state::Hidden::No,
            upgrade_failed_at: identity.failed_upgrade.as_ref().and(self.upgrade_failed_at(db)),
        })
    }

    /// Describes those of these databases that are here.
    pub(super) fn describe(&self, databases: impl IntoIterator<Item = DbId>) -> GroupReply {
        GroupReply::Databases(databases.into_iter().filter_map(|db| self.info(db)).collect())
    }

    pub(super) fn adopted(&self, asked: &[(DbId, Epoch)]) -> GroupReply {
        let state = &self.replica.state;
        let is_adopted = |&&(db, epoch): &&(DbId, Epoch)| {
            let gone = state.gone.get(&db).filter(|_| !state.databases.contains_key(&db));
            let is_refused =
                gone.is_some_and(|it| it.epoch == epoch && matches!(it.fate, Fate::RefusedFrom(_)));
            state.highest_epoch(db) >= epoch && !is_refused
        };
        GroupReply::Moved(
            asked.iter().filter(is_adopted).map(|&(db, epoch)| (db, Ok(epoch))).collect(),
        )
    }

    pub(super) fn busiest(&self, count: usize) -> GroupReply {
        let mut rates: Vec<_> = self.leader.locks.rates(self.env.now.steady).collect();
        rates.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.cmp(&b.0)));
        self.describe(rates.into_iter().take(count).map(|(db, _)| db))
    }

    fn app_status(&self, app: AppId, newest: Version) -> AppStatus {
        let (census, versions) = (&self.replica.census, (app, Version(0))..=(app, newest));
        let counts = census.by_version.range(versions.clone());
        let failures = census.failures_by_version.range(versions);
        let failed = census.failed_upgrades.range((app, DbId(0))..=(app, DbId(u64::MAX)));
        let sealed = census.sealed.iter().filter_map(|db| {
            let database = self.replica.state.databases.get(db)?;
            let (identity, epoch) = (&database.identity, database.position.epoch.next());
            let target = self.replica.state.route(database.sealed_for?).group;
            let (version, step) = (identity.version, MoveStep::Sealed { target });
            (identity.app == Some(app)).then_some(MoveSeen { db: *db, epoch, version, step })
        });
        AppStatus {
            moves: sealed.chain(census.moves(self.replica.state.time, app)).collect(),
            app,
            newest,
            databases_by_version: counts.map(|((_, version), count)| (*version, *count)).collect(),
            failures_by_version: failures.map(|((_, version), count)| (*version, *count)).collect(),
            newly_failed: Since::new(
                self.replica.state.cluster_version,
                self.replica.newly_failed(app).count() as u64,
            ),
            spared: Since::new(
                self.replica.state.cluster_version,
                self.leader.sweep.spared.by_version(app),
            ),
            rows_changed: self.replica.state.upgraded_rows.of(app),
            rollout: self.replica.state.versions.apps[&app].rollout().cloned(),
            last_used: self.leader.apps.last_used(app, newest).collect(),
            failed_upgrades: failed
                .take(LISTED_FAILURES)
                .filter_map(|(_, db)| self.info(*db))
                .collect(),
        }
    }

    pub(super) fn status(&self) -> GroupStatus {
        let (state, apps) = (&self.replica.state, &self.replica.state.versions.apps);
        let raft = self.env.raft.status(self.replica.id).expect("a leader has its group");
        let peers = Vec::from_iter(raft.healthy.iter().copied().filter(|it| *it != self.env.me()));
        let unmended = self.repairs.unmended(self.env.now.steady, &peers);
        GroupStatus {
            term: raft.term,
            turn: Turn(self.leader.term, self.env.now.steady),
            members: raft.members.voters,
            healthy: raft.healthy,
            registered: state.registered,
            closed: state.closed,
            cluster_version: state.cluster_version,
            leaders: state.leaders.clone(),
            floors_are_set: state.floors_are_set,
            region: state.region.clone(),
            databases: state.databases.len() as u64,
            size_bytes: self.replica.census.size_bytes,
            requests_per_second: self.leader.locks.group_requests_per_second(self.env.now.steady),
            oldest_unconfirmed: self.replica.buffer.oldest(),
            started_at: self.env.started_at,
            rift: self.leader.rifts.rift(self.replica),
            sender: (self.leader.rifts.can_ship(&self.leader.log))
                .then(|| state.lineage.sender(self.replica.id, state.time, state.retired).into()),
            is_checked: self.leader.rifts.is_checked(),
            awaits_witness: self.leader.awaits_witness(self.env, self.replica),
            rests_on_copies: self.env.raft.rests_on_copies(self.replica.id),
            unmended: unmended.map(|db| self.replica.name_of(db).into()).collect(),
            unrebuilt: state.stubs.values().take(LISTED_STUBS).map(|it| it.name.clone()).collect(),
            stalled_on: self.leader.moves.stalled_on(),
            apps: apps.iter().map(|(id, app)| self.app_status(*id, app.newest())).collect(),
        }
    }
}
