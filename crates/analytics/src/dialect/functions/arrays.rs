//! Arrays of one dimension, as `array_agg`, `string_to_array` and `ARRAY[…]` make them.

use super::{built, unchanged};
use crate::dialect::advice;
use crate::dialect::binder::{Call, Value, exprs, parts};
use crate::dialect::casts::Mode;
use crate::dialect::common::type_for;
use crate::dialect::kernel::computed;
use crate::dialect::overloads::Overload;
use crate::dialect::types::Type;
use crate::mixed::Spelling;
use crate::mixed::is_mixed;
use datafusion::arrow::datatypes::{DataType, Field, TimeUnit};
use datafusion::common::{Result, ScalarValue, exec_err, plan_err};
use datafusion::functions_nested::expr_fn as own;
use datafusion::logical_expr::expr::Placeholder;
use datafusion::logical_expr::{Expr, cast, lit, when};

pub fn all() -> Vec<Overload> {
    let computed = computed! {
        "LETTERS"(text: Text) -> Array = text.chars().map(|it| Some(it.to_string())).collect::<Vec<_>>();
        "SPLIT"(text: Text, separator: Text) -> Array = match (text, separator) {
            ("", _) => Vec::new(),
            (_, "") => vec![Some(text.to_owned())],
            _ => text.split(separator).map(|it| Some(it.to_owned())).collect(),
        };
        "JOIN"(items: Array, separator: Text) -> Text = {
            let items: Vec<_> = items.into_iter().flatten().collect();
            super::text::may_grow_to(separator.len() * items.len())?;
            items.join(separator)
        };
        "HAS ALL"(items: Array, sought: Array) -> Boolean = sought.iter().all(|it| it.is_some() && items.contains(it));
        "HAS ANY"(items: Array, sought: Array) -> Boolean = sought.iter().any(|it| it.is_some() && items.contains(it));
        "PLACE IN"(items: Array, sought: Array) -> Bigint = items.iter().position(|it| Some(it) == sought.first()).map(|at| at as i64 + 1);
        // DataFusion takes a step with any negative field for a falling one.
        "SERIES STEP"(step: Interval) -> Interval = match step.with_whole_days() {
            step if [step.days, step.micros].iter().all(|it| it.signum() * step.months.signum() >= 0) => step,
            step if step.months < 0 && step.days < -28 * step.months => step,
            _ => return exec_err!("a series can't take this step, whose months and days go different ways"),
        };
        "ITEMS"(text: Text) -> Array = items(text).ok_or_else(|| advice::unreadable(text, "an array such as '{a,b}'"))?;
    };
    let built = built! {
        "array_to_string"(Array, Text) = |call, values| match item_type(&values[0]) {
            Type::Text | Type::Bigint | Type::Date | Type::Unknown => call.to("JOIN", exprs(values)),
            other => plan_err!("array_to_string doesn't take an array of {other}: cast its items to text"),
        };
        "string_to_array"(Text, Text) = |call, values| {
            let [text, separator] = parts(values);
            when(separator.clone().is_null(), call.to("LETTERS", [text.clone()])?).otherwise(call.to("SPLIT", [text, separator])?)
        };
        "cardinality"(Array) = |call, values| bigint(call, own::array_length(exprs(values).remove(0)));
        "array_length"(Array, Bigint) = |call, values| {
            let [array, dimension] = parts(values);
            let length = call.to("nullif", [call.to("cardinality", [array])?, lit(0i64)])?;
            when(dimension.eq(lit(1i64)), length).end()
        };
        "SUBSCRIPT"(Array, Bigint) = |_, values| {
            let [array, place] = parts(values);
            Ok(own::array_element(array, when(place.clone().gt(lit(0i64)), place).otherwise(lit(0i64))?))
        };
        "@>"(Array, Array) = |call, values| call.to("HAS ALL", alike(call, values)?);
        "<@"(Array, Array) = |call, values| call.to("HAS ALL", alike(call, values)?.into_iter().rev());
        "&&"(Array, Array) = |call, values| call.to("HAS ANY", alike(call, values)?);
        "array_position"(Array, Any) = |call, values| call.to("PLACE IN", alike(call, with_item_as_array(call, values)?)?);
        "array_append"(Array, Any) = |call, values| call.to("||", exprs(with_item_as_array(call, values)?));
        "||" | "array_cat"(Array, Array) = |call, values| Ok(own::array_concat(alike(call, values)?));
        "= ANY"(Any, Any) = is_among;
        "SERIES BOUND" | "SERIES STEP"(Bigint) = unchanged;
        "SERIES BOUND"(Timestamp) = |_, values| Ok(cast(exprs(values).remove(0), DataType::Timestamp(TimeUnit::Nanosecond, None)));
        "SERIES BOUND"(Timestamptz) = |_, values| Ok(cast(exprs(values).remove(0), DataType::Timestamp(TimeUnit::Nanosecond, Some("UTC".into()))));
    };
    let literal = Overload::built("ARRAY", &[Type::Any], |call, values| {
        let values = values.into_iter().map(|it| call.as_text_if_blend(it));
        let values = values.collect::<Result<Vec<_>>>()?;
        match values.iter().find(|it| matches!(it.of, Type::Array | Type::Mixed)) {
            Some(item) => plan_err!("an array can't hold {}{}", item.of, advice::on(item.of)),
            None => {
                let to = type_for(call.name, &values)?;
                // No array is mixed, so numbers beside text are spelled out.
                let to = to.map(|it| if is_mixed(&it) { Type::Text.data_type() } else { it });
                let item = |it| to.iter().try_fold(it, |it, to| call.fitted(it, to));
                Ok(own::make_array(exprs(values.into_iter().map(item).collect::<Result<_>>()?)))
            }
        }
    });
    // A literal for a step is an interval, as a number would have no quotes.
    computed.into_iter().chain(built.into_iter().rev()).chain([literal.repeating()]).collect()
}

