//! One connection to a peer: its send buffer, its pending calls, and what each frame means.
//!
//! It does no I/O. Its bytes are moved by a [task](crate::carrying) or by a [loop](crate::links).
//! A connection that closes is never reopened, and fails its pending calls as unknown.

use crate::boot_clock::{boot_clock, instant_before};
use crate::frame::{Frame, Head, Kind, Traffic};
use crate::lease::Lease;
use crate::links::{LoopWaiter, Port};
use crate::segments::{Meter, Segments};
use crate::tunnels::{Mouth, Piece};
use crate::upkeep::TICK;
use crate::{CallError, Incoming, Net, Responder, Service, Shared};
use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::NodeId;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;

/// While this much waits to be sent, further messages are dropped and calls refused.
const SEND_BUFFER_BYTES: usize = 128 << 20;
/// The most of clients' requests and replies that may be queued ahead of a heartbeat. It is also
/// the largest one that may be queued ahead of other clients'.
const CLIENT_BYTES: usize = 512 << 10;
/// A buffer that one large frame has stretched past this is let go.
pub(crate) const KEPT_BUFFER_BYTES: usize = 1 << 20;
/// A live peer gives a sign of life within this and a round trip.
const SILENCE: Duration = Duration::from_millis(300);
/// Counted in our own ticks, so that a pause of this process isn't blamed on the peer.
const SILENT_TICKS_UNTIL_DEAD: u32 = 50;
const TICKS_BETWEEN_PINGS: u64 = 20;

/// Whoever waits for a call's reply. Dropping it fails the call as unknown.
pub(crate) enum Waiter {
    Task(oneshot::Sender<Result<Bytes, CallError>>),
    Loop(LoopWaiter),
}

impl Waiter {
    pub fn end(self, outcome: Result<Bytes, CallError>) {
        match self {
            Self::Task(waiter) => drop(waiter.send(outcome)),
            Self::Loop(mut waiter) => waiter.end(outcome),
        }
    }
}

pub(crate) type Awaited = oneshot::Receiver<Result<Bytes, CallError>>;

pub(crate) struct Connection {
    pub peer: NodeId,
    pub traffic: Traffic,
    /// The peer dialled it, and this node may send on it once its own has closed.
    pub may_take_over: AtomicBool,
    net: Weak<Shared>,
    state: Mutex<State>,
    queued: Notify,
    /// All that the socket has taken.
    written_bytes: AtomicU64,
    phase: watch::Sender<Phase>,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Dialling,
    Open,
    Closed,
}

#[derive(Default)]
struct State {
    closed: bool,
    /// The loop that moves its bytes, and its slot there. Without one, a task does.
    driver: Option<(Arc<Port>, usize)>,
    /// Whole frames that go before `buffer`. They are queued as they are, since a copy under the
    /// lock would keep serving threads waiting.
    ahead: Vec<Vec<u8>>,
    ahead_bytes: usize,
    buffer: Vec<u8>,
    /// How much of the buffer is clients' requests and replies.
    client_bytes: usize,
    /// All that has ever been queued.
    queued_bytes: u64,
    /// It starts at random, so that a number names one call among all connections.
    last_call: u64,
    waiters: FxHashMap<u64, Waiter>,
    /// The peer's calls that have no reply yet, and that it still waits for.
    awaited: FxHashSet<u64>,
    /// The peer is stopping, and wants these to end at once.
    called_off: FxHashSet<u64>,
    /// The peer's calls on its overflow connection, for which renewals on this one count too.
    stood_for: FxHashSet<u64>,
    /// Ticks since the first frame that the peer has sent nothing after.
    silent_ticks: Option<u32>,
    owes_sign_of_life: bool,
    refuses_calls: bool,
    has_said_goodbye: bool,
    ticks: u64,
    /// `None` once it is closed.
    lease: Option<Lease>,
    /// Some of the waiters may be for a group's leader, which commits only under a lease.
    renews_lease: bool,
    meter: Option<Meter>,
    tunnels: FxHashMap<u64, Mouth>,
}

