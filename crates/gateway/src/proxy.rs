//! Passes the lake's routes from an edge to a lake node, and streams the reply back.
//!
//! A node that is dead, paused or cut off costs a few seconds, and then the next is tried. One that is not ready,
//! as when its disk hangs, comes after all that are. The caller's token goes along, and the lake node checks it again.
//!
//! A request's connection to the lake node counts among the clients' files. The requests that are
//! under way at one node share their checks of it.

use axum::body::Body;
use axum::response::Response;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{self, HOST};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Request, StatusCode};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::config::{NodeConfig, Role};
use tidewater_model::limits::STATEMENT_TIME;
use tidewater_model::{Code, Error, NodeId, Result};
use tidewater_net::{Net, addresses, client_files, tls};
use tokio::sync::SemaphorePermit;
use tokio::time::{sleep, timeout};
use tokio_util::either::Either;

/// What a node is asked first in each round of tries, and how long it may take to answer.
const ROUNDS: [Question; 3] = [
    ("/ready", Duration::from_secs(1)),
    ("/health", Duration::from_secs(1)),
    ("/health", Duration::from_secs(4)),
];
/// A query may run for as long as its node keeps answering these checks.
const CHECK_PERIOD: Duration = Duration::from_secs(2);
const CHECK: Question = ("/health", Duration::from_secs(8));
const NOT_READY: io::ErrorKind = io::ErrorKind::ResourceBusy;
/// How long a node that has stopped listening may go on with its requests.
const STOPPING_TIME: Duration = STATEMENT_TIME.saturating_add(Duration::from_secs(10));

