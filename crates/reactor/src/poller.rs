//! How a thread that runs loops sleeps, and what wakes it: their sockets, and mail from other threads.
//!
//! A loop can move to another thread. Its sockets and its bells then move to that thread's poller.

use mio::event::Source;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

const EVENTS_IN_A_TURN: usize = 256;
const BELL: Token = Token(usize::MAX);
/// A token has room for this many.
const LOOPS: usize = 64;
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
    pub loop_id: usize,
    /// The number under which its owner added it.
    pub slot: usize,
    pub is_readable: bool,
    pub is_writable: bool,
    /// The peer has sent its last byte, or the connection has failed.
    pub has_ended: bool,
}

pub struct Poller {
    poll: Poll,
    registry: Arc<Registry>,
    events: Events,
    alarm: Arc<Alarm>,
    bell: Bell,
}

struct Alarm {
    waker: Waker,
    is_asleep: AtomicBool,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let (registry, waker) = (poll.registry().try_clone()?, Waker::new(poll.registry(), BELL)?);
        let alarm = Arc::new(Alarm { waker, is_asleep: AtomicBool::new(false) });
        let (events, bell) = (Events::with_capacity(EVENTS_IN_A_TURN), Bell::on(&alarm));
        Ok(Self { poll, registry: Arc::new(registry), events, alarm, bell })
    }

    /// The thread's own, which each wait answers.
    pub fn bell(&self) -> Bell {
        self.bell.clone()
    }

    /// One for a part of a loop, which must [answer](Bell::answer) it.
    pub fn new_bell(&self) -> Bell {
        Bell::on(&self.alarm)
    }

    /// From now on the bell wakes this poller's thread.
    pub fn adopt(&self, bell: &Bell) {
        *bell.0.alarm.lock().unwrap_or_else(PoisonError::into_inner) = self.alarm.clone();
    }

    /// For what stays with the thread.
    pub fn sockets(&self, owner: Owner) -> Sockets {
        self.sockets_of(owner, 0)
    }

    pub fn sockets_of(&self, owner: Owner, loop_id: usize) -> Sockets {
        assert!(loop_id < LOOPS, "a node bounds its loops");
        Sockets { registry: self.registry.clone(), owner, loop_id }
    }

    /// Sleeps until a socket has news, the bell rings or the time is up. The time is rounded up to a
    /// millisecond. Empty every [`Mailbox`] afterwards, since its mail won't ring again.
    pub fn wait(&mut self, longest: Duration) -> io::Result<impl Iterator<Item = Ready>> {
        self.wait_for_bells(longest, || false)
    }

    /// The same for a thread that has loops' bells too. `has_any_rung` must look at them all.
    pub fn wait_for_bells<F: FnOnce() -> bool>(
        &mut self,
        longest: Duration,
        has_any_rung: F,
    ) -> io::Result<impl Iterator<Item = Ready> + use<'_, F>> {
        // Whoever rings looks at this after it has rung, so one of the two sees the other.
        self.alarm.is_asleep.store(!longest.is_zero(), SeqCst);
        let stays_awake = longest.is_zero() || self.bell.has_rung() || has_any_rung();
        let timeout = if stays_awake { Duration::ZERO } else { longest };
        let polled = self.poll.poll(&mut self.events, Some(timeout));
        self.alarm.is_asleep.store(false, SeqCst);
        self.bell.answer();
        self.news(polled)
    }

    /// Gives the sockets' news at once. A bell that has rung still keeps the next wait from sleeping.
    pub fn look(&mut self) -> io::Result<impl Iterator<Item = Ready>> {
        let polled = self.poll.poll(&mut self.events, Some(Duration::ZERO));
        self.news(polled)
    }

    fn news(&self, polled: io::Result<()>) -> io::Result<impl Iterator<Item = Ready>> {
        match polled {
            Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
            _ => {}
        }
        Ok(self.events.iter().filter(|event| event.token() != BELL).map(|event| Ready {
            owner: OWNERS[event.token().0 % OWNERS.len()],
            loop_id: event.token().0 / OWNERS.len() % LOOPS,
            slot: event.token().0 / OWNERS.len() / LOOPS,
            is_readable: event.is_readable(),
            is_writable: event.is_writable(),
            has_ended: event.is_read_closed() || event.is_error(),
        }))
    }
}

