//! Refuses drizzle-kit's copy of a table if it selects a column that only the new table has.
//!
//! SQLite takes that double-quoted name for text, and would store it in every row. libSQL, for which
//! the tool is written, has no such text. Other statements may still use it.

use super::{Failure, Runner};
use crate::{codes, syntax};
use std::ops::Range;
use tidewater_model::schema::Table;
use tidewater_schema::sql::{Tokens, quote};

/// How the tool starts the new table's name.
const NEW: &str = "`__new_";

impl Runner<'_, '_> {
    pub(super) fn refuse_name_as_text(&mut self, sql: &str) -> Result<(), Failure> {
        let Some((table, name)) = self.missing_in_copy(sql) else { return Ok(()) };
        // A new database runs all of its tool's migrations, and has no row to spoil.
        let (any, mut has_rows) = (format!("SELECT 1 FROM main.{}", quote(table)), false);
        self.keeping_deferral(|runner| {
            runner.connection.handle.prepare(&any)?.exists([]).map(|found| has_rows = found)
        })?;
        let message =
            format!("no such column: {name}. Add it first, and rebuild its table afterwards");
        if has_rows { Err(syntax::error(codes::OTHER, message).into()) } else { Ok(()) }
    }

    /// The old table, and the column that it lacks.
    fn missing_in_copy<'s>(&mut self, sql: &'s str) -> Option<(&'s str, String)> {
        let tokens = sql.contains(NEW).then(|| Tokens::new(sql))?;
        let (table, columns) = copied(&tokens)?;
        let shape = self.shape();
        let Table { columns: old, .. } = shape.own.followed.schema.table_named(table)?;
        let mut quoted = columns.filter(|at| tokens.word(*at).starts_with('"'));
        let missing = quoted.find(|at| !old.iter().any(|it| tokens.names(*at, &it.name)))?;
        Some((table, tokens.name(missing)))
    }
}

/// The old table and the list of columns, if this is the tool's copy.
fn copied<'s>(tokens: &Tokens<'s>) -> Option<(&'s str, Range<usize>)> {
    let Range { start: mut at, end } = tokens.statements().first()?.clone();
    if !tokens.eat(&mut at, &["INSERT", "INTO"]) || !tokens.is(at + 1, "(") {
        return None;
    }
    let (table, open) = (tokens.word(at).strip_prefix(NEW)?.strip_suffix('`')?, at + 1);
    let (columns, select) = (tokens.inside(open), tokens.after(open));
    let from = select + 1 + columns.len();
    let is_copy = tokens.is(select, "SELECT")
        && columns.clone().zip(select + 1..).all(|(a, b)| tokens.word(a) == tokens.word(b))
        && tokens.is(from, "FROM")
        && tokens.word(from + 1) == format!("`{table}`")
        && from + 2 == end;
    is_copy.then_some((table, columns))
}
