//! An event's id, and the check that a listener's cursor is this database's.
//!
//! Under a reused name, a database's log skips past its *floor*, the highest LSN that the name's earlier
//! databases may have had. So above the floor an LSN alone is a safe id. A database that took its name
//! before cluster version 4 has records below its floor too, and their ids also name the database.

use crate::Follower;
use crate::follower::patiently;
use std::time::Duration;
use std::{fmt, str::FromStr};
use tidewater_catalog::Sql;
use tidewater_model::follow::{Followed, Recall, reload};
use tidewater_model::record::Record;
use tidewater_model::{Code, DbId, Error, Lsn, Result};
use tokio::time::timeout;

/// In [`Recall::OwnSchema`], it asks for the record that deleted the database.
pub const LAST_RECORD: Lsn = Lsn(i64::MAX as u64);
/// How long a listener that has no cursor waits for the catalog.
const CATALOG_TIME: Duration = Duration::from_secs(2);
const MOST_NAMESAKES_READ: usize = 8;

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

impl Follower {
    /// Refuses a cursor that may be another database's, and settles the form of the events' ids.
    pub async fn identify(&mut self, after: Option<Cursor>) -> Result<()> {
        let (name, db) = (self.wanted.name.clone(), self.db());
        if let Some(other) = after.and_then(|it| it.db).filter(|other| *other != db) {
            return Err(reload(format_args!("{name} is not database {other}")));
        }
        let plain = after.filter(|it| it.db.is_none() && it.lsn > Lsn(0)).map(|it| it.lsn);
        self.floor = match self.standing().floor {
            Some(floor) => *floor,
            None if plain.is_some() => self.floor_before_skip().await?,
            None if after.is_some_and(|it| it.db.is_some()) => LAST_RECORD,
            // A plain id is never wrong to give, since it is checked when it comes back.
            None => match timeout(CATALOG_TIME, self.namesakes()).await {
                Ok(Ok(all)) if !all.is_empty() => LAST_RECORD,
                _ => Lsn(0),
            },
        };
        match plain.filter(|lsn| *lsn <= self.floor) {
            None => Ok(()),
            Some(Lsn(1)) if self.were_all_created_empty().await? => Ok(()),
            Some(lsn) if self.standing().floor.is_some() => Err(reload(format_args!(
                "the cursor {lsn} may be of an earlier database named {name}"
            ))),
            Some(lsn) => Err(reload(format_args!(
                "the cursor {lsn} may be of an earlier database named {name}, as this one's is \
                 {lsn}-db{db}"
            ))),
        }
    }

    pub(crate) fn id_of(&self, lsn: Lsn) -> Cursor {
        Cursor { lsn, db: (Lsn(1) < lsn && lsn <= self.floor).then(|| self.db()) }
    }

    /// The other databases that have had the name, and whether each was written off.
    async fn namesakes(&self) -> Result<Vec<(DbId, bool)>> {
        let sql = Sql::new(
            "SELECT id, id IN (SELECT db FROM losses) FROM databases
             WHERE name = ? AND id != ? AND NOT hidden",
        );
        let sql = sql.bind(&*self.wanted.name).bind(self.db());
        self.live.0.router.catalog().read(sql, |row| (row.get(), row.flag())).await
    }

    /// Every database has a record 1. If none of the name's had rows then, it doesn't matter whose that is.
    async fn were_all_created_empty(&self) -> Result<bool> {
        let (live, name) = (&self.live, &*self.wanted.name);
        let is_empty =
            |records: &[Record]| records[0].lsn == Lsn(1) && records[0].changes.0.is_empty();
        let own = patiently(|| live.page(name, &self.home, Lsn(0))).await?;
        let namesakes = self.namesakes().await?;
        if !is_empty(&own.records) || namesakes.len() > MOST_NAMESAKES_READ {
            return Ok(false);
        }
        for (db, _) in namesakes {
            match patiently(|| live.recall(name, Recall::Read { db, after: Lsn(0) })).await {
                Ok(Followed::Records(records)) if is_empty(&records) => {}
                _ => return Ok(false),
            }
        }
        Ok(true)
    }

    /// Until an update is finalized the home knows no floor, so this asks the catalog and the lake.
    async fn floor_before_skip(&self) -> Result<Lsn> {
        let mut floor = Lsn(0);
        for (db, was_written_off) in self.namesakes().await? {
            let ask = || self.live.recall(&self.wanted.name, Recall::OwnSchema(db, LAST_RECORD));
            match if was_written_off { None } else { Some(patiently(ask).await) } {
                Some(Ok(Followed::OwnSchema(last, _))) => floor = floor.max(last),
                Some(Err(error)) if error.code.is_transient() => return Err(error),
                // The lake doesn't know where it ended.
                _ => return Ok(LAST_RECORD),
            }
        }
        Ok(floor)
    }
}
