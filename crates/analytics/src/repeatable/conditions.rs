//! Computes what can fail only for the rows that reach it.
//!
//! DataFusion skips the right side of an `AND` or an `OR` by the batch, so the files would decide
//! whether a cast meets a row that its guard excludes. It computes a `CASE` by the row.

use crate::dialect::{can_fail, implicit_cast};
use crate::errors::from_lake;
use crate::rewrite;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{AggregateFunctionParams, WindowFunctionParams};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::split_binary_owned;
use datafusion::logical_expr::*;
use tidewater_model::Code;

/// A condition that stands for a value is written twice, and so is each such one inside it.
const MAX_NESTED_VALUES: usize = 8;

/// Runs after the optimizer, which would turn each `CASE` back, and needs the conditions apart.
pub fn settle_conditions(plan: LogicalPlan) -> Result<LogicalPlan> {
    let settle = |node: LogicalPlan| match node {
        LogicalPlan::Filter(_) => node.map_expressions(|it| is(it, true, 0).map(Transformed::yes)),
        LogicalPlan::Join(mut join) => {
            join.filter = join.filter.map(|it| is(it, true, 0)).transpose()?;
            for key in join.on.iter_mut().flat_map(|(left, right)| [left, right]) {
                *key = value(std::mem::take(key), 0)?.data;
            }
            Ok(Transformed::yes(LogicalPlan::Join(join)))
        }
        LogicalPlan::TableScan(_) => Ok(Transformed::no(node)),
        _ => {
            let names = NamePreserver::new(&node);
            node.map_expressions(|expr| rewrite::named(expr, &names, &mut |it| value(it, 0)))
        }
    };
    plan.transform_up_with_subqueries(settle).data()
}

fn risky_chain(expr: &Expr) -> Option<Operator> {
    let Expr::BinaryExpr(it) = expr else { return None };
    (it.op.is_logic_operator() && can_fail(expr)).then_some(it.op)
}

fn value(mut expr: Expr, depth: usize) -> Result<Transformed<Expr>> {
    if depth > MAX_NESTED_VALUES {
        let advice = "conditions that can fail nest too deep: compute the inner ones in a subquery";
        return Err(from_lake(Code::TooLarge.error(advice)));
    }
    if risky_chain(&expr).is_some() {
        let (holds, fails) = (is(expr.clone(), true, depth + 1)?, is(expr, false, depth + 1)?);
        return when(holds, lit(true)).when(fails, lit(false)).end().map(Transformed::yes);
    }
    if let Expr::Case(case @ Case { expr: None, .. }) = &mut expr {
        for (test, result) in &mut case.when_then_expr {
            **test = is(std::mem::take(test), true, depth)?;
            **result = value(std::mem::take(result), depth)?.data;
        }
        if let Some(otherwise) = &mut case.else_expr {
            **otherwise = value(std::mem::take(otherwise), depth)?.data;
        }
        return Ok(Transformed::yes(expr));
    }
    expr.map_children(|part| value(part, depth))
}

/// The `CASE` of conditions that was written as one of integers, to get it past the optimizer.
fn of_conditions(expr: &Expr) -> Option<Case> {
    let Expr::BinaryExpr(BinaryExpr { left, op, right }) = expr else { return None };
    let Expr::Case(case @ Case { expr: None, .. }) = &**left else { return None };
    if !matches!(op, Operator::Eq | Operator::NotEq) || **right != lit(1i64) {
        return None;
    }
    let mut case = case.clone();
    for result in case.when_then_expr.iter_mut().map(|it| &mut it.1).chain(&mut case.else_expr) {
        let condition = match std::mem::take(&mut **result) {
            Expr::Literal(ScalarValue::Int64(n), _) => lit(ScalarValue::from(n.map(|n| n == 1))),
            other => implicit_cast(&other).map(|it| it.0).filter(|it| is_condition(it))?.clone(),
        };
        **result = if *op == Operator::Eq { condition } else { not(condition) };
    }
    Some(case)
}

fn is_condition(expr: &Expr) -> bool {
    match expr {
        Expr::BinaryExpr(it) => it.op.is_logic_operator() || it.op.negate().is_some(),
        other => matches!(other, Expr::Not(_)),
    }
}

/// A condition that holds where `expr` is `wanted`, and is false or NULL elsewhere.
fn is(expr: Expr, wanted: bool, depth: usize) -> Result<Expr> {
    if let Some(mut case) = of_conditions(&expr) {
        for (test, result) in &mut case.when_then_expr {
            **test = is(std::mem::take(test), true, depth)?;
            **result = is(std::mem::take(result), wanted, depth)?;
        }
        if let Some(otherwise) = &mut case.else_expr {
            **otherwise = is(std::mem::take(otherwise), wanted, depth)?;
        }
        return Ok(Expr::Case(case));
    }
    let Some(operator) = risky_chain(&expr) else {
        return Ok(match expr {
            Expr::Not(inner) => is(*inner, !wanted, depth)?,
            _ if wanted => value(expr, depth)?.data,
            _ => not(value(expr, depth)?.data),
        });
    };
    let (risky, safe): (Vec<_>, _) =
        split_binary_owned(expr, operator).into_iter().partition(can_fail);
    let safe = safe.into_iter().reduce(|a, b| binary_expr(a, operator, b));
    let tests = safe.into_iter().chain(risky).map(|it| is(it, wanted, depth));
    let mut tests = tests.collect::<Result<Vec<_>>>()?;
    let last = tests.pop().expect("one of them can fail");
    let needs_all = (operator == Operator::And) == wanted;
    let decides = |test: Expr| match needs_all {
        true => (test.is_not_true().into(), lit(false).into()),
        false => (test.into(), lit(true).into()),
    };
    Ok(Expr::Case(Case::new(None, tests.into_iter().map(decides).collect(), Some(last.into()))))
}

/// DataFusion computes an aggregate's arguments for all rows, and only then applies its `FILTER`.
pub fn guard_filtered(plan: LogicalPlan) -> Result<LogicalPlan> {
    rewrite::expressions(plan, |mut expr, _| {
        let (filter, operands): (_, Vec<&mut Expr>) = match &mut expr {
            Expr::AggregateFunction(call) => {
                let AggregateFunctionParams { filter, args, order_by, .. } = &mut call.params;
                (
                    filter,
                    args.iter_mut().chain(order_by.iter_mut().map(|it| &mut it.expr)).collect(),
                )
            }
            Expr::WindowFunction(call) => {
                let WindowFunctionParams { filter, args, .. } = &mut call.params;
                (filter, args.iter_mut().collect())
            }
            _ => return Ok(Transformed::no(expr)),
        };
        let Some(filter) = filter else { return Ok(Transformed::no(expr)) };
        for operand in operands.into_iter().filter(|it| can_fail(it)) {
            *operand = when(filter.as_ref().clone(), std::mem::take(operand)).end()?;
        }
        Ok(Transformed::yes(expr))
    })
}
