//! Arithmetic on integers and doubles.

use super::{built, native, unchanged};
use crate::dialect::advice;
use crate::dialect::binder::exprs;
use crate::dialect::casts::parsed;
use crate::dialect::kernel::computed;
use crate::dialect::overloads::Overload;
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, exec_err};
use datafusion::logical_expr::{Expr, lit};
use std::f64::consts::PI;

pub fn all() -> Vec<Overload> {
    let built = built! {
        "+" | "-" | "*" | "/" | "%" | "&" | "|"(Bigint, Bigint) = native;
        "+" | "-" | "*"(Double, Double) = native;
        "-"(Bigint) = |_, values| Ok(Expr::Negative(exprs(values).remove(0).into()));
        "round" | "trunc" | "floor" | "ceil" | "ceiling"(Bigint) = |call, values| {
            unchanged(call, vec![call.passed_as(values[0].clone(), crate::dialect::types::Type::Double)?])
        };
        "ceiling"(Double) = |call, values| call.to("ceil", exprs(values));
        "pow" | "^"(Double, Double) = |call, values| call.to("power", exprs(values));
        "log"(Double) = |call, values| call.to("log10", exprs(values));
        "mod"(Any, Any) = |call, values| call.to("%", exprs(values));
        "pi"() = |_, _| Ok(lit(PI));
    };
    let computed = computed! {
        "-"(x: Double) -> Double = -x;
        "/"(x: Double, y: Double) -> Double = x / divisor(y)?;
        "%"(x: Double, y: Double) -> Double = x % divisor(y)?;
        "~"(n: Bigint) -> Bigint = !n;
        "<<"(n: Bigint, by: Bigint) -> Bigint = n << bits(by)?;
        ">>"(n: Bigint, by: Bigint) -> Bigint = n >> bits(by)?;
        "abs"(x: Double) -> Double = x.abs();
        "abs"(n: Bigint) -> Bigint = n.checked_abs().ok_or_else(overflow)?;
        "sign"(x: Double) -> Double = f64::from(i8::from(x > 0.0) - i8::from(x < 0.0));
        "round"(x: Double) -> Double = x.round_ties_even();
        "trunc"(x: Double) -> Double = x.trunc();
        "floor"(x: Double) -> Double = x.floor();
        "ceil"(x: Double) -> Double = x.ceil();
        "gcd"(a: Bigint, b: Bigint) -> Bigint = i64::try_from(gcd(a, b)).map_err(|_| overflow())?;
        "lcm"(a: Bigint, b: Bigint) -> Bigint =
            i64::try_from((i128::from(a) * i128::from(b)).abs() / i128::from(gcd(a, b).max(1))).map_err(|_| overflow())?;
        "FACTORIAL"(n: Bigint) -> Bigint = {
            within(n as f64, n >= 0, "factorial")?;
            (1..=n).try_fold(1, i64::checked_mul).ok_or_else(overflow)?
        };
        "sqrt"(x: Double) -> Double = defined(x.sqrt(), x, "sqrt")?;
        "cbrt"(x: Double) -> Double = x.cbrt();
        "exp"(x: Double) -> Double = defined(x.exp(), x, "exp")?;
        "ln"(x: Double) -> Double = defined(x.ln(), x, "ln")?;
        "log10"(x: Double) -> Double = defined(x.log10(), x, "log10")?;
        "log2"(x: Double) -> Double = defined(x.log2(), x, "log2")?;
        "log"(base: Double, x: Double) -> Double =
            defined(x.log10(), x, "log")? / divisor(defined(base.log10(), base, "log")?)?;
        "power"(x: Double, y: Double) -> Double = defined(x.powf(y), x + y, "power")?;
        "degrees"(x: Double) -> Double = x / (PI / 180.0);
        "radians"(x: Double) -> Double = x * (PI / 180.0);
        "sin"(x: Double) -> Double = x.sin();
        "cos"(x: Double) -> Double = x.cos();
        "tan"(x: Double) -> Double = x.tan();
        "cot"(x: Double) -> Double = 1.0 / x.tan();
        "asin"(x: Double) -> Double = defined(x.asin(), x, "asin")?;
        "acos"(x: Double) -> Double = defined(x.acos(), x, "acos")?;
        "atan"(x: Double) -> Double = x.atan();
        "atan2"(y: Double, x: Double) -> Double = y.atan2(x);
        "sinh"(x: Double) -> Double = x.sinh();
        "cosh"(x: Double) -> Double = x.cosh();
        "tanh"(x: Double) -> Double = x.tanh();
        "asinh"(x: Double) -> Double = x.asinh();
        "acosh"(x: Double) -> Double = defined(x.acosh(), x, "acosh")?;
        "atanh"(x: Double) -> Double = within(x, x.abs() <= 1.0, "atanh")?.atanh();
        "isnan"(x: Double) -> Boolean = x.is_nan();
        "width_bucket"(x: Double, low: Double, high: Double, count: Bigint) -> Bigint = {
            check_buckets(count, low != high)?;
            let place = count as f64 * (x - low) / (high - low);
            (place.floor() + 1.0).clamp(0.0, count as f64 + 1.0) as i64
        };
        "PLACE OF"(fraction: Double, count: Bigint) -> Bigint = ((share(fraction)? * count as f64).ceil() as i64).max(1);
        "PLACE BELOW"(fraction: Double, count: Bigint) -> Bigint = rank(fraction, count)?.floor() as i64 + 1;
        "PLACE ABOVE"(fraction: Double, count: Bigint) -> Bigint = rank(fraction, count)?.ceil() as i64 + 1;
        "INTERPOLATE"(below: Double, above: Double, fraction: Double, count: Bigint) -> Double =
            if below == above { below } else { below + rank(fraction, count)?.fract() * (above - below) };
    };
    computed.into_iter().chain(built).collect()
}

