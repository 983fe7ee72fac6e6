//! What readers ask the lake, and what they get.

use crate::layout::{self, Envelope, Shred};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use tidewater_model::changes::{Key, Op, Row};
use tidewater_model::lineage::Link;
use tidewater_model::record::{Cause, Event};
use tidewater_model::schema::{AppVersion, Column, Schema};
use tidewater_model::{
    AppId, ColumnId, DbId, GroupId, Lsn, Position, ShardId, SnapshotId, TableId, Timestamp, Value,
    ValueRef, Version,
};

/// A resolved moment: the changes in `snapshot` that were committed by `time`, if one is given.
/// It pins no files, and means the same on every node for as long as it is retained.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cut {
    pub snapshot: SnapshotId,
    pub time: Option<Timestamp>,
    /// For one database alone: its last record, which `snapshot` brought.
    pub lsn: Option<Lsn>,
}

impl Cut {
    /// All that a snapshot holds.
    pub fn at(snapshot: SnapshotId) -> Self {
        Self { snapshot, time: None, lsn: None }
    }

    /// The last snapshot that no record's number cuts in two.
    pub(crate) fn last_unsplit(self) -> SnapshotId {
        SnapshotId(self.snapshot.0 - u64::from(self.lsn.is_some()))
    }
}

/// The oldest snapshot and the oldest time that can still be read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Horizon {
    pub snapshot: SnapshotId,
    pub time: Timestamp,
}

/// A moment at which every database can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub cut: Cut,
    /// The time that was asked for, or else when the snapshot was committed. It never changes.
    pub time: Timestamp,
    pub shards: u32,
}

/// An app as of a cut.
#[derive(Clone, Debug)]
pub struct App {
    /// The last version that had been released to all databases at that moment.
    pub version: Arc<AppVersion>,
    /// The version after it, if that was in its stage. Some databases then go by its rules.
    pub staged: Option<Arc<AppVersion>>,
    /// The earlier versions that were withdrawn while they were staged, and so were never that.
    pub never_released: BTreeSet<Version>,
    /// The versions up to this one that had a stage.
    pub once_staged: BTreeSet<Version>,
    /// The last version that a failed upgrade or a pause had kept from a database, or zero. Those that
    /// are before it can't be taken to upgrade before they answer.
    pub held_back: Version,
    /// The storage classes that each column had held by then, added defaults included.
    pub shreds: BTreeMap<TableId, BTreeSet<Shred>>,
    /// The columns that had held an integer that a double can't hold exactly, or text that isn't
    /// valid UTF-8.
    pub wide_columns: BTreeSet<(TableId, ColumnId)>,
}

/// What has become of a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Staged,
    Released,
    /// With the nearest versions that are not.
    Withdrawn {
        between: [Version; 2],
    },
}

/// One shard's part of an app's table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Scan {
    pub cut: Cut,
    pub shard: ShardId,
    pub app: AppId,
    pub table: TableId,
    pub rows: Rows,
    pub databases: RangeInclusive<DbId>,
    pub envelope: Vec<Envelope>,
    pub shreds: Vec<Shred>,
    /// Filled into the rows that are older than their columns.
    pub defaults: Vec<AddedDefault>,
    #[serde(default)]
    pub focus: super::Focus,
}

/// For [`Scan::table`]: a change for each of the app's databases that was deleted.
pub const DELETED_DATABASES: TableId = crate::manifest::Lane::DELETED_TABLE;

/// For [`Scan::databases`].
pub const ALL_DATABASES: RangeInclusive<DbId> = DbId(0)..=DbId(u64::MAX);

impl Scan {
    /// The schema of the batches: `envelope`, then `shreds`.
    pub fn schema(&self) -> SchemaRef {
        layout::schema(&self.envelope, &self.shreds)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rows {
    /// The rows that exist at the cut. Deleted databases have none.
    Live,
    /// Every change up to the cut that is past both bounds. If a change that the bounds let
    /// through may have expired, the scan fails with `PAST_RETENTION`.
    Changes { after_snapshot: Option<SnapshotId>, after_time: Option<Timestamp> },
}

/// What a column shows in rows written before the version that added it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedDefault {
    pub shred: Shred,
    pub added_in: Version,
    pub value: Value,
}

impl AddedDefault {
    /// `None` if older rows show NULL.
    pub fn of(column: &Column) -> Option<Self> {
        let class = column.added_default.as_ref().class()?;
        let shred = Shred { column: column.id, class };
        Some(Self { shred, added_in: column.added_in, value: column.added_default.clone() })
    }
}

/// A file, and which of its rows a scan returns.
#[derive(Clone, Debug, PartialEq)]
pub struct Picked {
    pub shard: ShardId,
    pub path: Path,
    pub bytes: u64,
    /// One bit for each row of the file.
    pub keep: BooleanBuffer,
    /// The row numbers of each row group: the units in which the file is best read.
    pub row_groups: Vec<Range<usize>>,
    /// Bounds on each row group's databases.
    pub databases: Vec<RangeInclusive<DbId>>,
    /// Whether it holds just this table, in plain typed columns. Only then can outside engines read it.
    pub shredded: bool,
    pub defaults: crate::manifest::Defaults,
    pub(crate) source: super::plan::Source,
}

impl Picked {
    pub fn file(&self) -> &crate::manifest::File {
        &self.source.files[0]
    }

