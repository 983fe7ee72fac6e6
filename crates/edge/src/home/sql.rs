//! Runs SQL requests.
//!
//! A request first runs on the core's own thread, with a small budget. One that exceeds it has had
//! no effect, and runs again on another thread: over a snapshot if it only reads, and else under its
//! database's lock. Requests that continue a transaction can't run twice, so they go there at once.

use super::commit::{self, Place, Prepared};
use super::locks::{Began, Lock};
use super::{Call, Home, Ticket, Waiter};
use crate::pages::{Fault, View};
use rand::Rng;
use tidewater_engine::{App, Budget, Context, Done, Engine, Outcome, Pages, Transaction, Writes};
use tidewater_model::home::{GroupCall, GroupReply, Refusal};
use tidewater_model::planted::planted;
use tidewater_model::sql::{SqlReply, SqlRequest, TransactionId};
use tidewater_model::{Code, DbId, Error, Position, Timestamp};
use tidewater_replication::Disk;

/// How many requests a node runs on other threads at once, and how many reads of one database.
const SLOW_REQUESTS: usize = 256;
const SLOW_READS: u32 = 4;
/// Each pins a connection.
const OPEN_TRANSACTIONS: usize = 2048;
/// Past these, the log or the checkpoints are not keeping up, and writes are shed.
const UNCOMMITTED_BYTES: u64 = 32 << 20;
const CHECKPOINTS_BEHIND: u64 = 3;

/// What the engine needs beside pages, in a form that can go to another thread.
pub struct Setting {
    pub engine: Engine,
    db: DbId,
    app: Option<App>,
    now: Timestamp,
    seed: u128,
    failed_upgrade: bool,
}

impl Setting {
    pub fn context<'a>(
        &'a self,
        pages: &'a mut dyn Pages,
        writes: Writes,
        budget: Budget,
    ) -> Context<'a> {
        let Self { db, now, seed, failed_upgrade, .. } = *self;
        Context {
            db,
            now,
            seed,
            failed_upgrade,
            writes,
            budget,
            ..Context::new(pages, self.app.as_ref())
        }
    }
}

fn parts(call: &Call) -> (DbId, &SqlRequest) {
    match &call.what {
        GroupCall::Sql { db, request, .. } => (*db, request),
        _ => unreachable!("only SQL calls come here"),
    }
}

/// How a request on another thread ended.
enum Ran {
    Done(Done, Option<Prepared>),
    NotDone(Outcome),
    Faulted(Fault),
}

impl Ran {
    fn new(
        disk: &dyn Disk,
        outcome: Outcome,
        fault: Option<Fault>,
        view: View,
        place: Place,
    ) -> Self {
        match (outcome, fault) {
            (_, Some(fault)) => Self::Faulted(fault),
            (Outcome::Done(mut done), None) => {
                match done.commit.take().map(|c| place.prepare(disk, view, &c)).transpose() {
                    Ok(prepared) => Self::Done(done, prepared),
                    Err(fault) => Self::Faulted(fault),
                }
            }
            (other, None) => Self::NotDone(other),
        }
    }
}

