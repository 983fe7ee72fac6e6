//! The pace of the sweep, which passes over a group's databases to upgrade those that are idle.

use crate::env::CallId;
use crate::state::{Database, State};
use tidewater_model::DbId;

/// How many upgrades may be under way, and how many each upkeep may start.
const SWEEP_UPGRADES: u32 = 2;
pub const SWEEP_QUOTA: u32 = 50;
const REST_UPKEEPS: u32 = 50;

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
        self.resting = self.resting.saturating_sub(1);
        self.quota = if self.resting > 0 { 0 } else { SWEEP_QUOTA };
        if self.next.is_none() && std::mem::take(&mut self.again) {
            self.next = Some(DbId(0));
        }
    }

    /// The next database to look at, if an upgrade may start.
    pub fn next<'a>(&mut self, state: &'a State) -> Option<(DbId, &'a Database)> {
        let next = self.next.filter(|_| self.running < SWEEP_UPGRADES && self.quota > 0)?;
        let found = state.databases.range(next..).next();
        self.next = found.map(|(db, _)| db.next());
        found.map(|(db, database)| (*db, database))
    }

    pub fn spend_quota(&mut self) {
        self.quota -= 1;
    }

    /// It counts any upgrade that no call waits for.
    pub fn note_started(&mut self, call: Option<CallId>) {
        self.running += u32::from(call.is_none());
    }

    pub fn note_ended(&mut self, call: Option<CallId>) {
        self.running -= u32::from(call.is_none());
    }
}
