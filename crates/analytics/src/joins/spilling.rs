//! Replaces each join that must hold one side in memory with one that can spill.

use datafusion::arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::functions_aggregate::expr_fn::count;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, ident, lit};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::*;
use std::sync::Arc;

pub fn with_joins_that_spill(plan: Arc<dyn ExecutionPlan>) -> Result<Arc<dyn ExecutionPlan>> {
    plan.transform_up(|node| {
        let spilling: Arc<dyn ExecutionPlan> = if let Some(join) =
            node.downcast_ref::<HashJoinExec>()
            && !join.null_aware
            && !join.contains_projection()
        {
            Arc::new(SortMergeJoinExec::try_new(
                join.left.clone(),
                join.right.clone(),
                join.on.clone(),
                join.filter.clone(),
                join.join_type,
                vec![SortOptions::default(); join.on.len()],
                join.null_equality,
            )?)
        } else if let Some(join) = node.downcast_ref::<CrossJoinExec>() {
            let (left, right) = (join.left.clone(), join.right.clone());
            Arc::new(NestedLoopJoinExec::try_new(left, right, None, &JoinType::Inner, None)?)
        } else {
            return Ok(Transformed::no(node));
        };
        Ok(Transformed::yes(spilling))
    })
    .data()
}

/// Only a hash join knows what NULLs do to `x NOT IN (rows)`. So it becomes a plain anti join, of
/// whose rows those stay for which `rows` is empty, or else neither `x` nor any of `rows` is NULL.
pub fn without_null_aware_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up(|node| match node {
        LogicalPlan::Join(join)
            if join.null_aware
                && join.join_type == JoinType::LeftAnti
                && join.on.len() == 1
                && join.filter.is_none() =>
        {
            let (value, row) = join.on[0].clone();
            let columns = join.schema.columns().into_iter().map(Expr::Column);
            let (all, known) = ("ALL ROWS", "KNOWN ROWS");
            let counts = [count(lit(1i64)).alias(all), count(row).alias(known)];
            let counts =
                LogicalPlanBuilder::from(join.right.clone()).aggregate(None::<Expr>, counts);
            let no_nulls = ident(all).eq(ident(known)).and(value.is_not_null());
            let plain = LogicalPlan::Join(Join { null_aware: false, ..join });
            let kept = counts?.cross_join(plain)?.filter(ident(all).eq(lit(0i64)).or(no_nulls));
            kept?.project(columns)?.build().map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
    .data()
}
