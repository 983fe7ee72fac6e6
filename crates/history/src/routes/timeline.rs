//! `GET /v1/history/DB/timeline?from=MOMENT&to=MOMENT&buckets=100&limit=100`
//!
//! When a database was written to, upgraded and moved. Without `from` it starts at the oldest
//! record that is retained. Without `to`, a deleted database's ends just before the deletion. The
//! reply has:
//!
//! - `to`: the state at the end, and `start` and `end`: the times of the first and last records
//! - `writes`: how many there were, and `buckets`: their counts in equal spans from `start` to `end`
//! - `events`: the last 1,000 records that are not writes
//! - `records`: the last `limit` records of any kind
//!
//! Both lists go oldest first. A record is `{"kind", "epoch", "lsn", "time", "snapshot",
//! "schema_version", "writer_version", "region"?}`. Its kind is `create`, `write`, `upgrade`, `seal`
//! (it left a home), `move` (it was adopted, in `region`) or `delete`. Reading at its `time` shows
//! the database just after it.

use super::{At, json};
use crate::{History, items};
use axum::Json;
use axum::extract::{Query, State};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_control::Segments;
use tidewater_lake::{Database, LoggedRecord};
use tidewater_model::record::Event;
use tidewater_model::{Code, Moment, Result, Timestamp};

const MOST_LISTED: usize = 1000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Options {
    from: Option<At>,
    to: Option<At>,
    buckets: Option<usize>,
    limit: Option<usize>,
}

pub(super) async fn get(
    State(history): State<History>,
    Segments(name): Segments<String>,
    Query(options): Query<Options>,
) -> Result<Json<Value>> {
    let to = match history.named(&name, options.to).await {
        Err(error) if error.code == Code::NotFound && options.to.is_none() => {
            before_deletion(&history, &name).await?.ok_or(error)?
        }
        found => found?,
    };
    let from = match options.from {
        Some(At::Moment(moment)) => history.0.lake.database(to.db, Some(moment)).await?,
        Some(At::Now) => Some(to.clone()),
        None => None,
    };
    let [buckets, limit] =
        [options.buckets, options.limit].map(|n| n.unwrap_or(100).clamp(1, MOST_LISTED));
    history
        .on_thread(move |shared| {
            let (mut counts, mut events, mut records) =
                (vec![0u64; buckets], VecDeque::new(), VecDeque::new());
            let (mut start, end) = (None, to.last.time);
            for record in items(shared.lake.records(from.as_ref(), &to)) {
                let record = record?;
                let start = *start.get_or_insert(record.time);
                match record.event {
                    Event::Write => counts[bucket(record.time, start, end, buckets)] += 1,
                    _ => keep_last(&mut events, record.clone(), MOST_LISTED),
                }
                keep_last(&mut records, record, limit);
            }
            Ok(Json(json!({
                "to": json::state(&to),
                "start": start.unwrap_or(end).to_string(),
                "end": end.to_string(),
                "writes": counts.iter().sum::<u64>(),
                "buckets": counts,
                "events": events.iter().map(describe).collect::<Value>(),
                "records": records.iter().map(describe).collect::<Value>(),
            })))
        })
        .await
}

/// The last state of the name's newest database, if that has been deleted.
async fn before_deletion(history: &History, name: &str) -> Result<Option<Database>> {
    let (lake, db) = (&history.0.lake, history.0.control.router().incarnations(name).await?[0].db);
    let Some(deleted) = lake.database(db, None).await?.filter(Database::is_deleted) else {
        return Ok(None);
    };
    lake.database(db, Some(Moment::Time(deleted.last.time.minus(Duration::from_micros(1))))).await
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

fn describe(record: &LoggedRecord) -> Value {
    let (kind, region) = match &record.event {
        Event::Create { region, .. }
        | Event::Reserve { region, .. }
        | Event::Complete { region, .. } => ("create", Some(region)),
        Event::Write => ("write", None),
        Event::Upgrade | Event::LargeUpgrade { .. } => ("upgrade", None),
        Event::Seal { .. } => ("seal", None),
        Event::Adopt { region, .. } => ("move", Some(region)),
        Event::Delete => ("delete", None),
    };
    json!({
        "kind": kind,
        "epoch": record.position.epoch,
        "lsn": record.position.lsn,
        "time": record.time.to_string(),
        "snapshot": record.snapshot,
        "schema_version": record.version,
        "writer_version": record.writer,
        "region": region,
    })
}
