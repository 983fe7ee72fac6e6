//! DuckDB's Postgres extension.
//!
//! It reads the catalogs once, and then takes each column's bytes for the type that it saw there, on
//! any connection, to any node. A release can change a type, and so can a value in a column that has no
//! declared one. So the catalogs tell it two things
//! that each of its scans repeats:
//!
//! - A text column has a type that it doesn't know, so it asks for `c::VARCHAR`.
//! - A table's size in pages stands for the [`generations`] of its other columns' types.

mod catalog;
mod generations;
mod hints;
mod scan;

pub use catalog::list;
pub use generations::{Met, Scanner};
pub use hints::Signs;
pub use scan::{Protocol, adapt_scan, adapt_text_scan, is_text_scan};

use crate::sql::AppAt;
use crate::tables::Listed;
use datafusion::arrow::datatypes::Field;
use datafusion::sql::sqlparser::ast::{BinaryOperator, CopyOption, Expr, Value};
use tidewater_model::schema::{Column, Table};
use tidewater_schema::sql::affinity::Affinity;

/// It alone writes `(FORMAT "binary")`, with those quotes.
pub fn is_its_copy(options: &[CopyOption]) -> bool {
    matches!(options, [CopyOption::Format(name)] if name.quote_style == Some('"'))
}

/// How it begins each of its transactions.
fn is_its_begin(sql: &str) -> bool {
    sql.starts_with("BEGIN TRANSACTION ISOLATION LEVEL ")
}

/// What it asks once for each `ATTACH`, on the first connection.
fn is_its_attach(sql: &str) -> bool {
    sql == "SELECT version(), (SELECT COUNT(*) FROM pg_settings WHERE name LIKE 'rds%')"
}

/// The type in which it best reads a column whose results have `field`.
fn type_for(app: &AppAt, table: &Table, column: &Column, field: &Field) -> Listed {
    let is_exact = !app.app.wide_columns.contains(&(table.id, column.id));
    match Listed::sent_as(field).unwrap_or(Listed::Text) {
        // Old numbers of a retyped column compare as text.
        Listed::Bigint | Listed::Double
            if Affinity::of(&column.declared_type, false) == Affinity::Text =>
        {
            Listed::Text
        }
        // The first price with cents then changes nothing.
        Listed::Bigint if is_exact && Listed::of(&column.declared_type) == Listed::Double => {
            Listed::Double
        }
        held => held,
    }
}

pub fn binary(left: Expr, op: BinaryOperator, right: Expr) -> Expr {
    Expr::BinaryOp { left: left.into(), op, right: right.into() }
}

fn text(text: &str) -> Expr {
    Expr::value(Value::SingleQuotedString(text.into()))
}
