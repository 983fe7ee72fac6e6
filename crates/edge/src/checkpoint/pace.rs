//! How fast a checkpoint writes.
//!
//! The log's fsync queues behind whatever else the disk has been given. So a checkpoint goes in small
//! steps, synced as it goes, and no faster than it must to end before the next one is due.

use crate::Config;
use std::time::Duration;

/// A step is at most this many times its usual size, however far behind the checkpoint is.
const LARGEST_STEP: f64 = 256.0;

/// How far a checkpoint has come, and what has happened since it began.
pub struct Progress {
    pub done_bytes: u64,
    pub total_bytes: u64,
    pub elapsed: Duration,
    pub applied_bytes: u64,
    /// From 0 to 1 as the pages that wait for it fill the cache.
    pub cache_pressure: f64,
    pub urgent: bool,
}

impl Progress {
    /// How much to write now, or `None` to wait.
    pub fn step_bytes(&self, config: &Config) -> Option<u64> {
        let by_time = self.elapsed.as_secs_f64() / (config.checkpoint_every / 3).as_secs_f64();
        let by_bytes = self.applied_bytes as f64 / (0.75 * config.checkpoint_bytes as f64);
        let due = if self.urgent { 2.0 } else { by_time.max(by_bytes).max(self.cache_pressure) };
        let behind = due - self.done_bytes as f64 / self.total_bytes as f64;
        // A disk that can't keep up with small steps gets larger ones, with fewer pauses.
        let factor = 2f64.powf((behind - 0.05).max(0.0) * 20.0).min(LARGEST_STEP);
        (behind >= 0.0).then(|| (config.parcel_bytes as f64 / 2.0 * factor) as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::NodeId;

    #[test]
    fn steps_wait_when_ahead_and_grow_when_behind() {
        let config = Config::new(NodeId(1), "here", 0);
        let step = |done_bytes, applied_bytes| {
            let elapsed = config.checkpoint_every / 6;
            Progress {
                done_bytes,
                total_bytes: 100,
                elapsed,
                applied_bytes,
                cache_pressure: 0.0,
                urgent: false,
            }
            .step_bytes(&config)
        };
        assert_eq!(step(51, 0), None);
        assert_eq!(step(49, 0), Some(512 << 10));
        assert!(step(30, 0) > Some(2 << 20));
        assert_eq!(step(51, config.checkpoint_bytes), Some(128 << 20));
    }
}
