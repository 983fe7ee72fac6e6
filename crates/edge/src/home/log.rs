//! Gathers items into entries, and holds each reply until it is safe to send.

use super::{Call, Home, Orphans};
use crate::entry::{self, Item};
use crate::env::{CallId, Reply};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::Timestamp;
use tidewater_model::planted::planted;
use tidewater_replication::{LogId, Round};

/// Chunks are logged only while fewer than this many chunks' worth of log is uncommitted.
const CHUNKS_IN_FLIGHT: u64 = 3;

/// Counts a leader's proposals, from 1. The entry that is still being gathered has the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

type Then<T> = Box<dyn FnOnce(&mut Home<'_>, T) + Send>;

pub enum Waiter {
    /// The reply to a call that wrote nothing.
    Read(CallId, Reply),
    /// The reply to a call whose write is in the entry.
    Write(CallId, Reply),
    /// A call that is safe to repeat, to be run again on the new state.
    Again(Call),
    Then(Then<()>),
}

impl Waiter {
    fn call(&self) -> Option<CallId> {
        match self {
            Self::Read(call, _) | Self::Write(call, _) => Some(*call),
            Self::Again(call) => Some(call.id),
            Self::Then(_) => None,
        }
    }
}

#[derive(Default)]
struct Proposal {
    id: LogId,
    /// What its records will add to the buffer.
    weight: u64,
    waiters: Vec<Waiter>,
}

/// Items that are too large for one entry, on their way into the log.
struct Staging {
    id: u64,
    items: Vec<u8>,
    logged: usize,
    patient: bool,
    call: Option<CallId>,
    then: Then<Ready>,
}

/// Items that one small step now commits or drops.
pub enum Ready {
    Whole(Vec<u8>),
    Staged(u64),
}

#[derive(Default)]
pub struct Log {
    /// The time of the last proposal. The next is later.
    time: Timestamp,
    last_proposed: Duration,
    committed: u64,
    proposed: VecDeque<Proposal>,
    next: Proposal,
    next_items: Vec<u8>,
    /// Raft refused a proposal, so the term is over.
    refused: bool,
    confirming: VecDeque<(Round, Ticket, Waiter)>,
    staging: Vec<Staging>,
}

impl Log {
    pub fn new(time: Timestamp) -> Self {
        Self { time, ..Self::default() }
    }

    pub fn has_more_to_propose(&self) -> bool {
        !self.next_items.is_empty() && !self.refused
    }

    pub fn uncommitted_weight(&self) -> u64 {
        self.next.weight + self.proposed.iter().map(|proposal| proposal.weight).sum::<u64>()
    }

    pub fn add_weight(&mut self, weight: u64) {
        self.next.weight += weight;
    }

    pub fn staging_bytes(&self) -> usize {
        self.staging.iter().map(|staging| staging.items.len()).sum()
    }

    pub fn is_committed(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.committed
    }

    /// Makes every later entry later than `time`.
    pub fn advance_clock(&mut self, time: Timestamp) {
        self.time = self.time.max(time);
    }

    fn next_ticket(&self) -> Ticket {
        Ticket(self.committed + self.proposed.len() as u64 + 1)
    }

    /// Those who waited for an entry, if it is one of this leader's own.
    pub fn committed(&mut self, id: LogId) -> Vec<Waiter> {
        let Some(proposal) = self.proposed.pop_front_if(|proposal| proposal.id == id) else {
            return Vec::new();
        };
        self.committed += 1;
        proposal.waiters
    }

    /// Hands over the writes that may yet commit, and returns the calls that had no effect.
    pub fn end(self, orphans: &mut Orphans, now: Duration) -> Vec<CallId> {
        let mut calls: Vec<_> = self.next.waiters.iter().filter_map(Waiter::call).collect();
        calls.extend(self.confirming.iter().filter_map(|(_, _, waiter)| waiter.call()));
        calls.extend(self.staging.iter().filter_map(|staging| staging.call));
        for Proposal { id, waiters, .. } in self.proposed {
            for waiter in waiters {
                match waiter {
                    Waiter::Write(call, reply) => orphans.adopt(id, call, reply, now),
                    other => calls.extend(other.call()),
                }
            }
        }
        calls
    }
}

impl Home<'_> {
    /// Adds an item to the next entry.
    pub fn log(&mut self, item: &Item<'_>) -> Ticket {
        item.encode(self.next_items());
        self.leader.log.next_ticket()
    }

    fn next_items(&mut self) -> &mut Vec<u8> {
        if self.leader.log.next_items.len() >= self.env.config.chunk_bytes {
            self.flush();
        }
        &mut self.leader.log.next_items
    }

    /// Logs an item, and carries on once it is applied.
    pub fn log_then(&mut self, item: &Item<'_>, then: impl FnOnce(&mut Home<'_>) + Send + 'static) {
        let ticket = self.log(item);
        self.after(ticket, Waiter::Then(Box::new(|home, ()| then(home))));
    }

    /// Gets items of any size ready to commit, without holding up other traffic.
    pub fn stage(
        &mut self,
        items: Vec<u8>,
        call: Option<CallId>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        if items.len() <= self.env.config.chunk_bytes {
            return then(self, Ready::Whole(items));
        }
        let (id, then) = (self.env.next_serial(), Box::new(then));
        self.leader.log.staging.push(Staging { id, items, logged: 0, patient: false, call, then });
    }

    /// As [`Home::stage`], for items that nobody waits for. They go last, however small.
    pub fn stage_patiently(
        &mut self,
        items: Vec<u8>,
        then: impl FnOnce(&mut Home<'_>, Ready) + Send + 'static,
    ) {
        let (id, then, call) = (self.env.next_serial(), Box::new(then), None);
        self.leader.log.staging.push(Staging { id, items, logged: 0, patient: true, call, then });
    }

    pub fn log_ready(&mut self, ready: Ready) -> Ticket {
        match ready {
            Ready::Whole(items) => self.next_items().extend_from_slice(&items),
            Ready::Staged(id) => return self.log(&Item::Unstage { id, apply: true }),
        }
        self.leader.log.next_ticket()
    }

    pub fn drop_ready(&mut self, ready: Ready) {
        if let Ready::Staged(id) = ready {
            self.log(&Item::Unstage { id, apply: false });
        }
    }

    /// Logs the next chunks of whatever has least left to log.
    pub(super) fn log_chunks(&mut self) {
        let chunk_bytes = self.env.config.chunk_bytes;
        while !self.leader.log.staging.is_empty() {
            let log = &mut self.leader.log;
            let in_flight =
                self.env.raft.uncommitted_bytes(self.replica.id) + log.next_items.len() as u64;
            let turn = |(_, it): &(usize, &Staging)| match it.patient {
                true => usize::MAX,
                false => it.items.len() - it.logged,
            };
            let (index, _) =
                log.staging.iter().enumerate().min_by_key(turn).expect("it isn't empty");
            // Other traffic can keep the log busy for ever, so each entry may take one chunk.
            if in_flight >= CHUNKS_IN_FLIGHT * chunk_bytes as u64 && log.proposed.len() > 1 {
                return;
            }
            let mut staging = log.staging.remove(index);
            if staging.items.len() <= chunk_bytes {
                (staging.then)(self, Ready::Whole(staging.items));
                continue;
            }
            let Staging { id, ref items, logged, .. } = staging;
            let bytes = &items[logged..items.len().min(logged + chunk_bytes)];
            self.log(&Item::Chunk { id, total: items.len() as u64, bytes });
            staging.logged += bytes.len();
            match staging.logged == staging.items.len() {
                true => (staging.then)(self, Ready::Staged(id)),
                false => self.leader.log.staging.insert(index, staging),
            }
        }
    }

    pub(super) fn flush(&mut self) {
        if !self.leader.log.next_items.is_empty() {
            self.propose_entry();
        }
    }

    pub(super) fn close_time_if_due(&mut self) {
        let idle =
            self.env.since(self.leader.log.last_proposed) >= self.env.config.close_time_every;
        let state = &self.replica.state;
        if idle && state.registered && !state.retired && self.leader.log.proposed.is_empty() {
            self.propose_entry();
        }
    }

    fn propose_entry(&mut self) {
        let log = &mut self.leader.log;
        log.time = self.env.now.wall.max(Timestamp(log.time.0 + 1));
        log.last_proposed = self.env.now.steady;
        let data = entry::join(log.time, &log.next_items).into();
        match self.env.raft.propose(self.replica.id, self.leader.term, data) {
            Ok(id) => {
                log.next_items.clear();
                log.proposed.push_back(Proposal { id, ..std::mem::take(&mut log.next) });
            }
            Err(_) => log.refused = true,
        }
    }

    /// Wakes `waiter` once the proposal is committed and applied.
    pub fn after(&mut self, ticket: Ticket, waiter: Waiter) {
        let log = &mut self.leader.log;
        let hasty = matches!(waiter, Waiter::Write(..)) && planted("reply-before-commit");
        if log.is_committed(ticket) || hasty {
            return self.wake(waiter);
        }
        let proposal = log.proposed.get_mut((ticket.0 - log.committed - 1) as usize);
        proposal.unwrap_or(&mut log.next).waiters.push(waiter);
    }

    pub(super) fn wake(&mut self, waiter: Waiter) {
        match waiter {
            Waiter::Read(call, reply) | Waiter::Write(call, reply) => self.env.reply(call, reply),
            Waiter::Again(call) => self.dispatch(call),
            Waiter::Then(then) => then(self, ()),
        }
    }

    /// Replies to a call that wrote nothing, and saw the committed state and proposals up to `saw`.
    pub fn answer(&mut self, call: &Call, saw: Ticket, reply: Reply) {
        let (saw, waiter) = (saw.max(self.leader.apps_ticket), Waiter::Read(call.id, reply));
        if call.vouched || planted("read-without-confirming") {
            return self.after(saw, waiter);
        }
        match self.env.raft.confirm(self.replica.id) {
            Ok(round) => self.leader.log.confirming.push_back((round, saw, waiter)),
            Err(_) => self.env.reply(call.id, Err(self.env.not_leader(self.replica.id))),
        }
    }

    pub fn release_confirmed(&mut self) {
        if self.leader.log.confirming.is_empty() {
            return;
        }
        let confirmed = self.env.raft.confirmed(self.replica.id);
        while let Some((_, saw, waiter)) =
            self.leader.log.confirming.pop_front_if(|(round, _, _)| *round <= confirmed)
        {
            self.after(saw, waiter);
        }
    }
}
