//! Undoing an upgrade: a restore to today's rows, less what one version's migration did to them.
//!
//! A cell or row goes back only if no record has changed it since, and if that breaks no constraint. The
//! rest is listed. The columns and tables that the version added had no earlier values, and keep theirs.
//!
//! The work is done in a copy that has just the tables which it depends on. It stands for as long as
//! none of those is written.

mod doubts;
mod dropped;
mod indexes;
mod later;
mod left;
mod references;
mod replaced;
mod revert;
mod table;
mod upgrade;
mod wiped;

pub use doubts::reversed;
pub use upgrade::Upgrade;

use super::doubts::Doubt;
use super::files::Source;
use super::identity::rowid_of;
use super::refills::Refills;
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::releases::{Stop, owner_name};
use crate::replays::Upgrades;
use crate::routes::json;
use crate::routes::steps::is_written;
use crate::stamps::is_stamp;
use crate::{failed, items, tables, taken, wait};
use dropped::Outflow;
use futures::future::try_join_all;
use indexes::Indexes;
use later::Later;
use left::Left;
use references::{Parents, Reference};
use revert::{Reverting, Tried};
use rusqlite::{Connection, Params, params_from_iter};
use std::collections::BTreeSet;
use std::sync::Arc;
use table::{Id, Part, UpgradedTable};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Error, Result, TableId, Value, ValueRef, Version};
use tidewater_schema::{HIDDEN, to_sqlite};
use tidewater_transfer::{RowId, Scope, digest};
use upgrade::Sides;

/// A row that must stay may keep another from going back, and so on. After this many tries, a table in
/// which that goes on stays as it is.
const MOST_TRIES: usize = 32;

/// An upgrade that is being undone, and how many of each table's rows that stay are listed.
#[derive(Clone, Copy)]
pub struct Undo<'a> {
    pub upgrade: &'a Upgrade,
    pub listed: usize,
    /// Whether the rows that clients have saved since stay as they are.
    pub keeps_saved: bool,
}

/// What an undo has found beside its two files.
#[derive(Default)]
pub struct Findings {
    pub left: Vec<Left>,
    pub doubts: Vec<Doubt>,
    /// Sentences.
    pub notes: Vec<String>,
    /// Whether earlier restores have put back some of what the upgrade changed, and all of it.
    has_undone: bool,
    is_undone: bool,
    /// The tables that it depends on.
    read: Vec<TableId>,
}

impl Findings {
    /// Whether they hold for the later of two states with one schema.
    pub fn stand(&self, source: Source<'_>, span: [&Database; 2]) -> Result<bool> {
        let written = self.read.iter().map(|table| is_written(source.shared, span, *table));
        Ok(!wait(try_join_all(written))?.contains(&true))
    }
}

impl Undo<'_> {
    /// The database as it is, and as it is wanted.
    pub fn files(self, source: Source<'_>, state: &Database) -> Result<([OpenFile; 2], Findings)> {
        self.attempt(source, state, true)
    }

    fn attempt(
        self,
        source: Source<'_>,
        state: &Database,
        finds_doubts: bool,
    ) -> Result<([OpenFile; 2], Findings)> {
        let (shared, release) = (source.shared, source.shared.release(state.app, state.version)?);
        let app = release.app.as_ref().expect("only an app's database upgrades");
        let mut copy = Copy::new(shared, Arc::new(state.clone()))?;
        let (empty, stored) =
            (OpenFile::new(shared, &copy.store)?, tables::stored(Some(app), state)?);
        let is_stored = |name: &&String| stored.iter().any(|it| it.name.eq_ignore_ascii_case(name));
        if let Some(table) = source.scope.tables.iter().find(|it| !is_stored(it)) {
            return Err(Code::NotFound.error(format!("{} has no table {table}", state.name)));
        }
        let Some(sides) = self.upgrade.sides(shared, app)? else {
            return Ok(([empty, OpenFile::new(shared, &copy.store)?], Findings::default()));
        };
        let mut work =
            Work::new((self, source), (app, state), (&sides, &stored), &empty.connection)?;
        let mut read = work.tables_to_read(&stored);
        copy.load(shared, |_, it| it.id == TableId::SEQUENCE || read.contains(&it.id))?;
        let current = OpenFile::new(shared, &copy.store)?;
        let (wanted, tried) = work.revert(&copy, &current.connection)?;
        let notes = work.notes(&sides, &stored, &tried)?;
        let mut doubts = Vec::new();
        if finds_doubts && tried.iter().any(|it| !it.reverted.is_empty()) {
            doubts = work.doubts(&sides, &stored, &tried)?;
            doubts.extend(work.followers(&tried, &mut read)?);
        }
        let has_undone = tried.iter().any(|it| it.has_undone);
        let is_undone = has_undone && tried.iter().all(|it| it.reverted.is_empty());
        let mut left = work.left(tried)?;
        left.extend(work.left_in_dropped(&sides, &stored, self.listed)?);
        let is_undone = is_undone && left.is_empty() && notes.is_empty();
        Ok(([current, wanted], Findings { left, doubts, notes, has_undone, is_undone, read }))
    }
}

