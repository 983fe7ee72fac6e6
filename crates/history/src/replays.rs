//! Compares what a release does to a past moment's rows with what it did at the home.
//!
//! A release that numbers rows or draws random values gives each row what it does because of the rows
//! before it. On other rows it gives the same values out again, to others.
//!
//! A row that the home had lost by then has nothing to be compared with. If the release's record says
//! that rows may bear on each other, it is run once more, on the home's rows and the lost ones together,
//! and then on the lost ones alone.

use crate::counterparts::rowid_of;
use crate::namesakes::name_in;
use crate::rehearsals::{Rehearsal, Rows, add_lacking};
use crate::releases::{Carried, ReleaseReport, Stop};
use crate::routes::json::is_keyed_by_rowid;
use crate::{Shared, failed, items, tables, wait};
use rusqlite::{OptionalExtension, Statement, params_from_iter};
use std::collections::BTreeSet;
use tidewater_engine::App;
use tidewater_lake::{Database, LoggedRecord};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Lsn, Moment, Result, TableId, Value, Version};
use tidewater_schema::sql::{Tokens, commas, mentions, quote, rowid_name};
use tidewater_schema::{Effects, HIDDEN, from_sqlite, to_sqlite};
use tidewater_transfer::Scope;

/// The upgrades that a database has made since a moment.
pub struct Upgrades<'a> {
    shared: &'a Shared,
    past: &'a Database,
    current: &'a Database,
    records: Vec<LoggedRecord>,
    scope: &'a Scope,
}

/// The tables in which a replayed release may leave other values than it left at the home.
#[derive(Clone, Debug, Default)]
pub struct Doubts {
    /// Those that a restore can't write unasked.
    pub unlike: BTreeSet<TableId>,
    /// Those to which it adds a row under an id that was another row's at the home.
    misnumbered: BTreeSet<TableId>,
}

impl Doubts {
    /// Adds the tables that a release changes by what it reads from others that are in doubt.
    pub fn pass_through(&mut self, effects: &Effects, release: &ReleaseReport) {
        for source in &self.unlike | &self.misnumbered {
            let derived = effects.derived_from(source);
            let changed = release.tables.iter().filter(|it| it.id != source || it.updated > 0);
            self.unlike.extend(changed.map(|it| it.id).filter(|it| derived.contains(it)));
        }
    }
}

/// What a release did to one table, on the moment's rows and at the home.
struct Both<'a> {
    before: [Option<(&'a Stop, &'a Table)>; 2],
    after: [(&'a Stop, &'a Table); 2],
    /// Whether a row has the same key before and after.
    keeps_keys: bool,
    is_random: bool,
    /// Whether the moment's rows are to stand beside some that are there now.
    is_narrow: bool,
}

