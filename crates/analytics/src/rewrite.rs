//! Rewrites the expressions of a logical plan, and keeps the names of its columns.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{Expr, LogicalPlan};

/// Calls `rule` on every expression, innermost first, with the columns that it can refer to.
pub fn expressions(
    plan: LogicalPlan,
    mut rule: impl FnMut(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| node_expressions(node, &mut rule)).data()
}

/// As [`expressions`], for the top node alone.
pub fn node_expressions(
    node: LogicalPlan,
    rule: &mut impl FnMut(Expr, &DFSchema) -> Result<Transformed<Expr>>,
) -> Result<Transformed<LogicalPlan>> {
    let schema = merge_schema(&node.inputs());
    let names = NamePreserver::new(&node);
    node.map_expressions(|expr| {
        named(expr, &names, &mut |it| it.transform_up(|part| rule(part, &schema)))
    })
}

/// Rewrites one of a node's expressions under its old name. Each key of a grouping set has its own.
pub fn named(
    expr: Expr,
    names: &NamePreserver,
    rewrite: &mut impl FnMut(Expr) -> Result<Transformed<Expr>>,
) -> Result<Transformed<Expr>> {
    if matches!(expr, Expr::GroupingSet(_)) {
        return expr.map_children(|key| named(key, names, rewrite));
    }
    let name = names.save(&expr);
    Ok(rewrite(expr)?.update_data(|expr| name.restore(expr)))
}

/// An expression for each column that a plan puts out.
pub fn columns_of(plan: &LogicalPlan) -> Vec<Expr> {
    plan.schema().columns().into_iter().map(Expr::Column).collect()
}

/// Whether a plan never has more than one row. DataFusion's own estimate can be too low.
pub fn is_single_row(plan: &LogicalPlan) -> bool {
    use LogicalPlan::*;
    match plan {
        Aggregate(it) => it.group_expr.is_empty(),
        EmptyRelation(_) => true,
        Projection(_) | Filter(_) | SubqueryAlias(_) | Sort(_) => is_single_row(plan.inputs()[0]),
        _ => false,
    }
}
