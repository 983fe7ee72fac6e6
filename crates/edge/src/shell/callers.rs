//! The way back to whoever has made each call that the core holds.

use crate::{CallId, Core, Reply};
use rustc_hash::FxHashSet;
use slab::Slab;
use std::time::{Duration, Instant};
use tidewater_model::home::GroupReply;
use tidewater_net::{LARGE_REPLY_BYTES, LEASE, Responder};
use tidewater_reactor::Ticket;
use tidewater_threads::workers::{self, Priority};

/// The low bits of a [`CallId`] are its slot here. The rest count the calls, so no id comes twice.
const SLOT_BITS: u32 = 24;

pub enum Caller {
    /// A client of the loop's own front door.
    Front(Ticket),
    /// Another node, or another thread of this one.
    Net(Responder),
}

pub struct Callers {
    waiting: Slab<(CallId, Caller)>,
    taken: u64,
    /// The front door's calls whose clients have gone.
    abandoned: FxHashSet<Ticket>,
    /// The zero of the core's steady clock.
    started: Instant,
}

impl Callers {
    pub fn new(started: Instant) -> Self {
        Self { waiting: Slab::new(), taken: 0, abandoned: FxHashSet::default(), started }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Names the caller's call, and says when its lease ends.
    pub fn add(&mut self, caller: Caller, now: Duration) -> (CallId, Duration) {
        if let Caller::Front(ticket) = caller
            && !self.abandoned.is_empty()
        {
            // An earlier call with this ticket may have been abandoned just as it ended elsewhere.
            self.abandoned.remove(&ticket);
        }
        let lease_ends = self.lease_ends(&caller, now).unwrap_or_default();
        let slot = self.waiting.vacant_entry();
        assert!(slot.key() < 1 << SLOT_BITS, "the core bounds its calls");
        self.taken += 1;
        let id = CallId(self.taken << SLOT_BITS | slot.key() as u64);
        slot.insert((id, caller));
        (id, lease_ends)
    }

    pub fn abandon(&mut self, ticket: Ticket) {
        self.abandoned.insert(ticket);
    }

    /// Renews the leases of the callers who are still waiting, and tells the core of the others.
    pub fn review(&mut self, core: &mut Core, now: Duration) {
        let mut abandoned = FxHashSet::default();
        for (_, (id, caller)) in &self.waiting {
            match (self.lease_ends(caller, now), caller) {
                (Some(ends), _) => core.renew_lease(*id, ends),
                (None, Caller::Front(ticket)) => {
                    abandoned.insert(*ticket);
                    core.caller_left(*id);
                }
                (None, Caller::Net(responder)) if responder.is_abandoned() => core.caller_left(*id),
                (None, Caller::Net(_)) => {}
            }
        }
        self.abandoned = abandoned;
    }

    /// `None` once the caller no longer renews it.
    fn lease_ends(&self, caller: &Caller, now: Duration) -> Option<Duration> {
        match caller {
            Caller::Front(ticket) if self.abandoned.contains(ticket) => None,
            Caller::Front(_) => Some(now + LEASE),
            Caller::Net(responder) => {
                Some(responder.lease_ends()?.saturating_duration_since(self.started))
            }
        }
    }

    /// Sends the reply, or gives it back if it is for the front door.
    pub fn reply(&mut self, core: &mut Core, id: CallId, reply: Reply) -> Option<(Ticket, Reply)> {
        let slot = (id.0 % (1 << SLOT_BITS)) as usize;
        let waiting = self.waiting.try_remove(slot).filter(|(waiting, _)| *waiting == id);
        match waiting.expect("a call has one reply").1 {
            Caller::Front(ticket) => {
                if !self.abandoned.is_empty() && self.abandoned.remove(&ticket) {
                    core.reply_unheard(&reply);
                }
                Some((ticket, reply))
            }
            Caller::Net(responder) => {
                if crate::callers::open_transaction(&reply).is_some() && responder.is_abandoned() {
                    core.reply_unheard(&reply);
                }
                respond(responder, reply);
                None
            }
        }
    }
}

/// A large reply is encoded on a worker.
fn respond(responder: Responder, reply: Reply) {
    let bytes = match &reply {
        Ok(GroupReply::Sql(sql)) => sql.bytes(),
        Ok(GroupReply::Followed(page)) => page.bytes(),
        _ => 0,
    };
    match bytes < LARGE_REPLY_BYTES {
        true => responder.hand_over(reply),
        false => workers::spawn(Priority::Client, move || responder.reply(&reply)),
    }
}
