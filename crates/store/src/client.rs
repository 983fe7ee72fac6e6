//! The one way to the store. Every request has a time limit, and is repeated after a failure that
//! may pass, so that no caller needs a timeout or a loop of its own.
//!
//! Requests run on the runtime that made the client, whoever asks, so that busy query threads never
//! hold up a pooled connection. A get returns only once its whole body has come.

use crate::endpoint::Endpoint;
use crate::failure::{failed, late, within};
use crate::probe::OwedProbe;
use crate::stragglers::{Kind, MayRace, Stragglers};
use crate::throttle::{Throttle, is_first_in_line};
use crate::tries::{Limit, Tries};
use crate::uploads::Uploads;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::*;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::{fmt, io, sync::Arc, time::Duration};
use tidewater_model::config::ClusterConfig;
use tidewater_net::Net;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

/// As many as S3 lists or deletes in one request.
const PAGE_KEYS: usize = 1000;
/// A probe has 32 connections.
const PROBES_AT_ONCE: usize = 16;

/// Waits until the store answers, and refuses it unless it passes the [`probe`](crate::probe). A store
/// that is too full for that may be read and freed, and takes no put until it has passed.
pub async fn connect(net: &Net) -> io::Result<Arc<dyn ObjectStore>> {
    let config = net.config();
    let mut endpoints = Endpoint::all(&config, Some(net))?;
    let probe = async |(url, endpoint): (&String, &mut Endpoint)| {
        let alone = under_prefix(&config, vec![endpoint.clone()]);
        let refusal = |cause| io::Error::other(format!("can't use the store at {url}: {cause}"));
        endpoint.owed_probe = OwedProbe::unless_passed(alone).await.map_err(refusal)?.map(Arc::new);
        io::Result::Ok(())
    };
    let probes = Vec::from_iter(config.store.endpoints.iter().zip(&mut endpoints).map(probe));
    stream::iter(probes).buffer_unordered(PROBES_AT_ONCE).try_collect::<()>().await?;
    Ok(under_prefix(&config, endpoints))
}

/// For reading from outside the cluster. It writes nothing, and so is not probed.
pub fn open(config: &ClusterConfig) -> io::Result<Arc<dyn ObjectStore>> {
    Ok(under_prefix(config, Endpoint::all(config, None)?))
}

/// The client of a store that is not reached by S3, such as one in memory.
pub fn client_of(store: Arc<dyn ObjectStore>) -> Arc<dyn ObjectStore> {
    Arc::new(Client::new(vec![Endpoint { store, link: None, owed_probe: None }]))
}

fn under_prefix(config: &ClusterConfig, endpoints: Vec<Endpoint>) -> Arc<dyn ObjectStore> {
    Arc::new(PrefixStore::new(Client::new(endpoints), &*config.store.prefix))
}

#[derive(Clone)]
struct Client {
    /// Each key lives at one of these, chosen by its hash.
    endpoints: Arc<[Endpoint]>,
    uploads: Arc<Uploads>,
    stragglers: Arc<Stragglers>,
    throttle: Arc<Throttle>,
    runtime: tokio::runtime::Handle,
}

impl Client {
    fn new(endpoints: Vec<Endpoint>) -> Self {
        let (uploads, runtime) = (Arc::new(Uploads::new()), tokio::runtime::Handle::current());
        let (stragglers, throttle) = (Arc::default(), Arc::new(Throttle::new()));
        Self { endpoints: endpoints.into(), uploads, stragglers, throttle, runtime }
    }

    fn place(&self, key: &Path) -> usize {
        crc32fast::hash(key.as_ref().as_bytes()) as usize % self.endpoints.len()
    }

