//! The pages of a read-only transaction, which outlast later changes and checkpoints.
//!
//! They can only be read. The [`View`] inside never comes out, so nothing can be committed on it, and
//! it can't become its database's newest.

use super::kept::Kept;
use super::{Fetched, FileId, Reader, View};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_replication::Disk;

/// A snapshot looks at its pages again once the cache has let go of this much, or of this fraction of them.
const LOOK_AFTER_BYTES: u64 = 128 << 10;
const LOOK_AFTER_A: u64 = 16;

#[derive(Clone)]
pub struct Lasting {
    view: View,
    replaced: Arc<Replaced>,
    /// What the newest view had let go of at the last look.
    dropped_bytes: u64,
    own_bytes: usize,
}

/// A snapshot's pages that later changes have replaced, and that a checkpoint may take from the packs.
pub(super) struct Replaced {
    pub revision: u64,
    pub pages: Mutex<FxHashMap<u32, Kept>>,
}

impl Lasting {
    /// From now on, the newest view gives `view` each of its pages that a change replaces.
    pub(super) fn new(view: View, newest: Option<&mut View>) -> Self {
        let replaced = Arc::new(Replaced { revision: view.head.revision, pages: Mutex::default() });
        if let Some(newest) = newest.filter(|newest| newest.file == view.file) {
            newest.snapshots.retain(|it| it.strong_count() > 0);
            newest.snapshots.push(Arc::downgrade(&replaced));
        }
        Self { dropped_bytes: view.table.dropped_bytes, own_bytes: 0, view, replaced }
    }

    /// Lets go of the pages that the packs have, once the cache has begun to. Returns the memory that it
    /// holds beside the cache. The packs have the file as of `filed`.
    pub fn shrink(&mut self, newest: Option<&View>, filed: u64) -> usize {
        let newest = newest.filter(|it| it.file == self.view.file);
        let dropped_bytes = newest.map_or(u64::MAX, |it| it.table.dropped_bytes);
        let held = self.view.table.bytes() + self.own_bytes as u64;
        if dropped_bytes.abs_diff(self.dropped_bytes) < LOOK_AFTER_BYTES.max(held / LOOK_AFTER_A) {
            return self.own_bytes;
        }
        self.dropped_bytes = dropped_bytes;
        let replaced = self.replaced.pages.lock();
        let cached = |number| newest.and_then(|it| it.table.get(number)).map(|it| it.revision);
        if let Some(newest) = newest {
            self.view.table = self.view.table.only(|number, page| {
                let is_unchanged = number < newest.head.pages
                    && cached(number).is_none_or(|it| it == page.revision);
                page.revision > filed || !(is_unchanged || replaced.contains_key(&number))
            });
        }
        let own = self.view.table.pages_from(0).filter(|(at, it)| cached(*at) != Some(it.revision));
        self.own_bytes =
            own.map(|it| it.1).chain(replaced.values()).map(Kept::share_of_bytes).sum();
        self.own_bytes
    }

    pub fn file(&self) -> FileId {
        self.view.file
    }

    /// Whether `view` has the very same pages.
    pub fn is_at(&self, view: &View) -> bool {
        (self.view.file, self.view.head) == (view.file, view.head)
    }

    /// As [`View::reader`].
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.view.reader(disk).with_replaced(&self.replaced)
    }

    /// As [`View::inline_reader`].
    pub fn inline_reader(&mut self) -> Reader<'_> {
        self.view.inline_reader_of_clone().with_replaced(&self.replaced)
    }

    /// As [`View::fetched`].
    pub fn fetched(&self) -> Fetched {
        self.view.fetched()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::packs::Packs;
    use crate::pages::{Backlog, Extent};
    use tidewater_engine::PAGE_BYTES;

    #[test]
    fn a_snapshot_holds_no_page_that_the_cache_has_let_go_of_without_counting_it() {
        let filed = Extent { revision: 1, pages: 1000 };
        let mut newest =
            View::load(Packs::empty("here".into(), 1), &Backlog::new(FileId::default(), filed));
        (0..filed.pages)
            .for_each(|at| newest.table.update(at, |_| Kept::added(1, &[7; PAGE_BYTES])));
        let [mut snapshot, mut of_replaced_file] =
            [(); 2].map(|()| Lasting::new(newest.clone(), Some(&mut newest)));
        assert_eq!(snapshot.shrink(Some(&newest), 1), 0);
        assert!(snapshot.view.has(0));
        while !newest.is_empty() {
            newest.evict(filed);
        }
        assert_eq!(snapshot.shrink(Some(&newest), 1), 0);
        assert!(snapshot.view.is_empty());
        assert!(of_replaced_file.shrink(None, 0) >= 1000 * PAGE_BYTES);
    }
}
