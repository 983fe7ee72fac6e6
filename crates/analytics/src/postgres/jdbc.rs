//! The JDBC driver sends dates and times as text with no type, and adds its machine's zone to each.
//! Beside a column of text, nothing else would say that they aren't text.

use datafusion::common::ScalarValue;
use jiff::civil::{Date, Time};
use std::collections::HashMap;

/// Other drivers don't send both of these, or not with capitals.
pub fn is_its_greeting(parameters: &HashMap<String, String>) -> bool {
    ["DateStyle", "TimeZone"].iter().all(|name| parameters.contains_key(*name))
}

/// What `setDate`, `setTime` or `setTimestamp` was given.
pub fn time_in(value: &ScalarValue) -> Option<ScalarValue> {
    let text = value.try_as_str()??;
    let (local, zone) = text.split_at(text.rfind(['+', '-'])?);
    let is_pair = |it: &str| it.len() == 2 && it.bytes().all(|it| it.is_ascii_digit());
    zone[1..].split(':').all(is_pair).then_some(())?;
    let day = local.strip_suffix(' ').filter(|it| it.len() == 10 && it.parse::<Date>().is_ok());
    let is_clock = local.get(2..3) == Some(":") && local.parse::<Time>().is_ok();
    if let Some(plain) = day.or(is_clock.then_some(local)) {
        return Some(plain.into());
    }
    let instant = text.parse::<jiff::Timestamp>().ok().filter(|_| text.get(10..11) == Some(" "))?;
    Some(ScalarValue::TimestampMicrosecond(Some(instant.as_microsecond()), Some("UTC".into())))
}

/// The same as the machine's clock shows it, which is how the driver reads a `timestamp` too.
pub fn local_time_in(value: &ScalarValue) -> Option<&str> {
    time_in(value)?;
    let text = value.try_as_str()??;
    Some(text[..text.rfind(['+', '-'])?].trim_end())
}
