//! Who has led a group lately, so that an operator can see when it failed over, and whether it keeps doing so.

use crate::entry::Item;
use crate::state::State;
use tidewater_model::NodeId;
use tidewater_model::planted::planted;
use tidewater_model::updates::{Since, Spoken};

const REMEMBERED: usize = 8;

impl State {
    /// What a new leader logs, if the group's version allows it.
    pub fn leader_item(&self, leader: NodeId) -> Option<Item<'static>> {
        let is_early = planted("write-before-finalizing");
        let version = if is_early { Spoken::BUILT.newest } else { self.cluster_version };
        Since::new(version, leader).map(Item::Leads)
    }

    pub fn note_leader(&mut self, leader: Since<2, NodeId>) {
        let earlier = self.leaders.take().map(Since::into_inner).unwrap_or_default();
        let with =
            |leader| [(leader, self.time)].into_iter().chain(earlier).take(REMEMBERED).collect();
        self.leaders = Some(leader.map(with));
    }
}
