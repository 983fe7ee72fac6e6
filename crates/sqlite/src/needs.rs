//! Finds the columns that others, or a table's indexes, are computed from.

use crate::sys::*;
use std::cell::Cell;

/// A set of a table's columns.
pub struct Needs {
    table: Table,
    /// By column, 1 if it is in the set.
    members: Numbers,
    /// The first `count` are the columns in the set, in the order in which they were found.
    found: Numbers,
    count: Cell<i32>,
    uses_like: Cell<bool>,
}

impl Needs {
    /// These columns and indexes, and all that they are computed from. `None` means no memory.
    pub fn of(
        db: Db,
        table: Table,
        columns: impl IntoIterator<Item = i32>,
        indexes: impl IntoIterator<Item = Index>,
    ) -> Option<Self> {
        let zeros = || Numbers::zeros(db, table.columns().len());
        let (members, found) = (zeros()?, zeros()?);
        let needs = Self { table, members, found, count: 0.into(), uses_like: false.into() };
        columns.into_iter().for_each(|column| needs.add(column));
        indexes.into_iter().for_each(|index| needs.add_index(index));
        needs.add_sources();
        Some(needs)
    }

    /// What all of a table's b-trees need.
    pub fn of_all_trees(db: Db, table: Table) -> Option<Self> {
        Self::of(db, table, stored_columns(table).map(|(place, _)| place), table.indexes())
    }

    pub fn contains(&self, column: i32) -> bool {
        self.members.get(column) == Some(1)
    }

    pub fn uses_like(&self) -> bool {
        self.uses_like.get()
    }

    fn add(&self, column: i32) {
        if self.members.get(column) == Some(0) {
            self.members.set(column, 1);
            self.found.set(self.count.get(), column);
            self.count.update(|count| count + 1);
        }
    }

    fn add_index(&self, index: Index) {
        index.key_columns().for_each(|(_, column)| self.add(column));
        index.expressions().exprs().chain(index.condition()).for_each(|it| self.add_read_by(it));
    }

    fn add_read_by(&self, expr: Expr) {
        expr.for_each_node(|node| match node.op() {
            TK_COLUMN => self.add(node.place()),
            TK_FUNCTION if node.is_call_of(&["like"]) => self.uses_like.set(true),
            _ => {}
        });
    }

    /// It doesn't recurse, as a chain of formulas may be as long as the table is wide.
    fn add_sources(&self) {
        let found = (0..).take_while(|at| *at < self.count.get());
        for column in found.filter_map(|at| self.table.columns().get(self.found.get(at)?)) {
            if column.is_generated()
                && let Some(formula) = self.table.default_or_formula(column)
            {
                self.add_read_by(formula);
            }
        }
    }
}

/// The stored generated columns, after their places.
pub fn stored_columns(table: Table) -> impl Iterator<Item = (i32, Column)> {
    table.columns().numbered().filter(|(_, column)| column.flags().has(COLFLAG_STORED))
}
