//! DataFusion's pushing down of filters, less two mistakes, and kept from doubling a condition at each step.

use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, binary_expr};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
use std::sync::Arc;
use tidewater_model::planted::planted;

const MAX_GROWTH: usize = 200;

#[derive(Debug)]
pub struct Filters {
    rule: PushDownFilter,
    puts_constants_last: bool,
}

impl Filters {
    pub fn new() -> Self {
        Self { rule: PushDownFilter::new(), puts_constants_last: !planted("constants-stay-first") }
    }
}

impl OptimizerRule for Filters {
    fn name(&self) -> &str {
        self.rule.name()
    }

    fn apply_order(&self) -> Option<ApplyOrder> {
        self.rule.apply_order()
    }

    fn rewrite(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        if is_of_totals(&plan) {
            return Ok(Transformed::no(plan));
        }
        let plan = if self.puts_constants_last {
            with_constants_last(plan)?
        } else {
            Transformed::no(plan)
        };
        plan.transform_data(|plan| {
            let Some((growing, others, input)) = growing_conditions(&plan) else {
                return self.rule.rewrite(plan, config);
            };
            let filtered = |by, input| Filter::try_new(by, input).map(LogicalPlan::Filter);
            let input = match conjunction(others) {
                Some(others) => self.rule.rewrite(filtered(others, input)?, config)?.data.into(),
                None => input,
            };
            filtered(growing, input).map(Transformed::yes)
        })
    }
}

/// A condition that moves down gets a computed column's expression for each mention of the column.
/// Gives those that would grow too much, the others, and what they filter.
fn growing_conditions(plan: &LogicalPlan) -> Option<(Expr, Vec<Expr>, Arc<LogicalPlan>)> {
    let LogicalPlan::Filter(top) = plan else { return None };
    let (mut conditions, mut input) = (split_conjunction(&top.predicate), &top.input);
    while let LogicalPlan::Filter(filter) = &**input {
        conditions.splice(..0, split_conjunction(&filter.predicate));
        input = &filter.input;
    }
    let computed = match &**input {
        LogicalPlan::Projection(it) => &it.expr,
        LogicalPlan::Aggregate(it) => &it.group_expr,
        _ => return None,
    };
    let grows = |condition: &Expr| {
        let added = |(column, mentions): (&Column, usize)| {
            let mut parts = 0;
            let expr = computed.get(input.schema().maybe_index_of_column(column)?)?;
            let _ = expr.apply(|part| {
                parts += usize::from(!matches!(part, Expr::Alias(_)));
                Ok(TreeNodeRecursion::Continue)
            });
            Some(mentions * parts.saturating_sub(1))
        };
        condition.column_refs_counts().into_iter().filter_map(added).sum::<usize>() > MAX_GROWTH
    };
    let (growing, others): (Vec<_>, _) = conditions.into_iter().cloned().partition(grows);
    Some((conjunction(growing)?, others, input.clone()))
}

/// It would take `1 = a` and `a = 1` for a contradiction.
fn with_constants_last(plan: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
    let mirror = |expr| match expr {
        Expr::BinaryExpr(BinaryExpr { left, op, right })
            if matches!((&*left, &*right), (Expr::Literal(..), Expr::Column(_)))
                && let Some(op) = op.swap() =>
        {
            Ok(Transformed::yes(binary_expr(*right, op, *left)))
        }
        other => Ok(Transformed::no(other)),
    };
    match plan {
        LogicalPlan::Filter(_) => plan
            .map_children(with_constants_last)?
            .transform_data(|plan| plan.map_expressions(|it| it.transform_up(mirror))),
        LogicalPlan::Join(_) => plan.map_expressions(|it| it.transform_up(mirror)),
        other => Ok(Transformed::no(other)),
    }
}

/// It would move a condition that names no column beneath totals, where a false one leaves totals of
/// nothing, and not no row.
fn is_of_totals(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Filter(filter) => is_of_totals(&filter.input),
        LogicalPlan::Aggregate(it) => matches!(it.group_expr[..], [] | [Expr::GroupingSet(_)]),
        _ => false,
    }
}
