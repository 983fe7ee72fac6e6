//! Lays a migration out as stages. DDL between two stages is never run: a database goes straight
//! from the storage of one to that of the next. So there is a stage wherever going straight would
//! give other rows, or another verdict, than SQLite does.

use super::Mistake;
use super::rebuilds::Rebuilding;
use super::script::{Event, EventKind};
use super::seeing::{self, Columns};
use super::storing::Storing;
use crate::names::Names;
use crate::passing;
use crate::plan::{Manner, Merge, Stage, Step};
use crate::sql::definition::ClauseKind::{self, Check, ForeignKey, NotNull, PrimaryKey, Unique};
use crate::sql::{Tokens, mentions, type_tests};
use crate::storage::{Storage, StoredTable};
use crate::upgrade::computes_values;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::rc::Rc;
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId};

/// The final storage, and the stages on the way to it.
pub fn lay_out(
    storing: &Storing,
    first: &Schema,
    events: &[Event],
    rebuildings: &[Rebuilding],
    retyped: &Columns,
) -> Result<(Storage, Vec<Stage>), Mistake> {
    let storage = storing.storage(storing.published, first);
    let (passing, awaited, stages) = Default::default();
    let mut layout =
        Layout { schema: first, reached: storage.clone(), storage, passing, awaited, stages };
    let mut last_run = None;
    for (at, event) in events.iter().enumerate() {
        match event.kind {
            EventKind::Rows { manner, .. } => {
                let rebuilding = rebuildings.iter().find(|it| it.copy == at);
                if let Some(rebuilding) = rebuilding {
                    layout.pass(rebuilding.merge.replacement, rebuilding.origins.iter().copied());
                }
                layout.convert_for(event, rebuilding, retyped);
                let is_there = last_run.is_some_and(|it| Rc::ptr_eq(it, &event.after));
                layout.run(event, manner, is_there && rebuilding.is_none());
                last_run = Some(&event.after);
            }
            EventKind::VirtualTable => {
                // The rows that a new virtual table starts with are captured too.
                if event.after.objects.len() > layout.schema.objects.len() {
                    layout.schema = &event.after;
                }
                layout.run(event, Manner::default(), false);
            }
            EventKind::Shape { .. } if std::ptr::eq(layout.schema, Rc::as_ptr(&event.after)) => {}
            EventKind::Shape { checks_keys } => {
                let next = storing.storage(&layout.storage, &event.after);
                match rebuildings.iter().find(|it| it.drop == at) {
                    Some(rebuilding) => {
                        rebuilding.spare_older_versions(storing, &layout.storage, &next, events)?;
                        layout.merge(&events[at..], next, &rebuilding.merge);
                    }
                    None => layout.reshape(event, next, checks_keys),
                }
            }
        }
        layout.schema = &event.after;
        layout.awaited.retain(|(table, name)| !is_named(&event.after, *table, name));
    }
    Ok((layout.storage, layout.stages))
}

struct Layout<'a> {
    schema: &'a Schema,
    storage: Storage,
    /// The storage of the last stage, or the one before the migration.
    reached: Storage,
    passing: BTreeMap<TableId, BTreeSet<ColumnId>>,
    awaited: Vec<(TableId, String)>,
    stages: Vec<Stage>,
}

impl<'a> Layout<'a> {
    fn pass(&mut self, table: TableId, columns: impl Iterator<Item = ColumnId>) {
        self.passing.entry(table).or_default().extend(columns);
    }

    /// Makes the present schema that of the last stage.
    fn reach(&mut self, line: u32, checks_keys: bool, merge: Option<Merge>) -> &mut Stage {
        let mut storage = self.storage.clone();
        for (table, columns) in &self.passing {
            passing::add(&mut storage, *table, &Vec::from_iter(columns.iter().copied()));
        }
        let is_there = |last: &Stage| last.schema == *self.schema && last.storage == storage;
        if merge.is_some() || !self.stages.last().is_some_and(is_there) {
            let (schema, awaited, steps) = (self.schema.clone(), self.awaited.clone(), Vec::new());
            self.stages.push(Stage { line, schema, storage, checks_keys, merge, awaited, steps });
            self.reached = self.storage.clone();
        }
        self.stages.last_mut().expect("just reached")
    }

