//! The two states that a restore compares, as SQLite files under the current one's version.
//!
//! If the schema is the same at both, the files get only the rows that have changed in between, so
//! the cost follows the changes. Otherwise both are whole, and the past goes through the releases.

use super::control::Running;
use super::links::Links;
use super::refills::Refills;
use super::undo::{Findings, Undo};
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::load::{RowStream, key_values};
use crate::releases::{Carried, ReleaseReport, check_between};
use crate::replays::Upgrades;
use crate::room::SCAN_BYTES;
use crate::routes::at_least;
use crate::routes::steps::fetch_written;
use crate::{Shared, failed, stamps, tables, taken, wait};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::sync::Arc;
use tidewater_lake::{Database, StoredRow};
use tidewater_model::schema::Table;
use tidewater_model::{Code, Lsn, Result, TableId, Value, Version};
use tidewater_schema::sql::quote;
use tidewater_transfer::{Keys, Scope};

const TABLES_AT_ONCE: usize = 16;

pub struct Files {
    pub current: OpenFile,
    pub wanted: OpenFile,
    /// What `current` holds.
    pub state: Database,
    pub releases: Vec<ReleaseReport>,
    /// The releases that the wanted rows skip, by choice or as the database took them before their withdrawal.
    pub left_out: Vec<Version>,
    pub refills: Refills,
    /// Only a narrow restore to a moment has any.
    pub links: Links,
    /// Set if `wanted` is `current` with an upgrade undone.
    pub undone: Option<Findings>,
    is_partial: bool,
}

/// What stays the same throughout a restore.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    pub shared: &'a Shared,
    pub past: &'a Database,
    pub without_releases: &'a [Version],
    pub running: &'a Running,
    pub scope: &'a Scope,
    pub undo: Option<Undo<'a>>,
}

impl Source<'_> {
    fn links(&self, current: &Database) -> Result<Links> {
        match self.scope.is_everything() {
            true => Ok(Links::default()),
            false => Links::between(self.shared, [self.past, current]),
        }
    }
}

fn has_same_schema(one: &Database, other: &Database) -> bool {
    (one.version, &one.own_schema) == (other.version, &other.own_schema)
}

fn is_of_tree(shadow: &Table) -> bool {
    ["_node", "_rowid", "_parent"].iter().any(|part| shadow.name.ends_with(part))
}

impl Files {
    /// The lake is a second or so behind the home, and that second goes into reading what it has.
    pub fn open_at_least(source: Source<'_>, lsn: Lsn) -> Result<Self> {
        let Source { shared, past, without_releases, .. } = source;
        let newest = wait(at_least(&shared.lake, past.db, past.position().lsn))?;
        let is_behind = newest.position().lsn < lsn;
        let early = match is_behind && without_releases.is_empty() && has_same_schema(past, &newest)
        {
            true => Self::partial(source, &newest)?,
            false => None,
        };
        let current = match is_behind {
            true => wait(at_least(&shared.lake, past.db, lsn))?,
            false => newest,
        };
        if let Some(mut files) = early
            && files.catch_up(source, current.clone())?.is_some()
        {
            return Ok(files);
        }
        Self::open(source, current)
    }

