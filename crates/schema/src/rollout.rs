//! The versions that one database may take: those that no rollout keeps from it.

use crate::App;
use crate::withdrawals::Withdrawn;
use std::sync::Arc;
use tidewater_model::planted::planted;
use tidewater_model::rollout::{Halt, NOT_ROLLED_OUT, Rollout, Stage};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Code, Error, Version};

/// Stands in for the rollout of a version that was withdrawn in its stage, while a later pause holds the
/// versions before it. It has a stage, or else the lake would take the version for released. No operator's
/// rollout is like it, as it has no time.
fn held_stage() -> Rollout {
    Rollout { stage: Some(Stage::default()), halt: Some(Halt::Paused), ..Rollout::default() }
}

/// Stands in likewise for that of a withdrawal. It has no halt.
fn held_withdrawal() -> Rollout {
    Rollout::default()
}

impl App {
    /// That of the newest version. A later version ends any other's.
    pub fn rollout(&self) -> Option<&Arc<Rollout>> {
        self.last()?.rollout.as_ref()
    }

    /// Whether a rollout keeps a version from any database.
    pub fn holds_back(&self) -> bool {
        self.rollout().is_some_and(|it| it.holds_back()) || self.holds_earlier_versions()
    }

    /// Whether a pause holds the versions before the newest, be it that of a version yet to arrive.
    fn holds_earlier_versions(&self) -> bool {
        self.rollout().zip(self.last()).is_some_and(|(rollout, last)| {
            let held = if last.withdraws { held_withdrawal() } else { held_stage() };
            rollout.holds_earlier_versions() || **rollout == held
        })
    }

    /// The version that a database goes on to from `at`, which is zero if it is yet to be made.
    /// `has_failed` says that it tried the newest version and failed, which one that is put off has not.
    pub fn open_to(&self, database: &str, at: Version, has_failed: bool) -> Version {
        let newest = self.newest();
        let rollout = self.rollout().filter(|_| at < newest && !planted("ignore-the-stage"));
        let Some((rollout, last)) = rollout.zip(self.last()) else { return newest };
        // The pause of a withdrawal is only for the versions before it.
        let paused = if last.withdraws { newest.next() } else { newest };
        let first_closed = match rollout.halt {
            _ if self.holds_earlier_versions() && at > Version(0) => {
                // Each withdrawal has the last release's retirement, so a database that lacks that stays
                // where it is, even on a release that has since been withdrawn too.
                let release = self.last_release();
                let withdrawn = last.withdrawn_release().map(|it| it.max(at.next()));
                let retiring = withdrawn.filter(|_| at < release && self.retires(release));
                self.first_paused(at).or(retiring).unwrap_or(paused)
            }
            Some(Halt::Paused) => paused,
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

    /// The versions from `first` on, for a group that lacks them. It serves as soon as it has logged any,
    /// so each is sent as paused if a later one withdraws or holds it. The next to arrive ends that pause.
    pub fn for_group(&self, first: Version) -> Vec<Arc<StoredVersion>> {
        let is_paused = self.holds_earlier_versions();
        let mut versions = Vec::from_iter(self.stored_from(first).cloned());
        for version in versions.iter_mut().rev().skip(1) {
            let follows_withdrawn =
                |run: &Withdrawn| run.start < version.version && version.version < run.end;
            let holds_all = is_paused || self.withdrawn().any(follows_withdrawn);
            if holds_all && version.withdraws {
                Arc::make_mut(version).rollout = Some(held_withdrawal().into());
            } else if holds_all && version.rollout.as_ref().is_some_and(|it| it.is_staged()) {
                Arc::make_mut(version).rollout = Some(held_stage().into());
            } else if holds_all || self.is_withdrawn(version.version) {
                let rollout = Arc::make_mut(version).rollout.get_or_insert_default();
                Arc::make_mut(rollout).halt = Some(Halt::Paused);
            }
        }
        versions
    }

    /// Whether this version retires any.
    pub fn retires(&self, version: Version) -> bool {
        let oldest_live = |number| self.stored(Version(number)).map(|it| it.oldest_live);
        oldest_live(version.0 - 1) < oldest_live(version.0)
    }
}

/// The refusal of a version that a rollout keeps from a database.
pub fn not_rolled_out(rollout: &Rollout, app: &str, version: Version, database: &str) -> Error {
    let reason = match rollout.halt {
        _ if [held_stage(), held_withdrawal()].contains(rollout) => "the rollout is paused",
        Some(Halt::Paused) if rollout.covers(app, database) => "the rollout is paused",
        Some(_) if rollout.covers(app, database) => "too many failures have stopped the rollout",
        _ => "it is staged for other databases",
    };
    Code::NotYet.error(format!(
        "schema version {version} of {app} {NOT_ROLLED_OUT} {database}, as {reason}: use an \
         earlier version, or go on with `tidewater schema rollout {app} --to PERCENT`"
    ))
}
