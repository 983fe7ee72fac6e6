//! One page in a leader's cache.
//!
//! A page that is newer than the packs can't be dropped, but it can shrink to the part that differs.
//! So changed pages crowd out little, and a view is loaded without reading the disk.

use super::sparse;
use crate::packs::{Slot, Slots, checksum};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_engine::{PAGE_BYTES, Page, Patch, leads_to_rows, prefetch};

/// How many of the clock's laps a page outlasts for each in which it was used, and at most. A new
/// one outlasts one lap, so a scan pushes out no page that is used again and again.
const LAPS_FOR_A_USE: u8 = 3;
const MOST_LAPS: u8 = 12;
/// Fetching any page costs the same, so one that takes a fraction of the room stays that many times as long.
/// A page of an index stays twice as long again.
const MOST_WORTH: u16 = 8;
const UNIT_BYTES: usize = 16;
/// The counts that lie before what an `Arc` holds.
const COUNTS_BYTES: usize = 2 * size_of::<usize>();
/// With these bytes apart, the runs of a full page take 1,024 from the allocator, and not its next size of 1,280.
const START_BYTES: usize = 20;

pub struct Kept {
    /// As in a [`Slot`].
    pub revision: u64,
    /// The first bytes of a whole page, or else its checksum.
    start: [u8; START_BYTES],
    runs: Arc<[u8]>,
    /// The mask of the chunks that may differ in the packs.
    changed: u64,
    /// Whether the runs go over zeros, and not over the packs' page.
    is_whole: bool,
    /// The memory of its runs, in [`UNIT_BYTES`]. The clock's hand needs that of every page that it passes.
    units: u8,
    laps: u8,
    is_used: AtomicBool,
}

impl Clone for Kept {
    fn clone(&self) -> Self {
        Self { runs: self.runs.clone(), is_used: self.is_used.load(Relaxed).into(), ..*self }
    }
}

/// What an `Arc` of this many bytes takes from the allocator, which has four sizes for each power of two.
pub fn shared_bytes(bytes: usize) -> usize {
    let asked = bytes + COUNTS_BYTES;
    let step = (asked.next_power_of_two() / 8).max(UNIT_BYTES);
    (asked + step - 1) & !(step - 1)
}

impl Kept {
    fn new(revision: u64, start: [u8; START_BYTES], runs: &[u8], changed: u64) -> Self {
        let units = shared_bytes(runs.len()) / UNIT_BYTES;
        let units = units.try_into().expect("a page's runs take at most 2.5 times its size");
        let (runs, is_used) = (runs.into(), false.into());
        Self { revision, start, runs, changed, is_whole: true, units, laps: 0, is_used }
    }

    fn whole(revision: u64, page: &Page, changed: u64) -> Self {
        let start = *page.first_chunk().expect("a page is longer");
        let kept =
            Self::new(revision, start, &sparse::without_zeros_from(page, START_BYTES), changed);
        Self { laps: kept.worth(), ..kept }
    }

    fn worth(&self) -> u8 {
        let bytes = self.bytes() as u16 + size_of::<Self>() as u16;
        let by_size = (PAGE_BYTES as u16 * 3 / 2 / bytes).clamp(1, MOST_WORTH) as u8;
        by_size << u8::from(leads_to_rows(self.start[0]))
    }

    /// A page that was read from the packs, and completed with `part` if there is one.
    pub fn fetched(slot: &Slot, part: Option<&Self>) -> Self {
        Self::whole(slot.revision, &slot.page, part.map_or(0, |part| part.changed))
    }

    /// A page of which the packs have nothing.
    pub fn added(revision: u64, page: &Page) -> Self {
        Self::whole(revision, page, u64::MAX)
    }

    /// What the packs lack of a page with this checksum.
    pub fn part(revision: u64, runs: &[u8], check: u32) -> Self {
        let mut start = [0; START_BYTES];
        start[..size_of::<u32>()].copy_from_slice(&check.to_le_bytes());
        Self { is_whole: false, ..Self::new(revision, start, runs, sparse::touched(runs)) }
    }

    pub fn is_whole(&self) -> bool {
        self.is_whole
    }

    /// Of its runs.
    pub fn bytes(&self) -> u64 {
        (usize::from(self.units) * UNIT_BYTES) as u64
    }

    /// Its part of the memory that it shares with its clones.
    pub fn share_of_bytes(&self) -> usize {
        self.bytes() as usize / Arc::strong_count(&self.runs) + size_of::<Self>()
    }

    pub fn prefetch(&self) {
        prefetch(self.runs.as_ptr(), self.runs.len());
    }

    /// For a page that is about to be dropped.
    pub fn prefetch_count(&self) {
        prefetch(self.runs.as_ptr().wrapping_sub(COUNTS_BYTES), 1);
    }

    /// For a whole page.
    pub fn copy_to(&self, page: &mut Page) {
        self.prefetch();
        page.fill(0);
        page[..START_BYTES].copy_from_slice(&self.start);
        sparse::apply(&self.runs, page);
    }

    pub fn is_used_again(&self) -> bool {
        self.laps > self.worth() || self.is_used.load(Relaxed)
    }

    pub fn note_use(&self) {
        // A store would take the line from the other threads that read this database.
        if !self.is_used.load(Relaxed) {
            self.is_used.store(true, Relaxed);
        }
    }

    /// What a patch makes of a whole page, which is also left in `page`.
    pub fn patched(&self, revision: u64, patch: Patch<'_>, page: &mut Page) -> Self {
        self.copy_to(page);
        let old = *page;
        patch.apply(page);
        let kept = Self::whole(revision, page, self.changed | sparse::differing(&old, page));
        Self { laps: self.laps, is_used: self.is_used.load(Relaxed).into(), ..kept }
    }

    /// Lays a part over the packs' page, which needn't be sound: if the result matches, it is right.
    /// Packs that have caught up give their own page, which may be a later one.
    pub fn complete(&self, packed: &Slots, number: u32) -> Option<Slot> {
        packed.slot(number).filter(|slot| slot.revision >= self.revision).or_else(|| {
            let mut page = *packed.numbers().contains(&number).then(|| packed.unchecked(number))?;
            sparse::apply(&self.runs, &mut page);
            self.start
                .starts_with(&checksum(&page).to_le_bytes())
                .then_some(Slot { revision: self.revision, page })
        })
    }

    /// Lets the clock's hand pass, and says whether the page's time is up.
    pub fn age(&mut self) -> bool {
        if std::mem::take(self.is_used.get_mut()) {
            let worth = self.worth();
            self.laps = (self.laps + LAPS_FOR_A_USE * worth).min(MOST_LAPS * worth);
            return false;
        }
        let is_up = self.laps == 0;
        self.laps = self.laps.saturating_sub(1);
        is_up
    }

    /// The packs have this revision.
    pub fn note_filed(&mut self) {
        self.changed = 0;
    }

    /// Keeps only what the packs lack, if that is much smaller.
    pub fn shrink(&mut self) {
        let changed_bytes = self.changed.count_ones() as usize * PAGE_BYTES / u64::BITS as usize;
        if self.is_whole && 2 * changed_bytes < self.runs.len() {
            let mut page = [0; PAGE_BYTES];
            self.copy_to(&mut page);
            let runs = sparse::of_chunks(&page, self.changed);
            *self = Self::part(self.revision, &runs, checksum(&page));
        }
    }
}
