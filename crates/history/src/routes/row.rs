//! `GET /v1/history/DB/row?table=NAME&key=[VALUE,…]&at=MOMENT&to=MOMENT&limit=200`, or with `rowid=N`
//!
//! Every retained change to one row, up to `to`. The database, the table and the key are those that
//! had these names at `at`, which is `to` unless it is given. `key` is a JSON array of the primary
//! key's values, as a diff gives it. A row is known by its key: one whose key changes is deleted
//! under the old and inserted under the new, and one that is replaced is updated. Its history goes
//! on through renames and rebuilds of its table. Many rows may have a key with a NULL in it, so such a
//! key needs `rowid` beside it.
//!
//! The reply is `{"to", "table", "columns", "dropped", "key_columns", "changes", "truncated", "start",
//! "end", "was", "became"}`, with the last `limit` changes, oldest first, under the last names that the table and its
//! columns had. `dropped` has the places of the columns that were gone by then. `end` says why no later
//! change could be followed: the table was `dropped`, or `replaced` by one in which the row can't be
//! told. `start` is `replaced` if the row may be a copy from such an earlier table. Otherwise they are null.
//! If a release converted the key to another type, `was` or `became` has `{"table", "key", "moment"}`
//! for the rest of the row's history.
//!
//! A change is `{"op", "moment", "lsn", "time", "snapshot", "writer_version", "values", "changed",
//! "absent"}`. `values` line up with `columns`, or are null for a delete. `changed` has the places
//! that differ from the change before, if that one left a row, and `absent` those of the columns
//! that didn't exist then.

use super::lineage::{self, Generation};
use super::renumbered::Rebuilds;
use super::{At, json, recast};
use crate::{History, Shared, items, tables};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_control::Segments;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::changes::Op;
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Lsn, Result, TableId, ValueRef};
use tidewater_schema::sql::affinity::Affinity;

const MOST_CHANGES: usize = 10_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    table: String,
    key: Option<String>,
    rowid: Option<i64>,
    at: Option<At>,
    to: Option<At>,
    limit: Option<usize>,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<Json<Value>> {
    let key = options.key.as_deref().and_then(|key| serde_json::from_str(key).ok());
    let has_null =
        key.as_ref().and_then(Value::as_array).is_some_and(|it| it.contains(&Value::Null));
    if has_null && options.rowid.is_none() {
        let message = "many rows may have a key with a NULL in it: give this one's rowid as well";
        return Err(Code::BadRequest.error(message));
    }
    if !has_null && key.as_ref().is_some_and(Value::is_array) == options.rowid.is_some() {
        let message = r#"name the row with either rowid=7 or a JSON array such as key=["a",7]"#;
        return Err(Code::BadRequest.error(message));
    }
    let at = history.named(&name, options.at.or(options.to)).await?;
    let to = match options.at {
        Some(_) => history.later(&at, options.to).await?,
        None => at.clone(),
    };
    history.on_tool_thread(move |shared| answer(shared, &at, &to, &options, key)).await.map(Json)
}

