//! What edges say to each other, apart from Raft. Any message may be lost, doubled or overtaken:
//! whoever wants an answer asks again.

use crate::{audit, copy, moves, repair};
use serde::{Deserialize, Serialize};
use tidewater_model::GroupId;
use tidewater_replication::LogId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage {
    /// The group that it is for, at the receiver.
    pub(crate) group: GroupId,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// A follower has only this many bytes left for new writes.
    Shortage(u64),
    Offer(moves::Offer),
    Answer {
        offer: u64,
        answer: moves::Answer,
    },
    Copy(copy::Chunk),
    Copied {
        copy: u64,
        chunk: u64,
        wanted: Vec<copy::Want>,
    },
    Repair {
        /// Where the sender's replica stood. Another history has other pages under the same numbers.
        applied: LogId,
        message: repair::Message,
    },
    Audit(audit::Message),
    /// This copy has all arrived, and is being checked.
    Installing(u64),
    /// Large writes fill a follower's memory, so no other should begin.
    ShortOfMemory,
    /// A follower's disk has only this many bytes left for upgrades.
    Headroom(u64),
    /// Whether a follower's checkpoints are behind, so that only small writes should go on.
    Behind(bool),
    /// From a leader: pages that its successor should fetch.
    Hints(Vec<crate::pages::Hint>),
    /// From a leader that is about to hand over: pages to fetch now, the most wanted first.
    Prepare(Vec<crate::pages::Hint>),
    Prepared,
}

impl PeerMessage {
    pub(crate) fn new(group: GroupId, body: Body) -> Self {
        Self { group, body }
    }

    /// Whether it belongs on the connections that are kept for copies.
    pub fn is_bulk(&self) -> bool {
        match &self.body {
            Body::Shortage(_) | Body::ShortOfMemory | Body::Answer { .. } | Body::Audit(_) => false,
            Body::Copied { .. } | Body::Installing(_) | Body::Headroom(_) | Body::Behind(_) => {
                false
            }
            Body::Prepared => false,
            Body::Offer(offer) => !offer.is_urgent(),
            Body::Copy(_) | Body::Repair { .. } | Body::Hints(_) | Body::Prepare(_) => true,
        }
    }

    /// A name for what it is, for a simulation to count.
    pub fn kind(&self) -> &'static str {
        match &self.body {
            Body::Shortage(_) | Body::ShortOfMemory | Body::Headroom(_) | Body::Behind(_) => {
                "shortage"
            }
            Body::Offer(_) => "move offer",
            Body::Answer { .. } => "move answer",
            Body::Copy(_) | Body::Copied { .. } | Body::Installing(_) => "copy",
            Body::Repair { .. } => "repair",
            Body::Audit(_) => "audit",
            Body::Hints(_) | Body::Prepare(_) | Body::Prepared => "hints",
        }
    }
}
