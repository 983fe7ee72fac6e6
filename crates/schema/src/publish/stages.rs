//! Lays a migration out as stages. DDL between two stages is never run: a database goes straight
//! from the storage of one to that of the next. So there is a stage wherever going straight would
//! give other rows, or another verdict, than SQLite does.

use super::Mistake;
use super::conversions::Conversions;
use super::rebuilds::Rebuilding;
use super::script::{ScriptEvent, ScriptEventKind};
use super::storing::Storing;
use super::transactions::Tests;
use crate::names::Names;
use crate::passing;
use crate::plan::{Action, Merge, PlanStep, Stage, StatementSettings};
use crate::retypes::Retypes;
use crate::sql::definition::ClauseKind::{self, Check, ForeignKey, NotNull, PrimaryKey, Unique};
use crate::sql::{quote, type_tests};
use crate::storage::{Storage, StoredTable};
use crate::upgrade::computes_values;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::rc::Rc;
use tidewater_model::schema::{Column, Schema, Table};
use tidewater_model::{ColumnId, TableId};

/// The final storage, the stages on the way to it, and how columns were retyped by then. If it `converts`, the
/// columns that a rebuild retypes keep the values that SQLite would have stored.
pub fn lay_out(
    storing: &Storing,
    first: &Schema,
    events: &[ScriptEvent],
    rebuildings: &[Rebuilding],
    mut tests: Tests,
    retypes: Retypes,
    converts: bool,
) -> Result<(Storage, Vec<Stage>, Retypes), Mistake> {
    let storage = storing.storage(storing.published, first);
    let (initial, unknowable) = (storage.clone(), retypes.unknowable(&storage));
    let mut conversions = Conversions::new(retypes, &storage);
    let (passing, awaited, stages) = Default::default();
    let mut layout =
        StageLayout { schema: first, reached: storage.clone(), storage, passing, awaited, stages };
    let mut last_run = None;
    for (at, event) in events.iter().enumerate() {
        layout.add(tests.remove(&at).unwrap_or_default());
        match event.kind {
            ScriptEventKind::Rows { settings, .. } => {
                let copy = rebuildings.iter().find(|it| it.copy == at);
                let is_there = last_run.is_some_and(|it| Rc::ptr_eq(it, &event.after));
                let has_moved = layout.prepare(event, copy, &conversions)?;
                layout.run(event, settings, is_there && !has_moved);
                last_run = Some(&event.after);
            }
            ScriptEventKind::VirtualTable => {
                // The rows that a new virtual table starts with are captured too.
                if event.after.objects.len() > layout.schema.objects.len() {
                    layout.schema = &event.after;
                }
                layout.run(event, StatementSettings::default(), false);
            }
            ScriptEventKind::Shape { .. }
                if std::ptr::eq(layout.schema, Rc::as_ptr(&event.after)) => {}
            ScriptEventKind::Shape { checks_keys } => {
                let next = storing.storage(&layout.storage, &event.after);
                let rebuilding = rebuildings.iter().find(|it| it.drop == at);
                conversions.follow(event, rebuilding, [&layout.storage, &next]);
                match rebuilding {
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
    layout.add(tests.remove(&events.len()).unwrap_or_default());
    if let Some(last) = events.last().filter(|_| converts) {
        layout.convert_for_good(last.line, &initial, &conversions.retypes);
    }
    conversions.check_dependents(&unknowable, [&initial, &layout.storage], layout.schema)?;
    Ok((layout.storage, layout.stages, conversions.retypes))
}

struct StageLayout<'a> {
    schema: &'a Schema,
    storage: Storage,
    /// The storage of the last stage, or the one before the migration.
    reached: Storage,
    passing: BTreeMap<TableId, BTreeSet<ColumnId>>,
    awaited: Vec<(TableId, String)>,
    stages: Vec<Stage>,
}

impl<'a> StageLayout<'a> {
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

    fn run(&mut self, event: &ScriptEvent, settings: StatementSettings, is_there: bool) {
        if !is_there {
            self.reach(event.line, true, None);
        }
        let step =
            PlanStep { line: event.line, action: Action::Run { sql: event.sql.clone(), settings } };
        self.stages.last_mut().expect("one was reached").steps.push(step);
    }

    /// Does what must come before a statement, and says whether that may need another stage.
    fn prepare(
        &mut self,
        event: &ScriptEvent,
        copy: Option<&Rebuilding>,
        conversions: &Conversions,
    ) -> Result<bool, Mistake> {
        let mut needed = conversions.needed_by(event, copy, (self.schema, &self.storage))?;
        let Some(copy) = copy else {
            let mut restores = false;
            for (table, column) in conversions.copied_as_written(event, self.schema) {
                needed.retain(|(t, c)| (t.id, c.id) != (table, column));
                restores |=
                    self.passing.entry(table).or_default().remove(&passing::written(column));
            }
            self.convert_for(event, needed);
            return Ok(restores);
        };
        self.pass(copy.merge.replacement, copy.origins.iter().copied());
        self.convert_for(event, needed);
        let casts = copy.protect_casts(self.schema, &self.storage);
        self.add(casts.into_iter().map(|action| PlanStep { line: event.line, action }));
        Ok(true)
    }

    /// Adds steps of Tidewater's own.
    fn add(&mut self, steps: impl IntoIterator<Item = PlanStep>) {
        for step in steps {
            self.reach(step.line, true, None).steps.push(step);
        }
    }

    /// Has these columns' values converted before a statement runs.
    fn convert_for(&mut self, event: &ScriptEvent, columns: Vec<(&Table, &Column)>) {
        for (table, column) in columns {
            let written = passing::written(column.id);
            if self.passing.entry(table.id).or_default().insert(written) {
                self.reach(event.line, true, None);
            }
            let written = Names::default().column(table.id, written);
            let settle = type_tests::settling(&event.sql, &table.name, &column.name, &written);
            self.add(
                settle.map(|sql| PlanStep { line: event.line, action: Action::Settle { sql } }),
            );
        }
    }

    /// Leaves converted the values of each column that a rebuild has given another type than it had at first.
    fn convert_for_good(&mut self, line: u32, first: &Storage, retypes: &Retypes) {
        let (schema, unknowable) = (self.schema, retypes.unknowable(&self.storage));
        let retyped = &crate::seeing::retyped_in(&self.storage) - &unknowable;
        for table in &schema.tables {
            for column in &table.columns {
                let (place, written) = ((table.id, column.id), passing::written(column.id));
                let [was, is] = [first, &self.storage].map(|it| it.affinity(table.id, column.id));
                if retyped.contains(&place)
                    && !retypes.is_altered(place)
                    && was.is_some()
                    && was != is
                {
                    self.pass(table.id, [written].into_iter());
                    let written = quote(&Names::default().column(table.id, written));
                    let sql = format!(
                        "UPDATE {} SET {written} = NULL WHERE {written} NOTNULL",
                        quote(&table.name)
                    );
                    self.add([PlanStep { line, action: Action::Settle { sql } }]);
                }
            }
        }
    }

    /// `events` begin with the drop.
    fn merge(&mut self, events: &'a [ScriptEvent], next: Storage, merge: &Merge) {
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

    fn reshape(&mut self, event: &'a ScriptEvent, next: Storage, checks_keys: bool) {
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
