//! The pages of one database that are in memory. A clone is cheap, and never sees later changes.

use super::kept::{Kept, shared_bytes};
use std::sync::Arc;
use tidewater_engine::prefetch;

const LEAF_PAGES: u32 = crate::packs::BLOCK_PAGES;
/// A change beside a clone copies one leaf, one branch and the list of branches.
const BRANCH_LEAVES: usize = 128;
/// How many leaves' places the clock's hand passes in one step.
const STEP_LEAVES: usize = 32;
/// A leaf's room grows by this many pages.
const ROOM_STEP: usize = 4;
/// How many of the pages that follow one are fetched into the CPU's cache, for a reader that walks.
const PREFETCHED_PAGES: usize = 2;

type Branch = Arc<[Option<Leaf>]>;

/// It lies in its branch, so a page is two steps from there.
#[derive(Clone, Default)]
struct Leaf {
    /// A bit for each of `pages`, which are in order. The rest of that is room for more.
    present: u64,
    pages: Arc<[Option<Kept>]>,
}

#[derive(Clone, Default)]
pub struct Table {
    branches: Arc<[Branch]>,
    /// No leaf has ever had this index, or a higher one.
    leaves: usize,
    bytes: u64,
    /// The leaf at which eviction goes on.
    hand: usize,
    /// Every page that has changed after this revision is here.
    pub complete_after: u64,
    /// All that it has ever let go of. A clone may still hold that.
    pub dropped_bytes: u64,
}

/// What one step of the clock's hand has passed.
#[derive(Default)]
pub struct Passed {
    pub bytes: u64,
    /// Pages that would have gone if the packs had them.
    pub stuck_bytes: u64,
    /// Whether any page stays for its own sake.
    pub has_wanted: bool,
    pub is_first: bool,
    pub is_last: bool,
}

impl Leaf {
    /// Where a page is in `pages`, or else would be.
    fn find(&self, number: u32) -> Result<usize, usize> {
        let bit = 1 << (number % LEAF_PAGES);
        let place = (self.present & (bit - 1)).count_ones() as usize;
        if self.present & bit == 0 { Err(place) } else { Ok(place) }
    }

    fn len(&self) -> usize {
        self.present.count_ones() as usize
    }

    /// Its own memory, without its pages' runs.
    fn bytes(&self) -> u64 {
        if self.pages.is_empty() { 0 } else { shared_bytes(size_of_val(&*self.pages)) as u64 }
    }

    fn fit_room_to(&mut self, count: usize) {
        let old = Arc::make_mut(&mut self.pages);
        let room = 0..count.next_multiple_of(ROOM_STEP);
        self.pages = room.map(|at| old.get_mut(at).and_then(Option::take)).collect();
    }

    /// The mask of the pages that were used again after they came.
    fn used_again(&self) -> u64 {
        let offsets = (0..LEAF_PAGES).filter(|offset| self.present >> offset & 1 == 1);
        let pages = offsets.zip(self.pages.iter().flatten());
        pages.fold(0, |mask, (offset, page)| mask | u64::from(page.is_used_again()) << offset)
    }
}

fn grown_to<T: Clone + Default>(items: &mut Arc<[T]>, index: usize) -> &mut T {
    if items.len() <= index {
        let item = |at| items.get(at).cloned().unwrap_or_default();
        *items = (0..(index + 1).next_power_of_two()).map(item).collect();
    }
    &mut Arc::make_mut(items)[index]
}