impl State {
    fn may_go_on(&self, call: u64) -> bool {
        self.awaited.contains(&call) && !self.called_off.contains(&call)
    }
}

/// As the service of an abandoned call, this says that its reply is still wanted. 0.4.0 overlooks it.
const STILL_LISTENING: Service = Service::Group;

/// Why a frame was not queued.
#[derive(Debug, PartialEq)]
pub(crate) enum Unsent {
    /// The connection is closed, or its buffer is full.
    Refused,
    /// It belongs on [`Traffic::Overflow`].
    Overflows,
}

/// Forgets a call whose caller has stopped waiting, and tells the peer.
pub(crate) struct Pending(Arc<Connection>, u64);

impl Pending {
    /// Makes a stand-in renew the lease of `call`, whose own renewals queue behind large requests.
    pub fn stand_for(&mut self, call: &Pending) {
        let mut state = self.0.state.lock();
        if let Some(waiter) = state.waiters.remove(&self.1) {
            self.1 = call.1;
            state.waiters.insert(call.1, waiter);
            state.renews_lease = true;
            self.0.signal(&mut state, (Kind::StandsFor, Service::Node, call.1));
            self.0.renew_lease(&mut state);
        }
    }

    pub fn is_silent(&self, net: &Net) -> bool {
        self.0.is_silent(net)
    }

    /// Gives the reply to a loop's call to a task instead. `None` if the call has ended.
    pub fn await_in_a_task(&self) -> Option<Awaited> {
        let (mut state, (waiter, reply)) = (self.0.state.lock(), oneshot::channel());
        let earlier = std::mem::replace(state.waiters.get_mut(&self.1)?, Waiter::Task(waiter));
        if let Waiter::Loop(earlier) = earlier {
            earlier.dismiss();
        }
        Some(reply)
    }

    /// Returns once nothing up to this call's end has been written for `patience`.
    pub async fn stalled(&self, patience: Duration) {
        let end = self.0.state.lock().queued_bytes;
        let progress = || self.0.written_bytes.load(Relaxed).min(end);
        let (mut seen, mut since) = (progress(), Instant::now());
        while since.elapsed() < patience {
            tokio::time::sleep(patience / 8).await;
            if progress() > seen {
                (seen, since) = (progress(), Instant::now());
            }
        }
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        if state.waiters.remove(&self.1).is_some() {
            self.0.signal(&mut state, (Kind::Abandoned, Service::Node, self.1));
        }
    }
}

impl Connection {
    /// `began` is the [`boot_clock`] before the handshake.
    pub fn new(net: &Net, peer: NodeId, traffic: Traffic, began: Duration) -> Arc<Self> {
        let phase = watch::Sender::new(Phase::Dialling);
        let (last_call, lease) = (rand::random::<u64>() >> 2, Some(Lease::new(began)));
        let state = Mutex::new(State { last_call, lease, ..State::default() });
        Arc::new(Self {
            peer,
            traffic,
            may_take_over: AtomicBool::new(false),
            net: Arc::downgrade(&net.0),
            state,
            queued: Notify::new(),
            written_bytes: AtomicU64::new(0),
            phase,
        })
    }

    pub async fn opened(&self) -> Result<(), CallError> {
        let mut phase = *self.phase.borrow();
        if phase == Phase::Dialling {
            phase = Box::pin(self.wait_for(|phase| phase != Phase::Dialling)).await;
        }
        if phase == Phase::Open { Ok(()) } else { Err(CallError::NotSent) }
    }

    async fn wait_for(&self, wanted: impl Fn(Phase) -> bool) -> Phase {
        *self.phase.subscribe().wait_for(|phase| wanted(*phase)).await.expect("self is the sender")
    }

    pub fn is_open(&self) -> bool {
        *self.phase.borrow() == Phase::Open
    }

    /// The node at the other end of the socket.
    pub fn next_hop(&self) -> NodeId {
        self.traffic.go_between().unwrap_or(self.peer)
    }

