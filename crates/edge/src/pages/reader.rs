//! Reads a view's pages. A miss fetches one page from the packs, or the run that its
//! [pattern](super::pattern) asks for.

use super::View;
use super::kept::Kept;
use super::lasting::Replaced;
use super::pattern::Pattern;
use crate::packs::{Pieces, Pin, Slot, Slots, Source};
use std::{io, sync::Arc};
use tidewater_engine::{PAGE_BYTES, Page, PageFault, Pages};
use tidewater_replication::Disk;

/// How many pages a request may fetch on a serving thread.
const INLINE_FETCHES: u32 = 256;
/// How many of those it remembers.
const OWN_PAGES: usize = 128;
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

/// Reads a [`View`], keeping its packs open meanwhile.
pub struct Reader<'a> {
    view: &'a mut View,
    /// For a snapshot that lasts.
    replaced: Option<&'a Replaced>,
    /// Whether the view is the cache's own, so that fetched pages go straight into its table.
    is_cached: bool,
    source: Source<'a>,
    /// The pages that were read last.
    run: Option<Slots>,
    pattern: Pattern,
    /// The pages that this request has fetched, in any of its runs. Reading them again is no further use.
    pub own_pages: Vec<u32>,
    /// Why the engine was refused a page.
    pub fault: Option<Fault>,
    /// How many pages it has refused for lack of their bytes.
    pub misses: u32,
}

impl View {
    /// Pages for a thread that may block.
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.reader_from(Source::scattered(disk, self.packs.clone(), None))
    }

    fn reader_from<'a>(&'a mut self, source: Source<'a>) -> Reader<'a> {
        Reader {
            view: self,
            replaced: None,
            is_cached: false,
            source,
            run: None,
            pattern: Pattern::default(),
            own_pages: Vec::new(),
            fault: None,
            misses: 0,
        }
    }

    /// As [`View::reader`], but no checkpoint can overtake it from now on. That keeps garbage on the disk.
    pub fn pinned_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.reader_through(disk, self.pin())
    }

    /// As [`View::pinned_reader`], with a pin that outlasts the reader.
    pub fn reader_through<'a>(&'a mut self, disk: &'a dyn Disk, pin: Arc<Pin>) -> Reader<'a> {
        self.reader_from(Source::scattered(disk, self.packs.clone(), Some(pin)))
    }

    /// Pages for the core's thread, which gives up on a request that needs the disk, or much of its file.
    pub fn inline_reader(&mut self) -> Reader<'_> {
        Reader { is_cached: true, ..self.inline_reader_of_clone() }
    }

    /// The same for a snapshot, whose cache can [adopt](super::Cache::adopt) what it has fetched.
    pub fn inline_reader_of_clone(&mut self) -> Reader<'_> {
        self.reader_from(Source::at_hand(self.packs.clone()))
    }

    #[cfg(test)]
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

impl<'a> Reader<'a> {
    pub(super) fn with_replaced(self, replaced: &'a Replaced) -> Self {
        Self { replaced: Some(replaced), ..self }
    }

    /// For an [inline reader](View::inline_reader).
    pub fn pieces(&mut self) -> &mut Pieces {
        self.source.pieces().expect("it reads only what is at hand")
    }

    /// A page as of the view or later: enough for a copy that will be sent what changed since.
    pub fn read_at_least(&mut self, number: u32) -> Result<Slot, Fault> {
        if let Some(kept) = self.view.whole(number) {
            return Ok(slot_of(kept));
        }
        self.pattern.note_read(number);
        let (numbers, part) = (self.pattern.next_fetch(), self.view.table.get(number));
        let slot =
            |run: &Slots| part.map_or_else(|| run.slot(number), |it| it.complete(run, number));
        if let Some(slot) = self.run.as_ref().and_then(slot) {
            return Ok(slot);
        }
        let run = self.source.run_with(self.view.file, (number, part.is_some()), numbers);
        slot(self.run.insert(run?)).ok_or_else(|| Fault::Damaged(vec![number]))
    }

    pub fn fetch(&mut self, number: u32) -> Result<Slot, Fault> {
        let slot = match self.replaced.and_then(|it| it.pages.lock().get(&number).map(slot_of)) {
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
        match self.is_cached {
            true => self.view.table.update(number, |part| Kept::fetched(slot, part)),
            false => {
                let page = Kept::fetched(slot, self.view.table.get(number));
                self.view.fetched.insert(number, page);
            }
        }
    }

    #[inline(never)]
    fn read_uncached(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        // The request that fetched a page often reads it twice, which says nothing of its worth.
        if let Some(kept) = self.view.fetched.get(&number) {
            kept.copy_to(page);
            return Ok(());
        }
        let is_full = self.source.pieces().map(|it| it.lacks_much());
        if is_full.is_some_and(|is_full| is_full || self.pattern.fetches >= INLINE_FETCHES) {
            return Err(PageFault::WouldBlock);
        }
        let slot = self.fetch(number).map_err(|fault| match fault {
            // After a miss the engine only guesses at what it will need.
            fault if self.misses == 0 && !matches!(fault, Fault::Loading) => {
                PageFault::Failed(self.fault.insert(fault).to_string())
            }
            _ => {
                self.misses += 1;
                PageFault::WouldBlock
            }
        })?;
        *page = slot.page;
        if self.pattern.fetches <= KEPT_FETCHES {
            self.keep(number, &slot);
        }
        if is_full.is_some() && self.own_pages.len() < OWN_PAGES {
            self.own_pages.push(number);
        }
        Ok(())
    }
}

impl Pages for Reader<'_> {
    fn count(&self) -> u32 {
        self.view.head.pages
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if let Some(kept) = self.view.table.get(number).filter(|it| it.is_whole()) {
            if !self.own_pages.contains(&number) {
                kept.note_use();
            }
            kept.copy_to(page);
            // Our header and SQLite's come first, and are no walk.
            let steps = if number > 1 { self.pattern.note_read(number) } else { 0 };
            if steps != 0 {
                self.view.table.prefetch_beyond(number, steps > 0);
            }
            return Ok(());
        }
        self.read_uncached(number, page)
    }
}
