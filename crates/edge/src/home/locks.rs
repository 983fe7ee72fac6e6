//! Each database's write lock and queue, and its state as of the leader's latest proposal.
//!
//! Most writes run and finish within one step of the core, and never take the lock. It is for
//! whatever spans several steps, and holds up only that database's writers.

use super::transactions::{Open, Snapshot};
use super::{Call, Home, PATIENCE, Ticket};
use crate::env::CallId;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_engine::Client;
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::sql::TransactionId;
use tidewater_model::{Code, DbId, Lsn, Position, Version};

const QUEUED_CALLS: usize = 4096;
/// Request rates are measured over this long, and a database that was quiet for it is forgotten.
const WINDOW: Duration = Duration::from_secs(10);

pub enum Lock {
    /// Work on another thread, or on its way into the log.
    Working,
    /// An open transaction, between its client's requests.
    Transaction(Box<Open>),
}

/// When some work began, and under which of its app's versions.
#[derive(Clone, Copy)]
pub struct Began {
    pub at: Duration,
    pub newest: Version,
    pub locked: bool,
}

/// Counts for this window and the one before.
#[derive(Clone, Copy, Default)]
struct Requests {
    now: u32,
    earlier: u32,
}

impl Requests {
    fn start_window(&mut self) {
        self.earlier = std::mem::take(&mut self.now);
    }
}

pub struct Active {
    pub position: Position,
    pub version: Version,
    pub failed_upgrade: bool,
    /// The database's LSN and the time when this leader last tried to upgrade it.
    pub upgrade_tried: Option<(Lsn, Duration)>,
    /// The last proposal that changed the database.
    pub ticket: Ticket,
    pub lock: Option<Lock>,
    pub snapshots: Vec<Snapshot>,
    /// Reads that are running on other threads.
    pub slow_reads: u32,
    requests: Requests,
    queue: VecDeque<Call>,
}

impl Active {
    fn needs_watching(&self) -> bool {
        self.lock.is_some() || !self.snapshots.is_empty() || !self.queue.is_empty()
    }
}

pub struct Locks {
    pub active: FxHashMap<DbId, Active>,
    /// Databases with a queue or an open transaction, whose timeouts need checking.
    pub watched: BTreeSet<DbId>,
    /// Databases whose queue may move.
    freed: Vec<DbId>,
    requests: Requests,
    window_began: Duration,
    earlier_window: Duration,
}

impl Locks {
    pub fn new(now: Duration) -> Self {
        let (active, watched, freed, requests, earlier_window) = Default::default();
        Self { active, watched, freed, requests, window_began: now, earlier_window }
    }

    pub fn has_freed(&self) -> bool {
        !self.freed.is_empty()
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.active.values().flat_map(|active| &active.queue).map(|call| call.id)
    }

    pub fn requests_per_second(&self, active: &Active, now: Duration) -> f32 {
        self.rate(active.requests, now)
    }

    pub fn group_requests_per_second(&self, now: Duration) -> f32 {
        self.rate(self.requests, now)
    }

    fn rate(&self, requests: Requests, now: Duration) -> f32 {
        let span = now.saturating_sub(self.window_began) + self.earlier_window;
        (requests.now + requests.earlier) as f32 / span.as_secs_f32().max(1.0)
    }
}

