//! One call's database, as SQLite's callbacks see it: each goes to the part that answers it.

use crate::ahead::{self, Ahead};
use crate::btree;
use crate::capture::Capture;
use crate::displaced::Displaced;
use crate::draft::Draft;
use crate::guard::Guard;
use crate::halt::{Halt, STEPS_BETWEEN_LOOKS};
use crate::header::Header;
use crate::meter::{BYTES_TO_A_STEP, Meter, PAGE_STEPS, Stop};
use crate::rewrite::Overflow;
use crate::scratch::ScratchFile;
use crate::sqlite::{self, File, RowChange};
use crate::tree_roots::{RootWatch, TreeRoots};
use crate::{Context, PAGE_BYTES, Page, PageFault};
use rusqlite::hooks::{AuthContext, Authorization};
use std::cell::{Cell, OnceCell, RefCell};
use std::io;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use tidewater_model::{Code, DbId, Position, Timestamp, limits};

pub struct Host<'a> {
    pub draft: RefCell<Draft<'a>>,
    pub capture: RefCell<Capture>,
    displaced: RefCell<Displaced>,
    pub guard: Guard,
    pub meter: Meter,
    pub ahead: Ahead,
    roots: RootWatch,
    /// How much the call may change, and how large it may make the database.
    pub most_change_bytes: Cell<usize>,
    pub most_database_bytes: Cell<u64>,
    pub overflow: OnceCell<Arc<Overflow>>,
    pub db: DbId,
    /// Where a commit will go.
    pub next: Position,
    pub cluster_version: tidewater_model::updates::ClusterVersion,
    now: Timestamp,
    seed: u128,
    random: RefCell<Option<blake3::OutputReader>>,
}

/// Text that is rewritten to more than this is far past what SQLite would take.
const REWRITTEN_BYTES: usize = 8 * limits::SQL_BYTES;

/// Turns a panic into a stop, for which the meter has the reason.
pub fn containing<T>(work: impl FnOnce() -> Result<T, Stop>) -> Result<T, Stop> {
    sqlite::containing(work).unwrap_or(Err(Stop::OverBudget))
}

impl<'a> Host<'a> {
    /// Runs `work` with SQLite's callbacks on this thread going to the context's database.
    pub fn serve<T>(
        context: Context<'a>,
        work: impl FnOnce(&Self) -> Result<T, Stop>,
    ) -> Result<T, Stop> {
        let mut header = None;
        if let Some(page) = context.pages.peek(0) {
            header = Some(Header::decode(page)?);
        } else if context.pages.count() > 0 {
            let mut page = [0; PAGE_BYTES];
            context.pages.read(0, &mut page)?;
            header = Some(Header::decode(&page)?);
        }
        let guard = Guard::new(context.pages.are_rebuilt());
        let host = Self {
            draft: Draft::new(context.pages, header).into(),
            capture: RefCell::default(),
            displaced: RefCell::default(),
            guard,
            meter: Meter::new(context.budget, context.client.cloned()),
            ahead: Ahead::default(),
            roots: RootWatch::default(),
            most_change_bytes: limits::TRANSACTION_BYTES.into(),
            most_database_bytes: limits::DATABASE_BYTES.into(),
            overflow: OnceCell::new(),
            db: context.db,
            next: context.next,
            cluster_version: context.cluster_version,
            now: context.now,
            seed: context.seed,
            random: RefCell::default(),
        };
        let result = sqlite::serving(&host, || containing(|| work(&host)));
        context.steps.inspect(|steps| steps.set(host.meter.steps()));
        host.meter.verdict(result)
    }

    /// Random bytes that say nothing about those drawn for any other purpose.
    pub fn random_for(&self, purpose: &str) -> blake3::OutputReader {
        blake3::Hasher::new_derive_key(purpose).update(&self.seed.to_le_bytes()).finalize_xof()
    }

