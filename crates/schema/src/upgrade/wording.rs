//! Tells the changes to a table that are only words from those that its rows must be tested for.

use super::reshape::same_rows;
use crate::keys::marked;
use crate::names::column_mark;
use crate::sql::Tokens;
use crate::sql::definition::ClauseKind;
use crate::storage::{Storage, StoredColumn, StoredIndex, StoredTable};
use tidewater_model::TableId;

/// Whether only the table's text differs.
pub fn same_tree(old: &StoredTable, new: &StoredTable) -> bool {
    old == new || (same_rows(old, new) && old.counters == new.counters && !has_new_rule(old, new))
}

/// Whether rows that fit `from` might not fit `to`.
pub fn may_fail(from: &Storage, to: &Storage) -> bool {
    let is_stricter = |new: &StoredTable| {
        from.table(new.id).is_some_and(|old| {
            let is_key = |kind| matches!(kind, ClauseKind::PrimaryKey | ClauseKind::Unique);
            let mut keys = new.clauses().filter(|(_, clause)| is_key(clause.kind));
            has_new_rule(old, new)
                || (new.strict && !same_rows(old, new))
                || keys.any(|key| old.clauses().all(|had| had != key))
        })
    };
    testing_indexes(from, to).next().is_some() || to.tables.iter().any(is_stricter)
}

/// The tables of `from` in which going to `to` may change a row, or fail on one. These changes are known
/// to do neither, and any other counts:
///
/// - one that leaves the table's b-trees right and adds no rule, such as a rename or a column that reads its default
/// - dropping an index, or adding one that takes every row
/// - adding or dropping a whole table or a trigger
pub fn at_stake<'a>(from: &'a Storage, to: &'a Storage) -> impl Iterator<Item = TableId> {
    let is_harmless = |new: &StoredTable| {
        let old = from.table(new.id);
        old.is_none_or(|old| old == new || same_rows(old, new) && !has_new_rule(old, new))
    };
    let tables = to.tables.iter().filter(move |it| !is_harmless(it)).map(|it| it.id);
    tables.chain(testing_indexes(from, to).map(|it| it.table))
}

/// The new indexes that a row of `from` might not fit.
fn testing_indexes<'a>(
    from: &'a Storage,
    to: &'a Storage,
) -> impl Iterator<Item = &'a StoredIndex> {
    let new = to.indexes.iter().filter(|it| !from.indexes.contains(it));
    new.filter(|index| {
        let table = from.table(index.table).and(to.table(index.table));
        table.is_some_and(|table| !takes_every_row(table, index))
    })
}

/// Whether an index only lists ordinary columns, and tests them for NULL. Any other expression may fail, as on
/// text that is no JSON.
fn takes_every_row(table: &StoredTable, index: &StoredIndex) -> bool {
    let tokens = Tokens::new(&index.template);
    let is_plain = |at| {
        tokens.is_any(at, &["(", ")", ",", "ASC", "DESC", "COLLATE", "WHERE", "AND", "OR"])
            || tokens.is_any(at, &["IS", "NOT", "NULL", "NOTNULL", "ISNULL"])
            || tokens.follows(at, &["COLLATE"])
            || marked(table, tokens.word(at)).is_some_and(|it| it.generated.is_none())
    };
    !index.unique && tokens.all().all(is_plain)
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