impl Home<'_> {
    /// For a database that is here.
    pub fn active(&mut self, db: DbId) -> &mut Active {
        self.leader.locks.active.entry(db).or_insert_with(|| {
            let database = &self.replica.state.databases[&db];
            Active {
                position: database.position,
                version: database.identity.version,
                failed_upgrade: database.identity.failed_upgrade.is_some(),
                upgrade_tried: None,
                ticket: Ticket::default(),
                lock: None,
                snapshots: Vec::new(),
                slow_reads: 0,
                requests: Requests::default(),
                queue: VecDeque::new(),
            }
        })
    }

    pub(super) fn count_request(&mut self, db: DbId) {
        self.active(db).requests.now += 1;
        self.leader.locks.requests.now += 1;
    }

    /// Takes the lock if it is free.
    pub fn try_lock(&mut self, db: DbId) -> bool {
        let lock = &mut self.active(db).lock;
        let free = lock.is_none();
        lock.get_or_insert(Lock::Working);
        free
    }

    pub fn unlock(&mut self, db: DbId) {
        self.active(db).lock = None;
        self.leader.locks.freed.push(db);
    }

    /// Lets a database's queue move, now that one of its slow reads has ended.
    pub(super) fn end_slow_read(&mut self, db: DbId) {
        if let Some(active) = self.leader.locks.active.get_mut(&db) {
            active.slow_reads = active.slow_reads.saturating_sub(1);
            self.leader.locks.freed.push(db);
        }
    }

    /// Holds a call until the database's lock is free.
    pub(super) fn enqueue(&mut self, db: DbId, call: Call) {
        if self.active(db).queue.len() >= QUEUED_CALLS {
            let message = "too many requests are waiting for this database: try again later";
            return self.refuse(call.id, Code::Unavailable.error(message));
        }
        self.active(db).queue.push_back(call);
        self.leader.locks.watched.insert(db);
    }

    /// Runs queued calls in order, for as long as their database's lock stays free.
    pub(super) fn serve_freed(&mut self) {
        while let Some(db) = self.leader.locks.freed.pop() {
            self.seal_if_waiting(db);
            let queued = self.leader.locks.active.get(&db).map_or(0, |active| active.queue.len());
            for _ in 0..queued {
                let free = self.leader.locks.active.get_mut(&db).filter(|a| a.lock.is_none());
                let Some(call) = free.and_then(|active| active.queue.pop_front()) else { break };
                self.dispatch(call);
            }
        }
    }

    /// Drops what the leader knew of a database that has left or changed epoch, and runs its queue.
    pub fn forget_activity(&mut self, db: DbId) {
        if let Some(active) = self.leader.locks.active.remove(&db) {
            active.queue.into_iter().for_each(|call| self.dispatch(call));
        }
    }

    /// Ends an open transaction, if it is one of this group's.
    pub fn roll_back(&mut self, id: TransactionId) {
        let Locks { watched, active, freed, .. } = &mut self.leader.locks;
        for db in watched.iter() {
            let Some(active) = active.get_mut(db) else { continue };
            active.snapshots.retain(|snapshot| snapshot.open.id() != id);
            let is_it = |lock: &mut Lock| matches!(lock, Lock::Transaction(it) if it.id() == id);
            freed.extend(active.lock.take_if(is_it).map(|_| *db));
        }
    }

    pub(super) fn tend_locks(&mut self) {
        for db in std::mem::take(&mut self.leader.locks.watched) {
            if self.check_timeouts(db) {
                self.leader.locks.watched.insert(db);
            }
        }
        if self.env.since(self.leader.locks.window_began) >= WINDOW {
            self.retry_failed_upgrades();
            self.start_window();
        }
    }

    /// Says whether the database still needs watching.
    fn check_timeouts(&mut self, db: DbId) -> bool {
        let env = &mut *self.env;
        let Some(active) = self.leader.locks.active.get_mut(&db) else { return false };
        active.snapshots.retain(|snapshot| !snapshot.open.has_expired(env));
        if matches!(&active.lock, Some(Lock::Transaction(open)) if open.has_expired(env)) {
            active.lock = None;
            self.leader.locks.freed.push(db);
        }
        if env.callers.have_any_left() {
            active.queue.retain(|call| {
                let is_sql = matches!(call.what, GroupCall::Sql { .. });
                let is_dropped = is_sql && env.callers.has_left(call.id);
                if is_dropped {
                    env.reply(call.id, Err(Refusal::Failed(Client::has_gone())));
                }
                !is_dropped
            });
        }
        let message = "the database was held for too long by a transaction, a slow statement, an \
                       upgrade or a move: try again";
        while let Some(call) = active.queue.pop_front_if(|call| env.since(call.arrived) > PATIENCE)
        {
            let refusal = Refusal::Failed(Code::Unavailable.error(message));
            env.reply(call.id, Err(refusal));
        }
        active.needs_watching()
    }

    fn start_window(&mut self) {
        let (locks, log) = (&mut self.leader.locks, &self.leader.log);
        locks.earlier_window = self.env.since(locks.window_began);
        locks.window_began = self.env.now.steady;
        locks.requests.start_window();
        locks.active.retain(|_, active| {
            active.requests.start_window();
            let busy = active.slow_reads > 0 || active.needs_watching();
            busy || active.requests.earlier > 0 || !log.is_committed(active.ticket)
        });
        locks.active.shrink_to(2 * locks.active.len());
    }
}
