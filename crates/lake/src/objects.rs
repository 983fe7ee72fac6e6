//! The lake's way to the store: checksums, cached manifests, and reads of `head`.
//!
//! Every read passes through here, and gives nothing that has failed its checksum.
//! Everything but `head` is immutable, so cached copies never go stale.

use crate::cache::{Cache, CacheKey};
use crate::canvass::Canvass;
use crate::damage::{Damage, Extent, Piece};
use crate::manifest::{
    Apps, Directory, HEAD_PATH, Head, Kind, ObjectId, SHARDS_FOLDER, Stored, checked,
};
use crate::protocol::{Commit, Condition, State, Tag, Trouble, behind_error};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, ObjectMeta, PutOptions, UpdateVersion, coalesce_ranges};
use object_store::{OBJECT_STORE_COALESCE_DEFAULT, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::lineage::{ClusterId, Heard};
use tidewater_model::planted::planted;
use tidewater_model::{Code, DAMAGED_OBJECT, Error, ShardId, SnapshotId, Timestamp};
use tidewater_store::{Limit, MayRace};
use tokio::sync::watch;
use tokio::time::Instant;

/// A node that can't read or put `head` in these times must say so, for another to take its place.
const HEAD_READ: Limit = Limit::Time(Duration::from_secs(5));
const HEAD_PUT: Limit = Limit::Time(Duration::from_secs(10));
/// A put that failed is reported for this long, unless a later one succeeds.
const PUT_ERROR_TIME: Duration = Duration::from_secs(60);
/// How often, and for how long, a reader looks for the first commit since this node started. That
/// may have to take over from a committer that is gone.
const FIRST_COMMIT: (Duration, Duration) = (Duration::from_millis(100), Duration::from_secs(8));
/// A look for a spare must add little to a read that fails because the whole store does.
const SPARE_LOOK: Limit = Limit::Time(Duration::from_secs(2));
pub(crate) const REFUSED_BY_STORE: &str = "the store's own checksum of it is wrong";
const UNREADABLE: &str = "can't be read";
const FAILED_TO: &str = "the object store failed to";
/// S3's code for a range that an object is too short for.
const PAST_THE_END: &str = "InvalidRange";
/// How many requests one task makes at a time.
pub(crate) const CONCURRENCY: usize = 32;
/// A burst of releases adds two small objects to a commit for each app, and all ingest waits for them.
const COMMIT_CONCURRENCY: usize = 256;

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum Fault {
    /// Compaction or retention may have replaced it: plan again from a newer `head`.
    #[error("the lake's object {0} is missing from the store")]
    Gone(Path),
    #[error(transparent)]
    Failed(#[from] Error),
}

pub(crate) type Outcome<T> = Result<T, Fault>;

impl From<Fault> for Error {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Gone(_) => Code::Unavailable.error(fault.to_string()),
            Fault::Failed(error) => error,
        }
    }
}

impl Fault {
    pub fn is_of_put(&self) -> bool {
        matches!(self, Self::Failed(error) if error.message.starts_with(&format!("{FAILED_TO} put")))
    }

    /// The object that the store failed to give, if that is the fault.
    pub fn failed_get(&self) -> Option<Path> {
        let Self::Failed(error) = self else { return None };
        let rest = error.message.strip_prefix(FAILED_TO)?.strip_prefix(" get ")?;
        Some(rest.split_once(" (")?.0.into())
    }

    /// Whether an object is surely damaged or lost, so that asking again won't help.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Failed(error) if error.message.ends_with(crate::damage::ADVICE))
    }

    /// Whether the store gave an object, but its bytes make no sense.
    pub fn is_unreadable(&self) -> bool {
        self.is_damage()
            || matches!(self, Self::Failed(error) if error.message.contains(UNREADABLE))
    }

    pub fn unreadable(path: &Path, cause: impl std::fmt::Display) -> Self {
        Code::Unavailable.error(format!("the lake's object {path} {UNREADABLE}: {cause}")).into()
    }
}