    /// Whether the call will make a record. A row that is saved unchanged makes one, but writes no page.
    pub fn has_committed(&self) -> bool {
        self.draft.borrow().is_written() || self.capture.borrow().has_committed()
    }

    /// Adds the roots that a statement's run has read to those that are `known` of it. If the run has missed a
    /// page, it asks for the others.
    pub fn follow_up_roots(&self, known: &mut TreeRoots) {
        let read = self.roots.take();
        if self.ahead.has_missed.take() {
            let mut page = [0; PAGE_BYTES];
            for root in known.without(&read) {
                _ = self.draft.borrow_mut().read(File::Main, root, &mut page);
            }
        }
        known.learn(&read);
    }

    pub fn check_size(&self) -> Result<(), Halt> {
        let bytes = self.draft.borrow().bytes() + self.capture.borrow().bytes();
        self.meter.footprint.change_bytes.set(bytes + self.capture.borrow().fates.bytes());
        if let Some(overflow) = self.overflow.get() {
            return overflow.spill_changes(self).map_err(|error| self.meter.stop(error.into()));
        }
        if bytes <= self.most_change_bytes.get() {
            return Ok(());
        }
        Err(self.meter.exceed(format!(
            "the transaction changes over {} MiB, so it was rolled back: do the work in parts, \
             each in a request of its own",
            self.most_change_bytes.get() >> 20
        )))
    }
}

