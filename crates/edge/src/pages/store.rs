//! The committed changes that a group's files don't have yet, and how they get there.

use super::change::BLOCK_BYTES;
use super::file::{self, PageFile, Slot};
use super::{Extent, FileId, PageChange, Stored};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, btree_map::Entry};
use std::{io, sync::Arc};
use tidewater_model::DbId;
use tidewater_replication::Disk;

/// One file, and the changes that bring it up to date. The nth makes revision `filed + n`.
#[derive(Clone)]
pub struct Backlog {
    pub file: FileId,
    pub filed: Extent,
    /// Shared with any job that is writing them, and copied only if one is added meanwhile.
    pub changes: Arc<Vec<PageChange>>,
}

/// A page after a replay.
pub struct Replayed {
    pub slot: Box<Slot>,
    /// What the leader said that its checksum would be.
    pub expected: u32,
}

impl Replayed {
    pub fn is_sound(&self) -> bool {
        file::checksum(&self.slot.page) == self.expected
    }
}

impl Backlog {
    pub fn extent(&self) -> Extent {
        let pages = self.changes.last().map_or(self.filed.pages, PageChange::page_count);
        Extent { revision: self.filed.revision + self.changes.len() as u64, pages }
    }

    /// How many pages the file will gain.
    fn growth(&self) -> u64 {
        self.extent().pages.saturating_sub(self.filed.pages).into()
    }

    pub fn bytes(&self) -> usize {
        self.changes.iter().map(PageChange::bytes).sum()
    }

    /// About how much the disk has to write for these changes.
    pub fn cost_bytes(&self) -> u64 {
        let whole_file = u64::from(self.extent().pages) * tidewater_engine::PAGE_BYTES as u64;
        whole_file.min(self.changes.iter().map(PageChange::cost_bytes).sum()) + BLOCK_BYTES
    }

    /// The first of the changes, as far as they cost no more than `bytes`, and one at least.
    pub fn prefix(&self, bytes: u64) -> Self {
        let mut cost = 0;
        let fits = |change: &&PageChange| {
            let fits = cost < bytes;
            cost += change.cost_bytes();
            fits
        };
        Self {
            changes: self.changes.iter().take_while(fits).cloned().collect::<Vec<_>>().into(),
            ..*self
        }
    }

    /// Every page that the changes touch, as they leave it.
    pub fn replay(&self, file: &PageFile) -> io::Result<BTreeMap<u32, Replayed>> {
        let mut pages = BTreeMap::<u32, Replayed>::new();
        let mut count = self.filed.pages;
        for (change, revision) in self.changes.iter().zip(self.filed.revision + 1..) {
            if change.page_count() < count {
                pages.split_off(&change.page_count());
            }
            count = change.page_count();
            match change {
                PageChange::Whole { pages: whole, .. } => whole.for_each(|number, page| {
                    let slot = Box::new(Slot { revision, page: *page });
                    pages.insert(number, Replayed { slot, expected: file::checksum(page) });
                }),
                PageChange::Delta { delta, checks } => {
                    for (patch, check) in delta.patches().zip(checks.as_chunks().0) {
                        let replayed = match pages.entry(patch.number) {
                            Entry::Occupied(entry) => entry.into_mut(),
                            Entry::Vacant(entry) => {
                                let mut slot = Box::new(Slot::EMPTY);
                                if !patch.fresh {
                                    file.read_unchecked(patch.number, &mut slot.page)?;
                                }
                                entry.insert(Replayed { slot, expected: 0 })
                            }
                        };
                        patch.apply(&mut replayed.slot.page);
                        replayed.slot.revision = revision;
                        replayed.expected = u32::from_le_bytes(*check);
                    }
                }
            }
        }
        Ok(pages)
    }