pub(crate) struct Objects {
    pub store: Arc<dyn ObjectStore>,
    pub cache: Cache,
    pub damage: Damage,
    cluster: ClusterId,
    /// Whether the store is the one that the edges know. `None` until this node has asked them.
    pub verdict: watch::Sender<Option<Result<(), Trouble>>>,
    /// The highest snapshot that ingest has heard of. It hears of commits before any read shows them.
    pub heard: Mutex<Heard>,
    /// Whether this cluster is known to be old enough for a lake that names none.
    pub is_inherited: AtomicBool,
    /// `None` if the store is taken as it is.
    pub canvass: Option<Canvass>,
    pub register: Mutex<Arc<crate::Register>>,
    pub uncommitted: Mutex<crate::erased::Uncommitted>,
    latest: Mutex<Arc<Head>>,
    /// When the last put failed and why, if it did.
    put_error: Mutex<Option<(Instant, String)>>,
    /// The last read that readers shared, and when it began.
    shared_read: tokio::sync::Mutex<Option<(Instant, Outcome<Arc<Head>>)>>,
}

impl Objects {
    pub fn new(store: Arc<dyn ObjectStore>, cache_bytes: u64, cluster: ClusterId) -> Self {
        Self {
            cluster,
            verdict: watch::Sender::default(),
            store,
            cache: Cache::new(cache_bytes),
            damage: Damage::default(),
            heard: Mutex::default(),
            is_inherited: AtomicBool::default(),
            canvass: None,
            register: Mutex::default(),
            uncommitted: Mutex::default(),
            latest: Mutex::default(),
            put_error: Mutex::default(),
            shared_read: tokio::sync::Mutex::default(),
        }
    }

    /// A get whose reply `check`s out. The embedded store may find damage first, and says so.
    ///
    /// Bytes may be damaged on their way, so only a second bad reply shows that the object is.
    pub async fn get_checked<T, Get: Future<Output = object_store::Result<T>>>(
        &self,
        (path, extent): (&Path, impl FnOnce() -> Extent),
        get: impl Fn() -> Get,
        check: impl Fn(T) -> Result<T, String>,
    ) -> Outcome<T> {
        let mut checked = request("get", path, get()).await.map(&check);
        if matches!(checked, Ok(Err(_))) {
            checked = request("get", path, get()).await.map(&check);
        }
        let checked = match checked {
            Ok(checked) => checked,
            Err(Fault::Failed(error)) if error.message.contains(DAMAGED_OBJECT) => {
                Err(REFUSED_BY_STORE.into())
            }
            Err(Fault::Failed(error)) if error.message.contains(PAST_THE_END) => {
                Err("it is cut short".into())
            }
            Err(fault) => return Err(fault),
        };
        checked.map_err(|cause| self.damage.note(path, extent(), &cause).into())
    }

    /// A [`Stored`] object without its checksum, and its ETag.
    pub async fn whole(&self, path: &Path) -> Outcome<(Bytes, Option<Tag>)> {
        let get = || async {
            let object = self.store.get_opts(path, get_options(path)).await?;
            let tag = object.meta.e_tag.clone();
            Ok((object.bytes().await?, tag))
        };
        let check = |(bytes, tag): (Bytes, _)| Ok((bytes.slice_ref(checked(&bytes)?), tag));
        self.get_checked((path, || Extent::Whole), get, check).await
    }

    /// Pieces of a Parquet file. Those that lie close together take one request.
    pub async fn pieces(&self, path: &Path, pieces: Vec<Piece>) -> Outcome<Vec<Bytes>> {
        let ranges: Vec<_> = pieces.iter().map(|piece| piece.range.clone()).collect();
        let exactly = |range| get_exactly(&*self.store, path, range);
        let get = || coalesce_ranges(&ranges, exactly, OBJECT_STORE_COALESCE_DEFAULT);
        let check = |fetched: Vec<Bytes>| {
            pieces.iter().zip(&fetched).try_for_each(|(piece, bytes)| piece.check(bytes))?;
            Ok(fetched)
        };
        self.get_checked((path, || Extent::Pieces(pieces.clone())), get, check).await
    }

    /// Reads again what was found damaged, and forgets the objects that are now sound. Returns those
    /// that the store doesn't have.
    pub async fn recheck_damage(&self) -> Vec<Path> {
        let mut gone = Vec::new();
        for (path, extent) in self.damage.some_to_recheck() {
            let read = match extent {
                Extent::Whole => self.whole(&path).await.map(drop),
                Extent::Pieces(pieces) => self.pieces(&path, pieces).await.map(drop),
                Extent::Missing => self.find(&path).await,
            };
            match read {
                Ok(()) => self.damage.forget(&path),
                Err(Fault::Gone(_)) => gone.push(path),
                Err(Fault::Failed(_)) => {}
            }
        }
        gone
    }

