//! Tells the failed upgrades that came after a rollout was resumed from those that it was resumed in spite
//! of. Their total can't, as it also falls when a database is mended.

use crate::census::failed_version;
use crate::replica::Replica;
use std::sync::Arc;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, DbId};

impl Replica {
    /// The database's app, if that has a stage and the database has failed to reach its version.
    pub(crate) fn stage_failed_by(&self, db: DbId) -> Option<AppId> {
        let database = self.state.databases.get(&db)?;
        let last = self.state.versions.apps.get(&database.identity.app?)?.last()?;
        let has_stage = last.rollout.as_ref()?.stage.is_some();
        (has_stage && failed_version(database)? == last.version).then_some(last.app)
    }

    /// A new version, and a change to a rollout that was halted, start the count afresh.
    pub(crate) fn add_version(&mut self, version: &Arc<StoredVersion>) {
        let last = self.state.versions.apps.get(&version.app).and_then(|it| it.last());
        if let Some(last) = last.filter(|it| it.revision() < version.revision())
            && (last.version < version.version
                || last.rollout.as_ref().is_some_and(|it| it.halt.is_some()))
        {
            self.census.newly_failed.remove(&version.app);
        }
        self.state.versions.add(version, self.state.time);
    }

    pub(crate) fn count_newly_failed(&self, app: AppId) -> u64 {
        let seen = self.census.newly_failed.get(&app).into_iter().flatten();
        seen.filter_map(|db| self.stage_failed_by(*db)).count() as u64
    }
}
