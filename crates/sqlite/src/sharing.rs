//! What a connection remembers, for whoever lends one to many databases.

use rusqlite::Connection;
use rusqlite::ffi::{sqlite3, sqlite3_stmt};
use std::ffi::c_int;

unsafe extern "C" {
    fn tidewater_set_changes(db: *mut sqlite3, changes: i64, total: i64);
    fn tidewater_loaded_schema(db: *mut sqlite3, cookie: *mut c_int, generation: *mut c_int);
    fn tidewater_reload_schema_on_rollback(db: *mut sqlite3);
    fn tidewater_create_tree(db: *mut sqlite3, has_rowids: c_int, root: *mut u32) -> c_int;
    fn tidewater_has_opened_temp(db: *mut sqlite3) -> c_int;
    fn tidewater_close_virtual_tables(db: *mut sqlite3) -> c_int;
    /// Whether the statement, or a trigger that it may fire, holds a virtual table open.
    pub fn tidewater_uses_virtual_tables(statement: *mut sqlite3_stmt) -> c_int;
}

/// Sets what `changes()` and `total_changes()` give.
pub fn set_changes(connection: &Connection, changes: u64, total: u64) {
    // SAFETY: the connection is open.
    unsafe { tidewater_set_changes(connection.handle(), changes as i64, total as i64) }
}

/// It differs once SQLite has changed the schema that it holds in memory, or dropped it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadedSchema {
    cookie: c_int,
    generation: c_int,
}

impl LoadedSchema {
    pub fn of(connection: &Connection) -> Self {
        let mut it = Self::default();
        // SAFETY: the connection is open, and both numbers are written before the call returns.
        unsafe {
            tidewater_loaded_schema(connection.handle(), &raw mut it.cookie, &raw mut it.generation)
        };
        it
    }
}

/// Notes that the open transaction, if any, has changed the schema. A reload makes SQLite forget it.
pub fn reload_schema_on_rollback(connection: &Connection) {
    // SAFETY: the connection is open.
    unsafe { tidewater_reload_schema_on_rollback(connection.handle()) }
}

/// If so, `PRAGMA database_list` shows it from now on.
pub fn has_opened_temp(connection: &Connection) -> bool {
    // SAFETY: the connection is open.
    unsafe { tidewater_has_opened_temp(connection.handle()) != 0 }
}

/// Makes later statements open each virtual table afresh, and starts FTS5's cursor numbers again.
/// Returns whether any was open. A statement that was prepared before keeps the tables that it has.
pub fn close_virtual_tables(connection: &Connection) -> bool {
    // SAFETY: the connection is open, and each table is counted by all that still refer to it.
    unsafe { tidewater_close_virtual_tables(connection.handle()) != 0 }
}

/// Makes an empty b-tree in the open write transaction, and returns its root page. Unlike `CREATE`,
/// this leaves the loaded schema and `sqlite_schema` alone.
pub fn create_tree(connection: &Connection, has_rowids: bool) -> rusqlite::Result<u32> {
    let mut root = 0;
    // SAFETY: the connection is open, and the call refuses to work outside a write transaction.
    match unsafe { tidewater_create_tree(connection.handle(), has_rowids.into(), &raw mut root) } {
        0 => Ok(root),
        code => Err(rusqlite::Error::SqliteFailure(rusqlite::ffi::Error::new(code), None)),
    }
}
