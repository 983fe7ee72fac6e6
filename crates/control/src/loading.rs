//! Holds a name while a database is filled, for imports and forks.
//!
//! Nobody can reach the database by name until it is complete. If its loader gives up or dies
//! first, it is deleted and the name is free again. Its home decides which, and the catalog follows.

use crate::create::why_not;
use crate::databases::{Described, Entry, State};
use crate::{Control, Wanted};
use std::time::Duration;
use tidewater_catalog::{CATALOG_CLOCK, Home, Sql, Timeouts};
use tidewater_model::home::{Fill, GroupCall, GroupReply, WholeCopy};
use tidewater_model::sql::{SqlReply, SqlRequest};
use tidewater_model::updates::Since;
use tidewater_model::{AppId, Code, DbId, Position, Result, Timestamp, Version};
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
    /// Makes an empty database at a version of its app, which only the caller can reach. A name in
    /// use is a `CONFLICT`.
    pub async fn reserve(&self, wanted: Wanted, version: Version) -> Result<Reservation> {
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
        let reservation = self.claim(entry);
        let entry = &reservation.entry;
        self.router().learn(&entry.home);
        if let Some(app) = &entry.app {
            // The version may still be on its way to this group.
            self.give_newest(&entry.home, &self.versions(app).await?).await?;
        }
        let database = self.as_new(std::slice::from_ref(entry)).await?.remove(0);
        let call = GroupCall::Reserve { database, version };
        self.router().call_group(entry.home.group, call, Timeouts::COMMIT).await?;
        // An evacuation may have moved it meanwhile, or given it up.
        if self.advance(&[entry.db], State::Creating, State::Loading).await? == 0
            && self.reserved(&entry.name, entry.db).await?.is_none()
        {
            return Err(Code::Unavailable.error("the copy's group was being emptied: try again"));
        }
        Ok(reservation)
    }

    /// Takes up a copy that any node has reserved, unless it has been deleted. It may be complete.
    pub async fn reserved(&self, name: &str, db: DbId) -> Result<Option<Reservation>> {
        let sql = Entry::select("d.id = ? AND d.name = ? AND d.state IN ('loading', 'live')");
        let entry = self.catalog().read(sql.bind(db).bind(name), Entry::read).await?.pop();
        Ok(entry.map(|entry| self.claim(entry)))
    }

    fn claim(&self, entry: Entry) -> Reservation {
        let claim = AbortOnDropHandle::new(tokio::spawn(self.clone().keep_claim(entry.db)));
        let home = self.router().home(entry.db, &entry.home);
        Reservation { control: self.clone(), entry, home, _claim: claim }
    }

    async fn keep_claim(self, db: DbId) {
        loop {
            let sql = Sql::new(format!(
                "UPDATE databases SET since = {CATALOG_CLOCK} + ?
                 WHERE id = ? AND state IN ('creating', 'loading')"
            ));
            let renew = sql.bind(Timestamp(0).plus(CLAIM)).bind(db);
            let renewed = self.catalog().write([renew]).await.is_ok();
            tokio::time::sleep(CLAIM / if renewed { 3 } else { 30 }).await;
        }
    }

    /// Deletes a copy and frees its name, unless it turns out to be complete.
    pub(crate) async fn abandon_copy(&self, entry: &Entry) -> Result<()> {
        let mut home = self.router().home(entry.db, &entry.home);
        let call = GroupCall::Abandon(entry.db);
        let state = match self.router().call_home(&mut home, call, Timeouts::SQL).await? {
            (GroupReply::Done, _) => State::Deleted,
            _ => State::Live,
        };
        self.advance(&[entry.db], State::Loading, state).await.map(drop)
    }

    pub(crate) async fn finish_reveal(&self, entry: &Entry) -> Result<()> {
        let mut home = self.router().home(entry.db, &entry.home);
        self.router().call_home(&mut home, GroupCall::Reveal(entry.db), Timeouts::COMMIT).await?;
        self.advance(&[entry.db], State::Revealing, State::Live).await.map(drop)
    }
}

impl Reservation {
    pub fn db(&self) -> DbId {
        self.entry.db
    }

    /// Whether the catalog knew it to be complete when it was taken up.
    pub fn is_complete(&self) -> bool {
        !self.entry.hidden
    }

    pub fn app(&self) -> Option<AppId> {
        self.entry.app_id
    }

    /// Fails if the catalog says that the copy has been given up, as it is when its home is lost.
    pub async fn check_kept(&self) -> Result<()> {
        let sql = Entry::select("d.id = ? AND d.state != 'deleting'").bind(self.entry.db);
        match self.control.catalog().read(sql, Entry::read).await {
            Ok(found) if found.is_empty() => Err(Code::Conflict.error(format!(
                "{} was deleted, or lost its home, while it was loading: make it again",
                self.entry.name
            ))),
            _ => Ok(()),
        }
    }

    pub async fn position(&self) -> Result<Position> {
        Ok(self.control.ask_home(&self.entry).await?.1.position)
    }

    pub async fn sql(&mut self, request: SqlRequest) -> Result<SqlReply> {
        let call = GroupCall::Sql { db: self.entry.db, request, witness: None };
        match self.control.router().call_home(&mut self.home, call, Timeouts::SQL).await? {
            (GroupReply::Sql(reply), _) => Ok(reply),
            _ => unreachable!("SQL is answered with SQL"),
        }
    }

    /// Says how many pages the home has, or `None` once the copy is made of them. It is safe to repeat.
    pub async fn fill(&mut self, fill: Since<4, Fill>) -> Result<Option<u32>> {
        let (router, call) = (self.control.router(), GroupCall::Fill(fill));
        match router.call_home(&mut self.home, call, Timeouts::SQL).await? {
            (GroupReply::Filled(count), _) => Ok(Some(*count)),
            _ => Ok(None),
        }
    }

    /// Lets the name reach the database, and analysts its rows. It is safe to repeat.
    pub async fn complete(&mut self, copy: WholeCopy) -> Result<Described> {
        let Self { control, entry, home, .. } = self;
        let call = GroupCall::Complete(entry.db, copy);
        let called = control.router().call_home(home, call, Timeouts::SQL).await;
        // The home may have logged it, and then given up waiting for the commit.
        called.map_err(|error| match error.code.is_transient() {
            true => Code::OutcomeUnknown.error(error.message),
            false => error,
        })?;
        let finished = async {
            control.advance(&[entry.db], State::Loading, State::Live).await?;
            control.describe_entry(entry).await
        };
        finished.await.map_err(|error| Code::OutcomeUnknown.error(error.message))
    }

    pub async fn abandon(self) -> Result<()> {
        self.control.abandon_copy(&self.entry).await
    }
}
