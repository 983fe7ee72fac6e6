//! The pending end of the group's log: gathers items into entries, proposes them, and knows which
//! of them are committed.

use crate::entry::{self, Item};
use crate::env::Env;
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::{GroupId, Term, Timestamp};
use tidewater_replication::LogId;

/// Counts a leader's proposals, from 1. The entry that is still being gathered has the next.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket(u64);

struct Proposal {
    id: LogId,
    time: Timestamp,
    /// What its records will add to the buffer.
    weight: u64,
}

pub struct Log {
    pub group: GroupId,
    term: Term,
    /// The time of the last proposal. The next is later.
    time: Timestamp,
    last_proposed: Duration,
    committed: u64,
    proposed: VecDeque<Proposal>,
    next_items: Vec<u8>,
    next_weight: u64,
    /// Raft refused a proposal, so the term is over.
    refused: bool,
}

impl Log {
    pub fn new(group: GroupId, term: Term, time: Timestamp) -> Self {
        Self {
            group,
            term,
            time,
            last_proposed: Duration::ZERO,
            committed: 0,
            proposed: VecDeque::new(),
            next_items: Vec::new(),
            next_weight: 0,
            refused: false,
        }
    }

    /// Adds an item to the next entry.
    pub fn add(&mut self, env: &mut Env, item: &Item<'_>) -> Ticket {
        item.encode(self.next_items(env));
        self.next_ticket()
    }

    /// Adds items that are already encoded.
    pub fn add_encoded(&mut self, env: &mut Env, items: &[u8]) -> Ticket {
        self.next_items(env).extend_from_slice(items);
        self.next_ticket()
    }

    fn next_items(&mut self, env: &mut Env) -> &mut Vec<u8> {
        if self.next_items.len() >= env.config.chunk_bytes {
            self.flush(env);
        }
        &mut self.next_items
    }

    fn next_ticket(&self) -> Ticket {
        Ticket(self.committed + self.proposed.len() as u64 + 1)
    }

    /// Notes what the next entry's records will add to the buffer.
    pub fn add_weight(&mut self, weight: u64) {
        self.next_weight += weight;
    }

    pub fn uncommitted_weight(&self) -> u64 {
        self.next_weight + self.proposed.iter().map(|proposal| proposal.weight).sum::<u64>()
    }

    pub fn has_more_to_propose(&self) -> bool {
        !self.next_items.is_empty() && !self.refused
    }

    /// Whether all is committed, and nothing has been proposed for so long.
    pub fn is_idle_for(&self, env: &Env, time: Duration) -> bool {
        env.since(self.last_proposed) >= time && self.proposed.is_empty()
    }

    /// Whether several entries are on their way, with this many bytes in them and in the next.
    pub fn is_behind_by(&self, env: &Env, bytes: u64) -> bool {
        env.raft.uncommitted_bytes(self.group) + self.next_items.len() as u64 >= bytes
            && self.proposed.len() > 1
    }

    /// Makes every later entry later than `time`.
    pub fn advance_clock(&mut self, time: Timestamp) {
        self.time = self.time.max(time);
    }

    /// A leader whose clock has gone wrong finishes what it began at the last time that was right. The
    /// group's clock never goes back, so one entry from the future would misdate all that follow.
    pub fn follow_clock(&mut self, env: &Env) {
        if env.raft.clock_agrees(self.group) {
            self.advance_clock(Timestamp(env.commit_time().0 - 1));
        }
    }

    /// The time by this node's clock, or the last that was right if that has gone wrong.
    pub fn trusted_time(&self, env: &Env) -> Timestamp {
        if env.raft.clock_agrees(self.group) { env.now.wall } else { self.time }
    }

    /// Proposes the next entry, if it has any items.
    pub fn flush(&mut self, env: &mut Env) {
        if !self.next_items.is_empty() {
            self.propose(env);
        }
    }

    /// Proposes the next entry. Even an empty one moves the group's time on.
    pub fn propose(&mut self, env: &mut Env) {
        self.follow_clock(env);
        self.time = Timestamp(self.time.0 + 1);
        self.last_proposed = env.now.steady;
        match env.raft.propose(self.group, self.term, entry::join(self.time, &self.next_items)) {
            Ok(id) => {
                self.next_items.clear();
                let weight = std::mem::take(&mut self.next_weight);
                self.proposed.push_back(Proposal { id, time: self.time, weight });
            }
            Err(_) => self.refused = true,
        }
    }

    /// Notes that an entry is committed, and says whether it is this leader's oldest proposal.
    pub fn commit(&mut self, id: LogId) -> bool {
        let is_own = self.proposed.pop_front_if(|proposal| proposal.id == id).is_some();
        self.committed += u64::from(is_own);
        is_own
    }

    pub fn is_committed(&self, ticket: Ticket) -> bool {
        ticket.0 <= self.committed
    }

    /// How many proposals must commit before this one does, unless it has.
    pub fn ahead_of(&self, ticket: Ticket) -> Option<usize> {
        ticket.0.checked_sub(self.committed + 1).map(|ahead| ahead as usize)
    }

    /// The time of a proposal that isn't committed yet. If it is still being gathered, that ends.
    pub fn settle_time(&mut self, env: &mut Env, ticket: Ticket) -> Option<Timestamp> {
        let ahead = self.ahead_of(ticket)?;
        if ahead == self.proposed.len() {
            self.flush(env);
        }
        self.proposed.get(ahead).map(|proposal| proposal.time)
    }

    /// The entries that are proposed and not committed, oldest first.
    pub fn proposed(&self) -> impl ExactSizeIterator<Item = LogId> {
        self.proposed.iter().map(|proposal| proposal.id)
    }
}
