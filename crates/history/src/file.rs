//! A copy as a plain SQLite file, so that two can be open at once and compared.

use crate::load::{Loader, key_values};
use crate::pages::{Reader, Store};
use crate::{Shared, failed, tables, wait};
use futures::{StreamExt, TryStreamExt, stream};
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_TRIGGER;
use std::io::{BufWriter, Write};
use tempfile::NamedTempFile;
use tidewater_engine::{Context, Page};
use tidewater_lake::Database;
use tidewater_model::{Result, TableId};
use tidewater_transfer::Keys;

const TABLES_AT_ONCE: usize = 16;

/// It is deleted when dropped.
pub struct OpenFile {
    pub connection: Connection,
    _file: NamedTempFile,
}

impl OpenFile {
    pub fn new(shared: &Shared, store: &Store) -> Result<Self> {
        let file = NamedTempFile::new_in(&shared.folder).map_err(failed)?;
        let mut out = BufWriter::with_capacity(1 << 20, file.as_file());
        let write = |page: &Page| out.write_all(page).map_err(failed);
        shared.engine.read_main_file(Context::new(&mut Reader::new(store, None), None), write)?;
        out.into_inner().map_err(failed)?;
        let connection = Connection::open(&file).map_err(failed)?;
        connection.set_db_config(SQLITE_DBCONFIG_ENABLE_TRIGGER, false).map_err(failed)?;
        // One long transaction spares each lookup a round of file locks.
        let begin = "PRAGMA journal_mode = OFF; PRAGMA foreign_keys = OFF; \
                     PRAGMA ignore_check_constraints = ON; BEGIN";
        connection.execute_batch(begin).map_err(failed)?;
        Ok(Self { connection, _file: file })
    }

    /// Takes the file from one state to a later one of the same schema, and adds the keys that
    /// changed. `AUTOINCREMENT` counters are not kept up.
    pub fn roll_forward(
        &self,
        shared: &Shared,
        [from, to]: [&Database; 2],
        changed: &mut Keys,
    ) -> Result<()> {
        let mut tables = tables::stored(shared.release(to.app, to.version)?.app.as_ref(), to)?;
        tables.retain(|table| table.id != TableId::SEQUENCE && from.position() != to.position());
        let reads = tables.iter().map(|table| shared.lake.changes(from, to, table.id).try_concat());
        let reads = stream::iter(reads.collect::<Vec<_>>()).buffered(TABLES_AT_ONCE);
        let changes: Vec<_> = wait(reads.try_collect())?;
        for (table, rows) in tables.iter().zip(changes).filter(|(_, rows)| !rows.is_empty()) {
            rows.iter().for_each(|row| changed.add(&table.name, key_values(row.key())));
            let mut loader = Loader::new(table, stream::iter([Ok(rows)]).boxed(), true)?;
            loader.write(&self.connection, &mut { usize::MAX })?;
        }
        Ok(())
    }
}
