//! One cursor over a database's committed transactions, through failovers, moves and releases.

use crate::pages::Page;
use crate::watches::Subscription;
use crate::{Live, Transaction, followed};
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Home;
use tidewater_model::follow::{Follow, Followed, Standing, reload, reseeded};
use tidewater_model::home::absent;
use tidewater_model::record::Record;
use tidewater_model::schema::Schema;
use tidewater_model::{AppId, Code, DbId, Lsn, Result, TableId, Timestamp, Version};
use tokio::time::{Instant, sleep};

/// How long a failure that may pass is tried again, and how often.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(10), Duration::from_millis(200));

/// What to follow, and with which rights.
#[derive(Clone, Default)]
pub struct Wanted {
    pub name: Arc<str>,
    /// `None` is the present.
    pub after: Option<Lsn>,
    /// The version whose tables and columns are given. `None` is each record's own.
    pub version: Option<Version>,
    /// The only database that may have the name.
    pub db: Option<DbId>,
    /// These are as in an [`SqlRequest`](tidewater_model::sql::SqlRequest).
    pub token_issued_at: Option<Timestamp>,
    pub token_earliest: Option<Timestamp>,
    pub token_app: Option<AppId>,
}

/// It holds one page of records at most, and little news, however long it goes unused.
pub struct Follower {
    pub(crate) live: Live,
    pub(crate) wanted: Wanted,
    pub(crate) home: Home,
    standing: Standing,
    subscription: Subscription,
    cursor: Lsn,
    /// It has the record after the cursor.
    page: Option<Arc<Page>>,
    /// As of the cursor, once it is known.
    own_schema: Option<Arc<Schema>>,
    /// The database's version as of the cursor, once it is known.
    pub(crate) version: Option<Version>,
    /// The ids of the records up to here also name the database.
    pub(crate) floor: Lsn,
    /// The last withdrawn version that is known not to have taken the wanted one with it.
    outlasted: Option<Version>,
}

impl Live {
    /// Fails as a client's request with this token and version would. Whether any records lead on
    /// from the cursor shows at [`Follower::check`] or [`Follower::next`].
    pub async fn follow(&self, mut wanted: Wanted) -> Result<Follower> {
        let (home, standing) = self.stand(&wanted).await?;
        wanted.db = Some(home.db);
        let last = standing.position.lsn;
        let cursor = wanted.after.unwrap_or(last);
        check_reached(&wanted.name, cursor, last)?;
        Ok(Follower {
            live: self.clone(),
            subscription: self.subscribe(&wanted.name, &home, last),
            own_schema: (cursor == Lsn(0)).then(Arc::default),
            version: (cursor == last).then_some(standing.version),
            floor: Lsn(0),
            outlasted: None,
            page: None,
            wanted,
            home,
            standing,
            cursor,
        })
    }

    /// How the database stands, with every write that has been acknowledged.
    pub async fn stand(&self, wanted: &Wanted) -> Result<(Home, Standing)> {
        let Wanted { db, version, token_issued_at, token_app, .. } = *wanted;
        let call =
            Follow::Stand { db: db.unwrap_or_default(), version, token_issued_at, token_app };
        let (reply, home) = Box::pin(self.0.router.stand(&wanted.name, db, call)).await?;
        let Followed::Standing(standing) = followed(reply) else {
            unreachable!("it was asked for")
        };
        Ok((home, standing))
    }
}

impl Follower {
    pub fn db(&self) -> DbId {
        self.home.db
    }

    /// The last record that it has given, or that it started after.
    pub fn cursor(&self) -> Lsn {
        self.cursor
    }

    /// How the database stood when this began, or when it was last [refreshed](Self::refresh).
    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// Asks the home how far the database has got, with every write that has been acknowledged.
    pub async fn refresh(&mut self) -> Result<Standing> {
        let found = patiently(|| self.live.stand(&self.wanted)).await;
        // A token that was let in is forbidden only once the name has passed to another database.
        let (home, standing) =
            found.map_err(|error| if error.code == Code::Forbidden { absent() } else { error })?;
        check_reached(&self.wanted.name, self.cursor, standing.position.lsn)?;
        self.subscription = self.live.subscribe(&self.wanted.name, &home, standing.position.lsn);
        (self.home, self.standing) = (home, standing);
        Ok(standing)
    }

    /// Fails as [`Follower::next`] would for the cursor's sake, without waiting for a commit.
    pub async fn check(&mut self) -> Result<Option<Transaction>> {
        if self.cursor < self.standing.position.lsn {
            return self.peek().await.map(Some);
        }
        // The first transaction should not have to wait for these.
        self.schemas_at(self.standing.version).await.map(|_| None)
    }

    /// Waits for the next record. If it fails or is dropped, the cursor stays where it was.
    ///
    /// `PAST_RETENTION` means that no changes lead on from the cursor, so the caller must reload. A
    /// [transient](Code::is_transient) error means that the home or the lake has been away for a while.
    pub async fn next(&mut self) -> Result<Transaction> {
        let transaction = self.peek().await?;
        self.cursor = transaction.record().lsn;
        if let Some(from) = transaction.record().event.skipped_from() {
            self.floor = from;
        }
        self.version = Some(transaction.record().version);
        self.own_schema.clone_from(&transaction.own_schema);
        self.page.take_if(|page| page.last() <= self.cursor);
        Ok(transaction)
    }

