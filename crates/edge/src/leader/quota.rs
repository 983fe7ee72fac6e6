//! Bounds how long SQL holds the core's thread in one burst, however many requests have come.
//!
//! Each request has a small budget, but hundreds that use all of it would still keep heartbeats
//! waiting until the followers called an election. So once a burst's quota is spent, further
//! requests are deferred to the next. A database that is costly spends its own part first.

use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::DbId;

/// In the engine's steps: about 20 ms for a group, and 4 ms for one database.
const GROUP_STEPS: u64 = 1_000_000;
const DATABASE_STEPS: u64 = 200_000;
/// A request that takes less than this is not noted against its database.
const COSTLY_STEPS: u64 = 5_000;

#[derive(Default)]
pub struct Quota {
    /// The core's clock stands still for a burst, and so names it.
    began: Duration,
    steps: u64,
    costly: FxHashMap<DbId, u64>,
}

impl Quota {
    pub fn spend(&mut self, db: DbId, steps: u64) {
        self.steps += steps;
        if steps >= COSTLY_STEPS {
            *self.costly.entry(db).or_default() += steps;
        }
    }

    pub fn has_room(&mut self, db: DbId, now: Duration) -> bool {
        if self.began != now {
            (self.began, self.steps) = (now, 0);
            self.costly.clear();
        }
        self.steps < GROUP_STEPS && self.costly.get(&db).is_none_or(|it| *it < DATABASE_STEPS)
    }
}