    async fn run<T: Send + 'static>(
        &self,
        limit: Option<Limit>,
        request: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let task = self.runtime.spawn(async move {
            match limit {
                Some(Limit::Time(time)) => within(time, request).await,
                Some(Limit::OneTry) | None => request.await,
            }
        });
        AbortOnDropHandle::new(task).await.map_err(failed)?
    }

    async fn get_whole(self, key: Path, options: GetOptions, is_first: bool) -> Result<GetResult> {
        let asked = Instant::now();
        let turn = match options.range {
            Some(_) => Some(self.throttle.turn(is_first).await),
            None => None,
        };
        let endpoint = &self.endpoints[self.place(&key)];
        let get = async |time| {
            let get = || endpoint.request("get", endpoint.store.get_opts(&key, options.clone()));
            let got = within(time, self.stragglers.race(Some(Kind::Get), get)).await?;
            self.uploads.note_read();
            if options.head {
                return Ok(got);
            }
            let (meta, range, attributes) =
                (got.meta.clone(), got.range.clone(), got.attributes.clone());
            let crossing = Duration::from_secs((range.end - range.start) >> 20);
            let body = within(time + crossing, got.bytes()).await?;
            let payload = GetResultPayload::Stream(stream::iter([Ok(body)]).boxed());
            Ok(GetResult { payload, meta, range, attributes })
        };
        let tries = Tries::up_to(options.extensions.get().copied());
        let got = tries.repeat_get((&self.throttle, asked), get).await?;
        turn.inspect(|_| self.throttle.note_served());
        Ok(got)
    }

    async fn put_whole(self, key: Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        if let Some(owed) = &self.endpoints[self.place(&key)].owed_probe {
            owed.pass().await?;
        }
        let (bytes, mut tries) =
            (body.content_length(), Tries::up_to(opts.extensions.get().copied()));
        let kind = opts.extensions.get::<MayRace>().and(Kind::of_put(bytes));
        loop {
            let upload = self.uploads.begin(bytes, tries.time()).await;
            let sent = AtomicU32::new(0);
            let put = self.stragglers.race(kind, || self.put_once(&key, &body, &opts, &sent));
            let put = tokio::select! {
                put = within(upload.timeout, put) => put,
                waited = self.uploads.until_lost(&upload) => Err(late(waited)),
            };
            self.uploads.end(upload, put.is_ok());
            tries.are_in_doubt |= sent.load(Relaxed) > 1;
            match put {
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. })
                    if tries.are_in_doubt =>
                {
                    return self.clone().find_own_put(key, body).await;
                }
                Err(error) => tries.after(error).await?,
                done => return done,
            }
        }
    }

    /// `sent` counts the tries that race each other.
    async fn put_once(
        &self,
        key: &Path,
        body: &PutPayload,
        opts: &PutOptions,
        sent: &AtomicU32,
    ) -> Result<PutResult> {
        metrics::counter!("tidewater_store_put_bytes_total")
            .increment(body.content_length() as u64);
        sent.fetch_add(1, Relaxed);
        let endpoint = &self.endpoints[self.place(key)];
        let put = endpoint.store.put_opts(key, body.clone(), opts.clone());
        match endpoint.request("put", put).await {
            Err(Error::AlreadyExists { .. } | Error::Precondition { .. })
                if sent.load(Relaxed) > 1 =>
            {
                self.clone().find_own_put(key.clone(), body.clone()).await
            }
            outcome => outcome,
        }
    }

    /// A conditional put that is repeated may lose to its own first try, which the object then shows.
    /// Other bytes prove nothing, as they may have replaced these.
    async fn find_own_put(self, key: Path, body: PutPayload) -> Result<PutResult> {
        let unknown = || failed("a put went unanswered, and may have taken effect");
        let found =
            self.get_whole(key, GetOptions::default(), true).await.map_err(|_| unknown())?;
        let (e_tag, version) = (found.meta.e_tag.clone(), found.meta.version.clone());
        let is_own = found.bytes().await? == bytes::Bytes::from(body);
        is_own.then_some(PutResult { e_tag, version }).ok_or_else(unknown)
    }

    /// An endpoint lists its keys in order, so a listing that breaks off goes on after the last.
    fn list_after(
        &self,
        prefix: Option<&Path>,
        after: Option<&Path>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let listings = self.endpoints.iter().map(|endpoint| Listing {
            endpoint: endpoint.clone(),
            prefix: prefix.cloned(),
            after: after.cloned(),
            rest: None,
        });
        let client = self.clone();
        let pages = stream::iter(listings.collect::<Vec<_>>()).flat_map(move |listing| {
            let client = client.clone();
            stream::try_unfold(listing, move |listing| {
                let client = client.clone();
                async move { client.run(None, listing.next_page()).await }
            })
        });
        pages.map_ok(|page| stream::iter(page).map(Ok)).try_flatten().boxed()
    }

    /// Each key that is gone, and an error for each key or request that failed.
    async fn delete_all(self, keys: Vec<Path>) -> Result<Vec<Result<Path>>> {
        let mut outcomes = Vec::new();
        for (place, endpoint) in self.endpoints.iter().enumerate() {
            let here: Vec<_> = keys.iter().filter(|k| self.place(k) == place).cloned().collect();
            if !here.is_empty() {
                let delete =
                    |time| within(time, endpoint.request("delete", delete(endpoint, &here)));
                let deleted = Tries::default().repeat(delete).await;
                outcomes.extend(deleted.unwrap_or_else(|error| vec![Err(error)]));
            }
        }
        Ok(outcomes)
    }
}

