//! The part of `head` that says whose lake it is, and what it has heard of each group.

use super::{Group, Head};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::lineage::{ClusterId, Heard, Rift, Sender, Standing};
use tidewater_model::planted::planted;
use tidewater_model::{Code, GroupId, Result, Timestamp};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub cluster: ClusterId,
    pub standings: BTreeMap<GroupId, Standing>,
    /// Groups that are written off or retired. Nothing of theirs is taken, in any epoch.
    pub fenced: BTreeSet<GroupId>,
    /// When the lake was last reseeded after being put back. It owes nobody an earlier snapshot.
    pub reseeded_at: Timestamp,
}

impl Lineage {
    /// For a `head` that has none yet.
    pub fn of(cluster: ClusterId, head: &Head) -> Self {
        let retired = head.groups.iter().filter(|(_, group)| **group == Group::Retired);
        Self { cluster, fenced: retired.map(|(id, _)| *id).collect(), ..Self::default() }
    }

    pub fn standing(&self, group: GroupId) -> Standing {
        self.standings.get(&group).copied().unwrap_or_default()
    }

    /// Why nothing of this sender's may be taken. It stays true of that sender in every later `head`.
    pub fn rift(&self, sender: &Sender) -> Option<Rift> {
        let mark = self.standing(sender.group).mark;
        let has_had_a_lake = sender.heard != Heard::default() || sender.is_inherited;
        if self.fenced.contains(&sender.group) && !planted("take-from-the-written-off") {
            (!sender.is_retired).then_some(Rift::WrittenOff)
        } else if sender.has_lost(mark) && !planted("overlook-a-lost-mark") {
            Some(Rift::LakeAhead(mark))
        } else {
            (has_had_a_lake && sender.heard.time < self.reseeded_at).then_some(Rift::Awaited)
        }
    }

    /// Whether the sender has been told of a commit of its own that is missing here.
    pub fn is_behind(&self, sender: &Sender) -> bool {
        self.standing(sender.group).taken_at < sender.taken_at && self.rift(sender).is_none()
    }
}

impl Head {
    pub fn heard(&self) -> Heard {
        Heard { snapshot: self.snapshot, time: self.stamp().time }
    }

    pub fn check_cluster(&self, mine: ClusterId) -> Result<()> {
        match self.lineage.as_ref().map(|lineage| lineage.cluster) {
            Some(other) if other != mine && !planted("share-a-store") => Err(Code::Unavailable
                .error(format!(
                    "the store holds the lake of another cluster, {other}, and this is cluster \
                     {mine}: give this one an empty bucket or prefix, or its own store back"
                ))),
            _ => Ok(()),
        }
    }

    /// Whether a snapshot is known not to be this one or one before it.
    pub fn lacks(&self, heard: Heard) -> bool {
        if self.lineage.as_ref().is_some_and(|lineage| heard.time < lineage.reseeded_at) {
            return false;
        }
        self.snapshot.0.checked_sub(heard.snapshot.0).is_none_or(|age| {
            self.stamps.iter().rev().nth(age as usize).is_some_and(|it| it.time != heard.time)
        })
    }

    pub fn is_behind(&self, sender: &Sender) -> bool {
        let forgot = |lineage: &Lineage| lineage.is_behind(sender);
        self.lacks(sender.heard) || self.lineage.as_deref().is_some_and(forgot)
    }
}
