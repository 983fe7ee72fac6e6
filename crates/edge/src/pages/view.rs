//! A database's pages as its leader sees them, uncommitted changes included.
//!
//! Every page that is newer than the packs is in memory, and the rest are read from them when
//! needed. A clone is a snapshot that another thread can read. If a later checkpoint replaces a
//! page that the snapshot needs, the read fails unless it is pinned: it never mixes two states.

use super::table::Table;
use super::{Backlog, Extent, FileId};
use crate::packs::{Edits, Packs, Pin, Reach, Slot, Slots, Source, checksum};
use std::{hint::black_box, io, sync::Arc};
use tidewater_engine::{Delta, Page, PageFault, Pages};
use tidewater_replication::Disk;

/// How many reads of the file a request may make on the core's thread.
const INLINE_READS: u32 = 24;
/// How many blocks a view may read as it is loaded on that thread.
const INLINE_BLOCKS: usize = 12;
/// How many reads of one request are kept, so that a scan doesn't flood the cache.
const KEPT_READS: u32 = 512;
const CPU_LINE_BYTES: usize = 64;
const SMALL_PAGES: u32 = 40;
/// Auto-vacuum keeps root pages at the start of the file.
const FIRST_PAGES: u32 = 12;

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

#[derive(Clone)]
pub struct View {
    packs: Arc<Packs>,
    pub file: FileId,
    pub head: Extent,
    table: Table,
}

impl View {
    /// The database's committed state.
    pub fn load(reach: Reach<'_>, packs: Arc<Packs>, backlog: &Backlog) -> Result<Self, Fault> {
        let (view, damaged) = Self::load_sound(reach, packs, backlog)?;
        if damaged.is_empty() { Ok(view) } else { Err(Fault::Damaged(damaged)) }
    }

    /// As [`View::load`], with the pages that a first request is likely to need.
    pub fn load_warm(disk: &dyn Disk, packs: Arc<Packs>, backlog: &Backlog) -> Result<Self, Fault> {
        let mut view = Self::load(Reach::Disk(disk), packs, backlog)?;
        let mut reader = view.reader(disk);
        for number in 0..reader.count().min(SMALL_PAGES) {
            if reader.peek(number).is_none() {
                // A page that fails is left for the request that needs it to report.
                let Ok(_) = reader.fetch(number) else { break };
                reader.keep_run();
            }
        }
        drop(reader);
        Ok(view)
    }

    /// As [`View::load`], but lists the damaged pages, which the caller must not read.
    pub fn load_sound(
        reach: Reach<'_>,
        packs: Arc<Packs>,
        backlog: &Backlog,
    ) -> io::Result<(Self, Vec<u32>)> {
        let (mut table, mut damaged) = (Table::default(), Vec::new());
        let (file, head) = (backlog.file, backlog.extent());
        let blocks = Edits::sort(file, backlog.filed, backlog.changes.iter());
        if blocks.len() > INLINE_BLOCKS && matches!(reach, Reach::Cached(_)) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        let mut source = Source::new(reach, packs.clone());
        for edits in blocks {
            let Some((first, last)) = edits.numbers().next().zip(edits.numbers().next_back())
            else {
                continue;
            };
            let mut slots = source.slots(file, first..last + 1)?;
            slots.apply(&edits.bytes);
            for number in edits.numbers() {
                match slots.get(number) {
                    // Reading it will say that a checkpoint has overtaken the view.
                    Some((revision, _)) if revision > head.revision => {}
                    Some((revision, page)) => {
                        *table.get_mut(number) = Slot { revision, page: *page }
                    }
                    None => damaged.push(number),
                }
            }
        }
        Ok((Self { packs, file, head, table }, damaged))
    }

    /// Touches the part of the table that a small database fills.
    pub fn warm_table(&self) {
        for number in (0..SMALL_PAGES).step_by(CPU_LINE_BYTES / size_of::<usize>()) {
            black_box(self.table.get(number));
        }
    }

    /// Touches all of SQLite's first page, and the start of our header and of the tables' roots.
    pub fn warm_first_pages(&self) {
        let lines = self.table.get(1).map(|slot| slot.page.iter().step_by(CPU_LINE_BYTES));
        black_box(lines.map(|lines| lines.fold(0, |all, byte| all | byte)));
        for number in 0..FIRST_PAGES {
            black_box(self.table.get(number).map(|slot| slot.page[0]));
        }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.table.bytes() + size_of::<Self>() as u64
    }

    /// Drops some of the pages that the file has, and says whether any page is left.
    pub fn evict(&mut self, filed: Extent) -> bool {
        self.table.evict(filed.revision);
        !self.table.is_empty()
    }

