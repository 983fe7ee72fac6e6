//! Moments on the command line, in this machine's time zone.

use anyhow::{Result, ensure};
use jiff::Zoned;
use jiff::tz::TimeZone;
use std::time::Duration;
use tidewater_model::typed_moment::parse;
use tidewater_model::{Moment, Timestamp};

/// What a moment is, for `--help`.
pub const HELP: &str =
    r#"A snapshot id, a record such as r118, "tuesday 14:03", "2 hours ago" or an RFC 3339 time"#;
/// How far this machine's clock may be behind the cluster's.
const CLOCK_SLACK: Duration = Duration::from_secs(10 * 60);

/// Reads a moment in this machine's time zone, and says on standard error which one that was.
pub fn read(text: &str) -> Result<Moment> {
    let now = Zoned::now();
    let moment = parse(text, &now)?;
    let described = describe(moment, now.time_zone());
    ensure!(
        !matches!(moment, Moment::Time(time) if time > Timestamp::now().plus(CLOCK_SLACK)),
        "{described} is in the future: check the date and the time zone"
    );
    eprintln!("At {described}");
    Ok(moment)
}

/// As the `at` of a management call: a snapshot is a number, and any other is a string.
pub fn to_json(moment: Moment) -> serde_json::Value {
    match moment {
        Moment::Snapshot(id) => id.0.into(),
        Moment::Time(_) | Moment::Record { .. } => moment.to_string().into(),
    }
}

pub fn describe(moment: Moment, zone: &TimeZone) -> String {
    let time = match moment {
        Moment::Time(time) => time,
        Moment::Snapshot(id) => return format!("snapshot {id}"),
        Moment::Record { lsn, .. } => return format!("record {lsn}"),
    };
    let local =
        jiff::Timestamp::from_microsecond(time.0).unwrap_or_default().to_zoned(zone.clone());
    format!("{time} ({})", local.strftime("%A %-d %B %Y, %H:%M:%S %Z"))
}
