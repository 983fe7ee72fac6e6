//! What a group logs. An entry is a format number, a time, and items that are applied in order.
//!
//! Times rise strictly from entry to entry, and every record takes its entry's time. So each entry,
//! even an empty one, also says that nothing more will be committed at or before its time.

use crate::moves::Parcel;
use crate::pages::WholePages;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::{ops::Range, sync::Arc};
use tidewater_engine::Commit;
use tidewater_formats::{Unreadable, codec, earlier, stored::ENTRY};
use tidewater_model::home::{GroupRoute, NewDatabase, WholeCopy};
use tidewater_model::lineage::{Heard, Rift, Standing};
use tidewater_model::mend::{Fix, Piece, Rejoin};
use tidewater_model::record::{Cause, Record};
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::updates::{ClusterVersion, Since};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{DbId, Epoch, NodeId, Position, Timestamp, Version};

pub const HEADER_BYTES: usize = 9;

/// The order of the variants is part of the format: add new ones at the end.
#[derive(Serialize, Deserialize)]
pub enum Item<'a> {
    /// A transaction or an upgrade, which the leader has already run.
    Write {
        db: DbId,
        position: Position,
        upgrade: bool,
        #[serde(borrow)]
        effect: Effect<'a>,
    },
    /// New databases of one app, which all start the same.
    Create {
        databases: Vec<NewDatabase>,
        #[serde(borrow)]
        effect: Effect<'a>,
    },
    Delete(DbId),
    /// Stops a database that the group has never had from being created here, and ends its stub.
    Bar(DbId),
    Reveal(DbId),
    RevokeTokens {
        db: DbId,
        before: Timestamp,
    },
    /// Why a database can't reach a version, or that it may try again.
    UpgradeFailure {
        db: DbId,
        failure: Option<(Version, String)>,
    },
    /// As `AddVersion`, in the log of 0.3.1 or earlier.
    Publish(Arc<AppVersion>),
    /// The region that the group's records name.
    Region(String),
    /// The lake knows of the group.
    Registered {
        shards: u32,
    },
    /// The lake has this many of the group's versions, and of each queue's records.
    Confirmed {
        versions: u64,
        queues: Vec<u64>,
    },
    SetClosed(bool),
    Retire,
    /// Part of some items that are too large for one entry. A new term voids it.
    Chunk {
        id: u64,
        total: u64,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Applies the items whose chunks came before, or drops them.
    Unstage {
        id: u64,
        apply: bool,
    },
    /// At a move's source: the database commits nothing more in this epoch.
    Seal {
        db: DbId,
        epoch: Epoch,
        target: GroupRoute,
    },
    /// At the source: the target has adopted the database that was sealed in `epoch`.
    Release {
        db: DbId,
        epoch: Epoch,
    },
    /// At the source: the target has logged its refusal.
    Resume {
        db: DbId,
        epoch: Epoch,
    },
    /// At a move's target. `room` is the leader's word that new databases fit.
    Parcel {
        #[serde(borrow)]
        parcel: Parcel<Packed<'a>>,
        room: bool,
    },
    /// At the target: drops the pages of a move that has gone quiet.
    Discard {
        db: DbId,
        born: u64,
    },
    /// At the source: the target has been written off, and the lake has given the database back.
    Reclaim {
        db: DbId,
        epoch: Epoch,
        tokens_revoked_before: Timestamp,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        skipped_to: Option<Since<3, tidewater_model::Lsn>>,
    },
    /// The next pages of a database as a large upgrade or write leaves it. Page 0 begins a new file.
    Rewritten {
        db: DbId,
        numbers: Range<u32>,
        pages: WholePages,
    },
    /// Commits a large upgrade, if its new file has `count` pages. The effect has no delta. If it
    /// keeps the database's version, it is a large write.
    Swap {
        db: DbId,
        position: Position,
        count: u32,
        parts: Vec<Bytes>,
        #[serde(borrow)]
        effect: Effect<'a>,
        /// How many changes the parts hold.
        #[serde(default)]
        rows: u32,
    },
    /// As `Create`, for a copy.
    Reserve {
        database: NewDatabase,
        #[serde(borrow)]
        effect: Effect<'a>,
    },
    Complete(DbId, WholeCopy),
    /// A leader's first item.
    Begin,
    /// The lake shares the group's history, and has come this far.
    Heard {
        heard: Heard,
        standing: Standing,
    },
    /// The group serves nothing more, for a reason that was found when its time was `as_of`.
    Stop {
        rift: Rift,
        as_of: Timestamp,
    },
    Fix(Vec<Fix>),
    Rejoin(Rejoin),
    Recover(Vec<Piece<WholePages>>),
    /// Rows of a large upgrade, to wait in the buffer for the lake.
    Part(Box<Record>),
    /// No record will name the parts since the last swap. A new term says the same.
    DropParts,
    /// When a database that has just been recovered, and so is at this position, was last written.
    LastWrite {
        db: DbId,
        at: Position,
        time: Timestamp,
    },
    /// The lake has split its shards into so many.
    SplitQueues {
        shards: u32,
    },
    AddVersion(Arc<StoredVersion>),
    /// As `Create`, for databases that start as the image of this version of their app.
    CreateFromImage {
        databases: Vec<NewDatabase>,
        version: Version,
    },
    /// From here on, the group may log, store and send what this cluster version has.
    Finalize(ClusterVersion),
    /// This member has become the leader.
    Leads(Since<2, NodeId>),
    /// A client is about to read this version of a database from a preview.
    Previewed(Since<3, (DbId, Version)>),
    /// Sets a database's floor, and logs a skip unless the database is past that.
    SkipPast(Since<4, (DbId, tidewater_model::Lsn)>),
    /// Every database under a reused name has its floor, in this group and all others.
    FloorsAreSet(Since<4, ()>),
}

