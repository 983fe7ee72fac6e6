//! A store in memory that counts requests, and can be slow, fail, or lose its answers.

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;
use tidewater_lake::manifest::{HEAD_PATH, Head, Stored};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    Get,
    Put,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Fate {
    #[default]
    Done,
    Refused,
    /// Applied, and reported as failed.
    AnswerLost,
    /// Takes this long, and is applied half way, even if the caller has given up.
    Slow(Duration),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    pub gets: u64,
    /// Gets that failed.
    pub misses: u64,
    pub puts: u64,

    pub bytes_got: u64,
    pub bytes_put: u64,
}

impl std::ops::AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.gets += more.gets;
        self.misses += more.misses;
        self.puts += more.puts;
        self.bytes_got += more.bytes_got;
        self.bytes_put += more.bytes_put;
    }
}

type Rule = Box<dyn FnMut(Verb, &Path) -> Fate + Send>;

/// One node's way to the objects.
pub struct TestStore {
    pub objects: Arc<InMemory>,
    /// These can't be deleted.
    pub locked: Mutex<Vec<Path>>,
    /// As in MinIO, `If-Match` succeeds on a missing key.
    pub is_lax: AtomicBool,
    rule: Mutex<Rule>,
    counts: Mutex<Counts>,
}

impl TestStore {
    pub fn over(objects: Arc<InMemory>) -> Arc<Self> {
        let rule: Rule = Box::new(|_, _| Fate::Done);
        let (locked, is_lax, counts) = Default::default();
        Arc::new(Self { objects, locked, is_lax, rule: Mutex::new(rule), counts })
    }

    pub fn set(&self, rule: impl FnMut(Verb, &Path) -> Fate + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    /// The counts since the last call.
    pub fn take_counts(&self) -> Counts {
        std::mem::take(&mut self.counts.lock())
    }

    pub async fn peek(&self) -> Option<Head> {
        let bytes = self.objects.get(&HEAD_PATH.into()).await.ok()?.bytes().await.unwrap();
        Some(Head::decode(&bytes).unwrap())
    }

    pub async fn list_all(&self) -> Vec<ObjectMeta> {
        self.objects.list(None).try_collect().await.unwrap()
    }

    async fn suffer<T: Send + 'static>(
        &self,
        verb: Verb,
        path: &Path,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let failure = || Error::Generic { store: "test", source: "injected fault".into() };
        let fate = (self.rule.lock())(verb, path);
        match fate {
            Fate::Done => request.await,
            Fate::Refused => Err(failure()),
            Fate::AnswerLost => request.await.and(Err(failure())),
            Fate::Slow(time) => {
                let applied = tokio::spawn(async move {
                    tokio::time::sleep(time / 2).await;
                    request.await
                });
                tokio::time::sleep(time).await;
                applied.await.map_err(|_| failure())?
            }
        }
    }
}

impl std::fmt::Debug for TestStore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("TestStore")
    }
}

impl std::fmt::Display for TestStore {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Debug::fmt(self, f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for TestStore {
    async fn put_opts(
        &self,
        path: &Path,
        body: PutPayload,
        mut opts: PutOptions,
    ) -> Result<PutResult> {
        if self.is_lax.load(Relaxed) && self.objects.head(path).await.is_err() {
            opts.mode = PutMode::Overwrite;
        }
        {
            let mut counts = self.counts.lock();
            counts.puts += 1;
            counts.bytes_put += body.content_length() as u64;
        }
        let (objects, to) = (self.objects.clone(), path.clone());
        self.suffer(Verb::Put, path, async move { objects.put_opts(&to, body, opts).await }).await
    }

    async fn get_opts(&self, path: &Path, opts: GetOptions) -> Result<GetResult> {
        self.counts.lock().gets += 1;
        let (objects, from) = (self.objects.clone(), path.clone());
        let got = self.suffer(Verb::Get, path, async move { objects.get_opts(&from, opts).await });
        got.await
            .inspect_err(|_| self.counts.lock().misses += 1)
            .inspect(|got| self.counts.lock().bytes_got += got.range.end - got.range.start)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let locked = self.locked.lock().clone();
        let refuse = move |path: Result<Path>| match path {
            Ok(path) if locked.contains(&path) => {
                Err(Error::Generic { store: "test", source: "it is locked".into() })
            }
            other => other,
        };
        self.objects.delete_stream(paths.map(refuse).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.objects.list(prefix)
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, opts: CopyOptions) -> Result<()> {
        self.objects.copy_opts(from, to, opts).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        opts: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, opts).await
    }
}
