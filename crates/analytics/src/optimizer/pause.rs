//! An operator that passes rows on, and gives its thread back now and then.
//!
//! A query can be cancelled only while it waits. DataFusion makes scans wait, but a join can turn
//! the few rows of one scan into hours of work that never does. It can also repeat one large value in every
//! row of a batch, so the [width](Widths) of its rows is checked here.

use super::check_wanted;
use crate::tables::Widths;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::joins::*;
use datafusion::physical_plan::recursive_query::RecursiveQueryExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::unnest::UnnestExec;
use datafusion::physical_plan::*;
use futures::{StreamExt, TryStreamExt};
use std::fmt;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

const TIME_BETWEEN_PAUSES: Duration = Duration::from_millis(10);
const SLICE_ROWS: usize = 256;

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
pub struct Pause {
    input: Arc<dyn ExecutionPlan>,
    /// Whether it hands batches on in slices.
    pub slices: bool,
}

impl Pause {
    pub fn over(input: Arc<dyn ExecutionPlan>, slices: bool) -> Arc<dyn ExecutionPlan> {
        Arc::new(Self { input, slices })
    }

    /// A join may give many rows for one, so it pauses on what it gives. One that tries many pairs
    /// and may give none of them also takes the input that it streams a few rows at a time.
    pub fn around_joins(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            let Some(sliced) = inputs_to_slice(&node) else { return Ok(Transformed::no(node)) };
            let mut sliced = sliced.into_iter();
            let node = node.map_children(|input| match sliced.next() {
                Some(true) => Ok(Transformed::yes(Self::over(input, true))),
                _ => Ok(Transformed::no(input)),
            });
            Ok(Transformed::yes(Self::over(node?.data, false)))
        })
        .data()
    }
}

/// `None` for an operator whose work is in proportion to its input.
fn inputs_to_slice(node: &Arc<dyn ExecutionPlan>) -> Option<[bool; 2]> {
    let drops_pairs = |kind: JoinType, is_filtered: bool| {
        is_filtered || !(kind == JoinType::Inner || kind.is_outer())
    };
    if let Some(join) = node.downcast_ref::<HashJoinExec>() {
        return Some([false, drops_pairs(*join.join_type(), join.filter().is_some())]);
    }
    if let Some(join) = node.downcast_ref::<SortMergeJoinExec>() {
        return Some([join.filter().is_some(); 2]);
    }
    if node.is::<NestedLoopJoinExec>() {
        return Some([false, true]);
    }
    let multiplies =
        node.is::<CrossJoinExec>() || node.is::<UnnestExec>() || node.is::<RecursiveQueryExec>();
    multiplies.then_some([false; 2])
}

impl ExecutionPlan for Pause {
    fn name(&self) -> &str {
        "Pause"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    super::passing_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0), self.slices))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let batch_rows = context.session_config().batch_size();
        let (mut input, mut resumed) = (self.input.execute(partition, context)?, None);
        if self.slices {
            let slices = input.map_ok(|batch| {
                let rows = batch.num_rows();
                let slice = move |at| Ok(batch.slice(at, SLICE_ROWS.min(rows - at)));
                futures::stream::iter((0..rows).step_by(SLICE_ROWS).map(slice))
            });
            input = Box::pin(RecordBatchStreamAdapter::new(self.schema(), slices.try_flatten()));
        } else {
            let widths = Widths::default();
            let checked = input.map(move |batch| {
                check_wanted()?;
                batch.and_then(|it| widths.check(&it, batch_rows).map(|()| it))
            });
            input = Box::pin(RecordBatchStreamAdapter::new(self.schema(), checked));
        }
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
