//! Gets the comparison of a mixed column with any value past the SQL planner's checks of types.

use super::functions::Function;
use super::is_mixed;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::{Expr, ExprSchemable};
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
        let is_mixed = |operand: &Expr| operand.get_type(schema).is_ok_and(|it| is_mixed(&it));
        if matches!(expr.op, Eq | NotEq | Lt | LtEq | Gt | GtEq)
            && (is_mixed(&expr.left) || is_mixed(&expr.right))
        {
            for operand in [&mut expr.left, &mut expr.right] {
                *operand = Function::ComparisonKey.call(std::mem::take(operand));
            }
        }
        Ok(PlannerResult::Original(expr))
    }
}
