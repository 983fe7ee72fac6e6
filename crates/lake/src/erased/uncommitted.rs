//! Lets a lake that can't commit, as one that was put back, keep erased databases out of its past.
//!
//! The node makes a register of its own, in which the erasures that the store lacks have a snapshot that is later
//! than any real one. Its id means something only in this process, and only until the next such register.
//! Each process starts its ids at random, so another node refuses its share of a spread query, which then runs here.

use super::{Register, erased_meanwhile};
use crate::Lake;
use crate::manifest::Erasure;
use crate::objects::{Objects, Outcome};
use std::sync::Arc;
use tidewater_model::{Result, SnapshotId};

const LAST_REAL: SnapshotId = SnapshotId(1 << 62);

#[derive(Default)]
pub(crate) struct Uncommitted {
    /// The store's last erasure, and how many the node had heard of.
    made_of: (SnapshotId, usize),
    id: SnapshotId,
    register: Arc<Register>,
}

/// Whether a bound on erasures is one from [`Lake::erased_to_without_a_commit`].
pub fn is_uncommitted(erased_to: SnapshotId) -> bool {
    erased_to > LAST_REAL
}

impl Register {
    /// The last real snapshot whose erasures a read with this bound heeds.
    pub(super) fn committed_to(&self, to: SnapshotId) -> SnapshotId {
        let last = || self.between(SnapshotId(0), LAST_REAL).last().map(|it| it.snapshot);
        if is_uncommitted(to) { last().unwrap_or_default() } else { to }
    }
}

impl Objects {
    /// One that has every erasure up to a bound.
    pub(super) async fn register_to(&self, to: SnapshotId) -> Outcome<Arc<Register>> {
        if !is_uncommitted(to) {
            return self.register(&*self.at_least(to).await?).await;
        }
        let made = self.uncommitted.lock();
        if made.id == to { Ok(made.register.clone()) } else { Err(erased_meanwhile().into()) }
    }
}

impl Lake {
    /// As [`Lake::erased_to`], for when [`Lake::commit_erasures`] has failed. It must never be stored.
    pub async fn erased_to_without_a_commit(&self) -> Result<SnapshotId> {
        let stored = self.objects.register(&self.objects.latest()).await?;
        let mut made = self.objects.uncommitted.lock();
        let made_of = (stored.last(), self.net.erased().count());
        if made.made_of != made_of {
            let snapshot = match is_uncommitted(made.id) {
                true => made.id.next(),
                false => SnapshotId(LAST_REAL.0 + rand::random_range(1..LAST_REAL.0 / 2)),
            };
            let (mut register, time) = (Register::clone(&stored), self.now());
            for db in self.net.erased().after(0) {
                register.add(Erasure { db, snapshot, time, has_ended: false });
            }
            *made = Uncommitted { made_of, id: snapshot, register: register.into() };
        }
        Ok(made.id)
    }
}
