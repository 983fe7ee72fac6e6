//! Each active database's write lock, queue and open transactions, and its state as of the leader's
//! latest proposal.
//!
//! Most writes run and finish within one step of the core, and never take the lock. It is for
//! whatever spans several steps, and holds up only that database's writers. A database that was
//! quiet for a whole window of time is forgotten.

use super::call::{Call, LONGEST_WAIT};
use super::log::{Log, Ticket};
use super::open::{Open, Snapshot};
use super::rates::{Requests, Windows};
use super::rewrites::is_put_off;
use crate::env::{CallId, Env};
use crate::state::State;
use rustc_hash::FxHashMap;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_engine::{Client, Transaction};
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::sql::TransactionId;
use tidewater_model::{Code, DbId, Error, Lsn, Position, Version};

const QUEUED_CALLS: usize = 4096;
/// Each pins a connection. The first bound counts a group's databases that have any.
const DATABASES_WITH_TRANSACTIONS: usize = 2048;
const SNAPSHOTS_OF_ONE: usize = 64;
/// Requests wait this long for a holder that has had to wait for its turn, and so outlast that wait.
const LONGEST_WAIT_BEHIND_A_TURN: Duration = Duration::from_secs(25);
/// A transaction that keeps a read from a new version for this long is rolled back, before that read is refused.
const READS_PATIENCE: Duration = Duration::from_secs(7);
/// How many reads of one database run on other threads at once, in transactions and outside them.
const SLOW_READS: u32 = 4;

/// A database as of the leader's latest proposal.
#[derive(Clone, Copy)]
pub struct Latest {
    pub position: Position,
    pub version: Version,
    pub failed_upgrade: bool,
    /// The upgrade is listed as failed only because it has to wait.
    pub is_put_off: bool,
    /// The newest version that was shown in a preview, and the proposal that says so.
    pub previewed: (Version, Ticket),
    /// This leader's last try at upgrading it.
    pub upgrade_tried: Option<UpgradeTry>,
    /// The proposal that has its last write.
    pub written: Ticket,
    /// The last proposal that changed the database.
    pub ticket: Ticket,
}

#[derive(Clone, Copy)]
pub struct UpgradeTry {
    pub lsn: Lsn,
    /// The app's newest version then. `None` if the node was to blame, so that nothing need change.
    pub newest: Option<Version>,
    pub at: Duration,
}

/// Shows that its owner holds a database's lock. Only it frees that, and only once.
#[must_use = "the lock stays held until this is released"]
pub struct Key {
    db: DbId,
    number: u64,
}

enum Holder {
    /// Work on another thread, or on its way into the log.
    Work,
    /// The same for a client, with when that or its transaction began, and the id that it named.
    Request(Duration, Option<TransactionId>),
    Transaction(Box<Open>),
}

struct Active {
    latest: Latest,
    holder: Option<Holder>,
    /// The number of the last key to it.
    key: u64,
    /// When a holder last waited for its turn.
    awaited_turn: Option<Duration>,
    snapshots: Vec<Snapshot>,
    /// By [`kind_of_read`].
    slow_reads: [u32; 2],
    /// The hash of the last slow read's statement, if its result was large.
    large_read: Option<u64>,
    requests: Requests,
    queue: VecDeque<Call>,
    /// Calls that wait for a slow read to end, and not for the lock.
    reads: VecDeque<Call>,
}

/// Short transactions need other threads too, so slow reads outside any don't take their room.
fn kind_of_read(call: &Call) -> usize {
    call.sql().1.session.transaction.is_some().into()
}

