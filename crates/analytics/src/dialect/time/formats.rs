//! Writes and reads times by PostgreSQL's formats, such as `YYYY-MM-DD`, or by those of `strftime`.

use super::fields::{Unit, of_timestamp};
use super::interval::Span;
use super::parse::digits;
use super::{DAY, HOUR, MINUTE, SECOND, civil, of_clock, of_date, out_of_range};
use crate::dialect::advice::unreadable;
use chrono::format::{Parsed, StrftimeItems};
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use std::fmt::Write;

/// Every keyword that PostgreSQL has, so that one which we lack is refused, and isn't taken for
/// text. Each also counts in lower case. One that begins another comes after it.
const KEYWORDS: [&str; 57] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "CC", "DAY", "DDD", "DD", "DY", "Day", "Dy", "D",
    "FF1", "FF2", "FF3", "FF4", "FF5", "FF6", "FX", "HH24", "HH12", "HH", "IDDD", "ID", "IW",
    "IYYY", "IYY", "IY", "I", "J", "MI", "MM", "MONTH", "MON", "MS", "Month", "Mon", "OF", "P.M.",
    "PM", "Q", "RM", "SSSSS", "SSSS", "SS", "TZH", "TZM", "TZ", "US", "WW", "W", "Y,YYY", "YYYY",
    "YYY", "YY",
];
const MONTHS: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAYS: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
const ROMAN: [&str; 12] =
    ["I", "II", "III", "IV", "V", "VI", "VII", "VIII", "IX", "X", "XI", "XII"];

enum Piece<'a> {
    Letter(char),
    Field(FormatField<'a>),
}

struct FormatField<'a> {
    keyword: &'static str,
    /// The keyword as the format has it, which gives the case of a name.
    written: &'a str,
    /// `FM`: no padding.
    is_tight: bool,
    /// `TH` or `th`.
    ordinal: Option<&'a str>,
}

fn pieces(mut format: &str) -> Vec<Piece<'_>> {
    fn take<'a>(format: &mut &'a str, keyword: &str) -> Option<&'a str> {
        let (start, rest) = format.split_at_checked(keyword.len())?;
        let is_lower =
            || start.eq_ignore_ascii_case(keyword) && !start.contains(char::is_uppercase);
        (start == keyword || is_lower()).then(|| *format = rest).and(Some(start))
    }
    let (mut all, mut is_quoted) = (Vec::new(), false);
    while !format.is_empty() {
        if !is_quoted {
            let is_tight = take(&mut format, "FM").is_some();
            if !is_tight {
                take(&mut format, "TM").into_iter().for_each(|written| {
                    all.push(Piece::Field(FormatField {
                        keyword: "TM",
                        written,
                        is_tight,
                        ordinal: None,
                    }));
                });
            }
            let mut keywords = KEYWORDS.into_iter().chain(["Y"]);
            if let Some((keyword, written)) =
                keywords.find_map(|it| Some((it, take(&mut format, it)?)))
            {
                all.push(Piece::Field(FormatField {
                    keyword,
                    written,
                    is_tight,
                    ordinal: take(&mut format, "TH"),
                }));
                continue;
            }
        }
        let mut letters = format.chars();
        match letters.next() {
            Some('"') => is_quoted = !is_quoted,
            Some('\\') if is_quoted || format[1..].starts_with('"') => {
                all.extend(letters.next().map(Piece::Letter))
            }
            other => all.extend(other.map(Piece::Letter)),
        }
        format = letters.as_str();
    }
    all
}

fn is_strftime(format: &str) -> bool {
    format
        .split('%')
        .skip(1)
        .any(|rest| rest.starts_with(|it: char| it.is_ascii_alphabetic() || "-+.".contains(it)))
}

