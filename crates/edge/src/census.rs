//! Running totals over a group's databases, so that a status need not visit them.

use crate::state::Database;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{AppId, DbId, Version};

#[derive(Default)]
pub struct Census {
    pub size_bytes: u64,
    pub by_version: BTreeMap<(AppId, Version), u64>,
    pub failed_upgrades: BTreeSet<(AppId, DbId)>,
}

impl Census {
    pub fn add(&mut self, db: DbId, database: &Database) {
        let identity = &database.identity;
        self.size_bytes += database.stored.bytes();
        if let Some(app) = identity.app {
            *self.by_version.entry((app, identity.version)).or_default() += 1;
            self.failed_upgrades.extend(identity.failed_upgrade.as_ref().map(|_| (app, db)));
        }
    }

    pub fn remove(&mut self, db: DbId, database: &Database) {
        self.size_bytes -= database.stored.bytes();
        if let Some(app) = database.identity.app {
            let key = (app, database.identity.version);
            match self.by_version[&key] {
                1 => self.by_version.remove(&key),
                count => self.by_version.insert(key, count - 1),
            };
            self.failed_upgrades.remove(&(app, db));
        }
    }
}
