//! Connections between nodes: one-way messages and calls, by service.
//!
//! Two nodes share one connection for each kind of traffic, so everything queued for a peer leaves in one
//! system call. Messages of one kind of traffic arrive in order or not at all. A failed call says whether the
//! peer can have seen it. Outside `tidewater dev`, both ends prove who they are with mutual TLS.

pub mod addresses;
mod answering;
mod boot_clock;
mod carrying;
mod certificates;
pub mod client_files;
mod clock;
mod connection;
mod delivery;
mod detours;
mod dial;
mod files;
mod frame;
pub mod gathering;
mod identity;
mod incoming;
mod intake;
mod lease;
mod links;
pub mod loopback;
mod overflow;
mod parting;
mod probing;
mod segments;
mod settings;
pub mod tls;
mod together;
mod tunnels;
mod upkeep;
mod versions;

pub use boot_clock::{boot_clock, sleep_until_boot_clock};
pub use certificates::Certificates;
pub use files::{FileKind, make_folder, read_what_is_left, write_file};
pub use frame::Service;
pub use incoming::{Incoming, Responder};
pub use lease::{LEASE, LEASE_HAS_ENDED};
pub use links::{Lane, Links};
pub use segments::Segments;
pub use settings::OwnFile;
pub use upkeep::{Cuts, keys_folder, read_config};

use bytes::Bytes;
use connection::{Connection, Pending, Unsent};
use frame::{Kind, Traffic};
use parking_lot::{Mutex, RwLock};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Serialize, de::DeserializeOwned};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::{io, sync::Arc, time::Duration};
use tidewater_model::config::{ClusterConfig, NodeConfig};
use tidewater_model::erasure::Erased;
use tidewater_model::lineage::ClusterId;
use tidewater_model::{Code, DbId, NodeId};
use tidewater_threads::workers::{self, Priority};
use tokio::sync::{broadcast, mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

/// How many messages may wait for a service. Past it, calls fail as [`CallError::NotSent`].
const SERVICE_QUEUE: usize = 32_768;
/// Copying a few replies of the largest size would keep a thread from its heartbeats for too long.
pub const LARGE_REPLY_BYTES: usize = 1 << 20;
/// Past this, the oldest word of a stopped peer is lost. The next dial repeats it.
const STOPPED_QUEUE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error("the node could not be reached, or is too busy")]
    NotSent,
    #[error("the node did not answer")]
    Unknown,
}

impl From<CallError> for tidewater_model::Error {
    fn from(error: CallError) -> Self {
        match error {
            CallError::NotSent => Code::Unavailable.error(format!("{error}: try again")),
            CallError::Unknown => {
                Code::OutcomeUnknown.error(format!("{error}: check before sending it again"))
            }
        }
    }
}

/// One node's end of the network. Clones share it.
#[derive(Clone)]
pub struct Net(Arc<Shared>);

struct Shared {
    me: NodeConfig,
    cluster: ClusterId,
    versions: versions::Versions,
    runtime: tokio::runtime::Handle,
    config: RwLock<Arc<ClusterConfig>>,
    files: Mutex<settings::Files>,
    certificates: Option<Arc<Certificates>>,
    cuts: RwLock<Cuts>,
    detours: detours::Detours,
    time: Mutex<clock::Measurements>,
    services: RwLock<FxHashMap<Service, Sink>>,
    /// The loops that take over connections to other edges, once there are some.
    ports: watch::Sender<Option<links::Ports>>,
    /// The connection that carries what this node sends.
    outgoing: RwLock<FxHashMap<(NodeId, Traffic), Arc<Connection>>>,
    /// Every live connection. When two nodes dial each other at once, there are two for a kind of traffic.
    connections: Mutex<Vec<Arc<Connection>>>,
    /// The peers whose last connection or dial has had no answer.
    unanswering: Mutex<FxHashSet<NodeId>>,
    stopped: broadcast::Sender<NodeId>,
    backlogged: broadcast::Sender<NodeId>,
    erased: Arc<Erased>,
    erasures: watch::Sender<()>,
    closing: CancellationToken,
}

