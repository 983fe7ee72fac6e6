//! The lake's view of its store: one or more S3 endpoints, with `dev`'s cuts and injected latency.
//!
//! A conditional put is sent once, because a retry could conflict with its own first attempt.

use crate::keys::Keys;
use crate::listing;
use crate::probe::{patiently, probe};
use futures::FutureExt;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredentialProvider};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::*;
use std::{fmt, io, sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_net::{Net, tls};

/// Stands for a store that isn't one of the cluster's nodes, in the list of cut links.
pub const EXTERNAL_STORE: NodeId = NodeId(0);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// It covers the whole body. The lake allows its largest files more than the library's 30 s, and
/// keeps shorter limits of its own for the rest.
const REQUEST_TIME: Duration = Duration::from_secs(3600);

/// Waits until the store answers, and refuses it unless it passes the [`probe`](crate::probe).
pub async fn connect(net: &Net) -> io::Result<Arc<dyn ObjectStore>> {
    let config = net.config();
    let endpoints = endpoints(&config, Some(net))?;
    for (url, endpoint) in config.store.endpoints.iter().zip(&endpoints) {
        let alone = within(&config, vec![endpoint.clone()]);
        let passed = patiently(|| probe(&alone)).await;
        passed
            .map_err(|cause| io::Error::other(format!("can't use the store at {url}: {cause}")))?;
    }
    Ok(within(&config, endpoints))
}

/// For reading from outside the cluster. It writes nothing, and so is not probed.
pub fn open(config: &ClusterConfig) -> io::Result<Arc<dyn ObjectStore>> {
    Ok(within(config, endpoints(config, None)?))
}

fn within(config: &ClusterConfig, endpoints: Vec<Endpoint>) -> Arc<dyn ObjectStore> {
    Arc::new(PrefixStore::new(Store(endpoints.into()), &*config.store.prefix))
}

fn endpoints(config: &ClusterConfig, net: Option<&Net>) -> io::Result<Vec<Endpoint>> {
    let keys = Keys::provider(config)?;
    let endpoint = |url: &String| {
        let node = config.with_role(Role::Store).find(|node| config.url(node) == *url);
        Ok(Endpoint {
            node: node.map_or(EXTERNAL_STORE, |node| node.id),
            retrying: client(config, &keys, url, 2)?,
            once: client(config, &keys, url, 0)?,
            net: net.cloned(),
        })
    };
    config.store.endpoints.iter().map(endpoint).collect()
}

fn client(
    config: &ClusterConfig,
    keys: &AwsCredentialProvider,
    url: &str,
    retries: usize,
) -> io::Result<AmazonS3> {
    let mut options = ClientOptions::new()
        .with_allow_http(url.starts_with("http://"))
        .with_connect_timeout(Duration::from_secs(3))
        .with_timeout(REQUEST_TIME)
        .with_pool_idle_timeout(Duration::from_secs(15));
    if config.dev.is_none() {
        let authority = std::fs::read(config.keys.join(tls::AUTHORITY_FILE))?;
        options = options.with_root_certificate(Certificate::from_pem(&authority)?);
    }
    let builder = AmazonS3Builder::new()
        .with_endpoint(url)
        .with_bucket_name(&config.store.bucket)
        .with_region(&config.store.region)
        .with_credentials(keys.clone())
        // Hashing each body protects nothing more once TLS or loopback carries it.
        .with_unsigned_payload(config.dev.is_some() || url.starts_with("https://"))
        .with_client_options(options)
        .with_http_connector(listing::Connector)
        .with_retry(RetryConfig { max_retries: retries, ..RetryConfig::default() });
    Ok(builder.build()?)
}

#[derive(Clone)]
struct Endpoint {
    node: NodeId,
    retrying: AmazonS3,
    once: AmazonS3,
    net: Option<Net>,
}

impl Endpoint {
    /// A link that is cut while the request is out loses the reply, as a real one would.
    async fn request<T>(
        &self,
        kind: &'static str,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        metrics::counter!("tidewater_store_requests_total", "kind" => kind).increment(1);
        self.cross_link().await?;
        let reply = request.await;
        self.cross_link().await.and(reply)
    }

    async fn cross_link(&self) -> Result<()> {
        let Some(net) = &self.net else { return Ok(()) };
        let latency_ms = net.config().store.latency_ms;
        if latency_ms > 0 {
            tokio::time::sleep(Duration::from_millis(latency_ms.into()) / 2).await;
        }
        if net.is_cut(self.node) {
            tokio::time::sleep(RETRY_PAUSE).await;
            return Err(Error::Generic { store: "S3", source: "the link is cut".into() });
        }
        Ok(())
    }
}

/// Each key lives at one endpoint, chosen by its hash.
#[derive(Clone)]
struct Store(Arc<[Endpoint]>);

impl Store {
    fn place(&self, key: &Path) -> usize {
        crc32fast::hash(key.as_ref().as_bytes()) as usize % self.0.len()
    }

    fn list_each(
        &self,
        list: impl Fn(&AmazonS3) -> BoxStream<'static, Result<ObjectMeta>>,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let lists = self.0.iter().cloned().map(|endpoint| {
            let objects = list(&endpoint.retrying);
            async move { endpoint.request("list", async { Ok(objects) }).await }
        });
        stream::iter(lists.collect::<Vec<_>>()).then(|list| list).try_flatten().boxed()
    }

    /// Each key that is gone, and an error for each key or request that failed.
    async fn delete_all(self, keys: Vec<Path>) -> Vec<Result<Path>> {
        let mut outcomes = Vec::new();
        for (place, endpoint) in self.0.iter().enumerate() {
            let here: Vec<_> = keys.iter().filter(|k| self.place(k) == place).cloned().collect();
            let deleted = endpoint.retrying.delete_stream(stream::iter(here).map(Ok).boxed());
            let deleted = endpoint.request("delete", deleted.collect::<Vec<_>>().map(Ok)).await;
            outcomes.extend(deleted.unwrap_or_else(|error| vec![Err(error)]));
        }
        outcomes
    }
}

