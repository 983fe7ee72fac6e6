//! Lets `typeof` tell an integer from a real in a column that reads as doubles, and gives the like
//! functions what was written in a column that reads as its declared type.
//!
//! Such a column has a hidden twin that holds its values as written. `SELECT *` must not show the
//! twin, so SQL is planned without it. Afterwards it is carried up the plan wherever its column
//! passes unchanged, and handed to the functions that ask about classes. Twins that nothing reads
//! are pruned by the optimizer.

use super::CLASS_FUNCTIONS;
use super::declared::{PASSING, implicitly_cast};
use super::functions::Function;
use crate::optimizer::check_growth;
use crate::rewrite;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::source_as_provider;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::*;
use std::sync::Arc;

/// Names in plans are in lower case, so this can't clash with one.
const TWIN_SUFFIX: &str = " AS WRITTEN";

/// Gives the same table with twins, if it has widened columns.
type WithTwins<'a> = &'a dyn Fn(&TableScan) -> Option<Arc<dyn TableSource>>;

pub fn twin_name(column: &str) -> String {
    format!("{column}{TWIN_SUFFIX}")
}

pub fn is_twin(column: &str) -> bool {
    column.ends_with(TWIN_SUFFIX)
}

/// `tokens` is the size of the query's text, which limits that of the plan.
pub fn recover_classes(
    plan: LogicalPlan,
    with_twins: WithTwins,
    tokens: usize,
) -> Result<LogicalPlan> {
    let mut has_twins = false;
    plan.apply_with_subqueries(|node| {
        has_twins |= matches!(node, LogicalPlan::TableScan(scan) if with_twins(scan).is_some());
        Ok(TreeNodeRecursion::Continue)
    })?;
    if has_twins { recover(plan, with_twins, tokens) } else { Ok(plan) }
}

fn recover(plan: LogicalPlan, with_twins: WithTwins, tokens: usize) -> Result<LogicalPlan> {
    let plan = without_twins(carry(plan, with_twins, tokens)?)?;
    check_growth(&plan, tokens).map(|()| plan)
}

/// The result has the plan's columns in their order, and perhaps twins among them.
fn carry(plan: LogicalPlan, with_twins: WithTwins, tokens: usize) -> Result<LogicalPlan> {
    let plan =
        plan.map_children(|child| carry(child, with_twins, tokens).map(Transformed::yes))?.data;
    let outer = merge_schema(&plan.inputs());
    let plan = plan.map_subqueries(|query| subquery(query, &outer, with_twins, tokens))?.data;
    match rewrite::node_expressions(plan, &mut ask_the_twin)?.data {
        LogicalPlan::TableScan(scan) => match with_twins(&scan) {
            Some(source) => LogicalPlanBuilder::scan(scan.table_name, source, None)?.build(),
            None if source_as_provider(&scan.source)
                .is_ok_and(|it| it.downcast_ref::<CteWorkTable>().is_some()) =>
            {
                forgetting(LogicalPlan::TableScan(scan), |_| true)
            }
            None => Ok(LogicalPlan::TableScan(scan)),
        },
        LogicalPlan::Projection(Projection { mut expr, input, .. }) => {
            expr.extend(twins_of(&expr, input.schema(), |twin| twin));
            Projection::try_new(expr, input).map(LogicalPlan::Projection)
        }
        LogicalPlan::Aggregate(Aggregate { input, group_expr, mut aggr_expr, .. }) => {
            // A group that holds both 1 and 1.0 counts as the integer.
            aggr_expr.extend(twins_of(&aggr_expr, input.schema(), |twin| twin));
            aggr_expr.extend(twins_of(&group_expr, input.schema(), min));
            Aggregate::try_new(input, group_expr, aggr_expr).map(LogicalPlan::Aggregate)
        }
        LogicalPlan::Window(Window { input, mut window_expr, .. }) => {
            window_expr.extend(twins_of(&window_expr, input.schema(), |twin| twin));
            Window::try_new(window_expr, input).map(LogicalPlan::Window)
        }
        LogicalPlan::Distinct(Distinct::All(input)) => distinct(input),
        LogicalPlan::Distinct(Distinct::On(mut on)) => {
            on.select_expr.extend(twins_of(&on.select_expr, on.input.schema(), |twin| twin));
            let on = DistinctOn::try_new(on.on_expr, on.select_expr, on.sort_expr, on.input)?;
            Ok(LogicalPlan::Distinct(Distinct::On(on)))
        }
        LogicalPlan::Union(union) => unite(union),
        plan @ LogicalPlan::RecursiveQuery(_) => {
            let terms = plan.inputs();
            let has_twin =
                |place| terms.iter().any(|it| twin(&visible(it)[place], it.schema()).is_some());
            let had_twins = Vec::from_iter((0..plan.schema().fields().len()).map(has_twin));
            let plan =
                plan.map_children(|term| without_twins(term).map(Transformed::yes)).data()?;
            forgetting(plan, |place| had_twins[place])
        }
        plan @ LogicalPlan::Unnest(_) => {
            let plan = plan.recompute_schema()?;
            let input = plan.inputs()[0].schema().clone();
            forgetting(plan, |place| {
                input.fields().get(place).is_some_and(|it| it.data_type().is_nested())
            })
        }
        plan => plan.recompute_schema(),
    }
}

