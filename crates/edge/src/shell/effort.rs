//! Tells a busy process from a starved one, by the CPU time that it gets.
//!
//! No one thread's share can: on a full edge each also waits for the core's lock and for the others.

use rustix::time::{ClockId, clock_gettime};
use std::time::Duration;
use tokio::time::Instant;

/// Long enough to take in the pauses of a process that runs only now and then.
const WINDOW: Duration = Duration::from_millis(300);
/// Less work than this makes no queue, unless the process is kept from running.
const BUSY_CORES: f32 = 0.5;

pub struct Effort {
    since: Instant,
    used: Duration,
}

impl Effort {
    pub fn at(now: Instant) -> Self {
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a time above zero");
        Self { since: now, used }
    }

    /// Whether a window has just ended in which the process was busy.
    pub fn has_been_busy(&mut self, now: Instant) -> bool {
        if now < self.since + WINDOW {
            return false;
        }
        let before = std::mem::replace(self, Self::at(now));
        (self.used - before.used).div_duration_f32(now - before.since) >= BUSY_CORES
    }
}
