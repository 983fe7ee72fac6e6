//! A connection with its prepared statements, fit for every database that has its key.

use crate::PAGE_BYTES;
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::pragmas::Settings;
use crate::shape::{Own, Shape};
use crate::sqlite::{File, Handle, Prepared};
use crate::syntax::Kind;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use tidewater_model::limits;
use tidewater_model::sql::Columns;

/// Each of the two generations holds this many statements or bytes, with at most this much text each.
const CACHED_STATEMENTS: usize = 128;
const CACHED_BYTES: usize = 1 << 20;
const CACHED_SQL_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub fingerprint: Fingerprint,
    pub lens: Option<u64>,
    pub settings: Settings,
}

pub struct Connection {
    /// Before the handle, so that it is dropped first.
    pub statements: Statements,
    pub handle: Handle,
    pub key: Key,
    pub shape: Arc<Shape>,
    /// It has run DDL, so its schema may be that of no database.
    pub altered: bool,
    /// It holds something else that the next tenant must not inherit.
    pub tainted: bool,
    pub last_thread: Option<std::thread::ThreadId>,
    fixed_bytes: usize,
}

impl Connection {
    /// Opens one on the database that the thread is serving.
    pub fn open(key: Key, own: Own, host: &Host<'_>) -> Result<Self, Stop> {
        let handle = open_handle(host)?;
        let shape = Arc::new(Shape::read(&handle, own)?);
        let statements = Statements::default();
        // The engine describes a database's own tables twice more.
        let fixed_bytes = handle.bytes() + 2 * shape.own.encode().len();
        let (altered, tainted) = (false, false);
        let connection = Self {
            statements,
            handle,
            key,
            shape,
            altered,
            tainted,
            last_thread: None,
            fixed_bytes,
        };
        connection.fit(host)?;
        key.settings.apply(&connection.handle, Settings::default())?;
        metrics::counter!("tidewater_engine_connections_opened_total").increment(1);
        Ok(connection)
    }

    pub fn bytes(&self) -> usize {
        self.fixed_bytes + self.statements.young_bytes + self.statements.old_bytes
    }

    /// Makes the loaded schema that of the client's version.
    pub fn fit(&self, host: &Host<'_>) -> rusqlite::Result<()> {
        let defend = |on| self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, on);
        let lens = host.capture.borrow().lens.clone();
        if let Some(lens) = lens {
            defend(false)?;
            lens.fit(&self.handle)?;
        }
        defend(!self.key.settings.loading).map(drop)
    }
}

/// Also lays out the main file, if the database has none yet.
pub fn open_handle(host: &Host<'_>) -> rusqlite::Result<Handle> {
    let handle = Handle::open(File::Main)?;
    let is_new = host.draft.borrow().page_count(File::Main) == 0;
    if is_new {
        // Auto-vacuum keeps root pages together at the start, so equal schemas have equal roots.
        handle.execute_batch(&format!(
            "PRAGMA page_size = {PAGE_BYTES}; PRAGMA auto_vacuum = INCREMENTAL"
        ))?;
    }
    // Temporary "files" are memory too, but memory that the meter counts.
    handle.execute_batch("PRAGMA journal_mode = MEMORY; PRAGMA temp_store = FILE")?;
    handle.set_limit(Limit::SQLITE_LIMIT_SQL_LENGTH, limits::SQL_BYTES as i32)?;
    handle.set_limit(Limit::SQLITE_LIMIT_LENGTH, limits::ROW_BYTES as i32)?;
    Ok(handle)
}

pub struct Statement {
    pub prepared: Prepared,
    pub kind: Kind,
    pub writes: bool,
    pub checks_integrity: bool,
    pub parameters: Vec<Option<String>>,
    pub columns: Columns,
    /// The memory that it takes.
    pub bytes: usize,
}

/// When the young generation fills, the old one goes: those that were not used meanwhile.
#[derive(Default)]
pub struct Statements {
    young: FxHashMap<Box<str>, Statement>,
    old: FxHashMap<Box<str>, Statement>,
    young_bytes: usize,
    old_bytes: usize,
}

impl Statements {
    pub fn take(&mut self, sql: &str) -> Option<(Box<str>, Statement)> {
        let young = self.young.remove_entry(sql).inspect(|it| self.young_bytes -= it.1.bytes);
        young.or_else(|| self.old.remove_entry(sql).inspect(|it| self.old_bytes -= it.1.bytes))
    }

    /// `None` for a statement that is not worth keeping.
    pub fn key(sql: &str, statement: &Statement) -> Option<Box<str>> {
        let repeats =
            !matches!(statement.kind, Kind::Ddl | Kind::Explain | Kind::Vacuum | Kind::Upkeep);
        (repeats && sql.len() <= CACHED_SQL_BYTES).then(|| sql.into())
    }

    pub fn put(&mut self, sql: Box<str>, statement: Statement) {
        if self.young.len() >= CACHED_STATEMENTS || self.young_bytes >= CACHED_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
        }
        self.young_bytes += statement.bytes;
        self.young.insert(sql, statement);
    }
}
