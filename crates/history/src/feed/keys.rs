//! Finds the released version's key for the changes that don't [tell](tells_row) their rows by it, or else
//! ends an app's stream before them.
//!
//! A database may take a version in a stage before its release, long after it, or never.

use super::old_keys::{self, OldKeys};
use super::releases::load_again;
use std::collections::{BTreeSet, HashMap, HashSet};
use tidewater_lake::{Finding, Found, Lake, Window};
use tidewater_model::changes::Op;
use tidewater_model::record::Cause;
use tidewater_model::schema::{AppVersion, Table};
use tidewater_model::{Code, DbId, Error, Lsn, Moment, Result, TableId, Version};
use tidewater_schema::following::tells_row;

/// The versions under whose keys some changes were made.
#[derive(Default)]
pub struct Keys {
    /// A restated row counts as an insert, since it leaves no key.
    made: HashSet<(Version, TableId, Op)>,
    /// The databases that made them.
    writers: HashMap<(Version, TableId), BTreeSet<DbId>>,
    /// The upgrades that changed a table's older rows, which had the key of the record before.
    upgrades: HashMap<TableId, BTreeSet<(Version, DbId, Lsn)>>,
}

impl Keys {
    pub fn note(&mut self, Found { db, row, what, .. }: &Found<'_>) {
        if let Finding::Change(change) = what {
            let op = if row.is_restated() { Op::Insert } else { change.op };
            self.made.insert((row.version, change.table, op));
            self.writers.entry((row.version, change.table)).or_default().insert(*db);
            if row.cause == Some(Cause::Upgrade) && op != Op::Insert {
                self.upgrades.entry(change.table).or_default().insert((row.version, *db, row.lsn));
            }
        }
    }

    pub async fn check(
        self,
        lake: &Lake,
        app: &AppVersion,
        window: Window,
    ) -> Result<HashMap<(DbId, TableId), OldKeys>> {
        let tells = async |table: &Table, version: Version, op: Op| -> Result<bool> {
            if [Version(0), app.version].contains(&version) {
                return Ok(true);
            }
            let stored = lake.version(app.app, version).await?;
            Ok(stored.schema.table(table.id).is_none_or(|it| tells_row(table, it, op)))
        };
        let mut untold = HashMap::<_, BTreeSet<_>>::new();
        for (version, table, op) in self.made {
            let Some(table) = shown(app, table) else { continue };
            if tells(table, version, op).await? {
                continue;
            }
            let stored = lake.version(app.app, version).await?;
            let has_key = |it| tells_row(table, it, Op::Insert) || has_key_of(table, it);
            if !stored.schema.table(table.id).is_none_or(has_key) {
                return Err(refusal(table, version));
            }
            for db in &self.writers[&(version, table.id)] {
                untold.entry((*db, table.id)).or_default().insert(version);
            }
        }
        let mut found = HashMap::new();
        for ((db, id), versions) in untold {
            let (Some(table), Some(version)) = (shown(app, id), versions.first()) else { continue };
            match old_keys::find(lake, window, db, table, &versions).await {
                Ok(Some(keys)) => found.insert((db, id), keys),
                Err(error) if error.code != Code::Erased => return Err(error),
                _ => return Err(refusal(table, *version)),
            };
        }
        for (table, upgrades) in self.upgrades {
            let Some(table) = shown(app, table) else { continue };
            // Few tables have ever had another key, and only for those is each database looked up.
            let mut others = BTreeSet::new();
            for version in (1..upgrades.last().map_or(0, |it| it.0.0)).map(Version) {
                if !tells(table, version, Op::Delete).await? {
                    others.insert(version);
                }
            }
            if others.is_empty() {
                continue;
            }
            for (_, db, lsn) in upgrades {
                let before = Moment::Record { lsn: Lsn(lsn.0.max(2) - 1), db: None };
                let before = lake.database(db, Some(before)).await?;
                if let Some(before) = before.filter(|it| others.contains(&it.version)) {
                    return Err(refusal(table, before.version));
                }
            }
        }
        Ok(found)
    }
}

/// Whether a whole row has values for the followed key. Another row may share them.
fn has_key_of(followed: &Table, stored: &Table) -> bool {
    let key = &followed.primary_key;
    !key.is_empty() && key.iter().all(|id| stored.columns.iter().any(|it| it.id == *id))
}

fn shown(app: &AppVersion, table: TableId) -> Option<&Table> {
    app.schema.table(table).filter(|it| it.is_visible())
}

fn refusal(table: &Table, version: Version) -> Error {
    load_again(
        table,
        format_args!(
            "a database has changed rows under the other primary key of version {version}"
        ),
    )
}
