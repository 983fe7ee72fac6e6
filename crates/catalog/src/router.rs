//! From a name to the home's leader: name, then id and group, then node.
//!
//! A request that hits the cache costs one lookup. Every stale hint is put right by a refusal that
//! proves that nothing ran. A name means one database at a time, because the catalog frees it only
//! after the old home has logged the delete. So a reply from any home that still has the cached id
//! is a reply about the name.

use crate::batch::{Batcher, batcher};
use crate::first_try::Tried;
use crate::group::Group;
use crate::leader::{Attempts, Outcome, Timeouts};
use crate::names::no_such_database;
use crate::repeatable::shows_key_is_stored;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tidewater_model::follow::Follow;
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, LocalGroups, Refusal, absent};
use tidewater_model::sql::{SqlReply, SqlRequest};
use tidewater_model::{Code, DbId, Epoch, Error, GroupId, NodeId, Result};
use tidewater_net::{CallError, Net, Service};

/// At about 100 bytes each. Past it, the least used are looked up again when next asked for.
const CACHED_NAMES: usize = 500_000;
/// How long a request whose group is out of sight waits for the catalog's opinion.
const SECOND_OPINION: Duration = Duration::from_secs(2);
/// A group that points backwards for this long may have been put back, and so may do it for good.
const POINTS_BACKWARDS: Duration = Duration::from_secs(1);

/// One node's way to every database. Clones share their caches.
#[derive(Clone)]
pub struct Router(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub net: Net,
    pub local: LocalGroups,
    pub names: quick_cache::sync::Cache<String, Home>,
    groups: RwLock<FxHashMap<GroupId, Arc<Group>>>,
    pub ask_keepers: Batcher<String, Option<Home>>,
    pub ask_region: Batcher<String, Option<Home>>,
    pub ask_catalog: Batcher<String, Option<Home>>,
    /// When the catalog last failed to give a prompt answer.
    pub catalog_missed: RwLock<Option<Instant>>,
}

/// A database, and the group that it was last known to be in.
#[derive(Clone)]
pub struct Home {
    pub db: DbId,
    pub(crate) group: Arc<Group>,
}

impl Home {
    pub fn group(&self) -> GroupId {
        self.group.id
    }

    pub(crate) fn is_written_off(&self) -> bool {
        self.group.is_written_off.load(Relaxed)
    }

