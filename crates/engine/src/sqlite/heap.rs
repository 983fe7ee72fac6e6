//! Bounds the memory that one statement may take from the heap.
//!
//! SQLite's own limit is for the whole process, and counts under a lock that all connections share.
//! This one counts on each thread, so only the statement that passes it fails.

use rusqlite::ffi::{self, sqlite3_mem_methods};
use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::ptr;
use std::sync::OnceLock;

/// Room for the journal of the largest transaction, and then some.
pub const STATEMENT_HEAP_BYTES: i64 = 512 << 20;
const UNBOUNDED: i64 = i64::MAX / 2;

/// SQLite's own allocator.
struct Allocator {
    allocate: unsafe extern "C" fn(c_int) -> *mut c_void,
    resize: unsafe extern "C" fn(*mut c_void, c_int) -> *mut c_void,
    free: unsafe extern "C" fn(*mut c_void),
    size: unsafe extern "C" fn(*mut c_void) -> c_int,
}

static INNER: OnceLock<Allocator> = OnceLock::new();

thread_local! {
    static ROOM: Cell<i64> = const { Cell::new(UNBOUNDED) };
}

/// Puts the bound in force. Call it first thing in a process, before any other thread starts.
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

/// Within `work`, SQLite is out of memory once it holds the bound more than it did before.
pub(super) fn bounded<T>(work: impl FnOnce() -> T) -> T {
    ROOM.set(STATEMENT_HEAP_BYTES);
    let result = work();
    ROOM.set(UNBOUNDED);
    result
}

fn take_room(bytes: c_int) -> bool {
    let left = ROOM.get() - i64::from(bytes);
    if left >= 0 {
        ROOM.set(left);
    }
    left >= 0
}

unsafe extern "C" fn allocate(bytes: c_int) -> *mut c_void {
    // SAFETY: the call is passed on as SQLite made it.
    if take_room(bytes) { unsafe { (INNER.wait().allocate)(bytes) } } else { ptr::null_mut() }
}

unsafe extern "C" fn resize(block: *mut c_void, bytes: c_int) -> *mut c_void {
    let inner = INNER.wait();
    // SAFETY: SQLite passes a live block of the inner allocator's.
    unsafe {
        let fits = take_room(bytes - (inner.size)(block));
        if fits { (inner.resize)(block, bytes) } else { ptr::null_mut() }
    }
}

unsafe extern "C" fn free(block: *mut c_void) {
    let inner = INNER.wait();
    // SAFETY: SQLite passes a live block of the inner allocator's.
    unsafe {
        take_room(-(inner.size)(block));
        (inner.free)(block);
    }
}
