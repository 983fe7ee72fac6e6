//! What a table stores that its rows alone don't decide.
//!
//! Up to 0.3.0 a session could write such a table under `case_sensitive_like`. No loader computes
//! what that session did, so its stored values are copied, and its rows may clash in an index.
//!
//! A function that builds JSON nests a value which comes straight from another JSON function, and
//! quotes the same text once it is stored. So those stored values are copied too.

use crate::unreadable;
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::{Result, ValueRef};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, mentions};

const JSON_BUILDERS: [&str; 7] =
    ["array", "array_insert", "insert", "object", "quote", "replace", "set"];

struct Generated {
    name: String,
    clause: String,
    is_stored: bool,
}

/// Each generated column that uses one of these words, itself or through another.
fn generated_columns(
    file: &Connection,
    table: &str,
    mut words: Vec<String>,
) -> rusqlite::Result<Vec<Generated>> {
    let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    let sql: Option<String> = file.query_row(select, [table], |row| row.get(0)).optional()?;
    let tokens = Tokens::new(sql.as_deref().unwrap_or_default());
    let columns = TableDefinition::new(&tokens).columns;
    let generated = columns.iter().filter_map(|column| {
        Some((tokens.name(column.span.start), column.clause(ClauseKind::Generated)?))
    });
    let (mut others, mut found) = (Vec::from_iter(generated), Vec::new());
    while let Some(word) = words.pop() {
        let uses =
            others.extract_if(.., |(_, clause)| clause.clone().any(|at| tokens.names(at, &word)));
        for (name, clause) in uses {
            words.push(name.clone());
            let is_stored = tokens.level(clause.clone()).any(|at| tokens.is(at, "STORED"));
            found.push(Generated { name, clause: tokens.text(clause).into(), is_stored });
        }
    }
    Ok(found)
}

/// The stored generated columns whose values a load copies. It computes all others again.
pub fn copied_columns(file: &Connection, table: &str) -> Result<Vec<String>> {
    Ok(copied_clauses(file, table)?.into_iter().map(|(name, _)| name).collect())
}

/// The same, each with its `AS (…)`.
pub(crate) fn copied_clauses(file: &Connection, table: &str) -> Result<Vec<(String, String)>> {
    let builders =
        JSON_BUILDERS.iter().flat_map(|it| [format!("json_{it}"), format!("jsonb_{it}")]);
    let columns = generated_columns(file, table, builders.chain(["like".into()]).collect());
    let stored = columns.map_err(unreadable)?.into_iter().filter(|it| it.is_stored);
    Ok(stored.map(|it| (it.name, it.clause)).collect())
}

/// Whether a value may have been written with JSON's subtype.
pub fn may_be_json(value: &ValueRef<'_>) -> bool {
    match value {
        ValueRef::Text(text) => serde_json::from_slice::<serde::de::IgnoredAny>(text).is_ok(),
        ValueRef::Blob(_) => true,
        _ => false,
    }
}

/// Whether rows that were stored side by side may clash in this index, given as `CREATE INDEX`.
pub fn may_clash(file: &Connection, index: &str) -> Result<bool> {
    if !Tokens::new(index).is(1, "UNIQUE") {
        return Ok(false);
    }
    let table = tidewater_schema::sql::target(index);
    let computed = computed_by_like(file, &table).map_err(unreadable)?;
    Ok(mentions(index, "like") || computed.iter().any(|name| mentions(index, name)))
}

/// The virtual columns, whose values may not be those that their writer saw.
pub fn computed_by_like(file: &Connection, table: &str) -> rusqlite::Result<Vec<String>> {
    let columns = generated_columns(file, table, vec!["like".into()])?.into_iter();
    Ok(columns.filter(|it| !it.is_stored).map(|it| it.name).collect())
}