struct Work<'a> {
    source: Source<'a>,
    upgrade: &'a Upgrade,
    app: &'a App,
    state: &'a Database,
    /// The later versions that may have changed the database's rows.
    following: Vec<Version>,
    tables: Vec<Reverting<'a>>,
    /// The other tables that the upgrade changed, which the request leaves as they are.
    outside: Vec<TableId>,
    wiped: &'a BTreeSet<TableId>,
    /// Those that may break.
    references: Vec<(Reference<'a>, Parents)>,
    indexes: Indexes,
}

impl<'a> Work<'a> {
    fn new(
        (undo @ Undo { upgrade, .. }, source): (Undo<'a>, Source<'a>),
        (app, state): (&'a App, &'a Database),
        (sides, stored): (&'a Sides, &'a [Table]),
        schema: &Connection,
    ) -> Result<Self> {
        let (shared, mut tables) = (source.shared, Vec::new());
        let mut following = taken::changing_rows(shared, app, [&upgrade.before, state])?;
        following.retain(|it| *it > upgrade.version);
        let stays = |it: &Table| it.shadow || (is_stamp(it) && !app.is_withdrawn(upgrade.version));
        let effects = app.effects(upgrade.version)?;
        let outflows = Outflow::all(app, [upgrade.version; 2])?;
        let changed = written(sides, stored).filter(|it| !stays(it));
        let (undone, outside): (Vec<_>, Vec<_>) =
            changed.partition(|it| source.scope.has(&it.name));
        let outside = outside
            .iter()
            .filter(|it| within(&sides.found, it).is_some())
            .map(|it| it.id)
            .collect();
        for table in undone {
            let [Some(old), Some(new)] = [&sides.found, &sides.left].map(|it| within(it, table))
            else {
                continue;
            };
            let rows = UpgradedTable::new([old, new], table, schema)?;
            let later = Later::read(
                (shared, [&upgrade.after, state]),
                (app, upgrade.version, &following),
                &rows,
            )?;
            if later.is_rekeyed && rows.has_same_rows()? {
                continue;
            }
            let inherited = outflows.iter().flat_map(|it| it.parts(&rows, &effects)).collect();
            let mut table = Reverting::new(rows, later, undo);
            table.inherited = inherited;
            tables.push(table);
        }
        let reverted = Vec::from_iter(tables.iter().map(|it| it.rows.table));
        let mut references = Vec::new();
        for key in Reference::all(schema, stored, &app.dropped_keys(state.version)?)? {
            let [child, parent] = [&key.child, &key.parent].map(|end| {
                reverted.iter().any(|it| it.id == end.table.id)
                    && (end.may_change(&effects) || sides.wiped.contains(&end.table.id))
            });
            let was = wiped::forerunner(sides, key.parent.table.id).unwrap_or(key.parent.table);
            let parents = child
                .then(|| parents(source, [&upgrade.before, state], (app, &following), (&key, was)));
            let parents = parents.transpose()?.unwrap_or_default();
            references.extend((child || parent).then_some((key, parents)));
        }
        let indexes = Indexes::over(schema, &reverted)?;
        let wiped = &sides.wiped;
        let mut work = Self {
            source,
            upgrade,
            app,
            state,
            following,
            tables,
            outside,
            wiped,
            references,
            indexes,
        };
        work.put_parents_first();
        Ok(work)
    }

