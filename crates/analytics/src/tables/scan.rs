//! The operator that reads a table from the lake.

use super::rekeyed::FeedKey;
use super::widths::{SMALL_BATCH_ROWS, Widths, small_copies};
use super::{
    Column, Cursor, Namesakes, Reader, SharedScan, Slice, Source, Step, leaf_methods,
    leaf_properties,
};
use crate::computed::Computed;
use crate::errors::from_lake;
use crate::optimizer::check_wanted;
use datafusion::arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use datafusion::arrow::compute::{concat_batches, sum};
use datafusion::arrow::datatypes::{Int64Type, Schema, SchemaRef};
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::*;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use tidewater_lake::layout::{Envelope, Shred};
use tidewater_lake::{COUNT_COLUMN, Rows, Scan};

/// Each small file gives a batch, and each batch costs every operator above as much as hundreds of rows.
const FEW_ROWS: usize = 512;
const JOINED_BATCHES: usize = 32;
const JOINED_BYTES: usize = 1 << 20;
/// A partition that runs a view has SQLite's cache and some decoded row groups. A small table fills neither.
const VIEW_BYTES_A_PARTITION: u64 = 48 << 20;
const VIEW_BYTES_A_ROW: u64 = 512;

/// All that any lake node needs to run the scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanSpec {
    pub columns: Vec<Column>,
    /// What to read of each slice.
    pub scan: Scan,
    pub slices: Vec<Slice>,
    pub namesakes: Namesakes,
    pub computed: Option<Computed>,
    pub feed_key: Option<FeedKey>,
    pub partitions: usize,
    /// Whether the query was planned to read only databases that it names.
    pub is_narrowed: bool,
    /// The query counts on the order of `slices`, so they must stay in one partition.
    pub in_stored_order: bool,
}

impl ScanSpec {
    pub fn is_all_live_rows(&self) -> bool {
        self.scan.rows == Rows::Live && !self.is_narrowed && !self.in_stored_order
    }

    /// About how much memory it takes to run a view, if it does.
    pub fn view_bytes(&self) -> u64 {
        let Some(Computed::View(_)) = self.computed else { return 0 };
        let running = self.partitions.min(self.slices.len()) as u64;
        (running * VIEW_BYTES_A_PARTITION).min(Slice::rows_in(&self.slices) * VIEW_BYTES_A_ROW)
    }

    /// The columns that are read as one type.
    fn plain_shreds(&self) -> Vec<Shred> {
        let typed = self.columns.iter().filter(|it| matches!(it.source, Source::Typed(_)));
        typed.flat_map(|it| it.source.shreds()).copied().collect()
    }
}

#[derive(Clone)]
pub struct LakeScan {
    pub reader: Reader,
    pub spec: Arc<ScanSpec>,
    /// Each with the partition that is to pick its rows.
    scans: Vec<(usize, Arc<SharedScan>)>,
    /// It has no slices then, and gives the rows of this step.
    step: Option<(Arc<Cursor>, Step)>,
    widths: Arc<Widths>,
    properties: Arc<PlanProperties>,
}

impl LakeScan {
    pub fn new(reader: Reader, spec: ScanSpec) -> Self {
        let schema = Schema::new(spec.columns.iter().map(Column::field).collect::<Vec<_>>());
        let properties = leaf_properties(schema.into(), spec.partitions);
        let plain = spec.plain_shreds();
        let is_tally = spec.columns.iter().any(|it| matches!(it.source, Source::Count(_)));
        let mut scans = Vec::new();
        for picker in 0..spec.partitions {
            let share =
                Slice::joined(Slice::share(&spec.slices, picker, spec.partitions), u64::MAX);
            let shared = |it: &Slice| {
                (
                    picker,
                    SharedScan::new(reader.clone(), it.of(&spec.scan), plain.clone(), is_tally),
                )
            };
            scans.extend(share.iter().map(shared));
        }
        let widths = Widths::of_scan(Slice::rows_in(&spec.slices), reader.memory_bytes).into();
        Self { scans, reader, spec: spec.into(), step: None, widths, properties }
    }

    /// Picks a slice's rows, which can then be read [a step at a time](Self::at).
    pub async fn cursor(&self, slice: &Slice, context: &TaskContext) -> Result<Arc<Cursor>> {
        let mut scan = slice.of(&self.spec.scan);
        if !scan.envelope.contains(&Envelope::DbId) {
            scan.envelope.insert(0, Envelope::DbId);
        }
        let plain = self.spec.plain_shreds();
        Cursor::open(SharedScan::new(self.reader.clone(), scan, plain, false), context).await
    }

    pub fn at(&self, cursor: Arc<Cursor>, step: Step) -> Self {
        Self { step: Some((cursor, step)), ..self.clone() }
    }

