//! Moments on the command line, in this machine's time zone.

use anyhow::Result;
use jiff::Zoned;
use jiff::tz::TimeZone;
use tidewater_model::Moment;
use tidewater_model::typed_moment::parse;

/// Reads a moment in this machine's time zone, and says on standard error which one that was.
pub fn read(text: &str) -> Result<Moment> {
    let now = Zoned::now();
    let moment = parse(text, &now)?;
    eprintln!("At {}", describe(moment, now.time_zone()));
    Ok(moment)
}

/// As the `at` of a management call: a snapshot is a number, and a time is a string.
pub fn to_json(moment: Moment) -> serde_json::Value {
    match moment {
        Moment::Snapshot(id) => id.0.into(),
        Moment::Time(time) => time.to_string().into(),
    }
}

pub fn describe(moment: Moment, zone: &TimeZone) -> String {
    let Moment::Time(time) = moment else { return format!("snapshot {moment}") };
    let local =
        jiff::Timestamp::from_microsecond(time.0).unwrap_or_default().to_zoned(zone.clone());
    format!("{time} ({})", local.strftime("%A %-d %B %Y, %H:%M:%S %Z"))
}
