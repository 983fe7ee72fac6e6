//! Ingest and commit as a state machine with no I/O, clock or randomness of its own.
//!
//! A [`Node`] is one lake node. Its driver calls [`Node::step`] with each [`Input`], and with
//! [`Input::Tick`] about every [`TICK`], and carries out the [`Output`]s. Each output that asks for
//! something gets exactly one answering input, which reports a failure if it timed out. Any of them
//! may take effect although it was reported as failed, and later than that.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod claims;
mod committer;
mod fold;
mod ingester;
mod messages;
mod progress;
mod puts;
mod recent;
mod round;
mod store_check;
mod trials;
mod witness;

pub use claims::Claim;
pub use fold::{Draft, WRITER_TIME};
pub use messages::*;
pub use store_check::Trouble;
pub(crate) use store_check::behind_error;

use crate::manifest::{Head, ObjectId};
use committer::Committer;
use ingester::Ingester;
use puts::Puts;
use rand::{SeedableRng, rngs::StdRng};
use std::sync::Arc;
use std::time::Duration;
use store_check::StoreCheck;
use tidewater_model::lineage::{ClusterId, Heard, Sender};
use tidewater_model::planted::planted;
use tidewater_model::shipping::{LONGEST_WAIT, Receipt, Shipment};
use tidewater_model::{NodeId, Result, ShardId, SnapshotId};
use trials::Trials;
use witness::Witness;

pub const TICK: Duration = Duration::from_millis(50);
/// A node that has had no tick for this long was paused.
const PAUSE_TIME: Duration = Duration::from_secs(1);
const BEAT_TIME: Duration = Duration::from_millis(500);
const RETRY_TIME: Duration = Duration::from_millis(200);
/// An offer that waits this long sends its node to look at `head`. It or a put is then late.
const DOUBT_TIME: Duration = Duration::from_secs(1);
/// If `head` then stands still for this long, the node takes over as committer.
const TAKEOVER_TIME: Duration = Duration::from_secs(2);
const LONGEST_TAKEOVER_TIME: Duration = Duration::from_secs(12);
/// It also takes over if `head` goes on for this long without its offer, while the edges wait for the committer too.
const PASSED_OVER_TIME: Duration = Duration::from_secs(6);
/// How long a shipment may wait for its receipt before it is refused.
const PATIENCE: Duration = Duration::from_secs(14);
/// The same on a node that can't commit, whose shards are by then with another.
const STUCK_PATIENCE: Duration = Duration::from_secs(4);
/// How long a writer waits for the committer's answer.
pub const OFFER_TIME: Duration = Duration::from_secs(8);
/// On a slow store, times grow with the requests that they must cover. A commit puts its objects,
/// looks for `head` and puts it. An offer looks for its files first, and may wait for the commit
/// before its own. A round puts its files before that, and a shipment may wait for two rounds.
const REQUESTS_IN_COMMIT: u32 = 3;
const REQUESTS_IN_OFFER: u32 = 2 + 2 * REQUESTS_IN_COMMIT;
const REQUESTS_IN_SHIPMENT: u32 = 2 * (1 + REQUESTS_IN_OFFER);
/// Even an idle node looks at `head` this often, in case its committer was ousted unawares.
const READ_TIME: Duration = Duration::from_secs(5);

/// `Caller` is whatever the driver needs to answer a call.
#[derive(Debug)]
pub enum Input<Caller> {
    Tick,
    /// An edge's call. It gets one [`Output::Receipt`].
    Ship(Caller, Shipment),
    /// A writer's call. It gets one [`Output::Answer`].
    Offer(Caller, Offer),
    Beat(NodeId),
    /// An edge's or another lake node's word on what the store should have.
    Witness(Sender),
    /// Answers [`Output::Offer`], by its number.
    Answered(u64, Option<Arc<Bulletin>>),
    /// Answers [`Output::ReadHead`].
    Head(HeadRead),
    /// Answers [`Output::PutHead`] with the new tag, if the put is known to have succeeded.
    HeadPut(Option<Tag>),
    /// Answers [`Output::Load`].
    Loaded(ShardId, Option<Checkpoint>),
    /// Answers [`Output::Write`] with its files, in the same order.
    Written(ObjectId, Option<Vec<Written>>),
    /// Answers [`Output::TryPut`] with whether it succeeded.
    TriedPut(bool),
}

