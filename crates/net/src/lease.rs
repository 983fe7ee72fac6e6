//! Bounds how long after its caller has given up a call may still take effect.
//!
//! Each end tells the other its steady clock now and then. A caller that is waiting keeps saying
//! what the callee's clock reads at least, and the callee may act until [`LEASE`] after that
//! reading. A renewal that is held up on the way therefore gains nothing, and no two clocks are
//! compared but for their rates.

use crate::upkeep::TICK;
use std::time::Duration;

pub const LEASE: Duration = Duration::from_secs(3);
/// This long after a caller has stopped waiting, its lease has run out.
pub const LEASE_HAS_ENDED: Duration = LEASE.saturating_add(Duration::from_millis(200));
/// Two steady clocks differ in rate by less than one part in this many.
const DRIFT: u32 = 1000;
/// A renewal that is further ahead than this shows that one of the clocks has jumped or stood still.
const MOST_AHEAD: Duration = Duration::from_millis(100);
const TELL_CLOCK_EVERY: Duration = Duration::from_secs(30);

/// One connection's, in both directions. Its times are of the [`boot_clock`](crate::boot_clock), and peers
/// are told them in milliseconds.
pub(crate) struct Lease {
    /// Our clock's zero, from before the peer could send a call.
    zero: Duration,
    /// A reading of the peer's clock, and when it arrived.
    peers_clock: Option<(Duration, Duration)>,
    renewed: Option<Duration>,
    told_clock: Option<Duration>,
    /// The peer was still waiting for its calls at this time.
    peer_waited: Duration,
}

impl Lease {
    pub fn new(zero: Duration) -> Self {
        Self { zero, peers_clock: None, renewed: None, told_clock: None, peer_waited: zero }
    }

    /// When the peer's calls may no longer take effect.
    pub fn ends(&self) -> Duration {
        self.peer_waited + LEASE
    }

    /// Our clock, if it is time to tell it.
    pub fn clock_to_tell(&mut self, now: Duration) -> Option<u64> {
        self.told_clock.is_none_or(|told| now - told > TELL_CLOCK_EVERY).then_some(())?;
        self.told_clock = Some(now);
        Some((now - self.zero).as_millis() as u64)
    }

    pub fn hear_clock(&mut self, reading: u64, now: Duration) {
        let known = self.least_peers_clock(now).unwrap_or_default();
        self.peers_clock = Some((known.max(Duration::from_millis(reading)), now));
    }

    /// A renewal, unless the last one is fresh.
    pub fn renewal(&mut self, now: Duration) -> Option<u64> {
        let reading = self.least_peers_clock(now)?;
        self.renewed.is_none_or(|renewed| now - renewed >= TICK / 2).then_some(())?;
        self.renewed = Some(now);
        Some(reading.as_millis() as u64)
    }

    /// Returns whether the peer's idea of our clock can still be trusted.
    #[must_use]
    pub fn hear_renewal(&mut self, reading: u64, now: Duration) -> bool {
        let (reading, clock) = (Duration::from_millis(reading), now - self.zero);
        if reading + LEASE / 3 < clock {
            // The last reading that it got may have been held up.
            self.told_clock = None;
        }
        let is_sound = reading <= clock + MOST_AHEAD;
        if is_sound {
            self.peer_waited = self.peer_waited.max(self.zero + reading);
        }
        is_sound
    }

    fn least_peers_clock(&self, now: Duration) -> Option<Duration> {
        let (reading, heard) = self.peers_clock?;
        Some(reading + (now - heard) - (now - heard) / DRIFT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_renewal_counts_from_when_it_was_sent_however_late_it_comes() {
        let at = Duration::from_secs;
        let (mut caller, mut callee) = (Lease::new(at(0)), Lease::new(at(5)));
        caller.hear_clock(callee.clock_to_tell(at(6)).unwrap(), at(7));
        let renewal = caller.renewal(at(100)).unwrap();
        assert!(callee.hear_renewal(renewal, at(200)));
        assert!((at(98) + LEASE..at(100) + LEASE).contains(&callee.ends()));
        assert!(!callee.hear_renewal(renewal, at(90)));
    }
}
