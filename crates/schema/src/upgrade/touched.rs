//! The rows that an upgrade has touched, and their net changes once it is over.
//!
//! Rows are read back at the end, so each change has the columns of the final version, and tables
//! and columns that lived only during the upgrade leave no trace.

use super::Shape;
use crate::describe::{from_sqlite, to_sqlite};
use crate::lens::Captured;
use crate::sql::{commas, quote};
use rusqlite::{Connection, params_from_iter};
use std::collections::BTreeMap;
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::schema::Generated;
use tidewater_model::{TableId, ValueRef};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum OwnedKey {
    Rowid(i64),
    Primary(Vec<u8>),
}

/// For each key, the fields of its primary key if the row was there before the upgrade.
#[derive(Default)]
pub struct Touched(BTreeMap<TableId, BTreeMap<OwnedKey, Option<Vec<u8>>>>);

impl Touched {
    pub fn add(&mut self, changes: &Changes) {
        for change in changes.iter() {
            let key = match change.key {
                Key::Rowid(rowid) => OwnedKey::Rowid(rowid),
                Key::Primary(bytes) => OwnedKey::Primary(bytes.to_vec()),
            };
            let existed = (change.op != Op::Insert).then(Vec::new);
            let entry = self.0.entry(change.table).or_default().entry(key).or_insert(existed);
            if let (Some(fields), Op::Delete) = (entry, change.op) {
                *fields = change.row.0.to_vec();
            }
        }
    }

    /// Adds the rows of a query that gives a rowid or NULL, then the table's primary key.
    pub fn add_selected(
        &mut self,
        connection: &Connection,
        table: &Captured,
        select: &str,
        existed: bool,
    ) -> rusqlite::Result<()> {
        let mut select = connection.prepare(select)?;
        let mut rows = select.raw_query();
        while let Some(row) = rows.next()? {
            let (mut encoded, mut fields) = (Vec::new(), Vec::new());
            for (at, column) in table.primary_key.iter().enumerate() {
                let value = from_sqlite(row.get_ref(at + 1)?);
                value.encode(&mut encoded);
                Row::push_field(&mut fields, table.columns[*column].id, value);
            }
            let key =
                row.get::<_, Option<i64>>(0)?.map_or(OwnedKey::Primary(encoded), OwnedKey::Rowid);
            let known = self.0.entry(table.id).or_default();
            let entry = known.entry(key).or_insert(existed.then(Vec::new));
            entry.iter_mut().filter(|_| existed).for_each(|old| old.clone_from(&fields));
        }
        Ok(())
    }

    /// Deletes come first, so that replaying the changes never meets a unique value twice.
    pub fn changes(&self, connection: &Connection, shape: &Shape) -> rusqlite::Result<Changes> {
        let (mut deletes, mut writes) = (Vec::new(), Vec::new());
        for (id, keys) in &self.0 {
            let Some(table) = shape.lens.tables().find(|table| table.id == *id) else { continue };
            let rowid =
                shape.storage.table(*id).map_or("rowid".into(), |t| t.rowid_name(&shape.names));
            let mut select = connection.prepare(&select_row(table, &rowid))?;
            for (key, before) in keys {
                let key = match key {
                    OwnedKey::Rowid(rowid) => Key::Rowid(*rowid),
                    OwnedKey::Primary(bytes) => Key::Primary(bytes),
                };
                let change = |op, row| Change { table: *id, op, key, row: Row(row) };
                match (&read_row(&mut select, table, key)?, before) {
                    (Some(row), Some(_)) => change(Op::Update, row).encode(&mut writes),
                    (Some(row), None) => change(Op::Insert, row).encode(&mut writes),
                    (None, Some(fields)) => change(Op::Delete, fields).encode(&mut deletes),
                    (None, None) => {}
                }
            }
        }
        deletes.append(&mut writes);
        Ok(Changes(deletes.into()))
    }
}

fn select_row(table: &Captured, rowid: &str) -> String {
    let key: Vec<_> = match table.without_rowid {
        true => {
            table.primary_key.iter().map(|at| quote(&table.columns[*at].name) + " = ?").collect()
        }
        false => vec![format!("{rowid} = ?")],
    };
    let columns = commas(table.columns.iter().map(|column| quote(&column.name)));
    format!("SELECT {columns} FROM {} WHERE {}", quote(&table.name), key.join(" AND "))
}

fn read_row(
    select: &mut rusqlite::Statement,
    table: &Captured,
    key: Key,
) -> rusqlite::Result<Option<Vec<u8>>> {
    let values: Vec<_> = match key {
        Key::Rowid(rowid) if !table.without_rowid => vec![ValueRef::Integer(rowid)],
        Key::Primary(bytes) if table.without_rowid => ValueRef::decode_all(bytes).collect(),
        // A rebuild gave the table another kind of key.
        _ => return Ok(None),
    };
    if values.len() != select.parameter_count() {
        return Ok(None);
    }
    let mut rows = select.query(params_from_iter(values.iter().copied().map(to_sqlite)))?;
    let Some(row) = rows.next()? else { return Ok(None) };
    let value = |at: usize| from_sqlite(row.get_ref_unwrap(at));
    // A collation may find a key that is spelled otherwise.
    if table.without_rowid && !table.primary_key.iter().map(|at| value(*at)).eq(values) {
        return Ok(None);
    }
    let mut fields = Vec::new();
    for (at, column) in table.columns.iter().enumerate() {
        if column.generated != Some(Generated::Virtual) {
            Row::push_field(&mut fields, column.id, value(at));
        }
    }
    Ok(Some(fields))
}
