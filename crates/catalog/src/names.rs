//! Finds what a name means when the cache doesn't know.
//!
//! The region's own edges are asked first, so they serve their databases without the catalog, even
//! straight after a restart. Only the catalog can say that a name is unused.

use crate::batch::Batches;
use crate::group::canvass;
use crate::{Home, Router, Row, Sql, Timeouts, json};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewater_model::config::Role;
use tidewater_model::follow::Follow;
use tidewater_model::home::{GroupCall, NodeCall, absent};
use tidewater_model::{Code, DbId, Error, GroupId, NodeId, Result, Timestamp, check_name};

const NAMES_IN_A_BATCH: usize = 1000;
const BATCHES_AT_ONCE: usize = 4;
/// How long those who can do without the catalog leave it alone, once it has kept one waiting.
const LEFT_ALONE: Duration = Duration::from_secs(5);
/// A region's edges are asked only after this, since all of them must be.
const CATALOGS_HEAD_START: Duration = Duration::from_secs(1);

/// One of the databases that have had a name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Incarnation {
    pub db: DbId,
    pub tokens_revoked_before: Timestamp,
}

/// Orders the databases `d` of one name by when they last had it. Ids don't, since a reseed can bring back
/// a lower one.
pub const LAST_HOLDER_FIRST: &str =
    "d.state = 'deleted', iif(d.state = 'deleted', d.since, 0) DESC, d.id DESC";

impl Router {
    /// What the name meant when this node last checked.
    pub async fn resolve(&self, name: &str) -> Result<DbId> {
        match self.0.names.get(name) {
            Some(home) => Ok(home.db),
            None => Ok(Box::pin(self.find(name)).await?.db),
        }
    }

    pub(crate) fn remember(&self, name: &str, home: Home) {
        self.0.names.insert(name.into(), home);
    }

    pub fn forget(&self, name: &str) {
        self.0.names.remove(name);
    }

    /// Every database that has had the name, newest first, deleted ones too. Never empty.
    pub async fn incarnations(&self, name: &str) -> Result<Vec<Incarnation>> {
        self.incarnations_within(name, Timeouts::COMMIT).await
    }

    /// The same, for a caller that has somewhere else to ask if this is `UNAVAILABLE`.
    pub async fn incarnations_promptly(&self, name: &str) -> Result<Vec<Incarnation>> {
        check_name("database", name)?;
        if self.0.catalog_missed.read().is_some_and(|at| at.elapsed() < LEFT_ALONE) {
            return Err(Code::Unavailable.error("the catalog is not answering"));
        }
        let known = self.incarnations_within(name, Timeouts::STATUS).await;
        if known.as_ref().is_err_and(|error| error.code == Code::Unavailable) {
            *self.0.catalog_missed.write() = Some(Instant::now());
        }
        known
    }

    async fn incarnations_within(
        &self,
        name: &str,
        timeouts: Timeouts,
    ) -> Result<Vec<Incarnation>> {
        check_name("database", name)?;
        let sql = Sql::new(format!(
            "SELECT id, tokens_revoked_before, hidden FROM databases d
             WHERE name = ? AND (NOT hidden OR state = 'loading') ORDER BY {LAST_HOLDER_FIRST}"
        ));
        let read = |row: &mut Row| {
            (Incarnation { db: row.get(), tokens_revoked_before: row.get() }, row.flag())
        };
        let mut found = self.catalog().within(timeouts).read(sql.bind(name), read).await?;
        if found.iter().any(|(_, is_hidden)| *is_hidden) && !self.finish_copy(name).await? {
            found.retain(|(_, is_hidden)| !is_hidden);
        }
        let found = Vec::from_iter(found.into_iter().map(|(one, _)| one));
        if found.is_empty() { Err(no_such_database(name)) } else { Ok(found) }
    }