    /// An index's triggers count on the order in which an app must write.
    fn put_parents_first(&mut self) {
        let all = Vec::from_iter(self.tables.iter().map(|it| it.rows.table));
        let mut rest = std::mem::take(&mut self.tables);
        let waits = |table: &Table, rest: &[Reverting<'_>]| {
            let others = || rest.iter().map(|it| it.rows.table).filter(|it| it.id != table.id);
            let mut keys = self.references.iter().filter(|it| it.0.child.table.id == table.id);
            (
                keys.any(|key| others().any(|it| it.id == key.0.parent.table.id)),
                others().any(|it| self.indexes.looks_up([table, it], true)),
            )
        };
        while let Some(at) = (0..rest.len()).min_by_key(|at| waits(rest[*at].rows.table, &rest)) {
            let mut next = rest.remove(at);
            next.is_looked_up =
                all.iter().any(|it| self.indexes.looks_up([it, next.rows.table], false));
            self.tables.push(next);
        }
    }

    fn rows_of(&self, table: TableId) -> Option<&UpgradedTable<'a>> {
        self.tables.iter().map(|it| &it.rows).find(|it| it.table.id == table)
    }

    fn tables_to_read(&self, stored: &[Table]) -> Vec<TableId> {
        let ends = || self.references.iter().flat_map(|(it, _)| [it.child.table, it.parent.table]);
        let is_read = |table: &&Table| {
            self.tables.iter().any(|it| it.rows.table.id == table.id)
                || ends().any(|it| it.id == table.id)
                || self.indexes.needs(table)
        };
        stored.iter().filter(is_read).map(|it| it.id).collect()
    }

    /// Tries in fresh copies until no row that goes back breaks a constraint.
    fn revert(&mut self, copy: &Copy, current: &Connection) -> Result<(OpenFile, Vec<Tried>)> {
        let mut tries = 0;
        loop {
            let wanted = OpenFile::new(self.source.shared, &copy.store)?;
            let files = [current, &wanted.connection];
            let run = |sql| wanted.connection.execute_batch(sql).map_err(failed);
            // A statement that fails must be undone.
            run("COMMIT; PRAGMA journal_mode = DELETE; PRAGMA synchronous = OFF;
                 PRAGMA ignore_check_constraints = OFF; BEGIN")?;
            self.indexes.install(&wanted.connection)?;
            let (mut all, mut refused) = (Vec::new(), Vec::new());
            for table in &self.tables {
                all.push(table.try_in(files, self.source.running)?);
            }
            for (table, tried) in self.tables.iter().zip(&mut all).rev() {
                table.finish_deletes(&wanted.connection, tried)?;
                refused.extend(
                    tried.refused.drain(..).map(|(id, why)| (table.rows.table.id, id, why)),
                );
            }
            if refused.is_empty() {
                for (key, parents) in &self.references {
                    let ends = [key.child.table, key.parent.table].map(|it| self.rows_of(it.id));
                    refused.extend(key.culprits(files, ends, parents)?);
                }
            }
            if refused.is_empty() {
                if self.hold_copies(&all)? {
                    continue;
                }
                // A full-text table writes its index at a commit.
                return run("COMMIT; BEGIN").map(|()| (wanted, all));
            }
            tries += 1;
            self.refuse(refused, &all, tries >= MOST_TRIES)?;
        }
    }

    /// Leaves, in later tries, whatever the upgrade may have written with values that don't go back.
    /// It says whether that is news.
    fn hold_copies(&mut self, tried: &[Tried]) -> Result<bool> {
        let (effects, mut is_news) = (self.app.effects(self.upgrade.version)?, false);
        let stranded =
            self.tables.iter().zip(tried).map(|(it, tried)| (it.rows.table.id, tried.strands));
        let stranded =
            Vec::from_iter(stranded.chain(self.outside.iter().map(|id| (*id, [true, false]))));
        for (source, strands) in stranded {
            for of_removed in [false, true].into_iter().filter(|it| strands[usize::from(*it)]) {
                let copies = effects.copies_of(source, of_removed);
                for Reverting { rows, held, .. } in &mut self.tables {
                    let cells = copies.updates.iter().filter(|it| it.0 == rows.table.id);
                    let cells = cells.filter_map(|it| rows.place_of(it.1)).map(Part::Cell);
                    for part in
                        cells.chain(copies.inserts.contains(&rows.table.id).then_some(Part::Row))
                    {
                        is_news |= held.insert(part);
                    }
                }
            }
        }
        Ok(is_news)
    }

    fn refuse(
        &mut self,
        rows: Vec<(TableId, Id, String)>,
        tried: &[Tried],
        gives_up: bool,
    ) -> Result<()> {
        let (mut is_news, cause) = (false, rows[0].2.clone());
        for (id_of_table, id, why) in rows {
            let mut tables = self.tables.iter_mut().zip(tried);
            if let Some((table, tried)) = tables.find(|it| it.0.rows.table.id == id_of_table) {
                is_news |=
                    table.refuse(tried.moved.get(&id.digest()).unwrap_or(&id), why, gives_up);
            }
        }
        is_news.then_some(()).ok_or_else(|| {
            Code::Conflict.error(format!(
                "a row can neither go back nor stay ({cause}), so nothing was changed: undo a table \
                 at a time with --table"
            ))
        })
    }

    fn left(&self, tried: Vec<Tried>) -> Result<Vec<Left>> {
        let (named, mut all) =
            (tables::as_last_named(Some(self.app), self.state.version)?, Vec::new());
        for (reverting, Tried { mut left, reverted, .. }) in self.tables.iter().zip(tried) {
            let table = reverting.rows.table;
            let table = named.iter().find(|it| it.id == table.id).unwrap_or(table);
            if reverting.later.is_rekeyed
                && (left.count > 0 || (!reverted.is_empty() && self.has_new_children(table)?))
            {
                let cause =
                    "the upgrade gave them other keys or rowids, and they can't all go back";
                return Err(unpaired(table, cause));
            }
            left.table.clone_from(&table.name);
            all.extend((left.count > 0).then_some(left));
        }
        Ok(all)
    }

    fn left_in_dropped(&self, sides: &Sides, stored: &[Table], listed: usize) -> Result<Vec<Left>> {
        let (effects, mut all) = (self.app.effects(self.upgrade.version)?, Vec::new());
        let mut named = tables::as_last_named(Some(self.app), self.state.version)?;
        named.extend(tables::as_last_named(Some(self.app), sides.left.version)?);
        for table in sides.left.tables.iter().filter(|it| !it.shadow && !is_stamp(it)) {
            let today = stored.iter().find(|it| it.id == table.id);
            let name = &named.iter().find(|it| it.id == table.id).or(today).unwrap_or(table).name;
            if !self.source.scope.has(name) {
                continue;
            }
            let mut found = Vec::new();
            if let Some(old) =
                within(&sides.found, table).filter(|_| is_among_written(sides, table))
            {
                let both = [old, (&sides.left.file.connection, table)];
                found.push(dropped::changes(both, today, &effects, listed)?);
            }
            for namesake in sides.replaced.iter().filter(|it| it.tables[1] == table.id) {
                found.push(replaced::lost(namesake, sides, listed)?);
            }
            for mut left in found.into_iter().filter(|it| it.count > 0) {
                left.table.clone_from(name);
                all.push(left);
            }
        }
        Ok(all)
    }

    /// Whether a row may have come to refer to the table by a key that the upgrade gave out.
    fn has_new_children(&self, parent: &Table) -> Result<bool> {
        let keys = self.references.iter().filter(|(it, _)| it.parent.table.id == parent.id);
        let span = [&self.upgrade.after, self.state];
        let written = keys.map(|(it, _)| is_written(self.source.shared, span, it.child.table.id));
        Ok(wait(try_join_all(written))?.contains(&true))
    }

    fn notes(&self, sides: &Sides, stored: &[Table], tried: &[Tried]) -> Result<Vec<String>> {
        let (version, mut notes) = (self.upgrade.version, Vec::new());
        for table in written(sides, stored).filter(|it| self.source.scope.has(&it.name)) {
            let name = owner_name(table);
            if table.shadow && !self.indexes.is_followed(name) {
                let advice = self.indexes.advice(name);
                notes.push(format!("The virtual table {name} stays as it is{advice}"));
            } else if !table.shadow && within(&sides.found, table).is_none() {
                notes.push(format!("Version {version} added {name}, which keeps its rows"));
            }
        }
        for (Reverting { rows, .. }, tried) in self.tables.iter().zip(tried) {
            let name = &rows.table.name;
            for column in tried.filled.iter().map(|place| &rows.column(*place).name) {
                notes.push(format!(
                    "Version {version} added {name}.{column}, which keeps its values"
                ));
            }
        }
        notes.retain(|note| !note.contains(HIDDEN));
        notes.dedup();
        Ok(notes)
    }
}

