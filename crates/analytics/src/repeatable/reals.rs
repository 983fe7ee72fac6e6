//! Makes sorts, `min` and `max` of doubles follow one total order, in which NaN is the greatest.
//!
//! DataFusion sorts by bits, yet a limit drops rows by a comparison in which both zeros are equal.
//! A group's `min` starts from the largest finite double, and forgets its value at a NaN.

use crate::rewrite;
use datafusion::arrow::array::{ArrayRef, AsArray};
use datafusion::arrow::datatypes::{DataType, Float64Type, Int64Type};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::logical_expr::*;
use std::sync::{Arc, LazyLock};

fn function(name: &str, from: DataType, to: DataType, of: fn(&ArrayRef) -> ArrayRef) -> ScalarUDF {
    let body = move |values: &[ColumnarValue]| {
        let array = of(&values[0].to_array(1)?);
        Ok(match values[0] {
            ColumnarValue::Array(_) => array.into(),
            _ => datafusion::common::ScalarValue::try_from_array(&array, 0)?.into(),
        })
    };
    create_udf(name, vec![from], to, Volatility::Immutable, Arc::new(body))
}

/// It is its own inverse.
fn flipped(bits: i64) -> i64 {
    bits ^ ((bits >> 63) as u64 >> 1) as i64
}

fn canonical(x: f64) -> f64 {
    if x.is_nan() { f64::NAN } else { x }
}

/// The processor gives a NaN a sign, which would put it before every number.
pub static ONE_NAN: LazyLock<ScalarUDF> = LazyLock::new(|| {
    function("one_nan", DataType::Float64, DataType::Float64, |reals| {
        Arc::new(reals.as_primitive::<Float64Type>().unary::<_, Float64Type>(canonical))
    })
});

static TO_RANK: LazyLock<ScalarUDF> = LazyLock::new(|| {
    function("rank_of_real", DataType::Float64, DataType::Int64, |reals| {
        let rank = |x| flipped(canonical(x).to_bits() as i64);
        Arc::new(reals.as_primitive::<Float64Type>().unary::<_, Int64Type>(rank))
    })
});

static FROM_RANK: LazyLock<ScalarUDF> = LazyLock::new(|| {
    function("real_of_rank", DataType::Int64, DataType::Float64, |ranks| {
        let real = |rank| f64::from_bits(flipped(rank) as u64);
        Arc::new(ranks.as_primitive::<Int64Type>().unary::<_, Float64Type>(real))
    })
});

pub fn functions() -> impl Iterator<Item = ScalarUDF> {
    [&ONE_NAN, &TO_RANK, &FROM_RANK].into_iter().map(|it| ScalarUDF::clone(it))
}

/// Runs after the optimizer, when every expression has its final type.
pub fn settle_reals(plan: LogicalPlan) -> Result<LogicalPlan> {
    let settle = |node| match node {
        LogicalPlan::Sort(mut sort) => {
            for key in &mut sort.expr {
                rank(&mut key.expr, &sort.input)?;
            }
            Ok(Transformed::yes(LogicalPlan::Sort(sort)))
        }
        LogicalPlan::Aggregate(it) => extremes(it).map(Transformed::yes),
        other => Ok(Transformed::no(other)),
    };
    plan.transform_up_with_subqueries(settle).data()
}

/// Replaces a double with its rank, and says whether it was one.
fn rank(expr: &mut Expr, input: &LogicalPlan) -> Result<bool> {
    let is_real = expr.get_type(input.schema())? == DataType::Float64;
    if is_real {
        *expr = TO_RANK.call(vec![std::mem::take(expr)]);
    }
    Ok(is_real)
}

fn extremes(mut aggregate: Aggregate) -> Result<LogicalPlan> {
    let mut shown = rewrite::columns_of(&LogicalPlan::Aggregate(aggregate.clone()));
    let (first, mut is_changed) = (shown.len() - aggregate.aggr_expr.len(), false);
    for (place, expr) in (first..).zip(&mut aggregate.aggr_expr) {
        if let Expr::AggregateFunction(mut call) = expr.clone().unalias_nested().data
            && matches!(call.func.name(), "min" | "max")
            && rank(&mut call.params.args[0], &aggregate.input)?
        {
            let (name, (table, field)) =
                (format!("RANK {place}"), aggregate.schema.qualified_field(place));
            *expr = Expr::AggregateFunction(call).alias(&name);
            shown[place] =
                FROM_RANK.call(vec![ident(name)]).alias_qualified(table.cloned(), field.name());
            is_changed = true;
        }
    }
    if !is_changed {
        return Ok(LogicalPlan::Aggregate(aggregate));
    }
    let ranked = Aggregate::try_new(aggregate.input, aggregate.group_expr, aggregate.aggr_expr)?;
    Projection::try_new(shown, LogicalPlan::Aggregate(ranked).into()).map(LogicalPlan::Projection)
}
