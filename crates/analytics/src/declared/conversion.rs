//! Reads stored values as a declared type. A value fits only if the type has room for all of it.

use super::{Declaration, DeclaredType};
use crate::cells::text_of;
use crate::dialect::FREE_SCALE;
use crate::dialect::time::{self, DAY, SECOND};
use bigdecimal::{BigDecimal, RoundingMode};
use datafusion::arrow::array::*;
use datafusion::arrow::datatypes::i256;
use rusqlite::Connection;
use std::borrow::Cow;
use std::cell::LazyCell;
use std::sync::Arc;
use tidewater_model::ValueRef;
use tidewater_schema::TimeUnit;

/// SQLite computes with doubles, so `100.10 - 100` is stored as 0.09999999999999432, and a running total
/// drifts further. A real still fits a numeric if it is off by less than a unit, this many places after
/// the numeric's last.
const SLACK_PLACES: i64 = 3;
/// Under the first rules it could be off by this share of the last place, or by a few of its own last bits.
const FIRST_SLACK: f64 = 1e-8;
/// The digits that a numeric with no fixed scale has room for, before the point.
const FREE_DIGITS: i32 = 30;
/// No type has room for more, and work on them grows with the square of their count.
const MOST_DIGITS: usize = 400;
/// The start of 1970 as a Julian day, in milliseconds.
const JULIAN_EPOCH_MILLIS: i128 = 210_866_760_000_000;
/// A count of seconds or of Julian days lands this close to the start of 1970, if it is read in too fine a unit.
const NEAR_THE_EPOCH: i64 = 60 * DAY;
/// From 1800 to 2200. A count that is read in too coarse a unit lands outside.
const LIKELY: std::ops::Range<i64> = -62_091 * DAY..84_006 * DAY;
/// How JavaScript and Java write their greatest times, which stand for "no end".
const ENDLESS: [&str; 3] = ["+275760-09-13", "+999999999-12-31", "+1000000000-12-31"];
/// JavaScript's, in microseconds.
const ENDLESS_COUNT: i128 = 8_640_000_000_000_000_000;

