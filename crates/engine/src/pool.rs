//! Idle connections, by key. None of them holds a page or a transaction.
//!
//! Each thread that runs inline calls has a shelf of its own, and all others share one. A thread looks on
//! other shelves only if its own lacks the key. So a busy loop keeps to the connections that are in its
//! core's cache, and writes nothing that another loop reads.

use crate::connection::{Connection, Key};
use crate::header::Fingerprint;
use crate::pragmas::Settings;
use parking_lot::{Condvar, Mutex};
use rustc_hash::{FxHashMap, FxHashSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use tidewater_model::planted::planted;

/// The least memory that a pool is given.
const LEAST_BYTES: usize = 64 << 20;
/// A pool that is over its memory closes connections until this fraction of it is free.
const SLACK: usize = 32;
/// A shelf forgets the keys that have no connection once there may be this many.
const SPARE_KEYS: usize = 256;
/// Further threads share theirs.
const OWN_SHELVES: usize = 16;

#[derive(Default)]
pub struct Pool {
    shelves: [Padded; 1 + OWN_SHELVES],
    /// The sum of the shelves' `claimed_bytes`.
    claimed_bytes: AtomicUsize,
    /// Past this much memory, those that have been idle longest are closed.
    most_bytes: usize,
    /// It moves on whenever a shelf claims more, so it orders returns well enough to choose what to close.
    clock: AtomicU64,
    /// The clock after the last [`Pool::close_unused`].
    swept: AtomicU64,
    opening: Mutex<FxHashSet<Key>>,
    /// A connection has come back, or has been opened.
    changed: Condvar,
    waiters: AtomicUsize,
}

#[derive(Default)]
#[repr(align(128))]
struct Padded(Mutex<Shelf>);

/// The pool's clock and the shelf's count of returns, when a connection came back.
type Age = (u64, u64);

#[derive(Default)]
struct Shelf {
    /// The oldest first.
    by_key: FxHashMap<Key, Vec<(Age, Box<Connection>)>>,
    count: usize,
    bytes: usize,
    /// The most that it has held since the pool was last trimmed.
    claimed_bytes: usize,
    returns: u64,
}

/// The right to open a connection for a key. Others wait for it to be dropped.
pub struct Turn<'a>(&'a Pool, Key);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.opening.lock().remove(&self.1);
        self.0.changed.notify_all();
    }
}

fn own_shelf() -> usize {
    static THREADS: AtomicUsize = AtomicUsize::new(0);
    thread_local!(static SHELF: usize = 1 + THREADS.fetch_add(1, Relaxed) % OWN_SHELVES);
    SHELF.with(|shelf| *shelf)
}

impl Pool {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    fn shelves(&self) -> impl Iterator<Item = &Mutex<Shelf>> {
        self.shelves.iter().map(|it| &it.0)
    }

    pub fn take(&self, key: &Key) -> Option<Box<Connection>> {
        self.shelves().find_map(|shelf| shelf.lock().take(key))
    }

    pub fn take_inline(&self, key: &Key) -> Option<Box<Connection>> {
        let own = self.shelves[own_shelf()].0.lock().take(key);
        own.or_else(|| self.take(key))
    }

    /// Opening takes far longer than most requests, so a burst of them shares the first few connections.
    pub fn take_or_wait_for_turn(&self, key: &Key) -> Result<Box<Connection>, Turn<'_>> {
        let mut opening = self.opening.lock();
        // Whoever fills a shelf after it has been looked at sees this, by way of the shelf's lock.
        self.waiters.fetch_add(1, Relaxed);
        let taken = loop {
            match self.take(key) {
                Some(connection) => break Ok(connection),
                None if opening.insert(*key) => break Err(Turn(self, *key)),
                None => self.changed.wait(&mut opening),
            }
        };
        self.waiters.fetch_sub(1, Relaxed);
        taken
    }

    /// Closes the connection instead if it isn't fit for another tenant.
    pub fn give_back(&self, mut connection: Box<Connection>, is_inline: bool) {
        if !connection.forget_database() {
            return;
        }
        if !planted("connection-keeps-pages") && !connection.handle.forget_pages() {
            return;
        }
        let mut shelf = self.shelves[if is_inline { own_shelf() } else { 0 }].0.lock();
        shelf.put(connection, self.clock.load(Relaxed));
        let gain = shelf.bytes.saturating_sub(shelf.claimed_bytes);
        let is_over = gain > 0 && {
            shelf.claimed_bytes += gain;
            self.clock.fetch_add(1, Relaxed);
            self.claimed_bytes.fetch_add(gain, Relaxed) + gain > self.most_bytes.max(LEAST_BYTES)
        };
        drop(shelf);
        if self.waiters.load(Relaxed) > 0 {
            drop(self.opening.lock());
            self.changed.notify_all();
        }
        if is_over {
            drop(self.trim());
        }
    }

    /// Returns the connections that must make room.
    fn trim(&self) -> Vec<Connection> {
        let mut shelves = Vec::from_iter(self.shelves().map(Mutex::lock));
        let (most, mut closed) = (self.most_bytes.max(LEAST_BYTES), Vec::new());
        let mut bytes: usize = shelves.iter().map(|shelf| shelf.bytes).sum();
        if bytes > most - most / SLACK {
            let all = shelves.iter().flat_map(|shelf| shelf.by_key.values().flatten());
            let mut all = Vec::from_iter(all.map(|(age, it)| (*age, it.bytes())));
            all.sort_unstable();
            let last = all.into_iter().find(|(_, freed)| {
                bytes -= freed;
                bytes <= most - most / SLACK
            });
            let (last, _) = last.expect("with all of them closed, it has no bytes");
            shelves.iter_mut().for_each(|shelf| closed.extend(shelf.take_if(|age| age <= last)));
        }
        shelves.iter_mut().for_each(|shelf| shelf.claimed_bytes = shelf.bytes);
        self.claimed_bytes.store(shelves.iter().map(|shelf| shelf.bytes).sum(), Relaxed);
        closed
    }

    /// What the most used of a schema's idle connections has prepared, and under which settings.
    pub fn statements_for(&self, fingerprint: Fingerprint) -> (Settings, Vec<Box<str>>) {
        let most_used = self.shelves().filter_map(|shelf| {
            let shelf = shelf.lock();
            let all = shelf.by_key.iter().filter(|it| it.0.fingerprint == fingerprint);
            let it = all.flat_map(|it| it.1).map(|it| &it.1).max_by_key(|it| it.bytes())?;
            Some((it.bytes(), (it.key.settings, it.statements.texts())))
        });
        most_used.max_by_key(|(bytes, _)| *bytes).map(|(_, it)| it).unwrap_or_default()
    }

    /// How many threads have lately run inline calls on a schema.
    pub fn threads_with(&self, fingerprint: Fingerprint) -> usize {
        let has_it = |shelf: &Shelf| shelf.by_key.keys().any(|key| key.fingerprint == fingerprint);
        self.shelves().skip(1).filter(|shelf| has_it(&shelf.lock())).count()
    }

    /// Closes those that have not been used since the last call.
    pub fn close_unused(&self) {
        let swept = self.swept.swap(self.clock.fetch_add(1, Relaxed) + 1, Relaxed);
        for shelf in self.shelves() {
            let unused = shelf.lock().take_if(|(clock, _)| clock < swept);
            drop(unused);
        }
    }
}

