//! Keeps the sort beneath an `OFFSET` that has no `LIMIT`. DataFusion would drop it as needless.

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::Distribution;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::output_requirements::OutputRequirementExec;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::limit::GlobalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use std::sync::Arc;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug)]
pub struct Offsets;

impl PhysicalOptimizerRule for Offsets {
    fn name(&self) -> &str {
        "offsets"
    }

    fn optimize(&self, plan: Plan, _: &ConfigOptions) -> Result<Plan> {
        plan.transform_up(|node| match node.downcast_ref::<GlobalLimitExec>() {
            Some(limit) if limit.fetch().is_none() => node.map_children(with_order_required),
            _ => Ok(Transformed::no(node)),
        })
        .data()
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// DataFusion takes the requirement out again, once it has placed its sorts.
fn with_order_required(plan: Plan) -> Result<Transformed<Plan>> {
    if plan.is::<ProjectionExec>() {
        return plan.map_children(with_order_required);
    }
    let Some(sort) = plan.downcast_ref::<SortExec>() else { return Ok(Transformed::no(plan)) };
    let order = Some(sort.expr().clone().into());
    let required = OutputRequirementExec::new(plan, order, Distribution::SinglePartition, None);
    Ok(Transformed::yes(Arc::new(required)))
}
