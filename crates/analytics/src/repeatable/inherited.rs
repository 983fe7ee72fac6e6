//! Keeps the order of a sorted subquery for what reads it, as PostgreSQL does: a limit or a result
//! above a filter, a list, a `DISTINCT ON`, or a window with no order of its own.
//!
//! A limit, a list and such a window also follow the [order of items](super::items).
//!
//! The sort's keys are carried up as hidden columns, so nothing depends on how rows arrive.

use super::aggregates::shows_order;
use super::items;
use super::order::break_ties;
use super::windows::sees_single_rows;
use crate::rewrite::columns_of;
use crate::subqueries::has_subquery;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::*;
use std::sync::Arc;

/// Unless the plan `is_parallel`, items keep their order by themselves.
pub fn inherit_order(plan: LogicalPlan, is_parallel: bool) -> Result<LogicalPlan> {
    let mut carrier = Carrier { hidden: 0, is_parallel };
    let plan = if order_in(&plan) == Some(true) { carrier.sorted_again(plan)? } else { plan };
    plan.transform_down_with_subqueries(|node| carrier.reader(node).map(Transformed::yes)).data()
}

/// Whether a plan's rows come from a sort, and if so whether an operator since may have mixed them.
fn order_in(plan: &LogicalPlan) -> Option<bool> {
    match plan {
        LogicalPlan::Sort(_) => Some(false),
        LogicalPlan::Distinct(Distinct::On(on)) => on.sort_expr.as_ref().map(|_| false),
        // A subquery will become a join.
        LogicalPlan::Projection(it) => {
            order_in(&it.input).map(|is_mixed| is_mixed || it.expr.iter().any(has_subquery))
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => order_in(plan.inputs()[0]),
        LogicalPlan::Filter(_) | LogicalPlan::Window(_) => order_in(plan.inputs()[0]).map(|_| true),
        _ => None,
    }
}

/// Whether a plan's rows come from a sort or from a list of items.
fn has_order(plan: &LogicalPlan) -> bool {
    use LogicalPlan::{Filter, Limit, Projection, SubqueryAlias, Window};
    match plan {
        Projection(_) | SubqueryAlias(_) | Limit(_) | Filter(_) | Window(_) => {
            has_order(plan.inputs()[0])
        }
        _ => items::are_listed(plan) || order_in(plan).is_some(),
    }
}

/// The `ORDER BY` of a call that shows the order of its rows, and names none.
fn missing_order(expr: &mut Expr) -> Option<&mut Vec<SortExpr>> {
    let order = match expr {
        Expr::Alias(alias) => return missing_order(&mut alias.expr),
        Expr::AggregateFunction(call) => (shows_order(call.func.name()) && !call.params.distinct)
            .then_some(&mut call.params.order_by),
        Expr::WindowFunction(call) => sees_single_rows(call).then_some(&mut call.params.order_by),
        _ => None,
    };
    order.filter(|it| it.is_empty())
}

fn with_order(calls: Vec<Expr>, keys: &[SortExpr]) -> Vec<Expr> {
    let ordered = |mut call: Expr| {
        let (relation, name) = call.qualified_name();
        let Some(order) = missing_order(&mut call) else { return call };
        *order = keys.into();
        call.unalias().alias_qualified(relation, name)
    };
    calls.into_iter().map(ordered).collect()
}

fn only(columns: Vec<Expr>, plan: LogicalPlan) -> Result<LogicalPlan> {
    Projection::try_new(columns, plan.into()).map(LogicalPlan::Projection)
}

struct Carrier {
    /// It counts the hidden columns, to name them.
    hidden: usize,
    is_parallel: bool,
}

impl Carrier {
    fn reader(&mut self, mut node: LogicalPlan) -> Result<LogicalPlan> {
        let inherits = match &mut node {
            LogicalPlan::Aggregate(Aggregate { aggr_expr: calls, input, .. })
            | LogicalPlan::Window(Window { window_expr: calls, input, .. }) => {
                calls.iter_mut().any(|it| missing_order(it).is_some())
                    && (order_in(input).is_some() || (self.is_parallel && has_order(input)))
            }
            _ => false,
        };
        match node {
            LogicalPlan::Limit(Limit { skip, fetch, input })
                if order_in(&input).unwrap_or(self.is_parallel && has_order(&input)) =>
            {
                let input = self.sorted_again(Arc::unwrap_or_clone(input))?.into();
                Ok(LogicalPlan::Limit(Limit { skip, fetch, input }))
            }
            LogicalPlan::Aggregate(it) if inherits => {
                let (input, keys) = self.carry(Arc::unwrap_or_clone(it.input))?;
                let calls = with_order(it.aggr_expr, &keys);
                Aggregate::try_new(input.into(), it.group_expr, calls).map(LogicalPlan::Aggregate)
            }
            LogicalPlan::Window(it) if inherits => {
                let (mut plan, keys) = self.carry(Arc::unwrap_or_clone(it.input))?;
                // The functions of one node must sort alike.
                for call in with_order(it.window_expr, &keys) {
                    plan = LogicalPlan::Window(Window::try_new(vec![call], plan.into())?);
                }
                only(it.schema.columns().into_iter().map(Expr::Column).collect(), plan)
            }
            LogicalPlan::Distinct(Distinct::On(it)) if order_in(&it.input).is_some() => {
                let (input, inherited) = self.carry(Arc::unwrap_or_clone(it.input))?;
                let mut keys = it.sort_expr.unwrap_or_default();
                break_ties(&mut keys, it.on_expr.iter().cloned());
                keys.extend(inherited);
                let on = DistinctOn { sort_expr: Some(keys), input: input.into(), ..it };
                Ok(LogicalPlan::Distinct(Distinct::On(on)))
            }
            other => Ok(other),
        }
    }

    fn sorted_again(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        let columns = columns_of(&plan);
        let (input, expr) = self.carry(plan)?;
        only(columns, LogicalPlan::Sort(Sort { expr, input: input.into(), fetch: None }))
    }

    fn name(&mut self) -> String {
        self.hidden += 1;
        format!("ORDER {}", self.hidden)
    }

    fn hide(&mut self, keys: &[SortExpr], columns: &mut Vec<Expr>) -> Vec<SortExpr> {
        let hide = |key: &SortExpr| {
            let name = self.name();
            columns.push(key.expr.clone().unalias().alias(&name));
            key.with_expr(Column::from_name(name).into())
        };
        keys.iter().map(hide).collect()
    }

    /// The same rows with further columns, and how they are sorted by those. It must [have one](has_order).
    fn carry(&mut self, plan: LogicalPlan) -> Result<(LogicalPlan, Vec<SortExpr>)> {
        let mut keys = Vec::new();
        let plan = match plan {
            LogicalPlan::Sort(ref sort) => {
                let mut columns = columns_of(&plan);
                keys = self.hide(&sort.expr, &mut columns);
                only(columns, plan)?
            }
            LogicalPlan::Distinct(Distinct::On(mut on)) => {
                keys = self.hide(on.sort_expr.as_deref().unwrap_or_default(), &mut on.select_expr);
                let on = DistinctOn::try_new(on.on_expr, on.select_expr, on.sort_expr, on.input)?;
                LogicalPlan::Distinct(Distinct::On(on))
            }
            LogicalPlan::Projection(Projection { mut expr, input, .. }) => {
                let (input, inner) = self.carry(Arc::unwrap_or_clone(input))?;
                keys = self.hide(&inner, &mut expr);
                only(expr, input)?
            }
            LogicalPlan::Values(rows) => return items::of_values(rows, self.name()),
            LogicalPlan::TableScan(ref series) => {
                let mut columns = columns_of(&plan);
                keys = self
                    .hide(&[columns[0].clone().sort(items::rises(series)?, false)], &mut columns);
                only(columns, plan)?
            }
            LogicalPlan::Unnest(it) => {
                let (mut input, mut columns) = (Arc::unwrap_or_clone(it.input), Vec::new());
                if has_order(&input) {
                    (input, keys) = self.carry(input)?;
                } else {
                    break_ties(&mut keys, columns_of(&input));
                }
                columns.extend(columns_of(&input));
                keys = self.hide(&keys, &mut columns);
                let mut arrays = it.exec_columns;
                for array in arrays.clone() {
                    let name = self.name();
                    columns.push(items::places_in(array).alias(&name));
                    arrays.push(Column::from_name(&name));
                    keys.push(ident(name).sort(true, false));
                }
                LogicalPlan::Unnest(Unnest::try_new(
                    only(columns, input)?.into(),
                    arrays,
                    it.options,
                )?)
            }
            other => {
                let plan = other.map_children(|input| {
                    let (input, inner) = self.carry(input)?;
                    keys = inner;
                    Ok(Transformed::yes(input))
                });
                let plan = plan?.data.recompute_schema()?;
                for key in &mut keys {
                    if let (LogicalPlan::SubqueryAlias(it), Expr::Column(column)) =
                        (&plan, &mut key.expr)
                    {
                        column.relation = Some(it.alias.clone());
                    }
                }
                plan
            }
        };
        Ok((plan, keys))
    }
}
