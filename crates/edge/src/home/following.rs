//! A leader's part in following its databases. See [`tidewater_model::follow`].
//!
//! Records are taken from the buffer, which has only what is committed.

use super::{Home, Waiter};
use crate::buffer::{following, spooled_after, weight};
use crate::env::CallId;
use crate::leader::{Call, Latest, NewsDue, Ticket};
use tidewater_engine::Context;
use tidewater_model::follow::{self, Follow, Followed, News, Standing, WatchId};
use tidewater_model::home::{GroupReply, Refusal};
use tidewater_model::memory::{Claim, MEMORY, claimed};
use tidewater_model::record::Record;
use tidewater_model::sql::check_app;
use tidewater_model::{AppId, Code, DbId, Error, Lsn, Timestamp, Version};
use tidewater_replication::Disk;

/// News shares a connection with Raft, so one reply has only so much of its records.
const NEWS_BYTES: u64 = 256 << 10;
/// A smaller read claims no memory. The number of reads that a node asks for at once bounds those.
const CLAIMED_BYTES: u64 = 2 * follow::PAGE_BYTES;

impl Home<'_> {
    pub(super) fn follow(&mut self, call: Call, what: Follow) {
        let now = self.env.now.steady;
        match what {
            Follow::Stand { db, .. } | Follow::Read { db, .. } | Follow::OwnSchema(db)
                if let Err(refusal) = self.find(db) =>
            {
                self.answer(&call, Ticket::default(), Err(refusal));
            }
            Follow::Stand { db, version, token_issued_at, token_app } => {
                let standing = self.standing(db, version, token_issued_at, token_app);
                let reply = standing.map(|it| GroupReply::Followed(Followed::Standing(it)));
                self.answer(&call, Ticket::default(), reply.map_err(Refusal::Failed));
            }
            Follow::Read { db, after } => self.read_records(call.id, db, after),
            Follow::AppSchema(app, version) => self.read_app_schema(call.id, app, version),
            Follow::OwnSchema(db) => self.read_own_schema(call, db),
            Follow::Watch => {
                let watch = WatchId(self.leader.term, self.env.next_serial());
                if let Some(crowded_out) = self.leader.watches.open(watch, now) {
                    self.tell(crowded_out, Followed::Lost);
                }
                self.tell(call.id, Followed::Watching(watch));
            }
            Follow::Edit { watch, number, databases } => {
                let is_kept = self.leader.watches.edit(watch, number, &databases);
                self.tell(
                    call.id,
                    if is_kept { Followed::Watching(watch) } else { Followed::Lost },
                );
                self.send_news();
            }
            Follow::Wait { watch, number } => {
                match self.leader.watches.wait(watch, number, call.id, now) {
                    true => self.send_news(),
                    false => self.tell(call.id, Followed::Lost),
                }
            }
        }
    }

    /// What is committed stays so, and needs no word that this node still leads.
    fn tell(&mut self, call: CallId, reply: Followed) {
        self.wake(Waiter::Read(call, Ok(GroupReply::Followed(reply))));
    }

    fn standing(
        &mut self,
        db: DbId,
        asked: Option<Version>,
        token_issued_at: Option<Timestamp>,
        token_app: Option<AppId>,
    ) -> Result<Standing, Error> {
        let database = &self.replica.state.databases[&db];
        let (position, identity) = (database.position, &database.identity);
        identity.check_token(token_issued_at)?;
        check_app(token_app, identity.app)?;
        // Its next home may have committed more by now.
        if database.sealed_for.is_some() {
            return Err(Code::NotHome.error("the database is moving: try again"));
        }
        let (app, version) = (identity.app, identity.version);
        let floor =
            identity.floor.or(self.replica.state.floors_are_set.map(|it| it.map(|_| Lsn(0))));
        if let Some(app) = app.filter(|_| asked.is_some()) {
            self.admit_client((app, db), asked)?;
        }
        let no_app = || Code::NotFound.error("this database has no app, and so no schema versions");
        if let Some(asked) = asked {
            self.app_of(db).ok_or_else(no_app)?.admit(asked)?;
        }
        let newest = self.app_of(db).and_then(|app| app.last().map(|it| (it.version, it.digest)));
        Ok(Standing { position, app, version, newest: newest.unwrap_or_default(), floor })
    }

    fn read_records(&mut self, call: CallId, db: DbId, after: Lsn) {
        let fresh = self.replica.buffer.fresh_after(db, after);
        let end = self.replica.state.databases[&db].position.lsn.next();
        let (until, segments) = match page(after, &fresh, end) {
            Ok(Followed::InLake { until }) => (until, self.replica.buffer.segments_of(db)),
            Ok(page) => {
                let page = claim_to_read(page.bytes() as u64).map(|claim| holding(page, claim));
                return self.tell_or_refuse(call, page);
            }
            Err(error) => return self.refuse(call, error),
        };
        let folder = self.replica.pages.folder.clone();
        // A file that can't be read has been confirmed since, or is being mended for the lake.
        let read = move |disk: &dyn Disk| {
            let claim =
                claim_to_read(segments.iter().map(|it| it.weight_of(db)).max().unwrap_or(0))?;
            let spooled = spooled_after((disk, &folder), segments, db, after).unwrap_or_default();
            page(after, &Vec::from_iter(&spooled), until).map(|page| holding(page, claim))
        };
        self.spawn(Some(call), read, move |home, page| home.tell_or_refuse(call, page));
    }

    fn tell_or_refuse(&mut self, call: CallId, reply: Result<Followed, Error>) {
        match reply {
            Ok(reply) => self.tell(call, reply),
            Err(error) => self.refuse(call, error),
        }
    }

    fn read_app_schema(&mut self, call: CallId, app: AppId, version: Version) {
        let app = self.replica.state.versions.apps.get(&app).cloned();
        let decode = move |_: &dyn Disk| {
            let found = app.and_then(|app| app.version(version));
            found.map(|it| Followed::Schema(it.schema.clone())).ok_or_else(|| {
                Code::Unavailable.error(format!("version {version} has yet to arrive: try again"))
            })
        };
        self.spawn(Some(call), decode, move |home, schema| home.tell_or_refuse(call, schema));
    }

    fn read_own_schema(&mut self, call: Call, db: DbId) {
        let mut view = match self.view(db) {
            Ok(view) => view,
            Err(fault) => return self.wait_for_repair(db, call, &fault),
        };
        let (Latest { position, ticket, .. }, engine) = (*self.latest(db), self.env.engine.clone());
        let read = move |disk: &dyn Disk| {
            let mut pages = view.reader(disk);
            let schema = engine.own_schema(Context::new(&mut pages, None));
            pages.fault.take().map_or(Ok(schema), Err)
        };
        self.spawn(Some(call.id), read, move |home, schema| match schema {
            Ok(schema) => {
                let reply = |it| GroupReply::Followed(Followed::OwnSchema(position.lsn, it));
                home.answer(&call, ticket, schema.map(reply).map_err(Refusal::Failed));
            }
            Err(fault) => home.wait_for_repair(db, call, &fault),
        });
    }

    /// Notes what the entry that was just applied did to watched databases.
    pub(super) fn stir_watches(&mut self) {
        let Some(pushed) = self.replica.buffer.pushed.take() else { return };
        let watches = &mut self.leader.watches;
        pushed.iter().chain(&self.replica.departed).for_each(|db| watches.stir(*db));
        watches.note_versions(self.replica.state.versions.count());
    }

    pub(super) fn send_news(&mut self) {
        if self.leader.watches.is_empty() {
            return;
        }
        // What such a group commits may yet be lost. Its followers ask again, and are told why.
        if !self.is_trusted() || !self.env.has_lease(self.replica) {
            let watches = std::mem::take(&mut self.leader.watches);
            return watches.waiting_calls().for_each(|call| self.tell(call, Followed::Lost));
        }
        for NewsDue { watch, call, databases } in self.leader.watches.take_due(self.env.now.steady)
        {
            let mut room = NEWS_BYTES;
            let news = databases.into_iter().map(|(db, after)| self.news_of(db, after, &mut room));
            let news = Vec::from_iter(news);
            news.iter().for_each(|it| self.leader.watches.note_told(watch, it.db, it.last));
            self.tell(call, Followed::News(news));
        }
    }

    fn news_of(&self, db: DbId, after: Lsn, room: &mut u64) -> News {
        let fresh = following(after, self.replica.buffer.fresh_after(db, after));
        let fitting = fresh.take_while(|(before, record)| before + weight(record) <= *room);
        let records = Vec::from_iter(fitting.map(|it| it.1.clone()));
        *room -= records.iter().map(weight).sum::<u64>();
        let state = &self.replica.state;
        let here = state.databases.get(&db).filter(|it| it.sealed_for.is_none());
        let app = here.and_then(|it| state.versions.apps.get(&it.identity.app?));
        let oldest_live = app.map(|app| app.oldest_live()).unwrap_or_default();
        let withdrawn = app.and_then(|app| app.last_withdrawn());
        News { db, records, last: here.map(|it| it.position.lsn), oldest_live, withdrawn }
    }
}

