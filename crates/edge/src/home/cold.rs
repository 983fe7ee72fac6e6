//! Short requests that have to wait for the disk.
//!
//! One that misses a page has had no effect, and has set the kernel fetching. So it only waits until
//! the page has come, and runs again: no thread sleeps or wakes for it. One that keeps missing, or
//! waits long, goes to a worker as a [`Loan`], which takes no lock and runs there only once.

use super::sql::Setting;
use super::{Home, Loan, TermKey};
use crate::core::Core;
use crate::env::JobKind;
use crate::leader::Call;
use crate::pages::{Miss, View};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_engine::{Done, Outcome, Writes};
use tidewater_replication::{Disk, Round};

/// Past either of these, a request goes to a worker.
const MISSES: u8 = 12;
const PATIENCE: Duration = Duration::from_millis(50);
/// Nothing says that a page has come, so it is looked for: first after this, and then ever less often.
const FIRST_LOOK: Duration = Duration::from_micros(100);
const UNHURRIED_MISSES: u8 = 3;
/// How many threads wait for the disk at once.
const THREADS: usize = 32;
/// Requests share a job, since waking a thread costs as much as a read. The kernel is already
/// fetching the first page of each.
const REQUESTS_PER_JOB: usize = 4;
/// Past this, they take the way of slow requests, where each database has a bounded share.
const WAITING_REQUESTS: usize = 256;
/// A write that keeps losing the race with others of its database takes the lock.
const TRIES: u8 = 2;

#[derive(Default)]
pub struct ColdRequests {
    for_pages: Vec<Waiting>,
    for_workers: VecDeque<Loan>,
    jobs: usize,
}

struct Waiting {
    term: TermKey,
    call: Call,
    miss: Box<Miss>,
    /// The leader is confirmed meanwhile, along with the reads that came with this one.
    round: Option<Round>,
    since: Duration,
    next_look: Duration,
}

impl Home<'_> {
    /// For a call that has just missed a page, and had no effect.
    pub(super) fn run_cold(
        &mut self,
        mut call: Call,
        miss: Box<Miss>,
        setting: Setting,
        writes: &Writes,
    ) {
        if call.sql().1.session.transaction.is_some() {
            return self.read_slowly(call);
        }
        if call.misses < MISSES && self.env.cold.for_pages.len() < WAITING_REQUESTS {
            return self.await_page(call, miss);
        }
        if call.cold_tries == TRIES || self.env.cold.for_workers.len() >= WAITING_REQUESTS {
            return self.read_slowly(call);
        }
        call.cold_tries += 1;
        let loan = self.loan(call, setting, writes);
        self.env.cold.for_workers.push_back(loan);
    }

    fn await_page(&mut self, mut call: Call, miss: Box<Miss>) {
        (call.misses, call.pages_read) = (call.misses + 1, miss.pages_read);
        let round = if call.confirmed { None } else { self.env.raft.confirm(self.replica.id).ok() };
        let (term, since) = (self.term_key(), self.env.now.steady);
        let next_look = since + FIRST_LOOK;
        self.env.cold.for_pages.push(Waiting { term, call, miss, round, since, next_look });
    }

    /// Whether committing needs no disk. Pages may have been evicted while the call was away.
    pub(super) fn has_pages_for(&self, call: &Call, outcome: &Outcome) -> bool {
        let Outcome::Done(Done { commit: Some(commit), .. }) = outcome else { return true };
        let has_all =
            |view: &View| commit.delta.patches().all(|it| it.fresh || view.has(it.number));
        call.cold_tries == 0 || self.leader.cache.get(call.db()).is_some_and(has_all)
    }
}

impl Core {
    /// When to look for the pages that requests wait for. It is sooner than most timers can ring.
    /// A request's first misses may wait for `gathering`, so that one look finds several pages.
    pub fn next_look_for_pages(&self, gathering: Duration) -> Option<Duration> {
        let due = |it: &Waiting| match it.call.misses {
            ..=UNHURRIED_MISSES => it.next_look.max(self.env.now.steady + gathering),
            _ => it.next_look,
        };
        self.env.cold.for_pages.iter().map(due).min()
    }

    /// Runs the requests whose pages have come. [`Core::take_outputs`] does so too.
    pub fn resume_cold_requests(&mut self) {
        let (now, disk) = (self.env.now.steady, &*self.env.disk);
        let may_go_on = |it: &mut Waiting| {
            if now < it.next_look {
                return false;
            }
            let (waited, has_come) = (now - it.since, it.miss.has_come(disk));
            it.next_look = now + FIRST_LOOK.max(waited / 4);
            if !has_come && waited >= PATIENCE {
                it.call.misses = MISSES;
            }
            has_come || waited >= PATIENCE
        };
        let ready: Vec<_> = self.env.cold.for_pages.extract_if(.., may_go_on).collect();
        for Waiting { term, mut call, round, .. } in ready {
            if let Some(mut home) = self.home_in(term, Some(call.id)) {
                let confirmed = home.env.raft.confirmed(home.replica.id);
                call.confirmed |= round.is_some_and(|round| round <= confirmed);
                home.dispatch(call);
            }
        }
    }

    pub(crate) fn start_cold_jobs(&mut self) {
        while self.env.cold.jobs < THREADS && !self.env.cold.for_workers.is_empty() {
            let count = self.env.cold.for_workers.len().min(REQUESTS_PER_JOB);
            let mut loans: Vec<_> = self.env.cold.for_workers.drain(..count).collect();
            let run = move |disk: &dyn Disk| {
                metrics::counter!("tidewater_cold_requests_total").increment(count as u64);
                loans.iter_mut().for_each(|loan| loan.run_with_disk(disk));
                loans
            };
            self.env.cold.jobs += 1;
            self.env.spawn(JobKind::Any, run, |core, loans| {
                core.env.cold.jobs -= 1;
                core.settle_all(loans);
            });
        }
    }
}
