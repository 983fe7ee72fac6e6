//! Reads a join's inputs to their ends, if they check for misfits.
//!
//! A join stops early once one of its sides turns out to be empty. Which side is read first, and which
//! databases share a slice, follow from the files. So a query would otherwise be refused for a misfit
//! before a compaction, and be answered after it.

use crate::declared::is_check;
use crate::joins::ByDatabase;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{PhysicalExpr, ScalarFunctionExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::joins::*;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::*;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::fmt;
use std::sync::Arc;
use std::task::Poll;

type Plan = Arc<dyn ExecutionPlan>;
/// It is empty once the stream has ended.
type Unfinished = Arc<Mutex<Option<SendableRecordBatchStream>>>;

#[derive(Debug)]
pub struct Draining;

impl PhysicalOptimizerRule for Draining {
    fn name(&self) -> &str {
        "draining"
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        Drain::around_joins(plan)
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// It stands over a join, and over each input that the join may leave unread.
pub struct Drain {
    input: Plan,
    pub is_over_join: bool,
    /// Over an input, the stream that each partition of the join was given.
    lent: Mutex<HashMap<usize, Unfinished>>,
}

impl Drain {
    pub fn over(input: Plan, is_over_join: bool) -> Plan {
        Arc::new(Self { input, is_over_join, lent: Mutex::default() })
    }

    pub fn around_joins(plan: Plan) -> Result<Plan> {
        plan.transform_up(|node| {
            let is_merge = node.is::<SortMergeJoinExec>();
            let is_join = is_merge
                || node.is::<HashJoinExec>()
                || node.is::<CrossJoinExec>()
                || node.is::<NestedLoopJoinExec>();
            if !is_join || !has_checks(&node)? {
                return Ok(Transformed::no(node));
            }
            // Any other join reads all of its left side first.
            let mut are_drained = [is_merge, true].into_iter();
            let join = node.map_children(|input| match are_drained.next() {
                Some(true) => Ok(Transformed::yes(Self::over(input, false))),
                _ => Ok(Transformed::no(input)),
            });
            Ok(Transformed::yes(Self::over(join?.data, true)))
        })
        .data()
    }

    fn lend(&self, partition: usize, rows: SendableRecordBatchStream) -> SendableRecordBatchStream {
        let rows = Arc::new(Mutex::new(Some(rows)));
        self.lent.lock().insert(partition, rows.clone());
        let batches = stream::poll_fn(move |context| {
            let mut rows = rows.lock();
            let next = rows.as_mut().map_or(Poll::Ready(None), |it| it.poll_next_unpin(context));
            rows.take_if(|_| matches!(next, Poll::Ready(None)));
            next
        });
        Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches))
    }
}

/// Whether an expression fails for a misfit.
pub fn checks(expr: &Arc<dyn PhysicalExpr>) -> Result<bool> {
    expr.exists(|it| {
        Ok(it.downcast_ref::<ScalarFunctionExpr>().is_some_and(|it| is_check(it.name())))
    })
}

fn has_checks(plan: &Plan) -> Result<bool> {
    plan.exists(|node| {
        if let Some(part) = node.downcast_ref::<ByDatabase>() {
            return has_checks(&part.plan);
        }
        let mut found = false;
        node.apply_expressions(&mut |expr| {
            found |= checks(expr)?;
            Ok(TreeNodeRecursion::Continue)
        })?;
        Ok(found)
    })
}

/// Reads what a join has left unread, and computes its keys for those rows.
async fn drain(join: Plan, partition: usize) -> Result<()> {
    let keys = join.downcast_ref::<HashJoinExec>().map_or(&[][..], |it| it.on());
    for input in join.children().into_iter().filter_map(|it| it.downcast_ref::<Drain>()) {
        let lent = input.lent.lock().remove(&partition);
        let Some(mut rest) = lent.and_then(|it| it.lock().take()) else { continue };
        while let Some(batch) = rest.try_next().await? {
            keys.iter().try_for_each(|(_, key)| key.evaluate(&batch).map(drop))?;
        }
    }
    Ok(())
}

impl ExecutionPlan for Drain {
    fn name(&self) -> &str {
        "Drain"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    fn maintains_input_order(&self) -> Vec<bool> {
        vec![true]
    }

    super::passing_methods!();

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.swap_remove(0), self.is_over_join))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let rows = self.input.execute(partition, context)?;
        if !self.is_over_join {
            return Ok(self.lend(partition, rows));
        }
        let rest = stream::once(drain(self.input.clone(), partition));
        let all = rows.chain(rest.try_filter_map(async |()| Ok(None)));
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), all)))
    }
}

impl fmt::Debug for Drain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.fmt_as(DisplayFormatType::Default, f)
    }
}

impl DisplayAs for Drain {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
