//! Decides which copies need not run, since a change of storage provably gives the same rows.

use super::rebuilds::Rebuilding;
use super::script::{ScriptEvent, ScriptEventKind};
use crate::describe::inserted_default;
use crate::sql::affinity::Affinity;
use crate::sql::definition::{ClauseKind, TableDefinition, is_constant};
use crate::sql::{Tokens, target};
use crate::storage::{Storage, TreeKey, key_of};
use tidewater_model::planted::planted;
use tidewater_model::schema::{Column, ObjectKind, Table};

/// Takes them out of `events` and `rebuildings`, and has each other copy note its rows' origins.
pub fn take(published: &Storage, events: &mut [ScriptEvent], rebuildings: &mut Vec<Rebuilding>) {
    // A later statement could tell: by a value's type, `changes()` or `last_insert_rowid()`.
    while let Some(last) = events.iter().rposition(ScriptEvent::uses_rows)
        && let Some(at) = rebuildings.iter().position(|it| it.copy == last)
        && changes_nothing(&rebuildings[at], published, events)
    {
        rebuildings.remove(at);
        events[last].kind = ScriptEventKind::Shape { checks_keys: false };
    }
    for rebuilding in rebuildings {
        match rebuilding.read.with_origins.take() {
            Some(sql) => events[rebuilding.copy].sql = sql,
            None => rebuilding.origins.clear(),
        }
    }
}

fn changes_nothing(rebuilding: &Rebuilding, published: &Storage, events: &[ScriptEvent]) -> bool {
    let Rebuilding { copy, drop, merge, read, .. } = rebuilding;
    let (before, after) = (&events[*copy].after, &events[*drop].after);
    let (Some(old), Some(heir), ScriptEventKind::Rows { settings, .. }) =
        (before.table(merge.table), after.table(merge.table), events[*copy].kind)
    else {
        return false;
    };
    let has_trigger = before.objects.iter().any(|object| {
        object.kind == ObjectKind::Trigger && target(&object.sql).eq_ignore_ascii_case(&heir.name)
    });
    let says = |word| {
        let tokens = Tokens::new(&heir.sql);
        tokens.all().any(|at| tokens.is(at, word))
    };
    // With foreign keys on, SQLite tests each copied row, whatever it was let off before.
    let reacts = has_trigger || says("CONFLICT") || (settings.foreign_keys && says("REFERENCES"));
    rebuilding.repeats_rows(events)
        && (!reacts || planted("skipped-copy-ignores-triggers"))
        // Without such a key, it numbers the rows anew.
        && key_of(old) != TreeKey::Rowid
        && key_of(old) == key_of(heir)
        && read.is_bare
        && values_fit(old, heir, published)
}

/// Whether each column's values are those that the copy would store, or pass for them in every test.
fn values_fit(old: &Table, heir: &Table, published: &Storage) -> bool {
    let (old_tokens, tokens) = (Tokens::new(&old.sql), Tokens::new(&heir.sql));
    let (was_strict, definition) =
        (TableDefinition::new(&old_tokens).strict, TableDefinition::new(&tokens));
    let clauses = definition.columns.iter().flat_map(|column| &column.clauses);
    let expressions = (clauses.chain(&definition.constraints))
        .filter(|(kind, _)| matches!(kind, ClauseKind::Check | ClauseKind::Generated));
    let is_tested = |column: &Column| {
        let mut words = expressions.clone().flat_map(|(_, span)| span.clone());
        definition.strict || words.any(|at| tokens.names(at, &column.name))
    };
    heir.columns.iter().zip(&definition.columns).all(|(column, declared)| {
        let affinity = Affinity::of(&column.declared_type, definition.strict);
        let Some(source) = old.columns.iter().find(|it| it.id == column.id) else {
            // SQLite works a default out by other rules for a row that lacks the column.
            return declared.default(&tokens).filter(|it| is_constant(it)).is_none_or(|default| {
                inserted_default(&default, affinity).is_ok_and(|it| it == column.added_default)
            });
        };
        let stored = published.table(old.id).and_then(|it| Some((it, it.column(column.id)?)));
        let is_retyped = Affinity::of(&source.declared_type, was_strict) != affinity
            || stored.is_some_and(|(table, it)| it.retyped || table.affinity(it, None) != affinity);
        // Text that has been through a number may be other text, and so clash with a key.
        let is_detour = stored.is_some_and(|(table, it)| {
            it.retyped
                && table.affinity(it, None) != affinity
                && matches!(affinity, Affinity::Text | Affinity::None)
        });
        !(is_detour || (is_retyped && is_tested(column)))
    })
}
