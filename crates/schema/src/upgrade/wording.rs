//! Tells the changes to a table that are only words from those that its rows must be tested for.

use super::reshape::same_rows;
use crate::names::column_mark;
use crate::sql::definition::ClauseKind;
use crate::storage::{Storage, StoredColumn, StoredTable};

/// Whether only the table's text differs.
pub fn same_tree(old: &StoredTable, new: &StoredTable) -> bool {
    old == new || (same_rows(old, new) && old.counters == new.counters && !has_new_rule(old, new))
}

/// Whether rows that fit `from` might not fit `to`.
pub fn may_fail(from: &Storage, to: &Storage) -> bool {
    let mut keys = to.indexes.iter().filter(|it| it.unique && from.table(it.table).is_some());
    let is_stricter = |new: &StoredTable| {
        from.table(new.id).is_some_and(|old| {
            let is_key = |kind| matches!(kind, ClauseKind::PrimaryKey | ClauseKind::Unique);
            let mut keys = new.clauses().filter(|(_, clause)| is_key(clause.kind));
            has_new_rule(old, new)
                || (new.strict && !same_rows(old, new))
                || keys.any(|key| old.clauses().all(|had| had != key))
        })
    };
    keys.any(|index| !from.indexes.contains(index)) || to.tables.iter().any(is_stricter)
}

/// Whether rows might break one of the table's clauses. [`same_rows`] vouches for an added column's
/// `NOT NULL`.
fn has_new_rule(old: &StoredTable, new: &StoredTable) -> bool {
    new.clauses().any(|rule| {
        let is_added = rule.0.is_some_and(|column| old.column(column).is_none());
        let may_fail = match rule.1.kind {
            ClauseKind::NotNull => !is_added,
            kind => matches!(kind, ClauseKind::Check | ClauseKind::ForeignKey),
        };
        may_fail && old.clauses().all(|had| had != rule)
    }) || retypes_a_child_key(old, new)
}

/// A parent's key has an index, which a retype changes. A child's needs none.
fn retypes_a_child_key(old: &StoredTable, new: &StoredTable) -> bool {
    let is_retyped = |it: &&StoredColumn| {
        old.column(it.id).is_some_and(|was| old.affinity(was, None) != new.affinity(it, None))
    };
    let retyped = new.columns.iter().filter(is_retyped).map(|column| column.id);
    new.with_generated_from(retyped.collect()).into_iter().any(|column| {
        let mark = column_mark(new.id, column);
        let mut keys = new.clauses().filter(|(_, clause)| clause.kind == ClauseKind::ForeignKey);
        keys.any(|(beside, clause)| beside == Some(column) || clause.template.contains(&mark))
    })
}
