//! An FTS4 index is in doubt if nothing tells whether it has [lost words](super::lost_words).
//!
//! The mark is a row of its `_stat` table that SQLite never reads. So it reaches the lake and every
//! copy with the index's other rows, and a rebuild, which empties that table, ends it.

use super::lost_words::{
    indexes, is_contentless, is_malformed, keeps_its_text, keeps_sizes, trees,
};
use crate::sql::{cause, quote};
use rusqlite::Connection;

/// SQLite's own ids count up from 0.
const ID: i64 = -1;

/// The table that has the mark.
pub fn table_of(index: &str) -> String {
    format!("{index}_stat")
}

pub fn may_arise(connection: &Connection) -> rusqlite::Result<bool> {
    Ok(indexes(connection)?.iter().any(|(_, sql)| !keeps_its_text(sql)))
}

/// The SQL that marks each such index. One that was never given any words has none to lose.
pub fn raising(connection: &Connection) -> rusqlite::Result<String> {
    let mut marks = String::new();
    for (name, sql) in indexes(connection)?.into_iter().filter(|(_, sql)| !keeps_its_text(sql)) {
        if keeps_sizes(&sql) && trees(connection, &name)?.is_some() {
            continue;
        }
        let table = quote(&table_of(&name));
        let differs = || match is_malformed(connection, &quote(&name)) {
            Err(error) if cause(&error).starts_with("unknown tokenizer") => Ok(false),
            verdict => verdict,
        };
        let has_totals = connection.prepare(&format!("SELECT 1 FROM main.{table}"))?.exists([])?;
        if has_totals && (is_contentless(&sql) || differs()?) {
            marks += &format!("REPLACE INTO main.{table} VALUES ({ID}, 'may have lost words');");
        }
    }
    Ok(marks)
}

/// A query that has a row if the index is in doubt.
pub fn finding(index: &str) -> String {
    format!("SELECT 1 FROM main.{} WHERE id = {ID}", quote(&table_of(index)))
}

pub fn ending(index: &str) -> String {
    format!("DELETE FROM main.{} WHERE id = {ID}", quote(&table_of(index)))
}
