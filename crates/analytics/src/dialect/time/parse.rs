//! Reads dates and times that are written with the year first. Any other order would be a guess.

use super::zone::Zone;
use super::{HOUR, MINUTE, checked, of_clock, start_of_day};
use crate::dialect::advice::unreadable;
use datafusion::common::{Result, exec_err};

/// Takes the digits at the start of a text, if there are so many.
#[inline(always)]
pub fn digits(text: &mut &str, count: std::ops::RangeInclusive<usize>) -> Option<i64> {
    let (mut number, mut found) = (0i64, 0);
    for digit in text.bytes().take(*count.end()).take_while(u8::is_ascii_digit) {
        (number, found) = (number.checked_mul(10)?.checked_add((digit - b'0').into())?, found + 1);
    }
    *text = &text[found..];
    (found > 0 && count.contains(&found)).then_some(number)
}

#[inline(always)]
fn skip(text: &mut &str, sign: char) -> Option<()> {
    (text.as_bytes().first() == Some(&(sign as u8))).then(|| *text = &text[1..])
}

fn date(text: &mut &str) -> Option<i64> {
    let year = digits(text, 4..=4)?;
    let (month, day) = match ['-', '/'].into_iter().find(|sign| skip(text, *sign).is_some()) {
        Some(sign) => (digits(text, 1..=2)?, skip(text, sign).and_then(|()| digits(text, 1..=2))?),
        None => (digits(text, 2..=2)?, digits(text, 2..=2)?),
    };
    start_of_day(year, month, day)
}

fn clock(text: &mut &str) -> Option<i64> {
    let (mut hour, minute) =
        (digits(text, 1..=2)?, skip(text, ':').and_then(|()| digits(text, 1..=2))?);
    let mut second = 0.0;
    if skip(text, ':').is_some() {
        let (number, rest) =
            text.split_at(text.bytes().take_while(|it| it.is_ascii_digit() || *it == b'.').count());
        (second, *text) = (number.parse().ok()?, rest);
    }
    if let Some(half) =
        ["am", "pm"].iter().position(|it| text.trim_ascii().eq_ignore_ascii_case(it))
    {
        (hour, *text) = ((hour <= 12).then_some(hour % 12 + 12 * half as i64)?, "");
    }
    of_clock(hour, minute, second).ok()
}

/// `+02`, `-0530` or `+05:30`, in microseconds.
pub fn offset(mut text: &str) -> Option<i64> {
    let sign = skip(&mut text, '+').map(|()| 1).or_else(|| skip(&mut text, '-').map(|()| -1))?;
    let hours = digits(&mut text, 1..=2)?;
    let minutes =
        if text.is_empty() { 0 } else { digits(&mut text.trim_start_matches(':'), 2..=2)? };
    (text.len() <= 2 + usize::from(text.starts_with(':')) && hours < 16 && minutes < 60)
        .then_some(sign * (hours * HOUR + minutes * MINUTE))
}

/// The time on the clock, and the instant that it is in the text's zone, or else in UTC.
pub fn timestamp(written: &str) -> Result<(i64, i64)> {
    let (_, local, instant) = read(written)?;
    Ok((local, instant.unwrap_or(local)))
}

/// The start of the day that is written, though its time may round to the next.
pub fn day(written: &str) -> Result<i64> {
    Ok(read(written)?.0)
}

/// A time that is yet to be given its zone.
pub fn local(written: &str) -> Result<i64> {
    match read(written)? {
        (_, local, None) => Ok(local),
        _ => exec_err!(
            "'{written}' names its own zone: write c::timestamptz AT TIME ZONE … to get its time \
             in another"
        ),
    }
}

/// The day, the time on the clock, and the instant if the text has a zone.
fn read(written: &str) -> Result<(i64, i64, Option<i64>)> {
    let read = || {
        let text = &mut written.trim_ascii();
        let day = date(text)?;
        let mut local = day;
        if let Some(rest) = text
            .strip_prefix([' ', 'T', 't'])
            .map(str::trim_ascii_start)
            .filter(|it| it.starts_with(|it: char| it.is_ascii_digit()))
        {
            *text = rest;
            local = checked((local + clock(text)?).into()).ok()?;
        } else if text.starts_with('-') {
            return None;
        }
        Some(match text.trim_ascii() {
            "" => (day, local, None),
            zone if zone.starts_with(['+', '-']) => {
                (day, local, Some(checked((local - offset(zone)?).into()).ok()?))
            }
            zone => (day, local, Some(Zone::named(zone).ok()?.instant(local).ok()?)),
        })
    };
    read().ok_or_else(|| unreadable(written, "a time such as '2026-01-31 23:30:00'"))
}

pub fn instant(text: &str) -> Result<i64> {
    Ok(timestamp(text)?.1)
}

pub fn time(written: &str) -> Result<i64> {
    let text = &mut written.trim_ascii();
    match clock(text).filter(|_| text.is_empty()) {
        Some(time) => Ok(time),
        None if written.contains(':') => Ok(timestamp(written)?.0.rem_euclid(super::DAY)),
        None => Err(unreadable(written, "a time such as '23:30:00'")),
    }
}