fn item_type(array: &Value) -> Type {
    match &array.data_type {
        DataType::List(item) => Type::of(item.data_type()),
        _ => Type::Unknown,
    }
}

/// Two arrays whose items have one type, and are equal just when their texts are.
fn alike(call: &Call, arrays: Vec<Value>) -> Result<Vec<Expr>> {
    match [&arrays[0], &arrays[1]].map(item_type) {
        [a @ (Type::Text | Type::Bigint | Type::Date), b] if a == b => Ok(exprs(arrays)),
        [a, b] => plan_err!("{} can't take arrays of {a} and {b}: use unnest", call.name),
    }
}

fn with_item_as_array(call: &Call, values: Vec<Value>) -> Result<Vec<Value>> {
    let [array, item] = parts(values);
    call.values([array, call.to("ARRAY", [item])?])
}

fn bigint(call: &Call, expr: Expr) -> Result<Expr> {
    Ok(call.passed_as(call.value(expr)?, Type::Bigint)?.expr)
}

/// Only the plain spelling, with no quotes or escapes.
fn items(text: &str) -> Option<Vec<Option<String>>> {
    let inner = text.trim_ascii().strip_prefix('{')?.strip_suffix('}')?.trim_ascii();
    let item = |it: &str| match it.trim_ascii() {
        it if it.is_empty() || it.contains(['"', '\\', '{', '}']) => None,
        it => Some((!it.eq_ignore_ascii_case("null")).then(|| it.to_owned())),
    };
    inner.split(',').filter(|_| !inner.is_empty()).map(item).collect()
}

fn is_among(call: &Call, values: Vec<Value>) -> Result<Expr> {
    let [value, array] = <[Value; 2]>::try_from(values).expect("it takes two");
    let listed = match (&array.expr, array.text()) {
        (Expr::Placeholder(it), _)
            if value.of.is_number() || value.of.is_time() || value.of == Type::Boolean =>
        {
            let value = match value.of {
                Type::Boolean => call.passed_as(value, Type::Boolean)?,
                // Only the parameter's type is wanted here, and every numeric has the same for a client.
                Type::Numeric => call.cast(value, &DataType::Decimal128(38, 0), Mode::Implicit)?,
                _ => value,
            };
            let field = Field::new("", DataType::new_list(value.data_type, true), true);
            let array = Placeholder::new_with_field(it.id.clone(), Some(field.into()));
            return Ok(own::array_has(Expr::Placeholder(array), value.expr));
        }
        (Expr::Placeholder(_), _) => return Ok(own::array_has(array.expr, value.expr)),
        (Expr::Literal(it, _), _) if it.is_null() => return Ok(lit(ScalarValue::Boolean(None))),
        (_, Some(text)) => items(text).map(|all| all.into_iter().map(ScalarValue::Utf8).collect()),
        (Expr::Literal(ScalarValue::List(list), _), _) => {
            ScalarValue::convert_array_to_scalar_vec(&**list)?.remove(0)
        }
        _ => None,
    };
    match listed {
        Some(none) if none.is_empty() => return Ok(lit(false)),
        Some(all) => {
            let item = |item: ScalarValue| {
                let spelling = array.spelling.as_ref().and_then(|_| Spelling::of(&item));
                let it = Value { spelling, ..call.value(lit(item))? };
                match it.of == Type::Unknown && it.spelling.is_none() && value.of.is_number() {
                    true => Ok(call.cast(it, &value.of.data_type(), Mode::Written)?.expr),
                    false => Ok(it.marked()),
                }
            };
            let items = all.into_iter().map(item).collect::<Result<Vec<_>>>()?;
            return call.to("IN", [value.marked()].into_iter().chain(items));
        }
        None => {}
    }
    let DataType::List(item) = &array.data_type else {
        return plan_err!("ANY and ALL take a subquery or an array, not {}", array.of);
    };
    let of = item_type(&array);
    if ![of, Type::Unknown].contains(&value.of)
        || ![Type::Text, Type::Bigint, Type::Date].contains(&of)
    {
        return plan_err!("ANY can't look for {} in an array of {of}: use unnest", value.of);
    }
    let (value, array) = (call.cast(value, item.data_type(), Mode::Implicit)?.expr, array.expr);
    let has_no_null = own::array_position(
        array.clone(),
        lit(ScalarValue::try_new_null(item.data_type())?),
        lit(1i64),
    )
    .is_null();
    when(call.to("cardinality", [array.clone()])?.eq(lit(0i64)), lit(false))
        .when(value.clone().is_null().or(array.clone().is_null()), lit(ScalarValue::Boolean(None)))
        .when(own::array_has(array, value), lit(true))
        .when(has_no_null, lit(false))
        .end()
}

impl Call<'_> {
    /// An array stays as it is, and a literal becomes an array of text.
    pub fn cast_array(&self, value: Value) -> Result<Value> {
        if value.of == Type::Array {
            Ok(value)
        } else {
            self.value(self.to("ITEMS", [value.expr])?)
        }
    }
}
