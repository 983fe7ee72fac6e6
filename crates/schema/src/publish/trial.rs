//! Tries a conversion on sample rows, since only running a trigger shows what its conditions let through.
//!
//! The migrations say which values of the original belong to different values of the copy. A write from one
//! such value to another must then change the copy, and likewise the other way. That needs no formula, and
//! holds whatever ids or stamps the triggers add. A sample that a constraint refuses proves nothing.

mod formulas;

pub use formulas::Disagreement;

use super::samples::new_database;
use super::script::{bound, bounded};
use super::trial_rows::{Row, SampleRows};
use crate::departures::{Place, column_at, has};
use crate::effects::Write;
use crate::keys::ForeignKey;
use crate::names::Names;
use crate::plan::Plan;
use crate::sql::{commas, quote};
use crate::{App, Inputs, Lens, upgrade};
use rusqlite::{Connection, MAIN_DB};
use std::sync::Arc;
use tidewater_model::Version;
use tidewater_model::schema::{AppVersion, Column, Table};

/// Each sample takes an upgrade, whose time grows with the schema. This bounds samples times tables.
const EFFORT: usize = 5000;
const LEAST_SAMPLES: usize = 4;

/// A write that the triggers don't pass on.
pub struct Missed {
    pub by_newest: bool,
    pub write: Write,
    pub sql: String,
}

pub struct Trial<'a> {
    app: &'a App,
    client: &'a AppVersion,
    table: &'a Table,
    column: &'a Column,
    heirs: &'a [Place],
    /// A database at the client's version, with no row in that table.
    empty: Vec<u8>,
    /// The rows of a group differ only in that column.
    groups: Vec<Vec<Row>>,
    has_samples: bool,
    /// Set if no sample fits the table's `CHECK`s, as where a column has a format.
    ignores_checks: bool,
}

/// The values of some columns, as SQL literals.
type Values = Vec<Vec<String>>;

/// One sample row after its upgrade.
struct Migrated<'a> {
    row: &'a Row,
    database: Database<'a>,
    copy: Values,
}

impl<'a> Trial<'a> {
    /// It shares its time with so many `trials`. `None` for a key.
    pub fn new(
        app: &'a App,
        client: &'a AppVersion,
        from: Place,
        heirs: &'a [Place],
        trials: usize,
    ) -> Option<Self> {
        let (table, column) = column_at(&client.schema, from)?;
        (!table.primary_key.contains(&column.id) && !heirs.is_empty()).then_some(())?;
        let connection = new_database(&app.up_to(client.version), None).ok()?.ok()?;
        let mut database = Database::new(app, connection, client.version, client)?;
        database.run(&format!("DELETE FROM {}", quote(&table.name)))?;
        let empty = database.connection.serialize(MAIN_DB).ok()?.to_vec();
        let fits = |row: &Row| database.after(&row.insert(table), &[]).is_some();
        let most = EFFORT / (trials * (client.schema.tables.len() + 10));
        let left_out = |it: &Column| heirs.contains(&(table.id, it.id));
        let rows = SampleRows::new(app, client, table, &left_out);
        let groups = || rows.groups(column, &fits, most.max(LEAST_SAMPLES));
        let checked = groups();
        let ignores_checks = checked.is_none();
        let groups = checked.or_else(|| database.ignore_checks().and_then(|()| groups()));
        let (has_samples, groups) = (groups.is_some(), groups.unwrap_or_default());
        Some(Self { app, client, table, column, heirs, empty, groups, has_samples, ignores_checks })
    }

    pub fn has_samples(&self) -> bool {
        self.has_samples
    }

    /// The first such write on a database `at` some version.
    pub fn missed_write(&self, at: &'a AppVersion, with_table: bool) -> Option<Missed> {
        let is_plain = |it: &&Place| column_at(&at.schema, **it).is_some_and(|it| !it.0.shadow);
        let heirs = Vec::from_iter(self.heirs.iter().filter(is_plain).copied());
        (!heirs.is_empty()).then_some(())?;
        let mut empty = self.start()?.upgraded(at.version)?;
        self.groups.iter().find_map(|group| {
            let migrated = group.iter().filter_map(|row| self.migrated(row, at.version, &heirs));
            let mut all = Vec::from_iter(migrated);
            empty.speak(self.client)?;
            self.missed_forward(&all, &empty, &heirs)
                .or_else(|| with_table.then(|| self.missed_delete(&all, &empty, at, &heirs))?)
                .or_else(|| self.missed_back(&mut all, &mut empty, at, &heirs, with_table))
        })
    }

    /// A row whose copy the step between these versions changes, while its original stays.
    pub fn corrected_row(&self, [previous, newest]: [&AppVersion; 2]) -> Option<String> {
        self.groups.iter().flatten().find_map(|row| {
            let database = self.start()?;
            database.run(&row.insert(self.table))?;
            let look = |it: &Database| it.read(&[self.from()]).zip(it.read(self.heirs));
            let database = database.upgraded(previous.version)?;
            let before = look(&database)?;
            let after = look(&database.upgraded(newest.version)?)?;
            (before.0 == after.0 && before.1 != after.1).then(|| row.to_string())
        })
    }

