//! The rows of a query, to which the answers of its subqueries are joined one by one.

use super::domain::Domain;
use super::only_row::{self, may_have_several};
use super::rows::Rows;
use super::{Names, filter, has_subquery, join, only, project};
use crate::dialect::{can_fail, never_fails};
use crate::optimizer::held;
use crate::repeatable;
use crate::rewrite::columns_of;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, Result, ScalarValue};
use datafusion::logical_expr::expr::{Exists, InSubquery, SetComparison, SetQuantifier};
use datafusion::logical_expr::expr_rewriter::replace_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction_owned};
use datafusion::logical_expr::*;
use std::collections::BTreeSet;

pub struct Outer<'a> {
    rows: LogicalPlan,
    /// The same rows, with more columns.
    pub joined: LogicalPlan,
    pub names: &'a Names,
}

impl<'a> Outer<'a> {
    pub fn new(rows: LogicalPlan, names: &'a Names) -> Result<Self> {
        // A copy that needs fewer columns must still break its ties in the same way.
        let rows = repeatable::settle_windows(rows)?;
        Ok(Self { joined: rows.clone(), rows, names })
    }

    /// What can't fail goes first. Within each kind the plain conditions do, so that the subqueries
    /// are asked about fewer rows.
    pub fn filter(rows: LogicalPlan, condition: Expr, names: &'a Names) -> Result<LogicalPlan> {
        let columns = rows.schema().columns();
        let mut conditions = split_conjunction_owned(condition);
        conditions.sort_by_cached_key(|it| (may_fail(it), has_subquery(it)));
        let first_nested = conditions.iter().position(has_subquery).unwrap_or(conditions.len());
        let rest = conditions.split_off(first_nested);
        let mut outer = Self::new(filter(rows, conditions)?, names)?;
        let mut is_narrowed = false;
        for condition in rest {
            if !has_subquery(&condition) {
                outer.joined = filter(outer.joined, [held(condition)])?;
                is_narrowed = true;
                continue;
            }
            // A subquery that can fail is not asked about the rows that are gone.
            if std::mem::take(&mut is_narrowed) {
                outer = Self::new(only(outer.joined, columns.clone())?, names)?;
            }
            outer.keep(condition)?;
        }
        only(outer.joined, columns)
    }

    fn keep(&mut self, condition: Expr) -> Result<()> {
        let (rows, negated) = match condition {
            Expr::Exists(Exists { subquery, negated }) => (self.set(&subquery)?, negated),
            Expr::InSubquery(InSubquery { expr, subquery, negated: false }) => {
                let value = self.resolve(*expr, false)?;
                (self.set(&subquery)?.with(|member| value.eq(member)), false)
            }
            other => {
                let condition = self.resolve(other, true)?;
                self.joined = filter(self.joined.clone(), [condition])?;
                return Ok(());
            }
        };
        let kind = if negated { JoinType::LeftAnti } else { JoinType::LeftSemi };
        if let Some(plan) = rows.plan.clone().filter(|_| rows.is_linked()) {
            return self.join(kind, plan, rows.conditions);
        }
        let exists = self.exists(rows)?;
        self.joined = filter(self.joined.clone(), [if negated { not(exists) } else { exists }])?;
        Ok(())
    }

    /// Replaces each subquery with columns of [`Self::joined`]. In a condition, and under its `AND`s
    /// and `OR`s, NULL keeps a row out just as false does.
    pub fn resolve(&mut self, expr: Expr, is_condition: bool) -> Result<Expr> {
        let passes_on =
            is_condition && matches!(&expr, Expr::BinaryExpr(it) if it.op.is_logic_operator());
        let expr = expr.map_children(|part| self.resolve(part, passes_on).map(Transformed::yes));
        let negate = |test: Expr, negated| if negated { not(test) } else { test };
        Ok(match expr.data()? {
            Expr::ScalarSubquery(query) => self.value(query.subquery.as_ref().clone())?,
            Expr::Exists(Exists { subquery, negated }) => {
                let rows = self.set(&subquery)?;
                negate(self.exists(rows)?, negated)
            }
            Expr::InSubquery(InSubquery { expr, subquery, negated }) => {
                let needs_null = negated || !is_condition;
                negate(self.any(*expr, Operator::Eq, &subquery, needs_null)?, negated)
            }
            Expr::SetComparison(SetComparison { expr, subquery, op, quantifier }) => {
                let all = quantifier == SetQuantifier::All;
                let op = op.negate().filter(|_| all).unwrap_or(op);
                negate(self.any(*expr, op, &subquery, true)?, all)
            }
            other => other,
        })
    }