type Question = (&'static str, Duration);
type Sender = SendRequest<Full<Bytes>>;
type Check = BoxFuture<'static, Result<(), io::ErrorKind>>;

#[derive(Clone)]
pub struct Proxy {
    net: Net,
    /// The lake node to try first. It sticks, for warm caches, until that node fails.
    preferred: Arc<AtomicUsize>,
    checks: Arc<Mutex<HashMap<NodeId, WeakShared<Check>>>>,
}

impl Proxy {
    pub fn new(net: Net) -> Self {
        let preferred = Arc::new(AtomicUsize::new(net.me().0 as usize));
        Self { net, preferred, checks: Arc::default() }
    }

    pub async fn forward(&self, mut head: Parts, body: Bytes) -> Result<Response> {
        strip_hop_headers(&mut head.headers);
        let is_repeatable = head.method.is_safe() || !head.uri.path().starts_with("/v1/history");
        let config = self.net.config();
        let nodes: Vec<_> = config.with_role(Role::Lake).collect();
        let first = self.preferred.load(Relaxed);
        let all = Vec::from_iter((first..first + nodes.len()).map(|index| index % nodes.len()));
        // A node that has lost the store still answers, and another may do better.
        let (mut refusal, mut unready) = (None, Vec::new());
        for (round, question) in ROUNDS.into_iter().enumerate() {
            let tried = match round {
                1 => std::mem::take(&mut unready),
                2 if refusal.is_some() => break,
                _ => all.clone(),
            };
            for index in tried {
                let node = nodes[index];
                let file = client_files::take(1).ok_or_else(no_file)?;
                let sender = match self.open(node, question, Some(file)).await {
                    Ok(sender) => sender,
                    Err(error) => {
                        unready.extend((error.kind() == NOT_READY).then_some(index));
                        continue;
                    }
                };
                self.preferred.store(index, Relaxed);
                let request = Request::from_parts(head.clone(), Full::new(body.clone()));
                match self.exchange(node, sender, request).await {
                    Ok(response) if response.status() == StatusCode::SERVICE_UNAVAILABLE => {
                        refusal = Some(response);
                    }
                    Ok(response) => return Ok(response),
                    Err(error) if is_repeatable => {
                        tracing::debug!(%error, node = node.name, "trying another lake node");
                    }
                    Err(_) => return Err(tidewater_net::CallError::Unknown.into()),
                }
            }
        }
        refusal.ok_or_else(tidewater_catalog::no_lake_node)
    }

    async fn exchange(
        &self,
        node: &NodeConfig,
        mut sender: Sender,
        request: Request<Full<Bytes>>,
    ) -> io::Result<Response> {
        self.travel(node).await?;
        let mut response = sender.send_request(request).await.map_err(io::Error::other)?;
        self.travel(node).await?;
        strip_hop_headers(response.headers_mut());
        Ok(response.map(Body::new))
    }

    /// One way over the link, as `net` would have it.
    async fn travel(&self, node: &NodeConfig) -> io::Result<()> {
        let one_way = self.net.round_trip(node.id) / 2;
        if !one_way.is_zero() {
            sleep(one_way).await;
        }
        self.check_link(node)
    }

    fn check_link(&self, node: &NodeConfig) -> io::Result<()> {
        if self.net.is_cut(node.id) { Err(io::ErrorKind::HostUnreachable.into()) } else { Ok(()) }
    }

    /// A connection on which the node has just answered. A paused process still accepts them.
    /// One that is for a request keeps its `file`, and ends if the node is lost.
    async fn open(
        &self,
        node: &NodeConfig,
        (path, limit): Question,
        file: Option<SemaphorePermit<'static>>,
    ) -> io::Result<Sender> {
        self.check_link(node)?;
        let attempt = async {
            let socket = addresses::connect(&node.host, node.port).await?;
            let socket = match self.net.certificates() {
                Some(tls) => {
                    Either::Left(tls.to_nodes().connect(tls::identity(node.id), socket).await?)
                }
                None => Either::Right(socket),
            };
            let (mut sender, connection) =
                http1::handshake(TokioIo::new(socket)).await.map_err(io::Error::other)?;
            let lost = file.is_some().then(|| self.until_lost(node));
            tokio::spawn(async move {
                tokio::select! {
                    _ = connection => {}
                    Some(()) = futures::future::OptionFuture::from(lost) => {}
                }
                drop(file);
            });
            match ask(&mut sender, path).await.map_err(io::Error::other)? {
                StatusCode::SERVICE_UNAVAILABLE if path == "/ready" => Err(NOT_READY.into()),
                _ => Ok(sender),
            }
        };
        timeout(limit, attempt).await?
    }

    /// Joins the check that is under way, if there is one.
    fn check(&self, node: &NodeConfig) -> Shared<Check> {
        let mut checks = self.checks.lock();
        checks.get(&node.id).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let (proxy, id, node) = (self.clone(), node.id, node.clone());
            let open = async move { proxy.open(&node, CHECK, None).await };
            let check = open.map(|it| it.map(drop).map_err(|error| error.kind())).boxed().shared();
            checks.extend(check.downgrade().map(|check| (id, check)));
            check
        })
    }

    fn until_lost(&self, node: &NodeConfig) -> BoxFuture<'static, ()> {
        let (proxy, node) = (self.clone(), node.clone());
        Box::pin(async move {
            use io::ErrorKind::{HostUnreachable, NetworkUnreachable, TimedOut};
            let error = loop {
                sleep(CHECK_PERIOD).await;
                if let Err(error) = proxy.check(&node).await {
                    break error;
                }
            };
            // Its machine still answers. So it is stopping, or has died and closed the connection.
            if !matches!(error, TimedOut | HostUnreachable | NetworkUnreachable) {
                sleep(STOPPING_TIME).await;
            }
        })
    }
}

fn no_file() -> Error {
    Code::Unavailable.error(
        "this node's clients hold all the open files that they may, so it passed nothing on to the \
         lake: try again, with fewer exports and queries at once",
    )
}

async fn ask(sender: &mut Sender, path: &str) -> hyper::Result<StatusCode> {
    let request = Request::get(path).header(HOST, "localhost").body(Full::default());
    let response = sender.send_request(request.expect("a valid request")).await?;
    let status = response.status();
    response.into_body().collect().await?;
    sender.ready().await.map(|()| status)
}

fn strip_hop_headers(headers: &mut HeaderMap) {
    for name in [header::CONNECTION, header::TRANSFER_ENCODING, header::EXPECT, header::UPGRADE] {
        headers.remove(name);
    }
}
