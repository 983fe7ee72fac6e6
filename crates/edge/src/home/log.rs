//! Gathers items into entries, and holds each reply until it is safe to send.

use super::{Call, Home, Orphans};
use crate::entry::{self, Item};
use crate::env::{CallId, Reply};
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::Timestamp;
use tidewater_model::planted::planted;
use tidewater_replication::{LogId, Round};

/// Counts a leader's proposals, from 1. The entry that is still being gathered has the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

pub type Then<T> = Box<dyn FnOnce(&mut Home<'_>, T) + Send>;

type Report = Box<dyn FnOnce(&mut Home<'_>) -> Reply + Send>;

pub enum Waiter {
    /// The reply to a call that wrote nothing.
    Read(CallId, Reply),
    /// The reply to a call whose write is in the entry.
    Write(CallId, Reply),
    /// A call that is safe to repeat, to be run again on the new state.
    Again(Call),
    Then(Then<()>),
    /// The reply to a call that is safe to repeat, made from the new state.
    Report(CallId, Report),
}

impl Waiter {
    fn call(&self) -> Option<CallId> {
        match self {
            Self::Read(call, _) | Self::Write(call, _) | Self::Report(call, _) => Some(*call),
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

    /// Entries that are proposed and not committed, and the bytes gathered for the next.
    pub fn backlog(&self) -> (usize, usize) {
        (self.proposed.len(), self.next_items.len())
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

    /// Adds items that are already encoded.
    pub(super) fn log_encoded(&mut self, items: &[u8]) -> Ticket {
        self.next_items().extend_from_slice(items);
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
            self.log_heard();
            self.propose_entry();
        }
    }

    /// A leader whose clock has gone wrong finishes what it began at the last time that was right. The
    /// group's clock never goes back, so one entry from the future would misdate all that follow.
    pub(super) fn follow_clock(&mut self) {
        if self.env.raft.clock_agrees(self.replica.id) {
            self.leader.log.advance_clock(Timestamp(self.env.now.wall.0 - 1));
        }
    }

    fn propose_entry(&mut self) {
        self.follow_clock();
        let log = &mut self.leader.log;
        log.time = Timestamp(log.time.0 + 1);
        log.last_proposed = self.env.now.steady;
        let data = entry::join(log.time, &log.next_items);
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
            Waiter::Report(call, report) => {
                let reply = report(self);
                self.env.reply(call, reply);
            }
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
