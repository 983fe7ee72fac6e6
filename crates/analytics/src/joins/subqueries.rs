//! Subqueries whose meaning would change when DataFusion turns them into joins.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, plan_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::*;

/// Over no rows these are NULL, which `IN` treats as it does no row.
const NULL_OF_NOTHING: [&str; 4] = ["min", "max", "sum", "avg"];

/// A subquery that stands for a value gives its first row, as in SQLite. Joined with more, it
/// would repeat the outer rows.
pub fn with_single_values(plan: LogicalPlan) -> Result<LogicalPlan> {
    let first_row = |expr| match expr {
        Expr::ScalarSubquery(rows)
            if rows.outer_ref_columns.is_empty()
                && rows.subquery.max_rows().is_none_or(|most| most > 1) =>
        {
            let first = LogicalPlanBuilder::from(rows.subquery.clone()).limit(0, Some(1))?;
            Ok(Transformed::yes(Expr::ScalarSubquery(rows.with_plan(first.build()?.into()))))
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(|node| {
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(expr.transform_up(first_row)?.update_data(|expr| name.restore(expr)))
        })
    })
    .data()
}

/// An aggregate of no rows is still a row, but a join would find none.
pub fn refuse_lost_totals(plan: &LogicalPlan) -> Result<()> {
    let check = |expr: &Expr| {
        let rows = match expr {
            Expr::InSubquery(test) if !is_null_of_nothing(&test.subquery.subquery) => {
                &test.subquery
            }
            Expr::Exists(test) => &test.subquery,
            Expr::SetComparison(test) => &test.subquery,
            _ => return Ok(TreeNodeRecursion::Continue),
        };
        if rows.subquery.exists(is_correlated_total)? {
            return plan_err!(
                "EXISTS, IN, ANY and ALL can't test a correlated aggregate that has no GROUP BY: \
                 compare with it, as in x = (SELECT count(*) …)"
            );
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(|node| node.apply_expressions(|expr| expr.apply(check))).map(drop)
}

fn is_correlated_total(plan: &LogicalPlan) -> Result<bool> {
    match plan {
        LogicalPlan::Aggregate(total) if total.group_expr.is_empty() => {
            total.input.exists(|node| Ok(node.contains_outer_reference()))
        }
        _ => Ok(false),
    }
}

fn is_null_of_nothing(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(it) => {
            matches!(it.expr[0].clone().unalias(), Expr::Column(_)) && is_null_of_nothing(&it.input)
        }
        LogicalPlan::Aggregate(it) => it.aggr_expr.iter().all(|total| {
            matches!(total, Expr::AggregateFunction(it) if NULL_OF_NOTHING.contains(&it.func.name()))
        }),
        _ => false,
    }
}
