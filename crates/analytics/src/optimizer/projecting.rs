//! DataFusion's pushing down of projections, kept from computing part of a `CASE` for every row.
//!
//! It moves each one-sided part of a nested loop's condition beneath the join, guarded or not. It
//! also moves a projection beneath a filter, where its checks would meet rows that are left out.

use super::draining::checks;
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::physical_expr::expressions::CaseExpr;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::projection_pushdown::ProjectionPushdown;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::NestedLoopJoinExec;
use datafusion::physical_plan::projection::{ProjectionExec, remove_unnecessary_projections};
use std::sync::Arc;

type Plan = Arc<dyn ExecutionPlan>;

#[derive(Debug, Default)]
pub struct Projecting(ProjectionPushdown);

impl PhysicalOptimizerRule for Projecting {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn optimize(&self, plan: Plan, config: &ConfigOptions) -> Result<Plan> {
        let has_case = |node: &Plan| {
            let filter = node.downcast_ref::<NestedLoopJoinExec>().and_then(|it| it.filter());
            filter.map_or(Ok(false), |it| it.expression().exists(|it| Ok(it.is::<CaseExpr>())))
        };
        let push_down = |node: Plan| match checks_misfits(&node)? {
            true => Ok(Transformed::no(node)),
            false => remove_unnecessary_projections(node),
        };
        match plan.exists(has_case)? || plan.exists(checks_misfits)? {
            true => plan.transform_down(push_down).data(),
            false => self.0.optimize(plan, config),
        }
    }

    fn schema_check(&self) -> bool {
        true
    }
}

/// Whether it is a projection that does so, or one that would be merged with such a projection.
fn checks_misfits(node: &Plan) -> Result<bool> {
    let Some(projection) = node.downcast_ref::<ProjectionExec>() else { return Ok(false) };
    for item in projection.expr() {
        if checks(&item.expr)? {
            return Ok(true);
        }
    }
    checks_misfits(projection.input())
}
