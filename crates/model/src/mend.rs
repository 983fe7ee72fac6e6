//! What reseeding, verifying and the recovery of a lost region ask of a group.
//!
//! Each call is safe to repeat.

use crate::changes::Changes;
use crate::home::{GroupRoute, NewDatabase};
use crate::lineage::{Heard, Link};
use crate::record::Record;
use crate::schema::Schema;
use crate::versions::StoredVersion;
use crate::{AppId, DbId, Epoch, Lsn, Position, Timestamp, Version};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many pages one call or reply holds at most.
pub const PAGES_AT_ONCE: u32 = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mend {
    /// Replies `Databases`: those of these that are here.
    Find(Vec<DbId>),
    /// Replies `Deleted`: those of these that were deleted here.
    Deleted(Vec<DbId>),
    /// Replies `Apps`.
    Apps,
    /// Replies `Versions`: some of the app's, from this one on.
    Versions(AppId, Version),
    /// Replies `Pages`, from this one on.
    Pages(DbId, u32),
    /// Replies `Continuing`, for those whose next record after this one is in the buffer.
    Continuing(Vec<(DbId, Link)>),
    /// Replies `Buffered`.
    Buffered,
    /// Replies `Shards`.
    Shards,
    /// Replies `Done` once the group has stopped, and nothing that it began can still commit.
    Halt,
    /// Replies `Done`. Only for a group that has stopped.
    Fix(Vec<Fix>),
    /// Replies `Done`. The group serves again from its next term.
    Rejoin(Rejoin),
    /// Replies `Recovered`, with one for each piece. The times are when those databases were last written.
    Recover(Vec<Piece>, BTreeMap<DbId, Timestamp>),
    /// Replies `Done`. Stands in for the lake's receipt, which a group that has stopped doesn't get.
    Register {
        shards: u32,
        complete_to: Timestamp,
    },
    /// Replies `Mark`.
    Mark,
    Compare(ComparisonId, Compare),
}

/// Names one comparison of a database with the lake. It is random, and lasts for one leader's term.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ComparisonId(pub u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Compare {
    /// Replies `Lent`.
    Begin(DbId),
    /// Replies `Pages`, from this one on, as they were when it began.
    Pages(u32),
    /// Replies `Logged`.
    Mend(Mends),
    /// Replies `Done`.
    End,
    /// Replies `Done`. A comparison that is silent for a minute ends.
    GoOn,
}

/// What would have made the lake agree with the home when a comparison began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Mends {
    pub changes: Changes,
    pub own_schema: Option<Arc<Schema>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Mended {
    /// Each app's name and newest version.
    Apps(Vec<(AppId, String, Version)>),
    Versions(Vec<Arc<StoredVersion>>),
    Pages {
        position: Position,
        count: u32,
        bytes: Bytes,
    },
    /// With the time of that record.
    Continuing(Vec<(DbId, Timestamp)>),
    Buffered(Buffered),
    Deleted(Vec<DbId>),
    /// How many shards of the lake the group has a queue for.
    Shards(u32),
    Recovered(Vec<Recovered>),
    /// The time of the group's last entry that had a record, or zero if it may be an old copy.
    Mark(Timestamp),
    Lent {
        position: Position,
        version: Version,
    },
    /// The database's position after the mends.
    Logged(Position),
}

/// What a group has yet to hear that the lake holds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Buffered {
    /// Each database's first such record.
    pub firsts: BTreeMap<DbId, Lsn>,
    /// The records that name files in the store, without their changes.
    pub with_parts: Vec<Record>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Fix {
    /// The lake has taken this record, which makes its rows the home's.
    Reseeded(DbId, Link),
    /// Drops a copy, with no record. Its database has ended, or is served there in that epoch.
    Drop(DbId, Option<(GroupRoute, Epoch)>),
}

impl Fix {
    pub fn db(&self) -> DbId {
        let (Self::Reseeded(db, _) | Self::Drop(db, _)) = self;
        *db
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rejoin {
    /// The lake's newest snapshot.
    pub heard: Heard,
    /// The group's clock must pass this.
    pub time: Timestamp,
    /// What is buffered is never shipped, apart from these databases' records from these times on.
    pub kept: Vec<(DbId, Timestamp)>,
    /// These replace the stubs that the group has.
    #[serde(default)]
    pub stubs: Vec<(DbId, Stub)>,
}

/// Stands in for a database that a reseed could not rebuild. It has no pages, and serves nothing, but
/// lets the group log the database's delete as any other, and `status` name it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stub {
    pub name: String,
    pub app: Option<AppId>,
    pub version: Version,
    /// The lake's last record of it.
    pub last: Link,
}

/// Some pages of a database that has been rebuilt from the lake.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece<Pages = Bytes> {
    pub db: DbId,
    /// The epoch in which it will be served.
    pub epoch: Epoch,
    /// The file that took the earlier pieces, and how many pages they had.
    pub after: Option<(u64, u32)>,
    pub pages: Pages,
    pub last: Option<Rebuilt>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Rebuilt {
    pub database: NewDatabase,
    pub version: Version,
    pub tokens_revoked_before: Timestamp,
    /// The lake's last record of it.
    pub follows: Link,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Recovered {
    Served,
    /// The file that has the pieces so far.
    Staged(u64),
    Refused,
}

const EPOCH_JUMP: u32 = 100_000;

impl Epoch {
    /// An epoch that a parted history won't reach, as its moves add one or two each.
    #[must_use]
    pub fn outranking(self) -> Self {
        Self((self.0 + EPOCH_JUMP / 2).next_multiple_of(EPOCH_JUMP))
    }

    /// That of the last reseed or recovery, or zero.
    pub fn last_outranking(self) -> Self {
        Self(self.0 - self.0 % EPOCH_JUMP)
    }

    pub fn is_outranking(self) -> bool {
        self.0.is_multiple_of(EPOCH_JUMP)
    }
}
