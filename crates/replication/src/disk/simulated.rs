//! A disk in memory that keeps only the promises of [`Disk`], and breaks when told to.

use super::damage::BLOCK_BYTES;
use super::handles::Handles;
use super::{Disk, File, folder_of};
use parking_lot::Mutex;
use rand::Rng;
use rustix::io::Errno;
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc};

/// A write is torn at multiples of this. Real sectors are larger, and so tear in fewer ways.
const SECTOR_BYTES: usize = 128;
/// So few files are kept open that readers often have to open them again.
const OPEN_FILES: usize = 12;
/// The kernel's cache has most bytes for this many reads, and then none for as many.
const READS_IN_A_SPELL: u64 = 12;

/// Clones share one disk.
#[derive(Clone)]
pub struct SimDisk(Arc<Mutex<State>>, Arc<Handles>);

impl Default for SimDisk {
    fn default() -> Self {
        Self::with(State::default())
    }
}

type FileId = u64;

#[derive(Clone, Default)]
struct State {
    files: BTreeMap<FileId, Contents>,
    next_file: FileId,
    cached_reads: u64,
    caches_nothing: bool,
    names: BTreeMap<String, FileId>,
    synced_names: BTreeMap<String, FileId>,
    /// Each step is atomic: a rename is one step that sets two names.
    unsynced_names: Vec<Vec<(String, Option<FileId>)>>,
    capacity_bytes: Option<u64>,
    /// How many more changes or syncs succeed before the power fails.
    steps_until_power_loss: Option<u32>,
    has_lost_power: bool,
    /// How many more syncs of files succeed before one loses its writes.
    syncs_left: Option<u32>,
    /// Whether a write or a sync has failed while the power was on.
    has_erred: bool,
    fails_reads: bool,
    read_errors: u64,
    hung_call: Option<u64>,
    /// While reads are counted.
    read_blocks: Option<BTreeSet<(FileId, usize)>>,
}

#[derive(Clone, Default)]
struct Contents {
    bytes: Vec<u8>,
    synced: Vec<u8>,
    unsynced: Vec<Change>,
    /// Whether `bytes` has writes that no sync will ever make durable.
    has_lost_writes: bool,
    /// Each stays unreadable until all of it is written, or it is cut off.
    bad_blocks: BTreeSet<usize>,
}

#[derive(Clone)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    fn apply(&self, file: &mut Vec<u8>) {
        match self {
            Self::Write { offset, bytes } => write_into(file, *offset, bytes),
            Self::Resize(size) => file.resize(*size, 0),
        }
    }

    fn apply_torn(&self, file: &mut Vec<u8>, rng: &mut impl Rng) {
        let Self::Write { offset, bytes } = self else { return };
        let mut done = 0;
        while done < bytes.len() {
            let size = (SECTOR_BYTES - (offset + done) % SECTOR_BYTES).min(bytes.len() - done);
            if rng.random_bool(0.6) {
                write_into(file, offset + done, &bytes[done..done + size]);
            }
            done += size;
        }
    }
}

fn write_into(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if file.len() < offset + bytes.len() {
        file.resize(offset + bytes.len(), 0);
    }
    file[offset..offset + bytes.len()].copy_from_slice(bytes);
}

impl Contents {
    fn bad_blocks_in(&self, bytes: Range<usize>) -> Vec<usize> {
        let blocks = bytes.start / BLOCK_BYTES..bytes.end.div_ceil(BLOCK_BYTES);
        self.bad_blocks.range(blocks).copied().collect()
    }

    /// False if the change needs the rest of a bad block.
    fn cover_bad_blocks(&mut self, change: &Change) -> bool {
        match change {
            Change::Resize(size) => self.bad_blocks.retain(|block| block * BLOCK_BYTES < *size),
            Change::Write { offset, bytes } => {
                let (span, size) = (*offset..offset + bytes.len(), self.bytes.len());
                let is_covered = |block: &usize| {
                    let start = block * BLOCK_BYTES;
                    span.start <= start && size.min(start + BLOCK_BYTES) <= span.end
                };
                if !self.bad_blocks_in(span.clone()).iter().all(is_covered) {
                    return false;
                }
                self.bad_blocks.retain(|block| !is_covered(block));
            }
        }
        true
    }

    fn lose_writes(&mut self) {
        self.has_lost_writes = true;
        self.unsynced.retain(|change| matches!(change, Change::Resize(_)));
    }

    fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            change.apply(&mut self.synced);
        }
    }
}

