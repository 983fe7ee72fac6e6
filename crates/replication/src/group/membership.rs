//! Changing who is in a group, and who leads it.
//!
//! The wanted voters are in the log, so any leader carries on. It changes one voter at a time, each
//! once the last change and an entry of its own term are committed, so that any two majorities
//! that can be in force together overlap. It never removes itself: it hands over first. While one
//! voter replaces another the two are a [swap](Members::swap), which ends before the next begins.
//!
//! A voter that is on its way out may have the last sound copy of something. Unless it has been
//! declared dead, it stays until the owner has found every wanted member whole.
//!
//! A node that restarts knows only what its checkpoint had committed, and would wait for a member
//! that has left since. So once a removal is committed, the leader logs the membership again.

use super::{RaftGroup, Role};
use crate::context::Context;
use crate::log::Payload;
use crate::message::Message;
use crate::steps::count;
use crate::{Base, LogId, Members, timing};
use std::time::Duration;
use tidewater_model::NodeId;

#[derive(Clone, Copy)]
pub(super) struct Handover {
    pub to: NodeId,
    give_up_at: Duration,
}

impl RaftGroup {
    pub fn set_wanted(&mut self, wanted: &[NodeId], cx: &Context) {
        if self.log.members().wanted != wanted {
            let members = Members { wanted: wanted.into(), ..self.log.members().clone() };
            self.append(Payload::Members(Box::new(members)), cx);
        }
    }

    fn restate_members(&mut self, cx: &Context) {
        self.append(Payload::Members(Box::new(self.log.members().clone())), cx);
    }

    pub(super) fn change_members(&mut self, cx: &Context) {
        let has_leavers = self.log.leavers_at(self.log.last().index).next().is_some();
        if (self.log.members().is_as_wanted() && !has_leavers)
            || self.is_written_off()
            || self.serving(cx).is_none()
            || self.log.members_changed_at() > self.commit
        {
            return;
        }
        if has_leavers {
            return self.restate_members(cx);
        }
        // A change that left no healthy majority could be neither committed nor undone.
        let is_workable = |next: &Members| next.is_majority(|voter| self.is_healthy(voter, cx));
        if let Some(next) = self.next_members(cx).filter(is_workable) {
            let Members { voters, learners, wanted, swap, .. } = &next;
            tracing::info!(group = %self.id, ?voters, ?learners, ?wanted, ?swap, "changing members");
            count("change_members");
            self.append(Payload::Members(Box::new(next)), cx);
        }
    }

    fn next_members(&self, cx: &Context) -> Option<Members> {
        let mut next = self.log.members().clone();
        let missing: Vec<_> =
            next.wanted.iter().copied().filter(|it| !next.voters.contains(it)).collect();
        if next.learners != missing {
            next.learners = missing;
        } else if let Some(pair) = next.swap.take() {
            // If both are wanted after all, both stay.
            if pair.iter().any(|node| !next.wanted.contains(node)) {
                let leaver = self.leaver(&pair, cx)?;
                next.voters.retain(|&node| node != leaver);
            }
        } else if let Some(slot) = missing.iter().position(|&node| self.is_healthy(node, cx)) {
            let joiner = next.learners.remove(slot);
            let unwanted = next.voters.iter().copied().filter(|it| !next.wanted.contains(it));
            let leaver = unwanted.min_by_key(|&it| (it == cx.config.me, self.is_healthy(it, cx)));
            next.swap = leaver.map(|leaver| [leaver, joiner]);
            next.voters.push(joiner);
        } else if next.voters.len() > next.wanted.len() {
            let leaver = self.leaver(&next.voters, cx)?;
            next.voters.retain(|&node| node != leaver);
        } else {
            return None;
        }
        Some(next)
    }

