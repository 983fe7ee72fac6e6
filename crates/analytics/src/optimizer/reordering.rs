//! DataFusion's reordering of inner joins, which would drop a key that takes columns of two tables,
//! as in `a.x = b.y + c.z`. A plan with such a key keeps its order.

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{JoinType, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};

#[derive(Debug, Default)]
pub struct Reordering(EliminateCrossJoin);

impl OptimizerRule for Reordering {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match plan.exists(|node| Ok(has_spanning_key(node)))? {
            true => Ok(Transformed::no(plan)),
            false => self.0.rewrite(plan, config),
        }
    }
}

fn has_spanning_key(plan: &LogicalPlan) -> bool {
    let is_inner =
        |it: &LogicalPlan| matches!(it, LogicalPlan::Join(it) if it.join_type == JoinType::Inner);
    let LogicalPlan::Join(join) = plan else { return false };
    let may_span = |key: &Expr, side| is_inner(side) && key.column_refs().len() > 1;
    is_inner(plan)
        && join.on.iter().any(|(a, b)| may_span(a, &join.left) || may_span(b, &join.right))
}
