//! A private copy of one database at one LSN. It has the whole schema from the start, and gets each
//! table's rows when they are first needed. Of a large table it may get just a part.

use crate::apps::Release;
use crate::clashes::doubtful_tables;
use crate::file::OpenFile;
use crate::load::{Loader, RowStream};
use crate::pages::{Folder, Reader, Store};
use crate::partial::{Layout, Need, Partials, Progress, TableSource};
use crate::room::SMALL_BYTES;
use crate::{Shared, failed, tables, wait};
use futures::future::{join_all, try_join_all};
use futures::{StreamExt, stream};
use rusqlite::Connection;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_engine::{Allowance, App, Context, PAGE_BYTES, Upgraded, is_write};
use tidewater_lake::Database;
use tidewater_model::changes::Changes;
use tidewater_model::schema::{ObjectKind, Table};
use tidewater_model::{Code, Lsn, Moment, Result, TableId, Timestamp, Version};
use tidewater_schema::sql::mentions;
use tidewater_schema::{Inputs, Partings, retyped_columns};

/// Rows are written in transactions of about this many bytes, which bounds the memory they take.
const BYTES_AT_ONCE: usize = 16 << 20;
const TABLES_AT_ONCE: usize = 16;
/// From this size of a scan on, rows go into a plain file. SQLite then keeps the pages of their indexes at
/// hand, where each of those transactions would read, compare and write them again.
const FILE_BYTES: u64 = 16 << 20;

pub struct Copy {
    pub database: Arc<Database>,
    pub release: Arc<Release>,
    pub store: Store,
    pub tables: Vec<Slot>,
    /// The root pages of the tables that are not up to date, each with its place in `tables`.
    pub missing: HashMap<u32, usize>,
    pub partials: Partials,
}

#[derive(Clone)]
pub struct Slot {
    pub table: Arc<Table>,
    roots: Vec<u32>,
    /// The state whose rows it holds, if any.
    as_of: Option<Arc<Database>>,
    /// Whether later changes can be applied to those rows.
    pub rolls_forward: bool,
}

pub struct Migrated {
    /// The tables whose rows the migrations wrote.
    pub touched: BTreeSet<TableId>,
    /// The first version that the rows don't fit, and why.
    pub failure: Option<(Version, String)>,
}

impl Copy {
    /// With the schema, and no rows yet.
    pub fn new(shared: &Shared, database: Arc<Database>) -> Result<Self> {
        let release = shared.live_release(database.app, database.version)?;
        let store = release.new_database(shared)?;
        let stored = tables::stored(release.app.as_ref(), &database)?;
        let own = database.own_schema.as_deref().map(tables::definitions);
        let (tables, missing, partials) = Default::default();
        let mut copy = Self { database, release, store, tables, missing, partials };
        if let Some((first, rest)) = own {
            let run = |copy: &Connection| {
                first.iter().chain(&rest).try_for_each(|sql| copy.execute_batch(sql))
            };
            copy.edit(shared, |copy| run(copy).map_err(failed))?;
        }
        let mut doubtful = Vec::new();
        if stored.iter().map(|it| &it.sql).chain(&copy.indexes()).any(|sql| mentions(sql, "like")) {
            copy.edit(shared, |copy| doubtful_tables(copy).map(|found| doubtful = found))?;
        }
        let all_roots =
            shared.engine.root_pages(Context::new(&mut Reader::new(&copy.store), None))?;
        for table in stored {
            let its_own =
                all_roots.iter().filter(|(_, name)| name.eq_ignore_ascii_case(&table.name));
            let roots: Vec<_> = its_own.map(|(page, _)| *page).collect();
            if !roots.is_empty() {
                let rolls_forward = !doubtful.iter().any(|on| on.eq_ignore_ascii_case(&table.name));
                copy.tables.push(Slot {
                    table: Arc::new(table),
                    roots,
                    as_of: None,
                    rolls_forward,
                });
            }
        }
        copy.start(shared)
    }

    fn indexes(&self) -> Vec<String> {
        let schemas = tables::schemas(self.release.app.as_ref(), &self.database);
        let objects = schemas.iter().flat_map(|it| &it.objects);
        objects.filter(|it| it.kind == ObjectKind::Index).map(|it| it.sql.clone()).collect()
    }

    /// Reads the lake from now on at a moment that has the same state. The one that it was made for
    /// may have expired.
    pub fn read_at(&mut self, database: &Arc<Database>) {
        self.database = database.clone();
        self.partials.read_at(database);
    }

