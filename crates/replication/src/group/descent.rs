//! A member's part in keeping to one [incarnation](crate::incarnation) of the log.
//!
//! Every message names its sender's. None is acted on that comes from across a fork: the member on
//! the losing side first cuts its log back, or gives it up and is from then on an empty member.

use super::{RaftGroup, Role, Word};
use crate::context::Context;
use crate::incarnation::{History, LEAP, Verdict};
use crate::log::Payload;
use crate::message::{Floor, Message, Sender};
use crate::steps::count;
use crate::{IncarnationId, Index, LogId, Members};
use rand::Rng;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;
use tidewater_model::planted::planted;
use tidewater_model::{NodeId, Term, Timestamp};

/// Outlasts an election. A member that has been alone for longer can't say that its group serves.
const IN_TOUCH_FOR: Duration = Duration::from_secs(10);
/// A member that has no leader speaks several times within this.
pub(crate) const FRESH_FOR: Duration = Duration::from_secs(2);
/// An incarnation that has served nothing gives way to a member that it has needed for this long.
const INSIST_AFTER: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Descent {
    /// The incarnation that each peer last spoke from.
    peers: BTreeMap<NodeId, IncarnationId>,
    is_old_copy: bool,
    led_at: Duration,
    is_in_touch: bool,
    /// Each member's last entry that may hold a client's write, and when it said so.
    served: BTreeMap<NodeId, (LogId, Duration)>,
    /// While this member holds out: since when the others have kept asking for its vote.
    needed: Option<RangeInclusive<Duration>>,
}

/// What becomes of a message.
#[derive(PartialEq)]
pub(crate) enum Admission {
    Deliver,
    Drop,
    /// This node must give up its log.
    GiveUp,
}

impl RaftGroup {
    pub fn committed_id(&self) -> LogId {
        self.log.id_at(self.commit).expect("only committed entries are dropped")
    }

    pub fn history(&self) -> History {
        let is_refuted = self.descent.is_old_copy || self.is_written_off();
        let mut history = History::of(&self.log, self.committed_id(), is_refuted);
        history.is_serving = self.descent.is_in_touch
            && !is_refuted
            && self.word() == Word::Vouched
            && self.log.members().incarnation.is_vouched();
        if self.word() == Word::None && !is_refuted {
            let needed = self.descent.needed.as_ref();
            let insists = needed.is_some_and(|it| *it.end() >= *it.start() + INSIST_AFTER);
            history.held = if insists { history.served } else { self.held_by_most(history.served) };
        }
        history.testimony.clone_from(&self.rivals.testimony);
        history
    }

    /// The last entry up to `own` that a majority has, going by what they have just said.
    fn held_by_most(&self, own: LogId) -> LogId {
        let voters = &self.log.members().voters;
        let said = voters.iter().filter_map(|voter| Some(self.descent.served.get(voter)?.0));
        let alike = said.filter(|id| id.incarnation == own.incarnation);
        let mut ends: Vec<_> = alike.map(|id| id.min(own)).collect();
        ends.sort();
        ends.into_iter().nth_back(voters.len() / 2).unwrap_or_default()
    }

    /// The fork after which to keep entries that an incarnation lacks, until a witness has judged it.
    fn holds_out_from(&self, sender: &Sender) -> Option<LogId> {
        let other = sender.history.as_ref().filter(|_| self.word() == Word::None)?;
        self.history().alone_has_served_since(other)
    }

    /// Only a leader asks a witness. So the others get the floor that this member would have without
    /// those entries, and must give way to it if they can't elect one without its vote.
    fn hold_out(&mut self, from: NodeId, fork: LogId, message: &Message, cx: &mut Context) {
        match *message {
            Message::AskFloor { nonce } => {
                let last =
                    self.log.id_at(self.last_shared(fork)).expect("it is not before the commit");
                let floor = Floor { last, ..self.own_floor(nonce, cx) };
                cx.peers.send(from, self.id, Sender::without_a_log(), Message::Floor(floor));
            }
            Message::Campaign(_) => {
                let since = self.descent.needed.take().map_or(cx.now, |it| *it.start());
                self.descent.needed = Some(since..=cx.now);
            }
            _ => {}
        }
    }

    pub(super) fn review_touch(&mut self, cx: &Context) {
        if matches!(self.role, Role::Leader(_)) {
            self.descent.led_at = cx.now;
        }
        self.descent.is_in_touch = cx.now < self.called_at.max(self.descent.led_at) + IN_TOUCH_FOR;
        self.descent.served.retain(|_, (_, said_at)| cx.now < *said_at + FRESH_FOR);
        self.descent.needed.take_if(|it| cx.now >= *it.end() + FRESH_FOR);
        self.rivals.forget_the_silent(cx);
    }

