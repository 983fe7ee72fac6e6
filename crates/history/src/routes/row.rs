//! `GET /v1/history/DB/row?table=NAME&key=[VALUE,…]&to=MOMENT&limit=200`, or with `rowid=N`
//!
//! Every retained change to one row, under the names that its table had at `to`. `key` is a JSON
//! array of the primary key's values, as a diff gives it. The reply is `{"to", "table", "columns",
//! "key_columns", "changes", "truncated"}`, with the last `limit` changes, oldest first.
//!
//! A change is `{"op", "lsn", "time", "snapshot", "writer_version", "values", "changed"}`. `values`
//! line up with `columns`, or are null for a delete. `changed` has the places in `columns` that
//! differ from the change before, if that one left a row. A row's history goes on through a rebuild of
//! its table.

use super::rebuilds::Rebuild;
use super::{At, json};
use crate::{History, Shared, items, tables, wait};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::rc::Rc;
use tidewater_control::Segments;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::schema::Column;
use tidewater_model::{Code, ColumnId, Lsn, Result, TableId, ValueRef};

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

    let search = Search { shared, to, key, rowid: options.rowid, limit };
    let mut lineage = Lineage { columns: columns.clone(), key_columns: key_columns.clone() };
    let (mut found, mut truncated) = search.in_table(table.id, &lineage, None)?;
    let (mut id, mut schemas) = (table.id, Vec::new());
    if !id.belongs_to_app() {
        schemas = wait(shared.lake.own_schemas(to))?;
    }
    while !truncated && let Some(rebuild) = Rebuild::of(&schemas, id) {
        id = rebuild.old.id;
        lineage.columns = rebuild.as_before(&lineage.columns);
        lineage.key_columns = rebuild.as_before(&lineage.key_columns);
        let until = found.first().map_or(rebuild.record.row.lsn, |first| first.row.lsn);
        let (mut earlier, more) = search.in_table(id, &lineage, Some(until))?;
        if !join(&mut earlier, &mut found, &rebuild.record.row) {
            break;
        }
        let excess = (earlier.len() + found.len()).saturating_sub(limit);
        found = earlier.into_iter().chain(found).skip(excess).collect();
        truncated = more || excess > 0;
    }
    let (mut listed, mut room) = (Vec::new(), json::LISTED_BYTES);
    for (place, change) in found.iter().enumerate().rev() {
        if room == 0 {
            break;
        }
        let change = describe(change, place.checked_sub(1).map(|before| &found[before]));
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

/// What stands for the columns of the table at `to`, in that table or one that it was rebuilt from.
#[derive(Clone)]
struct Lineage {
    columns: Vec<Column>,
    key_columns: Vec<Column>,
}

struct Change {
    row: StoredRow,
    lineage: Rc<Lineage>,
}

impl Change {
    fn values(&self) -> Option<Vec<ValueRef<'_>>> {
        (self.row.op != Op::Delete).then(|| self.row.values(&self.lineage.columns))
    }
}

struct Search<'a> {
    shared: &'a Shared,
    to: &'a Database,
    key: Option<Value>,
    rowid: Option<i64>,
    limit: usize,
}

impl Search<'_> {
    /// The row's last changes up to `until`, and whether there were more.
    fn in_table(
        &self,
        table: TableId,
        lineage: &Lineage,
        until: Option<Lsn>,
    ) -> Result<(Vec<Change>, bool)> {
        // A primary key may have had several rowids, so its changes don't come in order.
        let (mut found, mut truncated) = (BTreeMap::new(), false);
        for row in items(self.shared.lake.all_changes(self.to, table)) {
            let row = row?;
            let is_it = match &self.key {
                Some(key) => json::key(&row, &lineage.key_columns) == *key,
                None => json::rowid(&row) == self.rowid,
            };
            if is_it && until.is_none_or(|until| row.lsn <= until) {
                found.insert((row.lsn, row.sequence), row);
                truncated |= found.len() > self.limit && found.pop_first().is_some();
            }
        }
        let lineage = Rc::new(lineage.clone());
        let changes = found.into_values().map(|row| Change { row, lineage: lineage.clone() });
        Ok((changes.collect(), truncated))
    }
}

/// Makes a rebuild read as what it did to the row: nothing, an update or a delete. Returns false if
/// the earlier changes may be another row's, as a copy can give out rowids afresh.
fn join(earlier: &mut Vec<Change>, later: &mut Vec<Change>, rebuilt: &StoredRow) -> bool {
    let Some((last, before)) = earlier.last().and_then(|last| Some((last, last.values()?))) else {
        return true;
    };
    let Some(copy) = later.first_mut().filter(|first| first.row.lsn <= rebuilt.lsn) else {
        let (mut row, lineage) = (rebuilt.clone(), last.lineage.clone());
        row.op = Op::Delete;
        earlier.push(Change { row, lineage });
        return true;
    };
    let changed = json::changed(Some(&before), copy.values().as_deref());
    let [old_key, new_key] = [last, &*copy].map(|it| it.row.values(&it.lineage.key_columns));
    let is_new_column = |place: &usize| last.lineage.columns[*place].id == ColumnId(0);
    if old_key != new_key || (new_key.is_empty() && !changed.iter().all(is_new_column)) {
        return false;
    }
    match changed.is_empty() {
        true => drop(later.remove(0)),
        false => copy.row.op = Op::Update,
    }
    true
}

fn describe(change: &Change, before: Option<&Change>) -> Value {
    let (row, before, after) = (&change.row, before.and_then(Change::values), change.values());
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
