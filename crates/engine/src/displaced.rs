//! Lets a request see which rows its writes have [displaced](tidewater_sqlite::displaced), so that it can roll
//! back a write that removed one which it shouldn't have. Sync judges a phone's `REPLACE` in this way.
//!
//! - `tidewater_watch_displaced(TABLE, COLUMN, …)` forgets all such rows, and from then on keeps these columns of
//!   them. It takes pairs of ids.
//! - `tidewater_displaced(TABLE)` counts a table's displaced rows.
//! - `tidewater_displaced(TABLE, COLUMN, N)` gives a value of one, counting from 0.
//!
//! A watch ends with its request. The last two fail without one, so a lost watch can't pass for a harmless write.

use crate::capture::Capture;
use crate::sqlite::RowChange;
use std::collections::BTreeMap;
use tidewater_model::{ColumnId, TableId, Value, ValueRef};

/// Past this, rows are still counted, but their values are NULL.
const MOST_BYTES: usize = 16 << 20;

#[derive(Default)]
pub struct Displaced {
    tables: BTreeMap<TableId, Watched>,
    bytes: usize,
}

#[derive(Default)]
struct Watched {
    rows: usize,
    columns: BTreeMap<ColumnId, Vec<Value>>,
}

impl Displaced {
    pub fn watching(columns: impl Iterator<Item = (TableId, ColumnId)>) -> Self {
        let mut tables = BTreeMap::<_, Watched>::new();
        for (table, column) in columns {
            tables.entry(table).or_default().columns.insert(column, Vec::new());
        }
        Self { tables, bytes: 0 }
    }

    pub fn note(&mut self, capture: &Capture, change: &RowChange<'_>) {
        if self.tables.is_empty() || !change.is_displaced() {
            return;
        }
        let Ok(name) = str::from_utf8(change.table) else { return };
        let of_app = capture.lens.as_deref().and_then(|lens| lens.table(name));
        let Some(table) = of_app.or(capture.now.shape.own_table(name)) else { return };
        let Some(watched) = self.tables.get_mut(&table.id) else { return };
        watched.rows += 1;
        for (id, values) in &mut watched.columns {
            let place = table.columns.iter().position(|it| it.id == *id);
            let value = place.and_then(|it| change.old_value(it)).unwrap_or(ValueRef::Null);
            self.bytes += size_of::<Value>();
            if let ValueRef::Text(bytes) | ValueRef::Blob(bytes) = value {
                self.bytes += bytes.len();
            }
            if self.bytes <= MOST_BYTES {
                values.push(value.to_value());
            }
        }
    }

    /// `None` unless the table is watched.
    pub fn count(&self, table: TableId) -> Option<usize> {
        Some(self.tables.get(&table)?.rows)
    }

    /// `None` unless the column is watched.
    pub fn value(&self, table: TableId, column: ColumnId, row: usize) -> Option<Value> {
        Some(self.tables.get(&table)?.columns.get(&column)?.get(row).cloned().unwrap_or_default())
    }
}
