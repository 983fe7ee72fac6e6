//! What other threads may know of the cores without waiting for a turn.

use super::effort::machine::Machine;
use crate::{Core, Health};
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Code, GroupId, Result};
use tidewater_net::boot_clock;
use tidewater_replication::FIRST_LOOP;

/// Each loop shows them several times a second, so older ones mean that it is stuck.
const STALE_AFTER: Duration = Duration::from_secs(3);

#[derive(Clone)]
pub struct Facts {
    shown: Arc<[Mutex<Shown>]>,
    pub machine: Arc<Machine>,
}

struct Shown {
    at: Instant,
    health: Health,
    /// By the boot clock: when the first of its groups' leases ends, and when the edge's own does.
    lease_ends: Option<Duration>,
    own_lease_ends: Duration,
    /// The groups whose logs were copied into place, and have not been vouched for.
    copied: Vec<GroupId>,
}

impl Shown {
    fn of(core: &Core) -> Self {
        let raft = &core.env.raft;
        let ends = |left| core.env.lease_time().saturating_add(left);
        Self {
            at: Instant::now(),
            health: core.health(),
            lease_ends: core.lease_left().map(ends),
            own_lease_ends: ends(core.own_lease_left()),
            copied: raft.groups().into_iter().filter(|group| raft.is_copied(*group)).collect(),
        }
    }
}

impl Facts {
    pub fn of(cores: &[Core]) -> Self {
        let shown = cores.iter().map(|core| Mutex::new(Shown::of(core))).collect();
        Self { shown, machine: Arc::new(Machine::of(&cores[FIRST_LOOP])) }
    }

    pub fn show(&self, core: &Core) {
        let (id, shown) = (core.env.raft.loop_id(), Shown::of(core));
        *self.shown[id].lock() = shown;
        if id == FIRST_LOOP {
            metrics::gauge!("tidewater_lease_seconds").set(self.lease_left());
        }
    }

    pub fn check_fitness(&self) -> Result<()> {
        if self.shown.iter().any(|shown| shown.lock().at.elapsed() >= STALE_AFTER) {
            return Err(Code::Unavailable.error("this edge is stuck: check its CPU and its disk"));
        }
        self.shown
            .iter()
            .map(|it| it.lock().health)
            .reduce(Health::join)
            .map_or(Ok(()), Health::check)
    }

    pub fn lease_left(&self) -> Duration {
        let ends = self.shown.iter().filter_map(|shown| shown.lock().lease_ends).min();
        ends.unwrap_or_else(|| self.shown[FIRST_LOOP].lock().own_lease_ends)
            .saturating_sub(boot_clock())
    }

    pub fn copied(&self) -> Vec<GroupId> {
        self.shown.iter().flat_map(|shown| shown.lock().copied.clone()).collect()
    }
}
