//! A leader's search for a witness that its group is no old copy, once every member has restarted.
//!
//! Silence proves nothing, so the group waits for as long as it takes. All lake nodes are asked, and
//! one that knows of later writes outweighs the rest. The catalog can only object.

use crate::env::{Env, Output, ShipmentId};
use crate::replica::Replica;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::lineage::Rift;
use tidewater_model::shipping::{Receipt, Shipment};
use tidewater_model::{GroupId, SnapshotId, Timestamp};

/// A lake node that takes longer than this counts as out of reach.
const ANSWER_TIME: Duration = Duration::from_secs(3);
const ASK_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Vouching {
    round: Option<Round>,
    next_round: Duration,
    /// When a lake node vouched. The catalog may have had to wait for one too, so its time starts then.
    witnessed: Option<Duration>,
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
}

impl Vouching {
    /// Asks when that is due, and returns whether the group has been vouched for.
    pub fn upkeep(&mut self, env: &mut Env, replica: &Replica) -> bool {
        let is_over =
            |it: &mut Round| it.unanswered.is_empty() || env.since(it.asked) >= ANSWER_TIME;
        if let Some(round) = self.round.take_if(is_over) {
            self.witnessed = (round.judged_by >= Some(round.heard)).then_some(env.now.steady);
        }
        if self.witnessed.is_none() && self.round.is_none() && env.now.steady >= self.next_round {
            self.next_round = env.now.steady + ASK_EVERY;
            self.round = Some(ask(env, replica));
        }
        self.witnessed.is_some_and(|witnessed| {
            replica.id == GroupId::CATALOG
                || env.catalog_marks.is_some()
                || env.since(witnessed) >= env.config.catalog_wait
        })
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
    let heard = state.lineage.heard.snapshot;
    Round { asked: env.now.steady, as_of: state.time, unanswered, heard, judged_by: None }
}
