//! Which databases may take an app's newest version.
//!
//! A rollout is the one part of a [version](crate::versions::StoredVersion) that changes. It goes
//! wherever its version goes, and whoever has that version keeps the later of two rollouts. So the
//! catalog, the groups, moves and the lake need no messages of their own for it. See `journal/stages.md`.

use crate::updates::Since;
use crate::{DbId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Is in each refusal of a version that a rollout keeps from a database. Waiting doesn't help with those.
pub const NOT_ROLLED_OUT: &str = "has not been rolled out to";

/// Begins the cause that is listed for an upgrade which only has to wait.
pub const PUT_OFF: &str = "the upgrade is large, and starts again by itself";

const MILLION: u32 = 1_000_000;
/// A rollout stops once more than one upgrade in so many has failed.
const TRIES_FOR_A_FAILURE: u64 = 50;
/// The first few tries of a large stage count as so many, since one failure among them says little.
const FIRST_TRIES: u64 = 100;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rollout {
    /// Rises with each change.
    pub changed_at: Timestamp,
    /// `None` if the version was published for all databases at once.
    pub stage: Option<Stage>,
    pub halt: Option<Halt>,
    /// The failures that it was resumed in spite of.
    pub accepted_failures: u64,
    /// How often it has been resumed, which tells a further failure from an accepted one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub resumptions: Option<Since<3, u64>>,
    /// The databases whose failures have stopped it. A home that is recovered has no other record of its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stopped_by: Option<Since<3, BTreeSet<DbId>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stage {
    pub databases: BTreeSet<String>,
    /// The share of the others.
    pub millionths: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Halt {
    /// By an operator.
    Paused,
    /// By too many failures.
    Stopped { failed: u64, tried: u64 },
}

/// How many of an app's databases there are, and what has become of their upgrades to one version.
#[derive(Clone, Copy, Debug, Default)]
pub struct Progress {
    pub databases: u64,
    pub upgraded: u64,
    pub failed: u64,
    /// Those of them that are known to have failed since the rollout was last resumed.
    pub newly_failed: u64,
}

impl Stage {
    /// `None` unless it is from 0 to 100. Only 100 itself takes in every database.
    pub fn of_percent(percent: f64) -> Option<Self> {
        let most = MILLION - u32::from(percent < 100.0);
        let millionths = ((percent * 10_000.0).round() as u32).min(most);
        (0.0..=100.0).contains(&percent).then(|| Self { millionths, ..Self::default() })
    }

    pub fn percent(&self) -> f64 {
        f64::from(self.millionths) / 10_000.0
    }

    pub fn is_whole(&self) -> bool {
        self.millionths >= MILLION
    }

    /// It goes by names alone. So a share keeps its databases as it grows, from one release to the
    /// next, and wherever they move, and it has an answer for one that is yet to be made.
    pub fn has(&self, app: &str, database: &str) -> bool {
        let place = || {
            let mut hasher = blake3::Hasher::new();
            let hash = hasher.update(app.as_bytes()).update(b"/").update(database.as_bytes());
            u64::from_le_bytes(*hash.finalize().as_bytes().first_chunk().expect("it has 32 bytes"))
        };
        self.is_whole()
            || self.databases.contains(database)
            || place() % u64::from(MILLION) < self.millionths.into()
    }

    /// About how many of so many databases it has.
    pub fn size_among(&self, databases: u64) -> u64 {
        let share = (databases * u64::from(self.millionths)).div_ceil(MILLION.into());
        databases.min(share + self.databases.len() as u64)
    }
}

impl Rollout {
    /// Whether it has yet to be widened to all databases.
    pub fn is_staged(&self) -> bool {
        self.stage.as_ref().is_some_and(|stage| !stage.is_whole())
    }

    /// Whether it keeps its version from any database.
    pub fn holds_back(&self) -> bool {
        self.is_staged() || self.halt.is_some()
    }

    /// Whether it also keeps back the versions before its own, if they change rows.
    pub fn holds_earlier_versions(&self) -> bool {
        self.halt == Some(Halt::Paused) && !self.is_staged()
    }

    /// Whether the database is in its stage, be it halted or not.
    pub fn covers(&self, app: &str, database: &str) -> bool {
        self.stage.as_ref().is_none_or(|stage| stage.has(app, database))
    }

    /// The stop that this progress calls for. A version that had no stage never gets one: its
    /// clients may be out already, and a stop would turn them away from every idle database.
    pub fn stop_for(&self, progress: Progress) -> Option<Halt> {
        let Progress { databases, upgraded, failed, newly_failed } = progress;
        let (stage, tried) = (self.stage.as_ref()?, upgraded + failed);
        let counted = tried.max(stage.size_among(databases).min(FIRST_TRIES));
        let further = match self.resumptions {
            // The totals count a database that is moving twice, and a silent group's not at all.
            Some(_) => newly_failed,
            None => failed.saturating_sub(self.accepted_failures).max(newly_failed),
        };
        let is_due = further * TRIES_FOR_A_FAILURE > counted;
        let spares_any = self.is_staged() || tried < databases;
        (self.halt.is_none() && is_due && spares_any).then_some(Halt::Stopped { failed, tried })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::updates::ClusterVersion;

    #[test]
    fn a_share_keeps_its_databases_as_it_grows() {
        let members = |percent| {
            let stage = Stage::of_percent(percent).unwrap();
            BTreeSet::from_iter((0..20_000).filter(|it| stage.has("app", &format!("w{it}"))))
        };
        let [none, few, half, all] = [0.0, 0.5, 50.0, 100.0].map(members);
        assert!(few.is_subset(&half));
        assert_eq!((none.len(), all.len()), (0, 20_000));
        assert!((70..130).contains(&few.len()) && (9_700..10_300).contains(&half.len()));
        assert!(!Stage::of_percent(99.999_999).unwrap().is_whole());
        assert!([-1.0, 100.1, f64::NAN].into_iter().all(|it| Stage::of_percent(it).is_none()));
    }

    #[test]
    fn only_more_than_a_small_share_of_failures_stops_a_rollout() {
        let stops = |percent, accepted_failures, [databases, upgraded, failed]: [u64; 3]| {
            let stage = Stage::of_percent(percent);
            let rollout = Rollout { stage, accepted_failures, ..Rollout::default() };
            rollout.stop_for(Progress { databases, upgraded, failed, newly_failed: 0 }).is_some()
        };
        assert!(stops(5.0, 0, [100, 4, 1]));
        assert!(!stops(5.0, 0, [1_000_000, 3, 2]) && stops(5.0, 0, [1_000_000, 3, 3]));
        assert!(!stops(5.0, 0, [1_000_000, 980, 20]) && stops(5.0, 0, [1_000_000, 979, 21]));
        assert!(!stops(5.0, 21, [1_000_000, 979, 21]) && stops(5.0, 21, [1_000_000, 979, 50]));
        assert!(stops(100.0, 0, [100, 40, 40]) && !stops(100.0, 0, [100, 50, 50]));
        let progress = Progress { databases: 100, upgraded: 0, failed: 50, newly_failed: 50 };
        assert_eq!(Rollout::default().stop_for(progress), None);
    }

    #[test]
    fn an_accepted_failure_that_two_groups_report_during_its_move_stops_nothing() {
        let (stage, resumptions) = (Stage::of_percent(5.0), Since::new(ClusterVersion(3), 1));
        let rollout = Rollout { stage, accepted_failures: 1, resumptions, ..Rollout::default() };
        let progress = Progress { databases: 100, upgraded: 4, failed: 2, newly_failed: 0 };
        assert_eq!(rollout.stop_for(progress), None);
        assert!(rollout.stop_for(Progress { newly_failed: 1, ..progress }).is_some());
    }
}
