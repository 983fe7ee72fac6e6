//! Brings a database from one version to a later one, inside its caller's transaction.
//!
//! An upgrade is repeatable: each migration's clock reads its publish time, or that of the database's
//! last write if that is later, and its random numbers are seeded. So the rows come out the same
//! today or next year.

mod change_counters;
mod counters;
mod heirs;
pub mod index_doubts;
mod inputs;
mod keys;
mod lock;
mod lookups;
mod lost_words;
mod missed_defaults;
mod orphans;
mod own_names;
mod own_triggers;
mod partings;
mod rebuild;
mod repeatable;
mod reshape;
mod shortcut;
mod soundness;
mod stale_indexes;
mod steps;
mod touched;
pub(crate) mod wording;
mod written;

use crate::App;
use crate::keys::{Dropped, Fates, LooseKey};
use crate::lens::{Captured, Lens};
use crate::names::Names;
use crate::plan::{Plan, Stage};
use crate::seeing::Columns;
use crate::sql::quote;
use crate::storage::{Storage, StoredTable};
use crate::text::Entry;
use crate::virtual_table::VirtualTable;
use change_counters::ChangeCounters;
pub use heirs::has_heirs;
pub use inputs::Inputs;
use keys::TouchedKeys;
use lock::LockTest;
use lookups::Rows;
pub use lost_words::{is_sound_by_itself, may_have_lost_words, segments_of};
pub use partings::Partings;
pub(crate) use rebuild::computes_values;
pub use repeatable::Repeatable;
pub(crate) use repeatable::may_read_clock;
use reshape::{Numbering, ReshapeOptions};
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use rusqlite::{Connection, ErrorCode};
pub use shortcut::{Lender, Part, Route, Shortcut, WrittenRows};
pub use stale_indexes::with_suspect_indexes;
use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
pub(crate) use steps::{FLUSH, STOP_DEFERRING, without_triggers};
use tidewater_model::changes::{Change, Changes, Op};
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId, Version};
use touched::Touched;

/// Captures the changes that a migration's own statements make.
pub trait Recorder {
    /// Starts capturing the tables of `lens`.
    fn watch(&mut self, lens: Arc<Lens>);
    /// Stops, and hands over the next of what was captured, until nothing is left.
    fn take(&mut self) -> Option<Changes>;
    /// The tables that the database has made for itself.
    fn own_tables(&self) -> Vec<Captured>;
    /// Hands over what has become of the parents of the watched lenses' loose keys.
    fn take_fates(&mut self) -> Fates {
        Fates::default()
    }
}

/// For a copy whose changes nobody needs.
impl Recorder for () {
    fn watch(&mut self, _: Arc<Lens>) {}

    fn take(&mut self) -> Option<Changes> {
        None
    }

    fn own_tables(&self) -> Vec<Captured> {
        Vec::new()
    }
}

/// Where an upgrade puts what would not fit in memory.
pub struct Large<'a> {
    /// A connection of its own, whose temporary database takes the keys of touched rows.
    pub keys: &'a Connection,
    /// Takes the rows' changes, in order of table and key.
    pub emit: &'a mut dyn FnMut(Change<'_>),
}

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[error("{}{cause}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct Failure {
    /// The first version that the database can't reach.
    pub version: Version,
    /// Where in that version's migration, if one statement is to blame.
    pub line: Option<u32>,
    pub cause: String,
    /// Whether the node is to blame, not the database's rows, so that another try may succeed.
    pub transient: bool,
}

/// A version's storage under its own names.
struct NamedStorage {
    storage: Storage,
    names: Names,
    lens: Arc<Lens>,
    awaited: Vec<(TableId, String)>,
    /// Each full-text table that takes its content from a table, with a column that it indexes.
    searches: Vec<(String, (TableId, ColumnId))>,
}

impl NamedStorage {
    fn new(storage: Storage, schema: &Schema, version: Version) -> Self {
        Self::with_keys(storage, schema, version, &[])
    }

    fn with_keys(storage: Storage, schema: &Schema, version: Version, dropped: &[Dropped]) -> Self {
        let mut lens = Lens::new(&storage, schema, version);
        lens.loose_keys = LooseKey::among(dropped, &storage, schema);
        let lens = Arc::new(lens);
        let mut searches = Vec::new();
        for search in VirtualTable::all(schema) {
            let sources = search.places.iter().filter_map(|at| search.source(*at));
            searches.extend(sources.map(|source| (search.name.to_owned(), source)));
        }
        Self { storage, names: Names::of(schema), lens, awaited: Vec::new(), searches }
    }

    fn rows<'a>(&'a self, connection: &'a Connection) -> Rows<'a> {
        Rows { connection, storage: &self.storage, names: &self.names }
    }

    /// The entries, with each table under the name that the database's own objects have for it.
    fn entries_for_own(&self) -> Cow<'_, [Entry]> {
        let mut entries = Cow::Borrowed(&self.lens.entries[..]);
        for (table, name) in &self.awaited {
            let entries = entries.to_mut();
            entries.retain(|it| it.table == Some(*table) || !it.name.eq_ignore_ascii_case(name));
            let awaiting = entries.iter_mut().filter(|entry| entry.table == Some(*table));
            awaiting.for_each(|entry| entry.name.clone_from(name));
        }
        entries
    }

    /// SQL for a row's rowid or NULL, and then its primary key.
    fn key(&self, table: &StoredTable, alias: &str) -> Vec<String> {
        let named = |id: &_| format!("{alias}.{}", quote(&self.names.column(table.id, *id)));
        let rowid = format!("{alias}.{}", table.rowid_name(&self.names));
        let rowid = if table.without_rowid() { "NULL".to_owned() } else { rowid };
        std::iter::once(rowid).chain(table.primary_key.iter().map(named)).collect()
    }
}

