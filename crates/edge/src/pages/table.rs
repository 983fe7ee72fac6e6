//! The pages of one database that are in memory. A clone is cheap, and never sees later changes.

use crate::packs::Slot;
use std::sync::Arc;

const LEAF_PAGES: usize = 64;
type Leaf = [Option<Arc<Slot>>; LEAF_PAGES];

#[derive(Clone, Default)]
pub struct Table {
    leaves: Arc<Vec<Option<Arc<Leaf>>>>,
    pages: usize,
    /// The leaf at which eviction goes on.
    hand: usize,
}

impl Table {
    pub fn is_empty(&self) -> bool {
        self.pages == 0
    }

    pub fn bytes(&self) -> u64 {
        (self.pages * (size_of::<Slot>() + 32) + size_of::<Leaf>()) as u64
    }

    pub fn get(&self, number: u32) -> Option<&Slot> {
        let leaf = self.leaves.get(number as usize / LEAF_PAGES)?.as_ref()?;
        leaf[number as usize % LEAF_PAGES].as_deref()
    }

    /// The page to change, which starts as zeros if it isn't here.
    pub fn get_mut(&mut self, number: u32) -> &mut Slot {
        let (leaves, index) = (Arc::make_mut(&mut self.leaves), number as usize / LEAF_PAGES);
        if leaves.len() <= index {
            leaves.resize(index + 1, None);
        }
        let leaf = leaves[index].get_or_insert_with(|| Arc::new([const { None }; LEAF_PAGES]));
        let slot = Arc::make_mut(leaf)[number as usize % LEAF_PAGES].get_or_insert_with(|| {
            self.pages += 1;
            Arc::new(Slot::EMPTY)
        });
        Arc::make_mut(slot)
    }

    /// Drops the pages from `count` on.
    pub fn truncate(&mut self, count: u32) {
        for index in count as usize / LEAF_PAGES..self.leaves.len() {
            self.drop_from_leaf(index, |number, _| number >= count);
        }
    }

    /// Drops pages that the file has as of `filed`, a few thousand at most.
    pub fn evict(&mut self, filed: u64) {
        for _ in 0..self.leaves.len().min(64) {
            self.hand = (self.hand + 1) % self.leaves.len();
            self.drop_from_leaf(self.hand, |_, slot| slot.revision <= filed);
        }
    }

    fn drop_from_leaf(&mut self, index: usize, unwanted: impl Fn(u32, &Slot) -> bool) {
        let place = &mut Arc::make_mut(&mut self.leaves)[index];
        let Some(leaf) = place.as_mut().map(Arc::make_mut) else { return };
        for (number, slot) in ((index * LEAF_PAGES) as u32..).zip(leaf.iter_mut()) {
            self.pages -= usize::from(slot.take_if(|slot| unwanted(number, slot)).is_some());
        }
        if leaf.iter().all(Option::is_none) {
            *place = None;
        }
    }
}
