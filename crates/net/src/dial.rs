//! Making and accepting connections, and the greeting that says who is at each end.
//!
//! Each end also says which cluster versions it speaks, even to a peer that it then refuses, so that one
//! which is too old or too new finds out.

use crate::carrying::{Stream, carry};
use crate::connection::Connection;
use crate::frame::Traffic;
use crate::segments::Meter;
use crate::{Net, addresses, tls};
use serde::{Deserialize, Serialize};
use std::sync::{Arc, LazyLock, atomic::Ordering::Relaxed};
use std::{io, path::PathBuf, time::Duration};
use tidewater_formats::{codec, earlier};
use tidewater_model::config::Role;
use tidewater_model::updates::{ClusterVersion, NodeVersion};
use tidewater_model::{NodeId, lineage::ClusterId};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsStream;
use tokio_util::task::AbortOnDropHandle;

const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
/// For this long after a failed dial, calls fail at once.
const REDIAL_PAUSE: Duration = Duration::from_millis(50);
/// How often a connection in a tunnel looks whether it could have a socket again.
const TRY_SOCKET_EVERY: Duration = Duration::from_secs(10);

/// Reads, writes and encrypts for [`Traffic::Copy`], [`Traffic::Overflow`] and detours.
pub(crate) static COPIES: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("copies").enable_time().build().expect("a thread starts")
});

/// A stream whose ends have greeted each other.
struct Greeted {
    stream: Box<dyn Stream>,
    /// The highest that both know.
    version: ClusterVersion,
    is_in_a_tunnel: bool,
}

/// It is answered with a [`NodeVersion`].
#[derive(Serialize, Deserialize)]
struct Greeting {
    version: NodeVersion,
    cluster: ClusterId,
    /// Tells apart `dev` clusters on one machine, of which one may be a copy of another.
    folder: Option<PathBuf>,
    from: NodeId,
    region: String,
    to: NodeId,
    traffic: Traffic,
    /// Asks to be put through to this node, whose greeting then follows.
    #[serde(default)]
    onward: Option<NodeId>,
}

fn dev_folder(net: &Net) -> Option<PathBuf> {
    net.config().dev.as_ref().map(|dev| dev.cuts.clone())
}

/// Dials, runs the connection, and makes way for the next one when it ends.
pub(crate) async fn connect(net: Net, connection: Arc<Connection>) {
    match dial(&net, &connection).await {
        Ok(greeted) => {
            let region = net.config().node(connection.peer).map(|peer| peer.region.clone());
            let delay = one_way_delay(&net, &connection, &region.unwrap_or_default());
            let leaving = || tokio::spawn(leave_tunnel(net.clone(), connection.clone()));
            let _leaving = greeted.is_in_a_tunnel.then(leaving).map(AbortOnDropHandle::new);
            run(&net, &connection, greeted, delay).await;
        }
        Err(error) => {
            tracing::debug!(peer = %connection.peer, %error, "can't connect");
            match error.kind() {
                // A firewall may refuse new connections while it lets the open ones be.
                io::ErrorKind::ConnectionRefused if !is_answering(&net, connection.next_hop()) => {
                    let _ = net.0.stopped.send(connection.next_hop());
                }
                io::ErrorKind::TimedOut => connection.note_no_answer(&net.0),
                _ => {}
            }
            connection.close();
            sleep(REDIAL_PAUSE).await;
        }
    }
    forget(&net, &connection);
}

fn is_answering(net: &Net, peer: NodeId) -> bool {
    let connections = net.0.connections.lock().clone();
    connections.iter().any(|it| it.peer == peer && is_known_to_work(net, it))
}

fn is_known_to_work(net: &Net, connection: &Connection) -> bool {
    connection.is_pinged() && connection.is_open() && !connection.is_silent(net)
}

/// Makes way for a new connection once a socket opens, and closes this one when its calls have ended.
async fn leave_tunnel(net: Net, connection: Arc<Connection>) {
    let peer = connection.peer;
    tracing::warn!(%peer, "new connections to a peer fail, so an open one carries more: check the firewall");
    sleep(TRY_SOCKET_EVERY).await;
    while open_socket(&net, peer).await.is_err() {
        sleep(TRY_SOCKET_EVERY).await;
    }
    forget(&net, &connection);
    // Whoever has just picked it has the time to make a call.
    sleep(TRY_SOCKET_EVERY).await;
    while !connection.is_idle() {
        sleep(TRY_SOCKET_EVERY).await;
    }
    connection.close();
}