/// Deletes come first, so that replaying the changes seldom meets a unique value twice.
#[derive(Default)]
struct SortedChanges {
    deletes: Vec<u8>,
    writes: Vec<u8>,
}

impl SortedChanges {
    fn add(&mut self, change: Change<'_>) {
        change.encode(if change.op == Op::Delete { &mut self.deletes } else { &mut self.writes });
    }

    fn finish(mut self) -> Changes {
        self.deletes.append(&mut self.writes);
        Changes(self.deletes.into())
    }
}

/// Upgrades the database that `connection` has open, and returns what that did to its rows, apart
/// from `sqlite_sequence`. From version zero it makes a new database.
///
/// A transaction must be open, and be rolled back on failure. The connection must not serve
/// clients afterwards, as its clock stays fixed.
pub fn upgrade(
    connection: &Connection,
    app: &App,
    from: Version,
    to: Version,
    inputs: &Inputs,
    recorder: &mut dyn Recorder,
) -> Result<Changes, Failure> {
    let mut attempt = |to| {
        let mut run = Upgrader::new(connection, recorder, app, to);
        let mut changes = SortedChanges::default();
        let mut emit = |change: Change<'_>| changes.add(change);
        run.all(app, from, to, inputs, &mut emit).map_err(|error| run.failure(&error))?;
        Ok::<_, Failure>(changes.finish())
    };
    // Nothing can be tried again once a statement has rolled the whole transaction back.
    let undo = || connection.execute_batch("ROLLBACK TO __tw_upgrade").is_ok();
    let mut failure = match attempt(to) {
        Ok(changes) => return Ok(changes),
        Err(failure) => failure,
    };
    // Versions are taken many at a time, so find the first that fails.
    let mut reached = from;
    while reached.next() < failure.version && !failure.transient && undo() {
        let middle = Version(reached.0.midpoint(failure.version.0));
        match attempt(app.last_standing(middle).max(from)) {
            Ok(_) => reached = middle,
            Err(earlier) => failure = earlier,
        }
    }
    Err(failure)
}

/// As [`upgrade`], in bounded memory. It undoes nothing, so it needs no journal, and its failure
/// names a version that the database can't reach, which may not be the first.
pub fn upgrade_large(
    connection: &Connection,
    app: &App,
    from: Version,
    to: Version,
    inputs: &Inputs,
    recorder: &mut dyn Recorder,
    large: Large<'_>,
) -> Result<(), Failure> {
    let mut run = Upgrader::new(connection, recorder, app, to);
    let ran = TouchedKeys::in_table(large.keys).and_then(|keys| {
        run.touched = Touched(keys);
        run.all(app, from, to, inputs, large.emit)
    });
    ran.map_err(|error| run.failure(&error))
}

