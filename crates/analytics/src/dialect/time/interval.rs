//! Intervals: months, days and microseconds, kept apart. To compare two, a month counts as 30 days
//! and a day as 24 hours.

use super::fields::Unit;
use super::{DAY, HOUR, MINUTE, SECOND, checked, civil, clock_text, of_civil, out_of_range};
use crate::dialect::advice::unreadable;
use crate::dialect::functions::reals::whole;
use datafusion::arrow::array::{ArrayRef, AsArray, BinaryArray, StringViewArray};
use datafusion::arrow::datatypes::{IntervalMonthDayNano, IntervalMonthDayNanoType};
use datafusion::common::{DataFusionError, Result};
use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

/// Its fields are wider than those that are stored, so adding two stored ones can't overflow.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Span {
    pub months: i64,
    pub days: i64,
    pub micros: i64,
}

impl From<IntervalMonthDayNano> for Span {
    fn from(it: IntervalMonthDayNano) -> Self {
        Self { months: it.months.into(), days: it.days.into(), micros: it.nanoseconds / 1000 }
    }
}

fn spans(array: &ArrayRef) -> Option<impl Iterator<Item = Option<Span>>> {
    Some(array.as_primitive_opt::<IntervalMonthDayNanoType>()?.iter().map(|it| it.map(Span::from)))
}

/// For an array of intervals, bytes that compare as they do.
pub fn interval_keys(array: &ArrayRef) -> Option<ArrayRef> {
    Some(Arc::new(spans(array)?.map(|it| it.map(Span::key)).collect::<BinaryArray>()))
}

/// For an array of intervals, their text.
pub fn interval_text(array: &ArrayRef) -> Option<ArrayRef> {
    Some(Arc::new(spans(array)?.map(|it| it.map(|it| it.to_string())).collect::<StringViewArray>()))
}

impl Span {
    pub fn stored(self) -> Result<IntervalMonthDayNano> {
        let fit = || {
            let (months, days) = (self.months.try_into().ok()?, self.days.try_into().ok()?);
            Some(IntervalMonthDayNano::new(months, days, self.micros.checked_mul(1000)?))
        };
        fit().ok_or_else(out_of_range)
    }

    pub fn of_micros(micros: i64) -> Self {
        Self { micros, ..Self::default() }
    }

    pub fn length(self) -> i128 {
        i128::from(self.months * 30 + self.days) * i128::from(DAY) + i128::from(self.micros)
    }

    fn key(self) -> [u8; 16] {
        (self.length() ^ i128::MIN).to_be_bytes()
    }

    /// Its key and then its fields, so that the least or greatest of such bytes can be unpacked.
    pub fn packed(self) -> Vec<u8> {
        [
            &self.key()[..],
            [self.months, self.days, self.micros].map(i64::to_be_bytes).as_flattened(),
        ]
        .concat()
    }

    pub fn unpacked(bytes: &[u8]) -> Option<Self> {
        let &[_, _, months, days, micros] = bytes.as_chunks().0 else { return None };
        let [months, days, micros] = [months, days, micros].map(i64::from_be_bytes);
        Some(Self { months, days, micros })
    }

    pub fn negated(self) -> Self {
        Self { months: -self.months, days: -self.days, micros: -self.micros }
    }

    pub fn plus(self, other: Self) -> Self {
        Self {
            months: self.months + other.months,
            days: self.days + other.days,
            micros: self.micros + other.micros,
        }
    }