pub fn overflow() -> DataFusionError {
    exec_datafusion_err!("integer overflow: use CAST(c AS DOUBLE) to go further")
}

pub fn divisor(x: f64) -> Result<f64> {
    if x == 0.0 { exec_err!("division by zero: divide by nullif(c, 0) to get NULL") } else { Ok(x) }
}

pub fn check_buckets(count: i64, has_width: bool) -> Result<()> {
    within(count as f64, count > 0 && count < i64::MAX && has_width, "width_bucket").map(drop)
}

fn within(x: f64, is_allowed: bool, function: &str) -> Result<f64> {
    if is_allowed { Ok(x) } else { exec_err!("{function} has no answer for {}", text(x)) }
}

/// A finite argument must give a finite answer.
fn defined(answer: f64, argument: f64, function: &str) -> Result<f64> {
    within(argument, answer.is_finite() || !argument.is_finite(), function).and(Ok(answer))
}

fn bits(count: i64) -> Result<i64> {
    within(count as f64, (0..64).contains(&count), "a shift").and(Ok(count))
}

fn share(fraction: f64) -> Result<f64> {
    within(fraction, (0.0..=1.0).contains(&fraction), "a percentile")
}

/// Where a percentile lies among sorted values, from 0.
pub fn rank(fraction: f64, count: i64) -> Result<f64> {
    Ok(share(fraction)? * (count - 1) as f64)
}

fn gcd(a: i64, b: i64) -> u64 {
    let (mut a, mut b) = (a.unsigned_abs(), b.unsigned_abs());
    while b != 0 {
        (a, b) = (b, a % b);
    }
    a
}

/// A double that has no fraction, as an integer.
pub fn whole(x: f64) -> Result<i64> {
    (i64::MIN as f64..i64::MAX as f64).contains(&x).then_some(x as i64).ok_or_else(overflow)
}

pub fn parse(text: &str) -> Result<f64> {
    let x: f64 = parsed(text, "a number")?;
    let has_overflowed = x.is_infinite() && text.contains(|it: char| it.is_ascii_digit());
    if has_overflowed { Err(advice::unreadable(text, "a double")) } else { Ok(x) }
}

/// The fewest digits that give the double back.
pub fn text(x: f64) -> String {
    let scientific = format!("{x:e}");
    match scientific.split_once('e').map(|(digits, power)| (digits, power.parse().unwrap_or(0i32)))
    {
        Some((_, -4..15)) => x.to_string(),
        Some((digits, power)) => format!("{digits}e{power:+03}"),
        None => scientific.replace("inf", "Infinity"),
    }
}
