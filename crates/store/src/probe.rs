//! Checks that a store's conditional puts have exactly one winner.

use crate::failure::{Failure, failed, http_status, is_full};
use crate::tries::Limit;
use futures::future::join_all;
use object_store::{
    Error, ObjectStore, ObjectStoreExt, PutMode, PutOptions, UpdateVersion, path::Path,
};
use std::{sync::Arc, time::Duration};
use tokio::sync::OnceCell;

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

impl From<Error> for ProbeError {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

/// The probe of a store that had no room for it.
pub(crate) struct OwedProbe {
    store: Arc<dyn ObjectStore>,
    /// Why the store is unsafe, if it is. That is final, as another try might pass by luck.
    verdict: OnceCell<Option<&'static str>>,
}

impl OwedProbe {
    pub async fn unless_passed(store: Arc<dyn ObjectStore>) -> Result<Option<Self>, String> {
        let is_owed = patiently(|| async {
            match probe(&store).await {
                Err(ProbeError::Failed(error)) if is_full(&error) => {
                    tracing::warn!(%error, "the store is full, and will be tested once it has room");
                    Ok(true)
                }
                outcome => outcome.map(|()| false),
            }
        });
        Ok(is_owed.await?.then(|| Self { store, verdict: OnceCell::new() }))
    }

    pub async fn pass(&self) -> Result<(), Error> {
        let judge = || async {
            match probe(&self.store).await {
                Ok(()) => Ok(None),
                Err(ProbeError::Unsafe(why)) => Ok(Some(why)),
                Err(ProbeError::Failed(error)) => Err(error),
            }
        };
        let verdict = self.verdict.get_or_try_init(judge).await?;
        verdict.map_or(Ok(()), |why| Err(failed(advise_another(why))))
    }
}

fn advise_another(why: &str) -> String {
    format!("{why}. Use a store with conditional puts")
}

/// Waits for a store that is down, and gives up, with the cause, on one that goes on refusing.
pub async fn patiently<T, Fault: Into<ProbeError>, Try: Future<Output = Result<T, Fault>>>(
    attempt: impl Fn() -> Try,
) -> Result<T, String> {
    let (mut pause, mut refusals) = (PAUSE, 0);
    loop {
        let error = match attempt().await.map_err(Into::into) {
            Ok(done) => return Ok(done),
            Err(ProbeError::Failed(error @ Error::Generic { .. })) => error,
            Err(ProbeError::Failed(error)) => {
                return Err(format!("{error}. Check its bucket and keys"));
            }
            Err(ProbeError::Unsafe(why)) => return Err(advise_another(why)),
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
                    "{error}. Check its region and keys, that these may get, put, list and delete, \
                     and that it has conditional puts"
                ));
            }
        }
        // Tries that never reach the store put no load on it.
        pause = pause.min(Duration::from_secs(if status.is_some() { 30 } else { 2 }));
        tokio::time::sleep(pause).await;
        pause *= 2;
    }
}

/// Whether a store that works answers so now and then, and may have done what it was asked.
fn is_mishap(error: &Error) -> bool {
    Failure::of(error) != Failure::Lasting && http_status(error) != Some(429)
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
    let replaced = race_until_won(store, key, PutMode::Update(created.clone())).await?;
    let [(winner, _)] = &replaced[..] else {
        return Err(ProbeError::Unsafe("racing puts with If-Match had no single winner"));
    };
    if !race(store, key, PutMode::Update(created.clone()), &mut Vec::new()).await?.is_empty() {
        return Err(ProbeError::Unsafe("a put with a stale If-Match succeeded"));
    }
    if read(store, key).await?.0 != *winner {
        return Err(ProbeError::Unsafe("a read after a put returned other bytes"));
    }
    Ok(())
}

/// What a put wrote, and the store's name for that.
type Written = (String, UpdateVersion);

async fn read(store: &dyn ObjectStore, key: &Path) -> Result<Written, Error> {
    let object = store.get(key).await?;
    let version = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
    Ok((String::from_utf8_lossy(&object.bytes().await?).into(), version))
}

async fn race_until_won(
    store: &dyn ObjectStore,
    key: &Path,
    mode: PutMode,
) -> Result<Vec<Written>, Error> {
    let mut unanswered = Vec::new();
    for _ in 0..RERUNS {
        let mut winners = race(store, key, mode.clone(), &mut unanswered).await?;
        if !unanswered.is_empty() {
            match read(store, key).await {
                Err(Error::NotFound { .. }) => {}
                found => winners.extend(Some(found?).filter(|it| unanswered.contains(&it.0))),
            }
        }
        if !winners.is_empty() {
            return Ok(winners);
        }
    }
    Ok(Vec::new())
}

/// Returns the known winners. A few racers may meet a mishap: their bodies go in `unanswered`.
async fn race(
    store: &dyn ObjectStore,
    key: &Path,
    mode: PutMode,
    unanswered: &mut Vec<String>,
) -> Result<Vec<Written>, Error> {
    let attempts = join_all((0..RACERS).map(|_| async {
        let body = rand::random::<u128>().to_string();
        let once = PutOptions { extensions: Limit::OneTry.into(), ..mode.clone().into() };
        (store.put_opts(key, body.clone().into(), once).await, body)
    }));
    let (mut winners, most) = (Vec::new(), unanswered.len() + RACERS / 2);
    for (outcome, body) in attempts.await {
        match outcome {
            Ok(result) => winners.push((body, result.into())),
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => {}
            Err(error) if is_mishap(&error) && unanswered.len() < most => unanswered.push(body),
            Err(error) => return Err(error),
        }
    }
    Ok(winners)
}
