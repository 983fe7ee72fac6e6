//! Comparisons, conditions, and the functions that pick one of their arguments.

use super::{built, native, unchanged};
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::casts::{Mode, only_widens};
use crate::dialect::overloads::Overload;
use crate::dialect::types::{Type, numeric, scale_of};
use crate::{declared, mixed};
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, internal_err, plan_err};
use datafusion::functions::core as own;
use datafusion::logical_expr::utils::split_binary;
use datafusion::logical_expr::*;

/// The most earlier conditions that guard one that can fail.
const MAX_GUARDS: usize = 4;
/// DataFusion takes twice as long to find a type for each.
const MAX_WRAPPED_CASES: usize = 12;
/// Functions that take any value: those that conditions often have, and those that plans add to them.
const SAFE: &[&str] = &[
    "lower(",
    "upper(",
    "length(",
    "btrim(",
    "||(",
    "coalesce",
    "as_is",
    "identity_key",
    "comparison_key",
    "nocase_key",
    "rtrim_key",
    "numeric_affinity",
    "text_affinity",
    "one_nan",
    "order_by_class",
    "to_mixed",
    "typeof",
    "as_written",
    declared::FITS,
];

pub fn all() -> Vec<Overload> {
    let single = built! {
        "=" | "<>" | "<" | "<=" | ">" | ">=" | "IS DISTINCT FROM" | "IS NOT DISTINCT FROM"(Any, Any) =
            compare;
        "AND" | "OR"(Boolean, Boolean) = in_order;
        "NOT"(Boolean) = |_, values| Ok(not(exprs(values).remove(0)));
        "CONDITION"(Boolean) = unchanged;
        "IS NULL"(Any) = |_, values| Ok(exprs(values).remove(0).is_null());
        "IS TRUE"(Boolean) = |_, values| Ok(exprs(values).remove(0).is_true());
        "IS FALSE"(Boolean) = |_, values| Ok(exprs(values).remove(0).is_false());
        "BETWEEN"(Any, Any, Any) = |call, values| {
            let [value, low, high] = parts(call.comparable(values)?);
            Ok(value.between(low, high))
        };
        "CASE"(Any) = case;
        "COLLATE C"(Any) = by_bytes;
        "IN SUBQUERY"(Any) = among_rows;
        "nullif"(Any, Any) = |call, values| {
            call.vacant_if(Value::are_vacant(&values[..1]), nullif(call, values)?)
        };
        "ifnull" | "nvl"(Any, Any) = |call, values| call.to("coalesce", exprs(values));
        "typeof" | "as_integer" | "as_real" | "as_text" | "as_blob" | "as_written"(Any) = |call, values| {
            let function = mixed::functions().find(|it| it.name() == call.name);
            Ok(function.expect("it is one of these").call(exprs(values)))
        };
        "fits"(Any) = |_, values| Ok(declared::fits(values[0].expr.clone(), values[0].retyped()));
        "+"(Any) = unchanged;
    };
    let repeating = built! {
        "IN"(Any, Any) = |call, values| {
            let mut list = exprs(call.comparable(values)?);
            Ok(list.remove(0).in_list(list, false))
        };
        "ROW"(Any) = |_, values| match values.iter().find(|it| matches!(it.of, Type::Mixed | Type::Interval | Type::Json | Type::Jsonb)) {
            Some(value) => plan_err!("a row in count can't hold {}: count the rows of a SELECT DISTINCT", value.of),
            None => Ok(own::r#struct().call(exprs(values))),
        };
        "coalesce"(Any) = |call, values| {
            call.vacant_if(Value::are_vacant(&values), coalesce(call, values)?)
        };
        "greatest" | "least"(Any) = |call, values| {
            call.vacant_if(Value::are_vacant(&values), extreme(call, values)?)
        };
    };
    single.into_iter().chain(repeating.into_iter().map(Overload::repeating)).collect()
}

/// A mixed column is compared by a key, which also gets it past the planner's checks of types.
fn compare(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let mut values = call.comparable(values)?;
    if values.iter().any(|it| it.of == Type::Mixed) {
        values
            .iter_mut()
            .for_each(|it| it.expr = mixed::comparison_key_of(std::mem::take(&mut it.expr)));
    }
    native(call, values)
}

/// Text that no column's `COLLATE` applies to. `_db` has none, and stays a column that scans know.
fn by_bytes(call: &Call, mut values: Vec<Value>) -> Result<Expr> {
    let value = values.remove(0);
    let is_name = value.expr.try_as_col().is_some_and(|it| it.name == "_db");
    match value.of {
        Type::Text if !is_name => call.to("||", [value.expr, lit("")]),
        // As the text that a client is sent for it.
        Type::Mixed => call.to("::text", [value.expr]),
        _ => Ok(value.expr),
    }
}

/// DataFusion may compute both sides for every row, and so fail on `n <> 0 AND 1 / n > 2`. A side
/// that can fail is computed only where the earlier conditions on its columns leave the answer open.
fn in_order(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [left, right] = parts(values);
    let operator = if call.name == "AND" { Operator::And } else { Operator::Or };
    let (columns, risks) = (right.column_refs(), risks_in(&right));
    if risks.is_empty() || !is_local(&right) {
        return Ok(binary_expr(left, operator, right));
    }
    let is_guard = |it: &&Expr| {
        let is_about_them = it.any_column_refs() && it.column_refs().is_subset(&columns);
        let is_guarded =
            it.exists(|part| Ok(matches!(part, Expr::Case(_)) || risks.contains(&part)));
        is_about_them && !is_guarded.unwrap_or(true) && is_local(it)
    };
    let guards = split_binary(&left, operator).into_iter().rev().filter(is_guard).take(MAX_GUARDS);
    let right = match guards.cloned().reduce(|a, b| binary_expr(a, operator, b)) {
        Some(guard) => {
            let is_and = operator == Operator::And;
            let is_open = if is_and { guard.is_not_false() } else { guard.is_not_true() };
            call.to("CASE", [when(is_open, right).otherwise(lit(!is_and))?])?
        }
        None => right,
    };
    Ok(binary_expr(left, operator, right))
}

fn is_local(expr: &Expr) -> bool {
    use Expr::{Exists, InSubquery, OuterReferenceColumn, ScalarSubquery, SetComparison};
    let reaches_out = |it: &Expr| {
        Ok(matches!(
            it,
            Exists(_)
                | InSubquery(_)
                | ScalarSubquery(_)
                | SetComparison(_)
                | OuterReferenceColumn(..)
        ))
    };
    !expr.exists(reaches_out).unwrap_or(true)
}

pub fn never_fails(function: &ScalarUDF) -> bool {
    only_widens(function) || SAFE.iter().any(|name| function.name().starts_with(name))
}

pub fn can_fail(expr: &Expr) -> bool {
    expr.exists(|part| Ok(is_risk(part))).unwrap_or(true)
}

fn is_risk(part: &Expr) -> bool {
    match part {
        Expr::BinaryExpr(it) => {
            matches!(it.op, Operator::Divide | Operator::Modulo) && it.right.any_column_refs()
        }
        Expr::ScalarFunction(it) => !never_fails(&it.func) && part.any_column_refs(),
        _ => false,
    }
}

/// The parts of an expression that fail for some values of its columns.
fn risks_in(expr: &Expr) -> Vec<&Expr> {
    let mut risks = Vec::new();
    let _ = expr.apply(|part| {
        risks.extend(is_risk(part).then_some(part));
        Ok(TreeNodeRecursion::Continue)
    });
    risks
}

/// The most `CASE`s, one inside another, that are operands of something else.
fn wrapped_cases(expr: &Expr) -> usize {
    let (is_case, mut most) = (|it: &Expr| matches!(it, Expr::Case(_)), 0);
    let _ = expr.apply_children(|part| {
        most = most.max(wrapped_cases(part) + usize::from(is_case(part) && !is_case(expr)));
        Ok(TreeNodeRecursion::Continue)
    });
    most
}

fn case(call: &Call, values: Vec<Value>) -> Result<Expr> {
    if wrapped_cases(&values[0].expr) > MAX_WRAPPED_CASES {
        return plan_err!(
            "CASE, or a condition that can fail, nests over {MAX_WRAPPED_CASES} deep inside other \
             operations: compute the inner ones in a subquery"
        );
    }
    let [Expr::Case(mut case)] = parts(values) else { return internal_err!("it is no CASE") };
    let (mut tests, mut results): (Vec<_>, Vec<_>) =
        case.when_then_expr.iter_mut().map(|(test, result)| (test, result)).unzip();
    results.extend(&mut case.else_expr);
    let values = |all: &[&mut Box<Expr>]| call.values(all.iter().map(|it| it.as_ref().clone()));
    let choices = values(&results)?;
    let (are_vacant, mut alike) = (Value::are_vacant(&choices), call.alike(choices)?);
    // DataFusion would turn a `CASE` of booleans into `AND` and `OR`, and compute every branch.
    let as_integers =
        alike.iter().any(|it| it.of == Type::Boolean && !risks_in(&it.expr).is_empty());
    if as_integers {
        alike =
            alike.into_iter().map(|it| call.passed_as(it, Type::Bigint)).collect::<Result<_>>()?;
    }
    results.into_iter().zip(alike).for_each(|(place, value)| **place = value.expr);
    if let Some(base) = &mut case.expr {
        tests.push(base);
        let comparable = call.comparable(values(&tests)?)?;
        tests.into_iter().zip(comparable).for_each(|(place, value)| **place = value.expr);
    }
    let case = Expr::Case(case);
    call.vacant_if(are_vacant, if as_integers { case.eq(lit(1i64)) } else { case })
}

/// `IN`, `ANY` or `ALL` with a subquery.
fn among_rows(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [mut test] = parts(values);
    let (value, rows) = match &mut test {
        Expr::InSubquery(it) => (&mut it.expr, &mut it.subquery.subquery),
        Expr::SetComparison(it) => (&mut it.expr, &mut it.subquery.subquery),
        other => return internal_err!("{other} has no subquery"),
    };
    let inner = Call { schema: rows.schema(), ..*call };
    let [column] = &crate::rewrite::columns_of(rows)[..] else {
        return plan_err!("this subquery must give one column: use EXISTS for several");
    };
    let pair = vec![call.value(value.as_ref().clone())?, inner.value(column.clone())?];
    let [outer, member] = parts(call.comparable(pair)?);
    **value = outer;
    if member != *column {
        let members = Projection::try_new(vec![member.alias("MEMBERS")], rows.clone())?;
        *rows = LogicalPlan::Projection(members).into();
    }
    Ok(test)
}

/// Planning repeats each argument but the last, so one call inside another becomes part of it.
fn coalesce(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let choices = exprs(call.alike(values)?).into_iter().flat_map(|choice| match choice {
        Expr::ScalarFunction(inner) if inner.name() == "coalesce" => inner.args,
        other => vec![other],
    });
    Ok(own::coalesce().call(choices.collect()))
}

fn nullif(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [first, second] = &values[..] else { return internal_err!("nullif takes two values") };
    let is_stored_class = matches!(first.of, Type::Bigint | Type::Double | Type::Text | Type::Blob);
    let is_word = first.of == Type::Text && second.of == Type::Unknown;
    let are_alike = first.of == Type::Mixed
        || is_word
        || (first.of, second.of) == (Type::Double, Type::Numeric)
        || (is_stored_class && first.data_type == second.data_type);
    if are_alike && second.spelling.is_none() {
        return Ok(own::nullif().call(exprs(call.alike(values)?)));
    }
    // As in SQLite, no column's type turns text into a number here.
    if matches!((first.of, second.of), (Type::Text, other) | (other, Type::Text) if other.is_number())
    {
        let both = [first, second].map(|it| mixed::to_mixed(it.expr.clone()));
        return when(own::nullif().call(both.into()).is_not_null(), first.expr.clone()).end();
    }
    if matches!((first.of, second.of), (Type::Bigint | Type::Double | Type::Text, Type::Mixed))
        && first.spelling.is_none()
    {
        // `=` follows the collation, but may convert text.
        let is_text = call.to("typeof", [second.expr.clone()])?.eq(lit("text"));
        let is_alike = if first.of == Type::Text { is_text } else { !is_text };
        let is_equal = call.to("=", [first.expr.clone(), second.expr.clone()])?;
        return when(is_equal.and(is_alike).is_not_true(), first.expr.clone()).end();
    }
    let kept = match (first.of, second.of) {
        (Type::Unknown, _)
        | (Type::Bigint | Type::Numeric, Type::Double)
        | (Type::Boolean, Type::Boolean | Type::Unknown) => call.alike(values.clone())?.remove(0),
        (Type::Bigint, Type::Numeric) => {
            call.cast(first.clone(), &numeric(scale_of(&first.data_type)), Mode::Implicit)?
        }
        _ => first.clone(),
    };
    when(call.to("=", values.into_iter().map(Value::marked))?.is_not_true(), kept.expr).end()
}

fn extreme(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let function = if call.name == "least" { own::least() } else { own::greatest() };
    let values = call.alike(values)?;
    match values[0].of {
        Type::Interval => {
            let packed = exprs(values).into_iter().map(|it| call.to("PACK", [it]));
            call.to("UNPACK", [function.call(packed.collect::<Result<_>>()?)])
        }
        Type::Json | Type::Jsonb | Type::Array => Ok(exprs(call.comparable(values)?).remove(0)),
        _ => Ok(function.call(exprs(values))),
    }
}
