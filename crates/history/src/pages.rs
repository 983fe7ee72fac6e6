//! Where a copy's pages are kept: in memory while it is small, and then in a nameless file.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_engine::{
    Delta, NewPages, PAGE_BYTES, Page, PageFault, Pages, Placement, Scratch, ScratchFile,
};
use tidewater_model::mend::PAGES_AT_ONCE;

/// 32 MiB.
const MOST_PAGES_IN_MEMORY: u32 = 32 << 10;

pub enum Store {
    /// A copy shares the pages that it hasn't changed with the one that it came from.
    Memory(Vec<Arc<Page>>),
    Disk(PageFile),
}

/// Pages in a nameless file. Each is checked whenever it is read.
pub struct PageFile {
    file: File,
    count: u32,
    /// Of every page up to the last that was ever written.
    checksums: Vec<u32>,
    is_damaged: AtomicBool,
}

impl PageFile {
    fn write(&mut self, first: u32, run: &[Page]) -> io::Result<()> {
        let (first, end) = (first as usize, first as usize + run.len());
        if self.checksums.len() < end {
            self.checksums.resize(end, crc32fast::hash(&[0; PAGE_BYTES]));
        }
        for (checksum, page) in self.checksums[first..].iter_mut().zip(run) {
            *checksum = crc32fast::hash(page);
        }
        self.file.write_all_at(run.as_flattened(), offset(first as u32))
    }

    fn read(&self, first: u32, run: &mut [Page]) -> io::Result<()> {
        self.file.read_exact_at(run.as_flattened_mut(), offset(first))?;
        let checksums = self.checksums.iter().skip(first as usize);
        if run.iter().zip(checksums).all(|(page, checksum)| crc32fast::hash(page) == *checksum) {
            return Ok(());
        }
        self.is_damaged.store(true, Relaxed);
        let message = "this node's copy of the database is damaged on its disk: try again";
        Err(io::Error::new(io::ErrorKind::InvalidData, message))
    }
}

impl Default for Store {
    fn default() -> Self {
        Self::Memory(Vec::new())
    }
}

impl Store {
    pub fn count(&self) -> u32 {
        match self {
            Self::Memory(pages) => pages.len() as u32,
            Self::Disk(file) => file.count,
        }
    }

    /// Whether a read has found a page that is not what was written.
    pub fn is_damaged(&self) -> bool {
        matches!(self, Self::Disk(file) if file.is_damaged.load(Relaxed))
    }

    /// After an error the pages are of no use.
    pub fn apply(&mut self, delta: &Delta, folder: &Path) -> io::Result<()> {
        if delta.page_count() > MOST_PAGES_IN_MEMORY && matches!(self, Self::Memory(_)) {
            *self = self.on_disk(folder)?;
        }
        match self {
            Self::Memory(pages) => {
                pages.resize(delta.page_count() as usize, Arc::new([0; PAGE_BYTES]));
                for patch in delta.patches() {
                    patch.apply(Arc::make_mut(&mut pages[patch.number as usize]));
                }
            }
            Self::Disk(file) => {
                let mut page = [[0; PAGE_BYTES]];
                for patch in delta.patches() {
                    if !patch.fresh {
                        file.read(patch.number, &mut page)?;
                    }
                    patch.apply(&mut page[0]);
                    file.write(patch.number, &page)?;
                }
                file.count = delta.page_count();
            }
        }
        Ok(())
    }

    pub fn try_clone(&self, folder: &Path) -> io::Result<Self> {
        match self {
            Self::Memory(pages) => Ok(Self::Memory(pages.clone())),
            Self::Disk(..) => self.on_disk(folder),
        }
    }

    fn on_disk(&self, folder: &Path) -> io::Result<Self> {
        Self::filled(folder, self.count(), |first, run| self.read(first, run))
    }

    /// These pages as a large upgrade of them leaves them.
    pub fn rewritten(&self, new: &NewPages, folder: &Path) -> io::Result<Self> {
        let mut old = Reader::new(self);
        Self::filled(folder, new.count(), |first, run| {
            let read = (first..).zip(run).try_for_each(|(at, page)| new.read(&mut old, at, page));
            read.map_err(|fault| io::Error::other(format!("{fault:?}")))
        })
    }

