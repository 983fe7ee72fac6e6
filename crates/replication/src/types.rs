//! What [`Raft`](crate::Raft) takes and gives.

use crate::incarnation::History;
use crate::log::Log;
use crate::{Extract, IncarnationId, Members};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::{GroupId, NodeId, Term, Timestamp};

/// An entry's place in its group's log: 1, 2, 3… Zero is "none yet".
pub type Index = u64;

/// Names one entry for ever. Of two logs of one history, the one with the greater last id is the newer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogId {
    pub term: Term,
    pub index: Index,
    #[serde(default)]
    pub incarnation: IncarnationId,
}

/// Counts a leader's confirmations. Rounds only rise, whatever the term, until the node restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Round(pub u64);

/// What a checkpoint or a copy of a group must carry: it holds all entries up to `id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: LogId,
    pub members: Members,
}

impl Base {
    /// Whether this comes later in the history of a member that has applied up to `applied`.
    pub fn continues(&self, applied: LogId) -> bool {
        let history = History::of(&Log::after(self.clone()), self.id, false);
        applied.index == 0 || applied.index < self.id.index && history.includes(applied)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Time since any fixed moment. It never goes back.
    pub steady: Duration,
    /// Only compared with the peers' clocks, and with its last reading.
    pub wall: Timestamp,
}

#[derive(Clone, Debug)]
pub struct Config {
    pub me: NodeId,
    /// Must differ at every start: it tells this run's messages from an earlier run's.
    pub seed: u64,
    /// The size at which the shared log starts a new file.
    pub segment_bytes: u64,
    /// How much checkpointed log the node keeps in memory, over all groups, for members that lag.
    /// One that is away for longer needs a copy.
    pub retain_bytes: u64,
    /// The most that a leader sends to one member of one group without an acknowledgement.
    pub window_bytes: u64,
    /// How much disk is held back, for the log to go on in when something else has filled the rest.
    pub ballast_bytes: u64,
}

impl Config {
    pub fn new(me: NodeId, seed: u64) -> Self {
        Self {
            me,
            seed,
            segment_bytes: 16 << 20,
            retain_bytes: 256 << 20,
            window_bytes: 4 << 20,
            ballast_bytes: 0,
        }
    }
}

/// What happened in a group. Events come in order, and each must be handled before the next.
#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// This node has the group. Comes first: at a start, after `found`, or when a leader calls.
    /// Entries follow from the base given to `open`, or else from index 1.
    Joined { group: GroupId },
    /// The next entry, once and without gaps. `data` is empty in Raft's own entries, which start
    /// terms and change members.
    Committed { group: GroupId, id: LogId, data: Bytes },
    /// This node leads, and every entry of earlier terms has been handed over.
    Leading { group: GroupId, term: Term },
    /// This node no longer leads. What it proposed and has not seen committed may still be: the
    /// entry that is committed at the same index, or any of a later term, tells.
    Deposed { group: GroupId },
    /// `member` lags behind the log that this leader keeps. Send it the group's state with its
    /// [`Base`], and have it call `install`. Repeated every second while that is so. It may come
    /// before `Leading`, because the term's first commit may need that member.
    NeedsCopy { group: GroupId, member: NodeId },
    /// This node is out of the group, and may delete what it has of it.
    Removed { group: GroupId },
    /// This node's log was of a history that the group has left. It is out of the group until a
    /// leader calls, and should set aside what it has, which no other member may. The next call of
    /// `take_writing` lets go of its entries in the shared log, so make none until `log` is durable.
    /// No entry after `served` holds a client's write.
    Parted { group: GroupId, log: Extract, served: LogId },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotLeader {
    pub leader: Option<NodeId>,
}

/// One node's view of one group.
#[derive(Clone, Debug)]
pub struct Status {
    pub term: Term,
    pub leader: Option<NodeId>,
    /// As of the last committed entry.
    pub members: Members,
    /// As of the last entry: see [`Members::electorates`].
    pub electorates: Vec<Vec<NodeId>>,
    /// Former members that a node would still wait for if the whole group restarted now.
    pub leavers: BTreeSet<NodeId>,
    pub committed: Index,
    pub last: LogId,
    /// On the leader: the members, itself included, that answer, have come back and have its log.
    pub healthy: Vec<NodeId>,
    /// The members whose floor this node still waits for.
    pub waiting_for: Vec<NodeId>,
}