/// Arrays and the rows of a recursive query have no room for twins. The doubles that come out of
/// them get one that fails where it can't tell.
fn forgetting(plan: LogicalPlan, is_forgotten: impl Fn(usize) -> bool) -> Result<LogicalPlan> {
    let mut columns = rewrite::columns_of(&plan);
    for (place, column) in plan.schema().columns().into_iter().enumerate() {
        if hides_integers(plan.schema().field(place).data_type()) && is_forgotten(place) {
            let forgotten = Function::Forgotten.call(column.clone().into());
            columns.push(forgotten.alias_qualified(column.relation, twin_name(&column.name)));
        }
    }
    if columns.len() == plan.schema().fields().len() {
        return Ok(plan);
    }
    Projection::try_new(columns, plan.into()).map(LogicalPlan::Projection)
}

/// A subquery has twins of its own, and may ask about the columns of the query around it.
fn subquery(
    plan: LogicalPlan,
    outer: &DFSchema,
    with_twins: WithTwins,
    tokens: usize,
) -> Result<Transformed<LogicalPlan>> {
    let LogicalPlan::Subquery(mut query) = plan else { return Ok(Transformed::no(plan)) };
    let inner = recover(query.subquery.as_ref().clone(), with_twins, tokens)?;
    let inner = rewrite::expressions(inner, |mut expr, _| {
        if let Some(argument) = asked_about(&mut expr)
            && let Expr::OuterReferenceColumn(_, column) = argument
            && let Some(Expr::Column(twin)) = twin(&Expr::Column(column.clone()), outer)
        {
            *argument = out_ref_col(super::data_type(), twin);
            query.outer_ref_columns.push(argument.clone());
        }
        Ok(Transformed::yes(expr))
    })?;
    Ok(Transformed::yes(LogicalPlan::Subquery(query.with_plan(inner.into()))))
}

fn asked_about(expr: &mut Expr) -> Option<&mut Expr> {
    match expr {
        Expr::ScalarFunction(call) if CLASS_FUNCTIONS.contains(&call.name()) => {
            call.args.first_mut()
        }
        _ => None,
    }
}

fn ask_the_twin(mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    if let Some(argument) = asked_about(&mut expr)
        && let Some(twin) = twin(argument, schema)
    {
        *argument = twin;
        return Ok(Transformed::yes(expr));
    }
    Ok(Transformed::no(expr))
}

fn twin(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    match expr {
        Expr::Alias(alias) => twin(&alias.expr, schema),
        Expr::Column(column) => {
            let twin = Column::new(column.relation.clone(), twin_name(&column.name));
            schema.has_column(&twin).then_some(Expr::Column(twin))
        }
        Expr::ScalarSubquery(query) => {
            let LogicalPlan::Projection(shown) = &*query.subquery else { return None };
            let written = twin(shown.expr.first()?, shown.input.schema())?;
            let rows = Projection::try_new(vec![written], shown.input.clone()).ok()?;
            Some(Expr::ScalarSubquery(query.with_plan(LogicalPlan::Projection(rows).into())))
        }
        _ if let Some(operand) = implicitly_cast(expr) => {
            twin(operand, schema).filter(|_| !expr.get_type(schema).is_ok_and(|it| it.is_string()))
        }
        Expr::Case(_)
        | Expr::ScalarFunction(_)
        | Expr::AggregateFunction(_)
        | Expr::WindowFunction(_)
            if expr.get_type(schema).is_ok_and(|it| may_be_converted(expr, &it)) =>
        {
            if matches!(expr, Expr::ScalarFunction(call) if call.name() == "array_element") {
                let may_be_integer = expr.get_type(schema).is_ok_and(|it| hides_integers(&it));
                return may_be_integer.then(|| Function::Forgotten.call(expr.clone()));
            }
            let mut copy = expr.clone();
            let passed = passed_on(&mut copy);
            let twins: Vec<_> = passed.iter().map(|value| twin(value, schema)).collect();
            if twins.iter().all(Option::is_none) {
                return None;
            }
            for (value, twin) in passed.into_iter().zip(twins) {
                let written = implicitly_cast(value).unwrap_or(value);
                *value = twin.unwrap_or_else(|| Function::ToMixed.call(written.clone()));
            }
            Some(copy)
        }
        _ => None,
    }
}

