//! Reads stored values as a declared type. A value fits only if the type has room for all of it.

use super::{Declaration, DeclaredType};
use crate::cells::text_of;
use crate::dialect::FREE_SCALE;
use crate::dialect::time::{self, DAY, SECOND};
use bigdecimal::BigDecimal;
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::i256;
use std::borrow::Cow;
use std::sync::Arc;
use tidewater_model::ValueRef;
use tidewater_schema::TimeUnit;

/// SQLite computes with doubles, so `100.10 - 100` is stored as 0.09999999999999432. A real still
/// fits a numeric if it is off by no more than this share of the numeric's last place.
const ROUNDING_ERROR: f64 = 1e-8;
/// A large real has a larger error, up to this share.
const MOST_ROUNDING_ERROR: f64 = 1e-3;
/// The digits that a numeric with no fixed scale has room for, before the point.
const FREE_DIGITS: i32 = 30;
/// No type has room for more, and work on them grows with the square of their count.
const MOST_DIGITS: usize = 400;
/// The start of 1970 as a Julian day, in milliseconds.
const JULIAN_EPOCH_MILLIS: i128 = 210_866_760_000_000;

/// Gives NULL for each value that doesn't fit. The caller must tell those from real NULLs.
pub fn convert<'a>(to: Declaration, values: impl Iterator<Item = ValueRef<'a>>) -> ArrayRef {
    match to.of {
        DeclaredType::Boolean => Arc::new(BooleanArray::from_iter(
            values.map(|it| integer(it).filter(|n| matches!(n, 0 | 1)).map(|n| n == 1)),
        )),
        DeclaredType::Bigint => Arc::new(Int64Array::from_iter(values.map(integer))),
        DeclaredType::Double => Arc::new(Float64Array::from_iter(values.map(real))),
        DeclaredType::Text => Arc::new(StringViewArray::from_iter(values.map(text))),
        DeclaredType::Bytea => Arc::new(BinaryViewArray::from_iter(values.map(|it| match it {
            ValueRef::Blob(bytes) => Some(bytes),
            _ => None,
        }))),
        DeclaredType::Date => Arc::new(Date32Array::from_iter(values.map(|it| {
            let (clock, _) = moment(it, to.unit)?;
            (clock % DAY == 0).then(|| time::day_of(clock))
        }))),
        DeclaredType::Timestamp | DeclaredType::Timestamptz => {
            let instants = values.map(|it| Some(moment(it, to.unit)?.1));
            Arc::new(
                TimestampMicrosecondArray::from_iter(instants).with_data_type(to.of.data_type()),
            )
        }
        DeclaredType::Numeric { precision, scale } => {
            let limit = 10u128.pow(precision.into());
            let digits = values.map(|it| scaled(it, scale).filter(|n| n.unsigned_abs() < limit));
            Arc::new(Decimal128Array::from_iter(digits).with_data_type(to.of.data_type()))
        }
        DeclaredType::FreeNumeric => Arc::new(
            Decimal256Array::from_iter(values.map(free_numeric)).with_data_type(to.of.data_type()),
        ),
    }
}

