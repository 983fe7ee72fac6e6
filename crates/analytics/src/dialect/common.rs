//! Finds one type for values that stand side by side: the results of a `CASE`, the columns of a
//! `UNION`, or the operands of a comparison.

use super::advice;
use super::binder::{Call, Value};
use super::casts::Mode;
use super::functions::numerics;
use super::types::{Type, numeric, scale_of};
use crate::mixed;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::{Result, ScalarValue, plan_err};
use datafusion::logical_expr::{Expr, lit};

/// Each of these can hold the ones before it.
const NUMBERS: [Type; 4] = [Type::Boolean, Type::Bigint, Type::Numeric, Type::Double];
const TIMES: [Type; 3] = [Type::Date, Type::Timestamp, Type::Timestamptz];

fn wider(a: Type, b: Type) -> Option<Type> {
    let later = |all: &[Type]| {
        let place = |of| all.iter().position(|it| *it == of);
        Some(all[place(a)?.max(place(b)?)])
    };
    match (a, b) {
        _ if a == b => Some(a),
        (Type::Unknown, other) | (other, Type::Unknown) => Some(other),
        (Type::Mixed, other) | (other, Type::Mixed) => (NUMBERS.contains(&other)
            || matches!(other, Type::Text | Type::Blob))
        .then_some(Type::Mixed),
        (Type::Text, other) | (other, Type::Text) => match other {
            Type::Date => Some(Type::Timestamp),
            Type::Array => None,
            Type::Json | Type::Jsonb => Some(Type::Text),
            _ => Some(if NUMBERS.contains(&other) { Type::Mixed } else { other }),
        },
        _ if a.is_json() && b.is_json() => Some(Type::Json),
        _ => later(&NUMBERS).or(later(&TIMES)),
    }
}

/// A quoted `Infinity` or `NaN`.
fn non_finite(word: &str) -> Option<f64> {
    let has_no_digit = !word.contains(|it: char| it.is_ascii_digit());
    word.trim_ascii().parse().ok().filter(|_| has_no_digit)
}

/// A whole numeric, as a client may bind one, that fits an integer and that a double would round.
fn wide_integer(expr: &Expr) -> Option<i64> {
    let ScalarValue::Decimal128(Some(digits), _, 0) = expr.as_literal()? else { return None };
    i64::try_from(*digits).ok().filter(|n| *n as f64 as i128 != *digits)
}

/// `None` where every value is NULL.
pub fn type_for(what: &str, values: &[Value]) -> Result<Option<DataType>> {
    let has_numbers = values.iter().any(|it| it.of.is_number());
    let values = Vec::from_iter(values.iter().filter(|it| !(has_numbers && it.is_vacant())));
    let mut of = Type::Unknown;
    for value in &values {
        let Some(both) = wider(of, value.of) else {
            return plan_err!("{what} can't put {of} beside {}: cast one of them", value.of);
        };
        of = both;
    }
    let mut words = values.iter().filter(|it| it.of == Type::Unknown).filter_map(|it| it.text());
    let typed = || values.iter().filter(|it| it.of != Type::Unknown);
    Ok(Some(match of {
        Type::Unknown if words.next().is_none() => return Ok(None),
        Type::Unknown => Type::Text.data_type(),
        Type::Numeric | Type::Double
            if words.clone().any(|it| non_finite(it).is_some())
                && words.clone().all(|it| it.trim_ascii().parse::<f64>().is_ok()) =>
        {
            if of == Type::Numeric {
                return plan_err!(
                    "a numeric can't be infinite or NaN: cast it to double precision"
                );
            }
            Type::Double.data_type()
        }
        _ if of.is_number() && words.any(|it| numerics::parse(it).is_err()) => {
            Type::Mixed.data_type()
        }
        Type::Numeric => {
            let has_words = values.iter().any(|it| it.text().is_some());
            let scale = typed().try_fold(0, |most, it| Some(scale_of(&it.data_type)?.max(most)));
            numeric(scale.filter(|_| !has_words))
        }
        Type::Array => typed().map(|it| it.data_type.clone()).next().expect("one is an array"),
        _ => of.data_type(),
    }))
}

