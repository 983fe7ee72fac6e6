//! Which of an app's versions have been taken back, and how a database passes over them.
//!
//! A withdrawal takes back the newest release that stands, and with it all versions since: those are
//! withdrawn releases and their withdrawals. So two such runs of versions are nested, or lie apart.

use crate::App;
use std::ops::Range;
use tidewater_model::{Code, Error, Version};

/// From a release up to the version that withdraws it.
pub type Withdrawn = Range<Version>;

impl App {
    /// Whether this version takes back an earlier one.
    pub fn withdraws(&self, version: Version) -> bool {
        self.withdrawn().any(|run| run.end == version)
    }

    /// The first version that takes this one back.
    pub fn withdrawal_of(&self, version: Version) -> Option<Version> {
        self.withdrawn().find(|run| run.contains(&version)).map(|run| run.end)
    }

    pub fn is_withdrawn(&self, version: Version) -> bool {
        self.withdrawal_of(version).is_some()
    }

    /// Whether it had been withdrawn when `last` was the newest.
    pub fn is_withdrawn_by(&self, version: Version, last: Version) -> bool {
        self.withdrawal_of(version).is_some_and(|it| it <= last)
    }

    /// It leaves out those that are retired.
    pub fn last_withdrawn(&self) -> Option<Version> {
        let last = self.withdrawn().next_back().map(|run| Version(run.end.0 - 1));
        last.filter(|it| *it >= self.oldest_live())
    }

    /// This version, or if it was withdrawn, the last one before it that was not.
    pub fn last_standing(&self, version: Version) -> Version {
        let widest = self.withdrawn().rfind(|run| run.contains(&version));
        widest.map_or(version, |run| Version(run.start.0 - 1))
    }

    /// This version, or if it was withdrawn, the first one after it that was not.
    pub fn first_standing(&self, version: Version) -> Version {
        self.withdrawn().rfind(|run| run.contains(&version)).map_or(version, |run| run.end)
    }

    /// The newest version that is no withdrawal.
    pub fn last_release(&self) -> Version {
        (1..=self.newest().0).map(Version).rfind(|it| !self.withdraws(*it)).unwrap_or_default()
    }

    /// The release that a withdrawal would take back now.
    pub fn last_standing_release(&self) -> Version {
        let stands = |it: &Version| !self.withdraws(*it) && !self.is_withdrawn(*it);
        (1..=self.newest().0).map(Version).rfind(stands).unwrap_or_default()
    }

    /// The versions whose migrations take a database from one version to another. A release that is
    /// withdrawn on the way is left out, and so is the version that withdraws it.
    pub fn path(&self, from: Version, to: Version) -> impl Iterator<Item = Version> + Clone {
        let passed = self.withdrawn().filter(move |run| from < run.start && run.end <= to);
        let is_passed = move |it| passed.clone().any(|run| run.start <= it && it <= run.end);
        (from.0 + 1..=to.0).map(Version).filter(move |it| !is_passed(*it))
    }

    /// The refusal of a version that was withdrawn.
    pub fn was_withdrawn(&self, version: Version) -> Error {
        let name = self.last().map_or("the app", |last| &last.app_name);
        was_withdrawn(name, version, [self.last_standing(version), self.first_standing(version)])
    }
}

/// `before` and `after` are the nearest versions that stand.
pub fn was_withdrawn(app: &str, version: Version, [before, after]: [Version; 2]) -> Error {
    Code::VersionRetired.error(format!(
        "schema version {version} of {app} was withdrawn: use version {after}, which has the tables \
         and columns of version {before}"
    ))
}