    pub fn open(source: Source<'_>, current: Database) -> Result<Self> {
        let Source { shared, past, without_releases, .. } = source;
        if let Some(undo) = source.undo {
            let (([file, wanted], findings), state) = (undo.files(source, &current)?, current);
            let (releases, refills, undone) = (Vec::new(), Refills::default(), Some(findings));
            return Ok(Self {
                current: file,
                wanted,
                state,
                releases,
                left_out: Vec::new(),
                refills,
                links: Links::default(),
                undone,
                is_partial: false,
            });
        }
        check_between(without_releases, past.version, current.version)?;
        if has_same_schema(past, &current)
            && let Some(files) = Self::partial(source, &current)?
        {
            return Ok(files);
        }
        let upgrades = Upgrades::between(shared, [past, &current], source.scope)?;
        let Carried { file: wanted, releases, misfit, .. } = Carried::for_home(
            shared,
            past,
            current.version,
            without_releases,
            Some(&upgrades),
            &|table| source.scope.has(table),
        )?;
        if let Some((version, cause)) = misfit {
            return Err(Code::Conflict.error(format!(
                "the rows that {} had then don't fit release {version} ({cause}), so nothing was \
                 changed. A copy of that moment can stay at the version before, until you have \
                 mended them: {}",
                past.name,
                super::fork_command(past)
            )));
        }
        source.running.check()?;
        let release = shared.release(current.app, current.version)?;
        let mut left_out = without_releases.to_vec();
        if let Some(app) = release.app.as_ref().filter(|_| !source.scope.is_everything()) {
            let taken = taken::changing_rows(shared, app, [past, &current])?;
            left_out.retain(|it| !app.is_withdrawn(*it));
            left_out.extend(taken.into_iter().filter(|it| app.is_withdrawn(*it)));
        }
        let refills = Refills::find(source, &current, &upgrades, &left_out)?;
        let file = shared.copy(current.clone(), None).change(|copy| copy.open_as_file(shared))?;
        let stands = |it: &Version| release.app.as_ref().is_some_and(|app| !app.is_withdrawn(*it));
        if without_releases.iter().any(stands)
            || (source.scope.only_deleted && past.version != current.version)
        {
            let stored = tables::stored(release.app.as_ref(), &current)?;
            stamps::keep([&file.connection, &wanted.connection], &stored)?;
        }
        Ok(Self {
            links: source.links(&current)?,
            current: file,
            wanted,
            state: current,
            releases,
            left_out,
            refills,
            undone: None,
            is_partial: false,
        })
    }

    /// `None` if too many rows have changed for that to be worth it.
    fn partial(source: Source<'_>, current: &Database) -> Result<Option<Self>> {
        let Source { shared, past, .. } = source;
        let schema = Copy::new(shared, Arc::new(past.clone()))?;
        if schema.tables.iter().any(|slot| !slot.rolls_forward) {
            return Ok(None);
        }
        let empty = || {
            let file = OpenFile::new(shared, &schema.store)?;
            // A virtual table can't be opened without its settings, which the copy has from the start.
            let tables = schema.tables.iter().map(|slot| &slot.table);
            for table in tables.filter(|it| !(it.shadow && it.name.ends_with("_config"))) {
                let sql = format!("DELETE FROM {}", quote(&table.name));
                file.connection.execute(&sql, []).map_err(failed)?;
            }
            Ok::<_, tidewater_model::Error>(file)
        };
        let (state, releases, refills) = (past.clone(), Vec::new(), Refills::default());
        let mut files = Self {
            current: empty()?,
            wanted: empty()?,
            state,
            releases,
            left_out: Vec::new(),
            refills,
            links: source.links(current)?,
            undone: None,
            is_partial: true,
        };
        let ids = Vec::from_iter(schema.tables.iter().map(|slot| slot.table.id));
        wait(fetch_written(shared, [past, current], &ids));
        // Later rounds read little, and may be holding writers back.
        let _turn = shared.room.for_scans(&past.name, SCAN_BYTES);
        if files.catch_up(source, current.clone())?.is_none() {
            return Ok(None);
        }
        if let Some(counters) = schema.tables.iter().find(|it| it.table.id == TableId::SEQUENCE) {
            files.wanted.write(
                &counters.table,
                shared.lake.rows(past, TableId::SEQUENCE),
                false,
            )?;
        }
        Ok(Some(files))
    }

