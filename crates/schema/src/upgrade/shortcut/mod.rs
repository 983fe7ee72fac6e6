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
use crate::Lens;
use crate::plan::TransactionEnd;
use crate::sql::quote;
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
    /// The tables that may have been written, as they are in the end.
    written: Option<Part>,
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
        self.legs.iter().map(of_leg).chain(self.written.iter().map(Part::bytes)).sum()
    }

    /// `route` is the one that it was made from.
    pub fn take(
        &self,
        route: &Route,
        lend: &Lender<'_>,
        inputs: &Inputs,
        recorder: &mut dyn Recorder,
    ) -> rusqlite::Result<Changes> {
        let mut touched = Touched(TouchedKeys::Memory(Default::default()));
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
                lend(&writes.reach, &mut |it| write(it, writes, inputs, recorder, &mut touched))?;
            }
        }
        let (mut changes, own) = (SortedChanges::default(), recorder.own_tables());
        if let Some(part) = &self.written {
            let lens = Some(&*route.end.lens);
            lend(part, &mut |it| touched.changes(it, lens, &own, &mut |row| changes.add(row)))?;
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
    require(recorder.take_fates().is_empty(), "a dropped key has children to settle")
}

fn require(holds: bool, otherwise: &str) -> rusqlite::Result<()> {
    holds.then_some(()).ok_or_else(|| misfit(otherwise.into()))
}
