//! The versions that one database may take: those that no rollout keeps from it, and that have not
//! been withdrawn.

use crate::App;
use std::sync::Arc;
use tidewater_model::planted::planted;
use tidewater_model::rollout::{Halt, NOT_ROLLED_OUT, Rollout};
use tidewater_model::{Code, Error, Version};

impl App {
    /// That of the newest version. A later version ends any other's.
    pub fn rollout(&self) -> Option<&Arc<Rollout>> {
        self.last()?.rollout.as_ref()
    }

    /// The version that a database goes on to from `at`, which is zero if it is yet to be made.
    pub fn open_to(&self, database: &str, at: Version, has_failed: bool) -> Version {
        let newest = self.newest();
        let rollout = self.rollout().filter(|_| at < newest && !planted("ignore-the-stage"));
        let Some((rollout, last)) = rollout.zip(self.last()) else { return newest };
        let first_closed = match rollout.halt {
            Some(Halt::Paused) if !rollout.is_staged() && at > Version(0) => {
                self.first_paused(at).unwrap_or(newest)
            }
            Some(Halt::Paused) => newest,
            // Those that stopped it can still be mended.
            Some(Halt::Stopped { .. }) if !has_failed => newest,
            _ if rollout.covers(&last.app_name, database) => newest.next(),
            _ => newest,
        };
        Version(first_closed.0 - 1)
    }

    /// The first change of rows that a pause keeps from a database, if there is no stage. One command
    /// may have published several versions, of which any may be the one that does harm.
    pub fn first_paused(&self, at: Version) -> Option<Version> {
        self.changing_rows(at).find(|it| !self.withdraws(*it))
    }

    /// Whether this version takes back the one before it.
    pub fn withdraws(&self, version: Version) -> bool {
        version >= self.first() && self.stored(version).is_some_and(|it| it.withdraws)
    }

    pub fn is_withdrawn(&self, version: Version) -> bool {
        self.withdraws(version.next())
    }

    /// It leaves out those that are retired.
    pub fn last_withdrawn(&self) -> Option<Version> {
        (self.oldest_live().0..self.newest().0).map(Version).rfind(|it| self.is_withdrawn(*it))
    }

    /// This version, or the one before if it was withdrawn.
    pub fn last_standing(&self, version: Version) -> Version {
        Version(version.0 - u32::from(self.is_withdrawn(version)))
    }

    /// The versions whose migrations take a database from one version to another. One that is
    /// withdrawn on the way is left out, and so is the one that withdraws it.
    pub fn path(&self, from: Version, to: Version) -> impl Iterator<Item = Version> + Clone {
        (from.0 + 1..=to.0).map(Version).filter(move |&it| {
            !(it < to && self.is_withdrawn(it) || it > from.next() && self.withdraws(it))
        })
    }
}

/// The refusal of a version that a rollout keeps from a database.
pub fn not_rolled_out(rollout: &Rollout, app: &str, version: Version, database: &str) -> Error {
    let reason = match rollout.halt {
        Some(Halt::Paused) if rollout.covers(app, database) => "the rollout is paused",
        Some(_) if rollout.covers(app, database) => "too many failures have stopped the rollout",
        _ => "it is staged for other databases",
    };
    Code::NotYet.error(format!(
        "schema version {version} of {app} {NOT_ROLLED_OUT} {database}, as {reason}: use an \
         earlier version, or go on with `tidewater schema rollout {app} --to PERCENT`"
    ))
}

/// The refusal of a version that was withdrawn.
pub fn was_withdrawn(app: &str, version: Version) -> Error {
    Code::VersionRetired.error(format!(
        "schema version {version} of {app} was withdrawn: use version {}, which has the tables and \
         columns of version {}",
        version.next(),
        version.0 - 1
    ))
}
