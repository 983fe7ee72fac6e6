//! Turns every subquery in an expression, and every lateral one, into joins.
//!
//! DataFusion's own rules refuse many shapes, and change the meaning of others, so they are given
//! none. Inner subqueries go first. What they say of a query further out stays as it is, until that
//! query's turn.

mod domain;
mod identity;
mod limits;
mod only_row;
mod outer;
mod rows;

pub use identity::function;
pub use limits::limits_as_filters;
pub use only_row::SEVERAL_ROWS;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, plan_err};
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::*;
use outer::Outer;
use std::cell::Cell;
use std::collections::hash_map::{Entry, HashMap};

/// A subquery can repeat the query around it, so a chain of them can double the plan at each link.
const MAX_NODES: usize = 10_000;

pub fn functions() -> [ScalarUDF; 2] {
    [identity::function(), only_row::function()]
}

pub fn as_joins(plan: LogicalPlan) -> Result<LogicalPlan> {
    plan.apply_with_subqueries(refuse_outer_totals)?;
    let names = Names::default();
    let plan = plan.transform_up_with_subqueries(|node| {
        let has_subquery = node.expressions().iter().any(has_subquery);
        let node = match node {
            LogicalPlan::Join(join) if has_subquery || is_lateral(&join.right) => {
                in_join(join, &names)?
            }
            LogicalPlan::Filter(it) if has_subquery => {
                Outer::filter(it.input.as_ref().clone(), it.predicate, &names)?
            }
            node if has_subquery && node.inputs().len() == 1 => in_expressions(node, &names)?,
            other => return Ok(Transformed::no(other)),
        };
        refuse_if_large(&node)?;
        Ok(Transformed::yes(node))
    })?;
    match plan.data.all_out_ref_exprs().first() {
        Some(Expr::OuterReferenceColumn(_, column)) => {
            plan_err!(
                "a subquery can't refer to {column} here: put the subquery in the select list"
            )
        }
        _ => Ok(plan.data),
    }
}

/// Names in queries are in lower case, so these can't clash with one.
#[derive(Default)]
struct Names(Cell<u32>);

impl Names {
    fn next(&self) -> String {
        format!("INNER {}", self.0.replace(self.0.get() + 1))
    }
}

pub fn has_subquery(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, ScalarSubquery, SetComparison};
    let is_one = |it: &Expr| {
        Ok(matches!(it, Exists(_) | InSubquery(_) | ScalarSubquery(_) | SetComparison(_)))
    };
    expr.exists(is_one).unwrap_or(false)
}

pub fn is_lateral(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::SubqueryAlias(alias) => is_lateral(&alias.input),
        LogicalPlan::Projection(renaming) => is_lateral(&renaming.input),
        other => matches!(other, LogicalPlan::Subquery(_)),
    }
}

fn in_expressions(node: LogicalPlan, names: &Names) -> Result<LogicalPlan> {
    let (columns, kept) = (node.schema().columns(), NamePreserver::new(&node));
    let mut outer = Outer::new(node.inputs()[0].clone(), names)?;
    // Equal expressions must stay so, as a `DISTINCT ON` has each key among its sort keys too.
    let mut resolved = HashMap::new();
    let node = node.map_expressions(|expr| {
        let name = kept.save(&expr);
        let new = match resolved.entry(expr.clone()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(outer.resolve(expr, false)?),
        };
        Ok(Transformed::yes(name.restore(new.clone())))
    })?;
    let node = node.data.map_children(|_| Ok(Transformed::yes(outer.joined.clone())))?;
    only(node.data.recompute_schema()?, columns)
}

