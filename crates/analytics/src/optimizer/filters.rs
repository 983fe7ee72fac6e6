//! DataFusion's pushing down of filters, less two mistakes. It is kept from doubling a condition at
//! each step, and from moving what can fail beneath a condition that may guard it.

use super::held::is_held;
use crate::dialect::can_fail;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{BinaryExpr, Expr, Filter, LogicalPlan, binary_expr};
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::{ApplyOrder, OptimizerConfig, OptimizerRule};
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
        plan.transform_data(|plan| match plan {
            LogicalPlan::Filter(_) => self.push_down(plan, config),
            other => self.rule.rewrite(other, config),
        })
    }
}

impl Filters {
    fn push_down(
        &self,
        plan: LogicalPlan,
        config: &dyn OptimizerConfig,
    ) -> Result<Transformed<LogicalPlan>> {
        let (mut conditions, mut input) = (Vec::new(), &plan);
        while let LogicalPlan::Filter(filter) = input {
            conditions.splice(..0, split_conjunction(&filter.predicate));
            input = &filter.input;
        }
        let must_stay = |it: &Expr| is_held(it) || grows(it, input);
        let first_staying = conditions.iter().position(|it| must_stay(it));
        if first_staying.is_none() {
            // A scan takes conditions only as hints, and a join takes each to its own table.
            let may_part = !matches!(input, LogicalPlan::TableScan(_) | LogicalPlan::Join(_));
            if !may_part || conditions.len() == 1 || !conditions.iter().any(|it| can_fail(it)) {
                return self.rule.rewrite(plan, config);
            }
            let pushed = self.rule.rewrite(plan.clone(), config)?;
            if !matches!(pushed.data, LogicalPlan::Filter(_)) {
                return Ok(pushed);
            }
        }
        // What came before a held condition is not guarded by it.
        let only_held = conditions.iter().all(|it| is_held(it) || !must_stay(it));
        let free = first_staying.filter(|_| only_held).unwrap_or(0);
        let (mut staying, mut others) = (Vec::new(), Vec::new());
        for (place, it) in conditions.into_iter().enumerate() {
            let stays = must_stay(it) || (place >= free && can_fail(it));
            if stays { &mut staying } else { &mut others }.push(it.clone());
        }
        let filtered = |by, input: LogicalPlan| match conjunction(by) {
            Some(by) => Filter::try_new(by, input.into()).map(LogicalPlan::Filter),
            None => Ok(input),
        };
        let mut below = input.clone();
        if !others.is_empty() {
            below = self.rule.rewrite(filtered(others, below)?, config)?.data;
        }
        filtered(staying, below).map(Transformed::yes)
    }
}

/// A condition that moves down gets a computed column's expression for each mention of the column.
fn grows(condition: &Expr, input: &LogicalPlan) -> bool {
    let computed = match input {
        LogicalPlan::Projection(it) => &it.expr,
        LogicalPlan::Aggregate(it) => &it.group_expr,
        _ => return false,
    };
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
