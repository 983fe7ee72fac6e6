//! Reads all of a file's rows as inserts, in the order in which the lake keeps them.

use crate::failed;
use rusqlite::Connection;
use rusqlite::functions::FunctionFlags;
use tidewater_model::Result;
use tidewater_model::changes::{Change, Changes, Key, Op, Row};
use tidewater_model::schema::Generated;
use tidewater_schema::sql::{commas, quote, rowid_name};
use tidewater_schema::{Captured, from_sqlite};

const BATCH_BYTES: usize = 8 << 20;
/// The lake orders primary keys by their encoding, and not as SQLite does.
const ENCODED: &str = "__tw_encoded";

/// Takes some of one table's rows, after the number of rows that came before them.
type Sink<'a> = dyn FnMut(u32, Changes) -> Result<()> + 'a;

/// `tables` are in order of id.
pub fn each_batch(connection: &Connection, tables: &[Captured], sink: &mut Sink<'_>) -> Result<()> {
    let encode = |call: &mut rusqlite::functions::Context<'_>| {
        let mut key = Vec::new();
        (0..call.len()).for_each(|at| from_sqlite(call.get_raw(at)).encode(&mut key));
        Ok(key)
    };
    connection
        .create_scalar_function(ENCODED, -1, FunctionFlags::SQLITE_UTF8, encode)
        .map_err(failed)?;
    let mut count = 0;
    tables.iter().try_for_each(|table| read_table(connection, table, &mut count, sink))
}

fn read_table(
    connection: &Connection,
    table: &Captured,
    count: &mut u32,
    sink: &mut Sink<'_>,
) -> Result<()> {
    let columns = table.columns.iter().filter(|it| it.generated != Some(Generated::Virtual));
    let columns = Vec::from_iter(columns);
    let primary_key = commas(table.primary_key.iter().map(|at| quote(&table.columns[*at].name)));
    let key = match rowid_name(table.columns.iter().map(|it| it.name.as_str())) {
        _ if table.without_rowid => format!("{ENCODED}({primary_key})"),
        Some(rowid) => rowid.to_owned(),
        None => return Err(failed(format!("the columns of {} hide its rowid", table.name))),
    };
    let select = |values: &str| {
        let select = format!("SELECT {values} FROM main.{} ORDER BY {key}", quote(&table.name));
        connection.prepare(&select).map_err(failed)
    };
    // The widest table leaves no room for its key among a query's columns.
    let (mut values, mut keys) =
        (select(&commas(columns.iter().map(|it| quote(&it.name))))?, select(&key)?);
    let (mut values, mut keys) = (values.raw_query(), keys.raw_query());
    let (mut batch, mut first, mut fields) = (Vec::new(), *count, Vec::new());
    while let Some((row, key)) = values.next().map_err(failed)?.zip(keys.next().map_err(failed)?) {
        fields.clear();
        for (at, column) in columns.iter().enumerate() {
            Row::push_field(&mut fields, column.id, from_sqlite(row.get_ref_unwrap(at)));
        }
        let key = match table.without_rowid {
            true => Key::Primary(key.get_ref_unwrap(0).as_blob().map_err(failed)?),
            false => Key::Rowid(key.get(0).map_err(failed)?),
        };
        Change { table: table.id, op: Op::Insert, key, row: Row(&fields) }.encode(&mut batch);
        *count += 1;
        if batch.len() >= BATCH_BYTES {
            sink(
                std::mem::replace(&mut first, *count),
                Changes(std::mem::take(&mut batch).into()),
            )?;
        }
    }
    if batch.is_empty() { Ok(()) } else { sink(first, Changes(batch.into())) }
}
