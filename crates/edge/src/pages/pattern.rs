//! Guesses which pages a request will want next, from those that it has read.
//!
//! A device takes about as long for 24 KB as for 4, and serves only so many reads a second. But most
//! requests want one page here and one there, so neighbours are fetched only for one that is seen
//! to walk through them.

use crate::packs::BLOCK_PAGES;
use std::ops::Range;

/// A table's leaves lie at most this far apart if they were written together, with its indexes' between.
const NEAR_PAGES: u32 = 4;
/// A walk gets runs after this many steps in one direction.
const STEPS_OF_A_WALK: i32 = 2;
const RUN_PAGES: u32 = 24;
/// A join walks through several tables and indexes by turns.
const WALKS: usize = 6;
/// After this many fetches a request is taken for a scan, which will want all pages in some order.
const SCAN_FETCHES: u32 = 256;
const SCAN_RUN_PAGES: u32 = 16;

#[derive(Default)]
pub struct Pattern {
    /// The newest first.
    walks: [Walk; WALKS],
    pub fetches: u32,
}

#[derive(Clone, Copy, Default)]
struct Walk {
    last: u32,
    /// Negative if it goes backwards.
    steps: i32,
}

impl Pattern {
    /// Returns how many steps its walk has made, which is negative if that goes backwards.
    pub fn note_read(&mut self, number: u32) -> i32 {
        let near = self.walks.iter().position(|it| it.last.abs_diff(number) <= NEAR_PAGES);
        let steps = near.map_or(0, |near| {
            let Walk { last, steps } = self.walks[near];
            let step = number.cmp(&last) as i32;
            if steps * step < 0 { step } else { steps + step }
        });
        self.walks.copy_within(..near.unwrap_or(WALKS - 1), 1);
        self.walks[0] = Walk { last: number, steps };
        steps
    }

    /// What to fetch for the page that was noted last. It lies within one block.
    pub fn next_fetch(&mut self) -> Range<u32> {
        self.fetches += 1;
        let Walk { last, steps } = self.walks[0];
        let block = last - last % BLOCK_PAGES;
        if self.fetches > SCAN_FETCHES {
            let start = last - last % SCAN_RUN_PAGES;
            start..start + SCAN_RUN_PAGES
        } else if steps >= STEPS_OF_A_WALK {
            last..(last + RUN_PAGES).min(block + BLOCK_PAGES)
        } else if steps <= -STEPS_OF_A_WALK {
            (last + 1).saturating_sub(RUN_PAGES).max(block)..last + 1
        } else {
            last..last + 1
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fetch_after(reads: &[u32]) -> Range<u32> {
        let mut pattern = Pattern::default();
        reads.iter().for_each(|number| _ = pattern.note_read(*number));
        pattern.next_fetch()
    }

    #[test]
    fn only_a_walk_gets_a_run_and_that_lies_ahead_of_it() {
        assert_eq!(fetch_after(&[300, 700, 650]), 650..651);
        assert_eq!(fetch_after(&[650, 651]), 651..652);
        assert_eq!(fetch_after(&[650, 652, 651]), 651..652);
        assert_eq!(fetch_after(&[650, 651, 653]), 653..677);
        assert_eq!(fetch_after(&[650, 300, 651, 900, 653]), 653..677);
        assert_eq!(fetch_after(&[698, 699, 700]), 700..704);
        assert_eq!(fetch_after(&[653, 651, 650]), 640..651);
    }
}
