//! Ids and positions. Each is its own type, so that one can't stand in for another.

use serde::{Deserialize, Serialize};
use std::fmt;

macro_rules! id {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $int);

        impl $name {
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

id!(
    /// A database. Never reused, even when its name is.
    DbId(u64)
);
id!(
    /// An app. Never reused.
    AppId(u32)
);
id!(
    /// A node, as numbered in the cluster's configuration.
    NodeId(u32)
);
id!(
    /// A Raft group, the home of many databases. Never reused.
    GroupId(u32)
);
id!(
    /// A Raft term of one group.
    Term(u64)
);
id!(
    /// Counts a database's homes, from 1.
    Epoch(u32)
);
id!(
    /// A record's place in its database's log: 1, 2, 3… across all homes. Zero is "none yet".
    Lsn(u64)
);
id!(
    /// The number of a lake commit. Zero is the empty lake.
    SnapshotId(u64)
);
id!(
    /// A slice of the lake's databases, with one ingester.
    ShardId(u32)
);
id!(
    /// A schema version of an app, from 1. A database with no app stays at zero.
    Version(u32)
);
id!(
    /// A table. Outlives renames and rebuilds, and is never reused in its app or database.
    TableId(u32)
);
id!(
    /// A column of one table. Outlives renames and retypes, and is never reused in that table.
    ColumnId(u32)
);

impl DbId {
    /// The database that holds the catalog.
    pub const CATALOG: Self = Self(1);

    /// Part of the lake's stored format: changing it would strand every watermark.
    pub fn shard(self, shards: u32) -> ShardId {
        let mixed = self.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        ShardId(((mixed * u64::from(shards)) >> 32) as u32)
    }
}

impl GroupId {
    /// The group that holds the catalog, and nothing else.
    pub const CATALOG: Self = Self(1);
}

impl TableId {
    /// `sqlite_sequence`, whose rows are captured like any other table's.
    pub const SEQUENCE: Self = Self(1 << 31);
    /// Ids from here up belong to one database. Lower ones belong to its app.
    pub const FIRST_OWN: Self = Self((1 << 31) + 1);

    pub fn belongs_to_app(self) -> bool {
        self < Self::SEQUENCE
    }
}

/// The state of a database that a request read or wrote.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub epoch: Epoch,
    pub lsn: Lsn,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.epoch, self.lsn)
    }
}

/// Checks the name of a database, app, region or node. `kind` says which, for the message.
pub fn check_name(kind: &str, name: &str) -> crate::Result<()> {
    let allowed = |b: u8| matches!(b, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_');
    if (1..=128).contains(&name.len()) && name.bytes().all(allowed) && !matches!(name, "v2" | "v3")
    {
        return Ok(());
    }
    Err(crate::Code::BadRequest.error(format!(
        "{:?} is not a valid {kind} name: use 1 to 128 of a-z, 0-9, - and _, other than v2 and v3",
        name.chars().take(140).collect::<String>()
    )))
}
