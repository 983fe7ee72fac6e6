//! Reads ahead in a pack for as long as a reader moves forward through it.
//!
//! The kernel's own read-ahead is off for packs. It fetches megabytes for two reads that happen to
//! be neighbours, and nothing for a checkpoint that skips a little between one link and the next.

use std::ops::Range;

/// One more read from the device costs about as much as this many more bytes in one.
const GAP_BYTES: u64 = 32 << 10;
const MOST_BYTES: u64 = 2 << 20;

#[derive(Default)]
pub struct ReadAhead {
    /// What the reads that followed each other closely have spanned.
    streak: Option<Range<u64>>,
    fetched_to: u64,
}

impl ReadAhead {
    /// What to fetch beside this read. At most a third of what a streak fetches is in vain.
    pub fn after(&mut self, read: Range<u64>) -> Option<Range<u64>> {
        let goes_on = |it: &&mut Range<u64>| (it.start..it.end + GAP_BYTES).contains(&read.start);
        let Some(streak) = self.streak.as_mut().filter(goes_on) else {
            (self.fetched_to, self.streak) = (read.end, Some(read));
            return None;
        };
        streak.end = streak.end.max(read.end);
        let ahead = ((streak.end - streak.start) / 2).min(MOST_BYTES);
        let end = streak.end + ahead;
        (self.fetched_to < streak.end + ahead / 2)
            .then(|| std::mem::replace(&mut self.fetched_to, end).max(read.start)..end)
    }
}
