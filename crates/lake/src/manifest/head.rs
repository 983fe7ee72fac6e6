//! `head`: the newest snapshot, swapped whole by one conditional put.

use super::{Erasures, Lineage, Mixed, ObjectId, Relief, Scrub, Span, Split, Unused};
use crate::Horizon;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::{GroupId, NodeId, SnapshotId, Timestamp};

pub const STAMPS_IN_PAGE: u64 = 256;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Head {
    pub snapshot: SnapshotId,
    /// Only says whom to send offers to. Nothing's safety rests on it.
    pub committer: NodeId,
    pub shards: Vec<ShardHead>,
    pub groups: BTreeMap<GroupId, Group>,
    pub apps: Option<ObjectId>,
    pub horizon: Horizon,
    /// No object born before this can be committed any more, so the sweep may take unlisted ones.
    pub fence: Timestamp,
    /// The stamps of the unfinished page, ending with this snapshot's.
    pub stamps: Vec<Stamp>,
    /// `None` in a lake of 0.2.0 or earlier, until a group of that age ships to it.
    pub lineage: Option<Arc<Lineage>>,
    /// Records up to this time may be those of 0.3.1 or earlier. Zero in a lake that had none.
    #[serde(default = "not_yet")]
    pub updated_at: Timestamp,
    /// Each resharding, oldest first.
    #[serde(default)]
    pub splits: Vec<Split>,
    #[serde(default)]
    pub scrub: Scrub,
    #[serde(default)]
    pub unused: Vec<Unused>,
    /// The cluster's version, which says what the lake may store.
    #[serde(default)]
    pub version: ClusterVersion,
    #[serde(default)]
    pub erasures: Erasures,
    /// The snapshot that finalized cluster version 4, with its time. Analysts get declared types from it on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub declared_types_from: Option<Since<4, (SnapshotId, Timestamp)>>,
    /// The same for cluster version 5, which revised the rules for those types.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub revised_types_from: Option<Since<5, (SnapshotId, Timestamp)>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reliefs: Option<Since<5, Vec<Relief>>>,
}

fn not_yet() -> Timestamp {
    Timestamp(i64::MAX)
}

/// When a snapshot was committed, and how far history was complete in it. Neither ever falls.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub time: Timestamp,
    pub complete_to: Timestamp,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardHead {
    pub ingester: NodeId,
    /// The last fresh file. An offer must name it, which proves that its watermarks are current.
    pub mark: Option<ObjectId>,
    /// Fresh files, oldest first: a backlog in pages, then the rest.
    pub pages: Vec<FreshPage>,
    pub fresh: Vec<Mixed>,
    pub manifest: Option<ObjectId>,
    /// The fresh files up to this snapshot have been rewritten into the manifest's.
    pub taken_to: SnapshotId,
    /// The manifest's files.
    pub totals: Totals,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FreshPage {
    pub id: ObjectId,
    pub span: Span,
    pub totals: Totals,
    /// When the first of the bundles that it names was born.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub oldest_bundle: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub files: u64,
    pub bytes: u64,
    /// The part of `bytes` that is bases.
    pub base_bytes: u64,
}

impl std::iter::Sum for Totals {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |a, b| Self {
            files: a.files + b.files,
            bytes: a.bytes + b.bytes,
            base_bytes: a.base_bytes + b.base_bytes,
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Group {
    Live {
        registered: Timestamp,
        complete_to: Timestamp,
    },
    /// Kept for ever, so that late news can't bring the group back.
    Retired,
}

impl Head {
    pub fn stamp(&self) -> Stamp {
        self.stamps.last().copied().unwrap_or_default()
    }

    /// Whether all that a group will ever log up to `time` is in this snapshot.
    pub fn has_passed(&self, group: GroupId, time: Timestamp) -> bool {
        match self.groups.get(&group) {
            Some(Group::Live { complete_to, .. }) => *complete_to >= time,
            Some(Group::Retired) => true,
            None => self.stamp().complete_to >= time,
        }
    }

    /// Each live group, with the time up to which it has vouched for its records.
    pub fn completeness(&self) -> impl Iterator<Item = (GroupId, Timestamp)> {
        self.groups.iter().filter_map(|(id, group)| match group {
            Group::Live { complete_to, .. } => Some((*id, *complete_to)),
            Group::Retired => None,
        })
    }

    /// The group that may have the oldest write outside the lake, and how old that could be.
    pub fn slowest_group(&self) -> Option<(Timestamp, GroupId)> {
        self.lags().min()
    }

    /// The same for each live group.
    pub(crate) fn lags(&self) -> impl Iterator<Item = (Timestamp, GroupId)> {
        let since = |(id, group): (&GroupId, &Group)| match *group {
            Group::Live { registered, complete_to } => Some((complete_to.max(registered), *id)),
            Group::Retired => None,
        };
        self.groups.iter().filter_map(since)
    }

    /// A page that compaction is part of the way through still counts whole, and with each
    /// shard's file of a bundle apart.
    pub fn totals(&self) -> Totals {
        let mut seen = BTreeSet::new();
        let of_shard = |shard: &ShardHead| {
            let pages = shard.pages.iter().map(|page| page.totals);
            let fresh = shard.fresh.iter().map(|Mixed { file, .. }| Totals {
                files: seen.insert(file.id.object()).into(),
                ..file.totals()
            });
            pages.chain(fresh).chain([shard.totals]).sum()
        };
        self.shards.iter().map(of_shard).sum()
    }
}
