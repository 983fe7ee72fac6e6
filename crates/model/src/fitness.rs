//! What an edge says of its own load and faults: to its peers, to the driver and to `status`.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// An edge is full once it uses this share of the CPU that it could get.
pub const FULL: f32 = 0.9;
/// Repeats swell the refusals, so clients are taken to want at most this share more than they are served.
const MOST_UNMET: f32 = 0.5;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EdgeFitness {
    /// `None` in the edge's first seconds.
    pub load: Option<Load>,
    /// How many of its groups it has lent to followers that have more room.
    pub lent_groups: u32,
    pub ailments: Vec<Ailment>,
}

/// An edge's last few seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Load {
    /// The clients' calls that it has served in a second, and those that it has refused for overload.
    pub served: f32,
    pub refused: f32,
    pub used_cores: f32,
    /// How many more it could get.
    pub spare_cores: f32,
    /// It has been full for seconds, and its clients have met delays or refusals.
    pub is_strained: bool,
    /// It has been so in the last hour, while a peer had room.
    pub has_been_strained: bool,
}

impl Load {
    pub fn is_full(&self) -> bool {
        self.free_cores(FULL) <= 0.0
    }

    /// How many more cores it can use before it has this share of all that it could get.
    pub fn free_cores(&self, fill: f32) -> f32 {
        fill * (self.used_cores + self.spare_cores) - self.used_cores
    }

    /// How much more its clients want, as a share of what they are served.
    pub fn unmet(&self) -> f32 {
        (self.refused / self.served.max(1.0)).min(MOST_UNMET)
    }

    pub fn cores_per_call(&self) -> f32 {
        self.used_cores / self.served.max(1.0)
    }

    /// How many of the calls that `giver` serves in a second this edge could take over, up to `fill`.
    pub fn room_for(&self, giver: &Self, fill: f32) -> f32 {
        // A slower machine needs more for each call. One that serves few calls can't tell.
        let own = if 2.0 * self.served >= giver.served { self.cores_per_call() } else { 0.0 };
        let cost = giver.cores_per_call().max(own) * (1.0 + giver.unmet());
        if self.is_strained { 0.0 } else { self.free_cores(fill).max(0.0) / cost.max(f32::EPSILON) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fault {
    FullDisk,
    SlowReads,
    FailingReads,
    /// It keeps stalling, or losing touch with all its peers.
    DropsOut,
    /// It can't keep up even as a follower.
    ShortOfCpu,
}

impl Fault {
    /// Whether a spare should replace its edge if it lasts. Failing reads are left to repairs.
    pub fn is_for_a_spare(self) -> bool {
        self != Self::FailingReads
    }
}

/// A fault for which an edge leads only the groups that no other member can.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ailment {
    pub fault: Fault,
    /// From when the edge stood aside to the fault's last sign.
    pub lasted: Duration,
    /// From that sign to now.
    pub quiet_for: Duration,
}
