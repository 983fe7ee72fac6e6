//! Runs short requests that have to wait for the disk on other threads.
//!
//! Each is a [`Loan`], so it takes no lock and usually runs there only once, however many pages it
//! misses and whether or not it writes. The pages that it reads go into the cache.

use super::sql::Setting;
use super::{Home, Loan};
use crate::core::Core;
use crate::env::JobKind;
use crate::leader::Call;
use crate::pages::View;
use std::collections::VecDeque;
use tidewater_engine::{Done, Outcome, Writes};
use tidewater_replication::Disk;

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
    waiting: VecDeque<Loan>,
    jobs: usize,
}

impl Home<'_> {
    /// For a call that has just missed a page, and had no effect.
    pub(super) fn run_cold(&mut self, mut call: Call, setting: Setting, writes: &Writes) {
        if call.cold_tries == TRIES
            || call.sql().1.session.transaction.is_some()
            || self.env.cold.waiting.len() >= WAITING_REQUESTS
        {
            return self.read_slowly(call);
        }
        call.cold_tries += 1;
        let loan = self.loan(call, setting, writes);
        self.env.cold.waiting.push_back(loan);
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
    pub(crate) fn start_cold_requests(&mut self) {
        while self.env.cold.jobs < THREADS && !self.env.cold.waiting.is_empty() {
            let count = self.env.cold.waiting.len().min(REQUESTS_PER_JOB);
            let mut loans: Vec<_> = self.env.cold.waiting.drain(..count).collect();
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
