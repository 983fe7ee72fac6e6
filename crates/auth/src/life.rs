//! How long a token lasts.

use std::str::FromStr;
use std::time::Duration;
use tidewater_model::{Code, Error};

/// `None` never expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Life(pub Option<Duration>);

impl Default for Life {
    fn default() -> Self {
        Self(Some(Duration::from_hours(7 * 24)))
    }
}

impl FromStr for Life {
    type Err = Error;

    /// Reads `never`, or a span such as `90s`, `7d` or `6mo`.
    fn from_str(text: &str) -> Result<Self, Error> {
        if text == "never" {
            return Ok(Self(None));
        }
        // Own clock: it only says how long a month is.
        let today = jiff::Timestamp::now().to_zoned(jiff::tz::TimeZone::UTC);
        let span = text.parse::<jiff::Span>().and_then(|span| span.to_duration(&today));
        match span.ok().filter(|span| span.is_positive()) {
            Some(span) => Ok(Self(Some(span.unsigned_abs()))),
            None => Err(Code::BadRequest
                .error("a token's life must be a span such as 90s, 12h, 7d or 6mo, or `never`")),
        }
    }
}
