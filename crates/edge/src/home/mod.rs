//! A group's leader, for one term: everything that it does beyond applying the log.
//!
//! The leader runs each request once, on top of whatever it has already proposed. No reply leaves
//! until all that the request saw is committed and a majority has confirmed the leader since the
//! request arrived. When the term ends, the whole [`Leader`] is dropped.
//!
//! The state is in the parts of [`crate::leader`]. The files here each take one kind of work
//! through those parts.

mod after_snapshot;
mod cold;
mod commit;
mod compare;
mod filling;
mod following;
mod ground;
mod loading;
mod log;
mod manage;
mod mend;
mod orphans;
mod previews;
mod ran;
mod rewrites;
mod shipping;
mod slow;
mod slow_turns;
mod sql;
mod stages;
mod status;
mod sweeping;
mod transactions;
mod trial;
mod turns;
mod upgrades;
mod waiting;
mod warm_up;
mod warming;

pub use cold::{Cold, ReadId};
pub use log::Waiter;
pub use orphans::Orphans;
pub use slow_turns::SlowTurns;

use crate::core::Core;
use crate::entry::Item;
use crate::env::{CallId, Env, JobKind};
use crate::leader::{
    Call, Comparisons, Deadlines, Deferred, Held, Key, Loads, Locks, Log, Parked, Previews,
    ProposedApps, Quota, Ready, Rewrites, Rifts, Screened, Shipper, Staging, Sweep, Turns, Watches,
};
use crate::moves::Moves;
use crate::pages::{Cache, Fault, View};
use crate::repair::Repairs;
use crate::replica::{GroupKey, Replica};
use crate::state::{Database, Fate};
use std::time::Duration;
use tidewater_model::home::{GroupCall, Refusal, Turn, absent};
use tidewater_model::lineage::Rift;
use tidewater_model::{DbId, Error, GroupId, Term};
use tidewater_replication::{Disk, LogId};

pub struct Leader {
    pub term: Term,
    pub log: Log,
    held: Held<Waiter>,
    pub staging: Staging<log::Then<Result<Ready, Error>>>,
    pub cache: Cache,
    pub moves: Moves,
    pub apps: ProposedApps,
    pub locks: Locks,
    parked: Parked,
    cold: cold::ColdRequests,
    pub quota: Quota,
    deferred: Deferred,
    turns: Turns<log::Then<turns::Given>>,
    pub shipper: Shipper,
    rifts: Rifts,
    pub sweep: Sweep,
    rewrites: Rewrites,
    /// The lock of the large upgrade that is under way, unless that is a rehearsal.
    rewrite_key: Option<Key>,
    previews: Previews,
    deadlines: Deadlines,
    loads: Loads,
    pub warming: warming::Warming,
    warm_ups: warm_up::WarmUps,
    comparisons: Comparisons,
    pub watches: Watches,
    /// The latest by which members were asked for.
    members_turn: Turn,
    /// When it last logged a version or a change of rollout.
    published_at: Duration,
}

impl Leader {
    pub fn new(term: Term, replica: &Replica, env: &Env) -> Self {
        Self {
            term,
            log: Log::new(replica.id, term, replica.state.time),
            held: Held::new(),
            staging: Staging::new(),
            cache: Cache::default(),
            moves: Moves::default(),
            apps: ProposedApps::new(replica.id, replica.state.versions.apps.clone()),
            locks: Locks::new(env.now.steady),
            parked: Parked::default(),
            cold: Default::default(),
            quota: Quota::default(),
            deferred: Deferred::default(),
            turns: Turns::new(),
            shipper: Shipper::default(),
            rifts: Rifts::default(),
            sweep: Sweep::default(),
            rewrites: Rewrites::default(),
            rewrite_key: None,
            previews: Previews::default(),
            deadlines: Deadlines::default(),
            loads: Loads::new(env.now.steady),
            warming: Default::default(),
            warm_ups: Default::default(),
            comparisons: Comparisons::default(),
            watches: Watches::default(),
            members_turn: Turn(term, Duration::ZERO),
            published_at: Duration::ZERO,
        }
    }

    /// Touches a database's state and its table of pages, and gives its view if that is loaded.
    pub fn warm(&self, db: DbId) -> Option<&View> {
        self.locks.warm(db);
        self.cache.get(db).inspect(|view| view.warm_table())
    }

