//! DataFusion's sharing of common expressions, to which a timestamp equals a `timestamptz` of the
//! same instant. A plan with such a pair of constants shares nothing.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::{OptimizerConfig, OptimizerRule};
use std::collections::HashMap;

#[derive(Debug, Default)]
pub struct Sharing(CommonSubexprEliminate);

impl OptimizerRule for Sharing {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        match has_twin_instants(&plan)? {
            true => Ok(Transformed::no(plan)),
            false => self.0.rewrite(plan, config),
        }
    }
}

fn has_twin_instants(plan: &LogicalPlan) -> Result<bool> {
    let mut are_zoned = HashMap::new();
    let mut note = |expr: &Expr| {
        Ok(match expr.as_literal() {
            Some(ScalarValue::TimestampMicrosecond(at, zone))
                if *are_zoned.entry(*at).or_insert(zone.is_some()) != zone.is_some() =>
            {
                TreeNodeRecursion::Stop
            }
            _ => TreeNodeRecursion::Continue,
        })
    };
    let end = plan.apply(|node| node.apply_expressions(|expr| expr.apply(&mut note)))?;
    Ok(end == TreeNodeRecursion::Stop)
}