    /// Makes a call be for this database.
    pub(crate) fn address(&self, call: &mut GroupCall) {
        if let GroupCall::Sql { db, .. } | GroupCall::Follow(Follow::Stand { db, .. }) = call {
            *db = self.db;
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Forward {
    Allowed,
    /// Unless this node leads the home, the answer is `NOT_HOME`.
    Never,
}

#[derive(Debug)]
pub struct Routed {
    pub reply: SqlReply,
    pub db: DbId,
    /// The node that ran the request.
    pub leader: NodeId,
}

impl Routed {
    pub(crate) fn new(reply: GroupReply, db: DbId, leader: NodeId) -> Self {
        let GroupReply::Sql(reply) = reply else { unreachable!("SQL is answered with SQL") };
        Self { reply, db, leader }
    }
}

/// Why a home gave no reply.
enum Miss {
    Lost,
    Failed(Error),
}

impl Router {
    pub fn new(net: Net, local: LocalGroups) -> Self {
        let (ask_keepers, keeper_batches) = batcher();
        let (ask_region, region_batches) = batcher();
        let (ask_catalog, catalog_batches) = batcher();
        let names = quick_cache::sync::Cache::new(CACHED_NAMES);
        let (groups, catalog_missed) = Default::default();
        let router = Self(Arc::new(Shared {
            net,
            local,
            names,
            groups,
            ask_keepers,
            ask_region,
            ask_catalog,
            catalog_missed,
        }));
        router.serve_lookups([keeper_batches, region_batches, catalog_batches]);
        router.serve_as_keeper();
        router.serve_calls_by_node();
        router.group(GroupId::CATALOG, &router.net().config().catalog);
        router
    }

    pub fn net(&self) -> &Net {
        &self.0.net
    }

    /// Runs a request at the named database's home. With `expect`, it runs on that database or not
    /// at all, so that a token or baton never opens a later database of the same name.
    pub async fn sql(
        &self,
        name: &str,
        expect: Option<DbId>,
        request: SqlRequest,
        forward: Forward,
    ) -> Result<Routed> {
        let mut call = GroupCall::Sql { db: DbId(0), request, witness: None };
        self.call_name(name, expect, &mut call, forward, None).await
    }

    /// As [`Router::sql`], for a caller that keeps its request, and may have `tried` it once. The
    /// call's id is filled in.
    pub async fn call_name(
        &self,
        name: &str,
        expect: Option<DbId>,
        call: &mut GroupCall,
        forward: Forward,
        tried: Option<Box<Tried>>,
    ) -> Result<Routed> {
        let mut home = match &tried {
            Some(tried) => tried.aim.home.clone(),
            None => self.home_of(name, expect).await?,
        };
        home.address(call);
        let (reply, leader) = match forward {
            Forward::Allowed => {
                let mut attempts = Attempts::in_a_hurry(self, Timeouts::SQL, tried);
                loop {
                    let replied =
                        self.follow_name(&mut attempts, name, expect, &mut home, call).await;
                    if !attempts.has_hurried()
                        || replied.as_ref().is_ok_and(|it| shows_key_is_stored(&it.0))
                    {
                        break replied?;
                    }
                    // The first attempt may yet land, so only a later reply can speak for it.
                    Box::pin(attempts.outwait_earlier()).await;
                    replied.map_err(|error| attempts.fail(error))?;
                }
            }
            Forward::Never => {
                Box::pin(self.call_here(name, expect, &mut home, call, tried)).await?
            }
        };
        Ok(Routed::new(reply, home.db, leader))
    }

    pub(crate) fn cached_home(&self, name: &str, expect: Option<DbId>) -> Option<Home> {
        self.0.names.get(name).filter(|home| expect.is_none_or(|db| db == home.db))
    }

    async fn home_of(&self, name: &str, expect: Option<DbId>) -> Result<Home> {
        match self.cached_home(name, expect) {
            Some(home) => Ok(home),
            None => Box::pin(self.find_expected(name, expect)).await,
        }
    }

    /// As [`Router::call_name`], for a [`Follow::Stand`]. It also says where the database was found.
    pub async fn stand(
        &self,
        name: &str,
        expect: Option<DbId>,
        call: Follow,
    ) -> Result<(GroupReply, Home)> {
        let (mut home, mut call) = (self.home_of(name, expect).await?, GroupCall::Follow(call));
        redirect(name, expect, home.clone(), &mut home, &mut call)?;
        let attempts = &mut Attempts::new(self, Timeouts::SQL);
        Ok((self.follow_name(attempts, name, expect, &mut home, &mut call).await?.0, home))
    }

    async fn follow_name(
        &self,
        attempts: &mut Attempts<'_>,
        name: &str,
        expect: Option<DbId>,
        home: &mut Home,
        call: &mut GroupCall,
    ) -> Result<(GroupReply, NodeId)> {
        loop {
            let first = home.group();
            let found = match self.follow_moves(attempts, home, call).await {
                Ok(replied) => {
                    if home.group() != first {
                        self.remember(name, home.clone());
                    }
                    return Ok(replied);
                }
                Err(Miss::Failed(error)) if error.code == Code::NotFound => {
                    self.forget(name);
                    let found = Box::pin(self.find_again(name, home.db)).await;
                    let found = found.map_err(|error| attempts.fail(error))?;
                    if found.db == home.db && [first, home.group()].contains(&found.group()) {
                        return Err(attempts.fail(Box::pin(self.explain(home, call, error)).await));
                    }
                    found
                }
                Err(Miss::Failed(error)) => return Err(attempts.fail(error)),
                Err(Miss::Lost) => {
                    let found = Box::pin(self.find_elsewhere(name, home.group()));
                    match tokio::time::timeout(SECOND_OPINION, found).await {
                        Ok(Ok(found)) => found,
                        Ok(Err(error)) if error.code == Code::NotFound => {
                            return Err(attempts.fail(error));
                        }
                        _ => home.clone(),
                    }
                }
            };
            if found.db != home.db && attempts.is_in_doubt() {
                return Err(attempts.fail(no_such_database(name)));
            }
            redirect(name, expect, found, home, call)?;
            attempts.pause(&home.group).await?;
        }
    }

    async fn follow_moves(
        &self,
        attempts: &mut Attempts<'_>,
        home: &mut Home,
        call: &mut GroupCall,
    ) -> Result<(GroupReply, NodeId), Miss> {
        let (mut newest, mut advanced) = (Epoch::default(), None);
        loop {
            let is_settled = attempts.are_settled();
            if is_settled && home.is_written_off() {
                return Err(Miss::Lost);
            } else if is_settled && self.reads_erased(call) {
                return Err(Miss::Failed(absent()));
            }
            match attempts.deliver(&home.group, call).await.map_err(Miss::Failed)? {
                Outcome::Replied(reply, leader) => return Ok((reply, leader)),
                Outcome::Moved(to, epoch) => {
                    // A group that is about to adopt the database again still points backwards.
                    if epoch > newest {
                        (newest, home.group) = (epoch, self.group(to.group, &to.members));
                        advanced = Some(Instant::now());
                    } else if advanced.is_some_and(|at| at.elapsed() > POINTS_BACKWARDS) {
                        return Err(Miss::Lost);
                    }
                    attempts.pause(&home.group).await.map_err(Miss::Failed)?;
                }
                Outcome::Lost => return Err(Miss::Lost),
            }
        }
    }

    /// Tries this node, and once more if the cache turns out to have been stale.
    async fn call_here(
        &self,
        name: &str,
        expect: Option<DbId>,
        home: &mut Home,
        call: &mut GroupCall,
        mut tried: Option<Box<Tried>>,
    ) -> Result<(GroupReply, NodeId)> {
        let (net, mut fresh) = (self.net(), false);
        let not_home = || {
            Code::NotHome.error(format!(
                "node {} does not lead the home of {name}: ask the node in the database's `url`, \
                 or leave out Tidewater-Forward",
                net.my_config().name
            ))
        };
        loop {
            if tried.is_none() && home.is_written_off() {
                self.forget(name);
                return Err(not_home());
            }
            let message = (home.group(), &*call);
            let reply = match tried.take() {
                Some(tried) => tried.reply.await,
                None if self.reads_erased(call) => Ok(Err(Refusal::Failed(absent()))),
                None => net.call(net.me(), Service::Group, &message, Timeouts::SQL.answer).await,
            };
            let (found, error) = match reply {
                Ok(Ok(reply)) => return Ok((reply, net.me())),
                Ok(Err(Refusal::Failed(error))) if error.code == Code::NotFound => {
                    self.forget(name);
                    (Some(Box::pin(self.find_again(name, home.db)).await?), error)
                }
                Ok(Err(Refusal::Failed(error))) => return Err(error),
                Err(error @ CallError::Unknown) => {
                    crate::leader::outwait_lease(call).await;
                    return Err(error.into());
                }
                Ok(Err(Refusal::Moved { to, .. })) => (Some(self.home(home.db, &to)), not_home()),
                _ => (self.0.ask_region.submit(name.into()).await?, not_home()),
            };
            let Some(found) = found.filter(|_| !fresh) else {
                return Err(self.explain(home, call, error).await);
            };
            self.remember(name, found.clone());
            redirect(name, expect, found, home, call)?;
            fresh = true;
        }
    }

    /// Its home may have missed the delete, or have been put back from before it.
    pub(crate) fn reads_erased(&self, call: &GroupCall) -> bool {
        match call {
            GroupCall::Sql { db, .. }
            | GroupCall::TryRepair(db, _)
            | GroupCall::Follow(Follow::Stand { db, .. }) => self.net().erased().contains(*db),
            _ => false,
        }
    }

    pub fn home(&self, db: DbId, route: &GroupRoute) -> Home {
        Home { db, group: self.group(route.group, &route.members) }
    }

    /// Calls a database by id, wherever it has moved, and leaves `home` pointing there. This
    /// reaches databases whose names are only reserved.
    pub async fn call_home(
        &self,
        home: &mut Home,
        mut call: GroupCall,
        timeouts: Timeouts,
    ) -> Result<(GroupReply, NodeId)> {
        let mut attempts = Attempts::new(self, timeouts);
        loop {
            match self.follow_moves(&mut attempts, home, &mut call).await {
                Ok(replied) => return Ok(replied),
                Err(Miss::Failed(error)) => return Err(attempts.fail(error)),
                Err(Miss::Lost) => {
                    let found = tokio::time::timeout(SECOND_OPINION, self.find_by_id(home.db));
                    if let Ok(Ok(Some(found))) = found.await {
                        *home = found;
                    }
                    attempts.pause(&home.group).await?;
                }
            }
        }
    }

    /// Calls a group's leader about the group itself, or about several of its databases.
    pub async fn call_group(
        &self,
        group: GroupId,
        mut call: GroupCall,
        timeouts: Timeouts,
    ) -> Result<(GroupReply, NodeId)> {
        let (group, mut attempts) = (self.group(group, &[]), Attempts::new(self, timeouts));
        loop {
            match attempts.deliver(&group, &mut call).await.map_err(|error| attempts.fail(error))? {
                Outcome::Replied(reply, leader) => return Ok((reply, leader)),
                Outcome::Moved(to, _) => {
                    let message = format!("the database has moved to {}: try again", to.region);
                    return Err(attempts.fail(Code::NotHome.error(message)));
                }
                Outcome::Lost => attempts.pause(&group).await?,
            }
        }
    }

    /// Tells the router where a group's members are thought to be.
    pub fn learn(&self, route: &GroupRoute) {
        self.group(route.group, &route.members);
    }

    pub fn write_off(&self, group: GroupId) {
        self.group(group, &[]).is_written_off.store(true, Relaxed);
    }

    pub fn is_written_off(&self, group: GroupId) -> bool {
        self.group(group, &[]).is_written_off.load(Relaxed)
    }

    /// Whether this node believes that it leads a group.
    pub fn leads(&self, group: GroupId) -> bool {
        self.0.local.get(group).is_some_and(|view| view.leader == Some(self.net().me()))
    }

    pub fn votes_in(&self, group: GroupId) -> bool {
        self.0.local.get(group).is_some()
    }

    /// The node that last led a group, as far as this one knows.
    pub fn leader(&self, group: GroupId) -> Option<NodeId> {
        self.0.local.get(group).and_then(|view| view.leader).or(self.group(group, &[]).leader())
    }

    pub(crate) fn group(&self, id: GroupId, members: &[NodeId]) -> Arc<Group> {
        let known = self.0.groups.read().get(&id).cloned();
        let group = known.unwrap_or_else(|| {
            let mut groups = self.0.groups.write();
            groups.entry(id).or_insert_with(|| Arc::new(Group::new(id, members))).clone()
        });
        group.hint(members);
        group
    }
}

/// Points a call at what the name now means.
fn redirect(
    name: &str,
    expect: Option<DbId>,
    found: Home,
    home: &mut Home,
    call: &mut GroupCall,
) -> Result<()> {
    crate::names::check_expected(name, expect, &found)?;
    found.address(call);
    *home = found;
    Ok(())
}
