//! A copy as a plain SQLite file, so that two can be open at once and compared.

use crate::pages::{Reader, Store};
use crate::{Shared, failed};
use rusqlite::{Connection, OpenFlags};
use std::io::{BufWriter, Write};
use tempfile::NamedTempFile;
use tidewater_engine::{Context, Page};
use tidewater_model::Result;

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
        let connection =
            Connection::open_with_flags(&file, OpenFlags::SQLITE_OPEN_READ_ONLY).map_err(failed)?;
        // One long transaction spares each lookup a round of file locks.
        connection.execute_batch("BEGIN").map_err(failed)?;
        Ok(Self { connection, _file: file })
    }
}
