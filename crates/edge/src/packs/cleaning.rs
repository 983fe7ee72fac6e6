//! Chooses the packs to empty, so that garbage stays bounded.
//!
//! A pack is emptied by appending what is live in it elsewhere. Packs of images go emptiest first,
//! so data that never changes is never moved. Packs of links go oldest first, since a chain is known
//! only by where it begins.

use super::Packs;
use super::writer::{Kind, Pack, WriterState};
use std::collections::BTreeSet;

/// Garbage may be this fraction of the live images' size, in packs of images and of links.
const IMAGE_GARBAGE: u64 = 3;
const LINK_GARBAGE: u64 = 8;
/// It comes down to this as the disk fills.
const LEAST_GARBAGE: u64 = 16;

/// What one group's checkpoint may do beyond appending its edits.
#[derive(Clone, Copy, Default)]
pub struct Allowance {
    pub pack_bytes: u64,
    /// What the disk has left before writes are refused.
    pub left_bytes: u64,
    /// How much it may write that could also wait. That includes a part of the disk's reserve.
    pub room_bytes: u64,
    /// About how much of that may go on emptying packs.
    pub cleaning_bytes: u64,
    /// And on [folding](super::folding) the chains that requests read.
    pub folding_bytes: u64,
}

#[derive(Default)]
pub(super) struct PacksToEmpty {
    pub packs: BTreeSet<u32>,
    /// How much is to be moved.
    pub bytes: u64,
}

impl Packs {
    /// How much must be moved to bring garbage within its bounds.
    pub fn cleaning_due(&self, allowance: Allowance) -> u64 {
        let unbounded = Allowance { room_bytes: u64::MAX, cleaning_bytes: u64::MAX, ..allowance };
        self.state.lock().to_empty(unbounded).bytes
    }

    /// Has checkpoints empty every pack that there is now. It waits for a checkpoint's step to end.
    pub fn condemn(&self) {
        let mut state = self.state.lock();
        state.condemned_below = state.next_serial;
        state.close(|_| true);
    }
}

impl WriterState {
    fn of_kind(&self, kind: Kind) -> Vec<&Pack> {
        self.packs.values().filter(|pack| pack.kind == kind).collect()
    }

    pub(super) fn to_empty(&self, allowance: Allowance) -> PacksToEmpty {
        let (mut images, mut links) = (self.of_kind(Kind::Images), self.of_kind(Kind::Links));
        let is_condemned = |pack: &Pack| pack.serial < self.condemned_below;
        images.sort_by_key(|it| (!is_condemned(it), (it.live_bytes << 10) / it.bytes.max(1)));
        links.sort_by_key(|pack| pack.serial);
        let sum =
            |packs: &[&Pack], of: fn(&Pack) -> u64| packs.iter().map(|it| of(it)).sum::<u64>();
        let needed = sum(&images, |pack| pack.live_bytes);
        let mut to_empty = PacksToEmpty::default();
        for (packs, fraction) in [(links, LINK_GARBAGE), (images, IMAGE_GARBAGE)] {
            let bound = allowance.left_bytes.clamp(needed / LEAST_GARBAGE, needed / fraction);
            // A small group is left alone until it would gain something worth a sync.
            let mut allowed = bound + allowance.pack_bytes / 32 + sum(&packs, |it| it.live_bytes);
            let mut held = sum(&packs, |pack| pack.bytes);
            for pack in packs {
                let is_affordable = to_empty.bytes < allowance.cleaning_bytes
                    && to_empty.bytes + pack.live_bytes <= allowance.room_bytes;
                if (held <= allowed && !is_condemned(pack)) || !is_affordable {
                    break;
                }
                (held, allowed) = (held - pack.bytes, allowed - pack.live_bytes);
                to_empty.bytes += pack.live_bytes;
                to_empty.packs.insert(pack.id);
            }
        }
        to_empty
    }

    /// Drops the packs that no block needs any more.
    pub(super) fn forget_unused(&mut self) {
        let starts = self.of_kind(Kind::Links).into_iter().filter(|pack| pack.live_bytes > 0);
        let oldest = starts.map(|pack| pack.serial).min().unwrap_or(u64::MAX);
        let is_unused = |_: &u32, pack: &mut Pack| match pack.kind {
            Kind::Images => pack.live_bytes == 0,
            Kind::Links => pack.serial < oldest,
        };
        let unused: Vec<_> = self.packs.extract_if(.., is_unused).map(|(id, _)| id).collect();
        self.close(|id| unused.contains(&id));
    }
}
