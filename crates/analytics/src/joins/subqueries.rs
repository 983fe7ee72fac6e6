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

/// DataFusion lifts a subquery's correlated condition up into the join, past whatever lies above it.
pub fn refuse_wrong_joins(plan: &LogicalPlan) -> Result<()> {
    let check = |node: &LogicalPlan| {
        if inputs_that_count_whole(node).into_iter().any(is_correlated) {
            return plan_err!(
                "a subquery can't refer to the outer query beneath a window, an OFFSET, DISTINCT ON \
                 or the optional side of an outer join: write it as a join"
            );
        }
        Ok(TreeNodeRecursion::Continue)
    };
    plan.apply_with_subqueries(check)?;
    refuse_lost_totals(plan)
}

/// Those whose rows can't be filtered afterwards instead.
fn inputs_that_count_whole(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    match plan {
        LogicalPlan::Window(_) | LogicalPlan::Distinct(Distinct::On(_)) => plan.inputs(),
        LogicalPlan::Limit(limit) if limit.skip.is_some() => plan.inputs(),
        LogicalPlan::Join(join) => match join.join_type {
            JoinType::Left => vec![&join.right],
            JoinType::Right => vec![&join.left],
            JoinType::Full => plan.inputs(),
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}

/// A lateral subquery's references are to its own neighbours, and don't count.
fn is_correlated(plan: &LogicalPlan) -> bool {
    !matches!(plan, LogicalPlan::Subquery(_))
        && (plan.contains_outer_reference() || plan.inputs().into_iter().any(is_correlated))
}

/// An aggregate of no rows is still a row, but a join would find none.
fn refuse_lost_totals(plan: &LogicalPlan) -> Result<()> {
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
    Ok(
        matches!(plan, LogicalPlan::Aggregate(it) if it.group_expr.is_empty() && is_correlated(&it.input)),
    )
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
