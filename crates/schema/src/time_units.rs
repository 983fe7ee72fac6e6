//! What a number means in a column of times, as an app's migrations have stated it.
//!
//! SQLite has no type for times, so tools store them as text or as numbers, and nothing in a number
//! says whether it counts seconds or milliseconds. A migration says so with `PRAGMA time_unit`.

use crate::Mistake;
use crate::plan::Plan;
use crate::settings::{self, column_named};
use crate::sql::Tokens;
use crate::sql::affinity::Affinity;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{ColumnId, Result, TableId};

const PRAGMA: &str = "time_unit";

/// The first three count from the start of 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TimeUnit {
    Seconds,
    Milliseconds,
    Microseconds,
    /// As SQLite's `julianday` gives them.
    JulianDays,
}

impl TimeUnit {
    pub const ALL: [Self; 4] =
        [Self::Seconds, Self::Milliseconds, Self::Microseconds, Self::JulianDays];
}

const NAMES: [(&str, TimeUnit); 4] = [
    ("seconds", TimeUnit::Seconds),
    ("milliseconds", TimeUnit::Milliseconds),
    ("microseconds", TimeUnit::Microseconds),
    ("julian_days", TimeUnit::JulianDays),
];

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeUnits {
    /// For each column that is declared as a date or a time, and has no unit of its own.
    pub of_app: Option<TimeUnit>,
    pub of_columns: BTreeMap<(TableId, ColumnId), TimeUnit>,
}

/// The units that a version and those before it have stated.
pub fn time_units(version: &AppVersion) -> Result<TimeUnits> {
    Ok(Plan::of(version)?.time_units.map(Since::into_inner).unwrap_or_default())
}

/// Adds what a migration states to the `earlier` units. Its names are those of `schema`, which is
/// the one that the migration ends with.
pub(crate) fn after(
    earlier: Option<Since<4, TimeUnits>>,
    sql: &str,
    schema: &Schema,
    in_force: ClusterVersion,
) -> Result<Option<Since<4, TimeUnits>>, Mistake> {
    let stated = (PRAGMA, sql, in_force);
    settings::after(earlier, stated, |units: &mut TimeUnits, value| units.set(value, schema))
}

impl TimeUnits {
    /// `value` is `UNIT` or `TABLE.COLUMN UNIT`.
    fn set(&mut self, words: &Tokens<'_>, schema: &Schema) -> Result<(), String> {
        let unit_at = |at| NAMES.iter().find(|it| words.is(at, it.0)).map(|it| it.1);
        match (words.all().len(), unit_at(0), unit_at(3)) {
            (1, Some(unit), _) => self.of_app = Some(unit),
            (4, _, Some(unit)) if words.is(1, ".") => {
                self.of_columns
                    .insert(column_of_times(schema, &words.name(0), &words.name(2))?, unit);
            }
            _ => {
                return Err(format!(
                    "write PRAGMA {PRAGMA} = 'UNIT' for the whole app, or 'TABLE.COLUMN UNIT' for \
                     one column. UNIT is seconds, milliseconds, microseconds or julian_days"
                ));
            }
        }
        Ok(())
    }
}

fn column_of_times(
    schema: &Schema,
    table: &str,
    name: &str,
) -> Result<(TableId, ColumnId), String> {
    let (table, column) = column_named(schema, table, name)?;
    match Affinity::of(&column.declared_type, false) {
        Affinity::Text => Err(format!("{}.{name} holds text, so it can have no unit", table.name)),
        _ => Ok((table.id, column.id)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{App, Migration, publish};

    const JOBS: &str = "CREATE TABLE jobs(done DATETIME, \"seen at\" INTEGER, note TEXT);";

    fn published(files: &[&str], cluster_version: u32) -> Result<TimeUnits, String> {
        let (mut app, cluster_version) = (App::default(), ClusterVersion(cluster_version));
        for sql in files {
            let migration = Migration { sql: (*sql).into(), cluster_version, ..Default::default() };
            app.push(publish(&app, &migration).map_err(|it| it.to_string())?.into());
        }
        Ok(time_units(&app.version(app.newest()).unwrap()).unwrap())
    }

    #[test]
    fn units_outlast_later_releases_and_renames() {
        let stating =
            "PRAGMA time_unit = Milliseconds; PRAGMA time_unit('jobs.\"seen at\" seconds')";
        let units = published(&[JOBS, stating, "ALTER TABLE jobs RENAME TO tasks"], 4).unwrap();
        assert_eq!(units.of_app, Some(TimeUnit::Milliseconds));
        assert_eq!(Vec::from_iter(units.of_columns.into_values()), [TimeUnit::Seconds]);
    }

    #[test]
    fn a_unit_that_cannot_be_followed_is_refused() {
        for (pragma, cluster_version, words) in [
            ("= 'ms'", 4, "line 2: write PRAGMA time_unit"),
            ("", 4, "write PRAGMA time_unit"),
            ("= 'jobs.gone seconds'", 4, "there is no column jobs.gone"),
            ("= 'jobs.note seconds'", 4, "holds text"),
            ("= 'seconds'", 3, "finalize first"),
        ] {
            let sql = format!("{JOBS}\nPRAGMA time_unit {pragma};");
            let refusal = published(&[&sql], cluster_version).unwrap_err();
            assert!(refusal.contains(words), "{pragma}: {refusal}");
        }
    }
}
