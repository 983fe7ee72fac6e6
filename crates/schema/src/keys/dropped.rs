//! The foreign keys that only older versions have, as a release dropped their tables or columns.

use super::ForeignKey;
use crate::App;
use crate::names::Names;
use crate::plan::{KEYED, Plan, STANDING_DROPS};
use crate::storage::Storage;
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema, Table};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{Result, Version};

/// It goes by the names in storage.
#[derive(Clone, Debug, PartialEq)]
pub struct DroppedKey {
    pub child: String,
    pub parent: String,
    /// The child's columns, each with the one that it refers to.
    pub columns: Vec<(String, String)>,
    /// The last version that has the key, and its name for the child.
    pub last_known: (Version, String),
}

/// A key that is dropped, and that a storage could still enforce.
pub struct Dropped {
    pub key: ForeignKey,
    /// The last version that has it.
    pub last_known: Version,
    /// Whether the stored version lacks the child table, and not just the key's columns.
    pub with_table: bool,
    /// Whether 0.3.1 or earlier dropped it. Those let any client delete a parent and leave its children.
    pub may_have_orphans: bool,
}

impl App {
    /// Those of a database at `stored` that a live version has.
    pub fn dropped_keys(&self, stored: Version) -> Result<Vec<DroppedKey>> {
        let Some(newest) = self.version(stored) else { return Ok(Vec::new()) };
        let (storage, names) = (Plan::storage_of(&newest)?, Names::of(&newest.schema));
        let named = |Dropped { key, last_known, .. }| {
            let knowing = self.version(last_known)?;
            let child = knowing.schema.table(key.child)?;
            let from = key.columns.iter().map(|id| names.column(key.child, *id));
            let to = key.parent_columns.iter().map(|id| names.column(key.parent, *id));
            Some(DroppedKey {
                child: names.table(key.child),
                parent: names.table(key.parent),
                columns: from.zip(to).collect(),
                last_known: (last_known, child.name.clone()),
            })
        };
        let dropped = self.dropped_since(self.oldest_live(), &newest, &storage)?;
        Ok(dropped.into_iter().filter_map(named).collect())
    }

    /// Those that a version from `oldest` on has, and `newest` lacks. `storage` is that of `newest`.
    pub(crate) fn dropped_since(
        &self,
        oldest: Version,
        newest: &AppVersion,
        storage: &Storage,
    ) -> Result<Vec<Dropped>> {
        // What a withdrawn version dropped has come back.
        let stands = |it: &Version| !self.is_withdrawn_by(it.next(), newest.version);
        self.dropped_after(
            (oldest.0..newest.version.0).map(Version).filter(stands),
            newest,
            storage,
        )
    }

    /// Those that a version's migration keeps whole. A replay must give the rows that a home gave.
    pub(crate) fn dropped_for_migration(
        &self,
        running: &AppVersion,
        plan: &Plan,
    ) -> Result<Vec<Dropped>> {
        if plan.effects.is_none() {
            return Ok(Vec::new());
        }
        if plan.cluster_version < STANDING_DROPS {
            let live = (running.oldest_live.0..running.version.0).map(Version);
            return self.dropped_after(live, running, &plan.storage);
        }
        self.dropped_since(running.oldest_live, running, &plan.storage)
    }

    /// Those that the version after each of these drops.
    fn dropped_after(
        &self,
        versions: impl Iterator<Item = Version>,
        newest: &AppVersion,
        storage: &Storage,
    ) -> Result<Vec<Dropped>> {
        let mut found = Vec::new();
        for last_known in versions {
            let known = self.known_last_keys().get(&last_known).cloned();
            let keys = known.map_or_else(|| self.last_keys(last_known), Ok)?;
            for key in keys.iter().filter(|key| key.fits(storage)).cloned() {
                let with_table = newest.schema.table(key.child).is_none();
                let next = self.stored(last_known.next());
                let may_have_orphans = next.is_some_and(|it| it.plan_format <= KEYED);
                found.push(Dropped { key, last_known, with_table, may_have_orphans });
            }
            self.known_last_keys().insert(last_known, keys);
        }
        Ok(found)
    }

    /// The keys of a version that the next one drops.
    fn last_keys(&self, version: Version) -> Result<Arc<[ForeignKey]>> {
        if !self.stored(version.next()).is_some_and(|next| may_drop(next)) {
            return Ok(Arc::default());
        }
        match (self.version(version), self.version(version.next())) {
            (Some(last), Some(next)) if drops_a_column([&last.schema, &next.schema]) => {
                let had = Plan::storage_of(&last)?;
                let keys = ForeignKey::all(&had).filter(|it| it.is_dropped_in(&next.schema));
                let keys = keys.collect();
                crate::sql::effort::end_if_stopped();
                Ok(keys)
            }
            _ => Ok(Arc::default()),
        }
    }
}

/// Most versions can't, and so need not be decoded. `TO` is for `ALTER COLUMN`.
pub fn may_drop(version: &StoredVersion) -> bool {
    let sql = version.sql();
    let mut words = sql.split(|it: char| !it.is_ascii_alphabetic());
    version.withdraws
        || words.any(|word| ["DROP", "TO"].iter().any(|it| word.eq_ignore_ascii_case(it)))
}

fn drops_a_column([last, next]: [&Schema; 2]) -> bool {
    let is_whole = |table: &Table| {
        let kept = next.table(table.id).map_or(&[][..], |it| &it.columns);
        table.columns.iter().all(|column| kept.iter().any(|it| it.id == column.id))
    };
    !last.tables.iter().all(is_whole)
}
