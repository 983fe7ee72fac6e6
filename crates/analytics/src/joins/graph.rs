//! Takes a tree of inner joins apart, into its inputs and the conditions between them.
//!
//! Which rows a condition is computed for depends on the order of the joins, and that order on row
//! counts, which compaction changes. So that a query can't fail only now and then, a join whose
//! condition can fail isn't taken apart. It stays one input.

use super::estimate::Estimate;
use crate::dialect::never_fails;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{JoinSide, JoinType, NullEquality, Result};
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::*;
use datafusion::physical_expr::utils::collect_columns;
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr, split_conjunction};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::JoinFilter;
use datafusion::physical_plan::joins::*;
use datafusion::physical_plan::projection::ProjectionExec;
use std::sync::Arc;

pub type Plan = Arc<dyn ExecutionPlan>;

/// In its expressions, a column's index counts through the columns of all the inputs.
#[derive(Default)]
pub struct Graph {
    pub inputs: Vec<Plan>,
    /// The input that each column is of.
    pub owners: Vec<usize>,
    pub keys: Vec<[PhysicalExprRef; 2]>,
    pub conditions: Vec<PhysicalExprRef>,
    pub output: Vec<PhysicalExprRef>,
}

impl Graph {
    /// `None` unless the plan is such a tree, perhaps beneath projections.
    pub fn of(plan: &Plan) -> Result<Option<Self>> {
        if let Some(join) = plan.downcast_ref::<HashJoinExec>().filter(|_| !is_tree(plan)) {
            return Self::with_early_test(join);
        }
        let mut graph = Self::default();
        graph.output = if is_tree(plan) { graph.add(plan)? } else { return Ok(None) };
        Ok(Some(graph))
    }

    /// An `IN` or an `EXISTS` above a tree moves down to the one input that it is about, unless that
    /// input has more rows than the tree gives.
    fn with_early_test(join: &HashJoinExec) -> Result<Option<Self>> {
        let tested = match join.join_type {
            _ if join.filter().is_some() || join.contains_projection() => return Ok(None),
            JoinType::LeftSemi => 0,
            JoinType::RightSemi => 1,
            _ => return Ok(None),
        };
        let mut sides = [join.left().clone(), join.right().clone()];
        let mut on: Vec<_> = join.on().iter().map(|(a, b)| [a.clone(), b.clone()]).collect();
        let graph = Self::of(&sides[tested])?.filter(|_| on.iter().all(|it| is_safe(&it[tested])));
        let Some(mut graph) = graph else { return Ok(None) };
        for pair in &mut on {
            pair[tested] = with_columns(&pair[tested], &graph.output)?;
        }
        let Some(input) = graph.input_of(on.iter().map(|it| &it[tested])) else { return Ok(None) };
        // It would keep the joins above it from running by database.
        if graph.keys.iter().flatten().any(is_name) && !on.iter().flatten().any(is_name) {
            return Ok(None);
        }
        let sizes = Estimate::of(&graph.inputs[input]).zip(Estimate::of(&sides[tested]));
        if sizes.is_none_or(|(before, after)| before.rows > after.rows) {
            return Ok(None);
        }
        for pair in &mut on {
            pair[tested] = among(&pair[tested], &graph.columns_of(input))?;
        }
        sides[tested] = graph.inputs[input].clone();
        let early = join.builder().with_new_children(sides.into())?.recompute_properties();
        graph.inputs[input] =
            early.with_on(on.into_iter().map(Into::into).collect()).build_exec()?;
        Ok(Some(graph))
    }

    /// The input that has all the columns of these expressions, if there is one.
    pub fn input_of<'a>(
        &self,
        all: impl IntoIterator<Item = &'a PhysicalExprRef>,
    ) -> Option<usize> {
        let mut inputs = all.into_iter().flat_map(columns_in).map(|it| self.owners[it]);
        inputs.next().filter(|first| inputs.all(|it| it == *first))
    }

    pub fn columns_of(&self, input: usize) -> Vec<usize> {
        (0..self.owners.len()).filter(|it| self.owners[*it] == input).collect()
    }

    /// Gives the plan's columns.
    fn add(&mut self, plan: &Plan) -> Result<Vec<PhysicalExprRef>> {
        if let Some(projection) = plan.downcast_ref::<ProjectionExec>().filter(|_| is_tree(plan)) {
            let input = self.add(projection.input())?;
            return projection.expr().iter().map(|it| with_columns(&it.expr, &input)).collect();
        }
        let Some((keys, filter)) = movable_join(plan) else {
            let (schema, first) = (plan.schema(), self.owners.len());
            self.owners.resize(first + schema.fields().len(), self.inputs.len());
            self.inputs.push(plan.clone());
            let columns = (first..).zip(schema.fields());
            return Ok(columns.map(|(at, it)| Arc::new(Column::new(it.name(), at)) as _).collect());
        };
        let (left, right) = (self.add(plan.children()[0])?, self.add(plan.children()[1])?);
        for (a, b) in keys {
            self.keys.push([with_columns(a, &left)?, with_columns(b, &right)?]);
        }
        if let Some(filter) = filter {
            let side = |side| if side == JoinSide::Left { &left } else { &right };
            let columns = filter.column_indices().iter().map(|it| side(it.side)[it.index].clone());
            let condition = with_columns(filter.expression(), &columns.collect::<Vec<_>>())?;
            self.conditions.extend(split_conjunction(&condition).into_iter().cloned());
        }
        Ok([left, right].concat())
    }
}

