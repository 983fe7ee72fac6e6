//! A leader's search for a witness that its group is no old copy, once most members have restarted.
//!
//! All lake nodes are asked, and one that knows of later writes outweighs the rest. Silence proves
//! nothing, so the group waits for as long as it takes. The lake's word is sure if a node has just read
//! `head`, or if all have answered. A node that answers from memory may be out of date, and a member
//! that never stopped may have been cut off, so their word counts only once the catalog has answered,
//! and its members remember no write that the group lacks.

use crate::env::{Env, Output, ShipmentId};
use crate::replica::Replica;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::lineage::Rift;
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{GroupId, SnapshotId, Timestamp};
use tidewater_replication::Word;

/// A lake node that takes longer than this counts as out of reach.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Vouching {
    began: Duration,
    /// When the last mark that was checked had arrived.
    checked: Option<Duration>,
    round: Option<Round>,
    next_round: Duration,
    /// When the lake vouched. The catalog may have had to wait for it too, so its time starts then.
    witnessed: Option<Duration>,
    /// A witness that may be out of date had no objection in the last round.
    is_half_witnessed: bool,
}

struct Round {
    asked: Duration,
    /// The group's time then.
    as_of: Timestamp,
    unanswered: BTreeSet<u64>,
    /// The highest snapshot that the group or any lake node has heard of.
    heard: SnapshotId,
    /// The highest by which a lake node found nothing amiss.
    judged_by: Option<SnapshotId>,
    /// How many lake nodes have yet to find nothing amiss. One that has just read `head` speaks for all.
    unconvinced: usize,
}

impl Vouching {
    pub fn new(env: &Env) -> Self {
        Self { began: env.now.steady, ..Self::default() }
    }

    /// The mark that the group has left with others, once each time that it arrives.
    pub fn new_mark(&mut self, env: &Env, group: GroupId) -> Option<Timestamp> {
        let (arrived, mark) = *env.marks.get(&group)?;
        (self.checked.replace(arrived) != Some(arrived)).then_some(mark)
    }

    /// Asks when that is due, and returns whether the group has been vouched for.
    pub fn upkeep(&mut self, env: &mut Env, replica: &Replica) -> bool {
        let is_over =
            |it: &mut Round| it.unanswered.is_empty() || env.since(it.asked) >= ANSWER_TIME;
        let has_stayed = env.raft.word(replica.id) == Word::Doubted;
        if let Some(round) = self.round.take_if(is_over) {
            let stands_in =
                env.raft.has_been_watched(replica.id) && env.since(self.began) >= ANSWER_TIME;
            let is_judged = round.judged_by >= Some(round.heard);
            self.witnessed = (is_judged && round.unconvinced == 0).then_some(env.now.steady);
            self.is_half_witnessed = is_judged || stands_in;
        }
        if self.witnessed.is_none() && self.round.is_none() && env.now.steady >= self.next_round {
            self.next_round = env.now.steady + ASK_EVERY;
            self.round = Some(ask(env, replica));
        }
        // A node that never stopped may have read the mark long ago.
        let is_checked = self.checked.is_some_and(|at| !has_stayed || at >= self.began);
        let (group, state) = (replica.id, &replica.state);
        let is_lost =
            |mark: &_| state.lineage.sender(group, state.time, state.retired).has_lost(*mark);
        self.is_half_witnessed && is_checked && !env.recent_marks.get(&group).is_some_and(is_lost)
            || self.witnessed.is_some_and(|at| env.since(at) >= env.config.catalog_wait)
    }

    /// Takes a receipt that may be a lake node's answer. Returns its objection, and when the
    /// question was asked by the group's time.
    pub fn hear(&mut self, number: u64, receipt: Option<&Receipt>) -> Option<(Rift, Timestamp)> {
        let round = self.round.as_mut()?;
        let receipt = round.unanswered.take(&number).and(receipt)?;
        if let Some(rift) = receipt.rift.filter(|rift| rift.stops_the_group()) {
            return self.round.take().map(|round| (rift, round.as_of));
        }
        round.heard = round.heard.max(receipt.heard.snapshot);
        round.judged_by = round.judged_by.max(receipt.judged_by);
        if receipt.judged_by.is_some() {
            let speaks_for = if receipt.has_read_head { usize::MAX } else { 1 };
            round.unconvinced = round.unconvinced.saturating_sub(speaks_for);
        }
        None
    }
}

fn ask(env: &mut Env, replica: &Replica) -> Round {
    let (group, state) = (replica.id, &replica.state);
    let sender = Some(state.lineage.sender(group, state.time, state.retired));
    let question = Shipment { sender, is_question: true, ..Shipment::default() };
    let mut unanswered = BTreeSet::new();
    for lake in env.config.lakes.clone() {
        let number = env.next_serial();
        unanswered.insert(number);
        env.outputs.push(Output::Ship(ShipmentId { group, number }, lake, question.clone()));
    }
    let (heard, unconvinced) = (state.lineage.heard.snapshot, unanswered.len());
    Round {
        asked: env.now.steady,
        as_of: state.time,
        unanswered,
        heard,
        judged_by: None,
        unconvinced,
    }
}
