//! One node's part in one Raft group. The protocol is split by topic over this module's files.

mod descent;
mod dispute;
mod election;
mod floor;
mod follower;
mod laggards;
mod leader;
mod membership;
mod rounds;
mod vouching;
mod write_off;

pub(crate) use descent::{Admission, FRESH_FOR};
pub(crate) use floor::floor_after_leaving;
pub(crate) use vouching::Trust;
pub use vouching::Word;

use crate::context::Context;
use crate::fitness::Standing;
use crate::log::{Entry, Log};
use crate::message::Message;
use crate::shared_log::FrameNumber;
use crate::steps::count;
use crate::vitals::Vitals;
use crate::{Base, Event, Index, LogId, Members, NotLeader, Status, timing};
use descent::Descent;
use dispute::Rivals;
use election::Candidate;
use floor::ComingBack;
use follower::Follower;
use leader::Leader;
use rounds::Rounds;
use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::{GroupId, NodeId, Term};
use vouching::Vouching;
use write_off::WriteOff;

/// A leader hands over once its own disk is this many windows behind the commit.
const UNSYNCED_WINDOWS: u64 = 16;
/// Freeing all that a checkpoint covers would take many milliseconds, so each heartbeat frees some.
const TRIMMED_AT_ONCE: u64 = 2048;

enum Role {
    Follower(Follower),
    Candidate(Candidate),
    Leader(Box<Leader>),
}

/// A term and a prefix of the log, at some stage on their way to the disk.
#[derive(Clone, Copy, PartialEq)]
struct Saved {
    term: Term,
    index: Index,
}

pub(crate) struct RaftGroup {
    pub id: GroupId,
    pub log: Log,
    pub term: Term,
    /// Never stored: after a start, the node takes every term that it knows of as voted in.
    voted_for: Option<NodeId>,
    /// A vote that is given once its term is synced: the candidate and its ballot.
    promised: Option<(NodeId, u64)>,
    role: Role,
    coming_back: Option<ComingBack>,
    rounds: Rounds,
    vouching: Vouching,
    write_off: WriteOff,
    descent: Descent,
    rivals: Rivals,
    election_at: Duration,
    /// It stopped leading because it heard no majority, and has neither voted nor led since.
    has_lost_majority: bool,
    /// When a leader or a candidate last treated this node as a member, and where its log ended.
    called_at: Duration,
    called_from: LogId,
    /// The members that the owner has found to lack nothing, while this node leads.
    pub whole: Vec<NodeId>,
    /// Whether the owner has work that would be lost with the term.
    pub has_unfinished: bool,
    /// Whether a leader that could go on should, while the owner prepares its heir. That holds even if the
    /// node has abdicated.
    pub awaits_heir: bool,
    /// Until then, a leader has only just replaced one that stopped, and has no cache to lose.
    fresh_until: Duration,
    /// Whether the owner has a part of a copy, which would be lost if this node left.
    pub is_being_copied: bool,
    /// The owner is sending a copy of it.
    pub is_being_sent: bool,
    /// This node leads it only if no other member is able to.
    pub is_avoided: bool,

    commit: Index,
    /// The last committed entry that the owner has taken.
    pub taken: Index,
    pub checkpointed: Index,
    /// Every member has the log up to here.
    everywhere: Index,
    /// Added to the shared log.
    written: Saved,
    /// What `synced` will be as each of these frames is, the oldest first.
    awaited: VecDeque<(FrameNumber, Saved)>,
    synced: Saved,
    /// The lowest index that the log was cut back to since the shared log last heard of it.
    pub cut_to: Option<Index>,
}

impl RaftGroup {
    /// `log` and `term` are on the disk already, and the owner has applied all up to `applied`.
    pub fn new(id: GroupId, term: Term, log: Log, applied: Index, cx: &mut Context) -> Self {
        let saved = Saved { term, index: log.last().index };
        let mut group = Self {
            id,
            term: term.max(log.last().term),
            log,
            voted_for: Some(cx.config.me),
            promised: None,
            role: Role::Follower(Follower::default()),
            coming_back: None,
            rounds: Rounds::default(),
            vouching: Vouching::default(),
            write_off: WriteOff::default(),
            descent: Descent::default(),
            rivals: Rivals::default(),
            election_at: cx.now,
            has_lost_majority: false,
            called_at: cx.now,
            called_from: LogId::default(),
            whole: Vec::new(),
            has_unfinished: false,
            awaits_heir: false,
            fresh_until: Duration::ZERO,
            is_being_copied: false,
            is_being_sent: false,
            is_avoided: false,
            commit: applied,
            taken: applied,
            checkpointed: applied,
            everywhere: 0,
            written: saved,
            awaited: VecDeque::new(),
            synced: saved,
            cut_to: None,
        };
        group.start_coming_back(cx);
        cx.events.push_back(Event::Joined { group: id });
        group
    }