impl Shelf {
    fn take(&mut self, key: &Key) -> Option<Box<Connection>> {
        let (_, connection) = self.by_key.get_mut(key)?.pop()?;
        self.bytes -= connection.bytes();
        self.count -= 1;
        Some(connection)
    }

    fn take_if(&mut self, is_old: impl Fn(Age) -> bool) -> Vec<Connection> {
        let mut taken = Vec::new();
        self.by_key.retain(|_, connections| {
            taken.extend(connections.extract_if(.., |it| is_old(it.0)).map(|it| *it.1));
            !connections.is_empty()
        });
        self.bytes -= taken.iter().map(Connection::bytes).sum::<usize>();
        self.count -= taken.len();
        taken
    }

    fn put(&mut self, connection: Box<Connection>, clock: u64) {
        self.returns += 1;
        self.count += 1;
        self.bytes += connection.bytes();
        self.by_key.entry(connection.key).or_default().push(((clock, self.returns), connection));
        if self.by_key.len() > 2 * self.count + SPARE_KEYS {
            self.by_key.retain(|_, connections| !connections.is_empty());
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::header::Header;
    use crate::{Budget, Context, Engine, MemoryPages};
    use std::collections::BTreeSet;
    use tidewater_model::sql::{Command, SqlRequest, Statement};

    #[test]
    fn a_connection_is_closed_once_it_goes_unused_from_one_call_to_the_next() {
        let (engine, mut pages) = (Engine::new(), MemoryPages::default());
        let created = engine.create(Context::new(&mut pages, None)).unwrap();
        pages.apply(&created.delta);
        let commands = vec![Command::Execute(Statement::new("SELECT 1", Vec::new()))];
        let request = SqlRequest { commands, ..SqlRequest::default() };
        for is_used in [true, true, false, true] {
            if is_used {
                engine.run(&request, Context::new(&mut pages, None));
            }
            engine.close_unused();
            let idle = engine.0.pool.shelves[0].0.lock();
            assert_eq!((idle.by_key.len(), idle.bytes > 0), (usize::from(is_used), is_used));
        }
    }

    #[test]
    fn each_thread_that_has_run_an_inline_call_is_counted_and_they_share_an_idle_connection() {
        let (engine, mut pages) = (Engine::new(), MemoryPages::default());
        let created = engine.create(Context::new(&mut pages, None)).unwrap();
        pages.apply(&created.delta);
        let request = SqlRequest::single(Statement::new("SELECT 1", Vec::new()));
        let fingerprint = Header::decode(&pages.0[0]).unwrap().fingerprint;
        let mut used = BTreeSet::new();
        for budget in [Budget::Full, Budget::Inline, Budget::Inline, Budget::Inline] {
            let run = || {
                engine.run(&request, Context { budget, ..Context::new(&mut pages, None) });
                (budget == Budget::Inline).then(super::own_shelf)
            };
            used.extend(std::thread::scope(|scope| scope.spawn(run).join().unwrap()));
            assert_eq!(engine.0.pool.threads_with(fingerprint), used.len());
        }
        assert_eq!(engine.0.pool.shelves().map(|it| it.lock().count).sum::<usize>(), 1);
    }
}
