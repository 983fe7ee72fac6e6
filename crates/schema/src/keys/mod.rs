//! A storage's unique and foreign keys, by what they mean and not by how they are spelled.

mod dropped;
mod foreign;
mod loose;
mod suspect_indexes;
mod unique;
mod upkeep;

pub use dropped::{Dropped, DroppedKey, may_drop};
pub use foreign::{ForeignKey, OnDelete};
pub use loose::{Fate, Fates, LooseKey};
pub use suspect_indexes::{KEEPS_INDEXES_UP, SuspectIndex, SuspectIndexes, SuspectTotal};
pub use unique::UniqueKey;
pub use upkeep::Upkeep;

use crate::names::column_mark;
use crate::storage::{StoredColumn, StoredTable};

/// The column that a token of a template stands for.
pub fn marked<'a>(table: &'a StoredTable, word: &str) -> Option<&'a StoredColumn> {
    word.starts_with('"').then_some(())?;
    table.columns.iter().find(|column| column_mark(table.id, column.id) == word)
}
