//! Converts retyped values for a migration's statements, and afterwards puts them back as written.

use super::steps::{FLUSH, without_triggers};
use super::{NamedStorage, Upgrader, misfit};
use crate::passing::written;
use crate::sql::affinity::Affinity;
use crate::sql::{cause, commas, equal_as_written, quote};
use crate::storage::{StoredColumn, StoredTable};
use rusqlite::{Connection, ErrorCode};
use tidewater_model::{ColumnId, TableId};

/// Whether a column that is converted in `from` must be as written again on its way to `to`. A merge
/// goes on from the converted values, and any other change of type from the written ones.
pub fn ends_between(
    [from, to]: [&NamedStorage; 2],
    merges: bool,
    table: TableId,
    column: ColumnId,
) -> bool {
    let Some(new) = to.storage.affinity(table, column) else { return false };
    to.storage.affinity(table, written(column)).is_none()
        || (!merges && from.storage.affinity(table, column) != Some(new))
}

impl Upgrader<'_> {
    pub(super) fn convert_written(&mut self, shape: &NamedStorage) -> rusqlite::Result<()> {
        for table in &shape.storage.tables {
            let name = quote(&shape.names.table(table.id));
            let named = |id| quote(&shape.names.column(table.id, id));
            for column in table.converted() {
                let (now, was) = (named(column.id), named(written(column.id)));
                // `nullif` gives a retyped column's value in its declared type, but rounds no integer.
                let mut stored = format!("nullif({now}, NULL)");
                if table.affinity(column, None) == Affinity::Real {
                    stored = format!("iif(typeof({stored}) = 'integer', {now} + 0.0, {stored})");
                }
                let convert = format!(
                    "UPDATE OR ABORT {name} SET {was} = {now}, {now} = {stored} \
                     WHERE typeof({now}) <> typeof({stored})"
                );
                self.update(shape, table, column, &convert)?;
            }
        }
        Ok(())
    }

    pub(super) fn restore_written(
        &mut self,
        shape: &NamedStorage,
        is_wanted: &dyn Fn(TableId, ColumnId) -> bool,
    ) -> rusqlite::Result<()> {
        for table in &shape.storage.tables {
            for column in table.converted().filter(|it| is_wanted(table.id, it.id)) {
                self.restore_column(shape, table, column)?;
            }
        }
        Ok(())
    }

    fn restore_column(
        &mut self,
        shape: &NamedStorage,
        table: &StoredTable,
        column: &StoredColumn,
    ) -> rusqlite::Result<()> {
        let plain_name = shape.names.table(table.id);
        let named = |id| quote(&shape.names.column(table.id, id));
        let (name, now, was) = (quote(&plain_name), named(column.id), named(written(column.id)));
        // A foreign key's action may have made it another value. A second retype only spells it otherwise.
        let is_same = [table.affinity(column, None), Affinity::Real]
            .map(|it| equal_as_written(&it.convert(&was), &it.convert(&now)));
        let on_conflict = if self.has_older_readers() { "ABORT" } else { "IGNORE" };
        let restore = format!(
            "UPDATE OR {on_conflict} {name} SET {now} = {was}, {was} = NULL \
             WHERE {was} NOTNULL AND ({})",
            is_same.join(" OR ")
        );
        self.update(shape, table, column, &restore).map_err(|error| {
            if error.sqlite_error_code() != Some(ErrorCode::ConstraintViolation) {
                return error;
            }
            misfit(format!(
                "older versions still read a value of {plain_name}.{} that only fits once it is \
                 converted ({}): UPDATE it to one that fits",
                shape.names.column(table.id, column.id),
                cause(&error)
            ))
        })?;
        let key = commas(shape.key(table, "t"));
        let left = format!("SELECT {key} FROM {name} AS t WHERE {was} NOTNULL");
        let captured = shape.lens.table(&plain_name).expect("a stored table");
        self.touched.add_selected(self.connection, captured, &left, true)?;
        // The next migration of this upgrade must not find them.
        let (connection, forget) =
            (self.connection, format!("UPDATE {name} SET {was} = NULL WHERE {was} NOTNULL"));
        without_triggers(connection, || connection.execute_batch(&forget))
    }

    /// Changes the form of a column's values, which no trigger hears of.
    fn update(
        &mut self,
        shape: &NamedStorage,
        table: &StoredTable,
        column: &StoredColumn,
        sql: &str,
    ) -> rusqlite::Result<()> {
        let mut changed = 0;
        let mut update = |connection: &Connection| {
            without_triggers(connection, || connection.execute(sql, [])).map(|rows| changed = rows)
        };
        match table.converts_unseen() {
            true => update(self.connection)?,
            false => self.recorded(shape, update)?,
        }
        // A full-text index can only forget a row if it is given the very words that it has.
        for (search, source) in &shape.searches {
            if changed > 0 && *source == (table.id, column.id) {
                let rebuild =
                    format!("INSERT INTO {0}({0}) VALUES ('rebuild'); {FLUSH}", quote(search));
                self.recorded(shape, |connection| connection.execute_batch(&rebuild))?;
            }
        }
        Ok(())
    }
}
