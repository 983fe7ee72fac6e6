//! What goes wrong in a storm. Each fault ends by itself, or else with the storm.

use crate::choices::{ms, pick};
use crate::clients;
use crate::coverage::reached;
use crate::sim::Sim;
use crate::world::{OUTSIDE, STORE, World};
use rand::Rng;
use std::time::Duration;
use tidewater_edge::Core;
use tidewater_model::NodeId;
use tidewater_replication::FIRST_LOOP;
use tidewater_replication::SimDisk;

macro_rules! faults {
    ($($name:ident),* $(,)?) => {
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub enum Fault { $($name),* }

        impl Fault {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

faults! {
    CleanStop,
    Kill,
    KillInMidWrite,
    PowerCut,
    PowerCutInMidWrite,
    PowerCutEverywhere,
    Pause,
    PauseAndWakeCutOff,
    Isolate,
    OneWayCut,
    CutOffFromLake,
    SlowDisk,
    FullDisk,
    SkewedClock,
    OldDisk,
    EmptyDisk,
    DamagedLog,
    DamagedFiles,
    UnreadableBlock,
    FailedSync,
    DestroyedNode,
    LakeKill,
    LakePause,
    LakeIsolate,
    LakeSkewedClock,
    StoreOutage,
    StoreAnswersLost,
    SlowStore,
    HeldShipments,
    EchoedMoves,
    InterruptedCopies,
    HungDisk,
    CutLink,
    LostPackets,
    EmptyDiskBesideALaggard,
}

use Fault::*;

/// The most that a pause or a delay lasts, since the end of a storm can't cut one short.
const LONG: Duration = ms(9000);
/// About how long an edge's neighbours take to show it that it loses packets.
const NOTICE_OF_LOSS: Duration = ms(2500);

pub async fn inject(sim: Sim) {
    let plan = sim.world().plan.clone();
    while sim.world().is_stormy && !plan.faults.is_empty() {
        if plan.faults.contains(&OldDisk) && sim.chance(0.3) {
            sim.world().back_up_victim();
        }
        let fault = sim.pick(&plan.faults);
        let lasts = ms(sim.pick(&[10, 300, 1000, 1000, 2500, 6000]));
        let lasts = sim.world().about(lasts * plan.slowness);
        let node = sim.world().inflict(fault, lasts);
        if fault == PauseAndWakeCutOff {
            sim.spawn(async move |sim| clients::ask_the_sleeper(&sim, node, lasts.min(LONG)).await);
        }
        sim.sleep(plan.fault_gap * plan.slowness).await;
    }
}

impl World {
    fn back_up_victim(&mut self) {
        let victim = self.edge(self.plan.victim);
        if victim.backups.len() < 4 {
            victim.backups.push(victim.disk.copy());
        }
    }

    /// Returns the node that it picked.
    pub fn inflict(&mut self, fault: Fault, lasts: Duration) -> NodeId {
        let (edges, lakes) = (self.live_edges(), self.plan.lakes.clone());
        let node = match fault {
            OldDisk | EmptyDisk | DamagedLog | DamagedFiles | UnreadableBlock | DestroyedNode => {
                self.plan.victim
            }
            LakeKill | LakePause | LakeIsolate | LakeSkewedClock | StoreAnswersLost => {
                pick(&mut self.rng, &lakes)
            }
            StoreOutage | SlowStore => STORE,
            _ => pick(&mut self.rng, &edges),
        };
        self.inflict_on(node, fault, lasts);
        node
    }

    fn inflict_on(&mut self, node: NodeId, fault: Fault, lasts: Duration) {
        let (edges, lakes) = (self.live_edges(), self.plan.lakes.clone());
        tracing::info!("fault: {fault:?} at node {node} for {lasts:.2?}");
        reached(format!("fault: {fault:?}"));
        let everyone: Vec<_> =
            self.machines.keys().copied().filter(|&it| it != OUTSIDE && it != node).collect();
        let both_ways =
            |others: &[NodeId]| others.iter().flat_map(|&it| [(node, it), (it, node)]).collect();
        match fault {
            Kill | LakeKill => self.kill(node),
            PowerCut => self.cut_power(node),
            CleanStop => {
                self.with_loops(node, Core::abdicate);
                let (process, wait) = (self.process(node), self.about(ms(200)));
                self.after_in(process, wait, move |world| {
                    world.kill(node);
                    world.after(lasts.min(LONG), move |world| world.start(node));
                });
            }
            KillInMidWrite | PowerCutInMidWrite => {
                self.edge(node).keeps_power = fault == KillInMidWrite;
                self.edges[&node].disk.fail_after(self.rng.random_range(0..30));
            }
            FailedSync => {
                self.edge(node).keeps_power = true;
                self.edges[&node].disk.fail_sync_after(self.rng.random_range(0..10));
            }
            PowerCutEverywhere => edges.into_iter().for_each(|node| {
                self.cut_power(node);
                let lasts = self.about(lasts);
                self.later_in_storm(lasts, move |world| world.start(node));
            }),
            Pause | LakePause => self.pause(node, lasts),
            PauseAndWakeCutOff => {
                self.pause(node, lasts);
                self.cut(both_ways(&everyone), lasts + ms(700));
            }
            // It falls behind, and each of its copies is then likely to meet another fault.
            InterruptedCopies => {
                self.interrupts_copies_until = self.now + lasts * 4;
                self.cut(both_ways(&everyone), lasts);
            }
            EchoedMoves => self.echoes_until = self.now + lasts * 4,
            Isolate | LakeIsolate | StoreOutage => self.cut(both_ways(&everyone), lasts),
            CutOffFromLake => self.cut(both_ways(&lakes), lasts),
            CutLink => {
                let region = self.plan.region_of(node);
                let mut peers = self.plan.edges();
                peers.retain(|it| *it != node && self.plan.region_of(*it) == region);
                let peer = pick(&mut self.rng, &peers);
                self.cut(both_ways(&[peer]), lasts * 2);
            }
            // Only its floor then keeps the two from going on without what the emptied one had.
            EmptyDiskBesideALaggard => {
                self.cut(both_ways(&everyone), lasts);
                self.later_in_storm(lasts, move |world| {
                    let victim = world.plan.victim;
                    world.inflict_on(victim, EmptyDisk, ms(10));
                    let others = edges.into_iter().filter(|it| ![node, victim].contains(it));
                    others.for_each(|other| world.pause(other, ms(2000)));
                });
            }
            LostPackets => {
                self.machine(node).loses_packets = true;
                self.after(NOTICE_OF_LOSS, move |world| {
                    if world.machine(node).loses_packets {
                        reached("fault: an edge that loses packets stood aside");
                        world.with_loop(node, FIRST_LOOP, Core::note_lost_packets);
                    }
                });
            }
            OneWayCut => {
                let mut links: Vec<_> = both_ways(&everyone);
                links.retain(|_| self.rng.random_bool(0.4));
                self.cut(links, lasts);
            }
            StoreAnswersLost => self.cut(vec![(STORE, node)], lasts),
            SlowStore => self.store.delay = lasts.min(LONG) / 2,
            HeldShipments => self.store.holds_shipments_of = Some(node),
            SlowDisk => self.edge(node).disk_delay = lasts.min(LONG) / 8,
            // It lasts long enough to be noticed.
            HungDisk => {
                self.hang_disk(node, true);
                self.later_in_storm(lasts + ms(4000), move |world| world.hang_disk(node, false));
            }
            FullDisk => {
                let (disk, room) = (&self.edges[&node].disk, self.rng.random_range(0..300_000));
                disk.set_capacity(Some(disk.used_bytes() + room));
            }
            SkewedClock | LakeSkewedClock => {
                self.machine(node).clock_error_ms =
                    pick(&mut self.rng, &[-3000, -700, -400, 400, 700, 3000]);
            }
            OldDisk | EmptyDisk | DamagedLog | DamagedFiles | UnreadableBlock => {
                self.harm_disk(fault, node)
            }
            DestroyedNode => self.destroy(node),
        }
        self.later_in_storm(lasts, move |world| world.end_fault(fault, node));
    }

    /// A storm's end mends everything. To mend it again later would undo what the script has set up since.
    fn later_in_storm(&mut self, delay: Duration, mend: impl FnOnce(&mut Self) + 'static) {
        let storm = self.storms_ended;
        self.after(delay, move |world| {
            if world.storms_ended == storm {
                mend(world);
            }
        });
    }

    /// May end one side of a copy whose message is just leaving `from`.
    pub fn interrupt_copy(&mut self, from: NodeId) {
        if self.is_stormy && self.now < self.interrupts_copies_until && self.rng.random_bool(0.2) {
            reached("fault: copy interrupted");
            let fault = pick(&mut self.rng, &[Kill, PowerCut, Isolate, Isolate]);
            self.after(Duration::ZERO, move |world| {
                if world.is_stormy {
                    world.inflict_on(from, fault, ms(1500));
                }
            });
        }
    }

    fn end_fault(&mut self, fault: Fault, node: NodeId) {
        match fault {
            SlowStore => self.store.delay = Duration::ZERO,
            HeldShipments => self.store.holds_shipments_of = None,
            SlowDisk => self.edge(node).disk_delay = Duration::ZERO,
            FullDisk => self.edge(node).disk.set_capacity(None),
            LostPackets => self.machine(node).loses_packets = false,
            SkewedClock | LakeSkewedClock => self.machine(node).clock_error_ms = 0,
            _ => self.start(node),
        }
    }

    fn pause(&mut self, node: NodeId, lasts: Duration) {
        let (until, machine) = (self.now + lasts.min(LONG), self.machine(node));
        machine.paused_until = until.max(machine.paused_until);
    }

    fn cut(&mut self, links: Vec<(NodeId, NodeId)>, lasts: Duration) {
        self.cuts.extend(&links);
        self.later_in_storm(lasts, move |world| world.cuts.retain(|link| !links.contains(link)));
    }

    fn harm_disk(&mut self, fault: Fault, node: NodeId) {
        let edge = self.edges.get_mut(&node).expect("the victim is an edge");
        match fault {
            OldDisk if !edge.backups.is_empty() => {
                edge.disk = pick(&mut self.rng, &edge.backups).copy()
            }
            EmptyDisk => edge.disk = SimDisk::default(),
            DamagedLog => _ = edge.disk.damage("log/", &mut self.rng),
            DamagedFiles | UnreadableBlock => {
                let damaged = match fault {
                    DamagedFiles => edge.disk.damage("groups/", &mut self.rng),
                    _ => edge.disk.spoil("", &mut self.rng),
                };
                tracing::info!("damaged {damaged:?}");
                if self.rng.random() {
                    return;
                }
            }
            _ => {}
        }
        self.cut_power(node);
    }

    pub fn destroy(&mut self, node: NodeId) {
        self.kill(node);
        self.machine(node).is_destroyed = true;
    }

    pub fn end_storm(&mut self) {
        tracing::info!("the storm ends");
        self.is_stormy = false;
        self.storms_ended += 1;
        self.cuts.clear();
        self.end_fault(SlowStore, STORE);
        self.end_fault(HeldShipments, STORE);
        for node in self.live_edges() {
            if self.edge(node).disk.has_failed() {
                self.cut_power(node);
            }
            self.edge(node).disk.mend();
            self.edge(node).disk.fail_reads(false);
            self.hang_disk(node, false);
            [SlowDisk, FullDisk, LostPackets]
                .into_iter()
                .for_each(|fault| self.end_fault(fault, node));
        }
        for node in self.machines.keys().copied().collect::<Vec<_>>() {
            self.end_fault(SkewedClock, node);
            self.start(node);
        }
    }
}

#[test]
fn a_fault_that_was_to_outlast_its_storm_sets_no_clock_afterwards() {
    let (mut world, node) = (World::new(0), NodeId(1));
    world.inflict_on(node, SkewedClock, ms(100));
    world.end_storm();
    world.machine(node).clock_error_ms = 3_600_000;
    while world.now < ms(200) {
        world.step();
    }
    assert_eq!(world.machine(node).clock_error_ms, 3_600_000);
}
