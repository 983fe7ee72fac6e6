//! A committed record, with its rows under the names of one schema version.

use crate::pages::Page;
use std::sync::{Arc, LazyLock};
use tidewater_model::changes::{Change, Key, Op};
use tidewater_model::record::Record;
use tidewater_model::schema::{Column, Generated, Schema, Table};
use tidewater_model::{ColumnId, TableId, ValueRef, Version};

static SEQUENCE: LazyLock<Table> = LazyLock::new(tidewater_schema::sequence_table);

pub struct Transaction {
    pub(crate) page: Arc<Page>,
    pub(crate) place: usize,
    /// The app's tables in the version that is followed, or else in the record's.
    pub schema: Arc<Schema>,
    /// Those in the record's version.
    pub stored_schema: Arc<Schema>,
    /// It is known if the record has rows of the database's own tables.
    pub(crate) own_schema: Option<Arc<Schema>>,
}

impl Transaction {
    /// Its `version` is the database's, and so rises at an upgrade. Its `own_schema` is set if it
    /// ran DDL of the database's own: a table that is no longer listed has ended without deletes.
    pub fn record(&self) -> &Record {
        &self.page.records[self.place]
    }

    /// In the order in which they were made, without those of tables that the version doesn't know.
    /// Triggers' and cascades' are among them, and those of `sqlite_sequence` and of shadow tables.
    pub fn changes(&self) -> impl Iterator<Item = RowChange<'_>> {
        let record = self.record();
        record.changes.iter().filter_map(move |change| {
            let table = match change.table {
                TableId::SEQUENCE => &SEQUENCE,
                id if id >= TableId::FIRST_OWN => self.own_schema.as_ref()?.table(id)?,
                // A copy names no app until the record that completes it, which has all these rows.
                id => record.app.and(self.schema.table(id))?,
            };
            Some(RowChange::new(table, change, record.version))
        })
    }
}

pub struct RowChange<'a> {
    pub table: &'a Table,
    pub op: Op,
    /// As the table is stored, in the record's version.
    pub key: Key<'a>,
    fields: Vec<(ColumnId, ValueRef<'a>)>,
    version: Version,
}

impl<'a> RowChange<'a> {
    /// `version` is that of the change's record.
    pub fn new(table: &'a Table, change: Change<'a>, version: Version) -> Self {
        let Change { op, key, row, .. } = change;
        Self { table, op, key, fields: row.fields().collect(), version }
    }

    /// The new row, without virtual columns. A delete has only its [primary key](Self::primary_key).
    pub fn values(&self) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        let stored =
            self.table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
        stored.map(|column| self.with_value(column))
    }

    /// It is empty if the table declares none. A row that was deleted under another version's key, as
    /// by the upgrade that changed it, has only that one.
    pub fn primary_key(&self) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        let declared = &self.table.primary_key;
        let held = self.fields.iter().filter(|it| it.1 != ValueRef::Null).map(|it| it.0);
        let is_other = self.op == Op::Delete && held.clone().any(|id| !declared.contains(&id));
        let key = if is_other { held.collect() } else { declared.clone() };
        let column = |id| self.table.columns.iter().find(|column| column.id == id);
        key.into_iter().filter_map(column).map(|column| self.with_value(column))
    }

    fn with_value(&self, column: &'a Column) -> (&'a Column, ValueRef<'a>) {
        (column, column.value_in(&self.fields, (self.table.id, self.version, self.op)))
    }
}
