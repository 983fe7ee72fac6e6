//! Finds out whether updates that were made under another key left the followed one alone. A change
//! has no old row, so the lake is asked for it.

use futures::TryStreamExt;
use std::collections::HashMap;
use tidewater_lake::{Lake, StoredRow, Window};
use tidewater_model::changes::{Key, Op};
use tidewater_model::schema::Table;
use tidewater_model::{DbId, Moment, Result, Value, ValueRef, Version};

/// If one window updates more rows of a database's table, its consumer loads the tables again.
const MOST_ROWS: usize = 100_000;

/// Whether each update that a database made under `version` left its row with the key of `table` that it had.
pub async fn are_kept(
    lake: &Lake,
    window: Window,
    db: DbId,
    table: &Table,
    version: Version,
) -> Result<bool> {
    let at = |snapshot| lake.database(db, Some(Moment::Snapshot(snapshot)));
    let Some(to) = at(window.to).await? else { return Ok(false) };
    let from = if window.after.0 == 0 { None } else { at(window.after).await? };
    let mut columns = table.columns.clone();
    columns.retain(|it| table.primary_key.contains(&it.id));
    let key_of =
        |row: &StoredRow| Vec::from_iter(row.values(&columns).into_iter().map(ValueRef::to_value));

    let mut changes = match &from {
        Some(from) => lake.changes(from, &to, table.id),
        None => lake.all_changes(&to, table.id),
    };
    let (mut last, mut expected) = (None::<StoredRow>, HashMap::new());
    while let Some(rows) = changes.try_next().await? {
        for row in rows {
            if row.op == Op::Update && row.version == version {
                let key = key_of(&row);
                let is_kept = match last.filter(|it| it.key() == row.key()) {
                    // A key with a NULL needs a rowid.
                    _ if key.contains(&Value::Null) && matches!(row.key(), Key::Primary(_)) => {
                        false
                    }
                    Some(before) => key_of(&before) == key,
                    None => expected.insert(identity(&row), key).is_none(),
                };
                if !is_kept || expected.len() > MOST_ROWS {
                    return Ok(false);
                }
            }
            last = Some(row);
        }
    }

    let Some(from) = from.filter(|_| !expected.is_empty()) else { return Ok(expected.is_empty()) };
    let mut older = match expected.keys().map(|it| it.0).collect::<Option<Vec<_>>>() {
        Some(mut rowids) => {
            rowids.sort_unstable();
            lake.rows_at(&from, table.id, rowids.into())
        }
        None => lake.rows(&from, table.id),
    };
    while let Some(rows) = older.try_next().await? {
        if rows
            .iter()
            .any(|row| expected.remove(&identity(row)).is_some_and(|it| it != key_of(row)))
        {
            return Ok(false);
        }
    }
    Ok(expected.is_empty())
}

/// Its rowid, or else its stored key.
fn identity(row: &StoredRow) -> (Option<i64>, Vec<u8>) {
    match row.key() {
        Key::Rowid(rowid) => (Some(rowid), Vec::new()),
        Key::Primary(key) => (None, key.into()),
    }
}
