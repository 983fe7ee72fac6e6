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
        ShardId { number: ((mixed * u64::from(shards)) >> 32) as u32, of: shards }
    }
}

/// A slice of the lake's databases, with one ingester: one `of` so many equal ranges of their hashes.
/// It means the same databases even after the lake has been resharded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct ShardId {
    pub number: u32,
    pub of: u32,
}

impl ShardId {
    /// Every database.
    pub const WHOLE: Self = Self { number: 0, of: 1 };

    pub fn all(of: u32) -> impl Iterator<Item = Self> + Clone {
        Self::WHOLE.among(of)
    }

    /// Those of so many shards that have any of this one's databases.
    pub fn among(self, of: u32) -> impl Iterator<Item = Self> + Clone {
        let [start, end] = [self.number, self.number + 1].map(|it| u64::from(it) * u64::from(of));
        let numbers = start / u64::from(self.of)..end.div_ceil(self.of.into());
        numbers.map(move |number| Self { number: number as u32, of })
    }

    pub fn holds(self, db: DbId) -> bool {
        db.shard(self.of) == self
    }

    /// Its place in a list of all shards, unless that is of another number of them.
    pub fn place_in<T>(self, shards: &[T]) -> Option<usize> {
        (shards.len() == self.of as usize).then_some(self.number as usize)
    }
}

/// It is stored as one integer, as the number alone was up to 0.3.1.
impl From<ShardId> for u64 {
    fn from(shard: ShardId) -> Self {
        Self::from(shard.of) << 32 | Self::from(shard.number)
    }
}

impl From<u64> for ShardId {
    fn from(both: u64) -> Self {
        Self { number: both as u32, of: (both >> 32) as u32 }
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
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
