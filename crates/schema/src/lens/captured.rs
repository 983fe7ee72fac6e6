//! Tables as change capture needs them: in SQLite's order, with lasting ids.

use crate::names::Names;
use crate::sql::affinity::{Affinity, allowed_classes};
use crate::storage::StoredTable;
use tidewater_model::schema::{Generated, Table};
use tidewater_model::{ColumnId, StorageClass, TableId, Value, Version};

/// A table as one connection sees it, for capturing its changes.
#[derive(Clone, Debug, PartialEq)]
pub struct Captured {
    pub id: TableId,
    pub name: String,
    /// In SQLite's order, hidden ones included.
    pub columns: Vec<CapturedColumn>,
    /// Places in `columns`, in key order.
    pub primary_key: Vec<usize>,
    pub without_rowid: bool,
    pub shadow: bool,
    /// The versions that added the oldest and the newest of the columns that the lens's version has.
    /// Both are zero behind an index of other tables, which no withdrawal asks about.
    pub added_in: [Version; 2],
}

#[derive(Clone, Debug, PartialEq)]
pub struct CapturedColumn {
    pub id: ColumnId,
    pub name: String,
    /// As the lens's version declares it. SQLite reports none for a retyped column.
    pub declared_type: String,
    pub generated: Option<Generated>,
    /// Whether it has REAL affinity, so that a stored integer stands for a real.
    pub real: bool,
    /// Zero if the lens's version lacks it.
    pub added_in: Version,
    pub added_default: Value,
    pub(super) allowed: &'static [StorageClass],
}

impl From<&Table> for Captured {
    fn from(table: &Table) -> Self {
        let columns = table.columns.iter().map(|column| CapturedColumn {
            id: column.id,
            name: column.name.clone(),
            declared_type: column.declared_type.clone(),
            generated: column.generated,
            real: Affinity::of(&column.declared_type, false) == Affinity::Real,
            added_in: column.added_in,
            added_default: column.added_default.clone(),
            allowed: &StorageClass::ALL,
        });
        let place = |id: &ColumnId| table.columns.iter().position(|column| column.id == *id);
        Self {
            id: table.id,
            name: table.name.clone(),
            columns: columns.collect(),
            primary_key: table.primary_key.iter().filter_map(place).collect(),
            without_rowid: table.without_rowid,
            shadow: table.shadow,
            added_in: added_in(table),
        }
    }
}

impl Captured {
    pub(super) fn stored(table: &StoredTable, names: &Names, known: Option<&Table>) -> Self {
        let declared = |id| known?.columns.iter().find(|it| it.id == id);
        let columns = table.columns.iter().map(|column| CapturedColumn {
            id: column.id,
            name: names.column(table.id, column.id),
            declared_type: column.type_in(known).to_owned(),
            generated: column.generated,
            real: !column.retyped && table.affinity(column, None) == Affinity::Real,
            added_in: declared(column.id).map(|it| it.added_in).unwrap_or_default(),
            added_default: column.added_default.clone(),
            allowed: allowed_classes(column.type_in(known)),
        });
        let place = |id: &ColumnId| table.columns.iter().position(|column| column.id == *id);
        Self {
            id: table.id,
            name: names.table(table.id),
            columns: columns.collect(),
            primary_key: table.primary_key.iter().filter_map(place).collect(),
            without_rowid: table.without_rowid(),
            shadow: false,
            added_in: known.map(added_in).unwrap_or_default(),
        }
    }
}

fn added_in(table: &Table) -> [Version; 2] {
    let all = || table.columns.iter().map(|it| it.added_in);
    [all().min(), all().max()].map(Option::unwrap_or_default)
}
