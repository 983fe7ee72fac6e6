//! A copy as a plain SQLite file, so that two can be open at once and compared.

use crate::load::{Loader, RowStream};
use crate::pages::{Reader, Store};
use crate::{Shared, failed, read_ahead};
use rusqlite::Connection;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use tempfile::NamedTempFile;
use tidewater_engine::{Context, PAGE_BYTES, Page, page_before_file, start_loading};
use tidewater_model::Result;
use tidewater_model::schema::Table;

/// It is deleted when dropped.
pub struct OpenFile {
    pub connection: Connection,
    file: NamedTempFile,
}

impl OpenFile {
    pub fn new(shared: &Shared, store: &Store) -> Result<Self> {
        let file = NamedTempFile::new_in(&shared.folder).map_err(failed)?;
        let mut out = BufWriter::with_capacity(1 << 20, file.as_file());
        let write = |page: &Page| out.write_all(page).map_err(failed);
        shared.engine.read_main_file(Context::new(&mut Reader::new(store), None), write)?;
        out.into_inner().map_err(failed)?;
        let connection = Connection::open(&file).map_err(failed)?;
        start_loading(&connection).map_err(failed)?;
        // One long transaction spares each lookup a round of file locks.
        let begin = "PRAGMA journal_mode = OFF; PRAGMA cache_size = -32768; BEGIN";
        connection.execute_batch(begin).map_err(failed)?;
        Ok(Self { connection, file })
    }

    pub fn bytes(&self) -> Result<u64> {
        let pages =
            self.connection.pragma_query_value(None, "page_count", |row| row.get::<_, u32>(0));
        Ok(u64::from(pages.map_err(failed)?) * PAGE_BYTES as u64)
    }

    /// Its pages, after the first of a copy that is `like` it. See [`page_before_file`].
    pub fn to_store(&self, shared: &Shared, like: &Store) -> Result<Store> {
        self.connection.execute_batch("COMMIT; BEGIN").map_err(failed)?;
        let (count, mut first) = ((self.bytes()? / PAGE_BYTES as u64) as u32, [[0; PAGE_BYTES]]);
        like.read(0, &mut first).map_err(failed)?;
        let first = page_before_file(&first[0], count)?;
        let read = |start: u32, run: &mut [Page]| {
            let (header, rest) = run.split_at_mut(usize::from(start == 0));
            header.fill(first);
            let offset = u64::from(start.saturating_sub(1)) * PAGE_BYTES as u64;
            self.file.as_file().read_exact_at(rest.as_flattened_mut(), offset)
        };
        Store::filled(&shared.folder, 1 + count, read).map_err(failed)
    }

    /// From now on, triggers fire and constraints hold.
    pub fn stop_loading(&mut self) -> Result<()> {
        self.connection.execute_batch("COMMIT").map_err(failed)?;
        self.connection = Connection::open(&self.file).map_err(failed)?;
        // A statement that fails may have to be undone.
        let begin = "PRAGMA synchronous = OFF; PRAGMA cache_size = -32768; BEGIN";
        self.connection.execute_batch(begin).map_err(failed)
    }

    pub fn write(&self, table: &Table, rows: RowStream, changes: bool) -> Result<()> {
        Loader::new(table, read_ahead(rows), changes)
            .write(&self.connection, &mut { usize::MAX })
            .map(drop)
    }
}
