//! Tells a database's cursors from those of earlier databases that had its name.
//!
//! An event's id is its LSN. Once a name has been used again, it says whose that is too. Nodes that
//! speak only cluster version 2 refuse such ids, so namesakes count from version 3 on.

use crate::first_names::SURVEY_TIME;
use crate::follower::patiently;
use crate::{Follower, Live};
use std::sync::atomic::Ordering;
use std::time::Duration;
use std::{fmt, str::FromStr};
use tidewater_catalog::{Row, Sql};
use tidewater_model::follow::{Followed, Recall, reload};
use tidewater_model::{Code, DbId, Error, Lsn, Result};
use tokio::time::{sleep, timeout};

/// In [`Recall::OwnSchema`], it asks for the record that deleted the database.
pub const LAST_RECORD: Lsn = Lsn(i64::MAX as u64);
/// How long a listener that has no cursor waits for the catalog.
const CATALOG_TIME: Duration = Duration::from_secs(2);

/// An event's id, such as `118` or `118-db42`.
#[derive(Clone, Copy)]
pub struct Cursor {
    pub lsn: Lsn,
    pub db: Option<DbId>,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.lsn)?;
        self.db.map_or(Ok(()), |db| write!(f, "-db{db}"))
    }
}

impl FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (lsn, db) = text.split_once("-db").map_or((text, None), |it| (it.0, Some(it.1)));
        let (Ok(lsn), Ok(db)) = (lsn.parse(), db.map(str::parse).transpose()) else {
            let text: String = text.chars().take(40).collect();
            let message = format!("{text:?} is not an LSN: give the id of the last event");
            return Err(Code::BadRequest.error(message));
        };
        Ok(Self { lsn: Lsn(lsn), db: db.map(DbId) })
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Namesake {
    db: DbId,
    /// The lake may then lack its last records.
    was_written_off: bool,
}

impl Namesake {
    pub(crate) fn read(row: &mut Row) -> Self {
        Self { db: row.get(), was_written_off: row.flag() }
    }
}

impl Follower {
    /// Refuses a cursor that may be another database's, and settles the form of the events' ids.
    pub async fn identify(&mut self, after: Option<Cursor>) -> Result<()> {
        let (live, name, db) = (&self.live, &*self.wanted.name, self.db());
        self.is_named_in_ids = match after {
            Some(Cursor { db: Some(other), .. }) if other != db => {
                return Err(reload(format_args!("{name} is not database {other}")));
            }
            Some(Cursor { db: Some(_), .. }) => true,
            Some(Cursor { lsn, .. }) if lsn > Lsn(0) => {
                let namesakes = live.namesakes(name, db).await?;
                for namesake in &namesakes {
                    if live.may_have_had(name, *namesake, lsn).await? {
                        return Err(reload(format_args!(
                            "the cursor {lsn} may be of an earlier database named {name}, as this \
                             one's is {lsn}-db{db}"
                        )));
                    }
                }
                !namesakes.is_empty()
            }
            // A plain id is never wrong to give, since it is checked when it comes back.
            _ => {
                let namesakes = timeout(CATALOG_TIME, live.namesakes(name, db)).await;
                matches!(namesakes, Ok(Ok(all)) if !all.is_empty())
            }
        };
        Ok(())
    }

    /// Ends once plain ids turn out not to do, because the catalog is back or an update is finalized.
    pub(crate) fn plain_ids_end(&self) -> impl Future<Output = ()> + use<> {
        let (live, db) = (self.live.clone(), self.db());
        async move {
            while !live.0.first_names.contains(db) {
                if live.0.counts_namesakes.load(Ordering::Relaxed)
                    && live.0.surveyed_namesakes.get(&db).is_some()
                {
                    return;
                }
                sleep(SURVEY_TIME).await;
            }
            std::future::pending().await
        }
    }

    pub(crate) fn id_of(&self, lsn: Lsn) -> Cursor {
        Cursor { lsn, db: self.is_named_in_ids.then(|| self.db()) }
    }
}

impl Live {
    async fn namesakes(&self, name: &str, db: DbId) -> Result<Vec<Namesake>> {
        let read = self.read_namesakes(name, db);
        let surveyed = self.0.first_names.contains(db).then(Vec::new);
        let Some(mut surveyed) = surveyed.or_else(|| self.0.surveyed_namesakes.get(&db)) else {
            return read.await;
        };
        surveyed.retain(|_| self.0.counts_namesakes.load(Ordering::Relaxed));
        // The catalog comes first, since a reseed may have told it of more since the survey.
        Ok(timeout(CATALOG_TIME, read).await.ok().and_then(Result::ok).unwrap_or(surveyed))
    }

    /// Asks the catalog until it is so.
    pub(crate) async fn counts_namesakes(&self) -> Result<bool> {
        if !self.0.counts_namesakes.load(Ordering::Relaxed) {
            let sql = Sql::new("SELECT in_force >= 3 FROM cluster_version");
            let found = self.0.router.catalog().read(sql, |row| row.flag()).await?;
            self.0.counts_namesakes.fetch_or(found == [true], Ordering::Relaxed);
        }
        Ok(self.0.counts_namesakes.load(Ordering::Relaxed))
    }

    async fn read_namesakes(&self, name: &str, db: DbId) -> Result<Vec<Namesake>> {
        let sql = Sql::new(
            "SELECT id, id IN (SELECT db FROM losses) FROM databases
             WHERE name = ? AND id != ? AND NOT hidden",
        );
        let read = self.0.router.catalog().read(sql.bind(name).bind(db), Namesake::read);
        let all = self.0.namesakes.get_or_insert_async(&db, read).await?;
        Ok(if all.is_empty() || self.counts_namesakes().await? { all } else { Vec::new() })
    }

    async fn may_have_had(&self, name: &str, namesake: Namesake, lsn: Lsn) -> Result<bool> {
        if namesake.was_written_off {
            return Ok(true);
        }
        match patiently(|| self.recall(name, Recall::OwnSchema(namesake.db, LAST_RECORD))).await {
            Ok(Followed::OwnSchema(last, _)) => Ok(lsn <= last),
            Err(error) if error.code.is_transient() => Err(error),
            // The lake doesn't know where it ended.
            _ => Ok(true),
        }
    }
}