fn is_tree(plan: &Plan) -> bool {
    match plan.downcast_ref::<ProjectionExec>() {
        // Copying anything longer than a column into each use could double it at each level.
        Some(it) => it.expr().iter().all(|it| it.expr.is::<Column>()) && is_tree(it.input()),
        None => movable_join(plan).is_some(),
    }
}

fn movable_join(plan: &Plan) -> Option<(JoinOnRef<'_>, Option<&JoinFilter>)> {
    let plain = (JoinType::Inner, NullEquality::NullEqualsNothing);
    let (keys, filter) = if let Some(it) = plan.downcast_ref::<HashJoinExec>() {
        let is_plain = (it.join_type, it.null_equality) == plain && !it.contains_projection();
        is_plain.then(|| (it.on(), it.filter()))?
    } else if let Some(it) = plan.downcast_ref::<SortMergeJoinExec>() {
        ((it.join_type, it.null_equality) == plain).then(|| (it.on(), it.filter.as_ref()))?
    } else if let Some(it) = plan.downcast_ref::<NestedLoopJoinExec>() {
        (*it.join_type() == plain.0 && it.projection().is_none()).then(|| (&[][..], it.filter()))?
    } else {
        plan.is::<CrossJoinExec>().then_some((&[][..], None))?
    };
    let all = keys.iter().flat_map(|(a, b)| [a, b]).chain(filter.map(JoinFilter::expression));
    all.into_iter().all(is_safe).then_some((keys, filter))
}

pub fn is_name(key: &PhysicalExprRef) -> bool {
    key.downcast_ref::<Column>().is_some_and(|it| it.name() == "_db")
}

/// Whether it is a real, as far as its literals show. Arithmetic on reals has no overflow.
fn is_real(expr: &PhysicalExprRef) -> bool {
    match expr.downcast_ref::<BinaryExpr>() {
        Some(it) => it.op().is_numerical_operators() && (is_real(it.left()) || is_real(it.right())),
        None => {
            expr.downcast_ref::<Literal>().is_some_and(|it| it.value().data_type().is_floating())
        }
    }
}

/// Whether it gives a value for any row.
pub fn is_safe(expr: &PhysicalExprRef) -> bool {
    use Operator::*;
    let own = if let Some(it) = expr.downcast_ref::<BinaryExpr>() {
        match it.op() {
            And | Or | Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom => {
                true
            }
            Plus | Minus | Multiply => is_real(expr),
            _ => false,
        }
    } else if let Some(it) = expr.downcast_ref::<ScalarFunctionExpr>() {
        never_fails(it.fun())
    } else if let Some(it) = expr.downcast_ref::<CastExpr>() {
        matches!(it.cast_type(), DataType::Float64 | DataType::Utf8View)
    } else {
        expr.is::<Column>()
            || expr.is::<Literal>()
            || expr.is::<InListExpr>()
            || expr.is::<LikeExpr>()
            || expr.is::<CaseExpr>()
            || expr.is::<NotExpr>()
            || expr.is::<IsNullExpr>()
            || expr.is::<IsNotNullExpr>()
    };
    own && expr.children().into_iter().all(is_safe)
}

/// Replaces each column with the expression at its index.
fn with_columns(expr: &PhysicalExprRef, columns: &[PhysicalExprRef]) -> Result<PhysicalExprRef> {
    map_columns(expr, |column| columns[column.index()].clone())
}

/// An expression of the graph, for a plan that has these of its columns.
pub fn among(expr: &PhysicalExprRef, columns: &[usize]) -> Result<PhysicalExprRef> {
    map_columns(expr, |column| {
        let place = columns.iter().position(|it| *it == column.index());
        Arc::new(Column::new(column.name(), place.expect("a part keeps what is still needed")))
    })
}

fn map_columns(
    expr: &PhysicalExprRef,
    new: impl Fn(&Column) -> PhysicalExprRef,
) -> Result<PhysicalExprRef> {
    let replace = |part: PhysicalExprRef| match part.downcast_ref::<Column>() {
        Some(column) => Ok(Transformed::yes(new(column))),
        None => Ok(Transformed::no(part)),
    };
    expr.clone().transform_up(replace).data()
}

pub fn columns_in(expr: &PhysicalExprRef) -> impl Iterator<Item = usize> + use<> {
    collect_columns(expr).into_iter().map(|column| column.index())
}
