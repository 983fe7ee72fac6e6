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
    /// Whether a version is followed.
    pub(crate) has_version: bool,
    /// The app's tables in the record's version.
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
        self.record().changes.iter().filter_map(|change| self.in_known_table(change))
    }

    /// Those, and the changes of virtual tables that a later version has made again. A listener gets
    /// them in its own version's columns, which would not do for a copy of the table's index.
    pub(crate) fn told(&self) -> impl Iterator<Item = RowChange<'_>> {
        let changes = self.record().changes.iter();
        changes.filter_map(|it| self.in_known_table(it).or_else(|| self.in_earlier_shadow(it)))
    }

    fn in_known_table<'a>(&'a self, change: Change<'a>) -> Option<RowChange<'a>> {
        let record = self.record();
        let table = match change.table {
            TableId::SEQUENCE => &SEQUENCE,
            id if id >= TableId::FIRST_OWN => self.own_schema.as_ref()?.table(id)?,
            // A copy names no app until the record that completes it, which has all these rows.
            id => record.app.and(self.schema.table(id))?,
        };
        let keeps_old_key = !self.has_version;
        Some(RowChange { keeps_old_key, ..RowChange::new(table, change, record.version) })
    }

    /// The followed version's shadow tables that this record made again, if the database had the
    /// tables of `before`. Their rows have ended without deletes.
    pub(crate) fn remade(&self, before: &Schema) -> impl Iterator<Item = &Table> {
        self.stored_schema.tables.iter().filter(|it| it.shadow).filter_map(|new| {
            let (ours, old) = (self.earlier_shadow(new)?, before.table_named(&new.name)?);
            (ours.id..new.id).contains(&old.id).then_some(ours)
        })
    }

    /// All versions share one virtual table of each name, whose shadow tables get new ids if a release
    /// makes it again. This is what the followed version has in the place of such a one.
    pub(crate) fn earlier_shadow(&self, stored: &Table) -> Option<&Table> {
        let ours = stored.shadow.then(|| self.schema.table_named(&stored.name))??;
        (ours.shadow && ours.id < stored.id).then_some(ours)
    }

    fn in_earlier_shadow<'a>(&'a self, change: Change<'a>) -> Option<RowChange<'a>> {
        let stored = self.stored_schema.table(change.table)?;
        let table = self.earlier_shadow(stored)?;
        let ours = |(id, value)| {
            let name = &stored.columns.iter().find(|it| it.id == id)?.name;
            Some((table.columns.iter().find(|it| it.name == *name)?.id, value))
        };
        let fields = change.row.fields().filter_map(ours).collect();
        Some(RowChange { fields, ..RowChange::new(table, change, self.record().version) })
    }
}

pub struct RowChange<'a> {
    pub table: &'a Table,
    pub op: Op,
    /// As the table is stored, in the record's version.
    pub key: Key<'a>,
    fields: Vec<(ColumnId, ValueRef<'a>)>,
    version: Version,
    /// Whether its reader knows each row by the key under which that was written.
    keeps_old_key: bool,
}

impl<'a> RowChange<'a> {
    /// `version` is that of the change's record.
    pub fn new(table: &'a Table, change: Change<'a>, version: Version) -> Self {
        let Change { op, key, row, .. } = change;
        Self { table, op, key, fields: row.fields().collect(), version, keeps_old_key: false }
    }

    /// The new row, without virtual columns. A delete has only its [primary key](Self::primary_key).
    pub fn values(&self) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        let stored =
            self.table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
        stored.map(|column| self.with_value(column))
    }

    /// It is empty if the table declares none. To a follower of no version, a row that is deleted by
    /// the upgrade that changes its key has the old one.
    pub fn primary_key(&self) -> impl Iterator<Item = (&'a Column, ValueRef<'a>)> {
        let declared = &self.table.primary_key;
        let held = self.fields.iter().filter(|it| it.1 != ValueRef::Null).map(|it| it.0);
        let is_other = self.keeps_old_key
            && self.op == Op::Delete
            && held.clone().any(|id| !declared.contains(&id));
        let key = if is_other { held.collect() } else { declared.clone() };
        let column = |id| self.table.columns.iter().find(|column| column.id == id);
        key.into_iter().filter_map(column).map(|column| self.with_value(column))
    }

    fn with_value(&self, column: &'a Column) -> (&'a Column, ValueRef<'a>) {
        (column, column.value_in(&self.fields, (self.table.id, self.version, self.op)))
    }
}