    /// A copy at a later LSN that starts from this one's rows, if the schema is the same.
    pub fn roll_forward(&self, shared: &Shared, database: &Arc<Database>) -> Result<Option<Self>> {
        if (database.version, &database.own_schema)
            != (self.database.version, &self.database.own_schema)
        {
            return Ok(None);
        }
        let copy = Self {
            database: database.clone(),
            release: self.release.clone(),
            store: self.store.try_clone(&shared.folder).map_err(failed)?,
            tables: self.tables.clone(),
            missing: HashMap::new(),
            partials: Partials::default(),
        };
        copy.start(shared).map(Some)
    }

    /// FTS5's settings are loaded at once, as a shared connection may not read them again.
    fn start(mut self, shared: &Shared) -> Result<Self> {
        self.load(shared, |_, table| table.shadow && table.name.ends_with("_config"))?;
        Ok(self)
    }

    /// Gets what a request was stopped for, and the tables that it is `likely` to read too. `false`
    /// if that would take all of a large table, which is left to [`Copy::load`].
    pub fn provide(
        &mut self,
        shared: &Shared,
        need: &Need,
        likely: impl Fn(&Table) -> bool,
        progress: &mut Progress,
    ) -> Result<bool> {
        if self.partials.has(need.table()) {
            return self.partials.meet(shared, need, (progress, &self.database.name));
        }
        let is_wanted = |place: usize, table: &Table| place == need.table() || likely(table);
        // One that was loaded at an earlier moment is sooner rolled forward.
        let is_new = |(place, slot): &(usize, &Slot)| {
            is_wanted(*place, &slot.table) && slot.as_of.is_none() && !self.partials.has(*place)
        };
        let new = self.tables.iter().enumerate().filter(is_new);
        let new: Vec<_> = new.map(|(place, slot)| (place, slot.table.clone())).collect();
        let groups = new.iter().map(|(_, table)| shared.lake.row_groups(&self.database, table.id));
        let mut large = Vec::new();
        for ((place, table), groups) in new.iter().zip(wait(try_join_all(groups))?) {
            let Some(source) = TableSource::new(self.database.clone(), table.id, groups) else {
                continue;
            };
            if let Some(layout) = self.layout(shared, table)? {
                let placement = Reader::new(&self.store).placement()?;
                self.partials.add(*place, source, layout, |page| placement.place_of(page));
            }
            large.push(*place);
        }
        large.extend((0..self.tables.len()).filter(|place| self.partials.has(*place)));
        self.load(shared, |place, table| is_wanted(place, table) && !large.contains(&place))?;
        Ok(self.partials.has(need.table()) || !large.contains(&need.table()))
    }

    fn layout(&mut self, shared: &Shared, table: &Table) -> Result<Option<Layout>> {
        let version = self.release.app.as_ref().and_then(|app| app.version(app.newest()));
        let retyped = version.map(|version| retyped_columns(&version, table)).transpose()?;
        let retyped: Vec<_> = retyped.into_iter().flatten().map(|(column, _)| column).collect();
        let mut layout = None;
        self.edit(shared, |copy| {
            Layout::read(copy, table, &retyped).map(|read| layout = read).map_err(failed)
        })?;
        Ok(layout)
    }

