//! Nodes whose network flaps, whose disk is full or slow to read, or that are short of CPU. Time is simulated.

use crate::cluster::{Cluster, ms};
use crate::fitness::{A, GROUPS, NODES, leaders, region};
use tidewater_model::NodeId;
use tidewater_model::fitness::Fault;
use tidewater_model::updates::ClusterVersion;
use tidewater_replication::Raft;
use tidewater_replication::relief::{Answers, Cores, WINDOW};

const B: NodeId = NODES[1];
const C: NodeId = NODES[2];
const RESERVE: u64 = 1 << 20;

fn finalized(seed: u64) -> Cluster {
    let mut cluster = region(seed);
    for node in NODES {
        cluster.raft(node).unwrap().learn_cluster_version(ClusterVersion(5));
    }
    cluster
}

fn faults(cluster: &mut Cluster) -> [Vec<Fault>; 3] {
    NODES.map(|node| {
        let ailments = cluster.raft(node).map(|it| it.fitness().ailments);
        ailments.into_iter().flatten().map(|it| it.fault).collect()
    })
}

fn is_as_founded(cluster: &mut Cluster) -> bool {
    leaders(cluster) == NODES.map(Some)
}

fn cut_off(cluster: &mut Cluster, nodes: &[NodeId], milliseconds: u64) {
    for node in nodes {
        cluster.cuts.extend(NODES.iter().flat_map(|other| [(*node, *other), (*other, *node)]));
    }
    cluster.run_for(ms(milliseconds));
    cluster.cuts.clear();
}

#[test]
fn a_node_whose_network_flaps_stays_aside_for_as_long_as_it_does() {
    for (seed, outage) in (0..6).zip([1000, 3000, 8000].into_iter().cycle()) {
        let mut cluster = region(seed);
        cut_off(&mut cluster, &[A], outage);
        cluster.run_until(ms(4000), is_as_founded).expect("once costs nothing");
        for _ in 0..10 {
            cut_off(&mut cluster, &[A], outage);
            assert!(cluster.run_until(ms(5000), is_as_founded).is_none(), "seed {seed}");
            assert_eq!(faults(&mut cluster), [vec![Fault::DropsOut], vec![], vec![]]);
        }
        let [ailment] = cluster.raft(A).unwrap().fitness().ailments.try_into().unwrap();
        assert!(ailment.lasted > ms(50_000), "a spare would replace it");
        cluster.run_until(ms(20_000), is_as_founded).unwrap();
    }
}

#[test]
fn outages_of_the_whole_network_count_against_nobody() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        for _ in 0..5 {
            cut_off(&mut cluster, &NODES, 3000);
            cluster.run_for(ms(5000));
            assert!(is_as_founded(&mut cluster), "seed {seed}");
        }
    }
}

/// Tells each node what its gauges would in each window.
fn measure(cluster: &mut Cluster, seconds: u32, mut tell: impl FnMut(usize, &mut Raft)) {
    for _ in 0..2 * seconds {
        for (place, node) in NODES.into_iter().enumerate() {
            cluster.raft(node).into_iter().for_each(|raft| tell(place, raft));
        }
        cluster.run_for(WINDOW);
    }
}

fn probe(cluster: &mut Cluster, seconds: u32, milliseconds: [u64; 3]) {
    measure(cluster, seconds, |place, raft| raft.gauges().note_probe(ms(milliseconds[place])));
}

#[test]
fn only_a_disk_that_alone_is_slow_to_read_loses_its_groups() {
    let mut cluster = finalized(1);
    for times in [[1, 1, 1], [20, 1, 1], [500, 500, 500], [500, 500, 1], [1, 1, 1]] {
        probe(&mut cluster, 10, times);
        assert!(
            is_as_founded(&mut cluster) && faults(&mut cluster).concat().is_empty(),
            "{times:?}"
        );
    }
    probe(&mut cluster, 3, [500, 1, 1]);
    probe(&mut cluster, 6, [1, 1, 1]);
    assert!(is_as_founded(&mut cluster), "a moment's slowness costs nothing");
    for _ in 0..10 {
        probe(&mut cluster, 10, [60, 1, 1]);
        assert_eq!(leaders(&cluster), [B, B, C].map(Some));
        assert_eq!(faults(&mut cluster), [vec![Fault::SlowReads], vec![], vec![]]);
    }
    probe(&mut cluster, 35, [1, 1, 1]);
    assert!(is_as_founded(&mut cluster));
}