/// Hands over the net changes to the rows that `recorder` has captured outside any upgrade, as
/// [`upgrade_large`] does.
pub fn net_changes(
    connection: &Connection,
    lens: Option<&Lens>,
    recorder: &mut dyn Recorder,
    large: Large<'_>,
) -> rusqlite::Result<()> {
    let mut touched = Touched(TouchedKeys::in_table(large.keys)?);
    std::iter::from_fn(|| recorder.take()).try_for_each(|changes| touched.add(&changes))?;
    touched.changes(connection, lens, &recorder.own_tables(), large.emit)
}

struct Upgrader<'a> {
    connection: &'a Connection,
    recorder: &'a mut dyn Recorder,
    version: Version,
    line: Option<u32>,
    touched: Touched<'a>,
    oldest_live: Version,
    /// What each [`Action::CountOrphans`](crate::plan::Action::CountOrphans) found.
    orphans: HashMap<u32, orphans::Orphans>,
    /// A table was dropped while a deferred key was broken. SQLite only counts those, and the count
    /// relies on a drop deleting the table's rows.
    count_is_unsure: bool,
    /// The columns of which it can't be told what SQLite would have stored.
    unknowable: Columns,
    /// The tables that an earlier version of Tidewater made again, while a migration of today's
    /// runs at a home.
    heirs: Vec<TableId>,
    /// While a migration runs whose retypes are judged: their notes, and the storage that it has come to.
    retyping: Option<(Partings, Storage)>,
    /// The keys that the running migration keeps whole for older versions.
    dropped_keys: Arc<[Dropped]>,
}

impl<'a> Upgrader<'a> {
    fn new(
        connection: &'a Connection,
        recorder: &'a mut dyn Recorder,
        app: &App,
        version: Version,
    ) -> Self {
        Self {
            connection,
            recorder,
            version,
            line: None,
            touched: Touched(TouchedKeys::Memory(Default::default())),
            oldest_live: app.oldest_live(),
            orphans: HashMap::new(),
            count_is_unsure: false,
            unknowable: Columns::new(),
            heirs: Vec::new(),
            retyping: None,
            dropped_keys: Arc::default(),
        }
    }

    /// Whether a version from before the running migration is still live.
    fn has_older_readers(&self) -> bool {
        self.oldest_live < self.version
    }

