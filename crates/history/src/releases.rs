//! Carries a past moment's rows through the releases since, and says what each does to them.
//!
//! A release can be left out: its schema still applies, but none of its changes to rows.

use crate::counterparts::{Counterparts, rowid_of, shared_key};
use crate::file::OpenFile;
use crate::moves::fills::Fills;
use crate::moves::proof::{Blanks, Side, keeps_values};
use crate::moves::swaps::Swap;
use crate::moves::{Shortfall, moves_between, shortfalls};
use crate::namesakes::{Namesake, indexes_to_fill};
use crate::rehearsals::Rehearsal;
use crate::replays::{Doubts, Upgrades};
use crate::routes::json::is_keyed_by_rowid;
use crate::stamps::is_stamp;
use crate::{Shared, dropped, failed, tables};
use rusqlite::{Connection, ErrorCode};
use serde::Serialize;
use std::collections::{BTreeSet, HashMap};
use tidewater_lake::Database;
use tidewater_model::schema::{Column, ObjectKind, Table};
use tidewater_model::{Code, ColumnId, Result, TableId, Value, ValueRef, Version};
use tidewater_schema::sql::{cause, commas, mentions, quote};
use tidewater_schema::{Effects, Failure, GivenRowids, Partings, from_sqlite};
use tidewater_transfer::{each_row, select_values};

pub struct Carried {
    pub file: OpenFile,
    /// The version that the file has.
    pub version: Version,
    /// Those that change the rows, drop some of their values, or were left out.
    pub releases: Vec<ReleaseReport>,
    /// The first version that the rows don't fit, and why.
    pub misfit: Option<(Version, String)>,
    partings: Partings,
}

#[derive(Clone, Debug, Serialize)]
pub struct ReleaseReport {
    pub version: Version,
    pub left_out: bool,
    pub loses: bool,
    /// It gives the rows other values than it gave them at the home. Only a restore looks for that.
    pub differs: bool,
    /// The last names of the tables that those other values may reach, in it or in a later release.
    #[serde(skip)]
    pub unlike: Vec<String>,
    #[serde(skip)]
    doubts: Doubts,
    pub tables: Vec<TableReport>,
    /// The tables and columns that had values at the moment, and that it drops.
    pub dropped: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct TableReport {
    pub table: String,
    #[serde(skip)]
    pub id: TableId,
    /// What it, and any table that has taken its place, is stored as after the last release.
    #[serde(skip)]
    last_names: Vec<String>,
    pub inserted: u64,
    pub updated: u64,
    pub deleted: u64,
    /// It deletes rows, or overwrites values in a way that isn't proven to keep them.
    pub loses: bool,
    /// It deletes a row or replaces a value, whether or not that loses anything.
    #[serde(skip)]
    pub overwrites: bool,
    /// It deletes a row, and doesn't just give it another key.
    #[serde(skip)]
    pub drops_rows: bool,
    /// The dropped columns that were moved to it, and whose values can't all be found.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub lacks: BTreeSet<String>,
}

/// The rows at one version.
pub struct Stop {
    pub file: OpenFile,
    pub tables: Vec<Table>,
    pub version: Version,
}

impl Stop {
    /// Those of a later table's columns that are here already, if only by their names.
    fn columns_among(&self, later: &Table) -> Vec<ColumnId> {
        let is_here = |column: &&Column| {
            self.tables.iter().any(|table| {
                let is_namesake = table.name.eq_ignore_ascii_case(&later.name);
                table.columns.iter().any(|it| {
                    (table.id, it.id) == (later.id, column.id)
                        || is_namesake && it.name.eq_ignore_ascii_case(&column.name)
                })
            })
        };
        later.columns.iter().filter(is_here).map(|it| it.id).collect()
    }

