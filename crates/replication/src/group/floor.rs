//! Coming back. A node can't tell whether its disk is old, so it may have forgotten votes and
//! acknowledgements that others still rely on. Whoever relies on one has at least its term and its
//! entry, so the highest of the other members' answers is a floor under all that was forgotten.
//!
//! Until it has the floor, the node follows a leader but counts towards nothing. From then on it
//! votes only for a log that reaches the floor, and only in a later term.
//!
//! After a clean stop, its [note](super::note) may spare it the answer of a member that is away.
//!
//! It doesn't wait for a member that it has been told is dead, and so it never makes a majority
//! with that one either, should it return. A node that has not been told does both.

use super::note::Note;
use super::{RaftGroup, Role, Word};
use crate::context::Context;
use crate::message::{Floor, Message};
use crate::steps::count;
use crate::{Base, LogId, timing};
use rand::Rng;
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{NodeId, Term};

pub(super) struct ComingBack {
    nonce: u64,
    /// Each member's latest answer. A later one may be lower, if the member lost an entry that was
    /// never committed; keeping the highest would then bar every candidate for ever.
    answers: BTreeMap<NodeId, Floor>,
    /// A leader has said that its answer is enough.
    admitted: bool,
    /// The member that has given back this one's note. Its answer is enough.
    note_holder: Option<NodeId>,
    /// The last leader or candidate to call that has not answered.
    unasked_caller: Option<NodeId>,
    ask_at: Duration,
}

/// The answer of a node that was removed at `left`, or else never had the group. It points a member
/// with a very old disk towards those who took over.
pub(crate) fn floor_after_leaving(nonce: u64, left: Option<&Base>) -> Floor {
    let Some(Base { id, members }) = left else { return Floor { nonce, ..Floor::default() } };
    let members = members.all().collect();
    Floor { nonce, term: id.term, last: *id, committed: *id, members, ..Floor::default() }
}

impl RaftGroup {
    pub(super) fn start_coming_back(&mut self, cx: &mut Context) {
        (self.voted_for, self.promised) = (Some(cx.config.me), None);
        self.vouching.start_again(self.log.last() != LogId::default());
        self.coming_back = (!planted("skip-the-floor")).then(|| ComingBack {
            nonce: cx.rng.random(),
            answers: BTreeMap::new(),
            admitted: false,
            note_holder: None,
            unasked_caller: None,
            ask_at: cx.now,
        });
        self.postpone_election(timing::ELECTION, None, cx);
        cx.wake_by(cx.now);
    }

    pub fn excuse_founders(&mut self, absent: &[NodeId], cx: &mut Context) {
        for &node in absent {
            if let Some(back) = &self.coming_back
                && self.log.last() == LogId::default()
                && !back.answers.contains_key(&node)
            {
                self.on_floor(node, floor_after_leaving(back.nonce, None), cx);
            }
        }
    }

    pub(super) fn own_floor(&self, nonce: u64, cx: &Context) -> Floor {
        let proven = self.commit.max(self.log.members_restated_at(self.log.last().index));
        let mut members: Vec<_> = self.log.members_from(proven).flat_map(|it| it.all()).collect();
        members.sort();
        members.dedup();
        let votes = |node: &_| self.log.members_from(proven).any(|it| it.voters.contains(node));
        let learners = members.iter().copied().filter(|node| !votes(node)).collect();
        // Nothing rests on a learner's uncommitted entries. It may be alone in having them, and
        // can't campaign, so a floor that high might bar every candidate.
        let is_voter = self.log.members().voters.contains(&cx.config.me);
        let committed = self.committed_id();
        let last = if is_voter { self.log.last() } else { committed };
        // No client relies on what an incarnation commits before it is vouched for, so the group
        // may go on if every copy of that is lost.
        let committed = committed.min(self.history().served);
        let (term, trust) = (self.term, self.trust(cx));
        Floor { nonce, term, last, committed, members, sufficient: false, trust, learners }
    }

    /// The newest log that this node has heard of says who the members are: its own may be stale.
    fn newest_floor(&self, cx: &Context) -> Floor {
        let own = self.own_floor(0, cx);
        let answers = self.coming_back.iter().flat_map(|back| back.answers.values());
        // Of equal logs, the one that knows of the latest commit names the fewest.
        let known = answers.chain([&own]).filter(|floor| !floor.members.is_empty());
        let newest = known.max_by_key(|floor| (floor.last, std::cmp::Reverse(floor.members.len())));
        newest.cloned().unwrap_or_default()
    }

