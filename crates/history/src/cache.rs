//! The copies that this node has, within bounds on their number, memory, disk and idleness.

use crate::Shared;
use crate::copy::Copy;
use crate::pages::Store;
use crate::tables::table_bytes;
use parking_lot::{Mutex, RwLock, RwLockWriteGuard};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_engine::PAGE_BYTES;
use tidewater_lake::Database;
use tidewater_model::erasure::Erased;
use tidewater_model::{DbId, Error, Lsn, Result, Version, limits};

const MOST_COPIES: usize = 4096;
const DISK_BYTES: u64 = 2 * limits::DATABASE_BYTES;
/// A copy that is small enough for memory is built again in under a second.
const IDLE_TIME_IN_MEMORY: Duration = Duration::from_secs(3 * 60);
const IDLE_TIME_ON_DISK: Duration = Duration::from_secs(60 * 60);

/// The version is the one that the copy is stored at.
type CopyKey = (DbId, Version, Lsn);

pub struct Copies {
    memory_bytes: u64,
    folder: PathBuf,
    contents: Mutex<Contents>,
}

#[derive(Default)]
struct Contents {
    entries: BTreeMap<CopyKey, CacheEntry>,
}

impl Contents {
    fn report(&self) {
        let bytes: u64 = self.entries.values().map(|entry| entry.memory_bytes).sum();
        metrics::gauge!("tidewater_history_copy_bytes").set(bytes as f64);
    }
}

struct CacheEntry {
    /// Empty until the copy is built, and after a failure.
    copy: Arc<RwLock<Option<Copy>>>,
    last_used: Instant,
    memory_bytes: u64,
    disk_bytes: u64,
}

/// One copy's place in the cache. It stays usable if it is evicted meanwhile.
pub struct Cached<'a> {
    shared: &'a Shared,
    key: CopyKey,
    database: Arc<Database>,
    copy: Arc<RwLock<Option<Copy>>>,
}

impl Copies {
    pub fn new(memory_bytes: u64, folder: PathBuf) -> Self {
        Self { memory_bytes, folder, contents: Mutex::default() }
    }

    pub fn memory_bytes(&self) -> u64 {
        self.memory_bytes
    }

    /// The nearest copy before this one, in memory or on disk, unless it is busy being loaded.
    fn roll_forward(&self, cached: &Cached<'_>, on_disk: bool) -> Result<Option<Copy>> {
        let (db, version, _) = cached.key;
        let nearest = |contents: &Contents| {
            let earlier = contents.entries.range((db, version, Lsn(0))..cached.key);
            earlier
                .rev()
                .find(|(_, entry)| entry.memory_bytes > 0 && (entry.disk_bytes > 0) == on_disk)
                .map(|(_, entry)| entry.copy.clone())
        };
        let Some(earlier) = nearest(&self.contents.lock()) else { return Ok(None) };
        match earlier.try_read().as_deref() {
            Some(Some(earlier)) if !earlier.store.is_damaged() => {
                earlier.roll_forward(cached.shared, &cached.database)
            }
            _ => Ok(None),
        }
    }

    pub fn clear(&self) {
        self.contents.lock().entries.clear();
    }

    pub fn drop_idle(&self) {
        let is_idle = |_: &CopyKey, entry: &mut CacheEntry| {
            let idle = if entry.disk_bytes > 0 { IDLE_TIME_ON_DISK } else { IDLE_TIME_IN_MEMORY };
            entry.last_used.elapsed() >= idle
        };
        self.drop_if(is_idle);
        // Others may have filled the disk since.
        self.evict(None, self.free_disk_bytes());
    }

    pub fn drop_those_of(&self, erased: &Erased) {
        self.drop_if(|key, _| erased.contains(key.0));
    }

    fn drop_if(&self, is_dropped: impl FnMut(&CopyKey, &mut CacheEntry) -> bool) {
        let mut contents = self.contents.lock();
        let dropped: Vec<_> = contents.entries.extract_if(.., is_dropped).collect();
        contents.report();
        // Readers needn't wait while they are freed.
        drop((contents, dropped));
    }

    /// Notes a copy's new size, and evicts the others that were used longest ago.
    fn resize(&self, key: CopyKey, copy: Option<&Copy>) {
        if let Some(entry) = self.contents.lock().entries.get_mut(&key) {
            let slots = copy.iter().flat_map(|copy| &copy.tables);
            let schema = slots.map(|slot| table_bytes(&slot.table) as u64).sum::<u64>();
            let schema = schema + copy.map_or(0, |copy| copy.partials.bytes() as u64);
            entry.last_used = Instant::now();
            let bytes = |store: &Store| u64::from(store.count()) * PAGE_BYTES as u64;
            (entry.memory_bytes, entry.disk_bytes) = match copy.map(|copy| &copy.store) {
                Some(store @ Store::Memory(_)) => (schema + bytes(store), 0),
                Some(store @ Store::Disk(..)) => (schema, bytes(store)),
                None => (0, 0),
            };
        }
        let is_on_disk = copy.is_some_and(|it| matches!(it.store, Store::Disk(..)));
        self.evict(Some(key), if is_on_disk { self.free_disk_bytes() } else { DISK_BYTES });
    }