    fn all(
        &mut self,
        app: &App,
        from: Version,
        to: Version,
        inputs: &Inputs,
        emit: &mut dyn FnMut(Change<'_>),
    ) -> rusqlite::Result<()> {
        let published = |version| app.version(version).ok_or_else(|| no_version(version));
        let plan =
            |version| Plan::of(&*published(version)?).map_err(|error| unavailable(error.message));
        let shape_of = |version| -> rusqlite::Result<NamedStorage> {
            Ok(match version {
                Version(0) => NamedStorage::new(Storage::default(), &Schema::default(), version),
                _ => {
                    NamedStorage::new(plan(version)?.storage, &published(version)?.schema, version)
                }
            })
        };
        tidewater_sqlite::spill_rowids(self.connection);
        // An attempt that failed may have left some.
        self.recorder.take_fates();
        inputs.earlier_rows.iter().try_for_each(|rows| self.touched.add(rows))?;
        self.connection.execute_batch("SAVEPOINT __tw_upgrade")?;
        self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        let mut shape = shape_of(from)?;
        self.connection.execute_batch(steps::STOP_DEFERRING)?;
        let (last, mut functions) = (shape_of(to)?, None);
        // No version has read a new database's values, so it has none to lose.
        let nothing = Storage::default();
        let spares = inputs.is_home || Plan::is_current(&*published(to)?);
        let goal = if from == Version(0) { &nothing } else { &last.storage };
        let is_replay = !inputs.is_home && from > Version(0);
        let numbering = match () {
            () if from == Version(0) || inputs.earlier_rows.is_some() => Numbering::Spread,
            () if inputs.is_home => Numbering::Kept,
            () => Numbering::Dense,
        };
        let missed = &app.flaws().missed_defaults;
        let is_converted = |it| app.stored(it).is_some_and(|it| it.is_converted());
        let way = ReshapeOptions {
            merge: None,
            checks_keys: true,
            goal,
            spares,
            read: None,
            missed,
            numbering,
            counts_empty_copies: is_converted(to),
        };
        if spares && from > Version(0) && from < to {
            own_names::check(&crate::text::read(self.connection)?, app, &shape.lens, [from, to])?;
        }
        let alters = |it| partings::may_part(app, it);
        let judges = inputs.is_home && app.path(from, to).any(alters);
        let partings = inputs.partings.clone().or_else(|| judges.then(Partings::default));
        let partings = partings.filter(|_| Version(0) < from && from < to);
        if let Some(partings) = &partings {
            partings.meet(shape.rows(self.connection), &shape.storage)?;
        }
        for version in app.path(from, to) {
            // A home may have the orphans of a version that an earlier version of Tidewater ran.
            if let Some(partings) = partings.as_ref().filter(|_| alters(version))
                && (inputs.is_home || Plan::is_current(&*published(version)?))
            {
                self.version = version;
                self.retyping = Some((partings.clone(), plan(Version(version.0 - 1))?.storage));
            }
            if inputs.runs(version) && app.changes_rows(version) {
                self.version = version;
                let connection = self.connection;
                let (repeatable, change_counters) = match &mut functions {
                    Some(functions) => functions,
                    none => none.insert((
                        Repeatable::install(connection)?,
                        ChangeCounters::install(connection)?,
                    )),
                };
                let running = plan(version)?;
                self.dropped_keys = app
                    .dropped_for_migration(&*published(version)?, &running)
                    .map_err(|error| unavailable(error.message))?
                    .into();
                let Plan { mut stages, secret, .. } = running;
                self.unknowable.clear();
                if (inputs.is_home || secret.is_some()) && from > Version(0) {
                    let before = plan(Version(version.0 - 1))?;
                    self.unknowable = before.retypes.unknowable(&before.storage);
                }
                let is_guarded = inputs.is_home && secret.is_some();
                self.heirs =
                    app.flaws().heirs.iter().filter(|_| is_guarded).map(|it| it.1).collect();
                let mut now = published(version)?.published_at;
                if secret.is_some() {
                    now = now.max(inputs.last_write);
                }
                match inputs.key(from == Version(0), secret) {
                    Some(key) => repeatable.start_keyed(now, key, version),
                    None => repeatable.start(now, inputs.db, version),
                }
                tidewater_sqlite::seed_rowids(connection, version.0.into());
                change_counters.reset(is_replay && Plan::is_earlier(&*published(version)?));
                let mut older = None;
                if Plan::is_earlier(&*published(version)?) {
                    let guards = inputs.is_home && from > Version(0);
                    stages = crate::earlier::converting_for_filters(app, version, stages, guards);
                    let before = Version(version.0 - 1);
                    older = app.version(before).filter(|_| guards && self.has_older_readers());
                }
                let way = ReshapeOptions {
                    read: older.as_ref().map(|it| &it.schema),
                    counts_empty_copies: is_converted(version),
                    ..way
                };
                let lock = match stages.last() {
                    None => LockTest::default(),
                    Some(end) => {
                        let end = (&end.storage, &Names::of(&end.schema));
                        LockTest::new(
                            app,
                            &*published(version)?,
                            [(&shape.storage, &shape.names), end],
                        )?
                    }
                };
                let forbidden = lock.count(connection)?;
                for stage in stages {
                    shape = self.stage(shape, stage, way, change_counters)?;
                }
                inputs.has_drawn.set(repeatable.has_drawn());
                self.line = None;
                self.restore_written(&shape, &|_, _| true)?;
                steps::drop_temporary_tables(connection)?;
                self.settle_children(&shape)?;
                lock.check(connection, &forbidden)?;
            }
            if self.retyping.is_some() {
                self.note_partings(&shape, &plan(version)?.storage, false)?;
                self.retyping = None;
            }
        }
        (self.version, self.line) = (to, None);
        reshape::reshape(self.connection, &shape, &last, way, &mut self.touched)?;
        if inputs.is_home && from > Version(0) {
            if let Some(partings) = &partings
                && let Some(failure) =
                    partings.find_orphaning(self.connection, (app, to), &|_| true)?
            {
                return Err(misfit(failure.cause));
            }
            self.refuse_heirs(app, [from, to])?;
            let logged = if inputs.owes_defaults { Version(0) } else { from };
            self.write_missed_defaults(app, &last, logged)?;
        }
        if inputs.checks_entries {
            stale_indexes::repair(self.connection)?;
        }
        if inputs.checks_indexes {
            self.repair_indexes(&last)?;
        }
        if inputs.checks_entries {
            let marks = index_doubts::raising(self.connection)?;
            self.recorded(&last, |connection| connection.execute_batch(&marks))?;
        }
        if inputs.is_bare {
            for table in VirtualTable::all(&published(to)?.schema) {
                self.recorded(&last, |it| it.execute_batch(table.tokens.text(table.tokens.all())))?;
            }
        }
        self.touched.changes(
            self.connection,
            Some(&last.lens),
            &self.recorder.own_tables(),
            emit,
        )?;
        self.connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, true).map(drop)
    }