#[derive(Debug)]
pub enum HeadRead {
    Found(State, Tag),
    Absent,
    Failed,
}

#[derive(Debug)]
pub enum Output<Caller> {
    Receipt(Caller, Result<Receipt>),
    /// Look the records up, [`Claim::settle`] each, and then give the caller the receipt.
    Settle {
        caller: Caller,
        receipt: Receipt,
        doubts: Vec<Claim>,
    },
    /// `None` says nothing about the offer's fate.
    Answer(Caller, Option<Arc<Bulletin>>),
    /// Call a node, which may be this one, with [`Input::Offer`].
    Offer {
        to: NodeId,
        number: u64,
        offer: Offer,
    },
    /// Send a node, which may be this one, an [`Input::Beat`]. It may be lost.
    Beat(NodeId),
    ReadHead,
    PutHead(Commit),
    /// Read `head`, and the shard's watermarks in that snapshot.
    Load(ShardId),
    /// Store a fresh file for each of these shards, in one object. The records are in order of database and LSN.
    Write {
        id: ObjectId,
        files: Vec<(ShardId, Vec<Taken>)>,
    },
    /// Put a small object that nothing reads.
    TryPut,
}

pub struct Node<Caller> {
    me: NodeId,
    rng: StdRng,
    ingester: Ingester<Caller>,
    committer: Committer<Caller>,
    store_check: StoreCheck,
    witness: Witness<Caller>,
    /// The committer that the newest `head` seen names, and that snapshot.
    known: Option<(NodeId, SnapshotId)>,
    /// The number of the offer in flight.
    offering: Option<u64>,
    offers_sent: u64,
    next_offer: Duration,
    unanswered_since: Option<Duration>,
    /// Since when reads have shown the same `head` while an offer waited.
    stalled_since: Option<Duration>,
    /// Since when the committer has been seen to commit without the offer that waits.
    passed_over_since: Option<Duration>,
    reading: bool,
    last_read: Option<Duration>,
    /// A node that can't use the store stops beating, and so loses its shards.
    store_works: bool,
    puts: Puts,
    trials: Trials,
    /// Nor does one beat that edges can't reach, if they reach another.
    pub stands_aside: bool,
    next_beat: Duration,
    last_step: Option<Duration>,
}

impl<Caller> Node<Caller> {
    /// `shards` counts only if the lake is still to be made.
    pub fn new(me: NodeId, cluster: ClusterId, shards: u32, seed: u64) -> Self {
        Self {
            me,
            rng: StdRng::seed_from_u64(seed),
            ingester: Ingester::new(me),
            committer: Committer::new(me, cluster, shards),
            store_check: StoreCheck::new(cluster),
            witness: Witness::new(),
            known: None,
            offering: None,
            offers_sent: 0,
            next_offer: Duration::ZERO,
            unanswered_since: None,
            stalled_since: None,
            passed_over_since: None,
            reading: false,
            last_read: None,
            store_works: false,
            puts: Puts::default(),
            trials: Trials::default(),
            stands_aside: false,
            next_beat: Duration::ZERO,
            last_step: None,
        }
    }

    /// Why the lake has stopped, as of the last read of `head`.
    pub fn trouble(&self) -> Option<&Trouble> {
        self.store_check.trouble.as_ref()
    }

    /// The highest snapshot that this node has heard of.
    pub fn heard(&self) -> Heard {
        self.store_check.highest()
    }

    /// Whether it has met a group that was founded by 0.2.0 or earlier.
    pub fn is_inherited(&self) -> bool {
        self.store_check.is_inherited
    }

    /// What the edges or other nodes have heard of.
    pub fn hear(&mut self, heard: Heard) {
        self.store_check.hear(heard);
    }

    /// Makes the ids jump in this node's next commit, as they do in its first.
    pub fn owe_a_jump(&mut self) {
        self.committer.has_committed = false;
    }