    pub fn filled(
        folder: &Path,
        count: u32,
        mut read: impl FnMut(u32, &mut [Page]) -> io::Result<()>,
    ) -> io::Result<Self> {
        let (file, (checksums, is_damaged)) = (tempfile::tempfile_in(folder)?, Default::default());
        let mut copy = PageFile { file, count, checksums, is_damaged };
        for first in (0..count).step_by(PAGES_AT_ONCE as usize) {
            let mut run = vec![[0; PAGE_BYTES]; PAGES_AT_ONCE.min(count - first) as usize];
            read(first, &mut run)?;
            copy.write(first, &run)?;
        }
        Ok(Self::Disk(copy))
    }

    pub fn read(&self, first: u32, run: &mut [Page]) -> io::Result<()> {
        match self {
            Self::Memory(pages) => {
                run.iter_mut().zip(&pages[first as usize..]).for_each(|(out, page)| *out = **page);
                Ok(())
            }
            Self::Disk(file) => file.read(first, run),
        }
    }
}

/// Lends nameless files to a large upgrade.
pub struct Folder(pub PathBuf);

impl Scratch for Folder {
    fn file(&self) -> io::Result<Box<dyn ScratchFile>> {
        Ok(Box::new(tempfile::tempfile_in(&self.0)?))
    }
}

fn offset(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES as u64
}

/// Lets the engine read a store, as it is.
pub struct Reader<'a>(&'a Store);

impl<'a> Reader<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self(store)
    }

    pub fn placement(&self) -> tidewater_model::Result<Placement> {
        let mut first = [[0; PAGE_BYTES]];
        self.0.read(0, &mut first).map_err(crate::failed)?;
        Placement::new(&first[0])
    }
}

impl Pages for Reader<'_> {
    fn count(&self) -> u32 {
        self.0.count()
    }

    fn are_rebuilt(&self) -> bool {
        true
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        let read = self.0.read(number, std::slice::from_mut(page));
        read.map_err(|error| PageFault::Failed(error.to_string()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_engine::{Context, Engine, MemoryPages};

    #[test]
    fn a_flipped_bit_on_disk_fails_the_reads_of_its_page() {
        let fill = |first, run: &mut [Page]| {
            (first..).zip(run).for_each(|(number, page)| page.fill(number as u8));
            Ok(())
        };
        let folder = tempfile::tempdir().unwrap();
        for at in (0..offset(8)).step_by(97) {
            let store = Store::filled(folder.path(), 8, fill).unwrap();
            let (Store::Disk(disk), hit) = (&store, (at / offset(1)) as u32) else { panic!() };
            disk.file.write_all_at(&[hit as u8 ^ 1 << (at % 8)], at).unwrap();
            let fails = |page: &u32| store.read(*page, &mut [[0; PAGE_BYTES]]).is_err();
            assert_eq!(Vec::from_iter((0..8).filter(fails)), [hit]);
            assert!(store.is_damaged() && store.try_clone(folder.path()).is_err());
        }
    }

    #[test]
    fn a_store_that_outgrows_memory_keeps_its_pages_and_its_clones_apart() {
        let (engine, folder) = (Engine::new(), tempfile::tempdir().unwrap());
        let (mut store, mut expected) = (Store::default(), MemoryPages::default());
        let mut clones = Vec::new();
        let grow = "INSERT INTO t VALUES (randomblob(7000000))";
        for sql in
            ["CREATE TABLE t(a)", grow, grow, grow, grow, grow, "DELETE FROM t WHERE rowid = 2"]
        {
            let edit = |copy: &rusqlite::Connection| copy.execute_batch(sql).map_err(crate::failed);
            let delta =
                engine.edit_copy(Context::new(&mut Reader::new(&store), None), edit).unwrap();
            store.apply(&delta, folder.path()).unwrap();
            expected.apply(&delta);
            clones.push((store.try_clone(folder.path()).unwrap(), expected.clone()));
        }
        assert!(matches!(store, Store::Disk(..)));
        for (clone, expected) in clones {
            let mut pages = vec![[0; PAGE_BYTES]; clone.count() as usize];
            clone.read(0, &mut pages).unwrap();
            assert!(pages == expected.0);
        }
    }
}
