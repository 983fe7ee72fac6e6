//! The types that DuckDB has been told, as the store remembers them for an app.
//!
//! A table gets another generation when one of its columns is listed with another type. DuckDB
//! splits a scan into tasks of [`PAGES_A_TASK`] pages, and names each task's pages. So each
//! generation has one task more than the last. The last task gets all of the rows, and its first
//! page says what that DuckDB was told.

use crate::notes;
use crate::sql::AppAt;
use crate::tables::{ColumnTypes, Listed};
use object_store::ObjectStore;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_formats::{Format, stored};
use tidewater_lake::manifest::Stored;
use tidewater_model::Result;

/// The default of its setting `pg_pages_per_task`.
pub const PAGES_A_TASK: u64 = 1000;

/// For any generation but the first. In a join, DuckDB doesn't split a table of under two whole tasks.
pub fn pages_of(generation: usize) -> u64 {
    (generation as u64 + 1) * PAGES_A_TASK
}

/// By a table's path. No type in a generation ever changes, and none is text.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Generations(BTreeMap<String, Vec<ColumnTypes>>);

impl Stored for Generations {
    const FORMAT: Format = stored::DUCKDB_TYPES;
}

impl Generations {
    pub fn path(app: &AppAt) -> Path {
        format!("postgres/{}/duckdb", app.name()).into()
    }

    pub async fn read(store: &dyn ObjectStore, app: &AppAt) -> Result<Self> {
        Ok(notes::read(store, &Self::path(app)).await?.0.unwrap_or_default())
    }

    /// Gives the generation that has these types. The first has no pages, and its scans look like
    /// those that aren't split at all. So it is given out only while it is the only one.
    pub fn note(&mut self, table: &str, types: &ColumnTypes) -> usize {
        let all = self.0.entry(table.into()).or_default();
        let agrees = |known: &ColumnTypes| {
            types.iter().all(|(name, of)| known.get(name).is_none_or(|it| it == of))
        };
        let first = usize::from(all.len() > 1);
        let generation = (first..all.len()).find(|it| agrees(&all[*it])).unwrap_or(all.len());
        all.resize_with(all.len().max(generation + 1), ColumnTypes::new);
        all[generation].extend(types.clone());
        generation
    }

    /// `None` if it isn't certain what a scan's DuckDB was told. A scan that names no generation may
    /// be of any.
    pub fn told(&self, table: &str, column: &str, generation: Option<usize>) -> Option<Listed> {
        let all = self.0.get(table)?;
        let possible = generation.map_or(Some(&all[..]), |it| all.get(it..=it))?;
        let mut types = possible.iter().filter_map(|it| it.get(column).copied());
        types.next().filter(|first| types.all(|it| it == *first))
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::stored::<Generations>("duckdb-types", Generations::FORMAT);
}
