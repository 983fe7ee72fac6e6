//! Takes the values of dropped columns out of the own tables' rows.
//!
//! A home logs no row when it drops a column, and such a row's fields are one encoded value.

use crate::files::Columns;
use crate::files::shred::replace;
use crate::layout::Envelope;
use arrow::array::{BinaryViewBuilder, RecordBatch};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::changes::Row;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{ColumnId, DbId, Lsn, TableId};

/// Each table's columns, in order of id.
type Tables = BTreeMap<TableId, Vec<ColumnId>>;

/// What each database's own schema lists at a cut.
#[derive(Default)]
pub(super) struct OwnColumns {
    /// With the record that set that schema.
    databases: FxHashMap<DbId, (Lsn, Arc<Tables>)>,
    /// Most databases are alike.
    distinct: FxHashSet<Arc<Tables>>,
}

impl OwnColumns {
    pub fn insert(&mut self, db: DbId, lsn: Lsn, schema: &Schema) {
        let ids = |table: &Table| {
            let mut ids: Vec<_> = table.columns.iter().map(|column| column.id).collect();
            ids.sort_unstable();
            (table.id, ids)
        };
        let tables = Arc::new(schema.tables.iter().map(ids).collect::<Tables>());
        let tables = self.distinct.get(&tables).cloned().unwrap_or(tables);
        self.distinct.insert(tables.clone());
        self.databases.insert(db, (lsn, tables));
    }

    pub fn lacks(&self, db: DbId, table: TableId) -> bool {
        self.databases.get(&db).is_some_and(|(_, tables)| !tables.contains_key(&table))
    }

    /// A row that is later than its schema stays whole, as it may have columns that were added since.
    pub fn trim(&self, batch: RecordBatch) -> RecordBatch {
        if self.databases.is_empty() {
            return batch;
        }
        let (databases, tables) = (batch.databases(), batch.tables());
        let lsns = batch.longs(Envelope::Lsn);
        let columns_of = |row: usize| {
            let (lsn, listed) = self.databases.get(&DbId(databases[row]))?;
            listed.get(&TableId(tables[row])).filter(|_| Lsn(lsns[row] as u64) <= *lsn)
        };
        let (mut trimmed, mut kept) = (BinaryViewBuilder::with_capacity(lsns.len()), Vec::new());
        for (row, fields) in batch.binaries(Envelope::Residual).iter().enumerate() {
            let Some((fields, columns)) = fields.zip(columns_of(row)) else {
                trimmed.append_option(fields);
                continue;
            };
            kept.clear();
            for (column, value) in Row(fields).fields() {
                if columns.binary_search(&column).is_ok() {
                    Row::push_field(&mut kept, column, value);
                }
            }
            trimmed.append_value(&kept);
        }
        replace(&batch, [(Envelope::Residual.field().into(), Arc::new(trimmed.finish()) as _)])
    }
}
