//! Keeps from a database the versions that their rollout hasn't opened to it.
//!
//! Such a database is given its app as it was before them. So whatever upgrades it, be that a write,
//! a read, a preview or the sweep, finds nothing to do. Work that began earlier is checked once more
//! as it is logged, so nothing follows a pause or a withdrawal in the log that they would have stopped.

use super::Home;
use crate::census::failed_version;
use crate::leader::is_put_off;
use std::borrow::Cow;
use tidewater_engine::{App, not_rolled_out};
use tidewater_model::home::NewDatabase;
use tidewater_model::planted::planted;
use tidewater_model::{AppId, Code, DbId, Error, Result, Version};

impl Home<'_> {
    fn whole_app_of(&self, db: DbId) -> Option<&App> {
        self.leader.apps.get(self.replica.state.databases.get(&db)?.identity.app?)
    }

    /// A database's app, up to the version that it may take. One that a preview has shown counts as taken,
    /// unless it was withdrawn.
    pub(super) fn app_of(&self, db: DbId) -> Option<Cow<'_, App>> {
        let app = self.whole_app_of(db)?;
        if !app.holds_back() {
            return Some(Cow::Borrowed(app));
        }
        let database = &self.replica.state.databases[&db];
        let identity = &database.identity;
        let latest = self.leader.locks.latest(db);
        let (stored, previewed) = match latest {
            Some(latest) => (latest.version, latest.previewed.0),
            None => (identity.version, identity.previewed.map_or(Version(0), |it| *it)),
        };
        let version = stored.max(app.last_standing(previewed));
        let has_failed = failed_version(database) == Some(app.newest())
            && latest.is_none_or(|it| it.failed_upgrade && !it.is_put_off);
        let stopped_by = app.rollout().and_then(|it| it.stopped_by.as_deref());
        let has_forgotten = identity.failed_upgrade.is_none()
            && latest.is_none_or(|it| !it.is_put_off)
            && stopped_by.is_some_and(|it| it.contains(&db));
        let open = app.open_to(&identity.name, version, has_failed || has_forgotten);
        Some(Cow::Owned(app.held_at(open)))
    }

    /// The version at which a database starts.
    pub(super) fn first_version(&self, new: &NewDatabase) -> Version {
        let app = new.app.and_then(|app| self.leader.apps.get(app));
        app.map_or(Version(0), |app| app.open_to(&new.name, Version(0), false))
    }

    /// Whether nothing has paused or withdrawn the version that a database was to start at.
    pub(super) fn may_start_at(&self, new: &NewDatabase, version: Version) -> bool {
        let app = new.app.and_then(|app| self.leader.apps.get(app));
        version <= self.first_version(new) && app.is_none_or(|app| !app.is_withdrawn(version))
    }

    /// Notes a client of the version that a request means, and refuses one that is kept from its database.
    pub(super) fn admit_client(
        &mut self,
        (app, db): (AppId, DbId),
        asked: Option<Version>,
    ) -> Result<()> {
        let Some(last) = self.leader.apps.get(app).and_then(App::last) else { return Ok(()) };
        let mut open = last.version;
        if let Some(rollout) = &last.rollout {
            open = self.begin_work(db).newest;
            // A database that is held is given an app which lacks the withdrawal.
            if let Some((app, asked)) = self.leader.apps.get(app).zip(asked)
                && open < last.version
                && app.is_withdrawn(asked)
            {
                return Err(app.was_withdrawn(asked));
            }
            if let Some(asked) = asked.filter(|it| open < *it && *it <= last.version) {
                return Err(not_rolled_out(
                    rollout,
                    &last.app_name,
                    asked,
                    self.replica.name_of(db),
                ));
            }
        }
        let now = self.leader.log.trusted_time(self.env);
        self.leader.apps.note_use(app, asked.unwrap_or(open), now);
        Ok(())
    }

    /// Whether an upgrade to this version has been paused or withdrawn since it was decided on.
    pub(super) fn is_called_off(&self, db: DbId, to: Version) -> bool {
        let at = self.leader.locks.latest(db).map(|it| it.version);
        let is_closed = |app: Cow<App>| to > app.newest() || app.is_withdrawn(to);
        at != Some(to)
            && self.app_of(db).is_some_and(is_closed)
            && !planted("finish-a-paused-upgrade")
    }

    /// Whether the version that a database has failed to reach is now kept from it. It then stays
    /// listed, as no try could tell whether it would still fail.
    pub(super) fn is_failure_held(&self, db: DbId) -> bool {
        let failure = self.replica.state.databases[&db].identity.failed_upgrade.as_deref();
        !is_put_off(failure)
            && self.whole_app_of(db).is_some_and(|app| app.rollout().is_some())
            && failure.is_some_and(|(version, _)| *version > self.begin_work(db).newest)
    }
}

pub(super) fn called_off() -> Error {
    Code::Unavailable.error("its version was paused or withdrawn meanwhile")
}