impl Active {
    fn new(state: &State, db: DbId) -> Self {
        let database = &state.databases[&db];
        let latest = Latest {
            position: database.position,
            version: database.identity.version,
            failed_upgrade: database.identity.failed_upgrade.is_some(),
            is_put_off: is_put_off(database.identity.failed_upgrade.as_deref()),
            previewed: (
                database.identity.previewed.map_or(Version(0), |it| *it),
                Ticket::default(),
            ),
            upgrade_tried: None,
            written: Ticket::default(),
            ticket: Ticket::default(),
        };
        let (holder, awaited_turn, snapshots, slow_reads, requests, queue, reads) =
            Default::default();
        Self {
            latest,
            holder,
            key: 0,
            awaited_turn,
            snapshots,
            slow_reads,
            large_read: None,
            requests,
            queue,
            reads,
        }
    }

    fn needs_watching(&self) -> bool {
        self.holder.is_some() || !self.snapshots.is_empty() || self.queued() > 0
    }

    /// The transaction whose request holds the lock.
    fn resumed(&self) -> Option<TransactionId> {
        match self.holder {
            Some(Holder::Request(_, id)) => id,
            _ => None,
        }
    }

    fn queued(&self) -> usize {
        self.queue.len() + self.reads.len()
    }

    /// Frees the lock if a transaction like this holds it.
    fn take_writer(&mut self, is_it: impl FnOnce(&Open) -> bool) -> Option<Box<Open>> {
        match self.holder.take_if(|it| matches!(it, Holder::Transaction(open) if is_it(open)))? {
            Holder::Transaction(open) => Some(open),
            Holder::Work | Holder::Request(..) => None,
        }
    }

    /// Whether a read has waited too long for an upgrade, which needs the lock.
    fn holds_up_reads(&self, env: &Env) -> bool {
        let is_late = |call: &&Call| env.since(call.arrived) > READS_PATIENCE;
        self.queue.iter().take_while(is_late).any(|call| call.reads_after_upgrade)
    }

    /// Ends the read-only transactions that have lasted too long. One whose request waits isn't idle.
    fn trim_snapshots(&mut self, env: &Env) {
        let waiting = self.reads.iter().chain(&self.queue).filter(|_| !self.snapshots.is_empty());
        for id in Vec::from_iter(waiting.filter_map(Call::transaction)) {
            let waiting = self.snapshots.iter_mut().filter(|snapshot| snapshot.open.id() == id);
            waiting.for_each(|snapshot| snapshot.open.note_use(env));
        }
        self.snapshots.retain(|snapshot| !snapshot.open.has_expired(env));
    }
}

/// Refuses the calls that have waited too long, or whose callers have gone.
fn trim(
    queue: &mut VecDeque<Call>,
    env: &mut Env,
    longest: Duration,
    error: impl Fn(&Call) -> Error,
) {
    if env.callers.have_any_left() {
        queue.retain(|call| {
            let is_sql = matches!(call.what, GroupCall::Sql { .. });
            let is_dropped = is_sql && env.callers.has_left(call.id);
            if is_dropped {
                env.reply(call.id, Err(Refusal::Failed(Client::has_gone())));
            }
            !is_dropped
        });
    }
    while let Some(call) = queue.pop_front_if(|it| env.since(it.arrived) > longest) {
        env.reply(call.id, Err(Refusal::Failed(error(&call))));
    }
}

fn try_again(reason: &str) -> Error {
    Code::Unavailable.error(format!("{reason}: try again"))
}

pub struct Locks {
    active: FxHashMap<DbId, Active>,
    /// Databases with a queue or an open transaction, whose timeouts need checking.
    watched: BTreeSet<DbId>,
    /// Databases whose queue may move.
    freed: Vec<DbId>,
    last_key: u64,
    requests: Requests,
    windows: Windows,
}

impl Locks {
    pub fn new(now: Duration) -> Self {
        let (active, watched, freed, requests) = Default::default();
        Self { active, watched, freed, last_key: 0, requests, windows: Windows::new(now) }
    }

