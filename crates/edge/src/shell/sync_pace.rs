//! Spaces the log's syncs while many clients write, so that more of them share each.
//!
//! A client that writes in sequence would only be slowed by that. Its next write never comes during a sync,
//! so syncs are spaced only while that often happens.

use std::time::{Duration, Instant};

/// From the start of one sync to the start of the next. See journal/several-loops.md.
const SPACING: Duration = Duration::from_millis(1);
/// Syncs are spaced while more came during this share of them. The latest has the second weight.
const OFTEN: f32 = 0.2;
const WEIGHT_OF_A_SYNC: f32 = 1.0 / 16.0;

#[derive(Default)]
pub struct SyncPace {
    last_began: Option<Instant>,
    overlaps: f32,
}

impl SyncPace {
    /// How long the next sync should wait.
    pub fn wait(&self, now: Instant) -> Duration {
        let last_began = self.last_began.filter(|_| self.overlaps >= OFTEN);
        last_began.map_or(Duration::ZERO, |began| (began + SPACING).saturating_duration_since(now))
    }

    pub fn note_sync(&mut self, began: Instant, has_more_come: bool) {
        self.last_began = Some(began);
        self.overlaps += WEIGHT_OF_A_SYNC * (f32::from(has_more_come) - self.overlaps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn syncs_are_spaced_only_while_writes_keep_coming_during_them() {
        let (now, mut pace) = (Instant::now(), SyncPace::default());
        let mut wait_after = |syncs, one_in| {
            (1..=syncs).for_each(|count| pace.note_sync(now, count % one_in == 0));
            pace.wait(now + SPACING / 4)
        };
        assert_eq!(
            wait_after(100, 20),
            Duration::ZERO,
            "a lone writer, beside idle groups' entries"
        );
        assert_eq!(wait_after(100, 3), SPACING * 3 / 4);
        assert_eq!(wait_after(16, 20), Duration::ZERO);
    }
}
