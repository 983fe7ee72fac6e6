//! Time zones. Their rules are built into the program, so that every node has the same ones.

use super::{SECOND, checked, civil, out_of_range, parse};
use datafusion::common::{Result, exec_datafusion_err};
use jiff::Timestamp;
use jiff::tz::{AmbiguousOffset, Offset, TimeZone, TimeZoneDatabase};
use std::sync::LazyLock;

static RULES: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// With their hours east of UTC. None has summer time, even where a zone of the same name does.
const ABBREVIATIONS: [(&str, i8); 17] = [
    ("UTC", 0),
    ("GMT", 0),
    ("Z", 0),
    ("BST", 1),
    ("CET", 1),
    ("CEST", 2),
    ("EET", 2),
    ("EEST", 3),
    ("JST", 9),
    ("EST", -5),
    ("EDT", -4),
    ("CST", -6),
    ("CDT", -5),
    ("MST", -7),
    ("MDT", -6),
    ("PST", -8),
    ("PDT", -7),
];

pub struct Zone(TimeZone);

impl Zone {
    /// As in PostgreSQL, an offset that stands for a zone counts hours west: `+02` is behind UTC.
    pub fn named(name: &str) -> Result<Self> {
        let zone = if name.contains('/') {
            RULES.get(name).ok()
        } else if let Some((_, hours)) =
            ABBREVIATIONS.iter().find(|it| it.0.eq_ignore_ascii_case(name))
        {
            Some(Offset::constant(*hours).to_time_zone())
        } else {
            let upper = name.to_ascii_uppercase();
            let digits = upper.strip_prefix("UTC").or(upper.strip_prefix("GMT")).unwrap_or(&upper);
            let west = parse::offset(digits).filter(|_| digits.len() <= 3 || digits.contains(':'));
            west.and_then(|it| Offset::from_seconds((-it / SECOND) as i32).ok())
                .map(Offset::to_time_zone)
        };
        zone.map(Self).ok_or_else(|| {
            exec_datafusion_err!(
                "there is no time zone '{name:.100}': name one such as 'Europe/Berlin'"
            )
        })
    }

    /// What clocks there show at an instant.
    pub fn local(&self, instant: i64) -> Result<i64> {
        let second =
            Timestamp::from_second(instant.div_euclid(SECOND)).map_err(|_| out_of_range())?;
        checked((instant + i64::from(self.0.to_offset(second).seconds()) * SECOND).into())
    }

    /// When clocks there show a time. Of two readings around a change, the later is taken.
    pub fn instant(&self, local: i64) -> Result<i64> {
        let offset = match self.0.to_ambiguous_timestamp(civil(local)?).offset() {
            AmbiguousOffset::Unambiguous { offset } => offset,
            AmbiguousOffset::Gap { before, after } | AmbiguousOffset::Fold { before, after } => {
                before.min(after)
            }
        };
        checked((local - i64::from(offset.seconds()) * SECOND).into())
    }
}
