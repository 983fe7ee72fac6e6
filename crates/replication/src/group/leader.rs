//! Leading: sending entries ahead of their acknowledgements, and committing them.
//!
//! Each member has a window of its own, so a slow one holds up nobody. The leader's own disk is
//! just one more member: entries are sent while it writes them.

use super::laggards::ReadBack;
use super::membership::Handover;
use super::{RaftGroup, Role, Word};
use crate::context::Context;
use crate::log::{Entry, Payload};
use crate::message::{Ack, Append, Message};
use crate::shared_log::Wanted;
use crate::steps::count;
use crate::{Event, Index, LogId, Round, timing};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::planted::planted;

/// A batch takes no more entries once it is this large, so that a heartbeat is never far behind.
const BATCH_BYTES: u64 = 1 << 20;

pub(super) struct Leader {
    /// It has committed in its term.
    pub ready: bool,
    /// One for each other member.
    pub progress: Vec<Progress>,
    pub handover: Option<Handover>,
    pub next_handover_at: Duration,
    /// Since when a handover has waited for the owner's unfinished work.
    pub winding_down: Option<Duration>,
    /// Until when an optional handover waits for a moment with no such work.
    pub put_off_until: Option<Duration>,
    /// The commit index at the last two marks, the older first, and when the next is due.
    marks: ([Index; 2], Duration),
}

pub(super) struct Progress {
    pub node: NodeId,
    /// What it has synced, as far as the leader knows. Falls if it loses its disk.
    pub synced: Index,
    /// When that last rose, and when it last answered.
    advanced_at: Option<Duration>,
    answered_at: Duration,
    pub read_back: ReadBack,
    /// The most that it has acknowledged while it counted. Should it lose that, its floor covers it.
    counted: Index,
    sent: Index,
    /// Where this attempt began.
    resumed: Index,
    attempt: u32,
    /// It lacks entries that the leader has dropped. Holds when to tell the owner next.
    stranded: Option<Duration>,
    /// When it last answered and counted.
    pub counted_at: Duration,
    pub counts: bool,
    /// Its run when it last counted, unless it has asked for a floor since.
    pub run: Option<u32>,
    pub may_lead: bool,
    needs_leader: bool,
    pub healthy_since: Option<Duration>,
    /// Its next append is due at once, and asks for an answer at once.
    pub urgent: bool,
    pub asked_round: Round,
    pub round: Round,
    /// Orders the members by who answered `round` first.
    pub round_turn: u64,
    /// A learner's question, to be answered once this round is confirmed.
    pub admission: Option<(u64, Round)>,
}

impl Progress {
    fn new(node: NodeId, sent: Index, now: Duration) -> Self {
        Self {
            node,
            synced: 0,
            advanced_at: None,
            answered_at: now,
            read_back: ReadBack::default(),
            counted: 0,
            sent,
            resumed: sent,
            attempt: 0,
            stranded: None,
            counted_at: now,
            counts: false,
            run: None,
            may_lead: false,
            needs_leader: false,
            healthy_since: None,
            urgent: true,
            asked_round: Round::default(),
            round: Round::default(),
            round_turn: 0,
            admission: None,
        }
    }

    pub fn is_advancing(&self, now: Duration) -> bool {
        now < self.answered_at + timing::PAUSE
            && self.advanced_at.is_some_and(|at| now < at + timing::CATCHING_UP)
    }
}

impl Leader {
    pub fn excuse_silence(&mut self, node: NodeId, now: Duration) {
        for member in self.progress.iter_mut().filter(|it| it.node == node && it.counts) {
            if now < member.answered_at + timing::LONGEST_BACKLOG {
                member.counted_at = now;
            }
        }
    }

    pub fn member(&self, node: NodeId) -> Option<&Progress> {
        self.progress.iter().find(|member| member.node == node)
    }
}

impl RaftGroup {
    pub(super) fn become_leader(&mut self, cx: &mut Context) {
        tracing::info!(group = %self.id, term = %self.term, "elected");
        (self.coming_back, self.has_lost_majority) = (None, false);
        self.rounds.abandon();
        self.whole.clear();
        self.role = Role::Leader(Box::new(Leader {
            ready: false,
            progress: Vec::new(),
            handover: None,
            next_handover_at: cx.now,
            winding_down: None,
            put_off_until: None,
            marks: ([self.log.last().index + 1; 2], cx.now),
        }));
        self.open_term(cx);
    }

    pub fn append(&mut self, payload: Payload, cx: &Context) -> LogId {
        if let (Payload::Members(members), Role::Leader(leader)) = (&payload, &mut self.role) {
            // A member never gets its own removal: it would hold the newest log, yet not campaign.
            leader.progress.retain(|member| members.contains(member.node));
            for node in members.all().filter(|&node| node != cx.config.me) {
                if leader.member(node).is_none() {
                    leader.progress.push(Progress::new(node, self.log.last().index, cx.now));
                }
            }
        }
        self.log.push(Entry { term: self.term, payload })
    }

