//! Homes: an edge node serves its groups' databases, moves them, and ships their records.
//!
//! A node's groups are dealt to its loops, and a [`Core`] is one loop as a state machine. It owns no thread,
//! socket or clock, so a seeded simulation runs the same code as [`start`], which feeds it from the network.
//!
//! ```text
//! call ─▶ home: run SQL ─▶ entry ─▶ Raft ─▶ replica: apply ─┬─▶ pages ─▶ checkpoint ─▶ files
//!              ▲                                │           └─▶ buffer ─▶ shipment ─▶ lake
//!              └────────── reply ◀──────────────┘
//! ```

#![cfg_attr(not(test), deny(clippy::disallowed_methods, clippy::disallowed_types))]

mod audit;
mod buffer;
mod cache_share;
mod callers;
mod census;
mod checked;
mod checkpoint;
mod chores;
mod clock;
mod config;
mod copy;
mod core;
mod creation;
mod earlier;
mod entry;
mod env;
mod fair_queue;
mod files;
mod fitness;
#[cfg(test)]
mod golden;
mod group;
mod handover;
mod home;
mod inheritance;
mod leader;
mod leaders;
mod lease;
mod ledger;
mod lineage;
mod log_memory;
mod mended;
mod moves;
mod new_failures;
mod overload;
mod packs;
mod pages;
mod peer;
mod purge;
mod queue;
mod read;
mod reliability;
mod repair;
mod replica;
mod rewritten;
mod samples;
mod scratch;
mod scrub;
mod sealed;
#[allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it feeds the core")]
mod shell;
mod slow_line;
mod staged;
mod state;
mod survey;
mod tally;
mod testimony;
mod tracked;
mod upgrade_memory;
mod upgraded_rows;
mod versions;

pub use crate::core::Core;
pub use config::Config;
pub use env::{CallId, Finished, Job, JobKind, Output, Reply, ShipmentId};
pub use fitness::Health;
pub use overload::OverloadLimits;
pub use peer::PeerMessage;
pub use read::{FinishedRead, Read};
pub use shell::{Edge, start};
pub use survey::Survey;
