//! Idle connections, by key. None of them holds a page or a transaction.

use crate::connection::{Connection, Key};
use crate::header::Fingerprint;
use crate::pragmas::Settings;
use parking_lot::{Condvar, Mutex};
use rustc_hash::{FxHashMap, FxHashSet};
use std::thread::ThreadId;
use tidewater_model::planted::planted;

/// The least memory that a pool is given.
const LEAST_BYTES: usize = 64 << 20;
/// Keys that have no connection are forgotten once there may be this many.
const SPARE_KEYS: usize = 2048;

#[derive(Default)]
pub struct Pool {
    idle: Mutex<Idle>,
    /// A connection has come back, or has been opened.
    changed: Condvar,
    /// Past this much memory, those that have been idle longest are closed.
    most_bytes: usize,
}

#[derive(Default)]
struct Idle {
    /// With the count of returns when each came back, oldest first.
    by_key: FxHashMap<Key, Vec<(u64, Box<Connection>)>>,
    opening: FxHashSet<Key>,
    count: usize,
    bytes: usize,
    returns: u64,
    /// That count at the last [`Pool::close_unused`].
    swept: u64,
}

/// The right to open a connection for a key. Others wait for it to be dropped.
pub struct Turn<'a>(&'a Pool, Key);

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.0.idle.lock().opening.remove(&self.1);
        self.0.changed.notify_all();
    }
}

impl Pool {
    pub fn new(most_bytes: usize) -> Self {
        Self { most_bytes, ..Self::default() }
    }

    pub fn take(&self, key: &Key) -> Option<Box<Connection>> {
        self.idle.lock().take(key)
    }

    /// Opening takes far longer than most requests, so a burst of them shares the first few connections.
    pub fn take_or_wait_for_turn(&self, key: &Key) -> Result<Box<Connection>, Turn<'_>> {
        let mut idle = self.idle.lock();
        loop {
            match idle.take(key) {
                Some(connection) => return Ok(connection),
                None if idle.opening.insert(*key) => return Err(Turn(self, *key)),
                None => self.changed.wait(&mut idle),
            }
        }
    }

    /// Closes the connection instead if it isn't fit for another tenant.
    pub fn give_back(&self, mut connection: Box<Connection>) {
        if !connection.forget_database() {
            return;
        }
        if !planted("connection-keeps-pages") && !connection.handle.forget_pages() {
            return;
        }
        let evicted = self.idle.lock().put(connection, self.most_bytes.max(LEAST_BYTES));
        self.changed.notify_all();
        drop(evicted);
    }

    /// What the most used of a schema's idle connections has prepared, and under which settings.
    pub fn statements_for(&self, fingerprint: Fingerprint) -> (Settings, Vec<Box<str>>) {
        let idle = self.idle.lock();
        let all =
            idle.by_key.iter().filter(|it| it.0.fingerprint == fingerprint).flat_map(|it| it.1);
        let most_used = all.map(|it| &it.1).max_by_key(|it| it.bytes());
        most_used.map(|it| (it.key.settings, it.statements.texts())).unwrap_or_default()
    }

    /// Closes those that have not been used since the last call.
    pub fn close_unused(&self) {
        let unused = self.idle.lock().take_unused();
        drop(unused);
    }
}

fn this_thread() -> Option<ThreadId> {
    thread_local!(static ID: ThreadId = std::thread::current().id());
    ID.try_with(|id| *id).ok()
}

impl Idle {
    fn take(&mut self, key: &Key) -> Option<Box<Connection>> {
        let (connections, here) = (self.by_key.get_mut(key)?, this_thread());
        // The one that this thread used last is in this core's cache.
        let own = connections.iter().rposition(|(_, it)| it.last_thread == here);
        let (_, mut connection) = connections.remove(own.or(connections.len().checked_sub(1))?);
        connection.last_thread = here;
        self.bytes -= connection.bytes();
        self.count -= 1;
        Some(connection)
    }

    fn take_unused(&mut self) -> Vec<Connection> {
        let swept = std::mem::replace(&mut self.swept, self.returns);
        self.take_up_to(swept)
    }

    /// Those that came back no later than this return.
    fn take_up_to(&mut self, last: u64) -> Vec<Connection> {
        let mut taken = Vec::new();
        self.by_key.retain(|_, connections| {
            taken.extend(connections.extract_if(.., |it| it.0 <= last).map(|it| *it.1));
            !connections.is_empty()
        });
        self.bytes -= taken.iter().map(Connection::bytes).sum::<usize>();
        self.count -= taken.len();
        taken
    }

    /// Returns the connections that must make room.
    fn put(&mut self, connection: Box<Connection>, most_bytes: usize) -> Vec<Connection> {
        self.returns += 1;
        self.count += 1;
        self.bytes += connection.bytes();
        self.by_key.entry(connection.key).or_default().push((self.returns, connection));
        if self.by_key.len() > self.count + SPARE_KEYS {
            self.by_key.retain(|_, connections| !connections.is_empty());
        }
        let mut evicted = Vec::new();
        while self.bytes > most_bytes {
            // A large pool closes several at once, as finding the oldest passes over them all.
            let mut returns = Vec::from_iter(self.by_key.values().flatten().map(|it| it.0));
            let last = *returns.select_nth_unstable(self.count / 512).1;
            evicted.extend(self.take_up_to(last));
        }
        evicted
    }
}

#[cfg(test)]
mod tests {
    use crate::{Context, Engine, MemoryPages};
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
            let idle = engine.0.pool.idle.lock();
            assert_eq!((idle.by_key.len(), idle.bytes > 0), (usize::from(is_used), is_used));
        }
    }
}
