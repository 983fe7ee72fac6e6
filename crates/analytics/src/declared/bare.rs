//! Has a result show a retyped column as it was written, if it selects that column and no formula of it.
//!
//! Everything else in a query sees the column in its declared type. The written values come from a hidden
//! twin, which is brought up the plan beside the column.

use datafusion::common::{Column, Result};
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::*;
use std::sync::Arc;

/// Names in plans are in lower case, so this can't clash with one.
pub fn bare_name(column: &str) -> String {
    format!("{column} BARE")
}

/// Gives the same table with a twin for the column of this name, if that is retyped.
type WithTwin<'a> = &'a dyn Fn(&TableScan, &str) -> Option<Arc<dyn TableSource>>;

pub fn show_bare_columns(mut plan: LogicalPlan, with_twin: WithTwin) -> Result<LogicalPlan> {
    let (mut shown, mut has_twins) = (Vec::new(), false);
    for column in plan.schema().columns() {
        shown.push(match with_twin_of(&plan, &column, with_twin)? {
            Some(wider) => {
                (plan, has_twins) = (wider, true);
                twin(&column).alias_qualified(column.relation, column.name)
            }
            None => column.into(),
        });
    }
    match has_twins {
        true => Projection::try_new(shown, plan.into()).map(LogicalPlan::Projection),
        false => Ok(plan),
    }
}

fn twin(column: &Column) -> Expr {
    Column::new(column.relation.clone(), bare_name(&column.name)).into()
}

/// The same plan with a twin for one of its columns. `None` unless that just repeats a retyped one.
fn with_twin_of(
    plan: &LogicalPlan,
    column: &Column,
    with_twin: WithTwin,
) -> Result<Option<LogicalPlan>> {
    let has_twin = |plan: &LogicalPlan| twin(column).get_type(plan.schema()).is_ok();
    let Some(place) = plan.schema().maybe_index_of_column(column) else { return Ok(None) };
    if has_twin(plan) {
        return Ok(Some(plan.clone()));
    }
    // The wider input, and the twin there.
    let below = |input: &LogicalPlan, expr: Option<&Expr>| -> Result<Option<(Arc<_>, Expr)>> {
        let Some(inner) = expr.and_then(repeated) else { return Ok(None) };
        Ok(with_twin_of(input, inner, with_twin)?.map(|wider| (Arc::new(wider), twin(inner))))
    };
    let named = |expr: Expr| expr.alias_qualified(column.relation.clone(), bare_name(&column.name));
    let and = |exprs: &[Expr], more: Expr| [exprs, &[named(more)]].concat();
    let itself = Expr::Column(column.clone());
    let wider = match plan {
        LogicalPlan::TableScan(scan) => with_twin(scan, &column.name)
            .map(|it| LogicalPlanBuilder::scan(scan.table_name.clone(), it, None)?.build()),
        LogicalPlan::Projection(it) => {
            below(&it.input, it.expr.get(place))?.map(|(input, twin)| {
                Projection::try_new(and(&it.expr, twin), input).map(LogicalPlan::Projection)
            })
        }
        LogicalPlan::SubqueryAlias(it) => {
            let inner = Column::from(it.input.schema().qualified_field(place)).into();
            below(&it.input, Some(&inner))?.map(|(input, _)| {
                SubqueryAlias::try_new(input, it.alias.clone()).map(LogicalPlan::SubqueryAlias)
            })
        }
        // Each group is shown by the least of its spellings, so that it repeats.
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            below(&it.input, it.group_expr.get(place))?.map(|(input, twin)| {
                Aggregate::try_new(input, it.group_expr.clone(), and(&it.aggr_expr, min(twin)))
                    .map(LogicalPlan::Aggregate)
            })
        }
        LogicalPlan::Distinct(Distinct::All(rows)) => {
            below(rows, Some(&itself))?.map(|(input, twin)| {
                let keys = crate::rewrite::columns_of(rows);
                Aggregate::try_new(input, keys, and(&[], min(twin))).map(LogicalPlan::Aggregate)
            })
        }
        LogicalPlan::Distinct(Distinct::On(it)) => below(&it.input, it.select_expr.get(place))?
            .map(|(input, twin)| {
                let (keys, order) = (it.on_expr.clone(), it.sort_expr.clone());
                DistinctOn::try_new(keys, and(&it.select_expr, twin), order, input)
                    .map(|it| LogicalPlan::Distinct(Distinct::On(it)))
            }),
        LogicalPlan::Filter(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_)
        | LogicalPlan::Join(_) => with_wider_input(plan, column, with_twin).transpose(),
        _ => None,
    };
    Ok(wider.transpose()?.filter(has_twin))
}

/// For a node that passes on its inputs' columns.
fn with_wider_input(
    plan: &LogicalPlan,
    column: &Column,
    with_twin: WithTwin,
) -> Result<Option<LogicalPlan>> {
    use datafusion::common::tree_node::{Transformed, TreeNode};
    let inputs = plan.inputs();
    let Some(place) = inputs.iter().position(|it| it.schema().has_column(column)) else {
        return Ok(None);
    };
    let Some(wider) = with_twin_of(inputs[place], column, with_twin)? else { return Ok(None) };
    let mut wider = std::iter::repeat_n(None, place).chain([Some(wider)]);
    let replace = |input| Ok(Transformed::yes(wider.next().flatten().unwrap_or(input)));
    plan.clone().map_children(replace)?.data.recompute_schema().map(Some)
}

fn repeated(expr: &Expr) -> Option<&Column> {
    match expr {
        Expr::Alias(alias) => repeated(&alias.expr),
        other => other.try_as_col(),
    }
}