async fn run(net: &Net, connection: &Arc<Connection>, greeted: Greeted, delay: Duration) {
    let (traffic, peer) = (connection.traffic, connection.peer);
    let (net, connection) = (net.clone(), connection.clone());
    let running = async move {
        let _watch = close_once_outgrown(&net, &connection, greeted.version);
        carry(&net, connection, greeted.stream, delay).await;
        // It may have ended since a large packet never arrived.
        if traffic == Traffic::Fast
            && net.config().node(peer).is_some_and(|it| it.role == Role::Edge)
        {
            net.doubt_link(peer);
        }
    };
    match traffic {
        Traffic::Copy
        | Traffic::Overflow
        | Traffic::Through(_)
        | Traffic::CopyThrough(_)
        | Traffic::Probe => drop(AbortOnDropHandle::new(COPIES.spawn(running)).await),
        Traffic::Fast | Traffic::Thread(_) | Traffic::Bulk | Traffic::LossNotes => running.await,
    }
}

/// It is a task of its own, so that the connection's doesn't poll it with each message.
fn close_once_outgrown(
    net: &Net,
    connection: &Arc<Connection>,
    agreed: ClusterVersion,
) -> AbortOnDropHandle<()> {
    let (watched, connection) = (net.clone(), connection.clone());
    AbortOnDropHandle::new(net.0.runtime.spawn(async move {
        watched.until_outgrown(agreed).await;
        connection.close();
    }))
}

/// What `latency_ms` adds on the way to a peer in this region.
fn one_way_delay(net: &Net, connection: &Connection, region: &str) -> Duration {
    let (config, here) = (net.config(), &net.my_config().region);
    let hop = config.node(connection.next_hop()).filter(|hop| hop.id != connection.peer);
    let hop = hop.map_or(here, |hop| &hop.region);
    (config.round_trip(here, hop) + config.round_trip(hop, region)) / 2
}

async fn dial(net: &Net, connection: &Connection) -> io::Result<Greeted> {
    let (peer, hop, traffic) = (connection.peer, connection.next_hop(), connection.traffic);
    let socket = match open_socket(net, hop).await {
        Ok(socket) => socket,
        Err(error) => return dial_through_tunnel(net, connection, &error).await.ok_or(error),
    };
    connection.set_meter(net, Meter::of(&socket));
    let handshakes = async {
        let first = greet(net, socket, hop, traffic, Some(peer).filter(|it| *it != hop)).await?;
        match hop == peer {
            true => Ok(first),
            false => greet(net, first.stream, peer, traffic, None).await,
        }
    };
    timeout(HANDSHAKE_TIME, handshakes).await?
}

async fn dial_through_tunnel(net: &Net, inner: &Connection, error: &io::Error) -> Option<Greeted> {
    let greeting = greet(net, net.tunnel_for(inner, error)?, inner.peer, inner.traffic, None);
    Some(Greeted { is_in_a_tunnel: true, ..timeout(HANDSHAKE_TIME, greeting).await.ok()?.ok()? })
}

async fn open_socket(net: &Net, node: NodeId) -> io::Result<TcpStream> {
    let config = net.config();
    let node = config.node(node).ok_or_else(|| io::Error::other("unknown node"))?;
    if net.is_cut(node.id) {
        return Err(io::Error::other("the link is cut"));
    }
    if net.0.closing.is_cancelled() {
        return Err(io::Error::other("this node is stopping"));
    }
    timeout(HANDSHAKE_TIME, addresses::connect(&node.host, node.peer_port)).await?
}

async fn greet(
    net: &Net,
    stream: impl Stream,
    to: NodeId,
    traffic: Traffic,
    onward: Option<NodeId>,
) -> io::Result<Greeted> {
    let mut stream: Box<dyn Stream> = match net.certificates() {
        Some(tls) => {
            Box::new(TlsStream::from(tls.to_nodes().connect(tls::identity(to), stream).await?))
        }
        None => Box::new(stream),
    };
    let greeting = Greeting {
        version: net.own_version(),
        cluster: net.cluster(),
        folder: dev_folder(net),
        from: net.me(),
        region: net.my_config().region.clone(),
        to,
        traffic: traffic.go_between().map_or(traffic, Traffic::Through),
        onward,
    };
    say(&mut stream, &greeting).await?;
    let answer = codec::decode(&listen(&mut stream).await?).map_err(io::Error::other)?;
    Ok(Greeted { stream, version: net.agree_with(&answer)?, is_in_a_tunnel: false })
}

async fn say(writer: &mut impl Stream, value: &impl Serialize) -> io::Result<()> {
    let bytes = codec::encode(value);
    writer.write_all(&[&(bytes.len() as u16).to_be_bytes(), &bytes[..]].concat()).await?;
    writer.flush().await
}

async fn listen(reader: &mut impl Stream) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; reader.read_u16().await?.into()];
    reader.read_exact(&mut bytes).await.map(|_| bytes)
}

/// Passes bytes both ways, until both ends have hung up.
async fn put_through(net: Net, mut caller: Box<dyn Stream>, to: NodeId) -> io::Result<()> {
    let mut callee = open_socket(&net, to).await?;
    let passing = async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await };
    COPIES.spawn(passing).await?.map(drop)
}

