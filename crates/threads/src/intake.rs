//! Watches one thread's clients apart from everything else, so that their requests can gather until
//! the next [beat](crate::pace) while peers' messages still wake the thread at once.

use crate::Pace;
use crate::timer::Timer;
use mio::net::TcpStream;
use mio::{Events, Interest, Registry, Token};
use parking_lot::Mutex;
use slab::Slab;
use std::cell::RefCell;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;
use tokio::io::unix::AsyncFd;

/// How many sockets one system call reports on.
const EVENTS: usize = 1024;

pub struct Intake {
    pub(crate) pace: Arc<Pace>,
    pub(crate) thread: Option<usize>,
    registry: Registry,
    sockets: Mutex<Slab<Readiness>>,
}

/// A socket may be called ready when it isn't, but never the other way round.
#[derive(Default)]
pub(crate) struct Readiness {
    pub read: Direction,
    pub write: Direction,
    /// The end of its input has come, which a read that finds bytes doesn't report.
    pub has_ended: bool,
}

#[derive(Default)]
pub(crate) struct Direction {
    pub is_ready: bool,
    task: Option<Waker>,
}

impl Direction {
    /// Once it has said that it is ready, it waits for the next event.
    pub fn poll_take(&mut self, cx: &Context<'_>) -> Poll<()> {
        if std::mem::take(&mut self.is_ready) {
            return Poll::Ready(());
        }
        self.task.get_or_insert_with(|| cx.waker().clone()).clone_from(cx.waker());
        Poll::Pending
    }

    fn note(&mut self, is_ready: bool, tasks: &mut Vec<Waker>) {
        self.is_ready |= is_ready;
        tasks.extend(self.task.take_if(|_| is_ready));
    }
}

impl Intake {
    /// A serving thread has one. Elsewhere, each call makes another.
    pub fn here(pace: &Arc<Pace>) -> io::Result<Arc<Self>> {
        thread_local!(static OWN: RefCell<Option<Arc<Intake>>> = const { RefCell::new(None) });
        if let Some(own) = OWN.with_borrow(Clone::clone) {
            return Ok(own);
        }
        let (poll, thread) = (mio::Poll::new()?, crate::current());
        let (registry, pace) = (poll.registry().try_clone()?, pace.clone());
        let intake = Arc::new(Self { pace, thread, registry, sockets: Mutex::default() });
        let (events, tasks) = (Events::with_capacity(EVENTS), Vec::new());
        tokio::spawn(Watcher { intake: intake.clone(), poll, events, tasks }.run(Timer::new()?));
        OWN.set(thread.map(|_| intake.clone()));
        Ok(intake)
    }

    pub(crate) fn add(&self, stream: &mut TcpStream) -> io::Result<usize> {
        let key = self.sockets.lock().insert(Readiness::default());
        let both = Interest::READABLE | Interest::WRITABLE;
        let added = self.registry.register(stream, Token(key), both);
        added.map(|()| key).inspect_err(|_| drop(self.sockets.lock().remove(key)))
    }

    pub(crate) fn remove(&self, key: usize, stream: &mut TcpStream) {
        let _ = self.registry.deregister(stream);
        let readiness = self.sockets.lock().remove(key);
        drop(readiness);
    }

    pub(crate) fn with<T>(&self, key: usize, act: impl FnOnce(&mut Readiness) -> T) -> T {
        act(&mut self.sockets.lock()[key])
    }
}

struct Watcher {
    intake: Arc<Intake>,
    poll: mio::Poll,
    events: Events,
    tasks: Vec<Waker>,
}

impl Watcher {
    async fn run(mut self, timer: Timer) {
        loop {
            if let Err(error) = self.follow_arrivals().await {
                tracing::warn!(%error, "can't watch for clients' requests");
                tokio::time::sleep(Duration::from_millis(10)).await;
                self.wake_ready();
            }
            // A thread that nobody sends to doesn't wake for the beat.
            while let Some(wait) = self.intake.pace.until_beat() {
                timer.wait(wait).await;
                if !self.wake_ready() {
                    break;
                }
            }
        }
    }

    /// Takes each request as it comes, until one comes that should wait for a beat.
    #[expect(deprecated, reason = "the descriptor stays open for as long as `self` does")]
    async fn follow_arrivals(&mut self) -> io::Result<()> {
        let any = AsyncFd::with_interest(self.poll.as_raw_fd(), tokio::io::Interest::READABLE)?;
        loop {
            any.readable().await?.clear_ready();
            if self.intake.pace.until_beat().is_some() {
                return Ok(());
            }
            self.wake_ready();
        }
    }

    /// Returns whether any socket was ready.
    fn wake_ready(&mut self) -> bool {
        let mut found = 0;
        loop {
            match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
                other => other.expect("a poll that doesn't wait can't fail"),
            }
            let (mut sockets, before) = (self.intake.sockets.lock(), found);
            for event in &self.events {
                found += 1;
                let Some(socket) = sockets.get_mut(event.token().0) else { continue };
                let has_ended = event.is_read_closed() || event.is_error();
                socket.has_ended |= has_ended;
                socket.read.note(event.is_readable() || has_ended, &mut self.tasks);
                socket.write.note(event.is_writable() || has_ended, &mut self.tasks);
            }
            drop(sockets);
            self.tasks.drain(..).for_each(Waker::wake);
            if found - before < EVENTS {
                return found > 0;
            }
        }
    }
}
