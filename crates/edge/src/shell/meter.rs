//! Measures how long a serving thread keeps its work waiting.
//!
//! Slow answers show that clients suffer, and long turns that the thread is a cause: whatever arrives during a
//! turn waits for the next. Busy time says little, since a thread with short turns is nearly always busy, and
//! serves twice as much with longer ones.

use rustix::time::{ClockId, clock_gettime};
use std::ops::Range;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_millis(25);
/// An answer that takes longer is slow. With its time in the sockets, its client has waited about 10 ms.
const SLOW_ANSWER: Duration = Duration::from_millis(9);
/// Turns that are shorter add too little to an answer for another thread to help.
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
    pub slow_answers: u64,
}

impl std::ops::AddAssign for Reading {
    fn add_assign(&mut self, other: Self) {
        self.span += other.span;
        self.cpu_time += other.cpu_time;
        self.late_time += other.late_time;
        self.jammed_time += other.jammed_time;
        self.calls += other.calls;
        self.slow_answers += other.slow_answers;
    }
}

/// It must stay on its thread.
#[derive(Default)]
pub struct Meter {
    /// When the window began, and the thread's CPU time then.
    began: Option<(Instant, Duration)>,
    reading: Reading,
}

impl Meter {
    pub fn note_answer(&mut self, took: Duration) {
        self.reading.slow_answers += u64::from(took > SLOW_ANSWER);
    }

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
