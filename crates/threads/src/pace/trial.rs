//! Finds out whether a node's clients would send more if it answered sooner.
//!
//! Requests from many independent users arrive at their own rate, so beats save CPU and cost
//! no throughput. A few clients that wait for each reply slow down with the node. No single request
//! shows which kind it is. So for a moment in every period the node does the opposite of what it
//! has been doing, and compares the rates. The moment is by the wall clock, because a request waits
//! at up to three nodes, and they should all try at once.

use std::time::Duration;
use tidewater_model::Timestamp;

const PERIOD: Duration = Duration::from_secs(2);
/// The trial ends each period, and is compared with the stretch just before it.
const TRIAL: Duration = Duration::from_millis(50);
const REFERENCE: Duration = Duration::from_millis(200);
/// With fewer arrivals a second than this, a beat would gather too few to be worth the wait.
const LEAST_RATE: f64 = 4000.0;
/// Beats must keep this share of the rate. Chance alone rarely takes it lower.
const KEPT_SHARE: f64 = 0.75;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    Usual,
    Reference,
    Trial,
}

impl Phase {
    fn at(now: Timestamp) -> Self {
        let period = PERIOD.as_micros() as i64;
        match Duration::from_micros((period - now.0.rem_euclid(period)) as u64) {
            left if left <= TRIAL => Self::Trial,
            left if left <= TRIAL + REFERENCE => Self::Reference,
            _ => Self::Usual,
        }
    }
}

#[derive(Default)]
pub struct Trials {
    beats: bool,
    phase: Phase,
    /// When the phase began, and how many requests had arrived by then.
    began: (Timestamp, usize),
    reference_rate: f64,
}

impl Trials {
    /// Whether to keep to beats just now, given how many requests have ever arrived.
    pub fn wants_beats(&mut self, now: Timestamp, arrivals: usize) -> bool {
        let phase = Phase::at(now);
        if phase != self.phase {
            let (began, earlier) = std::mem::replace(&mut self.began, (now, arrivals));
            self.end_phase((arrivals - earlier) as f64 / now.since(began).max(TRIAL).as_secs_f64());
            self.phase = phase;
        }
        match phase {
            Phase::Trial => !self.beats && self.reference_rate >= LEAST_RATE,
            _ => self.beats,
        }
    }

    fn end_phase(&mut self, rate: f64) {
        if self.phase == Phase::Trial {
            let usual = self.reference_rate;
            let (long, short) = if self.beats { (usual, rate) } else { (rate, usual) };
            self.beats = long >= KEPT_SHARE * short && usual >= LEAST_RATE;
        } else {
            self.reference_rate = rate;
            self.beats &= rate >= LEAST_RATE;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share of ten seconds that is spent on beats, with clients that send this many
    /// requests a millisecond without beats and with them.
    fn long_share(trials: &mut Trials, clock: &mut (i64, usize), short: usize, long: usize) -> f64 {
        let is_long = |_: &u32| {
            let is_long = trials.wants_beats(Timestamp(clock.0), clock.1);
            *clock = (clock.0 + 1000, clock.1 + if is_long { long } else { short });
            is_long
        };
        (0..10_000).filter(is_long).count() as f64 / 10_000.0
    }

    #[test]
    fn beats_are_kept_only_while_that_costs_no_throughput() {
        let (mut trials, mut clock) = (Trials::default(), (0, 0));
        let mut settled = |short, long| {
            long_share(&mut trials, &mut clock, short, long);
            long_share(&mut trials, &mut clock, short, long)
        };
        assert_eq!(settled(10, 10), 0.975, "independent users");
        assert_eq!(settled(30, 10), 0.025, "clients that wait for each reply");
        assert_eq!(settled(10, 9), 0.975, "mostly independent users");
        assert_eq!(settled(2, 2), 0.0, "too few to gather");
    }
}
