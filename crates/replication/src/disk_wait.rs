//! How long this node's disk has lately kept a call waiting.

use crate::timing;
use std::time::Duration;

#[derive(Clone, Default)]
pub(crate) struct DiskWait {
    /// The oldest open call, and when it was first seen to be that.
    oldest: Option<(u64, Duration)>,
    /// The longest wait in the last window, and in this one.
    longest: [Duration; 2],
    window_ends: Duration,
}

impl DiskWait {
    /// `now` leaves out pauses, in which a call may have ended with no thread awake to say so.
    pub fn look(&mut self, oldest_call: Option<u64>, now: Duration) {
        let known = self.oldest.filter(|(call, _)| Some(*call) == oldest_call);
        self.oldest = known.or(oldest_call.map(|call| (call, now)));
        if now >= self.window_ends {
            self.longest = [self.longest[1], Duration::ZERO];
            self.window_ends = now + timing::DISK_WINDOW;
        }
        let wait = self.oldest.map_or(Duration::ZERO, |(_, since)| now - since);
        self.longest[1] = self.longest[1].max(wait);
    }

    pub fn longest(&self) -> Duration {
        self.longest[0].max(self.longest[1])
    }

    pub fn is_stuck(&self) -> bool {
        self.longest() >= timing::STUCK_DISK
    }
}
