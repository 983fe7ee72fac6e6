//! Finds the columns that hold local times, which `AT TIME ZONE` has taken out of UTC.
//!
//! The binder sees only a column's name and type. So a plan that has such columns is bound again, with this.

use super::types::Type;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result};
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan};
use std::collections::HashMap;

/// Which clock the times in a value are on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Clocks {
    pub is_local: bool,
    /// Some may be in UTC all the same, as in a union, or where two columns have one name.
    pub is_unsure: bool,
}

impl Clocks {
    /// For a value that is computed from both.
    pub fn with(self, other: Self) -> Self {
        Self {
            is_local: self.is_local | other.is_local,
            is_unsure: self.is_unsure | other.is_unsure,
        }
    }

    /// For a value that is one or the other.
    fn or(self, other: Self) -> Self {
        self.with(other).with(Self { is_local: false, is_unsure: self.is_local != other.is_local })
    }
}

#[derive(Clone, Debug, Default)]
pub struct LocalTimes(HashMap<Column, Clocks>);

impl LocalTimes {
    /// `None` if the plan has no such column.
    pub fn in_plan(plan: &LogicalPlan) -> Option<Self> {
        let mut found = Self::default();
        found.note(plan);
        found.0.values().any(|it| it.is_local).then_some(found)
    }

    pub fn clocks_of(&self, expr: &Expr) -> Clocks {
        clocks_in(expr, &mut |part| match part {
            Expr::ScalarSubquery(it) => self.clone().note(&it.subquery).first().copied(),
            Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => self.0.get(it).copied(),
            _ => None,
        })
    }

    /// Notes the columns of a plan and of all its parts, and gives the clocks of its own.
    fn note(&mut self, plan: &LogicalPlan) -> Vec<Clocks> {
        let mut inputs = Vec::new();
        for input in plan.inputs() {
            let clocks = self.note(input);
            // Its later term reads these columns under the query's name.
            if let (LogicalPlan::RecursiveQuery(it), true) = (plan, inputs.is_empty()) {
                for (field, clocks) in input.schema().fields().iter().zip(&clocks) {
                    self.record(Column::new(Some(it.name.clone()), field.name()), *clocks);
                }
            }
            inputs.push(clocks);
        }
        let columns = plan.inputs().into_iter().flat_map(|it| it.schema().columns());
        let read: HashMap<_, _> = columns.zip(inputs.concat()).collect();
        let mut subqueries = Vec::new();
        _ = plan.apply_subqueries(|subquery| {
            subqueries.push((subquery.clone(), self.note(subquery)));
            Ok(TreeNodeRecursion::Continue)
        });
        let known = |column: &Column| read.get(column).or(self.0.get(column)).copied();
        let computed = |expr: &Expr| {
            clocks_in(expr, &mut |part| match part {
                Expr::Column(it) | Expr::OuterReferenceColumn(_, it) => known(it),
                Expr::ScalarSubquery(it) => {
                    let is_it = |plan: &LogicalPlan| plan.inputs() == [&*it.subquery];
                    subqueries.iter().find(|it| is_it(&it.0))?.1.first().copied()
                }
                _ => None,
            })
        };
        let own = plan.schema().columns();
        let mut clocks: Vec<Clocks> = match plan {
            LogicalPlan::Projection(it) => it.expr.iter().map(computed).collect(),
            LogicalPlan::Distinct(Distinct::On(it)) => {
                it.select_expr.iter().map(computed).collect()
            }
            LogicalPlan::SubqueryAlias(_) | LogicalPlan::Subquery(_) => inputs.concat(),
            LogicalPlan::Union(_) | LogicalPlan::RecursiveQuery(_) => {
                let either =
                    |a: Vec<Clocks>, b| a.into_iter().zip(b).map(|(a, b)| a.or(b)).collect();
                inputs.into_iter().reduce(either).unwrap_or_default()
            }
            LogicalPlan::Values(it) => {
                let of_column = |place| it.values.iter().map(move |row| &row[place]).map(computed);
                (0..own.len()).filter_map(|place| of_column(place).reduce(Clocks::or)).collect()
            }
            LogicalPlan::Unnest(it) => {
                it.dependency_indices.iter().map(|at| inputs[0][*at]).collect()
            }
            LogicalPlan::TableScan(it) if crate::tables::LakeTable::of(it).is_some() => Vec::new(),
            // Groups and windows name their columns after their expressions.
            _ => {
                let exprs = plan.expressions().into_iter().flat_map(|expr| match expr {
                    Expr::GroupingSet(set) => set.distinct_expr().into_iter().cloned().collect(),
                    other => vec![other],
                });
                let made = exprs.map(|it| (it.schema_name().to_string(), computed(&it)));
                let made: HashMap<_, _> = made.collect();
                let of = |it: &Column| read.get(it).or(made.get(&it.name)).copied().or(known(it));
                own.iter().map(|it| of(it).unwrap_or_default()).collect()
            }
        };
        clocks.resize(own.len(), Clocks::default());
        for ((column, field), clocks) in
            own.into_iter().zip(plan.schema().fields()).zip(&mut clocks)
        {
            match Type::of(field.data_type()) {
                Type::Timestamp | Type::Date | Type::Array => self.record(column, *clocks),
                _ => *clocks = Clocks::default(),
            }
        }
        clocks
    }

    fn record(&mut self, column: Column, clocks: Clocks) {
        self.0.entry(column).and_modify(|it| *it = it.or(clocks)).or_insert(clocks);
    }
}

/// The keys of a window and the filter of an aggregate don't go into its value.
fn clocks_in(expr: &Expr, of_leaf: &mut impl FnMut(&Expr) -> Option<Clocks>) -> Clocks {
    let mut clocks = of_leaf(expr).unwrap_or_default();
    let mut add = |part: &Expr| -> Result<_> {
        clocks = clocks.with(clocks_in(part, of_leaf));
        Ok(TreeNodeRecursion::Continue)
    };
    match expr {
        Expr::ScalarFunction(it) if it.name() == "timezone(text, timestamptz)" => {
            return Clocks { is_local: true, is_unsure: false };
        }
        Expr::AggregateFunction(it) => it.params.args.iter().for_each(|it| drop(add(it))),
        Expr::WindowFunction(it) => it.params.args.iter().for_each(|it| drop(add(it))),
        Expr::Case(it) => {
            let results = it.when_then_expr.iter().map(|it| &it.1).chain(&it.else_expr);
            results.for_each(|it| drop(add(it)));
        }
        _ => drop(expr.apply_children(add)),
    }
    clocks
}
