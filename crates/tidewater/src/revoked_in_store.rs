//! Keeps a copy of the revocations in the store, so that they outlive every node's disk.

use anyhow::{Result, anyhow};
use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use std::collections::HashSet;
use std::time::Duration;
use tidewater_auth::Revocation;
use tidewater_gateway::Revocations;
use tidewater_lake::Lake;
use tidewater_model::Timestamp;
use tokio::time::Instant;

/// Each is an empty object, whose name says it all.
const FOLDER: &str = "revoked";
const PAUSE: Duration = Duration::from_millis(250);
/// The store is listed again this often, as it may have been put back without the lake noticing.
const LIST_EVERY: Duration = Duration::from_secs(5 * 60);
/// One that is needless stays for this long, for a backup that is under way and a clock that is ahead.
const KEPT_FOR: Duration = Duration::from_secs(24 * 60 * 60);

/// Takes in what the store has, and returns that, unless the bucket is another cluster's.
pub async fn take_in(lake: &Lake, revocations: &Revocations) -> Result<Option<HashSet<Path>>> {
    let list = || lake.store().list(Some(&FOLDER.into())).map_ok(|it| it.location).try_collect();
    let stored = tidewater_store::patiently(list).await;
    let stored: HashSet<_> = stored.map_err(|cause| anyhow!("can't list the store: {cause}"))?;
    // With a `head` that can't be read, it is safer to void tokens than to honour them.
    if lake.owns_store().await == Ok(false) {
        return Ok(None);
    }
    let read = stored.iter().filter_map(|path| Revocation::parse(path.filename()?));
    if let Err(error) = revocations.take(read.collect()).await {
        tracing::warn!(%error, "revocations are only in memory and in the store");
    }
    Ok(Some(stored))
}

fn path_of(revocation: Revocation) -> Path {
    format!("{FOLDER}/{revocation}").into()
}

/// Puts in the store whatever it lacks, now or after it has been put back, and deletes the needless.
pub async fn keep_up(lake: Lake, revocations: Revocations, mut listing: Option<HashSet<Path>>) {
    let store = lake.store();
    let is_needless = |it| {
        // Own clock: it is a second guard before a revocation is dropped.
        revocations.authority().is_needless(it, lake.now().min(Timestamp::now()).minus(KEPT_FOR))
    };
    loop {
        let Some(mut stored) = listing.take() else {
            while lake.owns_store().await != Ok(true) {
                tokio::time::sleep(4 * PAUSE).await;
            }
            listing = take_in(&lake, &revocations).await.unwrap_or(Some(HashSet::new()));
            continue;
        };
        let (listed, reseeded_at, mut done) = (Instant::now(), lake.reseeded_at(), 0);
        while listed.elapsed() < LIST_EVERY && lake.reseeded_at() == reseeded_at {
            // Once all are stored, so is each that replaces another.
            let unstored = revocations.after(done);
            if unstored.is_empty() && !stored.is_empty() && lake.head().await.is_ok() {
                for path in std::mem::take(&mut stored) {
                    let revocation = path.filename().and_then(Revocation::parse);
                    let is_ours = |it| path == path_of(it);
                    if revocation.is_some_and(|it| is_ours(it) && is_needless(it)) {
                        // The next listing finds it again.
                        let _ = store.delete(&path).await;
                    }
                }
            }
            if !unstored.is_empty() && lake.owns_store().await == Ok(false) {
                break;
            }
            for revocation in unstored {
                let path = path_of(revocation);
                let is_due = !is_needless(revocation) && !stored.remove(&path);
                if is_due && store.put(&path, "".into()).await.is_err() {
                    tokio::time::sleep(20 * PAUSE).await;
                    break;
                }
                done += 1;
            }
            tokio::time::sleep(PAUSE).await;
        }
    }
}
