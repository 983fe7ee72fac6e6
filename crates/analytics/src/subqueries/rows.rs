//! A subquery as a plan that doesn't refer to the outer query, and the conditions that join the two.

use super::domain::over_nothing;
use super::outer::Outer;
use super::{filter, project};
use crate::rewrite::columns_of;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{DFSchema, Result, TableReference};
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::*;
use std::sync::Arc;

#[derive(Clone)]
pub struct Rows {
    /// `None` if it is one row for each outer row, and has been joined to them already.
    pub plan: Option<LogicalPlan>,
    /// The subquery's columns. They and the conditions may use columns of both sides.
    pub values: Vec<Expr>,
    pub conditions: Vec<Expr>,
}

impl Rows {
    /// With `as_set`, repeated rows don't matter.
    pub fn of(query: LogicalPlan, outer: &mut Outer, as_set: bool) -> Result<Self> {
        if outer.used_by(&query).is_empty() {
            return Self::renamed(query, Vec::new(), outer);
        }
        let mut below = |input: &Arc<LogicalPlan>| Self::of(input.as_ref().clone(), outer, as_set);
        match &query {
            LogicalPlan::SubqueryAlias(SubqueryAlias { input, .. })
            | LogicalPlan::Sort(Sort { input, fetch: None, .. }) => below(input),
            LogicalPlan::Distinct(Distinct::All(input)) if as_set => below(input),
            LogicalPlan::Projection(Projection { expr, input, .. }) => {
                let rows = below(input)?;
                let values = expr.iter().map(|it| rows.inline(it, input.schema(), outer));
                Ok(Self { values: values.collect::<Result<_>>()?, ..rows })
            }
            LogicalPlan::Filter(Filter { predicate, input, .. }) => {
                let mut rows = below(input)?;
                let condition = rows.inline(predicate, input.schema(), outer)?;
                rows.conditions.extend(split_conjunction_owned(condition));
                Ok(rows)
            }
            LogicalPlan::Aggregate(totals)
                if totals.group_expr.is_empty()
                    && let Some(rows) = Self::grouped(totals, outer)? =>
            {
                Ok(rows)
            }
            _ => {
                let (domain, columns) = (outer.domain_of(&query)?, columns_of(&query));
                let rows = domain.push(query)?;
                let key = rows.key();
                let plan = project(rows.plan, columns.into_iter().chain([key]))?;
                Self::renamed(plan, vec![domain.outer_key()], outer)
            }
        }
    }

    /// The plan's last columns must equal `keys`.
    fn renamed(plan: LogicalPlan, keys: Vec<Expr>, outer: &Outer) -> Result<Self> {
        let renamed = columns_of(&plan).into_iter().map(|column| column.alias(outer.names.next()));
        let plan = LogicalPlanBuilder::from(project(plan, renamed)?);
        let plan = plan.alias(TableReference::bare(outer.names.next()))?.build()?;
        let mut values = columns_of(&plan);
        let own_keys = values.split_off(values.len() - keys.len());
        let conditions = keys.into_iter().zip(own_keys).map(|(key, own)| key.eq(own)).collect();
        Ok(Self { plan: Some(plan), values, conditions })
    }

    /// Totals whose rows are picked by equalities are one `GROUP BY`, and need no copy of the outer rows.
    fn grouped(totals: &Aggregate, outer: &mut Outer) -> Result<Option<Self>> {
        let rows = Self::of(totals.input.as_ref().clone(), outer, false)?;
        let Some(plan) = rows.plan.clone() else { return Ok(None) };
        let [own, linking, outside] = rows.sorted_conditions();
        let pairs = linking.iter().map(|it| rows.equated(it, outer.joined.schema()));
        let Some(pairs) = pairs.collect::<Option<Vec<_>>>() else { return Ok(None) };
        let calls = totals.aggr_expr.iter().map(|it| rows.inline(it, totals.input.schema(), outer));
        let calls = calls.collect::<Result<Vec<_>>>()?;
        if calls.iter().any(|call| rows.sides_in(call).1) {
            return Ok(None);
        }
        let named = |expr: Expr| expr.alias(outer.names.next());
        let (inner, keys): (Vec<_>, Vec<_>) = pairs.into_iter().unzip();
        let (inner, named_calls) = (inner.into_iter().map(named), calls.iter().cloned().map(named));
        let schema = plan.schema().clone();
        let groups =
            Aggregate::try_new(filter(plan, own)?.into(), inner.collect(), named_calls.collect());
        let groups = LogicalPlan::Aggregate(groups?);
        let mut columns = columns_of(&groups);
        let found = columns.split_off(keys.len());
        let on = keys.into_iter().zip(columns).map(|(key, own)| key.eq(own)).chain(outside);
        outer.join(JoinType::Left, groups, on.collect())?;
        let values =
            calls.iter().zip(found).map(|(call, found)| over_nothing(call, found, &schema));
        Ok(Some(Self {
            plan: None,
            values: values.collect::<Result<_>>()?,
            conditions: Vec::new(),
        }))
    }

    /// Reads a condition as `inner = outer`, where no cast could make two inner values one.
    fn equated(&self, condition: &Expr, outer: &DFSchema) -> Option<(Expr, Expr)> {
        let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = condition else {
            return None;
        };
        let (inner, key) = match (self.sides_in(left), self.sides_in(right)) {
            ((true, false), (false, true)) => (left, right),
            ((false, true), (true, false)) => (right, left),
            _ => return None,
        };
        let types = [inner.get_type(self.plan.as_ref()?.schema()).ok()?, key.get_type(outer).ok()?];
        (types[0] == types[1] || types.iter().all(|it| it.is_string()))
            .then(|| (*inner.clone(), *key.clone()))
    }

    /// Puts the values in place of the columns of `schema`, which they stand for.
    fn inline(&self, expr: &Expr, schema: &DFSchema, outer: &Outer) -> Result<Expr> {
        let inlined = expr.clone().unalias_nested().data.transform_up(|part| match part {
            Expr::Column(it) => {
                Ok(Transformed::yes(self.values[schema.index_of_column(&it)?].clone()))
            }
            other => Ok(Transformed::no(other)),
        });
        outer.lift(inlined.data()?)
    }

    /// Adds a condition on the first column.
    pub fn with(mut self, condition: impl FnOnce(Expr) -> Expr) -> Self {
        self.conditions.push(condition(self.values[0].clone()));
        self
    }

    /// Whether an expression uses the subquery's columns, and whether the outer query's.
    fn sides_in(&self, expr: &Expr) -> (bool, bool) {
        let is_own = |column| self.plan.as_ref().is_some_and(|it| it.schema().has_column(column));
        let columns = expr.column_refs();
        (columns.iter().any(|it| is_own(it)), columns.iter().any(|it| !is_own(it)))
    }

    pub fn is_linked(&self) -> bool {
        self.conditions.iter().any(|condition| self.sides_in(condition) == (true, true))
    }

    /// Those on the subquery's columns alone, those on both sides', and the rest.
    pub fn sorted_conditions(&self) -> [Vec<Expr>; 3] {
        let mut sorted: [Vec<Expr>; 3] = Default::default();
        for condition in &self.conditions {
            let place = match self.sides_in(condition) {
                (true, false) => 0,
                (true, true) => 1,
                (false, _) => 2,
            };
            sorted[place].push(condition.clone());
        }
        sorted
    }
}
