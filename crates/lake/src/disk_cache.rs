//! Keeps columns of large files on the node's own disk, for the scans that outgrow its memory.
//!
//! Pieces are appended to segments, and leave only with a whole segment. A segment is a file with no name, so
//! none outlasts the process. Each piece is checked against the lake's own checksum when it is read, and a
//! disk that fails, hangs or lies only costs a request to the store.

use crate::damage::Piece;
use crate::manifest::ObjectId;
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

const SEGMENTS: u64 = 64;
/// So that the index takes no more than 100 MB.
const PIECES_IN_SEGMENT: usize = 28_000;
/// While this much waits for the disk, further pieces aren't kept.
const UNWRITTEN_BYTES: usize = 64 << 20;
/// So that a disk which hangs doesn't take all the threads for blocking work, which ingest needs too.
const READS_AT_ONCE: usize = 128;
const WRITES_AT_ONCE: usize = 16;
/// A read that takes longer goes to the store.
const READ_TIME: Duration = Duration::from_secs(2);
/// A segment that was used this lately doesn't give way. A scan that is larger than the cache would
/// otherwise push out each piece just before it needs that again.
const BUSY_TIME: Duration = Duration::from_secs(10 * 60);
/// What retention has deleted stays no longer than this.
const LIFE: Duration = Duration::from_secs(24 * 60 * 60);
/// A node that can't read `head` doesn't hear of erasures, so it then keeps nothing.
const CUT_OFF_TIME: Duration = Duration::from_secs(60);

/// A file's key, and where the piece starts in its object.
type Key = (u64, u64);

pub(crate) struct DiskCache {
    folder: PathBuf,
    most_bytes: u64,
    runtime: Handle,
    unwritten: Arc<Semaphore>,
    readers: Arc<Semaphore>,
    writers: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    /// The last is being filled.
    segments: Vec<Segment>,
    generation: Generation,
    head_read_at: Instant,
}

/// Counts the times that the cache was cleared. What was fetched before one of those is not kept.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Generation(u64);

struct Segment {
    file: Arc<File>,
    places: FxHashMap<Key, u64>,
    bytes: u64,
    born: Instant,
    used: Instant,
}

impl State {
    fn bytes(&self) -> u64 {
        self.segments.iter().map(|it| it.bytes).sum()
    }

    fn idlest(&self) -> Option<usize> {
        (0..self.segments.len()).min_by_key(|place| self.segments[*place].used)
    }
}

impl DiskCache {
    /// `None` if it may hold nothing.
    pub fn new(folder: PathBuf, most_bytes: u64) -> Option<Arc<Self>> {
        let (segments, generation) = (Vec::new(), Generation(0));
        let state = State { segments, generation, head_read_at: Instant::now() }.into();
        let (runtime, unwritten) = (Handle::current(), Semaphore::new(UNWRITTEN_BYTES).into());
        let [readers, writers] = [READS_AT_ONCE, WRITES_AT_ONCE].map(Semaphore::new).map(Arc::new);
        let cache = Self { folder, most_bytes, runtime, unwritten, readers, writers, state };
        (most_bytes > 0).then(|| cache.into())
    }

