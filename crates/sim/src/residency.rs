//! A story of its own: the real placement founds groups and replaces their members in a storm, while
//! databases are sent to any region that it allows. The last region is outside the others' jurisdiction,
//! and is the nearest to each.
//!
//! In some runs the jurisdiction is added during the storm, and groups must then move into it.

use crate::choices::ms;
use crate::clients::Client;
use crate::coverage::reached;
use crate::operator::{create, found_on, move_databases, start_task};
use crate::plan::Story;
use crate::script::{declare_victim_dead, groups, recovers, use_every_database};
use crate::sim::Sim;
use crate::waits::{lake_catches_up, until};
use crate::world::{LONGEST_DELAY, World};
use futures::future::join_all;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use tidewater_control::placing::{
    Change, Distances, GroupEntry, GroupState, Layout, Node, NodeState, Placement,
};
use tidewater_model::config::{ClusterConfig, NodeConfig, Role};
use tidewater_model::home::{GroupCall, GroupReply, GroupStatus, NodeCall};
use tidewater_model::jurisdictions::Jurisdictions;
use tidewater_model::{DbId, GroupId, NodeId, Version};

/// Each region's edges, and whether the first spans.
const SHAPES: [(&[u32], bool); 5] = [
    (&[2, 2, 2], false),
    (&[3, 2, 2], false),
    (&[4, 2], false),
    (&[2, 2, 2], true),
    (&[4, 2], true),
];

/// Stands in for the catalog and its driver.
struct Driver {
    sim: Sim,
    layout: Rc<RefCell<Layout>>,
    config: ClusterConfig,
    distances: Distances,
}

pub async fn run(sim: &Sim) {
    let (driver, is_added_late) = (Driver::start(sim), sim.chance(0.3));
    if !is_added_late {
        driver.add_jurisdiction();
    }
    recovers(sim, "a healthy cluster could not be set up", driver.set_up()).await;
    let bound = sim.world().databases_inside();
    if !is_added_late {
        sim.spawn(keep_checking_seats);
    }
    driver.storm().await;
    recovers(sim, "placement did not settle", driver.settle()).await;
    recovers(sim, "a move did not end", until(sim, |world| world.directory.tasks == 0)).await;
    recovers(sim, "a database does not serve", use_every_database(sim)).await;
    recovers(sim, "the lake did not catch up", lake_catches_up(sim)).await;
    sim.with(|world| world.history.check_against(&world.store.ledger));
    let voters = driver.survey().await;
    sim.world().check_residency(&voters, if is_added_late { &[] } else { &bound });
}

async fn keep_checking_seats(sim: Sim) {
    loop {
        sim.with(|world| {
            for edge in world.edges_outside() {
                for group in world.groups_inside() {
                    let is_held = world.witness(edge, group).is_some();
                    assert!(!is_held, "residency: edge {edge} runs group {group}");
                }
            }
        });
        sim.sleep(ms(100)).await;
    }
}

/// The checks go by the plan, and never ask the code that they judge.
impl World {
    fn edges_outside(&self) -> Vec<NodeId> {
        self.plan.regions.last().cloned().unwrap_or_default()
    }

    fn groups_inside(&self) -> Vec<GroupId> {
        let outside = self.region_name(self.edges_outside()[0]);
        self.directory
            .groups
            .values()
            .filter(|it| it.region != outside)
            .map(|it| it.group)
            .collect()
    }

    fn databases_inside(&self) -> Vec<DbId> {
        let (inside, all) = (self.groups_inside(), self.directory.databases.keys().copied());
        all.filter(|db| inside.contains(&self.hint(*db))).collect()
    }

    /// The `bound` databases have been in the jurisdiction since before their first rows.
    fn check_residency(&mut self, led: &BTreeMap<GroupId, GroupStatus>, bound: &[DbId]) {
        let outside = self.edges_outside();
        for group in self.groups_inside() {
            let members = &led[&group].members;
            let is_inside = members.iter().all(|member| !outside.contains(member));
            assert!(is_inside, "residency: group {group} stays on {members:?}");
        }
        self.search_disks("residency", outside, bound);
        if !bound.is_empty() {
            reached("residency: disks searched");
        }
    }

