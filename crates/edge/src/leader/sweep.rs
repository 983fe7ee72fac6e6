//! The pace of the sweep, which passes over a group's databases to upgrade those that are idle.

use super::spared::{Spared, Sparing};
use crate::env::CallId;
use crate::state::{Database, State};
use std::time::Duration;
use tidewater_model::DbId;

/// How many upgrades may be under way, and how many each upkeep may start.
const SWEEP_UPGRADES: u32 = 2;
pub const SWEEP_QUOTA: u32 = 50;
const REST_UPKEEPS: u32 = 50;
/// How long each upkeep lets upgrades take. That counts their wait for a thread, so the sweep slows
/// down as clients keep the node busy.
const TIME_BUDGET: Duration = Duration::from_millis(25);
/// What a byte of log counts as, which allows 1 MB in each upkeep.
const TIME_FOR_A_BYTE: Duration = Duration::from_nanos(25);
/// One long upgrade holds the sweep back for no more than a few upkeeps.
const MOST_SPENT: Duration = TIME_BUDGET.saturating_mul(4);

#[derive(Default)]
pub struct Sweep {
    /// The next database to look at, while a pass is under way.
    next: Option<DbId>,
    /// Whether another pass is needed after this one.
    again: bool,
    running: u32,
    quota: u32,
    /// How many more upkeeps start nothing.
    resting: u32,
    spent: Duration,
    /// It waits to learn whether the next database is due.
    is_paused: bool,
    pub spared: Spared,
}

impl Sweep {
    pub fn restart(&mut self) {
        self.again = true;
    }

    /// For an upgrade that was worked out, and found no room.
    pub fn try_again_later(&mut self) {
        (self.again, self.quota, self.resting) = (true, 0, REST_UPKEEPS);
    }

    /// Renews the quota, and begins a pass if one is needed.
    pub fn upkeep(&mut self) {
        self.spent = self.spent.saturating_sub(TIME_BUDGET);
        self.resting = self.resting.saturating_sub(1);
        self.quota = if self.resting > 0 { 0 } else { SWEEP_QUOTA };
        if self.next.is_none() && std::mem::take(&mut self.again) {
            self.next = Some(DbId(0));
        }
    }

    /// The next database to look at, if an upgrade may start.
    pub fn next<'a>(&mut self, state: &'a State) -> Option<(DbId, &'a Database)> {
        let has_budget = self.quota > 0 && self.spent < TIME_BUDGET;
        let next =
            self.next.filter(|_| has_budget && self.running < SWEEP_UPGRADES && !self.is_paused)?;
        let found = state.databases.range(next..).next();
        self.next = found.map(|(db, _)| db.next());
        // Those in between have left the group.
        self.spared.forget(next..found.map_or(DbId(u64::MAX), |it| *it.0));
        found.map(|(db, database)| (*db, database))
    }

    /// Looks at this database again once it is [resumed](Self::resume).
    pub fn pause_at(&mut self, db: DbId) {
        (self.next, self.is_paused) = (Some(db), true);
    }

    pub fn resume(&mut self) {
        self.is_paused = false;
    }

    /// For an upgrade that no call waits for.
    pub fn spend(&mut self, time: Duration, log_bytes: u64) {
        let for_log = TIME_FOR_A_BYTE * log_bytes.try_into().unwrap_or(u32::MAX);
        self.spent = (self.spent + time + for_log).min(MOST_SPENT);
    }

    pub fn spend_quota(&mut self) {
        self.quota -= 1;
    }

    /// It has logged nothing, so only its time counts.
    pub fn note_spared(&mut self, db: DbId, sparing: Sparing) {
        self.spared.add(db, sparing);
        self.quota += u32::from(self.resting == 0);
    }

    /// It counts any upgrade that no call waits for.
    pub fn note_started(&mut self, call: Option<CallId>) {
        self.running += u32::from(call.is_none());
    }

    pub fn note_ended(&mut self, call: Option<CallId>) {
        self.running -= u32::from(call.is_none());
    }
}
