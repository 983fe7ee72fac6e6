//! One group on one node: its replica, and whatever the node is doing as its leader.

use crate::audit::Audit;
use crate::copy::Copies;
use crate::env::Env;
use crate::home::{Home, Leader, Orphans};
use crate::inheritance::Inheritance;
use crate::pages::{Hints, Step};
use crate::peer::{Body, PeerMessage};
use crate::repair::Repairs;
use crate::replica::{GroupKey, Replica};
use crate::scrub::Scrub;
use crate::testimony::Inquiry;
use bytes::Bytes;
use std::time::Duration;
use tidewater_model::home::{LocalGroups, LocalView};
use tidewater_model::planted::planted;
use tidewater_model::{NodeId, Term};
use tidewater_replication::{LogId, Unfit};

/// How long after a start a group with no leader is expected to get one.
const AWAIT_LEADER: Duration = Duration::from_secs(15);
/// More bytes than any write needs.
const AMPLE_ROOM: u64 = 1 << 60;

pub struct Group {
    pub replica: Replica,
    pub repairs: Repairs,
    pub copies: Copies,
    pub scrub: Scrub,
    pub audit: Option<Audit>,
    pub inquiry: Inquiry,
    pub inheritance: Inheritance,
    pub hints: Hints,
    /// The region given when this node founded the group, if it did since it started.
    pub founded_in: Option<String>,
    /// Whether the end of the burst must look at it. Most bursts touch few of a loop's groups.
    pub is_stirred: bool,
    leader: Option<Box<Leader>>,
    orphans: Orphans,
    /// What the router was last told.
    shown: Option<LocalView>,
    /// Whether the leader was last told that this node's checkpoints are behind.
    was_behind: bool,
    /// The same for a shortage of room.
    was_short: bool,
}

impl Group {
    pub fn new(replica: Replica) -> Self {
        let (repairs, copies, scrub, orphans) = Default::default();
        Self {
            replica,
            repairs,
            copies,
            scrub,
            audit: None,
            inquiry: Inquiry::default(),
            inheritance: Inheritance::default(),
            founded_in: None,
            is_stirred: true,
            leader: None,
            orphans,
            hints: Hints::default(),
            shown: None,
            was_behind: false,
            was_short: false,
        }
    }

    pub fn key(&self) -> GroupKey {
        self.replica.key()
    }

    pub fn leader(&self) -> Option<&Leader> {
        self.leader.as_deref()
    }

    pub fn leader_mut(&mut self) -> Option<&mut Leader> {
        self.leader.as_deref_mut()
    }

    pub fn is_leading(&self) -> bool {
        self.leader.is_some()
    }

    /// Whether this node leads the group, which serves nothing until it is vouched for.
    pub fn awaits_witness(&self, env: &Env) -> bool {
        self.leader().is_some_and(|leader| leader.awaits_witness(env, &self.replica))
    }

    /// Whether it has stopped as an old copy, or may do so once a witness has been heard.
    pub fn may_be_old_copy(&self, env: &Env) -> bool {
        let (id, state) = (self.replica.id, &self.replica.state);
        let is_soon_judged =
            env.raft.leader(id).is_some() || env.now.wall.since(env.started_at) < AWAIT_LEADER;
        match state.lineage.stopped {
            Some(rift) => rift.is_of_an_old_copy() && !env.raft.is_written_off(id),
            None => state.region.is_some() && env.raft.is_in_doubt(id) && is_soon_judged,
        }
    }

    pub fn home<'a>(&'a mut self, env: &'a mut Env) -> Option<Home<'a>> {
        let Self { replica, repairs, leader, is_stirred, .. } = self;
        *is_stirred = true;
        Some(Home { env, replica, repairs, leader: leader.as_mut()? })
    }

    pub fn buffered_bytes(&self) -> u64 {
        self.replica.buffer.bytes()
            + self
                .leader
                .as_ref()
                .map_or(0, |it| it.log.uncommitted_weight() + it.moves.arriving_weight)
    }

    pub fn cache_bytes(&self) -> u64 {
        self.leader.as_ref().map_or(0, |leader| leader.cache.bytes())
    }

    /// Moves the clock's hand through its cache, or gives `None` at the end of that.
    pub fn evict_some(&mut self) -> Option<Step> {
        let leader = self.leader.as_mut()?;
        let extents = |db| {
            let stored = self.replica.state.stored(db)?;
            Some((self.replica.pages.filed(stored), stored.extent))
        };
        // A move waits for a view by trying again later, so it must still be there then.
        let is_pinned = |db| leader.moves.is_leaving(db);
        leader.cache.evict_some(extents, is_pinned)
    }

