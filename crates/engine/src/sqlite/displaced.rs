//! Defines the SQL functions of [`crate::displaced`].

use super::{Handle, with_host};
use crate::displaced::Displaced;
use rusqlite::functions::{Context, FunctionFlags};
use rusqlite::types::{Assign, ToSql};
use tidewater_model::{ColumnId, TableId, Value};
use tidewater_schema::to_sqlite;

struct Given(Value);

impl ToSql for Given {
    fn to_sql(&self, target: Assign<'_>) -> rusqlite::Result<()> {
        to_sqlite(self.0.as_ref()).to_sql(target)
    }
}

pub fn register(handle: &Handle) -> rusqlite::Result<()> {
    // No schema may rest on them.
    let flags = FunctionFlags::SQLITE_UTF8 | FunctionFlags::SQLITE_DIRECTONLY;
    handle.create_scalar_function("tidewater_watch_displaced", -1, flags, |call| {
        let pairs = (0..call.len() / 2).map(|pair| column_at(call, 2 * pair));
        let watch = Displaced::watching(pairs.collect::<rusqlite::Result<Vec<_>>>()?.into_iter());
        with_host(|host| host.displaced().replace(watch));
        Ok(true)
    })?;
    handle.create_scalar_function("tidewater_displaced", 1, flags, |call| {
        let table = TableId(call.get(0)?);
        ask(|it| Some(it.count(table)? as i64))
    })?;
    handle.create_scalar_function("tidewater_displaced", 3, flags, |call| {
        let ((table, column), row) = (column_at(call, 0)?, call.get::<u32>(2)?);
        ask(|it| it.value(table, column, row as usize).map(Given))
    })
}

fn column_at(call: &Context<'_>, first: usize) -> rusqlite::Result<(TableId, ColumnId)> {
    Ok((TableId(call.get(first)?), ColumnId(call.get(first + 1)?)))
}

fn ask<T>(question: impl FnOnce(&Displaced) -> Option<T>) -> rusqlite::Result<T> {
    let unwatched = "call tidewater_watch_displaced() first, in the same request";
    let answer = with_host(|host| question(&host.displaced().borrow())).flatten();
    answer.ok_or_else(|| rusqlite::Error::UserFunctionError(unwatched.into()))
}
