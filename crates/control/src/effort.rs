//! How many cores this node has kept busy in the last minute.

use crate::Control;
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(60);

/// The process's CPU time at some moments, the oldest first.
#[derive(Default)]
pub(crate) struct Effort(Mutex<VecDeque<(Instant, Duration)>>);

impl Control {
    /// Call it every few seconds.
    pub(crate) fn note_effort(&self) {
        let used = clock_gettime(ClockId::ProcessCPUTime).try_into().expect("a time above zero");
        let mut readings = self.0.effort.0.lock();
        readings.push_back((Instant::now(), used));
        while readings.get(1).is_some_and(|(at, _)| at.elapsed() >= WINDOW) {
            readings.pop_front();
        }
    }

    /// `None` in the node's first minute.
    pub(crate) fn busy_cores(&self) -> Option<f32> {
        let readings = self.0.effort.0.lock();
        let ((began, before), (ended, after)) = (*readings.front()?, *readings.back()?);
        (began.elapsed() >= WINDOW && ended > began)
            .then(|| (after - before).div_duration_f32(ended - began))
    }
}
