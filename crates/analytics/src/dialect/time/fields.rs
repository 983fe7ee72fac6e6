//! The fields of times and intervals, for `extract` and `date_trunc`.

use super::interval::Span;
use super::zone::Zone;
use super::{DAY, HOUR, MINUTE, SECOND, checked, civil, of_date, out_of_range};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, exec_err};
use std::str::FromStr;

/// The lengths of time come first, from the shortest.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Unit {
    Microsecond,
    Millisecond,
    Second,
    Minute,
    Hour,
    Day,
    Week,
    Month,
    Quarter,
    Year,
    Decade,
    Century,
    Millennium,
    Dow,
    Isodow,
    Doy,
    Isoyear,
    Epoch,
}

impl FromStr for Unit {
    type Err = DataFusionError;

    fn from_str(name: &str) -> Result<Self> {
        Ok(match &*name.to_ascii_lowercase() {
            "microsecond" | "microseconds" | "us" | "usec" | "usecs" => Self::Microsecond,
            "millisecond" | "milliseconds" | "ms" | "msec" | "msecs" => Self::Millisecond,
            "second" | "seconds" | "s" | "sec" | "secs" => Self::Second,
            "minute" | "minutes" | "m" | "min" | "mins" => Self::Minute,
            "hour" | "hours" | "h" | "hr" | "hrs" => Self::Hour,
            "day" | "days" | "d" => Self::Day,
            "week" | "weeks" | "w" => Self::Week,
            "month" | "months" | "mon" | "mons" => Self::Month,
            "quarter" | "qtr" => Self::Quarter,
            "year" | "years" | "y" | "yr" | "yrs" => Self::Year,
            "decade" | "decades" => Self::Decade,
            "century" | "centuries" => Self::Century,
            "millennium" | "millennia" => Self::Millennium,
            "dow" => Self::Dow,
            "isodow" => Self::Isodow,
            "doy" => Self::Doy,
            "isoyear" => Self::Isoyear,
            "epoch" => Self::Epoch,
            _ => {
                return exec_err!(
                    "'{name:.100}' is not a unit of time: docs/dialect.md lists them"
                );
            }
        })
    }
}

impl Unit {
    /// A field is given as an integer, of which this many digits lie after the point.
    pub fn scale(self) -> i8 {
        match self {
            Self::Second | Self::Epoch => 6,
            Self::Millisecond => 3,
            _ => 0,
        }
    }

    pub fn micros(self) -> Option<i64> {
        [1, 1000, SECOND, MINUTE, HOUR].get(self as usize).copied()
    }

    pub fn months(self) -> Option<i64> {
        [1, 3, 12, 120, 1200, 12_000]
            .get((self as usize).checked_sub(Self::Month as usize)?)
            .copied()
    }

    fn misused(self, of: &str) -> DataFusionError {
        exec_datafusion_err!(
            "the unit {} doesn't apply to {of}",
            format!("{self:?}").to_lowercase()
        )
    }
}

pub fn of_time(unit: Unit, micros: i64) -> Result<i64> {
    Ok(match unit {
        Unit::Microsecond | Unit::Millisecond | Unit::Second => micros % MINUTE,
        Unit::Minute => micros / MINUTE % 60,
        Unit::Hour => micros / HOUR,
        Unit::Epoch => micros,
        _ => return Err(unit.misused("a time of day or an interval")),
    })
}

pub fn of_timestamp(unit: Unit, at: i64) -> Result<i64> {
    let date = civil(at)?.date();
    let year = i64::from(date.year());
    Ok(match unit {
        Unit::Epoch => at,
        Unit::Day => date.day().into(),
        Unit::Week => date.iso_week_date().week().into(),
        Unit::Month => date.month().into(),
        Unit::Quarter => i64::from(date.month() + 2) / 3,
        Unit::Year => year,
        Unit::Decade => year / 10,
        Unit::Century => (year + 99) / 100,
        Unit::Millennium => (year + 999) / 1000,
        Unit::Dow => date.weekday().to_sunday_zero_offset().into(),
        Unit::Isodow => date.weekday().to_monday_one_offset().into(),
        Unit::Doy => date.day_of_year().into(),
        Unit::Isoyear => date.iso_week_date().year().into(),
        _ => of_time(unit, at.rem_euclid(DAY))?,
    })
}

pub fn of_span(unit: Unit, span: Span) -> Result<i64> {
    Ok(match (unit, unit.months()) {
        // A year has 365.25 days here, and a month 30.
        (Unit::Epoch, _) => {
            let quarter_days = span.months / 12 * 1461 + 4 * (span.months % 12 * 30 + span.days);
            let micros =
                quarter_days.checked_mul(DAY / 4).and_then(|it| it.checked_add(span.micros));
            micros.ok_or_else(out_of_range)?
        }
        (Unit::Day, _) => span.days,
        (Unit::Month, _) => span.months % 12,
        (Unit::Quarter, _) | (_, None) => of_time(unit, span.micros)?,
        (_, Some(months)) => span.months / months,
    })
}

pub fn truncated(unit: Unit, at: i64) -> Result<i64> {
    if let Some(step) = unit.micros().or((unit == Unit::Day).then_some(DAY)) {
        return Ok(at - at.rem_euclid(step));
    }
    let date = civil(at)?.date();
    if unit == Unit::Week {
        let since_monday = i64::from(date.weekday().to_monday_zero_offset()) * DAY;
        return checked((at - at.rem_euclid(DAY) - since_monday).into());
    }
    let step = unit.months().ok_or_else(|| unit.misused("date_trunc"))?;
    // Centuries and millennia are counted from the year 1.
    let first = if unit >= Unit::Century { 12 } else { 0 };
    let months = i64::from(date.year()) * 12 + i64::from(date.month()) - 1;
    let months = months - (months - first) % step;
    of_date(months / 12, months % 12 + 1, 1)
}

pub fn truncated_in(unit: Unit, instant: i64, zone: &Zone) -> Result<i64> {
    let local = zone.local(instant)?;
    let cut = truncated(unit, local)?;
    if unit <= Unit::Hour { Ok(instant - (local - cut)) } else { zone.instant(cut) }
}

pub fn truncated_span(unit: Unit, span: Span) -> Result<Span> {
    Ok(match (unit.micros(), unit.months()) {
        (Some(step), _) => Span { micros: span.micros / step * step, ..span },
        (_, Some(step)) => Span { months: span.months / step * step, days: 0, micros: 0 },
        _ if unit == Unit::Day => Span { micros: 0, ..span },
        _ => return Err(unit.misused("an interval")),
    })
}
