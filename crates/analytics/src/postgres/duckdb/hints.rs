//! For `ORDER BY c NULLS FIRST LIMIT`, DuckDB means to hint "NULL, or before the last that I keep". It has no SQL
//! for the second half, and sends `("c" IS NULL)`, which would lose all other rows.
//!
//! It brackets a single test only if it has left out another. Up to version 1.5 it keeps a user's `IS NULL` to itself,
//! so this is always the hint. Later versions send that too, and may then need it applied.

use crate::postgres::told::only_source;
use datafusion::sql::sqlparser::ast::*;
use std::collections::HashMap;
use tidewater_model::{Code, Result};

/// What a connection has shown of its client.
#[derive(Clone, Copy, Default)]
pub struct Signs {
    /// From version 2, DuckDB gives its own name if the user gives none.
    is_nameless: bool,
    has_attached: bool,
    has_begun: bool,
}

impl Signs {
    pub fn of_greeting(parameters: &HashMap<String, String>) -> Self {
        Self { is_nameless: !parameters.contains_key("application_name"), ..Self::default() }
    }

    pub fn note(&mut self, sql: &str) {
        self.has_attached |= super::is_its_attach(sql);
        self.has_begun |= super::is_its_begin(sql);
    }

    /// For a query in the `COPY` that only DuckDB sends.
    pub fn mend_copy(self, scan: &mut Statement) -> Result<()> {
        self.mend(scan, self.has_attached || self.has_begun)
    }

    /// Other clients send such queries too, and begin their transactions as DuckDB does.
    pub fn mend_plain_query(self, scan: &mut Statement, has_listed: bool) -> Result<()> {
        if self.has_attached || has_listed { self.mend(scan, true) } else { Ok(()) }
    }

    fn mend(self, scan: &mut Statement, is_duckdbs: bool) -> Result<()> {
        if only_source(scan).is_some()
            && let Statement::Query(query) = scan
            && let SetExpr::Select(select) = &mut *query.body
            && select.selection.as_mut().is_some_and(take_hints)
            && !(is_duckdbs && self.is_nameless)
        {
            return Err(Code::BadRequest.error(
                "DuckDB asked only for a column's NULLs, as it does by mistake for ORDER BY … NULLS \
                 FIRST LIMIT: run SET pg_experimental_filter_pushdown = false, or attach with no \
                 application_name",
            ));
        }
        Ok(())
    }
}

/// Says whether there was any.
fn take_hints(condition: &mut Expr) -> bool {
    match condition {
        Expr::Nested(inner) if is_null_test(inner) => {
            *condition = Expr::value(Value::Boolean(true));
            true
        }
        Expr::Nested(inner) => take_hints(inner),
        Expr::BinaryOp { left, op: BinaryOperator::And, right } => {
            take_hints(left) | take_hints(right)
        }
        _ => false,
    }
}

fn is_null_test(test: &Expr) -> bool {
    let Expr::IsNull(column) = test else { return false };
    matches!(&**column, Expr::Identifier(name) if name.quote_style.is_some())
}
