//! Counts the rows whose foreign key finds no parent.

use crate::sql::{Tokens, cause, quote};
use rusqlite::Connection;

const TABLES: &str = "SELECT name, sql FROM main.sqlite_schema WHERE type = 'table'";

/// By their kind of key, as SQLite counts them.
#[derive(Clone, Copy, Default)]
pub struct Orphans {
    deferred: u64,
    immediate: u64,
}

impl Orphans {
    pub fn total(self) -> u64 {
        self.deferred + self.immediate
    }

    /// Those of each kind beyond the other's.
    pub fn beyond(self, other: Self) -> Self {
        Self {
            deferred: self.deferred.saturating_sub(other.deferred),
            immediate: self.immediate.saturating_sub(other.immediate),
        }
    }
}

/// Those that refer to `parent`, or to any table.
pub fn count(connection: &Connection, parent: Option<&str>) -> rusqlite::Result<Orphans> {
    let mut tables = connection.prepare(&format!("{TABLES} AND sql LIKE '%REFERENCES%'"))?;
    let mut orphans = Orphans::default();
    for table in tables.query_map([], |row| <(String, String)>::try_from(row))? {
        let is_wanted =
            |key: &ForeignKey| parent.is_none_or(|it| it.eq_ignore_ascii_case(&key.parent));
        let more = count_in(connection, table?, is_wanted)?;
        orphans.deferred += more.deferred;
        orphans.immediate += more.immediate;
    }
    Ok(orphans)
}

/// Those of a table that SQLite wouldn't take off its count of broken keys, were it dropped now. It
/// takes none off a count of zero, and an immediate key's only off those of its own kind.
pub fn mending_nothing(
    connection: &Connection,
    table: &str,
    is_broken: bool,
    broken: Orphans,
) -> rusqlite::Result<Orphans> {
    let select = format!("{TABLES} AND name = ?");
    let table = connection.query_row(&select, [table], |row| row.try_into())?;
    let defers: bool =
        connection.pragma_query_value(None, "defer_foreign_keys", |row| row.get(0))?;
    count_in(connection, table, |key| match key.is_deferred {
        true => !is_broken && broken.total() == 0,
        false => !defers || broken.immediate == 0,
    })
}

struct ForeignKey {
    parent: String,
    is_deferred: bool,
}

fn count_in(
    connection: &Connection,
    (name, sql): (String, String),
    is_wanted: impl Fn(&ForeignKey) -> bool,
) -> rusqlite::Result<Orphans> {
    let keys = foreign_keys(&sql);
    if !keys.iter().any(&is_wanted) {
        return Ok(Orphans::default());
    }
    let mut check =
        match connection.prepare(&format!("PRAGMA main.foreign_key_check({})", quote(&name))) {
            // SQLite can't enforce such a key either.
            Err(error) if cause(&error).starts_with("foreign key mismatch") => {
                return Ok(Orphans::default());
            }
            check => check?,
        };
    let mut orphans = Orphans::default();
    for number in check.query_map([], |row| row.get::<_, u32>(3))? {
        // SQLite numbers a table's keys from the last.
        match keys.iter().nth_back(number? as usize).filter(|key| is_wanted(key)) {
            Some(key) if key.is_deferred => orphans.deferred += 1,
            Some(_) => orphans.immediate += 1,
            None => {}
        }
    }
    Ok(orphans)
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