/// Text that spells a number is from before a retype, and counts as that number.
fn number(value: ValueRef<'_>) -> Option<ValueRef<'_>> {
    let ValueRef::Text(text) = value else { return Some(value) };
    let text = str::from_utf8(text).ok()?.trim_ascii();
    let real = || text.parse().ok().filter(|x: &f64| x.is_finite()).map(ValueRef::Real);
    text.parse().ok().map(ValueRef::Integer).or_else(real)
}

fn integer(value: ValueRef<'_>) -> Option<i64> {
    match number(value)? {
        ValueRef::Integer(n) => Some(n),
        _ if let ValueRef::Text(text) = value => exact_digits(text, 0)?.to_i128()?.try_into().ok(),
        ValueRef::Real(x) if x.fract() == 0.0 => i64::try_from(x as i128).ok(),
        _ => None,
    }
}

fn real(value: ValueRef<'_>) -> Option<f64> {
    match number(value)? {
        ValueRef::Integer(n) => Some(n as f64).filter(|x| *x as i128 == i128::from(n)),
        ValueRef::Real(x) => Some(x),
        _ => None,
    }
}

/// A number is from before a retype, and counts as its digits.
fn text(value: ValueRef<'_>) -> Option<Cow<'_, str>> {
    match value {
        ValueRef::Text(bytes) => str::from_utf8(bytes).ok().map(Cow::from),
        ValueRef::Blob(_) => None,
        _ => text_of(value),
    }
}

/// The time on the value's own clock, and the instant that it is. Both are in microseconds.
fn moment(value: ValueRef<'_>, unit: Option<TimeUnit>) -> Option<(i64, i64)> {
    if let ValueRef::Text(text) = value
        && let Ok(times) = time::parse::timestamp(str::from_utf8(text).ok()?)
    {
        return Some(times);
    }
    let (unit, number) = (unit?, number(value)?);
    let times = |factor: i64| match number {
        ValueRef::Integer(n) => Some(i128::from(n) * i128::from(factor)),
        ValueRef::Real(x) => Some((x * factor as f64).round() as i128),
        _ => None,
    };
    let micros = match unit {
        TimeUnit::Seconds => times(SECOND)?,
        TimeUnit::Milliseconds => times(1000)?,
        TimeUnit::Microseconds => times(1)?,
        // SQLite keeps these to the millisecond.
        TimeUnit::JulianDays => {
            times(DAY / 1000)?.checked_sub(JULIAN_EPOCH_MILLIS)?.checked_mul(1000)?
        }
    };
    time::checked(micros).ok().map(|at| (at, at))
}

/// The number in units of its last place.
fn scaled(value: ValueRef<'_>, scale: u8) -> Option<i128> {
    let one = 10i128.pow(scale.into());
    let x = match number(value)? {
        ValueRef::Integer(n) => return Some(i128::from(n) * one),
        _ if let ValueRef::Text(text) = value => {
            return exact_digits(text, scale.into())?.to_i128();
        }
        ValueRef::Real(x) => x,
        _ => return None,
    };
    let units = x * one as f64;
    let allowed = (4.0 * f64::EPSILON * units.abs()).clamp(ROUNDING_ERROR, MOST_ROUNDING_ERROR);
    // Up to here the product's own error is far less than a unit.
    if units.abs() < 1e12 {
        return ((units - units.round()).abs() <= allowed).then(|| units.round() as i128);
    }
    exact_digits(format!("{x:e}").as_bytes(), scale.into())?.to_i128()
}

fn free_numeric(value: ValueRef<'_>) -> Option<i256> {
    match number(value)? {
        ValueRef::Integer(n) => i256::from(n).checked_mul(10i128.pow(FREE_SCALE as u32).into()),
        ValueRef::Real(x) if x.abs() >= 10f64.powi(FREE_DIGITS) => None,
        _ if let ValueRef::Text(text) = value => exact_digits(text, FREE_SCALE.into()),
        // No two numbers of 15 digits are the same double, so these are its shortest digits.
        ValueRef::Real(x) if x.abs() < 1e9 && (x * 1e6).round() / 1e6 == x => {
            i256::from((x * 1e6).round() as i64)
                .checked_mul(10i128.pow(FREE_SCALE as u32 - 6).into())
        }
        ValueRef::Real(x) => exact_digits(format!("{x:e}").as_bytes(), FREE_SCALE.into()),
        _ => None,
    }
}

/// The number that the text spells, in units of the last of `scale` places.
fn exact_digits(text: &[u8], scale: i64) -> Option<i256> {
    let text = str::from_utf8(text).ok()?.trim_ascii();
    let spelled: BigDecimal = Some(text).filter(|it| it.len() <= MOST_DIGITS)?.parse().ok()?;
    if spelled.fractional_digit_count().unsigned_abs() > MOST_DIGITS as u64 {
        return None;
    }
    let fitted = Some(spelled.with_scale(scale)).filter(|it| *it == spelled)?;
    i256::from_string(&fitted.into_bigint_and_exponent().0.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;
    use ValueRef::{Blob, Integer, Real, Text};
    use datafusion::arrow::util::display::array_value_to_string;

    fn read(declared: &str, unit: Option<TimeUnit>, value: ValueRef<'_>) -> Option<String> {
        let to = Declaration { of: DeclaredType::of(declared).unwrap(), unit };
        let array = convert(to, [value].into_iter());
        array.is_valid(0).then(|| array_value_to_string(&array, 0).unwrap())
    }

    #[test]
    fn a_number_fits_only_with_all_of_its_digits() {
        for (declared, value, expected) in [
            ("DECIMAL(12,2)", Real(19.99), Some("19.99")),
            ("DECIMAL(12,2)", Integer(20), Some("20.00")),
            ("DECIMAL(12,2)", Real(0.1 + 0.2), Some("0.30")),
            ("DECIMAL(12,2)", Real(100.10 - 100.0), Some("0.10")),
            ("DECIMAL(12,2)", Real(19.999), None),
            ("DECIMAL(12,2)", Real(1e-9), None),
            ("DECIMAL(12,2)", Real(f64::INFINITY), None),
            ("DECIMAL(12,2)", Integer(10_000_000_000), None),
            ("DECIMAL(12,2)", Text(b""), None),
            ("DECIMAL(18,2)", Real(12345678901234.56), Some("12345678901234.56")),
            ("DECIMAL(18,2)", Real(12345678901234.567), None),
            ("DECIMAL(38,18)", Real(0.1), Some("0.100000000000000000")),
            ("DECIMAL(38,18)", Real(1e300), None),
            ("DECIMAL(38,18)", Text(b"1234.123456789012345678"), Some("1234.123456789012345678")),
            ("DECIMAL(20,2)", Text(b"12345678901234567.89"), Some("12345678901234567.89")),
            ("DECIMAL(20,2)", Text(b"1e-999999999"), None),
            ("INTEGER", Text(b"9007199254740993.0"), Some("9007199254740993")),
            ("INTEGER", Text(b"9007199254740992.5"), None),
            ("DECIMAL", Real(1e-40), None),
            ("DECIMAL", Real(-0.5), Some("-0.500000000000000000000000000000000000")),
            ("INTEGER", Real(1.5), None),
            ("REAL", Integer((1 << 53) + 1), None),
            ("BOOLEAN", Integer(2), None),
            ("TEXT", Text(b"\xff"), None),
            ("TEXT", Blob(b"a"), None),
        ] {
            assert_eq!(read(declared, None, value).as_deref(), expected, "{value:?} as {declared}");
        }
    }

    #[test]
    fn a_number_is_a_time_only_in_the_unit_that_was_stated() {
        let at = Some("2027-01-05T14:03:00");
        for (unit, value, expected) in [
            (None, Text(b"2027-01-05T16:03:00.000+02:00"), at),
            (None, Integer(1_799_157_780), None),
            (Some(TimeUnit::Seconds), Integer(1_799_157_780), at),
            (Some(TimeUnit::Seconds), Integer(1_799_157_780_000), None),
            (Some(TimeUnit::Milliseconds), Integer(1_799_157_780_000), at),
            (Some(TimeUnit::JulianDays), Real(2461411.0854166667), at),
            (Some(TimeUnit::JulianDays), Real(f64::NEG_INFINITY), None),
        ] {
            assert_eq!(read("DATETIME", unit, value).as_deref(), expected, "{value:?} in {unit:?}");
        }
        assert_eq!(read("DATE", None, Text(b"2027-01-05T00:00:00Z")).unwrap(), "2027-01-05");
        assert_eq!(read("DATE", None, Text(b"2027-01-05 14:03:00")), None);
    }
}