    /// Whether it has put off work that should go on in a few milliseconds.
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.moves.is_throttled() || self.staging.is_throttled(now) || !self.deferred.is_empty()
    }

    pub fn is_trusted(&self, env: &Env, replica: &Replica) -> bool {
        self.rifts.is_trusted(env, replica)
    }

    pub fn has_shipped(&self) -> bool {
        self.rifts.has_seen_a_commit()
    }

    pub fn awaits_witness(&self, env: &Env, replica: &Replica) -> bool {
        self.rifts.awaits_witness(env, replica)
    }

    pub fn has_more_to_propose(&self) -> bool {
        self.log.has_more_to_propose() || self.locks.has_freed() || self.loads.has_waiting()
    }

    /// Sends every waiting caller elsewhere, but for those whose writes may still commit.
    pub fn end(self, env: &mut Env, group: GroupId, orphans: &mut Orphans) {
        env.callers.stop_all_of(group);
        let mut calls = Vec::new();
        for held in self.held.end(self.log.proposed()) {
            match held {
                (Some(entry), Waiter::Write(call, reply)) => {
                    orphans.adopt(entry, call, reply, env.now.steady)
                }
                (_, other) => calls.extend(other.call()),
            }
        }
        calls.extend(self.parked.waiting_calls());
        calls.extend(self.cold.waiting_calls());
        calls.extend(self.staging.waiting_calls());
        calls.extend(self.turns.waiting_calls());
        calls.extend(slow_turns::end_waits_of(env, group));
        calls.extend(self.locks.waiting_calls());
        calls.extend(self.deferred.waiting_calls());
        calls.extend(self.moves.waiting_calls());
        calls.extend(self.watches.waiting_calls());
        let refusal = env.not_leader(group);
        calls.into_iter().for_each(|call| env.reply(call, Err(refusal.clone())));
        self.rewrites.waiting_calls().for_each(|call| orphans::unknown(env, call));
        env.discard((self.cache, self.rewrites, self.previews, self.turns));
    }
}

/// Names one term of a leader, so that work that outlives it can tell.
#[derive(Clone, Copy)]
struct TermKey {
    group: GroupKey,
    term: Term,
}

impl Core {
    /// The home that began some work. If its term has ended, `call` is sent elsewhere instead.
    fn home_in(&mut self, key: TermKey, call: Option<CallId>) -> Option<Home<'_>> {
        let group = self.groups.get_mut(&key.group.id).filter(|group| group.key() == key.group);
        match group.filter(|group| group.leader().is_some_and(|it| it.term == key.term)) {
            Some(group) => group.home(&mut self.env),
            None => {
                self.env.reply(call?, Err(self.env.not_leader(key.group.id)));
                None
            }
        }
    }
}

/// A leader, with all that it works on.
pub struct Home<'a> {
    pub env: &'a mut Env,
    pub replica: &'a mut Replica,
    pub repairs: &'a mut Repairs,
    pub leader: &'a mut Leader,
}

