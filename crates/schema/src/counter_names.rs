//! The names under which `sqlite_sequence` counts for an app's tables.

use crate::plan::Plan;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, TableId};

/// For each table that is stored at this version.
pub fn counter_names(version: &AppVersion) -> Result<Vec<(TableId, Vec<String>)>> {
    let tables = Plan::of(version)?.storage.tables;
    Ok(tables.into_iter().map(|table| (table.id, table.counters)).collect())
}
