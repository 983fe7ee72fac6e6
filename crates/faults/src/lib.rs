//! The fault run: clients record all that they send and get while a real cluster is broken, and the
//! record is checked against each promise.
//!
//! The three parts share only the [`record`]. The workload makes it, the nemesis causes faults, and
//! [`check`] judges it.

mod app;
mod check;
mod drills;
mod erasures;
mod minio;
mod nemesis;
pub mod record;
mod residency;
mod resources;
mod run;
mod traces;
mod update;
mod workload;

pub use check::{Promise, Report, Violation, check};
pub use drills::Drill;
pub use nemesis::Fault;
pub use run::{RunOptions, run};
pub use traces::traces;
pub use workload::iceberg::rows_of as iceberg_rows;
