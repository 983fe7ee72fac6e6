//! A client's connection while a task has it, and how it passes to an edge's loop and back.

use crate::handshake::Tls;
use crate::seats::Seat;
use crate::stall::{RETRY_EVERY, Stall};
use bytes::{Buf, BytesMut};
use futures::FutureExt;
use socket2::SockRef;
use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;
use tokio::time::{Sleep, sleep};
use tokio_rustls::rustls;
use tokio_rustls::server::TlsStream;

const READ_AHEAD_BYTES: usize = 2 << 10;
const LOOK_FOR_A_HANG_UP_EVERY: Duration = Duration::from_millis(250);
const UNSENT_BYTES: u32 = 32 << 10;

/// A connection that nobody is watching: its socket, its TLS, and what has been decrypted and not used.
pub type Parts = (std::net::TcpStream, Option<rustls::Connection>, BytesMut);

/// Once it is asked for, any end of the connection but a shutdown reaches the client as a reset,
/// even the death of the process. It takes effect at the next write.
#[derive(Clone, Default)]
pub struct AbruptEnd(Arc<AtomicBool>);

/// Bounds what the kernel keeps for a client that has stopped reading, from the next write on.
///
/// It would take 3 MB for each connection, which thousands of streams must not. Bytes that are on their
/// way don't count, so a long link is as fast as before.
#[derive(Clone, Default)]
pub struct UnsentLimit(Arc<AtomicBool>);

/// Ends a connection whose client hangs up while it waits for a reply. Hyper sees that by itself only if the
/// client has sent nothing more. But it flushes the socket whenever its task is woken, and that can fail.
#[derive(Clone, Default)]
pub struct HangUp(Arc<AtomicBool>);

impl HangUp {
    pub async fn watch_during<T>(&self, answer: impl Future<Output = T>) -> T {
        let watch = async {
            loop {
                sleep(LOOK_FOR_A_HANG_UP_EVERY).await;
                self.0.store(true, Relaxed);
            }
        };
        let answer = tokio::select! {
            biased;
            answer = answer => answer,
            never = watch => never,
        };
        self.0.store(false, Relaxed);
        answer
    }
}

impl AbruptEnd {
    pub fn ask_for(&self) {
        self.0.store(true, Relaxed);
    }
}

impl UnsentLimit {
    pub fn ask_for(&self) {
        self.0.store(true, Relaxed);
    }

    /// Says whether it was.
    pub fn apply_if_asked(&self, socket: &impl AsFd) -> bool {
        let is_asked = self.0.load(Relaxed);
        if is_asked {
            let _ = SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES);
        }
        is_asked
    }
}

/// A TCP connection whose writes fail once its client has [stopped reading](Stall).
pub struct ClientSocket {
    tcp: TcpStream,
    abrupt_end: AbruptEnd,
    /// Whether closing it would reset the connection.
    resets: bool,
    /// Until it has been applied.
    unsent_limit: Option<UnsentLimit>,
    hang_up: HangUp,
    stall: Stall,
    /// Set while the socket is full.
    retry: Option<Pin<Box<Sleep>>>,
}

impl ClientSocket {
    pub fn new(tcp: TcpStream, seat: Option<&Seat>) -> Self {
        let unsent_limit = seat.map(|seat| seat.unsent_limit.clone());
        let (abrupt_end, hang_up, stall) = Default::default();
        Self { tcp, abrupt_end, resets: false, unsent_limit, hang_up, stall, retry: None }
    }

    fn reset_on_close(&mut self, resets: bool) -> io::Result<()> {
        if resets != self.resets {
            SockRef::from(&self.tcp).set_linger(resets.then_some(Duration::ZERO))?;
            self.resets = resets;
        }
        Ok(())
    }

    fn poll_send(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.reset_on_close(self.abrupt_end.0.load(Relaxed))?;
        self.unsent_limit.take_if(|limit| limit.apply_if_asked(&self.tcp));
        let sent = match Pin::new(&mut self.tcp).poll_write_vectored(cx, slices) {
            Poll::Ready(sent) => sent,
            Poll::Pending => ready!(self.poll_retries(cx, slices)),
        };
        (self.stall, self.retry) = Default::default();
        Poll::Ready(sent)
    }