    /// A fraction of a month spills into days, and one of a day into the time.
    pub fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let near = |x: f64| (x * 1e6).round_ties_even() / 1e6;
        let (months, days) = (scale(self.months as f64), scale(self.days as f64));
        let spilled_days = near(months.fract() * 30.0);
        let seconds = near((days.fract() + spilled_days - spilled_days.trunc()) * 86_400.0);
        let days = days.trunc() + spilled_days.trunc() + (seconds / 86_400.0).trunc();
        let micros = (scale(self.micros as f64) + seconds % 86_400.0 * 1e6).round_ties_even();
        let [months, days, micros] =
            [months.trunc(), days, micros].map(|it| whole(it).map_err(|_| out_of_range()));
        Self { months: months?, days: days?, micros: micros? }.stored().map(Self::from)
    }

    pub fn added_to(self, mut at: i64) -> Result<i64> {
        if self.months != 0 {
            let months = jiff::Span::new().try_months(self.months);
            let local = civil(at)?;
            at =
                of_civil(months.and_then(|it| local.checked_add(it)).map_err(|_| out_of_range())?)?;
        }
        checked(i128::from(at) + Self { months: 0, ..self }.length())
    }

    pub fn between(at: i64, earlier: i64) -> Result<Self> {
        Ok(Self::of_micros(checked(at.into())? - checked(earlier.into())?).with_whole_days())
    }

    /// The difference of each field. Days are borrowed from the month of the earlier time.
    pub fn age(at: i64, earlier: i64) -> Result<Self> {
        if at < earlier {
            return Ok(Self::age(earlier, at)?.negated());
        }
        let (to, from) = (civil(at)?, civil(earlier)?);
        let micros = at.rem_euclid(DAY) - earlier.rem_euclid(DAY);
        let days = i64::from(to.day() - from.day()) - i64::from(micros < 0);
        let months = i64::from(to.year() - from.year()) * 12 + i64::from(to.month() - from.month());
        Ok(Self {
            months: months - i64::from(days < 0),
            days: days + if days < 0 { from.days_in_month().into() } else { 0 },
            micros: micros.rem_euclid(DAY),
        })
    }

    pub fn with_whole_days(self) -> Self {
        let (days, micros) = carried(self.days, self.micros, DAY);
        Self { days, micros, ..self }
    }

    pub fn with_whole_months(self) -> Self {
        let (months, days) = carried(self.months, self.days, 30);
        Self { months, days, ..self }
    }

    pub fn justified(self) -> Result<Self> {
        let (days, micros) = (self.length() / i128::from(DAY), self.length() % i128::from(DAY));
        let days = i64::try_from(days).map_err(|_| out_of_range())?;
        Ok(Self { months: days / 30, days: days % 30, micros: micros as i64 })
    }

    /// So many of a unit. The number is digits with at most a sign and a point.
    fn of_unit(number: &str, unit: Unit) -> Option<Self> {
        let at = number.find('.').unwrap_or(number.len());
        let sign = if number.starts_with('-') { -1.0 } else { 1.0 };
        number.parse::<f64>().ok()?;
        let count: i64 = if number[..at].ends_with(|it: char| it.is_ascii_digit()) {
            number[..at].parse().ok()?
        } else {
            0
        };
        let fraction = sign * format!("0{}", &number[at..]).parse::<f64>().ok()?;
        let round = |x: f64| x.round_ties_even() as i64;
        let of_days = |days: f64| Self {
            months: 0,
            days: days as i64,
            micros: round(days.fract() * DAY as f64),
        };
        let span = match (unit, unit.micros(), unit.months()) {
            (_, Some(size), _) => Self::of_micros(
                count.checked_mul(size)?.checked_add(round(fraction * size as f64))?,
            ),
            (Unit::Day | Unit::Week, ..) => {
                let size = if unit == Unit::Day { 1 } else { 7 };
                let spilled = of_days(fraction * size as f64);
                Self { days: count.checked_mul(size)?.checked_add(spilled.days)?, ..spilled }
            }
            (Unit::Month, ..) => Self { months: count, ..of_days(fraction * 30.0) },
            (Unit::Quarter, ..) | (_, _, None) => return None,
            (_, _, Some(size)) => Self {
                months: count.checked_mul(size)?.checked_add(round(fraction * size as f64))?,
                ..Self::default()
            },
        };
        span.stored().ok().map(Self::from)
    }

    fn of_clock(text: &str) -> Option<Self> {
        let parts: Vec<_> = text.trim_start_matches(['+', '-']).split(':').collect();
        let (hours, minutes, seconds) = match parts[..] {
            [hours, minutes] => (hours, minutes, "0"),
            [hours, minutes, seconds] => (hours, minutes, seconds),
            _ => return None,
        };
        let (hours, minutes) =
            (hours.parse::<u32>().ok()?, minutes.parse::<u8>().ok().filter(|it| *it < 60)?);
        let seconds = Self::of_unit(seconds, Unit::Second)
            .filter(|it| (0..=60 * SECOND).contains(&it.micros))?;
        let span = Self::of_micros(
            i64::from(hours)
                .checked_mul(HOUR)?
                .checked_add(i64::from(minutes) * MINUTE + seconds.micros)?,
        );
        span.stored().ok()?;
        Some(if text.starts_with('-') { span.negated() } else { span })
    }

    /// Reads `1 year 2 days 03:04:05 ago`, or `P1Y2DT3H4M5S`.
    fn read(written: &str) -> Option<Self> {
        let text = written.trim_ascii();
        let (is_iso, text) = text.strip_prefix('P').map_or((false, text), |rest| (true, rest));
        let (is_past, text) = text.strip_suffix(" ago").map_or((false, text), |rest| (true, rest));
        let (mut text, mut total, mut seen, mut is_time) =
            (text.trim_start_matches('@'), Self::default(), Vec::new(), !is_iso);
        let take = |text: &mut &'_ str, fits: fn(char) -> bool| {
            let start = text.trim_start_matches([' ', ',']);
            let (word, rest) = start.split_at(start.find(|it| !fits(it)).unwrap_or(start.len()));
            *text = rest;
            word.to_owned()
        };
        while !text.is_empty() || seen.is_empty() {
            if let Some(rest) = text.strip_prefix('T').filter(|_| !is_time) {
                (text, is_time) = (rest, true);
            }
            let mut number = take(&mut text, |it| it.is_ascii_digit() || "+-.:".contains(it));
            if !is_iso && (number == "+" || number == "-") {
                number += &take(&mut text, |it| it.is_ascii_digit() || ".:".contains(it));
            }
            let name = take(
                &mut text,
                if is_iso { |it| "YMWDHS".contains(it) } else { |it| it.is_ascii_alphabetic() },
            );
            let unit = match &*name {
                "" if number.contains(':') => Unit::Hour,
                "" if text.is_empty() => Unit::Second,
                "" if text.contains(':') => Unit::Day,
                "M" if !is_time => Unit::Month,
                _ => name.parse().ok()?,
            };
            let part = if name.is_empty() && unit == Unit::Hour {
                Self::of_clock(&number)
            } else {
                Self::of_unit(&number, unit)
            };
            total = total.plus(part.filter(|_| !seen.contains(&unit))?);
            seen.push(unit);
        }
        total.stored().ok().map(|_| if is_past { total.negated() } else { total })
    }
}

