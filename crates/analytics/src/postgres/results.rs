//! The moments whose types a token has seen in results or in the catalogs. A client may take a query's types from a
//! result on one connection, and run its binary `COPY`, which names no types, on another.
//!
//! Noting each query would cost each a write. So a moment is noted for each table that a query names,
//! and again only when that table's types have changed. A `COPY` is planned at those moments too.

use super::listing::Relation;
use super::told::Columns;
use crate::sql::AppAt;
use crate::{Engine, notes};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_auth::Grant;
use tidewater_formats::{Format, stored};
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Moment, Result, Timestamp};

/// The last types that a token saw always count. It may have several clients, so others do this long.
const COUNTED_TIME: Duration = Duration::from_secs(600);
/// Types that are seen again are noted again after this long.
const FRESH_TIME: Duration = Duration::from_secs(60);
const MOMENTS_A_TABLE: usize = 16;
const CACHED_NOTES: u64 = 16_384;
/// A query that has its rows doesn't wait longer for a store that takes no writes.
const WRITE_TIME: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Seen {
    /// A checksum of the table's columns.
    columns: u32,
    moment: Moment,
    at: Timestamp,
}

/// By a table's path, with the latest last.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Note(BTreeMap<String, Vec<Seen>>);

impl Stored for Note {
    const FORMAT: Format = stored::SEEN_TYPES;
}

/// Some tables' columns at one moment, as one token sees them.
pub struct Sight {
    path: Path,
    tables: Vec<(String, Seen)>,
}

/// What this node has lately noted.
pub struct Results(moka::sync::Cache<(Path, String, u32), ()>);

impl Default for Results {
    fn default() -> Self {
        let cache = moka::sync::Cache::builder().max_capacity(CACHED_NOTES);
        Self(cache.time_to_live(FRESH_TIME).build())
    }
}

impl Results {
    pub async fn note(&self, engine: &Engine, sight: &Sight) {
        let key =
            |(table, seen): &(String, Seen)| (sight.path.clone(), table.clone(), seen.columns);
        if sight.tables.iter().all(|it| self.0.contains_key(&key(it))) {
            return;
        }
        let writing = tokio::time::timeout(WRITE_TIME, sight.write(engine));
        if !matches!(writing.await, Ok(Ok(()))) {
            tracing::warn!("the types of a Postgres client's result could not be noted");
        }
        sight.tables.iter().for_each(|it| self.0.insert(key(it), ()));
    }
}

impl Sight {
    pub fn new(app: &AppAt, caller: &Grant, moment: Option<Moment>, tables: &[Relation]) -> Self {
        let moment = moment.unwrap_or(Moment::Snapshot(app.view.cut.snapshot));
        let seen = |table: &Relation| {
            let mut columns = crc32fast::Hasher::new();
            for field in table.columns.fields() {
                columns.update(format!("{:?}{}", field.name(), field.data_type()).as_bytes());
            }
            (table.path(), Seen { columns: columns.finalize(), moment, at: Timestamp::now() })
        };
        let path = format!("postgres/{}/{}-results", app.name(), notes::name_of(caller, None));
        Self { path: path.into(), tables: tables.iter().map(seen).collect() }
    }

    pub async fn write(&self, engine: &Engine) -> Result<()> {
        notes::update(&**engine.reader().lake.store(), &self.path, |note| self.add_to(note)).await
    }

    fn add_to(&self, note: &mut Note) {
        for (table, seen) in &self.tables {
            let all = note.0.entry(table.clone()).or_default();
            let is_same = |it: &Seen| it.columns == seen.columns;
            let last = all.last().filter(|it| is_same(it) && seen.at.since(it.at) < FRESH_TIME);
            let last = *last.unwrap_or(seen);
            all.retain(|it| !is_same(it) && seen.at.since(it.at) < COUNTED_TIME);
            all.push(last);
            all.drain(..all.len().saturating_sub(MOMENTS_A_TABLE));
        }
    }

    /// The moments at which the token has seen one of the tables with other columns. A connection
    /// that has itself `listed` the catalogs goes by those, and not by anything earlier.
    pub async fn other_moments(
        &self,
        engine: &Engine,
        listed: Option<&Self>,
    ) -> Result<Vec<Moment>> {
        let (note, _) = notes::read::<Note>(&**engine.reader().lake.store(), &self.path).await?;
        Ok(self.others_in(&note.unwrap_or_default(), listed))
    }

    fn others_in(&self, note: &Note, listed: Option<&Self>) -> Vec<Moment> {
        let mut moments = Vec::new();
        for (table, now) in &self.tables {
            let own =
                listed.and_then(|it| it.tables.iter().find(|it| it.0 == *table)).map(|it| it.1);
            for (later, seen) in note.0.get(table).into_iter().flatten().rev().enumerate() {
                let is_replaced =
                    own.is_some_and(|it| it.columns != seen.columns && it.at >= seen.at);
                let counts = later == 0 || (now.at.since(seen.at) < COUNTED_TIME && !is_replaced);
                if counts && seen.columns != now.columns && !moments.contains(&seen.moment) {
                    moments.push(seen.moment);
                }
            }
        }
        moments
    }
}

/// Refuses a `COPY` of the columns `now`, if a client that expects those of `then` would misread it.
pub fn check_types(then: &Columns, now: &Columns) -> Result<()> {
    for (place, (name, of)) in now.iter().enumerate() {
        let by_name = || then.iter().find(|it| it.0 == *name);
        let was = if then.len() == now.len() { then.get(place) } else { by_name() };
        if was.is_some_and(|it| it.1 != *of) {
            return Err(Code::BadRequest.error(format!(
                "the column {name} has changed its type since this token was told of it, and a \
                 binary COPY names no types: cast the column, or first read the catalogs or run the \
                 query with LIMIT 0 on this connection"
            )));
        }
    }
    Ok(())
}

#[cfg(test)]
#[path = "../../../tidewater/tests/cluster/open_bug.rs"]
mod open_bug;

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::SnapshotId;

    #[test]
    fn old_types_count_long_after_another_client_has_seen_the_new() {
        let sight = |columns: u32, minute: i64| {
            let moment = Moment::Snapshot(SnapshotId(columns.into()));
            let seen = Seen { columns, moment, at: Timestamp(minute * 60_000_000) };
            Sight { path: Path::default(), tables: vec![("public.jobs".into(), seen)] }
        };
        let mut note = Note::default();
        sight(1, 0).add_to(&mut note);
        sight(2, 1).add_to(&mut note);
        let old = [Moment::Snapshot(SnapshotId(1))];
        assert_eq!(sight(2, 9).others_in(&note, None), old);
        open_bug::fails_with("the old types are forgotten", || {
            assert_eq!(sight(2, 11).others_in(&note, None), old, "the old types are forgotten");
        });
    }
}
