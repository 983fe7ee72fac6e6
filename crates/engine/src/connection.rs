//! A connection with its prepared statements, fit for every database that has its key.

use crate::PAGE_BYTES;
use crate::header::Fingerprint;
use crate::host::Host;
use crate::meter::Stop;
use crate::pragmas::Settings;
use crate::runner::IndexUse;
use crate::shape::{Own, Shape};
use crate::sqlite::{File, Handle, Prepared, prefetch};
use crate::statistics::{Digest, Name};
use crate::syntax::Kind;
use crate::tree_roots::TreeRoots;
use rusqlite::config::DbConfig;
use rusqlite::limits::Limit;
use rustc_hash::{FxBuildHasher, FxHashMap};
use std::hash::BuildHasher;
use std::sync::Arc;
use tidewater_model::limits;
use tidewater_model::sql::Columns;
use tidewater_schema::Part;
use tidewater_sqlite::sharing::{self, LoadedSchema};

/// Each of the two generations holds this many statements or bytes, with at most this much text each.
/// An ORM has about ten for each table, and preparing one costs ten times as much as running it.
const CACHED_STATEMENTS: usize = 2048;
const CACHED_BYTES: usize = 6 << 20;
const CACHED_SQL_BYTES: usize = 4096;

/// Stands for the lens in the key of a connection that has loaded a [`Part`].
const NO_CLIENT: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Key {
    pub fingerprint: Fingerprint,
    pub lens: Option<u64>,
    pub settings: Settings,
    /// Whether it keeps tables that were made again from inheriting children.
    pub guards_parents: bool,
}

impl Key {
    pub fn of_part(part: &Part) -> Self {
        let (fingerprint, settings) = (part.digest(), Settings::default());
        Self { fingerprint, lens: Some(NO_CLIENT), settings, guards_parents: false }
    }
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
    /// It has committed a new fingerprint, which SQLite has yet to see as the schema's cookie.
    pub has_old_cookie: bool,
    /// An earlier version of Tidewater changed its database's schema unnoticed. The next write
    /// catches up.
    pub missed_ddl: bool,
    /// How often its statements have been dropped for a change of schema.
    pub reloads: u64,
    /// As [`Connection::fit`] left it.
    fitted: LoadedSchema,
    fixed_bytes: usize,
}

impl Connection {
    /// Opens one on the database that the thread is serving.
    pub fn open(key: Key, own: Own, host: &Host<'_>) -> Result<Self, Stop> {
        Self::for_clients(key, open_handle(host)?, own, host)
    }

    /// Opens one that knows none of the database's [own tables](crate::own_tables).
    pub fn open_shared(key: Key, rest: &Part, host: &Host<'_>) -> Result<Self, Stop> {
        Self::with_only(rest, host, |handle| Self::for_clients(key, handle, Own::default(), host))
    }

    fn for_clients(key: Key, handle: Handle, own: Own, host: &Host<'_>) -> Result<Self, Stop> {
        let shape = Arc::new(Shape::read(&handle, own)?);
        let mut connection = Self::new(key, handle, shape);
        connection.fit(host, Settings::default())?;
        key.settings.apply(&connection.handle, Settings::default())?;
        // A fitting that was cut short may have passed over objects, and must not reach the pool.
        host.meter.carry_on(0)?;
        metrics::counter!("tidewater_engine_connections_opened_total").increment(1);
        Ok(connection)
    }

    /// Opens one for upgrades, which knows only a part of the schema.
    pub fn open_part(part: &Part, host: &Host<'_>) -> rusqlite::Result<Self> {
        Self::with_only(part, host, |handle| {
            let fitted = LoadedSchema::of(&handle);
            Ok(Self { fitted, ..Self::new(Key::of_part(part), handle, Arc::default()) })
        })
    }

