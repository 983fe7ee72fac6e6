//! All of one loop's groups: routes input to them, and gathers their output into one message for
//! each peer and one addition to the shared log.

mod fitness;
mod inbox;
mod purge;
mod storage;

pub use fitness::Gauges;

use crate::contacts::Contacts;
use crate::context::Context;
use crate::fitness::Fitness;
use crate::group::{RaftGroup, Word};
use crate::log::{Log, Payload};
use crate::peers::Peers;
use crate::relief::Answers;
use crate::shared_log::{FrameNumber, SharedLog, recover};
use crate::watch::Watch;
use crate::{
    Base, Config, Deal, Disk, Event, IncarnationId, LogId, LoopId, Members, NotLeader, Now, Round,
    Status, timing,
};
use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::{BTreeMap, VecDeque};
use std::{io, sync::Arc, time::Duration};
use storage::Unlogged;
use tidewater_model::home::Dispute;
use tidewater_model::limits::CLOCK_SKEW;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{GroupId, NodeId, Term, Timestamp};

pub struct Raft {
    id: LoopId,
    deal: Deal,
    cx: Context,
    /// Only ever asked which call it has yet to answer.
    disk: Arc<dyn Disk>,
    groups: BTreeMap<GroupId, Slot>,
    /// The groups that this node was removed from, each with the membership that left it out.
    left: BTreeMap<GroupId, Base>,
    /// Those of them whose entries were in the log's files at the start.
    left_in_log: Vec<GroupId>,
    /// When each member last spoke from a history that disputes the one that this node has left.
    rivals_of_left: BTreeMap<(GroupId, NodeId), Duration>,
    log: SharedLog,
    /// What the shared log is yet to be told, apart from terms and entries.
    unlogged: Vec<Unlogged>,
    /// The last frame that this loop has added to, and how many bytes.
    added: (FrameNumber, usize),
    /// Whether the log may have work that no loop has brought, such as a segment to delete.
    is_log_due: bool,
    /// Groups that may have something to send.
    to_flush: Vec<GroupId>,
    /// Groups that may have something to write.
    to_write: Vec<GroupId>,
    /// Groups whose last entries can't commit, and keep the oldest segment of a log that is over its bound.
    to_carry: Vec<GroupId>,
    /// Groups that wait for a sync.
    writing: Vec<GroupId>,
    /// How large the shared log may grow for the sake of members that are catching up.
    log_room_bytes: u64,
    time: Now,
    opened_at: Duration,
    beat_at: Duration,
    flush_at: Option<Duration>,
    /// What became of clients' calls since the last heartbeat, and how many reads of the device they needed.
    answers: Answers,
    reads: u32,
}

struct Slot {
    group: RaftGroup,
    founders: Vec<NodeId>,
    in_to_flush: bool,
    in_to_write: bool,
    /// The clients' calls since the last heartbeat, and their recent number in a second.
    calls: u32,
    rate: f32,
}

