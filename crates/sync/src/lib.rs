//! Keeps clients' local SQLite files in step with their databases.
//!
//! [`phones`] serves `@tidewater/sync`, which writes offline. The rest serves libSQL's embedded replicas:
//!
//! ```text
//! replica ──▶ any node: libsql ──▶ a lake node: copies ──▶ keeper ──▶ file ──▶ pages
//!    └─ writes, as SQL ──▶ the home ── committed records ──────▲
//! ```
//!
//! Those clients download pages, and a home's hold hidden columns and deleted rows. So a lake node
//! keeps a stock SQLite *copy* for each database and version that syncs. It begins as an export, and
//! then takes the database's records. A copy is only a cache. Each has a random id, and a client
//! whose file came from another gets every page.

mod calls;
mod connections;
mod copies;
mod file;
mod generations;
mod keeper;
pub mod libsql;
mod older;
mod pages;
pub mod phones;
pub mod retyped;
mod shape;
pub mod turso;

pub use calls::{Download, Subject, Synced};
pub use copies::{Export, Exporter, start};
pub use generations::skip_lost_generations;
pub use older::as_shown;
pub use shape::{Features, Shape};

use tidewater_model::{Code, Error};

/// libSQL's protocol fixes it.
pub const PAGE_BYTES: usize = 4096;

/// For a fault of this node's disk, or of SQLite on a copy.
fn failed(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("this lake node could not keep a copy to sync from: {cause}"))
}

/// The catalog stores these.
fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Runs work that reads or writes files.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}
