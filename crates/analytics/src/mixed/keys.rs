//! Makes a plan compare as a home does where DataFusion would not: text under its column's
//! collation, an integer with a real exactly, and `1` as equal to `1.0` in a mixed column.
//! Both sides are replaced by keys.

use super::collation::{Collated, OfScan, column_in};
use super::functions::Function;
use super::is_mixed;
use crate::rewrite;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{DFSchema, Result, ScalarValue, plan_err};
use datafusion::functions::expr_fn::encode;
use datafusion::functions_aggregate::expr_fn::min;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::*;
use std::sync::Arc;

/// Rounding an integer to a double can't change how it compares with a number below this.
const EXACT: u64 = 1 << 53;

pub fn compare_by_keys(plan: LogicalPlan, of_scan: OfScan) -> Result<LogicalPlan> {
    Ok(rewrite_plan(plan, &Collated::default(), of_scan)?.0)
}

fn rewrite_plan(
    plan: LogicalPlan,
    outer: &Collated,
    of_scan: OfScan,
) -> Result<(LogicalPlan, Collated)> {
    let mut inputs = Collated::default();
    let plan = plan.map_children(|child| {
        let (child, collated) = rewrite_plan(child, outer, of_scan)?;
        inputs.0.extend(collated.0);
        Ok(Transformed::yes(child))
    })?;
    let in_sight = Collated([&inputs.0[..], &outer.0].concat());
    let outputs = inputs.through(&plan.data, of_scan);
    let node = Node { collated: &in_sight, of_scan };
    let plan = rewrite::node_expressions(plan.data, &mut |it, schema| node.expr(it, schema))?;
    Ok((node.operator(plan.data)?, outputs))
}

struct Node<'a> {
    collated: &'a Collated,
    of_scan: OfScan<'a>,
}

