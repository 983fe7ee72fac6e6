//! Turns a SQLite file into the statements that make a database equal to it: in schema, values,
//! storage classes and rowids. Import, fork and restore all work this way.
//!
//! The statements are for a session that is loading: triggers and foreign keys are off, and shadow
//! tables are made and written like any other. They are handed over as they are made, so memory doesn't grow with the file.

mod batches;
mod checks;
mod contents;
mod deleted;
mod fill;
mod fit;
mod keys;
mod like;
mod references;
mod replaced;
mod restore;
mod rows;
mod search;
mod since;
mod stale;
mod summary;
mod table;

pub use batches::Batches;
pub use contents::{SYNC_NOTES, each_row, first_row, is_sync_note};
pub use fill::{Origin, fill};
pub use keys::Keys;
pub use like::{computed_by_like, copied_columns, may_clash};
pub use references::shown;
pub use restore::{Restore, Scope};
pub use search::content_of;
pub use since::{RowId, Since};
pub use stale::Formulas;
pub use summary::{Difference, Summary, TableSummary};
pub use table::{TableSql, select_values};

use std::hash::{DefaultHasher, Hasher};
use tidewater_model::sql::Statement;
use tidewater_model::{Code, Error, Result, Value, ValueRef};

/// Takes each statement in turn.
pub type Sink<'a> = &'a mut dyn FnMut(Statement) -> Result<()>;

fn unreadable(error: rusqlite::Error) -> Error {
    Code::BadRequest.error(format!("the database can't be read: {error}"))
}

fn bare(sql: impl Into<String>) -> Statement {
    Statement::new(sql, Vec::new())
}

/// Unlike `==`, it tells 0.0 from -0.0.
pub fn is_same(one: ValueRef<'_>, other: ValueRef<'_>) -> bool {
    match (one, other) {
        (ValueRef::Real(one), ValueRef::Real(other)) => one.to_bits() == other.to_bits(),
        _ => one == other,
    }
}

pub fn digest<'a>(values: impl IntoIterator<Item = ValueRef<'a>>) -> u64 {
    let (mut bytes, mut hasher) = (Vec::new(), DefaultHasher::new());
    values.into_iter().for_each(|value| value.encode(&mut bytes));
    hasher.write(&bytes);
    hasher.finish()
}

/// For rows of one shape.
fn same_row(one: &[Value], other: &[Value]) -> bool {
    one.iter().zip(other).all(|(one, other)| is_same(one.as_ref(), other.as_ref()))
}
