//! What a version's migration reads and writes. A restore goes by it across the release, and so does
//! a home that takes writes while the upgrade is put off.
//!
//! It errs only towards more. Where it leaves a doubt, a [`rehearse`] on real rows can settle that.

mod access;
mod compiling;
mod consulting;
mod defaults;
mod flow;
mod formulas;
mod idle;
mod lineage;
mod rehearsal;
mod renewals;
mod rules;
mod stakes;
mod triggered;
mod undoing;
mod unsettled;

pub use access::{Access, Tables, Touch};
pub use flow::Flow;
pub use lineage::Lineage;
pub use rehearsal::{GivenRowids, rehearse};
pub(crate) use rules::Release;
pub(crate) use stakes::KnownStakes;
pub use stakes::Stakes;
pub(crate) use triggered::{Triggered, Write, table_of};

use crate::App;
use crate::plan::Plan;
use crate::storage::TreeKey;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;
use tidewater_model::schema::{Schema, Table};
use tidewater_model::{Code, ColumnId, Result, TableId, Version};

/// A rebuilt table's replacement goes by that table's ids.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effects {
    /// In order.
    statements: Vec<Effect>,
    /// What the constraints, triggers and defaults that it bears on concern.
    rules: Access,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Effect {
    /// Without triggers and foreign keys.
    own: Access,
    all: Access,
    /// Whether it is a rebuild's copy, which adds no row.
    is_copy: bool,
}

impl Effects {
    pub(crate) fn work_out(release: &Release<'_>) -> Self {
        Self::with_rules(compiling::statements(release.stages), release)
    }

    fn with_rules(statements: Vec<Effect>, release: &Release<'_>) -> Self {
        Self { rules: rules::at_stake(release, &statements), statements }
    }

    /// Whether one of its statements is a `DELETE` from the table.
    pub fn deletes_from(&self, table: TableId) -> bool {
        self.statements.iter().any(|it| it.own.deletes.contains(&table))
    }

    /// What each of its statements does, but for rebuilds' copies.
    pub(crate) fn changes(&self) -> impl Iterator<Item = &Access> {
        self.statements.iter().filter(|it| !it.is_copy).map(|it| &it.all)
    }

    /// As [`Self::changes`], each after what it does without triggers and foreign keys.
    pub(crate) fn own_changes(&self) -> impl Iterator<Item = [&Access; 2]> {
        self.statements.iter().filter(|it| !it.is_copy).map(|it| [&it.own, &it.all])
    }

    /// Whether it may write to the table in any way.
    pub fn writes(&self, table: TableId) -> bool {
        self.statements.iter().any(|it| it.all.writes(table))
    }

    /// Whether it may read the column.
    pub(crate) fn reads(&self, column: (TableId, ColumnId)) -> bool {
        self.statements.iter().any(|it| it.all.reads.contains(&column))
    }

    /// Whether it may update the column.
    pub fn sets(&self, table: TableId, column: ColumnId) -> bool {
        self.statements.iter().any(|it| it.all.updates.contains(&(table, column)))
    }

    /// Whether it may insert rows into the table, as a rebuild's copy does too.
    pub(crate) fn inserts_into(&self, table: TableId) -> bool {
        self.statements.iter().any(|it| it.all.inserts.contains(&table))
    }

    /// Whether it may insert or remove rows of the table, as a rebuild's copy does too.
    pub fn adds_or_removes(&self, table: TableId) -> bool {
        let mut all = self.statements.iter().map(|it| &it.all);
        all.any(|it| it.inserts.contains(&table) || it.removes.contains(&table))
    }

    /// Whether it may update a column of the table's primary key.
    pub fn sets_key(&self, table: &Table) -> bool {
        let mut updates = self.statements.iter().flat_map(|it| &it.all.updates);
        updates.any(|(id, column)| *id == table.id && table.primary_key.contains(column))
    }

    /// Whether copies may take the place of the table's rows, in a rebuild or otherwise.
    pub fn copies(&self, table: TableId) -> bool {
        self.copies_back(table)
            || self.statements.iter().any(|it| it.is_copy && it.own.inserts.contains(&table))
    }

    /// Whether a row may be inserted after one has been removed, and so get its rowid.
    pub fn refills(&self, table: TableId) -> bool {
        let mut later = self.statements.iter().skip_while(|it| !it.all.removes.contains(&table));
        later.any(|it| !it.is_copy && it.all.inserts.contains(&table))
    }

    /// Whether rows that it removes from the table may come back, as after a copy aside.
    pub fn copies_back(&self, table: TableId) -> bool {
        let (mut holders, mut inserts) = (BTreeSet::from([table]), false);
        for Effect { own, all, is_copy } in &self.statements {
            let inserting = if own.inserts.contains(&table) { own } else { all };
            inserts |= !is_copy
                && inserting.inserts.contains(&table)
                && !inserting.sources.is_disjoint(&holders);
            if !all.sources.is_disjoint(&holders) {
                holders.extend(all.written());
            }
        }
        inserts && self.statements.iter().any(|it| it.all.removes.contains(&table))
    }

