//! SQLite, compiled with the options and hooks that Tidewater needs. Naming this crate links it,
//! and `rusqlite` then calls this build instead of its own.
//!
//! The patches in `c/` make SQLite call hooks, which are the functions here that are exported under a
//! name like `twKeep`. Search the patches for that name to see where one is called. The headers in
//! `c/` declare them, and must agree with them. Hooks reach SQLite's insides through `sys`.
//!
//! `libsqlite3-sys` takes options only from the environment, which a build from another folder or
//! by `cargo install` would silently lack.

#![allow(unsafe_code)]

mod adoption;
mod client_keys;
pub mod clients;
mod converted_rows;
pub mod declared;
pub mod displaced;
pub mod estimates;
mod keeping;
pub mod limits;
mod loading;
mod needs;
pub mod replacing;
mod retyped;
mod rowids;
pub mod sharing;
pub mod stack;
mod stars;
mod sys;
pub mod text;
mod unnoticed;
mod upgrading;
pub mod values;

pub use adoption::guard_parents;
pub use rowids::{picked_rowid, seed_rowids, spill_rowids};

use rusqlite::config::DbConfig;
use rusqlite::functions::Context;
use rusqlite::{Connection, ffi};
use sys::Db;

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
    Db::of(connection).is_loading_mut().set(true);
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
    connection.pragma_update(None, "ignore_check_constraints", true)
}

/// Has a connection that is loading fire the triggers that [pass writes back](clients::PASSING_BACK).
pub fn load_passing_back(connection: &Connection) -> rusqlite::Result<()> {
    Db::of(connection).passes_back_mut().set(true);
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER, true).map(drop)
}

/// Runs `work`, in which a value or row that is too long undoes only its statement. SQLite keeps no
/// journal for most statements, and then has to roll back their transaction.
pub fn journaling<T>(connection: &Connection, work: impl FnOnce() -> T) -> T {
    with_flag(Db::of(connection).journals_mut(), work)
}

fn with_flag<T>(flag: sys::Field<bool>, work: impl FnOnce() -> T) -> T {
    flag.set(true);
    let done = work();
    flag.set(false);
    done
}

/// Whether `work` reads a column that a row doesn't store, and so gets its default.
pub fn reads_a_default(
    connection: &Connection,
    work: impl FnOnce() -> rusqlite::Result<()>,
) -> rusqlite::Result<bool> {
    let db = Db::of(connection);
    db.saw_short_record_mut().set(false);
    work().map(|()| db.saw_short_record())
}

/// Runs `work`, in which an `INSERT` may give the value of a stored generated column.
pub fn giving_stored<T>(connection: &Connection, work: impl FnOnce() -> T) -> T {
    with_flag(Db::of(connection).gives_stored_mut(), work)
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
