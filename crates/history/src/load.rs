//! Writes the lake's rows into a SQLite table, with their rowids and storage classes.

use crate::clashes::{allow_clashes, is_clash};
use crate::{failed, items};
use futures::stream::BoxStream;
use rusqlite::{Connection, params_from_iter};
use std::iter::Peekable;
use tidewater_lake::StoredRow;
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Result, Value, ValueRef};
use tidewater_schema::to_sqlite;
use tidewater_transfer::{Formulas, TableSql, copied_columns};

pub type RowStream = BoxStream<'static, Result<Vec<StoredRow>>>;

/// It is for a connection that is [loading](tidewater_engine::start_loading).
pub struct Loader {
    table: Table,
    rows: Peekable<Box<dyn Iterator<Item = Result<StoredRow>>>>,
    are_changes: bool,
    has_begun: bool,
}

impl Loader {
    /// `rows` come in order of key. They are all that the table holds, or else `changes` to it.
    pub fn new(table: &Table, rows: RowStream, changes: bool) -> Self {
        let rows: Box<dyn Iterator<Item = _>> = Box::new(items(rows));
        Self { table: table.clone(), rows: rows.peekable(), are_changes: changes, has_begun: false }
    }

    /// Writes rows until `room` bytes are used up, and says whether it got to the end.
    ///
    /// Only each key's last change is made. It may clash with another row on a unique value, but
    /// then that row is out of date, and its own turn is still to come. A whole table loses no row.
    pub fn write(&mut self, connection: &Connection, room: &mut usize) -> Result<bool> {
        let (columns, sql) = written_columns(connection, &self.table, false)?;
        let (all_columns, all_sql) = written_columns(connection, &self.table, true)?;
        // Only a release can have left a value stale.
        let mut formulas = None;
        if self.table.id.belongs_to_app() && columns.iter().any(|it| it.generated.is_some()) {
            let names = Vec::from_iter(columns.iter().map(|it| it.name.clone()));
            formulas = Formulas::of(connection, &self.table.name, &names)?;
        }
        if !std::mem::replace(&mut self.has_begun, true) && !self.are_changes {
            connection.execute(&sql.delete_all(), []).map_err(failed)?;
        }
        // SQLite takes a table whose formulas loop, and refuses only to prepare a write to it.
        if self.rows.peek().is_none() {
            return Ok(true);
        }
        let on_conflict = if self.are_changes { "REPLACE" } else { "ABORT" };
        let mut computing = connection.prepare(&sql.insert(1, on_conflict)).map_err(failed)?;
        let mut copying = None;
        if all_columns.len() > columns.len() {
            copying = Some(connection.prepare(&all_sql.insert(1, on_conflict)).map_err(failed)?);
        }
        let mut delete = connection.prepare(&sql.delete()).map_err(failed)?;
        while *room > 0 {
            let Some(row) = self.rows.next().transpose()? else { return Ok(true) };
            if matches!(self.rows.peek(), Some(Ok(next)) if next.key() == row.key()) {
                continue;
            }
            // A row has a cause if 0.4.0 or later wrote it, and then the lake has each stored value as
            // the home computed it. Today's SQLite might compute another, once a fault has been mended.
            let (insert, columns, formulas) = match &mut copying {
                Some(copying) if row.cause.is_some() => (copying, &all_columns, None),
                _ => (&mut computing, &columns, formulas.as_ref()),
            };
            let stored = if row.op == Op::Delete { Vec::new() } else { row.values(columns) };
            let mended = formulas.filter(|_| !stored.is_empty()).and_then(|it| it.mend(&stored));
            let stored =
                mended.as_ref().map_or(stored, |it| it.iter().map(Value::as_ref).collect());
            let (statement, values) = match (row.op, row.key()) {
                (Op::Delete, key) => (&mut delete, key_values(key)),
                _ if self.table.without_rowid => (insert, stored),
                // The table is an older version's, and has lost its rowids since.
                (_, Key::Primary(_)) => (insert, [vec![ValueRef::Null], stored].concat()),
                (_, key) => (insert, [key_values(key), stored].concat()),
            };
            *room = room.saturating_sub(cost(&values));
            let mut run =
                || statement.execute(params_from_iter(values.iter().copied().map(to_sqlite)));
            match run() {
                Err(error) if is_clash(&error) && allow_clashes(connection, &self.table.name)? => {
                    run()
                }
                ran => ran,
            }
            .map_err(failed)?;
        }
        Ok(false)
    }
}

/// The columns that take the lake's values. SQLite works out the other generated ones again.
fn written_columns(
    connection: &Connection,
    table: &Table,
    with_all_stored: bool,
) -> Result<(Vec<Column>, TableSql)> {
    let is_stored = |column: &Column| column.generated == Some(Generated::Stored);
    let copied = match !with_all_stored && table.columns.iter().any(is_stored) {
        true => copied_columns(connection, &table.name)?,
        false => Vec::new(),
    };
    let is_written = |column: &Column| {
        column.generated.is_none()
            || (with_all_stored && is_stored(column))
            || copied.contains(&column.name)
    };
    let (columns, others): (Vec<_>, Vec<_>) = table.columns.iter().cloned().partition(is_written);
    let place = |id| columns.iter().position(|column| column.id == id);
    let key = table.primary_key.iter().copied().filter_map(place).collect();
    let [names, others] = [&columns, &others]
        .map(|columns| columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>());
    let sql = TableSql::new(&table.name, &names, &others, table.without_rowid.then_some(key))?;
    Ok((columns, sql))
}

pub fn key_values(key: Key<'_>) -> Vec<ValueRef<'_>> {
    match key {
        Key::Rowid(rowid) => vec![ValueRef::Integer(rowid)],
        Key::Primary(bytes) => ValueRef::decode_all(bytes).collect(),
    }
}

/// About how many bytes of pages a row dirties: its own, and a page or two of its indexes.
fn cost(values: &[ValueRef<'_>]) -> usize {
    let bytes = |value: &ValueRef<'_>| match value {
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => bytes.len(),
        _ => 8,
    };
    2048 + values.iter().map(bytes).sum::<usize>()
}
