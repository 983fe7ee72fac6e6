//! Keeps a statement of DuckDB at one snapshot, although its client's [series](super::series) moves on.
//!
//! DuckDB reads each table as of the time when its transaction began. So a table's snapshots are dated by
//! when that client was shown each. An earlier one is published only if its manifest list is asked for.

use super::publish::{Folder, Published};
use crate::sql::AppAt;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::ops::Range;
use tidewater_lake::Lake;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Result, SnapshotId, TableId, Timestamp, Version};

/// A transaction that began before so many moves gets an error.
const MOST_SHOWN: usize = 16;
/// The manifest list of the snapshots that stand for all other times. Without those, DuckDB takes the
/// table to have been empty then. It is never written, and readers show its name in their error.
const PAST_FILE: &str = "earlier-moments-are-only-in-tidewater-sql.avro";

/// A snapshot that a client's series has left.
#[derive(Clone, Serialize, Deserialize)]
pub struct Shown {
    snapshot: SnapshotId,
    version: Version,
    /// When the transactions began that read it.
    times: Range<Timestamp>,
}

/// Adds the snapshot of `app`, for the transactions that began before `end`.
pub fn add(all: &mut Vec<Shown>, app: &AppAt, end: Timestamp) {
    let times = start_of(all, app)..end;
    if !times.is_empty() {
        all.push(Shown {
            snapshot: app.view.cut.snapshot,
            version: app.app.version.version,
            times,
        });
    }
    all.drain(..all.len().saturating_sub(MOST_SHOWN));
}

fn start_of(earlier: &[Shown], app: &AppAt) -> Timestamp {
    earlier.last().map_or(app.view.time, |it| it.times.end.max(app.view.time))
}

/// The manifest list of an earlier snapshot, as [`metadata`] names it.
pub struct EarlierList {
    pub snapshot: SnapshotId,
    pub table: TableId,
    /// That of the schema by which the client will read it. A node of 0.5.0 names none.
    schema: Option<u64>,
}

impl EarlierList {
    pub fn named_by(publication: &str, file: &str) -> Option<Self> {
        let mut numbers = file.strip_suffix(".avro")?.splitn(2, '-');
        Some(Self {
            snapshot: SnapshotId(publication.parse().ok()?),
            table: TableId(numbers.next()?.parse().ok()?),
            schema: numbers.next().map(str::parse).transpose().ok()?,
        })
    }

    /// Under other fields, the files would seem to have NULL for a column, or for the values that don't fit it.
    pub fn check_fields(&self, then: &Published) -> Result<()> {
        match self.schema.is_none_or(|it| then.metadata["current-schema-id"] == it) {
            true => Ok(()),
            false => Err(Code::NotFound.error(
                "the table's columns have changed since this transaction began: begin a new one",
            )),
        }
    }
}

/// Other readers don't get this: they refuse an earlier time by themselves, and some open every snapshot.
pub async fn metadata(
    lake: &Lake,
    (app, table): (&AppAt, &Table),
    asked_name: &str,
    published: &Published,
    earlier: &[Shown],
) -> Result<Value> {
    let mut metadata = published.metadata.clone();
    let mut current = metadata["snapshots"][0].take();
    let (schema, folder) = (current["schema-id"].clone(), &published.folder);
    let snapshot = |id: u64, sequence: u64, time: Timestamp, list: String| {
        json!({
            "snapshot-id": id,
            "sequence-number": sequence,
            "timestamp-ms": time.0 / 1000,
            "schema-id": schema,
            "manifest-list": list,
            "summary": {"operation": "overwrite"},
        })
    };
    let (mut all, mut reached) = (Vec::new(), Timestamp(1000));
    let gap = |from: Timestamp, to: Timestamp| {
        let id = (i64::MAX - from.0) as u64;
        (from.0 / 1000 < to.0 / 1000).then(|| snapshot(id, 0, from, folder.url(PAST_FILE)))
    };
    for Shown { snapshot: id, version, times } in earlier {
        // DuckDB would read its files by the present columns, and take them for the table that had the name.
        let then = lake.version(app.app.version.app, *version).await?;
        let namesake = then.schema.table_named(asked_name);
        if namesake.is_some_and(|it| it.id == table.id && it.columns == table.columns) {
            let file = format!("{}-{schema}.avro", table.id);
            let list = Folder(format!("{}/{id}", app.name())).url(&file);
            all.extend(gap(std::mem::replace(&mut reached, times.end), times.start));
            all.push(snapshot(id.0, id.0, times.start, list));
        }
    }
    let start = start_of(earlier, app);
    current["timestamp-ms"] = (start.0 / 1000).into();
    metadata["last-updated-ms"] = current["timestamp-ms"].clone();
    all.extend(gap(reached, start).into_iter().chain([current]));
    let logged =
        |it: &Value| json!({"snapshot-id": it["snapshot-id"], "timestamp-ms": it["timestamp-ms"]});
    metadata["snapshot-log"] = all.iter().map(logged).collect();
    metadata["snapshots"] = all.into();
    Ok(metadata)
}
