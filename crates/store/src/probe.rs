//! Checks that a store's conditional puts have exactly one winner.

use futures::future::join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, path::Path};

const ROUNDS: usize = 4;
const RACERS: usize = 8;
/// S3 may answer a put that overlaps another with 409, "try again", so all racers can lose.
const RERUNS: usize = 8;

#[derive(Debug)]
pub enum ProbeError {
    /// The store answered, and can't keep the lake safe.
    Unsafe(&'static str),
    Failed(Error),
}

pub async fn probe(store: &dyn ObjectStore) -> Result<(), ProbeError> {
    join_all((0..ROUNDS).map(|_| async {
        let key = Path::from(format!("probe/{:032x}", rand::random::<u128>()));
        let outcome = round(store, &key).await;
        outcome.and(store.delete(&key).await.map_err(ProbeError::Failed))
    }))
    .await
    .into_iter()
    .collect()
}

async fn round(store: &dyn ObjectStore, key: &Path) -> Result<(), ProbeError> {
    let created = race_until_won(store, key, PutMode::Create).await?;
    let [(_, created)] = &created[..] else {
        return Err(ProbeError::Unsafe("racing puts with If-None-Match had no single winner"));
    };
    let replaced = race_until_won(store, key, PutMode::Update(created.clone().into())).await?;
    let [(winner, _)] = &replaced[..] else {
        return Err(ProbeError::Unsafe("racing puts with If-Match had no single winner"));
    };
    if !race(store, key, PutMode::Update(created.clone().into())).await?.is_empty() {
        return Err(ProbeError::Unsafe("a put with a stale If-Match succeeded"));
    }
    let read = async { store.get(key).await?.bytes().await }.await.map_err(ProbeError::Failed)?;
    if read != winner.as_bytes() {
        return Err(ProbeError::Unsafe("a read after a put returned other bytes"));
    }
    Ok(())
}

async fn race_until_won(
    store: &dyn ObjectStore,
    key: &Path,
    mode: PutMode,
) -> Result<Vec<(String, PutResult)>, ProbeError> {
    for _ in 0..RERUNS {
        let winners = race(store, key, mode.clone()).await?;
        if !winners.is_empty() {
            return Ok(winners);
        }
    }
    Ok(Vec::new())
}

/// Returns what each winner wrote, and its result.
async fn race(
    store: &dyn ObjectStore,
    key: &Path,
    mode: PutMode,
) -> Result<Vec<(String, PutResult)>, ProbeError> {
    let attempts = join_all((0..RACERS).map(|_| async {
        let body = rand::random::<u128>().to_string();
        match store.put_opts(key, body.clone().into(), mode.clone().into()).await {
            Ok(result) => Ok(Some((body, result))),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(None),
            Err(error) => Err(ProbeError::Failed(error)),
        }
    }));
    attempts.await.into_iter().filter_map(Result::transpose).collect()
}
