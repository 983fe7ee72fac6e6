//! Chooses the blocks whose chains are worth folding into their images, for the sake of reads.
//!
//! A page that a chain edits costs a request several reads, and a page of an image one. A new image
//! costs about as much as a few of those, so a block gets one once requests have paid that much. What
//! is written for this is thereby in proportion to what is read, and followers write nothing more.

use super::{Head, Packs};
use crate::pages::FileId;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// One request's reading of a chain costs about as much as this many bytes of a new image.
const BYTES_FOR_A_READ: u64 = 8 << 10;
const LEAST_READS: u64 = 2;
/// How many blocks are counted between two checkpoints, and carried from one to the next.
const COUNTED_BLOCKS: usize = 100_000;

pub(super) type Counts = FxHashMap<(FileId, u32), u32>;

/// How often requests have fetched pages that have changed since their blocks' images were written.
#[derive(Default)]
pub(super) struct Demand {
    counts: Counts,
    is_due: bool,
}

fn is_worth_folding(head: &Head, reads: u32) -> bool {
    u64::from(reads) >= LEAST_READS.max(head.image_bytes() / BYTES_FOR_A_READ)
}

impl Packs {
    /// The change is in the block's chain, or the next checkpoint would put it there.
    pub(super) fn note_fetch_of_changed_page(&self, file: FileId, block: u32, head: &Head) {
        let Demand { counts, is_due } = &mut *self.demand.lock();
        if counts.len() < COUNTED_BLOCKS || counts.contains_key(&(file, block)) {
            let reads = counts.entry((file, block)).or_default();
            *reads = reads.saturating_add(1);
            *is_due |= is_worth_folding(head, *reads);
        }
    }

    /// Whether a checkpoint has a chain to fold, even if nothing has changed.
    pub fn wants_folding(&self) -> bool {
        self.demand.lock().is_due
    }

    /// The blocks that were read most, with images of about this many bytes together. The counts of
    /// the others are `carried` to the next call.
    pub(super) fn choose_folds(&self, carried: &mut Counts, bytes: u64) -> BTreeSet<(FileId, u32)> {
        let Demand { counts, .. } = std::mem::take(&mut *self.demand.lock());
        for (block, reads) in counts {
            let all = carried.entry(block).or_default();
            *all = all.saturating_add(reads);
        }
        let mut counts = Vec::from_iter(carried.drain());
        counts.sort_unstable_by_key(|&(block, reads)| (Reverse(reads), block));
        let (mut chosen, mut chosen_bytes) = (BTreeSet::new(), 0);
        for ((file, block), reads) in counts {
            let head = self.index.read().get(file, block);
            if chosen_bytes < bytes && is_worth_folding(&head, reads) {
                chosen_bytes += head.image_bytes();
                chosen.insert((file, block));
            } else if head.exists() && carried.len() < COUNTED_BLOCKS {
                carried.insert((file, block), reads);
            }
        }
        chosen
    }
}
