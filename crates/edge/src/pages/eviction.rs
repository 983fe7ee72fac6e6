//! Keeps all of a loop's caches within one budget, with one clock hand that goes round their pages.
//!
//! The hand earns its way by what the caches gain, so eviction costs a constant for each page even if
//! it can free nothing. Pages that only a checkpoint can free hurry the next one.

use crate::core::Core;
use crate::group::Group;
use tidewater_model::GroupId;

/// How many bytes of pages the hand may pass for each that the caches gain.
const EFFORT: u64 = 32;
/// And in one burst, which makes about a quarter of a millisecond.
const BURST_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Eviction {
    /// The hand is in this group's cache, or the next.
    group: GroupId,
    /// What the caches held after the last burst.
    cached_bytes: u64,
    /// How far the hand may go.
    earned_bytes: u64,
    /// The pages that it has found waiting for a checkpoint, in this lap and in the last.
    stuck_bytes: [u64; 2],
}

impl Eviction {
    /// The memory that a checkpoint would let the caches put to better use.
    pub fn stuck_bytes(&self) -> u64 {
        self.stuck_bytes[0].max(self.stuck_bytes[1])
    }

    pub fn note_checkpoint(&mut self) {
        (self.stuck_bytes, self.earned_bytes) = ([0; 2], EFFORT * self.cached_bytes);
    }
}

impl Core {
    pub(crate) fn shrink_caches(&mut self) {
        let (hand, budget) = (&mut self.eviction, self.env.cache_share.budget_bytes());
        let mut cached: u64 = self.groups.values().map(Group::cache_bytes).sum();
        let earned = hand.earned_bytes + EFFORT * cached.saturating_sub(hand.cached_bytes);
        let (earned, mut passed) = (earned.min(EFFORT * cached), 0);
        while cached > budget && passed < earned.min(BURST_BYTES) {
            let Some((&id, group)) = self.groups.range_mut(hand.group..).next() else {
                (hand.group, hand.stuck_bytes) = (GroupId::default(), [0, hand.stuck_bytes[0]]);
                continue;
            };
            cached -= group.cache_bytes();
            let step = group.evict_some();
            cached += group.cache_bytes();
            hand.group = GroupId(id.0 + u32::from(step.is_none()));
            let step = step.unwrap_or_default();
            passed += step.passed_bytes;
            hand.stuck_bytes[0] += step.stuck_bytes;
        }
        (hand.cached_bytes, hand.earned_bytes) = (cached, earned.saturating_sub(passed));
    }
}
