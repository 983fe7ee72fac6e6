//! Keeps a copy of the revocations in the store, so that they outlive every node's disk.

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;
use tidewater_auth::Revocation;
use tidewater_gateway::Revocations;

/// Each is an empty object, whose name says it all.
const FOLDER: &str = "revoked";
const PAUSE: Duration = Duration::from_millis(250);

/// Takes in what the store has, and from then on puts there whatever it lacks.
pub async fn start(store: Arc<dyn ObjectStore>, revocations: Revocations) {
    let mut stored: HashSet<_> = loop {
        match store.list(Some(&FOLDER.into())).map_ok(|it| it.location).try_collect().await {
            Ok(stored) => break stored,
            Err(error) => tracing::warn!(%error, "waiting for the store's list of revocations"),
        }
        tokio::time::sleep(4 * PAUSE).await;
    };
    let read = stored.iter().filter_map(|path| Revocation::parse(path.filename()?));
    if let Err(error) = revocations.take(read.collect()).await {
        tracing::warn!(%error, "revocations are only in memory and in the store");
    }
    tokio::spawn(async move {
        let mut done = 0;
        loop {
            for revocation in revocations.after(done) {
                let path = Path::from(format!("{FOLDER}/{revocation}"));
                if !stored.remove(&path) && store.put(&path, "".into()).await.is_err() {
                    tokio::time::sleep(20 * PAUSE).await;
                    break;
                }
                done += 1;
            }
            tokio::time::sleep(PAUSE).await;
        }
    });
}