/// Records are held twice, as they are and encoded. A follower who is refused asks again.
fn claim_to_read(bytes: u64) -> Result<Option<Claim>, Error> {
    if bytes < CLAIMED_BYTES {
        return Ok(None);
    }
    let mut claim = MEMORY.claim(follow::FOLLOWERS);
    claim.resize((2 * bytes as usize).min(MEMORY.limit_bytes() / 4)).map_err(|_| {
        Code::Unavailable
            .error("the database's home has no memory free to read its changes: try again")
    })?;
    claim.start_draining();
    Ok(Some(claim))
}

/// Keeps the claim until the page has been sent.
fn holding(mut page: Followed, claim: Option<Claim>) -> Followed {
    if let Followed::Records(records) = &mut page
        && let Some((last, claim)) = records.last_mut().zip(claim)
        // A small page may be handed to a follower on this node as it is, and stay with it.
        && last.changes.0.len() as u64 >= CLAIMED_BYTES
    {
        last.changes.0 = claimed(last.changes.0.clone(), claim);
    }
    page
}

/// The page that follows an LSN. `records` are later ones, and the home has no more before `end`.
fn page(after: Lsn, records: &[&Record], end: Lsn) -> Result<Followed, Error> {
    let is_too_large = |record: &Record| record.changes.0.len() > follow::RECORD_BYTES;
    let next = following(after, records.iter().copied());
    let next = next.take_while(|(before, it)| follow::joins_page(*before, it) && !is_too_large(it));
    let page = Vec::from_iter(next.map(|it| it.1.clone()));
    match records.iter().find(|record| record.event.parts().is_empty()) {
        _ if !page.is_empty() => Ok(Followed::Records(page)),
        Some(first) if first.previous() == after && is_too_large(first) => {
            Err(follow::too_large(first.lsn))
        }
        first => Ok(Followed::InLake { until: first.map_or(end, |it| it.previous().next()) }),
    }
}
