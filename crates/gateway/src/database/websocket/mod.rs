//! Hrana over a WebSocket: the handshake, and the loop around the protocol's state machine.
//!
//! The token is checked again for each request, so an open connection outlives neither its expiry
//! nor its key. When the client goes, its work stops and its open transactions are rolled back.
//! When the node stops, the connection closes at a moment when it has neither, and no cursor
//! that is unread.

mod resending;
mod wire;

use super::target::Target;
use super::{Databases, Rights};
use crate::admission::NO_DATABASE;
use crate::body::RequestBody;
use crate::encoding::HEAVY_BYTES;
use crate::headers::Headers;
use crate::parsing;
use crate::seats::Seat;
use crate::unsent::{COUNTED_BYTES, Unsent, is_worth_counting, uncounted_bytes};
use crate::upgrade;
use axum::response::Response;
use bytes::Bytes;
use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use futures::stream::FuturesUnordered;
use hyper::header::{HeaderValue, SEC_WEBSOCKET_PROTOCOL};
use hyper::{HeaderMap, Request};
use std::mem::{replace, take};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Forward;
use tidewater_hrana::InVain;
use tidewater_hrana::socket::{Action, Message, SUBPROTOCOLS, Socket, StreamKey};
use tidewater_model::limits::TRANSACTION_IDLE_TIME;
use tidewater_model::sql::{Access, SqlReply, SqlRequest};
use tidewater_model::{Code, Result};
use tokio::time::{Instant, sleep, timeout};
use wire::{Ended, Wire};

/// How long a call may run on once its client has gone. Most end by then, and their replies name
/// the transactions to roll back. The home rolls back those of the calls that are dropped.
const PARTING_TIME: Duration = Duration::from_millis(300);

/// When the node stops, a client that has been idle for this long is taken to be between requests.
const PAUSE: Duration = Duration::from_millis(50);
/// One that never pauses is heard for this long, or twice that while it has a transaction or an
/// unread cursor.
const HEARING_TIME: Duration = Duration::from_secs(3);

/// A client that closes its stream after one statement says so in its next message, without waiting
/// for the reply. So the reply to a statement that this would undo waits for the answer to a ping,
/// which comes after that message, but no longer than this.
const CLOSING_TIME: Duration = Duration::from_secs(1);

pub fn accept(
    databases: Arc<Databases>,
    request: Request<RequestBody>,
    target: Target<'static>,
    forward: Forward,
    seat: Arc<Seat>,
) -> Result<Response> {
    let mut response = upgrade::to_websocket(&request)?;
    let protocol = subprotocol(request.headers())?;
    let resends = protocol == Some(resending::SUBPROTOCOL);
    if let Some(protocol) = protocol {
        response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(protocol));
    }
    let header_token = Headers::from(request.headers()).bearer().map(Arc::from);
    tokio::spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let wire = Wire::new(upgraded, databases.admission.hold(NO_DATABASE)).await;
        let route =
            Route { unsent: Unsent::new(&target.name), databases, target, forward, resends };
        let socket = if resends { Socket::pooled() } else { Socket::default() };
        let calls = FuturesUnordered::new();
        let (route, seat, token, closing_since) = (&route, &*seat, None, None);
        Conversation {
            route,
            seat,
            wire,
            socket,
            calls,
            header_token,
            token,
            closing_since,
            transaction_answered: None,
            counted: 0,
        }
        .run()
        .await;
    });
    Ok(response)
}

/// A client that names none speaks version 1.
fn subprotocol(headers: &HeaderMap) -> Result<Option<&'static str>> {
    let offered = upgrade::subprotocols(headers);
    match SUBPROTOCOLS.into_iter().find(|ours| offered.contains(ours)) {
        None if !offered.is_empty() => Err(Code::BadRequest
            .error(format!("offer one of the subprotocols {}", SUBPROTOCOLS.join(", ")))),
        chosen => Ok(chosen),
    }
}

struct Route {
    databases: Arc<Databases>,
    target: Target<'static>,
    forward: Forward,
    unsent: Unsent,
    /// Whether the client sends a statement again if its reply is lost.
    resends: bool,
}

impl Route {
    fn rights(&self, token: Option<&str>) -> Result<Rights> {
        Rights::of(&self.databases.authority.verify(token)?, &self.target)
    }

    async fn run(&self, token: Option<Arc<str>>, request: SqlRequest) -> Result<SqlReply> {
        let mut rights = self.rights(token.as_deref())?;
        let may_only_read = self.resends
            && rights.access == Access::ReadWrite
            && resending::is_lone_statement(&request);
        if may_only_read {
            rights.access = Access::ReadOnly;
        }
        let admitted = self.databases.admission.reserve(&self.target.name)?;
        admitted.check(self.target.moment.is_none(), || request.session.transaction.is_some())?;
        let mut reply =
            self.databases.run(&self.target, &rights, self.forward, request, None).await?.reply;
        if may_only_read {
            resending::explain_refusals(&mut reply.results);
        }
        if is_worth_counting(&mut reply.results) {
            self.unsent.count(&mut reply.results);
        }
        Ok(reply)
    }
}

fn note_transaction(answered: &mut Option<Instant>, reply: &Result<SqlReply>) {
    if reply.as_ref().is_ok_and(|it| it.session.transaction.is_some()) {
        *answered = Some(Instant::now());
    }
}

