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
pub async fn start(store: Arc<dyn ObjectStore>, revocations: Revocations) -> anyhow::Result<()> {
    let listed = store.list(Some(&FOLDER.into())).map_ok(|object| object.location);
    let mut stored: HashSet<_> = listed.try_collect().await?;
    let read = stored.iter().filter_map(|path| Revocation::parse(path.filename()?));
    revocations.take(read.collect()).await?;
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
    Ok(())
}