    fn set(&mut self, query: &Subquery) -> Result<Rows> {
        Rows::of(query.subquery.as_ref().clone(), self, true)
    }

    /// It is NULL where nothing matches but a NULL might have. The NULLs are looked for apart from
    /// the match, which so stays a hash join.
    fn any(&mut self, value: Expr, op: Operator, of: &Subquery, needs_null: bool) -> Result<Expr> {
        let rows = self.set(of)?;
        let matches = self.exists(rows.clone().with(|it| binary_expr(value.clone(), op, it)))?;
        if !needs_null {
            return Ok(matches);
        }
        let has_null = self.exists(rows.clone().with(Expr::is_null))?;
        let is_unknown = has_null.or(value.is_null().and(self.exists(rows)?));
        when(matches, lit(true))
            .when(is_unknown, lit(ScalarValue::Boolean(None)))
            .otherwise(lit(false))
    }

    fn exists(&mut self, rows: Rows) -> Result<Expr> {
        let [own, linking, mut outside] = rows.sorted_conditions();
        let name = self.names.next();
        match rows.plan {
            Some(plan) if linking.is_empty() => {
                let found = project(filter(plan, own)?, [lit(true).alias(&name)])?;
                self.join(JoinType::Left, first_row(found)?, Vec::new())?;
                outside.push(ident(name));
            }
            Some(plan) => {
                let kept = columns_of(&self.joined);
                let (rows, linking) = self.of_no_table(filter(plan, own)?, linking)?;
                self.join(JoinType::LeftMark, rows, linking)?;
                let schema = self.joined.schema();
                let mark = Column::from(schema.qualified_field(kept.len()));
                let mark = Expr::Column(mark).alias(&name);
                self.joined = project(self.joined.clone(), kept.into_iter().chain([mark]))?;
                outside.push(ident(name));
            }
            None => {}
        }
        Ok(conjunction(outside).map_or(lit(true), Expr::is_true))
    }

    /// A join's mark belongs to the table of the subquery's columns, which the optimizer may drop. So
    /// those get names of no table, unless the mark needs one to differ from a column of ours.
    fn of_no_table(&self, rows: LogicalPlan, on: Vec<Expr>) -> Result<(LogicalPlan, Vec<Expr>)> {
        if self.joined.schema().has_column_with_unqualified_name("mark") {
            return Ok((rows, on));
        }
        let used = on.iter().flat_map(Expr::column_refs).filter(|it| rows.schema().has_column(it));
        let used: BTreeSet<_> = used.cloned().collect();
        let names: Vec<_> =
            used.into_iter().map(|it| (it, Column::from_name(self.names.next()))).collect();
        let renamed = names.iter().map(|(old, new)| Expr::Column(old.clone()).alias(&new.name));
        let replacements = names.iter().map(|(old, new)| (old, new)).collect();
        let on = on.into_iter().map(|it| replace_col(it, &replacements)).collect::<Result<_>>()?;
        Ok((project(rows, renamed)?, on))
    }

    fn value(&mut self, query: LogicalPlan) -> Result<Expr> {
        if !may_have_several(&query) {
            return Ok(self.columns_of_its_row(query)?.swap_remove(0));
        }
        let counted = only_row::counted(query, [self.names.next(), self.names.next()])?;
        Ok(only_row::function().call(self.columns_of_its_row(counted)?))
    }