    pub(super) fn on_ack(&mut self, from: NodeId, ack: Ack, cx: &mut Context) {
        if ack.term > self.term {
            return self.stand_down(ack.term, cx);
        }
        let Role::Leader(leader) = &mut self.role else { return };
        let member = leader.progress.iter_mut().find(|member| member.node == from);
        let Some(member) = member.filter(|_| ack.term == self.term) else { return };
        (member.counts, member.may_lead) =
            (ack.counts && !self.write_off.shuts_out(from, cx), ack.may_lead);
        (member.needs_leader, member.answered_at) = (ack.needs_leader, cx.now);
        if ack.synced > member.synced {
            (member.synced, member.advanced_at) = (ack.synced, Some(cx.now));
        }
        member.sent = member.sent.max(ack.synced);
        if let Some((_, instead)) = ack.rejected.filter(|it| it.0 == member.attempt) {
            let shared = self.log.last_that_may_match(instead).map(|id| id.index);
            if member.stranded.is_none() {
                count(if shared.is_some() { "resend" } else { "stranded" });
            }
            member.stranded = shared.is_none().then(|| member.stranded.unwrap_or(cx.now));
            member.urgent |= shared.is_some();
            member.attempt = member.attempt.wrapping_add(1);
            (member.sent, member.resumed) = (shared.unwrap_or(0), shared.unwrap_or(0));
            member.synced = ack.synced.min(member.sent);
        } else if ack.synced >= self.log.start().index {
            member.stranded = None;
        }
        self.vouching.meet(from, ack.trust);
        if member.counts {
            if self.vouching.yields_to(from, ack.trust) {
                // What has run in this term may have seen old rows.
                count("doubted");
                return self.resign(None, cx);
            }
            self.vouching.take(ack.trust.word);
            (member.counted_at, member.run) = (cx.now, Some(ack.trust.run));
            // Only a node that holds its own promotion gives its whole log as a floor.
            if self.log.members_at(ack.synced).voters.contains(&from) {
                member.counted = member.counted.max(ack.synced);
            }
            self.rounds.note_answer(member, ack.round);
            self.advance_commit(cx);
            let confirmed = self.rounds.confirmed;
            self.advance_confirmed(cx);
            if self.rounds.confirmed > confirmed {
                cx.peers.quickest = Some(from);
            }
        }
    }

    pub(super) fn advance_commit(&mut self, cx: &mut Context) {
        let Role::Leader(leader) = &mut self.role else { return };
        let mut index = self.log.members().majority_reach(|voter| match leader.member(voter) {
            Some(_) if self.write_off.shuts_out(voter, cx) => 0,
            Some(member) if member.needs_leader => member.counted.min(self.synced.index),
            Some(member) => member.counted,
            None => self.synced.index,
        });
        if planted("commit-after-one-sync") {
            index = self.synced.index;
        }
        // An earlier term's entry on a majority may yet be overwritten, until one of this term is too.
        if index <= self.commit || self.log.id_at(index).is_none_or(|id| id.term != self.term) {
            return;
        }
        let was_ready = std::mem::replace(&mut leader.ready, true);
        self.commit_to(index, cx);
        if !was_ready {
            cx.events.push_back(Event::Leading { group: self.id, term: self.term });
        }
    }

    pub(super) fn flush_leader(&mut self, cx: &mut Context) -> Option<Duration> {
        let round_due = self.plan_round(cx);
        self.admit_learners(cx);
        let has_more = self.send_appends(cx);
        self.finish_handover(cx);
        if has_more { Some(cx.now) } else { round_due }
    }

