//! Confirming the leader for reads, with no lease and no clock.
//!
//! A round is confirmed when a majority has answered, in the leader's term, a message that was sent
//! after the round was asked for. Every append carries the latest round, so a busy group confirms
//! most rounds for nothing. Time decides only whom to ask and when, never the answer.

use super::leader::Progress;
use super::{RaftGroup, Role};
use crate::context::Context;
use crate::{Members, Round, timing};
use std::cmp::Reverse;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{NodeId, Term};

#[derive(Default)]
pub(super) struct Rounds {
    wanted: Round,
    pub started: Round,
    pub confirmed: Round,
    /// Rounds up to here belong to earlier terms, and nobody waits for them.
    abandoned: Round,
    started_at: Duration,
    /// When the confirmed round last rose, or the wait for it began.
    waiting_since: Duration,
    answers: u64,
}

impl Rounds {
    pub fn ask(&mut self) -> Round {
        self.wanted = Round(self.started.0 + 1);
        self.wanted
    }

    pub fn abandon(&mut self) {
        self.started = self.started.max(self.wanted);
        self.abandoned = self.started;
    }

    pub fn is_idle(&self) -> bool {
        self.wanted <= self.confirmed.max(self.abandoned)
    }

    fn is_in_flight(&self) -> bool {
        self.started > self.confirmed.max(self.abandoned)
    }

    pub fn note_answer(&mut self, member: &mut Progress, round: Round) {
        if round > member.round {
            self.answers += 1;
            (member.round, member.round_turn) = (round, self.answers);
        }
    }
}

impl RaftGroup {
    pub fn ask_round(&mut self) -> Round {
        self.rounds.ask()
    }

    pub fn confirmed(&self) -> Round {
        if planted("confirm-without-asking") { self.rounds.wanted } else { self.rounds.confirmed }
    }

    pub fn witness(&self) -> Option<Term> {
        self.coming_back.is_none().then_some(self.term)
    }

    pub fn is_confirmed_by(&self, node: NodeId, term: Term, cx: &Context) -> bool {
        let suffices =
            |it: &Members| it.is_majority(|voter| voter == node || voter == cx.config.me);
        // A member that has restarted may have doubts that this leader has yet to hear.
        let is_heard = matches!(&self.role, Role::Leader(leader)
            if leader.member(node).is_none_or(|it| it.run.is_some()));
        term == self.term
            && is_heard
            && self.check_leading(cx).is_ok()
            && self.log.members_from(self.commit).all(suffices)
    }

    pub(super) fn advance_confirmed(&mut self, cx: &Context) {
        let Role::Leader(leader) = &self.role else { return };
        if !self.rounds.is_in_flight() {
            return;
        }
        let round = self.log.members().majority_reach(|voter| {
            leader.member(voter).map_or(self.rounds.started, |member| member.round)
        });
        if round > self.rounds.confirmed {
            (self.rounds.confirmed, self.rounds.waiting_since) = (round, cx.now);
        }
    }

    /// Starts a round if one is wanted, and picks whom to ask. Returns when to look again.
    pub(super) fn plan_round(&mut self, cx: &mut Context) -> Option<Duration> {
        if self.rounds.is_idle() {
            return None;
        }
        let rounds = &mut self.rounds;
        let next_at = rounds.started_at + timing::ROUND_SPACING;
        if rounds.wanted > rounds.started && (!rounds.is_in_flight() || cx.now >= next_at) {
            if !rounds.is_in_flight() {
                rounds.waiting_since = cx.now;
            }
            (rounds.started, rounds.started_at) = (rounds.wanted, cx.now);
            self.advance_confirmed(cx);
        }
        let widen_at = self.ask_for_round(cx);
        let start_at = (self.rounds.wanted > self.rounds.started).then_some(next_at);
        start_at.into_iter().chain(widen_at).min()
    }

    /// Asks the quickest bare majority, which halves the messages that reads cost in a group of
    /// three. Returns when the rest will be asked too.
    fn ask_for_round(&mut self, cx: &Context) -> Option<Duration> {
        let Role::Leader(leader) = &mut self.role else { return None };
        if !self.rounds.is_in_flight() {
            return None;
        }
        let voters = &self.log.members().voters;
        // The node's groups ask the same peer if they can, and so share a message.
        let is_other = |it: &Progress| Some(it.node) != cx.peers.quickest;
        leader.progress.sort_by_key(|it| (is_other(it), Reverse(it.round), it.round_turn));
        let mut widen_at = self.rounds.waiting_since + timing::ROUND_WIDENING;
        let others = leader.progress.iter_mut().filter(|member| voters.contains(&member.node));
        for (place, member) in others.enumerate() {
            if place < voters.len() / 2 {
                widen_at += cx.peers.round_trip(member.node) * 5 / 4;
            } else if cx.now < widen_at {
                return Some(widen_at);
            }
            member.urgent |= member.asked_round < self.rounds.started;
            member.asked_round = self.rounds.started;
        }
        None
    }
}
