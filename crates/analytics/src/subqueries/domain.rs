//! Answers a correlated subquery for all the outer rows at once, whatever its shape.
//!
//! Its *domain* is the distinct values that it takes from the outer rows. The domain is joined to
//! the subquery's tables, and every operator above them keeps the rows of each such value apart.
//! The method is from Neumann and Kemper's "Unnesting Arbitrary Queries".

use super::{Names, filter, identity, join, project};
use crate::rewrite::{self, columns_of};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema, Result, plan_err};
use datafusion::functions::expr_fn::coalesce;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::*;
use std::collections::BTreeSet;
use std::sync::Arc;

pub struct Domain<'a> {
    /// One key that stands for all the columns, and then those.
    values: LogicalPlan,
    columns: Vec<Column>,
    names: &'a Names,
}

/// A part of the subquery, with its own columns and the domain's.
pub struct Pushed {
    pub plan: LogicalPlan,
    domain: Vec<Expr>,
}

impl Pushed {
    pub fn key(&self) -> Expr {
        self.domain[0].clone()
    }

    fn then(self, step: impl FnOnce(LogicalPlan) -> Result<LogicalPlan>) -> Result<Self> {
        Ok(Self { plan: step(self.plan)?, domain: self.domain })
    }
}

/// The columns of outer queries that a plan refers to.
pub fn references(plan: &LogicalPlan) -> impl Iterator<Item = Column> + use<> {
    plan.all_out_ref_exprs().into_iter().filter_map(|reference| match reference {
        Expr::OuterReferenceColumn(_, column) => Some(column),
        _ => None,
    })
}

fn key_of(columns: &[Column]) -> Expr {
    // The constant is for a lateral subquery that refers to nothing.
    let values = columns.iter().cloned().map(Expr::Column).chain([lit(true)]);
    identity::function().call(values.collect())
}

impl<'a> Domain<'a> {
    pub fn new(outer: &LogicalPlan, columns: BTreeSet<Column>, names: &'a Names) -> Result<Self> {
        let columns = Vec::from_iter(columns);
        let values =
            [key_of(&columns)].into_iter().chain(columns.iter().cloned().map(Expr::Column));
        let values = project(outer.clone(), values.map(|value| value.alias(names.next())))?;
        Ok(Self { values: LogicalPlan::Distinct(Distinct::All(values.into())), columns, names })
    }

    /// What an outer row finds its answer by.
    pub fn outer_key(&self) -> Expr {
        key_of(&self.columns)
    }

    fn copy(&self) -> Result<Pushed> {
        self.renamed(self.values.clone(), Vec::new(), columns_of(&self.values))
    }

    fn renamed(&self, plan: LogicalPlan, own: Vec<Expr>, domain: Vec<Expr>) -> Result<Pushed> {
        let (count, named) = (own.len(), domain.into_iter().map(|it| it.alias(self.names.next())));
        let plan = project(plan, own.into_iter().chain(named))?;
        Ok(Pushed { domain: columns_of(&plan).split_off(count), plan })
    }

    fn is_used_in(&self, plan: &LogicalPlan) -> bool {
        references(plan).any(|column| self.columns.contains(&column))
    }

    /// Makes a node's references to the outer query into the domain's columns.
    fn bound(&self, node: LogicalPlan, domain: &[Expr]) -> Result<LogicalPlan> {
        let mut bind = |expr, _: &DFSchema| match &expr {
            Expr::OuterReferenceColumn(_, column)
                if let Some(place) = self.columns.iter().position(|it| it == column) =>
            {
                Ok(Transformed::yes(domain[1 + place].clone()))
            }
            _ => Ok(Transformed::no(expr)),
        };
        Ok(rewrite::node_expressions(node, &mut bind)?.data)
    }

