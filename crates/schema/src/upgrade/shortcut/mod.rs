//! Upgrades whose cost doesn't grow with the schema: those that change text, add or drop tables,
//! columns and indexes, and run plain writes.
//!
//! A [`Route`] is worked out once for two versions, and a [`Shortcut`] once for each `sqlite_schema`
//! that takes it. A shortcut gives the schema, the rows and the changes that [`upgrade`](super::upgrade)
//! gives at a home. It never judges a database: after any error, that function has the word.

mod edits;
mod narrowing;
mod part;
mod route;
mod survey;

use super::change_counters::ChangeCounters;
use super::keys::TouchedKeys;
use super::touched::Touched;
use super::{Inputs, Recorder, Repeatable, SortedChanges, misfit, steps};
use crate::plan::TransactionEnd;
use crate::sql::quote;
use crate::{Captured, Lens};
use edits::Anchors;
pub(super) use edits::Edits;
use narrowing::Narrowing;
pub use part::Part;
pub use route::Route;
use route::Writes;
use rusqlite::Connection;
use rusqlite::config::DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY;
use std::sync::Arc;
use tidewater_model::changes::Changes;
use tidewater_sqlite::sharing::{create_tree, drop_tree};

/// What is done on a borrowed connection.
pub type Work<'a> = dyn FnMut(&Connection) -> rusqlite::Result<()> + 'a;
/// Runs work in a write transaction, on a connection that has loaded this part and no more.
pub type Lender<'a> = dyn Fn(&Part, &mut Work<'_>) -> rusqlite::Result<()> + 'a;

/// A route in the terms of one `sqlite_schema`.
pub struct Shortcut {
    anchors: Anchors,
    /// One for each of the route's legs, with all that is needed of it. None describes the whole schema.
    legs: Vec<SurveyedLeg>,
    /// The tables that may have been written, as they are in the end, and a lens that captures those.
    written: (Part, Lens),
    counters: Part,
}

enum TreeChange {
    Create {
        root: u32,
        has_rowids: bool,
    },
    /// The b-tree at `moved` takes its root page, unless that is zero.
    Drop {
        root: u32,
        moved: u32,
    },
}

struct SurveyedLeg {
    /// One for each table that loses columns.
    narrowed: Vec<(Arc<Narrowing>, Part)>,
    dropped_counters: Vec<String>,
    trees: Vec<TreeChange>,
    edits: Edits,
    /// The new indexes of tables that may have rows.
    indexes: Vec<(String, Part)>,
    writes: Option<SurveyedWrites>,
}

struct SurveyedWrites {
    writes: Arc<Writes>,
    /// All that they can reach, and a lens that captures just those tables.
    reach: Part,
    lens: Arc<Lens>,
}

impl Shortcut {
    /// Whether it is right for a database whose `sqlite_schema` says the same, under any rowids.
    pub fn fits(&self, connection: &Connection) -> rusqlite::Result<bool> {
        self.anchors.hold(connection)
    }

    pub fn bytes(&self) -> usize {
        let of_leg = |leg: &SurveyedLeg| {
            let parts =
                leg.indexes.iter().map(|it| &it.1).chain(leg.narrowed.iter().map(|it| &it.1));
            // A lens takes about three times the room of its tables' text.
            let reach = leg.writes.as_ref().map_or(0, |it| 4 * it.reach.bytes());
            leg.edits.bytes() + reach + parts.map(Part::bytes).sum::<usize>()
        };
        self.legs.iter().map(of_leg).sum::<usize>() + 4 * self.written.0.bytes()
    }

    /// Whether `sqlite_sequence` may change.
    pub fn counts(&self) -> bool {
        self.legs.iter().any(|it| it.writes.is_some() || !it.dropped_counters.is_empty())
    }

    pub fn take(
        &self,
        lend: &Lender<'_>,
        inputs: &Inputs,
        recorder: &mut dyn Recorder,
        WrittenRows(touched): &mut WrittenRows,
    ) -> rusqlite::Result<()> {
        for surveyed in &self.legs {
            for (narrowing, part) in &surveyed.narrowed {
                lend(part, &mut |connection| narrowing.run(connection))?;
            }
            for name in &surveyed.dropped_counters {
                let forget = "DELETE FROM sqlite_sequence WHERE name = ?";
                lend(&self.counters, &mut |it| {
                    it.prepare_cached(forget)?.execute([name]).map(drop)
                })?;
            }
            if !surveyed.edits.is_empty() || !surveyed.trees.is_empty() {
                lend(&Part::default(), &mut |connection| surveyed.reshape(connection))?;
            }
            for (name, part) in &surveyed.indexes {
                let fill = format!("REINDEX main.{}", quote(name));
                lend(part, &mut |it| it.prepare_cached(&fill)?.execute([]).map(drop))?;
            }
            if let Some(writes) = &surveyed.writes {
                lend(&writes.reach, &mut |it| write(it, writes, inputs, recorder, touched))?;
            }
        }
        Ok(())
    }