    /// A copy's home serves it once it is complete, and its loader may die before the catalog hears
    /// of that. So whoever finds the name still loading asks the home. Says whether it is in use now.
    pub async fn finish_copy(&self, name: &str) -> Result<bool> {
        let sql = Sql::new(
            "SELECT d.id, d.hidden, g.members FROM databases d JOIN groups g ON g.id = d.home
             WHERE d.name = ? AND d.state != 'deleted' AND (NOT d.hidden OR d.state = 'loading')",
        );
        let read = |row: &mut Row| (row.get::<DbId>(), row.flag(), row.json::<BTreeSet<NodeId>>());
        let (db, members) = match self.catalog().read(sql.bind(name), read).await?.pop() {
            Some((db, true, members)) => (db, members),
            other => return Ok(other.is_some()),
        };
        let call = NodeCall::Locate { names: vec![name.into()], groups: Vec::new() };
        let mut is_served = false;
        canvass(self.net(), members, &call, |_, status| {
            is_served = status.found.iter().any(|(_, found, _)| *found == db);
            is_served
        })
        .await;
        if is_served {
            let sql = Sql::new(
                "UPDATE databases SET state = 'live', hidden = 0, since = ?
                 WHERE id = ? AND state = 'loading'",
            );
            self.catalog().write([sql.bind(self.net().now()).bind(db)]).await?;
        }
        Ok(is_served)
    }

    pub(crate) async fn find_expected(&self, name: &str, expect: Option<DbId>) -> Result<Home> {
        let mut home = self.find(name).await?;
        if check_expected(name, expect, &home).is_err() {
            home = self.find_fresh(name).await?;
        }
        check_expected(name, expect, &home).map(|()| home)
    }

    async fn find(&self, name: &str) -> Result<Home> {
        check_name("database", name)?;
        let home = match self.0.ask_keepers.submit(name.into()).await? {
            Some(home) => home,
            None => match self.find_fresh(name).await {
                // The keeper may be cut off from the edges that have it.
                Err(error) if error.code == Code::Unavailable && self.keepers().is_some() => {
                    self.find_nearby(name).await?.ok_or(error)?
                }
                found => return found,
            },
        };
        self.remember(name, home.clone());
        Ok(home)
    }

    /// Asks only the edges of this region.
    pub async fn find_nearby(&self, name: &str) -> Result<Option<Home>> {
        check_name("database", name)?;
        self.0.ask_region.submit(name.into()).await
    }

    /// For a name whose group is out of sight: its database may have moved here, or anywhere.
    pub(crate) async fn find_elsewhere(&self, name: &str, lost: GroupId) -> Result<Home> {
        match self.0.ask_region.submit(name.into()).await? {
            Some(home) if home.group() != lost => {
                self.remember(name, home.clone());
                Ok(home)
            }
            _ => self.find_fresh(name).await,
        }
    }

    /// For a name whose home no longer has the database `gone`. If the catalog is slow to answer, another
    /// database of that name in this region will do.
    pub(crate) async fn find_again(&self, name: &str, gone: DbId) -> Result<Home> {
        let nearby = async || {
            let home = self.find_nearby(name).await.ok()?.filter(|home| home.db != gone)?;
            self.remember(name, home.clone());
            Some(home)
        };
        let in_time = async {
            tokio::time::sleep(CATALOGS_HEAD_START).await;
            nearby().await
        };
        tokio::select! {
            biased;
            found = self.find_fresh(name) => match found {
                Err(error) if error.code == Code::Unavailable => nearby().await.ok_or(error),
                found => found,
            },
            Some(home) = in_time => Ok(home),
        }
    }

    /// Asks the catalog, and caches what it says.
    pub async fn find_fresh(&self, name: &str) -> Result<Home> {
        check_name("database", name)?;
        let mut home = self.0.ask_catalog.submit(name.into()).await?;
        if home.is_none() && Box::pin(self.finish_copy(name)).await? {
            home = self.0.ask_catalog.submit(name.into()).await?;
        }
        let Some(home) = home else {
            self.forget(name);
            return Err(no_such_database(name));
        };
        self.remember(name, home.clone());
        Ok(home)
    }

