//! Puts the columns of `USING` and `NATURAL` first, for `*`. DataFusion leaves them where they are.
//!
//! [`super::syntax`] has put each such join in brackets, for a planner to be asked about it.

use datafusion::common::{Column, ExprSchema, Result};
use datafusion::logical_expr::planner::RelationPlannerContext;
use datafusion::logical_expr::{Expr, JoinConstraint, JoinType, LogicalPlan, Projection};
use datafusion::sql::sqlparser::ast::{self, JoinOperator, TableFactor, TableWithJoins};

/// The alias of those brackets.
pub const ALIAS: &str = "SHARED FIRST";

fn constraints(from: &TableWithJoins) -> Vec<&ast::JoinConstraint> {
    use JoinOperator::{Inner, Join, Left, LeftOuter};
    let tables = [&from.relation].into_iter().chain(from.joins.iter().map(|it| &it.relation));
    let inner = tables.flat_map(|table| match table {
        TableFactor::NestedJoin { table_with_joins, alias: None } => constraints(table_with_joins),
        _ => Vec::new(),
    });
    let own = from.joins.iter().filter_map(|join| match &join.join_operator {
        Join(by) | Inner(by) | Left(by) | LeftOuter(by) => Some(by),
        _ => None,
    });
    inner.chain(own).collect()
}

pub fn joins_by_name(from: &TableWithJoins) -> bool {
    use ast::JoinConstraint::{Natural, Using};
    constraints(from).into_iter().any(|it| matches!(it, Using(_) | Natural))
}

pub fn plan(
    from: Box<TableWithJoins>,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    let is_natural = constraints(&from).contains(&&ast::JoinConstraint::Natural);
    let joined = context.plan(TableFactor::NestedJoin { table_with_joins: from, alias: None })?;
    let joined = by_least_names(joined)?;
    // `*` leaves out all but the least of a shared name. Those keep their table's order, for `t.*`.
    let shared = joined.using_columns()?;
    let is_left_out = |it: &Column| {
        let mut others = shared.iter().filter(|set| set.contains(it)).flatten();
        others.any(|other| other.name == it.name && other < it)
    };
    let mut shown = in_order(&joined, is_natural);
    shown.retain(|it| !is_left_out(it));
    // It finds that least for each join by itself, so an outer join's second one must go altogether.
    let linked = |a: &Column, b: &Column| {
        let reached = |from: &Column| -> Vec<&Column> {
            let sets = shared.iter().filter(|set| set.contains(from));
            sets.flatten().filter(|it| it.name == from.name).collect()
        };
        reached(a).into_iter().flat_map(reached).any(|it| reached(b).contains(&it))
    };
    shown.dedup_by(|b, a| a.name == b.name && linked(a, b));
    let left_out = joined.schema().columns().into_iter().filter(is_left_out);
    let columns = shown.into_iter().chain(left_out).map(Expr::Column).collect();
    Projection::try_new(columns, joined.into()).map(LogicalPlan::Projection)
}

/// Where all joins are inner ones, each takes the least of the equal columns on its left.
fn by_least_names(plan: LogicalPlan) -> Result<LogicalPlan> {
    fn is_inner(plan: &LogicalPlan) -> bool {
        let LogicalPlan::Join(join) = plan else { return true };
        join.join_type == JoinType::Inner && is_inner(&join.left)
    }
    let LogicalPlan::Join(mut join) = plan else { return Ok(plan) };
    join.left = by_least_names(join.left.as_ref().clone())?.into();
    if join.join_constraint == JoinConstraint::Using && is_inner(&join.left) {
        let (shared, schema) = (join.left.using_columns()?, join.left.schema());
        let type_of = |it: &Column| schema.field_from_column(it).ok().map(|it| it.data_type());
        for (key, _) in &mut join.on {
            let Expr::Column(key) = key else { continue };
            while let Some(less) = (shared.iter().filter(|set| set.contains(key)).flatten())
                .filter(|it| it.name == key.name && *it < key && type_of(it) == type_of(key))
                .min()
            {
                *key = less.clone();
            }
        }
    }
    Ok(LogicalPlan::Join(join))
}

/// `USING` has them in the order of its list, and `NATURAL` in that of the left side.
fn in_order(plan: &LogicalPlan, is_natural: bool) -> Vec<Column> {
    let LogicalPlan::Join(join) = plan else { return plan.schema().columns() };
    let mut columns = [&join.left, &join.right].map(|side| in_order(side, is_natural)).concat();
    if join.join_constraint == JoinConstraint::Using {
        let mut shared =
            Vec::from_iter(join.on.iter().filter_map(|it| Some(&it.0.try_as_col()?.name)));
        if is_natural {
            shared.sort_by_key(|name| columns.iter().position(|it| it.name == **name));
        }
        columns.sort_by_key(|it| {
            shared.iter().position(|name| **name == it.name).unwrap_or(usize::MAX)
        });
    }
    columns
}
