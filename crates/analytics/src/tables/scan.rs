//! The operator that reads a table from the lake.

use super::reader::SharedScan;
use super::{Column, Reader};
use crate::errors::from_lake;
use datafusion::arrow::array::{RecordBatch, RecordBatchOptions};
use datafusion::arrow::datatypes::{Schema, SchemaRef};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::*;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::Arc;
use tidewater_lake::Scan;

/// A guess at the size of a value. It only has to tell a join which side is the smaller.
const BYTES_A_VALUE: usize = 16;

/// All that any lake node needs to run the scan.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ScanSpec {
    pub columns: Vec<Column>,
    pub scans: Vec<Scan>,
    pub partitions: usize,
    pub estimated_rows: u64,
    /// The query counts on the order of `scans`, so they must stay in one partition.
    pub in_stored_order: bool,
}

pub struct LakeScan {
    pub reader: Reader,
    pub spec: Arc<ScanSpec>,
    scans: Vec<Arc<SharedScan>>,
    properties: Arc<PlanProperties>,
}

impl LakeScan {
    pub fn new(reader: Reader, spec: ScanSpec) -> Self {
        let schema = Schema::new(spec.columns.iter().map(Column::field).collect::<Vec<_>>());
        let properties = PlanProperties::new(
            EquivalenceProperties::new(schema.into()),
            Partitioning::UnknownPartitioning(spec.partitions),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        let scans = spec.scans.iter().map(|scan| SharedScan::new(reader.clone(), scan.clone()));
        Self { scans: scans.collect(), reader, spec: spec.into(), properties: properties.into() }
    }

    fn stored_batches(&self, partition: usize) -> BoxStream<'static, Result<RecordBatch>> {
        if self.spec.in_stored_order {
            let lake = self.reader.lake.clone();
            let scans = stream::iter(self.spec.scans.clone());
            return scans.flat_map(move |scan| lake.scan(scan)).map_err(from_lake).boxed();
        }
        // Partitions start at different scans, so that all are picked at once, and each scan's
        // first row group goes to a different partition, as small scans have no others.
        let (parts, count) = (self.spec.partitions, self.scans.len());
        let in_turn = (0..count).map(|turn| (turn + partition * count / parts) % count);
        let part_of = |scan: usize| (partition + parts - scan * parts / count) % parts;
        let reads = in_turn.map(|scan| self.scans[scan].clone().part(part_of(scan), parts));
        stream::iter(reads.collect::<Vec<_>>()).flatten().boxed()
    }
}

fn assemble(columns: &[Column], schema: SchemaRef, stored: &RecordBatch) -> Result<RecordBatch> {
    let arrays = columns.iter().map(|column| column.source.read(stored)).collect::<Result<_>>()?;
    let rows = RecordBatchOptions::new().with_row_count(Some(stored.num_rows()));
    ::metrics::counter!("tidewater_query_scanned_rows_total").increment(stored.num_rows() as u64);
    Ok(RecordBatch::try_new_with_options(schema, arrays, &rows)?)
}

impl ExecutionPlan for LakeScan {
    fn name(&self) -> &str {
        "LakeScan"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn apply_expressions(
        &self,
        _: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn with_new_children(
        self: Arc<Self>,
        _: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let parts = args.partition().map_or(1, |_| self.spec.partitions);
        let rows = self.spec.estimated_rows as usize / parts;
        let bytes = rows * self.spec.columns.len() * BYTES_A_VALUE;
        let statistics = Statistics::new_unknown(&self.schema())
            .with_num_rows(Precision::Inexact(rows))
            .with_total_byte_size(Precision::Inexact(bytes));
        Ok(statistics.into())
    }

    fn execute(&self, partition: usize, _: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let (spec, schema) = (self.spec.clone(), self.schema());
        let batches = self.stored_batches(partition);
        let batches = batches.map(move |batch| assemble(&spec.columns, schema.clone(), &batch?));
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
        write!(f, "LakeScan: columns=[{}], scans={}", names.join(", "), self.spec.scans.len())?;
        self.spec.scans.first().map_or(Ok(()), |scan| write!(f, ", rows={:?}", scan.rows))
    }
}
