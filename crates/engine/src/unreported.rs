//! Captures what SQLite's hook doesn't report: rows that DDL makes, writes into blobs, and
//! `sqlite_sequence`.

use crate::capture::Capture;
use crate::host::Host;
use crate::meter::Stop;
use crate::shape::Shape;

use rusqlite::Connection;
use std::collections::BTreeMap;
use tidewater_model::changes::{Change, Key, Op, Row};
use tidewater_model::schema::Table;
use tidewater_model::{Code, ColumnId, TableId};
use tidewater_schema::sql::{quote, rowid_name};
use tidewater_schema::{Captured, from_sqlite};

/// Captures every row of a new table, as `CREATE TABLE AS` or a virtual table left it.
pub fn capture_table(host: &Host<'_>, connection: &Connection, table: &Table) -> Result<(), Stop> {
    capture_rows(host, connection, &table.into(), Op::Insert, "")
}

/// Captures again, as they now are, the rows that the transaction wrote into in place.
pub fn capture_overwritten(host: &Host<'_>, connection: &Connection) -> Result<(), Stop> {
    let overwritten = std::mem::take(&mut host.capture.borrow_mut().now.overwritten);
    for (table, rowid) in overwritten {
        let Some(table) = host.capture.borrow().table(table) else { continue };
        capture_rows(host, connection, &table, Op::Update, &format!("WHERE rowid = {rowid}"))?;
    }
    Ok(())
}

fn capture_rows(
    host: &Host<'_>,
    connection: &Connection,
    table: &Captured,
    op: Op,
    filter: &str,
) -> Result<(), Stop> {
    let names = || table.columns.iter().map(|column| column.name.as_str());
    let rowid = match (table.without_rowid, rowid_name(names())) {
        (true, _) => "0",
        (false, Some(name)) => name,
        (false, None) => {
            let advice = "rename one of rowid, _rowid_ and oid";
            let message = format!("the columns of {} hide its rowid: {advice}", table.name);
            return Err(Code::BadRequest.error(message).into());
        }
    };
    let columns: Vec<_> = names().map(quote).collect();
    let select = |values: &str| {
        let table = quote(&table.name);
        connection.prepare(&format!("SELECT {values} FROM main.{table} NOT INDEXED {filter}"))
    };

    // The widest table leaves no room for its rowid among a query's columns.
    let (mut values, mut rowids) = (select(&columns.join(", "))?, select(rowid)?);
    let (mut rows, mut rowids) = (values.query([])?, rowids.query([])?);
    while let Some((row, rowid)) = rows.next()?.zip(rowids.next()?) {
        let value = |column| Some(from_sqlite(row.get_ref_unwrap(column)));
        host.capture.borrow_mut().add(table, op, rowid.get(0)?, value);
        if host.check_size().is_err() {
            break;
        }
    }
    Ok(())
}

/// The encoded rows of `sqlite_sequence`, by rowid. It has one for each table at most.
#[derive(Default)]
pub struct Sequences(BTreeMap<i64, Vec<u8>>);

impl Sequences {
    pub fn read(connection: &Connection, shape: &Shape) -> rusqlite::Result<Self> {
        if !shape.has_sequences {
            return Ok(Self::default());
        }
        let mut select =
            connection.prepare_cached("SELECT rowid, name, seq FROM main.sqlite_sequence")?;
        let rows = select.query_map([], |row| {
            let mut fields = Vec::new();
            for column in 1..=2 {
                let value = from_sqlite(row.get_ref(column as usize)?);
                Row::push_field(&mut fields, ColumnId(column), value);
            }
            Ok((row.get(0)?, fields))
        })?;
        rows.collect::<Result<_, _>>().map(Self)
    }

    pub fn capture_since(&self, before: &Self, capture: &mut Capture) {
        let mut push = |op, rowid: &i64, row: &[u8]| {
            let (table, key) = (TableId::SEQUENCE, Key::Rowid(*rowid));
            capture.push(Change { table, op, key, row: Row(row) });
        };
        for rowid in before.0.keys().filter(|rowid| !self.0.contains_key(rowid)) {
            push(Op::Delete, rowid, &[]);
        }
        for (rowid, row) in &self.0 {
            match before.0.get(rowid) {
                None => push(Op::Insert, rowid, row),
                Some(old) if old != row => push(Op::Update, rowid, row),
                Some(_) => {}
            }
        }
    }
}