    /// Runs work that may block, once it is its turn.
    fn in_background<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) {
        let writers = self.writers.clone();
        self.runtime.spawn(async move {
            let _turn = writers.acquire().await;
            tokio::task::spawn_blocking(work).await
        });
    }

    pub fn generation(&self) -> Generation {
        self.state.lock().generation
    }

    /// Each piece that it has, in the same order.
    pub async fn read(&self, id: ObjectId, pieces: &[Piece]) -> Vec<Option<Bytes>> {
        let find = |piece: &Piece| {
            self.state.lock().segments.iter_mut().rev().find_map(|segment| {
                let place = *segment.places.get(&(id.file_key(), piece.range.start))?;
                segment.used = Instant::now();
                Some((segment.file.clone(), place, piece.clone()))
            })
        };
        let (found, none) = (Vec::from_iter(pieces.iter().map(find)), vec![None; pieces.len()]);
        if found.iter().all(Option::is_none) {
            return none;
        }
        let read = |found: Option<(Arc<File>, u64, Piece)>| {
            let (file, place, piece) = found?;
            let mut bytes = vec![0; (piece.range.end - piece.range.start) as usize];
            file.read_exact_at(&mut bytes, place).ok()?;
            piece.check(&bytes).ok()?;
            metrics::counter!("tidewater_lake_disk_cache_read_bytes_total")
                .increment(bytes.len() as u64);
            Some(bytes.into())
        };
        let readers = self.readers.clone();
        let reading = async move {
            let turn = readers.acquire_owned().await;
            let read_all = move || (turn, found.into_iter().map(read).collect()).1;
            tokio::task::spawn_blocking(read_all).await.ok()
        };
        // The caller's own runtime may have no timers.
        let reading = self.runtime.spawn(async { timeout(READ_TIME, reading).await.ok()? });
        reading.await.ok().flatten().unwrap_or(none)
    }

    /// Writes pieces in the background, if there is room. They must have checksums.
    pub fn keep(self: &Arc<Self>, fetched_in: Generation, id: ObjectId, pieces: Vec<(u64, Bytes)>) {
        let bytes = pieces.iter().map(|it| it.1.len()).sum::<usize>().try_into();
        let Ok(room) = self.unwritten.clone().try_acquire_many_owned(bytes.unwrap_or(u32::MAX))
        else {
            return;
        };
        let cache = self.clone();
        self.in_background(move || {
            let (_room, allowed) = (room, cache.allowed_bytes());
            for (start, bytes) in pieces {
                let key = (id.file_key(), start);
                let (file, place) = cache.make_room(fetched_in, bytes.len() as u64, allowed)?;
                file.write_all_at(&bytes, place).ok()?;
                let segments = &mut cache.state.lock().segments;
                let segment = segments.iter_mut().find(|it| Arc::ptr_eq(&it.file, &file))?;
                segment.places.insert(key, place);
            }
            Some(())
        });
    }

    /// It takes no more than it leaves free.
    fn allowed_bytes(&self) -> u64 {
        let free = rustix::fs::statvfs(&self.folder).map_or(0, |it| it.f_bavail * it.f_frsize);
        self.most_bytes.min(free.midpoint(self.state.lock().bytes()))
    }

    fn make_room(&self, of: Generation, bytes: u64, allowed: u64) -> Option<(Arc<File>, u64)> {
        // Closing a file frees its blocks, which must not hold up the readers.
        let (mut dropped, mut spare) = (Vec::new(), None);
        loop {
            let mut state = self.state.lock();
            let is_open =
                |it: &Segment| it.bytes < allowed / SEGMENTS && it.places.len() < PIECES_IN_SEGMENT;
            let has_open = state.segments.last().is_some_and(is_open);
            let is_full = !has_open && state.segments.len() as u64 >= SEGMENTS;
            if state.generation != of {
                return None;
            } else if is_full || state.bytes() + bytes > allowed {
                let is_idle = |place: &usize| state.segments[*place].used.elapsed() >= BUSY_TIME;
                let idlest = state.idlest().filter(is_idle)?;
                dropped.push(state.segments.remove(idlest));
                continue;
            } else if !has_open {
                let Some(file) = spare.take() else {
                    drop(state);
                    spare = Some(Arc::new(tempfile::tempfile_in(&self.folder).ok()?));
                    continue;
                };
                let (places, now) = (FxHashMap::default(), Instant::now());
                state.segments.push(Segment { file, places, bytes: 0, born: now, used: now });
            }
            let last = state.segments.last_mut()?;
            (last.bytes, last.used) = (last.bytes + bytes, Instant::now());
            return Some((last.file.clone(), last.bytes - bytes));
        }
    }

    pub fn note_head_read(&self) {
        self.state.lock().head_read_at = Instant::now();
    }

    pub fn clear(&self) {
        let mut state = self.state.lock();
        state.generation.0 += 1;
        let dropped = std::mem::take(&mut state.segments);
        if !dropped.is_empty() {
            self.in_background(move || drop(dropped));
        }
    }

    /// Drops the old segments, and those whose room others on the disk now need.
    pub fn expire(self: &Arc<Self>) {
        if self.state.lock().head_read_at.elapsed() >= CUT_OFF_TIME {
            self.clear();
        }
        let cache = self.clone();
        self.in_background(move || {
            let allowed = cache.allowed_bytes();
            let mut state = cache.state.lock();
            let mut dropped =
                Vec::from_iter(state.segments.extract_if(.., |it| it.born.elapsed() >= LIFE));
            while let Some(idlest) = state.idlest().filter(|_| state.bytes() > allowed) {
                dropped.push(state.segments.remove(idlest));
            }
            metrics::gauge!("tidewater_lake_disk_cache_bytes").set(state.bytes() as f64);
            drop(state);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PIECE_BYTES: u64 = 1000;

    fn piece(number: u64) -> (Piece, Bytes) {
        let bytes = Bytes::from(vec![number as u8; PIECE_BYTES as usize]);
        let range = number * PIECE_BYTES..(number + 1) * PIECE_BYTES;
        (Piece { range, checksum: Some(crc32fast::hash(&bytes)) }, bytes)
    }

    async fn keep(cache: &Arc<DiskCache>, of: Generation, numbers: std::ops::Range<u64>) {
        let pieces = numbers.map(piece).map(|(piece, bytes)| (piece.range.start, bytes));
        cache.keep(of, ObjectId::default(), pieces.collect());
        drop(cache.unwritten.acquire_many(UNWRITTEN_BYTES as u32).await);
    }

    async fn held(cache: &DiskCache) -> Vec<u64> {
        let pieces = Vec::from_iter((0..30).map(|number| piece(number).0));
        let read = (0..).zip(cache.read(ObjectId::default(), &pieces).await);
        let read = read.filter_map(|(number, bytes)| Some((number, bytes?)));
        read.inspect(|(number, bytes)| assert_eq!(*bytes, piece(*number).1))
            .map(|it| it.0)
            .collect()
    }

    #[tokio::test(start_paused = true)]
    async fn it_keeps_to_its_bound_and_gives_no_damaged_or_cleared_piece() {
        let folder = tempfile::tempdir().unwrap();
        let cache = DiskCache::new(folder.path().into(), 10 * PIECE_BYTES).unwrap();
        let first = cache.generation();
        keep(&cache, first, 0..20).await;
        assert_eq!(held(&cache).await, Vec::from_iter(0..10));
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);

        tokio::time::advance(BUSY_TIME).await;
        keep(&cache, first, 20..23).await;
        cache.state.lock().segments[0].file.write_all_at(&[99], 5).unwrap();
        assert_eq!(held(&cache).await, Vec::from_iter((4..10).chain(20..23)));

        cache.clear();
        keep(&cache, first, 0..5).await;
        assert!(held(&cache).await.is_empty());

        keep(&cache, cache.generation(), 0..1).await;
        cache.note_head_read();
        cache.expire();
        assert_eq!(held(&cache).await, [0]);
        tokio::time::advance(CUT_OFF_TIME).await;
        cache.expire();
        assert!(held(&cache).await.is_empty());
    }
}