fn answer(
    shared: &Shared,
    at: &Database,
    to: &Database,
    options: &Options,
    key: Option<Value>,
) -> Result<Value> {
    let tables = tables::visible(shared.live_release(at.app, at.version)?.app.as_ref(), at);
    let Some(table) = tables.iter().find(|table| table.name.eq_ignore_ascii_case(&options.table))
    else {
        let (db, table) = (&at.name, &options.table);
        return Err(
            Code::NotFound.error(format!("{db} had no table {table} then: try another moment"))
        );
    };
    let generations = lineage::of(shared, at, to, table)?;
    let limit = options.limit.unwrap_or(200).clamp(1, MOST_CHANGES);
    let follow = |key| {
        let search = Search { shared, to, key, rowid: options.rowid, limit };
        let renumbered = search.follow_renumbered(&generations[0], at)?;
        renumbered.map_or_else(|| search.follow(&generations, table.id), Ok)
    };
    let converted = key.as_ref().and_then(|key| as_stored(key, table));
    let mut followed = follow(key)?;
    if followed.changes.is_empty() && converted.is_some() {
        followed = follow(converted)?;
    }
    let Followed { last, changes, truncated, is_lost, may_be_copy } = followed;

    // Of the dropped columns, only those that this row had are worth a place.
    let absent: Vec<_> = changes.iter().map(Change::absent).collect();
    let is_shown = |place: &usize| {
        last.still_has(*place) || absent.iter().any(|absent| !absent.contains(place))
    };
    let shown: Vec<_> = (0..last.columns.len()).filter(is_shown).collect();
    let (mut listed, mut room) = (Vec::new(), json::LISTED_BYTES);
    for (place, change) in changes.iter().enumerate().rev() {
        if room == 0 {
            break;
        }
        let before = place.checked_sub(1).map(|before| &changes[before]);
        let change = describe(to, change, before, &shown);
        room = room.saturating_sub(change.to_string().len());
        listed.push(change);
    }
    listed.reverse();
    let other_side = |change: Option<&Change>, op| match change.filter(|it| it.row.op == op) {
        Some(Change { row, of }) => recast::other_side(shared, to, (row, of)),
        None => Ok(None),
    };
    let is_replaced = is_lost || last.id != generations[0].id || last.rekeyed_in.is_some();
    Ok(json!({
        "to": json::state(to),
        "table": last.table().name,
        "columns": shown.iter().map(|place| &*last.columns[*place].name).collect::<Value>(),
        "dropped": among(&shown, |place| !last.still_has(place)),
        "key_columns": json::key_names(&last.key),
        "truncated": truncated || listed.len() < changes.len(),
        "changes": listed,
        "was": other_side(changes.first(), Op::Insert)?,
        "became": other_side(changes.last(), Op::Delete)?,
        "start": may_be_copy.then_some("replaced"),
        "end": is_replaced.then_some("replaced").or(last.is_dropped.then_some("dropped")),
    }))
}

/// A key with its numbers as the table would store them, if that differs.
fn as_stored(key: &Value, table: &Table) -> Option<Value> {
    let convert =
        |(value, column): (&Value, Column)| match Affinity::of(&column.declared_type, false) {
            Affinity::Real if value.is_number() => json!(value.as_f64()),
            // Only an integer is sure to be spelled as it was typed.
            Affinity::Text if value.is_i64() => json!(value.to_string()),
            _ => value.clone(),
        };
    let (values, columns) = (key.as_array()?, json::key_columns(table));
    let converted =
        (values.len() == columns.len()).then(|| values.iter().zip(columns).map(convert))?;
    Some(converted.collect()).filter(|it| it != key)
}

struct Change<'a> {
    row: StoredRow,
    of: &'a Generation,
}

impl Change<'_> {
    fn values(&self) -> Option<Vec<ValueRef<'_>>> {
        (self.row.op != Op::Delete).then(|| self.row.values(&self.of.columns))
    }

    fn absent(&self) -> Vec<usize> {
        match self.row.op {
            Op::Delete => (0..self.of.columns.len()).collect(),
            _ => self.of.absent_from(&self.row),
        }
    }

    /// The places where it differs from the change before. Losing a column changes no value.
    fn changed(&self, before: Option<&Self>) -> Vec<usize> {
        let (before, absent) = (before.and_then(Change::values), self.absent());
        let mut places = json::changed(before.as_deref(), self.values().as_deref());
        places.retain(|place| !absent.contains(place));
        places
    }
}

struct Search<'a> {
    shared: &'a Shared,
    to: &'a Database,
    key: Option<Value>,
    rowid: Option<i64>,
    limit: usize,
}

struct Followed<'a> {
    /// The newest generation in which the row can be told.
    last: &'a Generation,
    changes: Vec<Change<'a>>,
    truncated: bool,
    /// Whether a release made it a row that can't be told.
    is_lost: bool,
    /// Whether it may have come from an earlier generation, in which it can't be told.
    may_be_copy: bool,
}

