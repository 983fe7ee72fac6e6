//! The cluster's version in `head`. See [`tidewater_model::updates`].

use crate::Lake;
use crate::manifest::{HEAD_PATH, Head};
use crate::protocol::Offer;
use object_store::{ObjectStore, ObjectStoreExt};
use std::io;
use tidewater_formats::{Unreadable, stored::HEAD};
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{Result, SnapshotId, Timestamp};
use tidewater_net::Net;

/// Fails if a newer version of Tidewater has written `head`. Any other trouble is reported later.
pub async fn check_head_version(net: &Net, store: &dyn ObjectStore) -> io::Result<()> {
    let read = async { store.get(&HEAD_PATH.into()).await?.bytes().await };
    let Ok(bytes) = read.await else { return Ok(()) };
    let verdict = match HEAD.open::<Head>(&bytes) {
        Ok(head) if head.check_cluster(net.cluster()).is_ok() => head.version.check_is_known(),
        Err(newer @ (Unreadable::Newer { .. } | Unreadable::Contents(_))) => Err(newer),
        _ => Ok(()),
    };
    verdict.map_err(|why| io::Error::other(format!("can't use the lake's `head`, as {why}")))
}

impl Lake {
    /// That of the newest `head` that this node has seen.
    pub fn head_version(&self) -> Option<ClusterVersion> {
        let head = self.objects.latest();
        (head.snapshot > SnapshotId(0)).then_some(head.version)
    }

    /// Whether the lake had been finalized at cluster version 4 by this snapshot. It never changes.
    pub async fn has_declared_types(&self, snapshot: SnapshotId) -> Result<bool> {
        let head = self.objects.at_least(snapshot).await?;
        Ok(head.declared_types_from.is_some_and(|first| first.0 <= snapshot))
    }

    /// The same for cluster version 5.
    pub async fn has_revised_types(&self, snapshot: SnapshotId) -> Result<bool> {
        let head = self.objects.at_least(snapshot).await?;
        Ok(head.revised_types_from.is_some_and(|first| first.0 <= snapshot))
    }

    /// When version 4 was finalized, if the newest `head` that this node has seen says so.
    pub fn declared_types_since(&self) -> Option<Timestamp> {
        self.objects.latest().declared_types_from.map(|first| first.1)
    }

    /// The same for version 5.
    pub fn revised_types_since(&self) -> Option<Timestamp> {
        self.objects.latest().revised_types_from.map(|first| first.1)
    }

    /// Asks the committer once. [`Lake::head_version`] then says what came of it.
    pub async fn finalize(&self, version: ClusterVersion) -> Result<()> {
        let head = self.objects.newest().await?;
        if head.version < version {
            self.offer(head.committer, Offer { finalize: Some(version), ..Offer::default() }).await;
            self.objects.newest().await?;
        }
        Ok(())
    }
}
