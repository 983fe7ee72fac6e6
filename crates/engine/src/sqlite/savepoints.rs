//! Tells the host about savepoints, by way of an empty virtual table.
//!
//! SQLite has no hook for them, and a statement's error doesn't say whether its rows were undone.
//! But it does tell each virtual table that a transaction has written to.

use super::with_host;
use rusqlite::ffi::{self, sqlite3, sqlite3_module, sqlite3_vtab, sqlite3_vtab_cursor};
use std::ffi::{c_char, c_int, c_void};
use std::ptr;

/// Run this in a transaction before its first write.
pub const WATCH_SAVEPOINTS: &str = "INSERT INTO sqlite_savepoints DEFAULT VALUES";

static MODULE: sqlite3_module = sqlite3_module {
    iVersion: 2,
    xConnect: Some(connect),
    xDisconnect: Some(disconnect),
    xBestIndex: Some(refuse_reads),
    xOpen: Some(refuse_cursors),
    xUpdate: Some(update),
    xBegin: Some(begin),
    xSavepoint: Some(savepoint),
    xRollbackTo: Some(rollback_to),
    // SAFETY: every other field is a pointer that may be null.
    ..unsafe { std::mem::zeroed() }
};

/// # Safety
/// `db` must be an open connection.
pub(super) unsafe fn register(db: *mut sqlite3) -> c_int {
    // SAFETY: the module lives for ever. SQLite reserves the name, so no table can take it.
    unsafe {
        let name = c"sqlite_savepoints".as_ptr();
        ffi::sqlite3_create_module_v2(db, name, &MODULE, ptr::null_mut(), None)
    }
}

unsafe extern "C" fn connect(
    db: *mut sqlite3,
    _: *mut c_void,
    _: c_int,
    _: *const *const c_char,
    table: *mut *mut sqlite3_vtab,
    _: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes its connection and a place for the table, which `disconnect` frees.
    unsafe {
        let code = ffi::sqlite3_declare_vtab(db, c"CREATE TABLE x(unused)".as_ptr());
        if code == ffi::SQLITE_OK {
            table.write(Box::into_raw(Box::default()));
        }
        code
    }
}

unsafe extern "C" fn disconnect(table: *mut sqlite3_vtab) -> c_int {
    // SAFETY: `connect` made it, and SQLite disconnects once.
    drop(unsafe { Box::from_raw(table) });
    ffi::SQLITE_OK
}

extern "C" fn refuse_reads(_: *mut sqlite3_vtab, _: *mut ffi::sqlite3_index_info) -> c_int {
    ffi::SQLITE_ERROR
}

extern "C" fn refuse_cursors(_: *mut sqlite3_vtab, _: *mut *mut sqlite3_vtab_cursor) -> c_int {
    ffi::SQLITE_ERROR
}

extern "C" fn update(
    _: *mut sqlite3_vtab,
    _: c_int,
    _: *mut *mut ffi::sqlite3_value,
    _: *mut i64,
) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn begin(_: *mut sqlite3_vtab) -> c_int {
    ffi::SQLITE_OK
}

extern "C" fn savepoint(_: *mut sqlite3_vtab, depth: c_int) -> c_int {
    with_host(|host| host.savepoint(depth as usize));
    ffi::SQLITE_OK
}

/// The depth is -1 for a savepoint that began the transaction.
extern "C" fn rollback_to(_: *mut sqlite3_vtab, depth: c_int) -> c_int {
    with_host(|host| host.rolled_back_to(usize::try_from(depth).ok()));
    ffi::SQLITE_OK
}