impl Search<'_> {
    /// For a row of an app's table that is known only by a rowid, if releases have changed those.
    fn follow_renumbered<'a>(
        &self,
        of: &'a Generation,
        at: &Database,
    ) -> Result<Option<Followed<'a>>> {
        let rowid =
            self.rowid.or_else(|| self.key.as_ref().filter(|_| of.key.is_empty())?[0].as_i64());
        let Some(rowid) = rowid.filter(|_| of.rekeyed_in.is_none()) else { return Ok(None) };
        let Some(rebuilds) = Rebuilds::of(self.shared, self.to, of.id)? else { return Ok(None) };
        let trail = rebuilds.follow(rowid, at.position().lsn, 2 * self.limit + 2)?;
        let key = self.key.as_ref().filter(|_| !of.key.is_empty());
        let rows = trail
            .rows
            .into_iter()
            .filter(|row| key.is_none_or(|it| json::key(row, &of.key) == *it));
        Ok(Some(Followed { is_lost: trail.is_lost, ..self.last_of(of, rows, false) }))
    }

    /// Goes from the newest generation to the oldest. Wherever the row is lost on the way back to
    /// the one that was `asked` about, what came later was another row's, and it starts again.
    fn follow<'a>(&self, generations: &'a [Generation], asked: TableId) -> Result<Followed<'a>> {
        let mut followed = self.in_generation(&generations[0], None)?;
        for pair in generations.windows(2) {
            let (later, older) = (&pair[0], &pair[1]);
            let is_before_asked = older.id < asked;
            if is_before_asked && followed.truncated {
                break;
            }
            // The changes that are listed may not reach back to where the two meet.
            let rebuilt = later.rebuilt.as_ref().expect("it has a generation before it");
            let mut beginning = None;
            if followed.truncated {
                let search = Search { key: self.key.clone(), limit: MOST_CHANGES, ..*self };
                beginning = Some(search.in_generation(later, Some(rebuilt.lsn))?);
            }
            let joining = beginning.as_mut().unwrap_or(&mut followed);
            let first = joining.changes.first().filter(|_| !joining.truncated);
            let until = first.map_or(rebuilt.lsn, |first| first.row.lsn);
            let mut earlier = self.in_generation(older, Some(until))?;
            let was_copied = first.is_some_and(|first| first.row.lsn <= rebuilt.lsn);
            let keeps_key = later.key.iter().map(|it| &it.id).eq(&later.table().primary_key);
            let is_by_rowid = later.key.is_empty() || (self.key.is_some() && self.rowid.is_some());
            let can_be_told = if is_by_rowid { was_copied } else { keeps_key };
            // The key of a row that wasn't there to be copied went to another.
            let is_taken = (is_by_rowid || later.put_aside.is_some())
                && was_copied
                && earlier.changes.last().is_none_or(|it| it.row.op == Op::Delete);
            let is_joined = (can_be_told || is_before_asked)
                && !is_taken
                && !joining.truncated
                && join(&mut earlier.changes, &mut joining.changes, rebuilt);
            if is_joined && !followed.truncated {
                let all = earlier.changes.len() + followed.changes.len();
                let excess = all.saturating_sub(self.limit);
                followed.changes =
                    earlier.changes.into_iter().chain(followed.changes).skip(excess).collect();
                followed.truncated = earlier.truncated || excess > 0;
            } else if is_before_asked {
                followed.may_be_copy = is_by_rowid || !is_taken;
                break;
            } else if !is_joined {
                let own = self.in_generation(older, None)?;
                if is_by_rowid || !is_taken || !own.changes.is_empty() {
                    followed = own;
                }
            }
        }
        if let Some(Change { row, of }) = followed.changes.first().filter(|_| !followed.truncated) {
            followed.may_be_copy |=
                of.rebuilt.is_none() && of.took_name_in.is_some_and(|lsn| row.lsn <= lsn);
        }
        Ok(followed)
    }

    /// The row's last changes up to `until`.
    fn in_generation<'a>(&self, of: &'a Generation, until: Option<Lsn>) -> Result<Followed<'a>> {
        // A primary key may have had several rowids, so its changes don't come in order.
        let (mut found, mut truncated) = (BTreeMap::new(), false);
        // The rowid of the change before, and whether that left the row there.
        let mut before = None;
        let key = self.key.as_ref().filter(|_| of.is_keyed_by_rowid());
        let (lake, to) = (&self.shared.lake, self.to);
        let (changes, _turn) = match self.rowid.or_else(|| key?[0].as_i64()) {
            Some(rowid) => (lake.changes_at(to, of.id, rowid), None),
            None => (lake.all_changes(to, of.id), self.shared.turn_to_scan(&[(to, of.id)])?),
        };
        for row in items(changes) {
            let mut row = row?;
            let rowid = json::rowid(&row);
            let is_it = self.key.as_ref().is_none_or(|key| json::key(&row, &of.key) == *key)
                && (self.rowid.is_none() || rowid == self.rowid);
            let was_it = before.filter(|(before, _)| Some(*before) == rowid).map(|(_, was)| was);
            before = rowid.map(|rowid| (rowid, is_it && row.op != Op::Delete));
            // Version 0.2.0 logged a change of key as an update of the rowid.
            match (was_it, is_it) {
                (Some(true), false) => row.op = Op::Delete,
                (Some(false), true) if row.op == Op::Update => row.op = Op::Insert,
                (_, true) => {}
                (_, false) => continue,
            }
            if until.is_none_or(|until| row.lsn <= until)
                && of.rekeyed_in.is_none_or(|version| row.version < version)
            {
                found.insert((row.lsn, row.sequence), row);
                // Two may yet be paired into one.
                truncated |= found.len() > 2 * self.limit + 2 && found.pop_first().is_some();
            }
        }
        Ok(self.last_of(of, found.into_values(), truncated))
    }

    fn last_of<'a>(
        &self,
        of: &'a Generation,
        rows: impl Iterator<Item = StoredRow>,
        truncated: bool,
    ) -> Followed<'a> {
        let rows = paired(rows);
        let excess = rows.len().saturating_sub(self.limit);
        let changes = rows.into_iter().skip(excess).map(|row| Change { row, of }).collect();
        let truncated = truncated || excess > 0;
        Followed { last: of, changes, truncated, is_lost: false, may_be_copy: false }
    }
}

