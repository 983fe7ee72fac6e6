//! The types that DuckDB has been told, as the store remembers them for each token.
//!
//! A table gets another generation when one of its columns is listed with another type. DuckDB
//! splits a scan into tasks of [`PAGES_A_TASK`] pages, and names each task's pages. So each
//! generation has one task more than the last. The last task gets all of the rows, and its first
//! page says what that DuckDB was told.
//!
//! A scan with a `LIMIT`, or in the text protocol, names no pages. But a connection serves one DuckDB,
//! and generations are given out in order, so it is of none before the last that the connection has met.

use crate::notes;
use crate::sql::AppAt;
use crate::tables::{ColumnTypes, Listed};
use object_store::path::Path;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashSet};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use tidewater_auth::Grant;
use tidewater_formats::{Format, stored};
use tidewater_lake::Lake;
use tidewater_lake::manifest::Stored;
use tidewater_model::{Moment, Result};

/// The default of its setting `pg_pages_per_task`.
pub const PAGES_A_TASK: u64 = 1000;

/// Once a table has so many, earlier ones are given out again, since each costs every scan a task.
const IN_ORDER: usize = 32;

/// For any generation but the first. The second is known by having pages at all. In a join, DuckDB reads
/// any later one outside its transaction, since that has two whole tasks or more.
pub fn pages_of(generation: usize) -> u64 {
    match generation {
        1 => 1,
        _ => (generation as u64 + 1) * PAGES_A_TASK,
    }
}

/// The connection that lists or scans a table.
#[derive(Clone, Copy)]
pub struct Scanner<'a> {
    pub caller: &'a Grant,
    pub met: &'a Met,
    /// Whether it is in a transaction, or has named the moment that it reads.
    pub has_moment: bool,
}

/// What is known of the generation that a scan's DuckDB has.
#[derive(Clone, Copy)]
pub enum Generation {
    Exactly(usize),
    AtLeast(usize),
}

/// The latest generation of each table that one connection has met.
#[derive(Default)]
pub struct Met {
    latest: Mutex<BTreeMap<String, usize>>,
    has_listed: AtomicBool,
    /// The moment that it gave at its start, as all connections of its DuckDB do.
    pub moment: OnceLock<Moment>,
}

impl Met {
    /// Only an attached DuckDB lists all tables.
    pub fn note_listing<'a>(&self, all: impl Iterator<Item = (&'a String, &'a usize)>) {
        self.has_listed.store(true, Ordering::Relaxed);
        for (table, generation) in all {
            self.raise(table, *generation);
        }
    }

    pub fn has_listed(&self) -> bool {
        self.has_listed.load(Ordering::Relaxed)
    }

    pub fn raise(&self, table: &str, generation: usize) -> usize {
        let mut all = self.latest.lock();
        let latest = all.entry(table.into()).or_default();
        *latest = generation.max(*latest);
        *latest
    }
}

/// By a table's path. No type in a generation ever changes, and none is text.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Generations(BTreeMap<String, Vec<ColumnTypes>>);

impl Stored for Generations {
    const FORMAT: Format = stored::DUCKDB_TYPES;
}

impl Generations {
    /// Those that attach at a moment have generations of their own, and so change no other's. So does
    /// each token, so that a new one starts afresh. Tokens from before cluster version 4 go on sharing
    /// theirs, since a DuckDB may have stayed attached through that update.
    pub fn path(lake: &Lake, app: &AppAt, Scanner { caller, met, .. }: Scanner) -> Path {
        let whose = match met.moment.get() {
            Some(Moment::Snapshot(it)) => format!("-at-snapshot-{it}"),
            Some(Moment::Time(it)) => format!("-at-time-{}", it.0),
            _ if lake.declared_types_since().is_some_and(|since| since < caller.issued_at) => {
                format!("-of-{}", notes::name_of(caller, None))
            }
            _ => String::new(),
        };
        format!("postgres/{}/duckdb{whose}", app.name()).into()
    }

    pub async fn read(lake: &Lake, app: &AppAt, scanner: Scanner<'_>) -> Result<Self> {
        Ok(notes::read(&**lake.store(), &Self::path(lake, app, scanner))
            .await?
            .0
            .unwrap_or_default())
    }

    /// Gives the generation that has these types. The scans of the first two look like those that
    /// aren't split at all. So each of them is given out only while it is the last.
    pub fn note(&mut self, table: &str, types: &ColumnTypes) -> usize {
        let all = self.0.entry(table.into()).or_default();
        let agrees = |known: &ColumnTypes| {
            types.iter().all(|(name, of)| known.get(name).is_none_or(|it| it == of))
        };
        let first = if all.len() < IN_ORDER { all.len().saturating_sub(1) } else { 2 };
        let generation = (first..all.len()).find(|it| agrees(&all[*it])).unwrap_or(all.len());
        all.resize_with(all.len().max(generation + 1), ColumnTypes::new);
        all[generation].extend(types.clone());
        generation
    }

    pub fn has(&self, table: &str) -> bool {
        self.0.contains_key(table)
    }

    /// Each type that a scan's DuckDB may have been told.
    pub fn told(&self, table: &str, column: &str, generation: Generation) -> HashSet<Listed> {
        let all = self.0.get(table).map_or(&[][..], |it| it);
        let possible = match generation {
            Generation::Exactly(it) => all.get(it..=it),
            Generation::AtLeast(it) if all.len() < IN_ORDER => all.get(it..),
            Generation::AtLeast(it) => all.get(it.min(1)..),
        };
        possible.into_iter().flatten().filter_map(|it| it.get(column).copied()).collect()
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Generations>("duckdb-types", Generations::FORMAT);
}