    fn reshape(&mut self, sizes: &[u32]) {
        let mut ids = (1..).map(NodeId);
        self.plan.story = Story::Storm;
        self.plan.regions =
            sizes.iter().map(|n| ids.by_ref().take(*n as usize).collect()).collect();
        self.machines.retain(|id, _| !self.edges.contains_key(id));
        self.edges = self.plan.edges().into_iter().map(|id| (id, Default::default())).collect();
        self.machines.extend(self.edges.keys().map(|id| (*id, Default::default())));
    }

    fn config_of(&self, id: NodeId) -> NodeConfig {
        NodeConfig {
            id,
            name: format!("edge-{id}"),
            role: Role::Edge,
            region: self.region_name(id),
            host: format!("host-{id}"),
            bind: None,
            url: None,
            port: 0,
            peer_port: 0,
            postgres_port: None,
            dir: Default::default(),
            zone: None,
        }
    }
}

impl Driver {
    fn start(sim: &Sim) -> Self {
        let ((sizes, spans), mut layout) = (sim.pick(&SHAPES), Layout::default());
        let (mut world, mut distances) = (sim.world(), Distances::default());
        world.reshape(sizes);
        world.history.published = Version(1);
        for node in world.plan.edges().into_iter().chain(world.plan.lakes.clone()) {
            world.start(node);
        }
        let edges = Vec::from_iter(world.plan.edges().into_iter().map(|id| world.config_of(id)));
        for edge in &edges {
            layout.regions.entry(edge.region.clone()).or_default();
            layout.nodes.insert(edge.id, Node { config: edge.clone(), state: NodeState::Active });
            distances.note(&edge.region, &edges[edges.len() - 1].region, ms(10));
        }
        let mut config = ClusterConfig::of_nodes(edges, Default::default(), None);
        config.spanning_regions.extend(spans.then(|| world.region_name(NodeId(1))));
        Self { sim: sim.clone(), layout: Rc::new(layout.into()), config, distances }
    }

    fn add_jurisdiction(&self) {
        let mut layout = self.layout.borrow_mut();
        let inside = layout.regions.keys().rev().skip(1).cloned().collect();
        layout.jurisdictions = Jurisdictions([("inside".into(), inside)].into());
    }

    async fn set_up(&self) {
        let sim = &self.sim;
        self.layout.borrow_mut().last_group = GroupId::CATALOG;
        let up = sim.world().live_edges().into_iter().collect();
        let Some(Change::Found(routes)) = self.place(&up, &BTreeMap::new()).pop() else {
            unreachable!("a new cluster needs groups")
        };
        join_all(routes.iter().map(|route| found_on(sim, route.clone()))).await;
        for route in routes {
            let entry = GroupEntry { route, state: GroupState::Open, settled: true };
            self.layout.borrow_mut().groups.insert(entry.route.group, entry);
        }
        join_all((0..4).map(|_| create(sim, sim.pick(&groups(sim))))).await;
    }

    async fn storm(&self) {
        let sim = &self.sim;
        let plan = sim.world().plan.clone();
        let end = sim.now() + plan.storm_time * 2;
        sim.world().is_stormy = true;
        sim.spawn(crate::faults::inject);
        for _ in 0..plan.clients {
            sim.spawn(async |sim| Client::new(&sim).work().await);
        }
        let layout = self.layout.clone();
        sim.spawn(async move |sim| keep_moving(&sim, &layout).await);
        while sim.now() < end {
            self.round().await;
            self.add_jurisdiction();
            self.drain_or_take_back();
        }
        sim.world().end_storm();
        self.take_back_all();
        declare_victim_dead(sim);
        sim.sleep_until(sim.now() + LONGEST_DELAY * 2).await;
    }

    fn drain_or_take_back(&self) {
        let edges = self.sim.world().live_edges();
        let edge = self.sim.pick(&edges);
        if self.sim.chance(0.3) {
            self.take_back_all();
            let mut layout = self.layout.borrow_mut();
            if layout.check_room_inside("draining", |it| it.id == edge).is_ok() {
                layout.nodes.entry(edge).and_modify(|node| node.state = NodeState::Draining);
            }
        }
    }

    /// An edge that has been destroyed is listed as dead.
    fn take_back_all(&self) {
        let living = self.sim.world().live_edges();
        for (id, node) in &mut self.layout.borrow_mut().nodes {
            node.state = if living.contains(id) { NodeState::Active } else { NodeState::Dead };
        }
    }

