//! Sync for the unmodified clients of Turso and libSQL, which keep a local SQLite file.
//!
//! ```text
//! client ──▶ any node: turso, libsql ──▶ a lake node: copies ──▶ keeper ──▶ file ──▶ pages
//!    └─ push, as SQL ──▶ the home ── committed records ────────────▲
//! ```
//!
//! Those clients download pages, and a home's hold hidden columns and deleted rows. So a lake node
//! keeps a stock SQLite *copy* for each database and version that syncs. It begins as an export, and
//! then takes the database's records. A copy is only a cache. Each has a random id, and a client
//! whose file came from another gets every page.

mod calls;
mod copies;
mod file;
mod generations;
mod keeper;
pub mod libsql;
mod pages;
mod push;
mod shape;
pub mod turso;

pub use calls::{Download, Subject, Synced};
pub use copies::{Export, Exporter, start};
pub use push::Push;
pub use shape::{Features, Shape};

use tidewater_model::{Code, Error};

/// Both protocols fix it.
pub const PAGE_BYTES: usize = 4096;

/// For a fault of this node's disk, or of SQLite on a copy.
fn failed(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("this lake node could not keep a copy to sync from: {cause}"))
}

/// Runs work that reads or writes files.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}
