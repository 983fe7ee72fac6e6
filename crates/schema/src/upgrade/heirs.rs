//! Keeps a table that a version of 0.3.0 or earlier makes again from inheriting the dropped one's
//! children. Today's versions have that test among their steps.

use super::{NamedStorage, Upgrader, misfit, orphans, steps};
use crate::App;
use crate::sql::mentions;
use rusqlite::Connection;
use tidewater_model::Version;

impl Upgrader<'_> {
    /// Comes once the database is at `to`, so that a later release can delete those children.
    pub(super) fn refuse_heirs(
        &mut self,
        app: &App,
        [from, to]: [Version; 2],
    ) -> rusqlite::Result<()> {
        let Some(last) = app.version(to) else { return Ok(()) };
        for &(version, table) in app.flaws().heirs.iter().filter(|it| from < it.0 && it.0 <= to) {
            let Some(parent) = last.schema.table(table) else { continue };
            if orphans::count(self.connection, Some(&parent.name))?.total() > 0 {
                self.version = version;
                return Err(misfit(steps::inherits(&parent.name)));
            }
        }
        Ok(())
    }

    /// Holds the next statement to the rule for clients' writes, unless it may be copying such a
    /// table's own rows back.
    pub(super) fn guard_heirs(&self, shape: &NamedStorage, sql: &str) -> rusqlite::Result<()> {
        if self.heirs.is_empty() {
            return Ok(());
        }
        let copies = mentions(sql, "FROM");
        let heirs = self.heirs.iter().filter(|id| !copies && shape.storage.table(**id).is_some());
        let names = Vec::from_iter(heirs.map(|id| shape.names.table(*id)));
        tidewater_sqlite::guard_parents(self.connection, &names)
    }
}

/// Whether a database that is past such a version has rows that a new one of that table could inherit.
pub fn has_heirs(connection: &Connection, app: &App, stored: Version) -> rusqlite::Result<bool> {
    let Some(version) = app.version(stored) else { return Ok(false) };
    for parent in app.flaws().heirs.iter().filter_map(|it| version.schema.table(it.1)) {
        if orphans::count(connection, Some(&parent.name))?.total() > 0 {
            return Ok(true);
        }
    }
    Ok(false)
}