    /// Corrects the `NOT_FOUND` of a home that the catalog still names. A written-off group says that
    /// of all its databases, and one that was away during a release says it of the new version.
    pub(crate) async fn explain(&self, home: &Home, call: &GroupCall, error: Error) -> Error {
        let db = home.db;
        if error.code != Code::NotFound || error == absent() {
            return self.unless_lost(db, error).await;
        }
        let sql = Sql::new("SELECT 1 FROM groups WHERE id = ? AND written_off NOTNULL");
        match self.catalog().read(sql.bind(home.group()), |_| ()).await {
            Ok(fenced) if fenced.is_empty() => {}
            Ok(_) => return Code::Unavailable.error(error.message),
            Err(failure) => return failure,
        }
        let version = match call {
            GroupCall::Sql { request, .. } => request.version,
            GroupCall::Follow(Follow::Stand { version, .. }) => *version,
            _ => None,
        };
        let Some(version) = version else { return error };
        let sql = Sql::new(
            "SELECT 1 FROM databases d JOIN apps ON apps.id = d.app
             WHERE d.id = ? AND ? BETWEEN 1 AND apps.newest",
        );
        match self.catalog().read(sql.bind(db).bind(version), |_| ()).await {
            Ok(published) if published.is_empty() => error,
            Ok(_) => Code::Unavailable.error(format!(
                "version {version} is published, but has yet to reach this database's home: try again"
            )),
            Err(failure) => failure,
        }
    }

    /// Corrects a home's `NOT_FOUND`. A delete reaches the catalog first, so a database that is
    /// still live there has not been deleted, but lost, unless it has only just arrived.
    pub async fn unless_lost(&self, db: DbId, error: Error) -> Error {
        if error != absent() {
            return error;
        }
        let live = || {
            let sql = Sql::new("SELECT name FROM databases WHERE id = ? AND state = 'live'");
            async move { self.catalog().read(sql.bind(db), |row| row.get::<String>()).await }
        };
        let mut names = live().await;
        if let Ok([name, ..]) = names.as_deref() {
            if Box::pin(self.is_at_home(db)).await {
                let message = format!("{name} had yet to reach its home: try again");
                return Code::Unavailable.error(message);
            }
            // It may have been deleted meanwhile.
            names = live().await;
        }
        match names.as_deref() {
            Ok([]) => error,
            Ok([name, ..]) => Code::Unavailable.error(format!(
                "the home of {name} has lost it: try again once `tidewater lake reseed` has run to \
                 its end"
            )),
            Err(failure) => failure.clone(),
        }
    }

    async fn is_at_home(&self, db: DbId) -> bool {
        let Ok(Some(mut home)) = self.find_by_id(db).await else { return false };
        self.call_home(&mut home, GroupCall::Describe(db), Timeouts::COMMIT).await.is_ok()
    }

    pub(crate) async fn find_by_id(&self, db: DbId) -> Result<Option<Home>> {
        let sql = Sql::new(
            "SELECT d.id, g.id, g.members FROM databases d JOIN groups g ON g.id = d.home
             WHERE d.id = ?",
        );
        Ok(self.catalog().read(sql.bind(db), |row| self.home_in(row)).await?.pop())
    }

    fn home_in(&self, row: &mut Row) -> Home {
        Home { db: row.get(), group: self.group(row.get(), &row.json::<Vec<NodeId>>()) }
    }

    pub(crate) fn serve_lookups(
        &self,
        [keepers, region, catalog]: [Batches<String, Option<Home>>; 3],
    ) {
        let router = self.clone();
        keepers.serve(NAMES_IN_A_BATCH, BATCHES_AT_ONCE, move |names| {
            let router = router.clone();
            async move { Ok(router.names_by_keepers(names).await) }
        });
        let router = self.clone();
        region.serve(NAMES_IN_A_BATCH, BATCHES_AT_ONCE, move |names| {
            let router = router.clone();
            async move { Ok(router.names_in_region(names).await) }
        });
        let router = self.clone();
        catalog.serve(NAMES_IN_A_BATCH, BATCHES_AT_ONCE, move |names| {
            let router = router.clone();
            async move { router.names_in_catalog(names).await }
        });
    }