/// Where a service's messages wait for it.
enum Sink {
    Task(mpsc::Sender<Incoming>),
    Loops(links::Ports),
}

impl Net {
    /// Listens for peers. Nodes that are later added to `config_file` become reachable.
    pub async fn start(
        config: ClusterConfig,
        me: NodeId,
        config_file: Option<PathBuf>,
    ) -> io::Result<Self> {
        let me = config.node(me).ok_or_else(|| io::Error::other("no such node"))?.clone();
        let certificates = config.dev.is_none().then(|| Certificates::follow(&config, &me));
        let net = Self(Arc::new(Shared {
            versions: versions::Versions::recall(&me.dir)?,
            cluster: identity::claim_folder(&config, &me)?,
            certificates: certificates.transpose()?,
            cuts: RwLock::new(Cuts::of(&config)),
            detours: detours::Detours::default(),
            files: Mutex::new(settings::Files::new(&config)),
            config: RwLock::new(Arc::new(config)),
            time: Mutex::default(),
            services: RwLock::default(),
            ports: watch::Sender::default(),
            outgoing: RwLock::default(),
            connections: Mutex::default(),
            unanswering: Mutex::default(),
            stopped: broadcast::Sender::new(STOPPED_QUEUE),
            backlogged: broadcast::Sender::new(STOPPED_QUEUE),
            erased: Arc::default(),
            erasures: watch::Sender::default(),
            closing: CancellationToken::new(),
            runtime: tokio::runtime::Handle::current(),
            me,
        }));
        // Later, a serving thread could wait long for this to start.
        std::sync::LazyLock::force(&dial::COPIES);
        net.start_keeping_version();
        let listener = net.listen(net.0.me.peer_port)?;
        let accepting = dial::accept(net.clone(), listener);
        tokio::spawn(net.0.closing.clone().run_until_cancelled_owned(accepting));
        tokio::spawn(upkeep::run(net.clone(), config_file));
        Ok(net)
    }

    pub fn me(&self) -> NodeId {
        self.0.me.id
    }

    pub fn cluster(&self) -> ClusterId {
        self.0.cluster
    }

    pub fn my_config(&self) -> &NodeConfig {
        &self.0.me
    }

    /// `None` under `dev`, which has no TLS.
    pub fn certificates(&self) -> Option<&Arc<Certificates>> {
        self.0.certificates.as_ref()
    }

    /// The cluster as known now. Its list of nodes grows, and its shared settings are the safest that
    /// any node has been heard to have. Nothing else changes.
    pub fn config(&self) -> Arc<ClusterConfig> {
        self.0.config.read().clone()
    }

    /// Makes nodes reachable that the configuration file doesn't list.
    pub fn learn_nodes(&self, nodes: impl IntoIterator<Item = NodeConfig>) {
        let mut config = self.0.config.write();
        for node in nodes {
            if config.node(node.id).is_none() {
                Arc::make_mut(&mut config).nodes.push(node);
            }
        }
    }

    /// Listens on one of this node's ports. Without a `bind`, that is only at its host if that is a
    /// loopback address or the cluster is a `dev` one, and else on every address.
    pub fn listen(&self, port: u16) -> io::Result<tokio::net::TcpListener> {
        let in_dev = self.config().dev.is_some().then_some(Ipv4Addr::LOCALHOST.into());
        addresses::listen(self.0.me.bind.or(self.0.me.loopback()).or(in_dev), port).map_err(
            |error| io::Error::new(error.kind(), format!("can't listen on port {port}: {error}")),
        )
    }

    /// Whether `tidewater dev cut` has cut the link to a node. For traffic that bypasses `Net`.
    pub fn is_cut(&self, node: NodeId) -> bool {
        self.0.cuts.read().separates(self.me(), node)
    }

    /// The injected round trip to a node. For traffic that bypasses `Net`, and for timeouts.
    pub fn round_trip(&self, node: NodeId) -> Duration {
        let config = self.0.config.read();
        config
            .node(node)
            .map_or(Duration::ZERO, |n| config.round_trip(&self.0.me.region, &n.region))
    }

