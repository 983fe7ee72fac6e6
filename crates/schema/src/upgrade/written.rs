//! Converts retyped values for a migration's statements, and afterwards puts them back as written.

use super::{Run, Shape};
use crate::passing::written;
use crate::sql::{commas, quote};
use crate::storage::StoredTable;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;

/// Whether a column that is converted in `from` has another type in `to`.
pub fn is_retyped_again(from: &Shape, to: &Shape) -> bool {
    from.storage.tables.iter().any(|old| {
        old.converted().any(|column| {
            let new = to.storage.table(old.id);
            let new = new.and_then(|new| Some(new.affinity(new.column(column.id)?, None)));
            new.is_some_and(|new| new != old.affinity(column, None))
        })
    })
}

impl Run<'_> {
    pub(super) fn convert_written(&mut self, shape: &Shape) -> rusqlite::Result<()> {
        self.each_table(shape, Self::convert_table)
    }

    pub(super) fn restore_written(&mut self, shape: &Shape) -> rusqlite::Result<()> {
        self.each_table(shape, Self::restore_table)
    }

    fn each_table(
        &mut self,
        shape: &Shape,
        work: fn(&mut Self, &Shape, &StoredTable) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        for table in shape.storage.tables.iter().filter(|it| it.converted().next().is_some()) {
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
            let done = work(self, shape, table);
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
            done?;
        }
        Ok(())
    }

    fn update(&mut self, shape: &Shape, table: &StoredTable, sql: &str) -> rusqlite::Result<()> {
        match table.converts_unseen() {
            true => self.connection.execute_batch(sql),
            false => self.recorded(shape, |connection| connection.execute_batch(sql)),
        }
    }

    fn convert_table(&mut self, shape: &Shape, table: &StoredTable) -> rusqlite::Result<()> {
        let name = quote(&shape.names.table(table.id));
        let named = |id| quote(&shape.names.column(table.id, id));
        for column in table.converted() {
            let (now, was) = (named(column.id), named(written(column.id)));
            // `nullif` gives a retyped column's value in its declared type.
            let convert = format!(
                "UPDATE OR ABORT {name} SET {was} = {now}, {now} = nullif({now}, NULL) \
                 WHERE typeof({now}) <> typeof(nullif({now}, NULL))"
            );
            self.update(shape, table, &convert)?;
        }
        Ok(())
    }

    fn restore_table(&mut self, shape: &Shape, table: &StoredTable) -> rusqlite::Result<()> {
        let name = shape.names.table(table.id);
        let named = |id| quote(&shape.names.column(table.id, id));
        for column in table.converted() {
            let (now, was) = (named(column.id), named(written(column.id)));
            // A foreign key's action or a second copy may have made it another value, and a CHECK
            // may want it converted.
            let restore = format!(
                "UPDATE OR IGNORE {} SET {now} = {was}, {was} = NULL \
                 WHERE {was} NOTNULL AND likely({}) IS likely({now}) COLLATE BINARY",
                quote(&name),
                table.affinity(column, None).convert(&was),
            );
            self.update(shape, table, &restore)?;
        }
        let each =
            |suffix| Vec::from_iter(table.converted().map(|it| named(written(it.id)) + suffix));
        let left = each(" NOTNULL").join(" OR ");
        let select = format!(
            "SELECT {} FROM {} AS t WHERE {left}",
            commas(shape.key(table, "t")),
            quote(&name),
        );
        let captured = shape.lens.table(&name).expect("a stored table");
        self.touched.add_selected(self.connection, captured, &select, true)?;
        // The next migration of this upgrade must not find them.
        let forget = commas(each(" = NULL"));
        self.connection.execute_batch(&format!("UPDATE {} SET {forget} WHERE {left}", quote(&name)))
    }
}
