//! Calls that wait for something other than a database's lock. Both lists are bounded in length
//! and in time, and give back a call that they can't take.

use super::call::{Call, LONGEST_WAIT};
use crate::env::{CallId, Env};
use std::time::Duration;

const PARKED_CALLS: usize = 4096;
const DEFERRED_CALLS: usize = 16_384;

fn add(calls: &mut Vec<Call>, most: usize, env: &Env, call: Call) -> Result<(), CallId> {
    if calls.len() >= most || env.since(call.arrived) >= LONGEST_WAIT {
        return Err(call.id);
    }
    calls.push(call);
    Ok(())
}

/// Calls to try again at the next upkeep.
#[derive(Default)]
pub struct Parked(Vec<Call>);

impl Parked {
    pub fn add(&mut self, env: &Env, call: Call) -> Result<(), CallId> {
        add(&mut self.0, PARKED_CALLS, env, call)
    }

    pub fn take_if(&mut self, wanted: impl Fn(&Call) -> bool) -> Vec<Call> {
        self.0.extract_if(.., |call| wanted(call)).collect()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.0.iter().map(|call| call.id)
    }
}

/// SQL calls that came when a burst's [`Quota`](super::Quota) was spent, and wait for the next.
#[derive(Default)]
pub struct Deferred {
    calls: Vec<Call>,
    last_taken: Duration,
}

impl Deferred {
    pub fn add(&mut self, env: &Env, call: Call) -> Result<(), CallId> {
        add(&mut self.calls, DEFERRED_CALLS, env, call)
    }

    /// Gives them all, once in each burst.
    pub fn take(&mut self, now: Duration) -> Vec<Call> {
        match std::mem::replace(&mut self.last_taken, now) == now {
            true => Vec::new(),
            false => std::mem::take(&mut self.calls),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.calls.iter().map(|call| call.id)
    }
}
