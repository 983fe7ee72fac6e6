//! A cache that threads share. When its young generation fills, the old one goes: what was not used meanwhile.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::hash::Hash;

/// Each of the two generations holds about `BYTES`.
pub struct Generations<K, V, const BYTES: usize>(Mutex<Both<K, V>>);

struct Both<K, V> {
    /// Each value is followed by its size.
    young: FxHashMap<K, (V, usize)>,
    old: FxHashMap<K, (V, usize)>,
    young_bytes: usize,
}

impl<K, V, const BYTES: usize> Default for Generations<K, V, BYTES> {
    fn default() -> Self {
        let (young, old, young_bytes) = Default::default();
        Self(Mutex::new(Both { young, old, young_bytes }))
    }
}

impl<K: Hash + Eq, V: Clone, const BYTES: usize> Generations<K, V, BYTES> {
    /// It frees nothing, so it is quick on any thread.
    pub fn get(&self, key: &K) -> Option<V> {
        let mut both = self.0.lock();
        if let Some((key, entry)) = both.old.remove_entry(key) {
            both.young_bytes += entry.1;
            both.young.insert(key, entry);
        }
        both.young.get(key).map(|it| it.0.clone())
    }

    pub fn put(&self, key: K, value: V, bytes: usize) {
        let mut both = self.0.lock();
        let forgotten = (both.young_bytes > BYTES).then(|| {
            let young = std::mem::take(&mut both.young);
            both.young_bytes = 0;
            std::mem::replace(&mut both.old, young)
        });
        both.young_bytes += bytes;
        let replaced = (both.old.remove(&key), both.young.insert(key, (value, bytes)));
        drop((both, forgotten, replaced));
    }

    pub fn forget(&self, is_unwanted: impl Fn(&V) -> bool) {
        let mut both = self.0.lock();
        let mut forgotten = Vec::from_iter(both.young.extract_if(|_, it| is_unwanted(&it.0)));
        both.young_bytes -= forgotten.iter().map(|it| it.1.1).sum::<usize>();
        forgotten.extend(both.old.extract_if(|_, it| is_unwanted(&it.0)));
        drop((both, forgotten));
    }
}
