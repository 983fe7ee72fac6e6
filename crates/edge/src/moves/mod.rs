//! Moves a database between groups, so that at most one of them can ever commit to it.
//!
//! ```text
//! source: copy pages ─▶ copy what changed … ─▶ Seal ─▶ last pages and records ─────▶ Release
//! target:     stage          stage                          stage, Adopt ───────────┘
//! ```
//!
//! Everything that the source sends is a [`Part`], which the target puts in its own log. So what it
//! has answered for is on a majority, and either side's new leader carries on from its log. Pages go
//! in rounds. Within a round no page is sent twice, and a round begins only once the last is
//! answered, so a part's [`Stamp`] is all that the target needs to ignore a late one.

mod apply;
mod brake;
mod flights;
mod link;
mod overlap;
mod packing;
mod sealing;
mod source;
mod speed;
mod stranded;
mod target;

pub use source::Moves;
pub use target::redirect;

use crate::pages::WholePages;
use crate::state::Identity;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::home::GroupRoute;
use tidewater_model::record::Record;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, DbId, Epoch, Lsn, NodeId, Term, Timestamp, Version};

/// Orders the rounds of all attempts to move a database out of one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    term: Term,
    round: u64,
}

/// What a source leader sends to a target leader.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    number: u64,
    /// The versions that the target must have before it takes the parcel.
    needs: Vec<(AppId, Version)>,
    versions: Vec<Arc<StoredVersion>>,
    /// Nothing in the parcel is later, and the target's clock must pass it.
    time: Timestamp,
    /// Requests are waiting for it.
    urgent: bool,
    parcel: Parcel,
    /// When the rollout of each needed version was last changed.
    #[serde(default)]
    rollouts: BTreeMap<AppId, Timestamp>,
}

impl Offer {
    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn is_urgent(&self) -> bool {
        self.urgent
    }
}

/// Parts of several databases, which share a round trip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Parcel<Packed = Bytes> {
    source: GroupRoute,
    parts: Vec<Part<Packed>>,
}

impl<Packed> Parcel<Packed> {
    /// The same parcel, with its pages' bytes held another way.
    pub fn map<Other>(self, convert: impl Fn(Packed) -> Other) -> Parcel<Other> {
        let part = |Part { head, count, pages, records, adopt }: Part<Packed>| Part {
            head,
            count,
            pages: pages.map(&convert),
            records,
            adopt,
        };
        Parcel { source: self.source, parts: self.parts.into_iter().map(part).collect() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Part<Packed = Bytes> {
    head: Head,
    /// How many pages the database has.
    count: u32,
    pages: WholePages<Packed>,
    /// The next of its records that the lake has not confirmed.
    records: Vec<Record>,
    /// Set on the last part, with the LSN of the seal.
    adopt: Option<(Identity, Lsn)>,
}

impl Part {
    /// What its records add to the target's buffer.
    fn weight(&self) -> u64 {
        self.records.iter().map(crate::buffer::weight).sum()
    }

    fn bytes(&self) -> u64 {
        self.weight() + (self.pages.numbers().len() * tidewater_engine::PAGE_BYTES) as u64
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Head {
    db: DbId,
    /// The epoch in which the target would serve it.
    epoch: Epoch,
    stamp: Stamp,
    /// The target's file that took the earlier parts. `None` on the first.
    born: Option<u64>,
    /// The source can serve it again only if the target logs a refusal.
    sealed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Answer {
    NotLeader {
        leader: Option<NodeId>,
        members: Vec<NodeId>,
    },
    /// The newest version that the target has of each app that it lags in.
    NeedsVersions(Vec<(AppId, Version)>),
    /// Nothing was taken: send it again later.
    Busy,
    /// One for each part, from the target's committed state.
    Outcomes(Vec<Outcome>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outcome {
    Staged {
        born: u64,
    },
    /// The target no longer has the earlier parts.
    Lost,
    /// The target won't take it, for this reason, and has logged nothing.
    Declined(String),
    /// The target has logged that it will never adopt it in this epoch.
    Refused(String),
    Adopted,
}
