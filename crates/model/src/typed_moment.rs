//! Moments as people type them: `tuesday 14:03`, `2 hours ago`, `2027-01-05 14:03 Europe/Berlin`,
//! and as the console and the commands print them: `Tue 5 Jan 2027, 14:03:00.25 CET`.
//!
//! A local time that happened twice, or never, is refused rather than guessed.

use crate::{Code, Moment, Result, Timestamp};
use jiff::civil::{Date, DateTime, Time, Weekday};
use jiff::fmt::temporal::Pieces;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone};
use jiff::{Span, ToSpan, Zoned};

const EXAMPLES: &str = "try 4182 (a snapshot), r118 (a record), \"2 hours ago\", \"tuesday 14:03\", \
                        \"2027-01-05 14:03 Europe/Berlin\" or 2027-01-05T14:03:00Z";

/// A time that names no zone is in that of `now`.
pub fn parse(text: &str, now: &Zoned) -> Result<Moment> {
    let text = text.trim();
    // A printed record has its time before its number, which is the more exact.
    let record = text.strip_suffix(')').and_then(|text| text.rsplit_once(" (r"));
    let plain = record.map_or(text.to_lowercase(), |(_, number)| format!("r{number}"));
    let plain = plain.replace("record ", "r").replace("snapshot ", "");
    if let Ok(moment) = text.parse().or_else(|_| plain.parse()) {
        return Ok(moment);
    }
    let unreadable = || Code::BadRequest.error(format!("{text:?} is not a moment: {EXAMPLES}"));
    let lower = text.to_lowercase();
    let instant = if lower == "now" {
        now.clone()
    } else if let Some(printed) = printed(text, now.time_zone()) {
        printed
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

/// Reads `[WEEKDAY] 5 Jan 2027, TIME [ZONE]` or `2027-01-05 TIME ZONE`, where the zone is an
/// abbreviation or an offset. Those say which of a time that happened twice is meant.
fn printed(text: &str, own: &TimeZone) -> Option<Zoned> {
    let words: Vec<_> = text.split(is_gap).filter(|word| !word.is_empty()).collect();
    let named_day = weekday(&words.first()?.to_lowercase());
    let (date, time, zone, is_spelled) = match words[usize::from(named_day.is_some())..] {
        [day, month, year, time, ref zone @ ..] if zone.len() < 2 => {
            let date = Date::strptime("%d %b %Y", format!("{day} {} {year}", month.get(..3)?));
            (date.ok()?, time, zone.first().copied(), true)
        }
        [date, time, zone] => (Date::strptime("%F", date).ok()?, time, Some(zone), false),
        _ => return None,
    };
    named_day.is_none_or(|day| day == date.weekday()).then_some(())?;
    let local = date.to_datetime(clock(&[time.into()])?);
    let at_home = own.to_ambiguous_zoned(local);
    let Some(zone) = zone else { return at_home.unambiguous().ok() };
    let is_it = |it: &Zoned| {
        it.datetime() == local && it.strftime("%Z").to_string().eq_ignore_ascii_case(zone)
    };
    let at_home = [at_home.clone().earlier(), at_home.later()].into_iter().flatten().find(is_it);
    // `CET` is also the name of a zone that has summer time, which is what a typed one means.
    let named = TimeZone::get(zone).ok();
    let fixed = offset(zone).filter(|_| is_spelled || named.is_none()).map(TimeZone::fixed);
    at_home.or_else(|| fixed.or(named)?.to_ambiguous_zoned(local).unambiguous().ok())
}

/// Of a zone as a browser prints it in English: `GMT-5`, `GMT+5:30`, or one of a few abbreviations.
fn offset(zone: &str) -> Option<Offset> {
    let zone = zone.to_uppercase();
    let signed = match zone.as_str() {
        "WET" => "+0",
        "BST" | "CET" | "WEST" => "+1",
        "CEST" | "EET" => "+2",
        "EEST" => "+3",
        "GST" => "+4",
        other => other.strip_prefix("GMT").or(other.strip_prefix("UTC"))?,
    };
    let (sign, span) = signed.split_at_checked(1)?;
    let (hours, minutes) = span.split_once(':').unwrap_or((span, "0"));
    let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
    let seconds = (minutes < 60).then_some(3600 * i32::from(hours) + 60 * i32::from(minutes))?;
    match sign {
        "+" => Offset::from_seconds(seconds).ok(),
        "-" => Offset::from_seconds(-seconds).ok(),
        _ => None,
    }
}

fn is_gap(sign: char) -> bool {
    sign == ',' || sign.is_whitespace()
}

/// Reads `[DAY] [at] [TIME] [ZONE]`. A weekday or a bare time means its latest occurrence.
fn local_time(text: &str, now: &Zoned) -> Option<(DateTime, TimeZone)> {
    let mut words: Vec<_> = text.split(is_gap).filter(|word| !word.is_empty()).collect();
    let zone = TimeZone::get(words.last()?).ok().inspect(|_| words.truncate(words.len() - 1));
    // A date and time would be parsed with its own zone or offset thrown away.
    let own = words.first().and_then(|word| Pieces::parse(word).ok());
    let own_zone = own.as_ref().map_or(Ok(None), Pieces::to_time_zone).ok()?;
    if own.is_some_and(|own| own.offset().is_some()) || (zone.is_some() && own_zone.is_some()) {
        return None;
    }
    let zone = zone.or(own_zone).unwrap_or_else(|| now.time_zone().clone());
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
            ("2027-01-05T14:03[America/New_York]", "2027-01-05T19:03:00Z"),
        ] {
            assert_eq!(read(text).as_deref(), Ok(meant), "{text}");
        }
        for unclear in ["T07:00+02:00 UTC", "T07:00[Asia/Tokyo] UTC", "T07:00[Nowhere/At_All]"] {
            assert!(read(&format!("2027-01-05{unclear}")).is_err(), "{unclear}");
        }
    }

    #[test]
    fn a_printed_moment_reads_back_in_any_zone() {
        for (text, meant) in [
            ("Tue 5 Jan 2027, 14:03:00 CET", "2027-01-05T13:03:00Z"),
            ("Tue 5 Jan 2027, 14:03:00.123456 GMT-5", "2027-01-05T19:03:00.123456Z"),
            ("Tue 1 Sept 2026, 14:03:00 GMT+5:30", "2026-09-01T08:33:00Z"),
            ("Tue 1 Sept 2026, 14:03:00 BST", "2026-09-01T13:03:00Z"),
            ("Tue 1 Sept 2026, 14:03:00 CET", "2026-09-01T13:03:00Z"),
            ("2026-09-01 14:03:00 CET", "2026-09-01T12:03:00Z"),
            ("Sun 25 Oct 2026, 02:30:00 CEST", "2026-10-25T00:30:00Z"),
            ("2026-10-25 02:30:00.000 CET", "2026-10-25T01:30:00Z"),
            ("Tuesday 5 January 2027, 14:03:00 UTC", "2027-01-05T14:03:00Z"),
            ("5 Jan 2027 14:03", "2027-01-05T13:03:00Z"),
            ("Tue 5 Jan 2027, 14:03:00.250 CET (r118)", "r118"),
            ("Record 118", "r118"),
            ("snapshot 4182", "4182"),
        ] {
            assert_eq!(read(text).as_deref(), Ok(meant), "{text}");
        }
        for text in ["Wed 5 Jan 2027, 14:03 CET", "25 Oct 2026 02:30", "5 Jan 2027 14:03 GMT+99"] {
            assert!(read(text).is_err(), "{text}");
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
