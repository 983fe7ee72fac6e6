//! A fresh signature by the cluster's keys, for a call that no token is enough for.
//!
//! A node that is cut off can't tell which tokens are revoked, and makes new ones for any admin's. No
//! node ever signs a proof, and neither of the two can pass for the other, as their claims differ.

use crate::keys::read_token_keys;
use jsonwebtoken::{Algorithm, Header};
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;
use std::time::Duration;
use tidewater_model::{Code, Result, Timestamp};

/// How far a proof's date may be from the node's clock, either way.
const FRESH_MINUTES: u64 = 5;

#[derive(Serialize, Deserialize)]
struct Claims {
    /// The region, or `*` for all.
    vouches_for: String,
    signed_at: Timestamp,
}

/// Proves that whoever vouches for `region` has the keys in `folder`.
pub fn sign_vouch(folder: &Path, region: Option<&str>, now: Timestamp) -> io::Result<String> {
    // In the middle of a rotation, a region that is cut off may lack the newest.
    let oldest = read_token_keys(folder)?.swap_remove(0);
    let claims = Claims { vouches_for: region.unwrap_or("*").into(), signed_at: now };
    jsonwebtoken::encode(&Header::new(Algorithm::EdDSA), &claims, &oldest.signing)
        .map_err(io::Error::other)
}

pub fn check_vouch(folder: &Path, region: Option<&str>, now: Timestamp, proof: &str) -> Result<()> {
    let keys = read_token_keys(folder).map_err(|it| Code::Unavailable.error(it.to_string()))?;
    let claims = keys.iter().find_map(|key| key.claims_of::<Claims>(proof));
    let Some(claims) = claims.filter(|it| it.vouches_for == region.unwrap_or("*")) else {
        return Err(Code::Forbidden.error(
            "the proof is not a signature of this call by any of this node's keys: give --keys \
             the node's own keys folder",
        ));
    };
    let signed_at = claims.signed_at;
    if now.since(signed_at).max(signed_at.since(now)) > Duration::from_mins(FRESH_MINUTES) {
        return Err(Code::Forbidden.error(format!(
            "the proof was signed at {signed_at}, over {FRESH_MINUTES} minutes from this node's \
             time: run the command again, on the node's own machine if the clocks differ"
        )));
    }
    Ok(())
}
