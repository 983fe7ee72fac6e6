//! Shares a node's cores among its clients' long statements, so that only a few of their threads run at once.
//!
//! A statement books the next free slice of time on one of a few lanes, and sleeps until then. Nothing is
//! held or given back, so one that waits for the disk or for memory keeps nobody else from running.

use parking_lot::Mutex;
use std::cell::Cell;
use std::time::{Duration, Instant};

/// A call books nothing for this long. Its edge bounds how many are that young.
const FIRST_SLICE: Duration = Duration::from_millis(50);
const SLICE: Duration = Duration::from_millis(20);
/// What is left to a thread that has woken too late for its slice.
const LEAST_SLICE: Duration = Duration::from_millis(1);

static LANES: Mutex<Lanes> = Mutex::new(Lanes(Vec::new()));

/// When each is next free.
struct Lanes(Vec<Instant>);

impl Lanes {
    /// Gives the start of the slice.
    fn book(&mut self, now: Instant) -> Instant {
        let Some(free) = self.0.iter_mut().min() else { return now };
        let start = now.max(*free);
        *free = start + SLICE;
        start
    }
}

/// Says how many cores this process has. Until then, no statement pauses.
pub fn share_cores(cores: usize) {
    // The further lane makes up for slices that are not used to their end.
    LANES.lock().0.resize(cores + 1, Instant::now());
}

/// The time for which one call may go on.
#[derive(Default)]
pub struct Slice {
    ends: Cell<Option<Instant>>,
}

impl Slice {
    /// Sleeps until the call's next slice if this one is over.
    pub fn renew(&self, now: Instant) {
        let ends = match self.ends.get() {
            None => now + FIRST_SLICE,
            Some(ends) if now < ends => return,
            Some(_) => {
                let start = LANES.lock().book(now);
                std::thread::sleep(start - now);
                (start + SLICE).max(Instant::now() + LEAST_SLICE)
            }
        };
        self.ends.set(Some(ends));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_those_wait_that_find_every_lane_booked_and_they_go_in_order() {
        let now = Instant::now();
        let mut lanes = Lanes(vec![now; 2]);
        let starts = [(); 5].map(|()| lanes.book(now) - now);
        assert_eq!(starts, [0, 0, 1, 1, 2].map(|slices| SLICE * slices));
        assert_eq!(lanes.book(now + 9 * SLICE), now + 9 * SLICE);
        assert_eq!(Lanes(Vec::new()).book(now), now);
    }
}
