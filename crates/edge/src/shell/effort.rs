//! Tells a busy process from a starved one, by its queue of work and the CPU time that it gets.
//!
//! Neither is enough alone. Calls also queue at a process that hardly runs, and one that works for a
//! few callers has no backlog to be late with.

pub mod machine;

use rustix::time::{ClockId, clock_gettime};
use std::time::{Duration, Instant};

/// Long enough to take in the pauses of a process that runs only now and then.
const WINDOW: Duration = Duration::from_millis(300);
/// Less work than this makes no queue, unless the process is kept from running. A full edge that
/// shares one core with another process is well above it.
const BUSY_CORES: f32 = 0.3;
/// This many unanswered calls at once are a queue.
const BUSY_CALLS: usize = 8;
/// A loop that uses this share of a core is late through its own work, even with no queue.
const FULL_LOAD: f32 = 0.85;

/// It must stay on its thread.
#[derive(Default)]
pub struct Effort {
    window_began: Option<Reading>,
    most_calls: usize,
}

/// The CPU time that had been used at one instant.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    process: Duration,
    thread: Duration,
}

impl Reading {
    fn at(at: Instant) -> Self {
        let read = |clock| clock_gettime(clock).try_into().expect("a time above zero");
        Self { at, process: read(ClockId::ProcessCPUTime), thread: read(ClockId::ThreadCPUTime) }
    }

    fn was_busy_until(self, next: Self, most_calls: usize) -> bool {
        let cores = |used: Duration| used.div_duration_f32(next.at - self.at);
        most_calls >= BUSY_CALLS && cores(next.process - self.process) >= BUSY_CORES
            || cores(next.thread - self.thread) >= FULL_LOAD
    }
}

impl Effort {
    /// Whether a window has just ended in which the process was busy.
    pub fn has_been_busy(&mut self, now: Instant, unanswered_calls: usize) -> bool {
        self.most_calls = self.most_calls.max(unanswered_calls);
        if self.window_began.is_some_and(|began| now < began.at + WINDOW) {
            return false;
        }
        let (reading, most_calls) = (Reading::at(now), std::mem::take(&mut self.most_calls));
        let began = self.window_began.replace(reading);
        began.is_some_and(|began| began.was_busy_until(reading, most_calls))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_process_that_works_and_has_a_queue_or_a_full_loop_is_busy() {
        let is_busy = |process, thread, calls| {
            let (at, mut effort) = (Instant::now(), Effort::default());
            assert!(!effort.has_been_busy(at, 0));
            assert!(!effort.has_been_busy(at, calls) && !effort.has_been_busy(at, 0));
            let [process, thread] = [process, thread].map(|cores| WINDOW.mul_f32(cores));
            let began = Reading { at, process: Duration::ZERO, thread: Duration::ZERO };
            began.was_busy_until(Reading { at: at + WINDOW, process, thread }, effort.most_calls)
        };
        assert!(is_busy(0.5, 0.2, 100));
        assert!(!is_busy(0.5, 0.5, 2));
        assert!(!is_busy(0.1, 0.1, 100));
        assert!(is_busy(0.9, 0.9, 1));
        assert!(!is_busy(2.0, 0.1, 1));
    }
}
