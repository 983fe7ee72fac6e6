//! The part of `head` that says whose lake it is, and what it has heard of each group.

use super::{Group, Head, STAMPS_IN_PAGE, short_stamp_page_path, stamp_page_path};
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use tidewater_model::lineage::{ClusterId, Heard, IncarnationId, Rift, Sender, Standing};
use tidewater_model::planted::planted;
use tidewater_model::{Code, DbId, GroupId, Result, SnapshotId, Timestamp};

/// Each takes 9 bytes in every `head`.
const REMEMBERED_INCARNATIONS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Lineage {
    pub cluster: ClusterId,
    pub standings: BTreeMap<GroupId, Standing>,
    /// Groups that are written off or retired. Nothing of theirs is taken, in any epoch.
    pub fenced: BTreeSet<GroupId>,
    /// When the lake was last reseeded after being put back. It owes nobody an earlier snapshot.
    pub reseeded_at: Timestamp,
    /// The ids that those reseeds jumped over, or a node that started with none running.
    pub skipped: Vec<Range<SnapshotId>>,
    /// Ids that were given out again before the lake heard that it had been put back.
    pub reused: Vec<Range<SnapshotId>>,
    /// Times, both ends left out, for which some of a group's records are lost.
    pub lost: Vec<(GroupId, Range<Timestamp>)>,
    /// The first skipped id of the first jump whose short page of stamps has a name of its own.
    pub short_pages_from: Option<SnapshotId>,
    /// Unfinished copies that 0.2.0 logged as databases. Each has no live rows from that snapshot on.
    #[serde(default)]
    pub given_up: BTreeMap<DbId, SnapshotId>,
    /// Each group's last incarnations, in the order of their first shipments. Members that hold
    /// different histories go by it.
    #[serde(default)]
    pub incarnations: BTreeMap<GroupId, Vec<IncarnationId>>,
}

impl Lineage {
    pub(crate) const NEVER: Timestamp = Timestamp(i64::MAX);

    /// For a `head` that has none yet.
    pub fn of(cluster: ClusterId, head: &Head) -> Self {
        let retired = head.groups.iter().filter(|(_, group)| **group == Group::Retired);
        Self { cluster, fenced: retired.map(|(id, _)| *id).collect(), ..Self::default() }
    }

    /// The place in `lost` of the times that a group's reseed has yet to end.
    pub(crate) fn open_loss(&self, group: GroupId) -> Option<usize> {
        self.lost.iter().position(|(of, times)| (*of, times.end) == (group, Self::NEVER))
    }

    /// Whether a snapshot was made in another history, which no reseed has replaced.
    pub(crate) fn has_skipped(&self, heard: Heard) -> bool {
        heard.time >= self.reseeded_at
            && self.skipped.iter().any(|ids| ids.contains(&heard.snapshot))
    }

    pub fn standing(&self, group: GroupId) -> Standing {
        self.standings.get(&group).copied().unwrap_or_default()
    }

    pub fn incarnations_of(&self, group: GroupId) -> &[IncarnationId] {
        self.incarnations.get(&group).map_or(&[], Vec::as_slice)
    }

    pub(crate) fn lacks_incarnation_of(&self, sender: &Sender) -> bool {
        sender.incarnation.is_some_and(|id| !self.incarnations_of(sender.group).contains(&id))
    }

