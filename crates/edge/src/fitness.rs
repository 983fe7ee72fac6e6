//! Tells a balancer whether clients would do better at another edge.

use crate::Core;
use tidewater_model::{Code, GroupId, Result};
use tidewater_replication::Unfit;

impl Core {
    pub fn check_fitness(&self) -> Result<()> {
        let Some(unfit) = self.env.raft.unfit() else {
            return self.check_vouching().and_then(|()| self.check_lease());
        };
        Err(Code::Unavailable.error(match unfit {
            Unfit::CatchingUp => "this edge is catching up with its groups: wait, or use another",
            Unfit::CutOff => "none of this edge's groups has a leader: see `tidewater status`",
            Unfit::Slow => "this edge is slower than its peers: check its CPU and its network",
            Unfit::HungDisk => "this edge's disk hangs: check it, or replace the machine",
        }))
    }

    fn check_vouching(&self) -> Result<()> {
        let raft = &self.env.raft;
        let mut homes = self.groups.keys().filter(|id| **id != GroupId::CATALOG);
        if homes.clone().any(|id| raft.is_vouched(*id)) || !homes.any(|id| raft.is_in_doubt(*id)) {
            return Ok(());
        }
        Err(Code::Unavailable.error(
            "none of this edge's groups has been vouched for since its members restarted: \
             see `tidewater status`",
        ))
    }

    fn check_lease(&self) -> Result<()> {
        match self.lease_left().is_some_and(|left| left.is_zero()) {
            true => Err(Code::Unavailable.error("this edge has no lease: see `tidewater status`")),
            false => Ok(()),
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
