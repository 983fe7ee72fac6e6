//! Transactions that stay open between a client's requests.
//!
//! One that may write holds its database's lock. One that is declared read-only holds a snapshot
//! instead, so it neither waits for writers nor holds them up. Both kinds end with the leader's term.
//!
//! A short transaction's requests run on the core's thread. If one exceeds the budget there, the
//! transaction is made again from its trail on another thread, and stays off the core from then on.

use super::locks::{Began, Lock};
use super::slow::Ran;
use super::sql::parts;
use super::{Call, Home, Ticket};
use crate::env::{Env, Lane};
use crate::pages::{Fault, View};
use std::cell::Cell;
use std::time::Duration;
use tidewater_engine::{Budget, Context, Done, Outcome, Trail, Transaction, Writes};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::limits::{TRANSACTION_IDLE_TIME, TRANSACTION_TIME};
use tidewater_model::sql::{Command, SqlReply, TransactionId};
use tidewater_model::{Code, DbId, Error, Position};
use tidewater_replication::Disk;

/// Each pins a connection. The first bound counts a group's databases that have any.
const DATABASES_WITH_TRANSACTIONS: usize = 2048;
const SNAPSHOTS_OF_ONE: usize = 64;

pub struct Open {
    transaction: Transaction,
    began: Duration,
    idle_since: Duration,
}

impl Open {
    pub fn has_expired(&self, env: &Env) -> bool {
        let expired = env.since(self.idle_since) > TRANSACTION_IDLE_TIME
            || env.since(self.began) > TRANSACTION_TIME;
        if expired {
            metrics::counter!("tidewater_transactions_timed_out_total").increment(1);
        }
        expired || self.transaction.has_lost_its_memory()
    }

    pub fn id(&self) -> TransactionId {
        self.transaction.id()
    }
}

/// A read-only transaction, and the state that it reads.
pub struct Snapshot {
    pub open: Open,
    view: View,
    position: Position,
}

pub fn rolled_back(fault: &Fault) -> Error {
    Code::Conflict.error(format!("the transaction was rolled back, as {fault}: run it again"))
}

impl Home<'_> {
    pub(super) fn may_open(&mut self, db: DbId) -> bool {
        self.leader.locks.watched.len() < DATABASES_WITH_TRANSACTIONS
            && self.active(db).snapshots.len() < SNAPSHOTS_OF_ONE
    }

    /// While a handover waits for the open transactions, new ones wait for the next leader.
    pub(super) fn is_winding_down(&self) -> bool {
        self.env.raft.is_winding_down(self.replica.id)
    }

    /// Slow requests would merely run again at the next leader, so only a stop waits for them.
    pub(super) fn report_unfinished(&mut self) {
        let has_unfinished = !self.leader.locks.watched.is_empty()
            || self.leader.staging.waiting_calls().next().is_some()
            || self.env.slow_requests > 0 && self.env.raft.has_abdicated();
        self.env.raft.set_unfinished(self.replica.id, has_unfinished);
    }

    /// Keeps a transaction that has just run on the database's newest state.
    pub(super) fn keep_open(&mut self, db: DbId, transaction: Transaction, began: Duration) {
        let open = Open { transaction, began, idle_since: self.env.now.steady };
        if !open.transaction.is_read_only() {
            let held = self.active(db).lock.replace(Lock::Transaction(Box::new(open)));
            assert!(held.is_none(), "only the lock's holder may leave a writer open");
        } else if let Ok(view) = self.view(db) {
            let active = self.active(db);
            active.snapshots.push(Snapshot { open, view, position: active.position });
        }
        self.leader.locks.watched.insert(db);
    }

    pub(super) fn resume(&mut self, call: Call, id: TransactionId) {
        let (db, request) = parts(&call);
        let active = self.active(db);
        if let Some(index) = active.snapshots.iter().position(|it| it.open.transaction.id() == id) {
            let snapshot = active.snapshots.swap_remove(index);
            // Statements may follow the transaction's end, and they must see the newest state.
            let may_go_on = !matches!(request.commands[..], [] | [Command::Execute(_)]);
            return match may_go_on && snapshot.position == active.position && active.lock.is_none()
            {
                true => self.resume_locked(call, snapshot.open, snapshot.view),
                false => self.resume_snapshot(call, snapshot),
            };
        }
        // This may repeat a commit that is still under way, and must not be told that it failed.
        if request.idempotency_key.is_some() && matches!(active.lock, Some(Lock::Working)) {
            return self.enqueue(db, call);
        }
        let view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        let is_it = |lock: &mut Lock| matches!(lock, Lock::Transaction(open) if open.transaction.id() == id);
        match self.active(db).lock.take_if(is_it) {
            Some(Lock::Transaction(open)) => self.resume_locked(call, *open, view),
            // The engine refuses it, unless it repeats a commit that had an idempotency key.
            _ => self.run_inline(call, 0),
        }
    }

    fn resume_locked(&mut self, call: Call, open: Open, view: View) {
        let (db, _) = parts(&call);
        self.active(db).lock = Some(Lock::Working);
        // The engine holds its earlier statements to whatever has been published since.
        let (writes, began) = (self.writes(db, 0), Began { at: open.began, ..self.begin_work(db) });
        self.carry_on(call, view, writes, open, move |home, call, ran| {
            home.finish_locked(call, ran, began);
        });
    }

    fn resume_snapshot(&mut self, call: Call, Snapshot { open, view, position }: Snapshot) {
        let ((db, _), began) = (parts(&call), open.began);
        let finish = {
            let view = view.clone();
            move |home: &mut Home<'_>, call: Call, ran| {
                let reply = match ran {
                    Ran::Done(Done { results, session, transaction, .. }, None) => {
                        let idle_since = home.env.now.steady;
                        let open =
                            transaction.map(|transaction| Open { transaction, began, idle_since });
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
        Open { mut transaction, began, .. }: Open,
        then: impl FnOnce(&mut Home<'_>, Call, Ran) + Send + 'static,
    ) {
        let Some(trail) = transaction.take_trail() else {
            return self.run_slowly(call, view, writes, Some((transaction, began)), then);
        };
        let (db, request) = parts(&call);
        let (setting, place) = (self.setting(db), self.next_place(db, false));
        let mut pages = view.inline_reader(&*self.env.disk);
        let context = setting.context(&mut pages, writes.clone(), Budget::Inline);
        let steps = Cell::new(0);
        let context = Context { steps: Some(&steps), ..context };
        let attempt = setting.engine.resume_inline(transaction, trail, request, context);
        self.leader.turn.spend(db, steps.get());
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
        self.spawn_in(Lane::Any, Some(call.id), work, move |home, made| match made {
            (_, Some(fault), _) => then(home, call, Ran::Faulted(fault)),
            (Err(error), ..) => then(home, call, Ran::NotDone(Outcome::Refused(error))),
            // The database of a snapshot may have gone meanwhile.
            _ if home.find(parts(&call).0).is_err() => home.dispatch(call),
            (Ok(open), _, view) => home.run_slowly(call, view, writes, Some((open, began)), then),
        });
    }

    fn keep_snapshot(&mut self, db: DbId, snapshot: Option<Snapshot>) {
        let epoch = self.find(db).ok().map(|database| database.position.epoch);
        if let Some(snapshot) = snapshot.filter(|it| Some(it.position.epoch) == epoch) {
            self.active(db).snapshots.push(snapshot);
            self.leader.locks.watched.insert(db);
        }
    }
}
