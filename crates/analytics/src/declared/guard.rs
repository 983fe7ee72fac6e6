//! Has a plan refuse a misfit just where it uses that value, so that the refusal depends on the rows
//! that the query selects, and not on which rows happen to be read from the files.
//!
//! A scan gives NULL for a misfit, and the words that refuse it in a hidden twin column. The twin is
//! carried up the plan beside its column. Wherever the value is compared, sorted or grouped, it is
//! first checked against its twin. The twins of the result's columns leave the plan with them,
//! and are checked as the rows are sent.

use super::functions::{AS_DECLARED, FITS, check, checked};
use crate::optimizer::{held, is_held};
use crate::rewrite;
use datafusion::arrow::array::ArrayRef;
use datafusion::arrow::datatypes::{DataType, Field};
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, Result, ScalarValue};
use datafusion::functions::core::expr_fn::coalesce;
use datafusion::functions_aggregate::min_max::min_udaf;
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::{conjunction, merge_schema, split_conjunction_owned};
use datafusion::logical_expr::*;
use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

#[derive(Clone, Copy, PartialEq)]
pub enum Twin {
    /// Its column is NULL for each misfit, so every use of the column must be checked.
    OfTyped,
    /// Its column is retyped, and has each value as written. Only converting that is checked.
    OfRetyped,
}

impl Twin {
    const ALL: [Self; 2] = [Self::OfTyped, Self::OfRetyped];

    /// Names in plans are in lower case, so this can't clash with one.
    fn suffix(self) -> &'static str {
        match self {
            Self::OfTyped => " MISFIT",
            Self::OfRetyped => " UNCONVERTIBLE",
        }
    }

    pub fn name_for(self, column: &str) -> String {
        format!("{column}{}", self.suffix())
    }

    fn of(self, column: &Column, schema: &DFSchema) -> Option<Expr> {
        let twin = Column::new(column.relation.clone(), self.name_for(&column.name));
        schema.has_column(&twin).then_some(twin.into())
    }
}

/// Gives the same table with twins, if any of its columns may have misfits.
type WithTwins<'a> = &'a dyn Fn(&TableScan) -> Option<Arc<dyn TableSource>>;

/// The plan must have no subqueries left. The result has its columns, and then their twins, which
/// must be passed to [`refuse_misfits`]. It is `None` if the plan can meet no misfit.
pub fn guard_misfits(plan: &LogicalPlan, with_twins: WithTwins) -> Result<Option<LogicalPlan>> {
    let has_twins = |node: &LogicalPlan| {
        Ok(matches!(node, LogicalPlan::TableScan(scan) if with_twins(scan).is_some()))
    };
    if !plan.exists(has_twins)? {
        return Ok(None);
    }
    let plan = super::narrowing::with_fitting_keys(plan.clone())?;
    let plan = plan.transform_up(|node| carry(node, with_twins).map(Transformed::yes))?.data;
    let mut columns = visible(&plan);
    let twins = Vec::from_iter(columns.iter().filter_map(|it| Twin::OfTyped.of(it, plan.schema())));
    if columns.len() == plan.schema().fields().len() {
        return Ok(Some(plan));
    }
    project(plan, columns.drain(..).map(Expr::Column).chain(twins).collect()).map(Some)
}

/// Fails if any of these twins has a refusal.
pub fn refuse_misfits(twins: &[ArrayRef]) -> Result<()> {
    twins.iter().try_for_each(check)
}

