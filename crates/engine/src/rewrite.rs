//! An upgrade or a [transaction](crate::large) that is too large for memory.
//!
//! It runs the same statements as any other, but what would grow with the database goes to scratch
//! files: written pages, SQLite's sorts, the keys of touched rows and at last the rows' changes. It
//! has no journal, since a failure throws all of it away.

use crate::host::Host;
use crate::meter::Stop;
use crate::scratch::{Scratch, SpilledChanges, SpilledPages};
use crate::sqlite::{File, Handle};
use crate::{Commit, PAGE_BYTES, Page, PageFault, Pages};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::sync::atomic::AtomicBool;
use std::{io, sync::Arc};
use tidewater_model::changes::{Change, Changes, Op, Row};
use tidewater_model::{Code, Error, TableId};
use tidewater_schema::Large;

/// SQLite's cache, which is also the length of a sort's runs, takes this share of the allowance.
const CACHE_SHARE: usize = 8;
/// And one batch of changes takes this share.
const BATCH_SHARE: usize = 16;

/// A database as a large upgrade or transaction leaves it.
pub struct Rewrite {
    /// Its delta is empty, and its changes are those that are not in `rows`.
    pub commit: Commit,
    pub pages: NewPages,
    /// In order of table and key, with each key's net change, and one table to a batch.
    pub rows: SpilledChanges,
}

pub struct NewPages {
    count: u32,
    kept: FxHashMap<u32, Page>,
    spilled: SpilledPages,
}

impl NewPages {
    pub fn count(&self) -> u32 {
        self.count
    }

    /// `old` are the pages that it ran on.
    pub fn read(&self, old: &mut dyn Pages, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if let Some(kept) = self.kept.get(&number) {
            *page = *kept;
        } else if self.spilled.read(number, page)? {
        } else if number < old.count() {
            old.read(number, page)?;
        } else {
            page.fill(0);
        }
        Ok(())
    }
}

impl From<io::Error> for PageFault {
    fn from(error: io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

pub fn scratch_failed(error: &io::Error) -> Error {
    Code::Unavailable.error(format!("the scratch files failed: {error}"))
}

impl From<io::Error> for Stop {
    fn from(error: io::Error) -> Self {
        scratch_failed(&error).into()
    }
}

/// What a host has while it runs a large upgrade or transaction.
pub struct Overflow {
    pub scratch: Arc<dyn Scratch>,
    memory_bytes: usize,
    /// What the running statement has captured.
    captured: Mutex<SpilledChanges>,
    /// SQLite has tried to undo something, which takes a journal.
    pub has_rolled_back: AtomicBool,
}

impl Overflow {
    pub fn begin(
        host: &Host<'_>,
        scratch: Arc<dyn Scratch>,
        memory_bytes: usize,
    ) -> io::Result<()> {
        host.draft.borrow_mut().spilled = Some(SpilledPages::new(&*scratch)?);
        let captured = SpilledChanges::new(&*scratch)?.into();
        let has_rolled_back = false.into();
        host.overflow
            .get_or_init(|| Self { scratch, memory_bytes, captured, has_rolled_back }.into());
        Ok(())
    }

    fn batch_bytes(&self) -> usize {
        self.memory_bytes / BATCH_SHARE
    }

    /// Moves captured changes out of memory. Only their keys matter, as rows are read back later.
    pub fn spill_changes(&self, host: &Host<'_>) -> io::Result<()> {
        if host.capture.borrow().bytes() < self.batch_bytes() {
            return Ok(());
        }
        let mut keys = Vec::new();
        for change in host.capture.borrow_mut().take_uncommitted().iter() {
            let row = if change.op == Op::Delete { change.row } else { Row::default() };
            Change { row, ..change }.encode(&mut keys);
        }
        self.captured.lock().push(&keys)
    }

    /// The oldest of the changes that were moved out.
    pub fn take(&self) -> io::Result<Option<Changes>> {
        self.captured.lock().pop()
    }

    /// Must come before the transaction's first write.
    pub fn prepare(&self, handle: &Handle) -> rusqlite::Result<()> {
        let kib = (self.memory_bytes / CACHE_SHARE / 1024).max(1);
        handle.execute_batch(&format!("PRAGMA journal_mode = OFF; PRAGMA cache_size = -{kib}"))
    }

    /// Must come before the upgrade's transaction begins.
    pub fn prepare_upgrade(&self, handle: &Handle) -> rusqlite::Result<()> {
        // A copied table leaves as many free pages as it has. A full auto-vacuum gives them back in
        // linear time, where an incremental one searches the whole list for each.
        self.prepare(handle).and_then(|()| handle.execute_batch("PRAGMA auto_vacuum = FULL"))
    }

    /// Must come after its commit.
    pub fn restore(handle: &Handle) -> rusqlite::Result<()> {
        handle.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")
    }

    /// Runs `work`, and returns the changes that it hands over.
    pub fn gather<E>(
        &self,
        host: &Host<'_>,
        work: impl FnOnce(Large<'_>) -> Result<(), E>,
    ) -> Result<Result<SpilledChanges, E>, Stop> {
        let keys = Handle::open(File::Side)?;
        let kib = (self.batch_bytes() / 1024).max(1);
        keys.execute_batch(&format!(
            "PRAGMA temp_store = FILE; PRAGMA temp.journal_mode = OFF; \
             PRAGMA temp.cache_size = -{kib}"
        ))?;
        let (mut rows, meter) = (SpilledChanges::new(&*self.scratch)?, &host.meter);
        let (mut batch, mut table) = (Vec::new(), TableId::SEQUENCE);
        let mut emit = |change: Change<'_>| {
            if change.table != table || batch.len() >= self.batch_bytes() {
                rows.push(&batch).unwrap_or_else(|error| _ = meter.stop(error.into()));
                batch.clear();
                table = change.table;
            }
            change.encode(&mut batch);
        };
        let ran = work(Large { keys: &keys, emit: &mut emit });
        rows.push(&batch)?;
        Ok(ran.map(|()| rows))
    }

    /// Changes that make no more than a batch go in the record, as any upgrade's do.
    pub fn keep_if_few(&self, host: &Host<'_>, rows: &mut SpilledChanges) -> io::Result<()> {
        if rows.bytes() <= self.batch_bytes() as u64 {
            let batches = std::iter::from_fn(|| rows.pop().transpose());
            let batches = batches.collect::<io::Result<Vec<_>>>()?;
            let mut changes: Vec<_> = batches.iter().flat_map(Changes::iter).collect();
            changes.sort_by_key(|change| change.op != Op::Delete);
            changes.into_iter().for_each(|change| host.capture.borrow_mut().push(change));
        }
        Ok(())
    }
}

impl Rewrite {
    /// `commit` has a fresh patch for each page that stayed in memory.
    pub(crate) fn new(host: &Host<'_>, mut commit: Commit, rows: SpilledChanges) -> Self {
        let (delta, mut kept) = (std::mem::take(&mut commit.delta), FxHashMap::default());
        for patch in delta.patches() {
            patch.apply(kept.entry(patch.number).or_insert([0; PAGE_BYTES]));
        }
        let spilled = host.draft.borrow_mut().spilled.take().expect("a large upgrade spills");
        Self { commit, pages: NewPages { count: delta.page_count(), kept, spilled }, rows }
    }
}
