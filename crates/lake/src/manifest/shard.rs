//! A shard's manifest: for each table, its runs of changes and its bases.

use super::{Kind, ObjectId, Totals, Underway};
use crate::layout::Shred;
use crate::{AddedDefault, Cut, Horizon};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use tidewater_model::{AppId, ColumnId, DbId, SnapshotId, TableId, Timestamp, Version};

/// The rows of a shard that are compacted together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Each database's position, home and own schema. Its live rows are the watermarks.
    Log,
    /// A row for each database, to find one by its name.
    Created,
    /// A row for each deleted database.
    Deleted,
    /// The databases' own tables, which are never shredded.
    Own,
    Table(AppId, TableId),
}

impl Lane {
    pub const LOG_TABLE: TableId = TableId(u32::MAX);
    pub const DELETED_TABLE: TableId = TableId(u32::MAX - 1);
    pub const CREATED_TABLE: TableId = TableId(u32::MAX - 2);

    /// Whether its rows are users', and so end with their database.
    pub fn is_data(self) -> bool {
        matches!(self, Self::Own | Self::Table(..))
    }

    pub fn of(app: Option<AppId>, table: TableId) -> Self {
        match (app, table) {
            (_, Self::LOG_TABLE) => Self::Log,
            (_, Self::CREATED_TABLE) => Self::Created,
            (_, Self::DELETED_TABLE) => Self::Deleted,
            (Some(app), _) if table.belongs_to_app() => Self::Table(app, table),
            _ => Self::Own,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub id: ObjectId,
    pub bytes: u64,
    pub tail: Tail,
    pub rows: u64,
    pub first_db: DbId,
    pub last_db: DbId,
}

/// The end of a file, which a reader fetches first: its metadata, or all of a small file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tail {
    pub bytes: u32,
    pub checksum: Option<u32>,
}

impl File {
    pub fn may_hold(&self, databases: &RangeInclusive<DbId>) -> bool {
        self.first_db <= *databases.end() && *databases.start() <= self.last_db
    }

    pub fn totals(&self) -> Totals {
        Totals { files: 1, bytes: self.bytes / self.id.heirs(), base_bytes: 0 }
    }
}

/// Bounds on the snapshots and commit times of some changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: SnapshotId,
    pub last: SnapshotId,
    pub earliest: Timestamp,
    pub latest: Timestamp,
}

impl Span {
    pub fn at(snapshot: SnapshotId, time: Timestamp) -> Self {
        Self { first: snapshot, last: snapshot, earliest: time, latest: time }
    }

    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            first: self.first.min(other.first),
            last: self.last.max(other.last),
            earliest: self.earliest.min(other.earliest),
            latest: self.latest.max(other.latest),
        }
    }

    /// Whether all of the changes are in the cut.
    pub fn within(self, cut: Cut) -> bool {
        self.last <= cut.last_unsplit() && cut.time.is_none_or(|time| self.latest <= time)
    }

    /// Whether any of them may be.
    pub fn touches(self, cut: Cut) -> bool {
        self.first <= cut.snapshot && cut.time.is_none_or(|time| self.earliest <= time)
    }
}

/// A file with the rows of several lanes, all in the residual.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mixed {
    pub file: File,
    pub span: Span,
    /// Empty if there are too many to list in `head`.
    pub lanes: Vec<Lane>,
    /// About how much memory its rows take.
    pub raw_bytes: u64,
}

impl Mixed {
    pub const MOST_LANES: usize = 64;

    pub fn new(file: File, span: Span, lanes: BTreeSet<Lane>, raw_bytes: u64) -> Self {
        let lanes =
            if lanes.len() <= Self::MOST_LANES { Vec::from_iter(lanes) } else { Vec::new() };
        Self { file, span, lanes, raw_bytes }
    }

    pub fn may_hold(&self, lane: Lane) -> bool {
        self.lanes.is_empty() || self.lanes.contains(&lane)
    }
}

/// One lane's rows in order, split over files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// For a base, that of every change and event that went into it, overwritten or not.
    pub span: Span,
    pub files: Vec<File>,
    /// Inserts less deletes, from which to guess how many rows a base would have.
    pub growth: i64,
    /// The typed columns that hold any value.
    pub shreds: Vec<Shred>,
    pub defaults: Defaults,
    /// How much memory its largest row group takes once it is decoded. Zero in 0.3.1 and earlier.
    #[serde(default)]
    pub group_bytes: u64,
    /// Whether it is known to have files that aren't packed.
    #[serde(default)]
    pub is_plain: bool,
}

