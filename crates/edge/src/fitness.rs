//! Tells a balancer whether clients would do better at another edge, and Raft what it needs for its verdicts.

use crate::{Core, Reply};
use std::time::Duration;
use tidewater_model::fitness::EdgeFitness;
use tidewater_model::home::{GroupReply, Refusal, is_overloaded};
use tidewater_model::updates::Since;
use tidewater_model::{Code, GroupId, Result};
use tidewater_replication::relief::Answers;
use tidewater_replication::{FIRST_LOOP, Unfit};

/// An answer that has taken longer counts against an edge that is out of CPU.
const LATE_ANSWER: Duration = Duration::from_millis(25);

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

    /// The node's, which the first loop gives.
    pub(crate) fn fitness(&self) -> Option<Since<5, EdgeFitness>> {
        let (raft, now) = (&self.env.raft, self.env.now.steady);
        let mut fitness = (raft.loop_id() == FIRST_LOOP).then(|| raft.fitness())?;
        fitness.ailments.extend(self.reliability.ailment(now));
        Since::new(raft.cluster_version(), fitness)
    }

    /// Every loop measures the same disk, so the first speaks for all.
    pub(crate) fn report_room(&mut self) {
        if self.env.raft.loop_id() == FIRST_LOOP {
            let left = self.env.room.left_on_disk();
            self.env.raft.note_room(left, self.env.config.disk_reserve_bytes);
        }
    }

    /// Takes the reply to any call, and how long that took. Only those to clients' statements count.
    pub fn note_reply(&mut self, reply: &Reply, took: Duration) {
        self.env.raft.note_answers(match reply {
            Ok(GroupReply::Sql(_)) => {
                Answers { served: 1, late: (took > LATE_ANSWER).into(), refused: 0 }
            }
            Err(Refusal::Failed(error)) if is_overloaded(error) => {
                Answers { refused: 1, ..Answers::default() }
            }
            _ => return,
        });
    }

    pub fn note_lost_packets(&mut self) {
        self.env.raft.note_lost_packets();
    }

    /// Says that the node gets much work done, which may make it late without making it unfit.
    pub fn note_busy(&mut self) {
        self.env.raft.note_busy();
    }
}
