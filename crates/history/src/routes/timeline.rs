//! `GET /v1/history/DB/timeline?from=MOMENT&to=MOMENT&at=MOMENT&buckets=100&limit=100&effects=true`
//!
//! When a database was written to, upgraded and moved. It is the one that had the name at `at`, or
//! else at `to`. Without `from` it starts at the oldest record that is retained, or with `last=N`
//! reads at most the last N. A deleted database's ends just before the deletion.
//! The reply has:
//!
//! - `to`: the state at the end, and if none was asked for, `deleted`: when it was, if it was
//! - `first`: the moment of the first record, and `start` and `end`: the first and last ones' times
//! - `writes`: how many there were, and `buckets`: their counts in equal spans from `start` to `end`
//! - `events`: the last 1,000 records that are not writes
//! - `records`: the last `limit` records of any kind
//!
//! Both lists go oldest first. A record is `{"kind", "moment", "epoch", "lsn", "time", "snapshot",
//! "schema_version", "writer_version", "region"?}`. Its kind is `create`, `write`, `upgrade`, `seal`
//! (it left a home), `move` (it was adopted, in `region`) or `delete`. Reading at its `moment` shows
//! the database just after it.
//!
//! With `effects`, each of `records` also says what it did. `schema` has sentences as in a diff, and
//! `tables` has `{"table", "inserted", "updated", "deleted", "key_columns", "keys"}` for each table
//! whose rows it changed, with the keys of up to three of them.

use super::{At, before_deletion, effects, json};
use crate::{History, Shared, items};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::VecDeque;
use tidewater_control::Segments;
use tidewater_lake::{Database, LoggedRecord};
use tidewater_model::record::Event;
use tidewater_model::{Code, Lsn, Moment, Result, Timestamp};

const MOST_LISTED: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    from: Option<At>,
    to: Option<At>,
    at: Option<At>,
    last: Option<u64>,
    buckets: Option<usize>,
    limit: Option<usize>,
    #[serde(default)]
    effects: bool,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<Json<Value>> {
    let to = match (history.named(&name, options.at.or(options.to)).await, options.at) {
        (Ok(at), Some(_)) => history.later(&at, options.to).await?,
        (Err(error), None) if error.code == Code::NotFound && options.to.is_none() => {
            last_of_deleted(&history, &name).await?.ok_or(error)?
        }
        (found, _) => found?,
    };
    // Only a timeline that goes as far as it can says what ended it.
    let deleted = match options.to {
        None => history.0.lake.database(to.db, None).await?.filter(Database::is_deleted),
        Some(_) => None,
    };
    let from = match options.from {
        Some(At::Moment(moment)) => history.0.lake.database(to.db, Some(moment)).await?,
        Some(At::Now) => Some(to.clone()),
        None => before_last(&history, &to, options.last).await?,
    };
    let [buckets, limit] =
        [options.buckets, options.limit].map(|n| n.unwrap_or(100).clamp(1, MOST_LISTED));
    let is_tool = options.effects;
    let answer = move |shared: &Shared| {
        let (mut counts, mut events, mut records) =
            (vec![0u64; buckets], VecDeque::new(), VecDeque::new());
        let (mut first, end) = (None, to.last.time);
        let is_empty = from.as_ref().is_some_and(|from| from.position() >= to.position());
        let logged = (!is_empty).then(|| items(shared.lake.records(from.as_ref(), &to)));
        let (mut version, mut checks) = (from.as_ref().map(|it| it.last.version), Vec::new());
        for record in logged.into_iter().flatten() {
            let record = record?;
            if version.replace(record.version) == Some(record.version)
                && record.event == Event::Upgrade
            {
                checks.push(record.position.lsn);
            }
            let start = first.get_or_insert_with(|| record.clone()).time;
            match record.event {
                Event::Write => counts[bucket(record.time, start, end, buckets)] += 1,
                _ => keep_last(&mut events, record.clone(), MOST_LISTED),
            }
            keep_last(&mut records, record, limit + 1);
        }
        let before = match records.len() > limit {
            true => records.pop_front(),
            false => from.map(|from| from.last),
        };
        let (records, first) = (Vec::from(records), first.as_ref().unwrap_or(&to.last));
        let describe = |it: &LoggedRecord| describe(&to, it, checks.contains(&it.position.lsn));
        let mut listed: Vec<_> = records.iter().map(describe).collect();
        if options.effects {
            let effects = effects::of(shared, &to, before.as_ref(), &records)?;
            for (record, effect) in listed.iter_mut().zip(effects) {
                record["schema"] = effect.schema.into();
                record["tables"] = effect.tables.into();
            }
        }
        Ok(Json(json!({
            "to": json::state(&to),
            "deleted": deleted.map(|deleted| deleted.last.time.to_string()),
            "first": json::moment(&to, first.position.lsn),
            "start": first.time.to_string(),
            "end": end.to_string(),
            "writes": counts.iter().sum::<u64>(),
            "buckets": counts,
            "events": events.iter().map(describe).collect::<Value>(),
            "records": listed,
        })))
    };
    if is_tool { history.on_tool_thread(answer).await } else { history.on_thread(answer).await }
}