    pub fn step(&mut self, input: Input<Caller>, now: Now, out: &mut Vec<Output<Caller>>) {
        let earlier = out.len();
        self.discount_a_pause(now);
        match input {
            Input::Tick => {}
            Input::Ship(caller, Shipment { sender: Some(sender), is_question: true, .. }) => {
                self.store_check.meet(&sender);
                self.witness.ask(caller, sender, now);
            }
            Input::Ship(caller, shipment) => {
                shipment.sender.iter().for_each(|sender| self.witness.meet(sender));
                shipment.sender.iter().for_each(|sender| self.store_check.meet(sender));
                if let Some(report) = Report::of(&shipment) {
                    self.committer.progress.hear(&report, now.elapsed);
                }
                match self.trouble() {
                    Some(trouble) => out.push(Output::Receipt(caller, Err(trouble.error.clone()))),
                    None => self.ingester.ship(caller, shipment, now, out),
                }
            }
            Input::Offer(caller, offer) => {
                offer.senders.iter().for_each(|sender| self.store_check.meet(sender));
                self.committer.offer(caller, offer, now, out);
            }
            Input::Witness(sender) => self.store_check.doubt(sender),
            Input::Beat(from) => self.committer.hear(from, now),
            Input::Answered(number, bulletin) => self.answered(number, bulletin, now, out),
            Input::Head(read) => self.head_read(read, now, out),
            Input::HeadPut(tag) => {
                self.puts.end(None, tag.is_some(), now.elapsed);
                // Whatever came of it, `head` says who commits now.
                if tag.is_none() || self.known.is_none_or(|(committer, _)| committer != self.me) {
                    self.last_read = self.last_read.filter(|_| tag.is_none());
                    self.known = None;
                }
                self.committer.put_done(tag, now, out);
            }
            Input::Loaded(shard, checkpoint) => {
                self.store_works &= checkpoint.is_some();
                self.ingester.loaded(shard, checkpoint);
            }
            Input::Written(id, written) => {
                self.puts.end(Some(id), written.is_some(), now.elapsed);
                self.store_works &= written.is_some();
                self.ingester.written(id, written, now);
            }
            Input::TriedPut(is_stored) => self.trials.end(is_stored, now.elapsed),
        }
        self.try_store(now, out);
        self.release_shipments(now, out);
        self.ingester.advance(now, &mut self.rng, out);
        self.check_base(out);
        self.committer.replaces_a_lake = self.store_check.highest() == Heard::OF_SOME_LAKE;
        self.committer.by_the_store = REQUESTS_IN_OFFER * self.trials.latency(now.elapsed);
        self.committer.advance(now, &mut self.rng, out);
        self.reach_committer(now, out);
        self.witness.answer(self.heard(), self.trouble().is_none(), now, out);
        self.watch_head(now, out);
        for output in &out[earlier..] {
            match output {
                Output::Write { id, .. } => self.puts.begin(Some(*id), now.elapsed),
                Output::PutHead(_) => self.puts.begin(None, now.elapsed),
                _ => {}
            }
        }
    }

    /// Time in which this node stood still says nothing about the store. If it counted, the node
    /// would take the store for slow, and would be late to replace a committer that has died.
    fn discount_a_pause(&mut self, now: Now) {
        let gap = self.last_step.replace(now.elapsed).map(|last| now.elapsed.saturating_sub(last));
        if let Some(pause) = gap.filter(|gap| *gap >= PAUSE_TIME) {
            self.puts.discount(pause);
            self.trials.discount(pause);
        }
    }

    /// How long a writer on this node should now wait for the committer's answer.
    pub fn offer_time(&self, now: Now) -> Duration {
        OFFER_TIME.max(REQUESTS_IN_OFFER * self.trials.latency(now.elapsed))
    }

    /// A commit takes two puts, so a slow store is no sign that the committer is gone.
    fn takeover_time(&self, now: Now) -> Duration {
        let by_puts =
            (3 * self.puts.slowest(now.elapsed)).clamp(TAKEOVER_TIME, LONGEST_TAKEOVER_TIME);
        by_puts.max((1 + REQUESTS_IN_COMMIT) * self.trials.latency(now.elapsed))
    }

