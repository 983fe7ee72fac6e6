//! An operator that passes rows on, and gives its thread back now and then.
//!
//! A query can be cancelled only while it waits. DataFusion makes scans wait, but a join can turn
//! the few rows of one scan into hours of work that never does.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::joins::*;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::*;
use futures::StreamExt;
use std::fmt;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

const TIME_BETWEEN_PAUSES: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub struct Pausing;

impl PhysicalOptimizerRule for Pausing {
    fn name(&self) -> &str {
        "pausing"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Pause::around_joins(plan)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

#[derive(Debug)]
pub struct Pause(Arc<dyn ExecutionPlan>);

impl Pause {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        if input.is::<Self>() { input } else { Arc::new(Self(input)) }
    }

    /// A join may give many rows for one, or none for many. So it pauses on what it gives, and on
    /// the input that it streams.
    pub fn around_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            let multiplies = node.is::<CrossJoinExec>()
                || node.is::<NestedLoopJoinExec>()
                || node.is::<HashJoinExec>()
                || node.is::<SortMergeJoinExec>()
                || node.is::<UnnestExec>()
                || node.is::<RecursiveQueryExec>();
            if !multiplies {
                return Ok(Transformed::no(node));
            }
            let mut place = node.children().len();
            let node = node.map_children(|input| {
                place -= 1;
                Ok(if place == 0 {
                    Transformed::yes(Self::over(input))
                } else {
                    Transformed::no(input)
                })
            });
            Ok(Transformed::yes(Self::over(node?.data)))
        })
        .data()
    }
}

impl ExecutionPlan for Pause {
    fn name(&self) -> &str {
        "Pause"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.0.properties()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    super::passing_methods!(0);

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let (mut input, mut resumed) = (self.0.execute(partition, context)?, None);
        let batches = futures::stream::poll_fn(move |context| {
            if resumed.get_or_insert_with(Instant::now).elapsed() < TIME_BETWEEN_PAUSES {
                return input.poll_next_unpin(context);
            }
            resumed = None;
            context.waker().wake_by_ref();
            Poll::Pending
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}

impl DisplayAs for Pause {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