    /// The draft must hide its cookie, and have nothing uncommitted.
    fn with_only<E: From<rusqlite::Error>>(
        part: &Part,
        host: &Host<'_>,
        finish: impl FnOnce(Handle) -> Result<Self, E>,
    ) -> Result<Self, E> {
        if host.meter.is_inline() || host.draft.borrow_mut().hide_schema().is_err() {
            let stopped = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_INTERRUPT);
            return Err(rusqlite::Error::SqliteFailure(stopped, None).into());
        }
        let handle = open_handle(host)?;
        handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
        // These pages are never kept, so even a full database has room for them.
        let most_bytes = host.most_database_bytes.replace(u64::MAX);
        part.load(&handle)?;
        let connection = finish(handle)?;
        host.most_database_bytes.set(most_bytes);
        assert!(connection.handle.forget_pages(), "loading leaves no transaction open");
        host.draft.borrow_mut().roll_back();
        Ok(connection)
    }

    fn new(key: Key, handle: Handle, shape: Arc<Shape>) -> Self {
        let statements = Statements::default();
        // The engine describes a database's own tables twice more.
        let fixed_bytes = handle.bytes() + 2 * shape.own.encode().len();
        Self {
            statements,
            handle,
            key,
            shape,
            altered: false,
            tainted: false,
            has_old_cookie: false,
            missed_ddl: false,
            reloads: 0,
            fitted: LoadedSchema::default(),
            fixed_bytes,
        }
    }

    pub fn bytes(&self) -> usize {
        self.fixed_bytes
            + self.statements.young_bytes
            + self.statements.old_bytes
            + self.statements.asked_bytes
    }

    /// Loads the schema again if it has changed, and makes it that of the client's version.
    pub fn reload(&mut self, host: &Host<'_>) -> rusqlite::Result<()> {
        self.statements = Statements::default();
        self.reloads += 1;
        // A cached one would have the cookie from before DDL that failed, and find nothing amiss.
        self.handle.execute("SELECT 1 FROM main.sqlite_schema LIMIT 0", [])?;
        self.fit(host, self.key.settings)
    }

    /// `settings` are those that are in force.
    fn fit(&mut self, host: &Host<'_>, settings: Settings) -> rusqlite::Result<()> {
        let defend = |on| self.handle.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, on);
        let lens = host.capture.borrow().lens.clone();
        if let Some(lens) = lens {
            defend(false)?;
            settings.setting_aside(&self.handle, || lens.fit(&self.handle))?;
            sharing::reload_schema_on_rollback(&self.handle);
        }
        self.fitted = LoadedSchema::of(&self.handle);
        defend(!self.key.settings.loading).map(drop)
    }

    /// Whether SQLite has neither changed nor reloaded the schema since it was fitted.
    pub fn has_its_schema(&self) -> bool {
        LoadedSchema::of(&self.handle) == self.fitted
    }

    /// Whether the database that the thread is serving really has the schema of this key.
    pub fn matches_database(&self) -> bool {
        self.shape.fingerprint(&self.handle) == Ok(self.key.fingerprint) && self.has_its_schema()
    }

    /// Drops what it knows of its database, but for pages. Returns whether that was all.
    pub fn forget_database(&mut self) -> bool {
        if self.altered || self.tainted || !self.has_its_schema() {
            return false;
        }
        // They cache settings, layouts and sizes, and not all of those are in the fingerprint.
        if self.shape.has_virtual_tables && sharing::close_virtual_tables(&self.handle) {
            self.statements.retain(|statement| !statement.prepared.uses_virtual_tables());
        }
        !sharing::has_opened_temp(&self.handle)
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
    /// As its client wrote it, once it has been kept.
    pub text: Box<str>,
    /// The [statistics](crate::statistics) that it was planned by.
    pub basis: Option<Digest>,
    pub prepared: Prepared,
    pub kind: Kind,
    pub writes: bool,
    pub inserts: bool,
    /// Whether it may [run ahead](crate::ahead) of a missing page.
    pub may_run_ahead: bool,
    pub roots: TreeRoots,
    pub reads_remnants: bool,
    pub index_use: IndexUse,
    pub parameters: Vec<Option<String>>,
    pub columns: Columns,
    /// The memory that it takes.
    pub bytes: usize,
    pub usual_reply_bytes: usize,
}

