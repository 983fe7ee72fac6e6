//! Where a file's tables have their columns.
//!
//! After a pull, Turso's clients write their unpushed rows again, value by value in the old order. So a
//! pull tells the file which tables have another column, or none, in one of those places.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{ColumnId, TableId};

/// Names are kept as digests, since a client carries this for its database's own tables.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Layout(Vec<Places>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Places {
    table: TableId,
    name: Name,
    columns: Vec<(ColumnId, Name)>,
}

type Name = [u8; 4];

fn name(text: &str) -> Name {
    (crate::digest(text.to_ascii_lowercase().as_bytes()) as u32).to_le_bytes()
}

/// Stands for a column in the note of a pull.
pub(crate) fn column_digest(table: &str, column: &str) -> String {
    pair(name(table), name(column))
}

/// Stands there for a table whose columns have moved.
pub(crate) fn table_digest(table: &str) -> String {
    pair(name(table), Name::default())
}

fn pair(table: Name, column: Name) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(&crate::digest(&[table, column].concat()).to_le_bytes()[..5])
}

impl Layout {
    pub fn of(schema: &Schema) -> Self {
        let places = |table: &Table| {
            let stored = table.columns.iter().filter(|it| it.generated.is_none());
            let columns = stored.map(|it| (it.id, name(&it.name))).collect();
            Places { table: table.id, name: name(&table.name), columns }
        };
        Self(schema.tables.iter().filter(|it| !it.shadow).map(places).collect())
    }

    pub fn with(mut self, more: &Self) -> Self {
        self.0.extend_from_slice(&more.0);
        self
    }

    /// The [digests](column_digest) of the columns that lie past the end of their tables in `old`.
    pub fn added_since(&self, old: &Self) -> Vec<String> {
        let added = self.0.iter().filter_map(|new| {
            let width = old.0.iter().find(|old| old.name == new.name)?.columns.len();
            Some(new.columns.iter().skip(width).map(|it| pair(new.name, it.1)))
        });
        added.flatten().collect()
    }

    /// The [digests](table_digest) of the tables in which a value of a row of `old` would miss its column.
    /// The client itself fails on a row whose table has gone.
    pub fn shifted_since(&self, old: &Self) -> Vec<String> {
        let shifted = old.0.iter().filter(|old| {
            self.0.iter().find(|new| new.name == old.name).is_some_and(|new| {
                let is_renamed = self.0.iter().any(|it| it.table == old.table && it != new);
                is_renamed || !new.takes_rows_of(old)
            })
        });
        shifted.map(|it| pair(it.name, Name::default())).collect()
    }

    /// The same for a file that has one of `olds`: the tables for which that is so whichever it has.
    pub fn shifted_since_each(&self, olds: &[Self]) -> Vec<String> {
        let mut verdicts = BTreeMap::new();
        for old in olds {
            let shifted = self.shifted_since(old);
            for table in old.0.iter().map(|it| pair(it.name, Name::default())) {
                let is_shifted = shifted.contains(&table);
                *verdicts.entry(table).or_insert(true) &= is_shifted;
            }
        }
        verdicts.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}

impl Places {
    fn takes_rows_of(&self, old: &Self) -> bool {
        let remains = |id| self.table == old.table && self.columns.iter().any(|it| it.0 == id);
        let mut pairs = old.columns.iter().zip(&self.columns);
        // An update of a column past the end would have its value taken for the row's key.
        old.columns.len() <= self.columns.len()
            && pairs.all(|(old, new)| if remains(old.0) { old.0 == new.0 } else { old.1 == new.1 })
    }
}
