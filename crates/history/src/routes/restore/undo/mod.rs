//! Undoing an upgrade: a restore to today's rows, less what one version's migration did to them.
//!
//! A cell or row goes back only if no record has changed it since, and if that breaks no constraint. The
//! rest is listed. The columns and tables that the version added had no earlier values, and keep theirs.
//!
//! The work is done in a copy that has just the tables which it depends on. It stands for as long as
//! none of those is written.

mod dropped;
mod indexes;
mod later;
mod left;
mod moved;
mod references;
mod replaced;
mod revert;
mod table;
mod upgrade;
mod wiped;

pub use upgrade::Upgrade;

use super::doubts::Doubt;
use super::files::Source;
use super::refills::Refills;
use super::reuse::records_of;
use crate::copy::Copy;
use crate::file::OpenFile;
use crate::releases::{Stop, owner_name};
use crate::replays::Upgrades;
use crate::routes::steps::is_written;
use crate::stamps::is_stamp;
use crate::{failed, tables, taken, wait};
use dropped::Outflow;
use futures::future::try_join_all;
use indexes::Indexes;
use later::Later;
use left::Left;
use moved::Moves;
use references::Reference;
use revert::{Reverting, Tried};
use rusqlite::{Connection, Params, params_from_iter};
use std::sync::Arc;
use table::{Id, UpgradedTable};
use tidewater_engine::App;
use tidewater_lake::Database;
use tidewater_model::record::Event;
use tidewater_model::schema::Table;
use tidewater_model::{Code, Error, Result, TableId, Value, Version};
use tidewater_schema::{HIDDEN, Lineage, to_sqlite};
use tidewater_transfer::{Keys, Scope};
use upgrade::Sides;

/// A row that must stay may keep another from going back, and so on. After this many tries, a table in
/// which that goes on stays as it is.
const MOST_TRIES: usize = 32;

/// An upgrade that is being undone, and how many of each table's rows that stay are listed.
#[derive(Clone, Copy)]
pub struct Undo<'a> {
    pub upgrade: &'a Upgrade,
    pub listed: usize,
}

