//! A group's leader, for one term: everything that it does beyond applying the log.
//!
//! The leader runs each request once, on top of whatever it has already proposed. No reply leaves
//! until all that the request saw is committed and a majority has confirmed the leader since the
//! request arrived. When the term ends, the whole [`Leader`] is dropped.

mod beside;
mod catch_up;
mod commit;
mod filling;
mod locks;
mod log;
mod manage;
mod mend;
mod orphans;
mod rewrites;
mod rifts;
mod shipping;
mod slow;
mod sql;
mod staging;
mod status;
mod transactions;
mod trial;
mod turns;
mod upgrades;

pub use beside::Loan;
pub use locks::Lock;
pub use log::{Ticket, Waiter};
pub use orphans::Orphans;

use crate::entry::Item;
use crate::env::{CallId, Env, Lane};
use crate::moves::Moves;
use crate::pages::{Cache, Fault, Reach, View};
use crate::repair::Repairs;
use crate::replica::Replica;
use crate::state::{Database, Fate};
use crate::versions::Apps;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::{Code, DbId, Error, GroupId, Term};
use tidewater_replication::{Disk, LogId};

/// How many calls may wait for something other than a database's lock.
const PARKED_CALLS: usize = 4096;
/// How long a call may wait for a lock, a move or a repair before it is refused.
const PATIENCE: Duration = Duration::from_secs(10);
/// A longer replay goes to another thread. A new leader has one for each busy database at once.
const INLINE_CHANGES: usize = 128;

pub struct Call {
    pub id: CallId,
    pub arrived: Duration,
    /// Whether a majority is already known to have followed this leader since the call arrived.
    pub vouched: bool,
    /// Whether it has turned out to be a write that needs more than the core's budget.
    pub writes_slowly: bool,
    /// How it ended when it ran beside the core.
    pub rehearsal: Option<Box<beside::Rehearsal>>,
    pub what: GroupCall,
}

pub struct Leader {
    pub term: Term,
    pub log: log::Log,
    pub staging: staging::Staging,
    pub cache: Cache,
    pub moves: Moves,
    /// Includes versions that are only proposed, so that what is logged after one obeys it.
    pub apps: Apps,
    /// The proposal that last changed `apps`.
    apps_ticket: Ticket,
    locks: locks::Locks,
    turn: turns::Turn,
    shipper: shipping::Shipper,
    watch: rifts::Watch,
    pub sweep: upgrades::Sweep,
    rewrites: rewrites::Rewrites,
    usage: status::Usage,
    /// Calls to try again at the next upkeep.
    parked: Vec<Call>,
    /// Databases whose changes are being replayed on another thread.
    loading: BTreeSet<DbId>,
}

impl Leader {
    pub fn new(term: Term, replica: &Replica, env: &Env) -> Self {
        Self {
            term,
            log: log::Log::new(replica.state.time),
            staging: staging::Staging::default(),
            cache: Cache::default(),
            moves: Moves::default(),
            apps: replica.state.versions.apps.clone(),
            apps_ticket: Ticket::default(),
            locks: locks::Locks::new(env.now.steady),
            turn: turns::Turn::default(),
            shipper: shipping::Shipper::default(),
            watch: rifts::Watch::default(),
            sweep: upgrades::Sweep::default(),
            rewrites: rewrites::Rewrites::default(),
            usage: status::Usage::default(),
            parked: Vec::new(),
            loading: BTreeSet::new(),
        }
    }

    /// Touches a database's state and its table of pages, and gives its view if that is loaded.
    pub fn warm(&self, db: DbId) -> Option<&View> {
        std::hint::black_box(self.locks.active.get(&db).map(|it| (it.ticket, it.lock.is_some())));
        self.cache.get(db).inspect(|view| view.warm_table())
    }

