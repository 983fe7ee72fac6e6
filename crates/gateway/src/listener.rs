//! Accepts clients' connections, up to a limit, and drops those that stall.

use crate::alarm::Alarm;
use crate::body::RequestBody;
use crate::door::Door;
use crate::front::Speaks;
use crate::handshake::Tls;
use crate::seats::{Seat, Seats, none_is_free, refusal_limit};
use crate::socket::{ClientSocket, Stream};
use crate::{front, http2, respond};
use hyper::Version;
use hyper::body::Body as _;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use std::convert::Infallible;
use std::future::ready;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

pub const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// Also the limit on a request's headers.
pub const BUFFER_BYTES: usize = 64 << 10;
const REFUSAL_TIME: Duration = Duration::from_secs(1);

pub async fn accept(listener: TcpListener, tls: Option<Tls>, door: Arc<Door>, seats: Arc<Seats>) {
    let refusals = Arc::new(Semaphore::new(refusal_limit()));
    loop {
        let accepted = tokio::select! {
            biased;
            accepted = listener.accept() => accepted,
            () = seats.stopping.cancelled() => return,
        };
        let socket = match accepted {
            Ok((socket, _)) => socket,
            Err(error) => {
                // Out of file descriptors, most likely. Trying again at once would spin.
                tracing::warn!(%error, "can't accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let _ = socket.set_nodelay(true);
        let (tls, door) = (tls.clone(), door.clone());
        if let Some(seat) = seats.take() {
            tokio::spawn(secure(socket, tls, door, Some(seat)));
        } else if let Ok(permit) = refusals.clone().try_acquire_owned() {
            tokio::spawn(async move {
                let _ = timeout(REFUSAL_TIME, secure(socket, tls, door, None)).await;
                drop(permit);
            });
        }
    }
}

async fn secure(socket: TcpStream, tls: Option<Tls>, door: Arc<Door>, seat: Option<Arc<Seat>>) {
    let socket = ClientSocket::new(socket, seat.as_deref());
    let Some(tls) = tls else { return converse(Stream::plain(socket), door, seat).await };
    match Box::pin(timeout(HANDSHAKE_TIME, tls.accept(socket))).await {
        Ok(Ok(socket)) => converse(Stream::secure(socket), door, seat).await,
        Ok(Err(error)) => tracing::debug!(%error, "a client's TLS handshake failed"),
        Err(_) => tracing::debug!("a client's TLS handshake stalled"),
    }
}

/// The first bytes show who serves the connection: the edge's loop, `h2` or hyper.
async fn converse(mut stream: Stream, door: Arc<Door>, seat: Option<Arc<Seat>>) {
    if let Some(seat) = &seat {
        let has_spoken = tokio::select! {
            biased;
            read = timeout(door.idle_time, stream.read_ahead()) => matches!(read, Ok(Ok(1..))),
            () = seat.closing() => false,
        };
        if !has_spoken {
            return drop(stream.shutdown().await);
        }
    }
    let to_loop = door.entrance.as_ref().zip(seat.as_ref());
    if opens_with(&mut stream, http2::OPENING).await {
        if let Some((entrance, seat)) = to_loop {
            let speaks = Speaks::Http2(door.clone(), Handle::current());
            return entrance.hand_over(stream, seat.clone(), speaks);
        }
        let in_a_task = |exchange: http2::Exchange| drop(tokio::spawn(exchange.answer()));
        if let Err(error) = Box::pin(http2::serve(stream, door, seat, in_a_task)).await {
            tracing::debug!(%error, "a client's connection failed");
        }
    } else if let Some((entrance, seat)) = to_loop.filter(|_| front::may_be_plain(&stream.unread)) {
        entrance.hand_over(stream, seat.clone(), Speaks::Http1);
    } else {
        Box::pin(converse_by_hyper(stream, door, seat)).await;
    }
}

/// It reads no more than it needs to tell.
async fn opens_with(stream: &mut Stream, opening: &[u8]) -> bool {
    while stream.unread.len() < opening.len() && opening.starts_with(&stream.unread) {
        if !matches!(timeout(HANDSHAKE_TIME, stream.read_ahead()).await, Ok(Ok(1..))) {
            return false;
        }
    }
    stream.unread.starts_with(opening)
}

pub async fn converse_by_hyper(socket: Stream, door: Arc<Door>, seat: Option<Arc<Seat>>) {
    let (end, hang_up) = (socket.abrupt_end(), socket.hang_up());
    let mut http = http1::Builder::new();
    http.timer(Alarm::new()).header_read_timeout(door.idle_time).max_buf_size(BUFFER_BYTES);
    let socket = TokioIo::new(socket);
    let ended = match seat {
        Some(seat) => {
            let service = service_fn(|request: hyper::Request<_>| {
                let request = request.map(RequestBody::new);
                let (door, seat, hang_up) = (door.clone(), seat.clone(), hang_up.clone());
                let end = (request.version() == Version::HTTP_10).then(|| end.clone());
                async move {
                    let mut response =
                        hang_up.watch_during(door.answer(request, seat.clone())).await;
                    // With no chunks and no length, only a reset says that a reply is cut off.
                    if let Some(end) = end.filter(|_| response.size_hint().exact().is_none()) {
                        end.ask_for();
                    }
                    if seat.is_stopping() && !response.status().is_informational() {
                        respond::mark_last(&mut response);
                    }
                    Ok::<_, Infallible>(response)
                }
            });
            let mut serving = pin!(http.serve_connection(socket, service).with_upgrades());
            tokio::select! {
                biased;
                ended = &mut serving => ended,
                () = seat.closing() => {
                    serving.as_mut().graceful_shutdown();
                    serving.await
                }
            }
        }
        None => {
            let full = none_is_free();
            let service = service_fn(|_| ready(Ok::<_, Infallible>(respond::error(&full))));
            http.keep_alive(false).serve_connection(socket, service).await
        }
    };
    if let Err(error) = ended {
        tracing::debug!(%error, "a client's connection failed");
    }
}
