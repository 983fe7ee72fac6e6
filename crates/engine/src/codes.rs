//! The names of errors, which clients match on. They are those that libsql-server sends.

use rusqlite::ffi;

/// The SQL is not valid.
pub const UNPARSED: &str = "SQL_PARSE_ERROR";
/// Something else is wrong at one place in it, such as a column's name.
const MISPLACED: &str = "SQL_INPUT_ERROR";
/// What SQLite itself calls `SQLITE_ERROR`.
pub const OTHER: &str = "SQLITE_UNKNOWN";

macro_rules! named {
    ($($name:ident)*) => { &[$((ffi::$name, stringify!($name))),*] };
}

const NAMES: &[(i32, &str)] = named!(
    SQLITE_ABORT SQLITE_AUTH SQLITE_BUSY SQLITE_CANTOPEN SQLITE_CONSTRAINT SQLITE_CORRUPT
    SQLITE_FULL SQLITE_INTERNAL SQLITE_INTERRUPT SQLITE_IOERR SQLITE_LOCKED SQLITE_MISMATCH
    SQLITE_MISUSE SQLITE_NOMEM SQLITE_NOTADB SQLITE_PERM SQLITE_RANGE SQLITE_READONLY SQLITE_SCHEMA
    SQLITE_TOOBIG
);

/// SQLite has no code for these, which libsql-server finds with a parser of its own.
fn is_of_syntax(message: &str) -> bool {
    message.starts_with("near \"") && message.ends_with(": syntax error")
        || message.starts_with("unrecognized token:")
        || message == "incomplete input"
}

/// Only the primary code counts. `has_place` says that SQLite pointed into the statement's text.
pub fn name(extended: i32, message: &str, has_place: bool) -> &'static str {
    match NAMES.iter().find(|(code, _)| *code == extended & 0xff) {
        Some((_, name)) => name,
        None if is_of_syntax(message) => UNPARSED,
        None if has_place => MISPLACED,
        None => OTHER,
    }
}

/// Whether the name stands for `SQLITE_ERROR`.
pub fn is_plain(name: &str) -> bool {
    [UNPARSED, MISPLACED, OTHER].contains(&name)
}
