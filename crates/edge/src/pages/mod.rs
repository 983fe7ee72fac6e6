//! Databases' pages: the changes that the packs lack, and the leader's cache.
//!
//! Three layers keep uncommitted pages off the disk by construction:
//!
//! - The group's [packs](crate::packs) hold each database as of the last checkpoint.
//! - The [`PageStore`] queues committed changes for each. A follower does nothing more, and a
//!   checkpoint writes only from this queue.
//! - A leader reads and writes through a [`View`], which it throws away when its term ends.

mod backlog;
mod cache;
mod change;
mod eviction;
mod hints;
mod kept;
mod lasting;
mod overlay;
mod pattern;
mod reader;
mod replay;
pub mod sparse;
mod store;
mod table;
mod view;

pub use crate::packs::checksum;
pub use backlog::Backlog;
pub use cache::{Cache, Step};
pub use change::{PageChange, WholePages};
pub use eviction::Eviction;
pub use hints::{Hint, Hints, first_pages};
pub use lasting::Lasting;
pub use overlay::Overlay;
pub use reader::{Fault, Reader};
pub use store::{Backlogs, PageStore};
pub use view::{Fetched, View};

use serde::{Deserialize, Serialize};
use tidewater_model::DbId;

/// The pages of one stay of a database in a group. One that leaves and comes back gets a new file.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct FileId {
    pub db: DbId,
    /// Counts the stays in the group, of all its databases.
    pub born: u64,
}

/// A state of a file's pages, the same on every member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// How many changes made it.
    pub revision: u64,
    pub pages: u32,
}

/// Where a database's committed pages are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stored {
    pub born: u64,
    pub extent: Extent,
}

impl Stored {
    pub fn new(born: u64) -> Self {
        Self { born, extent: Extent::default() }
    }

    pub fn file(&self, db: DbId) -> FileId {
        FileId { db, born: self.born }
    }

    pub fn bytes(&self) -> u64 {
        u64::from(self.extent.pages) * tidewater_engine::PAGE_BYTES as u64
    }
}
