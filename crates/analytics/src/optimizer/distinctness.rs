//! Writes `a IS NOT DISTINCT FROM b` as a plain equality of keys.
//!
//! DataFusion marks a join on it as one where NULL equals NULL. When it then reorders joins, the
//! mark is lost, or passes to other conditions.

use crate::{rewrite, subqueries};
use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::Transformed;
use datafusion::logical_expr::*;
use datafusion::optimizer::AnalyzerRule;

/// It runs once both sides have been given one type.
#[derive(Debug)]
pub struct Distinctness;

impl AnalyzerRule for Distinctness {
    fn name(&self) -> &str {
        "distinctness"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        let key = |value: Box<Expr>| subqueries::function().call(vec![*value]);
        rewrite::expressions(plan, |expr, schema| match expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: op @ (Operator::IsDistinctFrom | Operator::IsNotDistinctFrom),
                right,
            }) if left.any_column_refs()
                && right.any_column_refs()
                && left.get_type(schema)? == right.get_type(schema)? =>
            {
                let op =
                    if op == Operator::IsDistinctFrom { Operator::NotEq } else { Operator::Eq };
                Ok(Transformed::yes(binary_expr(key(left), op, key(right))))
            }
            other => Ok(Transformed::no(other)),
        })
    }
}