    /// The lock of a database that is in `state`, which counts as active from now on.
    pub fn of(&mut self, state: &State, db: DbId) -> Lock<'_> {
        let active = self.active.entry(db).or_insert_with(|| Active::new(state, db));
        Lock { db, active, watched: &mut self.watched, last_key: &mut self.last_key }
    }

    /// `None` for a database that isn't active, whose committed state is its latest.
    pub fn latest(&self, db: DbId) -> Option<&Latest> {
        self.active.get(&db).map(|active| &active.latest)
    }

    pub fn failed_upgrades(&self) -> impl Iterator<Item = DbId> {
        self.active.iter().filter(|(_, it)| it.latest.failed_upgrade).map(|(db, _)| *db)
    }

    /// Draws a database's entry into the CPU's cache.
    pub fn warm(&self, db: DbId) {
        std::hint::black_box(
            self.active.get(&db).map(|it| (it.latest.ticket, it.holder.is_some())),
        );
    }

    /// Forgets a database that has left or changed epoch, and gives its queue.
    pub fn forget(&mut self, db: DbId) -> VecDeque<Call> {
        self.active
            .remove(&db)
            .map(|it| it.queue.into_iter().chain(it.reads).collect())
            .unwrap_or_default()
    }

    /// A key from before its database was forgotten frees nothing.
    pub fn release(&mut self, Key { db, number }: Key) {
        if let Some(active) = self.active.get_mut(&db).filter(|it| it.key == number) {
            active.holder = None;
            self.freed.push(db);
        }
    }

    pub fn end_slow_read(&mut self, call: &Call, is_large: bool) {
        if let Some(active) = self.active.get_mut(&call.db()) {
            let count = &mut active.slow_reads[kind_of_read(call)];
            *count = count.saturating_sub(1);
            active.large_read = call.statement_hash().filter(|_| is_large);
            self.freed.push(call.db());
        }
    }

    pub fn note_awaiting_turn(&mut self, db: DbId, now: Duration) {
        self.active.get_mut(&db).into_iter().for_each(|active| active.awaited_turn = Some(now));
    }

    pub fn has_freed(&self) -> bool {
        !self.freed.is_empty()
    }

    /// A database whose queue may move.
    pub fn take_freed(&mut self) -> Option<DbId> {
        self.freed.pop()
    }

    pub fn queued(&self, db: DbId) -> usize {
        self.active.get(&db).map_or(0, Active::queued)
    }

    /// The first call in a database's queue if its lock is free, or else a read that has room.
    pub fn dequeue(&mut self, db: DbId) -> Option<Call> {
        let Active { holder, queue, reads, slow_reads, .. } = self.active.get_mut(&db)?;
        queue.pop_front_if(|_| holder.is_none()).or_else(|| {
            reads.remove(reads.iter().position(|call| slow_reads[kind_of_read(call)] < SLOW_READS)?)
        })
    }

    pub fn waiting_calls(&self) -> impl Iterator<Item = CallId> {
        self.active.values().flat_map(|it| it.queue.iter().chain(&it.reads)).map(|call| call.id)
    }

    /// Whether any database has a queue or an open transaction.
    pub fn has_unfinished(&self) -> bool {
        self.watched.iter().any(|db| self.active.get(db).is_some_and(Active::needs_watching))
    }

    pub fn for_each_snapshot(&mut self, mut visit: impl FnMut(DbId, &mut Snapshot)) {
        for db in &self.watched {
            let snapshots = self.active.get_mut(db).into_iter().flat_map(|it| &mut it.snapshots);
            snapshots.for_each(|snapshot| visit(*db, snapshot));
        }
    }

    /// Ends an open transaction, if it is one of this group's.
    pub fn roll_back(&mut self, id: TransactionId) {
        for db in &self.watched {
            let Some(active) = self.active.get_mut(db) else { continue };
            active.snapshots.retain(|snapshot| snapshot.open.id() != id);
            self.freed.extend(active.take_writer(|open| open.id() == id).map(|_| *db));
        }
    }

    /// Ends the transactions and the waits that have lasted too long.
    pub fn check_timeouts(&mut self, env: &mut Env) {
        self.watched.retain(|db| {
            let Some(active) = self.active.get_mut(db) else { return false };
            active.trim_snapshots(env);
            let holds_up_reads = active.holds_up_reads(env);
            let must_end =
                |open: &Open| open.has_expired(env) || holds_up_reads && !open.is_large();
            self.freed.extend(active.take_writer(must_end).map(|_| *db));
            let held = "the database was held for too long by a transaction, a slow statement, an \
                        upgrade or a move";
            let is_slowed = active.awaited_turn.is_some_and(|at| env.since(at) < LONGEST_WAIT);
            let longest = if is_slowed { LONGEST_WAIT_BEHIND_A_TURN } else { LONGEST_WAIT };
            let resumed = active.resumed();
            trim(&mut active.queue, env, longest, |call| match resumed {
                Some(id) if call.transaction() == Some(id) => Code::OutcomeUnknown.error(
                    "an earlier request of this transaction is still under way, and may commit it: \
                     send this again",
                ),
                _ => try_again(held),
            });
            trim(&mut active.reads, env, LONGEST_WAIT, |_| {
                try_again("the database's other slow reads took too long")
            });
            active.needs_watching()
        });
    }

    pub fn count_request(&mut self, state: &State, db: DbId) {
        self.of(state, db).active.requests.count();
        self.requests.count();
    }

    pub fn requests_per_second(&self, db: DbId, now: Duration) -> f32 {
        self.active.get(&db).map_or(0.0, |it| self.windows.per_second(it.requests, now))
    }

    pub fn group_requests_per_second(&self, now: Duration) -> f32 {
        self.windows.per_second(self.requests, now)
    }

    /// Each active database's requests a second.
    pub fn rates(&self, now: Duration) -> impl Iterator<Item = (DbId, f32)> {
        self.active.iter().map(move |(db, it)| (*db, self.windows.per_second(it.requests, now)))
    }

    pub fn is_window_over(&self, now: Duration) -> bool {
        self.windows.is_over(now)
    }

    /// Forgets the databases that were quiet in the window that ends.
    pub fn start_window(&mut self, log: &Log, now: Duration) {
        self.windows.start(now);
        self.requests.start_window();
        self.active.retain(|_, active| {
            let had_requests = active.requests.start_window();
            let busy = active.slow_reads != [0; 2] || active.needs_watching();
            let proposed = [active.latest.ticket, active.latest.previewed.1];
            busy || had_requests || !proposed.into_iter().all(|it| log.is_committed(it))
        });
        self.active.shrink_to(2 * self.active.len());
    }
}

