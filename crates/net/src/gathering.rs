//! A socket for the `h2` library that gathers what a turn writes, to leave in one TLS record and
//! one system call.
//!
//! `h2` flushes after every body of over 256 bytes, and keeps its socket to itself. So it gets a
//! clone on which a flush does nothing, and the task that drives it calls [`Gathering::poll_send`].

use parking_lot::Mutex;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Once this much has gathered it is sent at once, and a writer waits until it has left.
const GATHERED_BYTES: usize = 32 << 10;
/// After reading this much in a row it lets other tasks run, which count what has come or refuse it.
const READ_IN_A_ROW_BYTES: usize = 128 << 10;

pub struct Gathering<S>(Arc<Mutex<Wire<S>>>);

struct Wire<S> {
    socket: S,
    gathered: Vec<u8>,
    is_flushed: bool,
    read_in_a_row: usize,
}

impl<S> Clone for Gathering<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: AsyncWrite + Unpin> Gathering<S> {
    pub fn new(socket: S) -> Self {
        let wire = Wire { socket, gathered: Vec::new(), is_flushed: true, read_in_a_row: 0 };
        Self(Arc::new(Mutex::new(wire)))
    }

    pub fn poll_send(&self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().poll_send(cx)
    }

    pub fn has_unsent(&self) -> bool {
        !self.0.lock().is_flushed
    }
}

impl<S: AsyncWrite + Unpin> Wire<S> {
    fn poll_send(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.gathered.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(cx, &self.gathered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                sent => drop(self.gathered.drain(..sent)),
            }
        }
        if !self.is_flushed {
            ready!(Pin::new(&mut self.socket).poll_flush(cx))?;
            self.is_flushed = true;
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Gathering<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (mut wire, before) = (self.0.lock(), buffer.filled().len());
        let in_a_row = std::mem::take(&mut wire.read_in_a_row);
        if in_a_row >= READ_IN_A_ROW_BYTES {
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        ready!(Pin::new(&mut wire.socket).poll_read(cx, buffer))?;
        wire.read_in_a_row = in_a_row + buffer.filled().len() - before;
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Gathering<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let mut wire = self.0.lock();
        if wire.gathered.len() == GATHERED_BYTES {
            ready!(wire.poll_send(cx))?;
        }
        let taken = bytes.len().min(GATHERED_BYTES - wire.gathered.len());
        wire.gathered.extend_from_slice(&bytes[..taken]);
        wire.is_flushed = false;
        Poll::Ready(Ok(taken))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut wire = self.0.lock();
        ready!(wire.poll_send(cx))?;
        Pin::new(&mut wire.socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::future::poll_fn;
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn nothing_leaves_at_a_flush_and_no_more_than_its_bound_stays() {
        let mut socket = Gathering::new(Vec::new());
        for reply in [&b"one "[..], b"two"] {
            socket.write_all(reply).await.unwrap();
            socket.flush().await.unwrap();
        }
        assert!(socket.has_unsent() && socket.0.lock().socket.is_empty());
        poll_fn(|cx| socket.poll_send(cx)).await.unwrap();
        assert_eq!(socket.0.lock().socket, b"one two");

        socket.write_all(&vec![0; 3 * GATHERED_BYTES + 1]).await.unwrap();
        assert_eq!(socket.0.lock().socket.len(), 7 + 3 * GATHERED_BYTES);
    }
}
