//! How SQLite stores one table and its indexes, as SQLite itself reports it.

use super::record::{Collation, Order, push_record};
use rusqlite::Connection;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{ColumnId, ValueRef};

pub struct Layout {
    pub root: u32,
    /// Those of a record, in order.
    pub columns: Vec<Column>,
    /// Only those whose entries are plain values of columns, for every row.
    pub indexes: Vec<IndexLayout>,
}

pub struct IndexLayout {
    pub root: u32,
    pub columns: Vec<Column>,
    pub orders: Vec<Order>,
}

impl IndexLayout {
    /// Adds the bytes that an entry sorts by. `None` for values that only SQLite can place.
    pub fn push_key(&self, out: &mut Vec<u8>, values: &[ValueRef<'_>]) -> Option<()> {
        self.orders.iter().zip(values).try_for_each(|(order, value)| order.push_key(out, *value))
    }

    pub fn push_record(&self, out: &mut Vec<u8>, rowid: i64, values: &[ValueRef<'_>]) {
        push_record(out, values.iter().copied().chain([ValueRef::Integer(rowid)]));
    }
}

/// `pragma_table_xinfo`'s numbers for generated columns.
const VIRTUAL: u8 = 2;
const STORED: u8 = 3;

impl Layout {
    /// `None` for a table whose rows only SQLite can work out.
    pub fn read(
        copy: &Connection,
        table: &Table,
        retyped: &[ColumnId],
    ) -> rusqlite::Result<Option<Self>> {
        let sql = "SELECT name, hidden FROM temp.pragma_table_xinfo(?) ORDER BY cid";
        let declared: Vec<(String, u8)> = all(copy, sql, &table.name)?;
        let column = |name: &str| {
            table.columns.iter().find(|column| column.name.eq_ignore_ascii_case(name)).cloned()
        };
        let stored = declared.iter().filter(|(_, hidden)| *hidden != VIRTUAL);
        let stored = stored.map(|(name, hidden)| column(name).filter(|_| *hidden != STORED));
        let Some(columns) = stored.collect::<Option<_>>().filter(|_| !table.without_rowid) else {
            return Ok(None);
        };
        let mut indexes = Vec::new();
        let sql = "SELECT name FROM temp.pragma_index_list(?) WHERE NOT partial";
        for (index,) in all::<(String,)>(copy, sql, &table.name)? {
            let part = |(place, descending, collation): (i64, bool, String)| {
                let (name, hidden) = declared.get(usize::try_from(place).ok()?)?;
                // A retyped column is in the order of its values' views, which SQLite works out.
                let is_plain =
                    |column: &Column| *hidden != VIRTUAL && !retyped.contains(&column.id);
                let collation = match collation.to_ascii_uppercase().as_str() {
                    "BINARY" => Collation::Binary,
                    "NOCASE" => Collation::NoCase,
                    "RTRIM" => Collation::RTrim,
                    _ => return None,
                };
                Some((column(name).filter(is_plain)?, Order { collation, descending }))
            };
            let sql =
                "SELECT cid, desc, coll FROM temp.pragma_index_xinfo(?) WHERE key ORDER BY seqno";
            let parts: Option<_> = all(copy, sql, &index)?.into_iter().map(part).collect();
            if let Some((columns, orders)) = parts {
                indexes.push(IndexLayout { root: root(copy, &index)?, columns, orders });
            }
        }
        Ok(Some(Self { root: root(copy, &table.name)?, columns, indexes }))
    }
}

fn root(copy: &Connection, name: &str) -> rusqlite::Result<u32> {
    let sql = "SELECT rootpage FROM sqlite_schema WHERE name = ? COLLATE NOCASE AND rootpage > 0";
    copy.query_row(sql, [name], |row| row.get(0))
}

fn all<T>(copy: &Connection, sql: &str, name: &str) -> rusqlite::Result<Vec<T>>
where
    T: for<'a> TryFrom<&'a rusqlite::Row<'a>, Error = rusqlite::Error>,
{
    copy.prepare(sql)?.query_map([name], |row| T::try_from(row))?.collect()
}
