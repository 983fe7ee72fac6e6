//! What a table stores that its rows alone don't decide.
//!
//! Up to 0.3.0 a session could write such a table under `case_sensitive_like`. No loader computes
//! what that session did, so its stored values are copied, and its rows may clash in an index.
//!
//! A function that builds JSON nests a value which comes straight from another JSON function, and
//! quotes the same text once it is stored. So those stored values are copied too, as are those of a
//! formula whose quoted word may have become a column's name.

use crate::unreadable;
use rusqlite::{Connection, OptionalExtension};
use tidewater_model::{Result, ValueRef};
use tidewater_schema::sql::definition::{ClauseKind, TableDefinition};
use tidewater_schema::sql::{Tokens, mentions};

const JSON_BUILDERS: [&str; 7] =
    ["array", "array_insert", "insert", "object", "quote", "replace", "set"];

#[derive(Clone)]
struct Generated {
    name: String,
    clause: String,
    is_stored: bool,
    /// Whether it has a word in double quotes that names a later column. Until that was added, the
    /// word was text.
    may_have_changed: bool,
}

/// Those of one table.
pub(crate) struct GeneratedColumns {
    pub table_sql: String,
    all: Vec<Generated>,
}

impl GeneratedColumns {
    pub fn of(file: &Connection, table: &str) -> rusqlite::Result<Self> {
        let select =
            "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ? COLLATE NOCASE";
        let sql: Option<String> = file.query_row(select, [table], |row| row.get(0)).optional()?;
        let table_sql = sql.unwrap_or_default();
        let tokens = Tokens::new(&table_sql);
        let columns = TableDefinition::new(&tokens).columns;
        let all = columns.iter().enumerate().filter_map(|(place, column)| {
            let clause = column.clause(ClauseKind::Generated)?;
            let names_a_later = |at: usize| {
                tokens.word(at).starts_with('"')
                    && columns[place + 1..]
                        .iter()
                        .any(|it| tokens.names(at, &tokens.name(it.span.start)))
            };
            Some(Generated {
                name: tokens.name(column.span.start),
                is_stored: tokens.level(clause.clone()).any(|at| tokens.is(at, "STORED")),
                may_have_changed: clause.clone().any(names_a_later),
                clause: tokens.text(clause).into(),
            })
        });
        let all = all.collect();
        Ok(Self { table_sql, all })
    }

    /// Each that is picked, or is computed from one that is.
    fn with_dependents(&self, is_picked: impl Fn(&Generated) -> bool) -> Vec<Generated> {
        let (mut found, mut others): (Vec<_>, Vec<_>) =
            self.all.iter().cloned().partition(is_picked);
        let mut next = 0;
        while let Some(name) = found.get(next).map(|it| it.name.clone()) {
            found.extend(others.extract_if(.., |it| mentions(&it.clause, &name)));
            next += 1;
        }
        found
    }

    /// The stored ones that only JSON's subtype keeps from being computed again.
    pub fn json_built(&self) -> Vec<String> {
        let others = self.with_dependents(Generated::depends_on_its_time);
        let built = self.with_dependents(Generated::builds_json).into_iter();
        let built =
            built.filter(|it| it.is_stored && others.iter().all(|other| other.name != it.name));
        built.map(|it| it.name).collect()
    }

    pub fn may_have_changed(&self) -> bool {
        self.all.iter().any(|it| it.may_have_changed)
    }

    /// Whether any of them names a column.
    pub fn name(&self, column: &str) -> bool {
        self.all.iter().any(|it| mentions(&it.clause, column))
    }
}

impl Generated {
    fn builds_json(&self) -> bool {
        let mut builders =
            JSON_BUILDERS.iter().flat_map(|it| [format!("json_{it}"), format!("jsonb_{it}")]);
        builders.any(|it| mentions(&self.clause, &it))
    }

    fn depends_on_its_time(&self) -> bool {
        self.may_have_changed || mentions(&self.clause, "like")
    }
}

/// The stored generated columns that can't be computed again from their rows.
pub fn copied_columns(file: &Connection, table: &str) -> Result<Vec<String>> {
    Ok(copied_clauses(file, table)?.into_iter().map(|(name, _)| name).collect())
}

/// All stored generated columns, each with its `AS (…)`.
pub(crate) fn stored_clauses(file: &Connection, table: &str) -> Result<Vec<(String, String)>> {
    let all = GeneratedColumns::of(file, table).map_err(unreadable)?.all;
    Ok(all.into_iter().filter(|it| it.is_stored).map(|it| (it.name, it.clause)).collect())
}

/// Just the [`copied_columns`] of those.
pub(crate) fn copied_clauses(file: &Connection, table: &str) -> Result<Vec<(String, String)>> {
    let columns = GeneratedColumns::of(file, table).map_err(unreadable)?;
    let copied = columns.with_dependents(|it| it.builds_json() || it.depends_on_its_time());
    Ok(copied.into_iter().filter(|it| it.is_stored).map(|it| (it.name, it.clause)).collect())
}

/// Whether a value may have been written with JSON's subtype.
pub(crate) fn may_be_json(value: &ValueRef<'_>) -> bool {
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
    let columns = GeneratedColumns::of(file, table)?;
    let columns = columns.with_dependents(|it| mentions(&it.clause, "like")).into_iter();
    Ok(columns.filter(|it| !it.is_stored).map(|it| it.name).collect())
}
