//! A run of pages, each in a slot with the revision that last changed it and a checksum.
//!
//! An edit brings the checksum that the leader logged, and the slot takes that one. So a page that
//! was damaged, or has drifted from the leader's, goes on failing however often it is rewritten.

use super::edits::{self, Edit};
use std::ops::Range;
use tidewater_engine::{PAGE_BYTES, Page};
use tidewater_model::DbId;

pub const TRAILER_BYTES: usize = 12;
pub const SLOT_BYTES: usize = PAGE_BYTES + TRAILER_BYTES;

pub fn checksum(page: &Page) -> u32 {
    crc32fast::hash(page)
}

/// Ties a checksum to its place, so that a page written to the wrong one fails it.
fn trailer(checksum: u32, db: DbId, number: u32, revision: u64) -> [u8; TRAILER_BYTES] {
    let mix =
        |hash: u64, word: u64| (hash ^ word).wrapping_mul(0x9E37_79B9_7F4A_7C15).rotate_left(29);
    let place = [db.0, number.into(), revision].into_iter().fold(1, mix);
    let mut trailer = [0; TRAILER_BYTES];
    trailer[..8].copy_from_slice(&revision.to_le_bytes());
    trailer[8..].copy_from_slice(&(checksum ^ (place ^ (place >> 32)) as u32).to_le_bytes());
    trailer
}

/// Ties the checksums of some slots to another database. One that failed goes on failing.
pub fn retie(slots: &mut [u8], first: u32, from: DbId, to: DbId) {
    for (slot, number) in slots.chunks_mut(SLOT_BYTES).zip(first..) {
        let (revision, check) = slot[PAGE_BYTES..].split_first_chunk_mut().expect("a trailer");
        let [old, new] = [from, to].map(|db| trailer(0, db, number, u64::from_le_bytes(*revision)));
        check.iter_mut().zip(8..).for_each(|(byte, at)| *byte ^= old[at] ^ new[at]);
    }
}

/// A page with the revision that last changed it, or a later one at which it was still the same.
#[derive(Clone)]
pub struct Slot {
    pub revision: u64,
    pub page: Page,
}

pub struct Slots {
    db: DbId,
    numbers: Range<u32>,
    bytes: Vec<u8>,
}

impl Slots {
    /// All of them zeros, which fail their checksums.
    pub fn new(db: DbId, numbers: Range<u32>) -> Self {
        Self { db, bytes: vec![0; numbers.len() * SLOT_BYTES], numbers }
    }

    pub fn numbers(&self) -> Range<u32> {
        self.numbers.clone()
    }

    pub(super) fn bytes_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }

    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// A slot as it is, whether sound or not.
    pub(super) fn raw(&self, number: u32) -> &[u8] {
        &self.bytes[(number - self.numbers.start) as usize * SLOT_BYTES..][..SLOT_BYTES]
    }

    pub(super) fn raw_mut(&mut self, number: u32) -> &mut [u8] {
        &mut self.bytes[(number - self.numbers.start) as usize * SLOT_BYTES..][..SLOT_BYTES]
    }

    fn parts(&self, number: u32) -> (&Page, &[u8]) {
        self.raw(number).split_first_chunk().expect("a whole slot")
    }

    fn parts_mut(&mut self, number: u32) -> (&mut Page, &mut [u8]) {
        self.raw_mut(number).split_first_chunk_mut().expect("a whole slot")
    }

    fn claimed_revision(&self, number: u32) -> u64 {
        u64::from_le_bytes(*self.parts(number).1.first_chunk().expect("eight bytes"))
    }

    fn vouches_for(&self, number: u32, page: &Page) -> bool {
        let revision = self.claimed_revision(number);
        revision > 0 && self.parts(number).1 == trailer(checksum(page), self.db, number, revision)
    }

    /// A page and its revision, or `None` if it isn't here or fails its checksum.
    pub fn get(&self, number: u32) -> Option<(u64, &Page)> {
        let page = self.numbers.contains(&number).then(|| self.unchecked(number))?;
        self.vouches_for(number, page).then(|| (self.claimed_revision(number), page))
    }

    pub fn slot(&self, number: u32) -> Option<Slot> {
        self.get(number).map(|(revision, &page)| Slot { revision, page })
    }

    /// A page's bytes as they are.
    pub fn unchecked(&self, number: u32) -> &Page {
        self.parts(number).0
    }

    pub fn damaged(&self) -> impl Iterator<Item = u32> {
        self.numbers().filter(|number| self.get(*number).is_none())
    }

    pub(super) fn put(&mut self, number: u32, revision: u64, page: &Page) {
        let new = trailer(checksum(page), self.db, number, revision);
        let (place, old) = self.parts_mut(number);
        *place = *page;
        old.copy_from_slice(&new);
    }

    /// Puts a page in its slot if it is the very one that the slot's checksum was made for.
    pub(super) fn restore(&mut self, number: u32, page: &Page) -> bool {
        let is_right = self.vouches_for(number, page);
        if is_right {
            *self.parts_mut(number).0 = *page;
        }
        is_right
    }

    /// Makes the pages in a block's mask fail their checksums, since they lack some edits.
    pub(super) fn spoil(&mut self, mask: u64) {
        for number in self.numbers().filter(|number| mask & super::bit(*number) != 0) {
            self.parts_mut(number).1.fill(0);
        }
    }

    /// Applies those of a block's edits that are for these pages. A page that a peer has lent, or
    /// that a checkpoint has written meanwhile, may have them already.
    pub fn apply(&mut self, edits: &[u8]) {
        for (revision, edit) in edits::decode(edits) {
            let (db, number) = (self.db, edit.number());
            if !self.numbers.contains(&number)
                || (self.claimed_revision(number) >= revision && self.get(number).is_some())
            {
                continue;
            }
            match edit {
                Edit::Whole { page, .. } => {
                    self.put(number, revision, page.try_into().expect("a whole page"))
                }
                Edit::Patch { patch, check } => {
                    let (page, old) = self.parts_mut(number);
                    patch.apply(page);
                    old.copy_from_slice(&trailer(u32::from_le_bytes(check), db, number, revision));
                }
            }
        }
    }
}
