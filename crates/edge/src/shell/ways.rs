//! A loop's sockets: its links to other edges, and its front door. Each gets a turn only if it needs one.
//!
//! They serve the whole node. What they read goes through the [`Mailroom`] to the loop that has its group.

use super::callers::{Caller, Door};
use super::inputs::Tray;
use super::mailroom::Mailroom;
use crate::Reply;
use std::time::Instant;
use tidewater_model::NodeId;
use tidewater_net::{Incoming, Lane, Links};
use tidewater_reactor::{Bell, Front, FrontCall, HomeCall, Outcome, Owner, Poller, Ready, Ticket};
use tidewater_replication::LoopId;

/// Knows when a part needs a turn.
struct Wants {
    bell: Bell,
    due: Option<Instant>,
    /// It has news from the poller, or has been at work in this turn.
    is_astir: bool,
}

impl Wants {
    fn new(bell: Bell) -> Self {
        Self { bell, due: None, is_astir: true }
    }

    fn begins_turn(&mut self, now: Instant) -> bool {
        self.is_astir |= self.bell.answer() || self.due.is_some_and(|due| due <= now);
        self.is_astir
    }
}

pub struct Ways {
    me: NodeId,
    loop_id: LoopId,
    links: Links,
    links_want: Wants,
    front: Option<Box<dyn Front>>,
    front_wants: Wants,
    replies: Tray<(Ticket, Reply)>,
    /// These are empty between turns.
    incoming: Vec<Incoming>,
    front_calls: Vec<FrontCall>,
    replied: Vec<(Ticket, Reply)>,
}

impl Ways {
    pub fn new(
        (me, loop_id): (NodeId, LoopId),
        (links, links_bell): (Links, Bell),
        front_bell: Bell,
        replies: Tray<(Ticket, Reply)>,
    ) -> Self {
        let (links_want, front_wants) = (Wants::new(links_bell), Wants::new(front_bell));
        let (front, incoming, front_calls, replied) = Default::default();
        Self {
            me,
            loop_id,
            links,
            links_want,
            front,
            front_wants,
            replies,
            incoming,
            front_calls,
            replied,
        }
    }

    pub fn bells(&self) -> [&Bell; 3] {
        [&self.links_want.bell, &self.front_wants.bell, &self.replies.bell]
    }

    pub fn due(&self) -> Option<Instant> {
        self.links_want.due.into_iter().chain(self.front_wants.due).min()
    }

    pub fn open_front(&mut self, mut front: Box<dyn Front>, poller: &Poller) {
        front.move_to(poller.sockets_of(Owner::Front, self.loop_id));
        self.front = Some(front);
        // It may have rung before it was here.
        self.front_wants.bell.ring();
    }

    /// The last poller's news of its sockets may be lost, since the new one tells how each is now.
    pub fn move_to(&mut self, poller: &Poller) {
        self.links.move_to(poller.sockets_of(Owner::Links, self.loop_id));
        if let Some(front) = &mut self.front {
            front.move_to(poller.sockets_of(Owner::Front, self.loop_id));
        }
        (self.links_want.is_astir, self.front_wants.is_astir) = (true, true);
    }

    pub fn note(&mut self, ready: Ready) {
        if ready.owner == Owner::Links {
            self.links.note(ready);
            self.links_want.is_astir = true;
        } else if let Some(front) = &mut self.front {
            front.note(ready);
            // It may have been read in this turn already, and then needs another.
            self.front_wants.bell.ring();
        }
    }

    /// `now` is from before it reads anything.
    pub fn read_links(&mut self, now: Instant, mailroom: &mut Mailroom) {
        if self.links_want.begins_turn(now) {
            self.links.receive(now, &mut self.incoming);
            self.incoming.drain(..).for_each(|message| mailroom.sort(message));
        }
        self.pass_on_outcomes(now);
    }

    fn pass_on_outcomes(&mut self, now: Instant) {
        let Some(front) = &mut self.front else { return };
        for (ticket, outcome) in self.links.take_outcomes() {
            front.answer(now, ticket, outcome);
            self.front_wants.is_astir = true;
        }
    }

    /// `now` is from before it reads anything.
    pub fn read_front(&mut self, now: Instant, lane: Lane, mailroom: &mut Mailroom) {
        let begins_turn = self.front_wants.begins_turn(now);
        let Some(front) = &mut self.front else { return };
        if begins_turn {
            front.take_in(now, &mut self.front_calls);
        }
        let door = |ticket| Door { loop_id: self.loop_id, ticket };
        for call in self.front_calls.drain(..) {
            match call {
                FrontCall::Call(HomeCall { ticket, leader, group, call }) if leader == self.me => {
                    if mailroom
                        .call(Caller::Front(door(ticket), now), leader, (group, call))
                        .is_some()
                    {
                        front.answer(now, ticket, Outcome::NotSent);
                    }
                }
                FrontCall::Call(call) => {
                    self.links.forward(lane, &call, now);
                    self.links_want.is_astir = true;
                }
                FrontCall::Abandon(ticket) if self.links.abandon(ticket) => {}
                FrontCall::Abandon(ticket) => mailroom.abandon(door(ticket)),
            }
        }
        self.pass_on_outcomes(now);
    }

    /// Any loop may have queued something on them, which rings their bell.
    pub fn flush_links(&mut self, now: Instant) {
        if self.links_want.bell.answer() | std::mem::take(&mut self.links_want.is_astir) {
            self.links_want.due = self.links.flush(now);
        }
    }

    pub fn flush_front(&mut self, now: Instant) {
        if self.replies.bell.answer() {
            self.replies.take(&mut self.replied);
        }
        let is_astir = std::mem::take(&mut self.front_wants.is_astir) || !self.replied.is_empty();
        if let Some(front) = self.front.as_mut().filter(|_| is_astir) {
            for (ticket, reply) in self.replied.drain(..) {
                front.answer(now, ticket, Outcome::Answered(reply));
            }
            self.front_wants.due = front.flush(now);
        }
    }
}
