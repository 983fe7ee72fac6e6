//! Takes in the revocations that only the catalog and the homes have, as 0.2.0 and earlier left them.
//!
//! From this node they reach the others, and the store.

use std::time::Duration;
use tidewater_auth::Revocation;
use tidewater_control::Control;
use tidewater_edge::Edge;
use tidewater_gateway::Revocations;
use tidewater_model::{DbId, Timestamp};

const ASK_AGAIN: Duration = Duration::from_secs(1);

pub async fn take_from_catalog(control: Control, revocations: Revocations) {
    let listings = loop {
        match control.revoked_listings().await {
            Ok(listings) => break listings,
            Err(_) => tokio::time::sleep(ASK_AGAIN).await,
        }
    };
    take(&revocations, listings.iter().map(|it| (it.db, it.tokens_revoked_before))).await;
}

/// The catalog may have been put back from before one. A group's log is replayed only once it has a
/// leader, so this goes on looking.
pub async fn take_from_homes(edge: Edge, revocations: Revocations) {
    loop {
        take(&revocations, edge.take_revocations().await).await;
        tokio::time::sleep(ASK_AGAIN).await;
    }
}

async fn take(revocations: &Revocations, found: impl IntoIterator<Item = (DbId, Timestamp)>) {
    let found = found.into_iter().map(|(db, before)| Revocation::Database(db, before));
    let found: Vec<_> = found.collect();
    if !found.is_empty()
        && let Err(error) = revocations.take(found).await
    {
        tracing::warn!(%error, "revocations are only in memory");
    }
}
