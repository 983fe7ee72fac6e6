//! The binding to SQLite, and the only place with `unsafe`.
//!
//! A connection belongs to no database. Whatever SQLite asks of the outside world (pages, the
//! time, permission) it asks of the [`Host`] that the calling thread is [`serving`] just then.

#![allow(unsafe_code)]

mod blocks;
mod displaced;
mod functions;
mod handle;
mod heap;
pub mod last_words;
mod pacing;
mod prefetch;
mod prepared;
mod regexp;
mod row_hook;
mod savepoints;
mod vfs;

pub use handle::{Handle, LastError};
pub use heap::{bound_statement_memory, heap_bytes, is_on_a_node};
pub use prefetch::prefetch;
pub use prepared::{Prepared, Row};
pub use row_hook::RowChange;
pub use savepoints::WATCH_SAVEPOINTS;

use crate::displaced::Displaced;
use crate::halt::Halt;
use crate::{Page, ScratchFile};
use rusqlite::hooks::{AuthContext, Authorization};
use std::any::Any;
use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::ptr::NonNull;
use tidewater_model::Timestamp;

/// The files that make up a database.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum File {
    /// What the database's clients see.
    Main,
    /// What the engine remembers about it.
    Side,
    /// What it [keeps for a while](crate::kept). SQLite never opens this one.
    Kept,
}

/// SQLite's callbacks. None of them may call back into SQLite.
pub trait Host {
    fn page_count(&self, file: File) -> u32;
    fn read_page(&self, file: File, number: u32, page: &mut Page) -> Result<(), Halt>;
    fn write_page(&self, file: File, number: u32, page: &Page) -> Result<(), Halt>;
    fn truncate(&self, file: File, page_count: u32);
    /// Asks for room in a temporary file, which is memory.
    fn reserve_scratch(&self, bytes: usize) -> Result<(), Halt>;
    fn release_scratch(&self, bytes: usize);
    /// Asks for a block of SQLite's heap, which [`heap_bytes`] counts already.
    fn allocate(&self, bytes: usize) -> Result<(), Halt>;
    /// A virtual table could not bind a value, as it is too long. It may carry on with NULL.
    fn value_refused(&self);
    /// Rewriting a statement for its client's version has made this much text.
    fn rewritten(&self, bytes: usize) -> Result<(), Halt>;
    /// SQLite has used all the stack that it may, and takes that for a lack of memory.
    fn too_deep(&self);
    /// A callback has panicked, and given SQLite no answer.
    fn panicked(&self);
    /// A file to use instead of that memory, if the host has any.
    fn open_scratch(&self) -> Result<Option<Box<dyn ScratchFile>>, Halt>;
    fn scratch_failed(&self, error: std::io::Error) -> Halt;

    fn now(&self) -> Timestamp;
    fn fill_random(&self, bytes: &mut [u8]);

    fn authorize(&self, context: AuthContext<'_>) -> Authorization;
    fn progress(&self, steps: u64) -> Result<(), Halt>;

    fn row_changing(&self, change: &RowChange<'_>);
    fn displaced(&self) -> &RefCell<Displaced>;
    /// Depths count from zero, and include those that SQLite opens around single statements.
    fn savepoint(&self, depth: usize);
    /// `None` is the start of the transaction, which stays open.
    fn rolled_back_to(&self, depth: Option<usize>);
    fn may_commit(&self) -> bool;
    fn rolled_back(&self);
}

thread_local! {
    static HOST: Cell<Option<NonNull<dyn Host>>> = const { Cell::new(None) };
}

/// Runs `work` with SQLite's callbacks on this thread going to `host`.
pub fn serving<T>(host: &dyn Host, work: impl FnOnce() -> T) -> T {
    pacing::install();
    // SAFETY: only the lifetime changes, and `replacing_host` forgets the pointer before returning.
    let host: &'static dyn Host = unsafe { std::mem::transmute(host) };
    tidewater_sqlite::stack::with_full_depth(|| replacing_host(Some(host.into()), work))
}

fn replacing_host<T>(host: Option<NonNull<dyn Host>>, work: impl FnOnce() -> T) -> T {
    struct Restore(Option<NonNull<dyn Host>>);
    impl Drop for Restore {
        fn drop(&mut self) {
            HOST.set(self.0);
        }
    }
    let _restore = Restore(HOST.replace(host));
    work()
}

/// Whether a panic on this thread would fail one call of the engine, and harm nothing else.
pub fn is_containing_panics() -> bool {
    HOST.get().is_some()
}

/// `None` if `work` has panicked, which the host is told, or has been ended by [`unwind`].
pub fn containing<T>(work: impl FnOnce() -> T) -> Option<T> {
    let tell = |panic: Box<dyn Any + Send>| {
        if let Some(host) = HOST.get().filter(|_| !panic.is::<Halt>()) {
            // SAFETY: as in `with_host`.
            unsafe { host.as_ref() }.panicked();
        }
    };
    catch_unwind(AssertUnwindSafe(work)).map_err(tell).ok()
}

/// Ends work that has no other way to stop.
fn unwind(halt: Halt) -> ! {
    resume_unwind(Box::new(halt))
}

/// `None` after a panic, or while there is no host, as when an abandoned transaction is closed.
fn with_host<T>(ask: impl FnOnce(&dyn Host) -> T) -> Option<T> {
    // SAFETY: the pointer is set only within `serving`, which borrows the host throughout.
    HOST.get().and_then(|host| containing(|| ask(unsafe { host.as_ref() })))
}