    fn run(&mut self, event: &Event, manner: Manner, is_there: bool) {
        let has_retyped = || self.storage.tables.iter().flat_map(|t| &t.columns).any(|c| c.retyped);
        let is_ddl = Tokens::new(&event.sql).is_any(0, &["CREATE", "ALTER"]);
        let sql = match !is_ddl && mentions(&event.sql, "typeof") && has_retyped() {
            true => type_tests::by_declared_type(&event.sql),
            false => event.sql.clone(),
        };
        if !is_there {
            self.reach(event.line, true, None);
        }
        self.step(event.line, sql, manner);
    }

    fn step(&mut self, line: u32, sql: String, manner: Manner) {
        self.stages.last_mut().expect("one was reached").steps.push(Step { line, sql, manner });
    }

    /// Has the retyped values that a statement may look at converted before it runs.
    fn convert_for(&mut self, event: &Event, copy: Option<&Rebuilding>, retyped: &Columns) {
        for (table, column) in seeing::retyped_columns(&event.sql, copy, self.schema, retyped) {
            let written = passing::written(column.id);
            if self.passing.entry(table.id).or_default().insert(written) {
                self.reach(event.line, true, None);
            }
            let written = Names::default().column(table.id, written);
            if let Some(sql) = type_tests::settling(&event.sql, &table.name, &column.name, &written)
            {
                self.reach(event.line, true, None);
                self.step(event.line, sql, Manner { is_quiet: true, ..Manner::default() });
            }
        }
    }

    /// `events` begin with the drop.
    fn merge(&mut self, events: &'a [Event], next: Storage, merge: &Merge) {
        let event = &events[0];
        self.reach(event.line, true, None);
        let name = &self.schema.table(merge.table).expect("it is yet to be dropped").name;
        let is_new = self.awaited.iter().all(|(table, _)| *table != merge.table);
        if is_new && events.iter().any(|event| is_named(&event.after, merge.table, name)) {
            self.awaited.push((merge.table, name.clone()));
        }
        let columns = next.table(merge.table).into_iter().flat_map(|table| &table.columns);
        let converted = columns.filter(|it| it.retyped && merge.unchanged.contains(&it.id));
        self.pass(merge.table, converted.map(|column| passing::written(column.id)));
        (self.schema, self.storage) = (&event.after, next);
        self.reach(event.line, false, Some(merge.clone()));
    }

    fn reshape(&mut self, event: &'a Event, next: Storage, checks_keys: bool) {
        let (now, reached) = (&self.storage, &self.reached);
        let only_in = |one: &Storage, other: &Storage, kinds| {
            let known = [rules(other, kinds), rules(reached, kinds)];
            let mut all = rules(one, kinds).into_iter();
            all.any(|it| {
                !known.iter().any(|set| set.contains(&it)) && reached.table(it.0).is_some()
            })
        };
        // SQLite tests no row against a foreign key that a table comes by in this way.
        let gains_key = !checks_keys && only_in(&next, now, &[ForeignKey]);
        // It does test them against any other rule, however soon that goes again.
        let loses_rule = only_in(now, &next, &[Check, NotNull, PrimaryKey, Unique]);
        let computes =
            |new: &StoredTable| now.table(new.id).is_some_and(|old| computes_values(old, new));
        let computes = next.tables.iter().any(computes);
        if gains_key || loses_rule {
            self.reach(event.line, true, None);
        }
        (self.schema, self.storage) = (&event.after, next);
        if gains_key || computes {
            self.reach(event.line, !gains_key, None);
        }
    }
}

fn is_named(schema: &Schema, table: TableId, name: &str) -> bool {
    schema.table(table).is_some_and(|table| table.name.eq_ignore_ascii_case(name))
}

/// A constraint or a unique index: its table, the column that it stands beside, and its template.
pub type Rule<'a> = (TableId, Option<ColumnId>, &'a str);

pub fn rules<'a>(storage: &'a Storage, kinds: &[ClauseKind]) -> HashSet<Rule<'a>> {
    let indexes = storage.indexes.iter().filter(|index| index.unique && kinds.contains(&Unique));
    let mut rules: HashSet<_> =
        indexes.map(|index| (index.table, None, &*index.template)).collect();
    for table in &storage.tables {
        let clauses = table.clauses().filter(|(_, clause)| kinds.contains(&clause.kind));
        rules.extend(clauses.map(|(column, clause)| (table.id, column, &*clause.template)));
    }
    rules
}