    /// Takes `current` to a later state, and returns the keys that changed. After `None`, the files
    /// are of no use. `AUTOINCREMENT` counters are not kept up.
    pub fn catch_up(&mut self, source: Source<'_>, to: Database) -> Result<Option<Keys>> {
        if !has_same_schema(&self.state, &to) {
            return Ok(None);
        }
        if let Some(findings) = &self.undone {
            let stand = findings.stand(source, [&self.state, &to])?;
            self.state = to;
            return Ok(stand.then(Keys::default));
        }
        let (Source { shared, past, running, .. }, changed) =
            (source, Arc::<Mutex<Keys>>::default());
        // An R*Tree's rows can be told only from all of its tables.
        let mut has_changed_a_tree = false;
        for_each_changed(source, [&self.state, &to], |table, changes| {
            has_changed_a_tree |= table.shadow && is_of_tree(table);
            let (name, keys, running) = (table.name.clone(), changed.clone(), running.clone());
            let noted = changes.and_then(move |rows| {
                let mut keys = keys.lock();
                rows.iter().for_each(|row| keys.add(&name, &key_values(row.key())));
                std::future::ready(running.check().map(|()| rows))
            });
            self.current.write(table, noted.boxed(), true)?;
            if self.is_partial && changed.lock().is_whole() {
                self.wanted.write(table, rows_at(shared, past, table, &changed), true)?;
            }
            Ok(())
        })?;
        if self.is_partial && has_changed_a_tree {
            let tables = tables::stored(shared.release(to.app, to.version)?.app.as_ref(), &to)?;
            for table in tables.iter().filter(|table| table.shadow && is_of_tree(table)) {
                self.wanted.write(table, shared.lake.rows(past, table.id), false)?;
                self.current.write(table, shared.lake.rows(&to, table.id), false)?;
            }
        }
        self.state = to;
        Ok(Some(std::mem::take(&mut *changed.lock())).filter(Keys::is_whole))
    }

    /// Whether the table has no primary key, or is to have a row with a NULL in it.
    pub fn wants_keyless_rows(&self, table: &Table) -> Result<bool> {
        let key = table.columns.iter().filter(|it| table.primary_key.contains(&it.id));
        let tests: Vec<_> = key.map(|column| format!("{} ISNULL", quote(&column.name))).collect();
        let select = format!("SELECT 1 FROM {} WHERE {}", quote(&table.name), tests.join(" OR "));
        let finds = || self.wanted.connection.prepare(&select)?.exists([]);
        Ok(tests.is_empty() || finds().map_err(failed)?)
    }
}

/// Hands over each table that changes between two states, with its changes. Tables wait for their
/// first batch together.
pub fn for_each_changed(
    Source { shared, .. }: Source<'_>,
    [from, to]: [&Database; 2],
    mut take: impl FnMut(&Table, RowStream) -> Result<()>,
) -> Result<()> {
    let mut tables = tables::stored(shared.release(to.app, to.version)?.app.as_ref(), to)?;
    tables.retain(|table| table.id != TableId::SEQUENCE && from.position() != to.position());
    for tables in tables.chunks(TABLES_AT_ONCE) {
        let first = |table: &Table| {
            let changes = shared.lake.changes(from, to, table.id);
            changes.try_filter(|rows| std::future::ready(!rows.is_empty())).into_future()
        };
        for (table, (first, rest)) in tables.iter().zip(wait(join_all(tables.iter().map(first)))) {
            if let Some(first) = first {
                take(table, stream::iter([first]).chain(rest).boxed())?;
            }
        }
    }
    Ok(())
}

/// The rows that a table had at some keys.
fn rows_at(shared: &Shared, past: &Database, table: &Table, keys: &Arc<Mutex<Keys>>) -> RowStream {
    if table.without_rowid {
        let (name, keys) = (table.name.clone(), keys.clone());
        let wanted = move |mut rows: Vec<StoredRow>| {
            let keys = keys.lock();
            rows.retain(|row| keys.has(&name, &key_values(row.key())));
            rows
        };
        return shared.lake.rows(past, table.id).map_ok(wanted).boxed();
    }
    let rowid =
        |key: Vec<Value>| if let [Value::Integer(rowid)] = key[..] { Some(rowid) } else { None };
    let rowids = keys.lock().of(&table.name).filter_map(rowid).collect();
    shared.lake.rows_at(past, table.id, rowids)
}
