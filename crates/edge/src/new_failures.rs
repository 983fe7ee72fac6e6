//! Tells the failed upgrades that came after a rollout was resumed from those that it was resumed in spite
//! of. Their total can't, as it also falls when a database is mended.

use crate::census::failed_version;
use crate::replica::Replica;
use tidewater_model::updates::Since;
use tidewater_model::{AppId, DbId, Version};

impl Replica {
    /// The newest version of the database's app, if that has a stage and the database has failed to reach it.
    /// With it comes how often its rollout has been resumed.
    fn stage_failed_by(&self, db: DbId) -> Option<(Version, u64)> {
        let database = self.state.databases.get(&db)?;
        let last = self.state.versions.apps.get(&database.identity.app?)?.last()?;
        let rollout = last.rollout.as_ref().filter(|it| it.stage.is_some())?;
        let failed = failed_version(database).filter(|it| *it == last.version)?;
        Some((failed, rollout.resumptions.map_or(0, |it| *it)))
    }

    pub(crate) fn set_upgrade_failure(&mut self, db: DbId, failure: Option<(Version, String)>) {
        let had_failed = self.stage_failed_by(db);
        self.amend(db, |identity| identity.failed_upgrade = failure.map(Box::new));
        let failed = self.stage_failed_by(db);
        if failed != had_failed {
            let failed = failed.and_then(|it| Since::new(self.state.cluster_version, it));
            self.amend(db, |identity| identity.newly_failed = failed);
        }
    }

    pub(crate) fn newly_failed(&self, app: AppId) -> impl Iterator<Item = DbId> {
        let failed = self.census.failed_upgrades.range((app, DbId(0))..=(app, DbId(u64::MAX)));
        failed.map(|(_, db)| *db).filter(|db| {
            let noted = self.state.databases[db].identity.newly_failed;
            noted.is_some_and(|it| Some(*it) == self.stage_failed_by(*db))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::rollout::{Rollout, Stage};
    use tidewater_model::updates::ClusterVersion;
    use tidewater_model::versions::StoredVersion;
    use tidewater_model::{GroupId, Timestamp};
    use tidewater_schema::{App, Migration};

    #[test]
    fn a_failure_that_was_accepted_during_its_move_is_not_new() {
        let (app, db) = (AppId(1), DbId(1));
        let migration = Migration { app, sql: "CREATE TABLE t(a)".into(), ..Migration::default() };
        let made = tidewater_engine::Engine::new().publish(&App::default(), &migration).unwrap();
        let home = |resumptions, database| {
            let resumptions = Since::new(ClusterVersion(3), resumptions);
            let (changed_at, stage) = (Timestamp(1), Stage::of_percent(50.0));
            let mut version = StoredVersion::clone(made.last().unwrap());
            version.rollout =
                Some(Rollout { changed_at, stage, resumptions, ..Rollout::default() }.into());
            let mut replica = Replica::empty(GroupId(2), 1);
            replica.state.cluster_version = ClusterVersion(3);
            replica.state.versions.add(&version.into(), changed_at);
            replica.insert(db, database);
            replica
        };
        let mut database = crate::earlier::tests::database(db);
        database.identity.app = Some(app);
        let mut first = home(0, database);
        first.set_upgrade_failure(db, Some((Version(1), "UNIQUE constraint failed".into())));
        let moved = |resumptions| home(resumptions, first.state.databases[&db].clone());
        assert_eq!([0, 1].map(|it| moved(it).newly_failed(app).count()), [1, 0]);
    }
}