    async fn settle(&self) {
        while !self.round().await {}
    }

    /// An edge that misses one survey is replaced at once, so that spares are needed often.
    fn place(&self, up: &BTreeSet<NodeId>, led: &BTreeMap<GroupId, GroupStatus>) -> Vec<Change> {
        let (layout, Self { config, distances, .. }) = (&*self.layout.borrow(), self);
        let gone = &layout.nodes.keys().filter(|id| !up.contains(id)).copied().collect();
        let led = &led.iter().map(|(id, status)| (*id, status.members.clone())).collect();
        let loops = &BTreeMap::new();
        Placement { layout, config, is_agreed: true, up, led, gone, distances, loops }.changes()
    }

    async fn survey(&self) -> BTreeMap<GroupId, GroupStatus> {
        let ask = async |id| match Client::new(&self.sim).call_group(id, &GroupCall::Status).await {
            Some(Ok(GroupReply::Status(status))) => Some((id, *status)),
            _ => None,
        };
        join_all(groups(&self.sim).into_iter().map(ask)).await.into_iter().flatten().collect()
    }

    /// Says whether every group had the members that it should.
    async fn round(&self) -> bool {
        let (sim, edges) = (&self.sim, self.sim.world().live_edges());
        let ask = async |edge| sim.node_call(edge, NodeCall::Status).await.map(|_| edge);
        let (up, led) = futures::join!(join_all(edges.into_iter().map(ask)), self.survey());
        let changes = self.place(&up.into_iter().flatten().collect(), &led);
        let is_settled = changes.is_empty() && led.len() == groups(sim).len();
        changes.into_iter().for_each(|change| self.apply(change));
        let unsettled = led.iter().filter(|(id, status)| !self.set_members(**id, status)).count();
        sim.sleep(ms(300)).await;
        is_settled && unsettled == 0
    }

    fn apply(&self, change: Change) {
        let Change::Members { group, from, to } = change else { return };
        tracing::info!("placing group {group} on {to:?}");
        let (world, mut layout) = (self.sim.world(), self.layout.borrow_mut());
        let leaver = from.iter().find(|it| !to.contains(it));
        if let Some(leaver) = leaver.filter(|_| world.groups_inside().contains(&group)) {
            reached(match world.edges_outside().contains(leaver) {
                true => "residency: a copy moved in",
                false => "residency: a member replaced inside",
            });
        }
        layout.groups.entry(group).and_modify(|entry| entry.route.members = to);
    }

    /// Starts a group's change of members, or says that it needs none.
    fn set_members(&self, group: GroupId, status: &GroupStatus) -> bool {
        let layout = &mut *self.layout.borrow_mut();
        let entry = layout.groups.get_mut(&group).expect("it was founded");
        let members = entry.route.members.clone();
        entry.settled = BTreeSet::from_iter(&members) == BTreeSet::from_iter(&status.members);
        if !entry.settled {
            let call = GroupCall::SetMembers(members, Some(status.turn));
            self.sim.spawn(async move |sim| _ = Client::new(&sim).call_group(group, &call).await);
        }
        entry.settled
    }
}

/// As a move or an evacuation does, it offers some regions and takes a group of any that is allowed.
async fn keep_moving(sim: &Sim, layout: &RefCell<Layout>) {
    let choose = |from: GroupId| {
        let layout = layout.borrow();
        let offered = Vec::from_iter(layout.regions.keys().filter(|_| sim.chance(0.5)).cloned());
        let allowed = layout.destinations(&layout.groups[&from].route.region, &offered);
        let allowed = allowed.inspect_err(|_| reached("residency: a move refused")).ok()?;
        let routes = Vec::from_iter(allowed.iter().flat_map(|it| layout.receiving_groups(it)));
        (!routes.is_empty()).then(|| sim.pick(&routes).clone()).filter(|it| it.group != from)
    };
    while sim.world().is_stormy {
        let db = sim.with(World::some_database);
        let from = sim.world().hint(db);
        if let Some(target) = choose(from) {
            start_task(sim, async move |sim| move_databases(sim, from, vec![db], target).await);
        }
        sim.sleep(ms(700)).await;
    }
}
