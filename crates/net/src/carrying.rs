//! A task that moves a connection's bytes, until the connection ends or a loop takes it over.

use crate::Net;
use crate::connection::{Connection, KEPT_BUFFER_BYTES};
use crate::frame::Traffic;
use crate::intake::Intake;
use crate::links::{Handover, Port};
use crate::upkeep::TICK;
use bytes::BytesMut;
use std::any::Any;
use std::time::{Duration, Instant};
use std::{io, pin::pin, sync::Arc};
use tidewater_model::config::Role;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, sleep_until};
use tokio_rustls::TlsStream;

/// Progress is counted in pieces of this size.
const WRITE_BYTES: usize = 256 << 10;

/// A socket, or TLS over one, or either of those inside a detour or a tunnel.
pub(crate) trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Any {}

impl<S: AsyncRead + AsyncWrite + Unpin + Send + Any> Stream for S {}

/// Returns once the connection has failed or is closed.
pub(crate) async fn carry(
    net: &Net,
    connection: Arc<Connection>,
    stream: Box<dyn Stream>,
    one_way_delay: Duration,
) {
    connection.open(net);
    let (mut intake, mut unread) =
        (Intake::new(connection.clone(), one_way_delay), BytesMut::new());
    let (mut reader, mut writer) = tokio::io::split(stream);
    let taker = tokio::select! {
        biased;
        taker = write(net, &connection, &mut writer) => taker.ok(),
        ended = read(net, &mut intake, &mut reader, &mut unread) => {
            tracing::debug!(peer = %connection.peer, ?ended, "connection ended");
            None
        }
        () = connection.closed() => None,
    };
    if let Some(port) = taker
        && let Ok((socket, tls)) = dismantle(reader.unsplit(writer))
    {
        port.adopt(Handover { socket, tls, unread, intake });
        connection.closed().await;
    }
    connection.close();
}

/// Returns the loop that is to go on, at a moment when nothing is half written.
async fn write(
    net: &Net,
    connection: &Connection,
    mut writer: impl AsyncWrite + Unpin,
) -> io::Result<Arc<Port>> {
    let (mut taker, mut sending) = (pin!(until_wanted(net, connection)), Vec::new());
    loop {
        tokio::select! {
            biased;
            port = &mut taker => return Ok(port),
            () = connection.queued() => {}
        }
        let ahead = connection.take_queued(&mut sending).ok_or(io::ErrorKind::NotConnected)?;
        for piece in ahead.iter().chain([&sending]).flat_map(|it| it.chunks(WRITE_BYTES)) {
            writer.write_all(piece).await?;
            connection.note_written(piece.len());
        }
        writer.flush().await?;
        sending.clear();
        sending.shrink_to(KEPT_BUFFER_BYTES);
    }
}

/// A loop wants the connections that bring it Raft's messages and other edges' calls.
async fn until_wanted(net: &Net, connection: &Connection) -> Arc<Port> {
    let may_be_edge = net.config().node(connection.peer).is_none_or(|it| it.role == Role::Edge);
    if may_be_edge && matches!(connection.traffic, Traffic::Fast | Traffic::Thread(_)) {
        let mut ports = net.0.ports.subscribe();
        let found = ports.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        return found.expect("the net is the sender").of(connection.traffic).clone();
    }
    std::future::pending().await
}

/// It may be dropped at any wait, since what it has read is then in `buffer` or `intake`.
async fn read(
    net: &Net,
    intake: &mut Intake,
    mut reader: impl AsyncRead + Unpin,
    buffer: &mut BytesMut,
) -> io::Result<()> {
    let ended = loop {
        let now = Instant::now();
        if let Err(error) = intake.take(net, buffer, now) {
            break Err(error);
        }
        let due = intake.deliver_due(net, now);
        let read = tokio::select! {
            biased;
            read = reader.read_buf(buffer), if intake.has_room() => read,
            () = sleep_until(due.unwrap_or(now).into()), if due.is_some() => continue,
        };
        while intake.is_cut(net) {
            sleep(TICK).await;
        }
        if !matches!(read, Ok(1..)) {
            break read.map(drop);
        }
    };
    // Frames that were sent before the peer hung up are still delivered.
    while let Some(due) = intake.deliver_due(net, Instant::now()) {
        sleep_until(due.into()).await;
    }
    ended
}

fn dismantle(
    stream: Box<dyn Stream>,
) -> io::Result<(std::net::TcpStream, Option<rustls::Connection>)> {
    let (socket, tls) = match (stream as Box<dyn Any>).downcast::<TlsStream<TcpStream>>() {
        Ok(stream) => match *stream {
            TlsStream::Client(stream) => with_session(stream.into_inner()),
            TlsStream::Server(stream) => with_session(stream.into_inner()),
        },
        Err(plain) => (*plain.downcast().map_err(|_| io::ErrorKind::Unsupported)?, None),
    };
    Ok((socket.into_std()?, tls))
}

fn with_session(
    (socket, session): (TcpStream, impl Into<rustls::Connection>),
) -> (TcpStream, Option<rustls::Connection>) {
    (socket, Some(session.into()))
}
