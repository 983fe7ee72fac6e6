//! Once a migration's statements have run, puts back as written each value that its copy converted.

use super::{Run, Shape};
use crate::passing::written;
use crate::sql::{commas, quote};
use crate::storage::StoredTable;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;

impl Run<'_> {
    pub(super) fn restore_written(&mut self, shape: &Shape) -> rusqlite::Result<()> {
        for table in shape.storage.tables.iter().filter(|it| it.converted().next().is_some()) {
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false)?;
            let restored = self.restore_table(shape, table);
            self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, true)?;
            restored?;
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
            match table.converts_unseen() {
                true => self.connection.execute_batch(&restore)?,
                false => self.recorded(shape, |connection| connection.execute_batch(&restore))?,
            }
        }
        let left = table.converted().map(|column| named(written(column.id)) + " NOTNULL");
        let select = format!(
            "SELECT {} FROM {} AS t WHERE {}",
            commas(shape.key(table, "t")),
            quote(&name),
            left.collect::<Vec<_>>().join(" OR ")
        );
        let captured = shape.lens.table(&name).expect("a stored table");
        self.touched.add_selected(self.connection, captured, &select, true)
    }
}