    fn free_disk_bytes(&self) -> u64 {
        rustix::fs::statvfs(&self.folder).map_or(0, |it| it.f_bavail * it.f_frsize)
    }

    /// Evicts every copy that is on the disk, and says whether there was one.
    fn clear_disk(&self, kept: CopyKey) -> bool {
        let mut has_dropped = false;
        self.drop_if(|key, entry| {
            let is_dropped = *key != kept && entry.disk_bytes > 0;
            has_dropped |= is_dropped;
            is_dropped
        });
        has_dropped
    }

    /// Copies take no more of the disk than they leave free.
    fn evict(&self, kept: Option<CopyKey>, free_disk_bytes: u64) {
        let mut contents = self.contents.lock();
        let on_disk = contents.entries.values().map(|entry| entry.disk_bytes).sum();
        let disk_bytes = DISK_BYTES.min(free_disk_bytes.midpoint(on_disk));
        loop {
            let total =
                |size: fn(&CacheEntry) -> u64| contents.entries.values().map(size).sum::<u64>();
            let too_many = contents.entries.len() > MOST_COPIES;
            let memory_full = total(|entry| entry.memory_bytes) > self.memory_bytes;
            let disk_full = total(|entry| entry.disk_bytes) > disk_bytes;
            let helps = |entry: &CacheEntry| {
                too_many
                    || (memory_full && entry.memory_bytes > entry.disk_bytes / 16)
                    || (disk_full && entry.disk_bytes > 0)
            };
            let others = contents
                .entries
                .iter()
                .filter(|(other, entry)| Some(**other) != kept && helps(entry));
            let Some((&oldest, _)) = others.min_by_key(|(_, entry)| entry.last_used) else {
                return contents.report();
            };
            contents.entries.remove(&oldest);
        }
    }
}

impl Shared {
    /// The database under the version that it had, or under a later one.
    pub fn copy(&self, database: Database, version: Option<Version>) -> Cached<'_> {
        let version = version.filter(|_| database.app.is_some()).unwrap_or_default();
        let key = (database.db, version.max(database.version), database.position().lsn);
        let contents = &mut *self.copies.contents.lock();
        let last_used = Instant::now();
        let empty =
            || CacheEntry { copy: Arc::default(), last_used, memory_bytes: 0, disk_bytes: 0 };
        let entry = contents.entries.entry(key).or_insert_with(empty);
        entry.last_used = last_used;
        Cached { shared: self, key, database: Arc::new(database), copy: entry.copy.clone() }
    }
}

impl Cached<'_> {
    /// Others may read at the same time.
    pub fn read<T>(&self, read: impl FnOnce(&Copy) -> T) -> Result<T> {
        let mut copy = self.copy.read();
        if copy.as_ref().is_none_or(|copy| copy.store.is_damaged()) {
            drop(copy);
            copy = RwLockWriteGuard::downgrade(self.locked(|_| Ok(()))?.0);
        }
        Ok(read(copy.as_ref().expect("it has been built")))
    }

    /// For a change that loads no large table whole. A copy that it fails on is thrown away.
    pub fn change_a_little<T>(&self, change: impl FnMut(&mut Copy) -> Result<T>) -> Result<T> {
        Ok(self.locked(change)?.1)
    }

    /// For any other, it is worth starting from a large earlier copy, though its file must be copied.
    pub fn change<T>(&self, mut change: impl FnMut(&mut Copy) -> Result<T>) -> Result<T> {
        self.change_a_little(|copy| {
            if self.key.1 == self.database.version
                && matches!(copy.store, Store::Memory(_))
                && !copy.missing.is_empty()
                && let Some(rolled) = self.shared.copies.roll_forward(self, true)?
            {
                *copy = rolled;
            }
            change(copy)
        })
    }

    /// If the disk is full, the other copies make room, and the change is made again on a new copy.
    fn locked<T>(
        &self,
        mut change: impl FnMut(&mut Copy) -> Result<T>,
    ) -> Result<(RwLockWriteGuard<'_, Option<Copy>>, T)> {
        let mut place = self.copy.write();
        let mut attempt = || {
            let sound = place.take().filter(|copy| !copy.store.is_damaged());
            let mut copy = sound.map_or_else(|| self.build(), Ok)?;
            copy.read_at(&self.database);
            let result = change(&mut copy)?;
            *place = Some(copy);
            Ok(result)
        };
        let mut changed = attempt();
        if changed.as_ref().is_err_and(is_full_disk) && self.shared.copies.clear_disk(self.key) {
            changed = attempt();
        }
        self.shared.copies.resize(self.key, place.as_ref());
        Ok((place, changed?))
    }

    fn build(&self) -> Result<Copy> {
        let (shared, version) = (self.shared, self.key.1);
        if version > self.database.version {
            return Copy::new(shared, self.database.clone())?.upgrade(shared, version);
        }
        match shared.copies.roll_forward(self, false)? {
            Some(copy) => Ok(copy),
            None => Copy::new(shared, self.database.clone()),
        }
    }
}

/// Such an error has passed through the engine, and only its text is left of its cause.
fn is_full_disk(error: &Error) -> bool {
    error.message.contains(&std::io::Error::from(rustix::io::Errno::NOSPC).to_string())
}
