//! Takes a peer's messages, and answers for the groups that this node doesn't have.

use super::{Raft, Unlogged};
use crate::group::{Admission, FRESH_FOR, floor_after_leaving};
use crate::incarnation::{History, Verdict};
use crate::log::{Entry, Log};
use crate::message::{Message, Sender};
use crate::shared_log::{Extract, Record};
use crate::steps::count;
use crate::{Base, Event, Index, LogId, Post};
use tidewater_model::home::Dispute;
use tidewater_model::{GroupId, NodeId, Term};

impl Raft {
    /// Takes this loop's part of a peer's batch, from [`Deal::sort`](crate::Deal::sort).
    pub fn receive(&mut self, Post { to, from, messages, note, vitals }: Post) {
        assert_eq!(to, self.id, "a post is for one loop");
        // It comes first, since the messages may tell what a silence has cost this node.
        let has_clock_news = self.cx.watch.lock().hear(from, note, vitals, self.time);
        for (group, sender, message, entries) in messages {
            if self.review_leaving(from, group, &sender, &message) == Admission::Drop {
                continue;
            }
            match self.with(group, |it, cx| it.admit(from, &sender, &message, cx)) {
                None | Some(Admission::Deliver) => self.deliver(from, group, message, entries),
                Some(Admission::Drop) => {}
                Some(Admission::GiveUp) => self.give_up(group),
            }
        }
        if has_clock_news {
            self.cx.watch.note_change();
            self.cx.follow_watch();
        }
    }

    /// A removal from a history that the group has left binds nobody.
    fn review_leaving(
        &mut self,
        from: NodeId,
        id: GroupId,
        sender: &Sender,
        message: &Message,
    ) -> Admission {
        let Some(base) = self.left.get(&id).filter(|it| !it.members.voters.is_empty()) else {
            return Admission::Deliver;
        };
        let then = || History::of(&Log::after(base.clone()), base.id, false);
        let (is_out, parted) = (!self.groups.contains_key(&id), Message::Parted { run: None });
        match sender.history.as_ref().map(|history| then().judge(history)) {
            Some(Verdict::GiveUp) => self.forget_leaving(id),
            // A floor from the wrong history would bar every candidate of the right one.
            Some(Verdict::Dispute) if is_out => {
                self.rivals_of_left.insert((id, from), self.cx.now);
                if !matches!(message, Message::Parted { .. }) {
                    let sender = Sender { incarnation: base.id.incarnation, history: Some(then()) };
                    self.cx.peers.send(from, id, sender, parted);
                }
                return Admission::Drop;
            }
            None if is_out => self.cx.peers.send(from, id, Sender::without_a_log(), parted),
            _ => {}
        }
        Admission::Deliver
    }

    /// Those of its groups, and those of groups that it has left in a history that the others dispute.
    pub fn disputes(&self) -> Vec<Dispute> {
        let of_left = self.left.iter().filter_map(|(&group, base)| {
            let rivals = self.rivals_of_left.iter();
            let rivals =
                rivals.filter(|((of, _), at)| *of == group && self.cx.now < **at + FRESH_FOR);
            let rivals = Vec::from_iter(rivals.map(|((_, rival), _)| *rival));
            let vouched_at = base.members.incarnation.vouched_at;
            (!rivals.is_empty()).then_some(Dispute { group, rivals, vouched_at })
        });
        self.groups.values().filter_map(|slot| slot.group.dispute()).chain(of_left).collect()
    }

    fn give_up(&mut self, group: GroupId) {
        tracing::warn!(%group, "this node's log is of a history that the group has left");
        count("parted");
        let slot = &self.groups[&group];
        let log = Extract::of(&slot.group, &slot.founders);
        let served = slot.group.history().served;
        self.drop_group(group, None);
        self.cx.events.push_back(Event::Parted { group, log, served });
    }

    fn deliver(&mut self, from: NodeId, id: GroupId, message: Message, entries: Vec<Entry>) {
        let left = self.left.get(&id);
        let since = left.map_or(LogId::default(), |base| base.id);
        // A node that was added again speaks from its removal until its new log has passed that.
        let is_out = self.group(id).is_none_or(|group| group.log.last() < since);
        match message {
            Message::Removed(base) => {
                if self.group(id).is_some_and(|group| group.believes_removal(&base, &self.cx)) {
                    self.leave(id, Some(base));
                }
            }
            Message::AskFloor { nonce } if is_out => {
                let mut floor = floor_after_leaving(nonce, left);
                floor.term = floor.term.max(self.term(id));
                floor.trust.run = self.cx.peers.run();
                self.cx.peers.send(from, id, Sender::without_a_log(), Message::Floor(floor));
                self.point_onwards(from, id);
            }
            Message::Campaign(campaign) if is_out && campaign.last < since => {
                self.point_onwards(from, id);
            }
            _ => {
                let is_called = match &message {
                    Message::Append(append) => append.commit >= since.index,
                    other => matches!(other, Message::Campaign(_)),
                };
                if is_called && !self.groups.contains_key(&id) {
                    count("join");
                    self.join(id, &[]);
                }
                self.with(id, |group, cx| group.receive(from, message, entries, cx));
            }
        }
    }

    /// Tells `node` if it was out of the group by the time that this one left.
    fn point_onwards(&mut self, node: NodeId, id: GroupId) {
        if let Some(base) = self.left.get(&id).filter(|base| !base.members.contains(node)) {
            self.cx.peers.send(node, id, Sender::without_a_log(), Message::Removed(base.clone()));
        }
    }

    /// Leaves a group that nobody needs any more. The removal outranks every log, so a member that
    /// is still running can't bring this node back in.
    pub fn dissolve(&mut self, group: GroupId) {
        if self.groups.contains_key(&group) {
            let id =
                LogId { term: Term(Index::MAX / 2), index: Index::MAX / 2, ..LogId::default() };
            self.leave(group, Some(Base { id, ..Base::default() }));
        }
    }

    /// The groups that this node has left, each with the entry that left it out.
    pub fn left(&self) -> impl Iterator<Item = (GroupId, LogId)> {
        self.left.iter().map(|(group, base)| (*group, base.id))
    }

    /// For a group whose log is no longer the one that this node left.
    pub fn forget_leaving(&mut self, group: GroupId) {
        match self.left.remove(&group) {
            Some(_) if self.groups.contains_key(&group) => self.record_group(group),
            Some(_) => self.record(Record::Left { group, base: None }),
            None => {}
        }
    }

    /// Drops this node's log of a group, which it then joins again as if its disk had been emptied.
    pub fn start_empty(&mut self, group: GroupId) {
        self.drop_group(group, None);
        self.cx.events.push_back(Event::Removed { group });
    }

    pub(super) fn leave(&mut self, group: GroupId, base: Option<Base>) {
        tracing::info!(%group, "removed from the group");
        count("leave");
        self.drop_group(group, base);
        self.cx.events.push_back(Event::Removed { group });
    }

    fn drop_group(&mut self, group: GroupId, base: Option<Base>) {
        self.groups.remove(&group);
        self.writing.retain(|&id| id != group);
        let base = self.left.remove(&group).into_iter().chain(base).max_by_key(|base| base.id);
        self.unlogged.push(Unlogged::Cut(group, 0));
        self.record(Record::Left { group, base: base.clone() });
        self.left.extend(base.map(|base| (group, base)));
    }
}
