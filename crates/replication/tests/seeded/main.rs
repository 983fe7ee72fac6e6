//! Raft on its own, in simulated clusters.

mod cluster;
mod scenarios;
mod storm;
