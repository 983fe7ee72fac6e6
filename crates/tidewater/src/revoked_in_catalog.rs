//! Takes in the revocations that only the catalog and the homes have, as 0.2.0 and earlier left them.

use std::time::Duration;
use tidewater_auth::Revocation;
use tidewater_control::Control;
use tidewater_gateway::Revocations;

const ASK_AGAIN: Duration = Duration::from_secs(1);

/// From this node they reach the others, and the store.
pub async fn take_in(control: Control, revocations: Revocations) {
    let listings = loop {
        match control.revoked_listings().await {
            Ok(listings) => break listings,
            Err(_) => tokio::time::sleep(ASK_AGAIN).await,
        }
    };
    let revoked = listings.iter().map(|it| Revocation::Database(it.db, it.tokens_revoked_before));
    if let Err(error) = revocations.take(revoked.collect()).await {
        tracing::warn!(%error, "revocations are only in memory");
    }
}
