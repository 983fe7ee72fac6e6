//! Byte streams between lake nodes, carried by calls on the cluster's network. Workers' gRPC so
//! needs no port of its own, and gets the same mutual TLS and the same cuts as everything else.
//!
//! Each end has one chunk in flight. If a call fails, that end closes, and the other end finds out
//! with its next chunk. So bytes arrive in order and once, or the stream breaks.

use bytes::{Bytes, BytesMut};
use futures::{Stream, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_net::{Net, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::timeout;

const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_AT_ONCE: usize = 1024;
/// An idle end sends an empty chunk this often, to notice that its peer is gone.
const HEARTBEAT: Duration = Duration::from_secs(1);
const CHUNK_TIME: Duration = Duration::from_secs(4);
const PROBE_TIME: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
enum TunnelMessage {
    Probe,
    Open { id: u64 },
    Chunk { id: u64, bytes: Bytes },
}

type Inlet = Arc<tokio::sync::Mutex<WriteHalf<DuplexStream>>>;

#[derive(Clone)]
pub struct Tunnels {
    net: Net,
    /// The node's own runtime, which busy queries can't keep from answering.
    runtime: Handle,
    inlets: Arc<Mutex<HashMap<u64, Inlet>>>,
}

impl Tunnels {
    /// Also gives the tunnels that other nodes open.
    pub fn start(net: Net) -> (Self, impl Stream<Item = io::Result<DuplexStream>>) {
        let tunnels = Self { net, runtime: Handle::current(), inlets: Arc::default() };
        let (opened, mut accepted) = mpsc::channel(64);
        let server = tunnels.clone();
        tunnels.net.answer(Service::Query, CHUNKS_AT_ONCE, move |from, call| {
            server.clone().answer(from, call, opened.clone())
        });
        (tunnels, stream::poll_fn(move |cx| accepted.poll_recv(cx).map(|next| next.map(Ok))))
    }

    pub async fn answers(&self, node: NodeId) -> bool {
        self.call(node, TunnelMessage::Probe, PROBE_TIME).await
    }

    /// If the node can't be reached, the stream ends at once.
    pub fn open(&self, node: NodeId) -> DuplexStream {
        self.attach(node, rand::random(), true)
    }

    /// The two ends of a tunnel have ids that differ in the last bit.
    fn attach(&self, peer: NodeId, id: u64, opening: bool) -> DuplexStream {
        let (theirs, ours) = tokio::io::duplex(CHUNK_BYTES);
        let (outlet, inlet) = tokio::io::split(ours);
        self.inlets.lock().insert(id, Arc::new(inlet.into()));
        let tunnels = self.clone();
        self.runtime.spawn(async move {
            if !opening || tunnels.call(peer, TunnelMessage::Open { id }, CHUNK_TIME).await {
                tunnels.pump(peer, id ^ 1, outlet).await;
            }
            tunnels.inlets.lock().remove(&id);
        });
        theirs
    }

    async fn pump(&self, peer: NodeId, id: u64, mut outlet: ReadHalf<DuplexStream>) {
        let mut buffer = BytesMut::new();
        loop {
            buffer.reserve(CHUNK_BYTES);
            if let Ok(Ok(0) | Err(_)) = timeout(HEARTBEAT, outlet.read_buf(&mut buffer)).await {
                return;
            }
            if !self
                .call(peer, TunnelMessage::Chunk { id, bytes: buffer.split().freeze() }, CHUNK_TIME)
                .await
            {
                return;
            }
        }
    }

    async fn call(&self, node: NodeId, call: TunnelMessage, limit: Duration) -> bool {
        self.net.call(node, Service::Query, &call, limit).await.unwrap_or(false)
    }

    async fn answer(
        self,
        from: NodeId,
        call: TunnelMessage,
        opened: mpsc::Sender<DuplexStream>,
    ) -> bool {
        match call {
            TunnelMessage::Probe => true,
            TunnelMessage::Open { id } => opened.try_send(self.attach(from, id ^ 1, false)).is_ok(),
            TunnelMessage::Chunk { id, bytes } => {
                let Some(inlet) = self.inlets.lock().get(&id).cloned() else { return false };
                let write = async { inlet.lock().await.write_all(&bytes).await };
                matches!(timeout(CHUNK_TIME, write).await, Ok(Ok(())))
            }
        }
    }
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<TunnelMessage>("query-tunnel");
}
