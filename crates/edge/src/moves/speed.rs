//! How fast a group copies: as fast as it can without making a queue.
//!
//! A parcel is answered once the target has committed it, so it passes through the same links, threads
//! and disks as the target's own writes. What it takes beyond its link's quickest round trip, it has
//! spent in their queues. The window grows while that is short and shrinks while it is long, as in LEDBAT.
//!
//! A group's links have different round trips, so the window is in bytes a second: a parcel takes up its
//! bytes divided by its link's quickest round trip.

use std::time::Duration;

/// The wait in queues at which the window holds still. It is about a write's usual p99.
const TOLERATED_WAIT: Duration = Duration::from_millis(10);
/// The window changes by this share in a round trip at most.
const GAIN: f64 = 0.25;
/// In multiples of the least rate. It bounds the burst with which a group goes on after a lull.
const WIDEST: f64 = 8.0;

#[derive(Default)]
pub struct Speed {
    window: f64,
}

impl Speed {
    /// The least rate goes on whatever it costs, so that a busy target can't hold up a move for ever.
    pub fn bytes_per_second(&mut self, least: f64, in_flight: f64) -> f64 {
        self.window = self.window.clamp(least / (1.0 + GAIN), WIDEST * least);
        if in_flight < self.window { (1.0 + GAIN) * self.window } else { least }
    }

    pub fn note_answer(&mut self, bytes: usize, took: Duration, quickest: Duration) {
        let slack = 1.0 - took.saturating_sub(quickest).div_duration_f64(TOLERATED_WAIT);
        self.window += GAIN * slack.max(-1.0) * share_of_window(bytes, quickest);
    }
}

pub fn share_of_window(bytes: usize, quickest: Duration) -> f64 {
    bytes as f64 / quickest.max(Duration::from_millis(1)).as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::VecDeque;

    /// Sends through a bottleneck for 20 s, a millisecond at a time. Gives the MB that passed in each of
    /// the last 10 s, and their mean wait in milliseconds.
    fn through(capacity_mb: usize, round_trip_ms: usize) -> (usize, usize) {
        let (mut speed, mut answers) = (Speed::default(), VecDeque::new());
        let (ms, capacity) = (|count| Duration::from_millis(count as u64), capacity_mb * 1000);
        let (mut queued, mut in_flight, mut passed, mut waited) = (0usize, 0, 0, 0);
        for now in 0..20_000 {
            let rate = speed.bytes_per_second(32e6, share_of_window(in_flight, ms(round_trip_ms)));
            let sent = rate as usize / 1000;
            (queued, in_flight) = ((queued + sent).saturating_sub(capacity), in_flight + sent);
            answers.push_back((now + queued / capacity + round_trip_ms, sent, queued / capacity));
            while let Some((_, sent, wait)) = answers.pop_front_if(|it| it.0 <= now) {
                speed.note_answer(sent, ms(round_trip_ms + wait), ms(round_trip_ms));
                in_flight -= sent;
                if now >= 10_000 {
                    (passed, waited) = (passed + sent, waited + sent * wait);
                }
            }
        }
        (passed / 10_000_000, waited / passed)
    }

    #[test]
    fn it_fills_most_of_a_bottleneck_and_keeps_its_queue_short() {
        for (capacity, round_trip) in [(50, 3), (50, 200), (120, 60), (240, 3), (240, 200)] {
            let (passed, wait) = through(capacity, round_trip);
            assert!(
                passed > capacity * 8 / 10 && wait < 20,
                "{passed} of {capacity}, after {wait} ms"
            );
        }
    }
}