impl Raft {
    /// Reads the shared log, and deals its groups to this many loops. `bases` has the owner's durable
    /// checkpoint of each group that has one.
    pub fn open(
        (config, loops): (Config, usize),
        disk: Arc<dyn Disk>,
        bases: BTreeMap<GroupId, Base>,
        now: Now,
    ) -> io::Result<Vec<Self>> {
        let (recovered, journal, writer) = recover(disk.clone(), &bases)?;
        let mut rng = SmallRng::seed_from_u64(config.seed);
        let log = SharedLog::new((&recovered, journal, writer), &config, loops, rng.random());
        let (contacts, mut deal) = (Contacts::new(rng.random()), Deal::new(loops));
        let watch = Watch::new(contacts.clone(), loops, now.steady);
        let empty = |id| Self {
            id,
            deal: deal.clone(),
            cx: Context {
                config: config.clone(),
                now: Duration::ZERO,
                peers: Peers::new(contacts.clone()),
                rng: SmallRng::seed_from_u64(rng.random()),
                events: VecDeque::new(),
                recalls: Vec::new(),
                dead: recovered.dead.clone(),
                abdicated: false,
                avoids_leading: false,
                watch: watch.clone(),
                fitness: Fitness::default(),
                fitness_at: Duration::ZERO,
                changes_seen: 0,
                scan_at: Duration::ZERO,
            },
            disk: disk.clone(),
            groups: BTreeMap::new(),
            left: BTreeMap::new(),
            left_in_log: Vec::new(),
            log: log.clone(),
            unlogged: Vec::new(),
            added: Default::default(),
            is_log_due: false,
            rivals_of_left: BTreeMap::new(),
            to_flush: Vec::new(),
            to_write: Vec::new(),
            to_carry: Vec::new(),
            writing: Vec::new(),
            log_room_bytes: 0,
            time: now,
            opened_at: now.steady,
            beat_at: Duration::ZERO,
            flush_at: None,
            answers: Answers::default(),
            reads: 0,
        };
        let mut rafts = Vec::from_iter((0..loops).map(empty));
        for (id, state) in recovered.groups {
            let raft = &mut rafts[deal.deal(id, state.log.members().wanted.first().copied())];
            let applied = bases.get(&id).map_or(0, |base| base.id.index);
            let group = RaftGroup::new(id, state.term, state.log, applied, &mut raft.cx);
            raft.insert(group, state.founders);
        }
        for (group, base) in recovered.left {
            let raft = &mut rafts[deal.deal(group, None)];
            raft.left.insert(group, base);
            raft.left_in_log.extend(recovered.in_files.get(&group));
        }
        for group in bases.into_keys() {
            let raft = &mut rafts[deal.deal(group, None)];
            if !raft.groups.contains_key(&group) {
                raft.cx.events.push_back(Event::Removed { group });
            }
        }
        Ok(rafts)
    }

    pub fn loop_id(&self) -> LoopId {
        self.id
    }

    pub fn deal(&self) -> Deal {
        self.deal.clone()
    }

    fn insert(&mut self, group: RaftGroup, founders: Vec<NodeId>) {
        let (in_to_flush, in_to_write, calls, rate) = Default::default();
        self.groups
            .insert(group.id, Slot { group, founders, in_to_flush, in_to_write, calls, rate });
    }

    /// Starts a group from nothing.
    fn join(&mut self, id: GroupId, founders: &[NodeId]) {
        assert_eq!(self.deal.deal(id, None), self.id, "only one loop ever has a group");
        let log = Log::after(Base { id: LogId::default(), members: Members::founders(founders) });
        let group = RaftGroup::new(id, Term(0), log, 0, &mut self.cx);
        self.insert(group, founders.into());
        self.record_group(id);
    }

    /// Runs `act` on a group, and remembers that it may have something to send or write.
    fn with<T>(
        &mut self,
        id: GroupId,
        act: impl FnOnce(&mut RaftGroup, &mut Context) -> T,
    ) -> Option<T> {
        let slot = self.groups.get_mut(&id)?;
        let result = act(&mut slot.group, &mut self.cx);
        if !std::mem::replace(&mut slot.in_to_flush, true) {
            self.to_flush.push(id);
        }
        if !slot.in_to_write && slot.group.unwritten().is_some() {
            slot.in_to_write = true;
            self.to_write.push(id);
        }
        if let Some(index) = slot.group.cut_to.take() {
            self.unlogged.push(Unlogged::Cut(id, index));
        }
        Some(result)
    }

    fn as_leader<T>(
        &mut self,
        id: GroupId,
        act: impl FnOnce(&mut RaftGroup, &mut Context) -> Result<T, NotLeader>,
    ) -> Result<T, NotLeader> {
        self.with(id, |group, cx| group.check_leading(cx).and_then(|()| act(group, cx)))
            .unwrap_or(Err(NotLeader { leader: None }))
    }

    fn group(&self, id: GroupId) -> Option<&RaftGroup> {
        self.groups.get(&id).map(|slot| &slot.group)
    }

    /// Makes this node one of a new group's first members. Every one of them must be told the same
    /// list, whose first should lead. Does nothing if the node has, or once had, the group, or
    /// if that falls to another loop.
    pub fn found(&mut self, group: GroupId, members: &[NodeId]) {
        let is_another_loops = self.deal.deal(group, members.first().copied()) != self.id;
        match self.groups.get_mut(&group) {
            _ if is_another_loops || self.left.contains_key(&group) => {}
            None => self.join(group, members),
            // Another founder called first.
            Some(slot) if slot.group.log.members().voters.is_empty() => {
                slot.founders = members.into();
                slot.group.log.set_first_members(Members::founders(members));
                self.record_group(group);
            }
            Some(_) => {}
        }
    }