impl State {
    fn spend(&mut self) -> io::Result<()> {
        self.has_lost_power |= self.steps_until_power_loss == Some(0);
        if self.has_lost_power {
            return Err(io::Error::other("the simulated disk lost power"));
        }
        self.steps_until_power_loss = self.steps_until_power_loss.map(|left| left - 1);
        Ok(())
    }

    /// Whether this sync is the one that fails.
    fn spend_sync(&mut self) -> bool {
        let fails = self.syncs_left == Some(0);
        self.syncs_left = self.syncs_left.and_then(|left| left.checked_sub(1));
        self.has_erred |= fails;
        fails
    }

    fn pick_file(&self, prefix: &str, rng: &mut impl Rng) -> Option<(String, FileId)> {
        let candidates: Vec<_> = (self.names.iter())
            .filter(|(name, file)| name.starts_with(prefix) && !self.files[file].bytes.is_empty())
            .collect();
        let (name, file) = *candidates.get(rng.random_range(0..candidates.len().max(1)))?;
        Some((name.clone(), *file))
    }

    fn set_names(&mut self, step: Vec<(String, Option<FileId>)>) {
        apply_names(&mut self.names, &step);
        self.unsynced_names.push(step);
    }

    fn used_bytes(&self) -> u64 {
        let named: BTreeSet<_> = self.names.values().collect();
        named.into_iter().map(|file| self.files[file].bytes.len() as u64).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity_bytes.map_or(1 << 40, |capacity| capacity.saturating_sub(self.used_bytes()))
    }

    fn change(&mut self, file: FileId, change: Change, end: usize) -> io::Result<()> {
        self.spend()?;
        let growth = end.saturating_sub(self.contents(file)?.bytes.len());
        if growth > 0 && growth as u64 > self.free_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let contents = self.contents(file)?;
        if !contents.cover_bad_blocks(&change) {
            self.has_erred = true;
            return Err(Errno::IO.into());
        }
        change.apply(&mut contents.bytes);
        contents.unsynced.push(change);
        Ok(())
    }

    fn contents(&mut self, file: FileId) -> io::Result<&mut Contents> {
        self.files.get_mut(&file).ok_or_else(|| io::Error::other("opened before a crash"))
    }
}

fn apply_names(names: &mut BTreeMap<String, FileId>, step: &[(String, Option<FileId>)]) {
    for (name, file) in step {
        match file {
            Some(file) => names.insert(name.clone(), *file),
            None => names.remove(name),
        };
    }
}

fn prefix_of(folder: &str) -> String {
    if folder.is_empty() { String::new() } else { format!("{folder}/") }
}

impl SimDisk {
    fn with(state: State) -> Self {
        Self(Arc::new(Mutex::new(state)), Arc::new(Handles::new(OPEN_FILES)))
    }

    /// While set, a call seems not to have returned. It is for the test to hold back the node's jobs.
    pub fn set_hung(&self, is_hung: bool) {
        self.0.lock().hung_call = is_hung.then_some(0);
    }

    /// Cuts the power: each unsynced change is kept, dropped or torn. Returns how many were not
    /// kept whole. Files that were open must not be used again.
    pub fn crash(&self, rng: &mut impl Rng) -> usize {
        self.1.forget("");
        let state = &mut *self.0.lock();
        let keep = [0.0, 0.5, 0.9][rng.random_range(0..3)];
        let mut lost = 0;
        // A step that builds on a lost one is lost too, or one file could end up with two names.
        let mut unsettled = BTreeSet::new();
        for step in state.unsynced_names.drain(..) {
            if rng.random_bool(keep) && !step.iter().any(|(name, _)| unsettled.contains(name)) {
                apply_names(&mut state.synced_names, &step);
            } else {
                unsettled.extend(step.into_iter().map(|(name, _)| name));
                lost += 1;
            }
        }
        state.names = state.synced_names.clone();
        let named: BTreeSet<_> = state.names.values().collect();
        state.files.retain(|file, _| named.contains(file));
        let differs = |file: &&mut Contents| file.has_lost_writes || !file.unsynced.is_empty();
        for contents in state.files.values_mut().filter(differs) {
            contents.has_lost_writes = false;
            for change in contents.unsynced.drain(..) {
                if rng.random_bool(keep) {
                    change.apply(&mut contents.synced);
                    continue;
                }
                lost += 1;
                if rng.random_bool(0.5) {
                    change.apply_torn(&mut contents.synced, rng);
                }
            }
            contents.bytes.clone_from(&contents.synced);
        }
        (state.steps_until_power_loss, state.has_lost_power, state.has_erred) =
            (None, false, false);
        lost
    }