    /// Asks for a sign of life, unless one is due.
    pub fn ping(&self) {
        let mut state = self.state.lock();
        if state.silent_ticks.is_none() {
            self.signal(&mut state, (Kind::Ping, Service::Node, 0));
        }
    }

    pub fn is_closed(&self) -> bool {
        *self.phase.borrow() == Phase::Closed
    }

    pub fn close(&self) {
        let mut state = self.state.lock();
        let driver = state.driver.take();
        *state = State { closed: true, ..State::default() };
        drop(state);
        self.phase.send_replace(Phase::Closed);
        driver.into_iter().for_each(|(port, slot)| port.ask_to_write(slot));
    }

    /// Takes no more calls, and says goodbye once those that it has are answered or `given_up`.
    pub fn part(&self, given_up: bool) {
        let mut state = self.state.lock();
        state.refuses_calls = true;
        if (given_up || state.awaited.is_empty()) && !state.has_said_goodbye {
            for call in std::mem::take(&mut state.awaited) {
                self.signal(&mut state, (Kind::Dropped, Service::Node, call));
            }
            self.signal(&mut state, (Kind::Goodbye, Service::Node, 0));
            state.has_said_goodbye = true;
        }
    }

    /// Has the peer cut this node's calls short. Their callers still hear how each has ended.
    pub fn call_off(&self) {
        let mut state = self.state.lock();
        for call in Vec::from_iter(state.waiters.keys().copied()) {
            self.signal(&mut state, (Kind::Abandoned, STILL_LISTENING, call));
        }
    }

    fn take_goodbye(&self) {
        let mut state = self.state.lock();
        state.closed = true;
        state.waiters.drain().for_each(|(_, waiter)| waiter.end(Err(CallError::NotSent)));
        drop(state);
        self.close();
    }

    pub fn set_meter(&self, net: &Net, meter: Option<Meter>) {
        let meter = meter.filter(|_| net.meters(self.peer, self.traffic));
        let mut state = self.state.lock();
        state.meter = meter.filter(|_| !state.closed);
    }

    pub fn take_segments(&self) -> Segments {
        self.state.lock().meter.as_mut().map(Meter::take).unwrap_or_default()
    }

    pub fn silence(&self) -> Duration {
        TICK * self.state.lock().silent_ticks.unwrap_or(0)
    }

    pub fn is_silent(&self, net: &Net) -> bool {
        // The first test spares the hot path a look through the configuration.
        let silence = self.silence();
        silence > SILENCE && silence > SILENCE + net.round_trip(self.peer)
    }

    /// Queues a message, if there is room.
    pub fn send<T: Serialize + ?Sized>(&self, service: Service, body: &T) {
        let _ = self.push(&mut self.state.lock(), (Kind::Message, service, 0), body);
    }

    /// A piece is never dropped, since its tunnel bounds them.
    pub fn send_piece(&self, tunnel: u64, piece: &impl Serialize) {
        let _ = self.push(&mut self.state.lock(), (Kind::Piece, Service::Node, tunnel), piece);
    }

    pub fn set_tunnel(&self, number: u64, mouth: Option<Mouth>) {
        let mut state = self.state.lock();
        match mouth.filter(|_| !state.closed) {
            Some(mouth) => state.tunnels.insert(number, mouth),
            None => state.tunnels.remove(&number),
        };
    }

    pub fn pass_to_tunnel(&self, number: u64, piece: Piece) {
        if let Some(mouth) = self.state.lock().tunnels.get(&number) {
            let _ = mouth.send(piece);
        }
    }

    /// Whether none of this node's calls is out on it, and the peer has answered all else.
    pub fn is_idle(&self) -> bool {
        let state = self.state.lock();
        state.waiters.is_empty() && state.silent_ticks.is_none() && state.buffer.is_empty()
    }

