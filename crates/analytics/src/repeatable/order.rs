//! Gives a total order to the result, and to every place that keeps only some of its rows.

use crate::rewrite::{columns_of, is_single_row};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, Sort, SortExpr};

/// Where a query selects these they lead, so that a change feed comes in the order of its changes.
const LEADING: [&str; 4] = ["_snapshot", "_db", "_lsn", "_seq"];

pub fn settle_order(plan: LogicalPlan) -> Result<LogicalPlan> {
    let plan = plan.transform_up_with_subqueries(|node| match node {
        LogicalPlan::Limit(_) => totally_ordered(node).map(Transformed::yes),
        LogicalPlan::Distinct(Distinct::On(mut on)) => {
            let keys = on.sort_expr.get_or_insert_default();
            break_ties(keys, on.on_expr.iter().chain(&on.select_expr).cloned());
            Ok(Transformed::yes(LogicalPlan::Distinct(Distinct::On(on))))
        }
        other => Ok(Transformed::no(other)),
    });
    totally_ordered(plan?.data)
}

/// Adds the expressions that `keys` doesn't sort by yet.
pub fn break_ties(keys: &mut Vec<SortExpr>, exprs: impl IntoIterator<Item = Expr>) {
    for expr in exprs.into_iter().map(Expr::unalias) {
        if !matches!(expr, Expr::Literal(..)) && !keys.iter().any(|key| key.expr == expr) {
            keys.push(expr.sort(true, false));
        }
    }
}

fn totally_ordered(plan: LogicalPlan) -> Result<LogicalPlan> {
    if is_single_row(&plan) {
        return Ok(plan);
    }
    match plan {
        LogicalPlan::Sort(mut sort) => {
            break_ties(&mut sort.expr, columns_of(&sort.input));
            Ok(LogicalPlan::Sort(sort))
        }
        // It holds the query's ORDER BY itself, and sorts by keys that it has made unique.
        LogicalPlan::Distinct(Distinct::On(_)) => Ok(plan),
        _ if passes_on_an_order(&plan) => {
            plan.map_children(|input| totally_ordered(input).map(Transformed::yes)).data()
        }
        _ => {
            let mut columns = plan.schema().columns();
            columns.sort_by_key(|column| {
                LEADING.iter().position(|name| *name == column.name).unwrap_or(LEADING.len())
            });
            let mut keys = Vec::new();
            break_ties(&mut keys, columns.into_iter().map(Expr::Column));
            if keys.is_empty() {
                return Ok(plan);
            }
            Ok(LogicalPlan::Sort(Sort { expr: keys, input: plan.into(), fetch: None }))
        }
    }
}

fn passes_on_an_order(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Sort(_) | LogicalPlan::Limit(_) | LogicalPlan::Distinct(Distinct::On(_)) => {
            true
        }
        LogicalPlan::Projection(projection) => passes_on_an_order(&projection.input),
        LogicalPlan::SubqueryAlias(alias) => passes_on_an_order(&alias.input),
        _ => false,
    }
}
