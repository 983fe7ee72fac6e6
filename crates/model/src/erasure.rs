//! Erasing a database: what every node knows of it, and how the edges are taken through a purge.
//!
//! An erasure hides a database at once. Its bytes go later, with those of a whole batch, in a *purge*.

use crate::updates::Since;
use crate::{DbId, GroupId, SnapshotId, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{PoisonError, RwLock, RwLockReadGuard};

/// The erased databases that one node has heard of. The set only grows.
#[derive(Default)]
pub struct Erased {
    /// So that a cluster with no erasures takes no lock.
    count: AtomicUsize,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    set: BTreeSet<DbId>,
    in_order: Vec<DbId>,
}

impl Erased {
    /// Says whether that is news.
    pub fn add(&self, db: DbId) -> bool {
        let mut known = self.known.write().unwrap_or_else(PoisonError::into_inner);
        let is_new = known.set.insert(db);
        known.in_order.extend(is_new.then_some(db));
        self.count.store(known.in_order.len(), Ordering::Release);
        is_new
    }

    pub fn count(&self) -> usize {
        self.count.load(Ordering::Acquire)
    }

    pub fn contains(&self, db: DbId) -> bool {
        self.count() > 0 && self.known().set.contains(&db)
    }

    /// Those that the node has heard of since the first `count`.
    pub fn after(&self, count: usize) -> Vec<DbId> {
        self.known().in_order.get(count..).unwrap_or_default().to_vec()
    }

    fn known(&self) -> RwLockReadGuard<'_, Known> {
        self.known.read().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Has an edge rid its disk of databases that have been deleted. It is repeated until it is done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Purge {
    /// A later batch has a higher one.
    pub batch: SnapshotId,
    pub wave: Wave,
    pub databases: Vec<DbId>,
    /// All of them had been deleted by then.
    pub deleted_by: Timestamp,
    /// Whether it may take the disk from clients, as its time is short.
    pub is_urgent: bool,
    /// Whether some edge may still have their bytes. One that has got a replica since its purge then goes on with it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_open: Option<Since<3, bool>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Wave {
    /// The edge drops them from what it can send to a peer: its checkpoints, and its log in memory.
    Settle,
    /// It also replaces every file that may hold a byte of them.
    Rewrite,
}

/// How far an edge has come with a [`Purge`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Purged {
    /// With what it waits for, as words that follow its name.
    Underway(String),
    /// With the folders that keep some of the databases, and that only an operator may delete.
    Done(Vec<(String, Vec<DbId>)>),
}

/// What an edge's disk may still have of databases that are no longer its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Residue {
    /// The last batch that it was rid of. `None` if the edge started empty, and has had none.
    pub purged_to: Option<SnapshotId>,
    /// The groups of other regions that it has left, and whose entries are still in its log's files.
    pub logged: Vec<GroupId>,
}

/// Takes every edge through one batch. An edge that had rewritten its files could get the bytes again
/// from one that had not settled, by joining its group. So all settle first, as far as they can.
pub struct Waves {
    wave: Wave,
    /// From then on, an edge that is away keeps no other from its rewrite.
    patience_ends: Timestamp,
}

impl Waves {
    pub fn new(patience_ends: Timestamp) -> Self {
        Self { wave: Wave::Settle, patience_ends }
    }

    /// What to ask of every edge.
    pub fn wave(&self) -> Wave {
        self.wave
    }

    /// Takes each edge's reply, if it gave one. Says whether the purge is over.
    pub fn hear(&mut self, replies: &[Option<Purged>], now: Timestamp) -> bool {
        let are_done = replies.iter().all(|reply| matches!(reply, Some(Purged::Done(_))));
        let is_over = are_done && self.wave == Wave::Rewrite;
        if are_done || now >= self.patience_ends {
            self.wave = Wave::Rewrite;
        }
        is_over
    }
}
