//! Reads a view's pages. A miss fetches one page from the packs, unless it looks like part of a scan.

use super::View;
use super::kept::Kept;
use crate::packs::{Pin, Reach, Slot, Slots, Source};
use std::{io, sync::Arc};
use tidewater_engine::{PAGE_BYTES, Page, PageFault, Pages};
use tidewater_replication::Disk;

/// How many pages a request may fetch on a serving thread.
const INLINE_FETCHES: u32 = 256;
/// How many pages of one request are kept, so that a scan doesn't flood the cache.
const KEPT_FETCHES: u32 = 8192;
/// A request is taken for a scan after this many misses, or fewer that each lie near the last.
const SCAN_MISSES: u32 = 256;
const SCAN_NEAR_MISSES: u32 = 8;
const NEAR_PAGES: u32 = 8;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Fault {
    #[error("pages {0:?} fail their checksums")]
    Damaged(Vec<u32>),
    /// Reading them would block this thread, or another thread is at it.
    #[error("its pages are still being loaded")]
    Loading,
    #[error("a checkpoint has overtaken this read")]
    Overtaken,
    #[error("the disk could not be read: {0}")]
    Unreadable(String),
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock => Self::Loading,
            _ => Self::Unreadable(error.to_string()),
        }
    }
}

/// Reads a [`View`], keeping its packs open meanwhile.
pub struct Reader<'a> {
    view: &'a mut View,
    reach: Reach<'a>,
    source: Option<Source<'a>>,
    /// The pages that were read last.
    run: Option<Slots>,
    pin: Option<Arc<Pin>>,
    fetches: u32,
    last_fetched: u32,
    /// How many fetches in a row lay near the one before.
    near_fetches: u32,
    /// Why the engine was refused a page.
    pub fault: Option<Fault>,
    /// Whether it was refused one only because this thread may not wait for the disk.
    pub needs_disk: bool,
}

impl View {
    /// Pages for a thread that may block.
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        Reader {
            view: self,
            reach: Reach::Disk(disk),
            source: None,
            pin: None,
            run: None,
            fetches: 0,
            last_fetched: 0,
            near_fetches: 0,
            fault: None,
            needs_disk: false,
        }
    }

    /// As [`View::reader`], but no checkpoint can overtake it from now on. That keeps garbage on the disk.
    pub fn pinned_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.reader_through(disk, self.pin())
    }

    /// As [`View::pinned_reader`], with a pin that outlasts the reader.
    pub fn reader_through<'a>(&'a mut self, disk: &'a dyn Disk, pin: Arc<Pin>) -> Reader<'a> {
        Reader { pin: Some(pin), ..self.reader(disk) }
    }

    /// Pages for the core's thread, which gives up on a request that needs the disk, or much of its file.
    pub fn inline_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        Reader { reach: Reach::Cached(disk), ..self.reader(disk) }
    }

    pub fn has(&self, number: u32) -> bool {
        self.whole(number).is_some()
    }

    fn whole(&self, number: u32) -> Option<&Kept> {
        self.table.get(number).filter(|it| it.is_whole()).or_else(|| self.fetched.get(&number))
    }
}

fn slot_of(kept: &Kept) -> Slot {
    let mut slot = Slot { revision: kept.revision, page: [0; PAGE_BYTES] };
    kept.copy_to(&mut slot.page);
    slot
}

impl Reader<'_> {
    /// A page as of the view or later: enough for a copy that will be sent what changed since.
    pub fn read_at_least(&mut self, number: u32) -> Result<Slot, Fault> {
        if let Some(kept) = self.view.whole(number) {
            return Ok(slot_of(kept));
        }
        let (is_scan, part) = (self.note_fetch(number), self.view.table.get(number));
        let slot =
            |run: &Slots| part.map_or_else(|| run.slot(number), |it| it.complete(run, number));
        if let Some(slot) = self.run.as_ref().and_then(slot) {
            return Ok(slot);
        }
        let open = || Source::scattered(self.reach, self.view.packs.clone(), self.pin.take());
        let (source, file) = (self.source.get_or_insert_with(open), self.view.file);
        let run = self.run.insert(match is_scan {
            true => source.run_around(file, number)?,
            false => source.slots(file, number..number + 1)?,
        });
        slot(run).ok_or_else(|| Fault::Damaged(vec![number]))
    }

    /// Says whether it looks like part of a scan.
    fn note_fetch(&mut self, number: u32) -> bool {
        let is_near =
            std::mem::replace(&mut self.last_fetched, number).abs_diff(number) <= NEAR_PAGES;
        self.near_fetches = if is_near { self.near_fetches + 1 } else { 0 };
        self.fetches += 1;
        self.fetches > SCAN_MISSES || self.near_fetches > SCAN_NEAR_MISSES
    }

    pub fn fetch(&mut self, number: u32) -> Result<Slot, Fault> {
        let replaced = self.view.replaced.as_ref();
        let slot = match replaced.and_then(|it| it.pages.lock().get(&number).map(slot_of)) {
            Some(slot) => slot,
            None => self.read_at_least(number)?,
        };
        if slot.revision > self.view.head.revision { Err(Fault::Overtaken) } else { Ok(slot) }
    }

    /// Makes sure that the view has all of a page.
    pub fn bring(&mut self, number: u32) -> Result<(), Fault> {
        if self.view.whole(number).is_none() {
            let slot = self.fetch(number)?;
            self.keep(number, &slot);
        }
        Ok(())
    }

    fn keep(&mut self, number: u32, slot: &Slot) {
        self.view.fetched.insert(number, Kept::fetched(slot, self.view.table.get(number)));
    }
}

impl Pages for Reader<'_> {
    fn count(&self) -> u32 {
        self.view.head.pages
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if let Some(kept) = self.view.table.get(number).filter(|it| it.is_whole()) {
            kept.note_use();
            kept.copy_to(page);
            return Ok(());
        }
        // The request that fetched a page often reads it twice, which says nothing of its worth.
        if let Some(kept) = self.view.fetched.get(&number) {
            kept.copy_to(page);
            return Ok(());
        }
        if self.fetches >= INLINE_FETCHES && matches!(self.reach, Reach::Cached(_)) {
            return Err(PageFault::WouldBlock);
        }
        let slot = self.fetch(number).map_err(|fault| match fault {
            Fault::Loading => {
                self.needs_disk = true;
                PageFault::WouldBlock
            }
            fault => PageFault::Failed(self.fault.insert(fault).to_string()),
        })?;
        *page = slot.page;
        if self.fetches <= KEPT_FETCHES {
            self.keep(number, &slot);
        }
        Ok(())
    }
}
