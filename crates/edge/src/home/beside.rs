//! Runs a burst of short requests beside the core, so that several threads can run SQL at once.
//!
//! Each request gets a snapshot of its database, and runs on the thread that brought it while the
//! core serves others. A read is then answered as of its snapshot. Anything else is dispatched again
//! with its [`Rehearsal`], which stands in for running it only if nothing that it saw has changed.

use super::sql::{Setting, parts};
use super::turns::Turn;
use super::{Call, Home, Ticket};
use crate::core::Core;
use crate::env::{Job, Lane};
use crate::group::GroupKey;
use crate::pages::View;
use std::cell::Cell;
use std::time::Duration;
use tidewater_engine::{Budget, Context, Done, Outcome, Writes};
use tidewater_model::home::GroupReply;
use tidewater_model::planted::planted;
use tidewater_model::sql::SqlReply;
use tidewater_model::{DbId, Position, Term};
use tidewater_replication::Disk;

/// All that the outcome of a request can depend on, in one term.
#[derive(PartialEq)]
struct Basis {
    next: Position,
    failed_upgrade: bool,
    /// The proposal that last changed the apps' versions.
    apps: Ticket,
    writes: Writes,
}

/// How a request ended on a snapshot.
pub struct Rehearsal {
    basis: Basis,
    outcome: Outcome,
}

/// A request with all that it needs to run.
pub struct Loan {
    group: GroupKey,
    term: Term,
    call: Call,
    basis: Basis,
    position: Position,
    /// The last proposal that changed the snapshot.
    saw: Ticket,
    setting: Setting,
    view: Option<View>,
    outcome: Option<Outcome>,
}

/// What one burst has done so far.
#[derive(Default)]
struct Burst {
    turn: Turn,
    written: Vec<DbId>,
}

impl Burst {
    /// Leaves a loan its view only if that has gained pages. A view that nobody shares is cheaper to change.
    fn run(&mut self, disk: &dyn Disk, loan: &mut Loan) {
        let ((db, request), mut view) = (parts(&loan.call), loan.view.take().expect("a new loan"));
        if !self.turn.has_room(db, Duration::ZERO) {
            return;
        }
        // A second write would rest on a state that the first has replaced, so it stops early.
        if self.written.contains(&db) {
            loan.basis.writes = Writes::Locked;
        }
        let (steps, bytes) = (Cell::new(0), view.memory_bytes());
        let mut pages = view.inline_reader(disk);
        let context = loan.setting.context(&mut pages, loan.basis.writes.clone(), Budget::Inline);
        let outcome = loan.setting.engine.run(request, Context { steps: Some(&steps), ..context });
        let is_sound = pages.fault.is_none();
        drop(pages);
        self.turn.spend(db, steps.get());
        if matches!(outcome, Outcome::Done(Done { commit: Some(_), .. })) {
            self.written.push(db);
        }
        loan.outcome = is_sound.then_some(outcome);
        loan.view = (view.memory_bytes() > bytes).then_some(view);
    }
}

impl Core {
    /// Feeds in a burst of calls, and gives their short SQL as a job for the calling thread.
    pub fn lend(&mut self, feed: impl FnOnce(&mut Self)) -> Option<Job> {
        self.env.loans = Some(Vec::new());
        feed(self);
        let mut loans = self.env.loans.take().filter(|loans| !loans.is_empty())?;
        let run = move |disk: &dyn Disk| {
            let views = || loans.iter().flat_map(|loan| &loan.view);
            views().for_each(View::warm_table);
            views().for_each(View::warm_first_pages);
            let mut burst = Burst::default();
            loans.iter_mut().for_each(|loan| burst.run(disk, loan));
            loans
        };
        let settle =
            |core: &mut Self, loans: Vec<_>| loans.into_iter().for_each(|it| core.settle(it));
        Some(self.env.job(Lane::Caller, run, settle))
    }

    fn settle(&mut self, loan: Loan) {
        let home = self.group_by_key(loan.group).and_then(|(group, env)| group.home(env));
        match home.filter(|home| home.leader.term == loan.term) {
            Some(mut home) => home.settle(loan),
            None => self.env.reply(loan.call.id, Err(self.env.not_leader(loan.group.id))),
        }
    }
}

impl Home<'_> {
    /// Puts a call among the burst's loans. Its database is loaded.
    pub(super) fn lend(&mut self, call: Call, setting: Setting, writes: &Writes) {
        let (db, _) = parts(&call);
        let view = self.leader.cache.with(db, |view| view.clone());
        let (basis, active) = (self.basis(&setting, writes), self.active(db));
        let (position, saw) = (active.position, active.ticket);
        let (group, term) = (self.replica.key(), self.leader.term);
        let loan = Loan { group, term, call, basis, position, saw, setting, view, outcome: None };
        self.env.loans.get_or_insert_default().push(loan);
    }

    /// The outcome of the call's rehearsal, if running it now would come to the same.
    pub(super) fn rehearsed(
        &self,
        call: &mut Call,
        setting: &Setting,
        writes: &Writes,
    ) -> Option<Outcome> {
        let Rehearsal { basis, outcome } = *call.rehearsal.take()?;
        let holds = basis == self.basis(setting, writes) || planted("keep-stale-rehearsal");
        if !holds {
            metrics::counter!("tidewater_requests_run_again_total").increment(1);
        }
        holds.then_some(outcome)
    }

    fn basis(&self, setting: &Setting, writes: &Writes) -> Basis {
        let Setting { next, failed_upgrade, .. } = *setting;
        Basis { next, failed_upgrade, apps: self.leader.apps_ticket, writes: writes.clone() }
    }

    fn settle(&mut self, Loan { mut call, basis, position, saw, view, outcome, .. }: Loan) {
        let (db, _) = parts(&call);
        let is_newest =
            || self.leader.locks.active.get(&db).is_some_and(|it| it.position == position);
        if let Some(view) = view.filter(|_| is_newest()) {
            self.leader.cache.with(db, |cached| *cached = view);
        }
        match outcome {
            Some(Outcome::Done(done)) if done.commit.is_none() && done.transaction.is_none() => {
                let Done { results, session, repeats, .. } = done;
                let reply = SqlReply { results, session, position: repeats.unwrap_or(position) };
                self.answer(&call, saw, Ok(GroupReply::Sql(reply)));
            }
            outcome => {
                call.rehearsal = outcome.map(|outcome| Box::new(Rehearsal { basis, outcome }));
                self.dispatch(call);
            }
        }
    }
}
