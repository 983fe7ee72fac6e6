//! All of one node's groups.
#![allow(unused_variables, clippy::todo)]

use crate::*;
use bytes::Bytes;
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tidewater_model::{GroupId, NodeId, Term};

pub struct Raft {}

/// Work for the [`LogWriter`].
pub struct Job {}
/// The outcome of a [`Job`].
pub struct Done {}
/// Owns the files under `log/`. It blocks, so it belongs on a thread of its own.
pub struct LogWriter {}

impl LogWriter {
    /// Writes and syncs. After an error the node must stop.
    pub fn run(&mut self, job: Job) -> io::Result<Done> {
        todo!()
    }
}

impl Raft {
    /// Reads the shared log. `bases` has the owner's durable checkpoint of each group that has one.
    pub fn open(
        config: Config,
        disk: Arc<dyn Disk>,
        bases: BTreeMap<GroupId, Base>,
        now: Now,
    ) -> io::Result<(Self, LogWriter)> {
        todo!()
    }

    /// Makes this node one of a new group's first members. Every one of them must be told the same
    /// list, whose first should lead. Does nothing if the node has, or once had, the group.
    pub fn found(&mut self, group: GroupId, members: &[NodeId]) {
        todo!()
    }

    /// Sets the time and fires timers. Cheap: call it before each burst of input.
    pub fn tick(&mut self, now: Now) {
        todo!()
    }

    /// The [`Now::steady`] by which `tick` must be called again. Ask after `take_messages`.
    pub fn deadline(&self) -> Duration {
        todo!()
    }

    /// Takes what a peer's `take_messages` gave. It may be late, doubled or out of order.
    pub fn receive(&mut self, from: NodeId, message: Bytes) {
        todo!()
    }

    /// The term, if this node leads and should start new work. During a handover it is `None`,
    /// while `propose` and `confirm` still work so that what has started can finish.
    pub fn serving(&self, group: GroupId) -> Option<Term> {
        todo!()
    }

    /// Who leads, or is about to, as far as this node knows.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        todo!()
    }

    /// Appends an entry, if this node still leads in `term`. `data` must not be empty.
    ///
    /// Its commit also confirms the leader to every request that arrived before this call.
    pub fn propose(&mut self, group: GroupId, term: Term, data: Bytes) -> Result<LogId, NotLeader> {
        todo!()
    }

    /// Asks a majority to confirm this leader. Once [`confirmed`](Self::confirmed) reaches the
    /// round, no other leader had committed anything at the time of this call. Calls share rounds.
    pub fn confirm(&mut self, group: GroupId) -> Result<Round, NotLeader> {
        todo!()
    }

    /// The highest confirmed round. It changes only in `receive` and `take_messages`. Drain the
    /// events first: `Deposed` voids the rounds that were still waiting.
    pub fn confirmed(&self, group: GroupId) -> Round {
        todo!()
    }

    /// Bytes proposed in this group and not yet committed, for the owner to bound.
    pub fn uncommitted_bytes(&self, group: GroupId) -> u64 {
        todo!()
    }

    /// Starts working towards these voters, the first as leader. Safe to repeat. It is done when
    /// [`Status::members`] has them as `wanted` and [`Members::is_as_wanted`].
    pub fn set_members(&mut self, group: GroupId, wanted: &[NodeId]) -> Result<(), NotLeader> {
        todo!()
    }

    /// Stops waiting for these nodes' floors, in every group, for ever.
    pub fn declare_dead(&mut self, nodes: &[NodeId]) {
        todo!()
    }

    /// Hands over every group that this node leads, and leads no more: for a clean stop.
    pub fn abdicate(&mut self) {
        todo!()
    }

    /// What to store with a checkpoint or copy that holds all `Committed` events taken so far.
    pub fn base(&self, group: GroupId) -> Option<Base> {
        todo!()
    }

    /// The owner's checkpoint up to `index` is durable, so the log up to there may go.
    pub fn checkpointed(&mut self, group: GroupId, index: Index) {
        todo!()
    }

    /// Bytes of log, all in memory, that no checkpoint covers yet: checkpoint when this grows.
    pub fn uncheckpointed_bytes(&self) -> u64 {
        todo!()
    }

    /// The owner has made a copy from a peer its durable checkpoint. `Committed` events go on from
    /// just after `base`, even if that means going back, and any that were queued are dropped.
    pub fn install(&mut self, group: GroupId, base: Base) {
        todo!()
    }

    /// The owner's state of the group is damaged, and it has durably removed its checkpoint. The
    /// node starts the group again as if its disk were empty: from index 1, or from a copy.
    pub fn reset(&mut self, group: GroupId) {
        todo!()
    }

    pub fn next_event(&mut self) -> Option<Event> {
        todo!()
    }

    /// At most one message for each peer. Send them without waiting for the disk.
    pub fn take_messages(&mut self) -> Vec<(NodeId, Bytes)> {
        todo!()
    }

    /// All that must be written, as one job. There is no other until this one is finished.
    pub fn take_job(&mut self) -> Option<Job> {
        todo!()
    }

    pub fn finish(&mut self, done: Done) {
        todo!()
    }

    pub fn groups(&self) -> Vec<GroupId> {
        todo!()
    }

    pub fn status(&self, group: GroupId) -> Option<Status> {
        todo!()
    }
}
