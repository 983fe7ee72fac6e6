//! The names of SQLite's error codes, which clients match on.

use rusqlite::ffi;

macro_rules! named {
    ($($name:ident)*) => { &[$((ffi::$name, stringify!($name))),*] };
}

const NAMES: &[(i32, &str)] = named!(
    SQLITE_ABORT SQLITE_AUTH SQLITE_BUSY SQLITE_CANTOPEN SQLITE_CONSTRAINT SQLITE_CONSTRAINT_CHECK
    SQLITE_CONSTRAINT_DATATYPE SQLITE_CONSTRAINT_FOREIGNKEY SQLITE_CONSTRAINT_NOTNULL
    SQLITE_CONSTRAINT_PRIMARYKEY SQLITE_CONSTRAINT_ROWID SQLITE_CONSTRAINT_TRIGGER
    SQLITE_CONSTRAINT_UNIQUE SQLITE_CORRUPT SQLITE_FULL SQLITE_INTERRUPT SQLITE_IOERR SQLITE_LOCKED
    SQLITE_MISMATCH SQLITE_MISUSE SQLITE_NOMEM SQLITE_NOTADB SQLITE_RANGE SQLITE_READONLY
    SQLITE_SCHEMA SQLITE_TOOBIG
);

/// The most exact name that is listed for an extended code.
pub fn name(extended: i32) -> &'static str {
    let find = |wanted| NAMES.iter().find(|(code, _)| *code == wanted);
    find(extended).or_else(|| find(extended & 0xff)).map_or("SQLITE_ERROR", |(_, name)| name)
}
