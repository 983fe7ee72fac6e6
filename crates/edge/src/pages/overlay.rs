//! A database's pages as a commit would leave them, with nothing logged or cached.

use super::Reader;
use rustc_hash::FxHashMap;
use tidewater_engine::{Delta, NewPages, PAGE_BYTES, Page, PageFault, Pages};

pub enum Overlay {
    InMemory { count: u32, changed: FxHashMap<u32, Page> },
    InFiles(NewPages),
}

impl Overlay {
    pub fn of(delta: &Delta, old: &mut Reader<'_>) -> Result<Self, PageFault> {
        let mut changed = FxHashMap::default();
        for patch in delta.patches() {
            let page = changed.entry(patch.number).or_insert([0; PAGE_BYTES]);
            if !patch.fresh {
                old.read(patch.number, page)?;
            }
            patch.apply(page);
        }
        Ok(Self::InMemory { count: delta.page_count(), changed })
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::InMemory { changed, .. } => changed.capacity() * PAGE_BYTES,
            Self::InFiles(_) => 0,
        }
    }

    /// `old` are the pages that the commit was made on.
    pub fn over<'a>(&'a self, old: &'a mut dyn Pages) -> impl Pages + 'a {
        Overlaid { new: self, old }
    }
}

struct Overlaid<'a> {
    new: &'a Overlay,
    old: &'a mut dyn Pages,
}

impl Pages for Overlaid<'_> {
    fn count(&self) -> u32 {
        match self.new {
            Overlay::InMemory { count, .. } => *count,
            Overlay::InFiles(pages) => pages.count(),
        }
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        match self.new {
            Overlay::InMemory { changed, .. } => match changed.get(&number) {
                Some(changed) => *page = *changed,
                None => self.old.read(number, page)?,
            },
            Overlay::InFiles(pages) => pages.read(self.old, number, page)?,
        }
        Ok(())
    }
}
