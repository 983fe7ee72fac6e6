//! One app server that uses the package in `clients/node`, and does no more than that does.
//!
//! It has one HTTP/2 connection to each edge. It learns a database's leader only from its own
//! replies, and until then asks a random edge of the region. What it sends in one turn leaves
//! together, as in Node. Unlike the package it sends nothing twice, since a failure must show.

use crate::fleet::Failure;
use crate::http::{CANT_CONNECT, Endpoint, within_time};
use anyhow::{Context, Result};
use bytes::Bytes;
use h2::client::SendRequest;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::task::Poll;
use tidewater_net::gathering::Gathering;
use tokio::sync::Mutex;

/// The least that a run stands for.
pub const APP_SERVERS_IN_A_REGION: usize = 8;
const WINDOW_BYTES: u32 = 16 << 20;

/// For each database, 0 or the place of its leader among the edges, counted from 1. It outlasts a
/// run, as an app server does.
pub type Leaders = Arc<[AtomicU16]>;

pub struct AppServer {
    edges: Vec<Edge>,
    leaders: Leaders,
}

struct Edge {
    endpoint: Endpoint,
    connection: Mutex<Option<SendRequest<Bytes>>>,
}

pub struct Reply {
    pub status: u16,
    pub body: Bytes,
    leader: Option<u64>,
}

impl AppServer {
    pub async fn connect<'a>(edges: impl Iterator<Item = &'a Endpoint>, leaders: Leaders) -> Self {
        let edge = |endpoint: &Endpoint| Edge {
            endpoint: endpoint.speaking_http2(),
            connection: Mutex::default(),
        };
        let edges: Vec<_> = edges.map(edge).collect();
        futures::future::join_all(edges.iter().map(|edge| within_time(edge.sender()))).await;
        Self { edges, leaders }
    }

    /// `first_edge` gives the place of the edge to ask if the leader isn't known.
    pub async fn post(
        &self,
        db: u32,
        first_edge: impl FnOnce() -> usize,
        path: &str,
        key: Option<uuid::Uuid>,
        body: Vec<u8>,
    ) -> Result<Reply, Failure> {
        let leader = &self.leaders[db as usize];
        let known = usize::from(leader.load(Relaxed)).checked_sub(1);
        let edge = &self.edges[known.unwrap_or_else(first_edge)];
        let reply = match within_time(edge.sender()).await {
            Ok(sender) => {
                within_time(edge.exchange(sender, path, key, body)).await.map_err(Failure::Unknown)
            }
            Err(message) => Err(Failure::Refused(format!("{CANT_CONNECT}: {message}"))),
        };
        let named = reply.as_ref().ok().and_then(|reply| reply.leader);
        let place = self.edges.iter().position(|edge| Some(edge.endpoint.node) == named);
        leader.store(place.map_or(0, |place| place as u16 + 1), Relaxed);
        reply
    }
}

impl Edge {
    /// One dial at a time, which all that wait for it share.
    async fn sender(&self) -> Result<SendRequest<Bytes>> {
        let mut connection = self.connection.lock().await;
        if let Some(sender) = connection.clone()
            && let Ok(sender) = sender.ready().await
        {
            return Ok(sender);
        }
        Ok(connection.insert(Box::pin(self.dial()).await?).clone())
    }

    async fn dial(&self) -> Result<SendRequest<Bytes>> {
        let socket = Gathering::new(self.endpoint.dial().await?);
        let (sender, mut frames) = h2::client::Builder::new()
            .initial_window_size(WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket.clone())
            .await?;
        tokio::task::spawn_local(poll_fn(move |cx| {
            let has_ended = Pin::new(&mut frames).poll(cx).is_ready()
                || matches!(socket.poll_send(cx), Poll::Ready(Err(_)));
            if has_ended { Poll::Ready(()) } else { Poll::Pending }
        }));
        Ok(sender)
    }

    async fn exchange(
        &self,
        mut sender: SendRequest<Bytes>,
        path: &str,
        key: Option<uuid::Uuid>,
        body: Vec<u8>,
    ) -> Result<Reply> {
        let mut request = http::Request::post([&self.endpoint.url, path].concat());
        if let Some(authorization) = &self.endpoint.authorization {
            request = request.header("tidewater-authorization", authorization);
        }
        if let Some(key) = key {
            let mut key = http::HeaderValue::try_from(key.to_string())?;
            key.set_sensitive(true);
            request = request.header("idempotency-key", key);
        }
        let (response, mut stream) =
            sender.send_request(request.header("content-length", body.len()).body(())?, false)?;
        stream.send_data(body.into(), true)?;
        let (head, mut stream) = response.await?.into_parts();
        let mut pieces = Vec::new();
        while let Some(piece) = stream.data().await.transpose()? {
            stream.flow_control().release_capacity(piece.len())?;
            pieces.push(piece);
        }
        let body = if pieces.len() == 1 { pieces.pop() } else { Some(pieces.concat().into()) };
        let leader = head.headers.get("tidewater-leader");
        let leader = leader.and_then(|id| id.to_str().ok()?.parse().ok());
        Ok(Reply { status: head.status.as_u16(), body: body.context("a body")?, leader })
    }
}

/// The package's rule: whatever isn't a lone `SELECT` may write.
pub fn needs_key<'a>(mut statements: impl Iterator<Item = &'a str>) -> bool {
    let is_select = |sql: &str| sql.get(..6).is_some_and(|it| it.eq_ignore_ascii_case("select"));
    !statements.next().is_some_and(is_select) || statements.next().is_some()
}
