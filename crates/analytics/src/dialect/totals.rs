//! The list of aggregates and window functions, and their types.

use super::advice;
use super::binder::{Call, Value, exprs};
use super::casts::Mode;
use super::types::{FREE_NUMERIC, Type, numeric, scale_of};
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{
    DataFusionError, Result, ScalarValue, internal_err, plan_datafusion_err, plan_err,
};
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::functions_aggregate::regr::{regr_sxx_udaf, regr_syy_udaf};
use datafusion::functions_aggregate::{
    array_agg::array_agg_udaf, count::count_udaf, sum::sum_udaf,
};
use datafusion::functions_nested::expr_fn::array_element;
use datafusion::logical_expr::*;

/// How a function treats its arguments.
#[derive(Clone, Copy, PartialEq)]
enum Treatment {
    /// It takes these types, and DataFusion computes it.
    Takes(&'static [Type]),
    /// It takes anything, and DataFusion gives its integer in a type of its own.
    Counts,
    Sum,
    Average,
    Extreme,
    Shift,
    Joined,
    Percentile,
}

const ONE_REAL: Treatment = Treatment::Takes(&[Type::Double]);
const TWO_REALS: Treatment = Treatment::Takes(&[Type::Double, Type::Double]);

const FUNCTIONS: &[(Treatment, &[&str])] = &[
    (Treatment::Counts, &["count", "grouping", "row_number", "rank", "dense_rank", "ntile"]),
    (Treatment::Sum, &["sum"]),
    (Treatment::Average, &["avg"]),
    (Treatment::Extreme, &["min", "max", "any_value"]),
    (Treatment::Shift, &["lag", "lead"]),
    (Treatment::Joined, &["string_agg"]),
    (Treatment::Percentile, &["percentile_cont", "percentile_disc"]),
    (Treatment::Takes(&[]), &["percent_rank", "cume_dist"]),
    (Treatment::Takes(&[Type::Any]), &["array_agg", "first_value", "last_value"]),
    (Treatment::Takes(&[Type::Any, Type::Bigint]), &["nth_value"]),
    (Treatment::Takes(&[Type::Boolean]), &["bool_and", "bool_or", "every"]),
    (Treatment::Takes(&[Type::Bigint]), &["bit_and", "bit_or", "bit_xor"]),
    (
        ONE_REAL,
        &["median", "stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop"],
    ),
    (TWO_REALS, &["corr", "covar_pop", "covar_samp", "regr_slope", "regr_intercept", "regr_r2"]),
    (TWO_REALS, &["regr_count", "regr_avgx", "regr_avgy", "regr_sxx", "regr_syy", "regr_sxy"]),
];

pub fn names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS.iter().flat_map(|it| it.1).copied()
}

/// The name of the function of DataFusion's that stands for one of ours until it is bound.
pub fn planned_as(name: &str) -> &str {
    match name {
        "every" => "bool_and",
        "variance" | "var_samp" => "var",
        "stddev_samp" => "stddev",
        "percentile_disc" => "approx_percentile_cont",
        other => other,
    }
}

const PASS_A_VALUE_ON: [&str; 6] =
    ["lag", "lead", "first_value", "last_value", "nth_value", "any_value"];

/// An aggregate or a window function, with all its clauses.
#[derive(Clone)]
struct Total(Expr);

impl Total {
    fn name(&self) -> &str {
        match &self.0 {
            Expr::WindowFunction(it) => it.fun.name(),
            Expr::AggregateFunction(it) => it.func.name(),
            _ => "",
        }
    }

    /// Its arguments, and whether it is `DISTINCT`.
    fn arguments(&mut self) -> Result<(&mut Vec<Expr>, bool)> {
        match &mut self.0 {
            Expr::WindowFunction(it) => Ok((&mut it.params.args, it.params.distinct)),
            Expr::AggregateFunction(it) => Ok((&mut it.params.args, it.params.distinct)),
            other => internal_err!("{other} is not an aggregate"),
        }
    }

    fn of(&self, arguments: impl IntoIterator<Item = Expr>) -> Result<Expr> {
        let mut copy = self.clone();
        *copy.arguments()?.0 = arguments.into_iter().collect();
        Ok(copy.0)
    }