    /// How many rows of a row group are picked.
    pub fn rows_in(&self, row_group: usize) -> usize {
        let rows = &self.row_groups[row_group];
        self.keep.slice(rows.start, rows.len()).count_set_bits()
    }

    /// Whether it is one of the files that quiet tables share.
    pub fn is_shared(&self) -> bool {
        self.source.form == super::plan::Form::Quiet
    }

    /// About how much memory it takes. For a small file that is far more than its bits.
    pub fn memory_bytes(&self) -> usize {
        const SMALL_PARTS: usize = 256;
        let lists = self.keep.inner().capacity()
            + size_of_val(&self.row_groups[..])
            + size_of_val(&self.databases[..]);
        size_of::<Self>() + SMALL_PARTS + lists
    }
}

/// One database as of a cut: the state after its last record there.
#[derive(Clone, Debug, PartialEq)]
pub struct Database {
    pub db: DbId,
    pub name: String,
    pub app: Option<AppId>,
    pub version: Version,
    pub own_schema: Option<Arc<Schema>>,
    pub group: GroupId,
    pub region: String,
    /// The record with which users first saw it. A fork or an import has none until it is whole.
    pub first_lsn: Option<Lsn>,
    pub last: LoggedRecord,
    pub cut: Cut,
}

impl Database {
    pub fn position(&self) -> Position {
        self.last.position
    }

    /// Whether it is in one of these groups, or was let go to one.
    pub fn is_in(&self, groups: &[GroupId]) -> bool {
        groups.contains(&self.group)
            || matches!(self.last.event, Event::Seal { target } if groups.contains(&target))
    }

    pub fn is_deleted(&self) -> bool {
        self.last.event == Event::Delete
    }
}

/// A record without its changes.
#[derive(Clone, Debug, PartialEq)]
pub struct LoggedRecord {
    pub position: Position,
    pub time: Timestamp,
    pub snapshot: SnapshotId,
    pub version: Version,
    pub writer: Version,
    pub cause: Option<Cause>,
    pub event: Event,
}

impl LoggedRecord {
    pub fn link(&self) -> Link {
        Link { position: self.position, time: self.time }
    }
}

/// A database's own schema, with the log's row that says when it was set.
#[derive(Clone, Debug)]
pub struct OwnSchemaRecord {
    pub schema: Schema,
    pub row: StoredRow,
}

/// A live row, or a change to a row, of one database.
#[derive(Clone, Debug)]
pub struct StoredRow {
    pub table: TableId,
    pub op: Op,
    pub lsn: Lsn,
    /// Its place in its record.
    pub sequence: u32,
    pub time: Timestamp,
    pub snapshot: SnapshotId,
    pub version: Version,
    pub writer: Version,
    pub cause: Option<Cause>,
    pub(crate) rowid: i64,
    pub(crate) key: Option<bytes::Bytes>,
    pub(crate) fields: bytes::Bytes,
}

impl StoredRow {
    pub fn key(&self) -> Key<'_> {
        self.key.as_deref().map_or(Key::Rowid(self.rowid), Key::Primary)
    }

    /// The highest id among the columns that it was written with.
    pub fn last_column(&self) -> Option<ColumnId> {
        Row(&self.fields).fields().map(|field| field.0).max()
    }

    /// Each column's value, exactly as written, or its added default if the row is older than it.
    pub fn values<'a>(&'a self, columns: &'a [Column]) -> Vec<ValueRef<'a>> {
        let fields: Vec<_> = Row(&self.fields).fields().collect();
        let written = (self.table, self.version, self.op);
        columns.iter().map(|column| column.value_in(&fields, written)).collect()
    }
}

/// The reply to `GET /v1/lake`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub snapshot: SnapshotId,
    pub oldest_snapshot: SnapshotId,
    /// The ids between those two that were skipped or lost.
    #[serde(default)]
    pub lost_snapshots: Vec<std::ops::Range<SnapshotId>>,
    /// How long ago the slowest group last vouched that the lake has all of its writes.
    pub lag_seconds: f64,
    pub files: u64,
    pub bytes: u64,
    /// The part of `bytes` that is bases.
    pub base_bytes: u64,
    /// History is complete up to here for every database, in RFC 3339.
    pub complete_to: String,
    /// The group that `lag_seconds` is about.
    pub slowest_group: Option<GroupId>,
    /// The objects that this node has found damaged or missing, and that still are.
    pub damaged: Vec<String>,
    /// Why this node's last write to the store failed, if it did so within the last minute.
    pub write_error: Option<String>,
    #[serde(default)]
    pub shards: u32,
    /// How far scrubbing is behind its schedule.
    #[serde(default)]
    pub scrub_lag_seconds: u64,
    /// Those that the lake is over 30 s behind.
    pub stale_regions: Vec<String>,
    /// This node expires no history until it has heard these nodes' settings.
    pub retention_waits_for: Vec<String>,
    /// The lake nodes that fell behind, and whose work the others have for now.
    #[serde(default)]
    pub slow_nodes: Vec<String>,
    /// Whether this node's own disk hangs.
    #[serde(default)]
    pub has_hung_disk: bool,
}