/// Bytes that are written from a buffer of their own, and read as a part of their entry.
pub enum Packed<'a> {
    Owned(Bytes),
    InEntry(&'a [u8]),
}

impl Packed<'_> {
    /// Keeps them without a copy.
    pub fn within(self, entry: &Bytes) -> Bytes {
        match self {
            Self::Owned(bytes) => bytes,
            Self::InEntry(bytes) => entry.slice_ref(bytes),
        }
    }
}

impl Serialize for Packed<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Owned(bytes) => serializer.serialize_bytes(bytes),
            Self::InEntry(bytes) => serializer.serialize_bytes(bytes),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Packed<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        <&[u8]>::deserialize(deserializer).map(Self::InEntry)
    }
}

/// A [`Commit`] with its pages' checksums.
#[derive(Serialize, Deserialize)]
pub struct Effect<'a> {
    pub version: Version,
    pub writer: Version,
    pub own_schema: Option<Arc<Schema>>,
    #[serde(with = "serde_bytes")]
    pub changes: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub delta: &'a [u8],
    #[serde(with = "serde_bytes")]
    pub checks: &'a [u8],
    #[serde(default)]
    pub cause: Option<Cause>,
}

impl<'a> Effect<'a> {
    pub fn new(commit: &'a Commit, checks: &'a [u8]) -> Self {
        let Commit { delta, changes, own_schema, version, writer, cause } = commit;
        let own_schema = own_schema.clone();
        let (version, writer, cause) = (*version, *writer, Some(*cause));
        Self { version, writer, own_schema, changes: &changes.0, delta: &delta.0, checks, cause }
    }
}

impl Item<'_> {
    pub fn encode(&self, out: &mut Vec<u8>) {
        codec::append(out, self);
    }

    pub fn to_vec(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(codec::size(self));
        self.encode(&mut bytes);
        bytes
    }
}

/// The database that an item writes to, from the item's first bytes, if it is an [`Item::Write`].
pub fn written_database(start: &[u8]) -> Option<DbId> {
    let (variant, db) = codec::first_field(start)?;
    (variant == 0).then_some(db)
}

pub fn items(bytes: &[u8]) -> impl Iterator<Item = Result<Item<'_>, Unreadable>> {
    codec::series(bytes)
}

pub fn join(time: Timestamp, items: &[u8]) -> Bytes {
    tidewater_replication::spare::concat(&[&[ENTRY.version], &time.0.to_le_bytes(), items])
}

/// The format and the time of an entry. Its items follow this header.
pub fn header(entry: &[u8]) -> Result<(u8, Timestamp), Unreadable> {
    let [format, time @ ..] = *entry.first_chunk::<HEADER_BYTES>().ok_or(Unreadable::Damaged)?;
    if format > ENTRY.version {
        return Err(Unreadable::Newer { found: format, known: ENTRY.version });
    }
    Ok((format, Timestamp(i64::from_le_bytes(time))))
}

/// Items in today's format. A large item's chunks are all of one term, and so of one format.
pub fn in_current_format(format: u8, items: Bytes) -> Result<Bytes, Unreadable> {
    if format == ENTRY.version {
        return Ok(items);
    }
    earlier::items(&items).map(Bytes::from).ok_or(Unreadable::Damaged)
}
