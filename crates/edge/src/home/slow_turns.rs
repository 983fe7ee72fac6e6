//! Has a client's SQL wait in the loop's [line](crate::slow_line) before it starts on another thread.
//!
//! A new request waits with nothing in hand, so its database goes on as usual, and it may be refused. One that
//! holds a lock or a transaction keeps that while it waits, and is never refused.

use super::log::Then;
use super::{Home, TermKey};
use crate::core::Core;
use crate::env::{CallId, Env, JobKind};
use crate::leader::Call;
use crate::slow_line::SlowLine;
use rustc_hash::FxHashMap;
use std::time::Duration;
use tidewater_model::home::{Refusal, overloaded};
use tidewater_model::{DbId, GroupId};
use tidewater_replication::Disk;

/// A job sends one statement to many databases, and their vain tries on the core's thread would keep all others
/// waiting. So after this many in a row, only one in this many is still tried there.
const STREAK: u32 = 8;
const MOST_STREAKS: usize = 1024;

pub struct SlowTurns {
    pub line: SlowLine<Waiting>,
    /// The call whose turn it is, during the step in which it may take that.
    given: Option<CallId>,
    /// While calls wait: by the hash of its text, how often in a row a statement has outgrown the core's budget.
    streaks: FxHashMap<u64, u32>,
}

pub struct Waiting {
    term: TermKey,
    call: Call,
    /// How a holder goes on. Any other call is checked anew.
    then: Option<Then<Call>>,
}

impl SlowTurns {
    pub fn new(line: SlowLine<Waiting>) -> Self {
        Self { line, given: None, streaks: FxHashMap::default() }
    }
}

impl Home<'_> {
    /// Whether the call has just come out of the line.
    pub(super) fn is_turn_of(&self, call: &Call) -> bool {
        self.env.slow_turns.given == Some(call.id)
    }

    pub(super) fn may_start_slowly(&mut self, call: &Call) -> bool {
        self.is_catalog()
            || self.is_turn_of(call)
            || self.env.slow_turns.line.is_open(self.env.now.steady)
    }

    /// Whether a new request should go to the line with no try on the core's thread.
    pub(super) fn is_known_to_be_slow(&mut self, call: &Call) -> bool {
        let streaks = &mut self.env.slow_turns.streaks;
        let hash = (!streaks.is_empty()).then(|| call.statement_hash()).flatten();
        let streak = hash.and_then(|it| streaks.get_mut(&it));
        let streak = streak.filter(|it| **it > STREAK && !it.is_multiple_of(STREAK));
        streak.map(|it| *it += 1).is_some()
    }

    /// Takes the outcome of a try on the core's thread.
    pub(super) fn note_try(&mut self, call: &Call, is_over_budget: bool) {
        let SlowTurns { line, streaks, .. } = &mut self.env.slow_turns;
        match (!line.is_empty()).then(|| call.statement_hash()).flatten() {
            Some(hash) if is_over_budget => *streaks.entry(hash).or_default() += 1,
            Some(hash) => _ = streaks.remove(&hash),
            None => {}
        }
    }

    /// For a call that holds nothing.
    pub(super) fn await_slow_turn(&mut self, call: Call) {
        match self.env.slow_turns.line.is_full() {
            true => refuse_as_overloaded(self.env, call.id),
            false => self.join_line(call, None),
        }
    }

    /// Carries on once a call that holds a lock or a transaction has its turn, which may be at once.
    pub(super) fn in_slow_turn(
        &mut self,
        call: Call,
        then: impl FnOnce(&mut Home<'_>, Call) + Send + 'static,
    ) {
        if self.may_start_slowly(&call) {
            return then(self, call);
        }
        self.env.slow_requests.add(1);
        self.join_line(call, Some(Box::new(then)));
    }

    fn join_line(&mut self, mut call: Call, then: Option<Then<Call>>) {
        metrics::counter!("tidewater_slow_requests_queued_total").increment(1);
        let (db, term, now) = (call.db(), self.term_key(), self.env.now.steady);
        call.began_slowly.get_or_insert(now);
        let is_holder = then.is_some();
        self.env.slow_turns.line.add(db, Waiting { term, call, then }, is_holder, now);
    }

    /// As [`Home::spawn_in`], for a client's SQL that has its turn.
    pub(super) fn spawn_sql<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        (db, call): (DbId, CallId),
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        let (key, began) = (self.term_key(), self.env.now.steady);
        self.env.slow_turns.line.note_start(call, db, began);
        self.env.slow_requests.add(1);
        self.env.spawn(kind, work, move |core, result| {
            core.env.slow_turns.line.note_end(call, db, began, core.env.now.steady);
            core.env.slow_requests.subtract(1);
            if let Some(mut home) = core.home_in(key, Some(call)) {
                then(&mut home, result);
            }
        });
    }

    /// Others wait for a lock's holder, so it has the node's own priority while there are cores to spare.
    pub(super) fn kind_of_job(&self, holds_lock: bool) -> JobKind {
        match self.is_catalog() || holds_lock && !self.env.slow_turns.line.are_cores_taken() {
            true => JobKind::Any,
            false => JobKind::Slow,
        }
    }
}

fn refuse_as_overloaded(env: &mut Env, call: CallId) {
    metrics::counter!("tidewater_shed_requests_total").increment(1);
    env.reply(call, Err(Refusal::Failed(overloaded())));
}

/// Drops what waits for a group whose term has ended, and gives the calls.
pub(super) fn end_waits_of(env: &mut Env, group: GroupId) -> Vec<CallId> {
    let ended = env.slow_turns.line.take_if(|it| it.term.group.id == group);
    let calls = Vec::from_iter(ended.iter().map(|it| it.call.id));
    env.slow_requests.subtract(ended.iter().filter(|it| it.then.is_some()).count() as u64);
    if !ended.is_empty() {
        env.discard(ended);
    }
    calls
}

impl Core {
    /// Says how many cores the node has by now.
    pub fn set_cores(&mut self, cores: usize) {
        self.env.slow_turns.line.set_cores(cores);
    }

    pub(crate) fn give_slow_turns(&mut self) {
        let now = self.env.now.steady;
        while let Some((waiting, since)) = self.env.slow_turns.line.next(now) {
            self.give_slow_turn(waiting, now - since);
        }
        let SlowTurns { line, streaks, .. } = &mut self.env.slow_turns;
        if line.is_empty() || streaks.len() > MOST_STREAKS {
            streaks.clear();
        }
    }

    fn give_slow_turn(&mut self, Waiting { term, mut call, then }: Waiting, waited: Duration) {
        self.env.slow_requests.subtract(then.is_some().into());
        let Some(mut home) = self.home_in(term, Some(call.id)) else { return };
        home.env.slow_turns.given = Some(call.id);
        (call.keeps_its_place, call.arrived) = (true, call.arrived + waited);
        match then {
            Some(then) => then(&mut home, call),
            None => home.dispatch(call),
        }
        self.env.slow_turns.given = None;
    }

    /// Ends the waits that have lasted too long, and those whose callers have gone.
    pub(crate) fn tend_slow_turns(&mut self) {
        let Env { slow_turns: SlowTurns { line, .. }, callers, now, .. } = &mut self.env;
        let mut ended = line.take_overdue(now.steady);
        if callers.have_any_left() {
            ended.extend(line.take_if(|it| callers.has_left(it.call.id)));
        }
        for waiting in ended {
            match waiting.then.is_some() || self.env.callers.has_left(waiting.call.id) {
                true => self.give_slow_turn(waiting, Duration::ZERO),
                false => refuse_as_overloaded(&mut self.env, waiting.call.id),
            }
        }
    }
}
