//! HTTP/2 on the loop. A plain request is started and answered here, and any other gets a task.
//!
//! The connection is the same future that a lake node runs in a [task](crate::http2), with its limits and its
//! way of parting. The loop polls it when the wire has brought something, and when a reply is ready.

use super::calls::{Calls, Started};
use super::connection::{End, Line, Protocol, Turn, Wants};
use super::pipe::Pipe;
use crate::database::{Reply, Whole};
use crate::door::Door;
use crate::http2::{self, Answering, Exchange};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::AcqRel, Ordering::Acquire};
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};
use tidewater_auth::Recalled;
use tidewater_model::Result;
use tidewater_reactor::Ticket;
use tokio::runtime::Handle;

pub struct Http2 {
    /// `None` once it has ended.
    serving: Option<BoxFuture<'static, io::Result<()>>>,
    pipe: Pipe,
    /// The requests that it has read, and that have not been started. Its places bound them.
    accepted: Arc<Mutex<VecDeque<Exchange>>>,
    /// By their streams' ids.
    waiting: FxHashMap<u32, (Ticket, Answering)>,
    /// Raised while `serving` has to be polled.
    is_due: Flag,
    /// Raised if the client may have called off one of those that wait.
    has_resets: Flag,
    /// Whether the wire had no room for all that it would have written.
    is_blocked: bool,
    has_limited_unsent: bool,
    runtime: Handle,
}

/// A waker that remembers being woken, and passes on only the first time.
struct Flag(Arc<Raised>, Waker);

struct Raised(AtomicBool, Waker);

impl Wake for Raised {
    fn wake(self: Arc<Self>) {
        if !self.0.swap(true, AcqRel) {
            self.1.wake_by_ref();
        }
    }
}

impl Flag {
    fn new(next: Waker) -> Self {
        let raised = Arc::new(Raised(false.into(), next));
        Self(raised.clone(), raised.into())
    }

    /// Wakes nobody. Returns how it was.
    fn set(&self, is_raised: bool) -> bool {
        self.0.0.swap(is_raised, AcqRel)
    }

    fn is_raised(&self) -> bool {
        self.0.0.load(Acquire)
    }

    fn context(&self) -> Context<'_> {
        Context::from_waker(&self.1)
    }
}

impl Http2 {
    pub fn new(door: Arc<Door>, runtime: Handle, line: &Line) -> Self {
        let (pipe, accepted) = (Pipe::default(), Arc::<Mutex<VecDeque<_>>>::default());
        let queue = accepted.clone();
        let accept = move |exchange| queue.lock().push_back(exchange);
        let serving = http2::serve(pipe.clone(), door, Some(line.seat.clone()), accept);
        Self {
            serving: Some(Box::pin(serving)),
            pipe,
            accepted,
            waiting: FxHashMap::default(),
            is_due: Flag::new(line.waker.clone()),
            has_resets: Flag::new(Waker::noop().clone()),
            is_blocked: false,
            has_limited_unsent: false,
            runtime,
        }
    }

    /// Has the connection take the wire's input, and add to its output.
    fn poll(&mut self, line: &mut Line) {
        let Some(serving) = &mut self.serving else { return };
        let _runtime = self.runtime.enter();
        let poll = || serving.as_mut().poll(&mut self.is_due.context());
        let polled;
        (polled, self.is_blocked) = self.pipe.lend(&mut line.wire, poll);
        if let Poll::Ready(ended) = polled {
            self.serving = None;
            if let Err(error) = ended {
                tracing::debug!(%error, "a client's connection failed");
            }
        }
    }

    fn check_end(&self) -> Result<(), End> {
        match self.serving {
            Some(_) => Ok(()),
            None if self.pipe.is_being_heard_out() => Err(End::HearOut),
            None => Err(End::Close),
        }
    }

    fn start(&mut self, mut exchange: Exchange, turn: &mut Turn<'_>) {
        if exchange.answering.is_reset(&mut self.has_resets.context()) {
            return;
        }
        let Some((path, headers, body)) = exchange.as_plain() else {
            turn.requests_left -= 1;
            return drop(self.runtime.spawn(exchange.answer()));
        };
        let id = exchange.answering.id();
        match turn.start(id, (path, &headers), &mut Recalled::default(), Whole::Json(body)) {
            Started::Waiting(ticket) => drop(self.waiting.insert(id, (ticket, exchange.answering))),
            Started::Replied(reply) => self.send(exchange.answering, reply),
        }
    }

    fn send(&self, answering: Answering, reply: Result<Reply>) {
        // Its connection is polled in this turn, so nothing needs to wake the loop.
        self.is_due.set(true);
        if let Some(rest) = answering.begin(http2::response(reply)) {
            self.runtime.spawn(rest);
        }
    }
}

impl Protocol for Http2 {
    fn take_requests(&mut self, line: &mut Line, turn: &mut Turn<'_>) -> Result<Wants, End> {
        if !line.wire.input.is_empty() {
            self.is_due.set(true);
            self.poll(line);
        }
        self.check_end()?;
        if self.has_resets.set(false) {
            for (ticket, answering) in self.waiting.values_mut() {
                if answering.is_reset(&mut self.has_resets.context()) {
                    turn.calls.call_off(*ticket);
                }
            }
        }
        while turn.requests_left > 0 {
            let Some(exchange) = self.accepted.lock().pop_front() else {
                return Ok(if line.wire.input.is_empty() { Wants::Input } else { Wants::Room });
            };
            self.is_due.set(true);
            self.start(exchange, turn);
        }
        Ok(Wants::AnotherTurn)
    }

    fn has_room(&self, line: &Line, _: &Calls) -> bool {
        line.wire.input.is_empty()
    }

    fn has_unstarted(&self) -> bool {
        self.has_resets.is_raised() || !self.accepted.lock().is_empty()
    }

    fn ends_at_hang_up(&self) -> bool {
        true
    }

    fn reply(&mut self, _: &mut Line, id: u32, reply: Result<Reply>, _: Instant) {
        let (_, answering) = self.waiting.remove(&id).expect("a request has one reply");
        self.send(answering, reply);
    }

    fn has_unsent(&self) -> bool {
        self.serving.is_some() && (self.is_due.is_raised() || self.is_blocked)
    }

    fn gather(&mut self, line: &mut Line) {
        if self.is_due.set(false) {
            self.poll(line);
        }
    }

    fn add_piece(&mut self, line: &mut Line) -> Result<bool, End> {
        if self.is_blocked {
            self.poll(line);
        }
        Ok(!line.wire.output.is_empty())
    }

    fn after_sending(&mut self, line: &mut Line, _: Instant) -> Result<(), End> {
        if !self.has_limited_unsent {
            self.has_limited_unsent = line.seat.unsent_limit.apply_if_asked(line.wire.socket());
        }
        self.check_end()
    }

    /// Its future has timers of its own.
    fn check_times(&mut self, _: &mut Line, _: Instant, _: Duration) -> Result<(), End> {
        Ok(())
    }

    fn forsake(&mut self, calls: &mut Calls) {
        self.waiting.drain().for_each(|(_, (ticket, _))| calls.forsake(ticket));
        self.accepted.lock().clear();
        self.serving = None;
    }
}
