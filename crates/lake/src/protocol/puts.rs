//! How this node's puts have gone lately.

use crate::manifest::ObjectId;
use std::collections::BTreeMap;
use std::time::Duration;

/// So many files in a row that could not be stored cost a node its shards, for `REST`.
const FAILURES: u32 = 3;
const REST: Duration = Duration::from_secs(30);
/// How long a slow put says something about the store.
const SLOWNESS_LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Puts {
    /// When each that is under way began. `None` is a commit.
    began: BTreeMap<Option<ObjectId>, Duration>,
    /// The longest of late, and when it ended.
    slowest: (Duration, Duration),
    failures: u32,
    resting_until: Duration,
}

impl Puts {
    pub fn begin(&mut self, file: Option<ObjectId>, now: Duration) {
        self.began.insert(file, now);
    }

    pub fn end(&mut self, file: Option<ObjectId>, is_stored: bool, now: Duration) {
        let took = self.began.remove(&file).map_or(Duration::ZERO, |began| now - began);
        // A commit that lost a race has gone all the way too.
        if (is_stored || file.is_none()) && took >= self.slowest(now) {
            self.slowest = (took, now);
        }
        if is_stored {
            (self.failures, self.resting_until) = (0, Duration::ZERO);
        } else if file.is_some() {
            self.failures += 1;
            self.resting_until =
                if self.failures >= FAILURES { now + REST } else { Duration::ZERO };
        }
    }

    /// Leaves this time out of the puts that are under way.
    pub fn discount(&mut self, pause: Duration) {
        self.began.values_mut().for_each(|began| *began += pause);
    }

    pub fn slowest(&self, now: Duration) -> Duration {
        if now < self.slowest.1 + SLOWNESS_LASTS { self.slowest.0 } else { Duration::ZERO }
    }

    /// Whether one that began by then is still under way.
    pub fn any_since(&self, time: Duration) -> bool {
        self.began.values().any(|began| *began <= time)
    }

    pub fn has_last_failed(&self) -> bool {
        self.failures > 0
    }

    /// Whether another node should have the shards. Reads that succeed say nothing about that.
    pub fn are_failing(&self, now: Duration) -> bool {
        now < self.resting_until
    }
}