    /// The database's own tables and objects, as of the cursor.
    pub async fn own_schema(&mut self) -> Result<Arc<Schema>> {
        if let Some(known) = &self.own_schema {
            return Ok(known.clone());
        }
        let find = || self.live.own_schema(&self.wanted.name, &self.home, self.cursor);
        let found = Box::pin(patiently(find)).await;
        let found = self.checked(found).await?;
        Ok(self.own_schema.insert(found).clone())
    }

    /// Lets a home's `NOT_FOUND` stand only if the catalog agrees, since one that is written off says it too.
    async fn checked<T>(&mut self, reply: Result<T>) -> Result<T> {
        match reply {
            Err(error) if error.code == Code::NotFound => {
                let asked = (self.home.group(), self.standing.position.epoch);
                let epoch = Box::pin(self.refresh()).await?.position.epoch;
                let has_moved = asked != (self.home.group(), epoch);
                Err(if has_moved { Code::Unavailable.error(error.message) } else { error })
            }
            reply => reply,
        }
    }

    async fn peek(&mut self) -> Result<Transaction> {
        let page = self.next_page().await?;
        let place = page.place_after(self.cursor).expect("the page has the next record");
        let record = &page.records[place];
        self.admit(record)?;
        let (schema, stored_schema) = self.schemas_at(record.version).await?;
        let has_own_rows = || record.changes.iter().any(|it| it.table >= TableId::FIRST_OWN);
        let own_schema = match record.own_schema.as_ref().or(self.own_schema.as_ref()) {
            None if has_own_rows() => Some(self.own_schema().await?),
            known => known.cloned(),
        };
        let has_version = self.wanted.version.is_some();
        Ok(Transaction { page, place, schema, has_version, stored_schema, own_schema })
    }

    async fn next_page(&mut self) -> Result<Arc<Page>> {
        loop {
            let heard = self.subscription.inbox.heard();
            let withdrawn = heard.withdrawn.filter(|it| Some(*it) > self.outlasted);
            if self.wanted.version.is_some_and(|it| it < heard.oldest_live || Some(it) <= withdrawn)
            {
                Box::pin(self.refresh()).await?;
                self.outlasted = heard.withdrawn;
            }
            if let Some(page) = self.page.take().filter(|page| page.memory.check().is_ok()) {
                return Ok(self.page.insert(page).clone());
            }
            // A refresh replaces the subscription, and nothing stirs the old one.
            let inbox = self.subscription.inbox.clone();
            let page = match inbox.take(self.cursor) {
                (Some(page), _) => page,
                (_, heard) if self.cursor < heard.last.max(self.standing.position.lsn) => {
                    let read = || self.live.page(&self.wanted.name, &self.home, self.cursor);
                    match Box::pin(patiently(read)).await {
                        // Only the catalog can tell a deleted database from one whose home is lost.
                        Err(error) if error.code == Code::NotFound => {
                            Box::pin(self.refresh()).await?;
                            continue;
                        }
                        Err(error) if error.code == Code::Erased => return Err(absent()),
                        page => page?,
                    }
                }
                (_, heard) => {
                    match heard.has_ended {
                        true => _ = Box::pin(self.refresh()).await?,
                        false => inbox.stirred.notified().await,
                    }
                    continue;
                }
            };
            return Ok(self.page.insert(page).clone());
        }
    }

    fn admit(&self, record: &Record) -> Result<()> {
        let (name, lsn) = (&self.wanted.name, record.lsn);
        if self.live.0.router.net().erased().contains(record.db) {
            return Err(absent());
        }
        if record.epoch.last_outranking() != self.standing.position.epoch.last_outranking() {
            return Err(reseeded(self.cursor));
        }
        match self.wanted.token_earliest.filter(|earliest| record.time < *earliest) {
            None => Ok(()),
            Some(earliest) => Err(Code::Forbidden.error(format!(
                "this token sees changes only from {earliest}, when it was made, and record {lsn} is \
                 older: reload, or make one with `tidewater token create --db {name} --history`"
            ))),
        }
    }

    /// The schema that is wanted of a record at this version, and that version's own.
    pub(crate) async fn schemas_at(
        &mut self,
        stored: Version,
    ) -> Result<(Arc<Schema>, Arc<Schema>)> {
        let Some(app) = self.standing.app else { return Ok(Default::default()) };
        if stored > self.standing.newest.0 {
            Box::pin(self.refresh()).await?;
        }
        let wanted = self.wanted.version.unwrap_or(stored);
        Ok((self.schema(app, wanted).await?, self.schema(app, stored).await?))
    }

    async fn schema(&mut self, app: AppId, version: Version) -> Result<Arc<Schema>> {
        let key = (app, version, self.standing.newest.1);
        let found = Box::pin(patiently(|| self.live.schema(&self.home, key))).await;
        self.checked(found).await
    }
}

fn check_reached(name: &str, cursor: Lsn, last: Lsn) -> Result<()> {
    match cursor <= last {
        true => Ok(()),
        false => Err(reload(format_args!("{name} has no record {cursor}, as its last is {last}"))),
    }
}

pub(crate) async fn patiently<T, Try: Future<Output = Result<T>>>(
    call: impl Fn() -> Try,
) -> Result<T> {
    let deadline = Instant::now() + PATIENCE.0;
    loop {
        match call().await {
            Err(error) if error.code.is_transient() && Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(PATIENCE.1).await;
    }
}
