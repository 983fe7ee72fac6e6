//! Idle connections, by key. None of them holds a page or a transaction.

use crate::connection::{Connection, Key};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_model::planted::planted;

/// Past this many, the one that has been idle longest is closed.
const IDLE_CONNECTIONS: usize = 512;

#[derive(Default)]
pub struct Pool(Mutex<Idle>);

#[derive(Default)]
struct Idle {
    /// With the turn at which each came back, oldest first.
    by_key: FxHashMap<Key, Vec<(u64, Box<Connection>)>>,
    count: usize,
    turn: u64,
}

impl Pool {
    pub fn take(&self, key: &Key) -> Option<Box<Connection>> {
        let mut idle = self.0.lock();
        let (_, connection) = idle.by_key.get_mut(key)?.pop()?;
        idle.count -= 1;
        Some(connection)
    }

    /// Closes the connection instead if it isn't fit for another tenant.
    pub fn give_back(&self, connection: Box<Connection>) {
        if connection.altered || connection.tainted {
            return;
        }
        if !planted("connection-keeps-pages") && !connection.handle.forget_pages() {
            return;
        }
        let evicted = self.0.lock().put(connection);
        drop(evicted);
    }
}

impl Idle {
    fn put(&mut self, connection: Box<Connection>) -> Option<Box<Connection>> {
        self.turn += 1;
        self.count += 1;
        self.by_key.entry(connection.key).or_default().push((self.turn, connection));
        if self.count <= IDLE_CONNECTIONS && self.by_key.len() <= 2 * IDLE_CONNECTIONS {
            return None;
        }
        self.by_key.retain(|_, connections| !connections.is_empty());
        let oldest = self.by_key.values_mut().min_by_key(|connections| connections[0].0)?;
        self.count -= 1;
        Some(oldest.remove(0).1)
    }
}