/// The state before the last records, unless there are no more than those to read.
async fn before_last(
    history: &History,
    to: &Database,
    last: Option<u64>,
) -> Result<Option<Database>> {
    let before = last.and_then(|last| to.position().lsn.0.checked_sub(last));
    let Some(lsn) = before.filter(|lsn| *lsn > 0).map(Lsn) else { return Ok(None) };
    match history.0.lake.database(to.db, Some(Moment::Record { lsn, db: None })).await {
        Err(error) if matches!(error.code, Code::PastRetention | Code::NotFound) => Ok(None),
        found => found,
    }
}

/// The last state of the name's newest database, if that has been deleted.
async fn last_of_deleted(history: &History, name: &str) -> Result<Option<Database>> {
    let (lake, known) = (&history.0.lake, history.candidates(name, None).await?);
    let Some(&db) = known.first() else { return Ok(None) };
    let Some(deleted) = lake.database(db, None).await?.filter(Database::is_deleted) else {
        return Ok(None);
    };
    before_deletion(lake, &deleted).await.map(Some)
}

fn bucket(time: Timestamp, start: Timestamp, end: Timestamp, buckets: usize) -> usize {
    (time.since(start).as_micros() * buckets as u128 / (end.since(start).as_micros() + 1)) as usize
}

fn keep_last(list: &mut VecDeque<LoggedRecord>, record: LoggedRecord, most: usize) {
    list.push_back(record);
    if list.len() > most {
        list.pop_front();
    }
}

/// A home's check for damage by earlier versions of Tidewater is logged as an upgrade that keeps
/// the version.
fn describe(of: &Database, record: &LoggedRecord, is_check: bool) -> Value {
    let (kind, region) = match &record.event {
        _ if is_check => ("check", None),
        Event::Create { region, .. }
        | Event::Reserve { region, .. }
        | Event::Complete { region, .. } => ("create", Some(region)),
        Event::Write | Event::LargeWrite { .. } => ("write", None),
        Event::Upgrade | Event::LargeUpgrade { .. } | Event::Part { .. } => ("upgrade", None),
        Event::Seal { .. } => ("seal", None),
        Event::Adopt { region, .. } => ("move", Some(region)),
        Event::Reseed(reseed) => ("reseed", Some(&reseed.region)),
        Event::Skip(_) => ("skip", None),
        Event::Delete => ("delete", None),
    };
    json!({
        "kind": kind,
        "moment": json::moment(of, record.position.lsn),
        "epoch": record.position.epoch,
        "lsn": record.position.lsn,
        "time": record.time.to_string(),
        "snapshot": record.snapshot,
        "schema_version": record.version,
        "writer_version": record.writer,
        "cause": record.cause.map(|it| it.name()),
        "region": region,
    })
}
