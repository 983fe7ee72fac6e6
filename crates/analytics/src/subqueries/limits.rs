//! A `LIMIT` or an `OFFSET` that has a subquery, where DataFusion takes only constants.
//!
//! The rows are numbered, and a filter picks them by their numbers. The numbering follows a sort below it,
//! as [any window with no order](crate::repeatable::inherit_order) does.

use super::{filter, has_subquery, project};
use crate::rewrite::columns_of;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::Transformed;
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::*;

/// Names in queries are in lower case, so this can't clash with one.
const NUMBER: &str = "ROW NUMBER";

pub fn limits_as_filters(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let as_filter = |node: LogicalPlan| match node {
        LogicalPlan::Limit(it) if it.skip.iter().chain(&it.fetch).any(|it| has_subquery(it)) => {
            let (skip, fetch) = (count(it.skip, 0)?, count(it.fetch, i64::MAX)?);
            let (columns, number) = (columns_of(&it.input), ident(NUMBER));
            let numbered = Window::try_new(vec![row_number().alias(NUMBER)], it.input)?;
            let place = cast(number, DataType::Int64) - skip;
            let conditions = [place.clone().gt(lit(0i64)), place.lt_eq(fetch)];
            let picked = filter(LogicalPlan::Window(numbered), conditions)?;
            project(picked, columns).map(Transformed::yes)
        }
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(as_filter)
}

/// A count that is NULL is as none at all, and one that is negative fails.
fn count(written: Option<Box<Expr>>, otherwise: i64) -> Result<Expr> {
    let Some(written) = written else { return Ok(lit(otherwise)) };
    let of = written.get_type(&DFSchema::empty())?;
    if !of.is_integer() && !of.is_null() {
        return plan_err!(
            "a LIMIT or an OFFSET must be an integer: cast it, as in (SELECT …)::bigint"
        );
    }
    Ok(coalesce(vec![cast(cast(*written, DataType::UInt64), DataType::Int64), lit(otherwise)]))
}
