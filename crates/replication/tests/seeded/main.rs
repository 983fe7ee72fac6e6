//! Raft on its own, in simulated clusters.

mod ailments;
mod cluster;
mod fitness;
#[path = "../../../tidewater/tests/cluster/open_bug.rs"]
mod open_bug;
mod scenarios;
mod storm;