    fn has_newer_parent(&self, at: &AppVersion, table: &Table) -> bool {
        let is_newer = |it: ForeignKey| {
            it.child == table.id
                && it.parent != table.id
                && self.client.schema.table(it.parent).is_none()
        };
        Plan::storage_of(at).is_ok_and(|storage| ForeignKey::all(&storage).any(is_newer))
    }

    fn from(&self) -> Place {
        (self.table.id, self.column.id)
    }

    fn start(&self) -> Option<Database<'a>> {
        let mut connection = bounded().ok()?;
        connection
            .deserialize_read_exact(MAIN_DB, &self.empty[..], self.empty.len(), false)
            .ok()?;
        let database = Database::new(self.app, connection, self.client.version, self.client)?;
        if self.ignores_checks {
            database.ignore_checks()?;
        }
        Some(database)
    }

    /// The client's update that gives the original the value which it has in this row.
    fn update_to(&self, row: &Row) -> String {
        let (table, column) = (quote(&self.table.name), quote(&self.column.name));
        format!("UPDATE {table} SET {column} = {}", row.value(self.column))
    }

    /// `None` if a migration repairs the row's original, as no trigger need do that.
    fn migrated<'r>(&self, row: &'r Row, to: Version, heirs: &[Place]) -> Option<Migrated<'r>>
    where
        'a: 'r,
    {
        let database = self.start()?;
        database.run(&row.insert(self.table))?;
        let written = database.read(&[self.from()])?;
        let database = database.upgraded(to)?;
        (database.read(&[self.from()])? == written).then_some(())?;
        Some(Migrated { row, copy: database.read(heirs)?, database })
    }

    fn missed_forward(
        &self,
        all: &[Migrated],
        empty: &Database,
        heirs: &[Place],
    ) -> Option<Missed> {
        let writes = Vec::from_iter(
            all.iter().map(|it| Some([it.row.insert(self.table), self.update_to(it.row)])),
        );
        let (write, sql) = first_unnoticed(all, &writes, Some(empty), heirs)?;
        Some(Missed { by_newest: false, write, sql })
    }

    fn missed_delete(
        &self,
        all: &[Migrated],
        empty: &Database,
        at: &AppVersion,
        heirs: &[Place],
    ) -> Option<Missed> {
        // The values may stay in a list that other rows share, or in a row that is marked as deleted.
        let others = at.schema.tables.iter().filter(|it| !it.shadow && it.id != self.table.id);
        let places = Vec::from_iter(
            others.flat_map(|table| table.columns.iter().map(|it| (table.id, it.id))),
        );
        let sql = format!("DELETE FROM {}", quote(&self.table.name));
        let is_missed = |it: &&Migrated| {
            empty.read(heirs).is_some_and(|none| none != it.copy)
                && it.database.ignores(&sql, &places)
        };
        let sql = format!("{sql}, for a row such as {}", all.iter().find(is_missed)?.row);
        Some(Missed { by_newest: false, write: Write::Delete, sql })
    }

    /// The newest client writes only rows that the migrations have made, so the original can hold them.
    fn missed_back(
        &self,
        all: &mut [Migrated<'a>],
        empty: &mut Database<'a>,
        at: &'a AppVersion,
        heirs: &[Place],
        with_table: bool,
    ) -> Option<Missed> {
        let table = at.schema.table(heirs[0].0)?;
        (!has(&at.schema, self.from()) && heirs.iter().all(|it| it.0 == table.id)).then_some(())?;
        let columns = Vec::from_iter(table.columns.iter().filter(|it| it.generated.is_none()));
        let places = Vec::from_iter(columns.iter().map(|it| (table.id, it.id)));
        let writes = |it: &Migrated| {
            let values =
                it.database.read(&places).filter(|all| all.iter().all(|it| it.len() == 1))?;
            let row = Row::from_iter(columns.iter().copied().zip(values.concat()));
            let copies = columns.iter().filter(|it| {
                heirs.contains(&(table.id, it.id)) && !table.primary_key.contains(&it.id)
            });
            // The migration has made nothing of such a value.
            let is_foreign = it.row.value(self.column) != "NULL"
                && copies.clone().all(|it| row.value(it) == "NULL");
            let set = commas(copies.map(|it| format!("{} = {}", quote(&it.name), row.value(it))));
            (!is_foreign)
                .then(|| [row.insert(table), format!("UPDATE {} SET {set}", quote(&table.name))])
        };
        let writes = Vec::from_iter(all.iter().map(writes));
        all.iter_mut().try_for_each(|it| it.database.speak(at)).and(empty.speak(at))?;
        // A value may come back in another of the columns that it was made from.
        let original = self.table.columns.iter().map(|it| (self.table.id, it.id));
        let original = Vec::from_iter(original.filter(|it| !has(&at.schema, *it)));
        let delete = format!("DELETE FROM {}", quote(&table.name));
        // A row that holds only a part of the original's means nothing without the other parts.
        let is_part = table.id != self.table.id
            && (!with_table
                || table.columns.len() < self.table.columns.len()
                || self.has_newer_parent(at, table));
        let stays =
            |it: &&Migrated| with_table && !is_part && it.database.ignores(&delete, &original);
        let deleted = || {
            Some((
                Write::Delete,
                format!("{delete}, for a row such as {}", all.iter().find(stays)?.row),
            ))
        };
        let (write, sql) = first_unnoticed(all, &writes, (!is_part).then_some(&*empty), &original)
            .or_else(deleted)?;
        Some(Missed { by_newest: true, write, sql })
    }
}