impl FormatField<'_> {
    fn number(&self, n: i64, width: usize) -> String {
        let suffix = match (n.abs() % 100, n.abs() % 10) {
            (11..=13, _) | (_, 0 | 4..) => "th",
            (_, 1) => "st",
            (_, 2) => "nd",
            _ => "rd",
        };
        let suffix = self.ordinal.map_or_else(String::new, |like| in_case_of(like, suffix));
        let width = if self.is_tight { 0 } else { width + usize::from(n < 0) };
        format!("{n:0width$}{suffix}")
    }

    fn name(&self, name: &str, width: usize) -> String {
        format!("{:1$}", in_case_of(self.written, name), if self.is_tight { 0 } else { width })
    }

    /// The fields that both a time of day and an interval have.
    fn of_clock(&self, micros: i64) -> Option<String> {
        let (hours, fraction) = (micros / HOUR, micros % SECOND);
        let padded = Self { is_tight: false, ..*self };
        Some(match self.keyword {
            "HH24" => self.number(hours, 2),
            "HH12" | "HH" => self.number(if hours % 12 == 0 { 12 } else { hours % 12 }, 2),
            "MI" => self.number(micros / MINUTE % 60, 2),
            "SS" => self.number(micros / SECOND % 60, 2),
            "SSSS" | "SSSSS" => self.number(micros / SECOND, 0),
            "MS" => padded.number(fraction / 1000, 3),
            "US" => padded.number(fraction, 6),
            "AM" | "PM" => self.name(if hours % 24 < 12 { "AM" } else { "PM" }, 0),
            "A.M." | "P.M." => self.name(if hours % 24 < 12 { "A.M." } else { "P.M." }, 0),
            other => {
                let places: u32 = other.strip_prefix("FF")?.parse().ok()?;
                padded.number(fraction / 10i64.pow(6 - places), places as usize)
            }
        })
    }

    fn of_timestamp(&self, at: i64, has_zone: bool) -> Result<String> {
        let get = |unit| of_timestamp(unit, at);
        let month = || get(Unit::Month).map(|it| it as usize - 1);
        let width = self.keyword.len();
        Ok(match self.keyword {
            "YYYY" | "YYY" | "YY" | "Y" => {
                self.number(get(Unit::Year)? % 10i64.pow(width as u32), width)
            }
            "IYYY" | "IYY" | "IY" | "I" => {
                self.number(get(Unit::Isoyear)? % 10i64.pow(width as u32), width)
            }
            "MONTH" | "Month" => self.name(MONTHS[month()?], 9),
            "MON" | "Mon" => self.name(&MONTHS[month()?][..3], 0),
            "RM" => self.name(ROMAN[month()?], 4),
            "DAY" | "Day" => self.name(DAYS[get(Unit::Dow)? as usize], 9),
            "DY" | "Dy" => self.name(&DAYS[get(Unit::Dow)? as usize][..3], 0),
            "MM" => self.number(get(Unit::Month)?, 2),
            "DDD" => self.number(get(Unit::Doy)?, 3),
            "IDDD" => self.number((get(Unit::Week)? - 1) * 7 + get(Unit::Isodow)?, 3),
            "DD" => self.number(get(Unit::Day)?, 2),
            "D" => self.number(get(Unit::Dow)? + 1, 1),
            "ID" => self.number(get(Unit::Isodow)?, 1),
            "WW" => self.number((get(Unit::Doy)? + 6) / 7, 2),
            "W" => self.number((get(Unit::Day)? + 6) / 7, 1),
            "IW" => self.number(get(Unit::Week)?, 2),
            "Q" => self.number(get(Unit::Quarter)?, 1),
            "CC" => self.number(get(Unit::Century)?, 2),
            "J" => self.number(at.div_euclid(DAY) + 2_440_588, 0),
            "AD" | "BC" => self.name("AD", 0),
            "TZ" => self.name(if has_zone { "UTC" } else { "" }, 0),
            "OF" => if self.is_tight { "+0" } else { "+00" }.into(),
            "TZH" => "+00".into(),
            "TZM" => "00".into(),
            _ => return self.of_clock(at.rem_euclid(DAY)).map_or_else(|| self.refused(), Ok),
        })
    }

    fn refused<T>(&self) -> Result<T> {
        exec_err!(
            "{} can't be in this format: docs/dialect.md lists what can. Put plain text in double quotes",
            self.written
        )
    }
}

fn in_case_of(like: &str, name: &str) -> String {
    match (like.contains(char::is_uppercase), like.contains(char::is_lowercase)) {
        (true, true) => name.into(),
        (true, false) => name.to_uppercase(),
        _ => name.to_lowercase(),
    }
}

/// An empty format gives NULL.
fn written(format: &str, field: impl Fn(&FormatField) -> Result<String>) -> Result<Option<String>> {
    let text = pieces(format).into_iter().map(|piece| match piece {
        Piece::Letter(letter) => Ok(letter.into()),
        Piece::Field(it) => field(&it),
    });
    (!format.is_empty()).then(|| text.collect()).transpose()
}

pub fn write(at: i64, has_zone: bool, format: &str) -> Result<Option<String>> {
    civil(at)?;
    if !is_strftime(format) {
        return written(format, |field| field.of_timestamp(at, has_zone));
    }
    let (mut text, at) =
        (String::new(), chrono::DateTime::from_timestamp_micros(at).ok_or_else(out_of_range)?);
    write!(text, "{}", at.format(format))
        .map_err(|_| exec_datafusion_err!("'{format:.100}' is not a format of strftime"))?;
    Ok(Some(text))
}