    /// Another aggregate of the same rows.
    fn with(&self, function: std::sync::Arc<AggregateUDF>) -> Self {
        let mut copy = self.clone();
        match &mut copy.0 {
            Expr::WindowFunction(it) => it.fun = function.into(),
            Expr::AggregateFunction(it) => it.func = function,
            _ => {}
        }
        copy
    }
}

pub fn bind(call: &Call, planned: Expr) -> Result<Expr> {
    let mut total = Total(planned.unalias());
    let mut all = FUNCTIONS.iter().flat_map(|it| it.1.iter().map(|name| (it.0, *name)));
    let Some((kind, name)) = all.find(|it| planned_as(it.1) == total.name()) else {
        return internal_err!("{} is not listed", total.0);
    };
    let call = &Call { name, ..*call };
    if let Expr::WindowFunction(window) = &mut total.0 {
        measure_range(call, &mut window.params)?;
    }
    let (arguments, is_distinct) = total.arguments()?;
    let computes = matches!(kind, Treatment::Sum | Treatment::Average | ONE_REAL | TWO_REALS);
    let as_declared = |it: Value| match it.of {
        Type::Text | Type::Mixed if computes && it.retyped().is_some() => {
            call.as_number_if_retyped(it)
        }
        Type::Double => call.passed_as(it, Type::Double),
        Type::Boolean if PASS_A_VALUE_ON.contains(&name) => {
            call.fitted(it, &Type::Boolean.data_type())
        }
        Type::Text if matches!(kind, Treatment::Sum | Treatment::Average) => {
            call.as_number_if_vacant(it)
        }
        _ => Ok(it),
    };
    let values = call
        .values(std::mem::take(arguments))?
        .into_iter()
        .map(as_declared)
        .collect::<Result<Vec<_>>>()?;
    let is_interval = values.first().is_some_and(|it| it.of == Type::Interval);
    if is_distinct && is_interval && name != "count" {
        return plan_err!("{name} can't take DISTINCT intervals: use extract(epoch FROM c)");
    }
    let are_vacant = match &values[..] {
        [value, _, default] if kind == Treatment::Shift => {
            Value::are_vacant(&[value.clone(), default.clone()])
        }
        [value, ..] => {
            let picks = matches!(name, "min" | "max" | "percentile_disc");
            value.is_vacant() && (picks || PASS_A_VALUE_ON.contains(&name))
        }
        [] => false,
    };
    let bound = match (kind, &values[..]) {
        // PostgreSQL's is 1 for a level line.
        (Treatment::Takes(types), _) if name == "regr_r2" => {
            let points = passed(call, values, types)?;
            let is_level = |spread| total.with(spread).of(points.clone()).map(|it| it.eq(lit(0.0)));
            when(is_level(regr_syy_udaf())?.and(!is_level(regr_sxx_udaf())?), lit(1.0))
                .otherwise(total.of(points.clone())?)?
        }
        // Unlike these, `min` and `max` can follow a frame that moves.
        (Treatment::Takes(types @ [Type::Boolean]), _)
            if matches!(total.0, Expr::WindowFunction(_)) =>
        {
            total
                .with(if name == "bool_or" { max_udaf() } else { min_udaf() })
                .of(passed(call, values, types)?)?
        }
        (_, [_, place])
            if name == "nth_value"
                && !matches!(place.expr.as_literal(), Some(ScalarValue::Int64(Some(1..)))) =>
        {
            return plan_err!("the place of nth_value must be a whole number from 1, written out");
        }
        (Treatment::Takes(types), _) => total.of(passed(call, values, types)?)?,
        (Treatment::Counts, [_, _, ..]) if name == "count" => return Err(misfit(call, &values)),
        (Treatment::Counts, _) => total.of(exprs(values))?,
        (Treatment::Sum, [value]) => sum(call, &total, value.clone())?,
        (Treatment::Average, [value]) if value.of == Type::Double => total.of(exprs(values))?,
        (Treatment::Average, [value]) => {
            let sum = match value.of {
                // 128 bits hold any sum of integers.
                Type::Bigint | Type::Boolean => {
                    total.with(sum_udaf()).of(passed(call, values.clone(), &[Type::Numeric])?)?
                }
                _ => sum(call, &total, value.clone())?,
            };
            call.to("/", [sum, total.with(count_udaf()).of([value.expr.clone()])?])?
        }
        (Treatment::Extreme, [value]) if is_interval => {
            call.to("UNPACK", [total.of([call.to("PACK", [value.expr.clone()])?])?])?
        }
        (Treatment::Extreme, [value])
            if !matches!(value.of, Type::Json | Type::Jsonb | Type::Array) =>
        {
            total.of(exprs(values))?
        }
        (Treatment::Shift, [_] | [_, _] | [_, _, _]) => shift(call, &total, values)?,
        (Treatment::Joined, [value, separator]) if separator.expr.as_literal().is_some() => {
            let text = call.cast(value.clone(), &Type::Text.data_type(), Mode::Implicit)?;
            // With `DISTINCT` a sort key must be the argument. These sort as their text does.
            if let Expr::AggregateFunction(it) = &mut total.0
                && (value.is_vacant()
                    || (is_distinct && matches!(value.of, Type::Date | Type::Timestamp)))
            {
                let keys = it.params.order_by.iter_mut().filter(|key| key.expr == value.expr);
                keys.for_each(|key| key.expr = text.expr.clone());
            }
            let joined = total.of([text.expr, lit(separator.text().unwrap_or_default())])?;
            call.cast(call.value(joined)?, &Type::Text.data_type(), Mode::Implicit)?.expr
        }
        (Treatment::Joined, [_, _]) => {
            return plan_err!("the separator of string_agg must be a literal");
        }
        (Treatment::Percentile, [value, fraction]) => {
            percentile(call, total, value.clone(), fraction.clone())?
        }
        _ => return Err(misfit(call, &values)),
    };
    let value = call.value(call.vacant_if(are_vacant, bound)?)?;
    Ok(if value.of == Type::Bigint { call.passed_as(value, Type::Bigint)? } else { value }.expr)
}

