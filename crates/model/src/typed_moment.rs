//! Moments as people type them: `tuesday 14:03`, `2 hours ago`, `2027-01-05 14:03 Europe/Berlin`.
//!
//! A local time that happened twice, or never, is refused rather than guessed.

use crate::{Code, Moment, Result, Timestamp};
use jiff::civil::{Date, DateTime, Time, Weekday};
use jiff::tz::{AmbiguousOffset, TimeZone};
use jiff::{Span, ToSpan, Zoned};

const EXAMPLES: &str = "try 4182 (a snapshot), r118 (a record), \"2 hours ago\", \"tuesday 14:03\", \
                        \"2027-01-05 14:03 Europe/Berlin\" or 2027-01-05T14:03:00Z";

/// A time that names no zone is in that of `now`.
pub fn parse(text: &str, now: &Zoned) -> Result<Moment> {
    let text = text.trim();
    if let Ok(moment) = text.parse() {
        return Ok(moment);
    }
    let unreadable = || Code::BadRequest.error(format!("{text:?} is not a moment: {EXAMPLES}"));
    let lower = text.to_lowercase();
    let instant = if lower == "now" {
        now.clone()
    } else if let Some(span) = lower.strip_suffix(" ago") {
        let one = ["an ", "a "].iter().find_map(|article| span.strip_prefix(article));
        let span = one.map_or(span.into(), |unit| format!("1 {unit}")).parse::<Span>();
        span.and_then(|span| now.checked_sub(span)).ok().ok_or_else(unreadable)?
    } else {
        let (local, zone) = local_time(text, now).ok_or_else(unreadable)?;
        in_zone(local, zone)?
    };
    Ok(Moment::Time(Timestamp(instant.timestamp().as_microsecond())))
}

/// Reads `[DAY] [at] [TIME] [ZONE]`. A weekday or a bare time means its latest occurrence.
fn local_time(text: &str, now: &Zoned) -> Option<(DateTime, TimeZone)> {
    let mut words: Vec<_> = text.split([' ', ',']).filter(|word| !word.is_empty()).collect();
    let zone = TimeZone::get(words.last()?).ok().inspect(|_| words.truncate(words.len() - 1));
    let zone = zone.unwrap_or_else(|| now.time_zone().clone());
    let now = now.with_time_zone(zone.clone()).datetime();
    if let [word] = words[..]
        && let Ok(local) = word.parse::<DateTime>()
    {
        return Some((local, zone));
    }
    let words: Vec<_> =
        words.iter().map(|word| word.to_lowercase()).filter(|w| w != "at").collect();
    let (first, last_week) = match words.first()?.as_str() {
        "last" => (words.get(1)?, true),
        _ => (&words[0], false),
    };
    let rest = &words[1 + usize::from(last_week)..];
    let time = |words: &[String]| if words.is_empty() { Some(Time::MIN) } else { clock(words) };
    let local = if let Some(day) = weekday(first) {
        let back = i64::from(now.weekday().since(day));
        let local = (now.date() - back.days()).to_datetime(time(rest)?);
        if local > now || last_week && back == 0 { local - 7.days() } else { local }
    } else if let Some(date) = day(first, now.date()).filter(|_| !last_week) {
        date.to_datetime(time(rest)?)
    } else {
        let local = now.date().to_datetime(clock(&words)?);
        if local > now { local - 1.day() } else { local }
    };
    Some((local, zone))
}

fn day(word: &str, today: Date) -> Option<Date> {
    match word {
        "today" => Some(today),
        "yesterday" => today.yesterday().ok(),
        _ => Date::strptime("%Y-%m-%d", word).ok(),
    }
}

fn weekday(word: &str) -> Option<Weekday> {
    let names = ["monday", "tuesday", "wednesday", "thursday", "friday", "saturday", "sunday"];
    let index = names.iter().position(|name| word.len() >= 3 && name.starts_with(word))?;
    Weekday::from_monday_zero_offset(index as i8).ok()
}