struct Conversation<'a> {
    route: &'a Route,
    seat: &'a Seat,
    wire: Wire,
    socket: Socket,
    calls: FuturesUnordered<BoxFuture<'a, (StreamKey, Result<SqlReply>)>>,
    /// Stands in when `hello` has none, for clients behind a proxy that adds the header.
    header_token: Option<Arc<str>>,
    token: Option<Arc<str>>,
    closing_since: Option<Instant>,
    /// When a reply last left a transaction open.
    transaction_answered: Option<Instant>,
    /// What it keeps besides large replies, as last counted.
    counted: usize,
}

impl Conversation<'_> {
    async fn run(mut self) {
        let route = self.route;
        let converse = async {
            loop {
                if let Err(ended) = self.step().await {
                    break ended;
                }
            }
        };
        let ended = tokio::select! {
            biased;
            ended = converse => ended,
            error = route.unsent.revoked() => error.into(),
        };
        let Self { mut socket, mut calls, token, mut wire, .. } = self;
        let roll_back = async move {
            socket.abandon();
            let finish = async {
                while let Some((key, reply)) = calls.next().await {
                    socket.complete(key, reply);
                }
            };
            let _ = timeout(PARTING_TIME, finish).await;
            let rollbacks: Vec<_> = socket.rollbacks().collect();
            drop((socket, calls));
            join_all(rollbacks.into_iter().map(|it| route.run(token.clone(), it))).await;
        };
        tokio::join!(wire.close(ended), roll_back);
    }

    async fn step(&mut self) -> Result<(), Ended> {
        let (mut listens, mut may_close) =
            (!self.socket.is_full() || self.awaits_transaction(), false);
        if let Some(since) = self.closing_since {
            listens &= since.elapsed() < HEARING_TIME * if self.is_settled() { 1 } else { 2 };
            may_close = self.calls.is_empty();
            if may_close && !listens {
                return Err(Ended::stopping(self.socket.has_unread_cursor()));
            }
        }
        // Replies that are ready together leave in one write, and so do the calls that one read
        // brings: the wire is flushed only when there is nothing else to do.
        tokio::select! {
            biased;
            Some((key, reply)) = self.calls.next() => {
                note_transaction(&mut self.transaction_answered, &reply);
                self.socket.complete(key, reply);
            }
            text = self.wire.receive(listens) => self.take(text?).await?,
            () = self.seat.closing(), if self.closing_since.is_none() => {
                self.closing_since = Some(Instant::now());
            }
            () = async { sleep(PAUSE).await }, if may_close => {
                if self.is_settled() {
                    return Err(Ended::stopping(false));
                }
            }
        }
        while let Some(action) = self.socket.next_action() {
            match action {
                Action::Send(message) => self.send(message).await?,
                Action::Authenticate(token) => self.greet(token).await?,
                Action::Call(key, request) if InVain::of(&request).is_some() => {
                    let heard = timeout(CLOSING_TIME, self.wire.catch_up()?);
                    let call = self.route.run(self.token.clone(), request);
                    self.calls.push(Box::pin(async move { (key, tokio::join!(call, heard).0) }));
                }
                Action::Call(key, request) => {
                    let call = self.route.run(self.token.clone(), request);
                    self.calls.push(Box::pin(async move { (key, call.await) }));
                }
            }
        }
        let kept = self.wire.buffer_bytes() + self.socket.kept_bytes(COUNTED_BYTES);
        let kept = kept - kept % COUNTED_BYTES;
        if kept != self.counted {
            self.route.unsent.recount(replace(&mut self.counted, kept), kept);
        }
        Ok(())
    }

    /// One that its client has abandoned is rolled back by now, and holds nobody up. Nor does one
    /// whose token may only read.
    fn awaits_transaction(&self) -> bool {
        self.transaction_answered.is_some_and(|at| at.elapsed() < TRANSACTION_IDLE_TIME)
            && self.socket.awaits_transaction()
            && self
                .route
                .rights(self.token.as_deref())
                .is_ok_and(|it| it.access != Access::ReadOnly)
    }

    fn is_settled(&self) -> bool {
        self.socket.rollbacks().next().is_none() && !self.socket.has_unread_cursor()
    }

    /// Replies that come while the client is behind are taken meanwhile, so that they are counted.
    async fn send(&mut self, mut message: Message) -> Result<(), Ended> {
        message.guard_entries(|| self.route.rights(self.token.as_deref()).map(drop));
        let mut sending = pin!(self.wire.send(message));
        loop {
            tokio::select! {
                biased;
                sent = &mut sending => return sent,
                Some((key, reply)) = self.calls.next() => {
                    // This counts until all that is queued has left, and `step` counts afresh.
                    let kept = self.counted + uncounted_bytes(&reply);
                    self.route.unsent.recount(replace(&mut self.counted, kept), kept);
                    note_transaction(&mut self.transaction_answered, &reply);
                    self.socket.complete(key, reply);
                }
            }
        }
    }

    async fn take(&mut self, text: Bytes) -> Result<(), Ended> {
        if text.len() < HEAVY_BYTES {
            return Ok(self.socket.receive(&text)?);
        }
        let mut socket = take(&mut self.socket);
        let parsed = parsing::on_worker(text.len(), move || (socket.receive(&text), socket));
        let outcome;
        (outcome, self.socket) = parsed.await;
        Ok(outcome?)
    }

    async fn greet(&mut self, token: Option<String>) -> Result<(), Ended> {
        // Go's client has an empty token for none.
        let token = token.filter(|token| !token.is_empty());
        let token = token.map(Arc::from).or_else(|| self.header_token.clone());
        if let Err(error) = self.route.rights(token.as_deref()) {
            self.wire.send(Message::hello_error(error.clone())).await?;
            return Err(error.into());
        }
        self.token = token;
        self.wire.trust(&self.route.target.name);
        self.wire.send(Message::hello_ok()).await
    }
}