fn unsupported<T>(what: &str) -> Result<T> {
    Err(Error::NotSupported { source: format!("the lake's store has no {what}").into() })
}

#[async_trait::async_trait]
impl ObjectStore for Store {
    async fn put_opts(&self, key: &Path, body: PutPayload, opts: PutOptions) -> Result<PutResult> {
        let endpoint = &self.0[self.place(key)];
        let client = match opts.mode {
            PutMode::Overwrite => &endpoint.retrying,
            PutMode::Create | PutMode::Update(_) => &endpoint.once,
        };
        metrics::counter!("tidewater_store_put_bytes_total")
            .increment(body.content_length() as u64);
        endpoint.request("put", client.put_opts(key, body, opts)).await
    }

    async fn get_opts(&self, key: &Path, options: GetOptions) -> Result<GetResult> {
        let endpoint = &self.0[self.place(key)];
        endpoint.request("get", endpoint.retrying.get_opts(key, options)).await
    }

    fn delete_stream(
        &self,
        keys: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let store = self.clone();
        let batches = keys.try_chunks(1000).map_err(|error| error.1);
        let deleted = batches.and_then(move |keys| store.clone().delete_all(keys).map(Ok));
        deleted.map_ok(stream::iter).try_flatten().boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_each(|client| client.list(prefix))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        self.list_each(|client| client.list_with_offset(prefix, offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let mut all = ListResult { common_prefixes: Vec::new(), objects: Vec::new() };
        for endpoint in self.0.iter() {
            let some = endpoint.request("list", endpoint.retrying.list_with_delimiter(prefix));
            let some = some.await?;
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

impl fmt::Display for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the lake's store")
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
