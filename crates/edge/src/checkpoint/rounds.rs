//! Keeps the checkpoints of a node's loops in step.
//!
//! The log's oldest segment and the memory of applied entries wait for every loop. So a checkpoint is a *round*,
//! which any loop may ask for, and in which each writes its own groups. All hurry when one needs them to.

use parking_lot::Mutex;
use std::sync::Arc;
use tidewater_replication::LoopId;

/// What calls for a checkpoint, and sets its pace: in one loop, or in all together.
#[derive(Clone, Copy, Default)]
pub struct Needs {
    /// By how much pages have grown since they were last written.
    pub growth_bytes: u64,
    /// All that has been applied since the node started.
    pub ever_applied_bytes: u64,
    pub cache_pressure: f64,
    pub is_urgent: bool,
}

/// Clones share it.
#[derive(Clone)]
pub struct Rounds(Arc<Mutex<State>>);

struct State {
    needs: Vec<Needs>,
    /// The loops that have yet to end their part of the last round.
    owing: Vec<LoopId>,
    has_failed: bool,
}

impl Rounds {
    pub fn new(loops: usize) -> Self {
        let needs = vec![Needs::default(); loops];
        Self(Arc::new(Mutex::new(State { needs, owing: Vec::new(), has_failed: false })))
    }

    /// Takes one loop's needs, and gives the node's.
    pub fn share(&self, id: LoopId, own: Needs) -> Needs {
        let mut state = self.0.lock();
        state.needs[id] = own;
        state.needs.iter().fold(Needs::default(), |all, it| Needs {
            growth_bytes: all.growth_bytes + it.growth_bytes,
            ever_applied_bytes: all.ever_applied_bytes + it.ever_applied_bytes,
            cache_pressure: all.cache_pressure.max(it.cache_pressure),
            is_urgent: all.is_urgent || it.is_urgent,
        })
    }

    /// Whether the loop owes a part of a round. If none is under way, one begins if `is_due`.
    pub fn owes(&self, id: LoopId, is_due: bool) -> bool {
        let mut state = self.0.lock();
        if is_due && state.owing.is_empty() {
            (state.owing, state.has_failed) = ((0..state.needs.len()).collect(), false);
        }
        state.owing.contains(&id)
    }

    /// Returns whether every group of the node has now been written.
    pub fn end_part(&self, id: LoopId, has_failed: bool) -> bool {
        let mut state = self.0.lock();
        state.owing.retain(|it| *it != id);
        state.has_failed |= has_failed;
        state.owing.is_empty() && !state.has_failed
    }
}
