//! Refuses drizzle-kit's copy of a table if it selects a column that only the new table has.
//!
//! SQLite takes that double-quoted name for text, and would store it in every row. libSQL, for which
//! the tool is written, has no such text. Other statements may still use it.

use super::{Failure, Runner};
use crate::{codes, syntax};
use tidewater_model::schema::Table;
use tidewater_schema::sql::{Tokens, quote};

const START: &str = "INSERT INTO `__new_";

impl Runner<'_, '_> {
    pub(super) fn refuse_name_as_text(&mut self, sql: &str) -> Result<(), Failure> {
        let Some((table, name)) = self.missing_in_copy(sql.trim_start()) else { return Ok(()) };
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
        let (table, rest) = sql.strip_prefix(START)?.split_once("`(")?;
        let (columns, rest) = rest.split_once(") SELECT ")?;
        rest.strip_prefix(columns)?
            .strip_prefix(" FROM `")?
            .strip_prefix(table)?
            .strip_prefix('`')?;
        let shape = self.shape();
        let Table { columns: old, .. } = shape.own.followed.schema.table_named(table)?;
        let tokens = Tokens::new(columns);
        let mut quoted = tokens.all().filter(|at| tokens.word(*at).starts_with('"'));
        let missing = quoted.find(|at| !old.iter().any(|it| tokens.names(*at, &it.name)))?;
        Some((table, tokens.name(missing)))
    }
}
