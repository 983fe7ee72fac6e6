//! Random faults, with calms in which the cluster must recover.

use crate::cluster::{Cluster, ms};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use std::collections::BTreeMap;
use std::panic::catch_unwind;
use tidewater_model::planted::plant;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{SimDisk, Unfit};

const GROUPS: [GroupId; 2] = [GroupId(1), GroupId(2)];

struct Storm {
    cluster: Cluster,
    ids: Vec<NodeId>,
    founders: BTreeMap<GroupId, Vec<NodeId>>,
    /// The one node that may lose data before the next calm, and earlier copies of every disk.
    victim: NodeId,
    backups: Vec<(NodeId, SimDisk)>,
    /// Which faults this run has. A few at a time reach deeper than all at once.
    faults: Vec<u32>,
}

fn run(seed: u64) {
    let mut cluster = Cluster::new(seed, 3 + (seed % 3) as u32);
    cluster.latency = *[ms(1) / 5, ms(1) / 5, ms(5), ms(100)].choose(&mut cluster.rng).unwrap();
    cluster.retain_bytes = *[0, 4000, 1 << 20].choose(&mut cluster.rng).unwrap();
    cluster.log_room_bytes = [0, 1 << 20][seed as usize / 3 % 2];
    cluster.start_all();
    let faults = (0..15).filter(|_| cluster.rng.random_bool(0.6)).chain([0]).collect();
    let ids = cluster.nodes.keys().copied().collect();
    let mut storm = Storm {
        cluster,
        ids,
        founders: BTreeMap::new(),
        victim: NodeId(1),
        backups: Vec::new(),
        faults,
    };
    for group in GROUPS {
        let members = storm.some_members();
        storm.cluster.found(group, &members);
        storm.founders.insert(group, members);
    }
    for _ in 0..3 {
        storm.calm();
        storm.rage();
    }
    storm.calm();
}

impl Storm {
    fn some_node(&mut self) -> NodeId {
        *self.ids.choose(&mut self.cluster.rng).unwrap()
    }

    fn some_members(&mut self) -> Vec<NodeId> {
        let mut members = self.ids.clone();
        members.shuffle(&mut self.cluster.rng);
        members.truncate(*[3, 3, 3, 4, 5].choose(&mut self.cluster.rng).unwrap());
        members
    }

    fn rage(&mut self) {
        self.victim = self.some_node();
        self.cluster.mischief = *[0.0, 0.02, 0.15].choose(&mut self.cluster.rng).unwrap();
        for _ in 0..400 {
            let group = *GROUPS.choose(&mut self.cluster.rng).unwrap();
            for id in self.ids.clone() {
                match self.cluster.rng.random_range(0..40) {
                    0..15 => self.cluster.write(id, group),
                    15..30 => self.cluster.read(id, group),
                    30 => self.cluster.checkpoint(id),
                    31..33 => self.cluster.start(id),
                    33..36 => self.cluster.read_via(self.victim, id, group),
                    36 => self.cluster.found(group, &self.founders[&group]),
                    _ => {}
                }
            }
            let pause = ms(1 << self.cluster.rng.random_range(0..9)) / 2;
            self.cluster.run_for(pause);
            if self.cluster.rng.random_bool(0.08) {
                self.fault(group);
            }
        }
    }

    fn fault(&mut self, group: GroupId) {
        let (any, other, members) = (self.some_node(), self.some_node(), self.some_members());
        let (cluster, victim) = (&mut self.cluster, self.victim);
        let id = cluster.leader(group).filter(|_| cluster.rng.random()).unwrap_or(any);
        let amount = cluster.rng.random_range(0..2000);
        match self.faults.choose(&mut cluster.rng).unwrap() {
            0 => cluster.cuts.clear(),
            1 => cluster.cuts.extend(self.ids.iter().flat_map(|&it| [(id, it), (it, id)])),
            2 => cluster.cuts.extend([(id, other)]),
            3 => cluster.cuts.extend([(id, other), (other, id)]),
            4 => cluster.crash(id),
            5 => self.ids.iter().for_each(|&id| cluster.crash(id)),
            6 => cluster.node(id).running = None,
            7 => cluster.node(id).disk.fail_after(amount as u32 % 8),
            8 => cluster.node(id).paused_until = cluster.now + ms(amount),
            9 => cluster.node(id).sync_time = ms(1 + amount / 8),
            10 => cluster.node(id).clock_error_ms = (amount as i64 - 1000) * (amount as i64 % 2),
            11 => _ = cluster.raft(id).map(|raft| raft.set_members(group, &members)),
            12 => cluster.reset(victim, group),
            13 => {
                cluster.crash(victim);
                cluster.nodes[&victim].disk.damage("log/", &mut cluster.rng);
            }
            _ => {
                self.backups.push((any, cluster.node(any).disk.copy()));
                let own: Vec<_> = self.backups.iter().filter(|it| it.0 == victim).collect();
                let old = own.choose(&mut cluster.rng).filter(|_| amount % 4 > 0);
                cluster.node(victim).disk = old.map(|it| it.1.copy()).unwrap_or_default();
                cluster.crash(victim);
                cluster.start(victim);
            }
        }
    }

    fn calm(&mut self) {
        let cluster = &mut self.cluster;
        cluster.cuts.clear();
        cluster.mischief = 0.0;
        for &id in &self.ids {
            cluster.node(id).disk.fail_after(u32::MAX);
            (cluster.node(id).clock_error_ms, cluster.node(id).sync_time) = (0, ms(1));
        }
        cluster.start_all();
        // Messages that are still on their way may yet start something.
        cluster.run_for(ms(4200));
        for group in GROUPS {
            let mut took = cluster.run_until(ms(30_000), |cluster| cluster.is_settled(group));
            let is_slow = |cluster: &Cluster, id| {
                cluster.nodes[&id].running.as_ref().unwrap().raft.unfit() == Some(Unfit::Slow)
            };
            // Only a probation may keep the first member from leading. The longest is 60 s.
            if took.is_none() && cluster.is_settled_but_for(group, |id| is_slow(cluster, id)) {
                took = cluster.run_until(ms(30_000), |cluster| cluster.is_settled(group));
            }
            assert!(took.is_some(), "group {group} did not recover{}", cluster.describe(group));
        }
    }
}

/// `RAFT_SEEDS=first..end` runs others.
pub fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("RAFT_SEEDS").unwrap_or("0..150".into());
    let (first, end) = seeds.split_once("..").expect("RAFT_SEEDS is a range, such as 7..8");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn committed_entries_survive_and_reads_are_fresh() {
    for seed in seeds() {
        assert!(
            catch_unwind(|| run(seed)).is_ok(),
            "replay: RAFT_SEEDS={seed}..{} cargo test -p tidewater-replication committed_entries",
            seed + 1
        );
    }
}

#[test]
fn a_first_member_on_its_longest_probation_leads_again_afterwards() {
    [519, 2856].into_iter().for_each(run);
}

#[test]
#[cfg(debug_assertions)]
fn planted_bugs_are_caught() {
    for bug in [
        "skip-the-floor",
        "ack-before-sync",
        "commit-after-one-sync",
        "confirm-without-asking",
        "vote-for-a-short-log",
    ] {
        plant(Some(bug));
        assert!((0..500).any(|seed| catch_unwind(|| run(seed)).is_err()), "{bug} went unnoticed");
    }
}
