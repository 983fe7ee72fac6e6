//! A client's TCP connection. It is watched by the [`Intake`] of whichever thread its task is on.

use crate::Intake;
use crate::intake::Readiness;
use mio::net::TcpStream;
use std::cell::RefCell;
use std::io::{self, ErrorKind::WouldBlock, IoSlice, Read, Write};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpSocket;
use tokio::task::coop;

const READ_BYTES: usize = 64 << 10;

thread_local! {
    /// A caller's buffer would have to be zeroed before each read. A copy from here costs less.
    static RECEIVED: RefCell<Box<[u8]>> = RefCell::new(vec![0; READ_BYTES].into());
}

pub struct ClientSocket {
    stream: TcpStream,
    intake: Arc<Intake>,
    /// Its place in the intake, once it has had to wait there.
    key: Option<usize>,
    abrupt_end: AbruptEnd,
    /// Whether closing it would reset the connection.
    resets: bool,
    /// Until it has been applied.
    pub unsent_limit: Option<crate::UnsentLimit>,
}

/// Once it is asked for, any end of the connection but a shutdown reaches the client as a reset,
/// even the death of the process. It takes effect at the next write.
#[derive(Clone, Default)]
pub struct AbruptEnd(Arc<AtomicBool>);

impl AbruptEnd {
    pub fn ask_for(&self) {
        self.0.store(true, Relaxed);
    }
}

impl ClientSocket {
    pub fn new(stream: tokio::net::TcpStream, intake: Arc<Intake>) -> io::Result<Self> {
        let stream = TcpStream::from_std(stream.into_std()?);
        Ok(Self {
            stream,
            intake,
            key: None,
            abrupt_end: AbruptEnd::default(),
            resets: false,
            unsent_limit: None,
        })
    }

    pub fn abrupt_end(&self) -> AbruptEnd {
        self.abrupt_end.clone()
    }

    #[expect(deprecated, reason = "only a linger above zero blocks")]
    fn reset_on_close(&mut self, resets: bool) -> io::Result<()> {
        if resets != self.resets {
            let copy = std::net::TcpStream::from(self.stream.as_fd().try_clone_to_owned()?);
            TcpSocket::from_std_stream(copy).set_linger(resets.then_some(Duration::ZERO))?;
            self.resets = resets;
        }
        Ok(())
    }

    fn readiness<T>(&mut self, act: impl FnOnce(&mut Readiness) -> T) -> io::Result<T> {
        let here = crate::current();
        if here.is_some() && here != self.intake.thread {
            self.leave();
            self.intake = Intake::here(&self.intake.pace)?;
        }
        let key = self.key.map_or_else(|| self.intake.add(&mut self.stream), Ok)?;
        Ok(self.intake.with(*self.key.insert(key), act))
    }

    fn leave(&mut self) {
        if let Some(key) = self.key.take() {
            self.intake.remove(key, &mut self.stream);
        }
    }

    fn poll_send(
        &mut self,
        cx: &mut Context<'_>,
        send: impl Fn(&mut TcpStream) -> io::Result<usize>,
    ) -> Poll<io::Result<usize>> {
        let budget = ready!(coop::poll_proceed(cx));
        self.reset_on_close(self.abrupt_end.0.load(Relaxed))?;
        self.unsent_limit.take_if(|limit| limit.apply(&self.stream));
        loop {
            match send(&mut self.stream) {
                Err(error) if error.kind() == WouldBlock => {
                    ready!(self.readiness(|it| it.write.poll_take(cx))?);
                }
                sent => {
                    budget.made_progress();
                    return Poll::Ready(sent);
                }
            }
        }
    }
}

impl Drop for ClientSocket {
    fn drop(&mut self) {
        self.leave();
    }
}

impl AsyncRead for ClientSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (budget, room) = (ready!(coop::poll_proceed(cx)), buffer.remaining().min(READ_BYTES));
        loop {
            let has_ended =
                ready!(self.readiness(|it| it.read.poll_take(cx).map(|()| it.has_ended))?);
            let read = RECEIVED.with_borrow_mut(|received| {
                let read = self.stream.read(&mut received[..room]);
                read.inspect(|bytes| buffer.put_slice(&received[..*bytes]))
            });
            match read {
                Err(error) if error.kind() == WouldBlock => continue,
                // It took all that there was, so more bytes will bring another event.
                Ok(bytes) if (1..room).contains(&bytes) && !has_ended => {}
                _ => self.readiness(|it| it.read.is_ready = true)?,
            }
            budget.made_progress();
            return Poll::Ready(read.map(drop));
        }
    }
}

impl AsyncWrite for ClientSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(cx, |stream| stream.write(bytes))
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_send(cx, |stream| stream.write_vectored(slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.reset_on_close(false)?;
        Poll::Ready(self.stream.shutdown(std::net::Shutdown::Write))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pace::{LONGEST_BEAT, Pace};
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    async fn pair(pace: &Arc<Pace>) -> (TcpStream, ClientSocket) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let (accepted, intake) = (listener.accept().await.unwrap().0, Intake::here(pace).unwrap());
        (client, ClientSocket::new(accepted, intake).unwrap())
    }

    /// The largest fills the kernel's buffers both ways, and the smallest arrives with its end.
    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn every_byte_and_the_end_arrive_at_either_pace() {
        for is_on_beats in [false, true] {
            let pace = Arc::<Pace>::default();
            pace.set_beat(LONGEST_BEAT * u32::from(is_on_beats));
            for length in [0, 1, READ_BYTES, READ_BYTES + 1, 12 << 20] {
                let sent: Vec<_> = (0..length).map(|n| (n % 251) as u8).collect();
                let (mut client, mut server) = pair(&pace).await;
                tokio::spawn(async move {
                    let mut all = Vec::new();
                    server.read_to_end(&mut all).await.unwrap();
                    server.write_all(&all).await.unwrap();
                });
                client.write_all(&sent).await.unwrap();
                client.shutdown().await.unwrap();
                let mut echoed = Vec::new();
                client.read_to_end(&mut echoed).await.unwrap();
                assert!(echoed == sent, "{length} bytes, on beats: {is_on_beats}");
            }
        }
    }

    #[tokio::test]
    async fn no_request_is_missed_when_the_pace_changes() {
        let pace = Arc::<Pace>::default();
        let (mut client, mut server) = pair(&pace).await;
        for number in 0..200 {
            pace.set_beat(LONGEST_BEAT * u32::from(number % 3 == 0));
            let send = async {
                client.write_u8(number).await.unwrap();
                tokio::task::yield_now().await;
                pace.set_beat(LONGEST_BEAT * u32::from(number % 5 < 2));
            };
            assert_eq!(tokio::join!(server.read_u8(), send).0.unwrap(), number);
        }
    }
}