fn misfit(call: &Call, values: &[Value]) -> DataFusionError {
    let types: Vec<_> = values.iter().map(|it| it.of.to_string()).collect();
    let hint: String = values.iter().take(1).map(|it| advice::on(it.of)).collect();
    plan_datafusion_err!("{} doesn't take ({}){hint}", call.name, types.join(", "))
}

fn passed(call: &Call, values: Vec<Value>, types: &[Type]) -> Result<Vec<Expr>> {
    let fits = |(value, wanted): (&Value, &Type)| value.of.cost_as(*wanted).is_some();
    if values.len() != types.len() || !values.iter().zip(types).all(fits) {
        return Err(misfit(call, &values));
    }
    values
        .into_iter()
        .zip(types)
        .map(|(it, wanted)| Ok(call.passed_as(it, *wanted)?.expr))
        .collect()
}

fn sum(call: &Call, total: &Total, value: Value) -> Result<Expr> {
    let total = total.with(sum_udaf());
    match value.of {
        Type::Bigint | Type::Boolean | Type::Unknown => {
            total.of(passed(call, vec![value], &[Type::Bigint])?)
        }
        Type::Double => total.of(passed(call, vec![value], &[Type::Double])?),
        // DataFusion's sums wrap round, so they get room that no number of rows can fill.
        Type::Numeric => {
            let wide = call.cast(value.clone(), &FREE_NUMERIC, Mode::Implicit)?.expr;
            let to = numeric(scale_of(&value.data_type));
            Ok(call.cast(call.value(total.of([wide])?)?, &to, Mode::Implicit)?.expr)
        }
        Type::Interval => {
            let part = |place: i64| total.of([call.to("PART", [value.expr.clone(), lit(place)])?]);
            call.to("OF PARTS", [part(0)?, part(1)?, part(2)?])
        }
        _ => Err(misfit(call, &[value])),
    }
}