    pub fn receive(
        &mut self,
        from: NodeId,
        message: Message,
        entries: Vec<Entry>,
        cx: &mut Context,
    ) {
        match message {
            Message::Append(append) => self.on_append(from, append, entries, cx),
            Message::Ack(ack) => self.on_ack(from, ack, cx),
            Message::Campaign(campaign) => self.on_campaign(from, campaign, cx),
            Message::Vote(vote) => self.on_vote(from, vote, cx),
            Message::Resign { term, successor } => self.on_resign(term, successor, cx),
            Message::AskFloor { nonce } => self.on_ask_floor(from, nonce, cx),
            Message::Floor(floor) => self.on_floor(from, floor, cx),
            Message::WrittenOff => self.on_written_off(from, cx),
            Message::Removed(_) | Message::Parted { .. } => {}
        }
    }

    /// Fires timers. Heartbeats go on the node's `beat`, so that all groups' share one batch.
    pub fn tick(&mut self, beat: bool, cx: &mut Context) {
        self.tell_of_write_off(cx);
        self.review_touch(cx);
        self.review_pause(cx);
        if matches!(self.role, Role::Leader(_)) {
            if beat {
                self.beat(cx);
            }
        } else {
            self.tick_floor(cx);
            self.tick_election(cx);
        }
    }

    /// Sends what has gathered. Returns when to call this again even if nothing happens.
    pub fn flush(&mut self, cx: &mut Context) -> Option<Duration> {
        match self.role {
            Role::Leader(_) => self.flush_leader(cx),
            _ => {
                self.flush_follower(cx);
                None
            }
        }
    }

    /// Follows nobody, in `term` if that is later than the present one.
    fn stand_down(&mut self, term: Term, cx: &mut Context) {
        if term > self.term {
            if matches!(self.role, Role::Leader(_)) {
                cx.note_ousted();
            }
            (self.term, self.voted_for, self.promised) = (term, None, None);
        }
        let was = std::mem::replace(&mut self.role, Role::Follower(Follower::default()));
        if let Role::Leader(leader) = was {
            tracing::info!(group = %self.id, term = %self.term, "no longer leading");
            if leader.ready {
                cx.events.push_back(Event::Deposed { group: self.id });
            }
            self.postpone_election(timing::ELECTION, None, cx);
        }
    }

    fn commit_to(&mut self, index: Index, cx: &mut Context) {
        if index <= self.commit {
            return;
        }
        for (entry, index) in self.log.between(self.commit, index).zip(self.commit + 1..) {
            let id = self.log.id_at(index).expect("the entry is here");
            cx.events.push_back(Event::Committed { group: self.id, id, data: entry.data() });
        }
        self.commit = index;
    }

    fn truncate(&mut self, index: Index) {
        self.log.truncate(index);
        self.each_saved().for_each(|saved| saved.index = saved.index.min(index));
        self.cut_to = Some(self.cut_to.unwrap_or(index).min(index));
    }

    /// Goes on from `base`, which the owner holds durably.
    pub fn install(&mut self, base: Base, cx: &mut Context) {
        count("install");
        self.stand_down(base.id.term, cx);
        (self.commit, self.taken, self.checkpointed) =
            (base.id.index, base.id.index, base.id.index);
        if self.log.contains(base.id)
            && (self.log.shelved()..=self.synced.index).contains(&base.id.index)
        {
            self.log.trim(base.id.index);
            self.log.set_first_members(base.members);
            return;
        }
        let forgets = self.log.last() > base.id;
        self.each_saved().for_each(|saved| saved.index = base.id.index);
        self.cut_to = Some(0);
        self.log = Log::after(base);
        if forgets {
            self.start_coming_back(cx);
        }
    }

    /// The entry after which the shared log lacks this group's, if it lacks any or the term.
    pub fn unwritten(&self) -> Option<LogId> {
        let all = Saved { term: self.term, index: self.log.last().index };
        self.log.id_at(self.written.index).filter(|_| self.written != all)
    }

    /// The entry after which no checkpoint can cover the log until more of it commits, if one covers all the rest.
    pub fn stuck_after(&self) -> Option<LogId> {
        let is_stuck = self.checkpointed == self.commit && self.checkpointed <= self.written.index;
        self.log.id_at(self.checkpointed).filter(|_| is_stuck)
    }

    fn each_saved(&mut self) -> impl Iterator<Item = &mut Saved> {
        let awaited = self.awaited.iter_mut().map(|(_, saved)| saved);
        awaited.chain([&mut self.written, &mut self.synced])
    }

    /// Its term and its whole log are in this frame, or in earlier ones.
    pub fn mark_written(&mut self, frame: FrameNumber) {
        self.written = Saved { term: self.term, index: self.log.last().index };
        self.awaited.pop_back_if(|(last, _)| *last == frame);
        self.awaited.push_back((frame, self.written));
    }

    pub fn awaits_sync(&self) -> bool {
        !self.awaited.is_empty()
    }

    /// Whether something of it becomes durable with this frame, or has with an earlier one.
    pub fn is_synced_by(&self, frame: FrameNumber) -> bool {
        self.awaited.front().is_some_and(|(first, _)| *first <= frame)
    }

