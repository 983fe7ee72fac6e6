//! Replaces each join that must hold one side in memory with one that can spill.

use datafusion::arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinType, Result};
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