    /// Ends one of the peer's calls with its reply.
    pub fn reply<T: Serialize + ?Sized>(self: Arc<Self>, service: Service, call: u64, body: &T) {
        let mut state = self.state.lock();
        if !state.awaited.remove(&call) {
            return;
        }
        match self.push(&mut state, (Kind::Reply, service, call), body) {
            Ok(()) => {}
            Err(Unsent::Refused) => self.signal(&mut state, (Kind::Dropped, service, call)),
            Err(Unsent::Overflows) => {
                state.awaited.insert(call);
                drop(state);
                if let Some(net) = self.net.upgrade() {
                    Net(net).send_parcel(self, service, call, body);
                }
            }
        }
    }

    /// Ends one of the peer's calls without a reply.
    pub fn end_call(&self, kind: Kind, service: Service, call: u64) {
        let mut state = self.state.lock();
        if state.awaited.remove(&call) {
            self.signal(&mut state, (kind, service, call));
        }
    }

    pub fn is_awaited(&self, call: u64) -> bool {
        self.state.lock().may_go_on(call)
    }

    /// `None` for a call that is no longer awaited, as later renewals are not for it.
    pub fn lease_ends(&self, call: u64) -> Option<std::time::Instant> {
        let own = self.lease_if(|state| state.may_go_on(call))?;
        if self.traffic != Traffic::Overflow {
            return Some(instant_before(own));
        }
        let net = self.net.upgrade()?;
        let connections = net.connections.lock();
        let of_peer = connections.iter().filter(|it| it.peer == self.peer);
        let stand_ins = of_peer.filter_map(|it| it.lease_if(|it| it.stood_for.contains(&call)));
        stand_ins.chain([own]).max().map(instant_before)
    }

    fn lease_if(&self, covers: impl FnOnce(&State) -> bool) -> Option<Duration> {
        let state = self.state.lock();
        state.lease.as_ref().filter(|_| covers(&state)).map(Lease::ends)
    }

    fn tell_clock(&self, state: &mut State) {
        if let Some(clock) = state.lease.as_mut().and_then(|it| it.clock_to_tell(boot_clock())) {
            self.signal(state, (Kind::Clock, Service::Node, clock));
        }
    }

    fn renew_lease(&self, state: &mut State) {
        if let Some(clock) = state.lease.as_mut().and_then(|it| it.renewal(boot_clock())) {
            self.signal(state, (Kind::Renewal, Service::Node, clock));
        }
    }

    pub fn take_waiter(&self, call: u64) -> Option<Waiter> {
        self.state.lock().waiters.remove(&call)
    }

    fn push<T: Serialize + ?Sized>(
        &self,
        state: &mut State,
        head @ (kind, service, _): Head,
        body: &T,
    ) -> Result<(), Unsent> {
        // A node that is stopping leads no group, and can't make another connection.
        let is_clients = service.may_overflow() && kind != Kind::Message && !state.refuses_calls;
        let room = match self.traffic {
            Traffic::Fast | Traffic::Thread(_) if is_clients => CLIENT_BYTES - state.client_bytes,
            _ => usize::MAX,
        };
        let size = self.queue(state, kind, |it| Frame::append(&mut it.buffer, room, head, body))?;
        state.client_bytes += if is_clients { size } else { 0 };
        Ok(())
    }

    /// Queues a frame without a body, for which there is always room.
    fn signal(&self, state: &mut State, head: Head) {
        let _ =
            self.queue(state, head.0, |it| Frame::append(&mut it.buffer, usize::MAX, head, &()));
    }

    fn queue(
        &self,
        state: &mut State,
        kind: Kind,
        append: impl FnOnce(&mut State) -> Option<usize>,
    ) -> Result<usize, Unsent> {
        // A parcel is a reply, which can't be made again. The node's budget of memory bounds those.
        let may_refuse = matches!(kind, Kind::Message | Kind::Call | Kind::Reply);
        let waiting = state.ahead_bytes + state.buffer.len();
        if state.closed || (may_refuse && waiting > SEND_BUFFER_BYTES) {
            return Err(Unsent::Refused);
        }
        let size = append(state).ok_or(Unsent::Overflows)?;
        state.queued_bytes += size as u64;
        match &state.driver {
            _ if waiting > 0 => {}
            Some((port, slot)) => port.ask_to_write(*slot),
            None => self.queued.notify_one(),
        }
        state.owes_sign_of_life = false;
        if kind.wants_sign_of_life() {
            state.silent_ticks.get_or_insert(0);
        }
        Ok(size)
    }

