//! How far each of a node's loops has come with a purge, for the steps that wait for all of them.

use parking_lot::Mutex;
use std::sync::Arc;
use tidewater_model::SnapshotId;
use tidewater_model::erasure::Wave;
use tidewater_replication::LoopId;

/// Names one order.
pub type Key = (SnapshotId, Wave);

#[derive(Clone, Copy, Default)]
pub struct Shown {
    /// Its replicas have nothing more to do for this order.
    pub ready_for: Option<Key>,
    /// It has nothing more to do at all, but perhaps to store the mark.
    pub ended: Option<Key>,
    /// It waits for condemned segments to go: for an order, or since it has left another region's group.
    pub awaits_log: bool,
    pub has_logged: bool,
}

/// Clones share it.
#[derive(Clone)]
pub struct Board(Arc<Mutex<State>>);

struct State {
    loops: Vec<Shown>,
    finished: SnapshotId,
}

impl Board {
    pub fn new(loops: usize, finished: SnapshotId) -> Self {
        Self(Arc::new(Mutex::new(State { loops: vec![Shown::default(); loops], finished })))
    }

    pub fn show(&self, id: LoopId, change: impl FnOnce(&mut Shown)) {
        change(&mut self.0.lock().loops[id]);
    }

    pub fn any(&self, test: impl Fn(&Shown) -> bool) -> bool {
        self.0.lock().loops.iter().any(test)
    }

    pub fn all(&self, test: impl Fn(&Shown) -> bool) -> bool {
        self.0.lock().loops.iter().all(test)
    }

    /// The last batch that the disk was rid of.
    pub fn finished(&self) -> SnapshotId {
        self.0.lock().finished
    }

    /// Its mark is stored.
    pub fn finish(&self, batch: SnapshotId) {
        self.0.lock().finished = batch;
    }
}
