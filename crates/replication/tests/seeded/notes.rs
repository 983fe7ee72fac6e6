//! Clean stops while a member is away.

use crate::cluster::{Cluster, ms};
use rand::Rng;
use rand::seq::IndexedRandom;
use tidewater_model::updates::ClusterVersion;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::SimDisk;

const G: GroupId = GroupId(7);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const NODES: [NodeId; 3] = [A, B, C];

fn group(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3);
    cluster.start_all();
    cluster.found(G, &NODES);
    cluster.run_until(ms(10_000), |cluster| cluster.is_settled(G)).unwrap();
    cluster
}

fn keep_away(cluster: &mut Cluster, away: NodeId) {
    cluster.cuts = NODES.into_iter().flat_map(|it| [(away, it), (it, away)]).collect();
}

/// Returns whether anything was committed.
fn work(cluster: &mut Cluster) -> bool {
    let before = cluster.committed(G);
    for _ in 0..30 {
        for node in NODES {
            cluster.write(node, G);
            cluster.read(node, G);
        }
        cluster.run_for(ms(100));
    }
    cluster.committed(G) > before + 5
}

/// The node still runs during `lingers`. Returns a copy of its disk from when it left its notes.
fn stop(cluster: &mut Cluster, node: NodeId, lingers: impl FnOnce(&mut Cluster)) -> SimDisk {
    let raft = cluster.raft(node).unwrap();
    raft.learn_cluster_version(ClusterVersion(4));
    raft.abdicate();
    cluster.run_for(ms(500));
    for _ in 0..10 {
        cluster.raft(node).unwrap().leave_notes();
        cluster.run_for(ms(100));
    }
    let disk = cluster.node(node).disk.copy();
    lingers(cluster);
    cluster.crash(node);
    disk
}

#[test]
fn a_group_goes_on_after_clean_restarts_beside_a_member_that_is_away() {
    for seed in 0..10 {
        let mut cluster = group(seed);
        cluster.crash(C);
        for node in [A, B, B, A, A] {
            assert!(work(&mut cluster), "seed {seed}{}", cluster.describe(G));
            stop(&mut cluster, node, |_| ());
            cluster.start(node);
        }
        assert!(work(&mut cluster), "seed {seed}{}", cluster.describe(G));
    }
}

#[test]
fn a_crash_an_old_disk_or_a_restart_of_the_holder_still_waits_for_that_member() {
    for way in 0..3 {
        let mut cluster = group(way);
        let old = cluster.node(A).disk.copy();
        cluster.crash(C);
        assert!(work(&mut cluster));
        stop(&mut cluster, A, |_| ());
        match way {
            0 => {
                cluster.start(A);
                assert!(work(&mut cluster));
                cluster.crash(A);
            }
            1 => cluster.node(A).disk = old,
            _ => cluster.crash(B),
        }
        [A, B].into_iter().for_each(|node| cluster.start(node));
        assert!(!work(&mut cluster), "way {way}");
        cluster.start(C);
        assert!(work(&mut cluster), "way {way}{}", cluster.describe(G));
    }
}

/// One member is always away. `A` stops, crashes, and is put back to how it was at a stop.
fn storm(seed: u64) {
    let (mut cluster, mut backups) = (group(seed), Vec::new());
    cluster.mischief = [0.0, 0.0, 0.05][seed as usize % 3];
    let keep_one_away = |cluster: &mut Cluster| {
        let away = *[B, B, C, C, A].choose(&mut cluster.rng).unwrap();
        keep_away(cluster, away);
    };
    for _ in 0..30 {
        keep_one_away(&mut cluster);
        let mut node = A;
        match cluster.rng.random_range(0..10) {
            0..3 => {
                work(&mut cluster);
                node = *[A, A, A, B, C].choose(&mut cluster.rng).unwrap();
                let disk = stop(&mut cluster, node, |cluster| {
                    if cluster.rng.random_bool(0.3) {
                        keep_one_away(cluster);
                        work(cluster);
                    }
                });
                backups.extend((node == A).then_some(disk));
            }
            3..6 if !backups.is_empty() => {
                cluster.crash(A);
                let back = cluster.rng.random_range(1..=backups.len().min(2));
                cluster.node(A).disk = backups[backups.len() - back].copy();
            }
            6 => cluster.crash(A),
            7 => cluster.cuts.clear(),
            _ => {}
        }
        cluster.start(node);
        work(&mut cluster);
    }
    (cluster.mischief, cluster.cuts) = Default::default();
    cluster.run_for(ms(10_000));
    assert!(work(&mut cluster), "seed {seed} did not recover{}", cluster.describe(G));
}

#[test]
fn no_note_costs_a_committed_entry_or_a_fresh_read() {
    for seed in crate::storm::seeds() {
        assert!(std::panic::catch_unwind(|| storm(seed)).is_ok(), "seed {seed} failed");
    }
}

#[test]
#[cfg(debug_assertions)]
fn a_note_that_is_kept_too_long_is_caught() {
    tidewater_model::planted::plant(Some("keep-a-stale-note"));
    assert!((0..1000).any(|seed| std::panic::catch_unwind(|| storm(seed)).is_err()));
}