    /// An object that is merely gone may have been replaced, until a second look has listed it as lost.
    pub fn is_damaged_or_lost(&self, fault: &Fault) -> bool {
        fault.is_damage() || matches!(fault, Fault::Gone(path) if self.damage.has(path))
    }

    pub async fn find(&self, path: &Path) -> Outcome<()> {
        let look = self.store.get_opts(path, get_options(path).with_head(true));
        request("find", path, look).await.map(drop)
    }

    /// Whether the store says at once that it has the object.
    pub async fn has_at_hand(&self, path: &Path) -> bool {
        let options = GetOptions { extensions: SPARE_LOOK.into(), ..GetOptions::default() };
        request("find", path, self.store.get_opts(path, options.with_head(true))).await.is_ok()
    }

    /// Those that the store doesn't have. It may have been swapped since they were put, so a writer
    /// asks this just before each offer.
    pub async fn missing(&self, paths: Vec<Path>) -> Outcome<Vec<Path>> {
        let look = async |path: Path| match self.find(&path).await {
            Err(Fault::Gone(_)) => Ok(Some(path)),
            found => found.map(|()| None),
        };
        let looks: Vec<_> = paths.into_iter().map(look).collect();
        let found: Vec<_> =
            futures::stream::iter(looks).buffered(CONCURRENCY).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    pub async fn put(&self, path: &Path, bytes: Bytes) -> Outcome<()> {
        metrics::counter!("tidewater_lake_written_bytes_total").increment(bytes.len() as u64);
        let put = self.store.put_opts(path, bytes.into(), racing(PutOptions::default()));
        self.note_put(request("put", path, put).await.map(drop))
    }

    fn note_put<T>(&self, put: Outcome<T>) -> Outcome<T> {
        *self.put_error.lock() =
            put.as_ref().err().map(|fault| (Instant::now(), Error::from(fault.clone()).message));
        put
    }

    pub fn put_error(&self) -> Option<String> {
        let (when, error) = self.put_error.lock().clone()?;
        (when.elapsed() < PUT_ERROR_TIME).then_some(error)
    }

    /// Deletes objects, whether or not they are still there. Returns those that the store kept,
    /// which hold up none of the others.
    pub async fn delete(&self, paths: Vec<Path>) -> Outcome<FxHashSet<Path>> {
        let (mut kept, mut cause) = (FxHashSet::from_iter(paths.clone()), None);
        let requests = paths.len().div_ceil(1000) as u64;
        metrics::counter!("tidewater_lake_store_requests_total", "verb" => "delete")
            .increment(requests);
        let mut outcomes =
            self.store.delete_stream(futures::stream::iter(paths.clone()).map(Ok).boxed());
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(path) => _ = kept.remove(&path),
                Err(object_store::Error::NotFound { path, .. }) => _ = kept.remove(&path.into()),
                Err(error) => cause = Some(error),
            }
        }
        let deleted = paths.len() - kept.len();
        metrics::counter!("tidewater_lake_deleted_objects_total").increment(deleted as u64);
        if let Some(cause) = cause {
            metrics::counter!("tidewater_lake_failed_deletes_total").increment(kept.len() as u64);
            tracing::warn!(%cause, objects = kept.len(), "the store will be asked again to delete");
        }
        Ok(kept)
    }

    pub async fn list(&self, folder: &str) -> Outcome<Vec<Path>> {
        self.list_as(folder, |object| object.location).await
    }

    pub async fn list_as<T>(&self, folder: &str, keep: fn(ObjectMeta) -> T) -> Outcome<Vec<T>> {
        let folder = folder.into();
        request("list", &folder, self.store.list(Some(&folder)).map_ok(keep).try_collect()).await
    }

    pub async fn get<T: Stored>(&self, path: Path) -> Outcome<Arc<T>> {
        self.get_as(CacheKey::Object(path.clone()), path).await
    }

    /// For an object whose path alone doesn't say what it holds.
    pub async fn get_numbered<T: Stored>(&self, head: &Head, path: Path) -> Outcome<Arc<T>> {
        self.get_as(CacheKey::Numbered(path.clone(), head.reseeded_at()), path).await
    }

    async fn get_as<T: Stored>(&self, key: CacheKey, path: Path) -> Outcome<Arc<T>> {
        let inherited = if let CacheKey::Inherited(id) = key { id.inherited } else { None };
        self.cache
            .get_or_load(key, async {
                let (bytes, _) = self.whole(&path).await?;
                let mut value =
                    T::decode_checked(&bytes).map_err(|e| Fault::unreadable(&path, e))?;
                inherited.into_iter().for_each(|to| value.inherit(to));
                Ok((value, 4 * bytes.len()))
            })
            .await
    }

    /// A manifest of any kind. With no id, it is the empty one.
    pub async fn manifest<T: Stored + Default>(
        &self,
        shard: Option<ShardId>,
        id: Option<ObjectId>,
    ) -> Outcome<Arc<T>> {
        match id {
            Some(id) if id.inherited.is_some() => {
                self.get_as(CacheKey::Inherited(id), id.path(shard, Kind::Manifest)).await
            }
            Some(id) => self.get(id.path(shard, Kind::Manifest)).await,
            None => Ok(Arc::default()),
        }
    }

    pub async fn put_manifest<T: Stored>(
        &self,
        shard: ShardId,
        id: ObjectId,
        value: T,
    ) -> Outcome<()> {
        let (path, bytes) = (id.path(Some(shard), Kind::Manifest), value.encode());
        self.cache.keep(CacheKey::Object(path.clone()), Arc::new(value), 4 * bytes.len());
        self.put(&path, bytes).await
    }

    pub async fn apps(&self, head: &Head) -> Outcome<Arc<Apps>> {
        let load = async {
            let directory: Arc<Directory> = self.manifest(None, head.apps).await?;
            let index = async |(app, id)| Outcome::Ok((app, self.manifest(None, Some(id)).await?));
            let indexes: Vec<_> = directory.iter().copied().map(index).collect();
            let indexes = futures::stream::iter(indexes).buffered(CONCURRENCY).try_collect();
            Ok((Apps(indexes.await?), 1024 * directory.len()))
        };
        self.cache.get_or_load(CacheKey::Apps(head.apps), load).await
    }

    /// `None` if the store has no lake.
    pub async fn read_head(&self) -> Outcome<Option<(Arc<Head>, Tag)>> {
        let path = HEAD_PATH.into();
        let (bytes, tag) = match self.whole(&path).await {
            Err(Fault::Gone(_)) => {
                self.canvass.iter().for_each(|it| it.saw(&Head::default()));
                return Ok(None);
            }
            other => other?,
        };
        let head = Arc::new(Head::decode_checked(&bytes).map_err(|e| Fault::unreadable(&path, e))?);
        head.version.check_is_known().map_err(|why| Fault::unreadable(&path, why))?;
        if self.check_owner(&head).is_ok() {
            self.canvass.iter().for_each(|it| it.saw(&head));
            self.note(&head);
            self.cache.disk.iter().for_each(|disk| disk.note_head_read());
        }
        Ok(Some((head, tag.ok_or_else(|| Fault::unreadable(&path, "it has no ETag"))?)))
    }

    pub fn check_owner(&self, head: &Head) -> Result<(), Error> {
        head.check_owner(self.cluster, self.is_inherited.load(Relaxed))
    }

    /// With `may_found`, the caller would make a new lake if there is none.
    pub async fn read_state(&self, may_found: bool) -> Outcome<Option<(State, Tag)>> {
        let Some((head, tag)) = self.read_head().await? else {
            // A new lake would take an old one's files for orphans, and delete them.
            return match !may_found || self.list(SHARDS_FOLDER).await?.is_empty() {
                true => Ok(None),
                false => Err(Fault::unreadable(
                    &HEAD_PATH.into(),
                    "it is missing, though the lake has files: restore it, or use an empty bucket",
                )),
            };
        };
        let is_ours = head.check_cluster(self.cluster).is_ok();
        let apps = if is_ours { self.apps(&head).await? } else { Arc::default() };
        Ok(Some((State { apps, head }, tag)))
    }

    /// `None` if another node came first. After an error the commit may still have happened, or may yet.
    pub async fn commit(&self, commit: Commit) -> Outcome<Option<Tag>> {
        let puts =
            commit.objects.into_iter().map(async |(path, bytes)| self.put(&path, bytes).await);
        let puts: Vec<_> = puts.collect();
        futures::stream::iter(puts)
            .buffer_unordered(COMMIT_CONCURRENCY)
            .try_collect::<()>()
            .await?;
        let mode = match commit.condition {
            Condition::Absent => PutMode::Create,
            Condition::Matches(tag) => {
                // MinIO lets `If-Match` succeed on a key that has been deleted.
                match self.find(&HEAD_PATH.into()).await {
                    Err(Fault::Gone(_)) => return Ok(None),
                    Err(fault) => return self.note_put(Err(fault)),
                    Ok(()) => {}
                }
                PutMode::Update(UpdateVersion { e_tag: Some(tag), version: None })
            }
            Condition::None => PutMode::Overwrite,
        };
        let (path, bytes) = (HEAD_PATH.into(), commit.state.head.encode());
        metrics::gauge!("tidewater_lake_head_bytes").set(bytes.len() as f64);
        let options = PutOptions { mode, extensions: HEAD_PUT.into(), ..PutOptions::default() };
        let put = request("put", &path, async {
            use object_store::Error::{AlreadyExists, Precondition};
            match self.store.put_opts(&path, bytes.into(), racing(options)).await {
                Err(AlreadyExists { .. } | Precondition { .. }) => Ok(None),
                put => put.map(Some),
            }
        });
        let Some(put) = self.note_put(put.await)? else { return Ok(None) };
        let tag = put.e_tag.ok_or_else(|| Fault::unreadable(&path, "it has no ETag"))?;
        self.note(&commit.state.head);
        self.canvass.iter().for_each(Canvass::committed);
        Ok(Some(tag))
    }

    fn note(&self, head: &Arc<Head>) {
        let mut latest = self.latest.lock();
        if head.snapshot > latest.snapshot {
            // The numbers of lost records and versions are given out again.
            let was_reseeded = head.reseeded_at() != latest.reseeded_at();
            let [cleared, was_cleared] =
                [head, &*latest].map(|it| (it.erasures.cleared_to, it.erasures.held()));
            if was_reseeded || cleared != was_cleared {
                self.cache.clear();
            }
            *latest = head.clone();
        }
    }

    /// The newest `head` that this node has seen. There may be a newer one.
    pub fn latest(&self) -> Arc<Head> {
        self.latest.lock().clone()
    }

    /// A `head` whose read began after this call did. Callers that wait together share one read.
    pub async fn newest(&self) -> Outcome<Arc<Head>> {
        let asked = Instant::now();
        let mut shared = self.shared_read.lock().await;
        if let Some((_, head)) = shared.as_ref().filter(|(began, _)| *began > asked) {
            return head.clone();
        }
        let began = Instant::now();
        let head = self.read_sound_head().await;
        *shared = Some((began, head.clone()));
        head
    }

    /// Fails while this node may have missed snapshots that the store has lost.
    pub async fn assure(&self) -> Result<(), Error> {
        match self.canvass.as_ref().filter(|_| !planted("commit-behind-the-edges")) {
            Some(canvass) => canvass.assure(&self.heard).await,
            None => Ok(()),
        }
    }

    /// Whether ids that follow on from the store's may have been given out already.
    pub fn must_jump(&self) -> bool {
        self.canvass.as_ref().is_some_and(|it| !it.has_run_on())
    }

    async fn read_sound_head(&self) -> Outcome<Arc<Head>> {
        let give_up = Instant::now() + FIRST_COMMIT.1;
        loop {
            let assured = self.assure().await;
            let must_jump = self.must_jump();
            let head = self.read_unrefuted_head().await?;
            assured?;
            if !must_jump || head.lineage.is_none() {
                return Ok(head);
            } else if Instant::now() >= give_up {
                let message = "the lake has not committed since this node started: try again";
                return Err(Code::Unavailable.error(message).into());
            } else if self.must_jump() {
                tokio::time::sleep(FIRST_COMMIT.0).await;
            }
        }
    }

    pub async fn read_unrefuted_head(&self) -> Outcome<Arc<Head>> {
        let seen = self.latest().heard().max(*self.heard.lock());
        let mut verdict = self.verdict.subscribe();
        let head = self.read_head().await?.map(|(head, _)| head).unwrap_or_default();
        self.check_owner(&head)?;
        if head.lacks(seen) {
            return Err(behind_error(&head, seen).into());
        }
        let _ = verdict.wait_for(Option::is_some).await;
        self.note(&head);
        self.trouble().map_or_else(|| Ok(self.latest()), |trouble| Err(trouble.error.into()))
    }

    pub fn trouble(&self) -> Option<Trouble> {
        self.verdict.borrow().clone()?.err()
    }

    /// Whether the store has been judged, and its history up to this time is the cluster's.
    pub fn is_sound_at(&self, time: Timestamp) -> bool {
        let verdict = self.verdict.borrow();
        verdict.as_ref().is_some_and(|it| it.as_ref().err().is_none_or(|it| time <= it.sound_until))
    }

    /// A `head` that has the given snapshot, if there is one.
    pub async fn at_least(&self, snapshot: SnapshotId) -> Outcome<Arc<Head>> {
        match self.latest() {
            head if head.snapshot >= snapshot && !head.shards.is_empty() => Ok(head),
            _ => self.newest().await,
        }
    }

    /// Runs a read against `head`, and again against a newer one each time it misses an object.
    pub async fn planned<T, Read: Future<Output = Outcome<T>>>(
        &self,
        snapshot: SnapshotId,
        read: impl Fn(Arc<Head>) -> Read,
    ) -> Outcome<T> {
        let (mut head, mut missed) = (self.at_least(snapshot).await?, Missed::default());
        loop {
            match read(head).await {
                Err(fault) => head = missed.replan(self, fault).await?,
                done => return done,
            }
        }
    }
}

