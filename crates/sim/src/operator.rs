//! What the catalog and its control loops ask of edges: groups, databases, versions and moves.

use crate::app::{self, APP, VERSIONS};
use crate::choices::{ms, pick};
use crate::clients::{Client, ask_both_homes, succeeded};
use crate::coverage::reached;
use crate::plan::Story;
use crate::sim::Sim;
use crate::world::World;
use rand::Rng;
use rand::seq::SliceRandom;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::home::{GroupCall, GroupReply, GroupRoute, NewDatabase, NodeCall, Refusal};
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_model::{AppId, Code, DbId, Epoch, GroupId, NodeId, Version};

/// The group of the second region, if there is one.
pub const FAR_GROUP: GroupId = GroupId(9);
const MOST_GROUPS: usize = 4;
const MOST_DATABASES: usize = 7;

/// Stands in for the catalog.
#[derive(Default)]
pub struct Directory {
    /// Those that are founded and have every published version.
    pub groups: BTreeMap<GroupId, GroupRoute>,
    pub databases: BTreeMap<DbId, Listing>,
    /// Groups that were destroyed with their region.
    pub lost: BTreeSet<GroupId>,
    /// Tasks that will go on until they succeed.
    pub tasks: u32,
    /// Publishing and founding exclude each other, so that a publish knows of every group.
    is_locked: bool,
}

pub struct Listing {
    pub app: Option<AppId>,
    pub hint: (Epoch, GroupId),
}

impl World {
    pub fn live_edges(&self) -> Vec<NodeId> {
        self.edges.keys().copied().filter(|node| !self.machines[node].is_destroyed).collect()
    }

    pub fn some_database(&mut self) -> DbId {
        pick(&mut self.rng, &self.directory.databases.keys().copied().collect::<Vec<_>>())
    }

    /// Where the catalog would say that a database is.
    pub fn hint(&self, db: DbId) -> GroupId {
        self.directory.databases[&db].hint.1
    }

    /// Whether it was deleted in a region that is now destroyed.
    pub fn is_lost(&self, db: DbId) -> bool {
        self.directory.lost.contains(&self.hint(db))
    }

    /// A group to send databases to. One that is about to be destroyed would strand them.
    fn some_target(&mut self) -> GroupRoute {
        let is_doomed = |id| id == FAR_GROUP && self.plan.story == Story::Evacuation;
        let groups = self.directory.groups.values().filter(|route| !is_doomed(route.group));
        pick(&mut self.rng, &groups.cloned().collect::<Vec<_>>())
    }

    /// Three live edges, mostly of the group's own region.
    pub fn some_members(&mut self, group: GroupId) -> Vec<NodeId> {
        let spans = self.plan.story == Story::Storm && self.is_stormy && self.rng.random_bool(0.3);
        let region = Some(usize::from(group == FAR_GROUP));
        let mut nodes = self.live_edges();
        nodes.retain(|&node| spans || self.plan.region_of(node) == region);
        nodes.shuffle(&mut self.rng);
        nodes.truncate(3);
        nodes
    }
}

/// Calls a group until it succeeds, or the group is destroyed.
pub async fn insist(sim: &Sim, group: GroupId, call: GroupCall) -> Option<GroupReply> {
    let mut client = Client::new(sim);
    while !sim.world().directory.lost.contains(&group) {
        match client.call_group(group, &call).await {
            Some(Ok(reply)) => return Some(reply),
            other => {
                tracing::debug!("group {group} answered {:.60} with {other:?}", format!("{call:?}"))
            }
        }
        sim.sleep(ms(300)).await;
    }
    None
}

/// Calls a node until it answers, or is destroyed.
pub async fn tell(sim: &Sim, node: NodeId, call: NodeCall) {
    while !sim.world().machine(node).is_destroyed
        && sim.node_call(node, call.clone()).await.is_none()
    {
        sim.sleep(ms(300)).await;
    }
}

/// Starts a task that the end of the run waits for.
pub fn start_task(sim: &Sim, task: impl AsyncFnOnce(&Sim) + 'static) {
    sim.world().directory.tasks += 1;
    sim.spawn(async |sim| {
        task(&sim).await;
        sim.world().directory.tasks -= 1;
    });
}

fn crowd(sim: &Sim, db: DbId) {
    if sim.world().directory.databases.contains_key(&db) && sim.chance(0.5) {
        sim.spawn(async move |sim| Client::new(&sim).crowd(db).await);
    }
}

fn publish_call(newest: Version) -> GroupCall {
    GroupCall::Publish(VERSIONS[..newest.0 as usize].to_vec())
}

