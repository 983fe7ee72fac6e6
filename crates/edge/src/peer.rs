//! What edges say to each other, apart from Raft. Any message may be lost, doubled or overtaken:
//! whoever wants an answer asks again.

use crate::{Core, audit, copy, moves, repair};
use serde::{Deserialize, Serialize};
use tidewater_model::GroupId;
use tidewater_model::updates::Since;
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
    Prepare(Since<4, Vec<crate::pages::Hint>>),
    Prepared(Since<4, ()>),
    /// From a leader: the id and size of a large write that it would log.
    WantsMemory(Since<5, (u64, u64)>),
    /// That id, and whether the member has room for it.
    HasMemory(Since<5, (u64, bool)>),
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
            Body::Prepare(_) | Body::Prepared(_) => false,
            Body::WantsMemory(_) | Body::HasMemory(_) => false,
            Body::Offer(offer) => !offer.is_urgent(),
            Body::Copy(_) | Body::Repair { .. } | Body::Hints(_) => true,
        }
    }

    /// Names a message that is too large to repeat while it is on its way.
    pub fn load(&self) -> Option<u64> {
        match &self.body {
            Body::Offer(offer) => Some(offer.number()),
            Body::Copy(chunk) => Some(chunk.copy),
            Body::Repair { message, .. } => message.load(self.group),
            _ => None,
        }
    }

    /// Whether it is between two groups' leaders, for whom no other members can speak.
    pub(crate) fn is_of_a_move(&self) -> bool {
        matches!(self.body, Body::Offer(_) | Body::Answer { .. })
    }

    pub fn group(&self) -> GroupId {
        self.group
    }

    /// A name for what it is, for a simulation to count.
    pub fn kind(&self) -> &'static str {
        match &self.body {
            Body::Shortage(_) | Body::ShortOfMemory | Body::Headroom(_) | Body::Behind(_) => {
                "shortage"
            }
            Body::WantsMemory(_) | Body::HasMemory(_) => "shortage",
            Body::Offer(_) => "move offer",
            Body::Answer { .. } => "move answer",
            Body::Copy(_) | Body::Copied { .. } | Body::Installing(_) => "copy",
            Body::Repair { .. } => "repair",
            Body::Audit(_) => "audit",
            Body::Hints(_) | Body::Prepare(_) | Body::Prepared(_) => "hints",
        }
    }
}

impl Core {
    /// The message with this [`PeerMessage::load`] is not repeated until [`Core::note_carried`].
    pub fn note_on_its_way(&mut self, load: u64) {
        self.env.on_their_way.push(load);
    }

    /// It has arrived, or is lost.
    pub fn note_carried(&mut self, load: u64) {
        if let Some(place) = self.env.on_their_way.iter().position(|it| *it == load) {
            self.env.on_their_way.swap_remove(place);
        }
    }
}
