//! Tells a balancer whether clients would do better at another edge.

use crate::Core;
use tidewater_model::{Code, Result};
use tidewater_replication::Unfit;

impl Core {
    pub fn check_fitness(&self) -> Result<()> {
        let Some(unfit) = self.env.raft.unfit() else { return Ok(()) };
        Err(Code::Unavailable.error(match unfit {
            Unfit::CatchingUp => "this edge is catching up with its groups: wait, or use another",
            Unfit::CutOff => "none of this edge's groups has a leader: see `tidewater status`",
            Unfit::Slow => "this edge is slower than its peers: check its CPU and its network",
        }))
    }

    /// Says that a serving thread is full, which makes the node late without making it unfit.
    pub fn note_busy(&mut self) {
        self.env.raft.note_busy();
    }
}
