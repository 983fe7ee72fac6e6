//! Runs requests on other threads, so that they hold up no other database.
//!
//! A request that means to write takes its database's lock at once, so that it runs only once. Any
//! other is tried as a read over a snapshot, which holds up nobody.

use super::commit::Prepared;
use super::ground::Ground;
use super::ran::{Ran, rolled_back, sql_reply};
use super::{Home, after_snapshot};
use crate::callers::SlowCall;
use crate::leader::{Began, Call, Key, Latest, Ticket};
use crate::pages::{Fault, View};
use std::sync::Arc;
use std::time::Duration;
use tidewater_engine::{Budget, Client, Context, Done, Outcome, Transaction, Writes};
use tidewater_model::home::Refusal;
use tidewater_model::limits::STATEMENT_TIME;
use tidewater_model::sql::Output;
use tidewater_model::{Code, Position};
use tidewater_replication::Disk;

/// No result of this size fits the small budget.
const LARGE_BYTES: usize = 512 << 10;

impl Home<'_> {
    /// Runs a request that has its turn on another thread, over a snapshot of its database. A transaction
    /// comes with the time at which it began.
    pub(super) fn run_slowly(
        &mut self,
        mut call: Call,
        mut ground: Ground,
        writes: Writes,
        transaction: Option<(Transaction, Duration)>,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let (db, id) = (call.db(), call.id);
        let (setting, place) = (self.setting(db), self.next_place(db, false));
        let holds_lock = transaction.as_ref().is_some_and(|(it, _)| !it.is_read_only());
        let kind = self.kind_of_job(holds_lock);
        let age = match &transaction {
            Some((it, _)) if it.is_large() => Duration::ZERO,
            Some((_, began)) => self.env.since(*began),
            None => self.env.since(*call.began_slowly.get_or_insert(self.env.now.steady)),
        };
        let may_write = matches!(writes, Writes::Allowed | Writes::Beneath(_));
        let client = self.follow_client(&call, age, may_write);
        let work = move |disk: &dyn Disk| {
            let pins = call.pins_pages && writes == Writes::Locked;
            let mut pages = ground.reader(disk, pins);
            let request = call.sql().1;
            let context = setting.context(&mut pages, writes.clone(), Budget::Full);
            let context = Context { client: Some(&client), ..context };
            let outcome = match transaction {
                None if let Some(refusal) = &call.refusal => {
                    setting.engine.repeat_or_refuse(request, context, refusal)
                }
                None if call.has_left_snapshot => {
                    after_snapshot::run(&setting, request, &mut pages, writes, &client)
                }
                None => setting.engine.run(request, context),
                Some((transaction, _)) => (setting.engine.resume(transaction, request, context))
                    .map_or_else(Outcome::Refused, Outcome::Done),
            };
            let fault = pages.fault.take();
            drop(pages);
            (call, ground.fetched(), Ran::new(disk, outcome, fault, ground, place))
        };
        self.spawn_sql(kind, (db, id), work, |home, (call, fetched, ran)| {
            home.leader.cache.adopt(fetched);
            then(home, call, ran);
        });
    }

    /// Gives what ends a request on another thread once its caller has left, or it is too old.
    pub(super) fn follow_client(
        &mut self,
        call: &Call,
        age: Duration,
        may_write: bool,
    ) -> Arc<Client> {
        let name = self.find(call.db()).map_or("", |database| &database.identity.name);
        let client = Arc::new(Client::new(name, age).continuing(call.sql().1));
        let slow = SlowCall { client: client.clone(), group: self.replica.id, may_write };
        self.env.callers.follow(call.id, slow);
        client
    }

    /// Whether a try on the core's thread would most likely be thrown away. A wrong guess costs one
    /// hop, and is then forgotten.
    pub(super) fn should_start_slowly(&mut self, call: &Call) -> bool {
        self.is_turn_of(call)
            || self.lock(call.db()).expects_large_read(call) && self.may_start_slowly(call)
    }

    /// Tries a slow request as a read, which holds nobody up.
    pub(super) fn read_slowly(&mut self, call: Call) {
        let db = call.db();
        if !self.lock(db).has_room_for_slow_read(&call) {
            return self.enqueue_read(call);
        }
        if !self.may_start_slowly(&call) {
            return self.await_slow_turn(call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        metrics::counter!("tidewater_slow_requests_total").increment(1);
        self.lock(db).begin_slow_read(&call);
        let Latest { position, ticket: saw, .. } = *self.latest(db);
        let ground = Ground::Newest(view.clone());
        self.run_slowly(call, ground, Writes::Locked, None, move |home, call, ran| {
            let is_large = matches!(&ran, Ran::Done(Done { results, .. }, _)
                if matches!(&results[..], [Ok(Output::Execute(rows))] if rows.bytes() >= LARGE_BYTES));
            home.leader.locks.end_slow_read(&call, is_large);
            home.finish_slow_read(call, ran, (view, position), saw);
        });
    }

    fn finish_slow_read(
        &mut self,
        call: Call,
        ran: Ran,
        (view, position): (View, Position),
        saw: Ticket,
    ) {
        let db = call.db();
        match ran {
            Ran::Done(done @ Done { transaction: None, .. }, _) => {
                self.answer(&call, saw, sql_reply(done, position));
            }
            Ran::NotDone(Outcome::Refused(error)) => {
                self.answer(&call, saw, Err(Refusal::Failed(error)));
            }
            _ if !self.find(db).is_ok_and(|database| database.sealed_for.is_none()) => {
                self.dispatch(call);
            }
            // With the lock denied, only a read-only transaction can have been left open.
            Ran::Done(mut done, _) => {
                let open = done.transaction.take().expect("the first arm has taken the others");
                if self.is_winding_down() {
                    return self.park(call, "the home is changing its leader");
                }
                if !self.lock(db).has_room_for(&open) {
                    return self.shed(call.id);
                }
                let began = call.began_slowly.unwrap_or(call.arrived);
                let view = self.leader.cache.protect(view);
                self.keep_snapshot(db, (open, began), view, position);
                self.answer(&call, saw, sql_reply(done, position));
            }
            Ran::NotDone(Outcome::NeedsUpgrade(version)) if self.latest(db).version >= version => {
                self.dispatch(call);
            }
            Ran::NotDone(Outcome::NeedsUpgrade(version)) => {
                self.upgrade(db, Some(version), Some(call));
            }
            Ran::NotDone(Outcome::NeedsExamination) => self.examine(db, call),
            // A file that an upgrade has replaced looks damaged, so only a second try can tell.
            Ran::Faulted(fault) if !call.pins_pages || matches!(fault, Fault::Overtaken) => {
                self.read_slowly(Call { pins_pages: true, ..call });
            }
            Ran::Faulted(fault) => self.wait_for_repair(db, call, &fault),
            _ => self.write_slowly(call, 0),
        }
    }

    pub(super) fn write_slowly(&mut self, mut call: Call, weight: u64) {
        // If it has to queue, it keeps its place by going straight for the lock.
        call.writes_slowly = true;
        let db = call.db();
        if self.is_overloaded() {
            return self.shed(call.id);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        if self.lock(db).is_held() {
            return self.enqueue(db, call);
        }
        if !call.keeps_its_place && !self.may_start_slowly(&call) {
            return self.await_slow_turn(call);
        }
        let now = self.env.now.steady;
        let key = self.lock(db).take_for(&call, now);
        self.in_slow_turn(call, move |home, call| {
            let (writes, began) = (home.writes(db, weight), home.begin_work(db));
            home.run_slowly(call, Ground::Newest(view), writes, None, move |home, call, ran| {
                home.finish_locked(key, call, ran, began);
            });
        });
    }

    /// Ends a request that holds its database's lock.
    pub(super) fn finish_locked(&mut self, key: Key, call: Call, ran: Ran, began: Began) {
        let (db, request) = call.sql();
        let repeatable = request.session.transaction.is_none();
        if let Ran::Rewrote(done, rewrite, view) = ran {
            return self.commit_large(key, (call, done, began), rewrite, view);
        }
        if let Ran::Done(done, Some(prepared)) = ran {
            return self.in_turn(prepared.want(), Some(call.id), move |home, turn| match turn {
                Ok(_) => home.commit_locked(key, call, done, prepared, began),
                Err(error) => {
                    home.release(key);
                    home.fail(&call, error);
                }
            });
        }
        self.release(key);
        match ran {
            Ran::Done(done, _) => self.reply(&call, done, began, None),
            Ran::Rewrote(..) => unreachable!("it has been taken over"),
            Ran::NotDone(outcome) => self.follow_up(call, outcome),
            Ran::Faulted(fault) if repeatable => self.wait_for_repair(db, call, &fault),
            Ran::Faulted(fault) => {
                self.note_fault(db, &fault);
                self.fail(&call, rolled_back(&fault));
            }
        }
    }

    /// Another try could only end after its client has given up.
    fn has_waited_too_long(&self, call: &Call) -> bool {
        call.began_slowly.is_some_and(|it| self.env.since(it) > STATEMENT_TIME)
    }

    fn commit_locked(
        &mut self,
        key: Key,
        call: Call,
        done: Done,
        prepared: Prepared,
        began: Began,
    ) {
        let ((_, request), weight) = (call.sql(), prepared.weight());
        let repeatable = request.session.transaction.is_none();
        self.commit_prepared(prepared, began, Some(call.id), move |home, logged| {
            home.release(key);
            match logged {
                Ok(ticket) => home.reply(&call, done, began, Some(ticket)),
                // Run again, each statement gets the error that it now deserves.
                Err(error)
                    if repeatable
                        && error.code != Code::NotHome
                        && !home.has_waited_too_long(&call) =>
                {
                    home.write_slowly(call, weight)
                }
                Err(error) => home.fail(&call, error),
            }
        });
    }
}
