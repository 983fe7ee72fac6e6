//! Gives history the defaults that a version of 0.3.0 or earlier kept from it.

use super::{NamedStorage, Upgrader, steps};
use crate::App;
use crate::describe::to_sqlite;
use crate::sql::{commas, quote};
use tidewater_model::Version;
use tidewater_model::schema::Generated;

impl Upgrader<'_> {
    /// Writes out those of the versions after `logged`. No row's values change.
    pub(super) fn write_missed_defaults(
        &mut self,
        app: &App,
        shape: &NamedStorage,
        logged: Version,
    ) -> rusqlite::Result<()> {
        for missed in app.flaws().missed_defaults.iter().filter(|it| it.version > logged) {
            let stored = shape.storage.table(missed.table);
            let Some(stored) = stored.filter(|it| it.column(missed.column).is_some()) else {
                continue;
            };
            let table = quote(&shape.names.table(missed.table));
            let column = quote(&shape.names.column(missed.table, missed.column));
            let update =
                format!("UPDATE OR ABORT {table} SET {column} = {column} WHERE {column} = ?");
            let value = missed.value()?;
            shape.lens.fit(self.connection)?;
            // An update would compute stored columns again, perhaps to other values.
            if stored.columns.iter().any(|it| it.generated == Some(Generated::Stored)) {
                let key = commas(shape.key(stored, "old"));
                let value: String = self.connection.query_row(
                    "SELECT quote(?)",
                    [to_sqlite(value.as_ref())],
                    |row| row.get(0),
                )?;
                let select =
                    format!("SELECT {key} FROM {table} AS old WHERE old.{column} = {value}");
                let captured =
                    shape.lens.table(&shape.names.table(stored.id)).expect("a stored table");
                self.touched.add_selected(self.connection, captured, &select, true)?;
                continue;
            }
            self.recorded(shape, |connection| {
                connection.pragma_update(None, "ignore_check_constraints", true)?;
                let run = || connection.execute(&update, [to_sqlite(value.as_ref())]);
                let ran = steps::without_triggers(connection, run);
                connection.pragma_update(None, "ignore_check_constraints", false).and(ran.map(drop))
            })?;
        }
        Ok(())
    }
}
