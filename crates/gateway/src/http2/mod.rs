//! HTTP/2: many requests at once on one connection. An edge's [loop](crate::front) drives it, or else a task.
//!
//! The replies that are ready in one turn of the thread leave together. Each request passes the same
//! door and admission as over HTTP/1.1, and [`places`] bounds what only this protocol lets pile up.

mod places;
mod reply;
mod request;

pub use request::{Answering, Exchange, StreamBody, response};

use crate::door::Door;
use crate::listener::{BUFFER_BYTES, HANDSHAKE_TIME};
use crate::parting::hear_out;
use crate::seats::Seat;
use crate::stall::WRITE_STALL_TIME;
use places::Places;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tidewater_net::gathering::Gathering;
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::time::{Instant, sleep, timeout};

const STREAMS: u32 = 1024;
/// How much a client may send ahead of what its requests have read, on one stream and on all.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const WINDOW_BYTES: u32 = 16 << 20;
/// How long a connection with no requests has to confirm that it will send none.
const PARTING_TIME: Duration = Duration::from_secs(1);

/// How a connection that speaks it starts.
pub const OPENING: &[u8] = b"PRI ";

/// `accept` sees to each request's answer. With no seat, each request is told that the node is full.
pub async fn serve(
    socket: impl AsyncRead + AsyncWrite + Unpin,
    door: Arc<Door>,
    seat: Option<Arc<Seat>>,
    accept: impl FnMut(Exchange),
) -> io::Result<()> {
    let idle_time = door.idle_time;
    let mut connection = Connection::open(socket, Places::new(door, seat.clone()), accept).await?;
    let closing = async {
        match &seat {
            Some(seat) => seat.closing().await,
            None => pending().await,
        }
    };
    let ended = tokio::select! {
        biased;
        ended = connection.run_until_idle_for(idle_time) => ended,
        () = closing => None,
    };
    match ended {
        Some(ended) => ended,
        None => connection.part().await,
    }
}

struct Connection<S, A> {
    frames: h2::server::Connection<Gathering<S>, reply::Piece>,
    socket: Gathering<S>,
    places: Arc<Places>,
    accept: A,
    /// When it last had a request. That one's reply may be in the kernel for long after.
    last_busy: Option<Instant>,
}

impl<S: AsyncRead + AsyncWrite + Unpin, A: FnMut(Exchange)> Connection<S, A> {
    async fn open(socket: S, places: Arc<Places>, accept: A) -> io::Result<Self> {
        let socket = Gathering::new(socket);
        let handshake = h2::server::Builder::new()
            .max_concurrent_streams(STREAMS)
            // A client may call off all that it has sent to a node that was paused.
            .max_pending_accept_reset_streams(STREAMS as usize)
            .max_header_list_size(BUFFER_BYTES as u32)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(WINDOW_BYTES)
            .handshake(socket.clone());
        let mut handshake = pin!(handshake);
        let sending = poll_fn(|cx| {
            let frames = handshake.as_mut().poll(cx).map_err(io::Error::other);
            let _ = socket.poll_send(cx)?;
            frames
        });
        let frames = timeout(HANDSHAKE_TIME, sending).await??;
        Ok(Self { frames, socket, places, accept, last_busy: None })
    }

    /// Tells the client which requests will still be answered, so that it sends the rest elsewhere.
    async fn part(mut self) -> io::Result<()> {
        self.frames.graceful_shutdown();
        let mut ended = self.run_until_idle_for(PARTING_TIME).await;
        if ended.is_none() && (self.frames.has_streams() || self.socket.has_unsent()) {
            ended = self.run_until_idle_for(crate::body::STALL_TIME).await;
        }
        if ended.is_none() {
            // `h2` names the last stream only once the client has answered a ping, and this one has not.
            self.frames.abrupt_shutdown(h2::Reason::NO_ERROR);
            ended = self.run_until_idle_for(PARTING_TIME).await;
        }
        ended.transpose()?;
        if self.last_busy.is_some_and(|at| at.elapsed() < WRITE_STALL_TIME) {
            timeout(PARTING_TIME, self.socket.shutdown()).await??;
            hear_out(&mut self.socket, crate::body::STALL_TIME).await;
        }
        Ok(())
    }

    /// Returns how the connection ended, or `None` once it has had no request for `time`.
    async fn run_until_idle_for(&mut self, time: Duration) -> Option<io::Result<()>> {
        // It is moved only when it rings, and not for each request.
        let (mut alarm, mut idle_since) = (pin!(sleep(time)), None);
        let run = |cx: &mut Context<'_>| {
            if let Poll::Ready(ended) = self.poll_turn(cx) {
                return Poll::Ready(Some(ended));
            }
            let is_idle = self.places.are_free();
            if !is_idle {
                self.last_busy = Some(Instant::now());
            }
            idle_since = is_idle.then(|| idle_since.unwrap_or_else(Instant::now));
            loop {
                ready!(alarm.as_mut().poll(cx));
                match idle_since.unwrap_or_else(Instant::now) + time {
                    end if end > alarm.deadline() => alarm.as_mut().reset(end),
                    _ => return Poll::Ready(None),
                }
            }
        };
        poll_fn(run).await
    }

    fn poll_turn(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while let Poll::Ready(accepted) = self.frames.poll_accept(cx) {
            let Some((request, mut respond)) = accepted.transpose().map_err(io::Error::other)?
            else {
                return Poll::Ready(Ok(()));
            };
            match self.places.take() {
                Some(place) => (self.accept)(Exchange::new(request, respond, place)),
                None => respond.send_reset(h2::Reason::REFUSED_STREAM),
            }
        }
        // The first reply of a turn wakes the connection, which is then polled after the turn's other requests.
        ready!(self.socket.poll_send(cx))?;
        Poll::Pending
    }
}