    /// Which of these voters may be removed now.
    fn leaver(&self, voters: &[NodeId], cx: &Context) -> Option<NodeId> {
        let (wanted, is_dead) = (&self.log.members().wanted, |it: &NodeId| cx.dead.contains(it));
        let is_replaced = wanted.iter().all(|it| self.whole.contains(it) || is_dead(it));
        let unwanted = voters.iter().filter(|it| !wanted.contains(it) && **it != cx.config.me);
        let needless = unwanted.filter(|it| is_replaced || is_dead(it));
        needless.copied().min_by_key(|&node| self.is_healthy(node, cx))
    }

    pub fn consider_handover(&mut self, cx: &mut Context) {
        let is_fit = self.fit_to_lead(cx);
        let Role::Leader(leader) = &mut self.role else { return };
        if let Some(handover) = leader.handover {
            if cx.now < handover.give_up_at {
                return;
            }
            count("handover_given_up");
            let retry =
                if cx.is_slow() { timing::SLOW_HANDOVER_RETRY } else { timing::HANDOVER_RETRY };
            (leader.handover, leader.next_handover_at) = (None, cx.now + retry);
        }
        let may_try = leader.ready && cx.now >= leader.next_handover_at;
        let is_willing = self.is_willing_to_lead(cx);
        let successor = may_try.then(|| self.ready_successor(is_willing, cx)).flatten();
        let could_stay = is_willing && self.log.members().wanted.contains(&cx.config.me);
        if self.put_off(successor.is_some() && could_stay, cx)
            || self.wind_down(successor.is_some(), cx)
        {
            return;
        }
        if let (Some(to), Role::Leader(leader)) = (successor, &mut self.role) {
            let time = if cx.is_slow() { timing::SLOW_HANDOVER } else { timing::HANDOVER };
            let give_up_at = cx.now + time + cx.peers.round_trip(to) * 4;
            leader.handover = Some(Handover { to, give_up_at });
        } else if !is_fit {
            count("unfit_to_lead");
            self.resign(None, cx);
        }
    }

    /// Returns whether a leader that would go only to even out the load should stay for now. Work
    /// that has outlasted a wind-down is worth more than that, so it waits for a quiet moment.
    fn put_off(&mut self, is_optional: bool, cx: &Context) -> bool {
        let Role::Leader(leader) = &mut self.role else { return false };
        if !is_optional {
            leader.put_off_until = None;
        } else if leader.winding_down.is_some_and(|since| cx.now >= since + timing::WIND_DOWN) {
            leader.put_off_until.get_or_insert(cx.now + timing::PUT_OFF);
        }
        let stays = self.has_unfinished && leader.put_off_until.is_some_and(|at| cx.now < at);
        if stays {
            leader.winding_down = None;
        }
        stays
    }

    /// A handover that was put off takes the first gap in the owner's work, however short that would be.
    pub fn set_unfinished(&mut self, has_unfinished: bool, cx: &Context) {
        let has_finished =
            std::mem::replace(&mut self.has_unfinished, has_unfinished) && !has_unfinished;
        if let Role::Leader(leader) = &mut self.role
            && has_finished
            && leader.put_off_until.is_some()
        {
            leader.winding_down.get_or_insert(cx.now);
        }
    }

    /// Returns whether a leader that is about to go should first let the owner finish its work.
    fn wind_down(&mut self, has_successor: bool, cx: &Context) -> bool {
        let may_finish = self.has_unfinished && self.is_sound(cx) && !self.is_hung(cx);
        let has_abdicated = self.has_abdicated(cx);
        let may_wait = (has_successor || has_abdicated) && may_finish;
        let Role::Leader(leader) = &mut self.role else { return false };
        let patience = match (has_abdicated, cx.is_slow()) {
            (true, _) => timing::LAST_WIND_DOWN,
            (_, true) => timing::SLOW_WIND_DOWN,
            _ => timing::WIND_DOWN,
        };
        let since = leader.winding_down.unwrap_or(cx.now);
        leader.winding_down =
            (may_wait && leader.ready && cx.now < since + patience).then_some(since);
        leader.winding_down.is_some()
    }

