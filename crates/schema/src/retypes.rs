//! How each retyped column came by its type, which decides what a migration sees of its values.
//!
//! A written value and the newest type mostly tell what SQLite would have stored. After a detour through
//! a third type they may not: `'007'` that went through `INTEGER` is `'7'` there, unless it is newer.

use crate::seeing::Columns;
use crate::sql::affinity::Affinity;
use crate::storage::Storage;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{ColumnId, TableId};

/// Going through a number erases more than going through text does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Detour {
    Text,
    Number,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Retypes {
    detours: BTreeMap<(TableId, ColumnId), Detour>,
    /// Those that `ALTER COLUMN` retyped last.
    altered: BTreeSet<(TableId, ColumnId)>,
}

impl Retypes {
    pub fn is_altered(&self, column: (TableId, ColumnId)) -> bool {
        self.altered.contains(&column)
    }

    /// A rebuild takes a column away from a type that was not its first.
    pub fn rebuilt(&mut self, column: (TableId, ColumnId), left: Affinity) {
        self.altered.remove(&column);
        let detour = match left {
            Affinity::None => return,
            Affinity::Text => Detour::Text,
            Affinity::Numeric | Affinity::Real => Detour::Number,
        };
        let known = self.detours.entry(column).or_insert(detour);
        *known = detour.max(*known);
    }

    /// `ALTER COLUMN` starts from the values as they were written, even if it keeps the type.
    pub fn alter(&mut self, column: (TableId, ColumnId), changes_type: bool) {
        self.detours.remove(&column);
        self.altered.extend(changes_type.then_some(column));
    }

    /// The column is gone, or a copy has given it other values.
    pub fn forget(&mut self, column: (TableId, ColumnId)) {
        self.detours.remove(&column);
        self.altered.remove(&column);
    }

    /// The columns of which it can't be told what SQLite would have stored.
    pub fn unknowable(&self, storage: &Storage) -> Columns {
        let is_unknowable = |(&(table, column), detour): (&(TableId, ColumnId), &Detour)| match (
            storage.affinity(table, column)?,
            detour,
        ) {
            (Affinity::None, _) | (Affinity::Text, Detour::Number) => Some((table, column)),
            _ => None,
        };
        self.detours.iter().filter_map(is_unknowable).collect()
    }
}
