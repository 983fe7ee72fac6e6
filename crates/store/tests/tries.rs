//! What the client does about requests that fail, on a clock that only moves when all else waits.

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;
use parking_lot::Mutex;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tidewater_store::{Limit, client_of};
use tokio::time::Instant;

#[derive(Clone, Copy, Debug)]
enum Fate {
    Done,
    Hangs,
    /// Refused with this status and code.
    Refused(u16, &'static str),
    /// It takes effect, and then the connection breaks.
    AnswerLost,
}

const SLOW_DOWN: Fate = Fate::Refused(503, "SlowDown");

/// Each request, listed key and get's body meets the next fate.
#[derive(Clone, Debug, Default)]
struct Scripted {
    objects: Arc<InMemory>,
    fates: Arc<Mutex<VecDeque<Fate>>>,
}

impl Scripted {
    async fn suffer<T>(self, request: impl Future<Output = Result<T>>) -> Result<T> {
        let failure = |text: String| Error::Generic { store: "test", source: text.into() };
        let fate = self.fates.lock().pop_front();
        match fate.unwrap_or(Fate::Done) {
            Fate::Done => request.await,
            Fate::Hangs => std::future::pending().await,
            Fate::Refused(status, code) => {
                Err(failure(format!("status code: {status}: <Code>{code}</Code>")))
            }
            Fate::AnswerLost => request.await.and(Err(failure("HTTP error: reset".into()))),
        }
    }

    fn each<T: Send + 'static>(
        &self,
        items: BoxStream<'static, Result<T>>,
    ) -> BoxStream<'static, Result<T>> {
        let me = self.clone();
        items.then(move |item| me.clone().suffer(async { item })).boxed()
    }
}

impl std::fmt::Display for Scripted {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("a scripted store")
    }
}

#[async_trait::async_trait]
impl ObjectStore for Scripted {
    async fn put_opts(&self, key: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        self.clone().suffer(self.objects.put_opts(key, body, opts)).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let got = self.clone().suffer(self.objects.get_opts(key, options)).await?;
        let (meta, range, attributes) =
            (got.meta.clone(), got.range.clone(), got.attributes.clone());
        let payload = GetResultPayload::Stream(self.each(got.into_stream()));
        Ok(GetResult { payload, meta, range, attributes })
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.objects.delete_stream(self.each(keys))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each(self.objects.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.each(self.objects.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!()
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!()
    }
}

/// A client, and a way to say what its next requests meet. That returns how many fates were unmet.
fn scripted() -> (Arc<dyn ObjectStore>, impl Fn(&[Fate]) -> usize) {
    let store = Scripted::default();
    let client = client_of(Arc::new(store.clone()));
    (client, move |fates| {
        std::mem::replace(&mut *store.fates.lock(), fates.iter().copied().collect()).len()
    })
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_request_outlasts_a_failure_that_passes() {
    let ((store, next), key) = (scripted(), Path::from("a"));
    let damaged = Fate::Refused(400, "BadDigest");
    for fate in
        [Fate::Hangs, SLOW_DOWN, Fate::Refused(500, "InternalError"), damaged, Fate::AnswerLost]
    {
        next(&[fate]);
        let put = store.put_opts(&key, "one".into(), PutMode::Create.into()).await.unwrap();
        next(&[fate]);
        store.put_opts(&key, "two".into(), PutMode::Update(put.into()).into()).await.unwrap();
        next(&[fate]);
        store.put(&key, "three".into()).await.unwrap();
        for fates in [&[fate][..], &[Fate::Done, fate]] {
            next(fates);
            assert_eq!(store.get(&key).await.unwrap().bytes().await.unwrap(), "three");
        }
        next(&[fate]);
        assert_eq!(store.list(None).try_collect::<Vec<_>>().await.unwrap().len(), 1);
        next(&[fate]);
        store.delete(&key).await.unwrap();
        assert_eq!(next(&[]), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_store_that_never_answers_fails_each_request_in_half_a_minute() {
    let ((store, next), key) = (scripted(), Path::from("a"));
    store.put(&key, "".into()).await.unwrap();
    next(&[Fate::Hangs; 100]);
    let began = Instant::now();
    store.put(&key, "".into()).await.unwrap_err();
    store.get(&key).await.unwrap_err();
    store.list(None).try_collect::<Vec<_>>().await.unwrap_err();
    store.delete(&key).await.unwrap_err();
    assert_eq!(began.elapsed().as_secs(), 4 * 30);

    let extensions = Limit::Time(Duration::from_secs(5)).into();
    store.get_opts(&key, GetOptions { extensions, ..GetOptions::default() }).await.unwrap_err();
    assert_eq!(began.elapsed().as_secs(), 4 * 30 + 5);
}

#[tokio::test(start_paused = true)]
async fn tries_are_few_and_a_lasting_refusal_gets_only_one() {
    let ((store, next), key) = (scripted(), Path::from("a"));
    next(&[SLOW_DOWN; 10]);
    store.put(&key, "".into()).await.unwrap_err();
    assert_eq!(next(&[Fate::Refused(400, "InvalidArgument"); 10]), 6);
    store.put(&key, "".into()).await.unwrap_err();
    assert_eq!(next(&[]), 9);
}

#[tokio::test(start_paused = true)]
async fn a_conditional_put_is_said_to_have_lost_only_if_no_try_can_have_won() {
    let ((store, next), key) = (scripted(), Path::from("a"));
    store.put(&key, "theirs".into()).await.unwrap();
    let create = || store.put_opts(&key, "ours".into(), PutMode::Create.into());
    next(&[SLOW_DOWN]);
    assert!(matches!(create().await, Err(Error::AlreadyExists { .. })));
    next(&[Fate::Hangs]);
    assert!(matches!(create().await, Err(Error::Generic { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_listing_that_breaks_off_goes_on_where_it_was() {
    let (store, next) = scripted();
    let keys: Vec<_> = (0..5_000).map(|n| Path::from(format!("{n:04}"))).collect();
    stream::iter(&keys).for_each(async |key| drop(store.put(key, "".into()).await)).await;
    let page_then_failure = [vec![Fate::Done; 1000], vec![Fate::Hangs]].concat();
    next(&page_then_failure.repeat(4));
    let listed: Vec<_> = store.list(None).map_ok(|it| it.location).try_collect().await.unwrap();
    assert_eq!(listed, keys);
}

#[tokio::test(start_paused = true)]
async fn throttled_reads_slow_down_and_fail_only_once_none_is_served() {
    let ((store, next), key) = (scripted(), Path::from("a"));
    store.put(&key, "abc".into()).await.unwrap();
    let reads = || futures::future::join_all((0..200).map(|_| store.get_range(&key, 1..2)));
    next(&[vec![SLOW_DOWN; 9], vec![Fate::Done; 2]].concat().repeat(200));
    assert!(reads().await.into_iter().all(|it| it.unwrap() == "b"));

    next(&[SLOW_DOWN; 100_000]);
    let began = Instant::now();
    assert!(reads().await.iter().all(Result::is_err));
    assert!((30..35).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}
