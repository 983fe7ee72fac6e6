//! DataFusion's pushing down of filters, less two mistakes.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::{BinaryExpr, Expr, LogicalPlan, binary_expr};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use tidewater_model::planted::planted;

#[derive(Debug)]
pub struct Filters {
    rule: PushDownFilter,
    puts_constants_last: bool,
}

impl Filters {
    pub fn new() -> Self {
        Self { rule: PushDownFilter::new(), puts_constants_last: !planted("constants-stay-first") }
    }
}

impl OptimizerRule for Filters {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if is_of_totals(&plan) {
            return Ok(Transformed::no(plan));
        }
        let plan = if self.puts_constants_last {
            with_constants_last(plan)?
        } else {
            Transformed::no(plan)
        };
        plan.transform_data(|plan| self.rule.rewrite(plan, config))
    }
}

/// It would take `1 = a` and `a = 1` for a contradiction.
fn with_constants_last(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mirror = |expr| match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if matches!((&*left, &*right), (Expr::Literal(..), Expr::Column(_)))
                && let Some(op) = op.swap() =>
        {
            Ok(Transformed::yes(binary_expr(*right, op, *left)))
        }
        other => Ok(Transformed::no(other)),
    };
    match plan {
        LogicalPlan::Filter(_) => plan
            .map_children(with_constants_last)?
            .transform_data(|plan| plan.map_expressions(|it| it.transform_up(mirror))),
        LogicalPlan::Join(_) => plan.map_expressions(|it| it.transform_up(mirror)),
        other => Ok(Transformed::no(other)),
    }
}

/// It would move a condition that names no column beneath totals, where a false one leaves totals of
/// nothing, and not no row.
fn is_of_totals(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => is_of_totals(&filter.input),
        LogicalPlan::Aggregate(it) => matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]),
        _ => false,
    }
}