    /// Brings the file up to date, without syncing it. Returns the pages that turned out damaged,
    /// which are written so that they go on failing their checksums.
    pub fn write(&self, disk: &dyn Disk, folder: &str) -> io::Result<Vec<u32>> {
        let mut file = PageFile::create(disk, folder, self.file, self.filed)?;
        let pages = self.replay(&file)?;
        file.write(pages.iter().map(|(number, page)| (*number, &*page.slot, page.expected)))?;
        let extent = self.extent();
        if extent.pages < self.filed.pages {
            file.truncate(extent.pages)?;
        }
        file.write_header(extent.revision)?;
        Ok(pages.iter().filter(|(_, page)| !page.is_sound()).map(|(number, _)| *number).collect())
    }
}

/// One group's files. A database with nothing to write costs no memory here.
pub struct PageStore {
    pub folder: Arc<str>,
    /// By [`FileId::born`]. A database has two files while a large upgrade rewrites it.
    backlogs: FxHashMap<u64, Backlog>,
    /// The sum of every backlog's growth.
    growth: u64,
}

impl PageStore {
    pub fn new(folder: Arc<str>) -> Self {
        Self { folder, backlogs: FxHashMap::default(), growth: 0 }
    }

    pub fn is_clean(&self) -> bool {
        self.backlogs.is_empty()
    }

    /// How much the files will grow when they are written. A creation logs far less than that.
    pub fn growth_bytes(&self) -> u64 {
        self.growth * tidewater_engine::PAGE_BYTES as u64
    }

    pub fn commit(&mut self, db: DbId, stored: &mut Stored, change: PageChange) {
        let empty =
            || Backlog { file: stored.file(db), filed: stored.extent, changes: Arc::default() };
        let backlog = self.backlogs.entry(stored.born).or_insert_with(empty);
        // Asking the backlog would read its last change, which has long left the CPU's cache.
        let growth = |extent: Extent| u64::from(extent.pages.saturating_sub(backlog.filed.pages));
        self.growth -= growth(stored.extent);
        stored.extent = Extent { revision: stored.extent.revision + 1, pages: change.page_count() };
        self.growth += growth(stored.extent);
        Arc::make_mut(&mut backlog.changes).push(change);
    }

    pub fn forget(&mut self, file: FileId) {
        self.growth -= self.backlogs.remove(&file.born).map_or(0, |backlog| backlog.growth());
    }

    /// What the database's file is known to hold.
    pub fn filed(&self, stored: &Stored) -> Extent {
        self.backlogs.get(&stored.born).map_or(stored.extent, |backlog| backlog.filed)
    }

    /// Whether the file may have holes, which pages that a move brought have yet to fill.
    pub fn has_holes(&self, stored: &Stored) -> bool {
        let first = self.backlogs.get(&stored.born).and_then(|backlog| backlog.changes.first());
        matches!(first, Some(PageChange::Whole { .. }))
    }

    pub fn backlog(&self, db: DbId, stored: &Stored) -> Backlog {
        let empty =
            || Backlog { file: stored.file(db), filed: stored.extent, changes: Arc::default() };
        self.backlogs.get(&stored.born).cloned().unwrap_or_else(empty)
    }

    /// Each file that is behind, with the revision that a checkpoint of this moment needs of it.
    pub fn behind(&self) -> Vec<(FileId, u64)> {
        let needed = |it: &Backlog| (it.file, it.filed.revision + it.changes.len() as u64);
        self.backlogs.values().map(needed).collect()
    }

    /// What a file lacks, unless it has reached `revision` or is no longer wanted.
    pub fn lacking(&self, file: FileId, revision: u64) -> Option<&Backlog> {
        self.backlogs.get(&file.born).filter(|it| it.filed.revision < revision)
    }

    /// A checkpoint has made the file durable up to `extent`. Returns what is left to free.
    pub fn written(&mut self, file: FileId, extent: Extent) -> Option<Arc<Vec<PageChange>>> {
        let backlog = self.backlogs.get_mut(&file.born)?;
        self.growth -= backlog.growth();
        let rest = backlog.changes[(extent.revision - backlog.filed.revision) as usize..].to_vec();
        let garbage = std::mem::replace(&mut backlog.changes, rest.into());
        backlog.filed = extent;
        self.growth += backlog.growth();
        if backlog.changes.is_empty() {
            self.backlogs.remove(&file.born);
        }
        Some(garbage)
    }
}
