//! What `head` says of erasures: which snapshot took each, and how far their purge has come.

use super::Stored;
use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use tidewater_model::updates::Since;
use tidewater_model::{DbId, SnapshotId, Timestamp};

pub const ERASURES_FOLDER: &str = "erasures";
const ERASURES_IN_PAGE: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Erasures {
    /// How many pages of earlier ones there are. They are kept for ever.
    pub pages: u64,
    /// Empty only if there has been none.
    pub recent: Vec<Erasure>,
    pub batch: ErasureBatch,
    /// No object has a byte of the databases that had ended by this snapshot, but for those that are held.
    pub cleared_to: SnapshotId,
    /// In order, the databases that a damaged file keeps from being purged.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held: Option<Since<4, Vec<DbId>>>,
}

/// A database may have several. The first hides it, and the first that `has_ended` puts it in a batch.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Erasure {
    pub db: DbId,
    pub snapshot: SnapshotId,
    pub time: Timestamp,
    /// Whether the lake will take no more of its rows.
    pub has_ended: bool,
}

/// The latest whose purge has begun. Any file may lack the rows of its databases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ErasureBatch {
    /// It has the erased databases that had ended by this snapshot.
    pub to: SnapshotId,
    pub began: Timestamp,
}

/// A step that a node offers to the committer. Taking one twice changes no answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Erasing {
    Hide(Vec<DbId>),
    End(Vec<DbId>),
    Begin(SnapshotId),
    /// Raises the fence, so that what was written before this time and isn't committed can be deleted.
    Fence(Timestamp),
    Cleared(SnapshotId),
    /// As `Cleared`, but for these databases.
    ClearedBut(Since<4, (SnapshotId, Vec<DbId>)>),
}

impl Erasures {
    /// The snapshot that took the last, or zero.
    pub fn last(&self) -> SnapshotId {
        self.recent.last().map_or(SnapshotId(0), |erasure| erasure.snapshot)
    }

    pub fn is_purging(&self) -> bool {
        self.cleared_to < self.batch.to
    }

    pub fn held(&self) -> &[DbId] {
        self.held.as_ref().map_or(&[], |held| held)
    }

    /// Whether some files in use may still have to be written again.
    pub fn has_rows_to_purge(&self) -> bool {
        self.is_purging() || self.held.is_some()
    }

    pub fn page_path(page: u64) -> Path {
        format!("{ERASURES_FOLDER}/{page:012}").into()
    }

    pub fn page_paths(&self) -> impl Iterator<Item = Path> + use<> {
        (0..self.pages).map(Self::page_path)
    }

    /// Returns the page that must be stored for that. All of a page is committed, so any rival writes the same.
    pub(crate) fn add(&mut self, new: Erasure) -> Option<(Path, Bytes)> {
        if self.recent.iter().any(|it| it.db == new.db && it.has_ended >= new.has_ended) {
            return None;
        }
        let is_full = self.recent.len() >= ERASURES_IN_PAGE && self.last() < new.snapshot;
        let page = is_full.then(|| {
            self.pages += 1;
            (Self::page_path(self.pages - 1), std::mem::take(&mut self.recent).encode())
        });
        self.recent.push(new);
        page
    }
}
