//! Raft on its own, in simulated clusters.

mod cluster;
mod fitness;
mod scenarios;
mod storm;
