//! What a connection remembers, for whoever lends one to many databases.

use crate::sys::*;
use rusqlite::Connection;
use rusqlite::ffi::sqlite3_stmt;
use std::ptr::NonNull;

/// Sets what `changes()` and `total_changes()` give.
pub fn set_changes(connection: &Connection, changes: u64, total: u64) {
    let db = Db::of(connection);
    db.changes_mut().set(changes as i64);
    db.total_changes_mut().set(total as i64);
}

/// Call it before `SQLITE_FCNTL_RESET_CACHE`, which then has nothing to do. That would look through a table
/// that is as large as the connection's cache has ever been.
pub fn free_pages(connection: &Connection) {
    Db::of(connection).free_pages();
}

/// It differs once SQLite has changed the schema that it holds in memory, or dropped it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoadedSchema {
    cookie: i32,
    generation: i32,
}

impl LoadedSchema {
    pub fn of(connection: &Connection) -> Self {
        let schema = Db::of(connection).main().schema();
        Self { cookie: schema.cookie(), generation: schema.generation() }
    }
}

/// Notes that the open transaction, if any, has changed the schema. A reload makes SQLite forget it.
pub fn reload_schema_on_rollback(connection: &Connection) {
    let db = Db::of(connection);
    if db.auto_commit() == 0 {
        db.state_flags_mut().insert(DBFLAG_SchemaChange);
    }
}

/// If so, `PRAGMA database_list` shows it from now on.
pub fn has_opened_temp(connection: &Connection) -> bool {
    Db::of(connection).temp().btree().is_some()
}

/// Whether the statement, or a trigger that it may fire, holds a virtual table open.
///
/// # Safety
///
/// The statement must be live.
pub unsafe fn uses_virtual_tables(statement: NonNull<sqlite3_stmt>) -> bool {
    // SAFETY: the caller has promised it.
    let program = unsafe { Vdbe::from_raw(statement) };
    program.instructions().any(|it| matches!(it.p4_kind(), P4_VTAB | P4_TABLEREF))
}

/// Makes later statements open each virtual table afresh, and starts FTS5's cursor numbers again.
/// Returns whether any was open. A statement that was prepared before keeps the tables that it has.
pub fn close_virtual_tables(connection: &Connection) -> bool {
    let db = Db::of(connection);
    let closed = db.main().schema().tables().filter(|table| table.close_if_virtual(db)).count();
    db.restart_fts5_cursor_numbers();
    closed > 0
}

/// Makes an empty b-tree in the open write transaction, and returns its root page. Unlike `CREATE`,
/// this leaves the loaded schema and `sqlite_schema` alone.
pub fn create_tree(connection: &Connection, has_rowids: bool) -> rusqlite::Result<u32> {
    Db::of(connection).create_tree(if has_rowids { BTREE_INTKEY } else { BTREE_BLOBKEY })
}

/// Frees a b-tree likewise, on a connection that has loaded no schema. Returns the root page of the
/// one that auto-vacuum has moved into its place, or zero.
pub fn drop_tree(connection: &Connection, root: u32) -> rusqlite::Result<u32> {
    Db::of(connection).drop_tree(root as i32).map(|moved| moved as u32)
}

/// Whether the module is there only once a statement has named it, perhaps another tenant's.
#[unsafe(export_name = "twIsMadeOnUse")]
extern "C" fn is_made_on_use(module: Module) -> bool {
    module.methods().are_of_pragmas() || module.methods().are_of_json_each()
}