fn leaf_place(branches: &mut Arc<[Branch]>, index: usize) -> &mut Option<Leaf> {
    grown_to(grown_to(branches, index / BRANCH_LEAVES), index % BRANCH_LEAVES)
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub fn bytes(&self) -> u64 {
        self.bytes + (self.leaves * size_of::<Leaf>()) as u64
    }

    fn leaf(&self, index: usize) -> Option<&Leaf> {
        self.branches.get(index / BRANCH_LEAVES)?.get(index % BRANCH_LEAVES)?.as_ref()
    }

    pub fn get(&self, number: u32) -> Option<&Kept> {
        let leaf = self.leaf((number / LEAF_PAGES) as usize)?;
        leaf.pages.get(leaf.find(number).ok()?)?.as_ref()
    }

    pub fn prefetch_first_leaf(&self, pages: usize) {
        let bytes = |leaf: &Leaf| leaf.len().min(pages) * size_of::<Kept>();
        self.leaf(0).inspect(|leaf| prefetch(leaf.pages.as_ptr(), bytes(leaf)));
    }

    /// Has the CPU fetch the next pages that are here, or those before.
    pub fn prefetch_beyond(&self, number: u32, goes_forward: bool) {
        let Some(leaf) = self.leaf((number / LEAF_PAGES) as usize) else { return };
        let Ok(place) = leaf.find(number) else { return };
        let near = match goes_forward {
            true => place + 1..leaf.len().min(place + 1 + PREFETCHED_PAGES),
            false => place.saturating_sub(PREFETCHED_PAGES)..place,
        };
        leaf.pages[near].iter().flatten().for_each(Kept::prefetch);
    }

    /// The blocks with pages that were used again, and the masks of those. A large table gives
    /// only the part that `random` picks.
    pub fn used_again(&self, random: u32) -> impl Iterator<Item = (u32, u64)> {
        let indices = (0..self.leaves.min(4 * BRANCH_LEAVES))
            .map(move |it| (it + random as usize) % self.leaves);
        let masks =
            indices.filter_map(|index| Some((index as u32, self.leaf(index)?.used_again())));
        masks.filter(|(_, mask)| *mask != 0)
    }

    /// Stores what `make` makes of the page that is here, if any.
    pub fn update(&mut self, number: u32, make: impl FnOnce(Option<&Kept>) -> Kept) {
        let index = (number / LEAF_PAGES) as usize;
        self.leaves = self.leaves.max(index + 1);
        let leaf = leaf_place(&mut self.branches, index).get_or_insert_default();
        let (place, count) = (leaf.find(number), leaf.len());
        let page = make(place.ok().and_then(|place| leaf.pages[place].as_ref()));
        self.bytes += page.bytes();
        if place.is_err() && count == leaf.pages.len() {
            self.bytes -= leaf.bytes();
            leaf.fit_room_to(count + 1);
            self.bytes += leaf.bytes();
        }
        leaf.present |= 1 << (number % LEAF_PAGES);
        let pages = Arc::make_mut(&mut leaf.pages);
        let place = place.unwrap_or_else(|place| {
            pages[place..=count].rotate_right(1);
            place
        });
        let old = pages[place].replace(page).map_or(0, |old| old.bytes());
        self.bytes -= old;
        self.dropped_bytes += old;
    }

    /// Drops the pages from `count` on.
    pub fn truncate(&mut self, count: u32) {
        for index in (count / LEAF_PAGES) as usize..self.leaves {
            self.retain_in_leaf(index, |number, _| number < count);
        }
    }

    /// The pages from `first` on.
    pub fn pages_from(&self, first: u32) -> impl Iterator<Item = (u32, &Kept)> {
        let indices =
            (first / LEAF_PAGES..self.leaves as u32).filter(|it| self.leaf(*it as usize).is_some());
        let numbers = indices.flat_map(move |it| first.max(it * LEAF_PAGES)..(it + 1) * LEAF_PAGES);
        numbers.filter_map(|number| Some((number, self.get(number)?)))
    }

    /// A table of the wanted pages.
    pub fn only(&self, is_wanted: impl Fn(u32, &Kept) -> bool) -> Self {
        let mut kept = Self::default();
        for (number, page) in self.pages_from(0).filter(|(number, page)| is_wanted(*number, page)) {
            kept.update(number, |_| page.clone());
        }
        kept
    }

    /// Moves the clock's hand a step. The packs have the file as of `filed`.
    pub fn evict(&mut self, filed: u64) -> Passed {
        let step = self.hand..self.leaves.min(self.hand + STEP_LEAVES);
        let (is_first, is_last) = (step.start == 0, step.end == self.leaves);
        let bytes = (step.len() * size_of::<usize>()) as u64;
        let (mut passed, mut newest) =
            (Passed { bytes, is_first, is_last, ..Passed::default() }, 0);
        self.hand = if is_last { 0 } else { step.end };
        let mut stays = |_, page: &mut Kept| {
            passed.bytes += page.bytes();
            let is_wanted = page.is_whole() && !page.age();
            passed.has_wanted |= is_wanted;
            match (is_wanted, page.revision <= filed) {
                (true, true) => page.note_filed(),
                (true, false) => {}
                (false, true) => newest = page.revision.max(newest),
                (false, false) => {
                    page.shrink();
                    passed.stuck_bytes += page.bytes();
                }
            }
            is_wanted || page.revision > filed
        };
        for index in step {
            self.leaf(index + 1)
                .inspect(|next| prefetch(next.pages.as_ptr(), size_of_val(&*next.pages)));
            self.retain_in_leaf(index, &mut stays);
        }
        self.complete_after = self.complete_after.max(newest);
        passed
    }

    fn retain_in_leaf(&mut self, index: usize, mut stays: impl FnMut(u32, &mut Kept) -> bool) {
        if self.leaf(index).is_none() {
            return;
        }
        let place = leaf_place(&mut self.branches, index);
        let leaf = place.as_mut().expect("it was just found");
        let (mut unvisited, before, mut count) = (leaf.present, self.bytes, 0);
        let pages = Arc::make_mut(&mut leaf.pages);
        for at in 0..unvisited.count_ones() as usize {
            let offset = unvisited.trailing_zeros();
            unvisited &= unvisited - 1;
            let page = pages[at].as_mut().expect("it is present");
            self.bytes -= page.bytes();
            if stays(index as u32 * LEAF_PAGES + offset, page) {
                self.bytes += page.bytes();
                if count < at {
                    pages.swap(count, at);
                }
                count += 1;
            } else {
                page.prefetch_count();
                leaf.present &= !(1 << offset);
            }
        }
        pages[count..].fill_with(|| None);
        self.dropped_bytes += before.saturating_sub(self.bytes);
        if count == 0 {
            self.bytes -= leaf.bytes();
            *place = None;
        } else if pages.len() >= count + 2 * ROOM_STEP {
            self.bytes -= leaf.bytes();
            leaf.fit_room_to(count);
            self.bytes += leaf.bytes();
        }
    }
}
