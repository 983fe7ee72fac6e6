//! Writes the lake's rows into a SQLite table, with their rowids and storage classes.

use crate::{failed, items};
use futures::stream::BoxStream;
use rusqlite::{Connection, ffi, params_from_iter};
use std::iter::Peekable;
use tidewater_lake::StoredRow;
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::{Column, Generated, Table};
use tidewater_model::{Result, ValueRef};
use tidewater_schema::sql::{Edits, Tokens};
use tidewater_schema::to_sqlite;
use tidewater_transfer::{TableSql, copied_columns, may_clash};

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
        let (columns, sql) = written_columns(connection, &self.table)?;
        if !std::mem::replace(&mut self.has_begun, true) && !self.are_changes {
            connection.execute(&sql.delete_all(), []).map_err(failed)?;
        }
        let insert = sql.insert(1, if self.are_changes { "REPLACE" } else { "ABORT" });
        let mut insert = connection.prepare(&insert).map_err(failed)?;
        let mut delete = connection.prepare(&sql.delete()).map_err(failed)?;
        while *room > 0 {
            let Some(row) = self.rows.next().transpose()? else { return Ok(true) };
            if matches!(self.rows.peek(), Some(Ok(next)) if next.key() == row.key()) {
                continue;
            }
            let (statement, values) = match (row.op, row.key()) {
                (Op::Delete, key) => (&mut delete, key_values(key)),
                (_, Key::Primary(_)) => (&mut insert, row.values(&columns)),
                (_, key) => (&mut insert, [key_values(key), row.values(&columns)].concat()),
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
pub fn written_columns(connection: &Connection, table: &Table) -> Result<(Vec<Column>, TableSql)> {
    let copied = match table.columns.iter().any(|it| it.generated == Some(Generated::Stored)) {
        true => copied_columns(connection, &table.name)?,
        false => Vec::new(),
    };
    let is_written = |column: &Column| column.generated.is_none() || copied.contains(&column.name);
    let (columns, others): (Vec<_>, Vec<_>) = table.columns.iter().cloned().partition(is_written);
    let place = |id| columns.iter().position(|column| column.id == id);
    let key = table.primary_key.iter().copied().filter_map(place).collect();
    let [names, others] = [&columns, &others]
        .map(|columns| columns.iter().map(|column| column.name.as_str()).collect::<Vec<_>>());
    let sql = TableSql::new(&table.name, &names, &others, table.without_rowid.then_some(key))?;
    Ok((columns, sql))
}

pub fn is_clash(error: &rusqlite::Error) -> bool {
    let codes = [ffi::SQLITE_CONSTRAINT_UNIQUE, ffi::SQLITE_CONSTRAINT_PRIMARYKEY];
    error.sqlite_error().is_some_and(|error| codes.contains(&error.extended_code.get()))
}

/// The unique indexes in which rows that a home kept side by side may clash, as their table, name
/// and SQL. Changes to such a table can't be applied one by one, as one row would replace another.
pub fn doubtful_indexes(connection: &Connection) -> Result<Vec<[String; 3]>> {
    let select = "SELECT tbl_name, name, sql FROM sqlite_schema WHERE sql GLOB 'CREATE UNIQUE *'";
    let mut select = connection.prepare(select).map_err(failed)?;
    let mut doubtful = Vec::new();
    for index in select.query_map([], |row| row.try_into()).map_err(failed)? {
        let (table, name, sql): (String, String, String) = index.map_err(failed)?;
        if may_clash(connection, &sql)? {
            doubtful.push([table, name, sql]);
        }
    }
    Ok(doubtful)
}

/// Makes a table's doubtful indexes plain ones, and says whether it had any.
fn allow_clashes(connection: &Connection, table: &str) -> Result<bool> {
    let mut indexes = doubtful_indexes(connection)?;
    indexes.retain(|[on, ..]| on.eq_ignore_ascii_case(table));
    for [_, name, sql] in &indexes {
        let edit = || {
            connection.execute_batch("PRAGMA writable_schema = ON")?;
            let update = "UPDATE sqlite_schema SET sql = ? WHERE type = 'index' AND name = ?";
            connection.execute(update, [&not_unique(sql), name])?;
            // This makes the statements that are prepared already start afresh.
            let version: i32 =
                connection.pragma_query_value(None, "schema_version", |row| row.get(0))?;
            connection.pragma_update(None, "schema_version", version.wrapping_add(1))?;
            connection.execute_batch("PRAGMA writable_schema = RESET")
        };
        edit().map_err(failed)?;
    }
    Ok(!indexes.is_empty())
}

/// A `CREATE UNIQUE INDEX` as a plain one, which says why it is so.
pub fn not_unique(index: &str) -> String {
    tracing::warn!(index, "stored rows clash in a unique index, so it is not unique in this copy");
    let tokens = Tokens::new(index);
    let mut edits = Edits::new(&tokens);
    edits.replace(1..3, "INDEX");
    // SQLite keeps no comment that comes before the name.
    edits.surround(3..4, "", " /* not unique, as rows that were stored clash in it */");
    edits.apply(tokens.all())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_that_clash_in_an_index_on_like_are_all_kept() {
        let copy = Connection::open_in_memory().unwrap();
        let schema = "BEGIN; CREATE TABLE t(code); CREATE UNIQUE INDEX codes ON t(code);
            CREATE UNIQUE INDEX small ON t(length(code)) WHERE code LIKE 'a%'";
        copy.execute_batch(schema).unwrap();
        let mut insert = copy.prepare("INSERT INTO t VALUES (?)").unwrap();
        insert.execute(["ABC"]).unwrap();
        assert!(is_clash(&insert.execute(["ABD"]).unwrap_err()));
        assert!(allow_clashes(&copy, "t").unwrap());
        insert.execute(["ABD"]).unwrap();
        assert!(
            is_clash(&insert.execute(["ABD"]).unwrap_err()) && !allow_clashes(&copy, "t").unwrap()
        );
        let verdict = copy.pragma_query_value(None, "integrity_check", |row| row.get(0));
        assert_eq!(verdict, Ok("ok".to_owned()));
        assert!(not_unique("CREATE UNIQUE INDEX i ON t(a)").starts_with("CREATE INDEX i /* not"));
    }
}
