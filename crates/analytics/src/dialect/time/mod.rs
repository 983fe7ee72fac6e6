//! The calendar. A timestamp is microseconds since 1970, in the years 1 to 9999.

pub mod fields;
pub mod formats;
pub mod interval;
pub mod parse;
pub mod zone;

use chrono::{Datelike, NaiveDate};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, exec_err};
use jiff::civil::DateTime;
use jiff::{SignedDuration, civil};

pub const SECOND: i64 = 1_000_000;
pub const MINUTE: i64 = 60 * SECOND;
pub const HOUR: i64 = 60 * MINUTE;
pub const DAY: i64 = 24 * HOUR;

const EPOCH: DateTime = civil::datetime(1970, 1, 1, 0, 0, 0, 0);
/// PostgreSQL counts seconds from the year 2000, which shows in how it rounds.
pub const ITS_EPOCH: i64 = 946_684_800;
pub const RANGE: std::ops::Range<i64> = -719_162 * DAY..2_932_897 * DAY;

pub fn out_of_range() -> DataFusionError {
    exec_datafusion_err!(
        "a time is out of range: years go from 1 to 9999, and an interval's hours to 2 million"
    )
}

pub fn checked(micros: i128) -> Result<i64> {
    i64::try_from(micros).ok().filter(|it| RANGE.contains(it)).ok_or_else(out_of_range)
}

pub fn civil(at: i64) -> Result<DateTime> {
    EPOCH.checked_add(SignedDuration::from_micros(checked(at.into())?)).map_err(|_| out_of_range())
}

pub fn of_civil(at: impl Into<DateTime>) -> Result<i64> {
    checked(at.into().duration_since(EPOCH).as_micros())
}

pub fn midnight(day: i32) -> Result<i64> {
    checked(i128::from(day) * i128::from(DAY))
}

pub fn day_of(at: i64) -> i32 {
    at.div_euclid(DAY) as i32
}

pub fn days_after(day: i32, days: i128) -> Result<i32> {
    checked((i128::from(day) + days) * i128::from(DAY)).map(day_of)
}

pub fn of_seconds(seconds: f64) -> Result<i64> {
    let micros =
        super::functions::reals::whole(((seconds - ITS_EPOCH as f64) * 1e6).round_ties_even());
    checked(i128::from(micros.map_err(|_| out_of_range())?) + i128::from(ITS_EPOCH * SECOND))
}

/// To so many digits of a second, which are under six.
pub fn rounded(at: i64, digits: i64) -> Result<i64> {
    let (step, since) = (10i64.pow(6 - digits as u32), checked(at.into())? - ITS_EPOCH * SECOND);
    checked(((since + since.signum() * step / 2) / step * step + ITS_EPOCH * SECOND).into())
}

pub fn of_date(year: i64, month: i64, day: i64) -> Result<i64> {
    start_of_day(year, month, day)
        .ok_or_else(|| exec_datafusion_err!("there is no date {year}-{month:02}-{day:02}"))
}

/// Apps keep dates as text, so this runs for each row of most queries.
#[inline]
fn start_of_day(year: i64, month: i64, day: i64) -> Option<i64> {
    let year = i32::try_from(year).ok().filter(|it| (1..=9999).contains(it))?;
    let date = NaiveDate::from_ymd_opt(year, month.try_into().ok()?, day.try_into().ok()?)?;
    Some(RANGE.start + i64::from(date.num_days_from_ce() - 1) * DAY)
}

/// The time of day, which may be the 24:00 at its end.
pub fn of_clock(hour: i64, minute: i64, second: f64) -> Result<i64> {
    let is_valid =
        (0..=24).contains(&hour) && (0..60).contains(&minute) && (0.0..=60.0).contains(&second);
    match is_valid.then(|| hour * HOUR + minute * MINUTE + (second * 1e6).round_ties_even() as i64)
    {
        Some(micros @ ..=DAY) => Ok(micros),
        _ => exec_err!("there is no time {hour}:{minute:02}:{second:02}"),
    }
}

pub fn clock_text(micros: u64) -> String {
    let (seconds, fraction) = (micros / 1_000_000, format!(".{:06}", micros % 1_000_000));
    let fraction = fraction.trim_end_matches('0').trim_end_matches('.');
    format!("{:02}:{:02}:{:02}{fraction}", seconds / 3600, seconds / 60 % 60, seconds % 60)
}

pub fn text(at: i64) -> Result<String> {
    Ok(format!("{} {}", civil(at)?.date(), clock_text(at.rem_euclid(DAY) as u64)))
}
