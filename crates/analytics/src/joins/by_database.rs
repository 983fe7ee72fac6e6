//! The operator that runs a whole plan once for each few databases.
//!
//! A join on `_db` then needs no shuffle, and each core holds only the hash tables of one [step](crate::tables::Step). It
//! is right because live tables never show two databases of one name.

use crate::optimizer::{Drain, LeftSide, Pause};
use crate::tables::{
    LakeScan, MOST_ROWS, ScanSpec, Slice, leaf_methods, leaf_properties, steps_of,
};
use datafusion::arrow::array::RecordBatch;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::*;
use futures::future::try_join_all;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use std::fmt;
use std::sync::Arc;

/// Each slice picks its rows and opens its shard's small files, so a core joins its slices up to this size.
const PICKED_ROWS: u64 = 4_000_000;
/// About how many rows of a table are in memory at a step: those of the step, and a row group of each large run.
const HELD_ROWS: u64 = 100_000;
/// A guess at a value in memory, with its share of a hash table.
pub const BYTES_A_VALUE: u64 = 32;

#[derive(Debug)]
pub struct ByDatabase {
    /// It is no child, so that no later rule adds a shuffle to it. Its scans have no slices.
    pub plan: Arc<dyn ExecutionPlan>,
    pub slices: Vec<Slice>,
    properties: Arc<PlanProperties>,
}

impl ByDatabase {
    pub fn new(plan: Arc<dyn ExecutionPlan>, slices: Vec<Slice>, partitions: usize) -> Self {
        Self { properties: leaf_properties(plan.schema(), partitions), plan, slices }
    }

    /// Takes the slices of the plan's largest scan, and no more cores than half of the node's memory allows.
    pub fn over_all(plan: Arc<dyn ExecutionPlan>) -> Result<Self> {
        let scans = scans_in(&plan);
        let largest = scans.iter().max_by_key(|scan| Slice::rows_in(&scan.spec.slices));
        let LakeScan { spec, reader, .. } = largest.expect("a join reads tables");
        let partitions = spec.partitions.min(spec.slices.len());
        let whole = Self::new(reading(plan, &[])?, spec.slices.clone(), partitions);
        let fitting = (reader.memory_bytes as u64 / 2 / whole.partition_bytes().max(1)).max(1);
        Ok(Self::new(whole.plan, whole.slices, partitions.min(fitting as usize)))
    }

    pub fn partitions(&self) -> usize {
        self.properties.partitioning.partition_count()
    }

    /// About how much memory each partition needs.
    pub fn partition_bytes(&self) -> u64 {
        let scans = scans_in(&self.plan);
        let most = if goes_in_steps(&scans) { HELD_ROWS } else { MOST_ROWS / 2 };
        let rows = most.min(Slice::rows_in(&self.slices) / self.partitions().max(1) as u64);
        rows * BYTES_A_VALUE * scans.iter().map(|it| it.spec.columns.len() as u64).sum::<u64>()
    }
}

/// From left to right.
fn scans_in(plan: &Arc<dyn ExecutionPlan>) -> Vec<LakeScan> {
    let own = plan.downcast_ref::<LakeScan>().cloned();
    own.into_iter().chain(plan.children().into_iter().flat_map(scans_in)).collect()
}

/// SQLite computes rows a whole slice at a time.
fn goes_in_steps(scans: &[LakeScan]) -> bool {
    scans.iter().all(|scan| scan.spec.computed.is_none())
}

async fn run_in_steps(
    plan: Arc<dyn ExecutionPlan>,
    slice: Slice,
    context: Arc<TaskContext>,
) -> Result<BoxStream<'static, Result<RecordBatch>>> {
    let plan = reading(plan, &[])?;
    let scans = scans_in(&plan);
    let cursors = Vec::from_iter(scans.iter().map(|scan| scan.cursor(&slice, &context)));
    let cursors = try_join_all(cursors).await?;
    let steps = stream::iter(steps_of(&cursors, slice.databases.clone()));
    let runs = steps.map(move |step| {
        let mut cursors = cursors.iter().cloned();
        let at_step = plan.clone().transform_up(|node| {
            let Some(scan) = node.downcast_ref::<LakeScan>() else {
                return Ok(Transformed::no(node));
            };
            let cursor = cursors.next().expect("each scan has one");
            Ok(Transformed::yes(Arc::new(scan.at(cursor, step.clone())) as _))
        });
        reset_plan_states(at_step?.data)?.execute(0, context.clone())
    });
    Ok(runs.try_flatten().boxed())
}

/// A fresh copy of the plan, in one partition.
fn reading(plan: Arc<dyn ExecutionPlan>, slices: &[Slice]) -> Result<Arc<dyn ExecutionPlan>> {
    let plan = plan.transform_up(|node| {
        let Some(scan) = node.downcast_ref::<LakeScan>() else { return Ok(Transformed::no(node)) };
        let spec = ScanSpec { slices: slices.into(), partitions: 1, ..ScanSpec::clone(&scan.spec) };
        Ok(Transformed::yes(Arc::new(LakeScan::new(scan.reader.clone(), spec)) as _))
    });
    let plan = Pause::around_joins(LeftSide::of_loops(plan?.data, false)?)?;
    reset_plan_states(Drain::around_joins(plan)?)
}

impl ExecutionPlan for ByDatabase {
    fn name(&self) -> &str {
        "ByDatabase"
    }

    leaf_methods!();

    fn statistics_from_inputs(
        &self,
        _: &[Arc<Statistics>],
        args: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        Ok(Slice::statistics(&self.slices, &self.properties, args))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mine = Slice::share(&self.slices, partition, self.partitions());
        let plan = self.plan.clone();
        let batches = if goes_in_steps(&scans_in(&plan)) {
            let run = move |slice| run_in_steps(plan.clone(), slice, context.clone());
            stream::iter(Slice::joined(mine, PICKED_ROWS)).then(run).try_flatten().boxed()
        } else {
            let run = move |slice| reading(plan.clone(), &[slice])?.execute(0, context.clone());
            stream::iter(Slice::joined(mine, MOST_ROWS)).map(run).try_flatten().boxed()
        };
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for ByDatabase {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let inner = displayable(self.plan.as_ref()).indent(false).to_string();
        write!(f, "ByDatabase: slices={}", self.slices.len())?;
        inner.lines().try_for_each(|line| write!(f, "\n  | {line}"))
    }
}
