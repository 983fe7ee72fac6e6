//! Asks the lake which history of a group is the later, while its members can't tell.
//!
//! Such a group may have no leader, so every member that is in the dispute asks for itself.

use crate::env::{Env, Output, ShipmentId};
use rand::seq::IndexedRandom;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::GroupId;
use tidewater_model::lineage::Sender;
use tidewater_model::shipping::{Receipt, Shipment};

const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Inquiry {
    unanswered: BTreeSet<u64>,
    ask_at: Duration,
}

impl Inquiry {
    pub fn upkeep(&mut self, env: &mut Env, group: GroupId) {
        if env.raft.dispute(group).is_none() {
            return self.unanswered.clear();
        }
        if env.now.steady >= self.ask_at
            && let Some(&lake) = env.config.lakes.choose(&mut env.random)
        {
            self.ask_at = env.now.steady + ASK_EVERY;
            // A lost history has heard of snapshots that would make the lake doubt its store.
            let sender = Some(Sender { group, ..Sender::default() });
            let question = Shipment { sender, is_question: true, ..Shipment::default() };
            let number = env.next_serial();
            self.unanswered.insert(number);
            env.outputs.push(Output::Ship(ShipmentId { group, number }, lake, question));
        }
    }

    /// Takes a shipment's outcome if that was one of these questions, and says whether it was.
    pub fn hear(&mut self, env: &mut Env, id: ShipmentId, receipt: Option<&Receipt>) -> bool {
        let was_asked = self.unanswered.remove(&id.number);
        if let Some(answer) = receipt.filter(|it| was_asked && it.has_read_head) {
            env.raft.take_testimony(id.group, answer.incarnations.clone());
        }
        was_asked
    }
}