impl<'a> Upgrades<'a> {
    pub fn between(
        shared: &'a Shared,
        [past, current]: [&'a Database; 2],
        scope: &'a Scope,
    ) -> Result<Self> {
        let mut records = Vec::<LoggedRecord>::new();
        let all = (past.version < current.version)
            .then(|| items(shared.lake.records(Some(past), current)));
        for record in all.into_iter().flatten() {
            let record = record?;
            if record.version > records.last().map_or(past.version, |last| last.version) {
                records.push(record);
            }
        }
        Ok(Self { shared, past, current, records, scope })
    }

    /// Whether the restore leaves the rows that are there now as they are.
    pub fn only_adds(&self) -> bool {
        self.scope.only_deleted
    }

    /// The record that took the database to a version, or past it.
    pub fn reaching(&self, version: Version) -> Option<&LoggedRecord> {
        self.records.iter().find(|it| it.version >= version)
    }

    /// `replayed` are the moment's rows before the release, and after it.
    pub fn doubts(
        &self,
        app: &App,
        replayed: [&Stop; 2],
        release: &ReleaseReport,
    ) -> Result<Doubts> {
        let (mut doubts, mut taken) = (Doubts::default(), Vec::new());
        let changed = BTreeSet::from_iter(release.tables.iter().map(|it| it.id));
        if self.differ(app, replayed, release, &mut taken)? {
            return Ok(Doubts { unlike: changed, ..doubts });
        }
        let asks_for_id =
            app.version(release.version).is_some_and(|it| mentions(&it.sql, "last_insert_rowid"));
        for (table, keys) in taken {
            doubts.misnumbered.insert(table.id);
            // A row that still has such an id keeps the replayed one out.
            if !self.only_adds() || !self.has_now(table, &keys)? {
                doubts.unlike.insert(table.id);
            }
            // `last_insert_rowid()` passes an id on without reading its table.
            let others = replayed[1].tables.iter().filter(|it| it.id != table.id);
            let children = others.filter(|it| asks_for_id || refers_to(it, table));
            doubts.unlike.extend(children.map(|it| it.id).filter(|it| changed.contains(it)));
        }
        doubts.pass_through(&*app.effects(release.version)?, release);
        Ok(doubts)
    }

    /// Whether the table has a row under each of these keys today.
    fn has_now(&self, table: &Table, keys: &[Vec<Value>]) -> Result<bool> {
        let now = self.stop(self.current, self.current.version)?;
        let now = with_table(&now, table).filter(|it| it.1.primary_key == table.primary_key);
        let mut now = lookups([now, None]).map_err(failed)?;
        for key in keys {
            if let [None, _] = find(&mut now, key).map_err(failed)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// `taken` gets the keys of [`Both::differ`], for each table that has any.
    fn differ<'t>(
        &self,
        app: &App,
        replayed: [&'t Stop; 2],
        release: &ReleaseReport,
        taken: &mut Vec<(&'t Table, Vec<Vec<Value>>)>,
    ) -> Result<bool> {
        let (from, record) = (replayed[0].version, self.reaching(release.version));
        let Some(record) = record.filter(|_| !release.tables.is_empty()) else { return Ok(false) };
        let (lsn, began) = (record.position.lsn, Lsn(record.position.lsn.0 - 1));
        let draws_alike = app.draws_alike(release.version);
        if began == self.past.position().lsn && draws_alike {
            return Ok(false);
        }
        let before = match self.state(began) {
            // A reseed has skipped records, so only the release's end is known.
            Err(error) if error.code == Code::NotFound => return Ok(true),
            before => before?,
        };
        let after =
            if record.version == release.version { self.state(lsn)? } else { before.clone() };
        let real = [self.stop(&before, from)?, self.stop(&after, release.version)?];
        let renumbered = app.renumbering(from)?;
        let (effects, mut related) = (app.effects(release.version)?, Vec::new());
        for report in &release.tables {
            let Some(table) = replayed[1].tables.iter().find(|it| it.id == report.id) else {
                continue;
            };
            let of = |stop| with_table(stop, table);
            let (Some(ours), Some(theirs)) = (of(replayed[1]), of(&real[1])) else { continue };
            let before = [of(replayed[0]), of(&real[0])];
            let keeps_keys =
                before.iter().flatten().all(|(_, old)| old.primary_key == table.primary_key)
                    && !(table.primary_key.is_empty()
                        && renumbered.contains(&(release.version, table.id)));
            let is_random = effects.draws_for(table.id);
            // Only a replay shows the home's rows at this version, and it draws other values.
            if is_random && !draws_alike && record.version != release.version {
                return Ok(true);
            }
            let both = Both {
                before,
                after: [ours, theirs],
                keeps_keys,
                is_random,
                is_narrow: !self.scope.is_everything(),
            };
            let mut keys = Vec::new();
            if both.differ(&mut keys).map_err(failed)? {
                return Ok(true);
            }
            taken.extend((!keys.is_empty()).then_some((table, keys)));
            related.extend(effects.relates_rows(table.id).then_some(table));
        }
        if !self.scope.only_deleted || related.is_empty() {
            return Ok(false);
        }
        let versions = [real[0].version, release.version];
        let rehearsal = Rehearsal { shared: self.shared, state: &before, app, versions };
        if differs_together(&rehearsal, replayed, real, &related)? {
            return Ok(true);
        }
        for table in related.iter().filter(|it| !it.shadow) {
            if differs_alone(&rehearsal, replayed, self.stop(&before, from)?, table)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn state(&self, lsn: Lsn) -> Result<Database> {
        let found =
            wait(self.shared.lake.database(self.past.db, Some(Moment::Record { lsn, db: None })))?;
        found.ok_or_else(|| Code::NotFound.error(format!("the lake has no record {lsn}")))
    }

    /// A state's rows, at this version if that is a later one.
    fn stop(&self, state: &Database, version: Version) -> Result<Stop> {
        let Carried { file, version, .. } =
            Carried::toward(self.shared, state, version.max(state.version), &[], None)?;
        let release = self.shared.release(state.app, version)?;
        Ok(Stop {
            file,
            version,
            tables: tables::stored(release.app.as_ref(), &Database { version, ..state.clone() })?,
        })
    }
}

fn refers_to(child: &Table, parent: &Table) -> bool {
    let tokens = Tokens::new(&child.sql);
    tokens.all().any(|at| tokens.is(at, "REFERENCES") && tokens.names(at + 1, &parent.name))
}

/// Whether a row of these tables, living or lost, would have got other values had none been lost.
fn differs_together(
    rehearsal: &Rehearsal<'_>,
    [moment, replayed]: [&Stop; 2],
    [mut together, real]: [Stop; 2],
    related: &[&Table],
) -> Result<bool> {
    let with_losses = add_lost(moment, &together)?;
    if !related.iter().any(|it| with_losses.contains(&it.id)) {
        return Ok(false);
    }
    if real.version != replayed.version || rehearsal.run(&mut together.file, &[])?.is_none() {
        return Ok(true);
    }
    for table in related.iter().filter(|it| !it.shadow) {
        let mut lost = Rows::beyond([&together.file.connection, &real.file.connection], table)?;
        let changes_the_living = lost.has_shortfall();
        lost.add(&replayed.file.connection, table, -1)?;
        if changes_the_living || lost.has_surplus() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a lost row of the table owes a value to the living ones. One of those may have the same by
/// the same rule, as when two rows have followed one stop.
fn differs_alone(
    rehearsal: &Rehearsal<'_>,
    [moment, replayed]: [&Stop; 2],
    mut alone: Stop,
    table: &Table,
) -> Result<bool> {
    let Some((_, old)) = with_table(&alone, table) else { return Ok(false) };
    let key = rowid_of(old).map_or_else(|| commas(key_of(old)), String::from);
    let (name, living) = (quote(&old.name), format!("temp.{HIDDEN}living"));
    let run = |sql: String| alone.file.connection.execute_batch(&sql).map_err(failed);
    run(format!("CREATE TABLE {living} AS SELECT {key} FROM {name}"))?;
    if !add_lost(moment, &alone)?.contains(&table.id) {
        return Ok(false);
    }
    run(format!("DELETE FROM {name} WHERE ({key}) IN {living}; DROP TABLE {living}"))?;
    if rehearsal.run(&mut alone.file, &[])?.is_none() {
        // Other tables' rows may have needed the living ones, which says nothing of the lost.
        return Ok(rehearsal.app.effects(rehearsal.versions[1])?.revisits(table.id));
    }
    Ok(Rows::beyond([&alone.file.connection, &replayed.file.connection], table)?.has_surplus())
}

/// Adds the moment's rows that the home had lost, and gives the tables that got any.
fn add_lost(moment: &Stop, home: &Stop) -> Result<Vec<TableId>> {
    let mut with_losses = Vec::new();
    for table in moment.tables.iter().filter(|it| it.id.belongs_to_app() && !it.shadow) {
        let Some((_, now)) = with_table(home, table) else { continue };
        let sides = [(&moment.file.connection, table), (&home.file.connection, now)];
        with_losses.extend(add_lacking(sides)?.then_some(table.id));
    }
    Ok(with_losses)
}

fn with_table<'a>(stop: &'a Stop, table: &Table) -> Option<(&'a Stop, &'a Table)> {
    Some((stop, stop.tables.iter().find(|it| it.id == table.id)?))
}

impl Both<'_> {
    /// For a narrow restore, `taken` gets the ids that the replay gives out, and that the home had
    /// given to other rows before the release.
    fn differ(&self, taken: &mut Vec<Vec<Value>>) -> rusqlite::Result<bool> {
        let (ours, table) = self.after[0];
        let numbers_rows = table.primary_key.is_empty() || is_keyed_by_rowid(table);
        let mut all = ours.file.connection.prepare(&format!(
            "SELECT {} FROM {}",
            commas(key_of(table)),
            quote(&table.name)
        ))?;
        let mut after = lookups(self.after.map(Some))?;
        let mut before = lookups(self.before.map(|side| side.filter(|_| self.keeps_keys)))?;
        let mut keys = all.raw_query();
        while let Some(key) = keys.next()? {
            let key = values(key);
            let [ours, theirs] = find(&mut after, &key)?;
            let is_alike = ours == theirs;
            let differs = match find(&mut before, &key)? {
                _ if is_alike => false,
                _ if self.is_random => true,
                _ if !self.keeps_keys => false,
                // The release inserted it. An id that the home didn't give out may have been taken since.
                [None, None] => theirs.is_some() || self.is_narrow,
                [None, Some(_)] if self.is_narrow && numbers_rows => {
                    taken.push(key);
                    false
                }
                [ours, theirs] => ours == theirs,
            };
            if differs {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn shared_columns<'a>(sides: [Option<(&Stop, &'a Table)>; 2]) -> Vec<&'a Column> {
    let tables = || sides.iter().flatten().map(|(_, table)| *table);
    let columns = tables().take(1).flat_map(|table| &table.columns);
    let is_shared = |id| tables().all(|table| name_in(table, id).is_some());
    columns.filter(|it| it.generated.is_none() && is_shared(it.id)).collect()
}

fn key_of(table: &Table) -> Vec<String> {
    match table.primary_key.is_empty() {
        true => vec![
            rowid_name(table.columns.iter().map(|it| it.name.as_str())).unwrap_or("NULL").into(),
        ],
        false => table.primary_key.iter().filter_map(|id| name_in(table, *id)).collect(),
    }
}

/// For each side, the statement that takes a key and gives the columns that both have.
fn lookups<'a>(
    sides: [Option<(&'a Stop, &'a Table)>; 2],
) -> rusqlite::Result<[Option<Statement<'a>>; 2]> {
    let shared = shared_columns(sides);
    let [ours, theirs] = sides.map(|side| {
        let (stop, table) = side?;
        let names = shared.iter().filter_map(|it| name_in(table, it.id));
        let values = commas(names.chain(shared.is_empty().then(|| "1".into())));
        let tests =
            Vec::from_iter(key_of(table).iter().map(|it| format!("{it} IS ?"))).join(" AND ");
        Some(
            stop.file
                .connection
                .prepare(&format!("SELECT {values} FROM {} WHERE {tests}", quote(&table.name))),
        )
    });
    Ok([ours.transpose()?, theirs.transpose()?])
}

fn find(
    lookups: &mut [Option<Statement<'_>>; 2],
    key: &[Value],
) -> rusqlite::Result<[Option<Vec<Value>>; 2]> {
    let [ours, theirs] = lookups.each_mut().map(|lookup| {
        let Some(lookup) = lookup else { return Ok(None) };
        let key = params_from_iter(key.iter().map(|it| to_sqlite(it.as_ref())));
        lookup.query_row(key, |row| Ok(values(row))).optional()
    });
    Ok([ours?, theirs?])
}

fn values(row: &rusqlite::Row<'_>) -> Vec<Value> {
    let places = 0..row.as_ref().column_count();
    places.map(|at| from_sqlite(row.get_ref_unwrap(at)).to_value()).collect()
}
