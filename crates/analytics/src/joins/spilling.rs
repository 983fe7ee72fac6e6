//! Replaces each join that must hold one side in memory with one that can spill.

use datafusion::arrow::compute::SortOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::*;
use std::sync::Arc;

pub fn with_joins_that_spill(
    plan: Arc<dyn ExecutionPlan>,
    orders_filter_columns: bool,
) -> Result<Arc<dyn ExecutionPlan>> {
    let fitted = |it: &JoinFilter| {
        if orders_filter_columns { with_left_columns_first(it) } else { Ok(it.clone()) }
    };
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
                join.filter.as_ref().map(fitted).transpose()?,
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

/// A merge join takes its filter's columns to be in that order, which they aren't once a hash join's
/// sides have been swapped.
fn with_left_columns_first(filter: &JoinFilter) -> Result<JoinFilter> {
    let columns = filter.column_indices();
    let mut order: Vec<_> = (0..columns.len()).collect();
    order.sort_by_key(|place| columns[*place].side != JoinSide::Left);
    let condition = filter.expression().clone().transform_up(|part| {
        let Some(column) = part.downcast_ref::<Column>() else { return Ok(Transformed::no(part)) };
        let place = order.iter().position(|old| *old == column.index());
        let place = place.expect("a filter has each column that it uses");
        Ok(Transformed::yes(Arc::new(Column::new(column.name(), place)) as _))
    });
    let columns = order.iter().map(|place| columns[*place].clone()).collect();
    Ok(JoinFilter::new(condition.data()?, columns, filter.schema().project(&order)?.into()))
}
