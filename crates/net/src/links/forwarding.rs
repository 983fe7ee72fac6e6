//! The calls that a loop sends on to other groups' leaders. Each gets exactly one [`Outcome`].
//!
//! The loop sees only plain calls to their end. Whatever needs a decision or takes time, such as giving up
//! on a silent leader, goes to the router, which has those rules for all calls.

use super::{Lane, Links, LoopWaiter};
use crate::connection::{Pending, Waiter};
use crate::frame::{self, Kind, Traffic};
use crate::{CallError, LARGE_REPLY_BYTES, Service, decode_reply};
use bytes::Bytes;
use std::time::{Duration, Instant};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_reactor::{HomeCall, Outcome, Ticket};

/// No caller gives a leader that shows signs of life less time than this.
const OVERDUE: Duration = Duration::from_secs(2);

pub(super) struct Forwarded {
    /// `None` once the call is abandoned.
    pending: Option<Pending>,
    since: Instant,
}

impl Links {
    /// Its lease is renewed until it has its outcome, or is abandoned.
    pub fn forward(&mut self, lane: Lane, call: &HomeCall, now: Instant) {
        match self.send_call(lane, call) {
            Some(pending) => {
                let forwarded = Forwarded { pending: Some(pending), since: now };
                let earlier = self.forwarded.insert(call.ticket, forwarded);
                assert!(earlier.is_none(), "a ticket is not used again before its outcome");
            }
            None => self.outcomes.push((call.ticket, Outcome::NotSent)),
        }
    }

    fn send_call(&self, lane: Lane, call: &HomeCall) -> Option<Pending> {
        let HomeCall { ticket, leader, group, call } = call;
        let connection = match self.net.way_to(*leader, Service::Group) {
            Traffic::Fast => self.net.link(lane, *leader),
            detour => self.net.connection(*leader, detour),
        };
        if !connection.is_open() || connection.is_silent(&self.net) {
            return None;
        }
        let waiter = || Waiter::Loop(LoopWaiter::new(self.port.clone(), *ticket));
        connection.call_for(waiter, Kind::Call, Service::Group, &(group, call)).ok()
    }

    /// Tells the leader that nobody waits. The call ends as unknown, unless its reply has come.
    /// Returns whether the ticket is that of a call which is out.
    pub fn abandon(&mut self, ticket: Ticket) -> bool {
        self.forwarded.get_mut(&ticket).map(|it| it.pending = None).is_some()
    }

    /// Those that are left at [`Links::flush`] bring on another turn.
    pub fn take_outcomes(&mut self) -> impl Iterator<Item = (Ticket, Outcome)> {
        self.outcomes.drain(..)
    }

    pub(super) fn settle(&mut self) {
        for (ticket, reply) in self.post.ended.drain(..) {
            self.forwarded.remove(&ticket);
            let outcome = match reply {
                Ok(body) if body.len() >= LARGE_REPLY_BYTES => later(async { Ok(body) }),
                reply => outcome(reply.and_then(|it| frame::decode(&it).ok_or(CallError::Unknown))),
            };
            self.outcomes.push((ticket, outcome));
        }
    }

    pub(super) fn hand_on_overdue(&mut self, now: Instant) {
        self.forwarded.retain(|ticket, call| {
            let is_overdue = |it: &&Pending| now >= call.since + OVERDUE || it.is_silent(&self.net);
            let overdue = call.pending.as_ref().filter(is_overdue);
            let Some(reply) = overdue.and_then(Pending::await_in_a_task) else { return true };
            let pending = call.pending.take();
            let reply = async move {
                let _pending = pending;
                reply.await.unwrap_or(Err(CallError::Unknown))
            };
            self.outcomes.push((*ticket, later(reply)));
            false
        });
    }
}

fn later(reply: impl Future<Output = Result<Bytes, CallError>> + Send + 'static) -> Outcome {
    Outcome::Later(Box::pin(async { outcome(async { decode_reply(reply.await?).await }.await) }))
}

fn outcome(reply: Result<Result<GroupReply, Refusal>, CallError>) -> Outcome {
    match reply {
        Ok(answer) => Outcome::Answered(answer),
        Err(CallError::NotSent) => Outcome::NotSent,
        Err(CallError::Unknown) => Outcome::Unknown,
    }
}
