//! The keys at which two files may differ, so that comparing them again costs only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Value, ValueRef};

/// More differences than this are too many for one transaction anyway.
const MOST_KEYS: usize = 4 << 20;

/// By table.
#[derive(Debug, Default, PartialEq)]
pub struct Keys {
    tables: BTreeMap<String, BTreeSet<Vec<u8>>>,
    count: usize,
}

impl Keys {
    pub fn add<'a>(&mut self, table: &str, key: impl IntoIterator<Item = ValueRef<'a>>) {
        if self.is_whole() {
            let mut encoded = Vec::new();
            key.into_iter().for_each(|value| value.encode(&mut encoded));
            self.count += usize::from(self.tables.entry(table.into()).or_default().insert(encoded));
        }
    }

    /// False once there were too many to keep.
    pub fn is_whole(&self) -> bool {
        self.count < MOST_KEYS
    }

    pub(crate) fn of(&self, table: &str) -> impl Iterator<Item = Vec<Value>> {
        let keys = self.tables.get(table).into_iter().flatten();
        keys.map(|key| ValueRef::decode_all(key).map(|value| value.to_value()).collect())
    }
}
