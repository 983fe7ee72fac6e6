//! Keeps a join from checking the keys of rows that the query leaves out anyway.
//!
//! A join checks every key of both its sides, since a misfit might have equalled anything. So whatever rules
//! a row out must be applied beneath the join, and DataFusion does that only for inner joins.

use super::FITS;
use crate::dialect::can_fail;
use crate::optimizer::is_held;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, NullEquality, Result};
use datafusion::logical_expr::expr_rewriter::replace_col;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::*;
use std::sync::Arc;

/// How many joins deep a condition is passed on.
const MOST_ROUNDS: usize = 6;

/// Has `WHERE fits(key)` leave those rows out before an outer join too. The plan has no twins yet.
pub(super) fn with_fitting_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let narrow = |node: LogicalPlan| {
        let LogicalPlan::Filter(filter) = &node else { return Ok(Transformed::no(node)) };
        let mut input = filter.input.as_ref().clone();
        for test in split_conjunction(&filter.predicate) {
            if let Expr::ScalarFunction(call) = test
                && let (FITS, [Expr::Column(key)]) = (call.name(), &call.args[..])
            {
                input = before_its_join(input, key, test)?;
            }
        }
        Filter::try_new(filter.predicate.clone(), input.into())
            .map(|it| Transformed::yes(LogicalPlan::Filter(it)))
    };
    plan.transform_down(narrow).data()
}

fn before_its_join(plan: LogicalPlan, key: &Column, test: &Expr) -> Result<LogicalPlan> {
    let LogicalPlan::Join(join) = &plan else { return Ok(plan) };
    let pairs = join.filter.iter().flat_map(split_conjunction).filter_map(|it| match it {
        Expr::BinaryExpr(it) if it.op == Operator::Eq => Some([&*it.left, &*it.right]),
        _ => None,
    });
    let pairs = pairs.chain(join.on.iter().map(|(a, b)| [a, b]));
    let is_key = pairs.flatten().any(|it| it.try_as_col() == Some(key));
    let narrow = |side: LogicalPlan| match (side.schema().has_column(key), is_key) {
        (false, _) => Ok(Transformed::no(side)),
        (true, false) => before_its_join(side, key, test).map(Transformed::yes),
        (true, true) => filtered(side.into(), test.clone()).map(Transformed::yes),
    };
    plan.map_children(narrow).data()
}

/// Gives each side of a join the conditions that the other has on an equal column, such as `_db = 'acme'`.
/// The plan must be optimized, and `push_down` moves its conditions as near to the scans as they can go.
pub fn share_conditions(
    mut plan: LogicalPlan,
    push_down: impl Fn(LogicalPlan) -> Result<LogicalPlan>,
) -> Result<LogicalPlan> {
    for _ in 0..MOST_ROUNDS {
        let shared = plan.transform_up(|node| match node {
            LogicalPlan::Join(join) => share(join).map(|it| it.update_data(LogicalPlan::Join)),
            other => Ok(Transformed::no(other)),
        })?;
        if !shared.transformed {
            return Ok(shared.data);
        }
        plan = push_down(shared.data)?;
    }
    Ok(plan)
}

fn share(mut join: Join) -> Result<Transformed<Join>> {
    use JoinType::*;
    // Only a side whose rows count for nothing without a match may be narrowed.
    let may_narrow = match join.join_type {
        _ if join.null_aware || join.null_equality == NullEquality::NullEqualsNull => [false; 2],
        Inner | LeftSemi | RightSemi => [true; 2],
        Left | LeftAnti | LeftMark => [false, true],
        Right | RightAnti | RightMark => [true, false],
        Full => [false; 2],
    };
    let mut has_changed = false;
    for pair in join.on.clone() {
        let (Expr::Column(left), Expr::Column(right)) = pair else { continue };
        let (keys, sides) = ([&left, &right], [&mut join.left, &mut join.right]);
        let is_exact = |it: &DataType| it.is_string() || it.is_integer();
        if !Expr::Column(left.clone()).get_type(sides[0].schema()).is_ok_and(|it| is_exact(&it)) {
            continue;
        }
        for (to, from) in [(0, 1), (1, 0)].into_iter().filter(|it| may_narrow[it.0]) {
            let known = conditions_on(sides[to], keys[to], keys[to])?;
            let mut new = conditions_on(sides[from], keys[from], keys[to])?;
            new.retain(|it| !known.contains(it));
            if let Some(all) = conjunction(new) {
                (*sides[to], has_changed) = (filtered(sides[to].clone(), all)?.into(), true);
            }
        }
    }
    Ok(Transformed::new_transformed(join, has_changed))
}

/// The conditions that each of a column's values has passed, unless it is NULL. They name it as `name`.
fn conditions_on(plan: &LogicalPlan, column: &Column, name: &Column) -> Result<Vec<Expr>> {
    let Some(place) = plan.schema().maybe_index_of_column(column) else { return Ok(Vec::new()) };
    let below = |input: &LogicalPlan, expr: Option<&Expr>| match expr.map(|it| it.clone().unalias())
    {
        Some(Expr::Column(inner)) => conditions_on(input, &inner, name),
        _ => Ok(Vec::new()),
    };
    match plan {
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            let mut all = conditions_on(input, column, name)?;
            for test in split_conjunction(predicate) {
                if test.column_refs() == [column].into() && !can_fail(test) && !is_held(test) {
                    all.push(replace_col(test.clone(), &[(column, name)].into())?);
                }
            }
            Ok(all)
        }
        LogicalPlan::Projection(it) => below(&it.input, it.expr.get(place)),
        LogicalPlan::Aggregate(it) if !matches!(it.group_expr[..], [Expr::GroupingSet(_)]) => {
            below(&it.input, it.group_expr.get(place))
        }
        LogicalPlan::SubqueryAlias(it) => {
            conditions_on(&it.input, &it.input.schema().qualified_field(place).into(), name)
        }
        LogicalPlan::Join(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::Limit(_)
        | LogicalPlan::Window(_) => {
            let input = plan.inputs().into_iter().find(|it| it.schema().has_column(column));
            input.map_or(Ok(Vec::new()), |it| conditions_on(it, column, name))
        }
        _ => Ok(Vec::new()),
    }
}

fn filtered(rows: Arc<LogicalPlan>, condition: Expr) -> Result<LogicalPlan> {
    Filter::try_new(condition, rows).map(LogicalPlan::Filter)
}