    /// A table that isn't there has no rows.
    pub fn count(&self, table: TableId) -> Result<u64> {
        let Some(table) = self.tables.iter().find(|it| it.id == table) else { return Ok(0) };
        let count = format!("SELECT count(*) FROM {}", quote(&table.name));
        let rows = self.file.connection.query_row(&count, [], |row| row.get::<_, i64>(0));
        Ok(rows.map_err(failed)? as u64)
    }
}

/// The stops that are still needed, by version.
type Earlier = HashMap<Version, Stop>;

impl Carried {
    /// As [`Carried::toward`], for rows that are to go to a home, so no retype may have orphaned one.
    /// That is judged at the end, as a later release may retype the key's other side. Only the keys of
    /// the tables that `goes_home` names count.
    pub fn for_home(
        shared: &Shared,
        past: &Database,
        to: Version,
        without: &[Version],
        upgrades: Option<&Upgrades<'_>>,
        goes_home: &dyn Fn(&str) -> bool,
    ) -> Result<Self> {
        let mut carried = Self::toward(shared, past, to, without, upgrades)?;
        let release = shared.release(past.app, to)?;
        if let Some(app) =
            release.app.as_ref().filter(|_| !upgrades.is_some_and(Upgrades::only_adds))
        {
            for version in without.iter().copied().filter(|it| !app.is_withdrawn(*it)) {
                let swaps = Swap::all_in(app, version, to);
                if let Some(swap) = swaps.iter().find(|it| goes_home(&it.name)) {
                    return Err(swap.cannot_be_left_out(version));
                }
            }
        }
        while let Some(app) = &release.app
            && let Some(Failure { version, cause, .. }) = carried
                .partings
                .find_orphaning(&carried.file.connection, (app, carried.version), goes_home)
                .map_err(failed)?
        {
            let without = Vec::from_iter(without.iter().copied().filter(|it| *it < version));
            carried = Self::toward(shared, past, Version(version.0 - 1), &without, None)?;
            carried.misfit = carried.misfit.or(Some((version, cause)));
        }
        crate::unexamined::doubt_indexes(shared, past, &carried.file.connection)?;
        Ok(carried)
    }