    /// Returns whether entries are left that only a full batch held back.
    fn send_appends(&mut self, cx: &mut Context) -> bool {
        let mut trust = self.trust(cx);
        let Role::Leader(leader) = &self.role else { return false };
        if !leader.ready {
            trust.word = Word::None;
        }
        let (start, last) = (self.log.start().index, self.log.last().index);
        let mut has_more = false;
        for slot in 0..leader.progress.len() {
            let Role::Leader(leader) = &self.role else { break };
            let has_news = leader.progress[slot].sent < last;
            let is_fed = has_news && !self.goes_without(leader.progress[slot].node, cx);
            let Role::Leader(leader) = &mut self.role else { break };
            let member = &mut leader.progress[slot];
            let from = member.sent.max(start);
            let in_flight = self.log.bytes_between(member.synced.max(member.resumed), from);
            let window = cx.config.window_bytes.saturating_sub(in_flight);
            let previous = self.log.id_at(from).expect("nothing is sent that the log never had");
            let (mut to, node, is_shelved) = (from, member.node, from < self.log.shelved());
            if is_fed && window > 0 && member.sent >= start && member.stranded.is_none() {
                // Every group may send one entry, so that one that is catching up starves no other.
                let room = BATCH_BYTES.saturating_sub(cx.peers.batch_bytes(member.node) as u64);
                let at_hand = if is_shelved {
                    let wanted = Wanted { group: self.id, member: node, after: previous };
                    member.read_back.reach(&self.log, wanted, cx)
                } else {
                    member.read_back = ReadBack::default();
                    last
                };
                to = self.log.reach(from, window.min(room).max(1)).min(at_hand);
                has_more |= to < at_hand && room < window;
                member.sent = to;
            }
            if to == from && !member.urgent {
                continue;
            }
            let append = Append {
                term: self.term,
                previous,
                commit: self.commit,
                everywhere: self.everywhere,
                round: self.rounds.started,
                attempt: member.attempt,
                urgent: std::mem::take(&mut member.urgent),
                trust,
                heard_run: member.run,
            };
            let (sender, size) = (self.sender_of_appends(node), self.log.bytes_between(from, to));
            match &self.role {
                Role::Leader(leader) if is_shelved && to > from => {
                    let entries = leader.progress[slot].read_back.between(from, to).iter();
                    cx.peers.send_append(node, self.id, sender, append, entries, size);
                }
                _ => {
                    let entries = self.log.between(from, to);
                    cx.peers.send_append(node, self.id, sender, append, entries, size);
                }
            }
        }
        has_more
    }

    fn has_answered_lately(&self, member: &Progress, cx: &Context) -> bool {
        cx.now < member.counted_at + timing::QUORUM_SILENCE + cx.peers.round_trip(member.node) * 2
    }

    /// Whether a member is sent no entries and no copy, since its disk is full and a majority that has room
    /// answers. It is then of as much use as one that is down.
    pub fn goes_without(&self, node: NodeId, cx: &Context) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let is_full = |node| cx.peers.vitals(node).is_some_and(|it| it.is_full);
        let will_do = |voter| match leader.member(voter) {
            Some(it) => it.counts && self.has_answered_lately(it, cx) && !is_full(voter),
            None => !cx.fitness.disk_faults.is_full,
        };
        is_full(node) && self.log.members().is_majority(will_do)
    }

    pub(super) fn is_healthy(&self, node: NodeId, cx: &Context) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.member(node).is_none_or(|member| {
            member.counts
                && !self.write_off.shuts_out(node, cx)
                && member.synced >= leader.marks.0[0]
                && self.has_answered_lately(member, cx)
        })
    }

    pub(super) fn beat(&mut self, cx: &mut Context) {
        let Role::Leader(leader) = &self.role else { return };
        let answers =
            |voter| leader.member(voter).is_none_or(|it| self.has_answered_lately(it, cx));
        if !self.log.members().is_majority(answers) {
            count("lost_majority");
            self.has_lost_majority = true;
            return self.resign(None, cx);
        }
        for slot in 0..leader.progress.len() {
            self.beat_for(slot, cx);
        }
        let Role::Leader(leader) = &mut self.role else { return };
        self.everywhere = leader.progress.iter().map(|it| it.synced).fold(self.commit, Index::min);
        if let ([_, newer], due) = leader.marks
            && cx.now >= due
        {
            leader.marks = ([newer, self.commit.max(newer)], cx.now + timing::LAG);
        }
        self.change_members(cx);
        self.consider_handover(cx);
    }

    fn beat_for(&mut self, slot: usize, cx: &mut Context) {
        let Role::Leader(leader) = &self.role else { return };
        let node = leader.progress[slot].node;
        let (is_healthy, is_fed) = (self.is_healthy(node, cx), !self.goes_without(node, cx));
        let Role::Leader(leader) = &mut self.role else { return };
        let member = &mut leader.progress[slot];
        member.urgent = true;
        member.healthy_since = is_healthy.then(|| member.healthy_since.unwrap_or(cx.now));
        if is_fed && member.stranded.is_some_and(|remind_at| cx.now >= remind_at) {
            member.stranded = Some(cx.now + timing::COPY_REMINDER);
            cx.events.push_back(Event::NeedsCopy { group: self.id, member: member.node });
        }
    }

    pub fn resign(&mut self, successor: Option<NodeId>, cx: &mut Context) {
        self.send_to_all(&Message::Resign { term: self.term, successor }, cx);
        self.stand_down(self.term, cx);
        if let Role::Follower(follower) = &mut self.role {
            follower.successor = successor;
        }
    }
}