    /// The shared log is durable up to this frame.
    pub fn on_synced(&mut self, frame: FrameNumber, cx: &mut Context) {
        while self.is_synced_by(frame) {
            self.synced = self.awaited.pop_front().expect("it has a first").1;
        }
        self.keep_promise(cx);
        match &mut self.role {
            Role::Follower(follower) => follower.owes_ack = true,
            Role::Candidate(_) => self.tally(cx),
            Role::Leader(_) => self.advance_commit(cx),
        }
    }

    /// Drops the log up to `index`, as far as a checkpoint covers it.
    pub fn trim(&mut self, index: Index) {
        let most = self.log.start().index + TRIMMED_AT_ONCE;
        self.log.trim(index.min(self.checkpointed).min(self.synced.index).min(most));
    }

    /// Drops what no member needs any more.
    pub fn trim_spare(&mut self) {
        self.trim_to_leap();
        self.trim(self.everywhere);
    }

    /// The slowest round trip to a voter.
    fn round_trip(&self, cx: &Context) -> Duration {
        let voters = self.log.members().voters.iter();
        voters.map(|&voter| cx.peers.round_trip(voter)).max().unwrap_or_default()
    }

    /// A peer that was never heard says nothing for this node's clock. Where that leaves no majority
    /// either way, an agreement that was once seen stands, since this clock has not been set since.
    pub fn clock_agrees(&self, cx: &Context) -> bool {
        let (members, peers, me) = (self.log.members(), &cx.peers, cx.config.me);
        members.is_majority(|voter| voter == me || peers.agrees(voter) == Some(true))
            || members.is_majority(|voter| voter == me || peers.has_agreed(voter))
                && !members.is_majority(|voter| voter != me && peers.agrees(voter) == Some(false))
    }

    fn has_abdicated(&self, cx: &Context) -> bool {
        cx.abdicated && !(self.awaits_heir && matches!(self.role, Role::Leader(_)))
    }

    fn fit_to_lead(&self, cx: &Context) -> bool {
        !self.has_abdicated(cx) && self.is_sound(cx)
    }

    fn is_willing_to_lead(&self, cx: &Context) -> bool {
        self.fit_to_lead(cx) && !cx.avoids_leading() && !self.is_avoided && !self.is_hung(cx)
    }

    pub fn is_hung(&self, cx: &Context) -> bool {
        cx.fitness.is_hung_among(self.log.members(), &cx.peers)
    }

    /// Whether the other voters are a majority, and all say of themselves what passes the test.
    pub fn are_all_others(&self, test: impl Fn(&Vitals) -> bool, cx: &Context) -> bool {
        let (members, is_other) = (self.log.members(), |node| node != cx.config.me);
        let mut others = members.voters.iter().copied().filter(|it| is_other(*it));
        members.is_majority(is_other) && others.all(|it| cx.peers.vitals(it).is_some_and(&test))
    }

    fn is_sound(&self, cx: &Context) -> bool {
        // Followers can commit without the leader's disk, so nothing else bounds what waits for it.
        let unsynced = self.log.bytes_between(self.synced.index, self.commit);
        let disk_keeps_up = unsynced <= cx.config.window_bytes * UNSYNCED_WINDOWS;
        self.clock_agrees(cx) && disk_keeps_up
    }

    pub fn leader(&self, cx: &Context) -> Option<NodeId> {
        match &self.role {
            Role::Follower(follower) => follower.leader.or(follower.successor),
            Role::Candidate(_) => None,
            Role::Leader(leader) => Some(leader.handover.map_or(cx.config.me, |it| it.to)),
        }
    }

    pub fn serving(&self, cx: &Context) -> Option<Term> {
        let Role::Leader(leader) = &self.role else { return None };
        let stays =
            leader.handover.is_none() && (!self.has_abdicated(cx) || leader.winding_down.is_some());
        (leader.ready && stays && self.is_sound(cx)).then_some(self.term)
    }

    pub fn is_winding_down(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.winding_down.is_some())
    }

    pub fn standing(&self, cx: &Context) -> Standing {
        match &self.role {
            Role::Leader(_) => Standing::Level,
            Role::Follower(it) if it.leader.is_some() => {
                let is_level = it.is_level && self.waiting_for(cx).is_empty();
                if is_level { Standing::Level } else { Standing::Behind }
            }
            _ => Standing::Leaderless,
        }
    }

    pub fn check_leading(&self, cx: &Context) -> Result<(), NotLeader> {
        match &self.role {
            Role::Leader(leader) if leader.ready => Ok(()),
            _ => Err(NotLeader { leader: self.leader(cx) }),
        }
    }

    pub fn uncommitted_bytes(&self) -> u64 {
        self.log.bytes_between(self.commit, self.log.last().index)
    }

    pub fn committed_members(&self) -> &Members {
        self.log.members_at(self.commit)
    }

    pub fn status(&self, cx: &Context) -> Status {
        Status {
            term: self.term,
            leader: self.leader(cx),
            members: self.committed_members().clone(),
            electorates: self.log.members().electorates().collect(),
            leavers: self.log.leavers_at(self.commit).collect(),
            committed: self.commit,
            last: self.log.last(),
            healthy: self.log.members().all().filter(|&node| self.is_healthy(node, cx)).collect(),
            waiting_for: self.waiting_for(cx),
        }
    }
}
