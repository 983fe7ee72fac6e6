//! Accepts clients' connections, up to a limit, and drops those that stall.

use crate::alarm::Alarm;
use crate::body::RequestBody;
use crate::door::Door;
use crate::handshake::Tls;
use crate::seats::{Seat, Seats, none_is_free, refusal_limit};
use crate::{http2, respond, short};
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
use tidewater_threads::{AbruptEnd, ClientSocket, Intake, spawn_movable};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_io_timeout::TimeoutWriter;

pub const HANDSHAKE_TIME: Duration = Duration::from_secs(10);
/// For the next request's headers. It outlasts the usual clients' pools, so that they close first
/// and never send a write into a connection that is closing.
pub const IDLE_TIME: Duration = Duration::from_secs(120);
/// How long a client may leave its reply unread.
pub const WRITE_STALL_TIME: Duration = Duration::from_secs(60);
/// Also the limit on a request's headers.
pub const BUFFER_BYTES: usize = 64 << 10;
const REFUSAL_TIME: Duration = Duration::from_secs(1);

pub async fn accept(
    listener: TcpListener,
    intake: Arc<Intake>,
    tls: Option<Tls>,
    door: Arc<Door>,
    seats: Arc<Seats>,
) {
    let refusals = Arc::new(Semaphore::new(refusal_limit()));
    loop {
        let accepted = tokio::select! {
            biased;
            accepted = listener.accept() => accepted,
            () = seats.admitting.cancelled() => return,
        };
        let prepare = |(stream, _): (TcpStream, _)| {
            let _ = stream.set_nodelay(true);
            ClientSocket::new(stream, intake.clone())
        };
        let socket = match accepted.and_then(prepare) {
            Ok(socket) => socket,
            Err(error) => {
                // Out of file descriptors, most likely. Trying again at once would spin.
                tracing::warn!(%error, "can't accept a client");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        let (tls, door) = (tls.clone(), door.clone());
        if let Some(seat) = seats.take() {
            spawn_movable(secure(socket, tls, door, Some(seat)));
        } else if let Ok(permit) = refusals.clone().try_acquire_owned() {
            tokio::spawn(async move {
                let _ = timeout(REFUSAL_TIME, secure(socket, tls, door, None)).await;
                drop(permit);
            });
        }
    }
}

async fn secure(
    mut socket: ClientSocket,
    tls: Option<Tls>,
    door: Arc<Door>,
    seat: Option<Arc<Seat>>,
) {
    let end = socket.abrupt_end();
    socket.unsent_limit = seat.as_ref().map(|seat| seat.unsent_limit.clone());
    let mut socket = TimeoutWriter::new(socket);
    socket.set_timeout(Some(WRITE_STALL_TIME));
    let socket = Box::pin(socket);
    let Some(tls) = tls else { return converse(socket, end, door, seat).await };
    match Box::pin(timeout(HANDSHAKE_TIME, tls.accept(socket))).await {
        Ok(Ok(socket)) => Box::pin(converse(socket, end, door, seat)).await,
        Ok(Err(error)) => tracing::debug!(%error, "a client's TLS handshake failed"),
        Err(_) => tracing::debug!("a client's TLS handshake stalled"),
    }
}

async fn converse(
    mut socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    end: AbruptEnd,
    door: Arc<Door>,
    seat: Option<Arc<Seat>>,
) {
    let unread = match &seat {
        Some(seat) => short::serve(&mut socket, &door, seat).await,
        None => Ok(Some(Vec::new())),
    };
    match unread {
        Ok(Some(mut unread)) => {
            let is_http2 = Box::pin(http2::is_spoken(&mut socket, &mut unread)).await;
            let (reader, writer) = tokio::io::split(socket);
            let socket = tokio::io::join(std::io::Cursor::new(unread).chain(reader), writer);
            if !is_http2 {
                Box::pin(converse_by_hyper(socket, end, door, seat)).await;
            } else if let Err(error) = Box::pin(http2::serve(socket, door, seat)).await {
                tracing::debug!(%error, "a client's connection failed");
            }
        }
        Ok(None) => drop(socket.shutdown().await),
        Err(error) => tracing::debug!(%error, "a client's connection failed"),
    }
}

async fn converse_by_hyper(
    socket: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    end: AbruptEnd,
    door: Arc<Door>,
    seat: Option<Arc<Seat>>,
) {
    let mut http = http1::Builder::new();
    http.timer(Alarm::new()).header_read_timeout(IDLE_TIME).max_buf_size(BUFFER_BYTES);
    let socket = TokioIo::new(socket);
    let ended = match seat {
        Some(seat) => {
            let service = service_fn(|request: hyper::Request<_>| {
                let request = request.map(RequestBody::new);
                let (door, seat) = (door.clone(), seat.clone());
                let end = (request.version() == Version::HTTP_10).then(|| end.clone());
                async move {
                    let mut response = door.answer(request, seat.clone()).await;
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
