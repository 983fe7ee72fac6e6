//! Lets a query go on past a page that isn't at hand, so that one run asks for all the pages that it lacks.
//!
//! The missing page gets a stand-in: a leaf with the keys that its parent says may be there, and rows of
//! NULLs. SQLite then goes where the real query will most likely go, whether that is along a table or from an
//! index to scattered rows. **From the first stand-in on, the call can only end as over budget,** and its
//! connection forgets all pages when it is given back. So a wrong guess costs some reads, and nothing else.

use crate::btree::{self, Branch, Leaf};
use crate::{PAGE_BYTES, Page};
use std::cell::Cell;

/// A missing page's parent is looked for among this many of the branches that were read last.
const BRANCHES: usize = 16;
/// After its first stand-in, a query gets this many more, and may do this many steps of work.
const STAND_INS: u8 = 32;
pub const STEPS: u64 = 6000;

#[derive(Default)]
pub struct Ahead {
    is_allowed: Cell<bool>,
    branches: [Cell<u32>; BRANCHES],
    branches_read: Cell<usize>,
    /// The first that the statement has read, or had a stand-in for.
    first_leaf: Cell<Option<u32>>,
    /// Whether it has had one in the index that drives it. It then skips rows, so it would want the wrong ones.
    has_skipped_rows: Cell<bool>,
    stand_ins: Cell<u8>,
}

impl Ahead {
    /// `is_allowed` is only for a statement that writes nothing, and whose call can be made again.
    pub fn during<T>(&self, is_allowed: bool, statement: impl FnOnce() -> T) -> T {
        self.is_allowed.set(is_allowed);
        self.first_leaf.set(None);
        let result = statement();
        self.is_allowed.set(false);
        result
    }

    pub fn note_read(&self, number: u32, page: &Page) {
        if btree::is_branch(page) {
            let count = self.branches_read.replace(self.branches_read.get() + 1);
            self.branches[count % BRANCHES].set(number);
        } else if number > 0 {
            self.first_leaf.update(|first| first.or(Some(number)));
        }
    }

    /// Fills `page` for the one that is missing, if going on may find more. `read` gives one that was read before.
    pub fn stand_in(
        &self,
        number: u32,
        page: &mut Page,
        mut read: impl FnMut(u32, &mut Page) -> bool,
    ) -> Option<()> {
        (self.is_allowed.get() && self.stand_ins.get() < STAND_INS).then_some(())?;
        let (count, mut parent) = (self.branches_read.get(), [0; PAGE_BYTES]);
        let mut branches = (count.saturating_sub(BRANCHES)..count).rev();
        let place = branches.find_map(|at| {
            read(self.branches[at % BRANCHES].get(), &mut parent).then_some(())?;
            Branch(&parent).place_of(number)
        })?;
        let (parent, mut leaf) = (Branch(&parent), Leaf::new(page));
        let first_leaf = self.first_leaf.get();
        let is_driving =
            !parent.is_of_table() && first_leaf.is_some_and(|it| parent.place_of(it).is_some());
        match parent.is_of_table() {
            _ if self.has_skipped_rows.replace(is_driving) && !is_driving => return None,
            true => leaf.add_rows(parent.rowids_under(place)?),
            // All that the statement will read depends on its first index.
            false if first_leaf.is_none() => return None,
            false => leaf.add_key(parent.key_near(place)?),
        }
        self.stand_ins.update(|it| it + 1);
        self.first_leaf.set(first_leaf.or(Some(number)));
        Some(())
    }
}
