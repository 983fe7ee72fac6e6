//! Finds out why a round is late, with a small put beside it.
//!
//! An upload shows no progress, so a large one to a store that is full of work looks like one that
//! will never be answered. A small put tells them apart. It also measures how long any request
//! takes, and so how long a round must be given, however little it holds.

use std::time::Duration;

/// The rest between trials.
const REST: Duration = Duration::from_secs(1);
/// A trial is overdue after this long, or after twice what the last one took.
const OVERDUE: Duration = Duration::from_secs(3);
/// How long an answer says something about the store.
const ANSWER_LASTS: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Trials {
    /// Of the one that is under way.
    began: Option<Duration>,
    ended: Duration,
    /// What the last one took, if it was answered.
    took: Duration,
    has_last_failed: bool,
}

impl Trials {
    /// Says whether one is due. After a failure they go on until one succeeds.
    pub fn begin(&mut self, is_late: bool, now: Duration) -> bool {
        let is_due =
            (is_late || self.has_last_failed) && self.began.is_none() && now >= self.ended + REST;
        self.began = self.began.or(is_due.then_some(now));
        is_due
    }

    pub fn end(&mut self, is_stored: bool, now: Duration) {
        let took = self.began.take().filter(|_| is_stored).map(|began| now - began);
        (self.ended, self.took, self.has_last_failed) = (now, took.unwrap_or_default(), !is_stored);
    }

    /// Leaves this time out of the trial that is under way.
    pub fn discount(&mut self, pause: Duration) {
        self.began = self.began.map(|began| began + pause);
    }

    /// How long a request takes. Zero unless a round has lately been late.
    pub fn latency(&self, now: Duration) -> Duration {
        if now < self.ended + ANSWER_LASTS { self.took } else { Duration::ZERO }
    }

    pub fn store_takes_puts(&self, now: Duration) -> bool {
        let overdue = OVERDUE.max(2 * self.latency(now));
        !self.has_last_failed && self.began.is_none_or(|began| now < began + overdue)
    }
}
