//! Raft on its own, in simulated clusters.

mod cluster;
mod fitness;
mod notes;
#[path = "../../../tidewater/tests/cluster/open_bug.rs"]
mod open_bug;
mod scenarios;
mod storm;