/// What an undo has found beside its two files.
#[derive(Default)]
pub struct Findings {
    pub left: Vec<Left>,
    pub doubts: Vec<Doubt>,
    /// Sentences.
    pub notes: Vec<String>,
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
        let read = work.tables_to_read(&stored);
        copy.load(shared, |_, it| it.id == TableId::SEQUENCE || read.contains(&it.id))?;
        let current = OpenFile::new(shared, &copy.store)?;
        let (wanted, tried) = work.revert(&copy, &current.connection)?;
        let notes = work.notes(&sides, &stored, &tried)?;
        let doubts = work.doubts(&tried)?;
        let mut left = work.left(tried)?;
        left.extend(work.left_in_dropped(&sides, &stored, self.listed)?);
        Ok(([current, wanted], Findings { left, doubts, notes, read }))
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
    /// Those that may break, each with the ids of its parent that have passed to other rows.
    references: Vec<(Reference<'a>, Keys)>,
    indexes: Indexes,
}

impl<'a> Work<'a> {
    fn new(
        (Undo { upgrade, listed }, source): (Undo<'a>, Source<'a>),
        (app, state): (&'a App, &'a Database),
        (sides, stored): (&'a Sides, &'a [Table]),
        schema: &Connection,
    ) -> Result<Self> {
        let (shared, mut tables) = (source.shared, Vec::new());
        let mut following = taken::changing_rows(shared, app, [&upgrade.before, state])?;
        following.retain(|it| *it > upgrade.version);
        let stays = |it: &Table| it.shadow || (is_stamp(it) && !app.is_withdrawn(upgrade.version));
        let effects = app.effects(upgrade.version)?;
        let outflows = Outflow::all(app, [upgrade.version, state.version])?;
        let changed = || written(sides, stored).filter(|it| !stays(it));
        for table in changed() {
            let is_undone = source.scope.has(&table.name);
            let mut undone = changed().filter(|it| source.scope.has(&it.name));
            if !is_undone {
                let moves = Moves::of(app, upgrade.version, table.id)?;
                if !undone.any(|it| moves.reach(it.id)) {
                    continue;
                }
            }
            let [Some(old), Some(new)] = [&sides.found, &sides.left].map(|it| within(it, table))
            else {
                continue;
            };
            let rows = match UpgradedTable::new([old, new], table, schema) {
                Err(error) if error.code == Code::Conflict && !is_undone => continue,
                rows => rows?,
            };
            let later = Later::read(
                (shared, [&upgrade.after, state]),
                (app, upgrade.version, &following),
                &rows,
            )?;
            if later.is_rekeyed && rows.has_same_rows()? {
                continue;
            }
            let inherited = outflows.iter().flat_map(|it| it.parts(&rows, &effects)).collect();
            let mut table = match is_undone {
                true => Reverting::new(rows, later, listed),
                false => Reverting::witness(rows, later),
            };
            table.inherited = inherited;
            tables.push(table);
        }
        let reverted =
            Vec::from_iter(tables.iter().filter(|it| !it.is_witness).map(|it| it.rows.table));
        let mut references = Vec::new();
        for key in Reference::all(schema, stored, &app.dropped_keys(state.version)?)? {
            let [child, parent] = [&key.child, &key.parent].map(|end| {
                reverted.iter().any(|it| it.id == end.table.id)
                    && (end.may_change(&effects) || sides.wiped.contains(&end.table.id))
            });
            let reused = (child && key.is_by_id()).then(|| {
                let parent = key.parent.table;
                let was = wiped::forerunner(sides, parent.id).unwrap_or(parent);
                reused(source, [&upgrade.before, state], (app, &following), [was, parent])
            });
            let reused = reused.transpose()?.unwrap_or_default();
            references.extend((child || parent).then_some((key, reused)));
        }
        let indexes = Indexes::over(schema, &reverted)?;
        let mut work = Self { source, upgrade, app, state, following, tables, references, indexes };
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
        self.tables
            .iter()
            .filter(|it| !it.is_witness)
            .map(|it| &it.rows)
            .find(|it| it.table.id == table)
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
                for (key, reused) in &self.references {
                    let ends = [key.child.table, key.parent.table].map(|it| self.rows_of(it.id));
                    refused.extend(key.culprits(files, ends, reused)?);
                }
            }
            if refused.is_empty() {
                refused = self.only_copies(&all)?;
            }
            if refused.is_empty() {
                // A full-text table writes its index at a commit.
                return run("COMMIT; BEGIN").map(|()| (wanted, all));
            }
            tries += 1;
            self.refuse(refused, &all, tries >= MOST_TRIES)?;
        }
    }

    /// The rows that have yet to be left, as the upgrade moved values to them that can't go back.
    fn only_copies(&self, tried: &[Tried]) -> Result<Vec<(TableId, Id, String)>> {
        let (app, version, mut found) = (self.app, self.upgrade.version, Vec::new());
        for (source, tried) in self.tables.iter().zip(tried).filter(|it| !it.1.stranded.is_empty())
        {
            let from = source.rows.table.id;
            let moves = Moves::of(app, version, from)?;
            let lineage = Lineage::of(&app.up_to(version), from, [version; 2])?;
            for heir in &self.tables {
                let (to, ends) = (heir.rows.table.id, [&source.rows, &heir.rows]);
                if moves.reach(to) {
                    let mut copies =
                        moved::copies_of(&tried.stranded, ends, &lineage, moves.fill(to))?;
                    copies.retain(|id| !heir.is_refused(id));
                    let why = "it may be the only copy of a row that can't go back";
                    found.extend(copies.into_iter().map(|id| (to, id, why.to_owned())));
                }
            }
        }
        Ok(found)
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
        for (reverting, Tried { mut left, reverted, .. }) in
            self.tables.iter().zip(tried).filter(|it| !it.0.is_witness)
        {
            let table = reverting.rows.table;
            let table = named.iter().find(|it| it.id == table.id).unwrap_or(table);
            if reverting.later.is_rekeyed
                && (left.count > 0 || (reverted > 0 && self.has_new_children(table)?))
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

    fn doubts(&self, tried: &[Tried]) -> Result<Vec<Doubt>> {
        let (span, version) = ([&self.upgrade.after, self.state], self.upgrade.version);
        let reseeds = records_of(self.source.shared, span, |it| matches!(it, Event::Reseed(_)))?;
        let written = self.tables.iter().zip(tried).filter(|it| it.1.reverted > 0);
        let doubt = |name: &String| {
            let reason = format!(
                "A reseed since version {version} hides some writes, so a row of {name} goes back \
                 even if those changed it and changed it back, or used its key"
            );
            Doubt::new("reseed", name, reason)
        };
        Ok(written.filter(|_| !reseeds.is_empty()).map(|it| doubt(&it.0.rows.table.name)).collect())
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
        for (Reverting { rows, .. }, tried) in
            self.tables.iter().zip(tried).filter(|it| !it.0.is_witness)
        {
            let name = &rows.table.name;
            for column in tried.filled.iter().map(|place| &rows.column(*place).name) {
                notes.push(format!(
                    "Version {version} added {name}.{column}, which keeps its values"
                ));
            }
            if tried.reverts_saved {
                notes.push(format!(
                    "Clients have since saved rows of {name} with the values that version {version} \
                     left. Those go back too, even if a client chose them"
                ));
            }
            for &later in &self.following {
                if tried.reverted > 0 && self.app.effects(later)?.writes(rows.table.id) {
                    notes.push(format!(
                        "Version {later} changed {name} too, and doesn't run again on what goes back"
                    ));
                }
            }
        }
        notes.retain(|note| !note.contains(HIDDEN));
        notes.dedup();
        Ok(notes)
    }
}

/// The ids of a table that clients, or the `following` versions, have given to other rows.
fn reused(
    source: Source<'_>,
    span: [&Database; 2],
    (app, following): (&App, &[Version]),
    [was, table]: [&Table; 2],
) -> Result<Keys> {
    let (mut refilling, mut refills) = (Vec::new(), Refills::default());
    for &version in following {
        refilling.extend(app.effects(version)?.refills(table.id).then_some(version));
    }
    if !refilling.is_empty() {
        let scope = &Scope { tables: vec![table.name.clone()], ..Scope::default() };
        let upgrades = Upgrades::between(source.shared, span, scope)?;
        refills = Refills::find(Source { scope, ..source }, span[1], &upgrades, &refilling)?;
    }
    later::reused(source.shared, span, [was, table], &refills)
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
