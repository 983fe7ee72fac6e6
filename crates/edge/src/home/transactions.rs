//! Transactions that stay open between a client's requests.
//!
//! One that may write holds its database's lock. One that is declared read-only holds a snapshot
//! instead, so it neither waits for writers nor holds them up. Both kinds end with the leader's term.
//!
//! A short transaction's requests run on the core's thread. If one exceeds the budget there, the
//! transaction is made again from its trail on another thread, and stays off the core from then on.

use super::Home;
use super::ran::{Ran, rolled_back};
use crate::env::JobKind;
use crate::leader::{Began, Call, Open, Snapshot, Ticket};
use crate::pages::{Fault, View};
use std::cell::Cell;
use std::time::Duration;
use tidewater_engine::{Budget, Context, Done, Outcome, Trail, Transaction, Writes};
use tidewater_model::DbId;
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::sql::{Command, SqlReply, TransactionId};
use tidewater_replication::Disk;

impl Home<'_> {
    /// While a handover waits for the open transactions, new ones wait for the next leader.
    pub(super) fn is_winding_down(&self) -> bool {
        self.env.raft.is_winding_down(self.replica.id)
    }

    /// Slow requests would merely run again at the next leader, so only a stop waits for them.
    pub(super) fn report_unfinished(&mut self) {
        let has_unfinished = self.leader.locks.has_unfinished()
            || self.leader.staging.waiting_calls().next().is_some()
            || self.env.slow_requests > 0 && self.env.raft.has_abdicated();
        self.env.raft.set_unfinished(self.replica.id, has_unfinished);
    }

    /// Keeps a transaction that has just run on the database's newest state.
    pub(super) fn keep_open(&mut self, db: DbId, mut transaction: Transaction, began: Duration) {
        transaction.count_memory(self.replica.name_of(db));
        let is_read_only = transaction.is_read_only();
        let open = Open::new(self.env, transaction, began);
        if !is_read_only {
            self.lock(db).keep_writer(open);
        } else if let Ok(view) = self.view(db) {
            let position = self.latest(db).position;
            self.lock(db).keep_snapshot(Snapshot { open, view, position });
        }
    }

    pub(super) fn resume(&mut self, call: Call, id: TransactionId) {
        let (db, request) = call.sql();
        if let Some(snapshot) = self.lock(db).take_snapshot(id) {
            // Statements may follow the transaction's end, and they must see the newest state.
            let may_go_on = !matches!(request.commands[..], [] | [Command::Execute(_)]);
            let is_newest = snapshot.position == self.latest(db).position;
            return match may_go_on && is_newest && !self.lock(db).is_held() {
                true => self.resume_locked(call, snapshot.open, snapshot.view),
                false => self.resume_snapshot(call, snapshot),
            };
        }
        // This may repeat a commit that is still under way, and must not be told that it failed.
        if self.lock(db).is_held_for_work() {
            return self.enqueue(db, call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        match self.lock(db).take_writer(|open| open.id() == id) {
            Some(open) => self.resume_locked(call, *open, view),
            // The engine says why it ended, unless it repeats a commit that had an idempotency key.
            None => self.run_inline(call, 0),
        }
    }

    fn resume_locked(&mut self, call: Call, open: Open, view: View) {
        let db = call.db();
        self.lock(db).take();
        // The engine holds its earlier statements to whatever has been published since.
        let (writes, began) =
            (self.writes(db, 0), Began { at: open.began(), ..self.begin_work(db) });
        self.carry_on(call, view, writes, open, move |home, call, ran| {
            home.finish_locked(call, ran, began);
        });
    }

    fn resume_snapshot(&mut self, call: Call, Snapshot { open, view, position }: Snapshot) {
        let (db, began) = (call.db(), open.began());
        let finish = {
            let view = view.clone();
            move |home: &mut Home<'_>, call: Call, ran| {
                let reply = match ran {
                    Ran::Done(Done { results, session, transaction, .. }, None) => {
                        let open = transaction.map(|it| Open::new(home.env, it, began));
                        home.keep_snapshot(db, open.map(|open| Snapshot { open, view, position }));
                        Ok(GroupReply::Sql(SqlReply { results, session, position }))
                    }
                    Ran::NotDone(Outcome::Refused(error)) => Err(Refusal::Failed(error)),
                    Ran::Faulted(fault) => Err(Refusal::Failed(rolled_back(&fault))),
                    _ => Err(Refusal::Failed(rolled_back(&Fault::Overtaken))),
                };
                // The reply to its first request has already waited for all that it reads.
                home.answer(&call, Ticket::default(), reply);
            }
        };
        self.carry_on(call, view, Writes::Locked, open, finish);
    }

    fn carry_on(
        &mut self,
        call: Call,
        mut view: View,
        writes: Writes,
        open: Open,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let (began, mut transaction) = (open.began(), open.resume());
        self.make_large_if_asked(&call, &mut transaction);
        let Some(trail) = transaction.take_trail() else {
            return self.run_slowly(call, view, writes, Some((transaction, began)), then);
        };
        let (db, request) = call.sql();
        let (setting, place) = (self.setting(db), self.next_place(db, false));
        let mut pages = view.inline_reader(&*self.env.disk);
        let context = setting.context(&mut pages, writes.clone(), Budget::Inline);
        let steps = Cell::new(0);
        let context = Context { steps: Some(&steps), ..context };
        let attempt = setting.engine.resume_inline(transaction, trail, request, context);
        self.leader.quota.spend(db, steps.get());
        let fault = pages.fault.take();
        drop(pages);
        match attempt {
            Ok(done) => {
                let outcome = done.map_or_else(Outcome::Refused, Outcome::Done);
                let ran = Ran::new(&*self.env.disk, outcome, fault, view, place);
                then(self, call, ran);
            }
            Err(trail) => self.retrace(call, view, writes, trail, began, then),
        }
    }

    fn retrace(
        &mut self,
        call: Call,
        mut view: View,
        writes: Writes,
        trail: Trail,
        began: Duration,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        metrics::counter!("tidewater_slow_requests_total").increment(1);
        let engine = self.env.engine.clone();
        let work = move |disk: &dyn Disk| {
            let mut pages = view.reader(disk);
            let (made, fault) = (engine.retrace(trail, &mut pages), pages.fault.take());
            drop(pages);
            (made, fault, view)
        };
        self.spawn_in(JobKind::Any, Some(call.id), work, move |home, made| match made {
            (_, Some(fault), _) => then(home, call, Ran::Faulted(fault)),
            (Err(error), ..) => then(home, call, Ran::NotDone(Outcome::Refused(error))),
            // The database of a snapshot may have gone meanwhile.
            _ if home.find(call.db()).is_err() => home.dispatch(call),
            (Ok(open), _, view) => home.run_slowly(call, view, writes, Some((open, began)), then),
        });
    }

    fn keep_snapshot(&mut self, db: DbId, snapshot: Option<Snapshot>) {
        let epoch = self.find(db).ok().map(|database| database.position.epoch);
        if let Some(snapshot) = snapshot.filter(|it| Some(it.position.epoch) == epoch) {
            self.lock(db).keep_snapshot(snapshot);
        }
    }
}