fn in_join(mut join: Join, names: &Names) -> Result<LogicalPlan> {
    let columns = join.schema.columns();
    if is_lateral(&join.right) {
        let rows = join.right.as_ref().clone().transform_up(|node| match node {
            LogicalPlan::Subquery(it) => Ok(Transformed::yes(it.subquery.as_ref().clone())),
            other => Ok(Transformed::no(other)),
        })?;
        let outer = Outer::new(join.left.as_ref().clone(), names)?;
        let domain = outer.domain_of(&rows.data)?;
        let rows = domain.push(rows.data)?;
        if !matches!(join.join_type, JoinType::Inner | JoinType::Left) {
            return plan_err!("LATERAL needs an inner or a left join");
        }
        join.on.push((domain.outer_key(), rows.key()));
        (join.left, join.right) = (outer.joined.clone().into(), rows.plan.into());
    }
    let conditions = join.filter.take().map(split_conjunction_owned).unwrap_or_default();
    let (nested, mut plain): (Vec<_>, Vec<_>) = conditions.into_iter().partition(has_subquery);
    let mut afterwards = conjunction(nested);
    if join.join_type != JoinType::Inner
        && let Some(condition) = afterwards.take()
    {
        let mut left = Outer::new(join.left.as_ref().clone(), names)?;
        let mut right = Outer::new(join.right.as_ref().clone(), names)?;
        plain.push(on_one_side(condition, &mut left, &mut right)?);
        (join.left, join.right) = (left.joined.into(), right.joined.into());
    }
    (join.filter, join.join_constraint) = (conjunction(plain), JoinConstraint::On);
    let joined = only(LogicalPlan::Join(join).recompute_schema()?, columns)?;
    match afterwards {
        Some(condition) => Outer::filter(joined, condition, names),
        None => Ok(joined),
    }
}

/// Before an outer join, each subquery of its condition is joined to the side that it is about.
fn on_one_side<'a>(condition: Expr, left: &mut Outer<'a>, right: &mut Outer<'a>) -> Result<Expr> {
    let resolve = |expr: Expr| match (left.is_used_by(&expr), right.is_used_by(&expr)) {
        (_, false) => left.resolve(expr, false).map(Transformed::yes),
        (false, _) => right.resolve(expr, false).map(Transformed::yes),
        _ => Ok(Transformed::no(expr)),
    };
    let condition = condition.transform_down(resolve).data()?;
    if has_subquery(&condition) {
        return plan_err!(
            "a subquery in an outer join's ON can't refer to both sides: write it as a join"
        );
    }
    Ok(condition)
}

fn only(plan: LogicalPlan, columns: Vec<Column>) -> Result<LogicalPlan> {
    match plan.schema().columns() == columns {
        true => Ok(plan),
        false => project(plan, columns.into_iter().map(Expr::Column)),
    }
}

fn project(plan: LogicalPlan, exprs: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs.into_iter().collect(), plan.into()).map(LogicalPlan::Projection)
}

fn filter(plan: LogicalPlan, conditions: impl IntoIterator<Item = Expr>) -> Result<LogicalPlan> {
    match conjunction(conditions) {
        Some(condition) => Filter::try_new(condition, plan.into()).map(LogicalPlan::Filter),
        None => Ok(plan),
    }
}

fn join(
    left: LogicalPlan,
    kind: JoinType,
    right: LogicalPlan,
    on: Vec<Expr>,
) -> Result<LogicalPlan> {
    let on = conjunction(on).unwrap_or(lit(true));
    LogicalPlanBuilder::from(left).join_on(right, kind, [on])?.build()
}

/// In SQL, an aggregate of outer columns alone is the outer query's. DataFusion has planned it as
/// the subquery's.
fn refuse_outer_totals(node: &LogicalPlan) -> Result<TreeNodeRecursion> {
    let is_outer = |call: &Expr| call.contains_outer() && !call.any_column_refs();
    match node {
        LogicalPlan::Aggregate(totals) if totals.aggr_expr.iter().any(is_outer) => plan_err!(
            "an aggregate in a subquery can't take only the outer query's columns: compute it outside"
        ),
        _ => Ok(TreeNodeRecursion::Continue),
    }
}

fn refuse_if_large(plan: &LogicalPlan) -> Result<()> {
    let mut nodes = 0;
    let count = |_: &LogicalPlan| {
        nodes += 1;
        match nodes > MAX_NODES {
            true => plan_err!("too many subqueries build on each other: write some as joins"),
            false => Ok(TreeNodeRecursion::Continue),
        }
    };
    plan.apply(count).map(drop)
}