    pub fn set_old_copy(&mut self, is_old_copy: bool) {
        self.descent.is_old_copy = is_old_copy;
    }

    /// Appends and their answers are many, so within one incarnation they only name it.
    pub(super) fn sender_of_appends(&self, to: NodeId) -> Sender {
        let incarnation = self.log.last().incarnation;
        let is_shared = self.descent.peers.get(&to) == Some(&incarnation);
        Sender { incarnation, history: (!is_shared).then(|| self.history()) }
    }

    pub(super) fn send(&self, to: NodeId, message: Message, cx: &mut Context) {
        let sender = match message {
            Message::Ack(_) => self.sender_of_appends(to),
            _ => Sender { incarnation: self.log.last().incarnation, history: Some(self.history()) },
        };
        cx.peers.send(to, self.id, sender, message);
    }

    pub(super) fn send_to_all(&self, message: &Message, cx: &mut Context) {
        let me = cx.config.me;
        for node in self.log.members().all().filter(|&node| node != me) {
            self.send(node, message.clone(), cx);
        }
    }

    pub fn admit(
        &mut self,
        from: NodeId,
        sender: &Sender,
        message: &Message,
        cx: &mut Context,
    ) -> Admission {
        self.descent.peers.insert(from, sender.incarnation);
        if let Some(history) = &sender.history {
            self.descent.served.insert(from, (history.served, cx.now));
            self.descent.served.insert(cx.config.me, (self.history().served, cx.now));
        }
        let verdict = match (&sender.history, message) {
            (_, Message::WrittenOff) => Verdict::Related,
            (Some(history), _) => self.history().judge(history),
            (None, _) if sender.incarnation == self.log.last().incarnation => Verdict::Related,
            // The sender is told of this log, and says more next time.
            (None, _) => Verdict::Prevail,
        };
        let run = if let Message::Parted { run } = message { *run } else { None };
        match verdict {
            Verdict::Related | Verdict::CutBack(_)
                if !matches!(message, Message::WrittenOff)
                    && let Some(fork) = self.holds_out_from(sender) =>
            {
                self.hold_out(from, fork, message, cx)
            }
            Verdict::Related => return Admission::Deliver,
            Verdict::Prevail => self.send(from, Message::Parted { run }, cx),
            Verdict::CutBack(fork) => {
                self.cut_back(fork, cx);
                return Admission::Deliver;
            }
            Verdict::GiveUp | Verdict::Dispute if self.write_off.shuts_out(from, cx) => {}
            Verdict::Dispute => {
                self.rivals.hear(from, cx);
                if !matches!(message, Message::Parted { .. }) {
                    self.send(from, Message::Parted { run: None }, cx);
                }
            }
            Verdict::GiveUp if run == Some(cx.peers.run()) => return Admission::GiveUp,
            Verdict::GiveUp => self.send(from, Message::Parted { run: Some(cx.peers.run()) }, cx),
        }
        Admission::Drop
    }

    fn cut_back(&mut self, fork: LogId, cx: &mut Context) {
        count("truncate");
        self.stand_down(self.term, cx);
        self.truncate(self.last_shared(fork));
    }

    fn last_shared(&self, fork: LogId) -> Index {
        self.log.last_up_to(fork.term, fork.index).max(self.commit)
    }

    /// The first entry of a term. Restating the members lets a node that starts from nothing learn
    /// them from the log.
    pub(super) fn open_term(&mut self, cx: &mut Context) {
        let mut members = self.log.members().clone();
        let may_repeat_ids = self.word() != Word::Vouched || self.log.last().index == 0;
        if may_repeat_ids && !planted("reuse-the-incarnation") {
            let id = IncarnationId(cx.rng.random_range(1..u64::MAX));
            members.incarnation = members.incarnation.child(id, self.log.last());
        }
        self.append(Payload::Members(Box::new(members)), cx);
    }

    pub fn record_vouching(&mut self, now: Timestamp, cx: &Context) {
        let members = self.log.members();
        if matches!(self.role, Role::Leader(_)) && !members.incarnation.is_vouched() {
            let mut members = Members::clone(members);
            members.incarnation.vouch(now, self.committed_id());
            self.append(Payload::Members(Box::new(members)), cx);
        }
    }

    /// Before a leap of 0.3.1, ids may be another history's too, so nobody is sent those entries.
    pub(super) fn trim_to_leap(&mut self) {
        let Some(covered) = self.log.id_at(self.checkpointed.min(self.synced.index)) else {
            return;
        };
        let start = self.log.start();
        if start.incarnation == IncarnationId(0) && covered.term.0 >= start.term.0 + LEAP {
            let before = self.log.last_up_to(Term(covered.term.0 - LEAP), covered.index);
            self.log.trim(before + 1);
        }
    }
}