    fn stage(
        &mut self,
        before: NamedStorage,
        stage: Stage,
        way: ReshapeOptions,
        change_counters: &ChangeCounters,
    ) -> rusqlite::Result<NamedStorage> {
        let Stage { line, schema, storage, checks_keys, merge, awaited, steps } = stage;
        let (version, dropped) = (self.version, self.dropped_keys.clone());
        let named = |storage| NamedStorage {
            awaited: awaited.clone(),
            ..NamedStorage::with_keys(storage, &schema, version, &dropped)
        };
        let mut shape = named(storage.clone());
        self.line = steps.is_empty().then_some(line);
        self.reach(&before, &shape, ReshapeOptions { merge: merge.as_ref(), checks_keys, ..way })?;
        if steps.is_empty() {
            return Ok(shape);
        }
        self.convert_written(&shape)?;
        let read = own_triggers::columns_read(self.connection, &shape, &schema)?;
        for step in steps {
            self.line = Some(step.line);
            let wanted = (!read.is_empty())
                .then(|| own_triggers::storage_for(&step.action, &storage, &schema, &read));
            if let Some(next) = wanted.filter(|it| *it != shape.storage).map(named) {
                self.reach(&shape, &next, ReshapeOptions { checks_keys: false, ..way })?;
                self.convert_written(&next)?;
                shape = next;
            }
            self.step(&shape, step.action, change_counters)?;
            self.refuse_misreading(&shape, &read)?;
        }
        Ok(shape)
    }

    fn reach(
        &mut self,
        from: &NamedStorage,
        to: &NamedStorage,
        way: ReshapeOptions,
    ) -> rusqlite::Result<()> {
        self.restore_written(from, &|table, column| {
            written::ends_between([from, to], way.merge.is_some(), table, column)
        })?;
        self.note_partings(from, &to.storage, way.merge.is_some())?;
        reshape::reshape(self.connection, from, to, way, &mut self.touched)?;
        // A cascade may fire one of the database's own triggers.
        to.lens.fit(self.connection)
    }

    /// Comes as the running migration takes rows of this shape to another storage. A merge is tested as
    /// SQLite tests a rebuild.
    fn note_partings(
        &mut self,
        shape: &NamedStorage,
        next: &Storage,
        merges: bool,
    ) -> rusqlite::Result<()> {
        let Some((partings, reached)) = &mut self.retyping else { return Ok(()) };
        if !merges {
            partings.note(shape.rows(self.connection), self.version, [reached, next])?;
        }
        reached.clone_from(next);
        Ok(())
    }

    /// Notes the rows that `work` touches.
    fn recorded(
        &mut self,
        shape: &NamedStorage,
        work: impl FnOnce(&Connection) -> rusqlite::Result<()>,
    ) -> rusqlite::Result<()> {
        self.recorder.watch(shape.lens.clone());
        let ran = work(self.connection);
        while let Some(changes) = self.recorder.take() {
            if ran.is_ok() {
                self.touched.add(&changes)?;
            }
        }
        ran
    }

    fn failure(&self, error: &rusqlite::Error) -> Failure {
        use ErrorCode::{DatabaseBusy, OutOfMemory, SystemIoFailure};
        let code = error.sqlite_error_code();
        let transient = matches!(code, Some(DatabaseBusy | OutOfMemory | SystemIoFailure));
        let cause = crate::sql::cause(error).replace(rebuild::NEW, "");
        Failure { version: self.version, line: self.line, cause, transient }
    }
}

/// Is in the cause of each failure that retiring the versions before the failed one would end.
pub const FOR_OLDER_VERSIONS: &str = "older versions still ";

/// The error for a database whose contents don't fit a version.
fn misfit(cause: String) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(
        rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_ERROR),
        Some(cause),
    )
}

fn no_version(version: Version) -> rusqlite::Error {
    unavailable(format!("there is no version {version}"))
}

pub(crate) fn unavailable(cause: String) -> rusqlite::Error {
    rusqlite::Error::SqliteFailure(
        rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_BUSY),
        Some(cause),
    )
}