    fn try_store(&mut self, now: Now, out: &mut Vec<Output<Caller>>) {
        let is_late = self.has_waited(DOUBT_TIME, now)
            || now.elapsed.checked_sub(DOUBT_TIME).is_some_and(|it| self.puts.any_since(it));
        // A node that has stopped writes nothing, as the bucket may be another cluster's.
        if self.trouble().is_none() && self.trials.begin(is_late, now.elapsed) {
            out.push(Output::TryPut);
        }
    }

    fn release_shipments(&mut self, now: Now, out: &mut Vec<Output<Caller>>) {
        let latency = self.trials.latency(now.elapsed);
        let store_answers = self.store_works && self.trials.store_takes_puts(now.elapsed);
        let too_long = (DOUBT_TIME + self.takeover_time(now)).max(REQUESTS_IN_OFFER * latency);
        let patience = match store_answers && !self.has_waited(too_long, now) {
            true => (REQUESTS_IN_SHIPMENT * latency).clamp(PATIENCE, LONGEST_WAIT),
            false => STUCK_PATIENCE,
        };
        self.ingester.store_works =
            store_answers && !self.puts.has_last_failed() && self.trouble().is_none();
        self.ingester.release(patience, now, out);
    }

    /// Nothing is built on a `head` that lacks what somebody has heard of.
    fn check_base(&mut self, out: &mut Vec<Output<Caller>>) {
        let doubter =
            self.committer.doubter(|head, sender| self.store_check.suspects(head, sender));
        if let Some(sender) = doubter.filter(|_| !planted("commit-behind-the-edges")) {
            self.store_check.doubt(sender.clone());
        }
        if self.store_check.is_in_doubt() {
            self.committer.stop(out);
        }
    }

    fn answered(
        &mut self,
        number: u64,
        bulletin: Option<Arc<Bulletin>>,
        now: Now,
        out: &mut Vec<Output<Caller>>,
    ) {
        if self.offering.take_if(|offering| *offering == number).is_none() {
            return;
        }
        match bulletin {
            Some(bulletin) => {
                (self.unanswered_since, self.stalled_since) = (None, None);
                self.passed_over_since = None;
                self.store_check.hear(Heard { snapshot: bulletin.snapshot, time: bulletin.time });
                self.witness.see_bulletin(&bulletin);
                self.ingester.answered(bulletin, now, out);
            }
            None => self.next_offer = now.elapsed + RETRY_TIME,
        }
    }

    fn head_read(&mut self, read: HeadRead, now: Now, out: &mut Vec<Output<Caller>>) {
        (self.reading, self.last_read) = (false, Some(now.elapsed));
        self.witness.end_read(!matches!(read, HeadRead::Failed));
        self.store_works = !matches!(read, HeadRead::Failed);
        match &read {
            _ if planted("commit-behind-the-edges") => {}
            HeadRead::Found(state, _) => self.store_check.judge(&state.head),
            HeadRead::Absent => self.store_check.judge(&Head::default()),
            HeadRead::Failed => {}
        }
        if self.trouble().is_some() {
            return (self.known, self.stalled_since) = (None, None);
        }
        match &read {
            HeadRead::Found(state, _) => self.witness.see_head(&state.head),
            HeadRead::Absent => self.witness.see_head(&Head::default()),
            HeadRead::Failed => {}
        }
        let (state, tag) = match read {
            HeadRead::Found(state, tag) => (state, tag),
            HeadRead::Absent => return self.committer.act(State::default(), None, now),
            HeadRead::Failed => return self.stalled_since = None,
        };
        if self.unanswered_since.is_some() {
            self.ingester.learn(Bulletin::of(&state).into());
        }
        let seen = (state.head.committer, state.head.snapshot);
        let before = self.known.replace(seen);
        if before.is_none_or(|(committer, _)| committer != seen.0) {
            (self.offering, self.next_beat, self.passed_over_since) = (None, now.elapsed, None);
        } else if before != Some(seen) && self.unanswered_since.is_some() {
            self.passed_over_since.get_or_insert(now.elapsed);
        }
        if before != Some(seen) || self.stalled_since.is_none() {
            self.stalled_since = self.unanswered_since.and(Some(now.elapsed));
        }
        let stalled =
            self.stalled_since.is_some_and(|since| now.elapsed >= since + self.takeover_time(now));
        let is_relieved = |node| state.head.is_relieved(node, now.wall);
        let is_fit = self.is_able(now) && !is_relieved(self.me);
        if seen.0 == self.me || stalled || is_fit && is_relieved(seen.0) {
            self.committer.act(state, Some(tag), now);
        } else if is_fit && before != Some(seen) && self.is_passed_over_by(seen.0, now) {
            self.committer.ousts = Some(seen.0).filter(|_| !self.committer.is_acting());
            self.committer.act(state, Some(tag), now);
        } else {
            self.committer.yield_to(&state, out);
        }
    }

