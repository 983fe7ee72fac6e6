//! Renews the edges' leases, and ends some runs by writing off edges that are only cut off.

use crate::choices::ms;
use crate::coverage::reached;
use crate::endings::{tell_the_lake, write};
use crate::sim::Sim;
use crate::world::{Process, STORE, World};
use rand::Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_lake::protocol::HeadRead;
use tidewater_model::lease::{self, Leases, Renewal};
use tidewater_model::shipping::{GroupNews, Shipment};
use tidewater_model::{DbId, GroupId, NodeId};
use tidewater_replication::FIRST_LOOP;

pub const LENGTH: Duration = ms(40_000);
const ANSWER_TIME: Duration = ms(2000);

#[derive(Default)]
pub struct Grantors {
    /// What each run of a lake node has granted.
    lakes: BTreeMap<NodeId, (Option<u64>, Leases)>,
    /// The stand-in for the catalog answers every edge, unless this is set.
    is_catalog_away: bool,
    fenced_in_catalog: BTreeSet<GroupId>,
}

impl World {
    pub fn keep_renewing_lease(&mut self, process: Process) {
        let edge = process.node;
        let Some(left) = self.with_loop(edge, FIRST_LOOP, |core| core.own_lease_left()) else {
            return;
        };
        let peers = self.with_loops(edge, |core| core.peers_to_ask_for_leases());
        let peers = BTreeSet::from_iter(peers.into_iter().flatten());
        if !self.grantors.is_catalog_away {
            let (asked, fenced) = (self.now, self.grantors.fenced_in_catalog.clone());
            let takes = self.about(self.plan.one_way_between_regions * 2);
            self.after_in(process, takes, move |world| {
                let whole = Renewal::whole(edge, LENGTH, fenced);
                world.with_loops(edge, |core| core.take_renewal(asked, whole.clone()));
            });
        }
        let lake = crate::choices::pick(&mut self.rng, &self.plan.lakes);
        peers.into_iter().chain([lake]).for_each(|node| self.ask_for_leases(edge, node));
        let pause = lease::pause(left, LENGTH, 0);
        self.after_in(process, pause, move |world| world.keep_renewing_lease(process));
    }

    fn ask_for_leases(&mut self, edge: NodeId, node: NodeId) {
        let asked = self.now;
        let caller =
            self.caller(edge, node, 2 * ANSWER_TIME, move |world, renewal: Option<Renewal>| {
                if let Some(renewal) = renewal {
                    world.with_loops(edge, |core| core.take_renewal(asked, renewal.clone()));
                }
            });
        self.send(edge, node, move |world| {
            let now = world.now;
            match world.with_loop(node, FIRST_LOOP, |core| core.pass_on_leases(now)) {
                Some(renewal) => world.answer(node, caller, renewal),
                None if world.lakes.contains_key(&node) => {
                    world.grant(node, edge, move |world, it| world.answer(node, caller, it));
                }
                None => {}
            }
        });
    }

    /// A lake node that can't read `head` passes on what it remembers.
    fn grant(
        &mut self,
        lake: NodeId,
        edge: NodeId,
        then: impl FnOnce(&mut Self, Renewal) + 'static,
    ) {
        let asked = self.now;
        let reader = self.caller(lake, STORE, ANSWER_TIME, move |world, read: Option<HeadRead>| {
            let (now, run) = (world.now, world.machine(lake).run);
            let known = world.grantors.lakes.entry(lake).or_default();
            if known.0 != run {
                *known = (run, Leases::default());
            }
            if let Some(HeadRead::Found(state, _)) = read {
                let fenced = state.head.lineage.as_ref().map(|lineage| lineage.fenced.clone());
                known.1.take(asked, Renewal::whole(edge, LENGTH, fenced.unwrap_or_default()));
            }
            let renewal = known.1.pass_on(now);
            then(world, renewal);
        });
        self.send_once(lake, STORE, move |world| {
            let read = world.store.read_head();
            world.answer(STORE, reader, read);
        });
    }

    fn cut_apart(&mut self, these: &[NodeId], those: &[NodeId]) {
        for (a, b) in these.iter().flat_map(|a| those.iter().map(move |b| (*a, *b))) {
            self.cuts.extend([(a, b), (b, a)]);
        }
    }
}

/// Every edge is cut off, with all lake nodes but one. They must serve for a while, and have stopped by
/// the time that a write-off would give their databases new homes.
pub async fn write_off_while_cut_off(sim: &Sim, db: DbId, group: GroupId) {
    let (edges, mut lakes) = sim.with(|world| (world.live_edges(), world.plan.lakes.clone()));
    let outside = lakes.pop().expect("there is a lake node");
    sim.with(|world| {
        world.cut_apart(&[&edges[..], &lakes].concat(), &[outside, STORE]);
        world.grantors.is_catalog_away = true;
    });
    let restarted = sim.pick(&edges);
    sim.world().kill(restarted);
    sim.world().start(restarted);
    sim.sleep_until(sim.now() + LENGTH / 4).await;
    let left = sim.with(|world| world.with_loops(restarted, |core| core.lease_left()));
    assert!(
        !left.contains(&Some(Duration::ZERO)),
        "P9: an edge that restarted got no lease from its peers"
    );

    sim.world().grantors.fenced_in_catalog.insert(group);
    let fence = Shipment { groups: vec![(group, GroupNews::WriteOff)], ..Shipment::default() };
    tell_the_lake(sim, fence, |world| world.store.ledger.is_fenced(group)).await;
    if sim.world().rng.random_bool(0.5) {
        reached("lease: renewed together with a fence");
        sim.world().grantors.is_catalog_away = false;
    }
    sim.sleep_until(sim.now() + lease::wait_after_fence(LENGTH, Duration::ZERO)).await;
    for _ in 0..3 {
        assert!(!write(sim, db).await, "P3: a group that was written off took a write");
    }
}