/// `writes` has an insert and an update that give each sample's values. This finds one that leaves the `watched`
/// columns as they are for a sample with another copy. The inserts are tried only if there is an `empty` database.
fn first_unnoticed(
    all: &[Migrated],
    writes: &[Option<[String; 2]>],
    empty: Option<&Database>,
    watched: &[Place],
) -> Option<(Write, String)> {
    let samples = all.iter().zip(writes).filter_map(|(it, writes)| Some((it, writes.as_ref()?)));
    let samples = Vec::from_iter(
        samples
            .map(|(it, writes)| (it, writes, empty.and_then(|it| it.after(&writes[0], watched)))),
    );
    for (one, _, inserted) in &samples {
        for (_, [insert, update], also_inserted) in
            samples.iter().filter(|it| it.0.copy != one.copy)
        {
            if inserted.is_some() && inserted == also_inserted {
                return Some((Write::Insert, insert.clone()));
            }
            if one.database.ignores(update, watched) {
                return Some((Write::Update, format!("{update}, for a row that was {}", one.row)));
            }
        }
    }
    None
}

/// A throwaway database, with one client. Its foreign keys are off, so that a sample needs no parents.
struct Database<'a> {
    app: &'a App,
    connection: Connection,
    stored: Version,
    client: &'a AppVersion,
    lens: Arc<Lens>,
    names: Names,
}

impl<'a> Database<'a> {
    fn new(
        app: &'a App,
        connection: Connection,
        stored: Version,
        client: &'a AppVersion,
    ) -> Option<Self> {
        let mut database =
            Self { app, connection, stored, client, lens: Arc::default(), names: Names::default() };
        database.speak(client).map(|()| database)
    }

    fn speak(&mut self, client: &'a AppVersion) -> Option<()> {
        let lens = self.app.past_lens(self.stored, client.version).ok()?;
        if !Arc::ptr_eq(&lens, &self.lens) {
            crate::text::reload(&self.connection).and_then(|()| bound(&self.connection)).ok()?;
            lens.fit(&self.connection).ok()?;
            (self.client, self.lens, self.names) = (client, lens, Names::of(&client.schema));
        }
        Some(())
    }

    fn upgraded(self, to: Version) -> Option<Self> {
        let Self { app, connection, stored, client, .. } = self;
        if stored < to {
            crate::text::reload(&connection)
                .and_then(|()| connection.execute_batch("BEGIN"))
                .ok()?;
            upgrade(&connection, app, stored, to, &Inputs::default(), &mut ()).ok()?;
            connection.execute_batch("COMMIT").ok()?;
        }
        Self::new(app, connection, to, client)
    }

    fn ignore_checks(&self) -> Option<()> {
        self.connection.execute_batch("PRAGMA ignore_check_constraints = ON").ok()
    }

    fn run(&self, sql: &str) -> Option<usize> {
        self.connection.execute(&self.lens.rewrite(sql).ok()?, []).ok()
    }

    /// Each column's values in order, whether the client has that column or not.
    fn read(&self, places: &[Place]) -> Option<Values> {
        let read = |&(table, column): &Place| {
            let (table, column) =
                (quote(&self.names.table(table)), quote(&self.names.column(table, column)));
            let mut select = self
                .connection
                .prepare(&format!("SELECT quote({column}) FROM {table} ORDER BY 1"))?;
            select.query_map([], |row| row.get(0))?.collect()
        };
        places.iter().map(read).collect::<rusqlite::Result<_>>().ok()
    }

    /// Whether a write succeeds, and leaves the columns as they are.
    fn ignores(&self, sql: &str, places: &[Place]) -> bool {
        self.after(sql, places).is_some_and(|after| Some(after) == self.read(places))
    }

    /// What the columns would hold after a write, which is then undone. `None` if that fails or writes no row.
    fn after(&self, sql: &str, places: &[Place]) -> Option<Values> {
        self.connection.execute_batch("BEGIN").ok()?;
        let values = self.run(sql).filter(|rows| *rows > 0).and_then(|_| self.read(places));
        // The write may have rolled back by itself.
        _ = self.connection.execute_batch("ROLLBACK");
        values
    }
}
