//! `GET /v1/history/DB/diff?from=MOMENT&to=MOMENT&table=NAME&limit=200`
//!
//! What differs between two moments, cell by cell. The reply is `{"from", "to", "schema", "tables"}`.
//!
//! `schema` lists what became of tables, columns and other objects, each as a sentence. `tables`
//! has each table whose rows differ, as `{"table", "columns", "dropped", "key_columns", "inserted",
//! "updated", "deleted", "rows", "truncated", "has_history"}`. The counts are whole, but `rows` has at
//! most `limit`. `columns` ends with the dropped columns that those rows need, and `dropped` has
//! their places. `has_history` says whether [one row](super::row) of it can be followed.
//!
//! A row is `{"op", "key", "rowid", "before", "after", "changed", "absent"}`: `before` and `after`
//! line up with `columns` or are null, `changed` has the places where an update differs, and `absent`
//! those of the columns that the row doesn't have.

use super::comparison::{Lineup, Pair, describe_objects, describe_tables, pair_up};
use super::former_names::FormerNames;
use super::holdings::Holdings;
use super::pairing::Side;
use super::steps::fetch_written;
use super::{At, json};
use crate::{History, Shared, failed, wait};
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Value;
use std::collections::BTreeSet;
use tidewater_control::Segments;
use tidewater_lake::Database;
use tidewater_model::changes::Op;
use tidewater_model::memory::{MEMORY, claimed};
use tidewater_model::{Code, Result, ValueRef};
use tidewater_transfer::is_same;

pub(super) const MOST_ROWS: usize = 100_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    from: At,
    to: Option<At>,
    table: Option<String>,
    limit: Option<usize>,
}

#[derive(Serialize)]
struct Reply {
    from: Value,
    to: Value,
    schema: Vec<String>,
    tables: Vec<TableDiff>,
}

#[derive(Serialize)]
struct TableDiff {
    table: String,
    columns: Vec<String>,
    dropped: Vec<usize>,
    key_columns: Vec<String>,
    inserted: u64,
    updated: u64,
    deleted: u64,
    truncated: bool,
    has_history: bool,
    rows: Listing,
}

/// Rows stay encoded until the reply is written, since as JSON values they take ten times the memory.
struct Listing {
    lineup: Lineup,
    rows: Vec<(Op, [Option<Vec<u8>>; 2])>,
    /// The places of the columns that the reply has.
    shown: BTreeSet<usize>,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<impl IntoResponse> {
    let (from, to) = tokio::try_join!(
        history.named(&name, Some(options.from)),
        history.named(&name, options.to)
    )?;
    let compare = move |shared: &Shared| -> Result<Bytes> {
        let mut body = serde_json::to_vec(&all(shared, [from, to], &options)?).map_err(failed)?;
        body.shrink_to_fit();
        let mut claim = MEMORY.claim(&name);
        claim.resize(body.len().saturating_sub(json::UNCOUNTED_BYTES))?;
        Ok(claimed(body.into(), claim))
    };
    Ok(([(CONTENT_TYPE, "application/json")], history.on_tool_thread(compare).await?))
}

fn all(shared: &Shared, [from, to]: [Database; 2], options: &Options) -> Result<Reply> {
    let (from, to) = (Holdings::at(shared, from)?, Holdings::at(shared, to)?);
    let later = std::cmp::max_by_key(&from.state, &to.state, |it| it.position());
    let is_reshaped = from.state.db == to.state.db && from.state.own_schema != to.state.own_schema;
    let former =
        if is_reshaped { FormerNames::up_to(shared, later)? } else { FormerNames::default() };
    let every_pair = pair_up(&from, &to, &former);
    let is_wanted = |pair: &Pair<'_>| {
        options.table.as_ref().is_none_or(|name| {
            let held = pair.old.iter().chain(&pair.new);
            let names = held.flat_map(|held| [held.name(), held.table.name.clone()]);
            names.chain([pair.name()]).any(|it| it.eq_ignore_ascii_case(name))
                || pair.stand_in.is_some_and(|it| it.eq_ignore_ascii_case(name))
        })
    };
    let pairs = Vec::from_iter(every_pair.iter().filter(|pair| is_wanted(pair)));
    let mut objects = describe_objects(&from.objects, &to.objects);
    if let Some(name) = &options.table {
        if pairs.is_empty() {
            return Err(Code::NotFound.error(format!("there is no table {name} at either moment")));
        }
        objects.clear();
    }
    let limit = options.limit.unwrap_or(200).min(MOST_ROWS);
    let (mut tables, mut room) = (Vec::new(), json::LISTED_BYTES);
    let same = pairs.iter().filter(|pair| pair.same).flat_map(|pair| pair.held().sources());
    let written = wait(fetch_written(shared, [&from.state, &to.state], &Vec::from_iter(same)));
    for pair in pairs {
        if !pair.same || pair.held().sources().iter().any(|id| written.contains(id)) {
            tables.extend(table(shared, pair, limit, &mut room)?);
        }
    }
    let schema = [describe_tables(&every_pair, is_wanted), objects].concat();
    Ok(Reply { from: json::state(&from.state), to: json::state(&to.state), schema, tables })
}

