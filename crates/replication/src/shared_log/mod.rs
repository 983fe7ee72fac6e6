//! The one log on disk that all of a node's groups share: a series of segment files under `log/`.
//!
//! The [journal] decides what to write and what to drop, without I/O. The [writer] does it, a job at a
//! time, with one write and one sync. The node's loops [share](sharing) both. [`recover`] reads it
//! back, and a [`Recall`] a part of it.

mod ballast;
mod extract;
mod format;
mod journal;
mod recall;
mod recovery;
mod sharing;
#[cfg(test)]
mod tests;
mod writer;

pub use extract::Extract;
pub(crate) use format::Record;
pub(crate) use recall::Wanted;
pub use recall::{Recall, Recalled};
pub(crate) use recovery::recover;
pub(crate) use sharing::{FrameNumber, SharedLog};
pub use sharing::{Writing, Written};