#[test]
fn a_disk_whose_queue_explains_its_reads_keeps_its_groups() {
    let mut cluster = finalized(2);
    measure(&mut cluster, 20, |place, raft| {
        (0..1000).for_each(|_| raft.note_read());
        raft.gauges().note_cores(Cores::default(), WINDOW);
        raft.gauges().note_probe(ms(if place == 0 { 80 } else { 1 }));
    });
    assert!(is_as_founded(&mut cluster));
}

fn leave_room(cluster: &mut Cluster, left: [u64; 3]) {
    measure(cluster, 3, |place, raft| raft.note_room(left[place], RESERVE));
}

fn write_and_count_lag(cluster: &mut Cluster) -> u64 {
    let before = cluster.committed(GROUPS[1]);
    (0..5).for_each(|_| cluster.write(B, GROUPS[1]));
    cluster.run_for(ms(500));
    assert_eq!(cluster.committed(GROUPS[1]), before + 5);
    before + 5 - cluster.raft(A).unwrap().status(GROUPS[1]).unwrap().last.index
}

#[test]
fn a_member_whose_disk_alone_is_full_is_sent_nothing_until_it_is_needed_or_has_room() {
    let mut cluster = finalized(3);
    leave_room(&mut cluster, [0, 0, 9 * RESERVE]);
    assert_eq!(write_and_count_lag(&mut cluster), 0, "it is not alone");
    for is_needed in [false, true] {
        leave_room(&mut cluster, [0, 9 * RESERVE, 9 * RESERVE]);
        assert_eq!(faults(&mut cluster), [vec![Fault::FullDisk], vec![], vec![]]);
        assert_eq!(leaders(&cluster), [B, B, C].map(Some));
        assert_eq!(write_and_count_lag(&mut cluster), 5);
        if is_needed {
            cluster.crash(C);
        }
        leave_room(&mut cluster, [if is_needed { 0 } else { RESERVE }, 9 * RESERVE, 9 * RESERVE]);
        assert_eq!(write_and_count_lag(&mut cluster), 0);
    }
}

/// Each group's calls take 0.3 cores of its leader's, and each node can get so many.
fn serve(cluster: &mut Cluster, seconds: u32, cores: [f32; 3]) {
    measure(cluster, seconds, |place, raft| {
        let led = Vec::from_iter(GROUPS.into_iter().filter(|it| raft.serving(*it).is_some()));
        led.iter().for_each(|group| (0..300).for_each(|_| raft.note_call(*group)));
        let wanted = 0.3 * led.len() as f32;
        let used = wanted.min(cores[place]);
        let [served, refused] = [used, wanted - used].map(|it| (1000.0 * it) as u32);
        raft.note_answers(Answers { served, late: 0, refused });
        let spare = cores[place] - used;
        raft.gauges().note_cores(Cores { used, spare, is_capped: false }, WINDOW);
    });
}

#[test]
fn a_group_goes_to_the_follower_that_has_room_and_comes_back_once_it_fits_at_home() {
    for seed in 0..5 {
        let mut cluster = finalized(seed);
        serve(&mut cluster, 10, [1.0, 0.4, 1.0]);
        serve(&mut cluster, 3, [0.2, 0.4, 1.0]);
        serve(&mut cluster, 10, [1.0, 0.4, 1.0]);
        assert!(is_as_founded(&mut cluster), "a burst moves nothing");
        serve(&mut cluster, 20, [0.2, 0.4, 0.4]);
        assert!(is_as_founded(&mut cluster), "no follower has room");
        for _ in 0..20 {
            serve(&mut cluster, 6, [0.2, 0.4, 1.0]);
            assert_eq!(leaders(&cluster), [C, B, C].map(Some), "seed {seed}");
        }
        serve(&mut cluster, 10, [1.0, 0.4, 1.0]);
        assert!(is_as_founded(&mut cluster));
    }
}

#[test]
fn nothing_is_lent_before_the_cluster_is_finalized() {
    let mut cluster = region(1);
    serve(&mut cluster, 20, [0.2, 1.0, 1.0]);
    assert!(is_as_founded(&mut cluster));
}