    /// Stops waiting for the floors of these founders, if this node has no entry of the group. Say
    /// it only of a group that holds nothing yet.
    pub fn found_without(&mut self, group: GroupId, absent: &[NodeId]) {
        self.with(group, |group, cx| group.excuse_founders(absent, cx));
    }

    /// Says that every node can read what this cluster version has.
    pub fn learn_cluster_version(&mut self, in_force: ClusterVersion) {
        self.cx.peers.cluster_version = self.cx.peers.cluster_version.max(in_force);
    }

    /// The highest that any of the node's loops has learned.
    pub fn cluster_version(&self) -> ClusterVersion {
        self.cx.peers.cluster_version
    }

    /// Sets the time, takes in what the log has synced, and fires timers. Cheap: call it before each burst
    /// of input.
    pub fn tick(&mut self, now: Now) {
        let gap = now.steady.saturating_sub(self.time.steady);
        self.cx.now += gap.min(timing::LONGEST_GAP);
        // The steady clock stands still while the machine is suspended.
        if gap.max(now.wall.since(self.time.wall)) >= timing::PAUSE {
            self.groups.values_mut().for_each(|slot| slot.group.note_pause(&self.cx));
        }
        if now.wall.0.abs_diff(self.time.wall.plus(gap).0) > CLOCK_SKEW.as_micros() as u64 {
            self.cx.change_watch(|it| it.contacts.note_step(now));
        }
        self.time = now;
        self.cx.follow_watch();
        self.hear_log();
        if self.cx.now < self.cx.scan_at {
            return;
        }
        let beat = self.cx.now >= self.beat_at;
        if beat {
            self.beat_at = self.cx.now + self.until_next(timing::HEARTBEAT);
            self.trim();
            self.review_fitness();
        }
        self.cx.scan_at = self.beat_at;
        for id in self.groups() {
            if self.groups[&id].group.is_empty_and_uncalled(&self.cx) {
                self.leave(id, None);
            }
            self.with(id, |group, cx| {
                group.tick(beat, cx);
                for node in group.log.members().all().filter(|&node| beat && node != cx.config.me) {
                    cx.peers.keep_in_touch(node, now);
                }
            });
        }
    }

    /// How long it is until the node's age is a multiple of `period`. Timers that are set by this fire in all
    /// loops at once, so those on one thread wake it once, and share their packets.
    pub fn until_next(&self, period: Duration) -> Duration {
        let age = self.time.steady.saturating_sub(self.opened_at);
        period - Duration::from_nanos((age.as_nanos() % period.as_nanos()) as u64)
    }

    /// Says whether a leader has work that would be lost with its term. A handover waits a little
    /// for such work.
    pub fn set_unfinished(&mut self, group: GroupId, has_unfinished: bool) {
        if let Some(slot) = self.groups.get_mut(&group) {
            slot.group.set_unfinished(has_unfinished, &self.cx);
        }
    }

    /// The member that this leader will soon hand the group to, or would if it were to stop.
    pub fn heir(&self, group: GroupId, is_stopping: bool) -> Option<NodeId> {
        self.group(group)?.successor(!is_stopping, Duration::ZERO, &self.cx)
    }

