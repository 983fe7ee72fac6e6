//! Works out where a migration's foreign keys are tested.
//!
//! SQLite's `DROP TABLE` deletes the table's rows first, and so keeps every key true. Here it takes no
//! children along, so orphans are counted on either side of it instead.

use super::rebuilds::Rebuilding;
use super::script::{ScriptEvent, ScriptEventKind};
use crate::plan::{Action, PlanStep, TransactionEnd};
use crate::sql::mentions;
use std::collections::BTreeMap;
use std::ops::Range;
use tidewater_model::schema::{Schema, Table};

/// By the event that they come before, which may be one past the last.
pub type Tests = BTreeMap<usize, Vec<PlanStep>>;

/// Also tells the last statement of each transaction how that ends.
pub fn key_tests(first: &Schema, events: &mut [ScriptEvent], rebuildings: &[Rebuilding]) -> Tests {
    let (mut tests, mut start) = (Tests::new(), 0);
    for last in 0..events.len() {
        if events[last].ending != TransactionEnd::Open {
            end_transaction(first, events, start..last + 1, &mut tests);
            start = last + 1;
        }
    }
    for drop in (0..events.len()).filter(|at| events[*at].foreign_keys) {
        let Some(parent) = dropped_at(first, events, drop) else { continue };
        let is_child =
            |it: &Table| mentions(&it.sql, "REFERENCES") && mentions(&it.sql, &parent.name);
        let has_children = events[drop].after.tables.iter().any(is_child);
        // A copy that is skipped leaves no row out.
        let may_lose_rows = match events[drop].after.table(parent.id) {
            Some(_) => {
                // A database's own tables may refer to it by the name that it had before the file.
                let had_name = first.table_named(&parent.name).is_some_and(|it| it.id == parent.id);
                (has_children || had_name) && rebuildings.iter().any(|it| it.drop == drop)
            }
            None => has_children,
        };
        if may_lose_rows && let Some((at, name)) = comeback(events, drop, parent) {
            let (line, count) = (events[drop].line, Some(parent.name.clone()));
            let mut add = |at, action| tests.entry(at).or_default().push(PlanStep { line, action });
            add(drop, Action::CountOrphans { id: drop as u32, parent: count });
            add(at, Action::CompareOrphans { id: drop as u32, parent: name });
        }
    }
    tests
}

fn end_transaction(
    first: &Schema,
    events: &mut [ScriptEvent],
    span: Range<usize>,
    tests: &mut Tests,
) {
    let ScriptEvent { line, ending, .. } = events[span.end - 1];
    let mut statements = span.clone().filter(|at| events[*at].uses_rows());
    let Some(opening) = statements.next() else { return };
    let closing = statements.next_back().unwrap_or(opening);
    let drops = (opening..span.end)
        .filter_map(|at| Some((at, dropped_at(first, events, at)?.name.clone())));
    let drops: Vec<_> = drops.collect();
    if !drops.is_empty() && ending == TransactionEnd::Commit && events[opening].foreign_keys {
        let id = opening as u32;
        let mut add = |at, action| tests.entry(at).or_default().push(PlanStep { line, action });
        add(opening, Action::CountOrphans { id, parent: None });
        drops.into_iter().for_each(|(at, table)| add(at, Action::BeforeDrop { id, table }));
        add(span.end, Action::Commit { id });
    } else if let ScriptEventKind::Rows { settings, .. } = &mut events[closing].kind {
        settings.ending = ending;
    }
}

pub fn dropped_at<'a>(
    first: &'a Schema,
    events: &'a [ScriptEvent],
    at: usize,
) -> Option<&'a Table> {
    let before = at.checked_sub(1).map_or(first, |last| &*events[last].after);
    let after = Some(&events[at].after).filter(|it| it.tables.len() < before.tables.len())?;
    before.tables.iter().find(|table| !table.shadow && after.table_named(&table.name).is_none())
}

/// Where the file stops keeping its keys true, and the name of the table that has taken the parent's
/// place by then. Up to there it may still see to the children itself.
pub fn comeback(events: &[ScriptEvent], drop: usize, parent: &Table) -> Option<(usize, String)> {
    let end = (drop..events.len()).find(|at| !events[*at].foreign_keys).unwrap_or(events.len());
    let between = &events[drop..end];
    if between.iter().any(|event| event.ending == TransactionEnd::Forgiven) {
        return None;
    }
    let schema = &between.last()?.after;
    let is_back = |event: &ScriptEvent| {
        event.after.table(parent.id).is_some_and(|it| it.name.eq_ignore_ascii_case(&parent.name))
    };
    let refills = |event: &ScriptEvent| {
        event.uses_rows()
            && event.after.table_named(&parent.name).is_some()
            && mentions(&event.sql, &parent.name)
    };
    let heir = match schema.table(parent.id) {
        Some(table) if between.iter().any(is_back) => Some(table),
        // A backup table still has its id.
        Some(_) => schema.table_named(&parent.name).filter(|_| between.iter().any(refills)),
        None => schema.table_named(&parent.name),
    };
    Some((end, heir?.name.clone()))
}
