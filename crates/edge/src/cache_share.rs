//! Splits the node's memory for pages among its loops.
//!
//! A loop's share follows how many bytes its cache has lately gained. Pages then stay about as long in
//! every loop, as they would under one hand. What a loop leaves unused is the others' to fill.

use crate::Config;
use crate::tally::Tally;

/// This part of the budget is split evenly, so that a quiet loop keeps its hottest pages.
const EVEN_PART: u64 = 4;
/// What was gained counts for about this many reviews.
const REVIEWS: u64 = 8;

/// A clone is another loop's.
#[derive(Clone)]
pub struct CacheShare {
    whole_bytes: u64,
    loops: u64,
    share_bytes: u64,
    held: Tally,
    gained_lately: Tally,
    gained_since_review: u64,
}

impl CacheShare {
    pub fn new(config: &Config) -> Self {
        let (whole_bytes, loops) = (config.page_cache_bytes, config.loops as u64);
        let (held, gained_lately, gained_since_review) = Default::default();
        let share_bytes = whole_bytes / loops;
        Self { whole_bytes, loops, share_bytes, held, gained_lately, gained_since_review }
    }

    /// What this loop's caches may hold now.
    pub fn budget_bytes(&self) -> u64 {
        let others = self.held.total() - self.held.own();
        self.share_bytes.max(self.whole_bytes.saturating_sub(others))
    }

    /// What all the node's caches hold.
    pub fn node_bytes(&self) -> u64 {
        self.held.total()
    }

    /// Takes what this loop's caches held before and after a burst's eviction.
    pub fn note_held(&mut self, before: u64, after: u64) {
        self.gained_since_review += before.saturating_sub(self.held.own());
        self.held.set(after);
    }

    /// Call it about once a second.
    pub fn review(&mut self) {
        let (lately, new) =
            (&mut self.gained_lately, std::mem::take(&mut self.gained_since_review));
        lately.set(lately.own() - lately.own() / REVIEWS + new);
        let even = self.whole_bytes / EVEN_PART / self.loops;
        let rest = u128::from(self.whole_bytes - even * self.loops);
        let earned = rest * u128::from(lately.own() + 1) / u128::from(lately.total() + self.loops);
        self.share_bytes = even + earned as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::NodeId;

    #[test]
    fn the_budget_goes_to_the_loop_that_gains_and_is_never_passed() {
        let config = Config { loops: 2, page_cache_bytes: 8000, ..Config::new(NodeId(1), "", 0) };
        let first = CacheShare::new(&config);
        let mut shares = [first.clone(), first];
        let mut run = |gains: [u64; 2]| {
            for _ in 0..100 {
                for (share, gain) in shares.iter_mut().zip(gains) {
                    let held = share.held.own() + gain;
                    share.note_held(held, held.min(share.budget_bytes()));
                    share.review();
                }
            }
            assert!(shares[0].node_bytes() <= 8020);
            shares.each_ref().map(|share| (share.held.own() + 50) / 100)
        };
        assert_eq!(run([1000, 0]), [80, 0]);
        assert_eq!(run([0, 1000]), [10, 70]);
        assert_eq!(run([3000, 1000]), [55, 25]);
    }
}