    /// Brings the chosen tables up to date. After an error the copy is of no use.
    pub fn load(&mut self, shared: &Shared, wanted: impl Fn(usize, &Table) -> bool) -> Result<()> {
        let is_counters = |slot: &Slot| slot.table.id == TableId::SEQUENCE;
        let stale = |copy: &Self, counters: bool| -> Vec<usize> {
            let slots = copy.tables.iter().enumerate();
            let slots =
                slots.filter(|(_, slot)| is_counters(slot) == counters && !copy.is_current(slot));
            slots
                .filter(|(place, slot)| wanted(*place, &slot.table))
                .map(|(place, _)| place)
                .collect()
        };
        let all = stale(self, false);
        if all.len() > TABLES_AT_ONCE {
            let new = all.iter().map(|place| &self.tables[*place]).filter(|it| it.as_of.is_none());
            wait(shared.fetch_ahead(
                &self.database,
                None,
                &Vec::from_iter(new.map(|it| it.table.id)),
            ));
        }
        let mut file = None;
        for places in all.chunks(TABLES_AT_ONCE) {
            let scans = places.iter().map(|place| (&*self.database, self.tables[*place].table.id));
            let sized = places.iter().copied().zip(shared.scan_bytes(scans)?).collect::<Vec<_>>();
            // A large table is loaded by itself.
            for run in sized.chunk_by(|one, next| one.1.max(next.1) <= SMALL_BYTES) {
                let (places, bytes): (Vec<_>, Vec<_>) = run.iter().copied().unzip();
                let _turn = shared.room.for_scans(&self.database.name, bytes.iter().sum());
                // All that the copy already has must go there and back.
                let has = u64::from(self.store.count()) * PAGE_BYTES as u64;
                let is_new = self.tables[places[0]].as_of.is_none();
                if file.is_none() && is_new && bytes[0] >= FILE_BYTES.max(has / 4) {
                    file = Some(OpenFile::new(shared, &self.store)?);
                }
                self.load_together(shared, &places, file.as_ref())?;
            }
            // Inserting rows has moved the counters.
            self.tables
                .iter_mut()
                .filter(|slot| is_counters(slot))
                .for_each(|slot| slot.as_of = None);
        }
        if let Some(file) = file {
            self.store = file.to_store(shared, &self.store)?;
            // That writes the file's first page, and so settles its cookie.
            self.edit(shared, |copy| {
                let version: i32 = copy
                    .pragma_query_value(None, "user_version", |it| it.get(0))
                    .map_err(failed)?;
                copy.pragma_update(None, "user_version", version).map_err(failed)
            })?;
        }
        self.load_together(shared, &stale(self, true), None)?;

        let slots = self.tables.iter().enumerate().filter(|(_, slot)| !self.is_current(slot));
        self.missing = slots
            .flat_map(|(place, slot)| slot.roots.iter().map(move |root| (*root, place)))
            .collect();
        Ok(())
    }

    fn is_current(&self, slot: &Slot) -> bool {
        slot.as_of.as_ref().is_some_and(|state| state.position() == self.database.position())
    }

    /// With a `file`, the rows go there.
    fn load_together(
        &mut self,
        shared: &Shared,
        places: &[usize],
        file: Option<&OpenFile>,
    ) -> Result<()> {
        let sources =
            wait(join_all(places.iter().map(|&place| self.source(shared, &self.tables[place]))));
        let mut loaders = Vec::new();
        for (&place, (rows, changes)) in places.iter().zip(sources) {
            match file {
                Some(file) => file.write(&self.tables[place].table, rows, changes)?,
                None => loaders.push(Loader::new(&self.tables[place].table, rows, changes)),
            }
            self.partials.remove(place);
            self.tables[place].as_of = Some(self.database.clone());
            let how = if changes { "rolled_forward" } else { "built" };
            metrics::counter!("tidewater_history_tables_total", "how" => how).increment(1);
        }
        while !loaders.is_empty() {
            self.edit(shared, |copy| {
                let mut room = BYTES_AT_ONCE;
                while let Some(loader) = loaders.last_mut()
                    && loader.write(copy, &mut room)?
                {
                    loaders.pop();
                }
                Ok(())
            })?;
        }
        Ok(())
    }

    /// The table's changes since the rows that it holds, if they are retained, or else all its
    /// rows. The first batch is fetched here, so that tables wait for the store together.
    async fn source(&self, shared: &Shared, slot: &Slot) -> (RowStream, bool) {
        if let Some(earlier) = slot.as_of.as_ref().filter(|_| slot.rolls_forward) {
            let (first, rest) =
                shared.lake.changes(earlier, &self.database, slot.table.id).into_future().await;
            if !matches!(&first, Some(Err(error)) if error.code == Code::PastRetention) {
                return (rejoin(first, rest), true);
            }
        }
        let (first, rest) = shared.lake.rows(&self.database, slot.table.id).into_future().await;
        (rejoin(first, rest), false)
    }

    /// Runs the app's later migrations on the copy, just as the home would.
    pub fn upgrade(mut self, shared: &Shared, version: Version) -> Result<Self> {
        let release = shared.release(self.database.app, version)?;
        match self.migrate(shared, release.app.as_ref(), version, None)?.failure {
            None => Ok(Self { release, ..self }),
            Some((version, cause)) => Err(Code::Conflict.error(format!(
                "the rows that {} had then don't fit version {version} ({cause}): \
                 use an earlier version, or another moment",
                self.database.name
            ))),
        }
    }

