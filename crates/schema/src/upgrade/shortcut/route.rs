//! What every database must do between two versions, if a shortcut can do it.

use super::super::wording::same_tree;
use super::super::{NamedStorage, misfit, no_version, partings, unavailable};
use super::narrowing::Narrowing;
use super::require;
use crate::App;
use crate::plan::{Action, Plan, PlanStep, StatementSettings};
use crate::sql::Tokens;
use crate::text::{self, Row};
use crate::upgrade::lock::LockTest;
use rusqlite::Connection;
use std::collections::HashSet;
use std::sync::Arc;
use tidewater_model::{Error, Timestamp, Version};

/// Each release that changes rows adds a leg, with a description of the whole schema.
const MOST_IN_ONE_ROUTE: usize = 3;

pub struct Route {
    pub(super) versions: [Version; 2],
    pub(super) legs: Vec<Leg>,
}

/// A change of storage, and the writes that follow it.
pub(super) struct Leg {
    pub from: Arc<NamedStorage>,
    pub to: Arc<NamedStorage>,
    /// The rows of the new b-trees as SQLite words them, in the order in which they are made.
    pub made: Vec<Row>,
    pub losses: Losses,
    pub writes: Option<Arc<Writes>>,
}

/// What a change of storage takes away, by the names that it had.
#[derive(Default)]
pub(super) struct Losses {
    pub columns: Vec<Arc<Narrowing>>,
    /// Indexes and then tables, in the order in which they are dropped.
    pub objects: Vec<String>,
    pub counters: Vec<String>,
}

/// All of one migration's statements.
pub(super) struct Writes {
    pub version: Version,
    pub published_at: Timestamp,
    pub secret: [u8; 32],
    pub statements: Vec<(String, StatementSettings)>,
    pub lock: LockTest,
}

impl Route {
    /// Where each route of an upgrade ends. A long one stops at every release that changes rows, so that
    /// all databases share its pieces, wherever they began and whichever version is the newest.
    pub fn stops(app: &App, from: Version, to: Version) -> Vec<Version> {
        let mut stops = Vec::from_iter(app.path(from, to).filter(|it| app.changes_rows(*it)));
        if stops.len() <= MOST_IN_ONE_ROUTE {
            stops.clear();
        }
        stops.extend((stops.last() != Some(&to)).then_some(to));
        stops
    }

    /// The error says why there is none.
    pub fn new(app: &App, from: Version, to: Version) -> rusqlite::Result<Self> {
        let mut later = app.path(from, to);
        require(Version(0) < from, "the database is new")?;
        let uses_rows = later.clone().any(|it| app.changes_rows(it));
        let guards_heirs = app.flaws().heirs.iter().any(|it| from < it.0 || uses_rows);
        require(!guards_heirs && !app.misses_defaults(from, to), "a version is flawed")?;
        require(!later.any(|it| partings::may_part(app, it)), "it alters a column")?;

        Ok(Self { versions: [from, to], legs: legs(app, [from, to])? })
    }

    pub(super) fn end(&self) -> &NamedStorage {
        &self.legs.last().expect("a route has a leg").to
    }

    /// Whether a table loses columns, and so keeps root pages that the long way would change.
    pub fn drops_columns(&self) -> bool {
        self.legs.iter().any(|it| !it.losses.columns.is_empty())
    }
}

fn legs(app: &App, [from, to]: [Version; 2]) -> rusqlite::Result<Vec<Leg>> {
    let published = |version| app.version(version).ok_or_else(|| no_version(version));
    let named = |version| -> rusqlite::Result<_> {
        let published = published(version)?;
        let storage = Plan::storage_of(&published).map_err(unreadable)?;
        Ok(NamedStorage::new(storage, &published.schema, version))
    };
    let (mut reached, mut legs) = (Arc::new(named(from)?), Vec::new());
    let mut go_to = |next, writes| -> rusqlite::Result<()> {
        let from = std::mem::replace(&mut reached, Arc::new(next));
        let losses = losses(&from, &reached)?;
        let made = made(&from, &reached, &losses)?;
        legs.push(Leg { from, to: reached.clone(), made, losses, writes });
        Ok(())
    };
    for version in app.path(from, to).filter(|it| app.changes_rows(*it)) {
        let running = published(version)?;
        let plan = Plan::of(&running).map_err(unreadable)?;
        let secret = plan.secret.ok_or_else(|| misfit("its plan is of an old format".into()))?;
        let with_steps = plan.stages.iter().filter(|stage| !stage.steps.is_empty());
        // Random numbers and counts of changes would have to pass from one connection to the next.
        require(with_steps.count() <= 1, "it has DDL between two writes")?;
        let dropped = app.dropped_for_migration(&running, &plan).map_err(unreadable)?;
        for stage in plan.stages {
            require(stage.merge.is_none() && stage.awaited.is_empty(), "it rebuilds a table")?;
            let next = NamedStorage::with_keys(stage.storage, &stage.schema, version, &dropped);
            let statements = stage.steps.iter().map(|step| plain_write(step, &next));
            let statements = statements.collect::<Result<Vec<_>, _>>()?;
            let lock = LockTest::new(app, &running, [(&next.storage, &next.names); 2])?;
            let writes =
                Writes { version, published_at: running.published_at, secret, statements, lock };
            go_to(next, (!writes.statements.is_empty()).then(|| writes.into()))?;
        }
    }
    go_to(named(to)?, None)?;
    Ok(legs)
}