    /// For a subquery that has one row at most. They are NULL where it has none.
    fn columns_of_its_row(&mut self, query: LogicalPlan) -> Result<Vec<Expr>> {
        let Rows { plan, values, mut conditions } = Rows::of(query, self, false)?;
        if let Some(plan) = plan {
            let (found, mut columns) = (self.names.next(), columns_of(&plan));
            let is_plain = values.iter().all(|it| columns.contains(it));
            columns.push(lit(true).alias(&found));
            self.join(JoinType::Left, project(plan, columns)?, conditions)?;
            conditions = if is_plain { Vec::new() } else { vec![ident(found)] };
        }
        let Some(found) = conjunction(conditions) else { return Ok(values) };
        values.into_iter().map(|value| when(found.clone(), value).end()).collect()
    }

    /// A join without a condition holds its left side in memory, so a lone row goes there.
    pub fn join(&mut self, kind: JoinType, rows: LogicalPlan, on: Vec<Expr>) -> Result<()> {
        self.joined = match kind {
            JoinType::Left if on.is_empty() => join(rows, JoinType::Right, self.joined.clone(), on),
            _ => join(self.joined.clone(), kind, rows, on),
        }?;
        Ok(())
    }

    /// Lets an expression of a subquery be used beside these rows.
    pub fn lift(&self, expr: Expr) -> Result<Expr> {
        let lift = |part| match part {
            Expr::OuterReferenceColumn(_, column) if self.has(&column) => {
                Ok(Transformed::yes(Expr::Column(column)))
            }
            other => Ok(Transformed::no(other)),
        };
        expr.transform_up(lift).data()
    }

    pub fn domain_of(&self, query: &LogicalPlan) -> Result<Domain<'_>> {
        Domain::new(&self.rows, self.used_by(query), self.names)
    }

    /// The columns of these rows that a subquery refers to.
    pub fn used_by(&self, query: &LogicalPlan) -> BTreeSet<Column> {
        super::domain::references(query).filter(|column| self.has(column)).collect()
    }

    pub fn is_used_by(&self, expr: &Expr) -> bool {
        let found = expr.apply(|part| {
            let is_used = match part {
                Expr::Column(column) => self.has(column),
                Expr::ScalarSubquery(query)
                | Expr::Exists(Exists { subquery: query, .. })
                | Expr::InSubquery(InSubquery { subquery: query, .. })
                | Expr::SetComparison(SetComparison { subquery: query, .. }) => {
                    !self.used_by(&query.subquery).is_empty()
                }
                _ => false,
            };
            Ok(if is_used { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
        });
        matches!(found, Ok(TreeNodeRecursion::Stop))
    }

    fn has(&self, column: &Column) -> bool {
        self.rows.schema().has_column(column)
    }
}

/// Whether a condition can fail for some rows, also in a subquery that depends on them.
fn may_fail(condition: &Expr) -> bool {
    let in_query = |query: &Subquery| {
        let is_correlated = super::domain::references(&query.subquery).next().is_some();
        query.subquery.exists(|node| Ok(is_correlated && node.expressions().iter().any(may_fail)))
    };
    let in_part = |part: &Expr| match part {
        Expr::ScalarSubquery(query) if may_have_several(&query.subquery) => Ok(true),
        Expr::ScalarSubquery(query)
        | Expr::Exists(Exists { subquery: query, .. })
        | Expr::InSubquery(InSubquery { subquery: query, .. })
        | Expr::SetComparison(SetComparison { subquery: query, .. }) => in_query(query),
        Expr::ScalarFunction(call) if part.contains_outer() => Ok(!never_fails(&call.func)),
        Expr::BinaryExpr(it) if it.right.contains_outer() => {
            Ok(matches!(it.op, Operator::Divide | Operator::Modulo))
        }
        _ => Ok(false),
    };
    can_fail(condition) || condition.exists(in_part).unwrap_or(true)
}

fn first_row(plan: LogicalPlan) -> Result<LogicalPlan> {
    LogicalPlanBuilder::from(plan).limit(0, Some(1))?.build()
}
