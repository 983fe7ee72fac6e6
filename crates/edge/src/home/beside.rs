//! Runs a burst of short requests beside the core, so that several threads can run SQL at once.
//!
//! Each request gets a snapshot of its database, and runs on the thread that brought it while the
//! core serves others. A read is then answered as of its snapshot. Anything else is dispatched again
//! with its [`Speculation`], which stands in for running it only if nothing that it saw has changed.

use super::ran::sql_reply;
use super::sql::Setting;
use super::{Home, TermKey};
use crate::core::Core;
use crate::env::{Job, JobKind};
use crate::leader::{Basis, Call, Quota, Speculation, Ticket};
use crate::pages::{Fetched, View};
use std::time::Duration;
use tidewater_engine::{Done, Outcome, Writes};
use tidewater_model::planted::planted;
use tidewater_model::{DbId, Lsn, Position};
use tidewater_replication::Disk;

/// A request with all that it needs to run.
pub struct Loan {
    term: TermKey,
    call: Call,
    basis: Basis,
    /// The last proposal that changed the snapshot.
    saw: Ticket,
    setting: Setting,
    view: Option<View>,
    outcome: Option<Outcome>,
    fetched: Fetched,
}

/// What one burst has done so far.
#[derive(Default)]
struct Burst {
    quota: Quota,
    cold: super::cold::ColdRequests,
    written: Vec<DbId>,
}

impl Burst {
    /// Takes the view from a loan, since one that nobody shares is cheaper to change.
    fn run(&mut self, loan: &mut Loan) {
        let (db, mut view) = (loan.call.db(), loan.view.take().expect("a new loan"));
        if !self.quota.has_room(db, Duration::ZERO) {
            return;
        }
        // A second write would rest on a state that the first has replaced, so it stops early.
        if self.written.contains(&db) {
            loan.basis.writes = Writes::Locked;
        }
        let writes = loan.basis.writes.clone();
        let (outcome, fault) = loan.setting.run_inline(
            &mut loan.call,
            &mut self.cold,
            &mut view,
            writes,
            &mut self.quota,
        );
        if matches!(outcome, Outcome::Done(Done { commit: Some(_), .. })) {
            self.written.push(db);
        }
        loan.outcome = (fault.is_none() && !loan.call.has_missed()).then_some(outcome);
        loan.fetched = view.take_fetched();
    }
}

impl Core {
    /// Feeds in a burst of calls, and gives their short SQL as a job for the calling thread.
    pub fn lend(&mut self, feed: impl FnOnce(&mut Self)) -> Option<Job> {
        self.env.loans = Some(Vec::new());
        feed(self);
        let mut loans = self.env.loans.take().filter(|loans| !loans.is_empty())?;
        let run = move |_: &dyn Disk| {
            let views = || loans.iter().flat_map(|loan| &loan.view);
            views().for_each(View::warm_table);
            views().for_each(View::warm_first_pages);
            let mut burst = Burst::default();
            loans.iter_mut().for_each(|loan| burst.run(loan));
            loans
        };
        Some(self.env.job(JobKind::Caller, run, Self::settle_all))
    }

    pub(super) fn settle_all(&mut self, loans: Vec<Loan>) {
        for loan in loans {
            if let Some(mut home) = self.home_in(loan.term, Some(loan.call.id)) {
                home.settle(loan);
            }
        }
    }
}

impl Home<'_> {
    /// Puts a call among the burst's loans. Its database is loaded.
    pub(super) fn lend(&mut self, call: Call, setting: Setting, writes: &Writes) {
        let loan = self.loan(call, setting, writes);
        self.env.loans.get_or_insert_default().push(loan);
    }

    pub(super) fn loan(&mut self, call: Call, setting: Setting, writes: &Writes) -> Loan {
        let db = call.db();
        let view = self.leader.cache.with(db, |view| view.clone());
        let (term, basis, saw) =
            (self.term_key(), self.basis(&setting, writes), self.latest(db).ticket);
        let (outcome, fetched) = Default::default();
        Loan { term, call, basis, saw, setting, view, outcome, fetched }
    }

    /// The outcome of the call's speculation, if running it now would come to the same.
    pub(super) fn speculated(
        &self,
        call: &mut Call,
        setting: &Setting,
        writes: &Writes,
    ) -> Option<Outcome> {
        let Speculation { basis, outcome } = *call.speculation.take()?;
        let holds = basis == self.basis(setting, writes) || planted("keep-stale-rehearsal");
        if !holds {
            metrics::counter!("tidewater_requests_run_again_total").increment(1);
        }
        holds.then_some(outcome)
    }

    fn basis(&self, setting: &Setting, writes: &Writes) -> Basis {
        let Setting { next, failed_upgrade, .. } = *setting;
        Basis { next, failed_upgrade, apps: self.leader.apps.changed_by(), writes: writes.clone() }
    }

    fn settle(&mut self, loan: Loan) {
        let Loan { mut call, basis, saw, outcome, fetched, .. } = loan;
        let position = Position { lsn: Lsn(basis.next.lsn.0 - 1), ..basis.next };
        self.leader.cache.adopt(fetched);
        match outcome {
            Some(Outcome::Done(done)) if done.commit.is_none() && done.transaction.is_none() => {
                self.answer(&call, saw, sql_reply(done, position));
            }
            outcome => {
                call.speculation = outcome.map(|outcome| Box::new(Speculation { basis, outcome }));
                self.dispatch(call);
            }
        }
    }
}
