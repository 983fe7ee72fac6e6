//! The way back to whoever has made each call that the core holds.

use crate::{CallId, Core, Reply};
use rustc_hash::FxHashSet;
use slab::Slab;
use std::time::{Duration, Instant};
use tidewater_model::home::GroupReply;
use tidewater_net::{LARGE_REPLY_BYTES, LEASE, Responder};
use tidewater_reactor::Ticket;
use tidewater_replication::LoopId;
use tidewater_threads::workers::{self, Priority};

/// The low bits of a [`CallId`] are its slot here. The rest count the calls, so no id comes twice.
const SLOT_BITS: u32 = 24;

/// Names a call of one loop's front door.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Door {
    pub loop_id: LoopId,
    pub ticket: Ticket,
}

pub enum Caller {
    /// A client of one of the node's front doors, which had not seen it leave by that time. The call's first
    /// lease counts from then, however long it has been in the mail.
    Front(Door, Instant),
    /// Another node, or another thread of this one.
    Net(Responder),
}

pub struct Callers {
    /// Each with the time at which the core took its call.
    waiting: Slab<(CallId, Caller, Duration)>,
    taken: u64,
    /// The front doors' calls whose clients have gone. Those of other loops are forgotten at the next review.
    abandoned: FxHashSet<Door>,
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
        let lease_ends = match &caller {
            Caller::Front(_, seen) => Some(*seen + LEASE),
            Caller::Net(responder) => responder.lease_ends(),
        };
        let lease_ends = lease_ends.map_or(Duration::ZERO, |ends| self.steady(ends));
        let slot = self.waiting.vacant_entry();
        assert!(slot.key() < 1 << SLOT_BITS, "the core bounds its calls");
        self.taken += 1;
        let id = CallId(self.taken << SLOT_BITS | slot.key() as u64);
        slot.insert((id, caller, now));
        (id, lease_ends)
    }

    fn steady(&self, time: Instant) -> Duration {
        time.saturating_duration_since(self.started)
    }

    /// It comes after the call, if that is this loop's.
    pub fn abandon(&mut self, door: Door) {
        self.abandoned.insert(door);
    }

    /// Renews the leases of the callers who are still waiting, and tells the core of the others. `looks` has, for
    /// each front door, a time by which all that it had abandoned has been taken. So a door whose thread
    /// stands still renews nothing.
    pub fn review(&mut self, core: &mut Core, looks: &[Instant]) {
        let mut abandoned = FxHashSet::default();
        for (_, (id, caller, _)) in &self.waiting {
            match caller {
                Caller::Front(door, _) if self.abandoned.contains(door) => {
                    abandoned.insert(*door);
                    core.caller_left(*id);
                }
                Caller::Front(door, _) => {
                    core.renew_lease(*id, self.steady(looks[door.loop_id] + LEASE))
                }
                Caller::Net(responder) => match responder.lease_ends() {
                    Some(ends) => core.renew_lease(*id, self.steady(ends)),
                    None if responder.is_abandoned() => core.caller_left(*id),
                    None => {}
                },
            }
        }
        self.abandoned = abandoned;
    }

    /// When the core took a call that is still waiting.
    pub fn came_at(&self, id: CallId) -> Duration {
        self.waiting.get(slot_of(id)).expect("a call has one reply").2
    }

    /// Sends the reply, or gives it back if it is for a front door.
    pub fn reply(&mut self, core: &mut Core, id: CallId, reply: Reply) -> Option<(Door, Reply)> {
        let waiting = self.waiting.try_remove(slot_of(id)).filter(|(waiting, ..)| *waiting == id);
        match waiting.expect("a call has one reply").1 {
            Caller::Front(door, _) => {
                if !self.abandoned.is_empty() && self.abandoned.remove(&door) {
                    core.reply_unheard(&reply);
                }
                Some((door, reply))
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

fn slot_of(id: CallId) -> usize {
    (id.0 % (1 << SLOT_BITS)) as usize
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
