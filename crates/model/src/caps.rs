//! What an operator holds one database to: a largest size, and a suspension of its writes.

use crate::{Code, Error, Timestamp};
use serde::{Deserialize, Serialize};

const OVER_CAP: &str = "the database would pass its largest size";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caps {
    pub max_bytes: Option<u64>,
    pub suspended: bool,
}

/// With the time at which each was set, so that copies agree in whatever order they meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatedCaps {
    pub max_bytes: (Timestamp, Option<u64>),
    pub suspended: (Timestamp, bool),
}

impl DatedCaps {
    #[must_use]
    pub fn merged(self, other: Self) -> Self {
        Self {
            max_bytes: self.max_bytes.max(other.max_bytes),
            suspended: self.suspended.max(other.suspended),
        }
    }

    pub fn caps(self) -> Caps {
        Caps { max_bytes: self.max_bytes.1, suspended: self.suspended.1 }
    }
}

pub fn suspended() -> Error {
    Code::ReadOnly.error(
        "the database is suspended, so it takes no writes: \
         lift that with `tidewater db set --suspended false`",
    )
}

pub fn over_cap(bytes: u64, max_bytes: u64) -> Error {
    Code::TooLarge.error(format!(
        "{OVER_CAP}, with {bytes} bytes where it may have {max_bytes}, so the transaction was \
         rolled back: delete rows, or raise the cap with `tidewater db set --max-size`"
    ))
}

/// Tells the message of [`over_cap`] from those of the fixed limits, which have the same code.
pub fn is_over_cap(message: &str) -> bool {
    message.starts_with(OVER_CAP)
}
