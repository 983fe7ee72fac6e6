//! Keeps a token from the states that its database had left behind when the token was issued.

use crate::History;
use tidewater_lake::{Cut, Database};
use tidewater_model::{Code, Moment, Result, Timestamp, Version};

impl History {
    /// The past serves retired versions, and so the values that only they can see. The home had
    /// stopped doing that, if it had been retired when the token was issued.
    pub(crate) async fn check_was_live(
        &self,
        found: &Database,
        moment: Moment,
        version: Version,
        earliest: Timestamp,
    ) -> Result<()> {
        let Some(app) = found.app else { return Ok(()) };
        let lake = &self.0.lake;
        let name = &lake.version(app, Version(1)).await?.app_name;
        // A time is no earlier than the token, so the lake has had all that came before both.
        let snapshot = match moment {
            Moment::Time(_) => found.cut.snapshot,
            _ => lake.view(None).await?.cut.snapshot,
        };
        let cut = Cut { time: Some(earliest), ..Cut::at(snapshot) };
        if lake.app(name, cut).await?.is_none_or(|then| then.version.oldest_live <= version) {
            return Ok(());
        }
        Err(Code::Forbidden.error(format!(
            "version {version} was retired before this token was made: leave the version out, or \
             make a token with `tidewater token create --db {} --history`",
            found.name
        )))
    }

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
                // That time has expired, or a reseed has lost it. Earlier states may be kept still.
                Err(error) if error.code == Code::PastRetention => {
                    self.0.lake.has_outlasted(found, earliest).await?
                }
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