    pub fn toward(
        shared: &Shared,
        past: &Database,
        to: Version,
        without: &[Version],
        upgrades: Option<&Upgrades<'_>>,
    ) -> Result<Self> {
        check_between(without, past.version, to)?;
        let cached = shared.copy(past.clone(), None);
        let mut file = cached.change(|copy| copy.open_as_file(shared));
        let partings = Partings::default();
        let (mut version, mut releases, mut misfit) =
            (past.version, Vec::<ReleaseReport>::new(), None);
        if let Some(app) = shared.release(past.app, to)?.app.as_ref().filter(|_| to > version) {
            let copy = cached.change(|copy| copy.roll_forward(shared, &copy.database))?;
            let mut copy = copy.expect("a copy has its own schema");
            let mut stops: BTreeSet<_> = app.changing_rows(version).chain([to]).collect();
            stops.extend(app.path(version, to).filter(|it| without.contains(it)));
            let later = (version.0 + 1..=to.0).map(Version);
            let namesakes = later.map(|it| Ok((it, Namesake::all_in(app, past.version, it)?)));
            let namesakes = namesakes.collect::<Result<HashMap<_, _>>>()?;
            let sources: BTreeSet<_> = namesakes.values().flatten().map(|it| it.last_in).collect();
            stops.extend(namesakes.iter().filter(|(_, all)| !all.is_empty()).map(|(it, _)| *it));
            stops.extend(sources.iter().filter(|it| **it > version));
            let file_then = file?;
            let made_again = Vec::from_iter(namesakes.values().flatten());
            let mut dropped =
                dropped::between(app, [version, to], &file_then.connection, &made_again)
                    .map_err(failed)?;
            stops.extend(dropped.keys());
            stops.extend(app.path(version, to).filter(|it| !Swap::all_in(app, *it, to).is_empty()));
            let moves = moves_between(app, [version, to], &made_again)?;
            stops.extend(moves.iter().map(|it| it.dropped_in));
            let start = |it: &tidewater_schema::Move| {
                *stops.range(..it.copied_in).last().unwrap_or(&version)
            };
            let moves = Vec::from_iter(moves.into_iter().map(|it| (start(&it), it)));
            let app = app.without_changes_to_rows(without, past.position().lsn)?;
            let stored =
                |version| tables::stored(Some(&app), &Database { version, ..past.clone() });
            let mut before = Stop { file: file_then, tables: stored(version)?, version };
            let mut earlier = Earlier::new();
            for stop in stops {
                let (from, effects) = (version, app.effects(stop)?);
                let mut refilled = Vec::from_iter(before.tables.iter().map(|it| it.id));
                refilled.retain(|id| !without.contains(&stop) && effects.refills(*id));
                let spare = (!refilled.is_empty()).then(|| OpenFile::new(shared, &copy.store));
                let mut migrated =
                    copy.migrate(shared, Some(&app), stop, Some(partings.clone()))?;
                misfit = migrated.failure;
                version = misfit.as_ref().map_or(stop, |(misfit, _)| Version(misfit.0 - 1));
                let (tables, namesakes) =
                    (stored(version)?, namesakes.get(&stop).map_or(&[][..], |it| it));
                earlier.insert(from, before);
                if misfit.is_none() && without.contains(&stop) {
                    for namesake in namesakes {
                        let old = &earlier[&namesake.last_in];
                        let old = (&old.file, &old.tables[..]);
                        let mut renumbered = app.renumbering(namesake.last_in)?;
                        renumbered.retain(|(it, _)| *it < stop && !without.contains(it));
                        let renumbered = Vec::from_iter(renumbered.into_iter().map(|(_, id)| id));
                        let refused = |error: rusqlite::Error| match error.sqlite_error_code() {
                            Some(ErrorCode::ConstraintViolation | ErrorCode::TypeMismatch) => {
                                cannot_leave_out(past, stop, &cause(&error))
                            }
                            _ => failed(error),
                        };
                        copy.edit(shared, |it| {
                            let both = [(&old.0.connection, old.1), (it, &tables[..])];
                            if let Some(table) =
                                namesake.untraceable(both, &renumbered).map_err(failed)?
                            {
                                let cause = format!(
                                    "{} has rows with no key, and was numbered anew",
                                    table.name
                                );
                                return Err(cannot_leave_out(past, stop, &cause));
                            }
                            namesake.carry_over(old, (it, &tables)).map_err(refused)
                        })?;
                    }
                    for namesake in namesakes {
                        let old = &earlier[&namesake.last_in];
                        let old = (&old.file.connection, &old.tables[..]);
                        copy.edit(shared, |it| {
                            match namesake.missing_parent(old, (it, &tables)) {
                                Ok(None) => Ok(()),
                                Ok(Some(parent)) => {
                                    let cause = format!("some refer to rows that {parent} lacks");
                                    Err(cannot_leave_out(past, stop, &cause))
                                }
                                Err(error) => Err(cannot_leave_out(past, stop, &cause(&error))),
                            }
                        })?;
                    }
                    let indexes = indexes_to_fill(&app, stop, namesakes);
                    for index in indexes.map_err(|cause| cannot_leave_out(past, stop, &cause))? {
                        let rebuild =
                            format!("INSERT INTO {0}({0}) VALUES ('rebuild')", quote(&index));
                        copy.edit(shared, |it| it.execute_batch(&rebuild).map_err(failed))?;
                    }
                } else {
                    migrated.touched.extend(namesakes.iter().map(|it| it.tables[1]));
                    if !migrated.touched.is_empty() {
                        migrated.touched.extend(within_reach(past));
                    }
                }
                let after = Stop { file: OpenFile::new(shared, &copy.store)?, tables, version };
                let mut release = ReleaseReport::new(stop, without.contains(&stop));
                release.compare(
                    [&earlier[&from], &after],
                    &earlier,
                    &migrated.touched,
                    (namesakes, &effects, &app.version(stop).expect("it is a stop").sql),
                    upgrades.is_some_and(Upgrades::only_adds),
                )?;
                release.doubt_updates(&effects);
                if let Some(spare) = spare.filter(|_| release.overwrites_any(&refilled)) {
                    let rehearsal =
                        Rehearsal { shared, state: past, app: &app, versions: [from, stop] };
                    let given = rehearsal.run(&mut spare?, &refilled)?;
                    release.note_reuse(&earlier[&from], &refilled, given.as_ref())?;
                }
                if let Some(upgrades) = upgrades.filter(|_| misfit.is_none() && !release.left_out) {
                    release.doubts = upgrades.doubts(&app, [&earlier[&from], &after], &release)?;
                    for earlier in &mut releases {
                        earlier.doubts.pass_through(&effects, &release);
                    }
                }
                release.note_swaps(&Swap::all_in(&app, stop, to), &after)?;
                release.dropped = dropped.remove(&stop).unwrap_or_default();
                for (start, moved) in moves.iter().filter(|(_, it)| it.dropped_in == stop) {
                    if misfit.is_none() {
                        release.note_shortfalls(shortfalls(moved, [&earlier[start], &after])?);
                    }
                }
                earlier.retain(|version, _| {
                    sources.contains(version)
                        || *version == past.version
                        || moves.iter().any(|(start, it)| start == version && it.dropped_in > stop)
                });
                before = after;
                if misfit.is_some() {
                    break;
                }
                releases.push(release);
            }
            for release in &mut releases {
                let named = tables::as_last_named(Some(&app), release.version)?;
                let later = (release.version.0 + 1..=to.0).flat_map(|it| &namesakes[&Version(it)]);
                release.tables.iter_mut().for_each(|it| {
                    it.last_names = last_names([it.id].into(), later.clone(), &before);
                    // A table that has been dropped is stored under a name that no user knows.
                    if let Some(table) = named.iter().find(|table| table.id == it.id) {
                        let stored = std::mem::replace(&mut it.table, owner_name(table).into());
                        it.last_names.push(stored);
                    }
                });
                release.differs = !release.doubts.unlike.is_empty();
                release.unlike = last_names(release.doubts.unlike.clone(), later, &before);
            }
            let ends = [&earlier[&past.version], &before].map(|it| &it.file.connection);
            releases.retain_mut(|release| {
                release.dropped.retain(|name| !dropped::is_refilled(ends, name));
                release.left_out || !release.tables.is_empty() || !release.dropped.is_empty()
            });
            file = Ok(before.file);
        }
        Ok(Self { file: file?, version, releases, misfit, partings })
    }
}

/// The database's own tables that a foreign key or a trigger may write along with the app's.
pub fn within_reach(database: &Database) -> impl Iterator<Item = TableId> {
    database.own_schema.iter().flat_map(|own| {
        let has_trigger = own.objects.iter().any(|it| it.kind == ObjectKind::Trigger);
        let tables = own.tables.iter().filter(|it| !it.shadow);
        tables.filter(move |it| has_trigger || mentions(&it.sql, "REFERENCES")).map(|it| it.id)
    })
}

pub fn cannot_leave_out(past: &Database, release: Version, cause: &str) -> tidewater_model::Error {
    Code::Conflict.error(format!(
        "release {release} can't be left out, as the rows that {} had then don't fit what it made \
         ({cause}). Nothing was changed: export that moment to read them",
        past.name
    ))
}

/// Refuses releases that rows don't pass through on their way from one version to another.
pub fn check_between(releases: &[Version], from: Version, to: Version) -> Result<()> {
    let Some(stray) = releases.iter().find(|it| **it <= from || to < **it) else { return Ok(()) };
    Err(Code::BadRequest.error(match from == to {
        true => format!("release {stray} didn't come after that moment, and nor did any other"),
        false => format!(
            "release {stray} is not among those since that moment, which are {} to {to}",
            from.next()
        ),
    }))
}

impl ReleaseReport {
    fn new(version: Version, left_out: bool) -> Self {
        Self {
            version,
            left_out,
            loses: false,
            differs: false,
            unlike: Vec::new(),
            doubts: Doubts::default(),
            tables: Vec::new(),
            dropped: Vec::new(),
        }
    }