/// The hash of a statement's text. Of two that share one, only the later is kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TextHash(u64);

impl TextHash {
    pub fn of(sql: &str) -> Self {
        Self(FxBuildHasher.hash_one(sql))
    }

    fn with(self, basis: Option<Digest>) -> Self {
        Self(self.0 ^ basis.map_or(0, |it| u128::from_le_bytes(it) as u64))
    }
}

/// When the young generation fills, the old one goes: those that were not used meanwhile.
#[derive(Default)]
pub struct Statements {
    young: FxHashMap<TextHash, Box<Statement>>,
    old: FxHashMap<TextHash, Box<Statement>>,
    young_bytes: usize,
    old_bytes: usize,
    /// What the planner has asked about for each text, where there were statistics.
    asked: FxHashMap<TextHash, Box<[Name]>>,
    asked_bytes: usize,
}

impl Statements {
    pub fn asked_for(&self, hash: TextHash) -> Option<&[Name]> {
        self.asked.get(&hash).map(|it| &**it)
    }

    pub fn note_asked(&mut self, hash: TextHash, names: Box<[Name]>) {
        if self.asked_bytes > CACHED_BYTES / 8 {
            (self.asked, self.asked_bytes) = Default::default();
        }
        self.asked_bytes += size_of_val(&*names) + 2 * size_of::<(TextHash, Box<[Name]>)>();
        self.asked.insert(hash, names);
    }

    pub fn take(
        &mut self,
        hash: TextHash,
        sql: &str,
        basis: Option<Digest>,
    ) -> Option<Box<Statement>> {
        let hash = hash.with(basis);
        let (statement, bytes) = match self.young.remove(&hash) {
            Some(young) => (young, &mut self.young_bytes),
            None => (self.old.remove(&hash)?, &mut self.old_bytes),
        };
        prefetch(&raw const *statement, size_of::<Statement>());
        statement.prepared.prefetch();
        prefetch(statement.text.as_ptr(), statement.text.len());
        statement.prepared.prefetch_program();
        *bytes -= statement.bytes;
        (*statement.text == *sql && statement.basis == basis).then_some(statement)
    }

    /// Of some that read or write rows, the young first.
    pub fn texts(&self) -> Vec<Box<str>> {
        let all = self.young.values().chain(self.old.values()).filter(|it| it.kind == Kind::Rows);
        all.take(CACHED_STATEMENTS / 2).map(|it| it.text.clone()).collect()
    }

    fn retain(&mut self, keep: impl Fn(&Statement) -> bool) {
        let generations =
            [(&mut self.young, &mut self.young_bytes), (&mut self.old, &mut self.old_bytes)];
        for (statements, bytes) in generations {
            let dropped = statements.extract_if(|_, statement| !keep(statement));
            *bytes -= dropped.map(|(_, statement)| statement.bytes).sum::<usize>();
        }
    }

    /// Drops a statement that is not worth keeping.
    pub fn put(&mut self, hash: TextHash, sql: &str, mut statement: Box<Statement>) {
        if statement.text.is_empty() {
            let is_rare =
                matches!(statement.kind, Kind::Ddl | Kind::Explain | Kind::Vacuum | Kind::Reindex);
            if is_rare || sql.len() > CACHED_SQL_BYTES {
                return;
            }
            statement.text = sql.into();
        }
        if self.young.len() >= CACHED_STATEMENTS || self.young_bytes >= CACHED_BYTES {
            self.old = std::mem::take(&mut self.young);
            self.old_bytes = std::mem::take(&mut self.young_bytes);
        }
        self.young_bytes += statement.bytes;
        self.young_bytes -=
            self.young.insert(hash.with(statement.basis), statement).map_or(0, |it| it.bytes);
    }
}