/// One database's lock, with what waits for it and what reads past it.
pub struct Lock<'a> {
    db: DbId,
    active: &'a mut Active,
    watched: &'a mut BTreeSet<DbId>,
    last_key: &'a mut u64,
}

impl<'a> Lock<'a> {
    pub fn latest(self) -> &'a mut Latest {
        &mut self.active.latest
    }

    pub fn is_held(&self) -> bool {
        self.active.holder.is_some()
    }

    /// Whether a request that named this transaction is at work.
    pub fn is_held_by(&self, id: TransactionId) -> bool {
        self.active.resumed() == Some(id)
    }

    /// Whether a call of no transaction has been waiting for it this long.
    pub fn has_kept_waiting(&self, now: Duration, time: Duration) -> bool {
        let oldest = self.active.queue.iter().find(|call| call.transaction().is_none());
        oldest.is_some_and(|call| now >= call.arrived + time)
    }

    /// Whether this transaction is open, and waits for its next request.
    pub fn keeps(&self, id: TransactionId) -> bool {
        matches!(&self.active.holder, Some(Holder::Transaction(open)) if open.id() == id)
            || self.active.snapshots.iter().any(|it| it.open.id() == id)
    }

    /// When the client that holds it began.
    pub fn client_since(&self) -> Option<Duration> {
        match self.active.holder.as_ref()? {
            Holder::Work => None,
            Holder::Request(began, _) => Some(*began),
            Holder::Transaction(open) => Some(open.began()),
        }
    }

    /// Takes a free lock for a client's request, which or whose transaction began then.
    pub fn take_for(&mut self, call: &Call, began: Duration) -> Key {
        let key = self.take();
        self.active.holder = Some(Holder::Request(began, call.transaction()));
        key
    }

    /// Takes the lock if it is free.
    pub fn try_take(&mut self) -> Option<Key> {
        (!self.is_held()).then(|| {
            *self.last_key += 1;
            (self.active.holder, self.active.key) = (Some(Holder::Work), *self.last_key);
            Key { db: self.db, number: *self.last_key }
        })
    }

    /// Takes the lock if it is free, and says so. It stays held until the database is [forgotten](Locks::forget).
    pub fn try_take_for_good(&mut self) -> bool {
        self.try_take().is_some()
    }

    /// Takes a lock that the caller has seen to be free.
    pub fn take(&mut self) -> Key {
        self.try_take().expect("the caller has seen that the lock is free")
    }

    /// Holds a call until the lock is free, unless too many wait already. One that comes back keeps its place.
    pub fn enqueue(&mut self, mut call: Call) -> Result<(), CallId> {
        if self.active.queue.len() >= QUEUED_CALLS {
            return Err(call.id);
        }
        call.has_awaited_lock = true;
        let place = self.active.queue.partition_point(|it| it.arrived <= call.arrived);
        self.active.queue.insert(place, call);
        self.watched.insert(self.db);
        Ok(())
    }

    /// The same, until there is room for it to read on another thread.
    pub fn enqueue_read(&mut self, call: Call) -> Result<(), CallId> {
        if self.active.reads.len() >= QUEUED_CALLS {
            return Err(call.id);
        }
        self.active.reads.push_back(call);
        self.watched.insert(self.db);
        Ok(())
    }

    pub fn has_room_for_slow_read(&self, call: &Call) -> bool {
        self.active.slow_reads[kind_of_read(call)] < SLOW_READS
    }

    /// Whether the call repeats a read whose result was large, and could start on another thread now.
    pub fn expects_large_read(&self, call: &Call) -> bool {
        let is_same = self.active.large_read.is_some_and(|it| call.statement_hash() == Some(it));
        is_same && self.has_room_for_slow_read(call)
    }

    /// [`Locks::end_slow_read`] ends it.
    pub fn begin_slow_read(&mut self, call: &Call) {
        self.active.slow_reads[kind_of_read(call)] += 1;
    }

    pub fn has_room_for(&self, transaction: &Transaction) -> bool {
        (self.watched.len() < DATABASES_WITH_TRANSACTIONS || self.watched.contains(&self.db))
            && (!transaction.is_read_only() || self.active.snapshots.len() < SNAPSHOTS_OF_ONE)
    }

    /// Gives the lock to a transaction that may write, until its next request.
    pub fn keep_writer(&mut self, open: Open) {
        let held = self.active.holder.replace(Holder::Transaction(Box::new(open)));
        assert!(held.is_none(), "only the lock's holder may leave a writer open");
        self.watched.insert(self.db);
    }

    /// Frees the lock without letting its queue move, so the caller must take it in this step.
    pub fn take_writer(&mut self, is_it: impl FnOnce(&Open) -> bool) -> Option<Box<Open>> {
        self.active.take_writer(is_it)
    }

    pub fn keep_snapshot(&mut self, snapshot: Snapshot) {
        self.active.snapshots.push(snapshot);
        self.watched.insert(self.db);
    }

    pub fn take_snapshot(&mut self, id: TransactionId) -> Option<Snapshot> {
        let index = self.active.snapshots.iter().position(|it| it.open.id() == id)?;
        Some(self.active.snapshots.swap_remove(index))
    }
}