    pub fn push(&self, plan: LogicalPlan) -> Result<Pushed> {
        if !self.is_used_in(&plan) {
            return self.copy()?.then(|it| LogicalPlanBuilder::from(plan).cross_join(it)?.build());
        }
        let own = columns_of(&plan);
        let input = match &plan {
            LogicalPlan::Join(it) => return self.join(it.clone(), own),
            LogicalPlan::Union(it) => return self.union(it),
            LogicalPlan::Limit(it) => return self.limit(it, own),
            other if other.inputs().len() == 1 => self.push(other.inputs()[0].clone())?,
            _ => return refuse(),
        };
        let (key, domain) = (input.key(), input.domain.clone());
        match self.bound(plan, &domain)? {
            LogicalPlan::Sort(Sort { fetch: None, .. }) => Ok(input),
            LogicalPlan::Filter(it) => input.then(|rows| filter(rows, [it.predicate])),
            LogicalPlan::Projection(it) => self.renamed(input.plan, it.expr, domain),
            LogicalPlan::SubqueryAlias(it) => {
                let under = columns_of(&it.input).into_iter().zip(it.schema.columns());
                let own =
                    under.map(|(value, name)| value.alias_qualified(name.relation, name.name));
                self.renamed(input.plan, own.collect(), domain)
            }
            LogicalPlan::Distinct(Distinct::All(_)) => self
                .renamed(input.plan, own, domain)?
                .then(|rows| Ok(LogicalPlan::Distinct(Distinct::All(rows.into())))),
            LogicalPlan::Aggregate(it) => self.aggregate(it, input, own),
            LogicalPlan::Window(it) => {
                let apart = |expr: Expr| {
                    let (table, name) = expr.qualified_name();
                    let Expr::WindowFunction(mut call) = expr.unalias_nested().data else {
                        return refuse();
                    };
                    call.params.partition_by.insert(0, key.clone());
                    Ok(Expr::WindowFunction(call).alias_qualified(table, name))
                };
                let calls = it.window_expr.into_iter().map(apart).collect::<Result<_>>()?;
                input.then(|rows| Window::try_new(calls, rows.into()).map(LogicalPlan::Window))
            }
            _ => refuse(),
        }
    }

    fn aggregate(&self, totals: Aggregate, input: Pushed, own: Vec<Expr>) -> Result<Pushed> {
        let Aggregate { group_expr, aggr_expr, .. } = totals;
        if group_expr.iter().any(|key| matches!(key, Expr::GroupingSet(_))) {
            return refuse();
        }
        let (schema, keys) =
            (input.plan.schema().clone(), [&group_expr[..], &input.domain].concat());
        let groups = input.then(|rows| {
            Aggregate::try_new(rows.into(), keys, aggr_expr.clone()).map(LogicalPlan::Aggregate)
        })?;
        if !group_expr.is_empty() {
            return Ok(groups);
        }
        // Totals of no rows are still a row.
        let all = self.copy()?;
        let on = vec![all.key().eq(groups.key())];
        let total = |(call, found): (&Expr, Expr)| {
            let (table, name) = found.qualified_name();
            Ok(over_nothing(call, found, &schema)?.alias_qualified(table, name))
        };
        let own = aggr_expr.iter().zip(own).map(total).collect::<Result<_>>()?;
        self.renamed(join(all.plan, JoinType::Left, groups.plan, on)?, own, all.domain)
    }

    fn join(&self, mut it: Join, own: Vec<Expr>) -> Result<Pushed> {
        use JoinType::*;
        let push = |side: &mut Arc<LogicalPlan>| {
            let Pushed { plan, domain } = self.push(side.as_ref().clone())?;
            *side = plan.into();
            Result::<_>::Ok(domain)
        };
        let keeps_left = matches!(it.join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark);
        let (matched, shown) = if keeps_left && !self.is_used_in(&it.right) {
            (push(&mut it.left)?, None)
        } else if matches!(it.join_type, Inner | Right) && !self.is_used_in(&it.left) {
            (push(&mut it.right)?, None)
        } else {
            let (left, right) = (push(&mut it.left)?, push(&mut it.right)?);
            it.on.push((left[0].clone(), right[0].clone()));
            let either = |(a, b): (&Expr, &Expr)| {
                when(left[0].clone().is_null(), b.clone()).otherwise(a.clone())
            };
            let shown = left.iter().zip(&right).map(either).collect::<Result<Vec<_>>>()?;
            (left, Some(shown).filter(|_| !keeps_left))
        };
        it.join_constraint = JoinConstraint::On;
        let joined = self.bound(LogicalPlan::Join(it), &matched)?.recompute_schema()?;
        self.renamed(joined, own, shown.unwrap_or(matched))
    }

