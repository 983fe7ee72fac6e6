//! The operator that runs a whole plan once for each slice of the databases.
//!
//! A join on `_db` then needs no shuffle, and holds only one slice's hash table for each core. It
//! is right because live tables never show two databases of one name.

use crate::optimizer::{Drain, LeftSide, Pause};
use crate::tables::{LakeScan, MOST_ROWS, ScanSpec, Slice, leaf_methods, leaf_properties};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::*;
use futures::{StreamExt, TryStreamExt, stream};
use std::fmt;
use std::sync::Arc;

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

    /// Takes the slices of the plan's largest scan.
    pub fn over_all(plan: Arc<dyn ExecutionPlan>) -> Result<Self> {
        let specs = scans_in(&plan);
        let largest = specs.iter().max_by_key(|spec| Slice::rows_in(&spec.slices));
        let largest = largest.expect("a join reads tables");
        let partitions = largest.partitions.min(largest.slices.len());
        Ok(Self::new(reading(plan, &[])?, largest.slices.clone(), partitions))
    }

    pub fn partitions(&self) -> usize {
        self.properties.partitioning.partition_count()
    }
}

fn scans_in(plan: &Arc<dyn ExecutionPlan>) -> Vec<Arc<ScanSpec>> {
    let own = plan.downcast_ref::<LakeScan>().map(|scan| scan.spec.clone());
    own.into_iter().chain(plan.children().into_iter().flat_map(scans_in)).collect()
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
        let mine = Slice::joined(mine, MOST_ROWS);
        let plan = self.plan.clone();
        let run = move |slice| reading(plan.clone(), &[slice])?.execute(0, context.clone());
        let batches = stream::iter(mine).map(run).try_flatten();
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