impl sqlite::Host for Host<'_> {
    fn page_count(&self, file: File) -> u32 {
        self.draft.borrow().page_count(file)
    }

    fn read_page(&self, file: File, number: u32, page: &mut Page) -> Result<(), Halt> {
        self.meter.spend(PAGE_STEPS)?;
        let read = self.draft.borrow_mut().read(file, number, page);
        let again = |number, page: &mut _| self.draft.borrow_mut().read(file, number, page).is_ok();
        if read == Err(PageFault::WouldBlock) {
            self.ahead.has_missed.set(true);
        }
        match (read, file) {
            (Ok(()), File::Main) => {
                self.ahead.note_read(number, page);
                self.roots.note_read(number, page);
            }
            (Ok(()), _) => {}
            (Err(PageFault::WouldBlock), File::Main)
                if self.ahead.stand_in(number, page, again).is_some() =>
            {
                self.meter.make_void(ahead::STEPS)
            }
            (Err(fault), _) => return Err(self.meter.stop(fault.into())),
        }
        Ok(())
    }

    fn write_page(&self, file: File, number: u32, page: &Page) -> Result<(), Halt> {
        self.meter.spend(PAGE_STEPS)?;
        // An upgrade may have left it over the limit. It then only can't grow.
        let most = self.most_database_bytes.get();
        if u64::from(number) * PAGE_BYTES as u64 >= most && number >= self.page_count(file) {
            let gib = most >> 30;
            let advice = "delete rows, or split it";
            return Err(self.meter.exceed(format!("the database would pass {gib} GiB: {advice}")));
        }
        let mut page = *page;
        if file == File::Main {
            btree::clear_gap(number, self.page_count(file), &mut page);
        }
        let written = self.draft.borrow_mut().write(file, number, &page);
        written.map_err(|error| self.scratch_failed(error))?;
        // Reading a changing row's old values can make SQLite spill its cache. The size is then
        // checked once that row is captured.
        let is_capturing = self.capture.try_borrow().is_err();
        if file == File::Main && !is_capturing { self.check_size() } else { Ok(()) }
    }

    fn truncate(&self, file: File, page_count: u32) {
        self.draft.borrow_mut().resize(file, page_count);
    }

    fn reserve_scratch(&self, bytes: usize) -> Result<(), Halt> {
        self.meter.reserve_scratch(bytes)
    }

    fn release_scratch(&self, bytes: usize) {
        self.meter.release_scratch(bytes);
    }

    fn allocate(&self, bytes: usize) -> Result<(), Halt> {
        self.meter.allocate(bytes)
    }

    fn value_refused(&self) {
        self.meter.exceed(format!(
            "a full-text index needs a row of over {} MiB, as one word is in too many places: \
             move the table to FTS5, which has no such limit",
            limits::ROW_BYTES >> 20
        ));
    }

    fn too_deep(&self) {
        self.meter.break_off(Code::TooLarge.error(
            "the statement is nested too deeply: build it from fewer expressions, WITH clauses, \
             views, triggers or generated columns that rest on each other",
        ));
    }

    fn panicked(&self) {
        metrics::counter!("tidewater_engine_panics_total").increment(1);
        tracing::error!(db = %self.db, "a panic has failed one request or upgrade");
        self.meter.break_off(Code::BadRequest.error(
            "this SQL has met a bug in Tidewater, so nothing was applied: write it another way, \
             and report the panic that is in the node's log",
        ));
    }

    fn rewritten(&self, bytes: usize) -> Result<(), Halt> {
        if bytes <= REWRITTEN_BYTES {
            return self.meter.pace(STEPS_BETWEEN_LOOKS);
        }
        let message = "the statement is too long once it is put in the terms of the stored \
                       schema: split it, or name columns in place of *";
        Err(self.meter.break_off(Code::TooLarge.error(message)))
    }

    fn open_scratch(&self) -> Result<Option<Box<dyn ScratchFile>>, Halt> {
        let opened = self.overflow.get().map(|overflow| overflow.scratch.file());
        opened.transpose().map_err(|error| self.scratch_failed(error))
    }

    fn scratch_failed(&self, error: io::Error) -> Halt {
        self.meter.stop(error.into())
    }

    fn now(&self) -> Timestamp {
        self.now
    }

    fn fill_random(&self, bytes: &mut [u8]) {
        self.random.borrow_mut().get_or_insert_with(|| self.random_for("random()")).fill(bytes);
    }

    fn authorize(&self, context: AuthContext<'_>) -> Authorization {
        let capture = self.capture.borrow();
        self.guard.authorize(context, capture.lens.as_deref(), &capture.now.shape.remnants)
    }

    fn progress(&self, steps: u64) -> Result<(), Halt> {
        if self.overflow.get().is_some_and(|overflow| !overflow.scratch.is_wanted()) {
            self.meter.stop(Code::Unavailable.error("the upgrade was called off").into());
        }
        self.meter.give_way();
        self.meter.pace(steps)
    }

    fn row_changing(&self, change: &RowChange<'_>) {
        if self.meter.spend(0).is_err() || self.meter.is_void() {
            return;
        }
        // If SQLite can't expand a `zeroblob` here, it frees the row and goes on to store it.
        let captured = self.meter.refusing_no_memory(|| {
            self.displaced.borrow_mut().note(&self.capture.borrow(), change);
            self.capture.borrow_mut().row_changing(change)
        });
        // The hook can't fail a statement. The next check of progress does, or the commit.
        _ = match captured {
            Some(bytes) => {
                self.meter.spend((bytes / BYTES_TO_A_STEP) as u64).and(self.check_size())
            }
            None => {
                let table = String::from_utf8_lossy(change.table);
                let message = format!("a change to {table} could not be captured: try again");
                Err(self.meter.stop(Code::Unavailable.error(message).into()))
            }
        };
    }

    fn displaced(&self) -> &RefCell<Displaced> {
        &self.displaced
    }

    fn savepoint(&self, depth: usize) {
        self.capture.borrow_mut().savepoint(depth);
    }

    fn rolled_back_to(&self, depth: Option<usize>) {
        self.capture.borrow_mut().roll_back_to(depth);
        self.overflow.get().inspect(|overflow| overflow.has_rolled_back.store(true, Relaxed));
    }

    fn may_commit(&self) -> bool {
        let breach = self.capture.borrow().breach_of_lock().cloned();
        breach.map(|error| self.guard.refuse(error)).is_none() && self.meter.may_commit()
    }

    fn rolled_back(&self) {
        self.rolled_back_to(None);
        self.draft.borrow_mut().roll_back();
    }
}