/// Moves whole multiples of `size` from the small field to the large, and gives both one sign.
fn carried(large: i64, small: i64, size: i64) -> (i64, i64) {
    let (large, small) = (large + small / size, small % size);
    let borrowed = if large.signum() * small.signum() < 0 { large.signum() } else { 0 };
    (large - borrowed, small + borrowed * size)
}

impl FromStr for Span {
    type Err = DataFusionError;

    fn from_str(text: &str) -> Result<Self> {
        Self::read(text).ok_or_else(|| unreadable(text, "an interval such as '1 day 2 hours'"))
    }
}

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut parts, mut plus) = (Vec::new(), "");
        for (count, unit) in
            [(self.months / 12, "year"), (self.months % 12, "mon"), (self.days, "day")]
        {
            if count != 0 {
                let sign = if count > 0 { plus } else { "" };
                parts.push(format!("{sign}{count} {unit}{}", if count == 1 { "" } else { "s" }));
                plus = if count < 0 { "+" } else { "" };
            }
        }
        if self.micros != 0 || parts.is_empty() {
            parts.push(format!(
                "{}{}",
                if self.micros < 0 { "-" } else { plus },
                clock_text(self.micros.unsigned_abs())
            ));
        }
        f.write_str(&parts.join(" "))
    }
}