    fn ready_successor(&self, is_willing: bool, cx: &Context) -> Option<NodeId> {
        if !is_willing || cx.now < self.fresh_until {
            return self.successor(is_willing, Duration::ZERO, cx);
        }
        self.successor(true, timing::HANDOVER_HEALTH, cx).filter(|_| !self.awaits_heir)
    }

    /// Whether a follower could lead, and has been healthy for as long as `proof`.
    fn is_able(&self, node: NodeId, proof: Duration, cx: &Context) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        self.log.members().voters.contains(&node)
            && leader.member(node).is_some_and(|member| {
                member.may_lead && member.healthy_since.is_some_and(|at| cx.now >= at + proof)
            })
    }

    /// If this node leads, the followers that it could lend the group to.
    pub fn able_neighbours(&self, cx: &Context) -> Option<Vec<NodeId>> {
        let wanted = self.log.members().wanted.iter().copied();
        let able =
            wanted.filter(|it| self.is_able(*it, Duration::ZERO, cx) && cx.peers.is_nearby(*it));
        matches!(self.role, Role::Leader(_)).then(|| able.collect())
    }

    /// Who should lead instead, of those that have been healthy for as long as `proof`.
    pub fn successor(&self, is_fit: bool, proof: Duration, cx: &Context) -> Option<NodeId> {
        let members = self.log.members();
        let is_able = |node: &NodeId| self.is_able(*node, proof, cx);
        let has_lent =
            |node: &NodeId| cx.peers.vitals(*node).is_some_and(|it| it.lent.contains(&self.id));
        if !is_fit {
            members
                .wanted
                .iter()
                .chain(&members.voters)
                .copied()
                .filter(is_able)
                .min_by_key(has_lent)
        } else if let Some(heir) = cx.fitness.relief.heir(self.id) {
            Some(heir).filter(is_able)
        } else if members.wanted.contains(&cx.config.me) {
            // While the first is away, the second leads, even if a longer log won the election. But a
            // group that has been lent stays where its lender found room.
            let preferred = members.wanted.iter().copied().take_while(|node| *node != cx.config.me);
            preferred.take_while(|node| !has_lent(node)).find(is_able)
        } else {
            let is_due = members.learners.is_empty()
                || members.swap.is_some_and(|pair| pair.contains(&cx.config.me));
            members.wanted.iter().copied().find(is_able).filter(|_| is_due)
        }
    }

    /// Steps down once nothing is left in doubt, so that a handover fails no request.
    pub(super) fn finish_handover(&mut self, cx: &mut Context) {
        let Role::Leader(leader) = &self.role else { return };
        let Some(successor) = leader.handover.and_then(|it| leader.member(it.to)) else { return };
        let last = self.log.last().index;
        if self.taken == last && successor.synced == last && self.rounds.is_idle() {
            count("handover");
            self.resign(Some(successor.node), cx);
        }
    }

    /// Tells `node`, whose log ends at `last`, if it has missed its removal. Returns whether so.
    pub(super) fn tell_if_removed(&self, node: NodeId, last: LogId, cx: &mut Context) -> bool {
        let is_out = |it: &Members| !it.voters.is_empty() && !it.contains(node);
        if self.log.members_from(self.commit).all(is_out)
            && let Some(base) = self.log.base_at(self.commit).filter(|base| base.id >= last)
        {
            self.send(node, Message::Removed(base), cx);
            return true;
        }
        false
    }

    /// Whether the node joined on a call, got nothing, and has heard no more. It knows nobody who
    /// could tell it of a removal, and loses nothing by leaving until the next call.
    pub fn is_empty_and_uncalled(&self, cx: &Context) -> bool {
        self.log.members().voters.is_empty()
            && !self.is_being_copied
            && cx.now >= self.called_at + timing::UNCALLED
    }

    /// The news may be stale, but a node that was added again since has a later entry or has
    /// acknowledged nothing that counts.
    pub fn believes_removal(&self, base: &Base, cx: &Context) -> bool {
        self.log.last() <= base.id
            && !matches!(self.role, Role::Leader(_))
            && (self.called_from <= base.id || cx.now >= self.called_at + timing::ELECTION)
    }
}
