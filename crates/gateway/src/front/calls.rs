//! The one table of the loop's requests that have no reply yet.
//!
//! A request is first at its home, then perhaps in a task, and never the other way round. It leaves the
//! table once, with its reply, even if its client has gone. Until then it keeps its place in admission.

use super::connection::Turn;
use super::entrance::Letterbox;
use crate::database::{Begun, Reply, Rest, Trying, Whole};
use crate::door::Door;
use crate::headers::Headers;
use bytes::Bytes;
use futures::FutureExt;
use slab::Slab;
use std::sync::Arc;
use std::time::Instant;
use tidewater_auth::Recalled;
use tidewater_catalog::{Timeouts, TriedReply};
use tidewater_model::home::{GroupReply, Refusal, is_overloaded};
use tidewater_model::sql::{SqlReply, rows_in};
use tidewater_model::{Code, Error, Result};
use tidewater_net::{
    CallError, LARGE_REPLY_BYTES, LEASE_HAS_ENDED, boot_clock, sleep_until_boot_clock,
};
use tidewater_reactor::{FrontCall, HomeCall, Outcome, Ticket};
use tidewater_threads::workers::{self, Priority};
use tokio::runtime::Handle;
use tokio::task::AbortHandle;

/// Past this, no connection that has many requests under way is read. It is twice what admission lets run.
const CROWDED_CALLS: usize = 40_000;
/// A ticket has its place in the table in this many bits, and above them a count that makes it unique.
const PLACE_BITS: u32 = 24;
const TICKET_BITS: u32 = 62;

#[derive(Clone, Copy)]
pub struct Caller {
    /// Of its connection.
    pub slot: usize,
    /// The client's number for the request.
    pub id: u32,
}

struct Waiting {
    ticket: Ticket,
    /// `None` once its connection has ended.
    caller: Option<Caller>,
    /// Its client wants it stopped, so it gets no other try.
    is_called_off: bool,
    /// And its client will read the reply.
    is_cancelled: bool,
    /// It is known to write nothing.
    only_reads: bool,
    state: State,
}

enum State {
    /// The loop has its first try.
    AtHome(Box<Trying>),
    InTask(AbortHandle),
}

pub enum Started {
    Waiting(Ticket),
    Replied(Result<Reply>),
}

pub struct Calls {
    door: Arc<Door>,
    runtime: Handle,
    letterbox: Letterbox,
    waiting: Slab<Waiting>,
    count: u64,
    /// The tries that the loop has yet to be told to stop.
    abandoned: Vec<Ticket>,
    in_tasks_total: metrics::Counter,
}

impl Turn<'_> {
    /// `recalled` is what the connection keeps of the request's token.
    pub fn start(
        &mut self,
        id: u32,
        (path, headers): (&str, &Headers<'_>),
        recalled: &mut Recalled,
        body: Whole<'_>,
    ) -> Started {
        self.requests_left -= 1;
        let calls = &mut *self.calls;
        let begun = {
            let _runtime = calls.runtime.enter();
            calls.door.begin(path, headers, recalled, body, self.now)
        };
        let ticket = calls.next_ticket();
        let state = match begun {
            Begun::Replied(reply) => return Started::Replied(reply),
            Begun::Later(rest) => calls.spawn(ticket, rest),
            Begun::Try(trying, call) => {
                let (leader, group) = (trying.aim.leader, trying.aim.group());
                self.home_calls.push(FrontCall::Call(HomeCall { ticket, leader, group, call }));
                State::AtHome(trying)
            }
        };
        let caller = Some(Caller { slot: self.slot, id });
        calls.waiting.insert(Waiting {
            ticket,
            caller,
            is_called_off: false,
            is_cancelled: false,
            only_reads: false,
            state,
        });
        Started::Waiting(ticket)
    }
}

