//! How an import fills what only older versions have, by the triggers that pass its rows back.

use super::{FormerTriggers, LastTrigger};
use crate::App;
use crate::effects::{Access, Write};
use crate::keys::ForeignKey;
use crate::plan::Plan;
use crate::sql::{Tokens, mentions};
use crate::virtual_table::VirtualTable;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::schema::{ObjectKind, Schema};
use tidewater_model::{Result, TableId};

impl App {
    /// The newest version's tables that an import must fill after the others, in order. The triggers that pass
    /// their rows back may look for rows that another table has, or has passed back.
    pub fn imported_last(&self) -> Result<Vec<String>> {
        let Some(newest) = self.version(self.newest()) else { return Ok(Vec::new()) };
        let formers = FormerTriggers::all(self, [&newest; 2])?;
        let fired = formers.iter().flat_map(FormerTriggers::fired);
        let fired = Vec::from_iter(fired.filter(|it| it.writes_only_dropped()));
        let tables = newest.schema.tables.iter().map(|it| it.id);
        let tables = tables.filter(|id| fired.iter().any(|it| it.stored.table == *id));
        let mut waiting = BTreeMap::from_iter(tables.map(|id| (id, by_insert(id, &fired))));
        let keys = Vec::from_iter(ForeignKey::all(&Plan::storage_of(&newest)?));
        let mut order = Vec::new();
        // Where tables wait for each other, the order that binds clients counts most.
        let urgency = |(id, access): (&TableId, &Access), (other, made): (&TableId, &Access)| {
            let mut needed = made.inserts.iter().filter(|it| access.tables.contains(it));
            let is_child = keys.iter().any(|it| (it.child, it.parent) == (*id, *other));
            let fills_in =
                needed.clone().any(|it| access.writes(*it) && !access.inserts.contains(it));
            let looks_up = needed.any(|it| access.sources.contains(it));
            [is_child, fills_in, looks_up].map(|it| it && id != other)
        };
        let readiest = |all: &BTreeMap<TableId, Access>| {
            all.iter()
                .min_by_key(|one| all.iter().map(|other| urgency(*one, other)).max())
                .map(|it| *it.0)
        };
        while let Some(next) = readiest(&waiting) {
            order.extend(newest.schema.table(next).map(|it| it.name.clone()));
            waiting.remove(&next);
        }
        Ok(order)
    }

    /// The tables behind the search indexes that an import [fills again](FormerTriggers::refilled_indexes). Those
    /// that hold settings are left out.
    pub fn refilled_by_import(&self) -> Result<Vec<String>> {
        let Some(newest) = self.version(self.newest()) else { return Ok(Vec::new()) };
        let formers = FormerTriggers::all(self, [&newest; 2])?;
        let tables = formers.iter().flat_map(|it| it.refilled_indexes(&newest.schema));
        let names = tables.filter_map(|id| Some(newest.schema.table(id)?.name.clone()));
        Ok(names.filter(|it| !it.ends_with("_config")).collect())
    }
}

/// All that an insert into a table does, with the triggers that it sets off among those that are `fired`.
fn by_insert(table: TableId, fired: &[&LastTrigger]) -> Access {
    let (mut all, mut left) = (Access::default(), fired.to_vec());
    all.inserts.insert(table);
    let is_set_off = |it: &LastTrigger, all: &Access| match it.fired_by {
        Write::Insert => all.inserts.contains(&it.stored.table),
        Write::Update => all.updates.iter().any(|set| set.0 == it.stored.table),
        Write::Delete => false,
    };
    while let Some(at) = left.iter().position(|it| is_set_off(it, &all)) {
        all.add(&left.remove(at).access);
    }
    all
}

impl FormerTriggers {
    /// Whether a trigger writes nothing that an import takes from its file.
    pub(super) fn fires_in_import(
        &self,
        trigger: &LastTrigger,
        refilled: &BTreeSet<TableId>,
    ) -> bool {
        let is_refilled = !trigger.lasting.is_empty()
            && trigger.lasting.iter().all(|it| refilled.contains(&it.0));
        self.is_earlier && (trigger.writes_only_dropped() || is_refilled)
    }

    /// The tables behind the search indexes that go by a dropped table's rowids, if its copy lacks those. An import
    /// gives the rows other rowids, so the table's own triggers must make the entries.
    pub(super) fn refilled_indexes(&self, newest: &Schema) -> BTreeSet<TableId> {
        let renumbered = self
            .fired()
            .filter(|it| self.is_earlier && it.with_table && it.fired_by == Write::Insert);
        let written = renumbered.filter(|it| self.reads_a_new_rowid(it)).flat_map(|it| &it.lasting);
        // The entries that the newest version's triggers have made can come only from the file.
        let is_own_index = |id: &TableId| {
            let table = newest.table(*id).filter(|it| it.shadow);
            table.and_then(|it| VirtualTable::claiming(newest, &it.name)).is_some_and(|index| {
                let mut triggers =
                    newest.objects.iter().filter(|it| it.kind == ObjectKind::Trigger);
                !triggers.any(|it| mentions(&it.sql, index.name))
            })
        };
        let indexes = BTreeSet::from_iter(
            BTreeSet::from_iter(written.map(|it| it.0)).into_iter().filter(is_own_index),
        );
        let mut writers =
            self.fired().filter(|it| it.lasting.iter().any(|it| indexes.contains(&it.0)));
        match writers.all(|it| it.with_table && self.fires_in_import(it, &indexes)) {
            true => indexes,
            false => BTreeSet::new(),
        }
    }

    /// Whether a trigger on a dropped table uses its row's rowid, and no trigger gives that to the copy.
    fn reads_a_new_rowid(&self, trigger: &LastTrigger) -> bool {
        let table = self.last.schema.table(trigger.stored.table).filter(|it| !it.without_rowid);
        let Some(table) = table else { return false };
        let alias = table.columns.iter().find(|it| {
            table.primary_key == [it.id] && it.declared_type.eq_ignore_ascii_case("INTEGER")
        });
        let reads_it = |trigger: &LastTrigger| {
            let tokens = Tokens::new(&trigger.stored.template);
            let mut of_row =
                tokens.all().filter(|at| tokens.names(*at, "new") && tokens.is(at + 1, "."));
            alias.is_some_and(|it| trigger.access.reads.contains(&(table.id, it.id)))
                || of_row
                    .any(|at| ["rowid", "_rowid_", "oid"].iter().any(|it| tokens.names(at + 2, it)))
        };
        let mut forward = self.linking().filter(|it| it.stored.table == table.id);
        reads_it(trigger) && !forward.any(reads_it)
    }
}