pub fn write_span(span: Span, format: &str) -> Result<Option<String>> {
    if is_strftime(format) {
        return exec_err!("the format of an interval can't have %: write 'HH24:MI:SS'");
    }
    written(format, |field| match field.keyword {
        "YYYY" => Ok(field.number(span.months / 12, 4)),
        "MM" => Ok(field.number(span.months % 12, 2)),
        "DD" if span.days < 0 => Ok(field.number(span.days, 1)),
        "DD" => Ok(field.number(span.days, 2)),
        "HH24" | "MI" | "SS" => field.of_clock(span.micros).map_or_else(|| field.refused(), Ok),
        _ if span.micros >= 0 => field.of_clock(span.micros).map_or_else(|| field.refused(), Ok),
        _ => field.refused(),
    })
}

pub fn read(whole: &str, format: &str) -> Result<i64> {
    let misfit = || unreadable(whole, &format!("'{format:.100}'"));
    if is_strftime(format) {
        return read_strftime(whole, format).ok_or_else(misfit);
    }
    let (mut year, mut month, mut day, mut hour, mut minute, mut second, mut fraction) =
        (None, 1, 1, 0, 0, 0, 0);
    let (text, mut half, mut seen) = (&mut { whole }, None, Vec::new());
    for piece in pieces(format) {
        let field = match piece {
            _ if text.is_empty() => break,
            Piece::Letter(letter) => {
                *text = text
                    .strip_prefix(|it: char| {
                        it == letter || !(it.is_alphanumeric() || letter.is_alphanumeric())
                    })
                    .ok_or_else(misfit)?;
                continue;
            }
            Piece::Field(field) if seen.contains(&field.keyword) || field.ordinal.is_some() => {
                return field.refused();
            }
            Piece::Field(field) => field,
        };
        seen.push(field.keyword);
        *text = text.trim_ascii_start();
        let number = |text: &mut &str, most| digits(text, 1..=most).ok_or_else(misfit);
        let name = |text: &mut &str, names: &[&str]| {
            let place = names.iter().position(|it| {
                text.get(..it.len()).is_some_and(|start| start.eq_ignore_ascii_case(it))
            });
            place
                .inspect(|at| *text = &text[names[*at].len()..])
                .map(|at| at as i64)
                .ok_or_else(misfit)
        };
        match field.keyword {
            "YYYY" => year = Some(number(text, 4)?),
            "YY" => year = Some(number(text, 2).map(|it| it + if it < 70 { 2000 } else { 1900 })?),
            "MM" => month = number(text, 2)?,
            "MONTH" | "Month" => month = name(text, &MONTHS)? + 1,
            "MON" | "Mon" => month = name(text, &MONTHS.map(|it| &it[..3]))? + 1,
            "DD" => day = number(text, 2)?,
            "HH24" => hour = number(text, 2)?,
            "HH12" | "HH" => (hour, half) = (number(text, 2)?, half.or(Some(0))),
            "AM" | "PM" => half = Some(name(text, &["AM", "PM"])?),
            "MI" => minute = number(text, 2)?,
            "SS" => second = number(text, 2)?,
            "MS" | "US" => {
                let before = text.len();
                fraction = number(text, if field.keyword == "MS" { 3 } else { 6 })?
                    * 10i64.pow((6 + text.len() - before) as u32);
            }
            _ => return field.refused(),
        }
        if field.keyword != "YYYY"
            && text.starts_with(|it: char| it.is_ascii_digit())
            && !format.bytes().all(|it| it.is_ascii_alphanumeric())
        {
            return Err(misfit());
        }
    }
    // What is left over is ignored, but the last number may not be cut in two.
    let is_digit = |it: char| it.is_ascii_digit();
    if text.starts_with(is_digit) && whole[..whole.len() - text.len()].ends_with(is_digit) {
        return Err(misfit());
    }
    if let Some(half) = half {
        hour = (1..=12).contains(&hour).then_some(hour % 12 + 12 * half).ok_or_else(misfit)?;
    }
    let year = year.filter(|_| hour < 24 && second < 60).ok_or_else(misfit)?;
    Ok(of_date(year, month, day)? + of_clock(hour, minute, second as f64)? + fraction)
}

fn read_strftime(text: &str, format: &str) -> Option<i64> {
    let mut parsed = Parsed::new();
    chrono::format::parse(&mut parsed, text, StrftimeItems::new(format)).ok()?;
    let offset = parsed.offset().unwrap_or(0);
    let local = match parsed.to_naive_datetime_with_offset(offset) {
        Err(_) if parsed.hour_mod_12().is_none() => parsed.to_naive_date().ok()?.into(),
        other => other.ok()?,
    };
    super::checked((local.and_utc().timestamp_micros() - i64::from(offset) * SECOND).into()).ok()
}