fn hides_integers(of: &DataType) -> bool {
    of.is_floating() || of.is_decimal()
}

/// Whether an expression of this type picks the same operand from among the written values.
fn may_be_converted(expr: &Expr, of: &DataType) -> bool {
    let compares = match expr {
        Expr::ScalarFunction(call) => call.name() != "coalesce",
        Expr::AggregateFunction(call) => ["min", "max", "any_value"].contains(&call.func.name()),
        Expr::WindowFunction(call) => ["min", "max"].contains(&call.fun.name()),
        _ => false,
    };
    hides_integers(of) || (!compares && (of.is_temporal() || of.is_integer()))
}

/// The operands of which an expression gives one, untouched.
fn passed_on(expr: &mut Expr) -> Vec<&mut Expr> {
    let (name, arguments) = match expr {
        Expr::Case(case) => {
            let results = case.when_then_expr.iter_mut().map(|it| &mut it.1);
            return results.chain(&mut case.else_expr).map(|result| &mut **result).collect();
        }
        Expr::ScalarFunction(call) => (call.func.name(), &mut call.args),
        Expr::AggregateFunction(call) => (call.func.name(), &mut call.params.args),
        Expr::WindowFunction(call) => (call.fun.name(), &mut call.params.args),
        _ => return Vec::new(),
    };
    match name {
        "coalesce" | "least" | "greatest" | "nullif" => arguments.iter_mut().collect(),
        "lag" | "lead" => arguments.iter_mut().step_by(2).collect(),
        _ if PASSING.contains(&name) => arguments.iter_mut().take(1).collect(),
        _ => Vec::new(),
    }
}

/// A twin for each expression that is a widened column, named after what the expression is called.
fn twins_of(exprs: &[Expr], schema: &DFSchema, wrap: impl Fn(Expr) -> Expr) -> Vec<Expr> {
    let named_twin = |expr: &Expr| {
        let (relation, name) = expr.qualified_name();
        Some(wrap(twin(expr, schema)?).alias_qualified(relation, twin_name(&name)))
    };
    exprs.iter().filter_map(named_twin).collect()
}

fn visible(plan: &LogicalPlan) -> Vec<Expr> {
    let columns = plan.schema().columns().into_iter();
    columns.filter(|column| !is_twin(&column.name)).map(Expr::Column).collect()
}

fn without_twins(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = visible(&plan);
    if columns.len() == plan.schema().fields().len() {
        return Ok(plan);
    }
    Projection::try_new(columns, plan.into()).map(LogicalPlan::Projection)
}

fn distinct(input: Arc<LogicalPlan>) -> Result<LogicalPlan> {
    let columns = visible(&input);
    let twins = twins_of(&columns, input.schema(), min);
    if twins.is_empty() {
        return Ok(LogicalPlan::Distinct(Distinct::All(input)));
    }
    Aggregate::try_new(input, columns, twins).map(LogicalPlan::Aggregate)
}

/// A column of a union has a twin if it has one in any of the inputs.
fn unite(union: Union) -> Result<LogicalPlan> {
    let has_twin = |place: &usize| {
        union.inputs.iter().any(|input| twin(&visible(input)[*place], input.schema()).is_some())
    };
    let places: Vec<usize> = (0..union.schema.fields().len()).filter(has_twin).collect();
    if places.is_empty() {
        return Ok(LogicalPlan::Union(union));
    }
    let mut inputs = Vec::new();
    for input in &union.inputs {
        let mut exprs = visible(input);
        for &place in &places {
            let column = &exprs[place];
            let written = twin(column, input.schema())
                .unwrap_or_else(|| Function::ToMixed.call(column.clone()));
            exprs.push(written.alias(twin_name(union.schema.field(place).name())));
        }
        inputs.push(LogicalPlan::Projection(Projection::try_new(exprs, input.clone())?).into());
    }
    Union::try_new_with_loose_types(inputs).map(LogicalPlan::Union)
}
