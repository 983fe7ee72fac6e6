//! Compares what a release does to a past moment's rows with what it did at the home.
//!
//! A release that numbers rows or draws random values gives each row what it does because of the rows
//! before it. On other rows it gives the same values out again, to others.

use crate::namesakes::name_in;
use crate::releases::{Carried, ReleaseReport, Stop};
use crate::script::Script;
use crate::{Shared, failed, items, tables, wait};
use rusqlite::{OptionalExtension, Statement, params_from_iter};
use tidewater_engine::App;
use tidewater_lake::{Database, LoggedRecord};
use tidewater_model::schema::{Column, Table};
use tidewater_model::{Code, Lsn, Moment, Result, Value, Version};
use tidewater_schema::sql::{Tokens, commas, mentions, quote, rowid_name};
use tidewater_schema::{from_sqlite, to_sqlite};
use tidewater_transfer::Scope;

/// The upgrades that a database has made since a moment.
pub struct Upgrades<'a> {
    shared: &'a Shared,
    past: &'a Database,
    records: Vec<LoggedRecord>,
    scope: &'a Scope,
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
    /// Whether they are to stand beside those of this table, which the release may have numbered.
    is_numbered: bool,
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
        Ok(Self { shared, past, records, scope })
    }

    /// `replayed` are the moment's rows at version `from`, and after the release.
    pub fn differ(
        &self,
        app: &App,
        (from, replayed): (Version, [&Stop; 2]),
        release: &ReleaseReport,
    ) -> Result<bool> {
        let record = self.records.iter().find(|it| it.version >= release.version);
        let Some(record) = record.filter(|_| !release.tables.is_empty()) else { return Ok(false) };
        let (lsn, began) = (record.position.lsn, Lsn(record.position.lsn.0 - 1));
        let sql = app.version(release.version).map_or("", |it| &it.sql);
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
        let script = Script::new(sql);
        let lasts =
            |name: &str| replayed[1].tables.iter().any(|it| it.name.eq_ignore_ascii_case(name));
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
            let is_random = draws_for(sql, table, &replayed[1].tables)
                || (draws(&table.sql)
                    && (report.inserted > 0 || before[0].is_none_or(|(_, old)| !draws(&old.sql))));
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
                is_numbered: self.scope.only_deleted && script.reads_other_rows(&table.name, lasts),
            };
            if both.differ().map_err(failed)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn state(&self, lsn: Lsn) -> Result<Database> {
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
            tables: tables::stored(release.app.as_ref(), &Database { version, ..state.clone() })?,
        })
    }
}

fn draws(sql: &str) -> bool {
    mentions(sql, "random") || mentions(sql, "randomblob")
}

/// Whether a migration draws random values for a table, or for one that it has only on its way.
fn draws_for(sql: &str, table: &Table, all: &[Table]) -> bool {
    let tokens = Tokens::new(sql);
    let mut statements =
        tokens.statements().into_iter().map(|it| tokens.text(it)).filter(|it| draws(it));
    statements
        .any(|it| mentions(it, &table.name) || !all.iter().any(|other| mentions(it, &other.name)))
}

fn with_table<'a>(stop: &'a Stop, table: &Table) -> Option<(&'a Stop, &'a Table)> {
    Some((stop, stop.tables.iter().find(|it| it.id == table.id)?))
}

impl Both<'_> {
    fn differ(&self) -> rusqlite::Result<bool> {
        let (ours, table) = self.after[0];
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
                _ if !self.keeps_keys => self.is_numbered,
                // The release inserted it. An id that the home didn't give out may have been taken since.
                [None, None] => theirs.is_some() || self.is_narrow,
                // The home had lost it by then, and was free to give its number to another.
                [Some(was), None] if self.is_numbered => {
                    ours.as_ref().is_some_and(|is| self.gets_a_number(&was, is))
                }
                [ours, theirs] => ours == theirs,
            };
            if differs {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Whether the release wrote a value with a digit into a row, which is given as [`lookups`] find it.
    fn gets_a_number(&self, was: &[Value], is: &[Value]) -> bool {
        let had = shared_columns(self.before);
        shared_columns(self.after.map(Some)).iter().zip(is).any(|(column, value)| {
            let place = had.iter().position(|it| it.id == column.id);
            let has_digit = match value {
                Value::Integer(_) | Value::Real(_) => true,
                Value::Text(text) => text.iter().any(u8::is_ascii_digit),
                _ => false,
            };
            has_digit && value != place.map_or(&column.added_default, |at| &was[at])
        })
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
