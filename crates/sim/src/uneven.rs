//! The story of uneven lake nodes: under steady writes, one of them falls sick and stays so, or all of them do.
//!
//! Beside one sick node the lag must stay under 30 s, also when that node gets another try. If all are equally
//! slow, no shard may move.

use crate::choices::{ms, pick};
use crate::clients::Client;
use crate::coverage::reached;
use crate::plan::Story;
use crate::script::{recovers, set_up};
use crate::sim::Sim;
use crate::waits::{until, within};
use crate::world::World;
use std::time::Duration;
use tidewater_model::NodeId;

/// P8.
const LAG: Duration = ms(30_000);
const SHARDS: u32 = 6;
const DATABASES: u64 = 18;
const BETWEEN_WRITES: Duration = ms(1000);
/// A sick node takes this long for each record, and its share is six to nine of them a second.
const RECORD_TIME: Duration = ms(500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Sickness {
    /// Its files and its commits take long.
    ShortOfCpu,
    /// Shipments queue on their way to it.
    NarrowLink,
    /// The other lake nodes' calls wait in that queue too.
    JammedLink,
    /// It hears nothing from the edges.
    ClosedPort,
}

use Sickness::*;

impl World {
    /// How long a node's link holds up a call with so many records.
    pub fn time_in_link(&mut self, node: NodeId, records: usize, is_from_edge: bool) -> Duration {
        let (now, machine) = (self.now, self.machine(node));
        match machine.sickness {
            Some(NarrowLink) if is_from_edge => {}
            Some(JammedLink) => {}
            _ => return Duration::ZERO,
        }
        machine.link_free_at = machine.link_free_at.max(now) + RECORD_TIME * records as u32;
        machine.link_free_at - now
    }

    /// How long a node computes before it stores so many records, or a commit.
    pub fn time_on_cpu(&mut self, node: NodeId, records: usize) -> Duration {
        let is_starved = self.machine(node).sickness == Some(ShortOfCpu);
        if is_starved { RECORD_TIME * records as u32 } else { Duration::ZERO }
    }

    fn make_sick(&mut self, node: NodeId, sickness: Sickness) {
        self.machine(node).sickness = Some(sickness);
        let edges = self.plan.edges().into_iter().filter(|_| sickness == ClosedPort);
        self.cuts.extend(edges.map(|edge| (edge, node)));
    }

    fn ingesters(&self) -> Vec<NodeId> {
        self.store.head().iter().flat_map(|head| &head.shards).map(|it| it.ingester).collect()
    }
}

pub async fn run(sim: &Sim) {
    let lakes = sim.with(|world| {
        let lakes = Vec::from_iter((101..=pick(&mut world.rng, &[102, 103])).map(NodeId));
        world.machines.retain(|node, _| !world.plan.lakes.contains(node));
        world.machines.extend(lakes.iter().map(|node| (*node, Default::default())));
        let plan = &mut world.plan;
        (plan.story, plan.shards, plan.databases) = (Story::Storm, SHARDS, DATABASES);
        (plan.lakes, plan.edge.lakes) = (lakes.clone(), lakes.clone());
        (plan.edge.buffer_bytes, plan.edge.parcel_bytes) = (16 << 20, 1 << 20);
        lakes
    });
    recovers(sim, "a healthy cluster could not be set up", set_up(sim)).await;
    recovers(sim, "the update was not finalized", crate::updates::finalize(sim)).await;
    let is_spread = |world: &mut World| lakes.iter().all(|it| world.ingesters().contains(it));
    recovers(sim, "the shards were not spread", until(sim, is_spread)).await;
    for db in sim.with(|world| Vec::from_iter(world.directory.databases.keys().copied())) {
        sim.spawn(async move |sim| {
            let mut client = Client::new(&sim);
            loop {
                client.write(db).await;
                sim.sleep(BETWEEN_WRITES).await;
            }
        });
    }
    sim.sleep(ms(15_000)).await;
    match sim.chance(0.2) {
        true => slow_all(sim, &lakes).await,
        false => slow_one(sim, &lakes).await,
    }
}

async fn slow_one(sim: &Sim, lakes: &[NodeId]) {
    let (sick, sickness) =
        (sim.pick(lakes), sim.pick(&[ShortOfCpu, NarrowLink, JammedLink, ClosedPort]));
    let commits = sim.with(|world| world.store.head().is_some_and(|it| it.committer == sick));
    reached(format!(
        "uneven: {sickness:?} at {}",
        if commits { "the committer" } else { "another" }
    ));
    sim.world().make_sick(sick, sickness);
    for _ in 0..120 {
        sim.spawn(async |sim| {
            let failure = "P8: the lake fell 30 s behind beside one sick node";
            within(&sim, LAG, failure, history_passes_now(&sim)).await;
        });
        sim.sleep_until(sim.now() + ms(1000)).await;
    }
    let reliefs = sim.with(|world| world.store.head().and_then(|head| head.reliefs.clone()));
    for relief in reliefs.iter().flat_map(|all| all.iter()) {
        assert_eq!(relief.node, sick, "uneven: a sound node lost its work");
        if relief.doublings > 0 {
            reached("uneven: a sick node had another try");
        }
    }
}

async fn history_passes_now(sim: &Sim) {
    let now = crate::world::START.plus(sim.now());
    let has_passed = |world: &mut World| {
        world.directory.groups.keys().all(|group| world.store.ledger.has_passed(*group, now))
    };
    until(sim, has_passed).await;
}

async fn slow_all(sim: &Sim, lakes: &[NodeId]) {
    reached("uneven: all are slow");
    let before = sim.world().ingesters();
    lakes.iter().for_each(|node| sim.world().make_sick(*node, NarrowLink));
    for _ in 0..60 {
        sim.sleep_until(sim.now() + ms(1000)).await;
        assert_eq!(sim.world().ingesters(), before, "uneven: shards moved while all were behind");
    }
}
