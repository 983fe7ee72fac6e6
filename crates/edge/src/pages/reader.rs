//! Reads a view's pages. A miss fetches one page from the packs, or the run that its
//! [pattern](super::pattern) asks for.

use super::kept::Kept;
use super::pattern::Pattern;
use super::{Fetched, FileId, View};
use crate::packs::{Packs, Pin, Reach, Slot, Slots, Source};
use std::{io, ops::Range, sync::Arc};
use tidewater_engine::{PAGE_BYTES, Page, PageFault, Pages};
use tidewater_replication::Disk;

/// How many pages a request may fetch on a serving thread.
const INLINE_FETCHES: u32 = 256;
/// How many pages of one request are kept, so that a scan doesn't flood the cache.
const KEPT_FETCHES: u32 = 8192;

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

/// A fetch that a thread could not wait for, and that the kernel goes on with.
pub struct Miss {
    packs: Arc<Packs>,
    file: FileId,
    number: u32,
    run: Range<u32>,
    /// The view's revision, and what it had of the page.
    revision: u64,
    part: Option<Kept>,
    /// How many pages the reader had been asked for.
    pub pages_read: u32,
}

impl Miss {
    /// `None` while a part of the fetch is under way. It gives no page if the fetch has failed, which
    /// the request will find for itself, or if it was of a run, which only a reader can hold.
    pub fn try_again(&self, disk: &dyn Disk) -> Option<Fetched> {
        let mut source = Source::scattered(Reach::Cached(disk), self.packs.clone(), None);
        let (number, part) = (self.number, self.part.as_ref());
        let slot = match source.run_with(self.file, number, self.run.clone()) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => return None,
            Ok(run) if self.run.len() == 1 => page_in(&run, number, part),
            _ => None,
        };
        let slot = slot.filter(|slot| slot.revision <= self.revision);
        let pages = slot.iter().map(|slot| (number, Kept::fetched(slot, part))).collect();
        Some(Fetched { file: self.file, revision: self.revision, pages })
    }
}

/// A page from the packs, completed with the part that they lack, if there is one.
fn page_in(run: &Slots, number: u32, part: Option<&Kept>) -> Option<Slot> {
    part.map_or_else(|| run.slot(number), |part| part.complete(run, number))
}

/// Reads a [`View`], keeping its packs open meanwhile.
pub struct Reader<'a> {
    view: &'a mut View,
    reach: Reach<'a>,
    source: Option<Source<'a>>,
    /// The pages that were read last.
    run: Option<Slots>,
    pin: Option<Arc<Pin>>,
    pattern: Pattern,
    pages_read: u32,
    /// How far an earlier run of the same request came. Reading those pages again is no further use.
    pub pages_read_before: u32,
    /// Why the engine was refused a page.
    pub fault: Option<Fault>,
    /// The page that it was refused only because this thread may not wait for the disk.
    pub miss: Option<Box<Miss>>,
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
            pattern: Pattern::default(),
            pages_read: 0,
            pages_read_before: 0,
            fault: None,
            miss: None,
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
        self.pattern.note_read(number);
        let (numbers, part) = (self.pattern.next_fetch(), self.view.table.get(number));
        let slot = |run: &Slots| page_in(run, number, part);
        if let Some(slot) = self.run.as_ref().and_then(slot) {
            return Ok(slot);
        }
        let open = || Source::scattered(self.reach, self.view.packs.clone(), self.pin.take());
        let (source, file) = (self.source.get_or_insert_with(open), self.view.file);
        let run = source.run_with(file, number, numbers.clone()).map_err(Fault::from);
        if let Err(Fault::Loading) = run {
            let (packs, pages_read) = (self.view.packs.clone(), self.pages_read);
            let (revision, part, run) = (self.view.head.revision, part.cloned(), numbers);
            let miss = || Box::new(Miss { packs, file, number, run, revision, part, pages_read });
            self.miss.get_or_insert_with(miss);
        }
        slot(self.run.insert(run?)).ok_or_else(|| Fault::Damaged(vec![number]))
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
        self.pages_read = self.pages_read.saturating_add(1);
        if let Some(kept) = self.view.table.get(number).filter(|it| it.is_whole()) {
            if self.pages_read > self.pages_read_before {
                kept.note_use();
            }
            self.pattern.note_read(number);
            kept.copy_to(page);
            return Ok(());
        }
        // The request that fetched a page often reads it twice, which says nothing of its worth.
        if let Some(kept) = self.view.fetched.get(&number) {
            kept.copy_to(page);
            return Ok(());
        }
        if self.pattern.fetches >= INLINE_FETCHES && matches!(self.reach, Reach::Cached(_)) {
            return Err(PageFault::WouldBlock);
        }
        let slot = self.fetch(number).map_err(|fault| match fault {
            Fault::Loading => PageFault::WouldBlock,
            fault => PageFault::Failed(self.fault.insert(fault).to_string()),
        })?;
        *page = slot.page;
        if self.pattern.fetches <= KEPT_FETCHES {
            self.keep(number, &slot);
        }
        Ok(())
    }
}