    /// A committer that hears too little of the others keeps all shards, and can't find that it is the slow one. If
    /// this node were the slow one, the edges would not be waiting for the committer.
    fn is_passed_over_by(&self, committer: NodeId, now: Now) -> bool {
        let time = PASSED_OVER_TIME.max(self.committer.by_the_store);
        self.passed_over_since.is_some_and(|since| now.elapsed >= since + time)
            && self.committer.progress.is_late(committer, now.elapsed)
    }

    fn is_able(&self, now: Now) -> bool {
        self.store_works && !self.stands_aside && !self.puts.are_failing(now.elapsed)
    }

    fn reach_committer(&mut self, now: Now, out: &mut Vec<Output<Caller>>) {
        let Some((to, _)) = self.known else { return };
        if self.is_able(now) && now.elapsed >= self.next_beat {
            self.next_beat = now.elapsed + BEAT_TIME;
            out.push(Output::Beat(to));
        }
        if let Some(offer) = self.ingester.offer()
            && self.offering.is_none()
            && now.elapsed >= self.next_offer
        {
            self.offers_sent += 1;
            self.offering = Some(self.offers_sent);
            self.unanswered_since.get_or_insert(now.elapsed);
            out.push(Output::Offer { to, number: self.offers_sent, offer: offer.clone() });
        }
    }

    /// Whether the offer has gone unanswered for this long.
    fn has_waited(&self, time: Duration, now: Now) -> bool {
        self.unanswered_since.is_some_and(|since| now.elapsed >= since + time)
    }

    fn watch_head(&mut self, now: Now, out: &mut Vec<Output<Caller>>) {
        let doubting = self.has_waited(DOUBT_TIME, now) || self.store_check.is_in_doubt();
        let urgent =
            doubting || self.witness.wants_read() || self.known.is_none() || !self.store_works;
        let wait = if urgent { RETRY_TIME } else { READ_TIME };
        if !self.reading && self.last_read.is_none_or(|last| now.elapsed >= last + wait) {
            self.reading = true;
            self.store_check.begin_read();
            self.witness.begin_read();
            out.push(Output::ReadHead);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::Timestamp;

    /// The time to take over, after a commit of eight seconds during which the node had so many ticks.
    fn takeover_time_after(ticks: u32) -> Duration {
        let mut node = Node::<()>::new(NodeId(1), ClusterId::default(), 1, 0);
        let at = |elapsed| Now { wall: Timestamp::default(), elapsed };
        node.puts.begin(None, Duration::ZERO);
        (0..ticks).for_each(|tick| node.step(Input::Tick, at(tick * TICK), &mut Vec::new()));
        let end = at(160 * TICK);
        node.step(Input::HeadPut(None), end, &mut Vec::new());
        node.takeover_time(end)
    }

    #[test]
    fn a_slow_store_puts_off_a_takeover_but_a_pause_of_the_node_does_not() {
        assert_eq!(takeover_time_after(160), LONGEST_TAKEOVER_TIME);
        assert_eq!(takeover_time_after(1), TAKEOVER_TIME);
    }
}