    /// What it has done to the rows, if it was the only one taken.
    pub fn changes(
        &self,
        rows: &WrittenRows,
        lend: &Lender<'_>,
        own: &[Captured],
    ) -> rusqlite::Result<Changes> {
        rows.read(lend, (&self.written.0, &self.written.1), own)
    }
}

/// The rows that one shortcut has touched, or several in turn.
pub struct WrittenRows(Touched<'static>);

impl Default for WrittenRows {
    fn default() -> Self {
        Self(Touched(TouchedKeys::Memory(Default::default())))
    }
}

impl WrittenRows {
    /// Their net changes, in a database that has come to the version of this lens.
    pub fn changes(
        &self,
        lend: &Lender<'_>,
        lens: &Lens,
        own: &[Captured],
    ) -> rusqlite::Result<Changes> {
        let mut names = Vec::new();
        for table in lens.tables().chain(own) {
            names.extend(self.0.0.has_any(table.id)?.then_some(table.name.as_str()));
        }
        let mut part = Part::default();
        if !names.is_empty() {
            lend(&Part::default(), &mut |connection| {
                part = Part::of_tables(&crate::text::read(connection)?, |it| names.contains(&it));
                Ok(())
            })?;
        }
        self.read(lend, (&part, lens), own)
    }

    fn read(
        &self,
        lend: &Lender<'_>,
        (part, lens): (&Part, &Lens),
        own: &[Captured],
    ) -> rusqlite::Result<Changes> {
        let mut changes = SortedChanges::default();
        if part.tables().next().is_some() {
            lend(part, &mut |it| self.0.changes(it, Some(lens), own, &mut |row| changes.add(row)))?;
        }
        Ok(changes.finish())
    }
}

impl SurveyedLeg {
    fn reshape(&self, connection: &Connection) -> rusqlite::Result<()> {
        for change in &self.trees {
            let is_as_surveyed = match *change {
                TreeChange::Create { root, has_rowids } => {
                    create_tree(connection, has_rowids)? == root
                }
                TreeChange::Drop { root, moved } => drop_tree(connection, root)? == moved,
            };
            require(is_as_surveyed, "a b-tree has another root")?;
        }
        self.edits.apply(connection)
    }
}

fn write(
    connection: &Connection,
    SurveyedWrites { writes, lens, .. }: &SurveyedWrites,
    inputs: &Inputs,
    recorder: &mut dyn Recorder,
    touched: &mut Touched,
) -> rusqlite::Result<()> {
    let (repeatable, counters) =
        (Repeatable::install(connection)?, ChangeCounters::install(connection)?);
    let key = inputs.key(false, Some(writes.secret)).expect("a secret gives a key");
    repeatable.start_keyed(writes.published_at.max(inputs.last_write), key, writes.version);
    tidewater_sqlite::spill_rowids(connection);
    tidewater_sqlite::seed_rowids(connection, writes.version.0.into());
    let forbidden = writes.lock.count(connection)?;
    for (sql, settings) in &writes.statements {
        connection.set_db_config(SQLITE_DBCONFIG_ENABLE_FKEY, settings.foreign_keys)?;
        recorder.watch(lens.clone());
        steps::run(connection, sql, *settings, &counters)?;
        std::iter::from_fn(|| recorder.take()).try_for_each(|changes| touched.add(&changes))?;
        if settings.ending != TransactionEnd::Open {
            require(!tidewater_sqlite::has_deferred_violations(connection), "a key is broken")?;
            connection.execute_batch(steps::STOP_DEFERRING)?;
        }
    }
    writes.lock.check(connection, &forbidden)?;
    require(recorder.take_fates().is_empty(), "a dropped key has children to settle")
}

fn require(holds: bool, otherwise: &str) -> rusqlite::Result<()> {
    holds.then_some(()).ok_or_else(|| misfit(otherwise.into()))
}
