//! The fault run: clients record all that they send and get while a real cluster is broken, and the
//! record is checked against each promise.
//!
//! The three parts share only the [`record`]. The workload makes it, the nemesis causes faults, and
//! [`check`] judges it.

mod app;
mod check;
mod drills;
mod minio;
mod nemesis;
pub mod record;
mod resources;
mod run;
mod update;
mod workload;

pub use check::{Promise, Report, Violation, check};
pub use drills::Drill;
pub use nemesis::Fault;
pub use run::{RunOptions, run};
