//! The index of apps: when each version arrived, and when each column first held each class.

use super::ObjectId;
use crate::Cut;
use crate::layout::Shred;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::{AppId, ColumnId, SnapshotId, TableId, Timestamp, Version};

/// Stored as one object for each app and a [`Directory`] of them, so that a commit rewrites only
/// the apps that it changes.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Apps(pub BTreeMap<AppId, Arc<AppIndex>>);

pub type Directory = Vec<(AppId, ObjectId)>;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AppIndex {
    pub id: ObjectId,
    pub name: String,
    /// From version 1, without gaps. The definitions are objects of their own.
    pub versions: Vec<Since>,
    pub held: BTreeMap<(TableId, Held), Since>,
    /// The tables that each version restates, so that no reader has to load every definition.
    #[serde(default)]
    pub restated: Vec<(Version, TableId)>,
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
    /// The versions that restate a table, each with the snapshot that brought it.
    pub fn restating(&self, table: TableId) -> impl Iterator<Item = (Version, SnapshotId)> {
        let its = self.restated.iter().filter(move |it| it.1 == table);
        its.map(|(version, _)| (*version, self.versions[version.0 as usize - 1].snapshot))
    }

    pub fn version_at(&self, cut: Cut) -> Option<Version> {
        let place = self.versions.iter().rposition(|since| since.holds_at(cut))?;
        Some(Version(place as u32 + 1))
    }
}
