//! SQLite, compiled with the options and hooks that Tidewater needs. Naming this crate links it,
//! and `rusqlite` then calls this build instead of its own. `c/tidewater.h` lists the hooks.
//!
//! `libsqlite3-sys` takes options only from the environment, which a build from another folder or
//! by `cargo install` would silently lack.

#![allow(unsafe_code)]

pub mod clients;
pub mod declared;
pub mod sharing;
pub mod stack;
pub mod text;

use rusqlite::config::DbConfig;
use rusqlite::functions::Context;
use rusqlite::{Connection, ffi};

pub fn set_last_insert_rowid(connection: &Connection, rowid: i64) {
    // SAFETY: the connection is open.
    unsafe { ffi::sqlite3_set_last_insert_rowid(connection.handle(), rowid) }
}

/// From now on, the connection takes rows that were stored elsewhere:
///
/// - It computes no virtual column that no index or stored column needs.
/// - An `INSERT` may give the value of a stored generated column.
/// - `CREATE VIRTUAL TABLE` runs no constructor that would make shadow tables.
/// - Triggers, foreign keys and `CHECK` constraints are off.
/// - A `STRICT` table's column takes its default, whatever type that has.
pub fn start_loading(connection: &Connection) -> rusqlite::Result<()> {
    unsafe extern "C" {
        fn tidewater_start_loading(db: *mut ffi::sqlite3);
    }
    // SAFETY: the connection is open, and only a flag of its own is set.
    unsafe { tidewater_start_loading(connection.handle()) };
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    connection.pragma_update(None, "ignore_check_constraints", true)
}

/// Runs `work`, in which a value or row that is too long undoes only its statement. SQLite keeps no
/// journal for most statements, and then has to roll back their transaction.
pub fn journaling<T>(connection: &Connection, work: impl FnOnce() -> T) -> T {
    unsafe extern "C" {
        fn tidewater_journal_statements(db: *mut ffi::sqlite3, on: std::ffi::c_int);
    }
    // SAFETY: the connection is open, and only a flag of its own is set.
    let set = |on| unsafe { tidewater_journal_statements(connection.handle(), on) };
    set(1);
    let done = work();
    set(0);
    done
}

/// Whether `work` reads a column that a row doesn't store, and so gets its default.
pub fn reads_a_default(
    connection: &Connection,
    work: impl FnOnce() -> rusqlite::Result<()>,
) -> rusqlite::Result<bool> {
    unsafe extern "C" {
        fn tidewater_saw_short_record(db: *mut ffi::sqlite3) -> std::ffi::c_int;
    }
    // SAFETY: the connection is open, and only a flag of its own is taken.
    let take = || unsafe { tidewater_saw_short_record(connection.handle()) != 0 };
    take();
    work().map(|()| take())
}

/// Runs `work`, in which an `INSERT` may give the value of a stored generated column.
pub fn giving_stored<T>(connection: &Connection, work: impl FnOnce() -> T) -> T {
    unsafe extern "C" {
        fn tidewater_give_stored(db: *mut ffi::sqlite3, on: std::ffi::c_int);
    }
    // SAFETY: the connection is open, and only a flag of its own is set.
    let set = |on| unsafe { tidewater_give_stored(connection.handle(), on) };
    set(1);
    let done = work();
    set(0);
    done
}

/// SQLite picks rowids at random once a table has the largest. From now on a seed that isn't zero decides them.
pub fn seed_rowids(connection: &Connection, seed: u64) {
    unsafe extern "C" {
        fn tidewater_seed_rowids(db: *mut ffi::sqlite3, seed: u64);
    }
    // SAFETY: the connection is open, and only a number of its own is set.
    unsafe { tidewater_seed_rowids(connection.handle(), seed) }
}

/// From now on, the rowids that a statement gathers go to a temporary file once they are many.
pub fn spill_rowids(connection: &Connection) {
    unsafe extern "C" {
        fn tidewater_spill_rowids(db: *mut ffi::sqlite3);
    }
    // SAFETY: the connection is open, and only a flag of its own is set.
    unsafe { tidewater_spill_rowids(connection.handle()) }
}

/// In statements that are prepared from now on, foreign keys refuse a row of one of these tables whose
/// key has children that were orphans before its transaction.
pub fn guard_parents(connection: &Connection, tables: &[String]) -> rusqlite::Result<()> {
    use std::ffi::c_int;
    unsafe extern "C" {
        fn tidewater_guard_parents(db: *mut ffi::sqlite3, names: *const u8, bytes: c_int) -> c_int;
    }
    let names = tables.join("\0") + "\0\0";
    // SAFETY: the connection is open, and it copies the names.
    match unsafe { tidewater_guard_parents(connection.handle(), names.as_ptr(), names.len() as _) }
    {
        ffi::SQLITE_OK => Ok(()),
        code => Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)),
    }
}

/// Whether a commit would fail on a deferred foreign key.
pub fn has_deferred_violations(connection: &Connection) -> bool {
    let (mut now, mut most) = (0, 0);
    // SAFETY: the connection is open, and both numbers are written before the call returns.
    unsafe {
        let which = ffi::SQLITE_DBSTATUS_DEFERRED_FKS;
        ffi::sqlite3_db_status(connection.handle(), which, &raw mut now, &raw mut most, 0);
    }
    now != 0
}

/// What SQLite's own `changes()` and `total_changes()` would give in place of this call.
pub fn change_counts(call: &Context<'_>) -> rusqlite::Result<(u64, u64)> {
    // SAFETY: the connection is only asked for two numbers.
    let connection = unsafe { call.get_connection() }?;
    Ok((connection.changes(), connection.total_changes()))
}

#[cfg(test)]
mod tests {
    #[test]
    fn rusqlite_calls_this_build() {
        let connection = rusqlite::Connection::open_in_memory().unwrap();
        connection.execute_batch("CREATE TABLE t(a, __hidden__b)").unwrap();
        assert_eq!(connection.prepare("SELECT * FROM t").unwrap().column_count(), 1);
    }
}