async fn request<T>(
    verb: &'static str,
    path: &Path,
    request: impl Future<Output = object_store::Result<T>>,
) -> Outcome<T> {
    metrics::counter!("tidewater_lake_store_requests_total", "verb" => verb).increment(1);
    request.await.map_err(|cause| match cause {
        object_store::Error::NotFound { .. } => Fault::Gone(path.clone()),
        cause => {
            let message = format!("{FAILED_TO} {verb} {path} ({cause}): try again");
            Code::Unavailable.error(message).into()
        }
    })
}

/// Only `head` changes, and its put is conditional, so a late copy of a put replaces nothing newer.
fn racing(mut options: PutOptions) -> PutOptions {
    options.extensions.insert(MayRace);
    options
}

fn get_options(path: &Path) -> GetOptions {
    let extensions = if path.as_ref() == HEAD_PATH { HEAD_READ.into() } else { Default::default() };
    GetOptions { extensions, ..GetOptions::default() }
}

/// A store answers a range that runs past an object's end with what there is.
pub(crate) async fn get_exactly(
    store: &dyn ObjectStore,
    path: &Path,
    range: Range<u64>,
) -> object_store::Result<Bytes> {
    let bytes = store.get_range(path, range.clone()).await?;
    let short = || object_store::Error::Generic { store: "S3", source: PAST_THE_END.into() };
    (bytes.len() as u64 == range.end - range.start).then_some(bytes).ok_or_else(short)
}

/// The objects that one read has missed.
#[derive(Default)]
pub(crate) struct Missed(Vec<Path>);

impl Missed {
    const MOST: usize = 100;

    /// The `head` to plan from next. An object that a newer `head` still names is really lost. Once it is
    /// listed as that, one more try may do without it.
    pub async fn replan(&mut self, objects: &Objects, fault: Fault) -> Outcome<Arc<Head>> {
        match fault {
            Fault::Gone(path) if self.0.iter().filter(|it| **it == path).count() > 1 => {
                Err(objects.damage.note_missing(&path).into())
            }
            Fault::Gone(path) if self.0.len() < Self::MOST => {
                metrics::counter!("tidewater_lake_replans_total").increment(1);
                if self.0.contains(&path) {
                    objects.damage.note_missing(&path);
                }
                self.0.push(path);
                objects.newest().await
            }
            fault => Err(fault),
        }
    }
}
