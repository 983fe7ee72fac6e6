//! The real files of the full-size lake: those that a node reads as it starts, and those that hold
//! one workspace's rows in three tables.
//!
//! The workspace's row 0 changes at each of some random snapshots, called marks, to the mark's number.
//! Each of its files has a full row group, with as many rows of the workspace as the average one has.

use crate::common::{APP, encode_row};
use crate::shape::{DATABASES, Shape};
use arrow::array::*;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use std::sync::Arc;
use tidewater_bench::rows::{Place, Rows};
use tidewater_lake::layout::{self, Envelope};
use tidewater_lake::manifest::{Lane, Run};
use tidewater_model::changes::{Op, Row};
use tidewater_model::{ColumnId, DbId, ShardId, SnapshotId, TableId, ValueRef};

pub const PROBE: DbId = DbId(DATABASES.start);
const MARKS: usize = 100;
const GROUP_ROWS: u64 = 32_768;

pub fn marks(shape: Shape) -> Vec<SnapshotId> {
    let (mut random, newest) = (SmallRng::seed_from_u64(1), shape.newest());
    let mark = |_| SnapshotId(random.random_range(shape.oldest_at(newest).0 + 1..newest.0));
    let mut marks = Vec::from_iter((0..MARKS).map(mark));
    marks.sort();
    marks.dedup();
    marks
}

/// The busiest, one between, and the quietest.
pub fn tables(shape: Shape) -> [TableId; 3] {
    [1, shape.tables.div_ceil(10), shape.tables].map(TableId)
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Change {
    db: DbId,
    rowid: i64,
    snapshot: SnapshotId,
    /// Its place among the images.
    image: usize,
}

pub struct Contents {
    shape: Shape,
    pub marks: Vec<SnapshotId>,
    /// Rows of the benchmark, each with its place as its revision.
    images: Vec<Vec<u8>>,
}

impl Contents {
    pub fn new(shape: Shape) -> Self {
        let rows = Rows::new(1);
        let image = |id| encode_row(&rows.row(Place { db: 0, table: 0, id }, id, 10));
        Self { shape, marks: marks(shape), images: (0..GROUP_ROWS as u32).map(image).collect() }
    }

    /// A run's rows of the shard's first databases, or with `is_whole` of them all.
    pub fn rows(
        &self,
        of: (ShardId, Lane),
        run: &Run,
        is_base: bool,
        is_whole: bool,
    ) -> RecordBatch {
        let (shard, lane) = of;
        let databases = (DATABASES.end - DATABASES.start) / u64::from(self.shape.shards);
        let (mut random, mut changes) = (rand::rng(), Vec::new());
        for (place, db) in (0..).zip(DATABASES.map(DbId).filter(|db| shard.holds(*db))) {
            if !is_whole && changes.len() as u64 >= GROUP_ROWS {
                break;
            }
            let before = |place: u64| (run.rows() * place).div_ceil(databases);
            let count = (before(place + 1) - before(place)).min(GROUP_ROWS);
            changes.extend((1..=count).map(|number| Change {
                db,
                rowid: if lane == Lane::Log { 0 } else { number as i64 },
                snapshot: SnapshotId(random.random_range(run.span.first.0..=run.span.last.0)),
                image: random.random_range(0..self.images.len()),
            }));
        }
        let marked = (0..).zip(self.marks.iter().copied());
        let marked = marked.filter(|(_, mark)| (run.span.first..=run.span.last).contains(mark));
        let marked =
            marked.map(|(image, snapshot)| Change { db: PROBE, rowid: 0, snapshot, image });
        match (is_base, lane) {
            (true, Lane::Log) => {}
            (true, _) => changes.extend(marked.last()),
            (false, _) => changes.extend(marked),
        }
        changes.sort();
        self.batch(lane, &changes)
    }

    fn batch(&self, lane: Lane, changes: &[Change]) -> RecordBatch {
        let mut position = Vec::new();
        Row::push_field(&mut position, ColumnId(1), ValueRef::Integer(1));
        let table = if let Lane::Table(_, table) = lane { table } else { Lane::LOG_TABLE };
        let (rows, each) = (changes.len(), || changes.iter());
        let column = |column| -> ArrayRef {
            match column {
                Envelope::DbId => Arc::new(UInt64Array::from_iter_values(each().map(|it| it.db.0))),
                Envelope::DbName => Arc::new(StringViewArray::from_iter_values(
                    each().map(|it| format!("workspace-{}", it.db)),
                )),
                Envelope::App => Arc::new(UInt32Array::from_value(APP.0, rows)),
                Envelope::Table => Arc::new(UInt32Array::from_value(table.0, rows)),
                Envelope::Rowid => {
                    Arc::new(Int64Array::from_iter_values(each().map(|it| it.rowid)))
                }
                Envelope::Key => Arc::new(BinaryViewArray::new_null(rows)),
                Envelope::Lsn | Envelope::Snapshot => {
                    Arc::new(Int64Array::from_iter_values(each().map(|it| it.snapshot.0 as i64)))
                }
                Envelope::Sequence | Envelope::Cause => Arc::new(Int32Array::from_value(0, rows)),
                Envelope::Time => {
                    let times = each().map(|it| self.shape.time_of(it.snapshot).0);
                    Arc::new(
                        TimestampMicrosecondArray::from_iter_values(times).with_timezone("UTC"),
                    )
                }
                Envelope::Version | Envelope::Writer => Arc::new(Int32Array::from_value(1, rows)),
                Envelope::Op => {
                    Arc::new(Int32Array::from_value(layout::op_number(Op::Update), rows))
                }
                Envelope::Residual => {
                    Arc::new(BinaryViewArray::from_iter_values(each().map(|it| {
                        if lane == Lane::Log { &position } else { &self.images[it.image] }
                    })))
                }
            }
        };
        let schema = layout::schema(&Envelope::ALL, &[]);
        RecordBatch::try_new(schema, Envelope::ALL.map(column).into()).unwrap()
    }
}