pub async fn found(sim: &Sim, group: GroupId) {
    let route = sim.with(|world| {
        let members = world.some_members(group);
        GroupRoute { group, region: world.region_name(members[0]), members }
    });
    found_on(sim, route).await;
}

pub async fn found_on(sim: &Sim, route: GroupRoute) {
    tracing::info!("founding {route:?}");
    let (group, publish) = (route.group, publish_call(sim.world().history.published));
    // A founder may crash before it has synced what it was told, so all are told until one leads.
    loop {
        for &node in &route.members {
            tell(sim, node, NodeCall::FoundGroup(route.clone())).await;
        }
        if let Some(Ok(_)) = Client::new(sim).call_group(group, &publish).await {
            break;
        }
        sim.sleep(ms(300)).await;
    }
    sim.world().directory.groups.insert(group, route);
}

pub async fn create(sim: &Sim, group: GroupId) {
    let db = DbId(sim.world().next_serial() + 1);
    let app = sim.chance(0.8).then_some(APP);
    tracing::info!("creating database {db} in group {group}");
    let new = NewDatabase {
        db,
        name: format!("db-{db}"),
        app,
        hidden: false,
        floor: crate::floors::at_creation(db),
    };
    insist(sim, group, GroupCall::Create(vec![new])).await;
    if app.is_none() {
        let request = SqlRequest::single(Statement::new(app::TABLE, Vec::new()));
        let call = GroupCall::Sql { db, request, witness: None };
        while !matches!(insist(sim, group, call.clone()).await, Some(GroupReply::Sql(it)) if succeeded(&it))
        {
            sim.sleep(ms(300)).await;
        }
    }
    sim.world().directory.databases.insert(db, Listing { app, hint: (Epoch(1), group) });
}

async fn publish(sim: &Sim) {
    let (version, groups) = sim.with(|world| {
        let version = world.history.published.0 + world.rng.random_range(1..=3);
        (Version(version.min(VERSIONS.len() as u32)), world.directory.groups.clone())
    });
    tracing::info!("publishing version {version}");
    crowd(sim, sim.with(World::some_database));
    sim.sleep(ms(50)).await;
    for group in groups.into_keys() {
        insist(sim, group, publish_call(version)).await;
    }
    tracing::info!("published version {version}");
    reached(if version >= app::LOCKED_IN { "operator: lock" } else { "operator: publish" });
    sim.world().history.published = version;
}

pub async fn delete(sim: &Sim, db: DbId) {
    tracing::info!("deleting database {db}");
    sim.world().history.deleted.entry(db).or_insert(false);
    let mut client = Client::new(sim);
    while !matches!(client.call_home(db, &GroupCall::Delete(db)).await, Some(Ok(_))) {
        if sim.world().is_lost(db) {
            return;
        }
        sim.sleep(ms(300)).await;
    }
    reached("operator: delete");
    sim.world().history.deleted.insert(db, true);
}

/// Asks once. Whatever comes of it, the groups must sort it out alone.
pub async fn move_databases(sim: &Sim, from: GroupId, databases: Vec<DbId>, target: GroupRoute) {
    tracing::info!("moving {databases:?} from group {from} to group {}", target.group);
    let to = target.group;
    let db = databases[0];
    crowd(sim, db);
    if sim.world().directory.databases.contains_key(&db) {
        crate::floors::set_late(sim, db);
    }
    if sim.world().directory.databases.contains_key(&db) && sim.chance(0.4) {
        sim.spawn(async move |sim| ask_both_homes(&sim, db, from, to).await);
    }
    let databases =
        databases.into_iter().map(|db| (db, tidewater_model::Epoch(u32::MAX))).collect();
    let reply = Client::new(sim).call_group(from, &GroupCall::Move { databases, target }).await;
    tracing::info!("the move from group {from} to group {to} gave {reply:?}");
    let Some(Ok(GroupReply::Moved(outcomes))) = reply else {
        return reached("move: no outcome heard");
    };
    for (db, outcome) in outcomes {
        let hint = match outcome {
            Ok(epoch) => (epoch, to),
            Err(Refusal::Moved { to, epoch }) => (epoch, to.group),
            Err(_) => {
                reached("move: refused");
                continue;
            }
        };
        sim.world().directory.databases.entry(db).and_modify(|it| it.hint = hint.max(it.hint));
    }
}

