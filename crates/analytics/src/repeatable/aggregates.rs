//! Sorts aggregates by how they depend on the order of their rows, and mends those that do.

use super::order::break_ties;
use super::sorted::{is_statistical, sorted};
use super::sum::Summation;
use crate::rewrite;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{DFSchema, Result, plan_err};
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::{AggregateUDF, Expr, ExprSchemable, LogicalPlan, lit};
use std::sync::Arc;
use tidewater_model::planted::planted;

/// Whether a function's answer shows the order in which it got its rows.
pub fn shows_order(function: &str) -> bool {
    matches!(function, "array_agg" | "string_agg" | "first_value" | "last_value" | "nth_value")
}

/// Gives the calls of one `SELECT` the same keys to break ties by, so that the same places of two
/// lists are of one row. Runs before the optimizer, which drops the calls that nothing reads.
pub fn line_up(plan: LogicalPlan) -> Result<LogicalPlan> {
    let is_listing =
        |call: &AggregateFunction| shows_order(call.func.name()) && !call.params.distinct;
    let line_up = |node: LogicalPlan| {
        let LogicalPlan::Aggregate(aggregate) = &node else { return Ok(Transformed::no(node)) };
        let values = aggregate.aggr_expr.iter().filter_map(|it| match it.clone().unalias() {
            Expr::AggregateFunction(call) if is_listing(&call) => Some(call.params),
            _ => None,
        });
        let values: Vec<_> = values.collect();
        rewrite::node_expressions(node, &mut |expr, _| match expr {
            Expr::AggregateFunction(mut call) if values.len() > 1 && is_listing(&call) => {
                let order = call.params.order_by.clone();
                let alike = values.iter().filter(|it| it.order_by == order);
                break_ties(&mut call.params.order_by, alike.map(|it| it.args[0].clone()));
                Ok(Transformed::yes(Expr::AggregateFunction(call)))
            }
            other => Ok(Transformed::no(other)),
        })
    };
    plan.transform_up_with_subqueries(line_up).data()
}

pub fn settle(mut call: AggregateFunction, schema: &DFSchema) -> Result<Expr> {
    let params = &mut call.params;
    if shows_order(call.func.name()) {
        break_ties(&mut params.order_by, params.args.first().cloned());
    } else {
        call.func = order_free(call.func, &mut params.args, params.distinct, schema)?;
        if !call.func.supports_within_group_clause() {
            params.order_by.clear();
        }
    }
    Ok(Expr::AggregateFunction(call))
}

/// The same function, computed so that order can't change it. Unknown functions are refused, so a
/// newer DataFusion can't bring in one that nobody has looked at.
pub fn order_free(
    function: Arc<AggregateUDF>,
    arguments: &mut [Expr],
    distinct: bool,
    schema: &DFSchema,
) -> Result<Arc<AggregateUDF>> {
    let Some(first) = arguments.first_mut() else { return Ok(function) };
    let first_type = first.get_type(schema)?;
    let compares = matches!(
        function.name(),
        "min" | "max" | "any_value" | "median" | "percentile_cont" | "approx_distinct"
    );
    if first_type == DataType::Float64 && (distinct || compares) {
        // -0.0 and 0.0 are equal, yet would count twice, or win by coming first. Both become 0.0.
        *first = std::mem::take(first) + lit(0.0);
    }
    if let Some(total) = Summation::replacing(function.name(), &first_type)
        && !planted("rounded-sums")
    {
        let exact = Arc::new(total.udaf());
        return Ok(if distinct { sorted(exact).into() } else { exact });
    }
    match function.name() {
        "min" | "max" | "any_value" | "median" | "percentile_cont" => {
            Ok(if function.name() == "any_value" { min_udaf() } else { function })
        }
        // DataFusion's own can't keep the distinct values of several groups.
        "bit_xor" if distinct => Ok(sorted(function).into()),
        "sum" | "avg" | "count" | "grouping" | "approx_distinct" | "bool_and" | "bool_or"
        | "bit_and" | "bit_or" | "bit_xor" => Ok(function),
        name if is_statistical(name) => Ok(sorted(function).into()),
        name => plan_err!(
            "{name}() depends on the order in which rows are read, so its answer could change. \
             Use an exact function, such as median or percentile_cont"
        ),
    }
}
