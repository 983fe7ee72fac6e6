//! Tells a balancer whether clients would do better at another edge.

use crate::Core;
use std::time::Duration;
use tidewater_model::{Code, GroupId, Result};
use tidewater_replication::Unfit;

/// What one loop has to say on that, or several together.
#[derive(Clone, Copy)]
pub struct Health {
    unfit: Option<Unfit>,
    /// Each is whether that holds for any group of homes.
    is_vouched: bool,
    is_in_doubt: bool,
    lacks_lease: bool,
}

impl Health {
    pub fn join(self, other: Self) -> Self {
        Self {
            unfit: self.unfit.or(other.unfit),
            is_vouched: self.is_vouched || other.is_vouched,
            is_in_doubt: self.is_in_doubt || other.is_in_doubt,
            lacks_lease: self.lacks_lease || other.lacks_lease,
        }
    }

    pub fn check(self) -> Result<()> {
        Err(Code::Unavailable.error(match self.unfit {
            Some(Unfit::CatchingUp) => {
                "this edge is catching up with its groups: wait, or use another"
            }
            Some(Unfit::CutOff) => {
                "none of this edge's groups has a leader: see `tidewater status`"
            }
            Some(Unfit::Slow) => {
                "this edge is slower than its peers: check its CPU and its network"
            }
            Some(Unfit::HungDisk) => "this edge's disk hangs: check it, or replace the machine",
            None if self.is_in_doubt && !self.is_vouched => {
                "none of this edge's groups has been vouched for since its members restarted: \
                 see `tidewater status`"
            }
            None if self.lacks_lease => "this edge has no lease: see `tidewater status`",
            None => return Ok(()),
        }))
    }
}

impl Core {
    pub fn health(&self) -> Health {
        let raft = &self.env.raft;
        let mut homes = self.groups.keys().filter(|id| **id != GroupId::CATALOG);
        Health {
            unfit: raft.unfit(),
            is_vouched: homes.clone().any(|id| raft.is_vouched(*id)),
            is_in_doubt: homes.any(|id| raft.is_in_doubt(*id)),
            lacks_lease: self.lease_left() == Some(Duration::ZERO),
        }
    }

    pub fn note_lost_packets(&mut self) {
        self.env.raft.note_lost_packets();
    }

    /// Says that the node gets much work done, which may make it late without making it unfit.
    pub fn note_busy(&mut self) {
        self.env.raft.note_busy();
    }
}
