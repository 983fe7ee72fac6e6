//! Picks the few requests of one thread that are looked at, and says how many each stands for.
//!
//! A request's chance grows with the time that it took, so a rare slow one isn't lost among many
//! quick ones. A quiet thread picks them all.

use std::time::{Duration, Instant};

/// The chances are set so that about this many requests are picked in a period.
const SAMPLES: f64 = 100.0;
const PERIOD: Duration = Duration::from_secs(1);
/// A request has one ticket, and one more for each of these that it took.
const SECONDS_PER_TICKET: f64 = 0.005;

pub struct Sampler {
    /// One ticket in this many wins.
    odds: f64,
    until_winner: f64,
    began: Instant,
    tickets: f64,
    samples: f64,
}

impl Sampler {
    pub fn new(now: Instant) -> Self {
        Self { odds: 1.0, until_winner: 0.0, began: now, tickets: 0.0, samples: 0.0 }
    }

    pub fn weigh(&mut self, took: Duration, now: Instant) -> Option<f64> {
        if now >= self.began + PERIOD || self.samples >= 2.0 * SAMPLES {
            self.set_odds(now);
        }
        let tickets = 1.0 + took.as_secs_f64() / SECONDS_PER_TICKET;
        // One long request must not lengthen the odds for all the others.
        self.tickets += tickets.min(16.0 * self.odds);
        let weight = self.odds / tickets;
        if weight > 1.0 {
            self.until_winner -= tickets;
            if self.until_winner > 0.0 {
                return None;
            }
            // Gaps vary, so that requests that come in a pattern can't fall in step with them.
            self.until_winner += self.odds * rand::random_range(1.0..1.1);
        }
        self.samples += 1.0;
        Some(if weight > 1.0 { weight * 1.05 } else { 1.0 })
    }

    fn set_odds(&mut self, now: Instant) {
        let periods = (now - self.began).div_duration_f64(PERIOD).max(0.001);
        let odds = (self.tickets / periods / SAMPLES).clamp(1.0, 16.0 * self.odds);
        *self = Self { odds, until_winner: odds * rand::random::<f64>(), ..Self::new(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For ten seconds of requests, of which every thousandth takes 10 s: how many were picked, and
    /// how many quick and slow ones they stand for.
    fn estimates(per_second: u32) -> (u32, f64, f64) {
        let start = Instant::now();
        let (mut sampler, mut picked, mut sums) = (Sampler::new(start), 0, [0.0; 2]);
        for request in 0..10 * per_second {
            let is_slow = request % 1000 == 0;
            let took = Duration::from_millis(if is_slow { 10_000 } else { 1 });
            if let Some(weight) = sampler.weigh(took, start + PERIOD * request / per_second) {
                picked += 1;
                sums[usize::from(is_slow)] += weight;
            }
        }
        (picked, sums[0], sums[1])
    }

    #[test]
    fn a_quiet_thread_counts_exactly_and_a_busy_one_nearly() {
        assert_eq!(estimates(50), (500, 499.0, 1.0));
        let (picked, quick, slow) = estimates(20_000);
        assert!(picked < 2000, "{picked}");
        assert!((190_000.0..210_000.0).contains(&quick), "{quick}");
        assert!((170.0..230.0).contains(&slow), "{slow}");
    }
}