    fn batches(&self, partition: usize) -> BoxStream<'static, Result<RecordBatch>> {
        let namesakes = self.spec.namesakes.clone();
        let stored = |namesakes: Namesakes| {
            self.stored_batches(partition).map(move |batch| namesakes.rename(batch?)).boxed()
        };
        match self.spec.computed.clone() {
            None => stored(namesakes),
            Some(Computed::Columns(generator)) => {
                generator.extend(stored(namesakes), self.spec.scan.rows)
            }
            Some(Computed::View(view)) => {
                let mine = Slice::share(&self.spec.slices, partition, self.spec.partitions).iter();
                let rows = mine.map(|it| {
                    view.clone().rows(
                        self.reader.clone(),
                        it.of(&self.spec.scan),
                        namesakes.clone(),
                    )
                });
                stream::iter(rows.collect::<Vec<_>>()).flatten().boxed()
            }
        }
    }

    fn stored_batches(&self, partition: usize) -> BoxStream<'static, Result<RecordBatch>> {
        let batches = self.unchecked_batches(partition);
        let Some(key) = self.spec.feed_key.clone() else { return batches };
        let shared = Arc::new((key, self.reader.lake.clone(), self.spec.clone()));
        let checked = batches.and_then(move |batch| {
            let shared = shared.clone();
            async move { shared.0.check(&shared.1, &shared.2.scan, &batch).await.map(|()| batch) }
        });
        checked.boxed()
    }

    fn unchecked_batches(&self, partition: usize) -> BoxStream<'static, Result<RecordBatch>> {
        if let Some((cursor, step)) = self.step.clone() {
            return with_small_ones_joined(cursor.rows(step).boxed());
        } else if self.spec.in_stored_order {
            let (lake, scan) = (self.reader.lake.clone(), self.spec.scan.clone());
            let slices = stream::iter(self.spec.slices.clone());
            return slices.flat_map(move |it| lake.scan(it.of(&scan))).map_err(from_lake).boxed();
        }
        // Partitions start at their own scans, so that all are picked at once, and each scan's
        // first row group goes to a different partition, as small scans have no others.
        let parts = self.spec.partitions;
        let (before, own) = self.scans.split_at(self.scans.partition_point(|it| it.0 < partition));
        let reads = (own.iter().chain(before))
            .map(|(picker, scan)| scan.clone().part((partition + parts - picker) % parts, parts));
        with_small_ones_joined(stream::iter(reads.collect::<Vec<_>>()).flatten().boxed())
    }
}

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// It changes their order.
fn with_small_ones_joined(batches: Batches) -> Batches {
    let next = |(mut batches, mut small): (stream::Fuse<Batches>, Vec<RecordBatch>)| async move {
        let mut bytes: usize = small.iter().map(RecordBatch::get_array_memory_size).sum();
        while small.len() < JOINED_BATCHES && bytes < JOINED_BYTES {
            match batches.try_next().await? {
                Some(batch) if batch.num_rows() < FEW_ROWS => {
                    bytes += batch.get_array_memory_size();
                    small.push(batch);
                }
                Some(batch) => return Ok(Some((batch, (batches, small)))),
                None => break,
            }
        }
        let Some(first) = small.first() else { return Ok(None) };
        Ok(Some((concat_batches(first.schema_ref(), &small)?, (batches, Vec::new()))))
    };
    stream::try_unfold((batches.fuse(), Vec::new()), next).boxed()
}

fn assemble(columns: &[Column], schema: SchemaRef, stored: &RecordBatch) -> Result<RecordBatch> {
    let mut arrays: Vec<ArrayRef> = Vec::new();
    for column in columns {
        arrays.push(match &column.source {
            Source::Declared(twin) if twin.naming.is_some() => {
                let is_its_column = |it: &Column| {
                    matches!(&it.source, Source::Declared(it) if it.naming.is_none() && it.shreds == twin.shreds)
                };
                twin.read(stored, columns.iter().position(is_its_column).and_then(|it| arrays.get(it)))?
            }
            other => other.read(stored)?,
        });
    }
    let rows = RecordBatchOptions::new().with_row_count(Some(stored.num_rows()));
    let counts = stored.column_by_name(COUNT_COLUMN);
    let counted = counts.and_then(|it| sum(it.as_primitive::<Int64Type>()));
    ::metrics::counter!("tidewater_query_scanned_rows_total")
        .increment(counted.map_or(stored.num_rows() as u64, i64::unsigned_abs));
    Ok(RecordBatch::try_new_with_options(schema, arrays, &rows)?)
}

impl ExecutionPlan for LakeScan {
    fn name(&self) -> &str {
        "LakeScan"
    }

    leaf_methods!();

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Slice::statistics(&self.spec.slices, &self.properties, args))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (spec, schema) = (self.spec.clone(), self.schema());
        let (widths, batch_rows) = (self.widths.clone(), context.session_config().batch_size());
        let batches = self.batches(partition).map(move |batch| {
            check_wanted()?;
            let batch = assemble(&spec.columns, schema.clone(), &batch?)?;
            // No operator gathers rows that go out in their stored order.
            if !spec.in_stored_order {
                widths.check(&batch, batch_rows)?;
            }
            Ok(batch)
        });
        let batches = match batch_rows <= SMALL_BATCH_ROWS {
            true => batches.map_ok(move |it| small_copies(it, batch_rows)).try_flatten().boxed(),
            false => batches.boxed(),
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl fmt::Debug for LakeScan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for LakeScan {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let names: Vec<_> = self.spec.columns.iter().map(|column| &*column.name).collect();
        let (slices, rows) = (self.spec.slices.len(), self.spec.scan.rows);
        write!(f, "LakeScan: columns=[{}], slices={slices}, rows={rows:?}", names.join(", "))
    }
}
