//! The columns that a version's new constraints test, and the tables that its triggers watch.

use super::Access;
use crate::names::{column_mark, table_mark};
use crate::sql::definition::ClauseKind::{Check, ForeignKey, NotNull, PrimaryKey, Unique};
use crate::storage::{Storage, StoredTable};
use tidewater_model::ColumnId;

/// As reads. A write that comes first would escape them, or break them and stop the upgrade.
pub fn added(before: &Storage, after: &Storage) -> Access {
    let mut access = Access::default();
    for (old, new) in after.tables.iter().filter_map(|new| Some((before.table(new.id)?, new))) {
        let clauses = new.clauses().filter(|(column, clause)| {
            [Check, ForeignKey, NotNull, PrimaryKey, Unique].contains(&clause.kind)
                && !old.clauses().any(|had| had == (*column, clause))
        });
        for (beside, clause) in clauses {
            note_rule(&mut access, before, old, beside, &clause.template);
        }
        let indexes = after.indexes.iter().filter(|it| it.table == new.id && it.unique);
        for index in indexes.filter(|it| !before.indexes.contains(it)) {
            note_rule(&mut access, before, old, None, &index.template);
        }
        let triggers = after.triggers.iter().filter(|it| it.table == new.id);
        if triggers.into_iter().any(|it| !before.triggers.contains(it)) {
            read(&mut access, old, |_| true);
        }
    }
    access
}

/// A rule on nothing but new columns concerns no write of an older version.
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
    for parent in before.tables.iter().filter(|it| template.contains(&table_mark(it.id))) {
        read(access, parent, |id| names(parent, id) || parent.primary_key.contains(&id));
    }
}

fn read(access: &mut Access, table: &StoredTable, is_read: impl Fn(ColumnId) -> bool) {
    let columns = table.columns.iter().filter(|it| is_read(it.id));
    access.tables.insert(table.id);
    access.reads.extend(columns.map(|it| (table.id, it.id)));
}