    pub(crate) fn add_incarnation_of(&mut self, sender: &Sender) {
        if self.lacks_incarnation_of(sender) {
            let known = self.incarnations.entry(sender.group).or_default();
            known.extend(sender.incarnation);
            known.drain(..known.len().saturating_sub(REMEMBERED_INCARNATIONS));
        }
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

    pub fn reseeded_at(&self) -> Timestamp {
        self.lineage.as_ref().map(|lineage| lineage.reseeded_at).unwrap_or_default()
    }

    /// When the last reseed ended that mended the lake, or a group from the lake.
    pub fn recovered_at(&self) -> Timestamp {
        let ends = self.lineage.iter().flat_map(|it| &it.lost).map(|(_, times)| times.end);
        ends.filter(|end| *end != Lineage::NEVER).fold(self.reseeded_at(), Timestamp::max)
    }

    /// Whether this very snapshot ends a jump.
    pub fn has_jumped(&self) -> bool {
        self.lineage.iter().flat_map(|it| it.skipped.last()).any(|ids| ids.end == self.snapshot)
    }

    /// Where a finished page of stamps is.
    pub(crate) fn stamp_page(&self, page: u64) -> Path {
        let short = self.lineage.as_ref().and_then(|lineage| {
            let from = lineage.short_pages_from?;
            let jumps = lineage.skipped.iter().filter(|ids| ids.start >= from);
            let mut lasts = jumps.map(|ids| ids.start.0 - 1);
            lasts.find(|last| last / STAMPS_IN_PAGE == page && last % STAMPS_IN_PAGE > 0)
        });
        short.map_or_else(|| stamp_page_path(page), |last| short_stamp_page_path(SnapshotId(last)))
    }

    pub fn has_lost(&self, snapshot: SnapshotId) -> bool {
        let mut lost = self.lineage.iter().flat_map(|it| it.skipped.iter().chain(&it.reused));
        lost.any(|ids| ids.contains(&snapshot))
    }

    /// The ids since the oldest snapshot that name none, in order. No two of these ranges touch.
    pub fn lost_snapshots(&self) -> Vec<Range<SnapshotId>> {
        let lost = self.lineage.iter().flat_map(|it| it.skipped.iter().chain(&it.reused));
        let mut lost = Vec::from_iter(lost.filter(|ids| ids.end > self.horizon.snapshot).cloned());
        lost.sort_by_key(|ids| ids.start);
        lost.dedup_by(|next, ids| {
            let touches = next.start <= ids.end;
            ids.end = if touches { ids.end.max(next.end) } else { ids.end };
            touches
        });
        lost
    }

    /// The snapshot itself, or the last before the jump that skipped it.
    pub fn at_or_before(&self, snapshot: SnapshotId) -> SnapshotId {
        let mut jumps = self.lineage.iter().flat_map(|lineage| &lineage.skipped);
        jumps
            .find(|ids| ids.contains(&snapshot))
            .map_or(snapshot, |ids| SnapshotId(ids.start.0 - 1))
    }

    /// If some records of this time may be lost, when the last reseed that replaced them ended.
    pub fn lost_until(&self, time: Timestamp) -> Option<Timestamp> {
        let lost = self.lineage.iter().flat_map(|lineage| &lineage.lost);
        lost.filter(|(_, times)| times.start < time && time < times.end).map(|it| it.1.end).max()
    }

    /// If one of these groups has lost records of this time, when the first such loss ends.
    pub fn end_of_loss(
        &self,
        time: Timestamp,
        is_asked: impl Fn(GroupId) -> bool,
    ) -> Option<Timestamp> {
        let lost = self.lineage.iter().flat_map(|lineage| &lineage.lost);
        let lost = lost.filter(|(group, _)| is_asked(*group)).map(|(_, times)| times);
        lost.filter(|it| it.start < time && time < it.end).map(|it| it.end).min()
    }

    /// The time after which records may be lost, of a database that `home` holds and that the lake
    /// last saw in `seen_in`. If it has moved, that group may have been reseeded and gone on already.
    pub fn lost_after(&self, seen_in: GroupId, home: GroupId) -> Timestamp {
        let complete = |group| self.completeness().find(|it| it.0 == group).map(|it| it.1);
        let stopped = complete(home).unwrap_or_default();
        let loss = self.losses_of(seen_in).filter(|times| times.end > stopped);
        loss.map(|times| times.start).chain(complete(seen_in)).min().unwrap_or_default()
    }

    pub fn losses_of(&self, group: GroupId) -> impl Iterator<Item = &Range<Timestamp>> {
        let lost = self.lineage.iter().flat_map(|lineage| &lineage.lost);
        lost.filter(move |(of, _)| *of == group).map(|(_, times)| times)
    }

    pub fn given_up_by(&self, snapshot: SnapshotId) -> impl Iterator<Item = DbId> {
        let all = self.lineage.iter().flat_map(|lineage| &lineage.given_up);
        all.filter(move |(_, since)| **since <= snapshot).map(|(db, _)| *db)
    }

    /// The groups that are fenced, and not yet retired.
    pub fn being_written_off(&self) -> impl Iterator<Item = GroupId> {
        let fenced = self.lineage.iter().flat_map(|lineage| &lineage.fenced).copied();
        fenced.filter(|group| self.groups.get(group) != Some(&Group::Retired))
    }

    pub fn is_reseeding(&self, group: GroupId) -> bool {
        self.lineage.as_ref().is_some_and(|lineage| lineage.open_loss(group).is_some())
    }

    pub fn check_cluster(&self, mine: ClusterId) -> Result<()> {
        match self.lineage.as_ref().map(|lineage| lineage.cluster) {
            Some(other) if other != mine && !planted("share-a-store") => Err(Code::Unavailable
                .error(format!(
                    "the store holds the lake of another cluster, {other}, and this is cluster \
                     {mine}. Give this one an empty bucket or prefix, or its own store back"
                ))),
            _ => Ok(()),
        }
    }

    /// A lake that names no cluster is only for one that `is_inherited` from a release of its age.
    pub fn check_owner(&self, mine: ClusterId, is_inherited: bool) -> Result<()> {
        if self.is_unnamed() && !is_inherited {
            return Err(Code::Unavailable.error(
                "the store holds a lake of 0.2.0 or earlier, and no group of that age has shipped \
                 to it yet: start this cluster's edges. If it is the lake of another cluster, give \
                 this one an empty bucket or prefix. If it is this cluster's backup and every edge \
                 is empty, run `tidewater lake reseed --yes`",
            ));
        }
        self.check_cluster(mine)
    }

    pub fn is_unnamed(&self) -> bool {
        self.lineage.is_none() && self.snapshot > SnapshotId(0)
    }

    /// Whether a snapshot is known not to be this one or one before it.
    pub fn lacks(&self, heard: Heard) -> bool {
        // An empty store is given a lake all the same, so that the groups can be vouched for.
        if heard.time < self.reseeded_at() || heard == Heard::OF_SOME_LAKE {
            return false;
        } else if self.lineage.as_ref().is_some_and(|lineage| lineage.has_skipped(heard)) {
            return true;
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
