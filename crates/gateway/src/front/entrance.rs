//! What passes between tasks and the loops: connections either way, and the replies that tasks have made.

use crate::body::{RequestBody, STALL_TIME};
use crate::database::Reply;
use crate::door::Door;
use crate::handshake::Tls;
use crate::headers::{Headers, KeptHead};
use crate::seats::{Seat, Seats};
use crate::socket::{Parts, Stream};
use crate::{listener, parting, upgrade};
use axum::response::Response;
use hyper::Request;
use hyper::header::{HeaderValue, SEC_WEBSOCKET_PROTOCOL};
use hyper_util::rt::TokioIo;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Wake, Waker};
use tidewater_direct::{PATH, SUBPROTOCOL};
use tidewater_model::{Code, Result};
use tidewater_reactor::{Mail, Ticket};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;

/// Seats bound the arrivals, and the table of calls bounds the rest.
pub enum Letter {
    Arrived(Box<Arrival>),
    Replied(Ticket, Result<Reply>),
    /// A connection's large reply has its next piece.
    HasMoreToSend(usize),
    Stopping,
}

pub struct Arrival {
    pub parts: Parts,
    pub seat: Arc<Seat>,
    pub speaks: Speaks,
}

pub enum Speaks {
    Http1,
    Http2(Arc<Door>, Handle),
    /// With the headers that say where the connection was made to.
    Direct(Box<KeptHead>),
}

/// Deals connections to the loops' front doors in turn.
#[derive(Clone)]
pub struct Entrance {
    doors: Arc<[Letterbox]>,
    /// HTTP/1.1 is counted apart, as each direct connection has come through as that just before.
    dealt: Arc<[AtomicUsize; 2]>,
}

impl Entrance {
    pub(super) fn to(doors: Arc<[Letterbox]>) -> Option<Self> {
        (!doors.is_empty()).then(|| Self { doors, dealt: Arc::default() })
    }

    pub fn hand_over(&self, stream: Stream, seat: Arc<Seat>, speaks: Speaks) {
        let dealt = self.dealt[usize::from(matches!(speaks, Speaks::Http1))].fetch_add(1, Relaxed);
        let Letterbox(door) = &self.doors[dealt % self.doors.len()];
        match stream.into_parts() {
            Ok(parts) => door.send(Letter::Arrived(Box::new(Arrival { parts, seat, speaks }))),
            Err(error) => tracing::debug!(%error, "a client's connection failed"),
        }
    }
}

/// The way to one loop's front door.
#[derive(Clone)]
pub(super) struct Letterbox(Mail<Letter>);

impl Letterbox {
    pub(super) fn new(mail: Mail<Letter>) -> Self {
        Self(mail)
    }

    pub(super) fn reply(&self, ticket: Ticket, reply: Result<Reply>) {
        self.0.send(Letter::Replied(ticket, reply));
    }

    pub(super) fn waker(&self, slot: usize) -> Waker {
        Arc::new(ConnectionWaker(self.clone(), slot)).into()
    }

    pub(super) fn tell_of_stop(&self, seats: Arc<Seats>) {
        let mail = self.0.clone();
        tokio::spawn(async move {
            seats.stopping.cancelled().await;
            mail.send(Letter::Stopping);
        });
    }
}

struct ConnectionWaker(Letterbox, usize);

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        self.0.0.send(Letter::HasMoreToSend(self.1));
    }
}

/// Answers a request for [`PATH`], and gives its connection to the loop.
pub fn upgrade(
    entrance: Option<Entrance>,
    request: Request<RequestBody>,
    seat: Arc<Seat>,
) -> Result<Response> {
    let entrance = entrance.ok_or_else(|| {
        Code::NotFound.error("only an edge speaks the direct protocol: use one, or use HTTP")
    })?;
    let headers = request.headers();
    if !upgrade::is_requested(headers) || !upgrade::subprotocols(headers).contains(&SUBPROTOCOL) {
        return Err(Code::BadRequest
            .error(format!("open {PATH} as a WebSocket, with the subprotocol {SUBPROTOCOL}")));
    }
    let mut response = upgrade::to_websocket(&request)?;
    response.headers_mut().insert(SEC_WEBSOCKET_PROTOCOL, HeaderValue::from_static(SUBPROTOCOL));
    let address = KeptHead::new(PATH, &Headers::from(headers).of_address());
    tokio::spawn(async move {
        let Ok(upgraded) = hyper::upgrade::on(request).await else { return };
        let parts = upgraded.downcast::<TokioIo<Stream>>().expect("hyper serves only streams");
        let mut stream = parts.io.into_inner();
        stream.unread = [&parts.read_buf[..], &stream.unread].concat()[..].into();
        entrance.hand_over(stream, seat, Speaks::Direct(address));
    });
    Ok(response)
}

/// Gives the loop's connections back to tasks.
pub struct Exit {
    runtime: Handle,
    door: Arc<Door>,
    tls: Option<Tls>,
}

impl Exit {
    pub fn new(door: Arc<Door>, tls: Option<Tls>) -> Self {
        Self { runtime: Handle::current(), door, tls }
    }

    pub fn go_on_by_hyper(&self, parts: Parts, seat: Arc<Seat>) {
        let door = self.door.clone();
        self.spawn(parts, seat, |stream, seat| {
            listener::converse_by_hyper(stream, door, Some(seat))
        });
    }

    pub fn hear_out(&self, parts: Parts, seat: Arc<Seat>) {
        self.spawn(parts, seat, |mut stream, seat| async move {
            if stream.shutdown().await.is_ok() {
                parting::hear_out(&mut stream, STALL_TIME).await;
            }
            drop(seat);
        });
    }

    fn spawn<F: Future<Output = ()> + Send>(
        &self,
        parts: Parts,
        seat: Arc<Seat>,
        serve: impl FnOnce(Stream, Arc<Seat>) -> F + Send + 'static,
    ) {
        let tls = self.tls.clone();
        self.runtime.spawn(async move {
            match Stream::from_parts(parts, tls.as_ref(), &seat).await {
                Ok(stream) => serve(stream, seat).await,
                Err(error) => tracing::debug!(%error, "a client's connection failed"),
            }
        });
    }
}
