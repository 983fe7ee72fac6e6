//! Bounds how long SQL holds the core's thread in one turn, however many requests have come.
//!
//! Each request has a small budget, but hundreds that use all of it would still keep heartbeats
//! waiting until the followers called an election. So once a turn's share is spent, further
//! requests are put off to the next. A database that is costly reaches its own share first.

use super::sql::parts;
use super::{Call, Home, PATIENCE};
use crate::env::CallId;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::DbId;

/// In the engine's steps: about 20 ms for a group, and 4 ms for one database.
const GROUP_STEPS: u64 = 1_000_000;
const DATABASE_STEPS: u64 = 200_000;
/// A request that takes less than this is not noted against its database.
const COSTLY_STEPS: u64 = 5_000;
const PUT_OFF_CALLS: usize = 16_384;

#[derive(Default)]
pub struct Turn {
    /// The core's clock stands still for a turn, and so names it.
    began: Duration,
    steps: u64,
    costly: FxHashMap<DbId, u64>,
    put_off: Vec<Call>,
    last_served: Duration,
}

impl Turn {
    pub fn has_put_off(&self) -> bool {
        !self.put_off.is_empty()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.put_off.iter().map(|call| call.id)
    }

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

impl Home<'_> {
    /// Gives the call back if it may run now.
    pub(super) fn take_turn(&mut self, call: Call) -> Option<Call> {
        let turn = &mut self.leader.turn;
        if turn.has_room(parts(&call).0, self.env.now.steady) {
            return Some(call);
        }
        match turn.put_off.len() < PUT_OFF_CALLS && self.env.since(call.arrived) < PATIENCE {
            true => turn.put_off.push(call),
            false => self.shed(&call),
        }
        None
    }

    pub(super) fn serve_put_off(&mut self) {
        let (turn, now) = (&mut self.leader.turn, self.env.now.steady);
        if std::mem::replace(&mut turn.last_served, now) != now {
            std::mem::take(&mut turn.put_off).into_iter().for_each(|call| self.dispatch(call));
        }
    }
}
