//! Checks that a store's conditional puts have exactly one winner.

use futures::future::join_all;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutMode, PutResult, path::Path};
use std::time::Duration;

const ROUNDS: usize = 4;
const RACERS: usize = 8;
/// S3 may answer a put that overlaps another with 409, "try again", so all racers can lose.
const RERUNS: usize = 8;
/// The first pause after a failed probe. Each later one is twice as long, up to its kind's limit.
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub enum ProbeError {
    /// The store answered, and can't keep the lake safe.
    Unsafe(&'static str),
    Failed(Error),
}

/// Waits for a store that is down, and gives up, with the cause, on one that goes on refusing.
pub(crate) async fn probe_patiently(store: &dyn ObjectStore) -> Result<(), String> {
    let (mut pause, mut refusals) = (PAUSE, 0);
    loop {
        let error = match probe(store).await {
            Ok(()) => return Ok(()),
            Err(ProbeError::Failed(error @ Error::Generic { .. })) => error,
            Err(ProbeError::Failed(error)) => {
                return Err(format!("{error}. Check its bucket and keys"));
            }
            Err(ProbeError::Unsafe(why)) => {
                return Err(format!("{why}. Use a store with conditional puts"));
            }
        };
        let status = http_status(&error);
        refusals = if matches!(status, Some(400..=499 | 501)) { refusals + 1 } else { 0 };
        match (status, refusals) {
            (Some(429), 8..) => {
                return Err(format!("{error}. It must take several writes a second to one key"));
            }
            (Some(429), _) | (_, ..4) => tracing::warn!(%error, "waiting for the store"),
            _ => {
                return Err(format!(
                    "{error}. Check its region and keys, and that it has conditional puts"
                ));
            }
        }
        // Tries that never reach the store put no load on it.
        pause = pause.min(Duration::from_secs(if status.is_some() { 30 } else { 2 }));
        tokio::time::sleep(pause).await;
        pause *= 2;
    }
}

/// The library gives a failed request's status only in its message.
fn http_status(error: &Error) -> Option<u16> {
    error.to_string().split_once("status code: ")?.1.get(..3)?.parse().ok()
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
