//! `GET /v1/history/DB/row?table=NAME&key=[VALUE,…]&to=MOMENT&limit=200`, or with `rowid=N`
//!
//! Every retained change to one row, under the names that its table had at `to`. `key` is a JSON
//! array of the primary key's values, as a diff gives it. The reply is `{"to", "table", "columns",
//! "key_columns", "changes", "truncated"}`, with the last `limit` changes, oldest first.
//!
//! A change is `{"op", "lsn", "time", "snapshot", "writer_version", "values", "changed"}`. `values`
//! line up with `columns`, or are null for a delete. `changed` has the places in `columns` that
//! differ from the change before, if that one left a row.

use super::{At, json};
use crate::{History, Shared, items, tables};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_control::Segments;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::schema::Column;
use tidewater_model::{Code, Result};

const MOST_CHANGES: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    table: String,
    key: Option<String>,
    rowid: Option<i64>,
    to: Option<At>,
    limit: Option<usize>,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<Json<Value>> {
    let key = options.key.as_deref().and_then(|key| serde_json::from_str(key).ok());
    if key.as_ref().is_some_and(Value::is_array) == options.rowid.is_some() {
        let message = r#"name the row with either rowid=7 or a JSON array such as key=["a",7]"#;
        return Err(Code::BadRequest.error(message));
    }
    let to = history.named(&name, options.to).await?;
    history.on_thread(move |shared| changes(shared, &to, &options, key)).await.map(Json)
}

fn changes(shared: &Shared, to: &Database, options: &Options, key: Option<Value>) -> Result<Value> {
    let tables = tables::visible(shared.release(to.app, to.version)?.app.as_ref(), to);
    let Some(table) = tables.iter().find(|table| table.name.eq_ignore_ascii_case(&options.table))
    else {
        let (db, table) = (&to.name, &options.table);
        return Err(
            Code::NotFound.error(format!("{db} had no table {table} then: try another moment"))
        );
    };
    let (columns, key_columns) = (json::stored_columns(table), json::key_columns(table));
    let limit = options.limit.unwrap_or(200).clamp(1, MOST_CHANGES);

    // A primary key may have had several rowids, so its changes don't come in order.
    let (mut found, mut truncated) = (BTreeMap::new(), false);
    for row in items(shared.lake.all_changes(to, table.id)) {
        let row = row?;
        let is_it = match &key {
            Some(key) => json::key(&row, &key_columns) == *key,
            None => json::rowid(&row) == options.rowid,
        };
        if is_it {
            found.insert((row.lsn, row.sequence), row);
            truncated |= found.len() > limit && found.pop_first().is_some();
        }
    }
    let found: Vec<_> = found.into_values().collect();
    let (mut listed, mut room) = (Vec::new(), json::LISTED_BYTES);
    for (place, row) in found.iter().enumerate().rev() {
        if room == 0 {
            break;
        }
        let change = describe(row, place.checked_sub(1).map(|before| &found[before]), &columns);
        room = room.saturating_sub(change.to_string().len());
        listed.push(change);
    }
    listed.reverse();
    Ok(json!({
        "to": json::state(to),
        "table": table.name,
        "columns": json::names(&columns),
        "key_columns": json::key_names(&key_columns),
        "truncated": truncated || listed.len() < found.len(),
        "changes": listed,
    }))
}

fn describe(row: &StoredRow, before: Option<&StoredRow>, columns: &[Column]) -> Value {
    let [before, after] = [before, Some(row)]
        .map(|row| row.filter(|row| row.op != Op::Delete).map(|row| row.values(columns)));
    json!({
        "op": json::op(row.op),
        "lsn": row.lsn,
        "time": row.time.to_string(),
        "snapshot": row.snapshot,
        "writer_version": row.writer,
        "values": after.as_deref().map(json::values),
        "changed": json::changed(before.as_deref(), after.as_deref()),
    })
}