    pub fn call<T: Serialize + ?Sized>(
        self: Arc<Self>,
        kind: Kind,
        service: Service,
        request: &T,
    ) -> Result<(Pending, Awaited), Unsent> {
        let (waiter, reply) = oneshot::channel();
        Ok((self.call_for(|| Waiter::Task(waiter), kind, service, request)?, reply))
    }

    /// The waiter is made only if the call is sent.
    pub fn call_for<T: Serialize + ?Sized>(
        self: Arc<Self>,
        waiter: impl FnOnce() -> Waiter,
        kind: Kind,
        service: Service,
        request: &T,
    ) -> Result<Pending, Unsent> {
        let mut state = self.state.lock();
        state.last_call += 1;
        let head @ (_, _, call) = (kind, service, state.last_call);
        if service == Service::Group {
            self.renew_lease(&mut state);
        }
        if matches!(self.traffic, Traffic::Fast | Traffic::Thread(_)) {
            self.push(&mut state, head, request)?;
        } else {
            // It may take many milliseconds, for which a serving thread must not wait on the lock.
            let mut frame = Vec::new();
            let encode = || Frame::append(&mut frame, usize::MAX, head, request);
            let size = MutexGuard::unlocked(&mut state, encode);
            self.queue(&mut state, kind, |state| {
                state.ahead_bytes += state.buffer.len() + frame.len();
                state.ahead.extend([std::mem::take(&mut state.buffer), frame]);
                size
            })?;
        }
        state.waiters.insert(call, waiter());
        state.renews_lease |= service == Service::Group;
        drop(state);
        Ok(Pending(self, call))
    }

    /// Keeps asking for signs of life as a call would, for one that has gone by another connection.
    pub fn stand_in(self: Arc<Self>) -> Pending {
        let mut state = self.state.lock();
        state.last_call += 1;
        let call = state.last_call;
        state.waiters.insert(call, Waiter::Task(oneshot::channel().0));
        drop(state);
        Pending(self, call)
    }

    /// Even while it is idle, so that no write is the first to find that the peer's machine has been switched off.
    pub fn is_pinged(&self) -> bool {
        matches!(self.traffic, Traffic::Fast | Traffic::Thread(_))
    }

    /// Gives and asks for signs of life, and closes the connection if they stop coming.
    pub fn tick(&self) {
        let mut state = self.state.lock();
        state.ticks += 1;
        let is_ping_due = self.is_pinged() && state.ticks.is_multiple_of(TICKS_BETWEEN_PINGS);
        if state.silent_ticks.is_none() && (is_ping_due || !state.waiters.is_empty()) {
            self.signal(&mut state, (Kind::Ping, Service::Node, 0));
        } else if let Some(ticks) = &mut state.silent_ticks {
            *ticks += 1;
        }
        self.tell_clock(&mut state);
        state.renews_lease &= !state.waiters.is_empty();
        if state.renews_lease {
            self.renew_lease(&mut state);
        }
        if state.owes_sign_of_life {
            self.signal(&mut state, (Kind::Pong, Service::Node, 0));
        }
        if state.silent_ticks > Some(SILENT_TICKS_UNTIL_DEAD) {
            drop(state);
            tracing::info!(peer = %self.peer, "closing a silent connection");
            self.net.upgrade().inspect(|net| self.note_no_answer(net));
            self.close();
        }
    }