fn unreadable(error: Error) -> rusqlite::Error {
    unavailable(error.message)
}

fn plain_write(
    step: &PlanStep,
    shape: &NamedStorage,
) -> rusqlite::Result<(String, StatementSettings)> {
    let Action::Run { sql, settings } = &step.action else {
        return Err(misfit("it tests or settles rows".into()));
    };
    let verbs = ["INSERT", "REPLACE", "UPDATE", "DELETE", "WITH"];
    require(Tokens::new(sql).is_any(0, &verbs), "a step is no plain write")?;
    Ok((shape.lens.rewrite_any(sql).map_err(unreadable)?.into_owned(), *settings))
}

/// Fails unless every b-tree of `from` is right for `to` without those.
fn losses(from: &NamedStorage, to: &NamedStorage) -> rusqlite::Result<Losses> {
    let indexes = from.storage.indexes.iter().filter(|it| !to.storage.indexes.contains(it));
    let mut losses =
        Losses { objects: indexes.map(|it| it.name.clone()).collect(), ..Losses::default() };
    for old in &from.storage.tables {
        match to.storage.table(old.id) {
            Some(new) if same_tree(old, new) => {}
            Some(new) => losses.columns.push(Narrowing::new(from, old, new)?.into()),
            None => {
                require(
                    to.lens.tables().all(|it| it.id != old.id),
                    "a table is taken for a shadow",
                )?;
                losses.objects.push(from.names.table(old.id));
                losses.counters.extend(old.counters.iter().cloned());
            }
        }
    }
    let mut counters = to.storage.tables.iter().flat_map(|it| &it.counters);
    require(!counters.any(|it| losses.counters.contains(it)), "a counter passes to another table")?;
    // Only the long way records that `sqlite_sequence` outlives its last counter.
    let keeps_a_counter = to.storage.tables.iter().any(|it| !it.counters.is_empty());
    require(keeps_a_counter || losses.counters.is_empty(), "the last counter goes")?;
    Ok(losses)
}

fn made(from: &NamedStorage, to: &NamedStorage, losses: &Losses) -> rusqlite::Result<Vec<Row>> {
    let (old, new) = (&from.storage, &to.storage);
    require(new.tables.iter().all(|it| it.converted().next().is_none()), "it converts values")?;

    let indexes = new.indexes.iter().zip(to.lens.entries.iter().filter(|it| it.kind == "index"));
    let indexes = Vec::from_iter(indexes.filter(|(index, _)| !old.indexes.contains(index)));
    let (scratch, mut new_tables) = (Connection::open_in_memory()?, HashSet::new());
    for (id, entry) in to.lens.entries.iter().filter_map(|entry| Some((entry.table?, entry))) {
        let is_new = old.table(id).is_none();
        if is_new || indexes.iter().any(|(index, _)| index.table == id) {
            scratch.execute(&entry.sql, [])?;
        }
        new_tables.extend(is_new.then_some(&entry.name));
    }
    indexes.iter().try_for_each(|(_, entry)| scratch.execute(&entry.sql, []).map(drop))?;
    let mut rows = text::read(&scratch)?;
    rows.retain(|row| row.is_declared_index() || new_tables.contains(&row.table_name));
    // They are added while the old objects still have their names.
    let is_taken = |name| from.lens.entries.iter().any(|it| it.name.eq_ignore_ascii_case(name));
    let mut added =
        rows.iter().filter(|it| !(it.is_declared_index() && losses.objects.contains(&it.name)));
    require(!added.any(|row| is_taken(&row.name)), "a name passes to a new b-tree")?;
    Ok(rows)
}