    pub fn apply(&mut self, env: &mut Env, id: LogId, data: &Bytes) {
        let was_halted = self.replica.state.lineage.is_halted();
        let is_watched = self.leader().is_some_and(|leader| !leader.watches.is_empty());
        self.replica.buffer.pushed = is_watched.then(Vec::new);
        if let Err(error) = self.replica.apply(id, data) {
            return env.stop(error);
        }
        if was_halted != self.replica.state.lineage.is_halted() {
            self.tell_raft_of_rift(env);
        }
        // A reseed is an operator's word for the group as it is now. The lead may pass on at once.
        if was_halted && !self.replica.state.lineage.is_halted() && self.is_leading() {
            env.raft.vouch(self.replica.id);
        }
        let schemas = std::mem::take(&mut self.replica.buffer.new_schema_bytes);
        let copied = std::mem::take(&mut self.replica.new_copied_bytes);
        env.applied_bytes.add(data.len() as u64 + schemas + copied);
        env.large_bytes.add(std::mem::take(&mut self.replica.new_large_bytes) as u64);
        self.replica
            .unstaged
            .drain(..)
            .for_each(|it| env.log_memory.release((self.replica.id, it)));
        self.give_up_orphans_if_stopped(env);
        self.orphans.committed(env, self.replica.id, id);
        match self.home(env) {
            Some(mut home) => home.applied(id),
            None => self.replica.departed.clear(),
        }
    }

    /// Their replies may rest on old rows, or their databases may have new homes.
    fn give_up_orphans_if_stopped(&mut self, env: &mut Env) {
        if self.replica.state.lineage.stopped.is_some() || !env.has_lease(&self.replica) {
            self.orphans.give_up(env);
        }
    }

    pub fn tell_raft_of_rift(&self, env: &mut Env) {
        env.raft.set_old_copy(self.replica.id, self.replica.state.lineage.is_old_copy());
    }

    pub fn lead(&mut self, env: &mut Env, term: Term) {
        tracing::info!(group = %self.replica.id, %term, "leading");
        let leader = self.leader.insert(Box::new(Leader::new(term, &self.replica, env)));
        leader.warming.wanted = self.hints.take();
        leader.cache.inherited = self.inheritance.begin_term(env.now.steady).collect();
        let region = self.founded_in.clone().unwrap_or_else(|| env.config.region.clone());
        self.home(env).expect("it has just begun to lead").begin(region);
    }

    /// Ends the term. Uncommitted pages and open transactions go with it.
    pub fn step_down(&mut self, env: &mut Env) {
        self.copies.stop_sending();
        self.audit = None;
        if let Some(leader) = self.leader.take() {
            tracing::info!(group = %self.replica.id, term = %leader.term, "no longer leading");
            leader.end(env, self.replica.id, &mut self.orphans);
        }
    }

    /// Swaps in a copy from a peer.
    pub fn replace_replica(&mut self, env: &mut Env, replica: Replica) {
        self.step_down(env);
        self.orphans.give_up(env);
        env.discard(std::mem::replace(&mut self.replica, replica));
        (self.repairs, self.scrub, self.inheritance) = Default::default();
        self.tell_raft_of_rift(env);
    }

    pub fn close(mut self, env: &mut Env) {
        self.step_down(env);
        self.orphans.give_up(env);
        env.discard(self.replica);
    }

    pub fn receive(&mut self, env: &mut Env, from: NodeId, body: Body) {
        let id = self.replica.id;
        match body {
            // A member that is sent nothing can't run out of room for it.
            Body::Shortage(_) if env.raft.goes_without(id, from) => {
                env.room.report(id, from, AMPLE_ROOM, env.now.steady);
            }
            Body::Headroom(_) if env.raft.goes_without(id, from) => {
                env.room.report_headroom(id, from, AMPLE_ROOM, env.now.steady);
            }
            Body::ShortOfMemory | Body::Behind(true) if env.raft.goes_without(id, from) => {}
            Body::Shortage(left) => env.room.report(id, from, left, env.now.steady),
            Body::Headroom(left) => env.room.report_headroom(id, from, left, env.now.steady),
            Body::ShortOfMemory => env.room.report_memory(id, env.now.steady),
            Body::Behind(is_behind) => env.room.report_behind(id, from, is_behind, env.now.steady),
            // It could free no memory, or would never get the write, so its leader must go on without it.
            Body::WantsMemory(_)
                if env.raft.unfit() == Some(Unfit::HungDisk) || env.raft.has_full_disk() => {}
            Body::WantsMemory(request) => {
                let answer =
                    request.map(|(item, bytes)| (item, env.ask_for_memory((id, item), bytes)));
                env.send(from, PeerMessage::new(id, Body::HasMemory(answer)));
            }
            Body::HasMemory(answer) => {
                if let Some(home) = self.home(env) {
                    let (item, has_room) = *answer;
                    home.leader.staging.asking.note_answer(from, item, has_room);
                }
            }
            Body::Hints(hints) => self.hints.add(hints),
            Body::Prepare(hints) => self.prepare_to_lead(env, from, hints),
            Body::Prepared(_) => self.inheritance.prepared = Some(from),
            Body::Copy(chunk) => self.receive_chunk(env, from, chunk),
            Body::Copied { copy, chunk, wanted } => {
                self.chunk_received(env, from, copy, chunk, &wanted)
            }
            Body::Installing(copy) => self.copies.note_installing(env, from, copy),
            Body::Repair { applied, message } => self.receive_repair(env, from, applied, message),
            Body::Audit(message) => self.receive_audit(env, from, message),
            // The moves of a group that is written off are settled without it.
            Body::Offer(_) | Body::Answer { .. } if env.raft.is_dead(from) => {}
            // The source offers again.
            Body::Offer(_) if self.awaits_witness(env) => {}
            Body::Offer(offer) if self.is_leading() && env.raft.serving(id).is_some() => {
                self.home(env).expect("it leads").take_offer(from, offer);
            }
            Body::Offer(_) => crate::moves::redirect(env, id, from, body),
            Body::Answer { offer, answer } => {
                if let Some(mut home) = self.home(env) {
                    home.take_answer(from, offer, answer);
                }
            }
        }
    }

