//! The keys at which two files may differ, so that comparing them again costs only what has changed.

use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{Value, ValueRef};

/// Past this many, comparing all rows is hardly slower.
const MOST_KEYS: usize = 4 << 20;

/// By table. Each is a rowid, or the primary key of a table without rowids.
#[derive(Debug, Default, PartialEq)]
pub struct Keys {
    tables: BTreeMap<String, BTreeSet<RowKey>>,
    count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum RowKey {
    Integer(i64),
    Encoded(Box<[u8]>),
}

impl RowKey {
    fn new(values: &[ValueRef<'_>]) -> Self {
        if let [ValueRef::Integer(integer)] = values {
            return Self::Integer(*integer);
        }
        let mut encoded = Vec::new();
        values.iter().for_each(|value| value.encode(&mut encoded));
        Self::Encoded(encoded.into())
    }
}

impl Keys {
    pub fn add(&mut self, table: &str, key: &[ValueRef<'_>]) {
        self.insert(table, RowKey::new(key));
    }

    pub fn add_all(&mut self, other: &Self) {
        for (table, keys) in &other.tables {
            keys.iter().for_each(|key| self.insert(table, key.clone()));
        }
    }

    fn insert(&mut self, table: &str, key: RowKey) {
        if !self.is_whole() {
            return;
        }
        let keys = match self.tables.get_mut(table) {
            Some(keys) => keys,
            None => self.tables.entry(table.into()).or_default(),
        };
        self.count += usize::from(keys.insert(key));
    }

    /// False once there were too many to keep.
    pub fn is_whole(&self) -> bool {
        self.count < MOST_KEYS
    }

    /// For when any row may differ.
    pub fn give_up(&mut self) {
        self.count = MOST_KEYS;
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn has(&self, table: &str, key: &[ValueRef<'_>]) -> bool {
        self.tables.get(table).is_some_and(|keys| keys.contains(&RowKey::new(key)))
    }

    pub fn has_any(&self, table: &str) -> bool {
        self.tables.contains_key(table)
    }

    /// Rowids come in order.
    pub fn of(&self, table: &str) -> impl Iterator<Item = Vec<Value>> {
        self.tables.get(table).into_iter().flatten().map(|key| match key {
            RowKey::Integer(integer) => vec![Value::Integer(*integer)],
            RowKey::Encoded(key) => {
                ValueRef::decode_all(key).map(|value| value.to_value()).collect()
            }
        })
    }
}

pub(crate) fn borrowed(values: &[Value]) -> Vec<ValueRef<'_>> {
    values.iter().map(Value::as_ref).collect()
}