/// The node's inputs have their twins already.
fn carry(node: LogicalPlan, with_twins: WithTwins) -> Result<LogicalPlan> {
    crate::optimizer::check_wanted()?;
    match node {
        LogicalPlan::TableScan(scan) => match with_twins(&scan) {
            Some(source) => LogicalPlanBuilder::scan(scan.table_name, source, None)?.build(),
            None => Ok(LogicalPlan::TableScan(scan)),
        },
        LogicalPlan::Projection(Projection { expr, input, .. }) => {
            let all = with_their_twins(expr, input.schema())?;
            Projection::try_new(all, input).map(LogicalPlan::Projection)
        }
        LogicalPlan::Filter(Filter { predicate, input, .. }) => {
            Filter::try_new(filtering(predicate, input.schema())?, input).map(LogicalPlan::Filter)
        }
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Limit(_) => node.recompute_schema(),
        LogicalPlan::Sort(_) | LogicalPlan::Join(_) => {
            let schema = merge_schema(&node.inputs());
            let mut node = node.map_expressions(|it| with_checks(it, &schema))?.data;
            if let LogicalPlan::Join(join) = &mut node {
                join.join_constraint = JoinConstraint::On;
            }
            node.recompute_schema()
        }
        LogicalPlan::Aggregate(Aggregate { input, group_expr, aggr_expr, .. }) => {
            let input = settled(input, &columns_in_keys(&group_expr))?;
            let keys = all_checked(group_expr, input.schema())?;
            let totals = totals_with_twins(aggr_expr, input.schema())?;
            Aggregate::try_new(input, keys, totals).map(LogicalPlan::Aggregate)
        }
        LogicalPlan::Window(Window { input, window_expr, .. }) => {
            Window::try_new(all_checked(window_expr, input.schema())?, input)
                .map(LogicalPlan::Window)
        }
        LogicalPlan::Distinct(Distinct::On(on)) => {
            let sorted = on.sort_expr.iter().flatten().map(|it| &it.expr);
            let keys = on.on_expr.iter().chain(sorted).flat_map(Expr::column_refs).collect();
            let input = settled(on.input.clone(), &keys)?;
            let selected = with_their_twins(on.select_expr, input.schema())?;
            let on = DistinctOn::try_new(on.on_expr, selected, on.sort_expr, input)?;
            Ok(LogicalPlan::Distinct(Distinct::On(on)))
        }
        LogicalPlan::Union(union) => unite(union),
        // No other node has room for twins, so all that it reads is checked beforehand.
        other => {
            let all_settled = |input: LogicalPlan| {
                let columns = visible(&input);
                let input = settled(input.into(), &columns.iter().collect())?;
                Ok(Transformed::yes(Arc::unwrap_or_clone(input)))
            };
            other.map_children(all_settled).data()
        }
    }
}

fn is_twin(column: &Column) -> bool {
    Twin::ALL.iter().any(|it| column.name.ends_with(it.suffix()))
}

fn visible(plan: &LogicalPlan) -> Vec<Column> {
    plan.schema().columns().into_iter().filter(|it| !is_twin(it)).collect()
}

fn project(plan: impl Into<Arc<LogicalPlan>>, exprs: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(exprs, plan.into()).map(LogicalPlan::Projection)
}

/// The same rows, with these columns checked and so rid of their twins.
fn settled(input: Arc<LogicalPlan>, columns: &HashSet<&Column>) -> Result<Arc<LogicalPlan>> {
    let schema = input.schema().clone();
    let twins = columns.iter().flat_map(|it| Twin::ALL.map(|kind| kind.of(it, &schema)));
    let twins = HashSet::<Expr>::from_iter(twins.flatten());
    if twins.is_empty() {
        return Ok(input);
    }
    let settle = |column: Column| match Twin::OfTyped.of(&column, &schema) {
        Some(twin) if columns.contains(&column) => {
            checked(column.clone().into(), twin).alias_qualified(column.relation, column.name)
        }
        _ => column.into(),
    };
    let kept = schema.columns().into_iter().map(settle).filter(|it| !twins.contains(it));
    project(input, kept.collect()).map(Arc::new)
}

/// The keys that must stay as they are written, since later steps look for them.
fn columns_in_keys(keys: &[Expr]) -> HashSet<&Column> {
    let plain = keys.iter().filter(|it| matches!(it, Expr::Column(_) | Expr::GroupingSet(_)));
    plain.flat_map(Expr::column_refs).collect()
}

