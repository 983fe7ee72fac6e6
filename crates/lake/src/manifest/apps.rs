//! The index of apps: when each version arrived, and when each column first held each class.

use super::{APPS_FOLDER, ObjectId, Stored, version_path};
use crate::Cut;
use crate::layout::Shred;
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, ColumnId, SnapshotId, TableId, Timestamp, Version, updates};

/// The index itself holds up to this much of the newest versions.
const RECENT_BYTES: usize = 256 << 10;

/// Stored as one object for each app and a [`Directory`] of them, so that a commit rewrites only
/// the apps that it changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Apps(pub BTreeMap<AppId, Arc<AppIndex>>);

pub type Directory = Vec<(AppId, ObjectId)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AppIndex {
    pub id: ObjectId,
    pub name: String,
    /// From version 1, without gaps.
    pub versions: Vec<Since>,
    pub held: BTreeMap<(TableId, Held), Since>,
    /// The tables that each version restates, so that no reader has to load every definition.
    #[serde(default)]
    pub restated: Vec<(Version, TableId)>,
    /// In order. Each version before these is an object of its own, which 0.3.1 or earlier wrote.
    #[serde(default)]
    pub packs: Vec<VersionPack>,
    /// The versions after the last pack.
    #[serde(default)]
    pub recent: Vec<Arc<StoredVersion>>,
    /// That of the newest version, unless it is an object of its own.
    #[serde(default)]
    pub digest: Option<u64>,
    /// The versions that were published with a stage, each with the end of its rollout.
    #[serde(default)]
    pub staged: BTreeMap<Version, Option<Since>>,
    #[serde(default)]
    pub withdrawn: BTreeSet<Version>,
    /// The versions that a failed upgrade or a pause has kept from any database, each with when the lake
    /// first heard of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_back: Option<updates::Since<3, BTreeMap<Version, Since>>>,
}

/// An object with a run of versions, of which only the first may be a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionPack {
    first: Version,
    last: Version,
    has_checkpoint: bool,
}

impl VersionPack {
    pub fn path(&self, app: AppId) -> Path {
        format!("{APPS_FOLDER}/{app}/{}-{}", self.first, self.last).into()
    }
}

/// Something that a column has held, and that bears on the type that analysts see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Held {
    Class(Shred),
    /// An integer that a double can't hold exactly, or text that isn't valid UTF-8.
    Wide(ColumnId),
}

/// The first snapshot in which a fact holds, and the earliest commit time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Since {
    pub snapshot: SnapshotId,
    pub time: Timestamp,
}

impl Since {
    pub fn earliest(self, other: Self) -> Self {
        Self { snapshot: self.snapshot.min(other.snapshot), time: self.time.min(other.time) }
    }

    fn latest(self, other: Self) -> Self {
        Self { snapshot: self.snapshot.max(other.snapshot), time: self.time.max(other.time) }
    }

    pub fn holds_at(self, cut: Cut) -> bool {
        self.snapshot <= cut.snapshot && cut.time.is_none_or(|time| self.time <= time)
    }
}

impl Apps {
    pub fn newest(&self, app: AppId) -> Version {
        Version(self.0.get(&app).map_or(0, |index| index.versions.len() as u32))
    }
}

impl AppIndex {
    /// The newest version that is not in a stage.
    pub fn released(&self) -> Version {
        Version(self.versions.len() as u32 - u32::from(self.in_stage().is_some()))
    }

    /// Takes the next version, and returns the packs that must be stored for that.
    pub fn keep(&mut self, version: Arc<StoredVersion>) -> Vec<(Path, Bytes)> {
        let earlier = version.base.is_none().then(|| self.pack_recent());
        self.digest = Some(version.digest);
        self.recent.push(version);
        let is_full = self.recent.iter().map(|it| it.bytes()).sum::<usize>() > RECENT_BYTES;
        [earlier, is_full.then(|| self.pack_recent())].into_iter().flatten().flatten().collect()
    }

    fn pack_recent(&mut self) -> Option<(Path, Bytes)> {
        let versions = std::mem::take(&mut self.recent);
        let (first, last) = (versions.first()?, versions.last()?.version);
        let pack = VersionPack { first: first.version, last, has_checkpoint: first.base.is_none() };
        self.packs.push(pack);
        Some((pack.path(first.app), versions.encode()))
    }

    /// The last version that is an object of its own.
    pub fn last_whole(&self) -> Version {
        let unpacked = (self.versions.len() - self.recent.len()) as u32;
        Version(self.packs.first().map_or(unpacked, |pack| pack.first.0 - 1))
    }

    /// The packs that it takes to read the versions from `first` to `last`.
    pub fn packs_for(&self, first: Version, last: Version) -> &[VersionPack] {
        if self.recent.first().is_some_and(|it| it.base.is_none() && it.version <= first) {
            return &[];
        }
        let packs = &self.packs[..self.packs.partition_point(|pack| pack.first <= last)];
        &packs[packs.iter().rposition(|it| it.has_checkpoint && it.first <= first).unwrap_or(0)..]
    }

    /// All the objects that hold its versions.
    pub fn paths(&self, app: AppId) -> impl Iterator<Item = Path> {
        let whole = (1..=self.last_whole().0).map(move |it| version_path(app, Version(it)));
        whole.chain(self.packs.iter().map(move |pack| pack.path(app)))
    }

    /// The versions that restate a table, each with the snapshot that brought it.
    pub fn restating(&self, table: TableId) -> impl Iterator<Item = (Version, SnapshotId)> {
        let its = self.restated.iter().filter(move |it| it.1 == table);
        its.map(|(version, _)| (*version, self.versions[version.0 as usize - 1].snapshot))
    }

    /// The last that had been released to all databases.
    pub fn version_at(&self, cut: Cut) -> Option<Version> {
        let is_released = |it: &Version| self.release_of(*it).is_some_and(|it| it.holds_at(cut));
        (1..=self.versions.len() as u32).map(Version).rfind(is_released)
    }

    fn release_of(&self, version: Version) -> Option<Since> {
        let arrival = self.versions.get((version.0 as usize).checked_sub(1)?)?;
        *self.staged.get(&version).unwrap_or(&Some(*arrival))
    }

    /// The released versions that have been held back, each with when both were known.
    pub fn holds(&self) -> impl Iterator<Item = (Version, Since)> {
        let all = self.held_back.iter().flat_map(|it| it.iter());
        all.filter_map(|(it, heard)| Some((*it, self.release_of(*it)?.latest(*heard))))
    }

    /// The newest version, if its rollout has yet to end.
    pub fn in_stage(&self) -> Option<Version> {
        let newest = Version(self.versions.len() as u32);
        (self.staged.get(&newest) == Some(&None)).then_some(newest)
    }
}