pub(crate) async fn accept(net: Net, listener: TcpListener) {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => drop(tokio::spawn(adopt_socket(net.clone(), stream))),
            Err(error) => {
                tracing::warn!(%error, "can't accept a peer");
                sleep(REDIAL_PAUSE).await;
            }
        }
    }
}

async fn adopt_socket(net: Net, socket: TcpStream) {
    if socket.set_nodelay(true).is_ok() {
        let meter = Meter::of(&socket);
        adopt(net, socket, meter, true).await;
    }
}

/// This node makes no calls in it, so the end that opened it can tell when it is idle.
pub(crate) async fn adopt_tunnel(net: Net, stream: DuplexStream) {
    adopt(net, stream, None, false).await;
}

/// Runs an accepted connection. If it `may_send`, it does so unless there is one already.
async fn adopt(net: Net, stream: impl Stream, meter: Option<Meter>, may_send: bool) {
    let began = crate::boot_clock();
    let welcomed = timeout(HANDSHAKE_TIME, welcome(&net, stream)).await;
    let (greeting, greeted) = match welcomed.unwrap_or_else(|e| Err(e.into())) {
        Ok(welcomed) => welcomed,
        Err(error) => return tracing::info!(%error, "refused a peer"),
    };
    if let Some(to) = greeting.onward {
        let ended = put_through(net, greeted.stream, to).await;
        return tracing::debug!(from = %greeting.from, %to, ?ended, "a detour has ended");
    }
    let connection = Connection::new(&net, greeting.from, greeting.traffic, began);
    connection.set_meter(&net, meter);
    if may_send {
        connection.may_take_over.store(true, Relaxed);
        let mut outgoing = net.0.outgoing.write();
        let current =
            outgoing.entry((greeting.from, greeting.traffic)).or_insert(connection.clone());
        if current.is_closed() {
            *current = connection.clone();
        }
    }
    let delay = one_way_delay(&net, &connection, &greeting.region);
    run(&net, &connection, greeted, delay).await;
    forget(&net, &connection);
}

async fn welcome(net: &Net, stream: impl Stream) -> io::Result<(Greeting, Greeted)> {
    let (certificate, mut stream): (_, Box<dyn Stream>) = match net.certificates() {
        Some(tls) => {
            let stream = tls.for_peers().accept(stream).await?;
            let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
            (chain.first().cloned(), Box::new(TlsStream::from(stream)))
        }
        None => (None, Box::new(stream)),
    };
    let is_from = |node| {
        net.certificates().is_none() || certificate.as_ref().is_some_and(|it| tls::names(it, node))
    };
    let greeting = listen(&mut stream).await?;
    if let Some((cluster, from)) = earlier::greeter(&greeting) {
        if ClusterId(cluster) == net.cluster() && is_from(NodeId(from)) {
            net.note_outdated(NodeId(from));
        }
        return Err(io::Error::other(format!("node {from} runs Tidewater 0.3.1 or earlier")));
    }
    let greeting: Greeting = codec::decode(&greeting).map_err(io::Error::other)?;
    let is_unnamed_store =
        net.my_config().role == Role::Store && net.cluster() == ClusterId::default();
    if greeting.cluster != net.cluster() && !is_unnamed_store {
        return Err(io::Error::other(format!("it is of another cluster, {}", greeting.cluster)));
    }
    if greeting.to != net.me() || greeting.folder != dev_folder(net) {
        return Err(io::Error::other("it meant another node or cluster"));
    }
    if !is_from(greeting.from) {
        return Err(io::Error::other(format!("its certificate isn't node {}'s", greeting.from)));
    }
    let agreed = net.agree_with(&greeting.version);
    say(&mut stream, &net.own_version()).await?;
    Ok((greeting, Greeted { stream, version: agreed?, is_in_a_tunnel: false }))
}

/// Makes way for the next connection. If the peer has dialled one meanwhile, it is that one, since new dials
/// may pass only the other way.
fn forget(net: &Net, connection: &Arc<Connection>) {
    let is_heir = |it: &&Arc<Connection>| {
        (it.peer, it.traffic) == (connection.peer, connection.traffic)
            && !Arc::ptr_eq(it, connection)
            && it.may_take_over.load(Relaxed)
            && is_known_to_work(net, it)
    };
    let connections = net.0.connections.lock().clone();
    let heir = connections.iter().rfind(is_heir).cloned();
    let mut outgoing = net.0.outgoing.write();
    let key = (connection.peer, connection.traffic);
    if outgoing.get(&key).is_some_and(|current| Arc::ptr_eq(current, connection)) {
        outgoing.remove(&key);
        outgoing.extend(heir.map(|heir| (key, heir)));
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<Greeting>("greeting");
    tidewater_golden::message::<crate::frame::Head>("frame");
}