    /// Whether rows that it inserts into a table may come from another, be it by way of a third.
    pub(crate) fn fills_from(&self, table: TableId, source: TableId) -> bool {
        let mut holders = BTreeSet::from([source]);
        self.statements.iter().any(|Effect { own, .. }| {
            let is_reached = !own.sources.is_disjoint(&holders);
            holders.extend(own.inserts.iter().filter(|_| is_reached));
            holders.contains(&table)
        })
    }

    /// Whether what a row gets may depend on the table's other rows, as a running number does. Any
    /// table that has been written by then may pass that on.
    pub fn relates_rows(&self, table: TableId) -> bool {
        let mut written = BTreeSet::new();
        self.statements.iter().any(|Effect { all, .. }| {
            written.extend(all.written().filter(|it| *it != table));
            all.writes(table)
                && (all.revisits.contains(&table) || !all.sources.is_disjoint(&written))
        })
    }

    /// A statement of which nothing is known is on record only as one that draws.
    pub fn may_read_clock(&self) -> bool {
        let mut all = self.statements.iter().map(|it| &it.all).chain([&self.rules]);
        all.any(|it| it.may_read_clock || it.draws)
    }

    /// Whether one statement both writes the table and opens it in several places.
    pub fn revisits(&self, table: TableId) -> bool {
        self.statements.iter().any(|it| it.all.writes(table) && it.all.revisits.contains(&table))
    }

    /// Whether random numbers may reach the table.
    pub fn draws_for(&self, table: TableId) -> bool {
        let mut reached = BTreeSet::new();
        for Effect { all, .. } in &self.statements {
            if all.draws || !all.sources.is_disjoint(&reached) {
                reached.extend(all.written());
            }
        }
        reached.contains(&table)
    }

    /// Whether a statement reads the table, or this column of it, and writes to any table but a
    /// virtual one of `schema`.
    pub fn copies_from(&self, table: TableId, column: Option<ColumnId>, schema: &Schema) -> bool {
        self.statements.iter().any(|Effect { own, .. }| {
            let mut filled = own.updates.iter().map(|(table, _)| table).chain(&own.inserts);
            column.map_or(own.sources.contains(&table), |it| own.reads.contains(&(table, it)))
                && filled.any(|id| schema.table(*id).is_none_or(|it| !it.shadow))
        })
    }
}

impl App {
    /// The statements are as they were recorded at publishing, if they were. The rules are always
    /// worked out again, since earlier versions of Tidewater recorded too few.
    pub fn effects(&self, version: Version) -> Result<Arc<Effects>> {
        if let Some(known) = self.known_effects().get(&version) {
            return Ok(known.clone());
        }
        let before = Version(version.0.saturating_sub(1));
        let unknown = || Code::NotFound.error(format!("there is no schema version {version}"));
        let published = self.version(version).ok_or_else(unknown)?;
        let plan = Plan::of(&published)?;
        let before = self.version(before);
        let had = before.as_deref().map(Plan::storage_of).transpose()?.unwrap_or_default();
        let empty = Schema::default();
        let release = Release {
            storages: [&had, &plan.storage],
            schemas: [before.as_ref().map_or(&empty, |it| &it.schema), &published.schema],
            stages: &plan.stages,
            sql: &published.sql,
        };
        let effects = Arc::new(match plan.effects {
            Some(recorded) => Effects::with_rules(recorded.statements, &release),
            None => Effects::work_out(&release),
        });
        self.known_effects().insert(version, effects.clone());
        Ok(effects)
    }

    /// All that the upgrade from a version to the newest reads and writes.
    pub fn pending(&self, from: Version) -> Result<Access> {
        let mut pending = Access::default();
        for version in self.path(from, self.newest()) {
            let effects = self.effects(version)?;
            effects.statements.iter().for_each(|it| pending.add(&it.all));
            pending.add(&effects.rules);
        }
        Ok(pending)
    }

    /// The tables whose rows one of these versions may number anew by copying them back, with
    /// that version. Those that it [rebuilds](App::renumbering) are not among them.
    pub fn copied_back(&self, versions: &[Version]) -> Result<Vec<(Version, TableId)>> {
        let mut found = Vec::new();
        for &version in versions {
            let effects = self.effects(version)?;
            let tables = Plan::storage_of(&self.version(version).expect("it was listed"))?.tables;
            let copied = tables.iter().filter(|it| it.key == TreeKey::Rowid).map(|it| it.id);
            found.extend(copied.filter(|id| effects.copies_back(*id)).map(|id| (version, id)));
        }
        Ok(found)
    }
}

#[cfg(test)]
mod tests;
