//! Refuses a change of the key by which triggers find a row's original or copy, unless they pass it on. The two
//! rows would be parted for good, and later writes to either would reach nothing.

use crate::App;
use crate::effects::Write;
use crate::keys::ForeignKey;
use crate::lens::FormerTriggers;
use crate::lens::last_triggers::LastTrigger;
use crate::names::{HIDDEN, Names};
use crate::plan::Plan;
use crate::sql::tokens::Span;
use crate::sql::trigger::{Step, TriggerText};
use crate::sql::{commas, literal, quote, same_value};
use crate::text::Entry;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::planted::planted;
use tidewater_model::schema::{AppVersion, Column, Table};
use tidewater_model::{Result, TableId};

/// The triggers that refuse such changes, for one client.
pub fn guards(app: &App, versions @ [newest, client]: [&AppVersion; 2]) -> Result<Vec<Entry>> {
    let (formers, mut guards) = (FormerTriggers::all(app, versions)?, Vec::new());
    if formers.is_empty() || planted("let-writes-stray") {
        return Ok(guards);
    }
    let (storage, names) = (Plan::storage_of(newest)?, Names::of(&client.schema));
    for former in &formers {
        let (last, mut abandoned) = (&former.last, BTreeSet::new());
        for later in app.between(last.version.next(), newest.version) {
            abandoned.extend(Plan::abandoned_by(&later)?.into_iter().map(|it| it.0));
        }
        let links = Link::all(former, client);
        for link @ Link { table, others, .. } in links.values() {
            if abandoned.contains(&table.id) || !others.is_disjoint(&abandoned) {
                continue;
            }
            for column in link.keys().into_iter().filter(|it| !link.passes_on(it, last)) {
                let name = |table, column| quote(&names.column(table, column));
                let value = name(table.id, column.id);
                let mut when =
                    format!("NOT {}", same_value(&format!("NEW.{value}"), &format!("OLD.{value}")));
                // A part of a row follows its parent's key, and the parent sees to the rest.
                let is_part = |key: &ForeignKey| {
                    let shares_a_row =
                        links.get(&key.parent).is_some_and(|it| !it.others.is_disjoint(others));
                    (key.child == table.id
                        && key.parent != table.id
                        && key.columns.contains(&column.id))
                        && (others.contains(&key.parent) || shares_a_row)
                };
                for key in ForeignKey::all(&storage).filter(is_part) {
                    when += &format!(
                        " AND EXISTS (SELECT 1 FROM {} WHERE ({}) = ({}))",
                        quote(&names.table(key.parent)),
                        commas(key.parent_columns.iter().map(|it| name(key.parent, *it))),
                        commas(key.columns.iter().map(|it| format!("OLD.{}", name(table.id, *it))))
                    );
                }
                guards.push(guard((table, column), &when, last, &names));
            }
        }
    }
    Ok(guards)
}

fn guard(
    (table, column): (&Table, &Column),
    when: &str,
    last: &AppVersion,
    names: &Names,
) -> Entry {
    let message = literal(&format!(
        "{}.{} can't be changed while schema version {} is live, since the triggers that keep its rows \
         in step with later versions don't pass that on: delete the row and insert it again, or retire \
         that version",
        table.name, column.name, last.version
    ));
    let name = format!("{HIDDEN}t{}_stray_key_{}_{}", table.id, column.id, last.version);
    let table_name = names.table(table.id);
    let sql = format!(
        "CREATE TRIGGER {name} BEFORE UPDATE ON {} WHEN {when} BEGIN SELECT RAISE(ABORT, {message}); END",
        quote(&table_name)
    );
    Entry { kind: "trigger", name, table_name, sql, table: None, columns: Vec::new() }
}

/// The triggers that pass one table's writes on to its originals or copies in other tables.
struct Link<'a> {
    table: &'a Table,
    triggers: Vec<&'a LastTrigger>,
    others: BTreeSet<TableId>,
}

impl<'a> Link<'a> {
    /// Those that the client's writes take away from its own tables, and not back towards them.
    fn all(former: &'a FormerTriggers, client: &AppVersion) -> BTreeMap<TableId, Self> {
        let mut links = BTreeMap::new();
        for trigger in former.fired() {
            let id = trigger.stored.table;
            let leads_away = match trigger.passes_back {
                true => former.is_earlier || client.schema.table(id).is_some(),
                false => trigger.converts && trigger.with_table,
            };
            let others = Vec::from_iter(trigger.access.written().filter(|it| *it != id));
            if let Some(table) =
                former.last.schema.table(id).filter(|_| leads_away && !others.is_empty())
            {
                let empty = || Self { table, triggers: Vec::new(), others: BTreeSet::new() };
                let link = links.entry(id).or_insert_with(empty);
                link.triggers.push(trigger);
                link.others.extend(others);
            }
        }
        links
    }

    /// The columns by which they find the other rows: the primary key, or else what they read of a deleted row.
    fn keys(&self) -> Vec<&'a Column> {
        let read = |by: &dyn Fn(&LastTrigger, &Column) -> bool| {
            Vec::from_iter(self.table.columns.iter().filter(|column| {
                let mut triggers = self.triggers.iter().filter(|it| by(it, column));
                column.generated.is_none()
                    && triggers.any(|it| it.access.reads.contains(&(self.table.id, column.id)))
            }))
        };
        let primary = read(&|_, column| self.table.primary_key.contains(&column.id));
        if primary.is_empty() { read(&|it, _| it.fired_by == Write::Delete) } else { primary }
    }

    /// Whether an update's trigger deals with the row that had the old value, or finds it by other columns.
    fn passes_on(&self, column: &Column, last: &AppVersion) -> bool {
        let names = Names::of(&last.schema);
        self.triggers.iter().filter(|it| it.fired_by == Write::Update).any(|trigger| {
            let sql = names.render(&trigger.stored.template);
            let TriggerText { tokens, steps, .. } = TriggerText::read(&sql);
            let has = |mut span: Span, row| {
                span.any(|at| {
                    tokens.names(at, row)
                        && tokens.is(at + 1, ".")
                        && tokens.names(at + 2, &column.name)
                })
            };
            let filter = |step: &Step| {
                step.assignments.last().map_or(step.span.start, |it| it.1.end)..step.span.end
            };
            let seeks = |step: &Step| ["old", "new"].map(|row| has(filter(step), row));
            let passes = |step: &Step| {
                let sets_it = step.assignments.iter().any(|it| has(it.1.clone(), "new"));
                match (&step.target, seeks(step)) {
                    (Some((Write::Delete, _)), [old, _]) => old,
                    (Some((Write::Update, _)), [false, new]) => sets_it && !new,
                    // The values may leave one row for another.
                    (Some((Write::Update, _)), [true, _]) => {
                        sets_it
                            || steps
                                .iter()
                                .any(|it| it.target == step.target && seeks(it) == [false, true])
                    }
                    _ => false,
                }
            };
            let head = tokens.until(3, |at| tokens.is(at, "ON"));
            let list = head.clone().find(|at| tokens.is(*at, "OF"));
            list.is_none_or(|of| (of + 1..head.end).any(|at| tokens.names(at, &column.name)))
                && steps.iter().any(passes)
        })
    }
}
