//! Which databases' views are being loaded on other threads, and when a load should go there.
//!
//! A new leader's cache is empty, so nearly every request needs a load at first. Done on the serving
//! thread, those would hold up the node's other groups.

use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::DbId;

/// For this long after it begins, a leader's loads on the loop are spaced out.
const COLD_TIME: Duration = Duration::from_secs(5);
const INLINE_GAP: Duration = Duration::from_millis(2);
/// Loads share a job, since handing one to a thread costs a good part of a load.
const LOADS_PER_JOB: usize = 8;

pub struct Loads {
    /// Those that wait, and those that are under way.
    loading: BTreeSet<DbId>,
    waiting: Vec<DbId>,
    cold_until: Duration,
    next_inline: Duration,
}

impl Loads {
    pub fn new(now: Duration) -> Self {
        let (loading, waiting) = Default::default();
        Self { loading, waiting, cold_until: now + COLD_TIME, next_inline: now }
    }

    pub fn contains(&self, db: DbId) -> bool {
        self.loading.contains(&db)
    }

    /// Says whether a request may have its database loaded on the loop, and counts that.
    pub fn take_inline(&mut self, now: Duration) -> bool {
        let may = now >= self.next_inline.min(self.cold_until);
        if may {
            self.next_inline = now + INLINE_GAP;
        }
        may
    }

    pub fn add(&mut self, db: DbId) {
        if self.loading.insert(db) {
            self.waiting.push(db);
        }
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    pub fn next_job(&mut self) -> Option<Vec<DbId>> {
        let count = self.waiting.len().min(LOADS_PER_JOB);
        (count > 0).then(|| self.waiting.drain(..count).collect())
    }

    pub fn end(&mut self, db: DbId) {
        self.loading.remove(&db);
    }
}
