//! Tells a busy process from a starved one, by its queue of work and the CPU time that it gets.
//!
//! Neither is enough alone. Calls also queue at a process that hardly runs, and one that works for a
//! few callers has no backlog to be late with.

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use tokio::time::Instant;

/// Long enough to take in the pauses of a process that runs only now and then.
const WINDOW: Duration = Duration::from_millis(300);
/// Less work than this makes no queue, unless the process is kept from running. A full edge that
/// shares one core with another process is well above it.
const BUSY_CORES: f32 = 0.3;
/// This many unanswered calls at once are a queue.
const BUSY_CALLS: usize = 8;

pub struct Effort {
    since: Instant,
    used: Duration,
    most_calls: usize,
}

impl Effort {
    pub fn at(now: Instant) -> Self {
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a time above zero");
        Self { since: now, used, most_calls: 0 }
    }

    /// Whether a window has just ended in which the process was busy.
    pub fn has_been_busy(&mut self, now: Instant, unanswered_calls: usize) -> bool {
        self.most_calls = self.most_calls.max(unanswered_calls);
        if now < self.since + WINDOW {
            return false;
        }
        let before = std::mem::replace(self, Self::at(now));
        before.was_busy_until(self)
    }

    fn was_busy_until(&self, next: &Self) -> bool {
        let cores = (next.used - self.used).div_duration_f32(next.since - self.since);
        self.most_calls >= BUSY_CALLS && cores >= BUSY_CORES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_works_and_has_a_queue_is_busy() {
        let is_busy = |cores, calls| {
            let since = Instant::now();
            let mut effort = Effort { since, used: Duration::ZERO, most_calls: 0 };
            assert!(!effort.has_been_busy(since, calls) && !effort.has_been_busy(since, 0));
            let used = WINDOW.mul_f32(cores);
            effort.was_busy_until(&Effort { since: since + WINDOW, used, most_calls: 0 })
        };
        assert!(is_busy(0.5, 100));
        assert!(!is_busy(0.5, 2));
        assert!(!is_busy(0.1, 100));
    }
}