    pub fn propose(&mut self, env: &mut Env) {
        if !self.is_stirred {
            self.leader.iter_mut().for_each(|leader| leader.log.follow_clock(env));
        } else if let Some(mut home) = self.home(env) {
            home.propose();
        }
    }

    /// Whether work is waiting only for a little time to pass.
    pub fn is_throttled(&self, now: Duration) -> bool {
        self.leader.as_ref().is_some_and(|it| it.is_throttled(now))
    }

    pub fn has_more_to_propose(&self) -> bool {
        self.leader.as_ref().is_some_and(|leader| leader.has_more_to_propose())
    }

    pub fn release_confirmed(&mut self, env: &mut Env) {
        if let Some(mut home) = self.home(env) {
            home.release_confirmed();
        }
    }

    pub fn upkeep(&mut self, env: &mut Env) {
        self.give_up_orphans_if_stopped(env);
        self.orphans.upkeep(env, self.replica.id);
        self.inquiry.upkeep(env, self.replica.id);
        self.tend_copies(env);
        self.audit_successors(env);
        self.tend_repairs(env);
        self.report_room_left(env);
        if let Some(mut home) = self.home(env) {
            home.upkeep();
        } else if (self.was_behind || env.are_checkpoints_behind())
            && let Some(leader) = env.raft.leader(self.replica.id).filter(|it| *it != env.me())
        {
            self.was_behind = env.are_checkpoints_behind();
            env.send(leader, PeerMessage::new(self.replica.id, Body::Behind(self.was_behind)));
        }
    }

    /// What the leader takes before it hears this may pass the buffer's cap, so each upkeep says it.
    /// Its end is said once, or the last report would refuse writes for as long as it counts.
    fn report_room_left(&mut self, env: &mut Env) {
        let (id, shortage) = (self.replica.id, env.room.shortage());
        let was_short = std::mem::replace(&mut self.was_short, shortage.is_some());
        if let Some(left) = shortage.or(was_short.then_some(AMPLE_ROOM))
            && let Some(leader) = env.raft.leader(id).filter(|leader| *leader != env.me())
        {
            env.send(leader, PeerMessage::new(id, Body::Shortage(left)));
        }
    }

    /// A follower can't refuse what its leader sends, so it says when it is short of room.
    pub fn report_shortage(&mut self, env: &mut Env, is_short_of_memory: bool) {
        self.report_room_left(env);
        let id = self.replica.id;
        let leader = env.raft.leader(id).filter(|leader| *leader != env.me());
        if let (Some(leader), Some(left)) = (leader, env.room.scarce_headroom()) {
            env.send(leader, PeerMessage::new(id, Body::Headroom(left)));
        }
        if let Some(leader) = leader.filter(|_| is_short_of_memory) {
            env.send(leader, PeerMessage::new(id, Body::ShortOfMemory));
        }
    }

    /// Tells the router this node's term. It runs before the node's messages in that term leave.
    pub fn show(&mut self, env: &Env, local: &LocalGroups) {
        let id = self.replica.id;
        let view = env.raft.witness(id).map(|term| LocalView { term, leader: env.raft.leader(id) });
        let before = std::mem::replace(&mut self.shown, view);
        match before.zip(view).filter(|_| planted("send-an-unshown-term")) {
            Some((old, new)) if old.term != new.term => local.set(id, before),
            None if view != before => local.set(id, view),
            _ => {}
        }
    }
}