impl Call<'_> {
    pub fn alike(&self, values: Vec<Value>) -> Result<Vec<Value>> {
        let Some(to) = type_for(self.name, &values)? else { return Ok(values) };
        let values = self.with_offsets(values, |_| Type::of(&to) == Type::Timestamp)?;
        values.into_iter().map(|value| self.fitted(value, &to)).collect()
    }

    /// Whether a value is mixed only because it picks among text and numbers, as `coalesce(n, 'none')`
    /// does. Where only text will do, it is spelled out.
    pub fn is_blend(&self, value: &Value) -> bool {
        let is_plain = |it: &Expr| {
            let of = self.value(it.clone()).map_or(Type::Mixed, |it| it.of);
            NUMBERS.contains(&of) || matches!(of, Type::Text | Type::Unknown)
        };
        let is_null = |it: &Expr| it.as_literal().is_some_and(|it| it.is_null());
        value.of == Type::Mixed
            && mixed::branches(&value.expr).into_iter().all(|it| is_null(it) || is_plain(it))
    }

    pub fn as_text_if_blend(&self, value: Value) -> Result<Value> {
        if self.is_blend(&value) { self.passed_as(value, Type::Text) } else { Ok(value) }
    }

    pub fn fitted(&self, value: Value, to: &DataType) -> Result<Value> {
        match (value.of, Type::of(to)) {
            (Type::Text, Type::Timestamp) => self.passed_as(value, Type::Timestamp),
            (Type::Unknown, Type::Mixed) => self.value(mixed::to_mixed(value.marked())),
            (has, Type::Mixed) if has != Type::Mixed => self.value(mixed::to_mixed(value.expr)),
            _ => self.cast(value, to, Mode::Implicit),
        }
    }

    /// Marks each parameter that has a spelling, so that [`crate::mixed`] can read it as the value
    /// beside it is compared. Until then it is a number among numbers, and otherwise text.
    fn mark_untyped(&self, values: &mut [Value]) -> Result<()> {
        let others = || values.iter().filter(|it| it.spelling.is_none() && it.of != Type::Unknown);
        let is_stored = |of: Type| of.is_number() || matches!(of, Type::Text | Type::Mixed);
        if others().all(|it| it.expr.as_literal().is_some()) || !others().all(|it| is_stored(it.of))
        {
            return Ok(());
        }
        let are_numbers = others().all(|it| it.of.is_number());
        for value in values {
            let Some(spelling) = value.spelling.clone() else { continue };
            let Some(number) = spelling.number() else { continue };
            if !are_numbers {
                *value = self.value(spelling.text())?;
            } else if !value.of.is_number() {
                *value = self.value(lit(number))?;
            }
            value.expr = Value { spelling: Some(spelling), ..value.clone() }.marked();
        }
        Ok(())
    }

    /// Prepares the operands of a comparison. SQLite's own types are left as they are, since
    /// [`crate::mixed`] compares those as a home would.
    pub fn comparable(&self, mut values: Vec<Value>) -> Result<Vec<Value>> {
        values = values.into_iter().map(|it| self.as_time_if_retyped(it)).collect::<Result<_>>()?;
        self.mark_untyped(&mut values)?;
        values = self.compared_with_offsets(values)?;
        if values.iter().any(|it| it.of.is_number())
            && values.iter().all(|it| it.of.is_number() || it.of == Type::Unknown)
        {
            for value in values.iter_mut().filter(|it| it.of == Type::Unknown) {
                if let Some(number) = value.text().and_then(non_finite) {
                    *value = self.value(lit(number))?;
                }
            }
        }
        if let Some(value) =
            values.iter().find(|it| matches!(it.of, Type::Json | Type::Jsonb | Type::Array))
        {
            return plan_err!("{} can't compare {}{}", self.name, value.of, advice::on(value.of));
        }
        let has = |of: Type| values.iter().any(|it| it.of == of);
        let is_stored_class = |of| of == Type::Text || of == Type::Blob || of == Type::Mixed;
        let is_plain = |it: &Value| {
            it.of == Type::Unknown || is_stored_class(it.of) || NUMBERS.contains(&it.of)
        };
        let is_boolean = |it: &Value| it.of == Type::Unknown || it.data_type == DataType::Boolean;
        if !values.iter().all(is_plain) || values.iter().all(is_boolean) {
            return self.alike(values);
        }
        let has_words = values.iter().any(|it| it.text().is_some());
        let has_integers = values.iter().any(|it| match it.of {
            Type::Bigint => it.expr.as_literal().is_none(),
            // As in `coalesce(n, 0.5)`. Beside a numeric that only PostgreSQL has, its rules hold.
            Type::Numeric => {
                let branches = mixed::branches(&it.expr).into_iter();
                let branches = branches.filter(|it| it.any_column_refs());
                let branches =
                    Vec::from_iter(branches.filter_map(|it| self.value(it.clone()).ok()));
                branches.iter().any(|it| it.of == Type::Bigint && it.expr.try_as_col().is_some())
                    && branches.iter().all(|it| it.data_type != numeric(None))
            }
            _ => false,
        });
        let is_stored = has(Type::Double)
            || values.iter().any(|it| is_stored_class(it.of))
            || (has_words && has_integers);
        let is_free = values
            .iter()
            .any(|it| it.of == Type::Numeric && (has_words || scale_of(&it.data_type).is_none()));
        let words_are_truths = has(Type::Boolean) && !has(Type::Bigint);
        let has_blob = has(Type::Blob);
        let known = values.iter().find(|it| it.of != Type::Unknown).map(|it| it.data_type.clone());
        let prepare = |value: Value| match (value.of, &known) {
            (Type::Unknown, _) if words_are_truths => {
                self.passed_as(self.passed_as(value, Type::Boolean)?, Type::Bigint)
            }
            (Type::Unknown, Some(known)) if value.expr.as_literal().is_none() => {
                self.fitted(value, known)
            }
            (Type::Unknown, _)
                if has_blob && value.text().is_some_and(|it| it.starts_with("\\x")) =>
            {
                self.passed_as(value, Type::Blob)
            }
            _ if is_free && !is_stored => self.fitted(value, &numeric(None)),
            // A double may not hold it.
            (Type::Numeric, _) if is_stored && let Some(whole) = wide_integer(&value.expr) => {
                self.value(lit(whole))
            }
            (Type::Numeric, _) if is_stored => self.passed_as(value, Type::Double),
            (Type::Boolean, _) => self.passed_as(value, Type::Bigint),
            _ => Ok(value),
        };
        values.into_iter().map(prepare).collect()
    }
}
