//! Hidden columns that exist only while a migration runs. They let its statements work on the very
//! rows that SQLite would have, and still let older versions get back what a rebuild left behind.

use crate::storage::{Storage, StoredColumn, StoredTable};
use tidewater_model::schema::{Generated, Table};
use tidewater_model::{ColumnId, TableId, Value};

const ORIGIN: u32 = 1 << 29;
const WRITTEN: u32 = 1 << 30;

/// Holds one part of the key of the row that a replacement's row was copied from.
pub fn origin(place: usize) -> ColumnId {
    ColumnId(ORIGIN + place as u32)
}

/// One for the rowid of `old`, or else for each column of its key.
pub fn origins(old: &Table) -> Vec<ColumnId> {
    (0..if old.without_rowid { old.primary_key.len() } else { 1 }).map(origin).collect()
}

/// Holds a value as it was written, if a copy converted it and nothing has assigned to it since.
pub fn written(column: ColumnId) -> ColumnId {
    ColumnId(WRITTEN + column.0)
}

/// The column that this one is [`written`] for, if any.
pub fn written_for(column: ColumnId) -> Option<ColumnId> {
    column.0.checked_sub(WRITTEN).map(ColumnId)
}

/// Adds these at the end of a table, if it is there.
pub fn add(storage: &mut Storage, table: TableId, columns: &[ColumnId]) {
    let Some(table) = storage.tables.iter_mut().find(|it| it.id == table) else { return };
    for &id in columns {
        if written_for(id).is_some_and(|column| table.column(column).is_none()) {
            continue;
        }
        table.as_declared = false;
        table.columns.push(StoredColumn {
            id,
            declared_type: if table.strict { "ANY" } else { "" }.into(),
            retyped: false,
            default: None,
            added_default: Value::Null,
            first_default: true,
            late: false,
            generated: None,
            clauses: Vec::new(),
        });
    }
}

impl StoredTable {
    /// The columns that have a [`written`] one beside them.
    pub fn converted(&self) -> impl Iterator<Item = &StoredColumn> {
        self.columns.iter().filter_map(|column| self.column(written_for(column.id)?))
    }

    /// Whether putting the written values back changes nothing else that history has of a row. Then
    /// history need never hear that they were converted.
    pub fn converts_unseen(&self) -> bool {
        self.columns.iter().all(|column| column.generated != Some(Generated::Stored))
            && self.converted().all(|column| !self.primary_key.contains(&column.id))
    }
}
