//! Plans `USING` and `NATURAL` as the `ON` and the columns that they stand for.
//!
//! DataFusion never merges the two columns. It takes either for `*`, and by the bare name it finds
//! none, or one of the query around. Only planning shows which columns a table has. So it stops at
//! each such select to look, and starts again once that has been written out.

mod joins;
mod names;

use super::binder::ARGUMENTS;
use super::syntax::{all_of, derived, selects, table_alias};
use crate::walk;
use datafusion::common::{
    DFSchema, DFSchemaRef, DataFusionError, Result, SchemaError, internal_err, plan_datafusion_err,
};
use datafusion::execution::{SessionState, SessionStateBuilder};
use datafusion::logical_expr::planner::*;
use datafusion::logical_expr::{Expr, LogicalPlan};
use datafusion::sql::parser;
use datafusion::sql::sqlparser::ast::{self, *};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

/// With a select's number, the alias of the table at which planning stops.
const ALIAS: &str = "SHARED ";

/// `has_binder` says whether the session plans with a [`super::Binder`].
pub async fn plan_statement(
    mut session: SessionState,
    mut statement: Statement,
    has_binder: bool,
) -> Result<LogicalPlan> {
    let wrapped = |it| parser::Statement::Statement(Box::new(it));
    let mut is_needed = false;
    each_joining_by_name(&mut statement, |_, _, _| {
        is_needed = true;
        Ok(())
    })?;
    if !is_needed {
        return session.statement_to_plan(wrapped(statement)).await;
    }
    let seen = Arc::new(SeenTables::default());
    let mut builder = SessionStateBuilder::from(session);
    builder.expr_planners().get_or_insert_default().insert(0, seen.clone());
    builder.relation_planners().get_or_insert_default().insert(0, seen.clone());
    session = builder.build();
    loop {
        let mut trial = statement.clone();
        each_joining_by_name(&mut trial, |number, select, _| {
            stop_at(number, select);
            Ok(())
        })?;
        let plan = session.statement_to_plan(wrapped(trial)).await;
        let mut found = std::mem::take(&mut *seen.0.lock());
        if found.is_empty() {
            return plan.map_err(|error| with_advice(error, &mut statement));
        }
        each_joining_by_name(&mut statement, |number, select, keys| {
            let Some(tables) = found.remove(&number) else { return Ok(()) };
            let columns = joins::write_out(&mut select.from, tables, has_binder)?;
            names::write_out(select, keys, &columns)
        })?;
    }
}

/// A `LATERAL` subquery is planned to learn its columns, before it is known which ones are shared.
fn with_advice(error: DataFusionError, statement: &mut Statement) -> DataFusionError {
    let mut has_lateral = false;
    let _ = each_joining_by_name(statement, |_, select, _| {
        let mut tables = select.from.iter_mut().flat_map(tables_of);
        has_lateral |= tables.any(|it| matches!(it, TableFactor::Derived { lateral: true, .. }));
        Ok(())
    });
    match error.find_root() {
        DataFusionError::SchemaError(cause, _)
            if let SchemaError::FieldNotFound { field, .. } = &**cause
                && field.relation.is_none()
                && has_lateral =>
        {
            let name = &field.name;
            plan_datafusion_err!(
                "no column {name} was found. In a LATERAL subquery, a column that USING or NATURAL \
                 shares needs its table's name, as in t.{name}"
            )
        }
        _ => error,
    }
}

fn tables_of(from: &mut TableWithJoins) -> impl Iterator<Item = &mut TableFactor> {
    [&mut from.relation].into_iter().chain(from.joins.iter_mut().map(|it| &mut it.relation))
}

fn joins_by_name(from: &mut TableWithJoins) -> bool {
    let is_by_name = |join: &mut Join| {
        matches!(joins::constraint(join), Some(JoinConstraint::Using(_) | JoinConstraint::Natural))
    };
    from.joins.iter_mut().any(is_by_name)
        || tables_of(from).any(|table| match table {
            TableFactor::NestedJoin { table_with_joins, alias: None } => {
                joins_by_name(table_with_joins)
            }
            _ => false,
        })
}