    /// Whether this follower is the one that should take over from the leader.
    pub fn is_first_heir(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|group| {
            let (wanted, leader) = (&group.log.members().wanted, group.leader(&self.cx));
            wanted.iter().find(|it| Some(**it) != leader) == Some(&self.cx.config.me)
        })
    }

    /// Of the groups that this node could go on leading, it hands over none of these for now.
    pub fn hold_for_heirs(&mut self, held: &[GroupId]) {
        let mut let_go = Vec::new();
        for (id, slot) in &mut self.groups {
            let was_held = std::mem::replace(&mut slot.group.awaits_heir, held.contains(id));
            let_go.extend((was_held && !slot.group.awaits_heir).then_some(*id));
        }
        let_go.into_iter().for_each(|id| _ = self.with(id, RaftGroup::consider_handover));
    }

    /// Whether a handover is waiting for unfinished work, so that no more of it should begin.
    pub fn is_winding_down(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(RaftGroup::is_winding_down)
    }

    /// The [`Now::steady`] by which `tick` must be called again. Ask after `take_messages`.
    pub fn deadline(&self) -> Duration {
        if !self.cx.events.is_empty() {
            return self.time.steady;
        }
        let due = self.flush_at.map_or(self.cx.scan_at, |at| at.min(self.cx.scan_at));
        self.time.steady + due.saturating_sub(self.cx.now)
    }

    /// The term, if this node leads and should start new work. During a handover it is `None`,
    /// while `propose` and `confirm` still work so that what has started can finish.
    pub fn serving(&self, group: GroupId) -> Option<Term> {
        self.group(group)?.serving(&self.cx)
    }

    /// Whether a majority of the group is known to have about the same time as this node.
    pub fn clock_agrees(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|group| group.clock_agrees(&self.cx))
    }

    /// Who leads, or is about to, as far as this node knows.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.group(group)?.leader(&self.cx)
    }

    /// Appends an entry, if this node still leads in `term`. `data` must not be empty.
    ///
    /// Its commit also confirms the leader to every request that arrived before this call.
    pub fn propose(&mut self, group: GroupId, term: Term, data: Bytes) -> Result<LogId, NotLeader> {
        assert!(!data.is_empty(), "only Raft's own entries are empty");
        self.as_leader(group, |group, cx| {
            if group.term != term {
                return Err(NotLeader { leader: group.leader(cx) });
            }
            Ok(group.append(Payload::Data(data), cx))
        })
    }

    /// Asks a majority to confirm this leader. Once [`confirmed`](Self::confirmed) reaches the
    /// round, no other leader had committed anything at the time of this call. Calls share rounds.
    pub fn confirm(&mut self, group: GroupId) -> Result<Round, NotLeader> {
        self.as_leader(group, |group, _| Ok(group.ask_round()))
    }

    /// The highest confirmed round. It changes only in `receive` and `take_messages`. Drain the
    /// events first: `Deposed` voids the rounds that were still waiting.
    pub fn confirmed(&self, group: GroupId) -> Round {
        self.group(group).map(RaftGroup::confirmed).unwrap_or_default()
    }

    /// This node's term, once it has come back. Taken after a request has arrived here and sent on
    /// with it, it can stand in for a round: see [`is_confirmed_by`](Self::is_confirmed_by).
    pub fn witness(&self, group: GroupId) -> Option<Term> {
        self.group(group)?.witness()
    }

    /// Whether this node leads in the `term` that `node` witnessed, and the two are a majority. If
    /// so, no other leader had committed anything when the witness was taken.
    pub fn is_confirmed_by(&self, group: GroupId, node: NodeId, term: Term) -> bool {
        self.group(group).is_some_and(|group| group.is_confirmed_by(node, term, &self.cx))
    }

    /// Bytes proposed in this group and not yet committed, for the owner to bound.
    pub fn uncommitted_bytes(&self, group: GroupId) -> u64 {
        self.group(group).map_or(0, RaftGroup::uncommitted_bytes)
    }

    /// Starts working towards these voters, the first as leader. Safe to repeat. It is done when
    /// [`Status::members`] has them as `wanted` and [`Members::is_as_wanted`].
    pub fn set_members(&mut self, group: GroupId, wanted: &[NodeId]) -> Result<(), NotLeader> {
        let mut distinct = Vec::new();
        for node in wanted {
            if !distinct.contains(node) {
                distinct.push(*node);
            }
        }
        self.as_leader(group, |group, cx| {
            if !distinct.is_empty() {
                group.set_wanted(&distinct, cx);
            }
            Ok(())
        })
    }

    /// Ends this node's term as the group's leader. It may well be elected again.
    pub fn resign(&mut self, group: GroupId) {
        let _ = self.as_leader(group, |group, cx| {
            group.resign(None, cx);
            Ok(())
        });
    }

    /// Logs that the leader's incarnation has been vouched for, unless the log says so already. It
    /// then outranks the history that it was copied from. Say it before the first write.
    pub fn record_vouching(&mut self, group: GroupId, now: Timestamp) {
        let _ = self.as_leader(group, |group, cx| {
            group.record_vouching(now, cx);
            Ok(())
        });
    }

    /// The log's incarnation, once that record is committed.
    pub fn vouched_incarnation(&self, group: GroupId) -> Option<IncarnationId> {
        let incarnation = &self.group(group)?.committed_members().incarnation;
        incarnation.is_vouched().then_some(incarnation.id)
    }

    /// While there is one, keep asking the lake for [testimony](Self::take_testimony).
    pub fn dispute(&self, group: GroupId) -> Option<Dispute> {
        self.group(group)?.dispute()
    }

    /// Takes the group's last incarnations that shipped to the lake, the oldest first, from a `head`
    /// that was read during the dispute.
    pub fn take_testimony(&mut self, group: GroupId, shipped: Vec<IncarnationId>) {
        self.with(group, |group, _| group.take_testimony(shipped));
    }

    /// Whether the log has no such record at all, as in a group that has just been founded.
    pub fn has_never_been_vouched(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|it| !it.log.members().incarnation.has_ever_been_vouched())
    }

    /// Says whether the group has stopped as an old copy. If so, its log gives way to one that has
    /// more of the history that it was copied from.
    pub fn set_old_copy(&mut self, group: GroupId, is_old_copy: bool) {
        if let Some(slot) = self.groups.get_mut(&group) {
            slot.group.set_old_copy(is_old_copy);
        }
    }

    /// Whether a member that has applied the log up to `applied` is known to share this node's history.
    pub fn shares_history(&self, group: GroupId, applied: LogId) -> bool {
        self.group(group).is_some_and(|group| group.history().includes(applied))
    }

    /// Hands over every group that this node leads, and leads no more: for a clean stop.
    pub fn abdicate(&mut self) {
        self.cx.abdicated = true;
        for id in self.groups() {
            self.with(id, RaftGroup::consider_handover);
        }
    }

    pub fn has_abdicated(&self) -> bool {
        self.cx.abdicated
    }

    /// Commits what follows from these entries being committed, which no leader need confirm.
    pub fn learn_committed(&mut self, group: GroupId, committed: &[LogId]) {
        self.with(group, |group, cx| group.learn_committed(committed, cx));
    }

    /// While set, this node leads only the groups that no other member is able to take.
    pub fn set_avoids_leading(&mut self, avoids_leading: bool) {
        self.cx.avoids_leading = avoids_leading;
    }

    /// The same for just these groups, in place of any that were given before.
    pub fn set_avoided(&mut self, groups: &[GroupId]) {
        self.groups.iter_mut().for_each(|(id, slot)| slot.group.is_avoided = groups.contains(id));
    }

    /// A peer's process seems to be gone, so the groups that it led needn't wait out its silence.
    /// If that is wrong, the other followers refuse the pre-vote and nothing changes.
    pub fn peer_stopped(&mut self, node: NodeId) {
        for id in self.groups() {
            self.with(id, |group, cx| group.on_stopped(node, cx));
        }
    }

    pub fn peer_is_backlogged(&mut self, node: NodeId) {
        for id in self.groups() {
            self.with(id, |group, cx| group.on_backlog(node, cx));
        }
    }

    /// If the last batch for a peer was about a floor, that group's members. No majority can stand in for
    /// the peer then, so the batch should go by way of one of them if the link is cut.
    pub fn take_go_betweens(&mut self, peer: NodeId) -> Option<Vec<NodeId>> {
        self.cx.peers.take_group_of_floor(peer).map(|group| self.known_voters(group))
    }

    pub fn next_event(&mut self) -> Option<Event> {
        let event = self.cx.events.pop_front()?;
        match &event {
            Event::Committed { group, id, .. } => {
                _ = self.with(*group, |group, _| group.taken = id.index)
            }
            Event::Joined { group } => {
                _ = self.with(*group, |group, _| group.taken = group.checkpointed)
            }
            _ => {}
        }
        Some(event)
    }

    /// The groups in which anything may have changed since the last [`Raft::take_messages`], or may in the next.
    pub fn stirred(&self) -> &[GroupId] {
        &self.to_flush
    }

    /// At most one message for each peer. Send them without waiting for the disk.
    pub fn take_messages(&mut self) -> Vec<(NodeId, Bytes)> {
        self.flush_at = None;
        self.to_flush.retain(|id| {
            let Some(slot) = self.groups.get_mut(id) else { return false };
            let again_at = slot.group.flush(&mut self.cx);
            self.flush_at = self.flush_at.into_iter().chain(again_at).min();
            slot.in_to_flush = again_at.is_some();
            slot.in_to_flush
        });
        self.cx.peers.take_batches(&self.cx.watch, self.time)
    }

    /// Whom to ask about a group: its committed voters, or if this node has left it, those of then.
    pub fn known_voters(&self, group: GroupId) -> Vec<NodeId> {
        let present = self.group(group).map(RaftGroup::committed_members);
        let former = self.left.get(&group).map(|base| &base.members);
        let known = present.into_iter().chain(former).find(|members| !members.voters.is_empty());
        known.map(|members| members.voters.clone()).unwrap_or_default()
    }

    pub fn groups(&self) -> Vec<GroupId> {
        self.groups.keys().copied().collect()
    }

    pub fn status(&self, group: GroupId) -> Option<Status> {
        self.group(group).map(|group| group.status(&self.cx))
    }

    /// The wanted members, if some voter is not among them. It leaves once they are all
    /// [whole](Self::set_whole).
    pub fn successors(&self, group: GroupId) -> Option<&[NodeId]> {
        let members = self.group(group)?.log.members();
        members.voters.iter().any(|it| !members.wanted.contains(it)).then_some(&members.wanted)
    }

    /// Tells a leader which members need nothing that only another has.
    pub fn set_whole(&mut self, group: GroupId, whole: Vec<NodeId>) {
        if let Some(slot) = self.groups.get_mut(&group) {
            slot.group.whole = whole;
        }
    }

    /// Says that this node's log of the group is no old copy. The word passes from member to
    /// member. It is doubted if two of them restart together, and lost if all do.
    pub fn vouch(&mut self, group: GroupId) {
        self.with(group, |group, _| group.vouch());
    }

    pub fn is_vouched(&self, group: GroupId) -> bool {
        self.word(group) == Word::Vouched
    }

    pub fn word(&self, group: GroupId) -> Word {
        self.group(group).map(RaftGroup::word).unwrap_or_default()
    }

    /// Whether the word is doubted, and comes from members that have been neither stopped nor paused.
    pub fn has_been_watched(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(RaftGroup::has_been_watched)
    }

    /// Whether the group seems to need vouching for. If only this node lacks the word, it doesn't.
    pub fn is_in_doubt(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(RaftGroup::is_in_doubt)
    }

    /// Says that this node's log of the group was copied into place. That holds until it is vouched for.
    pub fn note_copied(&mut self, group: GroupId) {
        self.with(group, |group, _| group.note_copied());
    }

    pub fn is_copied(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(RaftGroup::is_copied)
    }

    /// Whether copies are all that is left of some majority, as far as this node has heard.
    pub fn rests_on_copies(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(|group| group.rests_on_copies(self.cx.config.me))
    }

    /// Says that the group must never serve again. Its members pass that on, and together they
    /// then elect a leader, whoever was declared dead. Say it again after each start.
    pub fn write_off(&mut self, group: GroupId) {
        self.with(group, RaftGroup::write_off);
    }

    /// Lets a majority of a group that is written off, or will be, elect a leader without the rest.
    /// Each of them must be told, after each start.
    pub fn note_disks_are_current(&mut self, group: GroupId) {
        self.with(group, |group, _| group.note_disks_are_current());
    }

    pub fn is_written_off(&self, group: GroupId) -> bool {
        self.group(group).is_some_and(RaftGroup::is_written_off)
    }

    pub fn is_dead(&self, node: NodeId) -> bool {
        self.cx.dead.contains(&node)
    }

    /// The latest term that this node knows of. While it is coming back, that may be an old one.
    pub fn term(&self, group: GroupId) -> Term {
        self.group(group).map_or(Term(0), |group| group.term)
    }

    /// Whether `nodes` are a majority of the group's voters, as the newest entry has them.
    pub fn is_majority(&self, group: GroupId, nodes: &[NodeId]) -> bool {
        self.group(group)
            .is_some_and(|it| it.log.members().is_majority(|voter| nodes.contains(&voter)))
    }
}