impl Home<'_> {
    pub fn begin(&mut self, region: String) {
        self.leader.rifts.begin(self.env, self.replica, &mut self.leader.log);
        if self.replica.state.region.is_none() {
            self.log(&Item::Region(region));
        }
        if let Some(item) = self.replica.state.leader_item(self.env.me()) {
            self.log(&item);
        }
        if !self.leader.rifts.is_at_rest(self.replica) {
            self.resume_moves();
        }
        self.leader.sweep.restart();
    }

    pub fn dispatch(&mut self, call: Call) {
        let in_transaction = matches!(&call.what,
            GroupCall::Sql { request, .. } if request.session.transaction.is_some());
        if !self.is_serving() && !in_transaction {
            return self.env.reply(call.id, Err(self.env.not_leader(self.replica.id)));
        }
        match self.leader.rifts.screen(self.env, self.replica, &call.what) {
            Screened::Serve if matches!(call.what, GroupCall::Sql { .. }) => self.run_sql(call),
            Screened::Serve => self.manage(call),
            Screened::Park(reason) => self.park(call, reason),
            Screened::Refuse(error) => self.refuse(call.id, error),
        }
    }

    /// False while the group is being handed over: what has begun may finish, and nothing begins.
    pub fn is_serving(&self) -> bool {
        self.env.raft.serving(self.replica.id) == Some(self.leader.term)
    }

    pub fn is_trusted(&self) -> bool {
        self.leader.is_trusted(self.env, self.replica)
    }

    pub fn stopped(&self) -> Option<Rift> {
        self.replica.state.lineage.stopped
    }

    pub fn stop(&mut self, rift: Rift) {
        Rifts::stop(self.env, self.replica, &mut self.leader.log, rift, self.replica.state.time);
    }

    pub fn note_stall(&mut self) {
        Rifts::note_stall(self.env, self.replica, &mut self.leader.log);
    }

    /// Whether the records that a move would take along may be of no use to the lake.
    pub fn is_out_of_step(&self) -> bool {
        self.leader.rifts.rift(self.replica).is_some() || self.replica.state.lineage.has_void()
    }

    /// Carries on with whatever waited for the entry that was just applied.
    pub fn applied(&mut self, id: LogId) {
        self.stir_watches();
        for db in std::mem::take(&mut self.replica.departed) {
            self.leader.cache.remove(db);
            self.forget_activity(db);
            self.end_move_of_departed(db);
        }
        if self.leader.log.commit(id) {
            self.leader.held.take_committed().into_iter().for_each(|waiter| self.wake(waiter));
        }
        self.send_news();
    }

    /// Ends a burst of input: starts what can start, and proposes it all as one entry.
    pub fn propose(&mut self) {
        self.leader.log.follow_clock(self.env);
        self.leader.rifts.record_vouching(self.env, self.replica, &self.leader.log);
        self.serve_deferred();
        self.serve_freed();
        if self.is_trusted() {
            self.send_parcels();
        }
        self.log_chunks();
        self.start_loads();
        self.leader.log.flush(self.env);
        self.report_unfinished();
    }

    pub fn upkeep(&mut self) {
        self.give_turns();
        self.retry_parked();
        self.tend_staging();
        self.tend_warming();
        self.tend_cold_requests();
        self.leader.deadlines.upkeep(self.env.now.steady);
        self.leader.comparisons.upkeep(self.env.now.steady);
        self.leader.watches.forget_unused(self.env.now.steady);
        self.send_news();
        match self.stopped() {
            Some(_) => self.leader.previews.forget_all(self.env),
            None => self.leader.previews.forget_unused(self.env),
        }
        self.shrink_snapshots();
        self.leader.locks.check_timeouts(self.env);
        if self.leader.locks.is_window_over(self.env.now.steady) {
            if self.is_trusted() {
                self.retry_failed_upgrades();
            }
            self.leader.locks.start_window(&self.leader.log, self.env.now.steady);
        }
        self.leader.rifts.upkeep(self.env, self.replica, &mut self.leader.log);
        if self.is_serving() && self.stopped().is_none() {
            let is_trusted = self.is_trusted();
            if is_trusted {
                self.tend_moves();
            }
            self.ship_if_due();
            if is_trusted {
                self.sweep();
                self.tend_rewrites();
                self.close_time_if_due();
            }
        }
    }

    /// Refuses a call for a reason that says nothing about the data, so needs no confirmation.
    fn refuse(&mut self, call: CallId, error: Error) {
        self.env.reply(call, Err(Refusal::Failed(error)));
    }

    /// The database, or where it went.
    pub fn find(&self, db: DbId) -> Result<&Database, Refusal> {
        let state = &self.replica.state;
        state.databases.get(&db).ok_or_else(|| match state.gone.get(&db) {
            Some(gone) if let Fate::MovedTo(route) | Fate::RefusedFrom(route) = gone.fate => {
                Refusal::Moved { to: state.route(route).clone(), epoch: gone.epoch }
            }
            _ => Refusal::Failed(absent()),
        })
    }

    /// Starts a repair, if the fault calls for one.
    pub fn note_fault(&mut self, db: DbId, fault: &Fault) {
        if let (Fault::Damaged(pages), Some(stored)) = (fault, self.replica.state.stored(db)) {
            self.repairs.want_pages(stored.file(db), pages);
            self.repairs.ask(self.env, self.replica);
        }
    }

    /// Runs `work` off the core. If the term ends meanwhile, `call` is sent elsewhere instead.
    pub fn spawn<T: Send + 'static>(
        &mut self,
        call: Option<CallId>,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        self.spawn_in(JobKind::Any, call, work, then);
    }

    fn spawn_in<T: Send + 'static>(
        &mut self,
        kind: JobKind,
        call: Option<CallId>,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        let key = self.term_key();
        self.env.slow_requests.add(call.is_some().into());
        self.env.spawn(kind, work, move |core, result| {
            core.env.slow_requests.subtract(call.is_some().into());
            if let Some(mut home) = core.home_in(key, call) {
                then(&mut home, result);
            }
        });
    }

    fn term_key(&self) -> TermKey {
        TermKey { group: self.replica.key(), term: self.leader.term }
    }
}