    /// A separate disk with the same contents, synced and not.
    #[must_use]
    pub fn copy(&self) -> Self {
        Self::with(State { hung_call: None, ..self.0.lock().clone() })
    }

    /// Lets this many more changes or syncs succeed. All fail from then until the next
    /// [`crash`](Self::crash), which so lands in the middle of whatever the node was doing.
    pub fn fail_after(&self, operations: u32) {
        self.0.lock().steps_until_power_loss = Some(operations);
    }

    /// Ends the failures and loses nothing, as if it had been the process that died.
    pub fn mend(&self) {
        let mut state = self.0.lock();
        (state.steps_until_power_loss, state.has_lost_power, state.has_erred, state.syncs_left) =
            (None, false, false, None);
    }

    /// Lets this many more syncs of files succeed. The next fails as it does on Linux: its writes
    /// stay readable until the power is cut, and later syncs succeed without them.
    pub fn fail_sync_after(&self, syncs: u32) {
        self.0.lock().syncs_left = Some(syncs);
    }

    /// Whether a change or a sync has failed, other than for lack of room.
    pub fn has_failed(&self) -> bool {
        let state = self.0.lock();
        state.has_lost_power || state.has_erred
    }

    /// What a device would have delivered since the last call, if the kernel had nothing cached then.
    pub fn take_read_bytes(&self) -> usize {
        self.0.lock().read_blocks.replace(BTreeSet::new()).map_or(0, |it| it.len() * BLOCK_BYTES)
    }

    /// From now on, every read has to wait for the device.
    pub fn cache_nothing(&self) {
        self.0.lock().caches_nothing = true;
    }

    /// While set, every read fails.
    pub fn fail_reads(&self, fails: bool) {
        self.0.lock().fails_reads = fails;
    }

    /// Makes the block around this offset unreadable.
    pub fn spoil_at(&self, path: &str, offset: usize) {
        let state = &mut *self.0.lock();
        let contents = state.files.get_mut(&state.names[path]).expect("a name has its file");
        contents.bad_blocks.insert(offset / BLOCK_BYTES);
    }

    /// Makes one block unreadable in a file whose path starts with `prefix`, and returns that path.
    pub fn spoil(&self, prefix: &str, rng: &mut impl Rng) -> Option<String> {
        let (name, file) = self.0.lock().pick_file(prefix, rng)?;
        let size = self.0.lock().files[&file].bytes.len();
        self.spoil_at(&name, rng.random_range(0..size));
        Some(name)
    }

    /// Flips one bit in a file whose path starts with `prefix`, and returns that path.
    pub fn damage(&self, prefix: &str, rng: &mut impl Rng) -> Option<String> {
        let state = &mut *self.0.lock();
        let (name, file) = state.pick_file(prefix, rng)?;
        let contents = state.files.get_mut(&file)?;
        let (at, bit) = (rng.random_range(0..contents.bytes.len()), 1 << rng.random_range(0..8));
        contents.bytes[at] ^= bit;
        if let Some(byte) = contents.synced.get_mut(at) {
            *byte ^= bit;
        }
        Some(name)
    }

    pub fn used_bytes(&self) -> u64 {
        self.0.lock().used_bytes()
    }

    /// Writes that would pass this size fail with `StorageFull`.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity_bytes = bytes;
    }
}

impl Disk for SimDisk {
    fn open(&self, path: &str) -> io::Result<Box<dyn File>> {
        let file = *self.0.lock().names.get(path).ok_or(io::ErrorKind::NotFound)?;
        Ok(Box::new(SimFile { state: self.0.clone(), file }))
    }

    fn open_scattered(&self, path: &str) -> io::Result<Arc<dyn File>> {
        self.1.get(path, || self.open(path).map(Arc::from))
    }

    fn create(&self, path: &str) -> io::Result<Box<dyn File>> {
        let mut state = self.0.lock();
        if !state.names.contains_key(path) {
            state.spend()?;
            let file = state.next_file;
            state.next_file += 1;
            state.files.insert(file, Contents::default());
            state.set_names(vec![(path.into(), Some(file))]);
        }
        Ok(Box::new(SimFile { state: self.0.clone(), file: state.names[path] }))
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.spend()?;
        if state.names.contains_key(path) {
            state.set_names(vec![(path.into(), None)]);
        }
        self.1.forget(path);
        Ok(())
    }

