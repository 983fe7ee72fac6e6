//! Commit times, and the moments that a reader can ask for.

use crate::{Code, DbId, Error, Lsn, SnapshotId};
use serde::{Deserialize, Serialize};
use std::{fmt, str::FromStr, time::Duration};

/// Microseconds since 1970, UTC.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct Timestamp(pub i64);

impl Timestamp {
    /// Reads the wall clock. For shells only: protocols take time as an input.
    #[allow(clippy::disallowed_methods, reason = "this is the clock, and is banned in turn")]
    pub fn now() -> Self {
        Self(jiff::Timestamp::now().as_microsecond())
    }

    #[must_use]
    pub fn plus(self, span: Duration) -> Self {
        Self(self.0.saturating_add(micros(span)))
    }

    #[must_use]
    pub fn minus(self, span: Duration) -> Self {
        Self(self.0.saturating_sub(micros(span)))
    }

    /// Zero if `earlier` is later.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0).max(0) as u64)
    }
}

fn micros(span: Duration) -> i64 {
    i64::try_from(span.as_micros()).unwrap_or(i64::MAX)
}

impl fmt::Display for Timestamp {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match jiff::Timestamp::from_microsecond(self.0) {
            Ok(time) => time.fmt(f),
            Err(_) => write!(f, "{} µs after 1970", self.0),
        }
    }
}

/// A point in history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Moment {
    Snapshot(SnapshotId),
    Time(Timestamp),
    /// Just after one record of one database: `r118`. That is the newest database to have had the
    /// name, unless `db` says which, as in `r118-db42`.
    Record {
        lsn: Lsn,
        db: Option<DbId>,
    },
}

impl Moment {
    fn record(text: &str) -> Option<Self> {
        let number = |digits: &str| {
            digits.parse().ok().filter(|number| *number > 0 && !digits.starts_with('+'))
        };
        let text = text.strip_prefix(['r', 'R'])?;
        let (lsn, db) = match text.split_once("-db") {
            Some((lsn, db)) => (lsn, Some(DbId(number(db)?))),
            None => (text, None),
        };
        Some(Self::Record { lsn: Lsn(number(lsn)?), db })
    }
}

impl FromStr for Moment {
    type Err = Error;

    /// Reads a snapshot id, a record or an RFC 3339 time.
    fn from_str(text: &str) -> Result<Self, Error> {
        if let Ok(id) = text.parse() {
            return Ok(Self::Snapshot(SnapshotId(id)));
        }
        if let Some(record) = Self::record(text) {
            return Ok(record);
        }
        let time: jiff::Timestamp = text.parse().map_err(|_| {
            Code::BadRequest.error(format!(
                "{text:?} is not a moment: give a snapshot id such as 4182, a record such as r118, \
                 or a time with its zone such as 2027-01-05T14:03:00Z"
            ))
        })?;
        Ok(Self::Time(Timestamp(time.as_microsecond())))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Snapshot(id) => id.fmt(f),
            Self::Time(time) => time.fmt(f),
            Self::Record { lsn, db: None } => write!(f, "r{lsn}"),
            Self::Record { lsn, db: Some(db) } => write!(f, "r{lsn}-db{db}"),
        }
    }
}