    fn union(&self, union: &Union) -> Result<Pushed> {
        let mut arms = Vec::new();
        for arm in &union.inputs {
            let Pushed { plan, domain } = self.push(arm.as_ref().clone())?;
            let named = columns_of(arm).into_iter().map(|it| it.alias(self.names.next()));
            arms.push(self.renamed(plan, named.collect(), domain)?.plan.into());
        }
        let plan = LogicalPlan::Union(Union::try_new_with_loose_types(arms)?);
        let mut own = columns_of(&plan);
        let domain = own.split_off(union.schema.fields().len());
        let own = own.into_iter().zip(union.schema.columns());
        let own = own.map(|(value, name)| value.alias_qualified(name.relation, name.name));
        self.renamed(plan, own.collect(), domain)
    }

    /// Numbers the rows of each of the domain's values, in the order that the limit is of.
    fn limit(&self, limit: &Limit, own: Vec<Expr>) -> Result<Pushed> {
        let (skip, fetch) = bounds(limit)?;
        let limited = |input: &LogicalPlan, skip, fetch| {
            LogicalPlanBuilder::from(input.clone()).limit(skip, fetch)?.build()
        };
        let (input, order) = match limit.input.as_ref() {
            above @ (LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_)) => {
                let below = |input| limited(&input, skip, fetch).map(Transformed::yes);
                return self.push(above.clone().map_children(below)?.data);
            }
            LogicalPlan::Limit(inner) => {
                let (skipped, most) = bounds(inner)?;
                let fetch = fetch.into_iter().chain(most.map(|it| it.saturating_sub(skip))).min();
                return self.push(limited(&inner.input, skipped.saturating_add(skip), fetch)?);
            }
            sort @ LogicalPlan::Sort(Sort { input, .. }) => {
                let input = self.push(input.as_ref().clone())?;
                let LogicalPlan::Sort(sort) = self.bound(sort.clone(), &input.domain)? else {
                    unreachable!("binding changes only expressions")
                };
                (input, sort.expr)
            }
            other => (self.push(other.clone())?, Vec::new()),
        };
        let name = self.names.next();
        let number = row_number().partition_by(vec![input.key()]).order_by(order);
        let number = number.window_frame(WindowFrame::new(Some(true))).build()?.alias(&name);
        let numbered = LogicalPlan::Window(Window::try_new(vec![number], input.plan.into())?);
        let last = fetch.map(|rows| ident(&name).lt_eq(lit(skip.saturating_add(rows) as u64)));
        let kept = filter(numbered, last.into_iter().chain([ident(&name).gt(lit(skip as u64))]))?;
        self.renamed(kept, own, input.domain)
    }
}

fn bounds(limit: &Limit) -> Result<(usize, Option<usize>)> {
    match (limit.get_skip_type()?, limit.get_fetch_type()?) {
        (SkipType::Literal(skip), FetchType::Literal(fetch)) => Ok((skip, fetch)),
        _ => plan_err!("the LIMIT and OFFSET of a correlated subquery must be plain numbers"),
    }
}

/// An aggregate's value after an outer join, which gives NULL where it had no rows.
pub fn over_nothing(call: &Expr, found: Expr, input: &DFSchema) -> Result<Expr> {
    let Expr::AggregateFunction(function) = call.clone().unalias_nested().data else {
        return refuse();
    };
    let empty = function.func.default_value(&call.get_type(input)?)?;
    Ok(if empty.is_null() { found } else { coalesce(vec![found, lit(empty)]) })
}

fn refuse<T>() -> Result<T> {
    plan_err!(
        "a subquery can't refer to the outer query beneath DISTINCT ON, grouping sets or unnest, \
         or in VALUES or a recursive query: write it as a join"
    )
}
