//! Elections. A pre-vote comes first, so that a node that was cut off disturbs nobody.

use super::{RaftGroup, Role};
use crate::context::Context;
use crate::message::{Campaign, Message, Vote};
use crate::steps::count;
use crate::timing;
use rand::Rng;
use std::{cmp::Reverse, time::Duration};
use tidewater_model::planted::planted;
use tidewater_model::{NodeId, Term};

pub(super) struct Candidate {
    pre_vote: bool,
    ballot: u64,
    votes: Vec<NodeId>,
}

impl RaftGroup {
    /// Waits for `wait`, and longer for every voter but `leader` that is preferred to this one.
    pub(super) fn postpone_election(
        &mut self,
        wait: Duration,
        leader: Option<NodeId>,
        cx: &mut Context,
    ) {
        let members = self.log.members();
        let preferred = members.wanted.iter().take_while(|&&node| node != cx.config.me);
        let rank = preferred.filter(|&&node| Some(node) != leader).count() as u32;
        let round_trip = self.round_trip(cx);
        self.election_at = cx.now + wait + round_trip + (timing::STAGGER + round_trip * 2) * rank;
        cx.wake_by(self.election_at);
    }

    pub(super) fn tick_election(&mut self, cx: &mut Context) {
        if cx.now >= self.election_at {
            self.stand_down(self.term, cx);
            self.campaign(true, cx);
        }
        cx.wake_by(self.election_at);
    }

    pub(super) fn campaign(&mut self, pre_vote: bool, cx: &mut Context) {
        let (me, last) = (cx.config.me, self.log.last());
        let retry = timing::CAMPAIGN_RETRY + self.round_trip(cx) * 2;
        self.election_at = cx.now + retry.mul_f32(cx.rng.random_range(1.0..2.0));
        let is_voter = self.log.members().voters.contains(&me);
        if !(is_voter && self.fit_to_lead(cx) && self.floor_allows(me, last, cx)) {
            // The answers may lower the floor, or say that this node was removed.
            return self.ask_everyone(cx);
        }
        let campaign = Campaign { pre_vote, term: self.term.next(), last, ballot: cx.rng.random() };
        if !pre_vote {
            count("election");
            self.stand_down(campaign.term, cx);
            self.voted_for = Some(me);
            // Two syncs lie ahead, which on a slow disk may outlast a short retry every time.
            self.election_at += timing::ELECTION;
        }
        self.role =
            Role::Candidate(Candidate { pre_vote, ballot: campaign.ballot, votes: vec![me] });
        for &voter in self.log.members().voters.iter().filter(|&&voter| voter != me) {
            self.send(voter, Message::Campaign(campaign), cx);
        }
        self.tally(cx);
    }

    pub(super) fn on_campaign(&mut self, from: NodeId, campaign: Campaign, cx: &mut Context) {
        if self.tell_if_removed(from, campaign.last, cx) {
            return;
        }
        (self.called_at, self.called_from) = (cx.now, campaign.last);
        self.meet(from, cx);
        if !campaign.pre_vote && campaign.term > self.term {
            self.stand_down(campaign.term, cx);
        }
        let is_current = campaign.last >= self.log.last() || planted("vote-for-a-short-log");
        let is_free = if campaign.pre_vote {
            campaign.term > self.term && !self.has_live_leader(cx)
        } else {
            campaign.term == self.term && self.voted_for.is_none_or(|node| node == from)
        };
        let granted = is_current && is_free && self.floor_allows(from, campaign.last, cx);
        if granted && !campaign.pre_vote {
            (self.voted_for, self.has_lost_majority) = (Some(from), false);
            self.promised = Some((from, campaign.ballot));
            self.stand_down(self.term, cx);
            self.postpone_election(timing::ELECTION, Some(from), cx);
            return self.keep_promise(cx);
        }
        let outranks = (campaign.last, Reverse(from)) > (self.log.last(), Reverse(cx.config.me));
        if granted && outranks && matches!(self.role, Role::Candidate(_)) {
            // Two whose pre-votes cross would grant each other's, and then split the real vote.
            count("gave_way");
            self.stand_down(self.term, cx);
        }
        let vote = Vote { term: self.term, ballot: campaign.ballot, granted };
        self.send(from, Message::Vote(vote), cx);
        if campaign.pre_vote && is_free && !is_current && matches!(self.role, Role::Follower(_)) {
            // The member whose turn it was can't win against this log, so don't wait for its turn to end.
            self.election_at = cx.now;
            cx.wake_by(cx.now);
        }
    }

    pub(super) fn keep_promise(&mut self, cx: &mut Context) {
        if let Some((candidate, ballot)) = self.promised.take_if(|_| self.synced.term == self.term)
        {
            let vote = Vote { term: self.term, ballot, granted: true };
            self.send(candidate, Message::Vote(vote), cx);
        }
    }

    pub(super) fn has_live_leader(&self, cx: &Context) -> bool {
        match &self.role {
            Role::Leader(_) => true,
            Role::Follower(it) => {
                it.leader.is_some()
                    && cx.now < it.heard_at.max(it.backlog_at) + timing::REFUSE_PRE_VOTES
            }
            Role::Candidate(_) => false,
        }
    }

    pub(super) fn on_vote(&mut self, from: NodeId, vote: Vote, cx: &mut Context) {
        if vote.term > self.term {
            return self.stand_down(vote.term, cx);
        }
        if let Role::Candidate(candidate) = &mut self.role
            && vote.granted
            && !self.write_off.shuts_out(from, cx)
            && vote.ballot == candidate.ballot
            && !candidate.votes.contains(&from)
        {
            candidate.votes.push(from);
            self.tally(cx);
        }
    }

    pub(super) fn tally(&mut self, cx: &mut Context) {
        let Role::Candidate(candidate) = &self.role else { return };
        if !self.log.members().is_majority(|voter| candidate.votes.contains(&voter)) {
            return;
        }
        if candidate.pre_vote {
            self.stand_down(self.term, cx);
            self.campaign(false, cx);
        } else if self.synced.term == self.term {
            self.become_leader(cx);
        }
    }

    /// What the node says may be queued behind the bytes that keep coming from it, so its silence deposes
    /// nobody. That confirms no read and commits no entry.
    pub fn on_backlog(&mut self, node: NodeId, cx: &mut Context) {
        match &mut self.role {
            Role::Follower(it)
                if it.leader == Some(node) && cx.now < it.heard_at + timing::LONGEST_BACKLOG =>
            {
                (it.owes_ack, it.backlog_at) = (true, cx.now);
                self.postpone_election(timing::ELECTION, Some(node), cx);
            }
            Role::Leader(leader) => leader.excuse_silence(node, cx.now),
            _ => {}
        }
    }

    /// A leader that is known to have stopped is as good as one that resigned.
    pub fn on_stopped(&mut self, node: NodeId, cx: &mut Context) {
        if matches!(&self.role, Role::Follower(it) if it.leader == Some(node)) {
            self.fresh_until = cx.now + timing::FRESH_LEADER;
            self.on_resign(self.term, None, cx);
        }
    }

    pub(super) fn on_resign(&mut self, term: Term, successor: Option<NodeId>, cx: &mut Context) {
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(leader) = follower.leader.take_if(|_| term == self.term) else { return };
        follower.successor = successor;
        match successor {
            Some(node) if node == cx.config.me => self.campaign(false, cx),
            Some(_) => {}
            None => self.postpone_election(Duration::ZERO, Some(leader), cx),
        }
    }
}
