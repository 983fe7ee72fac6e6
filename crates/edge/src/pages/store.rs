//! The committed changes that a group's packs don't have yet.

use super::{Backlog, Extent, FileId, PageChange, Stored};
use crate::packs::Packs;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_engine::PAGE_BYTES;
use tidewater_model::DbId;

/// By [`FileId::born`]. A database has two files while a large upgrade rewrites it. A hash table
/// would stop the node each time that it doubled.
pub type Backlogs = BTreeMap<u64, Backlog>;

/// One group's files. A database with nothing to write costs no memory here.
pub struct PageStore {
    pub folder: Arc<str>,
    pub packs: Arc<Packs>,
    /// The changes since the last checkpoint began, their size, and how many pages they add.
    open: Backlogs,
    open_bytes: u64,
    open_growth: u64,
    /// The changes before, while a checkpoint writes them, and how many pages they add.
    frozen: Option<(Arc<Backlogs>, u64)>,
}

fn growth(backlog: &Backlog, extent: Extent) -> u64 {
    extent.pages.saturating_sub(backlog.filed.pages).into()
}

impl PageStore {
    pub fn new(packs: Arc<Packs>) -> Self {
        let folder = packs.folder.clone();
        Self { folder, packs, open: Backlogs::new(), open_bytes: 0, open_growth: 0, frozen: None }
    }

    pub fn is_clean(&self) -> bool {
        self.open.is_empty() && self.frozen.is_none()
    }

    /// The size of the changes that the next checkpoint will take.
    pub fn queued_bytes(&self) -> u64 {
        self.open_bytes
    }

    /// How much the files will grow when they are written. A creation logs far less than that.
    pub fn growth_bytes(&self) -> u64 {
        (self.open_growth + self.frozen.as_ref().map_or(0, |it| it.1)) * PAGE_BYTES as u64
    }

    pub fn commit(&mut self, db: DbId, stored: &mut Stored, change: PageChange) {
        let empty = || Backlog::new(stored.file(db), stored.extent);
        let backlog = self.open.entry(stored.born).or_insert_with(empty);
        // Asking the backlog would read its last change, which has long left the CPU's cache.
        self.open_growth -= growth(backlog, stored.extent);
        stored.extent = Extent { revision: stored.extent.revision + 1, pages: change.page_count() };
        self.open_growth += growth(backlog, stored.extent);
        self.open_bytes += change.bytes() as u64;
        backlog.changes.push(change);
    }

    pub fn forget(&mut self, file: FileId) {
        self.open_growth -= self.open.remove(&file.born).map_or(0, |it| growth(&it, it.extent()));
    }

    fn frozen(&self, born: u64) -> Option<&Backlog> {
        self.frozen.as_ref()?.0.get(&born)
    }

    fn oldest(&self, born: u64) -> Option<&Backlog> {
        self.frozen(born).or_else(|| self.open.get(&born))
    }

    /// What the packs are known to hold of a file.
    pub fn filed(&self, stored: &Stored) -> Extent {
        self.oldest(stored.born).map_or(stored.extent, |backlog| backlog.filed)
    }

    /// The revision to which a checkpoint is taking the file, or else 0.
    pub fn frozen_revision(&self, file: FileId) -> u64 {
        self.frozen(file.born).map_or(0, |backlog| backlog.extent().revision)
    }

    /// Whether the file may have holes, which pages that a move brought have yet to fill.
    pub fn has_holes(&self, stored: &Stored) -> bool {
        let first = self.oldest(stored.born).and_then(|backlog| backlog.changes.iter().next());
        matches!(first, Some(PageChange::Whole { .. }))
    }

    pub fn backlog(&self, db: DbId, stored: &Stored) -> Backlog {
        let mut parts = self.frozen(stored.born).into_iter().chain(self.open.get(&stored.born));
        let empty = || Backlog::new(stored.file(db), stored.extent);
        let mut backlog = parts.next().cloned().unwrap_or_else(empty);
        parts.for_each(|later| backlog.changes.append(&later.changes));
        backlog
    }

    /// Sets all changes so far aside for a checkpoint, at a cost that doesn't depend on their number.
    pub fn freeze(&mut self) -> Arc<Backlogs> {
        assert!(self.frozen.is_none(), "a group has one checkpoint at a time");
        let backlogs = Arc::new(std::mem::take(&mut self.open));
        self.frozen = Some((backlogs.clone(), std::mem::take(&mut self.open_growth)));
        self.open_bytes = 0;
        backlogs
    }

    /// The packs have the frozen changes. The checkpoint is left to free them, on its own thread.
    pub fn release_frozen(&mut self) {
        self.frozen = None;
    }
}
