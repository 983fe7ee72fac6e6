//! Keeps a token from the states that its database had left behind when the token was issued.

use crate::History;
use tidewater_lake::Database;
use tidewater_model::{Code, Moment, Result, Timestamp};

impl History {
    /// A snapshot's own time proves nothing: a lake that lags commits old states under new times.
    /// So the state that was found is compared with the one that the database had at `earliest`.
    pub(crate) async fn check_earliest(
        &self,
        found: &Database,
        moment: Moment,
        earliest: Timestamp,
    ) -> Result<()> {
        let is_allowed = match moment {
            Moment::Time(time) => time >= earliest,
            _ if found.last.time >= earliest => true,
            _ => match self.0.lake.database(found.db, Some(Moment::Time(earliest))).await {
                Ok(then) => then.is_none_or(|then| then.position().lsn <= found.position().lsn),
                // All that is retained is then later.
                Err(error) if error.code == Code::PastRetention => true,
                Err(error) => return Err(error),
            },
        };
        if is_allowed {
            return Ok(());
        }
        Err(Code::Forbidden.error(format!(
            "this token reads the past only from {earliest}, when it was made: ask for a later \
             moment, or make one with `tidewater token create --db {} --history`",
            found.name
        )))
    }
}
