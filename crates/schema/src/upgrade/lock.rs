//! Fails the upgrade of a locked app if its migration stores values that the lock forbids.
//!
//! Values from before the lock may stay, and a file may correct its own. So each column that it writes has
//! its forbidden values counted before and after. A retype makes sound values forbidden, so counts alone could hide
//! new ones. A column that the file sets must therefore have none that it didn't have before.

use super::{misfit, unavailable};
use crate::names::Names;
use crate::plan::KEEPS_IN_STEP;
use crate::sql::affinity::allowed_classes;
use crate::sql::{commas, literal, quote};
use crate::storage::Storage;
use crate::{App, from_sqlite, published_under};
use rusqlite::Connection;
use rustc_hash::FxBuildHasher;
use std::collections::HashSet;
use std::hash::BuildHasher;
use tidewater_model::schema::AppVersion;
use tidewater_model::{Result, StorageClass, ValueRef};

const MOST_VALUES: usize = 1 << 18;

type Shape<'a> = (&'a Storage, &'a Names);

/// How to count them in databases of two shapes.
#[derive(Default)]
pub struct LockTest(Vec<ColumnTest>);

struct ColumnTest {
    /// Each selects the forbidden values. The column may not have been there before.
    before: Option<String>,
    after: String,
    is_set: bool,
    cause: String,
}

/// The forbidden values of one column.
#[derive(Default)]
pub struct Forbidden {
    count: u64,
    /// They are all here unless there are [`MOST_VALUES`].
    hashes: HashSet<u64>,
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
            for column in columns {
                let select = |(storage, names): Shape| {
                    storage.table(table.id)?.column(column.id)?;
                    let allowed =
                        allowed_classes(&column.declared_type).iter().map(|it| literal(it.name()));
                    Some(format!(
                        "SELECT {0} FROM main.{1} WHERE typeof({0}) NOT IN ('null', {2})",
                        quote(&names.column(table.id, column.id)),
                        quote(&names.table(table.id)),
                        commas(allowed)
                    ))
                };
                tests.extend(select(after).map(|after| ColumnTest {
                    before: select(before),
                    after,
                    is_set: effects.sets(table.id, column.id),
                    cause: format!(
                        "{}.{} is {} and the app is locked, but this version would store values of another type \
                         there: change the rows that they come from, or withdraw it and convert them with CAST",
                        table.name, column.name, column.declared_type
                    ),
                }));
            }
        }
        Ok(Self(tests))
    }

    /// Comes before the migration.
    pub fn count(&self, connection: &Connection) -> rusqlite::Result<Vec<Forbidden>> {
        let find = |it: &ColumnTest| match &it.before {
            Some(select) => Forbidden::find(connection, select, it.is_set),
            None => Ok(Forbidden::default()),
        };
        self.0.iter().map(find).collect()
    }

    pub fn check(&self, connection: &Connection, before: &[Forbidden]) -> rusqlite::Result<()> {
        for (test, before) in self.0.iter().zip(before) {
            let after = Forbidden::find(connection, &test.after, test.is_set)?;
            let has_new =
                before.hashes.len() < MOST_VALUES && !after.hashes.is_subset(&before.hashes);
            if after.count > before.count || has_new {
                return Err(misfit(test.cause.clone()));
            }
        }
        Ok(())
    }
}

impl Forbidden {
    fn find(connection: &Connection, select: &str, hashes: bool) -> rusqlite::Result<Self> {
        let (mut found, mut select) = (Self::default(), connection.prepare(select)?);
        let mut rows = select.raw_query();
        while let Some(row) = rows.next()? {
            found.count += 1;
            if hashes && found.hashes.len() < MOST_VALUES {
                found.hashes.insert(hash(from_sqlite(row.get_ref(0)?)));
            }
        }
        Ok(found)
    }
}

/// A number is the same value in any type and spelling, since a retype converts between those.
fn hash(value: ValueRef<'_>) -> u64 {
    match value {
        ValueRef::Null => 0,
        ValueRef::Integer(it) => (it as f64).to_bits(),
        ValueRef::Real(it) => it.to_bits(),
        ValueRef::Text(bytes) | ValueRef::Blob(bytes) => {
            let number = str::from_utf8(bytes).ok().and_then(|it| it.trim().parse().ok());
            number.map_or_else(|| FxBuildHasher.hash_one(bytes), f64::to_bits)
        }
    }
}
