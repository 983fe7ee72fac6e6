//! Refuses drizzle-kit's copy of a table if it selects a column that only the new table has.
//!
//! SQLite takes that double-quoted name for text, and would store it in every row. libSQL, for which
//! the tool is written, has no such text. Other statements may still use it.

use super::Runner;
use crate::{codes, syntax};
use tidewater_model::schema::Table;
use tidewater_model::sql::SqlError;
use tidewater_schema::sql::Tokens;

const START: &str = "INSERT INTO `__new_";

impl Runner<'_, '_> {
    pub(super) fn refuse_name_as_text(&mut self, sql: &str) -> Result<(), SqlError> {
        match self.missing_in_copy(sql.trim_start()) {
            Some(name) => Err(syntax::error(
                codes::OTHER,
                format!("no such column: {name}. Add it first, and rebuild its table afterwards"),
            )),
            None => Ok(()),
        }
    }

    fn missing_in_copy(&mut self, sql: &str) -> Option<String> {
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
        Some(tokens.name(missing))
    }
}