fn clock(words: &[String]) -> Option<Time> {
    let formats = ["%H:%M", "%H:%M:%S%.f", "%I%p", "%I:%M%p", "%I:%M:%S%p"];
    formats.iter().find_map(|format| Time::strptime(format, words.concat()).ok())
}

fn in_zone(local: DateTime, zone: TimeZone) -> Result<Zoned> {
    let out_of_range = |error| Code::BadRequest.error(format!("{local} is out of range: {error}"));
    let name = zone.iana_name().unwrap_or("your time zone").to_string();
    let candidates = zone.into_ambiguous_zoned(local);
    let cause = match candidates.offset() {
        AmbiguousOffset::Unambiguous { .. } => {
            return candidates.compatible().map_err(out_of_range);
        }
        AmbiguousOffset::Fold { .. } => "happened twice, as the clocks went back",
        AmbiguousOffset::Gap { .. } => "never happened, as the clocks went forward",
    };
    let earlier = candidates.clone().earlier().map_err(out_of_range)?;
    let later = candidates.later().map_err(out_of_range)?;
    Err(Code::BadRequest.error(format!(
        "{} in {name} {cause}: give {} ({}) or {} ({})",
        local.strftime("%F %T"),
        earlier.timestamp(),
        earlier.strftime("%H:%M %Z"),
        later.timestamp(),
        later.strftime("%H:%M %Z")
    )))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// As read on Thursday 7 January 2027 at 10:00 in Berlin.
    fn read(text: &str) -> Result<String, String> {
        let now = "2027-01-07T10:00[Europe/Berlin]".parse().unwrap();
        parse(text, &now).map(|moment| moment.to_string()).map_err(|error| error.to_string())
    }

    #[test]
    fn moments_are_read_as_people_mean_them() {
        for (text, meant) in [
            ("4182", "4182"),
            ("2027-01-05T14:03:00+02:00", "2027-01-05T12:03:00Z"),
            ("r118", "r118"),
            (" R118-db42 ", "r118-db42"),
            ("now", "2027-01-07T09:00:00Z"),
            ("2 hours ago", "2027-01-07T07:00:00Z"),
            ("an hour ago", "2027-01-07T08:00:00Z"),
            ("1h30m ago", "2027-01-07T07:30:00Z"),
            ("Tuesday 14:03", "2027-01-05T13:03:00Z"),
            ("tue at 2:03 pm UTC", "2027-01-05T14:03:00Z"),
            ("thursday 9:15", "2027-01-07T08:15:00Z"),
            ("thursday 14:03", "2026-12-31T13:03:00Z"),
            ("last thursday 9am", "2026-12-31T08:00:00Z"),
            ("yesterday 23:59:30.5", "2027-01-06T22:59:30.5Z"),
            ("14:03", "2027-01-06T13:03:00Z"),
            ("2027-01-05", "2027-01-04T23:00:00Z"),
            ("2027-01-05T14:03", "2027-01-05T13:03:00Z"),
            ("2027-01-05 14:03 America/New_York", "2027-01-05T19:03:00Z"),
        ] {
            assert_eq!(read(text).as_deref(), Ok(meant), "{text}");
        }
    }

    #[test]
    fn a_time_that_happened_twice_or_never_names_both_instants() {
        let twice = read("2026-10-25 02:30").unwrap_err();
        assert!(twice.contains("2026-10-25T00:30:00Z") && twice.contains("2026-10-25T01:30:00Z"));
        assert!(read("2026-03-29 02:30").unwrap_err().contains("never happened"));
    }

    #[test]
    fn anything_else_is_refused_with_examples() {
        for text in ["", "UTC", "last", "soon", "tuesday 25:00", "2027-02-30", "14:03 Mars/Base"] {
            assert!(read(text).unwrap_err().contains("tuesday 14:03"), "{text}");
        }
        for text in ["r", "r0", "r-1", "r+1", "r1.5", "r1-db", "r99999999999999999999"] {
            assert!(read(text).unwrap_err().contains("r118"), "{text}");
        }
        assert!(read("20000 years ago").is_err());
    }
}
