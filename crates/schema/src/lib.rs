//! Turns migrations into schema versions. Nothing here touches a user's database or does I/O.

use serde::{Deserialize, Serialize};
use std::sync::Arc;
use tidewater_model::schema::{AppVersion, Schema};
use tidewater_model::{AppId, Code, Error, Timestamp, Version};
use tidewater_sqlite as _;

/// What a team sends to make an app's next version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Migration {
    pub app: AppId,
    pub app_name: String,
    pub sql: String,
    /// `None` leaves the app as it was. A new app is open.
    pub locked: Option<bool>,
    /// Retires every version below this one.
    pub retire_before: Option<Version>,
    pub published_at: Timestamp,
}

/// Why a migration is refused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
#[error("{}{cause}", line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct Mistake {
    /// Counted from 1.
    pub line: Option<u32>,
    pub cause: String,
}

impl From<Mistake> for Error {
    fn from(mistake: Mistake) -> Self {
        Code::BadRequest.error(mistake.to_string())
    }
}

/// Makes the version that follows `earlier`, which is all of the app's versions, in order.
///
/// It takes milliseconds of CPU or more, so call it where blocking is allowed.
pub fn publish(
    _earlier: &[Arc<AppVersion>],
    _migration: &Migration,
) -> Result<AppVersion, Mistake> {
    todo!()
}

/// Whether two texts are one migration, saved with different line endings or byte-order marks.
pub fn same_text(a: &str, b: &str) -> bool {
    let lines = |text| str::trim_start_matches(text, '\u{feff}').trim_end().lines();
    lines(a).eq(lines(b))
}

/// A database's own tables and objects, with ids that follow them through its clients' DDL.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OwnSchema {
    pub schema: Arc<Schema>,
}

impl OwnSchema {
    /// The schema after the one statement `ddl` has run on `connection`. `is_own` is asked about
    /// the name of each object in `sqlite_schema`.
    pub fn follow(
        &self,
        _connection: &rusqlite::Connection,
        _ddl: &str,
        _is_own: &dyn Fn(&str) -> bool,
    ) -> rusqlite::Result<Self> {
        todo!()
    }
}