/// What clients and the `following` versions have done to the rows that a key refers to. `was` is the
/// table that had them.
fn parents(
    source: Source<'_>,
    span: [&Database; 2],
    (app, following): (&App, &[Version]),
    (key, was): (&Reference<'_>, &Table),
) -> Result<Parents> {
    let table = key.parent.table;
    let (mut refilling, mut refills) = (Vec::new(), Refills::default());
    for &version in following {
        refilling.extend(app.effects(version)?.refills(table.id).then_some(version));
    }
    if !refilling.is_empty() {
        let scope = &Scope { tables: vec![table.name.clone()], ..Scope::default() };
        let upgrades = Upgrades::between(source.shared, span, scope)?;
        refills = Refills::find(Source { scope, ..source }, span[1], &upgrades, &refilling)?;
    }
    let since = later::identities(source.shared, span, [was, table], &refills)?;
    let referred = Vec::from_iter(key.parent.columns.iter().map(|it| (*it).clone()));
    if was.id != table.id || referred.iter().all(|it| table.primary_key.contains(&it.id)) {
        return Ok(Parents { since, holders: None });
    }
    let own_key = json::key_columns(table);
    let holders = items(source.shared.lake.rows(span[0], table.id)).map(|row| {
        let row = row?;
        let id = RowId::new(&table.name, ValueRef::Integer(rowid_of(&row)), &row.values(&own_key));
        Ok((digest(row.values(&referred)), id))
    });
    Ok(Parents { since, holders: Some(holders.collect::<Result<_>>()?) })
}

fn written<'a>(sides: &Sides, stored: &'a [Table]) -> impl Iterator<Item = &'a Table> {
    stored.iter().filter(|it| is_among_written(sides, it))
}

fn is_among_written(sides: &Sides, table: &Table) -> bool {
    table.id != TableId::SEQUENCE && sides.written.contains(&table.id)
}

fn within<'a>(stop: &'a Stop, table: &Table) -> Option<(&'a Connection, &'a Table)> {
    Some((&stop.file.connection, stop.tables.iter().find(|it| it.id == table.id)?))
}

fn parameters(values: &[Value]) -> impl Params {
    params_from_iter(values.iter().map(|it| to_sqlite(it.as_ref())))
}

fn unpaired(table: &Table, cause: &str) -> Error {
    Code::Conflict.error(format!(
        "the rows of {} can't be matched with those from before the upgrade, as {cause}. Nothing was \
         changed: undo the other tables with --table, and take these rows from an export of an earlier moment",
        table.name
    ))
}