    fn remove_folder(&self, folder: &str) -> io::Result<()> {
        let prefix = prefix_of(folder);
        let names: Vec<_> =
            self.0.lock().names.keys().filter(|name| name.starts_with(&prefix)).cloned().collect();
        names.iter().try_for_each(|name| self.remove(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.spend()?;
        let is_moved = |rest: &&str| rest.is_empty() || rest.starts_with('/');
        let mut step = Vec::new();
        for (name, file) in &state.names {
            if let Some(rest) = name.strip_prefix(from).filter(is_moved) {
                step.extend([(name.clone(), None), (format!("{to}{rest}"), Some(*file))]);
            }
        }
        if step.is_empty() {
            return Err(io::ErrorKind::NotFound.into());
        }
        state.set_names(step);
        [from, to].into_iter().for_each(|path| self.1.forget(path));
        Ok(())
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        let mut state = self.0.lock();
        state.spend()?;
        let file = *state.names.get(from).ok_or(io::ErrorKind::NotFound)?;
        if state.names.contains_key(to) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        state.set_names(vec![(to.into(), Some(file))]);
        Ok(())
    }

    fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        let (state, prefix) = (self.0.lock(), prefix_of(folder));
        let names = state.names.keys().filter_map(|name| name.strip_prefix(&prefix));
        let names: BTreeSet<_> = names.filter_map(|rest| rest.split('/').next()).collect();
        Ok(names.into_iter().map(String::from).collect())
    }

    fn sync_folder(&self, folder: &str) -> io::Result<()> {
        let state = &mut *self.0.lock();
        state.spend()?;
        // Earlier steps go with it, as in a journalling file system: a later one may build on them.
        let touches = |step: &Vec<(String, _)>| step.iter().any(|it| folder_of(&it.0) == folder);
        if let Some(last) = state.unsynced_names.iter().rposition(touches) {
            for step in state.unsynced_names.drain(..=last) {
                apply_names(&mut state.synced_names, &step);
            }
        }
        Ok(())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }

    fn read_errors(&self) -> u64 {
        self.0.lock().read_errors
    }

    fn oldest_call(&self) -> Option<u64> {
        self.0.lock().hung_call
    }

    fn probe(&self) -> io::Result<std::time::Duration> {
        match self.0.lock().fails_reads {
            true => Err(rustix::io::Errno::IO.into()),
            false => Ok(std::time::Duration::ZERO),
        }
    }
}

struct SimFile {
    state: Arc<Mutex<State>>,
    file: FileId,
}

impl File for SimFile {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut state = self.state.lock();
        let span = offset as usize..offset as usize + buffer.len();
        if let Some(read) = &mut state.read_blocks {
            let blocks = span.start / BLOCK_BYTES..span.end.div_ceil(BLOCK_BYTES);
            read.extend(blocks.map(|block| (self.file, block)));
        }
        if state.fails_reads || !state.contents(self.file)?.bad_blocks_in(span).is_empty() {
            state.read_errors += 1;
            return Err(Errno::IO.into());
        }
        let rest = state.contents(self.file)?.bytes.get(offset as usize..).unwrap_or_default();
        let size = rest.len().min(buffer.len());
        buffer[..size].copy_from_slice(&rest[..size]);
        Ok(size)
    }

    fn read_cached(&self, buffer: &mut [u8], offset: u64) -> bool {
        let mut state = self.state.lock();
        state.cached_reads += 1;
        let is_cached = !state.caches_nothing
            && (state.cached_reads / READS_IN_A_SPELL).is_multiple_of(2)
            && !state.cached_reads.is_multiple_of(3);
        drop(state);
        is_cached && self.read_at(buffer, offset).is_ok_and(|read| read == buffer.len())
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let change = Change::Write { offset: offset as usize, bytes: bytes.into() };
        self.state.lock().change(self.file, change, offset as usize + bytes.len())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.state.lock().contents(self.file)?.bytes.len() as u64)
    }

    fn set_size(&self, size: u64) -> io::Result<()> {
        self.state.lock().change(self.file, Change::Resize(size as usize), size as usize)
    }

    fn sync(&self) -> io::Result<()> {
        let mut state = self.state.lock();
        state.spend()?;
        if state.spend_sync() {
            state.contents(self.file)?.lose_writes();
            return Err(Errno::IO.into());
        }
        state.contents(self.file)?.sync();
        Ok(())
    }
}