/// Empties the far group, and destroys its region the moment that it is empty.
pub async fn evacuate(sim: &Sim) {
    insist(sim, FAR_GROUP, GroupCall::SetClosed(true)).await;
    loop {
        let list = GroupCall::List { after: DbId(0), limit: 100 };
        let Some(GroupReply::Databases(left)) = insist(sim, FAR_GROUP, list).await else { return };
        let mut databases: Vec<_> = left.iter().map(|it| it.db).collect();
        // Those whose move has ended unheard are asked about too, for the sake of their hints.
        let hinted = |world: &mut World| -> Vec<DbId> {
            let listed = world.directory.databases.keys().copied();
            listed
                .filter(|db| {
                    world.hint(*db) == FAR_GROUP && world.history.deleted.get(db) != Some(&true)
                })
                .collect()
        };
        databases
            .extend(sim.with(hinted).into_iter().filter(|db| left.iter().all(|it| it.db != *db)));
        if databases.is_empty() {
            break;
        }
        move_databases(sim, FAR_GROUP, databases, sim.with(World::some_target)).await;
        if !sim.with(hinted).is_empty() {
            sim.sleep(ms(200)).await;
        }
    }
    // A deleted database doesn't move, so only retiring the group gets its last records to the lake.
    // Otherwise the moves alone must have carried everything out.
    let has_deleted = sim.with(|it| it.history.deleted.keys().any(|&db| it.hint(db) == FAR_GROUP));
    if has_deleted || sim.chance(0.3) {
        insist(sim, FAR_GROUP, GroupCall::Retire).await;
        reached("operator: group retired");
    }
    tracing::info!("the evacuated region is destroyed");
    reached("fault: evacuated region destroyed");
    sim.with(|world| {
        world.plan.regions[1].clone().into_iter().for_each(|node| world.destroy(node));
        world.directory.groups.remove(&FAR_GROUP);
        world.directory.lost.insert(FAR_GROUP);
    });
}

/// Keeps starting things while the storm lasts, without waiting for earlier ones to end.
pub async fn operate(sim: Sim) {
    loop {
        let gap = sim.with(|world| world.plan.operator_gap * world.plan.slowness);
        sim.sleep(gap).await;
        if !sim.world().is_stormy {
            return;
        }
        start_something(&sim);
    }
}

/// Splits the lake's shards now and then, while the storm lasts.
pub async fn reshard(sim: Sim) {
    loop {
        sim.sleep(sim.with(|world| world.plan.storm_time * world.plan.slowness / 3)).await;
        if !sim.world().is_stormy {
            return;
        }
        sim.with(World::reshard);
    }
}

fn start_something(sim: &Sim) {
    let (db, target) = sim.with(|world| (world.some_database(), world.some_target()));
    let group = target.group;
    let lock = || !std::mem::replace(&mut sim.world().directory.is_locked, true);
    let groups = sim.world().directory.groups.len();
    let databases = sim.world().directory.databases.len();
    match sim.with(|world| world.rng.random_range(0..24)) {
        0..12 => {
            let (from, other) = sim.with(|world| (world.hint(db), world.some_database()));
            let mut databases = vec![db];
            databases.extend(Some(other).filter(|&it| it != db && sim.world().hint(it) == from));
            if from != group {
                start_task(sim, async move |sim| {
                    move_databases(sim, from, databases, target).await
                });
            }
        }
        12..15 if lock() => start_task(sim, async |sim| {
            publish(sim).await;
            sim.world().directory.is_locked = false;
        }),
        15 if groups < MOST_GROUPS && lock() => start_task(sim, async |sim| {
            let group = GroupId(sim.world().next_serial() as u32);
            found(sim, group).await;
            reached("operator: group founded in the storm");
            sim.world().directory.is_locked = false;
        }),
        16..19 => start_task(sim, async move |sim| {
            let members = sim.with(|world| world.some_members(group));
            tracing::info!("setting the members of group {group} to {members:?}");
            reached("operator: change of members");
            Client::new(sim).call_group(group, &GroupCall::SetMembers(members, None)).await;
        }),
        19..21 if databases < MOST_DATABASES => {
            start_task(sim, async move |sim| create(sim, group).await)
        }
        21 => start_task(sim, async move |sim| delete(sim, db).await),
        22 => start_task(sim, async move |sim| {
            tracing::info!("closing group {group} for a while");
            let mut client = Client::new(sim);
            client.call_group(group, &GroupCall::SetClosed(true)).await;
            sim.sleep(ms(1500)).await;
            insist(sim, group, GroupCall::SetClosed(false)).await;
        }),
        _ => {}
    }
}

/// Whether a refusal says that the database is gone.
pub fn is_not_found(reply: &Option<Result<GroupReply, Refusal>>) -> bool {
    matches!(reply, Some(Err(Refusal::Failed(error))) if error.code == Code::NotFound)
}