    /// How long a node has left our messages unanswered, to the nearest tenth of a second. A live
    /// one answers within a round trip and 300 ms, whatever its services are doing.
    pub fn silence(&self, node: NodeId) -> Duration {
        let way = (node, self.way_to(node, Service::Group));
        self.0.outgoing.read().get(&way).map_or(Duration::ZERO, |connection| connection.silence())
    }

    /// Whether that is for longer than a live node would take. It stays so while the node is dialled again.
    pub fn is_silent(&self, node: NodeId) -> bool {
        let way = self.way_to(node, Service::Group);
        match self.existing(node, way).filter(|it| it.is_open()) {
            Some(connection) => connection.is_silent(self),
            None => way == Traffic::Fast && self.0.unanswering.lock().contains(&node),
        }
    }

    /// Names a peer each time that its machine says that nothing listens on its port, unless it still
    /// answers on an open connection.
    pub fn stopped_peers(&self) -> broadcast::Receiver<NodeId> {
        self.0.stopped.subscribe()
    }

    /// Names a peer at each tick for which its bytes have come without a break, on the connection that has
    /// Raft's. It is alive then, and its heartbeats may be waiting behind those.
    pub fn backlogged_peers(&self) -> broadcast::Receiver<NodeId> {
        self.0.backlogged.subscribe()
    }

    /// Whatever keeps a copy of a database's rows must ask this before it gives them out.
    pub fn erased(&self) -> &Arc<Erased> {
        &self.0.erased
    }

    pub fn learn_of_erasure(&self, db: DbId) {
        self.0.erasures.send_if_modified(|()| self.0.erased.add(db));
    }

    /// Wakes each time that [`Net::erased`] has grown.
    pub fn erasures_changed(&self) -> watch::Receiver<()> {
        self.0.erasures.subscribe()
    }

    /// Takes all of a service's messages from now on.
    pub fn serve(&self, service: Service) -> mpsc::Receiver<Incoming> {
        self.serve_all(&[service])
    }

    /// Takes the messages of several services, in one queue.
    pub fn serve_all(&self, services: &[Service]) -> mpsc::Receiver<Incoming> {
        let (sender, receiver) = mpsc::channel(SERVICE_QUEUE);
        self.0.services.write().extend(services.iter().map(|it| (*it, Sink::Task(sender.clone()))));
        receiver
    }

    /// Sends a message that may be lost. The receiver reads it with [`Incoming::decode`].
    pub fn send<Message: Serialize + ?Sized>(
        &self,
        to: NodeId,
        service: Service,
        message: &Message,
    ) {
        if to == self.me() {
            let body = frame::encode(message);
            let responder = Responder::none();
            self.deliver(Incoming { from: to, service, body, responder }, Traffic::Fast);
        } else {
            self.connection(to, service.traffic()).send(service, message);
        }
    }

    /// Connects ahead of need, unless there is a connection that the service would use.
    pub fn dial(&self, to: NodeId, service: Service) {
        if to != self.me() {
            self.connection(to, service.traffic());
        }
    }