/// The library reports a request that failed as a whole by one error, in place of all the keys.
async fn delete(endpoint: &Endpoint, keys: &[Path]) -> Result<Vec<Result<Path>>> {
    let keys = stream::iter(keys.to_vec()).map(Ok).boxed();
    let mut outcomes: Vec<_> = endpoint.store.delete_stream(keys).collect().await;
    match outcomes[..] {
        [Err(_)] => outcomes.remove(0).map(|_| Vec::new()),
        _ => Ok(outcomes),
    }
}

/// What is left to list at one endpoint.
struct Listing {
    endpoint: Endpoint,
    prefix: Option<Path>,
    after: Option<Path>,
    /// `None` before the first try, and after one that failed.
    rest: Option<BoxStream<'static, Vec<Result<ObjectMeta>>>>,
}

impl Listing {
    async fn next_page(mut self) -> Result<Option<(Vec<ObjectMeta>, Self)>> {
        let mut tries = Tries::default();
        loop {
            match within(tries.time(), self.try_next_page()).await {
                Ok(page) => return Ok(page.map(|page| (page, self))),
                Err(error) => tries.after(error).await?,
            }
        }
    }

    async fn try_next_page(&mut self) -> Result<Option<Vec<ObjectMeta>>> {
        let (Endpoint { store, .. }, prefix) = (&self.endpoint, self.prefix.as_ref());
        let (page, rest) = match self.rest.take() {
            Some(rest) => rest.into_future().await,
            None => {
                let all = match &self.after {
                    Some(after) => store.list_with_offset(prefix, after),
                    None => store.list(prefix),
                };
                let first = all.ready_chunks(PAGE_KEYS).boxed().into_future();
                self.endpoint.request("list", async { Ok(first.await) }).await?
            }
        };
        let Some(page) = page else { return Ok(None) };
        let page: Vec<_> = page.into_iter().collect::<Result<_>>()?;
        (self.after, self.rest) = (page.last().map(|it| it.location.clone()), Some(rest));
        Ok(Some(page))
    }
}

fn unsupported<T>(what: &str) -> Result<T> {
    Err(Error::NotSupported { source: format!("the lake's store has no {what}").into() })
}

#[async_trait::async_trait]
impl ObjectStore for Client {
    async fn put_opts(&self, key: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        let limit = opts.extensions.get().copied();
        self.run(limit, self.clone().put_whole(key.clone(), body, opts)).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let limit = options.extensions.get().copied();
        self.run(limit, self.clone().get_whole(key.clone(), options, is_first_in_line())).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let client = self.clone();
        let batches = keys.try_chunks(PAGE_KEYS).map_err(|error| error.1);
        let deleted = batches.and_then(move |keys| {
            let client = client.clone();
            async move { client.run(None, client.clone().delete_all(keys)).await }
        });
        deleted.map_ok(stream::iter).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_after(prefix, None)
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_after(prefix, Some(offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut all = ListResult { common_prefixes: Vec::new(), objects: Vec::new() };
        for endpoint in self.endpoints.iter() {
            let list = || endpoint.request("list", endpoint.store.list_with_delimiter(prefix));
            let some = Tries::default().repeat(|time| within(time, list())).await?;
            all.common_prefixes.extend(some.common_prefixes);
            all.objects.extend(some.objects);
        }
        all.common_prefixes.sort();
        all.common_prefixes.dedup();
        Ok(all)
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unsupported("multipart uploads")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unsupported("copies")
    }
}

impl fmt::Display for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the lake's store")
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
