//! Lets a mixed column be compared with any value, as SQLite would: numbers sort before text, text
//! before blobs, and `'7'` is not `7`.

use super::functions::Function;
use super::is_mixed;
use crate::rewrite;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan};
use datafusion::sql::sqlparser::ast::BinaryOperator::{Eq, Gt, GtEq, Lt, LtEq, NotEq};

/// Plans `=`, `<` and the like.
#[derive(Debug)]
pub struct Comparisons;

impl ExprPlanner for Comparisons {
    fn plan_binary_op(
        &self,
        mut expr: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        if matches!(expr.op, Eq | NotEq | Lt | LtEq | Gt | GtEq) {
            compare_by_key(vec![&mut expr.left, &mut expr.right], schema);
        }
        Ok(PlannerResult::Original(expr))
    }
}

/// Does the same for `IN (…)` and `BETWEEN`, which the SQL planner has no hook for.
pub fn compare_in_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite::expressions(plan, |mut expr, schema| {
        let operands = match &mut expr {
            Expr::InList(test) => [&mut *test.expr].into_iter().chain(&mut test.list).collect(),
            Expr::Between(test) => vec![&mut *test.expr, &mut *test.low, &mut *test.high],
            _ => Vec::new(),
        };
        let changed = compare_by_key(operands, schema);
        Ok(Transformed::new_transformed(expr, changed))
    })
}

fn compare_by_key(operands: Vec<&mut Expr>, schema: &DFSchema) -> bool {
    let mixed = operands.iter().any(|operand| operand.get_type(schema).is_ok_and(|t| is_mixed(&t)));
    if mixed {
        for operand in operands {
            *operand = Function::ComparisonKey.call(std::mem::take(operand));
        }
    }
    mixed
}
