//! Where a file's tables have their columns.
//!
//! After a pull, Turso's clients write their unpushed rows again, value by value in the old order. So a
//! pull must not bring a table that has another column, or none, in one of those places.

use serde::{Deserialize, Serialize};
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

    /// Whether each value of a row of `old` would land in its own column. The client itself fails on a
    /// row whose table has gone.
    pub fn takes_rows_of(&self, old: &Self) -> bool {
        old.0.iter().all(|old| {
            self.0.iter().find(|new| new.name == old.name).is_none_or(|new| {
                let is_renamed = self.0.iter().any(|it| it.table == old.table && it != new);
                !is_renamed && new.takes_rows_of(old)
            })
        })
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
