//! Raft groups that share one log, one fsync and one message to each peer.
//!
//! A node's groups are [dealt](Deal) to its loops, and a [`Raft`] is all of one loop's. It does no I/O and
//! reads no clock, so one seed replays a cluster. Its owner feeds it, and after each burst of input drains it:
//!
//! ```text
//! in:  tick(now)  receive(post)  propose(group, data)  confirm(group)
//! out: next_event()  take_messages()  take_writing() ─▶ Writing::run() ─▶ the loops to tick
//! ```
//!
//! A group's state is its loop's alone. Loops share only the log, and what the node knows of its peers.
//!
//! An entry is committed only once it is synced on a majority. That holds even if one member
//! comes back with an old, empty or damaged disk, because after every start a node asks the other
//! members for a floor before it counts towards anything.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod batch;
mod codec;
mod contacts;
mod context;
mod deal;
pub mod disk;
mod disk_faults;
mod disk_wait;
mod fitness;
mod group;
mod incarnation;
mod log;
mod members;
mod message;
mod peers;
mod raft;
pub mod relief;
mod shared_log;
pub mod spare;
mod spell;
mod stalls;
mod steps;
mod timing;
mod types;
mod vitals;
mod watch;

pub use deal::{Deal, FIRST_LOOP, LoopId, LoopSet, Post};
pub use disk::{Disk, File, RealDisk, SimDisk};
pub use fitness::Unfit;
pub use group::Word;
pub use incarnation::Incarnation;
pub use members::Members;
pub use raft::{Gauges, Raft};
pub use shared_log::{Extract, Recall, Recalled, Writing, Written};
pub use tidewater_model::lineage::IncarnationId;
pub use types::*;
