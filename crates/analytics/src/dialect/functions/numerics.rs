//! Exact decimal arithmetic.
//!
//! A numeric's scale is fixed for its column where the query decides it, as in `round(x, 2)`. Those
//! are added and multiplied by Arrow. The others have room for every digit that PostgreSQL gives.

use super::{built, native, reals};
use crate::dialect::advice;
use crate::dialect::binder::{Call, Value, exprs};
use crate::dialect::casts::{Mode, parsed};
use crate::dialect::kernel::{computed, fitting};
use crate::dialect::overloads::Overload;
use crate::dialect::types::{FREE_SCALE, MAX_SCALE, Type, numeric, scale_of};
use bigdecimal::{BigDecimal, RoundingMode, Signed, ToPrimitive, Zero};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::logical_expr::{Expr, lit};

/// The significant digits of a quotient, at the least.
const QUOTIENT_DIGITS: i64 = 16;
/// Parsing takes time that grows with the square of the length.
const MAX_TEXT_BYTES: usize = 1000;

pub fn all() -> Vec<Overload> {
    let built = built! {
        "+" | "-" | "*"(Numeric, Numeric) = arithmetic;
        "%"(Numeric, Numeric) = |call, values| {
            let scale = scales(&values).map(|(a, b)| a.max(b));
            scaled(call, "REMAINDER", exprs(values), scale)
        };
        "-"(Numeric) = |call, values| call.to("-", [lit(0i64), exprs(values).remove(0)]);
        "abs"(Numeric) = |call, values| scaled(call, "ABS", exprs(values.clone()), scale_of(&values[0].data_type));
        "sign"(Numeric) = |call, values| scaled(call, "SIGN", exprs(values), Some(0));
        "floor"(Numeric) = |call, values| scaled(call, "FLOOR", exprs(values), Some(0));
        "ceil" | "ceiling"(Numeric) = |call, values| scaled(call, "CEIL", exprs(values), Some(0));
        "round" | "trunc"(Numeric) = |call, values| call.to(call.name, [exprs(values).remove(0), lit(0i64)]);
        "round" | "trunc"(Numeric, Bigint) = |call, values| {
            let scale = match values[1].expr.as_literal() {
                Some(ScalarValue::Int64(Some(places))) => i8::try_from(*places.max(&0)).ok(),
                _ => None,
            };
            scaled(call, if call.name == "round" { "ROUND" } else { "TRUNC" }, exprs(values), scale)
        };
        "div"(Numeric, Numeric) = |call, values| scaled(call, "DIV", exprs(values), Some(0));
        "factorial"(Bigint) = |call, values| scaled(call, "FACTORIAL", exprs(values), Some(0));
        "NUMBER"(Any) = |_, values| Ok(literal(values[0].text().unwrap_or_default()));
    };
    let computed = computed! {
        "ADD"(x: Numeric, y: Numeric) -> Numeric = x + y;
        "SUBTRACT"(x: Numeric, y: Numeric) -> Numeric = x - y;
        "MULTIPLY"(x: Numeric, y: Numeric) -> Numeric = x * y;
        "/"(x: Numeric, y: Numeric) -> Numeric = quotient(&x, &y)?;
        "REMAINDER"(x: Numeric, y: Numeric) -> Numeric = x % divisor(&y)?;
        "DIV"(x: Numeric, y: Numeric) -> Numeric = cut_quotient(&x, &y, 0)?;
        "ABS"(x: Numeric) -> Numeric = x.abs();
        "SIGN"(x: Numeric) -> Numeric = x.signum();
        "FLOOR"(x: Numeric) -> Numeric = rounded(&x, 0, RoundingMode::Floor);
        "CEIL"(x: Numeric) -> Numeric = rounded(&x, 0, RoundingMode::Ceiling);
        "ROUND"(x: Numeric, places: Bigint) -> Numeric = rounded(&x, places, RoundingMode::HalfUp);
        "TRUNC"(x: Numeric, places: Bigint) -> Numeric = rounded(&x, places, RoundingMode::Down);
        "FIT"(x: Numeric, digits: Bigint) -> Numeric = match x.abs() < BigDecimal::new(1.into(), -digits) {
            true => x,
            false => return exec_err!("numeric overflow: {} has over {digits} digits before the point", x.normalized()),
        };
        "width_bucket"(x: Numeric, low: Numeric, high: Numeric, count: Bigint) -> Bigint = bucket(x, low, high, count)?;
        // PostgreSQL takes these only after a cast to numeric.
        "round"(x: Double, places: Bigint) -> Double = real_rounded(x, places, RoundingMode::HalfUp);
        "trunc"(x: Double, places: Bigint) -> Double = real_rounded(x, places, RoundingMode::Down);
    };
    built.into_iter().chain(computed).collect()
}

fn scales(values: &[Value]) -> Option<(i8, i8)> {
    scale_of(&values[0].data_type).zip(scale_of(&values[1].data_type))
}

fn scaled(call: &Call, name: &str, arguments: Vec<Expr>, scale: Option<i8>) -> Result<Expr> {
    Ok(call.cast(call.value(call.to(name, arguments)?)?, &numeric(scale), Mode::Implicit)?.expr)
}

fn arithmetic(call: &Call, values: Vec<Value>) -> Result<Expr> {
    match (call.name, scales(&values)) {
        ("+" | "-", Some(_)) => native(call, values),
        (_, Some((a, b))) if a + b <= MAX_SCALE => native(call, values),
        ("+", _) => call.to("ADD", exprs(values)),
        ("-", _) => call.to("SUBTRACT", exprs(values)),
        _ => call.to("MULTIPLY", exprs(values)),
    }
}

