//! Lets the host count, and refuse, the memory that SQLite takes from the heap.
//!
//! SQLite's own limit is for the whole process, and counts under a lock that all connections share.
//! This counts on each thread, so only the statement that passes a limit fails. It also reaches what
//! no other hook does: a parser or a planner that runs away takes memory as it goes.

use super::with_host;
use rusqlite::ffi::{self, sqlite3_mem_methods};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

/// SQLite's own allocator.
struct Allocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    resize: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static INNER: OnceLock<Allocator> = OnceLock::new();

thread_local! {
    static TAKEN: Cell<i64> = const { Cell::new(0) };
}

/// Puts the bounds on memory in force, and the inline budget's on time. Call it
/// first thing in a process, before any other thread starts.
///
/// # Panics
/// If SQLite has been used already.
pub fn bound_statement_memory() {
    INNER.get_or_init(|| {
        // SAFETY: both calls take a table of methods, and are refused once SQLite is in use. A table
        // of null pointers is valid, and SQLite copies the one that it is given.
        unsafe {
            let mut inner: sqlite3_mem_methods = std::mem::zeroed();
            let code = ffi::sqlite3_config(ffi::SQLITE_CONFIG_GETMALLOC, &raw mut inner);
            assert_eq!(code, ffi::SQLITE_OK, "SQLite has been used already");
            let counted = sqlite3_mem_methods {
                xMalloc: Some(allocate),
                xRealloc: Some(resize),
                xFree: Some(free),
                ..inner
            };
            assert_eq!(
                ffi::sqlite3_config(ffi::SQLITE_CONFIG_MALLOC, &raw const counted),
                ffi::SQLITE_OK
            );
            let whole = "SQLite's allocator has every method";
            Allocator {
                allocate: inner.xMalloc.expect(whole),
                resize: inner.xRealloc.expect(whole),
                free: inner.xFree.expect(whole),
                size: inner.xSize.expect(whole),
            }
        }
    });
}

/// Whether [`bound_statement_memory`] has been called.
pub fn is_on_a_node() -> bool {
    INNER.get().is_some()
}

/// What SQLite has taken on this thread, less what it has freed there. Only differences mean anything.
pub fn heap_bytes() -> i64 {
    TAKEN.get()
}

/// Gets a block of `bytes` in place of one of `old_bytes`, if the host allows it.
fn take(old_bytes: c_int, bytes: c_int, get: impl FnOnce() -> *mut c_void) -> *mut c_void {
    let before = TAKEN.get();
    TAKEN.set(before + i64::from(bytes - old_bytes));
    let allowed = with_host(|host| host.allocate(bytes as usize).is_ok()) != Some(false);
    let block = if allowed { get() } else { ptr::null_mut() };
    if block.is_null() {
        TAKEN.set(before);
    }
    block
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    // SAFETY: the call is passed on as SQLite made it.
    take(0, bytes, || unsafe { (INNER.wait().allocate)(bytes) })
}

unsafe extern "C" fn resize(block: *mut c_void, bytes: c_int) -> *mut c_void {
    let inner = INNER.wait();
    // SAFETY: SQLite passes a live block of the inner allocator's.
    unsafe { take((inner.size)(block), bytes, || (inner.resize)(block, bytes)) }
}

unsafe extern "C" fn free(block: *mut c_void) {
    let inner = INNER.wait();
    // SAFETY: SQLite passes a live block of the inner allocator's.
    unsafe {
        TAKEN.set(TAKEN.get() - i64::from((inner.size)(block)));
        (inner.free)(block);
    }
}
