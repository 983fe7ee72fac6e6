//! The tables in which a database must have a row, for its upgrade to change one or to fail on one.

use crate::App;
use crate::describe::COUNTERS;
use crate::following::has_other_formulas;
use crate::names::Names;
use crate::plan::{Action, Plan};
use crate::sql::{Tokens, mentions};
use crate::upgrade::wording::at_stake;
use rusqlite::Connection;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use tidewater_model::{Result, TableId, Version};

/// `None` if even a database with no rows may get some, or if that can't be told.
pub type Stakes = Option<Arc<BTreeSet<TableId>>>;

impl App {
    /// Those of the upgrade from a version to the newest. Later releases only add to them.
    pub fn stakes(&self, from: Version) -> Stakes {
        self.known_stakes_from(from).unwrap_or_else(|| {
            let stakes = self.add_up_stakes(from).map(Arc::new);
            self.known_stakes().from.insert(from, stakes.clone());
            stakes
        })
    }

    /// The answer of [`App::stakes`], if it has been worked out.
    pub fn known_stakes_from(&self, from: Version) -> Option<Stakes> {
        self.known_stakes().from.get(&from).cloned()
    }

    fn add_up_stakes(&self, from: Version) -> Option<BTreeSet<TableId>> {
        let mut all = BTreeSet::new();
        for version in self.path(from, self.newest()) {
            let known = self.known_stakes().of.get(&version).cloned();
            let stakes = known.unwrap_or_else(|| self.stakes_of(version).ok()?.map(Arc::new));
            self.known_stakes().of.insert(version, stakes.clone());
            all.extend(stakes?.iter());
        }
        // The lake goes by a database's version to tell how its columns are computed.
        let (old, new) = self.version(from).zip(self.version(self.newest()))?;
        (!has_other_formulas(&old, &new)).then_some(all)
    }

    fn stakes_of(&self, version: Version) -> Result<Option<BTreeSet<TableId>>> {
        let pair = self.version(Version(version.0 - 1)).zip(self.version(version));
        let Some((old, new)) = pair.filter(|it| !it.1.withdraws) else { return Ok(None) };
        let (had, plan) = (Plan::storage_of(&old)?, Plan::of(&new)?);
        let mut steps = plan.stages.iter().flat_map(|it| &it.steps);
        let needs_a_row = |action: &Action| {
            matches!(action, Action::Run { sql, .. }
                if Tokens::new(sql).is_any(0, &["UPDATE", "DELETE"]) && !mentions(sql, COUNTERS))
        };
        let Some(effects) = plan.effects.as_ref() else { return Ok(None) };
        // A view's trigger runs for rows that may come from no table.
        let mut statements = effects.statements.iter().map(|it| &it.own);
        if !steps.all(|it| needs_a_row(&it.action))
            || statements.any(|it| !it.inserts.is_empty() || it.written().next().is_none())
        {
            return Ok(None);
        }
        let stored = self.stored(version).expect("it was decoded");
        let mut tables = BTreeSet::from_iter(stored.restated.iter().copied());
        tables.extend(effects.statements.iter().flat_map(|it| &it.own.tables));
        for storage in plan.stages.iter().map(|it| &it.storage).chain([&plan.storage]) {
            tables.extend(at_stake(&had, storage));
        }
        Ok(Some(tables))
    }

    /// The root page of each table that a database at this version has.
    pub fn root_pages(
        &self,
        stored: Version,
        connection: &Connection,
    ) -> rusqlite::Result<HashMap<TableId, u32>> {
        let unknown = || crate::upgrade::unavailable(format!("version {stored} can't be read"));
        let version = self.version(stored).ok_or_else(unknown)?;
        let storage = Plan::storage_of(&version).map_err(|_| unknown())?;
        let select = "SELECT name, rootpage FROM main.sqlite_schema WHERE type = 'table'";
        let mut select = connection.prepare_cached(select)?;
        let roots = select.query_map([], |row| row.try_into())?;
        let roots = roots.collect::<rusqlite::Result<HashMap<String, u32>>>()?;
        let names = Names::of(&version.schema);
        let shadows = version.schema.tables.iter().filter(|it| it.shadow);
        let tables = storage.tables.iter().map(|it| (it.id, names.table(it.id)));
        let tables = tables.chain(shadows.map(|it| (it.id, it.name.clone())));
        tables.map(|(id, name)| Ok((id, *roots.get(&name).ok_or_else(unknown)?))).collect()
    }
}

/// The answers so far: for each release, and from each version to the newest.
#[derive(Clone, Debug, Default)]
pub struct KnownStakes {
    of: HashMap<Version, Stakes>,
    from: HashMap<Version, Stakes>,
}

impl KnownStakes {
    /// Those that a later version leaves as they are.
    pub fn lasting(&self) -> Self {
        Self { of: self.of.clone(), from: HashMap::new() }
    }
}