impl Home<'_> {
    pub(super) fn setting(&mut self, db: DbId) -> Setting {
        Setting {
            engine: self.env.engine.clone(),
            db,
            app: self.app_of(db).cloned(),
            now: self.env.now.wall,
            seed: self.env.random.random(),
            failed_upgrade: self.active(db).failed_upgrade,
        }
    }

    pub(super) fn run_sql(&mut self, call: Call) {
        let (db, request) = parts(&call);
        let database = match self.find(db) {
            Ok(database) => database,
            Err(refusal) => return self.answer(&call, Ticket::default(), Err(refusal)),
        };
        let (identity, sealed) = (&database.identity, database.sealed_for.is_some());
        if request.token_issued_at.is_some_and(|issued| issued < identity.tokens_revoked_before) {
            let error = Code::Unauthorized.error("this token has been revoked: get a new one");
            return self.refuse(call.id, error);
        }
        if sealed && !planted("skip-epoch-check") {
            return self.enqueue(db, call);
        }
        if let Some(app) = identity.app {
            let version = request.version.unwrap_or_else(|| self.leader.apps[&app].newest());
            self.leader.usage.note(app, version, self.env.now.wall);
        }
        self.active(db).requests += 1;
        match request.session.transaction {
            Some(id) => self.resume(call, id),
            None if call.writes_slowly => self.write_slowly(call, 0),
            None => match self.should_retry_upgrade(db) {
                true => self.upgrade(db, None, Some(call)),
                false => self.run_inline(call, 0),
            },
        }
    }

    /// Whether a request that holds the lock, or needs none, may add `weight` to the buffer.
    fn writes(&self, db: DbId, weight: u64) -> Writes {
        self.admit(db, weight).map_or_else(Writes::Refused, |()| Writes::Allowed)
    }

    fn is_overloaded(&self) -> bool {
        self.env.raft.uncommitted_bytes(self.replica.id) > UNCOMMITTED_BYTES
            || self.env.applied_bytes
                > CHECKPOINTS_BEHIND * self.env.config.checkpoint_bytes.max(64 << 20)
                && self.env.room.left_on_disk() > 0
    }

    fn shed(&mut self, call: &Call) {
        metrics::counter!("tidewater_shed_requests_total").increment(1);
        self.refuse(call.id, Code::Unavailable.error("the home is overloaded: try again later"));
    }

    fn run_inline(&mut self, call: Call, weight: u64) {
        let (db, request) = parts(&call);
        if let Err(fault) = self.load(db) {
            return self.wait_for_repair(db, call, &fault);
        }
        let (locked, overloaded) = (self.active(db).lock.is_some(), self.is_overloaded());
        let writes = if locked || overloaded { Writes::Locked } else { self.writes(db, weight) };
        let (setting, disk) = (self.setting(db), &*self.env.disk);
        let run = |view: &mut View| {
            let mut pages = view.inline_reader(disk);
            let context = setting.context(&mut pages, writes, Budget::Inline);
            (setting.engine.run(request, context), pages.fault)
        };
        match self.leader.cache.with(db, run).expect("it has just been loaded") {
            (_, Some(fault)) => self.wait_for_repair(db, call, &fault),
            (Outcome::Done(done), _) if locked && done.transaction.is_some() => {
                self.enqueue(db, call)
            }
            (Outcome::Done(done), _) => self.finish_inline(call, done, weight),
            (Outcome::OverBudget, _) => self.read_slowly(call),
            (Outcome::MustWait, _) if !locked => self.shed(&call),
            (other, _) => self.follow_up(call, other),
        }
    }

    fn follow_up(&mut self, call: Call, outcome: Outcome) {
        let (db, _) = parts(&call);
        match outcome {
            Outcome::MustWait => self.enqueue(db, call),
            Outcome::NeedsUpgrade(version) => self.upgrade(db, Some(version), Some(call)),
            Outcome::Refused(error) => self.fail(&call, error),
            Outcome::Done(_) | Outcome::OverBudget => unreachable!("the caller deals with these"),
        }
    }

    /// Refuses a request for a reason that may rest on what it saw.
    fn fail(&mut self, call: &Call, error: Error) {
        let saw = self.active(parts(call).0).ticket;
        self.answer(call, saw, Err(Refusal::Failed(error)));
    }

    pub(super) fn wait_for_repair(&mut self, db: DbId, call: Call, fault: &Fault) {
        self.note_fault(db, fault);
        self.park(call, &format!("the database can't be read just now, as {fault}"));
    }

    fn finish_inline(&mut self, call: Call, mut done: Done, admitted: u64) {
        let (db, _) = parts(&call);
        if done.transaction.is_some() && self.leader.locks.open_transactions() >= OPEN_TRANSACTIONS
        {
            return self.shed(&call);
        }
        let began = self.begin_work(db);
        let Some(commit) = done.commit.take() else { return self.reply(&call, done, began, None) };
        let weight = commit::weight(&commit);
        if weight > admitted && self.admit(db, weight).is_err() {
            return self.run_inline(call, weight);
        }
        let place = self.next_place(db, false);
        if self.is_small(&commit) {
            return match self.commit_now(place, &commit) {
                Ok(ticket) => self.reply(&call, done, began, Some(ticket)),
                Err(fault) => self.wait_for_repair(db, call, &fault),
            };
        }
        match self.view(db).and_then(|view| place.prepare(&*self.env.disk, view, &commit)) {
            Ok(prepared) => {
                self.active(db).lock = Some(Lock::Working);
                self.finish_locked(call, Ran::Done(done, Some(prepared)), began);
            }
            Err(fault) => self.wait_for_repair(db, call, &fault),
        }
    }

    fn reply(&mut self, call: &Call, done: Done, began: Began, wrote: Option<Ticket>) {
        let (db, _) = parts(call);
        let active = self.active(db);
        let (position, saw) = (active.position, active.ticket);
        let Done { results, session, transaction, .. } = done;
        if let Some(transaction) = transaction {
            self.keep_open(db, transaction, began);
        }
        let reply = Ok(GroupReply::Sql(SqlReply { results, session, position }));
        match wrote {
            Some(ticket) => self.after(ticket, Waiter::Write(call.id, reply)),
            None => self.answer(call, saw, reply),
        }
    }

    /// Runs a request on another thread, over a snapshot of its database.
    fn run_slowly(
        &mut self,
        call: Call,
        mut view: View,
        writes: Writes,
        transaction: Option<Transaction>,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let (db, id) = (parts(&call).0, call.id);
        let (setting, place) = (self.setting(db), self.next_place(db, false));
        let work = move |disk: &dyn Disk| {
            let (request, mut pages) = (parts(&call).1, view.reader(disk));
            let context = setting.context(&mut pages, writes, Budget::Full);
            let outcome = match transaction {
                None => setting.engine.run(request, context),
                Some(transaction) => (setting.engine.resume(transaction, request, context))
                    .map_or_else(Outcome::Refused, Outcome::Done),
            };
            let fault = pages.fault.take();
            drop(pages);
            (call, Ran::new(disk, outcome, fault, view, place))
        };
        self.spawn(Some(id), work, |home, (call, ran)| then(home, call, ran));
    }

    /// Tries a slow request as a read, which holds nobody up.
    fn read_slowly(&mut self, call: Call) {
        let (db, _) = parts(&call);
        if self.active(db).slow_reads >= SLOW_READS {
            return self.enqueue(db, call);
        }
        if self.env.slow_requests >= SLOW_REQUESTS {
            return self.shed(&call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        metrics::counter!("tidewater_slow_requests_total").increment(1);
        let active = self.active(db);
        active.slow_reads += 1;
        let (position, saw) = (active.position, active.ticket);
        self.run_slowly(call, view, Writes::Locked, None, move |home, call, ran| {
            home.end_slow_read(db);
            home.finish_slow_read(call, ran, position, saw);
        });
    }

    fn finish_slow_read(&mut self, call: Call, ran: Ran, position: Position, saw: Ticket) {
        let (db, _) = parts(&call);
        match ran {
            Ran::Done(Done { results, session, transaction: None, .. }, _) => {
                let reply = GroupReply::Sql(SqlReply { results, session, position });
                self.answer(&call, saw, Ok(reply));
            }
            Ran::NotDone(Outcome::Refused(error)) => {
                self.answer(&call, saw, Err(Refusal::Failed(error)));
            }
            _ if !self.find(db).is_ok_and(|database| database.sealed_for.is_none()) => {
                self.dispatch(call);
            }
            Ran::NotDone(Outcome::NeedsUpgrade(version)) => {
                self.upgrade(db, Some(version), Some(call));
            }
            // It writes, or it needs its pages to hold still.
            _ => self.write_slowly(call, 0),
        }
    }

    fn write_slowly(&mut self, mut call: Call, weight: u64) {
        // If it has to queue, it keeps its turn by going straight for the lock.
        call.writes_slowly = true;
        let (db, _) = parts(&call);
        if self.is_overloaded() {
            return self.shed(&call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        if !self.try_lock(db) {
            return self.enqueue(db, call);
        }
        let (writes, began) = (self.writes(db, weight), self.begin_work(db));
        self.run_slowly(call, view, writes, None, move |home, call, ran| {
            home.finish_locked(call, ran, began);
        });
    }

    fn resume(&mut self, call: Call, id: TransactionId) {
        let (db, _) = parts(&call);
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        let lock = &mut self.active(db).lock;
        let is_it = |lock: &mut Lock| matches!(lock, Lock::Transaction(open) if open.transaction.id() == id);
        let Some(Lock::Transaction(open)) = lock.take_if(is_it) else {
            // The engine refuses it, unless it repeats a commit that had an idempotency key.
            return self.run_inline(call, 0);
        };
        *lock = Some(Lock::Working);
        // The engine holds its earlier statements to whatever has been published since.
        let (writes, began) =
            (self.writes(db, 0), Began { at: open.began.at, ..self.begin_work(db) });
        self.run_slowly(call, view, writes, Some(open.transaction), move |home, call, ran| {
            home.finish_locked(call, ran, began);
        });
    }

    /// Ends a request that holds its database's lock.
    fn finish_locked(&mut self, call: Call, ran: Ran, began: Began) {
        let (db, request) = parts(&call);
        let repeatable = request.session.transaction.is_none();
        if let Ran::Done(done, Some(prepared)) = ran {
            let weight = prepared.weight();
            return self.commit_prepared(prepared, began, Some(call.id), move |home, logged| {
                home.unlock(db);
                match logged {
                    Ok(ticket) => home.reply(&call, done, began, Some(ticket)),
                    // Run again, each statement gets the error that it now deserves.
                    Err(_) if repeatable => home.write_slowly(call, weight),
                    Err(error) => home.fail(&call, error),
                }
            });
        }
        self.unlock(db);
        match ran {
            Ran::Done(done, _) => self.reply(&call, done, began, None),
            Ran::NotDone(outcome) => self.follow_up(call, outcome),
            Ran::Faulted(fault) if repeatable => self.wait_for_repair(db, call, &fault),
            Ran::Faulted(fault) => {
                self.note_fault(db, &fault);
                let message = format!("the transaction was rolled back, as {fault}: run it again");
                self.fail(&call, Code::Conflict.error(message));
            }
        }
    }
}
