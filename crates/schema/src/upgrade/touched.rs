//! The rows that an upgrade has touched, and their net changes once it is over.
//!
//! Rows are read back at the end, so each change has the columns of the final version, and tables
//! and columns that lived only during the upgrade leave no trace.

use super::keys::TouchedKeys;
use crate::describe::{from_sqlite, to_sqlite};
use crate::lens::{Captured, Lens};
use crate::sql::{commas, quote};
use rusqlite::{Connection, params_from_iter};
use tidewater_model::ValueRef;
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::schema::Generated;

pub struct Touched<'a>(pub TouchedKeys<'a>);

impl Touched<'_> {
    pub fn add(&mut self, changes: &Changes) -> rusqlite::Result<()> {
        changes.iter().try_for_each(|Change { table, op, key, row }| {
            self.0.note(table, key, op != Op::Insert, (op == Op::Delete).then_some(row.0))
        })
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
            let key = row.get::<_, Option<i64>>(0)?.map_or(Key::Primary(&encoded), Key::Rowid);
            self.0.note(table.id, key, existed, existed.then_some(&fields))?;
        }
        Ok(())
    }

    /// Hands over each key's net change, in order of table and key. A rowid that has come to hold
    /// another primary key has a delete and an insert. `own` are the database's own tables, which a
    /// foreign key's action may have reached.
    pub fn changes(
        &self,
        connection: &Connection,
        lens: Option<&Lens>,
        own: &[Captured],
        emit: &mut dyn FnMut(Change<'_>),
    ) -> rusqlite::Result<()> {
        let mut tables: Vec<_> = lens.into_iter().flat_map(Lens::tables).chain(own).collect();
        tables.sort_by_key(|table| table.id);
        tables.dedup_by_key(|table| table.id);
        for table in tables {
            if !self.0.has_any(table.id)? {
                continue;
            }
            let mut select = connection.prepare(&select_row(table))?;
            self.0.for_each(table.id, |key, before| {
                let change = |op, row| Change { table: table.id, op, key, row: Row(row) };
                match (&read_row(&mut select, table, key)?, before) {
                    (Some(row), Some(fields)) if has_other_key(Row(row), Row(fields)) => {
                        emit(change(Op::Delete, fields));
                        emit(change(Op::Insert, row));
                    }
                    (Some(row), Some(_)) => emit(change(Op::Update, row)),
                    (Some(row), None) => emit(change(Op::Insert, row)),
                    (None, Some(fields)) => emit(change(Op::Delete, fields)),
                    (None, None) => {}
                }
                Ok(())
            })?;
        }
        Ok(())
    }
}

/// `key` is empty for a row that no change has ever taken its key from.
fn has_other_key(row: Row<'_>, key: Row<'_>) -> bool {
    key.fields()
        .any(|(column, was)| row.fields().any(|(id, now)| id == column && !is_same(now, was)))
}

/// Keys go by their bytes, so -0.0 is not 0.0.
fn is_same(one: ValueRef<'_>, other: ValueRef<'_>) -> bool {
    match (one, other) {
        (ValueRef::Real(one), ValueRef::Real(other)) => one.to_bits() == other.to_bits(),
        _ => one == other,
    }
}

fn select_row(table: &Captured) -> String {
    let is_free = |name: &&str| !table.columns.iter().any(|c| c.name.eq_ignore_ascii_case(name));
    let rowid = ["rowid", "_rowid_"].into_iter().find(is_free).unwrap_or("oid");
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
    while let Some(row) = rows.next()? {
        let value = |at: usize| from_sqlite(row.get_ref_unwrap(at));
        // A column's collation may find other keys too.
        let mut parts = table.primary_key.iter().zip(&values);
        if table.without_rowid && !parts.all(|(at, wanted)| is_same(value(*at), *wanted)) {
            continue;
        }
        let mut fields = Vec::new();
        for (at, column) in table.columns.iter().enumerate() {
            if column.generated != Some(Generated::Virtual) {
                Row::push_field(&mut fields, column.id, value(at));
            }
        }
        return Ok(Some(fields));
    }
    Ok(None)
}
