//! The dormant databases that the sweep has left as they are, since they have no row that their upgrade bears on.
//!
//! Nothing of this is logged, so a new leader looks at each again.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use tidewater_model::{AppId, DbId, Lsn, Version};

/// What was found of one database.
#[derive(Clone, Copy, PartialEq)]
pub struct Sparing {
    pub app: AppId,
    pub version: Version,
    pub lsn: Lsn,
    /// How many tables were [at stake](tidewater_engine::App::stakes), and empty.
    pub tables: usize,
}

#[derive(Default)]
pub struct Spared {
    all: BTreeMap<DbId, Sparing>,
    counts: BTreeMap<(AppId, Version), u64>,
}

impl Spared {
    pub fn has(&self, db: DbId, sparing: Sparing) -> bool {
        self.all.get(&db) == Some(&sparing)
    }

    pub fn add(&mut self, db: DbId, sparing: Sparing) {
        self.forget(db..=db);
        *self.counts.entry((sparing.app, sparing.version)).or_default() += 1;
        self.all.insert(db, sparing);
    }

    pub fn forget(&mut self, databases: impl RangeBounds<DbId>) {
        for (_, it) in self.all.extract_if(databases, |_, _| true) {
            crate::census::count_down(&mut self.counts, (it.app, it.version));
        }
    }

    /// How many of an app's are at each version.
    pub fn by_version(&self, app: AppId) -> BTreeMap<Version, u64> {
        let counts = self.counts.range((app, Version(0))..=(app, Version(u32::MAX)));
        counts.map(|((_, version), count)| (*version, *count)).collect()
    }
}
