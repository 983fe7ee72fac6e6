//! Fails the upgrade of a locked app if its migration stores values that the lock forbids.
//!
//! Values from before the lock may stay, and a file may correct its own. So each column that it writes has
//! its forbidden values counted before and after.

use super::{misfit, unavailable};
use crate::names::Names;
use crate::plan::KEEPS_IN_STEP;
use crate::sql::affinity::allowed_classes;
use crate::sql::{commas, literal, quote};
use crate::storage::Storage;
use crate::{App, published_under};
use rusqlite::Connection;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, StorageClass};

type Shape<'a> = (&'a Storage, &'a Names);

/// How to count them in databases of two shapes.
#[derive(Default)]
pub struct LockTest(Vec<TableTest>);

struct TableTest {
    /// Each has a count for every column. The table may not have been there before.
    before: Option<String>,
    after: String,
    causes: Vec<String>,
}

impl LockTest {
    /// For the migration of `version`, which takes a database from one of these shapes to the other.
    pub fn new(app: &App, version: &AppVersion, shapes: [Shape; 2]) -> rusqlite::Result<Self> {
        Self::of(app, version, shapes).map_err(|error| unavailable(error.message))
    }

    fn of(app: &App, version: &AppVersion, [before, after]: [Shape; 2]) -> Result<Self> {
        if !version.locked || published_under(version)? < KEEPS_IN_STEP {
            return Ok(Self::default());
        }
        let (effects, mut tests) = (app.effects(version.version)?, Vec::new());
        for table in version.schema.tables.iter().filter(|it| !it.shadow) {
            let columns = table.columns.iter().filter(|it| {
                it.generated.is_none()
                    && allowed_classes(&it.declared_type).len() < StorageClass::ALL.len()
                    && (effects.sets(table.id, it.id)
                        || effects.inserts_into(table.id)
                        || it.added_in == version.version)
            });
            let columns = Vec::from_iter(columns);
            let select = |(storage, names): Shape| {
                let stored = storage.table(table.id).filter(|_| !columns.is_empty())?;
                let counts = columns.iter().map(|column| {
                    let allowed =
                        allowed_classes(&column.declared_type).iter().map(|it| literal(it.name()));
                    let name = stored
                        .column(column.id)
                        .map_or("NULL".into(), |it| quote(&names.column(table.id, it.id)));
                    format!(
                        "count(*) FILTER (WHERE typeof({name}) NOT IN ('null', {}))",
                        commas(allowed)
                    )
                });
                Some(format!(
                    "SELECT {} FROM main.{}",
                    commas(counts),
                    quote(&names.table(table.id))
                ))
            };
            let causes = columns.iter().map(|it| {
                format!(
                    "{}.{} is {} and the app is locked, but this version would store values of another type \
                     there: change the rows that they come from, or withdraw it and convert them with CAST",
                    table.name, it.name, it.declared_type
                )
            });
            tests.extend(select(after).map(|after| TableTest {
                before: select(before),
                after,
                causes: causes.collect(),
            }));
        }
        Ok(Self(tests))
    }

    /// Comes before the migration.
    pub fn count(&self, connection: &Connection) -> rusqlite::Result<Vec<Vec<i64>>> {
        let count =
            |it: &TableTest| it.before.as_ref().map_or(Ok(Vec::new()), |it| counts(connection, it));
        self.0.iter().map(count).collect()
    }

    pub fn check(&self, connection: &Connection, before: &[Vec<i64>]) -> rusqlite::Result<()> {
        for (test, before) in self.0.iter().zip(before) {
            let mut after = counts(connection, &test.after)?.into_iter().enumerate();
            if let Some((at, _)) = after.find(|(at, now)| now > before.get(*at).unwrap_or(&0)) {
                return Err(misfit(test.causes[at].clone()));
            }
        }
        Ok(())
    }
}

fn counts(connection: &Connection, select: &str) -> rusqlite::Result<Vec<i64>> {
    connection.query_row(select, [], |row| {
        (0..row.as_ref().column_count()).map(|at| row.get(at)).collect()
    })
}
