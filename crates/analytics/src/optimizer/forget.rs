//! An operator that passes rows on, and drops what DataFusion has inferred about them.
//!
//! It skips a sort, or some of its keys, if it believes the rows to be in order or a column to be
//! constant. Such beliefs overlook NULLs: those of an outer join, and those that arithmetic or a
//! running `max` gives. So none reaches a sort, a window, a grouping or a merge, or passes an
//! outer join.

use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::{EquivalenceProperties, PhysicalExpr};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::aggregates::AggregateExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, SortMergeJoinExec};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};
use datafusion::physical_plan::*;
use std::fmt;
use std::sync::Arc;

#[derive(Debug)]
pub struct Forgetting {
    pub covers_merge_joins: bool,
}

impl PhysicalOptimizerRule for Forgetting {
    fn name(&self) -> &str {
        "forgetting"
    }

    fn optimize(
        &self,
        plan: Arc<dyn ExecutionPlan>,
        _: &ConfigOptions,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        plan.transform_up(|node| {
            let mut forgets = inputs_to_forget(&node).into_iter();
            node.map_children(|input| {
                // A projection that is pushed into a merge join leaves its filter on the old columns.
                match forgets.next() == Some(true)
                    || (self.covers_merge_joins && input.is::<SortMergeJoinExec>())
                {
                    true => Ok(Transformed::yes(Forget::over(input))),
                    false => Ok(Transformed::no(input)),
                }
            })
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn inputs_to_forget(node: &Arc<dyn ExecutionPlan>) -> [bool; 2] {
    let join = (node.downcast_ref::<HashJoinExec>().map(|it| *it.join_type()))
        .or_else(|| node.downcast_ref::<NestedLoopJoinExec>().map(|it| *it.join_type()));
    let is_window = node.is::<WindowAggExec>() || node.is::<BoundedWindowAggExec>();
    // The two halves of a grouping stay together, so that they can become one.
    let groups = node.is::<AggregateExec>() && !node.children()[0].is::<AggregateExec>();
    match join {
        _ if node.is::<SortMergeJoinExec>() => [true, true],
        Some(JoinType::Left) => [false, true],
        Some(JoinType::Right) => [true, false],
        Some(JoinType::Full) => [true, true],
        _ => [node.is::<SortExec>() || is_window || groups, false],
    }
}

#[derive(Debug)]
pub struct Forget {
    input: Arc<dyn ExecutionPlan>,
    properties: Arc<PlanProperties>,
}

impl Forget {
    pub fn over(input: Arc<dyn ExecutionPlan>) -> Arc<dyn ExecutionPlan> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            input.output_partitioning().clone(),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, properties: properties.into() })
    }
}

impl ExecutionPlan for Forget {
    fn name(&self) -> &str {
        "Forget"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    super::passing_methods!();

    fn with_new_children(
        self: Arc<Self>,
        mut children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(Self::over(children.swap_remove(0)))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        self.input.execute(partition, context)
    }
}

impl DisplayAs for Forget {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
