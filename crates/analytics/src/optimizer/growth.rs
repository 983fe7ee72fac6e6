//! Refuses a plan that the steps to come would make too large.
//!
//! Some expressions are rewritten to others that repeat an operand, so each such one around
//! another doubles the plan. Copies of a subquery share their memory until a rule changes them.

use crate::errors::from_lake;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Case, Expr, LogicalPlan};
use tidewater_model::Code;

const MAX_OPERATORS: usize = 20_000;
const SPARE_PARTS: usize = 50_000;
/// What one token of the text may become, with its casts and keys.
const PARTS_A_TOKEN: usize = 8;

pub fn check_growth(plan: &LogicalPlan, tokens: usize) -> Result<()> {
    super::interrupt::check_wanted()?;
    Left { operators: MAX_OPERATORS, parts: SPARE_PARTS + tokens * PARTS_A_TOKEN }.plan(plan, 1)
}

struct Left {
    operators: usize,
    parts: usize,
}

fn spend(left: &mut usize, count: usize) -> Result<()> {
    *left = left.checked_sub(count).ok_or_else(|| {
        from_lake(Code::TooLarge.error(
            "the query is too large to plan: compute the arguments of nested coalesce, nullif, \
             CASE and BETWEEN in subqueries, and write correlated subqueries as joins",
        ))
    })?;
    Ok(())
}

impl Left {
    fn plan(&mut self, plan: &LogicalPlan, times: usize) -> Result<()> {
        let each = |node: &LogicalPlan| {
            spend(&mut self.operators, times)?;
            node.apply_expressions(|expr| {
                if !matches!(expr, Expr::Column(_)) {
                    self.expr(expr, times)?;
                }
                Ok(TreeNodeRecursion::Continue)
            })
        };
        plan.apply(each).map(drop)
    }

    fn expr(&mut self, expr: &Expr, times: usize) -> Result<()> {
        spend(&mut self.parts, times)?;
        match expr {
            Expr::ScalarSubquery(rows) => self.plan(&rows.subquery, times)?,
            Expr::Exists(it) => self.plan(&it.subquery.subquery, times)?,
            Expr::InSubquery(it) => self.plan(&it.subquery.subquery, times)?,
            Expr::SetComparison(it) => self.plan(&it.subquery.subquery, times)?,
            _ => {}
        }
        let mut place = 0;
        let each = |operand: &Expr| {
            self.expr(operand, times.saturating_mul(copies(expr, place)))?;
            place += 1;
            Ok(TreeNodeRecursion::Continue)
        };
        expr.apply_children(each).map(drop)
    }
}

/// How often the operand at `place` may come to be repeated.
fn copies(expr: &Expr, place: usize) -> usize {
    match (expr, place) {
        (Expr::ScalarFunction(call), _) if call.name() == "coalesce" => {
            1 + usize::from(place + 1 < call.args.len())
        }
        (Expr::ScalarFunction(call), 0) if call.name() == "nullif" => 2,
        (Expr::Between(_), 0) => 2,
        (Expr::Case(case), 0) if case.expr.is_some() => case.when_then_expr.len(),
        // One that gives booleans becomes `AND` and `OR`, with each test in all later branches.
        (Expr::Case(Case { expr: None, when_then_expr: branches, .. }), _)
            if place.is_multiple_of(2) =>
        {
            let is_flag = |it: &Expr| matches!(it, Expr::Literal(ScalarValue::Boolean(_), _));
            let may_be_spelled_out = branches.len() < 3 || branches.iter().all(|it| is_flag(&it.1));
            if may_be_spelled_out { 1 + branches.len() - place / 2 } else { 1 }
        }
        (Expr::InList(it), 0) if it.list.iter().any(Expr::any_column_refs) => it.list.len(),
        _ => 1,
    }
}
