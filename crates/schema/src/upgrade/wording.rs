//! Upgrades that only change the text of `sqlite_schema`, as adding or renaming a column does. They
//! read no row, so one that is worked out once serves every database with the same schema.

use super::NamedStorage;
use super::reshape::same_rows;
use crate::App;
use crate::names::column_mark;
use crate::plan::Plan;
use crate::sql::definition::ClauseKind;
use crate::storage::{Storage, StoredColumn, StoredTable};
use crate::text::{self, Row};
use rusqlite::Connection;
use tidewater_model::Version;

/// Edits to `sqlite_schema`, which name its rows by their places.
pub struct Rewording {
    changed: Vec<(usize, Row)>,
    rows: usize,
}

impl Rewording {
    /// `None` if the upgrade takes more. The database must have nothing of its own.
    pub fn new(
        connection: &Connection,
        app: &App,
        from: Version,
        to: Version,
    ) -> rusqlite::Result<Option<Self>> {
        let shape = |version| {
            let published = app.version(version)?;
            Some(NamedStorage::new(Plan::storage_of(&published).ok()?, &published.schema, version))
        };
        if app.changes_data(from) {
            return Ok(None);
        }
        let shapes = shape(from).zip(shape(to));
        let Some((from, to)) = shapes.filter(|(from, to)| same_trees(&from.storage, &to.storage))
        else {
            return Ok(None);
        };
        let old = text::read(connection)?;
        let new = text::exchange(old.clone(), &from.lens.entries, &to.lens.entries);
        let (rows, mut changed) = (new.len(), Vec::from_iter(new.into_iter().enumerate()));
        changed.retain(|(place, row)| !old.get(*place).is_some_and(|old| old.says_the_same(row)));
        Ok(Some(Self { changed, rows }))
    }

    pub fn bytes(&self) -> usize {
        self.changed.iter().map(|(_, row)| row.bytes()).sum()
    }

    /// Needs `writable_schema`, and leaves the loaded schema and the cookie as they are.
    pub fn apply(&self, connection: &Connection) -> rusqlite::Result<()> {
        let mut select = connection.prepare_cached("SELECT rowid FROM main.sqlite_schema")?;
        let rowids = select.query_map([], |row| row.get(0))?.collect::<Result<Vec<i64>, _>>()?;
        let mut put = connection.prepare_cached(text::PUT)?;
        for (place, row) in &self.changed {
            row.put(&mut put, rowids.get(*place).copied())?;
        }
        if let Some(first) = rowids.get(self.rows) {
            connection.execute("DELETE FROM main.sqlite_schema WHERE rowid >= ?", [first])?;
        }
        Ok(())
    }
}

fn same_trees(from: &Storage, to: &Storage) -> bool {
    let is_kept = |new: &StoredTable| {
        from.table(new.id).is_some_and(|old| {
            same_rows(old, new) && old.counters == new.counters && !has_new_rule(old, new)
        })
    };
    from.tables.len() == to.tables.len()
        && to.tables.iter().all(is_kept)
        && from.indexes.len() == to.indexes.len()
        && to.indexes.iter().all(|index| from.indexes.contains(index))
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
