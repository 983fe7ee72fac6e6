//! Runs SQL requests.
//!
//! A request first runs on the core's own thread, with a small budget, and most end there. One that
//! exceeds it has had no effect, and goes to [`slow`](super::slow).

use super::cold::ColdRequests;
use super::commit;
use super::ran::{Ran, sql_reply};
use super::{Home, Waiter};
use crate::leader::{Began, Call, Latest, Quota, Ticket};
use crate::pages::{Fault, View};
use rand::Rng;
use std::borrow::Cow;
use std::cell::Cell;
use tidewater_engine::{
    App, Budget, Client, Context, Done, Engine, Outcome, Pages, Writes, epoch_of, means_to_write,
    only_reads,
};
use tidewater_model::home::Refusal;
use tidewater_model::planted::planted;
use tidewater_model::sql::{SqlRequest, late_batch};
use tidewater_model::{DbId, Error, Position, Timestamp};

/// Past these, the log or the checkpoints are not keeping up, and writes are shed.
const UNCOMMITTED_BYTES: u64 = 32 << 20;
const STAGED_ITEMS: usize = 1024;

/// What the engine needs beside pages, in a form that can go to another thread.
pub struct Setting {
    pub engine: Engine,
    db: DbId,
    app: Option<App>,
    now: Timestamp,
    seed: u128,
    pub next: Position,
    pub failed_upgrade: bool,
    cluster_version: tidewater_model::updates::ClusterVersion,
}

impl Setting {
    pub fn context<'a>(
        &'a self,
        pages: &'a mut dyn Pages,
        writes: Writes,
        budget: Budget,
    ) -> Context<'a> {
        let Self { db, now, seed, next, failed_upgrade, cluster_version, .. } = *self;
        Context {
            db,
            now,
            seed,
            next,
            failed_upgrade,
            cluster_version,
            writes,
            budget,
            ..Context::new(pages, self.app.as_ref())
        }
    }

    /// Runs a request within the small budget, and charges it to `quota`. A fault voids the outcome,
    /// and so does a miss that it leaves in the call.
    pub fn run_inline(
        &self,
        call: &mut Call,
        cold: &mut ColdRequests,
        view: &mut View,
        writes: Writes,
        quota: &mut Quota,
    ) -> (Outcome, Option<Fault>) {
        let (steps, mut pages) = (Cell::new(0), view.inline_reader());
        cold.equip(call, &mut pages);
        let context = self.context(&mut pages, writes, Budget::Inline);
        let outcome = self.engine.run(call.sql().1, Context { steps: Some(&steps), ..context });
        quota.spend(self.db, steps.get());
        cold.note_run(call, &mut pages);
        (outcome, pages.fault)
    }
}

/// Whether the database may have kept a reply to it. It keeps none to a read.
fn may_repeat(request: &SqlRequest) -> bool {
    request.idempotency_key.is_some()
        && request.session.transaction.is_none()
        && !only_reads(request)
}

