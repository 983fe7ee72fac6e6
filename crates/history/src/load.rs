//! Writes the lake's rows into a SQLite table, with their rowids and storage classes.

use crate::{failed, items};
use futures::stream::BoxStream;
use rusqlite::{Connection, params_from_iter};
use std::iter::Peekable;
use tidewater_lake::StoredRow;
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Result, ValueRef};
use tidewater_schema::to_sqlite;
use tidewater_transfer::TableSql;

pub type RowStream = BoxStream<'static, Result<Vec<StoredRow>>>;

pub struct Loader {
    sql: TableSql,
    /// Those that take values. SQLite works out the generated ones again.
    columns: Vec<Column>,
    rows: Peekable<Box<dyn Iterator<Item = Result<StoredRow>>>>,
    must_empty: bool,
}

impl Loader {
    /// `rows` come in order of key. They are all that the table holds, or else `changes` to it.
    pub fn new(table: &Table, rows: RowStream, changes: bool) -> Result<Self> {
        let (generated, columns): (Vec<_>, Vec<_>) =
            table.columns.iter().cloned().partition(|column| column.generated.is_some());
        let place = |id| columns.iter().position(|column| column.id == id);
        let key = table.primary_key.iter().copied().filter_map(place).collect();
        let [names, generated] = [&columns, &generated]
            .map(|columns| columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>());
        let sql =
            TableSql::new(&table.name, &names, &generated, table.without_rowid.then_some(key))?;
        let rows: Box<dyn Iterator<Item = _>> = Box::new(items(rows));
        Ok(Self { sql, columns, rows: rows.peekable(), must_empty: !changes })
    }

    /// Writes rows until `room` bytes are used up, and says whether it got to the end.
    ///
    /// Only each key's last change is made. It may clash with another row on a unique value, but
    /// then that row is out of date, and its own turn is still to come.
    pub fn write(&mut self, connection: &Connection, room: &mut usize) -> Result<bool> {
        if std::mem::take(&mut self.must_empty) {
            connection.execute(&self.sql.delete_all(), []).map_err(failed)?;
        }
        let mut insert = connection.prepare(&self.sql.insert(1, "REPLACE")).map_err(failed)?;
        let mut delete = connection.prepare(&self.sql.delete()).map_err(failed)?;
        while *room > 0 {
            let Some(row) = self.rows.next().transpose()? else { return Ok(true) };
            if matches!(self.rows.peek(), Some(Ok(next)) if next.key() == row.key()) {
                continue;
            }
            let (statement, values) = match (row.op, row.key()) {
                (Op::Delete, key) => (&mut delete, key_values(key)),
                (_, Key::Primary(_)) => (&mut insert, row.values(&self.columns)),
                (_, key) => (&mut insert, [key_values(key), row.values(&self.columns)].concat()),
            };
            *room = room.saturating_sub(cost(&values));
            let values = values.into_iter().map(to_sqlite);
            statement.execute(params_from_iter(values)).map_err(failed)?;
        }
        Ok(false)
    }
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