    /// Whether it has put off work that should go on in a few milliseconds.
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.moves.is_throttled() || self.staging.is_throttled(now) || self.turn.has_put_off()
    }

    pub fn has_more_to_propose(&self) -> bool {
        self.log.has_more_to_propose() || self.locks.has_freed()
    }

    /// Sends every waiting caller elsewhere, but for those whose writes may still commit.
    pub fn end(self, env: &mut Env, group: GroupId, orphans: &mut Orphans) {
        let mut calls = self.log.end(orphans, env.now.steady);
        calls.extend(self.parked.iter().map(|call| call.id));
        calls.extend(self.staging.waiting_calls());
        calls.extend(self.locks.waiting_calls());
        calls.extend(self.turn.waiting_calls());
        calls.extend(self.moves.waiting_calls());
        let refusal = env.not_leader(group);
        calls.into_iter().for_each(|call| env.reply(call, Err(refusal.clone())));
        let heavy = (self.cache, self.rewrites);
        env.spawn(Lane::Any, move |_| drop(heavy), |_, ()| {});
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
        self.begin_watch();
        if self.replica.state.region.is_none() {
            self.log(&Item::Region(region));
        }
        if !self.is_at_rest() {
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
        let Some(call) = self.screen(call) else { return };
        match call.what {
            GroupCall::Sql { .. } => self.run_sql(call),
            _ => self.manage(call),
        }
    }

    /// False while the group is being handed over: what has begun may finish, and nothing begins.
    pub fn is_serving(&self) -> bool {
        self.env.raft.serving(self.replica.id) == Some(self.leader.term)
    }

    /// Carries on with whatever waited for the entry that was just applied.
    pub fn applied(&mut self, id: LogId) {
        for db in std::mem::take(&mut self.replica.departed) {
            self.leader.cache.remove(db);
            self.forget_activity(db);
            self.end_move_of_departed(db);
        }
        for waiter in self.leader.log.committed(id) {
            self.wake(waiter);
        }
    }

    /// Ends a burst of input: starts what can start, and proposes it all as one entry.
    pub fn propose(&mut self) {
        self.follow_clock();
        self.serve_put_off();
        self.serve_freed();
        self.send_parcels();
        self.log_chunks();
        self.flush();
        self.report_unfinished();
    }

    pub fn upkeep(&mut self) {
        self.retry_parked();
        self.tend_locks();
        self.tend_stop();
        if self.is_serving() && self.stopped().is_none() {
            self.tend_moves();
            self.ship_if_due();
            self.sweep();
            self.tend_rewrites();
            self.close_time_if_due();
        }
    }

    /// Tries a call again shortly. Once it has waited too long it is refused, for this reason.
    fn park(&mut self, call: Call, reason: &str) {
        if self.env.since(call.arrived) < PATIENCE && self.leader.parked.len() < PARKED_CALLS {
            return self.leader.parked.push(call);
        }
        self.refuse(call.id, Code::Unavailable.error(format!("{reason}: try again")));
    }

    pub fn retry_parked(&mut self) {
        for call in std::mem::take(&mut self.leader.parked) {
            self.dispatch(call);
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
            _ => Refusal::Failed(Code::NotFound.error("the database does not exist")),
        })
    }

    /// Makes sure that the cache has a view of a database that is here, or soon will.
    fn load(&mut self, db: DbId) -> Result<(), Fault> {
        if self.leader.cache.contains(db) {
            return Ok(());
        }
        if self.leader.loading.contains(&db) {
            return Err(Fault::Loading);
        }
        let (stored, pages) = (self.replica.state.databases[&db].stored, &self.replica.pages);
        let (backlog, packs) = (pages.backlog(db, &stored), pages.packs.clone());
        if backlog.changes.len() <= INLINE_CHANGES
            && backlog.bytes() <= self.env.config.parcel_bytes
        {
            match View::load(Reach::Cached(&*self.env.disk), packs.clone(), &backlog) {
                Err(Fault::Loading) => {}
                view => return view.map(|view| self.leader.cache.put(view)),
            }
        }
        self.leader.loading.insert(db);
        let load = move |disk: &dyn Disk| View::load(Reach::Disk(disk), packs, &backlog);
        self.spawn(None, load, move |home, view| {
            home.leader.loading.remove(&db);
            match view {
                // Work that had a view of its own may have committed meanwhile.
                _ if home.leader.cache.contains(db) => {}
                _ if home.replica.state.stored(db) != Some(&stored) => {}
                Ok(view) => home.leader.cache.put(view),
                Err(fault) => return home.note_fault(db, &fault),
            }
            let is_for_another =
                |call: &Call| matches!(call.what, GroupCall::Sql { db: other, .. } if other != db);
            let ready: Vec<_> =
                home.leader.parked.extract_if(.., |it| !is_for_another(it)).collect();
            ready.into_iter().for_each(|call| home.dispatch(call));
        });
        Err(Fault::Loading)
    }

    /// A snapshot of a database that is here.
    pub fn view(&mut self, db: DbId) -> Result<View, Fault> {
        self.load(db)?;
        Ok(self.leader.cache.with(db, |view| view.clone()).expect("it has just been loaded"))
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
        self.spawn_in(Lane::Any, call, work, then);
    }

    fn spawn_in<T: Send + 'static>(
        &mut self,
        lane: Lane,
        call: Option<CallId>,
        work: impl FnOnce(&dyn Disk) -> T + Send + 'static,
        then: impl FnOnce(&mut Home<'_>, T) + Send + 'static,
    ) {
        let (key, term) = (self.replica.key(), self.leader.term);
        self.env.slow_requests += usize::from(call.is_some());
        self.env.spawn(lane, work, move |core, result| {
            core.env.slow_requests -= usize::from(call.is_some());
            let home = core.group_by_key(key).and_then(|(group, env)| group.home(env));
            match (home.filter(|home| home.leader.term == term), call) {
                (Some(mut home), _) => then(&mut home, result),
                (None, Some(call)) => core.env.reply(call, Err(core.env.not_leader(key.id))),
                (None, None) => {}
            }
        });
    }
}
