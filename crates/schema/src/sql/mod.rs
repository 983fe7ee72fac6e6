//! The little that has to be known about SQL text. SQLite judges everything else.

pub mod affinity;
pub(crate) mod copy;
pub mod definition;
pub mod effort;
pub(crate) mod insert;
pub mod json_reads;
pub(crate) mod stars;
pub mod tokens;
pub(crate) mod trigger;
pub(crate) mod type_tests;
mod values;
pub(crate) mod writes;

pub(crate) use stars::results_of;
pub use tokens::{Edits, Tokens};
pub use values::without_values;
pub use writes::as_for_its_writer;

use std::collections::HashSet;

/// A name, safe to put in SQL.
pub fn quote(name: &str) -> String {
    ["\"", &name.replace('"', "\"\""), "\""].concat()
}

/// A string, safe to put in SQL.
pub fn literal(text: &str) -> String {
    ["'", &text.replace('\'', "''"), "'"].concat()
}

/// SQL for a value as it was written. The cast converts nothing, and keeps a comparison from converting
/// a retyped column.
pub fn as_written(value: &str) -> String {
    format!("CAST({value} AS __hidden__BLOB)")
}

/// SQL for whether two values are equal as they were written.
pub(crate) fn equal_as_written(one: &str, other: &str) -> String {
    format!("{} IS {} COLLATE BINARY", as_written(one), as_written(other))
}

/// SQL for whether two values are the very same.
pub fn same_value(one: &str, other: &str) -> String {
    format!("({} AND typeof({one}) = typeof({other}))", equal_as_written(one, other))
}

/// Up to 0.3.1, the queries that publishing wrote had `likely` in place of [`as_written`].
pub(crate) fn without_likely(select: &str) -> String {
    let tokens = Tokens::new(select);
    let mut edits = Edits::new(&tokens);
    for at in tokens.all().filter(|at| tokens.is(*at, "likely") && tokens.is(at + 1, "(")) {
        edits.replace(at..tokens.after(at + 1), as_written(tokens.text(tokens.inside(at + 1))));
    }
    edits.apply(tokens.all())
}

pub fn commas<T: AsRef<str>>(items: impl IntoIterator<Item = T>) -> String {
    let items = Vec::from_iter(items);
    Vec::from_iter(items.iter().map(AsRef::as_ref)).join(", ")
}

/// Whether any token of `sql` is this name.
pub fn mentions(sql: &str, name: &str) -> bool {
    let tokens = Tokens::new(sql);
    tokens.all().any(|at| tokens.names(at, name))
}

/// Every name that any of these texts [`mentions`], in lower case.
pub(crate) fn mentioned<'a>(texts: impl IntoIterator<Item = &'a String>) -> HashSet<String> {
    let names = |sql: &String| {
        let tokens = Tokens::new(sql);
        Vec::from_iter(tokens.all().map(|at| tokens.name(at).to_ascii_lowercase()))
    };
    texts.into_iter().flat_map(names).collect()
}

/// The table or view that a `CREATE TRIGGER` or `CREATE INDEX` is on.
pub fn target(sql: &str) -> String {
    let tokens = Tokens::new(sql);
    let on = tokens.all().find(|at| tokens.is(*at, "ON")).unwrap_or_default();
    tokens.eat_name(&mut (on + 1))
}

/// The table that an `INSERT` or `REPLACE` names.
pub fn inserted_table(sql: &str) -> Option<String> {
    insert::Insert::of(&Tokens::new(sql)).map(|insert| insert.table)
}

/// SQLite's own message, without the statement that `rusqlite` adds to it.
pub fn cause(error: &rusqlite::Error) -> String {
    match error {
        rusqlite::Error::SqlInputError { msg, .. } => as_for_its_writer(msg).into(),
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::OperationInterrupted) => {
            "it runs for too long".into()
        }
        _ if error.sqlite_error_code() == Some(rusqlite::ErrorCode::OutOfMemory) => {
            "it is nested too deeply, or needs too much memory".into()
        }
        other => as_for_its_writer(&other.to_string()).into(),
    }
}

/// A name for the rowid that none of these columns has taken.
pub fn rowid_name<'a>(columns: impl Iterator<Item = &'a str> + Clone) -> Option<&'static str> {
    let is_free = |name: &&str| !columns.clone().any(|column| column.eq_ignore_ascii_case(name));
    ["rowid", "_rowid_", "oid"].into_iter().find(is_free)
}
