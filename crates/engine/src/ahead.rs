//! Lets a request go on past a page that isn't at hand, so that one run asks for all the pages that it lacks.
//!
//! The missing page gets a stand-in: a leaf with the keys that its parent says may be there, and rows of
//! NULLs. SQLite then goes where the real query will most likely go, whether that is along a table or from an
//! index to scattered rows. A write gets leaves in which it finds no row, so it goes on to its other indexes, and
//! to its transaction's next statement.
//!
//! **From the first stand-in on, the call can only end as over budget.** It captures and commits nothing more, and
//! its connection forgets all pages when it is given back. So a wrong guess costs some reads, and nothing else.

use crate::btree::{self, Branch, Leaf};
use crate::{PAGE_BYTES, Page};
use std::cell::Cell;

/// A missing page's parent is looked for among this many of the branches that were read last.
const BRANCHES: usize = 16;
/// After its first stand-in, a call gets this many more, and may do this many steps of work.
const STAND_INS: u8 = 32;
pub const STEPS: u64 = 6000;

/// What the running statement does with its pages.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Query,
    Write,
}

#[derive(Default)]
pub struct Ahead {
    /// `None` while no stand-in is allowed.
    purpose: Cell<Option<Purpose>>,
    /// Whether a page has been refused since this was last taken.
    pub has_missed: Cell<bool>,
    branches: [Cell<u32>; BRANCHES],
    branches_read: Cell<usize>,
    /// The first that the statement has read, or had a stand-in for.
    first_leaf: Cell<Option<u32>>,
    /// Whether it has had one in the index that drives it. It then skips rows, so it would want the wrong ones.
    has_skipped_rows: Cell<bool>,
    stand_ins: Cell<u8>,
}

impl Ahead {
    /// Only a statement whose call can be made again may have a `purpose`.
    pub fn during<T>(&self, purpose: Option<Purpose>, statement: impl FnOnce() -> T) -> T {
        self.purpose.set(purpose);
        self.has_skipped_rows.set(false);
        self.first_leaf.set(None);
        let result = statement();
        self.purpose.set(None);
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
        let purpose = self.purpose.get().filter(|_| self.stand_ins.get() < STAND_INS)?;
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
            // A leaf can't be empty, so it has a row that no search for a rowid comes here for.
            true if purpose == Purpose::Write => {
                let before = parent.rowids_under(place)?.start().checked_sub(1)?;
                leaf.add_rows(before..=before)
            }
            false if purpose == Purpose::Write => leaf.add_key(parent.key_near(place)?),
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
