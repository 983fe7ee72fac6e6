//! Where migrations may take the values of a table, or of some of its columns.

use super::{Access, Effect, Effects, Lineage};
use crate::departures::has;
use std::collections::BTreeSet;
use tidewater_model::schema::Schema;
use tidewater_model::{ColumnId, TableId};

#[derive(Debug, Default)]
pub struct Flow {
    pub table: TableId,
    /// `None` follows the table's rows, whichever of their columns are read.
    pub columns: Option<Vec<ColumnId>>,
    /// Those of its columns that are read on the way.
    pub read: BTreeSet<ColumnId>,
    pub inserts: BTreeSet<TableId>,
    pub updates: BTreeSet<(TableId, ColumnId)>,
}

impl Flow {
    /// Follows the values through one more migration, which starts from `before` and has this `lineage`.
    pub fn follow(&mut self, effects: &Effects, before: &Schema, lineage: &Lineage) {
        for Effect { own, all, is_copy } in &effects.statements {
            if !(*is_copy && own.inserts.contains(&self.table) && self.stays_in_place(lineage)) {
                self.pass(own, own.inserts.clone(), own.updates.clone());
            }
            // What triggers write to a table or column that was there, such as a log, is no move.
            let made = all.inserts.difference(&own.inserts).copied();
            let set = all.updates.difference(&own.updates).copied();
            let made = made.filter(|id| before.table(*id).is_none());
            self.pass(all, made.collect(), set.filter(|it| !has(before, *it)).collect());
        }
    }

    /// Whether a rebuild takes the values only to the columns that had them.
    fn stays_in_place(&self, lineage: &Lineage) -> bool {
        let updated = self.updates.iter().filter(|it| it.0 == self.table).map(|it| &it.1);
        let mut holders = self.columns.iter().flatten().chain(updated);
        holders.all(|column| !lineage.may_spread(self.table, *column))
    }

    fn pass(
        &mut self,
        access: &Access,
        mut inserts: BTreeSet<TableId>,
        mut updates: BTreeSet<(TableId, ColumnId)>,
    ) {
        if self.columns.is_none() {
            inserts.remove(&self.table);
            updates.retain(|(table, _)| *table != self.table);
        }
        if inserts.is_empty() && updates.is_empty() {
            return;
        }
        let is_followed = |(table, column): &&(TableId, ColumnId)| {
            *table == self.table && self.columns.as_ref().is_none_or(|it| it.contains(column))
        };
        let read = Vec::from_iter(access.reads.iter().filter(is_followed).map(|it| it.1));
        let holds_them = |table: &TableId| match *table == self.table {
            true => self.columns.is_none() || !read.is_empty(),
            false => self.inserts.contains(table),
        };
        if access.sources.iter().any(holds_them) || !access.reads.is_disjoint(&self.updates) {
            self.read.extend(read);
            self.inserts.extend(inserts);
            self.updates.extend(updates);
        }
    }

    pub fn reaches(&self, table: TableId) -> bool {
        self.inserts.contains(&table) || self.updates.iter().any(|(it, _)| *it == table)
    }
}
