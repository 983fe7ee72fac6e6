//! Idle connections, by key. None of them holds a page or a transaction.

use crate::connection::{Connection, Key};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::thread::ThreadId;
use tidewater_model::planted::planted;

/// Past this much memory, those that have been idle longest are closed.
const IDLE_BYTES: usize = 64 << 20;
/// Past this many keys, those that have no connection are forgotten.
const KEYS: usize = 2048;

#[derive(Default)]
pub struct Pool(Mutex<Idle>);

#[derive(Default)]
struct Idle {
    /// With the count of returns when each came back, oldest first.
    by_key: FxHashMap<Key, Vec<(u64, Box<Connection>)>>,
    bytes: usize,
    returns: u64,
    /// That count at the last [`Pool::close_unused`].
    swept: u64,
}

impl Pool {
    pub fn take(&self, key: &Key) -> Option<Box<Connection>> {
        let mut idle = self.0.lock();
        let (connections, here) = (idle.by_key.get_mut(key)?, this_thread());
        // The one that this thread used last is in this core's cache.
        let own = connections.iter().rposition(|(_, it)| it.last_thread == here);
        let (_, mut connection) = connections.remove(own.or(connections.len().checked_sub(1))?);
        connection.last_thread = here;
        idle.bytes -= connection.bytes();
        Some(connection)
    }

    /// Closes the connection instead if it isn't fit for another tenant.
    pub fn give_back(&self, mut connection: Box<Connection>) {
        if !connection.forget_database() {
            return;
        }
        if !planted("connection-keeps-pages") && !connection.handle.forget_pages() {
            return;
        }
        let evicted = self.0.lock().put(connection);
        drop(evicted);
    }

    /// Closes those that have not been used since the last call.
    pub fn close_unused(&self) {
        let unused = self.0.lock().take_unused();
        drop(unused);
    }
}

fn this_thread() -> Option<ThreadId> {
    thread_local!(static ID: ThreadId = std::thread::current().id());
    ID.try_with(|id| *id).ok()
}

impl Idle {
    fn take_unused(&mut self) -> Vec<Connection> {
        let (swept, mut unused) = (std::mem::replace(&mut self.swept, self.returns), Vec::new());
        self.by_key.retain(|_, connections| {
            unused.extend(connections.extract_if(.., |it| it.0 <= swept).map(|it| *it.1));
            !connections.is_empty()
        });
        self.bytes -= unused.iter().map(Connection::bytes).sum::<usize>();
        unused
    }

    /// Returns the connections that must make room.
    fn put(&mut self, connection: Box<Connection>) -> Vec<Connection> {
        self.returns += 1;
        self.bytes += connection.bytes();
        self.by_key.entry(connection.key).or_default().push((self.returns, connection));
        let mut evicted = Vec::new();
        while self.bytes > IDLE_BYTES || self.by_key.len() > KEYS {
            self.by_key.retain(|_, connections| !connections.is_empty());
            let oldest = self.by_key.values_mut().min_by_key(|connections| connections[0].0);
            let (_, oldest) = oldest.expect("one has just come back").remove(0);
            self.bytes -= oldest.bytes();
            evicted.push(*oldest);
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
            let idle = engine.0.pool.0.lock();
            assert_eq!((idle.by_key.len(), idle.bytes > 0), (usize::from(is_used), is_used));
        }
    }
}