/// Visits each such select with its number and its sort keys, innermost first.
fn each_joining_by_name(
    statement: &mut Statement,
    visit: impl FnMut(usize, &mut Select, Option<&mut OrderBy>) -> Result<()>,
) -> Result<()> {
    struct Each<F>(usize, F);

    impl<F: FnMut(usize, &mut Select, Option<&mut OrderBy>) -> Result<()>> VisitorMut for Each<F> {
        type Break = DataFusionError;

        /// A join with a name of its own shows only what `*` gives.
        fn pre_visit_table_factor(&mut self, table: &mut TableFactor) -> ControlFlow<Self::Break> {
            if let TableFactor::NestedJoin { table_with_joins, alias: alias @ Some(_) } = table
                && joins_by_name(table_with_joins)
            {
                let alias = alias.take();
                *table = derived(all_of(table.clone()), alias);
            }
            ControlFlow::Continue(())
        }

        fn post_visit_query(&mut self, query: &mut Query) -> ControlFlow<Self::Break> {
            let mut keys = query.order_by.as_mut().filter(|_| query.body.as_select().is_some());
            for select in selects(&mut query.body) {
                if select.from.iter_mut().any(joins_by_name) {
                    self.0 += 1;
                    if let Err(error) = self.1(self.0, select, keys.take()) {
                        return ControlFlow::Break(error);
                    }
                }
            }
            ControlFlow::Continue(())
        }
    }
    walk::visit_mut(statement, &mut Each(0, visit)).break_value().map_or(Ok(()), Err)
}

/// Leaves a select with one table: all that it had, in their order, joined by nothing.
fn stop_at(number: usize, select: &mut Select) {
    fn flatten(from: TableWithJoins, tables: &mut Vec<TableFactor>) {
        for table in [from.relation].into_iter().chain(from.joins.into_iter().map(|it| it.relation))
        {
            match table {
                TableFactor::NestedJoin { table_with_joins, alias: None } => {
                    flatten(*table_with_joins, tables)
                }
                table => tables.push(table),
            }
        }
    }
    let mut tables = Vec::new();
    select.from.drain(..).for_each(|from| flatten(from, &mut tables));
    let relation = tables.remove(0);
    let crossed = |relation| Join { relation, global: false, join_operator: joins::CROSS };
    let joins = tables.into_iter().map(crossed).collect();
    let relation = TableFactor::NestedJoin {
        table_with_joins: TableWithJoins { relation, joins }.into(),
        alias: Some(table_alias(&format!("{ALIAS}{number}"))),
    };
    select.from.push(TableWithJoins { relation, joins: Vec::new() });
}

/// For each select at which planning stopped, the columns of its tables.
#[derive(Debug, Default)]
struct SeenTables(Mutex<HashMap<usize, Vec<DFSchemaRef>>>);

impl RelationPlanner for SeenTables {
    fn plan_relation(
        &self,
        mut relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        let number = |alias: &TableAlias| alias.name.value.strip_prefix(ALIAS)?.parse().ok();
        let TableFactor::NestedJoin { table_with_joins, alias } = &mut relation else {
            return Ok(RelationPlanning::Original(relation.into()));
        };
        let Some(number) = alias.as_ref().and_then(number) else {
            return Ok(RelationPlanning::Original(relation.into()));
        };
        *alias = None;
        let joins = table_with_joins.joins.len();
        let (mut rest, mut tables) = (Arc::new(context.plan(relation)?), Vec::new());
        for _ in 0..joins {
            let LogicalPlan::Join(join) = &*rest else { return internal_err!("a join is gone") };
            tables.push(join.right.schema().clone());
            rest = join.left.clone();
        }
        tables.push(rest.schema().clone());
        tables.reverse();
        self.0.lock().insert(number, tables);
        internal_err!("a join by name was not written out")
    }
}

impl ExprPlanner for SeenTables {
    fn plan_binary_op(
        &self,
        call: RawBinaryExpr,
        schema: &DFSchema,
    ) -> Result<PlannerResult<RawBinaryExpr>> {
        Ok(match (&call.op, &call.left) {
            (ast::BinaryOperator::Custom(name), Expr::ScalarFunction(all))
                if name == names::NEAREST && all.name() == ARGUMENTS =>
            {
                PlannerResult::Planned(names::nearest(&all.args, schema))
            }
            _ => PlannerResult::Original(call),
        })
    }
}
