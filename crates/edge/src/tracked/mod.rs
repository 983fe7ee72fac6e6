//! A map that notes each change as it is made, so that a checkpoint needn't visit it.

mod rows;

pub use rows::Rows;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;
use std::ops::{Bound, Deref};
use tidewater_model::DbId;

pub struct Tracked<V> {
    map: BTreeMap<DbId, V>,
    /// The value that was last handed out to be changed. It is noted when the next one is.
    touched: Option<DbId>,
    changes: Rows,
    /// Where [`Tracked::restate_some`] goes on.
    restating: Option<Bound<DbId>>,
}

impl<V: Serialize> Tracked<V> {
    pub fn get_mut(&mut self, db: &DbId) -> Option<&mut V> {
        self.touch(Some(*db));
        self.map.get_mut(db)
    }

    pub fn insert(&mut self, db: DbId, value: V) -> Option<V> {
        self.touch(Some(db));
        self.map.insert(db, value)
    }

    pub fn remove(&mut self, db: &DbId) -> Option<V> {
        let removed = self.map.remove(db)?;
        self.touch(Some(*db));
        Some(removed)
    }

    fn touch(&mut self, next: Option<DbId>) {
        if let Some(db) = std::mem::replace(&mut self.touched, next).filter(|db| Some(*db) != next)
        {
            self.changes.push(db, self.map.get(&db));
        }
    }

    /// The changes since they were last taken.
    pub fn take_changes(&mut self) -> Rows {
        self.touch(None);
        std::mem::take(&mut self.changes)
    }

    /// Begins to note every value as if it had changed. Once that is done, the changes hold all.
    pub fn begin_restating(&mut self) {
        self.restating = Some(Bound::Unbounded);
    }

    /// Notes this many values at most, and says whether that was the last.
    pub fn restate_some(&mut self, count: usize) -> bool {
        let Some(from) = self.restating.take() else { return true };
        for (done, (db, value)) in self.map.range((from, Bound::Unbounded)).enumerate() {
            if done == count {
                self.restating = Some(Bound::Included(*db));
                return false;
            }
            self.changes.push(*db, Some(value));
        }
        true
    }
}

impl<V> Deref for Tracked<V> {
    type Target = BTreeMap<DbId, V>;

    fn deref(&self) -> &Self::Target {
        &self.map
    }
}

impl<V> Default for Tracked<V> {
    fn default() -> Self {
        Self::from_iter([])
    }
}

impl<V> FromIterator<(DbId, V)> for Tracked<V> {
    fn from_iter<I: IntoIterator<Item = (DbId, V)>>(pairs: I) -> Self {
        let map = pairs.into_iter().collect();
        Self { map, touched: None, changes: Rows::default(), restating: None }
    }
}

impl<V: Serialize> Serialize for Tracked<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(&self.map)
    }
}

impl<'de, V: Deserialize<'de>> Deserialize<'de> for Tracked<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}