    /// Pages for a thread that may block.
    pub fn reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        Reader {
            view: self,
            reach: Reach::Disk(disk),
            source: None,
            pin: None,
            run: None,
            reads: 0,
            allowed: u32::MAX,
            fault: None,
        }
    }

    /// As [`View::reader`], but no checkpoint can overtake it from now on. That keeps garbage on the disk.
    pub fn pinned_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        self.reader_through(disk, self.pin())
    }

    /// It may block.
    pub fn pin(&self) -> Arc<Pin> {
        self.packs.pin(self.file)
    }

    /// As [`View::pinned_reader`], with a pin that outlasts the reader.
    pub fn reader_through<'a>(&'a mut self, disk: &'a dyn Disk, pin: Arc<Pin>) -> Reader<'a> {
        Reader { pin: Some(pin), ..self.reader(disk) }
    }

    /// Pages for the core's thread, which gives up on a request that needs the disk, or much of its file.
    pub fn inline_reader<'a>(&'a mut self, disk: &'a dyn Disk) -> Reader<'a> {
        Reader { reach: Reach::Cached(disk), allowed: INLINE_READS, ..self.reader(disk) }
    }

    /// Applies a delta, wholly or not at all, and returns the checksums of the pages that it leaves.
    pub fn apply(&mut self, disk: &dyn Disk, delta: &Delta) -> Result<Vec<u8>, Fault> {
        let mut reader = self.reader(disk);
        let mut patches = 0;
        for patch in delta.patches() {
            patches += 1;
            if !patch.fresh && reader.view.table.get(patch.number).is_none() {
                let slot = reader.fetch(patch.number)?;
                *reader.view.table.get_mut(patch.number) = slot;
            }
        }
        if delta.page_count() < self.head.pages {
            self.table.truncate(delta.page_count());
        }
        self.head = Extent { revision: self.head.revision + 1, pages: delta.page_count() };
        let mut checks = Vec::with_capacity(4 * patches);
        for patch in delta.patches() {
            let slot = self.table.get_mut(patch.number);
            patch.apply(&mut slot.page);
            slot.revision = self.head.revision;
            checks.extend_from_slice(&checksum(&slot.page).to_le_bytes());
        }
        Ok(checks)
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
    reads: u32,
    allowed: u32,
    /// Why the engine was refused a page.
    pub fault: Option<Fault>,
}

impl Reader<'_> {
    /// A page as of the view or later: enough for a copy that will be sent what changed since.
    pub fn read_at_least(&mut self, number: u32) -> Result<Slot, Fault> {
        if let Some(slot) = self.view.table.get(number) {
            return Ok(slot.clone());
        }
        let slot = |run: &Slots| run.get(number).map(|(revision, &page)| Slot { revision, page });
        if let Some(slot) = self.run.as_ref().and_then(slot) {
            return Ok(slot);
        }
        let open = || Source::new(self.reach, self.view.packs.clone()).through(self.pin.take());
        let source = self.source.get_or_insert_with(open);
        let run = self.run.insert(source.run_around(self.view.file, number)?);
        slot(run).ok_or_else(|| Fault::Damaged(vec![number]))
    }

    pub fn fetch(&mut self, number: u32) -> Result<Slot, Fault> {
        let slot = self.read_at_least(number)?;
        if slot.revision > self.view.head.revision { Err(Fault::Overtaken) } else { Ok(slot) }
    }

    /// Keeps the run that a fetch has just read, since neighbours are often wanted next.
    fn keep_run(&mut self) {
        let (Some(run), View { table, head, .. }) = (&self.run, &mut *self.view) else { return };
        for number in run.numbers().filter(|number| *number < head.pages) {
            if table.get(number).is_none()
                && let Some((revision, page)) = run.get(number)
                && revision <= head.revision
            {
                *table.get_mut(number) = Slot { revision, page: *page };
            }
        }
    }
}

impl Pages for Reader<'_> {
    fn count(&self) -> u32 {
        self.view.head.pages
    }

    fn peek(&self, number: u32) -> Option<&Page> {
        self.view.table.get(number).map(|slot| &slot.page)
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if let Some(cached) = self.peek(number) {
            *page = *cached;
            return Ok(());
        }
        if self.reads == self.allowed {
            return Err(PageFault::WouldBlock);
        }
        self.reads += 1;
        match self.fetch(number) {
            Ok(slot) => *page = slot.page,
            Err(Fault::Loading) => return Err(PageFault::WouldBlock),
            Err(fault) => return Err(PageFault::Failed(self.fault.insert(fault).to_string())),
        }
        if self.reads <= KEPT_READS {
            self.keep_run();
        }
        Ok(())
    }
}