    /// A row that it deletes reads as overwritten, if one that it inserts has the same key.
    fn doubt_updates(&mut self, effects: &Effects) {
        for effect in self.tables.iter_mut().filter(|it| it.overwrites && !self.left_out) {
            effect.loses |= effects.deletes_from(effect.id);
            self.loses |= effect.loses;
        }
    }

    fn table(&mut self, table: &Table) -> &mut TableReport {
        let at = self.tables.iter().position(|it| it.id == table.id).unwrap_or_else(|| {
            self.tables.push(TableReport::new(table));
            self.tables.len() - 1
        });
        &mut self.tables[at]
    }

    fn note_swaps(&mut self, swaps: &[Swap], after: &Stop) -> Result<()> {
        for table in after.tables.iter().filter(|it| swaps.iter().any(|swap| swap.table == it.id)) {
            let rows = after.count(table.id)?;
            if rows > 0 {
                let effect = self.table(table);
                (effect.updated, effect.overwrites) = (rows - effect.inserted, true);
            }
        }
        Ok(())
    }

    fn note_shortfalls(&mut self, shortfalls: Vec<Shortfall<'_>>) {
        for Shortfall { column, heir, lacks_rows } in shortfalls {
            let effect = self.table(heir);
            effect.lacks.insert(column);
            effect.drops_rows |= lacks_rows;
            effect.loses = true;
            self.loses = true;
        }
    }