/// Makes one update of a delete and an insert that a record made of one key, in either order.
fn paired(rows: impl Iterator<Item = StoredRow>) -> Vec<StoredRow> {
    let mut paired: Vec<StoredRow> = Vec::new();
    for mut row in rows {
        let last = paired.last().map(|it| (it.op, it.lsn == row.lsn, it.key() == row.key()));
        match (last, row.op) {
            (Some((Op::Delete, true, _)), Op::Insert) => {
                paired.pop();
                row.op = Op::Update;
            }
            (Some((Op::Insert | Op::Update, ..)), Op::Insert) => row.op = Op::Update,
            (Some((Op::Insert | Op::Update, true, false)), Op::Delete) => continue,
            _ => {}
        }
        paired.push(row);
    }
    paired
}

/// Makes a rebuild read as what it did to the row: nothing, an update or a delete. Returns false if
/// the earlier changes may be another row's, as a copy can give out rowids afresh, and a table
/// that was put aside need not have been copied.
fn join<'a>(earlier: &mut Vec<Change<'a>>, later: &mut Vec<Change>, rebuilt: &StoredRow) -> bool {
    let Some(last) = earlier.last().filter(|last| last.row.op != Op::Delete) else { return true };
    let Some(copy) = later.first_mut().filter(|first| first.row.lsn <= rebuilt.lsn) else {
        let (mut row, of) = (rebuilt.clone(), last.of);
        row.op = Op::Delete;
        earlier.push(Change { row, of });
        return true;
    };
    let (changed, absent) = (copy.changed(Some(last)), copy.absent());
    let (old_key, new_key) = (last.row.values(&last.of.key), copy.row.values(&copy.of.key));
    let differs = changed.iter().any(|place| last.of.ever_had(*place));
    let is_by_rowid = new_key.is_empty() || new_key.contains(&ValueRef::Null);
    let is_kept = |place: usize| {
        let is_value = !copy.of.key.contains(&copy.of.columns[place]);
        is_value && last.of.ever_had(place) && !absent.contains(&place)
    };
    let is_alike = !differs && (0..copy.of.columns.len()).any(is_kept);
    let is_known_copy =
        copy.of.put_aside.as_ref().is_none_or(|it| it.copied_in == Some(copy.row.lsn));
    let is_unchanged = changed.is_empty() && absent == last.absent();
    if old_key != new_key || !(is_alike || is_unchanged || is_known_copy && !is_by_rowid) {
        return false;
    }
    match changed.is_empty() {
        true => drop(later.remove(0)),
        false => copy.row.op = Op::Update,
    }
    true
}

/// The places in `shown` of those that are `picked`.
fn among(shown: &[usize], picked: impl Fn(usize) -> bool) -> Vec<usize> {
    (0..shown.len()).filter(|n| picked(shown[*n])).collect()
}

fn describe(to: &Database, change: &Change, before: Option<&Change>, shown: &[usize]) -> Value {
    let (row, changed, absent) = (&change.row, change.changed(before), change.absent());
    let values = |all: Vec<_>| shown.iter().map(|it| json::value(all[*it])).collect::<Value>();
    json!({
        "op": json::op(row.op),
        "moment": json::moment(to, row.lsn),
        "lsn": row.lsn,
        "time": row.time.to_string(),
        "snapshot": row.snapshot,
        "writer_version": row.writer,
        "values": change.values().map(values),
        "changed": among(shown, |place| changed.contains(&place)),
        "absent": among(shown, |place| absent.contains(&place)),
    })
}
