//! Following: taking a leader's entries, and acknowledging them once they are synced.

use super::{RaftGroup, Role, Trust, Word};
use crate::context::Context;
use crate::log::Entry;
use crate::message::{Ack, Append, Message};
use crate::steps::count;
use crate::{Index, LogId, Round, timing};
use std::time::Duration;
use tidewater_model::NodeId;
use tidewater_model::planted::planted;

/// Lasts for one term at most.
#[derive(Default)]
pub(super) struct Follower {
    pub leader: Option<NodeId>,
    /// Whom the last leader handed over to.
    pub successor: Option<NodeId>,
    pub heard_at: Duration,
    /// When the leader's link was last busy with earlier messages.
    pub backlog_at: Duration,
    pub owes_ack: bool,
    /// It has all that was committed when the leader last spoke.
    pub is_level: bool,
    /// The log is known to be the leader's up to here.
    verified: Index,
    round: Round,
    rejected: Option<(u32, LogId)>,
}

impl RaftGroup {
    pub(super) fn on_append(
        &mut self,
        from: NodeId,
        append: Append,
        entries: Vec<Entry>,
        cx: &mut Context,
    ) {
        if append.term < self.term {
            let ack = Ack {
                term: self.term,
                round: Round::default(),
                synced: 0,
                counts: false,
                may_lead: false,
                needs_leader: false,
                trust: Trust::default(),
                rejected: None,
            };
            return self.send(from, Message::Ack(ack), cx);
        }
        if append.term > self.term || !matches!(self.role, Role::Follower(_)) {
            self.stand_down(append.term, cx);
        }
        if std::mem::take(&mut self.has_lost_majority) {
            cx.note_ousted();
        }
        (self.called_at, self.called_from) = (cx.now, LogId::end_of(append.term));
        self.meet(from, cx);
        let outcome = self.take_entries(append.previous, entries);
        self.postpone_election(timing::ELECTION, Some(from), cx);

        let Role::Follower(follower) = &mut self.role else { unreachable!("it just stood down") };
        (follower.leader, follower.heard_at) = (Some(from), cx.now);
        follower.round = follower.round.max(append.round);
        follower.owes_ack |= append.urgent || outcome.is_err() || planted("ack-before-sync");
        match outcome {
            Ok(end) => follower.verified = follower.verified.max(end),
            Err(instead) => {
                follower.rejected = follower.rejected.max(Some((append.attempt, instead)))
            }
        }
        follower.is_level = follower.verified >= append.commit;
        self.vouching.yields_to(from, append.trust);
        if follower.is_level {
            let is_answered = !self.vouching.doubts || append.heard_run == Some(cx.peers.run());
            let most = if is_answered { Word::Vouched } else { Word::Doubted };
            self.vouching.take(append.trust.word.min(most));
        }
        let commit = append.commit.min(follower.verified);
        self.everywhere = append.everywhere;
        self.commit_to(commit, cx);
    }

    /// An entry is committed if a later one of its own term is, since one leader made both.
    pub fn learn_committed(&mut self, committed: &[LogId], cx: &mut Context) {
        let held =
            |end: &LogId| self.log.last_that_may_match(*end).filter(|id| id.term == end.term);
        let last = committed.iter().filter_map(held).max();
        if let Some(last) = last.filter(|_| !matches!(self.role, Role::Leader(_))) {
            self.commit_to(last.index, cx);
        }
    }

    /// Returns the index up to which the log is now the leader's, or an entry to try after instead.
    fn take_entries(&mut self, previous: LogId, entries: Vec<Entry>) -> Result<Index, LogId> {
        if !self.log.contains(previous) {
            return Err(self.log.last_that_may_match(previous).unwrap_or(self.log.start()));
        }
        let mut last = previous;
        for entry in entries {
            let next = entry.id_after(last);
            match self.log.id_at(next.index) {
                Some(id) if id == next => {}
                // Only a deposed leader, heard before the floor raised the term, can ask for this.
                Some(id) if id.index <= self.commit => break,
                Some(_) => {
                    count("truncate");
                    self.truncate(last.index);
                    self.log.push(entry);
                }
                None => _ = self.log.push(entry),
            }
            last = next;
        }
        Ok(last.index)
    }

    pub(super) fn flush_follower(&mut self, cx: &mut Context) {
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(leader) = follower.leader.filter(|_| std::mem::take(&mut follower.owes_ack))
        else {
            return;
        };
        let synced = if planted("ack-before-sync") { Index::MAX } else { self.synced.index };
        let ack = Ack {
            term: self.term,
            round: follower.round,
            synced: follower.verified.min(synced),
            rejected: follower.rejected.take(),
            counts: self.counts_for(leader, cx),
            may_lead: self.is_willing_to_lead(cx) && cx.fitness.is_warm(),
            trust: self.trust(cx),
            needs_leader: self.log.members().all().any(|node| self.write_off.shuts_out(node, cx)),
        };
        self.send(leader, Message::Ack(ack), cx);
    }
}
