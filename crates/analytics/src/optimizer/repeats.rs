//! Leaves out the repeats in an aggregate's `ORDER BY`, on which `first_value` panics.

use crate::rewrite;
use datafusion::common::Result;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::{Expr, LogicalPlan};
use std::collections::HashSet;

/// It runs after the optimizer, which may make two keys alike, and turns `DISTINCT ON` into this.
pub fn without_repeated_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite::expressions(plan, |expr, _| match expr {
        Expr::AggregateFunction(mut call) if call.params.order_by.len() > 1 => {
            let mut seen = HashSet::new();
            call.params.order_by.retain(|key| seen.insert(key.expr.clone().unalias_nested().data));
            Ok(Transformed::yes(Expr::AggregateFunction(call)))
        }
        other => Ok(Transformed::no(other)),
    })
}
