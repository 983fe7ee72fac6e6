//! Idle connections, by key. None of them holds a page or a transaction.

use crate::connection::{Connection, Key};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidewater_model::planted::planted;

/// Past this much memory, those that have been idle longest are closed.
const IDLE_BYTES: usize = 64 << 20;
/// Past this many keys, those that have no connection are forgotten.
const KEYS: usize = 2048;

#[derive(Default)]
pub struct Pool(Mutex<Idle>);

#[derive(Default)]
struct Idle {
    /// With the turn at which each came back, oldest first.
    by_key: FxHashMap<Key, Vec<(u64, Box<Connection>)>>,
    bytes: usize,
    turn: u64,
}

impl Pool {
    pub fn take(&self, key: &Key) -> Option<Box<Connection>> {
        let mut idle = self.0.lock();
        let (_, connection) = idle.by_key.get_mut(key)?.pop()?;
        idle.bytes -= connection.bytes();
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
    /// Returns the connections that must make room.
    fn put(&mut self, connection: Box<Connection>) -> Vec<Connection> {
        self.turn += 1;
        self.bytes += connection.bytes();
        self.by_key.entry(connection.key).or_default().push((self.turn, connection));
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