    fn overwrites_any(&self, tables: &[TableId]) -> bool {
        self.tables.iter().any(|it| it.overwrites && tables.contains(&it.id))
    }

    /// A row is gone if SQLite has given its rowid to another. Without `given`, any may have been.
    fn note_reuse(
        &mut self,
        before: &Stop,
        refilled: &[TableId],
        given: Option<&GivenRowids>,
    ) -> Result<()> {
        for effect in self.tables.iter_mut().filter(|it| it.overwrites && refilled.contains(&it.id))
        {
            let table = before.tables.iter().find(|it| it.id == effect.id);
            let table = table.filter(|it| it.primary_key.is_empty() || is_keyed_by_rowid(it));
            let Some((table, rowid)) = table.and_then(|it| Some((it, rowid_of(it)?))) else {
                continue;
            };
            let find = format!("SELECT 1 FROM {} WHERE {rowid} = ?", quote(&table.name));
            let mut find = before.file.connection.prepare(&find).map_err(failed)?;
            let mut is_reused = given.is_none();
            for (_, rowid) in given.into_iter().flatten().filter(|(id, _)| *id == table.id) {
                is_reused = is_reused || find.exists([rowid]).map_err(failed)?;
            }
            effect.drops_rows |= is_reused;
            effect.loses |= is_reused;
            self.loses |= is_reused;
        }
        Ok(())
    }

    fn compare(
        &mut self,
        [before, after]: [&Stop; 2],
        earlier: &Earlier,
        touched: &BTreeSet<TableId>,
        (namesakes, effects, sql): (&[Namesake], &Effects, &str),
        only_adds: bool,
    ) -> Result<()> {
        let moment = earlier.values().min_by_key(|it| it.version).unwrap_or(before);
        for (stored, new) in compared(after, touched).map_err(failed)? {
            let new = &new;
            let mut effect = TableReport::new(new);
            let mut kept = 0;
            let namesake = namesakes.iter().rfind(|it| it.tables[1] == new.id);
            let before = namesake.map_or(before, |it| &earlier[&it.last_in]);
            let pairs = namesakes.iter().filter(|it| it.tables[1] == new.id);
            let pairs: Vec<_> = pairs.flat_map(|it| it.columns.iter().copied()).collect();
            let was = namesake.map_or(new.id, |it| it.tables[0]);
            if let Some(old) = before.tables.iter().find(|old| old.id == was) {
                let old = &if stored.name == new.name {
                    old.clone()
                } else {
                    as_tree(before, old).map_err(failed)?
                };
                let sides = [(&before.file.connection, old), (&after.file.connection, new)];
                let fills = Fills { had: moment.columns_among(old), sql, only_adds };
                kept = effect.follow(sides, &pairs, &fills)?;
                // A row that is only a key has no other value to be known by, but stays unlike the rest.
                let is_only_a_key = |it: &Table| it.columns.len() == 1 && it.primary_key.len() == 1;
                if effect.drops_rows
                    && [old, new].into_iter().all(is_only_a_key)
                    && effects.sets_key(new)
                    && !effects.adds_or_removes(new.id)
                {
                    effect.drops_rows = blank_keys(sides[1])? > blank_keys(sides[0])?;
                }
            }
            effect.inserted = after.count(new.id)?.saturating_sub(kept);
            // A row that gets a new key counts as both.
            effect.drops_rows |= effect.deleted > effect.inserted;
            effect.loses |= effect.drops_rows;
            effect.overwrites |= effect.deleted > 0;
            self.loses |= effect.loses;
            if effect.inserted + effect.updated + effect.deleted > 0 {
                self.tables.push(effect);
            }
        }
        Ok(())
    }
}

/// A virtual table's name stands for the tables behind it.
pub fn owner_name(table: &Table) -> &str {
    table.name.rsplit_once('_').filter(|_| table.shadow).map_or(&table.name, |(owner, _)| owner)
}

/// The touched tables that have a row for each that users see, as they are stored and as they are read.
fn compared<'a>(
    stop: &'a Stop,
    touched: &BTreeSet<TableId>,
) -> rusqlite::Result<Vec<(&'a Table, Table)>> {
    let mut compared = Vec::new();
    for table in stop.tables.iter().filter(|it| it.id != TableId::SEQUENCE && !is_stamp(it)) {
        let (owner, part) =
            table.name.rsplit_once('_').filter(|_| table.shadow).unwrap_or_default();
        let is_touched = |part: &str| {
            stop.tables
                .iter()
                .any(|it| touched.contains(&it.id) && it.name == format!("{owner}_{part}"))
        };
        if part == "rowid" && (is_touched("rowid") || is_touched("node")) {
            compared.push((table, as_tree(stop, table)?));
        } else if touched.contains(&table.id)
            && (tables::is_visible(table) || (part == "docsize" && is_contentless(stop, owner)?))
        {
            compared.push((table, table.clone()));
        }
    }
    Ok(compared)
}

