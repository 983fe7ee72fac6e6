//! Makes a full edge take requests in batches, so that they share wake-ups, sends and syncs.
//!
//! A thread that wakes for each packet spends more on waking than on SQL. That does no harm while it
//! has time to spare. Once it has none, the [`plan`](crate::plan) has it read clients' requests only
//! on a beat, which falls at the same instants on every node. Each batch then runs through its
//! forwarding, SQL and replies without a pause.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Timestamp;

/// Each beat is twice the one before, so nodes with different loads still share the longer's instants.
pub(crate) const SHORTEST_BEAT: Duration = Duration::from_micros(250);
/// A read waits half of one on average, and a write one and a half.
pub(crate) const LONGEST_BEAT: Duration = Duration::from_micros(2000);
/// Spacing syncs by less saves little, as a disk takes about half of it for each.
const SHORTEST_SYNC_GAP: Duration = Duration::from_millis(1);

/// One node's load, and the pace that suits it.
#[derive(Default)]
pub struct Pace {
    /// The SQL requests that this node has taken from clients and not yet answered.
    pub in_flight: AtomicUsize,
    beat_micros: AtomicU64,
}

/// When to sync the node's log, while its syncs are spaced.
#[derive(Debug, PartialEq)]
pub struct NextSync {
    pub wait: Duration,
    /// How far apart syncs start.
    pub period: Duration,
    /// A sync that takes less ends before the next beat, when the serving thread will wake anyway.
    pub until_beat: Duration,
}

impl Pace {
    /// Zero while requests are read as they come.
    pub fn beat(&self) -> Duration {
        Duration::from_micros(self.beat_micros.load(Relaxed))
    }

    pub(crate) fn set_beat(&self, beat: Duration) {
        self.beat_micros.store(beat.as_micros() as u64, Relaxed);
    }

    pub fn is_on_beats(&self) -> bool {
        !self.beat().is_zero()
    }

    /// `None` while requests are read as they come.
    pub(crate) fn until_beat(&self) -> Option<Duration> {
        let beat = Some(self.beat()).filter(|beat| !beat.is_zero())?;
        Some(until_next(beat, Duration::ZERO, Timestamp::now()))
    }

    /// `None` while each sync should start as soon as it can.
    pub fn next_sync(&self) -> Option<NextSync> {
        let period = Some(self.beat()).filter(|beat| *beat > SHORTEST_BEAT)?.max(SHORTEST_SYNC_GAP);
        // By then the beat's writes have reached every member.
        let until_beat = period / 4;
        let wait = until_next(period, period - until_beat, Timestamp::now());
        Some(NextSync { wait, period, until_beat })
    }
}

/// Until the wall clock is next `offset` past a multiple of `period`.
fn until_next(period: Duration, offset: Duration, now: Timestamp) -> Duration {
    let past = (now.0 - offset.as_micros() as i64).rem_euclid(period.as_micros() as i64);
    period - Duration::from_micros(past as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_are_spaced_only_on_long_beats() {
        let pace = Pace::default();
        assert_eq!((pace.until_beat(), pace.next_sync()), (None, None));
        pace.set_beat(SHORTEST_BEAT);
        assert!(pace.until_beat().unwrap() <= SHORTEST_BEAT);
        assert_eq!(pace.next_sync(), None);
        pace.set_beat(LONGEST_BEAT);
        assert_eq!(pace.next_sync().unwrap().period, LONGEST_BEAT);
    }

    #[test]
    fn the_next_sync_is_within_one_beat_and_never_now() {
        let wait = |now| until_next(LONGEST_BEAT, LONGEST_BEAT * 3 / 4, Timestamp(now)).as_micros();
        assert_eq!([8000, 9499, 9500, 9501, -1].map(wait), [1500, 1, 2000, 1999, 1501]);
    }
}
