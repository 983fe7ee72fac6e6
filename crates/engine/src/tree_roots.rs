//! Remembers which b-trees a statement reads, so that a run which misses a page can ask for all their roots.
//!
//! A root has no parent to make a [stand-in](crate::ahead) from, so a statement on a cold table would wait for
//! its table and then for each index in turn. Databases that share a connection have the same roots.

use crate::{Page, btree};
use std::cell::{Cell, RefCell};

/// The roots of further trees are not remembered.
const MOST_ROOTS: usize = 12;

/// Page numbers, and then zeros.
#[derive(Default)]
pub struct TreeRoots([u32; MOST_ROOTS]);

impl TreeRoots {
    fn all(&self) -> impl Iterator<Item = u32> {
        self.0.iter().copied().take_while(|it| *it != 0)
    }

    fn add(&mut self, number: u32) {
        if let Some(place) = self.0.iter_mut().find(|it| **it == number || **it == 0) {
            *place = number;
        }
    }

    /// Adds those that a run has read.
    pub fn learn(&mut self, read: &Self) {
        read.all().for_each(|number| self.add(number));
    }

    pub fn without(&self, read: &Self) -> impl Iterator<Item = u32> {
        self.all().filter(|number| !read.0.contains(number))
    }
}

/// Picks out the roots among the pages that one call reads.
#[derive(Default)]
pub struct RootWatch {
    end: Cell<u32>,
    read: RefCell<TreeRoots>,
}

impl RootWatch {
    pub fn note_read(&self, number: u32, page: &Page) {
        if number == 0 {
            self.end.set(btree::end_of_roots(page));
        } else if number < self.end.get() && !btree::is_map(number) {
            self.read.borrow_mut().add(number);
        }
    }

    /// Those that have been read since the last call.
    pub fn take(&self) -> TreeRoots {
        self.read.take()
    }
}
