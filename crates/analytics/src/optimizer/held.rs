//! Marks a condition that must stay above the join that guards it.

use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};

const NAME: &str = "as_is_here";

pub fn held(condition: Expr) -> Expr {
    super::lists::unchanged(NAME).call(vec![condition])
}

pub fn is_held(condition: &Expr) -> bool {
    matches!(condition, Expr::ScalarFunction(call) if call.name() == NAME)
}

/// Takes the marks off, once the optimizer has run.
pub fn released(plan: LogicalPlan) -> Result<LogicalPlan> {
    crate::rewrite::expressions(plan, |expr, _| match expr {
        Expr::ScalarFunction(mut call) if call.name() == NAME => {
            Ok(Transformed::yes(call.args.remove(0)))
        }
        other => Ok(Transformed::no(other)),
    })
}
