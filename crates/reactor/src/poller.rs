//! How a loop sleeps, and what wakes it: its sockets, and mail from other threads.

use mio::event::Source;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use std::io;
use std::sync::atomic::{AtomicU8, Ordering::AcqRel};
use std::sync::{Arc, mpsc};
use std::time::Duration;

const EVENTS_IN_A_TURN: usize = 256;
const BELL: Token = Token(usize::MAX);
const OWNERS: [Owner; 3] = [Owner::Front, Owner::Links, Owner::Disk];

/// The part of a loop that a socket belongs to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    /// Clients' connections.
    Front,
    /// Connections to other edges.
    Links,
    /// The ends of reads and writes of the device.
    Disk,
}

/// News of one socket. It comes once for each change, so its owner must remember it.
#[derive(Clone, Copy, Debug)]
pub struct Ready {
    pub owner: Owner,
    /// The number under which its owner added it.
    pub slot: usize,
    pub is_readable: bool,
    pub is_writable: bool,
    /// The peer has sent its last byte, or the connection has failed.
    pub has_ended: bool,
}

pub struct Poller {
    poll: Poll,
    events: Events,
    bell: Bell,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let bell = Bell(Arc::new((Waker::new(poll.registry(), BELL)?, AtomicU8::new(AWAKE))));
        Ok(Self { poll, events: Events::with_capacity(EVENTS_IN_A_TURN), bell })
    }

    pub fn bell(&self) -> Bell {
        self.bell.clone()
    }

    pub fn sockets(&self, owner: Owner) -> io::Result<Sockets> {
        Ok(Sockets { registry: self.poll.registry().try_clone()?, owner })
    }

    /// Sleeps until a socket has news, the bell rings or the time is up. The time is rounded up to a
    /// millisecond. Empty every [`Mailbox`] afterwards, since its mail won't ring again.
    pub fn wait(&mut self, longest: Duration) -> io::Result<impl Iterator<Item = Ready>> {
        let state = &self.bell.0.1;
        let has_rung = state.swap(ASLEEP, AcqRel) == RUNG;
        let timeout = if has_rung { Duration::ZERO } else { longest };
        let polled = self.poll.poll(&mut self.events, Some(timeout));
        state.swap(AWAKE, AcqRel);
        match polled {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        Ok(self.events.iter().filter(|event| event.token() != BELL).map(|event| Ready {
            owner: OWNERS[event.token().0 % OWNERS.len()],
            slot: event.token().0 / OWNERS.len(),
            is_readable: event.is_readable(),
            is_writable: event.is_writable(),
            has_ended: event.is_read_closed() || event.is_error(),
        }))
    }
}

/// One owner's way to have a loop watch its sockets.
pub struct Sockets {
    registry: Registry,
    owner: Owner,
}

impl Sockets {
    pub fn try_clone(&self) -> io::Result<Self> {
        Ok(Self { registry: self.registry.try_clone()?, owner: self.owner })
    }

    pub fn add(&self, socket: &mut impl Source, slot: usize) -> io::Result<()> {
        let token = Token(slot * OWNERS.len() + self.owner as usize);
        self.registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// For a socket that goes on elsewhere. One that is closed leaves by itself.
    pub fn remove(&self, socket: &mut impl Source) -> io::Result<()> {
        self.registry.deregister(socket)
    }
}

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const RUNG: u8 = 2;

/// Has a loop take another turn. That costs a system call only if the loop is asleep.
#[derive(Clone)]
pub struct Bell(Arc<(Waker, AtomicU8)>);

impl Bell {
    pub fn ring(&self) {
        let (waker, state) = &*self.0;
        if state.swap(RUNG, AcqRel) == ASLEEP {
            waker.wake().expect("an eventfd can be written");
        }
    }

    /// A queue into the loop. Whoever sends on it must bound how much it has out.
    pub fn mailbox<T>(&self) -> (Mail<T>, Mailbox<T>) {
        let (sender, receiver) = mpsc::channel();
        (Mail { sender, bell: self.clone() }, Mailbox(receiver))
    }
}

/// The end of a queue that other threads have.
pub struct Mail<T> {
    sender: mpsc::Sender<T>,
    bell: Bell,
}

impl<T> Clone for Mail<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), bell: self.bell.clone() }
    }
}

impl<T> Mail<T> {
    /// The item is dropped if the loop has ended.
    pub fn send(&self, item: T) {
        if self.sender.send(item).is_ok() {
            self.bell.ring();
        }
    }
}

/// The end of a queue that the loop has.
pub struct Mailbox<T>(mpsc::Receiver<T>);

impl<T> Mailbox<T> {
    pub fn take(&self) -> Option<T> {
        self.0.try_recv().ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[test]
    fn mail_is_never_slept_through() {
        const LONG: Duration = Duration::from_secs(60);
        let mut poller = Poller::new().unwrap();
        let ((mail, mailbox), (answer, answers)) = (poller.bell().mailbox(), mpsc::channel());
        let sender = std::thread::spawn(move || {
            for number in 0..5_000 {
                mail.send(number);
                assert_eq!(answers.recv(), Ok(number));
            }
        });
        let (began, mut last) = (Instant::now(), None);
        while last != Some(4_999) {
            assert_eq!(poller.wait(LONG).unwrap().count(), 0);
            assert!(began.elapsed() < LONG, "it slept with mail waiting");
            while let Some(number) = mailbox.take() {
                answer.send(number).unwrap();
                last = Some(number);
            }
        }
        sender.join().unwrap();
    }
}
