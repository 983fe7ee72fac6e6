//! What lake nodes say to each other, and what they ask of the store.

use crate::Horizon;
use crate::manifest::{
    Apps, Erasing, Group, Head, Held, Lineage, Mixed, ObjectId, Scrub, Since, Totals,
};
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::lineage::{Link, Sender};
use tidewater_model::record::Record;
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::updates::{self, ClusterVersion};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{
    AppId, DbId, GroupId, NodeId, ShardId, SnapshotId, TableId, Timestamp, Version,
};

/// What all groups together may have waiting for each ingester, before it has shown that it can take more.
const FIRST_BYTES: u64 = 8 << 20;

/// Both clocks. Timeouts use `elapsed`, so that a step in `wall` upsets none of them.
#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub wall: Timestamp,
    pub elapsed: Duration,
}

/// What a writer hands to the committer. Committing it again changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Offer {
    /// The ingester whose round this is.
    pub from: Option<NodeId>,
    /// Of the shipments that it comes from.
    pub senders: Vec<Sender>,
    pub batches: Vec<Batch>,
    pub versions: Vec<(Arc<StoredVersion>, Timestamp)>,
    pub groups: Vec<(GroupId, GroupNews)>,
    pub rewrite: Option<Rewrite>,
    pub horizon: Option<Horizon>,
    /// What a reader has found in rows that are in the lake already.
    pub noted: Vec<(AppId, TableId, Held, Since)>,
    /// How many shards there are to be.
    #[serde(default)]
    pub reshard: Option<u32>,
    #[serde(default)]
    pub scrub: Option<Box<Scrub>>,
    #[serde(default)]
    pub finalize: Option<ClusterVersion>,
    pub erasing: Option<Erasing>,
    /// They are only for the committer to know, and need no commit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reports: Option<updates::Since<5, Vec<Report>>>,
}

/// A group's word on how long its records wait for each node.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub group: GroupId,
    /// Puts one group's reports in order.
    pub mark: Timestamp,
    pub waits: Vec<(NodeId, Duration)>,
}

impl Report {
    pub(super) fn of(shipment: &Shipment) -> Option<updates::Since<5, Self>> {
        let &Sender { group, mark, .. } = shipment.sender.as_ref()?;
        Some(shipment.waits.clone()?.map(|waits| Self { group, mark, waits }))
    }
}

impl Offer {
    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
            && self.versions.is_empty()
            && self.groups.is_empty()
            && self.rewrite.is_none()
            && self.horizon.is_none()
            && self.noted.is_empty()
            && self.reshard.is_none()
            && self.scrub.is_none()
            && self.finalize.is_none()
            && self.erasing.is_none()
    }
}

/// A fresh file. It is taken only if the shard's mark is still `built_on`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Batch {
    pub shard: ShardId,
    pub built_on: Option<ObjectId>,
    pub written: Written,
    /// The files that its records' large upgrades sent ahead, which come before it.
    pub parts: Vec<Written>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Written {
    /// The committer fills in the snapshot.
    pub fresh: Mixed,
    /// What its columns hold, each with the earliest commit time.
    pub held: Vec<(AppId, TableId, Held, Timestamp)>,
}

/// A shard's next manifest. It is taken only if the present one is still `built_on`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rewrite {
    pub shard: ShardId,
    pub built_on: Option<ObjectId>,
    pub manifest: ObjectId,
    /// When the oldest of the objects that it adds was born.
    pub born: Timestamp,
    pub taken_to: SnapshotId,
    pub totals: Totals,
}

/// The committer's answer: the part of a committed `head` from which a writer can tell its fate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bulletin {
    pub snapshot: SnapshotId,
    pub time: Timestamp,
    pub shards: Vec<ShardNews>,
    pub versions: BTreeMap<AppId, Version>,
    /// Each app's newest version whose time is in history that is complete, and so can't change.
    pub settled_versions: Vec<(AppId, Version)>,
    /// The furthest that any group's history has been called complete.
    pub complete_to: Timestamp,
    pub lineage: Option<Arc<Lineage>>,
    #[serde(default)]
    pub founding_shards: u32,
    /// How long an ingester is to rest before its next round.
    #[serde(default)]
    pub rest: Duration,
    /// For [`Receipt::share_bytes`](tidewater_model::shipping::Receipt::share_bytes).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub share_bytes: Option<updates::Since<5, u64>>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardNews {
    pub ingester: NodeId,
    pub mark: Option<ObjectId>,
    pub manifest: Option<ObjectId>,
}

impl Bulletin {
    pub fn of(state: &State) -> Self {
        let State { head, apps } = state;
        let shards = head.shards.iter().map(|shard| ShardNews {
            ingester: shard.ingester,
            mark: shard.mark,
            manifest: shard.manifest,
        });
        let vouched = head.groups.values().filter_map(|group| match group {
            Group::Live { complete_to, .. } => Some(*complete_to),
            Group::Retired => None,
        });
        let settled = apps.0.iter().map(|(app, index)| {
            // One that is in its stage comes again when that ends.
            let all = index.versions.iter().take(index.released().0 as usize);
            (*app, Version(all.take_while(|it| it.time <= head.stamp().complete_to).count() as u32))
        });
        Self {
            settled_versions: settled.collect(),
            snapshot: head.snapshot,
            time: head.stamp().time,
            shards: shards.collect(),
            versions: apps.0.keys().map(|app| (*app, apps.newest(*app))).collect(),
            complete_to: vouched.fold(head.stamp().complete_to, Timestamp::max),
            lineage: head.lineage.clone(),
            founding_shards: head.founding_shards(),
            rest: Duration::ZERO,
            share_bytes: Self::share(head, 0),
        }
    }

    /// All groups may begin a bulk load in the same second. So their shares add up to what the lake takes in a
    /// second at its present `rate`, or to what even a slow lake takes in a few.
    pub(super) fn share(head: &Head, rate: u64) -> Option<updates::Since<5, u64>> {
        let ingesters = BTreeSet::from_iter(head.shards.iter().map(|shard| shard.ingester));
        let all = rate.max(FIRST_BYTES * ingesters.len() as u64);
        updates::Since::new(head.version, all / head.completeness().count().max(1) as u64)
    }

    /// `None` if it has been split.
    pub fn shard(&self, id: ShardId) -> Option<&ShardNews> {
        Some(&self.shards[id.place_in(&self.shards)?])
    }
}

/// A `head` and the index of apps that it names.
#[derive(Clone, Debug, Default)]
pub struct State {
    pub head: Arc<Head>,
    pub apps: Arc<Apps>,
}

/// The store's name for one content of `head`, such as an ETag.
pub type Tag = String;

/// Write `objects`, and only then swap `head`.
#[derive(Clone, Debug)]
pub struct Commit {
    pub state: State,
    pub objects: Vec<(Path, Bytes)>,
    pub condition: Condition,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    Absent,
    Matches(Tag),
    /// Only a planted bug asks for this.
    None,
}

/// A shard's watermarks and names in one snapshot, and the shard's mark there.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    pub snapshot: SnapshotId,
    pub mark: Option<ObjectId>,
    pub databases: Vec<(DbId, Link, Arc<str>)>,
    pub deleted: Vec<DbId>,
}

/// A record that the ingester took, with its database's name.
#[derive(Clone, Debug)]
pub struct Taken {
    pub record: Record,
    pub name: Arc<str>,
}