fn table(
    shared: &Shared,
    pair: &Pair<'_>,
    limit: usize,
    room: &mut usize,
) -> Result<Option<TableDiff>> {
    let lineup = pair.line_up();
    let (mut counts, mut rows) = ([0u64; 3], Vec::new());
    let mut shown = BTreeSet::from_iter(0..lineup.current);
    pair.compare(shared, &lineup, |op, sides| {
        counts[op as usize] += 1;
        if rows.len() < limit && *room > 0 {
            shown.extend(
                (lineup.current..lineup.was_seen.len()).filter(|at| has(&lineup, &sides, *at)),
            );
            *room = room.saturating_sub(describe(&lineup, &shown, op, &sides).to_string().len());
            rows.push((op, sides.map(|side| side.as_ref().map(Side::encode))));
        }
    })?;
    let ([inserted, updated, deleted], total) = (counts, counts.iter().sum::<u64>());
    let key = json::key_columns(&pair.held().table);
    Ok((total > 0).then(|| TableDiff {
        table: pair.name(),
        columns: shown.iter().map(|at| lineup.columns[1][*at].name.clone()).collect(),
        dropped: (lineup.current..shown.len()).collect(),
        key_columns: json::key_names(&key).into_iter().map(String::from).collect(),
        inserted,
        updated,
        deleted,
        truncated: total > rows.len() as u64,
        has_history: pair.has_history(),
        rows: Listing { lineup, rows, shown },
    }))
}

/// Whether a row has a column. One that only older clients see counts if it holds something, or changed.
fn has(lineup: &Lineup, sides: &[Option<Side<'_>>; 2], at: usize) -> bool {
    let [old, new] = sides.each_ref().map(|side| side.as_ref().map(|side| side.values[at]));
    match (old, new) {
        (Some(old), None) => lineup.was_seen[at].is_some_and(|seen| seen || old != ValueRef::Null),
        _ if at < lineup.current => true,
        (Some(old), Some(new)) => at < lineup.compared && !is_same(old, new),
        (None, new) => new != Some(ValueRef::Null),
    }
}

fn describe(
    lineup: &Lineup,
    shown: &BTreeSet<usize>,
    op: Op,
    sides: &[Option<Side<'_>>; 2],
) -> Value {
    let row = sides.iter().flatten().next_back().expect("a row at one moment");
    let is_there = Vec::from_iter(shown.iter().map(|at| has(lineup, sides, *at)));
    let [before, after] = sides.each_ref().map(|side| {
        let (side, places) = (side.as_ref()?, shown.iter().zip(&is_there));
        let value = |(at, is_there): (&usize, &bool)| match is_there {
            true => side.values[*at],
            false => ValueRef::Null,
        };
        Some(Vec::from_iter(places.map(value)))
    });
    let key = Vec::from_iter(lineup.key.iter().map(|at| row.values[*at]));
    let mut change = json::difference(op, &key, row.rowid, before.as_deref(), after.as_deref());
    change["absent"] = (0..shown.len()).filter(|place| !is_there[*place]).collect();
    change
}

impl Serialize for Listing {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.rows.iter().map(|(op, sides)| {
            let sides = sides.each_ref().map(|side| Side::decode(side.as_ref()?));
            describe(&self.lineup, &self.shown, *op, &sides)
        }))
    }
}