fn all_checked(exprs: Vec<Expr>, schema: &DFSchema) -> Result<Vec<Expr>> {
    let names = NamePreserver::new_for_projection();
    let check = |expr| rewrite::named(expr, &names, &mut |it| with_checks(it, schema)).data();
    exprs.into_iter().map(check).collect()
}

/// A column that is only passed on takes its twins along. So does a plain formula of columns, since
/// its row may yet be left out. Any other expression checks the values that it comes to use.
fn with_their_twins(exprs: Vec<Expr>, schema: &DFSchema) -> Result<Vec<Expr>> {
    let (mut all, mut twins) = (Vec::new(), Vec::new());
    for expr in exprs {
        let (relation, name) = expr.qualified_name();
        let named =
            |kind: Twin, twin: Expr| twin.alias_qualified(relation.clone(), kind.name_for(&name));
        if let Expr::Column(column) = expr.clone().unalias_nested().data {
            twins.extend(
                Twin::ALL.iter().filter_map(|it| Some(named(*it, it.of(&column, schema)?))),
            );
            all.push(expr);
        } else if expr.exists(|part| Ok(may_skip_an_operand(part)))? {
            all.extend(all_checked(vec![expr], schema)?);
        } else {
            twins.extend(first_twin(&expr, schema).map(|it| named(Twin::OfTyped, it)));
            all.push(expr);
        }
    }
    Ok([all, twins].concat())
}

/// A total of misfits is a misfit itself, since its group may yet be left out.
fn totals_with_twins(totals: Vec<Expr>, schema: &DFSchema) -> Result<Vec<Expr>> {
    let (mut all, mut twins) = (Vec::new(), Vec::new());
    for total in totals {
        let (relation, name) = total.qualified_name();
        let Expr::AggregateFunction(mut call) = total.clone().unalias() else {
            all.extend(all_checked(vec![total], schema)?);
            continue;
        };
        let filter =
            call.params.filter.take().map(|it| with_checks(*it, schema).data()).transpose()?;
        let unfiltered = Expr::AggregateFunction(call.clone());
        if twins_in(&total, schema).is_empty()
            || unfiltered.exists(|it| Ok(may_skip_an_operand(it)))?
        {
            all.extend(all_checked(vec![total], schema)?);
            continue;
        }
        call.params.filter = filter.map(Box::new);
        if let Some(twin) = first_twin(&unfiltered, schema) {
            let least = AggregateFunction::new_udf(
                min_udaf(),
                vec![twin],
                false,
                call.params.filter.clone(),
                Vec::new(),
                None,
            );
            let name = Twin::OfTyped.name_for(&name);
            twins.push(Expr::AggregateFunction(least).alias_qualified(relation.clone(), name));
        }
        all.push(Expr::AggregateFunction(call).alias_qualified(relation, name));
    }
    Ok([all, twins].concat())
}

fn first_twin(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    twins_in(expr, schema).into_iter().reduce(|a, b| coalesce(vec![a, b]))
}

fn may_skip_an_operand(part: &Expr) -> bool {
    match part {
        Expr::Case(_) => true,
        Expr::BinaryExpr(it) => it.op.is_logic_operator(),
        Expr::ScalarFunction(it) => ["coalesce", FITS, AS_DECLARED].contains(&it.name()),
        _ => false,
    }
}

/// Those of the typed columns that an expression names, in an order that repeats.
fn twins_in(expr: &Expr, schema: &DFSchema) -> Vec<Expr> {
    let columns = BTreeSet::from_iter(expr.column_refs());
    columns.into_iter().filter_map(|it| Twin::OfTyped.of(it, schema)).collect()
}

