//! Holds replies, and whatever else waits, until a proposal is committed or the leader is confirmed.

use super::log::Ticket;
use std::collections::VecDeque;
use tidewater_replication::{LogId, Round};

pub struct Held<Waiter> {
    /// Who waits for each uncommitted proposal, oldest first.
    committing: VecDeque<Vec<Waiter>>,
    /// Each waits for a round of confirmation, and then for the last proposal that it saw.
    confirming: VecDeque<(Round, Ticket, Waiter)>,
}

impl<Waiter> Held<Waiter> {
    pub fn new() -> Self {
        Self { committing: VecDeque::new(), confirming: VecDeque::new() }
    }

    /// Holds a waiter for the proposal that has this many uncommitted ones ahead of it.
    pub fn until_committed(&mut self, ahead: usize, waiter: Waiter) {
        if self.committing.len() <= ahead {
            self.committing.resize_with(ahead + 1, Vec::new);
        }
        self.committing[ahead].push(waiter);
    }

    /// Call it once for each proposal, as it commits.
    pub fn take_committed(&mut self) -> Vec<Waiter> {
        self.committing.pop_front().unwrap_or_default()
    }

    pub fn until_confirmed(&mut self, round: Round, saw: Ticket, waiter: Waiter) {
        self.confirming.push_back((round, saw, waiter));
    }

    pub fn awaits_confirmation(&self) -> bool {
        !self.confirming.is_empty()
    }

    pub fn take_confirmed(&mut self, confirmed: Round) -> Option<(Ticket, Waiter)> {
        let (_, saw, waiter) = self.confirming.pop_front_if(|(round, ..)| *round <= confirmed)?;
        Some((saw, waiter))
    }

    /// Every waiter, with the entry that it waits for if that is one of the `proposed`.
    pub fn end(
        mut self,
        proposed: impl ExactSizeIterator<Item = LogId>,
    ) -> impl Iterator<Item = (Option<LogId>, Waiter)> {
        let unproposed = self.committing.split_off(proposed.len().min(self.committing.len()));
        let confirming = self.confirming.into_iter().map(|(_, _, waiter)| waiter);
        let others = unproposed.into_iter().flatten().chain(confirming).map(|it| (None, it));
        let of_entry = |(id, all): (_, Vec<_>)| all.into_iter().map(move |it| (Some(id), it));
        others.chain(proposed.zip(self.committing).flat_map(of_entry))
    }
}
