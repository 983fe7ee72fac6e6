//! Keeps a copy of the revocations in the store, so that they outlive every node's disk.

use anyhow::{Result, anyhow};
use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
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

/// Takes in what the store has, and returns that.
pub async fn take_in(store: &dyn ObjectStore, revocations: &Revocations) -> Result<HashSet<Path>> {
    let list = || store.list(Some(&FOLDER.into())).map_ok(|it| it.location).try_collect();
    let stored = tidewater_store::patiently(list).await;
    let stored: HashSet<_> = stored.map_err(|cause| anyhow!("can't list the store: {cause}"))?;
    let read = stored.iter().filter_map(|path| Revocation::parse(path.filename()?));
    if let Err(error) = revocations.take(read.collect()).await {
        tracing::warn!(%error, "revocations are only in memory and in the store");
    }
    Ok(stored)
}

fn path_of(revocation: Revocation) -> Path {
    format!("{FOLDER}/{revocation}").into()
}

/// Puts in the store whatever it lacks, now or after it has been put back, and deletes the needless.
pub async fn keep_up(lake: Lake, revocations: Revocations, mut stored: HashSet<Path>) {
    let store = lake.store();
    let is_needless =
        |it| revocations.authority().is_needless(it, Timestamp::now().minus(KEPT_FOR));
    loop {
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
        // A bucket that is another cluster's is not to be read.
        while lake.head().await.is_err() {
            tokio::time::sleep(4 * PAUSE).await;
        }
        stored = take_in(store, &revocations).await.unwrap_or_default();
    }
}