    /// Takes the pages as far towards a version as their rows allow.
    pub fn migrate(
        &mut self,
        shared: &Shared,
        app: Option<&App>,
        to: Version,
        partings: Option<Partings>,
    ) -> Result<Migrated> {
        self.load(shared, |_, _| true)?;
        self.tables.clear();
        let last_write = upgrade_inputs(shared, &self.database, app)?.last_write;
        let mut pages = Reader::new(&self.store);
        let context = Context { db: self.database.db, ..Context::new(&mut pages, app) };
        let scratch = Arc::new(Folder(shared.folder.to_path_buf()));
        let allowance =
            Allowance { scratch: Some(scratch), last_write, partings, ..Allowance::default() };
        let mut touched = BTreeSet::new();
        let mut note = |changes: &Changes| touched.extend(changes.iter().map(|it| it.table));
        let failure = match shared.engine.upgrade_within(context, to, &allowance) {
            Upgraded::Rewritten { mut rewrite, failure } => {
                self.store =
                    self.store.rewritten(&rewrite.pages, &shared.folder).map_err(failed)?;
                note(&rewrite.commit.changes);
                while let Some(changes) = rewrite.rows.pop().map_err(failed)? {
                    note(&changes);
                }
                failure
            }
            Upgraded::Done { commit, failure } => {
                if let Some(commit) = commit {
                    self.store.apply(&commit.delta, &shared.folder).map_err(failed)?;
                    note(&commit.changes);
                }
                failure
            }
            Upgraded::Refused(error) => return Err(error),
            _ => unreachable!("with the full budget, an upgrade commits or fails"),
        };
        Ok(Migrated { touched, failure })
    }

    pub fn edit(
        &mut self,
        shared: &Shared,
        work: impl FnOnce(&Connection) -> Result<()>,
    ) -> Result<()> {
        let delta =
            shared.engine.edit_copy(Context::new(&mut Reader::new(&self.store), None), work)?;
        self.store.apply(&delta, &shared.folder).map_err(failed)
    }

    /// Writes out all that is stored, as a SQLite file.
    pub fn open_as_file(&mut self, shared: &Shared) -> Result<OpenFile> {
        self.load(shared, |_, _| true)?;
        OpenFile::new(shared, &self.store)
    }
}

/// What the later migrations depend on, if they run on a copy of this state.
pub fn upgrade_inputs(shared: &Shared, database: &Database, app: Option<&App>) -> Result<Inputs> {
    let (version, next) = (database.version, database.version.next());
    let later = app.filter(|app| app.changes_data(version));
    let published_at = later.and_then(|app| Some(app.stored(next)?.published_at));
    let mut inputs = Inputs { db: database.db.0, ..Inputs::default() };
    let reads_clock = |app: &App| {
        let mut effects = (next.0..=app.newest().0).map(|it| app.effects(Version(it)).ok());
        effects.any(|it| it.is_none_or(|it| it.may_read_clock()))
    };
    match find_last_write(shared, database, published_at, &mut inputs.last_write) {
        Err(error) if error.code != Code::PastRetention || later.is_some_and(reads_clock) => {
            Err(error)
        }
        _ => Ok(inputs),
    }
}

/// Takes `found` back to when a database was last written, or to any time that is before its next
/// version was published. After an error it is as early as the lake could tell.
pub(crate) fn find_last_write(
    shared: &Shared,
    database: &Database,
    published_at: Option<Timestamp>,
    found: &mut Timestamp,
) -> Result<()> {
    let (db, mut last) = (database.db, database.last.clone());
    *found = last.time;
    while !is_write(&last.event) && published_at.is_some_and(|time| time < last.time) {
        let lsn = last.event.skipped_from().unwrap_or(Lsn(last.position.lsn.0 - 1));
        let before = Moment::Record { lsn, db: None };
        match wait(shared.lake.database(db, Some(before))) {
            Ok(Some(state)) => (*found, last) = (state.last.time, state.last),
            Err(error) if error.code != Code::NotFound => return Err(error),
            // A recovery has skipped records.
            _ => break,
        }
    }
    Ok(())
}

fn rejoin(first: Option<<RowStream as futures::Stream>::Item>, rest: RowStream) -> RowStream {
    match first {
        Some(first) => stream::iter([first]).chain(rest).boxed(),
        None => stream::empty().boxed(),
    }
}
