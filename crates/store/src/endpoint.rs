//! One S3 endpoint, with `dev`'s cuts and injected latency. Each request to it is sent once.

use crate::failure::failed;
use crate::http::Http;
use crate::keys::Keys;
use crate::listing;
use crate::probe::OwedProbe;
use object_store::aws::{AmazonS3, AmazonS3Builder, AwsCredentialProvider, Checksum};
use object_store::{ObjectStore, Result, RetryConfig};
use std::{io, sync::Arc, time::Duration};
use tidewater_model::NodeId;
use tidewater_model::config::{ClusterConfig, Role};
use tidewater_net::Net;

/// Stands for a store that isn't one of the cluster's nodes, in the list of cut links.
pub const EXTERNAL_STORE: NodeId = NodeId(0);
/// How long a request takes to fail on a link that is cut.
const CUT_TIME: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct Endpoint {
    pub store: Arc<dyn ObjectStore>,
    /// This node's network, and the node at the other end.
    pub link: Option<(Net, NodeId)>,
    pub owed_probe: Option<Arc<OwedProbe>>,
}

impl Endpoint {
    pub fn all(config: &ClusterConfig, net: Option<&Net>) -> io::Result<Vec<Self>> {
        let keys = Keys::provider(config)?;
        let http = Arc::new(Http::new(config, net)?);
        let endpoint = |url: &String| {
            let node = config.with_role(Role::Store).find(|node| config.url(node) == *url);
            let store = Arc::new(s3(config, &keys, &http, url, node.is_some())?);
            let node = node.map_or(EXTERNAL_STORE, |node| node.id);
            Ok(Self { store, link: net.map(|net| (net.clone(), node)), owed_probe: None })
        };
        config.store.endpoints.iter().map(endpoint).collect()
    }

    /// A link that is cut while the request is out loses the reply, as a real one would.
    pub async fn request<T>(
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
        let Some((net, node)) = &self.link else { return Ok(()) };
        let latency_ms = net.config().store.latency_ms;
        if latency_ms > 0 {
            tokio::time::sleep(Duration::from_millis(latency_ms.into()) / 2).await;
        }
        if net.is_cut(*node) {
            tokio::time::sleep(CUT_TIME).await;
            return Err(failed("the link is cut"));
        }
        Ok(())
    }
}

fn s3(
    config: &ClusterConfig,
    keys: &AwsCredentialProvider,
    http: &Arc<Http>,
    url: &str,
    is_embedded: bool,
) -> io::Result<AmazonS3> {
    let builder = AmazonS3Builder::new()
        .with_endpoint(url)
        .with_bucket_name(&config.store.bucket)
        .with_region(&config.store.region)
        .with_credentials(keys.clone())
        .with_checksum_algorithm(Checksum::SHA256)
        // Some stores check only the signed hash, which is the same number. Ours would check both.
        .with_unsigned_payload(is_embedded)
        .with_allow_http(url.starts_with("http://"))
        .with_http_connector(listing::Connector(http.clone()))
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    Ok(builder.build()?)
}
