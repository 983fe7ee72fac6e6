//! A token's id. It holds the token's expiry, so that its revocation counts against no limit after that,
//! and a checksum, so that a mistyped id is refused instead of revoking nothing.
//!
//! One that an app's token made also holds that app. An id with another app in it is no token's id, so
//! any node can tell who may revoke it, with no list of tokens.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;
use tidewater_model::{AppId, Code, Error, Timestamp};

const MICROS_PER_HOUR: i64 = 3_600_000_000;
const CHECKSUM_DIGITS: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct TokenId {
    /// An hour since 1970 by which the token has expired on every clock.
    over_by: u32,
    unique: u64,
    made_by: Option<AppId>,
}

impl TokenId {
    pub(crate) fn new(unique: u64, expires_at: Option<Timestamp>) -> Self {
        let hour = expires_at.and_then(|end| u32::try_from(end.0 / MICROS_PER_HOUR + 25).ok());
        Self { over_by: hour.unwrap_or(u32::MAX), unique, made_by: None }
    }

    pub(crate) fn made_by(self, app: Option<AppId>) -> Self {
        Self { made_by: app, ..self }
    }

    pub(crate) fn is_made_by(self, app: AppId) -> bool {
        self.made_by == Some(app)
    }

    pub(crate) fn is_over(self, now: Timestamp) -> bool {
        i64::from(self.over_by) <= now.0 / MICROS_PER_HOUR
    }
}

impl fmt::Display for TokenId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let app = self.made_by.map(|app| format!("{:x}", app.0)).unwrap_or_default();
        f.write_str(&with_checksum(format!("{:016x}{:08x}{app}", self.unique, self.over_by)))
    }
}

impl FromStr for TokenId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let read = || {
            let unique = u64::from_str_radix(text.get(..16)?, 16).ok()?;
            let over_by = u32::from_str_radix(text.get(16..24)?, 16).ok()?;
            let app = text.get(24..text.len() - CHECKSUM_DIGITS)?;
            Some(Self { unique, over_by, made_by: u32::from_str_radix(app, 16).ok().map(AppId) })
        };
        read().filter(|id| id.to_string() == text).ok_or_else(|| {
            Code::NotFound.error(
                "no token has this id: copy it from `tidewater token create` or `tidewater audit`",
            )
        })
    }
}

impl From<TokenId> for String {
    fn from(id: TokenId) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for TokenId {
    type Error = Error;

    fn try_from(text: String) -> Result<Self, Error> {
        text.parse()
    }
}

pub(crate) fn with_checksum(text: String) -> String {
    format!("{text}{}", &blake3::hash(text.as_bytes()).to_hex()[..CHECKSUM_DIGITS])
}