/// One owner's way to have a thread watch its sockets.
#[derive(Clone)]
pub struct Sockets {
    registry: Arc<Registry>,
    owner: Owner,
    loop_id: usize,
}

impl Sockets {
    /// The poller then tells how the socket is now, and afterwards of each change.
    pub fn add(&self, socket: &mut impl Source, slot: usize) -> io::Result<()> {
        let token = Token((slot * LOOPS + self.loop_id) * OWNERS.len() + self.owner as usize);
        self.registry.register(socket, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// What the poller would tell of a socket that has failed.
    pub(crate) fn failure(&self, slot: usize) -> Ready {
        let Self { owner, loop_id, .. } = *self;
        Ready { owner, loop_id, slot, is_readable: true, is_writable: true, has_ended: true }
    }

    /// For a socket that goes on elsewhere. One that is closed leaves by itself.
    pub fn remove(&self, socket: &mut impl Source) -> io::Result<()> {
        self.registry.deregister(socket)
    }
}

/// Asks for a turn. That costs a system call only if the thread is asleep.
#[derive(Clone)]
pub struct Bell(Arc<Rope>);

struct Rope {
    has_rung: AtomicBool,
    alarm: Mutex<Arc<Alarm>>,
}

impl Bell {
    fn on(alarm: &Arc<Alarm>) -> Self {
        Self(Arc::new(Rope { has_rung: AtomicBool::new(false), alarm: Mutex::new(alarm.clone()) }))
    }

    pub fn ring(&self) {
        if self.0.has_rung.swap(true, SeqCst) {
            return;
        }
        let alarm = self.0.alarm.lock().unwrap_or_else(PoisonError::into_inner);
        if alarm.is_asleep.load(SeqCst) && alarm.is_asleep.swap(false, SeqCst) {
            alarm.waker.wake().expect("an eventfd can be written");
        }
    }

    pub fn has_rung(&self) -> bool {
        self.0.has_rung.load(SeqCst)
    }

    /// Says whether it has rung since it was last answered. Look for what was sent only afterwards.
    pub fn answer(&self) -> bool {
        self.has_rung() && self.0.has_rung.swap(false, SeqCst)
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

    #[test]
    fn a_look_leaves_the_bell_for_the_next_wait() {
        const LONG: Duration = Duration::from_secs(60);
        let (mut poller, began) = (Poller::new().unwrap(), Instant::now());
        poller.bell().ring();
        assert_eq!(poller.look().unwrap().count(), 0);
        assert_eq!(poller.wait(LONG).unwrap().count(), 0);
        assert!(began.elapsed() < LONG, "it slept through a ring");
    }

    #[test]
    fn a_bell_that_keeps_moving_wakes_whichever_poller_has_it() {
        const LONG: Duration = Duration::from_secs(60);
        let mut pollers = [(); 2].map(|()| Poller::new().unwrap());
        let (bell, (answer, answers)) = (pollers[0].new_bell(), mpsc::channel());
        let ringer = bell.clone();
        let ringing = std::thread::spawn(move || {
            (0..5_000).for_each(|_| (ringer.ring(), answers.recv().unwrap()).1);
        });
        let (began, mut heard) = (Instant::now(), 0);
        while heard < 5_000 {
            let poller = &mut pollers[heard % 2];
            poller.adopt(&bell);
            assert_eq!(poller.wait_for_bells(LONG, || bell.has_rung()).unwrap().count(), 0);
            assert!(began.elapsed() < LONG, "it slept through a ring");
            if bell.answer() {
                heard += 1;
                answer.send(()).unwrap();
            }
        }
        ringing.join().unwrap();
    }
}
