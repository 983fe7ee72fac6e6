//! What all of a node's groups share.

use crate::fitness::Fitness;
use crate::peers::Peers;
use crate::shared_log::Wanted;
use crate::{Config, Event};
use rand::rngs::SmallRng;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;
use tidewater_model::NodeId;

pub(crate) struct Context {
    pub config: Config,
    /// The steady clock, less the time that the node was paused.
    pub now: Duration,
    pub rng: SmallRng,
    pub peers: Peers,
    pub events: VecDeque<Event>,
    /// Entries that are to be read back from the disk.
    pub recalls: Vec<Wanted>,
    pub dead: BTreeSet<NodeId>,
    pub abdicated: bool,
    pub avoids_leading: bool,
    pub fitness: Fitness,
    /// When every group's timers are next looked at.
    pub scan_at: Duration,
}

impl Context {
    /// Whether this node leads only the groups that no other member is able to take.
    pub fn avoids_leading(&self) -> bool {
        self.avoids_leading || self.is_slow() || self.fitness.stalls.is_kept_out(self.now)
    }

    pub fn is_slow(&self) -> bool {
        self.fitness.is_slow(self.now)
    }

    pub fn wake_by(&mut self, time: Duration) {
        self.scan_at = self.scan_at.min(time);
    }
}
