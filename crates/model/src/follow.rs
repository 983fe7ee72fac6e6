//! What a node asks of a database's home, and of the lake, to follow its committed records.
//!
//! A node keeps one *watch* on each group, however many databases it follows there. The watch brings
//! news promptly, but may be lost with its leader. Whatever it misses is read by LSN.

use crate::record::Record;
use crate::schema::Schema;
use crate::updates::Since;
use crate::{AppId, Code, DbId, Error, Lsn, Position, Term, Timestamp, Version};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A page ends with the record that brings it to this size. See [`joins_page`].
pub const PAGE_BYTES: u64 = 512 << 10;
/// A follower holds a record whole. Past this size, it does better to read the database afresh.
pub const RECORD_BYTES: usize = 64 << 20;
/// In whose name memory is claimed to read pages. No database has it.
pub const FOLLOWERS: &str = "(followers)";

/// Whether a record belongs in a page that has `page_bytes` so far. A large one begins a page, so
/// that followers who reach it from different cursors ask for the same page, and share one copy.
pub fn joins_page(page_bytes: u64, record: &Record) -> bool {
    page_bytes == 0 || page_bytes.max(record.changes.0.len() as u64) < PAGE_BYTES
}

/// A call to a group's leader. Each is safe to repeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Follow {
    /// Replies `Standing`, unless a client of this version, with this token, would be refused.
    Stand {
        db: DbId,
        version: Option<Version>,
        token_issued_at: Option<Timestamp>,
        token_app: Option<AppId>,
    },
    /// Replies `Records` or `InLake`. The record after `after` must be known to have committed.
    Read { db: DbId, after: Lsn },
    /// Replies `Schema`.
    AppSchema(AppId, Version),
    /// Replies `OwnSchema`.
    OwnSchema(DbId),
    /// Replies `Watching`, with a watch on no database yet.
    Watch,
    /// Replies `Watching` or `Lost`. A watch's edits are numbered from zero. It gets news of each
    /// database after the LSN given, or no more of one that has none.
    Edit { watch: WatchId, number: u64, databases: Vec<(DbId, Option<Lsn>)> },
    /// Replies `News` once there is any, or in a few seconds, or else `Lost`. Its calls are numbered
    /// from zero, so that a reply which goes missing loses the watch.
    Wait { watch: WatchId, number: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Followed {
    Standing(Standing),
    /// The next records, without a gap. There is at least one.
    Records(Vec<Record>),
    /// The home lacks the next record's rows, and any others before this one.
    InLake {
        until: Lsn,
    },
    Schema(Schema),
    /// As it was after this record.
    OwnSchema(Lsn, Arc<Schema>),
    Watching(WatchId),
    News(Vec<News>),
    /// The leader has no such watch.
    Lost,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WatchId(pub Term, pub u64);

/// A database's committed state, with every write that was acknowledged before the call.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Standing {
    pub position: Position,
    pub app: Option<AppId>,
    pub version: Version,
    /// The app's newest version, and its digest, which stands for all those before it too.
    pub newest: (Version, u64),
    /// The highest LSN that earlier databases of its name may have had, or zero if there were none.
    /// It is `None` while only the catalog can tell.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub floor: Option<Since<4, Lsn>>,
}

/// What has happened to a database since the last news of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct News {
    pub db: DbId,
    /// The first of its new records, or none, if they are large or no longer at hand.
    pub records: Vec<Record>,
    /// Its last committed record. `None` if it has left, been sealed or been deleted, and so is no
    /// longer watched.
    pub last: Option<Lsn>,
    /// The versions of its app below this one are retired.
    pub oldest_live: Version,
    /// The last of the others to have been withdrawn.
    #[serde(default)]
    pub withdrawn: Option<Version>,
}

/// A call to a lake node. It fails with `NOT_YET` while the lake lacks the record.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Recall {
    /// Replies `Records`.
    Read { db: DbId, after: Lsn },
    /// Replies `OwnSchema`.
    OwnSchema(DbId, Lsn),
    /// Replies `Standing` as of that record, with nothing in `newest`.
    Stand(Since<3, (DbId, Lsn)>),
}

impl Followed {
    /// About how large its records are.
    pub fn bytes(&self) -> usize {
        let Self::Records(records) = self else { return 0 };
        records.iter().map(|record| record.changes.0.len()).sum()
    }
}

/// Tells a follower that no changes lead on from its cursor. Only this has the code `PAST_RETENTION`.
pub fn reload(cause: impl std::fmt::Display) -> Error {
    Code::PastRetention.error(format!(
        "{cause}: reload, by listening from the present and then reading the rows afresh"
    ))
}

pub fn reseeded(cursor: Lsn) -> Error {
    reload(format_args!("the database has been reseeded or recovered since record {cursor}"))
}

pub fn too_large(lsn: Lsn) -> Error {
    reload(format_args!("record {lsn} changed over {} MiB of rows", RECORD_BYTES >> 20))
}
