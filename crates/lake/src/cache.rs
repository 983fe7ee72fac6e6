//! One node's cache of manifests, file contents and databases' states, bounded by bytes.
//!
//! Most objects are replaced within a minute, and would fill any cache with what nobody can ask for
//! again. One that has lasted long is likely to go on. So an entry also leaves once it has been idle
//! for as long as its object had lived when it was last used.

use crate::disk_cache::DiskCache;
use crate::manifest::{Lane, ObjectId};
use crate::objects::Outcome;
use crate::originals::Originals;
use object_store::path::Path;
use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::{DbId, Moment, Timestamp};
use tokio::runtime::Handle;

const LEAST_IDLE_TIME: Duration = Duration::from_secs(30);
/// For an entry whose age is unknown.
const USUAL_IDLE_TIME: Duration = Duration::from_secs(5 * 60);
const EXPIRY_TIME: Duration = Duration::from_secs(10);
const SHARING_TIME: Duration = Duration::from_millis(500);
/// The key, the entry and their place in the table.
const ENTRY_BYTES: usize = 256;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum CacheKey {
    Object(Path),
    /// A manifest, as its heirs see it.
    Inherited(ObjectId),
    Apps(Option<ObjectId>),
    Footer(ObjectId),
    /// A column chunk, by its offset.
    Chunk(ObjectId, u64),
    /// One database's in a row group.
    Keys(ObjectId, usize, DbId),
    /// What has been worked out from a row group.
    Digest(ObjectId, usize, Digest),
    Database(DbId, Moment),
    /// A page of stamps or a version, and when the lake was last reseeded. After that either may be
    /// written anew.
    Numbered(Path, Timestamp),
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) enum Digest {
    /// Whether a mixed file has rows of this lane.
    Holds(Lane),
    Rowids(Lane),
    /// One lane's rows, with the columns that the bytes describe.
    Rows(Vec<u8>),
    /// The same, with each distinct row once.
    Coded(Vec<u8>),
}

impl CacheKey {
    fn object(&self) -> Option<ObjectId> {
        match self {
            Self::Object(path) => ObjectId::from_path(path),
            Self::Apps(id) => *id,
            Self::Inherited(id)
            | Self::Footer(id)
            | Self::Chunk(id, _)
            | Self::Keys(id, ..)
            | Self::Digest(id, ..) => Some(*id),
            Self::Database(..) | Self::Numbered(..) => None,
        }
    }
}

struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
    /// Microseconds, or [`JUST_NOW`].
    last_used: AtomicI64,
}

/// Since the last expiry, which alone reads the clock.
const JUST_NOW: i64 = i64::MAX;

impl Entry {
    fn new(value: Arc<dyn Any + Send + Sync>, bytes: usize) -> Arc<Self> {
        Arc::new(Self { value, bytes, last_used: JUST_NOW.into() })
    }

    fn used<T: Any + Send + Sync>(&self) -> Arc<T> {
        self.last_used.store(JUST_NOW, Relaxed);
        self.value.clone().downcast().expect("a key always holds the same type")
    }
}

#[derive(Clone)]
struct ByBytes;

impl quick_cache::Weighter<CacheKey, Arc<Entry>> for ByBytes {
    fn weight(&self, _: &CacheKey, entry: &Arc<Entry>) -> u64 {
        (entry.bytes + ENTRY_BYTES) as u64
    }
}

pub(crate) struct Cache {
    entries: quick_cache::sync::Cache<CacheKey, Arc<Entry>, ByBytes>,
    last_expiry: AtomicI64,
    runtime: Option<Handle>,
    pub disk: Option<Arc<DiskCache>>,
    /// They take up to a quarter as much memory again.
    pub originals: Originals,
}

impl Cache {
    pub fn new(bytes: u64) -> Self {
        // Few shards, because nothing larger than one shard's share can be kept.
        let options = quick_cache::OptionsBuilder::new()
            .shards(8)
            .estimated_items_capacity(10_000)
            .weight_capacity(bytes)
            .build()
            .expect("valid cache options");
        let (hasher, lifecycle) = Default::default();
        let entries = quick_cache::sync::Cache::with_options(options, ByBytes, hasher, lifecycle);
        Self {
            entries,
            last_expiry: 0.into(),
            runtime: Handle::try_current().ok(),
            disk: None,
            originals: Originals::new(bytes as usize / 4),
        }
    }

    pub fn peek<T: Any + Send + Sync>(&self, key: &CacheKey) -> Option<Arc<T>> {
        Some(self.entries.get(key)?.used())
    }

    pub fn keep<T: Any + Send + Sync>(&self, key: CacheKey, value: Arc<T>, bytes: usize) {
        self.entries.insert(key, Entry::new(value, bytes));
    }

    /// Runs `load`, which gives a value and its size, once for all who want it at the same time.
    ///
    /// The first of them may be a scan that nobody polls any more, so the others wait only a while.
    pub async fn get_or_load<T: Any + Send + Sync>(
        &self,
        key: CacheKey,
        load: impl Future<Output = Outcome<(T, usize)>>,
    ) -> Outcome<Arc<T>> {
        if let Some(value) = self.peek(&key) {
            return Ok(value);
        }
        // The caller's own runtime may have no timers.
        let turn = {
            let _entered = self.runtime.as_ref().map(Handle::enter);
            tokio::time::timeout(SHARING_TIME, self.entries.get_value_or_guard_async(&key))
        };
        let turn = match turn.await {
            Ok(Ok(entry)) => return Ok(entry.used()),
            turn => turn.ok().and_then(Result::err),
        };
        let (value, bytes) = load.await?;
        let entry = Entry::new(Arc::new(value), bytes);
        match turn {
            Some(turn) => _ = turn.insert(entry.clone()),
            None => self.entries.insert(key.clone(), entry.clone()),
        }
        Ok(entry.used())
    }

    pub fn clear(&self) {
        self.entries.clear();
        self.originals.clear();
        self.disk.iter().for_each(|disk| disk.clear());
    }

    /// Drops the idle entries, unless that was done a moment ago.
    pub fn expire(&self, now: Timestamp) {
        if u128::from(now.0.abs_diff(self.last_expiry.load(Relaxed))) < EXPIRY_TIME.as_micros() {
            return;
        }
        self.last_expiry.store(now.0, Relaxed);
        self.disk.iter().for_each(|disk| disk.expire());
        self.originals.expire(now);
        self.entries.retain(|key, entry| {
            let used = Timestamp(entry.last_used.fetch_min(now.0, Relaxed).min(now.0));
            let age = key.object().map_or(USUAL_IDLE_TIME, |id| used.since(id.born));
            now.since(used) < age.max(LEAST_IDLE_TIME)
        });
        metrics::gauge!("tidewater_lake_cache_bytes").set(self.entries.weight() as f64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_entry_stays_for_as_long_as_its_object_had_lived() {
        let at = |minutes: u64| Timestamp(0).plus(Duration::from_secs(60 * minutes));
        let key = |born, nonce| CacheKey::Footer(ObjectId::new(at(born), nonce));
        let [old, young, busy] = [key(0, 1), key(100, 2), key(100, 3)];
        let cache = Cache::new(1 << 20);
        for key in [&old, &young, &busy] {
            cache.keep(key.clone(), Arc::new(()), 1);
        }
        for minute in 100..=200 {
            cache.expire(at(minute));
            assert!(cache.peek::<()>(&busy).is_some());
            let kept = [&old, &young].map(|key| cache.entries.contains_key(key));
            assert_eq!(kept, [minute < 200, minute == 100], "at minute {minute}");
        }
    }
}
