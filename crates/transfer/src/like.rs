//! What a table stores that depends on `LIKE`.
//!
//! Up to 0.3.0 a session could write such a table under `case_sensitive_like`. No loader computes
//! what that session did, so its stored values are copied, and its rows may clash in an index.

use crate::unreadable;
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::Result;
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, mentions};

/// Each generated column that uses `LIKE`, itself or through another, and whether it is stored.
fn generated_columns(file: &Connection, table: &str) -> rusqlite::Result<Vec<(String, bool)>> {
    let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
    let sql: Option<String> = file.query_row(select, [table], |row| row.get(0)).optional()?;
    let tokens = Tokens::new(sql.as_deref().unwrap_or_default());
    let columns = TableDefinition::new(&tokens).columns;
    let generated = columns.iter().filter_map(|column| {
        Some((tokens.name(column.span.start), column.clause(ClauseKind::Generated)?))
    });
    let (mut others, mut found) = (Vec::from_iter(generated), Vec::new());
    let mut words = vec!["like".to_owned()];
    while let Some(word) = words.pop() {
        let uses =
            others.extract_if(.., |(_, clause)| clause.clone().any(|at| tokens.names(at, &word)));
        for (name, clause) in uses {
            words.push(name.clone());
            found.push((name, tokens.level(clause).any(|at| tokens.is(at, "STORED"))));
        }
    }
    Ok(found)
}

/// The stored generated columns whose values a load copies. It computes all others again.
pub fn copied_columns(file: &Connection, table: &str) -> Result<Vec<String>> {
    let columns = generated_columns(file, table).map_err(unreadable)?;
    Ok(columns.into_iter().filter_map(|(name, is_stored)| is_stored.then_some(name)).collect())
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
    let columns = generated_columns(file, table)?.into_iter();
    Ok(columns.filter_map(|(name, is_stored)| (!is_stored).then_some(name)).collect())
}
