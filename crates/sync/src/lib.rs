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

mod aside;
mod calls;
mod connections;
mod copies;
mod cursor;
mod file;
mod generations;
mod hazards;
mod keeper;
mod layout;
pub mod libsql;
mod notes;
mod older;
mod pages;
mod push;
mod pushed;
mod pusher;
mod replayed;
mod retired;
mod shape;
mod trail;
pub mod turso;

pub use calls::{Download, Subject, Synced};
pub use copies::{Export, Exporter, start};
pub use cursor::{Cursor, CursorRead, Stored};
pub use generations::skip_lost_generations;
pub use notes::NEW_COLUMNS;
pub use older::as_shown;
pub use push::{Push, refuse_other_frames};
pub use pusher::Pusher;
pub use shape::{Features, Shape};

use tidewater_catalog::Router;
use tidewater_model::{Code, Error};

/// Both protocols fix it.
pub const PAGE_BYTES: usize = 4096;

/// Whether the cluster may yet have nodes of 0.4.0, which would fail a push that has notes.
pub fn may_roll_back(router: &Router) -> bool {
    router.net().own_version().bound_to.is_none_or(|it| it.0 < 3)
}

/// For a fault of this node's disk, or of SQLite on a copy.
fn failed(cause: impl std::fmt::Display) -> Error {
    Code::Unavailable.error(format!("this lake node could not keep a copy to sync from: {cause}"))
}

fn of_another_database() -> Error {
    Code::Conflict.error(
        "the local file was synced with another database, which may have had this name: \
         sync to a new file",
    )
}

/// Adds what to do with a file of Turso's whose version is retired or withdrawn.
pub fn advise(mut error: Error) -> Error {
    if error.code == Code::VersionRetired {
        error.message += ". The local file keeps its unpushed changes: open it with such a version \
                          in the URL, and push. If that lacks a table or column of theirs, publish \
                          a version that has it again, and push there";
    }
    error
}

/// Databases and clients store these.
fn digest(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32 bytes"))
}

/// Runs work that reads or writes files.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Error> + Send + 'static,
) -> Result<T, Error> {
    tokio::task::spawn_blocking(work).await.map_err(failed)?
}