fn with_checks(expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
    let done = |expr| Ok(Transformed::new(expr, true, TreeNodeRecursion::Jump));
    expr.transform_down(|part| match part {
        Expr::Column(ref column) if let Some(twin) = Twin::OfTyped.of(column, schema) => {
            done(checked(part, twin))
        }
        Expr::ScalarFunction(ref call) if call.name() == FITS && call.args.len() == 1 => {
            done(all_fit(&call.args[0], schema).unwrap_or(lit(true)))
        }
        Expr::ScalarFunction(mut call)
            if call.name() == AS_DECLARED
                && let Expr::Column(column) = &call.args[0]
                && let Some(twin) = Twin::OfRetyped.of(column, schema) =>
        {
            call.args[0] = checked(std::mem::take(&mut call.args[0]), twin);
            done(Expr::ScalarFunction(call))
        }
        other => Ok(Transformed::no(other)),
    })
}

/// `None` if the expression names no column that may have misfits.
fn all_fit(expr: &Expr, schema: &DFSchema) -> Option<Expr> {
    conjunction(twins_in(expr, schema).into_iter().map(Expr::is_null))
}

/// A condition on one table first lets that table's misfits through, as it can't judge them. Those
/// that are left after every other condition and every join are then checked.
fn filtering(condition: Expr, schema: &DFSchema) -> Result<Expr> {
    let (mut first, mut last) = (Vec::new(), Vec::new());
    for test in split_conjunction_owned(condition) {
        let strict = with_checks(test.clone(), schema)?.data;
        let asks =
            test.exists(|it| Ok(matches!(it, Expr::ScalarFunction(it) if it.name() == FITS)))?;
        match all_fit(&test, schema) {
            Some(fit) if !asks && !is_held(&test) && !may_join(&test) => {
                first.push(not(fit.clone()).or(test));
                last.push(held(fit.or(strict)));
            }
            _ => first.push(strict),
        }
    }
    Ok(conjunction(first.into_iter().chain(last)).unwrap_or(lit(true)))
}

/// Such a condition must keep its form, or its join would try every pair of rows.
fn may_join(test: &Expr) -> bool {
    let tables = HashSet::<_>::from_iter(test.column_refs().into_iter().map(|it| &it.relation));
    let pairs = |it: &BinaryExpr| {
        it.op == Operator::Eq && it.left.any_column_refs() && it.right.any_column_refs()
    };
    tables.len() > 1 || matches!(test, Expr::BinaryExpr(it) if tables.contains(&None) && pairs(it))
}

/// A column of a union has a twin if it has one in any of the inputs.
fn unite(union: Union) -> Result<LogicalPlan> {
    let twins_of = |input: &Arc<LogicalPlan>| {
        Vec::from_iter(visible(input).iter().map(|it| Twin::OfTyped.of(it, input.schema())))
    };
    let twins = Vec::from_iter(union.inputs.iter().map(twins_of));
    let places = 0..union.schema.fields().len();
    let places = Vec::from_iter(places.filter(|place| twins.iter().any(|it| it[*place].is_some())));
    if union.inputs.iter().all(|it| it.schema().fields().len() == union.schema.fields().len()) {
        return Ok(LogicalPlan::Union(union));
    }
    let (mut inputs, mut fields) = (Vec::new(), Vec::new());
    let name_at = |place: usize| Twin::OfTyped.name_for(union.schema.field(place).name());
    for (input, twins) in union.inputs.iter().zip(twins) {
        let none = || lit(ScalarValue::Utf8View(None));
        let twins =
            places.iter().map(|it| twins[*it].clone().unwrap_or_else(none).alias(name_at(*it)));
        let columns = visible(input).into_iter().map(Expr::Column);
        inputs.push(Arc::new(project(input.clone(), columns.chain(twins).collect())?));
    }
    fields.extend(union.schema.iter().map(|(table, field)| (table.cloned(), field.clone())));
    for place in places {
        let field = Field::new(name_at(place), DataType::Utf8View, true);
        fields.push((fields[place].0.clone(), field.into()));
    }
    let schema = DFSchema::new_with_metadata(fields, union.schema.metadata().clone())?.into();
    Ok(LogicalPlan::Union(Union { inputs, schema }))
}
