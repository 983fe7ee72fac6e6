//! How a block's slots lie in a pack: each in the least of eight sizes that holds it without its zeros.
//!
//! The block's head has the sizes. So one read finds any page, and damage to one spares the others.

use super::BLOCK_PAGES;
use super::slots::{SLOT_BYTES, TRAILER_BYTES};
use crate::pages::sparse;
use serde::{Deserialize, Serialize};

/// The first holds a page as it is, as all did up to 0.3.1. The second holds an empty table or index.
const SIZES: [usize; 8] = [SLOT_BYTES, 24, 80, 176, 336, 544, 736, 896];

/// For each bit of a place in [`SIZES`], the mask of the pages that have it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Sizes([u64; 3]);

impl Sizes {
    pub fn of(self, page: usize) -> usize {
        SIZES[self.0.iter().rev().fold(0, |place, mask| place << 1 | (mask >> page & 1) as usize)]
    }

    /// What the first `pages` pages take together.
    pub fn of_first(self, pages: u32) -> usize {
        let first = u64::MAX.unbounded_shr(BLOCK_PAGES - pages);
        let count = |place: usize| {
            let agreeing =
                |bit: usize| if place >> bit & 1 == 1 { self.0[bit] } else { !self.0[bit] };
            (first & agreeing(0) & agreeing(1) & agreeing(2)).count_ones() as usize
        };
        SIZES.iter().enumerate().map(|(place, size)| size * count(place)).sum()
    }
}

pub fn pack(slots: &[u8]) -> (Sizes, Vec<u8>) {
    let (mut sizes, mut image) = (Sizes::default(), Vec::with_capacity(slots.len()));
    for (index, slot) in slots.chunks(SLOT_BYTES).enumerate() {
        let (page, trailer) = slot.split_first_chunk().expect("a whole slot");
        let runs = sparse::without_zeros(page);
        let fits = |place: &usize| SIZES[*place] >= runs.len() + TRAILER_BYTES;
        let place = (1..SIZES.len()).find(fits).unwrap_or(0);
        let padded = image.len() + SIZES[place] - TRAILER_BYTES;
        image.extend_from_slice(if place == 0 { page } else { &runs });
        image.resize(padded, 0);
        image.extend_from_slice(trailer);
        for (bit, mask) in sizes.0.iter_mut().enumerate() {
            *mask |= (place as u64 >> bit & 1) << index;
        }
    }
    (sizes, image)
}

/// `stored` has some pages of an image, from `first` on. `slots` must be zeros.
pub fn unpack(sizes: Sizes, first: u32, mut stored: &[u8], slots: &mut [u8]) {
    for (slot, index) in slots.chunks_mut(SLOT_BYTES).zip(first as usize..) {
        let Some(one) = stored.split_off(..sizes.of(index)) else { return };
        if one.len() == SLOT_BYTES {
            slot.copy_from_slice(one);
            continue;
        }
        let (runs, trailer) = one.split_at(one.len() - TRAILER_BYTES);
        let (page, rest) = slot.split_first_chunk_mut().expect("a whole slot");
        sparse::apply(runs, page);
        rest.copy_from_slice(trailer);
    }
}