/// Which added defaults a run's rows show as they are stored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Defaults {
    /// No row is older than this version.
    pub oldest: Version,
    /// The columns whose default is written into the rows that are older than them.
    pub written: Vec<ColumnId>,
}

impl Defaults {
    pub fn lack(&self, default: &AddedDefault) -> bool {
        self.oldest < default.added_in && !self.written.contains(&default.shred.column)
    }
}

impl Run {
    /// Whether its files have other shards' rows too, so that its own size is only a guess.
    pub fn is_inherited(&self) -> bool {
        self.files.iter().any(|file| file.id.inherited.is_some())
    }

    pub fn rows(&self) -> u64 {
        self.files.iter().map(|file| file.rows.div_ceil(file.id.heirs())).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.files.iter().map(|file| file.totals().bytes).sum()
    }
}

/// Both lists are in order of snapshot. Runs don't overlap, and none straddles a base.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LaneFiles {
    /// Each has the live rows at the last snapshot of its span.
    pub bases: Vec<Run>,
    pub runs: Vec<Run>,
    /// Changes up to this snapshot and time may have been dropped by retention.
    pub expired: Option<Horizon>,
    /// The bases and runs before these. None of it is later than the first of `bases`.
    pub archive: Option<Archive>,
    #[serde(default)]
    pub underway: Option<Underway>,
    /// No file has rows of the erased databases that had ended by this snapshot.
    #[serde(default)]
    pub purged_to: SnapshotId,
}

/// Older history, kept apart so that shredding doesn't rewrite its list.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Archive {
    pub id: ObjectId,
    pub totals: Totals,
    /// Of all that it lists. In 0.3.1 and earlier, which lack it, that ends with the first recent base.
    #[serde(default)]
    pub span: Option<Span>,
}

impl Archive {
    pub fn of(id: ObjectId, files: &LaneFiles) -> Self {
        let span = files.bases.iter().chain(&files.runs).map(|run| run.span).reduce(Span::join);
        Self { id, totals: files.totals(), span }
    }
}

impl LaneFiles {
    pub fn files(&self) -> impl Iterator<Item = &File> {
        let read = self.bases.iter().chain(&self.runs).flat_map(|run| &run.files);
        read.chain(self.underway.iter().flat_map(Underway::files))
    }

    /// The runs after one snapshot, up to another.
    pub fn runs_between(&self, after: SnapshotId, to: SnapshotId) -> &[Run] {
        let place = |snapshot| self.runs.partition_point(|run| run.span.last <= snapshot);
        &self.runs[place(after)..place(to)]
    }

    pub fn totals(&self) -> Totals {
        let bases =
            Totals { base_bytes: self.bases.iter().map(Run::bytes).sum(), ..<_>::default() };
        let archived = self.archive.as_ref().map(|archive| archive.totals);
        self.files().map(File::totals).chain([bases]).chain(archived).sum()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ShardManifest {
    pub lanes: BTreeMap<Lane, LaneFiles>,
    /// The only layer of 0.3.1 and earlier. It may not list its lanes.
    pub quiet: Option<Mixed>,
    /// Whichever node has the shard deletes these, so a crash leaves none behind.
    pub replaced: Vec<Replaced>,
    /// The newest rows of lanes too quiet to be worth a file each, oldest first. They follow those
    /// lanes' runs. The files of one layer have no lane in common, but for the pieces of a
    /// large one, which follow each other in order.
    #[serde(default)]
    pub layers: Vec<Vec<Mixed>>,
}

/// An object that no later manifest will need, and the end of its grace.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replaced {
    pub id: ObjectId,
    pub kind: Kind,
    pub due: Timestamp,
}

impl ShardManifest {
    pub fn shared_files(&self) -> impl Iterator<Item = &Mixed> {
        self.layers.iter().flatten().chain(&self.quiet)
    }

    /// The replaced objects that a [`Kind::Listing`] of this manifest stands for.
    pub fn listed(&self) -> impl Iterator<Item = &Replaced> {
        self.replaced.iter().filter(|object| object.kind != Kind::Listing)
    }

    pub fn totals(&self) -> Totals {
        let quiet = self.shared_files().map(|mixed| mixed.file.totals());
        self.lanes.values().map(LaneFiles::totals).chain(quiet).sum()
    }
}
