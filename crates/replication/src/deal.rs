//! Which of a node's loops has each group, and so which gets each message of a peer's batch.
//!
//! A group is dealt when the node first meets it, and stays with that loop until the node stops. So all
//! that one run of a node knows and says of a group comes from one [`Raft`](crate::Raft). Nothing stores
//! the choice, and no peer relies on it.

use crate::batch::{BatchReader, Read};
use crate::contacts::ClockNote;
use crate::log::Entry;
use crate::message::{Message, Sender};
use crate::vitals::Vitals;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::{GroupId, NodeId};

/// A loop's place among those of its node: 0, 1, 2…
pub type LoopId = usize;

/// It also answers for the groups that the node has never met.
pub const FIRST_LOOP: LoopId = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoopSet(u64);

impl LoopSet {
    pub(crate) fn all(loops: usize) -> Self {
        Self(u64::MAX >> (u64::BITS as usize - loops))
    }

    pub(crate) fn add(&mut self, id: LoopId) {
        self.0 |= 1 << id;
    }

    pub fn iter(self) -> impl Iterator<Item = LoopId> {
        (0..(u64::BITS - self.0.leading_zeros()) as usize).filter(move |id| self.0 >> id & 1 == 1)
    }
}

/// One loop's part of a peer's batch.
pub struct Post {
    pub to: LoopId,
    pub(crate) from: NodeId,
    pub(crate) messages: Vec<(GroupId, Sender, Message, Vec<Entry>)>,
    /// The batch's last part has it.
    pub(crate) note: Option<ClockNote>,
    pub(crate) vitals: Option<Box<Vitals>>,
}

/// Clones agree with each other. Each remembers what it has looked up, so it seldom takes the lock.
#[derive(Clone)]
pub struct Deal {
    loops: usize,
    known: BTreeMap<GroupId, LoopId>,
    table: Arc<Mutex<BTreeMap<GroupId, Dealt>>>,
}

#[derive(Clone, Copy)]
struct Dealt {
    to: LoopId,
    leader: Option<NodeId>,
}

impl Deal {
    pub(crate) fn new(loops: usize) -> Self {
        assert!((1..=u64::BITS as usize).contains(&loops), "a set of loops has a bit for each");
        Self { loops, known: BTreeMap::new(), table: Arc::default() }
    }

    pub fn loops(&self) -> usize {
        self.loops
    }

    fn find(&mut self, group: GroupId) -> Option<LoopId> {
        self.known.get(&group).copied().or_else(|| {
            let to = self.table.lock().get(&group)?.to;
            self.known.insert(group, to);
            Some(to)
        })
    }

    pub fn loop_of(&mut self, group: GroupId) -> LoopId {
        self.find(group).unwrap_or(FIRST_LOOP)
    }

    /// Deals the group, unless it has been. Each leader's groups go round the loops, so this node's own
    /// work is spread, and so is what it would take over from any peer. Where that leaves a choice the id
    /// decides, so that members tend to choose alike.
    pub fn deal(&mut self, group: GroupId, leader: Option<NodeId>) -> LoopId {
        self.find(group).unwrap_or_else(|| {
            // The catalog has too little work to count.
            let (leader, mut table) =
                (leader.filter(|_| group != GroupId::CATALOG), self.table.lock());
            let of_leader = table.values().filter(|it| leader.is_some() && it.leader == leader);
            let count = |to: &LoopId| of_leader.clone().filter(|it| it.to == *to).count();
            let in_turn = (0..self.loops).map(|step| (group.0 as usize + step) % self.loops);
            let to = in_turn.min_by_key(count).expect("there is a loop");
            table.entry(group).or_insert(Dealt { to, leader }).to
        })
    }

    /// Splits what a peer's `take_messages` gave. The parts may be late, doubled or out of order.
    pub fn sort(&mut self, from: NodeId, batch: &[u8], mut deliver: impl FnMut(Post)) {
        let empty = |to| Post { to, from, messages: Vec::new(), note: None, vitals: None };
        let (mut reader, mut post) = (BatchReader::new(batch), empty(FIRST_LOOP));
        post.note = loop {
            match reader.as_mut().and_then(BatchReader::read) {
                Some(Read::Message(group, sender, message, entries)) => {
                    // Only these can make the node a member. To any other, the first loop answers that the
                    // node has no such group, which was true at some moment after the question was sent.
                    let to = match message {
                        Message::Append(_) | Message::Campaign(_) => self.deal(group, Some(from)),
                        _ => self.loop_of(group),
                    };
                    if to != post.to && !post.messages.is_empty() {
                        deliver(std::mem::replace(&mut post, empty(to)));
                    }
                    post.to = to;
                    post.messages.push((group, sender, message, entries));
                }
                Some(Read::Vitals(vitals)) => post.vitals = Some(vitals),
                Some(Read::End(note)) => break Some(note),
                None => {
                    tracing::warn!(%from, "dropped a Raft message that this release can't read");
                    break None;
                }
            }
        };
        deliver(post);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leaders_groups_go_round_the_loops_whatever_their_ids() {
        let mut deal = Deal::new(3);
        let mut other = deal.clone();
        assert_eq!(other.loop_of(GroupId(5)), FIRST_LOOP);
        deal.deal(GroupId::CATALOG, Some(NodeId(0)));
        // Leaders take turns by id, so `id % loops` would give all of a leader's groups to one loop.
        (2..20).for_each(|id| _ = deal.deal(GroupId(id), Some(NodeId(id % 3))));
        for leader in 0..3 {
            let led = (2..20).filter(|id| id % 3 == leader);
            let mut loops = Vec::from_iter(led.map(|id| other.loop_of(GroupId(id))));
            loops.sort_unstable();
            assert_eq!(loops, [0, 0, 1, 1, 2, 2]);
        }
        assert_eq!(other.deal(GroupId(5), Some(NodeId(9))), deal.loop_of(GroupId(5)));
        assert_eq!(Vec::from_iter(LoopSet::all(3).iter()), [0, 1, 2]);
    }
}