/// A number that isn't an integer of 64 bits. It is a double only if no numeric holds it.
pub fn literal(text: &str) -> Expr {
    let exact = parse(text).ok().filter(|it| text.parse() == Ok(it.clone())).and_then(|number| {
        let scale = i8::try_from(number.fractional_digit_count().max(0))
            .ok()
            .filter(|it| *it <= MAX_SCALE)?;
        let digits = number.with_scale(scale.into()).into_bigint_and_exponent().0.to_i128()?;
        (digits.unsigned_abs() < 10u128.pow(38)).then_some(ScalarValue::Decimal128(
            Some(digits),
            38,
            scale,
        ))
    });
    lit(exact.unwrap_or_else(|| ScalarValue::Float64(text.parse().ok())))
}

fn divisor(y: &BigDecimal) -> Result<&BigDecimal> {
    reals::divisor(f64::from(!y.is_zero())).and(Ok(y))
}

/// Both numbers have one scale.
fn cut_quotient(x: &BigDecimal, y: &BigDecimal, scale: i64) -> Result<BigDecimal> {
    let dividend = x.with_scale(x.fractional_digit_count() + scale).into_bigint_and_exponent().0;
    Ok(BigDecimal::new(dividend / divisor(y)?.as_bigint_and_exponent().0, scale))
}

fn bucket(x: BigDecimal, low: BigDecimal, high: BigDecimal, count: i64) -> Result<i64> {
    reals::check_buckets(count, low != high)?;
    let (part, whole) = ((x - &low) * BigDecimal::from(count), high - low);
    if part.signum() == -whole.signum() {
        return Ok(0);
    }
    let [part, whole] = [part, whole].map(|it| it.with_scale(FREE_SCALE.into()));
    Ok(cut_quotient(&part, &whole, 0)?.to_i64().unwrap_or(count).min(count) + 1)
}

/// PostgreSQL keeps digits in groups of four, and picks a quotient's scale by the leading groups.
fn quotient(x: &BigDecimal, y: &BigDecimal) -> Result<BigDecimal> {
    let leading = |number: &BigDecimal| {
        let weight = if number.is_zero() { 0 } else { number.order_of_magnitude().div_euclid(4) };
        (
            weight,
            number
                .abs()
                .with_scale_round(-4 * weight, RoundingMode::Down)
                .into_bigint_and_exponent()
                .0,
        )
    };
    let ((x_weight, x_group), (y_weight, y_group)) = (leading(x), leading(y));
    let weight = x_weight - y_weight - i64::from(x_group <= y_group);
    let own = [x, y].map(|it| it.normalized().fractional_digit_count());
    let scale = (QUOTIENT_DIGITS - 4 * weight).max(own[0]).max(own[1]).clamp(0, FREE_SCALE.into());
    Ok(cut_quotient(x, y, scale + 1)?.with_scale_round(scale, RoundingMode::HalfUp))
}

pub fn rounded(x: &BigDecimal, places: i64, mode: RoundingMode) -> BigDecimal {
    x.with_scale_round(places.clamp(-400, 400), mode)
}

/// A double has 15 digits that can be trusted.
fn trusted_digits(x: f64) -> Option<BigDecimal> {
    format!("{x:.14e}").parse().ok()
}

fn real_rounded(x: f64, places: i64, mode: RoundingMode) -> f64 {
    match trusted_digits(x) {
        Some(digits) if places < digits.fractional_digit_count() => {
            to_real(&rounded(&digits, places, mode))
        }
        _ => x,
    }
}

pub fn of_real(x: f64) -> Result<BigDecimal> {
    fitting(trusted_digits(x).ok_or_else(|| advice::unreadable(&reals::text(x), "a numeric"))?)
}

pub fn to_real(x: &BigDecimal) -> f64 {
    let (digits, scale) = x.as_bigint_and_exponent();
    format!("{digits}e{}", -scale).parse().expect("it is written as a number")
}

pub fn parse(text: &str) -> Result<BigDecimal> {
    if text.len() > MAX_TEXT_BYTES || text.trim_ascii().parse::<f64>().is_err() {
        return Err(advice::unreadable(text, "a number"));
    }
    fitting(parsed(text, "a number")?)
}

impl Call<'_> {
    /// `CAST(value AS numeric(precision, scale))`, where a precision of 0 stands for none.
    pub fn cast_numeric(
        &self,
        value: Value,
        precision: i64,
        scale: i64,
        mode: Mode,
    ) -> Result<Expr> {
        let own = scale_of(&value.data_type).filter(|_| value.of != Type::Unknown);
        if let Some(Expr::Literal(exact @ ScalarValue::Decimal128(..), _)) =
            value.text().map(literal).filter(|_| precision == 0)
        {
            return Ok(lit(exact));
        }
        let number = self.cast(value, &numeric(own), mode)?.expr;
        if precision == 0 {
            return Ok(number);
        }
        let number = self.to("ROUND", [number, lit(scale)])?;
        let number = match mode {
            Mode::Tried => {
                let limit = literal(&format!("1e{}", precision - scale));
                let fits = self.to("<", [self.to("abs", [number.clone()])?, limit])?;
                datafusion::logical_expr::when(fits, number).end()?
            }
            _ => self.to("FIT", [number, lit(precision - scale)])?,
        };
        Ok(self
            .cast(self.value(number)?, &numeric(i8::try_from(scale.max(0)).ok()), Mode::Implicit)?
            .expr)
    }
}
