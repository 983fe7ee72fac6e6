//! Plans `UNION`, `INTERSECT`, `EXCEPT` and `VALUES`, with one type for each column.
//!
//! DataFusion would give them the first arm's types while the query around them is planned, and
//! others afterwards. [`super::syntax`] has put each in a `FROM`, where a planner is asked.

use super::binder::{Binder, Call, Value, exprs};
use super::casts::Mode;
use super::common::type_for;
use super::recursion::first_term;
use super::syntax::derived;
use super::types::{Role, Type};
use crate::rewrite::columns_of;
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::logical_expr::planner::*;
use datafusion::logical_expr::*;
use datafusion::sql::sqlparser::ast::{self, SetExpr, SetOperator, SetQuantifier, TableFactor};

/// The alias of the table that holds such an operation, and nothing else.
pub const ALIAS: &str = "SET";

pub fn plan(
    binder: &Binder,
    relation: TableFactor,
    context: &mut dyn RelationPlannerContext,
) -> Result<RelationPlanning> {
    let (body, alias) = match relation {
        TableFactor::Derived { subquery, alias: Some(alias), .. } if alias.name.value == ALIAS => {
            (*subquery.body, alias)
        }
        other => return Ok(RelationPlanning::Original(other.into())),
    };
    let plan = match body {
        SetExpr::SetOperation { left, op, set_quantifier, right } => {
            // Both are tried, so that one trial finds the tables of all their joins by name.
            let [left, right] = [left, right].map(|arm| context.plan(derived(*arm, None)));
            let arms = [left?, right?];
            let [left, right] = alike(binder, arms, op == SetOperator::Union)?;
            match (op, set_quantifier) {
                (SetOperator::Intersect, _) => LogicalPlanBuilder::intersect(left, right, false),
                (SetOperator::Except, _) => LogicalPlanBuilder::except(left, right, false),
                (_, SetQuantifier::All) => LogicalPlanBuilder::from(left).union(right)?.build(),
                _ => LogicalPlanBuilder::from(left).union_distinct(right)?.build(),
            }?
        }
        SetExpr::Values(rows) => values(binder, rows, context)?,
        other => first_term(binder, context.plan(derived(other, None))?)?,
    };
    Ok(RelationPlanning::Planned(PlannedRelation::new(plan, Some(alias)).into()))
}

/// A plan's columns. One that selects a quoted literal still takes its type from the other arm.
pub fn columns(call: &Call, plan: &LogicalPlan) -> Result<Vec<Value>> {
    let mut columns = call.values(columns_of(plan))?;
    if let LogicalPlan::Projection(projection) = plan {
        for (column, expr) in columns.iter_mut().zip(&projection.expr) {
            if let literal @ Expr::Literal(ScalarValue::Utf8(_), _) = expr.clone().unalias() {
                *column = call.value(literal)?;
            }
        }
    }
    Ok(columns)
}

fn alike(
    binder: &Binder,
    [left, right]: [LogicalPlan; 2],
    is_union: bool,
) -> Result<[LogicalPlan; 2]> {
    let calls = [&left, &right].map(|arm| Call { binder, schema: arm.schema(), name: "UNION" });
    let (lefts, rights) = (columns(&calls[0], &left)?, columns(&calls[1], &right)?);
    if lefts.len() != rights.len() {
        return plan_err!(
            "one side of a UNION has {} columns, and one {}",
            lefts.len(),
            rights.len()
        );
    }
    let mut selected = [Vec::new(), Vec::new()];
    for (place, pair) in lefts.into_iter().zip(rights).map(<[Value; 2]>::from).enumerate() {
        let (to, name) = (type_for("UNION", &pair)?, left.schema().field(place).name());
        let name = match left.schema().fields_with_unqualified_name(name).len() {
            1 => name.clone(),
            _ => super::syntax::label_at(name, place),
        };
        // Only a column that is a `BOOLEAN` on both sides is one afterwards.
        let are_flags = pair.iter().all(|it| it.of == Type::Boolean && it.data_type.is_integer());
        // `INTERSECT` and `EXCEPT` give the left side's values, and 7 isn't '7' there.
        let has = |test: fn(Type) -> bool| pair.iter().any(|it| test(it.of));
        let stay = are_flags || (!is_union && has(|it| it == Type::Text) && has(Type::is_number));
        let are_vacant = Value::are_vacant(&pair);
        let is_timestamp = to.as_ref().is_some_and(|it| Type::of(it) == Type::Timestamp);
        let pair = calls[0].with_offsets(pair.into(), |_| is_timestamp)?;
        for (side, mut value) in pair.into_iter().enumerate() {
            if let Some(to) = to.as_ref().filter(|_| !stay) {
                // A cast that is written ends a role, which the other side's integers would get.
                value = match is_union && value.role == Some(Role::Boolean) && to.is_integer() {
                    true => calls[side].cast(value, to, Mode::Written)?,
                    false => calls[side].fitted(value, to)?,
                };
            }
            selected[side].push(calls[side].vacant_if(are_vacant, value.expr)?.alias(&name));
        }
    }
    let [lefts, rights] = selected;
    let project = |exprs, arm: LogicalPlan, name| {
        let columns = LogicalPlan::Projection(Projection::try_new(exprs, arm.into())?);
        LogicalPlanBuilder::from(columns).alias(name)?.build()
    };
    Ok([project(lefts, left, "LEFT")?, project(rights, right, "RIGHT")?])
}

fn values(
    binder: &Binder,
    values: ast::Values,
    context: &mut dyn RelationPlannerContext,
) -> Result<LogicalPlan> {
    let call = Call { binder, schema: &DFSchema::empty(), name: "VALUES" };
    let mut columns = vec![Vec::new(); values.rows.first().map_or(0, |row| row.len())];
    let mut rows = vec![Vec::new(); values.rows.len()];
    for row in values.rows {
        if row.len() != columns.len() {
            return plan_err!("the rows of VALUES must all have one length");
        }
        for (column, expr) in columns.iter_mut().zip(row.content) {
            column.push(call.value(context.sql_expr_to_logical_expr(expr, call.schema)?)?);
        }
    }
    for column in columns {
        rows.iter_mut().zip(exprs(call.alike(column)?)).for_each(|(row, expr)| row.push(expr));
    }
    LogicalPlanBuilder::values(rows)?.build()
}
