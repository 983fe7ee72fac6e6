//! Small objects in the store, which any lake node may change.

use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, UpdateVersion};
use tidewater_auth::Grant;
use tidewater_lake::manifest::Stored;
use tidewater_model::{Code, Error, Result};

/// How often a change is tried while other nodes' changes come first.
pub const TRIES: usize = 32;

/// Also gives the condition on which to replace it. A damaged one counts as none, and will be
/// replaced, so it is read twice in case it was damaged only on its way.
pub async fn read<T: Stored>(store: &dyn ObjectStore, path: &Path) -> Result<(Option<T>, PutMode)> {
    match get(store, path).await? {
        (None, PutMode::Update(_)) => {}
        found => return Ok(found),
    }
    get(store, path).await
}

async fn get<T: Stored>(store: &dyn ObjectStore, path: &Path) -> Result<(Option<T>, PutMode)> {
    let found = match store.get(path).await {
        Err(object_store::Error::NotFound { .. }) => return Ok((None, PutMode::Create)),
        other => other.map_err(unreachable_store)?,
    };
    let mode = PutMode::Update(UpdateVersion { e_tag: found.meta.e_tag.clone(), version: None });
    Ok((T::decode(&found.bytes().await.map_err(unreachable_store)?).ok(), mode))
}

/// False if another change came first.
pub async fn write(
    store: &dyn ObjectStore,
    path: &Path,
    note: &impl Stored,
    mode: PutMode,
) -> Result<bool> {
    use object_store::Error::{AlreadyExists, NotFound, Precondition};
    match store.put_opts(path, note.encode().into(), mode.into()).await {
        Err(AlreadyExists { .. } | Precondition { .. } | NotFound { .. }) => Ok(false),
        put => put.map(|_| true).map_err(unreachable_store),
    }
}

/// Writes only if `change` has changed something.
pub async fn update<T: Stored + Clone + Default + PartialEq, R>(
    store: &dyn ObjectStore,
    path: &Path,
    change: impl Fn(&mut T) -> R,
) -> Result<R> {
    for _ in 0..TRIES {
        let (old, mode) = read::<T>(store, path).await?;
        let old = old.unwrap_or_default();
        let mut new = old.clone();
        let outcome = change(&mut new);
        if new == old || write(store, path, &new, mode).await? {
            return Ok(outcome);
        }
    }
    Err(Code::Unavailable.error("too many clients are reading the catalogs at once: try again"))
}

pub fn unreachable_store(error: object_store::Error) -> Error {
    tracing::warn!(%error, "the store failed a request for a connector");
    Code::Unavailable.error("the object store can't be reached: try again")
}

/// The name of a token's note, or of the note of one of its clients.
pub fn name_of(caller: &Grant, client: Option<&str>) -> String {
    crc32fast::hash(format!("{:?}{}", caller.id, client.unwrap_or_default()).as_bytes()).to_string()
}
