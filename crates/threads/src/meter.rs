//! Measures how full the calling thread is.
//!
//! A thread's CPU time alone would hide that it is full whenever it has to share its core, with the
//! kernel's network work, another process or another virtual machine. So its CPU time is compared
//! with the time for which it had nothing to do.

use rustix::time::{ClockId, clock_gettime};
use std::cell::Cell;
use std::time::{Duration, Instant};

/// A thread that mostly waits, for a lock or for a crowded machine, would gain nothing from another.
/// So it counts as no fuller than this many times its CPU time.
const MOST_STRETCH: f32 = 1.5;

thread_local! {
    static IDLE: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static IDLE_SINCE: Cell<Option<Reading>> = const { Cell::new(None) };
}

/// The calling thread's clocks.
#[derive(Clone, Copy)]
pub struct Reading {
    at: Instant,
    used: Duration,
    idle: Duration,
}

#[derive(Debug, PartialEq)]
pub struct Usage {
    /// The share that it used of the time that it could have used.
    pub load: f32,
    /// It hardly idled, and yet spent much of the time waiting.
    pub is_starved: bool,
}

impl Reading {
    pub fn now() -> Self {
        let used = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a time above zero");
        Self { at: Instant::now(), used, idle: IDLE.get() }
    }

    pub fn since(&self, before: &Self) -> Usage {
        let (used, idle) = (self.used - before.used, self.idle - before.idle);
        let cpu = used.div_duration_f32(self.at - before.at);
        let (busy, most) = (used.div_duration_f32(used + idle), MOST_STRETCH * cpu);
        Usage { load: busy.min(most), is_starved: busy > most.max(crate::plan::FULL) }
    }
}

/// The calling thread has run out of work.
pub fn begin_idling() {
    IDLE_SINCE.set(Some(Reading::now()));
}

/// Asking the kernel for more work is work too, so that CPU time isn't idle.
pub fn end_idling() {
    let (Some(since), now) = (IDLE_SINCE.take(), Reading::now()) else { return };
    IDLE.set(now.idle + (now.at - since.at).saturating_sub(now.used - since.used));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_never_idles_is_full_unless_it_mostly_waits() {
        let before = Reading { at: Instant::now(), used: Duration::ZERO, idle: Duration::ZERO };
        let of_eight_seconds = |used, idle| {
            let [time, used, idle] = [8, used, idle].map(Duration::from_secs);
            let usage = Reading { at: before.at + time, used, idle }.since(&before);
            (usage.load, usage.is_starved)
        };
        assert_eq!(of_eight_seconds(6, 2), (0.75, false));
        assert_eq!(of_eight_seconds(6, 0), (1.0, false));
        assert_eq!(of_eight_seconds(2, 0), (0.375, true));
        assert_eq!(of_eight_seconds(0, 0), (0.0, false));
    }
}