    pub(super) fn waiting_for(&self, cx: &Context) -> Vec<NodeId> {
        let Some(back) = self.coming_back.as_ref().filter(|back| !back.admitted) else {
            return Vec::new();
        };
        let mut members = self.newest_floor(cx).members;
        let logs = back.answers.values().map(|answer| answer.last).chain([self.log.last()]);
        let has_majority =
            2 * logs.filter(|last| *last != LogId::default()).count() > members.len();
        members.retain(|node| *node != cx.config.me && !back.answers.contains_key(node));
        members.retain(|node| back.note_holder.is_none_or(|holder| holder == *node));
        members.retain(|node| self.write_off.waits_for(*node, has_majority, cx));
        members
    }

    /// The floor, if it is known well enough to deal with `peer` as a leader or candidate.
    fn floor(&self, peer: NodeId, cx: &Context) -> Option<LogId> {
        if self.write_off.shuts_out(peer, cx) {
            return None;
        }
        let Some(back) = &self.coming_back else { return Some(LogId::default()) };
        let has_met = back.admitted || peer == cx.config.me || back.answers.contains_key(&peer);
        let living = back.answers.iter().filter(|(node, _)| !self.write_off.ignores(**node, cx));
        (has_met && self.waiting_for(cx).is_empty())
            .then(|| living.map(|(_, answer)| answer.last).max().unwrap_or_default())
    }

    pub(super) fn floor_allows(&self, candidate: NodeId, last: LogId, cx: &Context) -> bool {
        self.floor(candidate, cx).is_some_and(|floor| last >= floor)
    }

    /// Whether acknowledgements to `leader` count. Coming back ends here, once the node's own
    /// synced log has reached the floor and so guards all that the floor did.
    pub(super) fn counts_for(&mut self, leader: NodeId, cx: &Context) -> bool {
        let Some(floor) = self.floor(leader, cx) else { return false };
        if self.log.id_at(self.synced.index).is_some_and(|id| id >= floor && id.term == self.term) {
            self.coming_back = None;
        }
        true
    }

    /// Notes a leader or candidate, who may be in a membership that this node has not heard of.
    pub(super) fn meet(&mut self, peer: NodeId, cx: &mut Context) {
        if let Some(back) = &mut self.coming_back
            && !back.answers.contains_key(&peer)
            && back.unasked_caller.replace(peer).is_none()
        {
            let nonce = back.nonce;
            self.send(peer, Message::AskFloor { nonce }, cx);
        }
    }

    pub(super) fn tick_floor(&mut self, cx: &mut Context) {
        if self.coming_back.as_ref().is_none_or(|back| cx.now < back.ask_at) {
            return;
        }
        let mut nodes = self.waiting_for(cx);
        if let Role::Follower(follower) = &self.role
            && !nodes.is_empty()
        {
            // If this node is a learner, the leader can spare it the rest.
            nodes.extend(follower.leader.filter(|leader| !nodes.contains(leader)));
        }
        let Some(back) = &mut self.coming_back else { return };
        back.ask_at = cx.now + timing::ASK_FLOOR;
        nodes.extend(
            back.unasked_caller.take().filter(|unasked_caller| !nodes.contains(unasked_caller)),
        );
        let nonce = back.nonce;
        for node in nodes {
            self.send(node, Message::AskFloor { nonce }, cx);
        }
    }

    pub(super) fn ask_everyone(&mut self, cx: &mut Context) {
        let nonce = self.coming_back.as_ref().map_or(0, |back| back.nonce);
        let mut nodes = self.newest_floor(cx).members;
        nodes.extend(self.coming_back.iter().flat_map(|back| back.answers.keys()));
        nodes.sort();
        nodes.dedup();
        nodes.retain(|&node| node != cx.config.me);
        for node in nodes {
            self.send(node, Message::AskFloor { nonce }, cx);
        }
    }

    pub(super) fn on_ask_floor(&mut self, from: NodeId, nonce: u64, cx: &mut Context) {
        self.return_note(from, nonce, cx);
        self.send(from, Message::Floor(self.own_floor(nonce, cx)), cx);
        self.tell_if_removed(from, LogId::default(), cx);
        if let Role::Leader(leader) = &mut self.role {
            leader.progress.iter_mut().filter(|it| it.node == from).for_each(|it| it.run = None);
        }
        if self.log.members().learners.contains(&from)
            && let Role::Leader(leader) = &mut self.role
            && let Some(learner) = leader.progress.iter_mut().find(|it| it.node == from)
            && learner.admission.is_none_or(|(asked, _)| asked != nonce)
        {
            learner.admission = Some((nonce, self.rounds.ask()));
        }
    }

