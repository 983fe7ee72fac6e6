//! Finds the rows that took a deleted one's rowid in a release that is left out.

use super::files::Source;
use crate::rehearsals::Rehearsal;
use crate::replays::Upgrades;
use crate::tables;
use std::collections::BTreeMap;
use tidewater_lake::Database;
use tidewater_model::record::Event;
use tidewater_model::{Code, Lsn, Result, TableId, Version};
use tidewater_schema::GivenRowids;

/// The rowids that SQLite gave out in some upgrades. An update of one stands for a delete and an
/// insert, as an upgrade logs only net changes.
#[derive(Default)]
pub struct Refills(BTreeMap<Lsn, GivenRowids>);

impl Refills {
    pub fn find(
        source: Source<'_>,
        current: &Database,
        upgrades: &Upgrades<'_>,
        left_out: &[Version],
    ) -> Result<Self> {
        let Source { shared, past, scope, .. } = source;
        let (release, mut found) = (shared.release(current.app, current.version)?, Self::default());
        let Some(app) = release.app.as_ref().filter(|_| !scope.is_everything()) else {
            return Ok(found);
        };
        // Any other key tells rows apart by itself.
        let mut tables = tables::stored(Some(app), current)?;
        tables.retain(|it| it.primary_key.is_empty() || crate::routes::json::is_keyed_by_rowid(it));
        let mut watched = BTreeMap::<(Lsn, Version), Vec<TableId>>::new();
        for version in left_out {
            let effects = app.effects(*version)?;
            // A reseed logs each row that differs as a delete and an insert.
            let record =
                upgrades.reaching(*version).filter(|it| !matches!(it.event, Event::Reseed(_)));
            let Some(record) = record else { continue };
            for table in tables.iter().filter(|it| !it.shadow && effects.refills(it.id)) {
                watched.entry((record.position.lsn, record.version)).or_default().push(table.id);
            }
        }
        for ((lsn, version), watched) in watched {
            let given = match upgrades.state(Lsn(lsn.0 - 1)) {
                Err(error) if error.code == Code::NotFound => None,
                state => {
                    let (state, app) = (&state?, &app.up_to(version));
                    let versions = [state.version, version];
                    Rehearsal { shared, state, app, versions }.run_on_state(&watched)?
                }
            };
            let given = given.ok_or_else(|| {
                Code::Conflict.error(format!(
                    "the upgrade to version {version} deleted and inserted rows, and it can't be \
                     told which took another's id. Nothing was changed: restore the whole \
                     database, or take the rows from a copy, made with {}",
                    super::fork_command(past)
                ))
            })?;
            found.0.insert(lsn, given);
        }
        Ok(found)
    }

    pub fn gave(&self, lsn: Lsn, table: TableId, rowid: i64) -> bool {
        self.0.get(&lsn).is_some_and(|given| given.contains(&(table, rowid)))
    }
}
