//! Lets a nested loop spill only where DataFusion then gives the right rows.
//!
//! A loop that is short of memory reads its left side again, and takes it in parts. It then loses or
//! repeats the rows without a partner, unless those are the left side's and it has one partition.
//! So that second reading fails, and the query runs again in a shape that can spill.

use super::in_turn::InTurn;
use crate::errors::{from_lake, too_large};
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{JoinType, Result, Statistics};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_expr::expressions::{Column, Literal};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::reset_plan_states;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::union::UnionExec;
use datafusion::physical_plan::*;
use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

type Plan = Arc<dyn ExecutionPlan>;

pub fn loop_too_large() -> tidewater_model::Error {
    too_large("a join with no equality")
}

/// Has loops spill from now on. It returns false if they did already.
pub fn let_loops_spill(config: &mut ConfigOptions) -> bool {
    config.execution.target_partitions = 1;
    std::mem::take(&mut config.optimizer.join_reordering)
}

#[derive(Debug)]
pub struct Looping;

impl PhysicalOptimizerRule for Looping {
    fn name(&self) -> &str {
        "looping"
    }

    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        match config.optimizer.join_reordering {
            true => LeftSide::of_loops(plan, false),
            false => LeftSide::of_loops(keeping_left_rows(plan)?, true),
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}

fn keeping_left_rows(plan: Plan) -> Result<Plan> {
    use JoinType::{Right, RightAnti, RightMark, RightSemi};
    plan.transform_up(|node| match node.downcast_ref::<NestedLoopJoinExec>() {
        Some(it) if matches!(it.join_type(), Right | RightSemi | RightAnti | RightMark) => {
            it.swap_inputs().map(Transformed::yes)
        }
        Some(it) if *it.join_type() == JoinType::Full => in_two_parts(it).map(Transformed::yes),
        _ => Ok(Transformed::no(node)),
    })
    .data()
}

/// A full join as a left join, and the right side's rows that have no partner. Each side runs twice.
fn in_two_parts(full: &NestedLoopJoinExec) -> Result<Plan> {
    let join = |kind| {
        let [left, right] = [full.left(), full.right()].map(|it| reset_plan_states(it.clone()));
        NestedLoopJoinExec::try_new(left?, right?, full.filter().cloned(), &kind, None)
    };
    let whole = join(JoinType::Full)?.schema();
    let all = Vec::from_iter(0..whole.fields().len());
    let part = |rows: Plan| -> Result<Plan> {
        let missing = all.len() - rows.schema().fields().len();
        let column = |place: &usize| {
            let field = whole.field(*place);
            let value: Arc<dyn PhysicalExpr> = match place.checked_sub(missing) {
                Some(own) => Arc::new(Column::new(field.name(), own)),
                None => Arc::new(Literal::new(field.data_type().try_into()?)),
            };
            Ok((value, field.name().clone()))
        };
        let columns = full.projection().as_deref().unwrap_or(&all).iter().map(column);
        Ok(Arc::new(ProjectionExec::try_new(columns.collect::<Result<Vec<_>>>()?, rows)?))
    };
    let (paired, lone) =
        (Arc::new(join(JoinType::Left)?), join(JoinType::RightAnti)?.swap_inputs()?);
    UnionExec::try_new(vec![part(paired)?, part(lone)?]).map(InTurn::over)
}

fn in_one_partition(plan: Plan) -> Plan {
    match plan.output_partitioning().partition_count() {
        1 => plan,
        _ => Arc::new(CoalescePartitionsExec::new(plan)),
    }
}

#[derive(Debug)]
pub struct LeftSide {
    input: Plan,
    may_repeat: bool,
    has_run: AtomicBool,
}

impl LeftSide {
    pub fn over(input: Plan, may_repeat: bool) -> Plan {
        Arc::new(Self { input, may_repeat, has_run: false.into() })
    }

    pub fn of_loops(plan: Plan, spills: bool) -> Result<Plan> {
        plan.transform_up(|node| {
            let Some(join) = node.downcast_ref::<NestedLoopJoinExec>() else {
                return Ok(Transformed::no(node));
            };
            let left = Self::over(in_one_partition(join.left().clone()), spills);
            let right = join.right().clone();
            let mut sides =
                [left, if spills { in_one_partition(right) } else { right }].into_iter();
            node.map_children(|_| Ok(Transformed::yes(sides.next().expect("a join has two"))))
        })
        .data()
    }
}

impl ExecutionPlan for LeftSide {
    fn name(&self) -> &str {
        "LeftSide"
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        self.input.properties()
    }

    super::passing_methods!();

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::over(children.swap_remove(0), self.may_repeat))
    }

    fn execute(
        &self,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        match (self.has_run.swap(true, Ordering::Relaxed), self.may_repeat) {
            (false, _) => self.input.execute(partition, context),
            (true, true) => reset_plan_states(self.input.clone())?.execute(partition, context),
            (true, false) => Err(from_lake(loop_too_large())),
        }
    }
}

impl DisplayAs for LeftSide {
    fn fmt_as(&self, _: DisplayFormatType, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
