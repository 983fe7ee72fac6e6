//! What other threads may know of the core without waiting for a turn.

use crate::Core;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Code, GroupId, Result};
use tidewater_net::boot_clock;

/// The loop shows them several times a second, so older ones mean that it is stuck.
const STALE_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Facts(Arc<Mutex<Shown>>);

struct Shown {
    at: Instant,
    fitness: Result<()>,
    /// By the boot clock.
    lease_ends: Duration,
    /// The groups whose logs were copied into place, and have not been vouched for.
    copied: Vec<GroupId>,
}

impl Shown {
    fn of(core: &Core) -> Self {
        let raft = &core.env.raft;
        let left = core.lease_left().unwrap_or_else(|| core.own_lease_left());
        Self {
            at: Instant::now(),
            fitness: core.check_fitness(),
            lease_ends: core.env.lease_time().saturating_add(left),
            copied: raft.groups().into_iter().filter(|group| raft.is_copied(*group)).collect(),
        }
    }
}

impl Facts {
    pub fn of(core: &Core) -> Self {
        Self(Arc::new(Mutex::new(Shown::of(core))))
    }

    pub fn show(&self, core: &Core) {
        let shown = Shown::of(core);
        *self.0.lock() = shown;
    }

    pub fn check_fitness(&self) -> Result<()> {
        let shown = self.0.lock();
        if shown.at.elapsed() >= STALE_AFTER {
            return Err(Code::Unavailable.error("this edge is stuck: check its CPU and its disk"));
        }
        shown.fitness.clone()
    }

    pub fn lease_left(&self) -> Duration {
        let ends = self.0.lock().lease_ends;
        ends.saturating_sub(boot_clock())
    }

    pub fn copied(&self) -> Vec<GroupId> {
        self.0.lock().copied.clone()
    }
}