/// DataFusion takes only a constant for the default of `lag`, and reads any other as NULL.
fn shift(call: &Call, total: &Total, mut values: Vec<Value>) -> Result<Expr> {
    let default = (values.len() == 3).then(|| values.remove(2));
    let offset = match values.get(1).map(|it| &it.expr) {
        None => lit(1i64),
        Some(offset @ Expr::Literal(ScalarValue::Int64(Some(_)), _)) => offset.clone(),
        Some(_) => {
            return plan_err!("the offset of {} must be a whole number, written out", call.name);
        }
    };
    let value = values.swap_remove(0);
    let Some(default) = default else { return total.of([value.expr, offset]) };
    let [value, default] = super::binder::parts(call.alike(vec![value, default])?);
    if !default.any_column_refs() && !default.contains_outer() {
        return total.of([value, offset, default]);
    }
    if matches!(&total.0, Expr::WindowFunction(it) if it.params.null_treatment.is_some()) {
        return plan_err!("with IGNORE NULLS, use coalesce for the default of {}", call.name);
    }
    let is_outside = total.of([lit(true), offset.clone()])?.is_null();
    when(is_outside, default).otherwise(total.of([value, offset])?)
}

/// DataFusion's own rounds the fraction between two values to six digits.
fn percentile(call: &Call, total: Total, value: Value, fraction: Value) -> Result<Expr> {
    let mut total = total.with(array_agg_udaf());
    let Expr::AggregateFunction(aggregate) = &mut total.0 else {
        return plan_err!("{} can't be a window function: use median", call.name);
    };
    let params = &mut aggregate.params;
    if fraction.expr.any_column_refs() || params.distinct {
        return plan_err!("{} takes a constant fraction, and no DISTINCT", call.name);
    }
    let is_known = value.expr.clone().is_not_null();
    params.filter =
        Some(params.filter.take().map_or(is_known.clone(), |it| it.and(is_known)).into());
    let ascends = params.order_by.first().is_none_or(|it| it.asc);
    params.order_by = vec![value.expr.clone().sort(ascends, false)];
    let all = total.of([value.expr])?;
    let count = call.to("cardinality", [all.clone()])?;
    let at = |name| {
        Ok::<_, DataFusionError>(array_element(
            all.clone(),
            call.to(name, [fraction.expr.clone(), count.clone()])?,
        ))
    };
    match call.name {
        "percentile_disc" => at("PLACE OF"),
        _ => call.to(
            "INTERPOLATE",
            [at("PLACE BELOW")?, at("PLACE ABOVE")?, fraction.expr.clone(), count.clone()],
        ),
    }
}

/// A `RANGE` frame adds its offsets in its key's own type, which for a date would drop the hours.
fn measure_range(call: &Call, window: &mut expr::WindowFunctionParams) -> Result<()> {
    let frame = &window.window_frame;
    for bound in [&frame.start_bound, &frame.end_bound] {
        use WindowFrameBound::{Following, Preceding};
        if let Preceding(ScalarValue::UInt64(Some(rows)))
        | Following(ScalarValue::UInt64(Some(rows))) = bound
            && u32::try_from(*rows).is_err()
        {
            return plan_err!("a frame can't reach {rows} rows: write UNBOUNDED");
        }
    }
    let is_offset =
        |it: &WindowFrameBound| !it.is_unbounded() && *it != WindowFrameBound::CurrentRow;
    if frame.units != WindowFrameUnits::Range
        || !(is_offset(&frame.start_bound) || is_offset(&frame.end_bound))
    {
        return Ok(());
    }
    for key in &mut window.order_by {
        let value = call.value(key.expr.clone())?;
        key.expr = match value.of {
            Type::Date | Type::Text => call.passed_as(value, Type::Timestamp)?.expr,
            // An integer could overflow, and the frame would then take in the NULLs.
            Type::Bigint | Type::Numeric => {
                call.cast(value, &DataType::Decimal128(38, 18), Mode::Implicit)?.expr
            }
            Type::Double | Type::Timestamp | Type::Timestamptz => value.expr,
            other => return plan_err!("a RANGE frame with an offset can't be ordered by {other}"),
        };
    }
    Ok(())
}