    /// Asks this node, then its neighbours about the names that are left.
    async fn names_in_region(&self, names: Vec<String>) -> Vec<Option<Home>> {
        let mut search = Search::new(self, &names);
        search.ask_this_node().await;
        search.ask_neighbours().await;
        metrics::counter!("tidewater_name_lookups_total", "in" => "region")
            .increment(names.len() as u64);
        search.homes_of(&names)
    }

    async fn names_in_catalog(&self, names: Vec<String>) -> Result<Vec<Option<Home>>> {
        metrics::counter!("tidewater_name_lookups_total", "in" => "catalog")
            .increment(names.len() as u64);
        let sql = Sql::new(
            "SELECT wanted.key, d.id, g.id, g.members FROM json_each(?) wanted
             CROSS JOIN databases d ON d.name = wanted.value
                AND d.state != 'deleted' AND NOT d.hidden
             CROSS JOIN groups g ON g.id = d.home",
        );
        let mut homes = vec![None; names.len()];
        let place = |row: &mut Row| {
            let index: usize = row.get();
            homes[index] = Some(self.home_in(row));
        };
        self.catalog().read(sql.bind(json(&names)), place).await?;
        Ok(homes)
    }
}

/// A search of this node's region for some names.
pub(crate) struct Search<'a> {
    router: &'a Router,
    wanted: FxHashSet<String>,
    homes: FxHashMap<String, Home>,
}

impl<'a> Search<'a> {
    pub fn new(router: &'a Router, names: &[String]) -> Self {
        Self { router, wanted: names.iter().cloned().collect(), homes: FxHashMap::default() }
    }

    pub fn wanted(&self) -> Vec<String> {
        self.wanted.iter().cloned().collect()
    }

    /// `None` is somebody's word that the region lacks the name.
    pub fn note(&mut self, name: String, home: Option<Home>) {
        if !home.as_ref().is_some_and(Home::is_written_off) {
            self.wanted.remove(&name);
            self.homes.extend(home.map(|home| (name, home)));
        }
    }

    pub fn homes_of(&self, names: &[String]) -> Vec<Option<Home>> {
        names.iter().map(|name| self.homes.get(name).cloned()).collect()
    }

    pub async fn ask_this_node(&mut self) {
        let me = self.router.net().my_config();
        self.ask(BTreeSet::from_iter((me.role == Role::Edge).then_some(me.id))).await;
    }

    pub async fn ask_neighbours(&mut self) {
        let (me, config) = (self.router.net().my_config(), self.router.net().config());
        let edges = config.with_role(Role::Edge).filter(|it| it.region == me.region);
        let edges = BTreeSet::from_iter(edges.map(|it| it.id).filter(|id| *id != me.id));
        metrics::counter!("tidewater_name_questions_total")
            .increment((self.wanted.len() * edges.len()) as u64);
        self.ask(edges).await;
    }

    async fn ask(&mut self, edges: BTreeSet<NodeId>) {
        if self.wanted.is_empty() {
            return;
        }
        let (router, call) =
            (self.router, NodeCall::Locate { names: self.wanted(), groups: Vec::new() });
        canvass(router.net(), edges, &call, |_, status| {
            for view in status.views {
                let members = view.leader.into_iter().chain(view.members);
                router.group(view.group, &members.collect::<Vec<_>>());
            }
            for (name, db, group) in status.found {
                self.note(name, Some(Home { db, group: router.group(group, &[]) }));
            }
            self.wanted.is_empty()
        })
        .await;
    }
}

pub(crate) fn check_expected(name: &str, expect: Option<DbId>, found: &Home) -> Result<()> {
    if expect.is_none_or(|db| db == found.db) {
        return Ok(());
    }
    Err(Code::Forbidden.error(format!(
        "this token or baton is for another database than the one now called {name}: \
         get a new token, and open a new connection"
    )))
}

pub fn no_such_database(name: &str) -> Error {
    Code::NotFound.error(format!(
        "there is no database called {name}: check the name, \
         or make it with `tidewater db create {name} --region REGION`"
    ))
}
