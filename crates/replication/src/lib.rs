//! Raft groups that share one log, one fsync and one message to each peer.
//!
//! [`Raft`] is all of a node's groups. It does no I/O and reads no clock, so one seed replays a
//! cluster. Its owner feeds it, and after each burst of input drains it:
//!
//! ```text
//! in:  tick(now)  receive(from, bytes)  propose(group, data)  confirm(group)  finish(done)
//! out: next_event()  take_messages()  take_job() ─▶ LogWriter::run(job) ─▶ done
//! ```
//!
//! An entry is committed only once it is synced on a majority. That holds even if one member
//! comes back with an old, empty or damaged disk, because after every start a node asks the other
//! members for a floor before it counts towards anything.

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod batch;
mod codec;
mod context;
pub mod disk;
mod disk_wait;
mod fitness;
mod group;
mod incarnation;
mod log;
mod members;
mod message;
mod peers;
mod raft;
mod shared_log;
pub mod spare;
mod stalls;
mod steps;
mod timing;
mod types;

pub use disk::{Disk, File, RealDisk, SimDisk};
pub use fitness::Unfit;
pub use group::Word;
pub use incarnation::Incarnation;
pub use members::Members;
pub use raft::Raft;
pub use shared_log::{Done, Extract, Job, LogWriter, Recall, Recalled};
pub use tidewater_model::lineage::IncarnationId;
pub use types::*;
