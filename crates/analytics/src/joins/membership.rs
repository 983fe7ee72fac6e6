//! Gives `x IN (subquery)` its third value: it is NULL where nothing matches but a NULL might have.
//!
//! DataFusion makes that false, except in the plainest `NOT IN`, for which it has a join that can't
//! spill. So wherever NULL and false differ, the NULLs are looked for apart from the match.

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::*;

const MEMBER: &str = "MEMBER";

pub fn with_three_valued_in(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.transform_up_with_subqueries(|node| {
        let is_condition = matches!(node, LogicalPlan::Filter(_) | LogicalPlan::Join(_));
        let names = NamePreserver::new(&node);
        node.map_expressions(|expr| {
            let name = names.save(&expr);
            Ok(rewrite(expr, is_condition)?.update_data(|expr| name.restore(expr)))
        })
    })
    .data()
}

/// In a condition, and under its `AND`s and `OR`s, NULL keeps a row out just as false does.
fn rewrite(expr: Expr, is_condition: bool) -> Result<Transformed<Expr>> {
    let passes_on = matches!(&expr, Expr::BinaryExpr(it) if it.op.is_logic_operator());
    let expr = expr.map_children(|part| rewrite(part, is_condition && passes_on))?;
    expr.transform_data(|expr| match expr {
        Expr::InSubquery(test) if test.negated || !is_condition => {
            spelled_out(test).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    })
}

fn spelled_out(mut test: InSubquery) -> Result<Expr> {
    // DataFusion's joins trip over a column that is named after its expression.
    let rows = &mut test.subquery.subquery;
    let row = Expr::Column(rows.schema().columns().swap_remove(0)).alias(MEMBER);
    *rows = LogicalPlanBuilder::from(rows.clone()).project([row])?.build()?.into();

    let rows = &test.subquery;
    let has_row = |condition: Expr| {
        let mut some = LogicalPlanBuilder::from(rows.subquery.clone()).filter(condition)?;
        if rows.outer_ref_columns.is_empty() {
            some = some.limit(0, Some(1))?;
        }
        Result::<_>::Ok(Expr::Exists(Exists::new(rows.with_plan(some.build()?.into()), false)))
    };
    let is_unknown =
        has_row(ident(MEMBER).is_null())?.or(test.expr.clone().is_null().and(has_row(lit(true))?));
    let negated = test.negated;
    when(Expr::InSubquery(InSubquery { negated: false, ..test }), lit(!negated))
        .when(is_unknown, lit(ScalarValue::Boolean(None)))
        .otherwise(lit(negated))
}