/// Gives NULL for each value that doesn't fit. The caller must tell those from real NULLs.
pub fn convert<'a>(to: Declaration, values: impl Iterator<Item = ValueRef<'a>>) -> ArrayRef {
    let is_revised = to.revision.is_some();
    match to.of {
        DeclaredType::Boolean => Arc::new(BooleanArray::from_iter(
            values.map(|it| integer(it).filter(|n| matches!(n, 0 | 1)).map(|n| n == 1)),
        )),
        DeclaredType::Bigint => Arc::new(Int64Array::from_iter(values.map(integer))),
        DeclaredType::Double => Arc::new(Float64Array::from_iter(values.map(real))),
        DeclaredType::Text if to.is_json() => {
            let sqlite = LazyCell::new(Connection::open_in_memory);
            Arc::new(StringViewArray::from_iter(values.map(|it| match it {
                ValueRef::Blob(bytes) => binary_json(sqlite.as_ref().ok()?, bytes).map(Cow::from),
                ValueRef::Real(f64::INFINITY) => Some("9e999".into()),
                ValueRef::Real(f64::NEG_INFINITY) => Some("-9e999".into()),
                other => text(other),
            })))
        }
        DeclaredType::Text => Arc::new(StringViewArray::from_iter(values.map(text))),
        DeclaredType::Bytea => Arc::new(BinaryViewArray::from_iter(values.map(|it| match it {
            ValueRef::Blob(bytes) => Some(bytes),
            _ => None,
        }))),
        DeclaredType::Date => Arc::new(Date32Array::from_iter(values.map(|it| {
            let (clock, _) = moment(it, to)?;
            let is_endless = is_revised && clock == time::RANGE.end - 1;
            (clock % DAY == 0 || is_endless).then(|| time::day_of(clock))
        }))),
        DeclaredType::Timestamp | DeclaredType::Timestamptz => {
            let instants = values.map(|it| Some(moment(it, to)?.1));
            Arc::new(
                TimestampMicrosecondArray::from_iter(instants).with_data_type(to.of.data_type()),
            )
        }
        DeclaredType::Numeric { precision, scale } => {
            let limit = 10u128.pow(precision.into());
            let digits =
                values.map(|it| scaled(it, scale, is_revised).filter(|n| n.unsigned_abs() < limit));
            Arc::new(Decimal128Array::from_iter(digits).with_data_type(to.of.data_type()))
        }
        DeclaredType::FreeNumeric => {
            let usual = |value| {
                let scale = to.usual_scale()?;
                let unit = i256::from(10).checked_pow(FREE_SCALE as u32 - u32::from(scale))?;
                i256::from(scaled(value, scale, true)?).checked_mul(unit)
            };
            let digits = values.map(|it| usual(it).or_else(|| free_numeric(it, is_revised)));
            Arc::new(Decimal256Array::from_iter(digits).with_data_type(to.of.data_type()))
        }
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

/// The text of what SQLite's `jsonb` has made.
fn binary_json(sqlite: &Connection, bytes: &[u8]) -> Option<String> {
    let mut statement = sqlite.prepare_cached("SELECT json(?1) WHERE json_valid(?1, 9)").ok()?;
    statement.query_row([bytes], |row| row.get(0)).ok()
}

/// The time on the value's own clock, and the instant that it is. Both are in microseconds.
fn moment(value: ValueRef<'_>, to: Declaration) -> Option<(i64, i64)> {
    if let ValueRef::Text(text) = value {
        let text = str::from_utf8(text).ok()?;
        let extreme = || to.revision.and_then(|_| extreme_moment(text));
        if let Some(times) = time::parse::timestamp(text).ok().or_else(extreme) {
            return Some(times);
        }
    }
    of_count(number(value)?, to).map(|at| (at, at))
}

/// In a column that has had several units, a number may be in any of them, whoever last wrote its row.
/// It doesn't fit if the unit that it should have gives a strange time, and another gives a likely one.
fn of_count(number: ValueRef<'_>, to: Declaration) -> Option<i64> {
    let end = i128::from(time::RANGE.end);
    let read_in = |unit| match counted(number, unit)? {
        it if to.revision.is_some() && [end, ENDLESS_COUNT].contains(&it) => {
            Some(time::RANGE.end - 1)
        }
        micros => time::checked(micros).ok(),
    };
    let is_near_epoch = |at: i64| at != 0 && at.abs() <= NEAR_THE_EPOCH;
    let is_likely =
        |at: &i64| (LIKELY.contains(at) && !is_near_epoch(*at)) || *at >= time::RANGE.end - DAY;
    let mut likely = to.other_units().filter_map(read_in).filter(is_likely);
    let Some(at) = read_in(to.unit?) else {
        // Its own unit is ruled out.
        return likely.next().filter(|_| likely.next().is_none());
    };
    let has_likely_unit = || TimeUnit::ALL.into_iter().filter_map(read_in).any(|it| is_likely(&it));
    let is_strange = !is_likely(&at)
        && (likely.next().is_some()
            || (to.is_in_doubt() && is_near_epoch(at) && has_likely_unit()));
    (!is_strange).then_some(at)
}

/// A library's least or greatest time, which its digits or its offset take past the years that there are.
/// It counts as the first or the last microsecond.
fn extreme_moment(text: &str) -> Option<(i64, i64)> {
    let (first, last) = (time::RANGE.start, time::RANGE.end - 1);
    if ENDLESS.iter().any(|it| text.starts_with(it)) {
        return Some((last, last));
    }
    let (day, rest) = text.split_at_checked("9999-12-31".len())?;
    let start = time::parse::day(day).ok()?;
    let (clock, instant) = time::parse::timestamp(&format!("1970-01-01{rest}")).ok()?;
    Some(((start + clock).clamp(first, last), (start + instant).clamp(first, last)))
}

/// The microseconds since the start of 1970.
fn counted(number: ValueRef<'_>, unit: TimeUnit) -> Option<i128> {
    let times = |factor: i64| match number {
        ValueRef::Integer(n) => Some(i128::from(n) * i128::from(factor)),
        ValueRef::Real(x) => Some((x * factor as f64).round() as i128),
        _ => None,
    };
    match unit {
        TimeUnit::Seconds => times(SECOND),
        TimeUnit::Milliseconds => times(1000),
        TimeUnit::Microseconds => times(1),
        // SQLite keeps these to the millisecond.
        TimeUnit::JulianDays => {
            times(DAY / 1000)?.checked_sub(JULIAN_EPOCH_MILLIS)?.checked_mul(1000)
        }
    }
}

/// The number in units of its last place.
fn scaled(value: ValueRef<'_>, scale: u8, is_revised: bool) -> Option<i128> {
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
    let slack = 1.0 / 10f64.powi(SLACK_PLACES as i32);
    let allowed = match is_revised {
        true => slack,
        false => (4.0 * f64::EPSILON * units.abs()).clamp(FIRST_SLACK, slack),
    };
    // Up to here the product's own error is far less than a unit.
    if units.abs() < 1e12 {
        return ((units - units.round()).abs() <= allowed).then(|| units.round() as i128);
    }
    digits_of_real(x, scale.into(), is_revised)?.to_i128()
}

fn free_numeric(value: ValueRef<'_>, is_revised: bool) -> Option<i256> {
    match number(value)? {
        ValueRef::Integer(n) => i256::from(n).checked_mul(10i128.pow(FREE_SCALE as u32).into()),
        ValueRef::Real(x) if x.abs() >= 10f64.powi(FREE_DIGITS) => None,
        _ if let ValueRef::Text(text) = value => exact_digits(text, FREE_SCALE.into()),
        // No two numbers of 15 digits are the same double, so these are its shortest digits.
        ValueRef::Real(x) if x.abs() < 1e9 && (x * 1e6).round() / 1e6 == x => {
            i256::from((x * 1e6).round() as i64)
                .checked_mul(10i128.pow(FREE_SCALE as u32 - 6).into())
        }
        ValueRef::Real(x) => digits_of_real(x, FREE_SCALE.into(), is_revised),
        _ => None,
    }
}

/// A real's shortest digits, in units of the last of `scale` places.
fn digits_of_real(x: f64, scale: i64, has_slack: bool) -> Option<i256> {
    let spelled: BigDecimal = format!("{x:e}").parse().ok()?;
    let rounded = spelled.with_scale_round(scale, RoundingMode::HalfUp);
    let slack = BigDecimal::new(u8::from(has_slack).into(), scale + SLACK_PLACES);
    let fitted = Some(rounded).filter(|it| (it - &spelled).abs() <= slack)?;
    i256::from_string(&fitted.into_bigint_and_exponent().0.to_string())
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
        shown(Declaration { unit, ..DeclaredType::of(declared).unwrap().into() }, value)
    }

    fn shown(to: Declaration, value: ValueRef<'_>) -> Option<String> {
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
    fn sound_data_fits_under_the_revised_rules() {
        let total = |start: f64| (0..400).fold(start, |total, _| total + 19.99);
        let end = Some("9999-12-31T23:59:59.999999");
        for (declared, value, expected) in [
            ("DECIMAL(12,2)", Real(total(100_000.0)), Some("107996.00")),
            ("DECIMAL(12,2)", Real(total(-7996.0)), Some("0.00")),
            ("DECIMAL(18,2)", Real(20_000_000_000.1 + 0.2), Some("20000000000.30")),
            ("DECIMAL(18,2)", Real(12345678901234.56), Some("12345678901234.56")),
            ("DECIMAL(18,2)", Real(12345678901234.567), None),
            ("DECIMAL(12,2)", Real(19.999), None),
            ("DECIMAL(12,2)", Real(19.9999), None),
            ("DECIMAL", Real(1e-40), Some("0.000000000000000000000000000000000000")),
            ("DATETIME", Text(b"9999-12-31 23:59:59.9999999"), end),
            ("DATETIME", Text(b"9999-12-31T23:59:59.999999999Z"), end),
            ("DATETIME", Text(b"9999-12-31T23:59:59-05:00"), end),
            ("DATETIME", Text(b"+275760-09-13T00:00:00.000Z"), end),
            ("DATETIME", Text(b"0001-01-01T00:00:00+01:00"), Some("0001-01-01T00:00:00")),
            ("DATETIME", Text(b"9999-12-31 25:00"), None),
            ("DATE", Text(b"9999-12-31 23:59:59.9999999"), Some("9999-12-31")),
        ] {
            let to = Declaration::from(DeclaredType::of(declared).unwrap()).revised();
            assert_eq!(shown(to, value).as_deref(), expected, "{value:?} as {declared}");
        }
        for (value, expected) in [
            (Integer(12), Some("12")),
            (Real(1.5), Some("1.5")),
            (Blob(b"\x2b\x131"), Some("[1]")),
            (Blob(b"\xff"), None),
        ] {
            assert_eq!(shown(Declaration::json(), value).as_deref(), expected, "{value:?}");
        }
    }

    #[test]
    fn a_number_that_makes_sense_only_in_an_earlier_unit_does_not_fit() {
        let to =
            Declaration { unit: Some(TimeUnit::Milliseconds), ..DeclaredType::Timestamp.into() };
        let read = |n| shown(to.with_units([TimeUnit::Seconds]), Integer(n));
        assert_eq!(read(1_799_157_780), None);
        assert_eq!(read(1_799_157_780_000).unwrap(), "2027-01-05T14:03:00");
        let in_seconds = Declaration { unit: Some(TimeUnit::Seconds), ..to };
        let earlier = |n| shown(in_seconds.with_units([TimeUnit::Milliseconds]), Integer(n));
        assert_eq!(earlier(1_799_157_780_000).unwrap(), "2027-01-05T14:03:00");
        assert_eq!(earlier(170_812_800_000), None);
        assert_eq!(earlier(253_402_214_400).unwrap(), "9999-12-31T00:00:00");
        assert_eq!(read(0).unwrap(), "1970-01-01T00:00:00");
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
