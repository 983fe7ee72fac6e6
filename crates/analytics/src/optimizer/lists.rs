//! Keeps `IN (…)` from being simplified wrongly.
//!
//! DataFusion merges two lists on one value as sets, and so forgets that the value or an item may be
//! NULL. That is harmless only among the conditions of a filter. Elsewhere a list is hidden inside a
//! function that changes nothing.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::expr::InList;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::*;
use std::sync::Arc;

pub fn function() -> ScalarUDF {
    unchanged("as_is")
}

pub(super) fn unchanged(name: &str) -> ScalarUDF {
    let same = Arc::new(|arguments: &[ColumnarValue]| Ok(arguments[0].clone()));
    create_udf(name, vec![DataType::Boolean], DataType::Boolean, Volatility::Immutable, same)
}

pub fn guard_lists(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = crate::rewrite::expressions(plan, |expr, _| match expr {
        Expr::InList(it) if it.list.iter().any(Expr::any_column_refs) => {
            Ok(Transformed::yes(spelled_out(it)))
        }
        other => Ok(Transformed::no(other)),
    })?;
    let as_is = function();
    plan.transform_up(|node| {
        let (names, is_filter) =
            (NamePreserver::new(&node), matches!(node, LogicalPlan::Filter(_)));
        node.map_expressions(|expr| {
            crate::rewrite::named(expr, &names, &mut |it| guard(it, is_filter, &as_is))
        })
    })
    .data()
}

/// DataFusion takes an item for a constant if it gives one for no rows, as a `CASE` can.
fn spelled_out(InList { expr, list, negated }: InList) -> Expr {
    let any = any_equals(&expr, &list);
    if negated { not(any) } else { any }
}

/// As a balanced tree, so that a long list isn't a deep one.
fn any_equals(value: &Expr, items: &[Expr]) -> Expr {
    match items.split_at(items.len() / 2) {
        ([], [only]) => value.clone().eq(only.clone()),
        (these, those) => any_equals(value, these).or(any_equals(value, those)),
    }
}

fn guard(expr: Expr, is_condition: bool, as_is: &ScalarUDF) -> Result<Transformed<Expr>> {
    let is_and = matches!(&expr, Expr::BinaryExpr(it) if it.op == Operator::And);
    let is_list = match &expr {
        Expr::InList(it) => it.negated || !is_condition,
        Expr::BinaryExpr(it) if it.op == Operator::Or => !is_condition && may_become_list(&expr),
        _ => false,
    };
    let stays_condition = is_condition && (is_and || may_become_list(&expr));
    let expr = expr.map_children(|part| guard(part, stays_condition, as_is))?;
    Ok(if is_list { Transformed::yes(as_is.call(vec![expr.data])) } else { expr })
}

fn may_become_list(expr: &Expr) -> bool {
    let is_test = |test: &Expr| match test {
        Expr::BinaryExpr(it) => it.op == Operator::Eq,
        Expr::InList(it) => !it.negated,
        _ => false,
    };
    matches!(expr, Expr::BinaryExpr(it) if it.op == Operator::Or)
        && utils::split_binary(expr, Operator::Or).into_iter().all(is_test)
}