    /// A disk that is older than the note waits for every member, as any other does.
    pub(super) fn take_note(&mut self, from: NodeId, nonce: u64, note: Note, cx: &mut Context) {
        let is_trimmed = note.last.index < self.log.start().index;
        let is_current = self.log.last() >= note.last
            && (is_trimmed || self.log.contains(note.last))
            && !self.is_written_off();
        let is_asked = |back: &&mut ComingBack| back.nonce == nonce && back.note_holder.is_none();
        let Some(back) = self.coming_back.as_mut().filter(is_asked).filter(|_| is_current) else {
            return;
        };
        count("note_taken");
        back.note_holder = Some(from);
        self.pass_term(note.term, cx);
    }

    /// For a term in which an earlier run may have voted.
    fn pass_term(&mut self, term: Term, cx: &mut Context) {
        if term > self.term {
            self.stand_down(term, cx);
        }
        if term == self.term {
            self.voted_for.get_or_insert(cx.config.me);
        }
    }

    /// Lets learners come back without the other members, one of whom they may be replacing.
    pub(super) fn admit_learners(&mut self, cx: &mut Context) {
        let is_stable = self.log.members_changed_at() <= self.commit;
        let Role::Leader(leader) = &mut self.role else { return };
        let confirmed = self.rounds.confirmed;
        let due = leader.progress.iter_mut().filter_map(|member| {
            let (nonce, _) =
                member.admission.take_if(|(_, round)| is_stable && *round <= confirmed)?;
            Some((member.node, nonce))
        });
        for (node, nonce) in due.collect::<Vec<_>>() {
            if self.log.members().learners.contains(&node) {
                let floor = Floor { sufficient: true, ..self.own_floor(nonce, cx) };
                self.send(node, Message::Floor(floor), cx);
            }
        }
    }

    /// Whether some other member has not said that it is vouched for, so that the two of them may
    /// be a majority which has lost what it committed. A learner has been in no majority while at
    /// least two voters have the word and at most one lacks it: they would know of its promotion.
    fn misses_a_word(&self, cx: &Context) -> bool {
        let Some(back) = self.coming_back.as_ref().filter(|it| !it.admitted) else { return false };
        let Floor { members, learners, .. } = self.newest_floor(cx);
        let has_it =
            |node: &_| back.answers.get(node).is_some_and(|it| it.trust.word == Word::Vouched);
        let voters = members.iter().filter(|node| !learners.contains(node));
        let vouched = voters.clone().filter(|node| has_it(node)).count();
        let is_witnessed = vouched >= 2 && vouched + 1 >= voters.count();
        !is_witnessed && members.iter().any(|node| *node != cx.config.me && !has_it(node))
    }

    pub(super) fn on_floor(&mut self, from: NodeId, mut answer: Floor, cx: &mut Context) {
        let was_waiting = !self.waiting_for(cx).is_empty();
        let Some(back) = self.coming_back.as_mut().filter(|back| back.nonce == answer.nonce) else {
            return;
        };
        let (term, is_behind) = (answer.term, answer.last > self.log.last());
        back.admitted |= answer.sufficient;
        if let Some(earlier) = back.answers.get(&from) {
            // If every copy of a committed entry is lost, the group must stop and not go on without it.
            answer.committed = answer.committed.max(earlier.committed);
            answer.last = answer.last.max(answer.committed);
        }
        self.vouching.meet(from, answer.trust);
        let is_repeat = back.answers.insert(from, answer).is_some();
        self.vouching.doubts = self.word() != Word::Vouched && self.misses_a_word(cx);
        let Some(back) = &mut self.coming_back else { return };
        if is_repeat {
            // Only the first answer's term can be one that was voted in before the start.
            return;
        }
        back.ask_at = cx.now;
        cx.wake_by(cx.now);
        self.pass_term(term, cx);
        if is_behind {
            count("behind_the_floor");
        }
        if was_waiting && self.waiting_for(cx).is_empty() {
            match &mut self.role {
                Role::Follower(follower) if follower.leader.is_some() => follower.owes_ack = true,
                // A live leader makes its followers refuse the pre-vote, so there's no need to wait.
                _ => self.postpone_election(Duration::ZERO, None, cx),
            }
        }
    }
}
