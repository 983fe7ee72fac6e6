//! The columns that a version's constraints test, and the tables that its triggers and defaults concern.

use super::Access;
use crate::names::{Names, column_mark, table_mark};
use crate::sql::definition::ClauseKind::{Check, Collate, ForeignKey, NotNull, PrimaryKey, Unique};
use crate::sql::mentions;
use crate::storage::{Clause, Storage, StoredColumn, StoredTable};
use std::collections::BTreeSet;
use tidewater_model::schema::{ObjectKind, Schema};
use tidewater_model::{ColumnId, TableId};

/// As reads. A write that comes first would escape a new rule, obey one that is gone, or break one
/// and stop the upgrade. `updates` are the columns that the migration sets.
pub fn at_stake(
    [before, after]: [&Storage; 2],
    schema: &Schema,
    updates: &BTreeSet<(TableId, ColumnId)>,
) -> Access {
    let mut access = Access::default();
    let kept = || after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new)));
    let retyped = Vec::from_iter(kept().flat_map(|(old, new)| {
        changed_columns([old, new], &BTreeSet::new()).into_iter().map(move |id| (new, id))
    }));
    let firing = tables_whose_triggers_use(&retyped, after, schema);
    for (old, new) in kept() {
        let changed = changed_columns([old, new], updates);
        let tests_changed = |beside: Option<ColumnId>, template: &str| {
            let is_tested = |id| beside == Some(id) || template.contains(&column_mark(new.id, id));
            changed.iter().copied().any(is_tested)
        };
        let clauses = new.clauses().filter(|&(beside, clause)| {
            [Check, ForeignKey, NotNull, PrimaryKey, Unique].contains(&clause.kind)
                && (!has(old, beside, clause)
                    || (clause.kind != NotNull && tests_changed(beside, &clause.template)))
        });
        let changed_keys = old.clauses().filter(|&(beside, clause)| {
            clause.kind == ForeignKey
                && (!has(new, beside, clause)
                    || retyped.iter().any(|(parent, id)| refers_to(&clause.template, parent, *id)))
        });
        for (beside, clause) in clauses.chain(changed_keys) {
            note_rule(&mut access, before, old, beside, &clause.template);
        }
        for index in after.indexes.iter().filter(|it| it.table == new.id && it.unique) {
            if !before.indexes.contains(index) || tests_changed(None, &index.template) {
                note_rule(&mut access, before, old, None, &index.template);
            }
        }
        if lacks_a_trigger([before, after], new.id)
            || lacks_a_trigger([after, before], new.id)
            || firing.contains(&new.id)
        {
            read(&mut access, old, |_| true);
        }
        if old
            .columns
            .iter()
            .any(|was| new.column(was.id).is_some_and(|it| it.default != was.default))
        {
            read(&mut access, old, |_| false);
        }
    }
    access
}

fn has(table: &StoredTable, beside: Option<ColumnId>, clause: &Clause) -> bool {
    table.clauses().any(|it| it == (beside, clause))
}

/// A foreign key may leave the columns of a primary key unnamed.
fn refers_to(template: &str, parent: &StoredTable, column: ColumnId) -> bool {
    template.contains(&column_mark(parent.id, column))
        || (parent.primary_key.contains(&column) && template.contains(&table_mark(parent.id)))
}

/// It errs towards more: a trigger counts if it names a column and its table, or any view.
fn tables_whose_triggers_use(
    columns: &[(&StoredTable, ColumnId)],
    storage: &Storage,
    schema: &Schema,
) -> BTreeSet<TableId> {
    let names = Names::of(schema);
    let uses_one = |sql: &str| {
        let mut views = schema.objects.iter().filter(|it| it.kind == ObjectKind::View);
        views.any(|it| mentions(sql, &it.name))
            || columns.iter().any(|(table, id)| {
                mentions(sql, &names.table(table.id)) && mentions(sql, &names.column(table.id, *id))
            })
    };
    let triggers = storage.triggers.iter().filter(|_| !columns.is_empty());
    triggers.filter(|it| uses_one(&names.render(&it.template))).map(|it| it.table).collect()
}

fn lacks_a_trigger([one, other]: [&Storage; 2], table: TableId) -> bool {
    other.triggers.iter().any(|it| it.table == table && !one.triggers.contains(it))
}

/// Those that get other values, or whose values compare otherwise.
pub fn changed_columns(
    [old, new]: [&StoredTable; 2],
    updates: &BTreeSet<(TableId, ColumnId)>,
) -> Vec<ColumnId> {
    let comparison = |table: &StoredTable, column: &StoredColumn| {
        (table.affinity(column, None), column.clauses.iter().find(|it| it.kind == Collate).cloned())
    };
    let changed = old.columns.iter().filter(|was| {
        updates.contains(&(old.id, was.id))
            || new.column(was.id).is_some_and(|it| comparison(new, it) != comparison(old, was))
    });
    new.with_generated_from(changed.map(|it| it.id).collect())
}

/// A rule on nothing but new columns is left to [`super::defaults`].
fn note_rule(
    access: &mut Access,
    before: &Storage,
    table: &StoredTable,
    beside: Option<ColumnId>,
    template: &str,
) {
    let names = |table: &StoredTable, id| template.contains(&column_mark(table.id, id));
    let is_tested = |id| beside == Some(id) || names(table, id);
    let mut tested = table.columns.iter().filter(|it| is_tested(it.id)).peekable();
    if tested.peek().is_none() {
        return;
    }
    let is_computed = tested.any(|it| it.generated.is_some());
    read(access, table, |id| is_computed || is_tested(id));
    read_parents(access, before, template);
}

pub fn read_parents(access: &mut Access, before: &Storage, template: &str) {
    for parent in before.tables.iter().filter(|it| template.contains(&table_mark(it.id))) {
        read(access, parent, |id| refers_to(template, parent, id));
    }
}

pub fn read(access: &mut Access, table: &StoredTable, is_read: impl Fn(ColumnId) -> bool) {
    let columns = table.columns.iter().filter(|it| is_read(it.id));
    access.tables.insert(table.id);
    access.reads.extend(columns.map(|it| (table.id, it.id)));
}
