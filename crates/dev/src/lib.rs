//! A whole cluster on one machine: the `tidewater dev` command, and a handle with which tests, the
//! demo and the benchmark start one, talk to it and break it.

mod backups;
mod commands;
mod ending;
mod handle;
mod layout;
mod manifest;
mod supervisor;

pub use backups::copy_folder;
pub use commands::{DevCommand, run};
pub use ending::{END_WITH_PARENT, parent_ended, stop_signal};
pub use handle::Cluster;
pub use layout::{Options, StoreOptions, make_keys, parse_latency};
pub use manifest::{Manifest, Node};
pub use tidewater_client::{Client, Failure, Reply, events, hrana, repeat, send};
