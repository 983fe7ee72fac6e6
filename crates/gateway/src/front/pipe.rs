//! A socket for a future that the loop polls. It is a wire's two buffers, which are lent for each poll.
//!
//! It keeps no waker, since the loop knows when the wire has brought input or made room.

use super::body::PIECE_BYTES;
use bytes::{Buf, BytesMut};
use parking_lot::Mutex;
use std::io;
use std::mem::{swap, take};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use tidewater_reactor::Wire;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Clone, Default)]
pub struct Pipe(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    input: BytesMut,
    output: BytesMut,
    is_blocked: bool,
    is_shut_down: bool,
    is_being_heard_out: bool,
}

impl Pipe {
    /// Also says whether a write has found no room.
    pub fn lend<T>(&self, wire: &mut Wire, poll: impl FnOnce() -> T) -> (T, bool) {
        let mut trade = || {
            let state = &mut *self.0.lock();
            swap(&mut state.input, &mut wire.input);
            swap(&mut state.output, &mut wire.output);
            take(&mut state.is_blocked)
        };
        trade();
        (poll(), trade())
    }

    /// Whether it was read after its shutdown. Such a read ends at once, and the rest is the wire's to hear.
    pub fn is_being_heard_out(&self) -> bool {
        self.0.lock().is_being_heard_out
    }
}

impl AsyncRead for Pipe {
    fn poll_read(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.0.lock();
        if state.is_shut_down {
            state.is_being_heard_out = true;
        } else if state.input.is_empty() {
            return Poll::Pending;
        } else {
            let count = state.input.len().min(buffer.remaining());
            buffer.put_slice(&state.input[..count]);
            state.input.advance(count);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let state = &mut *self.0.lock();
        if state.output.len() >= PIECE_BYTES {
            state.is_blocked = true;
            return Poll::Pending;
        }
        state.output.extend_from_slice(bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.0.lock().is_shut_down = true;
        Poll::Ready(Ok(()))
    }
}
