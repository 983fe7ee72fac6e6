//! Short requests that have to wait for the disk.
//!
//! One that misses a page has had no effect, and has set the kernel fetching. So it only waits until
//! the page has come, and runs again: no thread sleeps or wakes for it. One that keeps missing, or
//! waits long, goes to a worker as a [`Loan`], which takes no lock and runs there only once.
//!
//! Only so many are under way. The rest take turns by database, so that a new leader's cold databases
//! don't hold up the others, and a request that has begun is finished first.

use super::sql::Setting;
use super::{Home, Loan, TermKey};
use crate::core::Core;
use crate::env::JobKind;
use crate::fair_queue::FairQueue;
use crate::leader::Call;
use crate::pages::{Fetched, Miss, View};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_engine::{Done, Outcome, Writes};
use tidewater_replication::{Disk, Round};

/// Past either of these, a request goes to a worker.
const MISSES: u8 = 12;
const PATIENCE: Duration = Duration::from_millis(50);
/// A page that takes this long shows a queue at the disk, which is then expected to last a little.
const LATE_PAGE: Duration = Duration::from_millis(5);
const CROWDED_FOR: Duration = Duration::from_millis(100);
/// Nothing says that a page has come, so it is looked for: first after this, and then ever less often.
const FIRST_LOOK: Duration = Duration::from_micros(100);
const UNHURRIED_MISSES: u8 = 3;
/// How many threads wait for the disk at once.
const THREADS: usize = 32;
/// Requests share a job, since waking a thread costs as much as a read. The kernel is already
/// fetching the first page of each.
const REQUESTS_PER_JOB: usize = 4;
/// Past this, a request that misses its first page waits for a place.
const WAITING_REQUESTS: usize = 256;
/// A write that keeps losing the race with others of its database takes the lock.
const TRIES: u8 = 2;

#[derive(Default)]
pub struct ColdRequests {
    for_pages: Vec<Waiting>,
    for_workers: VecDeque<Loan>,
    for_places: FairQueue<Waiting>,
    jobs: usize,
    /// Until then, requests are taken to be waiting for a disk that is full of work.
    crowded_until: Duration,
}

impl ColdRequests {
    pub fn is_crowded(&self, now: Duration) -> bool {
        now < self.crowded_until || !self.for_places.is_empty()
    }

    fn has_place(&self) -> bool {
        self.for_pages.len() + self.for_workers.len() < WAITING_REQUESTS
    }

    fn add(&mut self, waiting: Waiting) {
        if waiting.call.misses > 1 || self.has_place() && self.for_places.is_empty() {
            return self.for_pages.push(waiting);
        }
        let (db, now) = (waiting.call.db(), waiting.since);
        self.for_places.push(Some(db), waiting, now);
    }

    fn fill_places(&mut self, now: Duration) {
        while self.has_place()
            && let Some(waiting) = self.for_places.pop()
        {
            self.for_pages.push(Waiting { since: now, next_look: now, ..waiting });
        }
    }
}

struct Waiting {
    term: TermKey,
    call: Call,
    miss: Box<Miss>,
    /// What the last look found.
    found: Option<Fetched>,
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
        if call.misses < MISSES {
            return self.await_page(call, miss);
        }
        if call.cold_tries == TRIES {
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
        self.env.cold.add(Waiting { term, call, miss, found: None, round, since, next_look });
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
        let crowded_until = &mut self.env.cold.crowded_until;
        let may_go_on = |it: &mut Waiting| {
            if now < it.next_look {
                return false;
            }
            it.found = it.miss.try_again(disk);
            let (waited, has_come) = (now - it.since, it.found.is_some());
            it.next_look = now + FIRST_LOOK.max(waited / 4);
            if !has_come && waited >= LATE_PAGE {
                *crowded_until = now + CROWDED_FOR;
            }
            if !has_come && waited >= PATIENCE {
                it.call.misses = MISSES;
            }
            has_come || waited >= PATIENCE
        };
        let ready: Vec<_> = self.env.cold.for_pages.extract_if(.., may_go_on).collect();
        for Waiting { term, mut call, found, round, .. } in ready {
            if let Some(mut home) = self.home_in(term, Some(call.id)) {
                let confirmed = home.env.raft.confirmed(home.replica.id);
                call.confirmed |= round.is_some_and(|round| round <= confirmed);
                home.leader.cache.adopt(found.unwrap_or_default());
                home.dispatch(call);
            }
        }
    }

    pub(crate) fn admit_cold_requests(&mut self) {
        let now = self.env.now.steady;
        for Waiting { term, call, .. } in self.env.cold.for_places.sweep(now) {
            if let Some(mut home) = self.home_in(term, Some(call.id)) {
                home.shed(call.id);
            }
        }
        self.env.cold.fill_places(now);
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