    fn poll_retries(
        &mut self,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            ready!(
                self.retry.get_or_insert_with(|| Box::pin(sleep(RETRY_EVERY))).as_mut().poll(cx)
            );
            self.retry = None;
            match SockRef::from(&self.tcp).send_vectored(slices) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                sent => return Poll::Ready(sent),
            }
            if self.stall.is_over_after(false, true, Instant::now()) {
                return Poll::Ready(Err(io::ErrorKind::TimedOut.into()));
            }
        }
    }

    fn has_hung_up(&self) -> bool {
        let ready = self.tcp.ready(Interest::READABLE).now_or_never();
        matches!(ready, Some(Ok(ready)) if ready.is_read_closed())
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.tcp).poll_read(cx, buffer)
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(match self.hang_up.0.load(Relaxed) && self.has_hung_up() {
            true => Err(io::ErrorKind::ConnectionAborted.into()),
            false => Ok(()),
        })
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.reset_on_close(false)?;
        Pin::new(&mut self.tcp).poll_shutdown(cx)
    }
}

/// A client's connection, with or without TLS.
pub struct Stream {
    /// What has been looked at, and is still to be read.
    pub unread: BytesMut,
    link: Link,
}

enum Link {
    Plain(ClientSocket),
    Secure(Box<TlsStream<ClientSocket>>),
}

trait Io: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Io for T {}

impl Link {
    fn io(&mut self) -> Pin<&mut dyn Io> {
        match self {
            Self::Plain(socket) => Pin::new(socket),
            Self::Secure(socket) => Pin::new(&mut **socket),
        }
    }
}

impl Stream {
    pub fn plain(socket: ClientSocket) -> Self {
        Self { unread: BytesMut::new(), link: Link::Plain(socket) }
    }

    pub fn secure(socket: TlsStream<ClientSocket>) -> Self {
        Self { unread: BytesMut::new(), link: Link::Secure(Box::new(socket)) }
    }

    fn socket(&self) -> &ClientSocket {
        match &self.link {
            Link::Plain(socket) => socket,
            Link::Secure(socket) => socket.get_ref().0,
        }
    }

    pub fn abrupt_end(&self) -> AbruptEnd {
        self.socket().abrupt_end.clone()
    }

    pub fn hang_up(&self) -> HangUp {
        self.socket().hang_up.clone()
    }

    /// Adds to [`Stream::unread`], and returns how much.
    pub async fn read_ahead(&mut self) -> io::Result<usize> {
        self.unread.reserve(READ_AHEAD_BYTES);
        self.link.io().read_buf(&mut self.unread).await
    }

    pub fn into_parts(self) -> io::Result<Parts> {
        let (socket, session) = match self.link {
            Link::Plain(socket) => (socket, None),
            Link::Secure(secure) => {
                let (socket, session) = secure.into_inner();
                (socket, Some(session.into()))
            }
        };
        Ok((socket.tcp.into_std()?, session, self.unread))
    }

    pub async fn from_parts(parts: Parts, tls: Option<&Tls>, seat: &Seat) -> io::Result<Self> {
        let (socket, session, unread) = parts;
        let socket = ClientSocket::new(TcpStream::from_std(socket)?, Some(seat));
        let stream = match session.zip(tls) {
            None => Self::plain(socket),
            Some((rustls::Connection::Server(session), tls)) => {
                Self::secure(tls.resume(socket, session).await?)
            }
            Some(_) => unreachable!("a client's connection was accepted here"),
        };
        Ok(Self { unread, ..stream })
    }
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.unread.is_empty() {
            return self.link.io().poll_read(cx, buffer);
        }
        let count = self.unread.len().min(buffer.remaining());
        buffer.put_slice(&self.unread[..count]);
        self.unread.advance(count);
        if self.unread.is_empty() {
            self.unread = BytesMut::new();
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Stream {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.link.io().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.link.io().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.link.io().poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.link.io().poll_shutdown(cx)
    }
}
