//! Measures how long a serving thread keeps its work waiting.
//!
//! Whatever arrives during a turn waits for the next, and a request needs several: for its call, its pages,
//! its round and its sync. So the length of a turn is the delay that counts. Busy time says little, since a
//! thread with short turns is nearly always busy, and serves twice as much with longer ones.

use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(25);
/// Once most of its time is in turns this long, the slowest requests near 10 ms. See journal/several-loops.md.
const LONG_TURN: Duration = Duration::from_micros(700);
/// Turns of this length mean that calls are piling up in the sockets.
const JAMMED_TURN: Duration = Duration::from_millis(3);

/// What one thread has done in one window.
#[derive(Clone, Copy, Default)]
pub struct Reading {
    pub span: Duration,
    pub cpu_time: Duration,
    /// The time in turns that were long, or had calls queued from earlier ones.
    pub late_time: Duration,
    /// The part of that in turns that were far longer, or had such calls.
    pub jammed_time: Duration,
    pub calls: u64,
}

/// It must stay on its thread.
#[derive(Default)]
pub struct Meter {
    /// When the window began, and the thread's CPU time then.
    began: Option<(Instant, Duration)>,
    reading: Reading,
}

impl Meter {
    /// Gives a reading if a window has ended. `has_queue` is whether the turn has left calls to the next.
    pub fn note_turn(
        &mut self,
        turn: Range<Instant>,
        calls: usize,
        has_queue: bool,
    ) -> Option<Reading> {
        let took = turn.end - turn.start;
        self.reading.calls += calls as u64;
        if took >= LONG_TURN || has_queue {
            self.reading.late_time += took;
        }
        if took >= JAMMED_TURN || has_queue {
            self.reading.jammed_time += took;
        }
        if self.began.is_some_and(|(began, _)| turn.end < began + WINDOW) {
            return None;
        }
        let cpu_time = clock_gettime(ClockId::ThreadCPUTime).try_into().expect("a time above zero");
        let reading = std::mem::take(&mut self.reading);
        let (began, cpu_before) = self.began.replace((turn.end, cpu_time))?;
        Some(Reading { span: turn.end - began, cpu_time: cpu_time - cpu_before, ..reading })
    }
}