impl Node<'_> {
    fn expr(&self, mut expr: Expr, schema: &DFSchema) -> Result<Transformed<Expr>> {
        use Operator::*;
        match &mut expr {
            Expr::BinaryExpr(BinaryExpr {
                left,
                op: Eq | NotEq | Lt | LtEq | Gt | GtEq | IsDistinctFrom | IsNotDistinctFrom,
                right,
            }) => self.compare(vec![left, right], schema),
            Expr::InList(it) => {
                self.compare([&mut *it.expr].into_iter().chain(&mut it.list).collect(), schema);
            }
            Expr::Between(it) => {
                self.compare(vec![&mut it.expr, &mut it.low, &mut it.high], schema)
            }
            Expr::Case(Case { expr: Some(base), when_then_expr, .. }) => {
                let whens = when_then_expr.iter_mut().map(|(when, _)| &mut **when);
                self.compare([&mut **base].into_iter().chain(whens).collect(), schema);
            }
            Expr::InSubquery(it) => self.compare_with_rows(it, schema)?,
            Expr::ScalarSubquery(query) | Expr::Exists(expr::Exists { subquery: query, .. }) => {
                self.subquery(query)?;
            }
            Expr::AggregateFunction(call) => {
                let (name, it) = (call.func.name(), &mut call.params);
                it.order_by.iter_mut().for_each(|sort| self.fold(&mut sort.expr, schema));
                match name == "count" && it.distinct {
                    true => it.args.iter_mut().for_each(|argument| self.fold(argument, schema)),
                    false => self.refuse_if_compared(name, it.distinct, &it.args)?,
                }
            }
            Expr::WindowFunction(call) => {
                let it = &mut call.params;
                for sort in &mut it.order_by {
                    // A `RANGE` frame takes no bytes. Their hexadecimal sorts in the same way.
                    if let Some(key) = self.key(&sort.expr, schema) {
                        sort.expr = encode(key.call(std::mem::take(&mut sort.expr)), lit("hex"));
                    }
                }
                it.partition_by.iter_mut().for_each(|key| self.fold(key, schema));
                self.refuse_if_compared(call.fun.name(), it.distinct, &it.args)?;
            }
            Expr::ScalarFunction(call) => {
                self.refuse_if_compared(call.name(), false, &call.args)?
            }
            Expr::GroupingSet(sets) => {
                let keys: Vec<_> = sets.distinct_expr().into_iter().cloned().collect();
                self.refuse_if_compared("a grouping set", true, &keys)?;
                if let Some(key) = keys.iter().find(|key| self.key(key, schema).is_some()) {
                    return plan_err!("a grouping set can't take {key}, which {}", super::ADVICE);
                }
            }
            _ => return Ok(Transformed::no(expr)),
        }
        Ok(Transformed::yes(expr))
    }

    fn operator(&self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        let schema = &merge_schema(&plan.inputs());
        let is_collated = |keys: &[Expr]| keys.iter().any(|key| self.key(key, schema).is_some());
        match &mut plan {
            LogicalPlan::Sort(it) => {
                it.expr.iter_mut().for_each(|sort| self.fold(&mut sort.expr, schema))
            }
            LogicalPlan::Join(it) => {
                it.on.iter_mut().for_each(|(left, right)| self.compare(vec![left, right], schema));
            }
            LogicalPlan::Distinct(Distinct::On(it)) => {
                let sorts = it.sort_expr.iter_mut().flatten().map(|sort| &mut sort.expr);
                it.on_expr.iter_mut().chain(sorts).for_each(|key| self.fold(key, schema));
            }
            LogicalPlan::Distinct(Distinct::All(input)) => {
                let keys: Vec<_> = schema.columns().into_iter().map(Expr::Column).collect();
                if is_collated(&keys) {
                    return self.group(Aggregate::try_new(input.clone(), keys, Vec::new())?);
                }
            }
            LogicalPlan::Aggregate(it) if is_collated(&it.group_expr) => {
                return self.group(it.clone());
            }
            _ => {}
        }
        Ok(plan)
    }

    /// Groups by keys. Each group is shown by the least of its spellings, so that it repeats.
    fn group(&self, aggregate: Aggregate) -> Result<LogicalPlan> {
        let Aggregate { input, mut group_expr, mut aggr_expr, schema: output, .. } = aggregate;
        let schema = input.schema();
        let mut shown: Vec<_> = output.columns().into_iter().map(Expr::Column).collect();
        for (place, key) in group_expr.iter_mut().enumerate() {
            if self.key(key, schema).is_some() {
                let (table, field) = output.qualified_field(place);
                let least = format!("SPELLING {place}");
                aggr_expr.push(min(key.clone()).alias(&least));
                shown[place] = ident(least).alias_qualified(table.cloned(), field.name());
                self.fold(key, schema);
            }
        }
        let grouped = LogicalPlan::Aggregate(Aggregate::try_new(input, group_expr, aggr_expr)?);
        Projection::try_new(shown, grouped.into()).map(LogicalPlan::Projection)
    }

    fn subquery(&self, query: &mut Subquery) -> Result<Collated> {
        let inner = Arc::unwrap_or_clone(std::mem::take(&mut query.subquery));
        let (inner, outputs) = rewrite_plan(inner, self.collated, self.of_scan)?;
        query.subquery = inner.into();
        Ok(outputs)
    }

    fn compare_with_rows(&self, test: &mut expr::InSubquery, schema: &DFSchema) -> Result<()> {
        let (outputs, rows) = (self.subquery(&mut test.subquery)?, &mut test.subquery.subquery);
        let [column] = &rows.schema().columns()[..] else { return Ok(()) };
        let (mut row, mut both) = (Expr::Column(column.clone()), rows.schema().as_ref().clone());
        both.merge(schema);
        let collated = Collated([&self.collated.0[..], &outputs.0].concat());
        Node { collated: &collated, ..*self }.compare(vec![&mut test.expr, &mut row], &both);
        if column_in(&row).is_none() {
            *rows = LogicalPlan::Projection(Projection::try_new(vec![row], rows.clone())?).into();
        }
        Ok(())
    }

    /// As in SQLite, the first operand that is a column picks the collation.
    fn compare(&self, operands: Vec<&mut Expr>, schema: &DFSchema) {
        let values: Vec<_> = operands.iter().map(|operand| unkeyed(operand)).collect();
        let first_column = values.iter().find(|value| column_in(value).is_some());
        let type_of = |value: &Expr| value.get_type(schema).unwrap_or(DataType::Null);
        let may_be_text = |it: DataType| it.is_string() || it.is_null() || is_mixed(&it);
        let is_wide = |of: DataType| values.iter().any(|it| type_of(it) == of && !is_small(it));
        let key = match first_column.and_then(|column| self.collated.of(column)) {
            Some(by) if values.iter().all(|it| may_be_text(type_of(it))) => Function::Folded(by),
            _ if values.iter().any(|it| is_mixed(&type_of(it))) => Function::ComparisonKey,
            _ if is_wide(DataType::Int64) && is_wide(DataType::Float64) => Function::ComparisonKey,
            _ => return operands.into_iter().for_each(|it| without_negative_zero(it, schema)),
        };
        for operand in operands {
            *operand = key.call(unkeyed(operand).clone());
        }
    }

    /// What stands for the expression in sorting and grouping, if its own bytes won't do.
    fn key(&self, expr: &Expr, schema: &DFSchema) -> Option<Function> {
        let mixed = expr.get_type(schema).is_ok_and(|it| is_mixed(&it));
        self.collated.of(expr).map(Function::Folded).or(mixed.then_some(Function::ComparisonKey))
    }

    fn fold(&self, expr: &mut Expr, schema: &DFSchema) {
        if let Some(key) = self.key(expr, schema) {
            *expr = key.call(std::mem::take(expr));
        }
    }

    /// These give back one of the values that they compare, which a key can't.
    fn refuse_if_compared(&self, name: &str, distinct: bool, arguments: &[Expr]) -> Result<()> {
        let compares = distinct || ["min", "max", "least", "greatest", "nullif"].contains(&name);
        match arguments.iter().find(|it| compares && self.collated.of(it).is_some()) {
            Some(column) => plan_err!(
                "{name} can't follow the COLLATE of {column}: give it lower({column}), or \
                 {column} || '' to compare bytes"
            ),
            None => Ok(()),
        }
    }
}

/// Lists and joins look a real up by its bits.
fn without_negative_zero(operand: &mut Expr, schema: &DFSchema) {
    if operand.get_type(schema).is_ok_and(|it| it == DataType::Float64) {
        *operand = std::mem::take(operand) + lit(0.0);
    }
}

/// What a comparison of a mixed column has already been given a key for.
fn unkeyed(operand: &Expr) -> &Expr {
    match operand {
        Expr::ScalarFunction(call) if call.name() == Function::ComparisonKey.name() => {
            &call.args[0]
        }
        other => other,
    }
}

fn is_small(operand: &Expr) -> bool {
    match operand.as_literal() {
        Some(ScalarValue::Int64(n)) => n.is_none_or(|n| n.unsigned_abs() < EXACT),
        Some(ScalarValue::Float64(x)) => x.is_none_or(|x| x.abs() < EXACT as f64),
        _ => false,
    }
}
