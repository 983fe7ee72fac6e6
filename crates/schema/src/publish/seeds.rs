//! Rows that a file spells out for a table which takes a dropped one's name are not that table's rows,
//! whatever their keys. They must not adopt its children, which SQLite would have deleted or failed on.

use super::Mistake;
use super::inheritance::made_again;
use super::script::{ScriptEvent, ScriptEventKind, scratch};
use super::transactions::{Tests, comeback, dropped_at};
use crate::plan::{Action, PlanStep};
use crate::sql::insert::Insert;
use crate::sql::{Tokens, mentions, quote};
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema, Table};

pub fn add_tests(
    earlier: &[Arc<AppVersion>],
    first: &Schema,
    events: &[ScriptEvent],
    tests: &mut Tests,
) -> Result<(), Mistake> {
    let Some(last) = events.last() else { return Ok(()) };
    // Each with the event that drops its namesake, unless an earlier file did.
    let mut heirs = Vec::from_iter(made_again(earlier, &last.after).map(|it| (it.0, None)));
    for drop in (0..events.len()).filter(|at| events[*at].foreign_keys) {
        let Some(parent) = dropped_at(first, events, drop) else { continue };
        let Some((end, name)) = comeback(events, drop, parent) else { continue };
        let heir = events[end - 1].after.table_named(&name).filter(|it| it.id != parent.id);
        heirs.extend(heir.map(|heir| (heir, Some(drop))));
    }
    for (heir, drop) in heirs.into_iter().filter(|it| first.table(it.0.id).is_none()) {
        let Some(seed) = first_seed(events, heir) else { continue };
        let defers =
            matches!(events[seed].kind, ScriptEventKind::Rows { settings, .. } if settings.defers);
        let at = seed.max(drop.unwrap_or_default());
        let schema = &events[at].after;
        let is_left = |child: &&Table| {
            let is_kept =
                last.after.table(child.id).is_some_and(|it| mentions(&it.sql, "REFERENCES"));
            is_kept
                && first.table(child.id).is_some()
                && mentions(&child.sql, &heir.name)
                && !events[at..].iter().any(|event| tends(event, child))
        };
        for child in schema.tables.iter().filter(is_left) {
            let may_wait = drop.is_some() && (defers || mentions(&child.sql, "DEFERRED"));
            for filter in referring(schema, child, &heir.name, may_wait, defers)? {
                let select = format!("SELECT 1 FROM {} WHERE {filter}", quote(&child.name));
                let cause = format!(
                    "FOREIGN KEY constraint failed: new rows of {0} would inherit the rows of {1} that \
                     refer to the dropped {0}: delete or change those first",
                    heir.name, child.name
                );
                let action = Action::Refuse { select, cause };
                tests.entry(at).or_default().push(PlanStep { line: events[seed].line, action });
            }
        }
    }
    Ok(())
}

/// The first insert into a table, unless any copies rows to it.
fn first_seed(events: &[ScriptEvent], table: &Table) -> Option<usize> {
    let fills = |at: &usize| {
        let event = &events[*at];
        let insert = Insert::of(&Tokens::new(&event.sql)).filter(|_| event.uses_rows());
        insert.and_then(|it| event.after.table_named(&it.table)).is_some_and(|it| it.id == table.id)
    };
    let inserts = Vec::from_iter((0..events.len()).filter(fills));
    let copies = inserts.iter().any(|at| mentions(&events[*at].sql, "FROM"));
    inserts.first().copied().filter(|_| !copies)
}

/// Whether a statement may delete, change or copy the rows of a child.
fn tends(event: &ScriptEvent, child: &Table) -> bool {
    let is_named = event.after.table(child.id).is_some_and(|it| mentions(&event.sql, &it.name));
    event.uses_rows() && is_named && ["FROM", "UPDATE"].iter().any(|it| mentions(&event.sql, it))
}

/// For each of a child's keys to `parent`, the condition that a row refers to one. If its test
/// `may_wait` for a commit, SQLite lets new rows mend a key that has no action. Nor has
/// `RESTRICT` one while the pragma `defers` all keys.
fn referring(
    schema: &Schema,
    child: &Table,
    parent: &str,
    may_wait: bool,
    defers: bool,
) -> rusqlite::Result<Vec<String>> {
    let select = "SELECT group_concat(printf('\"%w\" NOTNULL', \"from\"), ' AND ')
                  FROM temp.pragma_foreign_key_list(?1)
                  WHERE \"table\" = ?2 COLLATE NOCASE
                    AND NOT (?3 AND (on_delete = 'NO ACTION' OR (?4 AND on_delete = 'RESTRICT')))
                  GROUP BY id";
    let connection = scratch(schema)?;
    let mut select = connection.prepare(select)?;
    select.query_map((&child.name, parent, may_wait, defers), |row| row.get(0))?.collect()
}
