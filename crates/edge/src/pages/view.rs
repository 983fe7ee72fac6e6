//! A database's pages as its leader sees them, uncommitted changes included.
//!
//! All that is newer than the packs is in memory, and the rest is read from them when needed. A
//! clone is a snapshot that another thread can read. If a later checkpoint replaces a page that the
//! snapshot needs, the read fails unless it is pinned: it never mixes two states.

use super::kept::Kept;
use super::lasting::Replaced;
use super::table::{Passed, Table};
use super::{Backlog, Extent, Fault, FileId};
use crate::packs::{ALL_PAGES, Packs, Pin, checksum};
use rustc_hash::FxHashMap;
use std::ops::Range;
use std::sync::{Arc, Weak};
use tidewater_engine::{Delta, PAGE_BYTES, Patch};
use tidewater_replication::Disk;

/// Every request reads our header and SQLite's first page.
const FIRST_PAGES: usize = 2;

#[derive(Clone)]
pub struct View {
    pub(super) packs: Arc<Packs>,
    pub file: FileId,
    pub head: Extent,
    pub(super) table: Table,
    /// What readers have fetched. A snapshot shares its table, so adding them there would copy parts of it.
    pub(super) fetched: FxHashMap<u32, Kept>,
    /// Those of its own snapshots that last.
    pub(super) snapshots: Vec<Weak<Replaced>>,
}

/// The pages that a snapshot has read from the packs.
#[derive(Default)]
pub struct Fetched {
    pub file: FileId,
    revision: u64,
    pages: FxHashMap<u32, Kept>,
}

impl Fetched {
    pub fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }
}

impl View {
    /// The database's committed state. It takes time for each change, and reads nothing.
    pub fn load(packs: Arc<Packs>, backlog: &Backlog) -> Self {
        Self::load_part(packs, backlog, ALL_PAGES)
    }

    /// As [`View::load`], for a reader that wants no other pages than these.
    pub fn load_part(packs: Arc<Packs>, backlog: &Backlog, numbers: Range<u32>) -> Self {
        let (file, head) = (backlog.file, backlog.extent());
        let table = super::replay::replay(backlog, numbers);
        let (fetched, snapshots) = Default::default();
        Self { packs, file, head, table, fetched, snapshots }
    }

    /// Has the CPU fetch the part of the table that leads to the first pages.
    pub fn warm_table(&self) {
        self.table.prefetch_first_leaf(FIRST_PAGES);
    }

    /// Has the CPU fetch our header and SQLite's first page.
    pub fn warm_first_pages(&self) {
        (0..FIRST_PAGES as u32)
            .filter_map(|number| self.table.get(number))
            .for_each(Kept::prefetch);
    }

    pub fn memory_bytes(&self) -> u64 {
        self.table.bytes() + size_of::<Self>() as u64
    }

    pub(super) fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    pub(super) fn evict(&mut self, filed: Extent) -> Passed {
        self.table.evict(filed.revision)
    }

    /// It may block.
    pub fn pin(&self) -> Arc<Pin> {
        self.packs.pin(self.file)
    }

    /// For the cache that this is a snapshot of.
    pub fn fetched(&self) -> Fetched {
        Fetched { file: self.file, revision: self.head.revision, pages: self.fetched.clone() }
    }

    /// As [`View::fetched`], for a snapshot that won't need them again.
    pub fn take_fetched(&mut self) -> Fetched {
        let pages = std::mem::take(&mut self.fetched);
        Fetched { file: self.file, revision: self.head.revision, pages }
    }

    pub(super) fn keep_fetched(&mut self) {
        if !self.fetched.is_empty() {
            let fetched = self.take_fetched();
            self.adopt(fetched);
        }
    }

    pub(super) fn adopt(&mut self, Fetched { file, revision, pages }: Fetched) {
        let known = self.table.complete_after.min(self.head.revision)..=self.head.revision;
        if file != self.file || !known.contains(&revision) {
            return;
        }
        for (number, page) in pages.into_iter().filter(|(number, _)| *number < self.head.pages) {
            if self.table.get(number).is_none_or(|it| !it.is_whole() && it.revision <= revision) {
                self.table.update(number, |_| page);
            }
        }
    }

    pub(super) fn has_snapshots(&self) -> bool {
        self.snapshots.iter().any(|it| it.strong_count() > 0)
    }

    /// Becomes a view that was made from it.
    pub(super) fn replace(&mut self, later: Self) {
        *self = Self { snapshots: std::mem::take(&mut self.snapshots), ..later };
    }

    /// Applies a delta, wholly or not at all, and returns the checksums of the pages that it leaves.
    pub fn apply(&mut self, disk: &dyn Disk, delta: &Delta) -> Result<Vec<u8>, Fault> {
        let (mut reader, mut patches) = (self.reader(disk), 0);
        for patch in delta.patches() {
            patches += 1;
            if !patch.fresh {
                reader.bring(patch.number)?;
            }
        }
        drop(reader);
        self.keep_fetched();
        self.snapshots.retain(|it| it.strong_count() > 0);
        if delta.page_count() < self.head.pages {
            for (number, page) in self.table.pages_from(delta.page_count()) {
                hand_down(&self.snapshots, number, page);
            }
            self.table.truncate(delta.page_count());
        }
        self.head = Extent { revision: self.head.revision + 1, pages: delta.page_count() };
        let mut checks = Vec::with_capacity(4 * patches);
        delta.patches().for_each(|patch| checks.extend(self.patch(patch).to_le_bytes()));
        Ok(checks)
    }

    /// Returns the page's new checksum.
    fn patch(&mut self, patch: Patch<'_>) -> u32 {
        let (mut page, revision) = ([0; PAGE_BYTES], self.head.revision);
        self.table.update(patch.number, |old| {
            old.inspect(|old| hand_down(&self.snapshots, patch.number, old));
            if patch.fresh {
                patch.apply(&mut page);
                return Kept::added(revision, &page);
            }
            let old = old.expect("it has been brought");
            old.patched(revision, patch, &mut page)
        });
        checksum(&page)
    }
}

/// Gives a page that is about to go to the snapshots that it belongs to.
fn hand_down(snapshots: &[Weak<Replaced>], number: u32, page: &Kept) {
    let snapshots = snapshots.iter().filter_map(Weak::upgrade);
    for snapshot in snapshots.filter(|it| it.revision >= page.revision && page.is_whole()) {
        snapshot.pages.lock().insert(number, page.clone());
    }
}