impl Calls {
    pub fn new(door: Arc<Door>, letterbox: Letterbox) -> Self {
        Self {
            door,
            runtime: Handle::current(),
            letterbox,
            waiting: Slab::new(),
            count: 0,
            abandoned: Vec::new(),
            in_tasks_total: metrics::counter!("tidewater_requests_left_to_tasks_total"),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn is_crowded(&self) -> bool {
        self.waiting.len() >= CROWDED_CALLS
    }

    fn next_ticket(&mut self) -> Ticket {
        let place = self.waiting.vacant_key() as u64;
        assert!(place < 1 << PLACE_BITS, "connections bound their calls");
        self.count = (self.count + 1) % (1 << (TICKET_BITS - PLACE_BITS));
        self.count << PLACE_BITS | place
    }

    fn find(&mut self, ticket: Ticket) -> Option<&mut Waiting> {
        self.waiting.get_mut(place_of(ticket)).filter(|waiting| waiting.ticket == ticket)
    }

    fn spawn(&self, ticket: Ticket, rest: Rest) -> State {
        self.in_tasks_total.increment(1);
        let mut sender = ReplySender { letterbox: self.letterbox.clone(), ticket, reply: None };
        State::InTask(self.runtime.spawn(async move { sender.set(rest.await) }).abort_handle())
    }

    /// Takes in how a first try has ended, and gives the reply if that settles it.
    pub fn note_outcome(
        &mut self,
        ticket: Ticket,
        outcome: Outcome,
    ) -> Option<(Caller, Result<Reply>)> {
        // One that was given up as overdue may still come.
        self.find(ticket).filter(|waiting| matches!(waiting.state, State::AtHome(_)))?;
        let waiting = self.waiting.remove(place_of(ticket));
        let State::AtHome(trying) = waiting.state else { unreachable!("it was just seen to be") };
        let only_reads = || !trying.may_write();
        let reply = match (outcome, waiting.caller) {
            (Outcome::Answered(Ok(GroupReply::Sql(reply))), Some(_))
                if reply.bytes() >= LARGE_REPLY_BYTES && !waiting.is_called_off =>
            {
                Some(copied(reply).boxed())
            }
            (Outcome::Answered(Ok(reply)), Some(caller)) if !waiting.is_called_off => {
                let _runtime = self.runtime.enter();
                return Some((caller, trying.finish(&self.door.databases, reply)));
            }
            (Outcome::Answered(Err(Refusal::Failed(error))), caller) if is_overloaded(&error) => {
                let _runtime = self.runtime.enter();
                let reply = trying.fail(&self.door.databases, error);
                return Some((caller?, reply));
            }
            (outcome, _) if waiting.is_called_off => {
                trying.note_time(&self.door.databases);
                let may_land = matches!(outcome, Outcome::Unknown | Outcome::Later(_))
                    && trying.is_forwarded(&self.door.databases)
                    && !only_reads();
                let (caller, error) = (waiting.caller?, called_off());
                return match waiting.is_cancelled && may_land {
                    true => self.fail_after_lease(ticket, caller, error),
                    false => Some((caller, Err(error))),
                };
            }
            (Outcome::NotSent, _) => None,
            (outcome, _) => Some(reply_of(outcome).boxed()),
        };
        let only_reads = only_reads();
        let state = self.spawn(ticket, trying.go_on(self.door.databases.clone(), reply));
        self.put_back(Waiting { state, only_reads, ..waiting });
        None
    }

    fn put_back(&mut self, waiting: Waiting) {
        let place = place_of(waiting.ticket);
        assert_eq!(
            self.waiting.insert(waiting),
            place,
            "the place that was freed last is filled first"
        );
    }

    /// For a write that another node may still apply. Its client must not hear of the doubt until that
    /// node no longer may, since it will read to find out.
    fn fail_after_lease(
        &mut self,
        ticket: Ticket,
        caller: Caller,
        error: Error,
    ) -> Option<(Caller, Result<Reply>)> {
        let lease = sleep_until_boot_clock(boot_clock() + LEASE_HAS_ENDED);
        let (state, caller) =
            (self.spawn(ticket, lease.map(|()| Err(error)).boxed()), Some(caller));
        let (is_called_off, is_cancelled, only_reads) = (true, false, false);
        self.put_back(Waiting { ticket, caller, is_called_off, is_cancelled, only_reads, state });
        None
    }

    /// Takes in the end of a task.
    pub fn note_reply(
        &mut self,
        ticket: Ticket,
        reply: Result<Reply>,
    ) -> Option<(Caller, Result<Reply>)> {
        let Waiting { caller, is_cancelled, only_reads, .. } =
            self.waiting.remove(place_of(ticket));
        match reply {
            Err(error) if is_cancelled && !only_reads && error.code == Code::OutcomeUnknown => {
                self.fail_after_lease(ticket, caller?, error)
            }
            reply => Some((caller?, reply)),
        }
    }

    /// Stops a request if it can. Its reply comes once it has been applied, or never will be.
    pub fn cancel(&mut self, ticket: Ticket) {
        self.find(ticket).into_iter().for_each(|it| it.is_cancelled |= !it.is_called_off);
        self.call_off(ticket);
    }

    /// Stops a request if it can, for a client that won't read the reply which it still gets.
    pub fn call_off(&mut self, ticket: Ticket) {
        let Some(waiting) = self.find(ticket).filter(|it| !it.is_called_off) else { return };
        waiting.is_called_off = true;
        match &waiting.state {
            State::AtHome(_) => self.abandoned.push(ticket),
            State::InTask(task) => task.abort(),
        }
    }

    /// The same for a request whose connection has ended.
    pub fn forsake(&mut self, ticket: Ticket) {
        self.call_off(ticket);
        self.find(ticket).into_iter().for_each(|waiting| waiting.caller = None);
    }

    pub fn has_abandoned(&self) -> bool {
        !self.abandoned.is_empty()
    }

    pub fn take_abandoned(&mut self, calls: &mut Vec<FrontCall>) {
        calls.extend(self.abandoned.drain(..).map(FrontCall::Abandon));
    }

    /// A home whose disk hangs may never answer. The router then deals with the doubt.
    pub fn give_up_overdue(&mut self, now: Instant) -> Vec<(Caller, Result<Reply>)> {
        let overdue = self.waiting.iter().filter_map(|(_, waiting)| match &waiting.state {
            State::AtHome(it) if now > it.began + Timeouts::SQL.answer => Some(waiting.ticket),
            _ => None,
        });
        let overdue = Vec::from_iter(overdue);
        self.abandoned.extend(&overdue);
        overdue.into_iter().filter_map(|it| self.note_outcome(it, Outcome::Unknown)).collect()
    }
}

fn place_of(ticket: Ticket) -> usize {
    (ticket % (1 << PLACE_BITS)) as usize
}

async fn reply_of(mut outcome: Outcome) -> TriedReply {
    loop {
        outcome = match outcome {
            Outcome::Answered(reply) => return Ok(reply),
            Outcome::NotSent => return Err(CallError::NotSent),
            Outcome::Unknown => return Err(CallError::Unknown),
            Outcome::Later(later) => later.await,
        }
    }
}

/// The engine counts large rows as memory that comes back by itself, for which other requests wait. A slow
/// client must not hold that, so it gets a copy, whose memory can be taken from it.
async fn copied(mut reply: SqlReply) -> TriedReply {
    let copy = move || {
        rows_in(&mut reply.results).for_each(|it| it.values = Bytes::copy_from_slice(&it.values));
        Ok(Ok(GroupReply::Sql(reply)))
    };
    workers::run(Priority::Client, copy).await
}

fn called_off() -> Error {
    Code::OutcomeUnknown.error(
        "this request was called off, so it may or may not have been applied: read before sending \
         it again, or send writes with an Idempotency-Key",
    )
}

/// Sends a task's reply as it is dropped, so that one is sent however the task ends.
struct ReplySender {
    letterbox: Letterbox,
    ticket: Ticket,
    reply: Option<Result<Reply>>,
}

impl ReplySender {
    fn set(&mut self, reply: Result<Reply>) {
        self.reply = Some(reply);
    }
}

impl Drop for ReplySender {
    fn drop(&mut self) {
        self.letterbox.reply(self.ticket, self.reply.take().unwrap_or_else(|| Err(called_off())));
    }
}
