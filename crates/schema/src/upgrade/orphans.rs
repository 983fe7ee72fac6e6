//! Counts the rows whose foreign key finds no parent.

use crate::sql::{Tokens, cause, quote};
use rusqlite::Connection;

const TABLES: &str = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'";

/// Those that refer to `parent`, or to any table.
pub fn count(connection: &Connection, parent: Option<&str>) -> rusqlite::Result<u64> {
    let mut tables = connection.prepare(&format!("{TABLES} AND sql LIKE '%REFERENCES%'"))?;
    let mut orphans = 0;
    for table in tables.query_map([], |row| <(String, String)>::try_from(row))? {
        let is_wanted =
            |key: &ForeignKey| parent.is_none_or(|it| it.eq_ignore_ascii_case(&key.parent));
        orphans += count_in(connection, table?, is_wanted)?;
    }
    Ok(orphans)
}

/// Those of a table that SQLite wouldn't take off its count of broken keys, were it dropped now. It
/// takes none off a count of zero.
pub fn mending_nothing(
    connection: &Connection,
    table: &str,
    is_counting: bool,
) -> rusqlite::Result<u64> {
    let select = format!("{TABLES} AND name = ?");
    let table = connection.query_row(&select, [table], |row| row.try_into())?;
    let defers: bool =
        connection.pragma_query_value(None, "defer_foreign_keys", |row| row.get(0))?;
    count_in(connection, table, |key| !(is_counting && (defers || key.is_deferred)))
}

struct ForeignKey {
    parent: String,
    is_deferred: bool,
}

fn count_in(
    connection: &Connection,
    (name, sql): (String, String),
    is_wanted: impl Fn(&ForeignKey) -> bool,
) -> rusqlite::Result<u64> {
    // SQLite numbers a table's keys from the last.
    let wanted = Vec::from_iter(foreign_keys(&sql).iter().rev().map(is_wanted));
    if !wanted.contains(&true) {
        return Ok(0);
    }
    let mut check =
        match connection.prepare(&format!("PRAGMA main.foreign_key_check({})", quote(&name))) {
            // SQLite can't enforce such a key either.
            Err(error) if cause(&error).starts_with("foreign key mismatch") => return Ok(0),
            check => check?,
        };
    let mut keys = check.query_map([], |row| row.get::<_, u32>(3))?;
    keys.try_fold(0, |count, key| Ok(count + u64::from(wanted.get(key? as usize) == Some(&true))))
}

fn foreign_keys(sql: &str) -> Vec<ForeignKey> {
    let (tokens, mut keys) = (Tokens::new(sql), Vec::new());
    for at in tokens.all() {
        if tokens.is(at, "REFERENCES") {
            keys.push(ForeignKey { parent: tokens.name(at + 1), is_deferred: false });
        } else if let Some(key) = keys.last_mut().filter(|_| tokens.is(at, "DEFERRABLE")) {
            key.is_deferred = !tokens.follows(at, &["NOT"])
                && tokens.eat(&mut (at + 1), &["INITIALLY", "DEFERRED"]);
        }
    }
    keys
}