    /// Its ends have greeted each other.
    pub fn open(self: &Arc<Self>, net: &Net) {
        self.tell_clock(&mut self.state.lock());
        self.phase.send_replace(Phase::Open);
        net.0.connections.lock().push(self.clone());
        net.0.unanswering.lock().remove(&self.peer);
    }

    /// Has the peer count as silent until a connection to it opens, if this is the one that says so.
    pub fn note_no_answer(&self, net: &Shared) {
        if self.traffic == Traffic::Fast {
            net.unanswering.lock().insert(self.peer);
        }
    }

    pub async fn closed(&self) {
        self.wait_for(|phase| phase == Phase::Closed).await;
    }

    /// Has a loop hear of what is queued, and keep the ticks, from now on.
    pub fn drive_from(&self, port: Arc<Port>, slot: usize) {
        self.state.lock().driver = Some((port, slot));
    }

    pub fn is_driven_by_a_loop(&self) -> bool {
        self.state.lock().driver.is_some()
    }

    /// Wakes the task that moves its bytes, once there are some.
    pub async fn queued(&self) {
        self.queued.notified().await;
    }

    /// Swaps the send buffer for an empty one, and returns the frames that go before it. `None` once
    /// the connection is closed.
    pub fn take_queued(&self, empty: &mut Vec<u8>) -> Option<Vec<Vec<u8>>> {
        let mut state = self.state.lock();
        std::mem::swap(empty, &mut state.buffer);
        (state.client_bytes, state.ahead_bytes) = (0, 0);
        (!state.closed).then(|| std::mem::take(&mut state.ahead))
    }

    pub fn note_written(&self, bytes: usize) {
        self.written_bytes.fetch_add(bytes as u64, Relaxed);
    }

    pub fn note_sign_of_life(&self, wants_one_back: bool) {
        let mut state = self.state.lock();
        state.silent_ticks = None;
        state.owes_sign_of_life |= wants_one_back;
    }

    pub fn receive(self: &Arc<Self>, net: &Net, Frame { kind, service, call, body }: Frame) {
        let outcome = match kind {
            Kind::Message | Kind::Call => {
                let responder = match kind {
                    Kind::Call => {
                        let mut state = self.state.lock();
                        if state.refuses_calls {
                            self.signal(&mut state, (Kind::Refused, service, call));
                            return;
                        }
                        if !state.closed {
                            state.awaited.insert(call);
                        }
                        Responder::remote(self.clone(), service, call)
                    }
                    _ => Responder::none(),
                };
                return net
                    .deliver(Incoming { from: self.peer, service, body, responder }, self.traffic);
            }
            Kind::Parcel => {
                net.take_parcel(self.peer, &body);
                return self.signal(&mut self.state.lock(), (Kind::Reply, service, call));
            }
            Kind::Piece => return net.take_piece(self, call, &body),
            Kind::Reply => Ok(body),
            Kind::Refused => Err(CallError::NotSent),
            Kind::Dropped => Err(CallError::Unknown),
            Kind::Abandoned if service == STILL_LISTENING => {
                self.state.lock().called_off.insert(call);
                return;
            }
            Kind::Abandoned => {
                let mut state = self.state.lock();
                state.awaited.remove(&call);
                state.stood_for.remove(&call);
                return;
            }
            Kind::StandsFor => {
                self.state.lock().stood_for.insert(call);
                return;
            }
            Kind::Goodbye => return self.take_goodbye(),
            Kind::Ping | Kind::Pong => return,
            Kind::Clock => {
                let lease = &mut self.state.lock().lease;
                return lease.iter_mut().for_each(|lease| lease.hear_clock(call, boot_clock()));
            }
            Kind::Renewal => {
                let hear = |lease: &mut Lease| lease.hear_renewal(call, boot_clock());
                if !self.state.lock().lease.as_mut().is_none_or(hear) {
                    tracing::warn!(peer = %self.peer, "closing a connection, as a steady clock jumped");
                    self.close();
                }
                return;
            }
        };
        if let Some(waiter) = self.take_waiter(call) {
            waiter.end(outcome);
        }
    }
}
