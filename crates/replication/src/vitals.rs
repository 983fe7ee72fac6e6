//! What a node tells its peers of its disk and its load, twice a second, from cluster version 5 on.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater_model::GroupId;
use tidewater_model::fitness::Load;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    /// Its disk has so much room that it could carry on without a member whose disk is full.
    pub has_ample_room: bool,
    /// Its disk alone is full, so leaders should send it nothing to store if they can do without it.
    pub is_full: bool,
    /// How long a read of its device takes, as a rule.
    pub read_time: Option<Duration>,
    pub load: Option<Load>,
    /// How many of its peers are strained. Each may count on an equal part of its room.
    pub strained_peers: u32,
    /// The groups that it has lent, and doesn't want back yet.
    pub lent: Vec<GroupId>,
    /// The calls in a second of the groups that it leads, and that a peer has lent.
    pub borrowed: Vec<(GroupId, f32)>,
}

#[test]
fn golden_bytes_keep_their_meaning() {
    tidewater_golden::message::<tidewater_model::updates::Since<5, Vitals>>("raft-vitals");
}
