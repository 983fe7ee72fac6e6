//! Holds a name while a database is filled, for imports and forks.
//!
//! Nobody can reach the database by name until it is revealed. If its loader gives up or dies
//! first, it is deleted and the name is free again.

use crate::create::why_not;
use crate::databases::{Described, Entry, State};
use crate::{Control, Wanted};
use std::time::Duration;
use tidewater_catalog::{Home, Reach, Sql};
use tidewater_model::home::{GroupCall, GroupReply};
use tidewater_model::sql::{SqlReply, SqlRequest};
use tidewater_model::{Code, DbId, Result, Timestamp};
use tokio_util::task::AbortOnDropHandle;

/// How long a loader's claim lasts. It is renewed three times as often.
const CLAIM: Duration = Duration::from_secs(30);

/// A database that is being filled. Dropped without a word, it is deleted once its claim runs out.
pub struct Reservation {
    control: Control,
    entry: Entry,
    home: Home,
    _claim: AbortOnDropHandle<()>,
}

impl Control {
    /// Makes an empty database that only the caller can reach. A name in use is a `CONFLICT`.
    pub async fn reserve(&self, wanted: Wanted) -> Result<Reservation> {
        wanted.check()?;
        let (taken, mut entries) = self.take_names(std::slice::from_ref(&wanted), true).await?;
        let Some(entry) = entries.remove(&wanted.name) else {
            return Err(why_not(&wanted, self.choices().await.ok().as_ref()));
        };
        if !taken.contains(&entry.db) {
            let name = &entry.name;
            // That may be an earlier try at this very load, which was told to try again.
            return Err(match entry.hidden || entry.state == State::Deleting {
                true => Code::Unavailable.error(format!(
                    "{name} is being loaded or cleared away: try again, or choose another name"
                )),
                false => Code::Conflict
                    .error(format!("the name {name} is taken: choose another, or delete it")),
            });
        }
        let claim = AbortOnDropHandle::new(tokio::spawn(self.clone().keep_claim(entry.db)));
        if let Some(app) = &entry.app {
            // The rows will be for the newest version, which may still be on its way to this group.
            self.give_newest(&entry.home, &self.versions(app).await?).await?;
        }
        self.finish_creates(vec![&entry]).await?;
        let home = self.router().home(entry.db, &entry.home);
        Ok(Reservation { control: self.clone(), entry, home, _claim: claim })
    }

    async fn keep_claim(self, db: DbId) {
        loop {
            let sql = Sql::new(
                "UPDATE databases SET since = ? WHERE id = ? AND state IN ('creating', 'loading')",
            );
            let renew = sql.bind(Timestamp::now().plus(CLAIM)).bind(db);
            let renewed = self.catalog().write([renew]).await.is_ok();
            tokio::time::sleep(CLAIM / if renewed { 3 } else { 30 }).await;
        }
    }

    pub(crate) async fn finish_reveal(&self, entry: &Entry) -> Result<()> {
        let mut home = self.router().home(entry.db, &entry.home);
        self.router().call_home(&mut home, GroupCall::Reveal(entry.db), Reach::STEP).await?;
        self.advance(&[entry.db], State::Revealing, State::Live).await.map(drop)
    }
}

impl Reservation {
    pub fn db(&self) -> DbId {
        self.entry.db
    }

    pub async fn sql(&mut self, request: SqlRequest) -> Result<SqlReply> {
        let call = GroupCall::Sql { db: self.entry.db, request, witness: None };
        match self.control.router().call_home(&mut self.home, call, Reach::PATIENT).await? {
            (GroupReply::Sql(reply), _) => Ok(reply),
            _ => unreachable!("SQL is answered with SQL"),
        }
    }

    /// Lets the name reach the database.
    pub async fn reveal(self) -> Result<Described> {
        let Self { control, entry, .. } = &self;
        if control.advance(&[entry.db], State::Loading, State::Revealing).await? == 0 {
            let message = format!("{} was deleted while it was loading: start again", entry.name);
            return Err(Code::Conflict.error(message));
        }
        let finished = async {
            control.finish_reveal(entry).await?;
            control.describe_entry(entry).await
        };
        finished.await.map_err(|error| Code::OutcomeUnknown.error(error.message))
    }

    /// Deletes the database, and frees the name.
    pub async fn abandon(self) -> Result<()> {
        self.control.advance(&[self.entry.db], State::Loading, State::Deleting).await?;
        self.control.finish_delete(&self.entry).await
    }
}