impl Home<'_> {
    pub(super) fn setting(&mut self, db: DbId) -> Setting {
        Setting {
            engine: self.env.engine.clone(),
            db,
            app: self.app_of(db).map(Cow::into_owned),
            now: self.leader.log.trusted_time(self.env),
            cluster_version: self.replica.state.cluster_version,
            seed: self.env.random.random(),
            next: self.next_place(db, false).position,
            failed_upgrade: self.latest(db).failed_upgrade || self.is_being_filled(db),
        }
    }

    pub(super) fn run_sql(&mut self, mut call: Call) {
        call.refusal = None;
        let (db, request) = call.sql();
        if !self.is_turn_of(&call) && !self.leader.quota.has_room(db, self.env.now.steady) {
            return self.defer(call);
        }
        if self.env.callers.has_left(call.id) {
            request.session.transaction.inspect(|id| self.leader.locks.roll_back(*id));
            return self.refuse(call.id, Client::has_gone());
        }
        let database = match self.find(db) {
            Ok(database) => database,
            Err(refusal) => return self.answer(&call, Ticket::default(), Err(refusal)),
        };
        let (identity, sealed) = (&database.identity, database.sealed_for.is_some());
        if let Err(error) = identity.check_token(request.token_issued_at) {
            return self.refuse(call.id, error);
        }
        if let Err(error) = request.check_app(identity.app) {
            return self.refuse(call.id, error);
        }
        if request.batch().is_some() && !self.is_being_filled(db) {
            return self.refuse(call.id, late_batch());
        }
        let (app, epoch) = (identity.app, database.position.epoch);
        // It may repeat a commit, whose outcome no move, withdrawal or upgrade has changed since.
        if let Some(id) = request.session.transaction
            && (!sealed || epoch_of(id) <= epoch)
            && !self.lock(db).keeps(id)
        {
            return self.resume(call, id);
        }
        if sealed && !planted("skip-epoch-check") {
            return self.enqueue(db, call);
        }
        if let Some(app) = app
            && let Err(error) = self.admit_client((app, db), request.version)
        {
            return self.fail_unless_repeated(call, error);
        }
        if self.still_needs_preview(&mut call) {
            return self.await_preview(call);
        }
        let (db, request) = call.sql();
        if call.cold.is_none() {
            self.leader.locks.count_request(&self.replica.state, db);
        }
        if let Some(error) = self.awaited_upgrade(db, request.version) {
            if let Some(to) = self.step_towards(db, request) {
                return self.step(db, to, call);
            }
            self.leader.rewrites.ask_for(db, self.env.now.steady);
            return match self.is_upgrade_blocked(db) && !may_repeat(request) {
                true => self.preview_or_refuse(call, error),
                false => self.fail_unless_repeated(call, error),
            };
        }
        match request.session.transaction {
            Some(id) => self.resume(call, id),
            None if call.writes_slowly => self.write_slowly(call, 0),
            None => match self.should_retry_upgrade(db) {
                true => self.upgrade(db, None, Some(call)),
                false if self.should_start_slowly(&call) => self.read_slowly(call),
                false if self.is_known_to_be_slow(&call) => self.start_slowly(call),
                false => self.run_inline(call, 0),
            },
        }
    }

    /// Whether a request that holds the lock, or needs none, may add `weight` to the buffer.
    pub(super) fn writes(&self, db: DbId, weight: u64) -> Writes {
        self.admit(db, weight).map_or_else(Writes::Refused, |()| self.writes_beneath_upgrade(db))
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.env.raft.uncommitted_bytes(self.replica.id) > UNCOMMITTED_BYTES
            || self.leader.staging.count() > STAGED_ITEMS
            || self.env.are_checkpoints_behind()
                && !self.is_catalog()
                && self.env.applied_bytes.total()
                    > self.env.config.most_unwritten_bytes + (128 << 20)
    }

    pub(super) fn run_inline(&mut self, mut call: Call, weight: u64) {
        let db = call.db();
        if let Err(fault) = self.load_for_request(db) {
            return self.wait_for_repair(db, call, &fault);
        }
        let (locked, overloaded) = (self.lock(db).is_held(), self.is_overloaded());
        let writes = if locked || overloaded { Writes::Locked } else { self.writes(db, weight) };
        let setting = self.setting(db);
        let ran = self.run_here(&mut call, &setting, writes);
        // If it waited for its pages without the lock, the next in the queue would take that.
        if call.has_missed() && call.has_awaited_lock && !locked && !overloaded {
            return self.write_slowly(Call { cold: None, keeps_its_place: true, ..call }, weight);
        }
        if call.has_missed() {
            return self.run_cold(call);
        }
        self.note_try(&call, matches!(ran.0, Outcome::OverBudget));
        match ran {
            (_, Some(fault)) => self.wait_for_repair(db, call, &fault),
            (Outcome::Done(Done { transaction: Some(open), .. }), _)
                if locked && !open.is_read_only() =>
            {
                self.enqueue(db, call);
            }
            (Outcome::Done(done), _) if done.transaction.is_some() && self.is_winding_down() => {
                self.park(call, "the home is changing its leader")
            }
            (Outcome::Done(Done { transaction: Some(open), .. }), _)
                if !self.lock(db).has_room_for(&open) =>
            {
                self.shed(call.id)
            }
            (Outcome::Done(done), _) => self.finish_inline(call, done, weight),
            // A large repeat needs neither the lock nor room in the log.
            (Outcome::OverBudget, _) if (locked || overloaded) && may_repeat(call.sql().1) => {
                self.read_slowly(call)
            }
            (Outcome::OverBudget, _) => self.start_slowly(call),
            (Outcome::MustWait, _) if !locked => self.shed(call.id),
            (other, _) => self.follow_up(call, other),
        }
    }

    fn start_slowly(&mut self, call: Call) {
        match means_to_write(call.sql().1) {
            true => self.write_slowly(call, 0),
            false => self.read_slowly(call),
        }
    }

    fn run_here(
        &mut self,
        call: &mut Call,
        setting: &Setting,
        writes: Writes,
    ) -> (Outcome, Option<Fault>) {
        let (db, cold, quota) = (call.db(), &mut self.leader.cold, &mut self.leader.quota);
        let run = |view: &mut View| setting.run_inline(call, cold, view, writes, quota);
        self.leader.cache.with(db, run).expect("it has just been loaded")
    }

    pub(super) fn follow_up(&mut self, call: Call, outcome: Outcome) {
        let db = call.db();
        match outcome {
            Outcome::MustWait => self.enqueue(db, call),
            Outcome::NeedsUpgrade(version) => {
                if self.leader.rewrites.has(db) {
                    self.leader.rewrites.ask_for(db, self.env.now.steady);
                }
                self.upgrade(db, Some(version), Some(call));
            }
            Outcome::NeedsExamination => self.examine(db, call),
            Outcome::Refused(error) => self.fail(&call, error),
            Outcome::Done(_) | Outcome::OverBudget => unreachable!("the caller deals with these"),
        }
    }

    /// Refuses a request for a reason that may rest on what it saw.
    pub(super) fn fail(&mut self, call: &Call, error: Error) {
        self.ask_for_upgrade_if_held_back(call.db(), &error);
        let saw = self.latest(call.db()).ticket;
        self.answer(call, saw, Err(Refusal::Failed(error)));
    }

    /// As [`Home::fail`], but the repeat of a request that has run gets its first reply. A refusal
    /// would tell its client that the write was not applied.
    fn fail_unless_repeated(&mut self, mut call: Call, error: Error) {
        if !may_repeat(call.sql().1) {
            return self.fail(&call, error);
        }
        call.refusal = Some(Box::new(error));
        self.read_slowly(call);
    }

    pub(super) fn wait_for_repair(&mut self, db: DbId, call: Call, fault: &Fault) {
        self.note_fault(db, fault);
        self.park(call, &format!("the database can't be read just now, as {fault}"));
    }

    fn finish_inline(&mut self, call: Call, mut done: Done, admitted: u64) {
        let db = call.db();
        let began = self.begin_work(db);
        let Some(commit) = done.commit.take() else { return self.reply(&call, done, began, None) };
        let weight = commit::weight(&commit);
        if weight > admitted && self.admit(db, weight).is_err() {
            return self.run_inline(call, weight);
        }
        let place = self.next_place(db, false);
        if self.is_small(&commit) && self.has_turn(db, &commit, weight) {
            if let Err(error) = self.env.callers.check_lease(call.id, self.env.now.steady) {
                return self.refuse(call.id, error);
            }
            return match self.commit_now(place, &commit) {
                Ok(ticket) => self.reply(&call, done, began, Some(ticket)),
                Err(fault) => self.wait_for_repair(db, call, &fault),
            };
        }
        match self.view(db).and_then(|view| place.prepare(&*self.env.disk, view, &commit)) {
            Ok(prepared) => {
                let key = self.lock(db).take_for(&call, began.at);
                self.finish_locked(key, call, Ran::Done(done, Some(prepared)), began);
            }
            Err(fault) => self.wait_for_repair(db, call, &fault),
        }
    }

    pub(super) fn reply(
        &mut self,
        call: &Call,
        mut done: Done,
        began: Began,
        wrote: Option<Ticket>,
    ) {
        let db = call.db();
        let Latest { position, ticket: saw, .. } = *self.latest(db);
        if let Some(transaction) = done.transaction.take() {
            self.keep_open(db, transaction, began.at);
        }
        let reply = sql_reply(done, position);
        match wrote {
            Some(ticket) => self.after(ticket, Waiter::Write(call.id, reply)),
            None => self.answer(call, saw, reply),
        }
    }
}