    /// Calls a service, on this node or another, and waits for its reply.
    pub async fn call<Request: Serialize + ?Sized, Reply: DeserializeOwned + Send + 'static>(
        &self,
        to: NodeId,
        service: Service,
        request: &Request,
        timeout: Duration,
    ) -> Result<Reply, CallError> {
        let mut sent = false;
        let reply = tokio::time::timeout(timeout, self.exchange(to, service, request, &mut sent));
        let reply = reply.await;
        reply.unwrap_or(Err(if sent { CallError::Unknown } else { CallError::NotSent }))
    }

    /// As [`Net::call`] to another node, for a request of any size over a link of any speed. The
    /// time starts again whenever more of it, or of what is queued before it, has been sent.
    pub async fn call_patiently<Request: Serialize + ?Sized, Reply: DeserializeOwned>(
        &self,
        to: NodeId,
        service: Service,
        request: &Request,
        patience: Duration,
    ) -> Result<Reply, CallError> {
        let connection = self.connection(to, service.traffic());
        let opened = tokio::time::timeout(patience, connection.opened()).await;
        opened.unwrap_or(Err(CallError::NotSent))?;
        let sent = connection.call(Kind::Call, service, request);
        let (pending, reply) = sent.map_err(|_| CallError::NotSent)?;
        let body = tokio::select! {
            reply = reply => reply.unwrap_or(Err(CallError::Unknown))?,
            () = pending.stalled(patience) => return Err(CallError::Unknown),
        };
        frame::decode(&body).ok_or(CallError::Unknown)
    }

    /// As [`Net::call`], for a caller that keeps the time itself. It sets `sent` once the peer may
    /// see the request.
    pub async fn exchange<Request: Serialize + ?Sized, Reply: DeserializeOwned + Send + 'static>(
        &self,
        to: NodeId,
        service: Service,
        request: &Request,
        sent: &mut bool,
    ) -> Result<Reply, CallError> {
        let body = if to == self.me() {
            let (waiter, reply) = oneshot::channel();
            let (body, responder) = (frame::encode(request), Responder::local::<Reply>(waiter));
            self.deliver(Incoming { from: to, service, body, responder }, Traffic::Fast);
            *sent = true;
            match reply.await.unwrap_or(Err(CallError::Unknown))? {
                incoming::LocalReply::Encoded(body) => body,
                incoming::LocalReply::Value(value) => {
                    return Ok(*value.downcast().expect("its own type"));
                }
            }
        } else {
            let (mut traffic, mut stand_in) = (self.way_to(to, service), None::<Pending>);
            let (_pending, reply) = loop {
                let connection = self.connection(to, traffic);
                connection.opened().await?;
                match connection.call(Kind::Call, service, request) {
                    Ok((pending, reply)) => {
                        stand_in.iter_mut().for_each(|it| it.stand_for(&pending));
                        break (pending, reply);
                    }
                    Err(Unsent::Overflows) if traffic != Traffic::Overflow => {
                        stand_in = Some(self.connection(to, traffic).stand_in());
                        traffic = Traffic::Overflow;
                    }
                    Err(_) => return Err(CallError::NotSent),
                }
            };
            *sent = true;
            reply.await.unwrap_or(Err(CallError::Unknown))?
        };
        decode_reply(body).await
    }

    fn deliver(&self, incoming: Incoming, came_by: Traffic) {
        let refused = match self.0.services.read().get(&incoming.service) {
            Some(Sink::Task(queue)) => queue.try_send(incoming).err().map(|it| it.into_inner()),
            Some(Sink::Loops(ports)) => ports.of(came_by).deliver(incoming),
            None if incoming.service == Service::Probe => {
                return incoming.reply(probing::LARGE_PROBE);
            }
            None => Some(incoming),
        };
        if let Some(incoming) = refused {
            incoming.responder.refuse();
        }
    }

    fn existing(&self, peer: NodeId, traffic: Traffic) -> Option<Arc<Connection>> {
        self.0.outgoing.read().get(&(peer, traffic)).cloned()
    }

    fn connection(&self, peer: NodeId, traffic: Traffic) -> Arc<Connection> {
        if let Some(connection) = self.existing(peer, traffic) {
            return connection;
        }
        let mut outgoing = self.0.outgoing.write();
        let connection = outgoing.entry((peer, traffic)).or_insert_with(|| {
            let connection = Connection::new(self, peer, traffic, boot_clock());
            self.0.runtime.spawn(dial::connect(self.clone(), connection.clone()));
            connection
        });
        connection.clone()
    }
}

async fn decode_reply<Reply: DeserializeOwned + Send + 'static>(
    body: Bytes,
) -> Result<Reply, CallError> {
    let decoded = match body.len() < LARGE_REPLY_BYTES {
        true => frame::decode(&body),
        false => workers::run(Priority::Client, move || frame::decode(&body)).await,
    };
    decoded.ok_or(CallError::Unknown)
}