fn is_contentless(stop: &Stop, table: &str) -> rusqlite::Result<bool> {
    let select = "SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?";
    let sql: String = stop.file.connection.query_row(select, [table], |row| row.get(0))?;
    Ok(tables::is_contentless(&sql))
}

/// An R*Tree, in place of the shadow table that lists its rows.
fn as_tree(stop: &Stop, list: &Table) -> rusqlite::Result<Table> {
    let name = list.name.trim_end_matches("_rowid").to_owned();
    let select = stop.file.connection.prepare(&format!("SELECT * FROM {}", quote(&name)))?;
    let column = |(id, name): (u32, &str)| Column {
        id: ColumnId(id),
        name: name.into(),
        ..list.columns[0].clone()
    };
    let columns = (1..).zip(select.column_names()).map(column).collect();
    Ok(Table { name, columns, primary_key: Vec::new(), shadow: false, ..list.clone() })
}

impl TableReport {
    fn new(table: &Table) -> Self {
        Self { table: owner_name(table).into(), id: table.id, ..Self::default() }
    }

    /// A restore knows the table by its last name, which a later release may have given it.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.last_names.iter().chain([&self.table]).map(String::as_str)
    }

    /// Looks for each old row among the new ones, and returns how many are there.
    fn follow(
        &mut self,
        sides: [(&Connection, &Table); 2],
        namesakes: &[[ColumnId; 2]],
        fills: &Fills<'_>,
    ) -> Result<u64> {
        let [(_, old), (_, new)] = sides;
        let key = shared_key(old, new);
        if new.id.belongs_to_app() || rowid_of(new).is_none() {
            return self.follow_by(key, sides, namesakes, fills);
        }
        // No release numbers an own table anew, and a cascade may change its keys. But a trigger that
        // deletes a row and inserts it again gives it another rowid.
        let mut by_key = self.clone();
        let kept = self.follow_by(&[], sides, namesakes, fills)?;
        if !key.is_empty() && self.updated + self.deleted > 0 {
            let kept = by_key.follow_by(key, sides, namesakes, fills)?;
            if by_key.deleted == 0 {
                *self = by_key;
                return Ok(kept);
            }
        }
        Ok(kept)
    }

    fn follow_by(
        &mut self,
        key: &[ColumnId],
        [(before, old), (after, new)]: [(&Connection, &Table); 2],
        namesakes: &[[ColumnId; 2]],
        fills: &Fills<'_>,
    ) -> Result<u64> {
        let columns: Vec<_> = new.columns.iter().filter(|it| it.generated.is_none()).collect();
        let in_old = |id: ColumnId| old.columns.iter().find(|it| it.id == id);
        let was = |column: &&Column| match namesakes.iter().find(|it| it[1] == column.id) {
            Some(namesake) => in_old(namesake[0]),
            None => in_old(column.id).filter(|_| old.id == new.id),
        };
        let old_columns: Vec<_> = columns.iter().map(was).collect();
        let select = format!(
            "SELECT {} FROM {}",
            commas(columns.iter().copied().map(name)),
            quote(&new.name)
        );
        let mut rows =
            Counterparts::new(before, (after, &select), [old, new], key).map_err(failed)?;
        let selected = old_columns.iter().map(|it| it.map_or("NULL".into(), name));
        let all =
            select_values(&quote(&old.name), &Vec::from_iter(selected.chain(rows.old_key.clone())));
        let (mut kept, mut overwritten) = (0, BTreeSet::new());
        // A row that only got a new key is known by its other values.
        let is_value = |place: &usize| {
            let id = columns[*place].id;
            old_columns[*place].is_some()
                && !new.primary_key.contains(&id)
                && !old.primary_key.contains(&id)
        };
        let values = Vec::from_iter((0..columns.len()).filter(is_value));
        let digest =
            |row: &[Value]| tidewater_transfer::digest(values.iter().map(|at| row[*at].as_ref()));
        let (mut deleted, mut unpaired) = (HashMap::<u64, u64>::new(), HashMap::<u64, u64>::new());
        // Without their key, rows that were numbered anew are compared with others.
        let may_be_unpaired = key.is_empty() || old.primary_key != new.primary_key;
        each_row(before, &all, |was| {
            if may_be_unpaired {
                *unpaired.entry(digest(&was)).or_default() += 1;
            }
            let (find, key) = rows.for_row(&was[columns.len()..]);
            let mut found = find.query(key).map_err(failed)?;
            let Some(now) = found.next().map_err(failed)? else {
                self.deleted += 1;
                *deleted.entry(digest(&was)).or_default() += 1;
                return Ok(());
            };
            let mut differs = false;
            for (place, column) in columns.iter().enumerate() {
                let (was, now) = (was[place].as_ref(), from_sqlite(now.get_ref_unwrap(place)));
                if old_columns[place].is_none() {
                    differs |= now != column.added_default.as_ref();
                } else if was != now {
                    differs = true;
                    let is_value = was != ValueRef::Null
                        || old_columns[place].is_some_and(|it| fills.had.contains(&it.id));
                    overwritten.extend(is_value.then_some(place));
                }
            }
            (kept, self.updated) = (kept + 1, self.updated + u64::from(differs));
            Ok(())
        })?;
        if !(values.is_empty() || deleted.is_empty() && overwritten.is_empty()) {
            each_row(after, &select, |row| {
                for rows in [&mut deleted, &mut unpaired] {
                    rows.entry(digest(&row)).and_modify(|count| *count = count.saturating_sub(1));
                }
                Ok(())
            })?;
        }
        for at in overwritten.clone() {
            if let Some(was) = old_columns[at]
                && fills.is_backfill([(before, old, was), (after, new, columns[at])])?
            {
                overwritten.remove(&at);
            }
        }
        self.overwrites |= !overwritten.is_empty();
        if may_be_unpaired && unpaired.values().all(|count| *count == 0) {
            overwritten.retain(|at| !values.contains(at) && !key.is_empty());
        }
        let [old_key, new_key] = [old, new].map(|table| {
            Vec::from_iter(key.iter().filter_map(|id| table.columns.iter().find(|it| it.id == *id)))
        });
        let lasting = (0..columns.len()).filter(|at| !overwritten.contains(at));
        let lasting = Vec::from_iter(lasting.filter_map(|at| old_columns[at]));
        for (was, column) in
            overwritten.iter().filter_map(|at| Some((old_columns[*at]?, columns[*at])))
        {
            let old = Side { file: before, table: old, column: was, key: &old_key };
            let new = Side { file: after, table: new, column, key: &new_key };
            let blanks =
                if fills.had.contains(&was.id) { Blanks::AreValues } else { Blanks::AreNothing };
            self.loses = self.loses || !keeps_values([old, new], &lasting, 0, blanks)?;
        }
        self.drops_rows = deleted.values().any(|count| *count > 0);
        Ok(kept)
    }
}

/// What tables, and any that have taken their places, are stored as in the end. `later` are in order.
fn last_names<'a>(
    mut ids: BTreeSet<TableId>,
    later: impl Iterator<Item = &'a Namesake>,
    last: &Stop,
) -> Vec<String> {
    for Namesake { tables: [old, new], .. } in later {
        ids.extend(ids.contains(old).then_some(*new));
    }
    let tables = last.tables.iter().filter(|it| ids.contains(&it.id));
    tables.map(|it| owner_name(it).into()).collect()
}

fn blank_keys((file, table): (&Connection, &Table)) -> Result<u64> {
    let mut count = 0;
    each_row(file, &select_values(&quote(&table.name), &[name(&table.columns[0])]), |row| {
        count += u64::from(is_blank(row[0].as_ref()));
        Ok(())
    })?;
    Ok(count)
}

fn name(column: &Column) -> String {
    quote(&column.name)
}

pub fn is_blank(value: ValueRef<'_>) -> bool {
    match value {
        ValueRef::Null
        | ValueRef::Integer(0)
        | ValueRef::Text(b"" | b"0")
        | ValueRef::Blob(b"") => true,
        ValueRef::Real(real) => real == 0.0,
        _ => false,
    }
}
