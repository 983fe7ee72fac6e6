//! Nodes that are slow, cold or leaving, and who leads meanwhile. Time is simulated.

use crate::cluster::{Cluster, ms};
use rand::Rng;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::Unfit;

pub const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
pub const A: NodeId = NODES[0];
/// Each node should lead the group in the same place.
pub const GROUPS: [GroupId; 3] = [GroupId(7), GroupId(8), GroupId(9)];

pub fn region(seed: u64) -> Cluster {
    let mut cluster = Cluster::new(seed, 3);
    for node in NODES {
        cluster.start(node);
        cluster.run_for(ms(33));
    }
    for (first, group) in GROUPS.into_iter().enumerate() {
        cluster.found(group, &[0, 1, 2].map(|place| NODES[(first + place) % 3]));
    }
    cluster.run_for(ms(5000));
    assert_eq!(leaders(&cluster), NODES.map(Some));
    cluster
}

pub fn leaders(cluster: &Cluster) -> [Option<NodeId>; 3] {
    GROUPS.map(|group| cluster.leader(group))
}

fn unfit(cluster: &mut Cluster, node: NodeId) -> Option<Unfit> {
    cluster.raft(node).unwrap().unfit()
}

/// Has these nodes run only now and then, and calls `watch` every 10 ms.
fn starve(
    cluster: &mut Cluster,
    nodes: &[NodeId],
    seconds: u64,
    mut watch: impl FnMut(&mut Cluster),
) {
    for _ in 0..seconds * 100 {
        for &node in nodes {
            if cluster.node(node).paused_until + ms(10) <= cluster.now {
                let pause = ms(cluster.rng.random_range(100..200));
                cluster.node(node).paused_until = cluster.now + pause;
            }
        }
        cluster.run_for(ms(10));
        watch(cluster);
    }
}

#[test]
fn a_starved_leader_hands_over_within_five_seconds_and_does_not_flap() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        starve(&mut cluster, &[A], 5, |_| {});
        let relieved = [NODES[1], NODES[1], NODES[2]].map(Some);
        starve(&mut cluster, &[A], 60, |cluster| {
            assert_eq!(leaders(cluster), relieved, "seed {seed}");
            assert_eq!(NODES.map(|node| unfit(cluster, node)), [Some(Unfit::Slow), None, None]);
        });
        let back = |cluster: &mut Cluster| leaders(cluster) == NODES.map(Some);
        let first = cluster.run_until(ms(60_000), back).unwrap();
        starve(&mut cluster, &[A], 5, |_| {});
        let second = cluster.run_until(ms(120_000), back).unwrap();
        assert!(second > first + ms(20_000), "a relapse costs more: {first:?}, {second:?}");
    }
}

fn stall(cluster: &mut Cluster, nodes: &[NodeId]) {
    let until = cluster.now + ms(1500);
    nodes.iter().for_each(|node| cluster.node(*node).paused_until = until);
    cluster.run_for(ms(1600));
}

#[test]
fn a_node_that_keeps_stalling_waits_ever_longer_for_its_groups() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        let back = |cluster: &mut Cluster| leaders(cluster) == NODES.map(Some);
        for seconds in [0, 15, 30, 60] {
            stall(&mut cluster, &[A]);
            let waited = cluster.run_until(ms(200_000), back).unwrap();
            assert!((seconds..seconds + 3).contains(&(waited + ms(200)).as_secs()), "{waited:?}");
        }
        for _ in 0..40 {
            stall(&mut cluster, &[A]);
            assert!(cluster.run_until(ms(6000), back).is_none(), "seed {seed}");
        }
        cluster.crash(NODES[2]);
        cluster.run_until(ms(5000), |it| it.leader(GROUPS[0]) == Some(A)).unwrap();
    }
}

#[test]
fn a_node_that_keeps_stalling_stays_aside_while_its_peers_are_merely_late() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        for _ in 0..2 {
            cluster.run_for(ms(3000));
            stall(&mut cluster, &[A]);
        }
        starve(&mut cluster, &NODES[1..], 12, |cluster| {
            NODES[1..].iter().for_each(|node| cluster.raft(*node).unwrap().note_busy());
            assert_ne!(cluster.leader(GROUPS[0]), Some(A), "seed {seed}");
        });
    }
}

#[test]
fn stalls_that_all_nodes_share_count_against_none() {
    let mut cluster = region(8);
    for _ in 0..5 {
        stall(&mut cluster, &NODES);
        cluster.run_for(ms(6000));
    }
    stall(&mut cluster, &[A]);
    cluster.run_until(ms(3000), |cluster| leaders(cluster) == NODES.map(Some)).unwrap();
}

#[test]
fn a_busy_leader_that_loses_packets_hands_over_within_five_seconds() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        cluster.lossy = Some(A);
        for step in 0..1500 {
            NODES.into_iter().zip(GROUPS).for_each(|(node, group)| cluster.write(node, group));
            cluster.run_for(ms(10));
            if step >= 500 {
                assert_eq!(cluster.leader(GROUPS[0]), Some(NODES[1]), "seed {seed}");
                assert_eq!(
                    NODES.map(|it| unfit(&mut cluster, it)),
                    [Some(Unfit::Slow), None, None]
                );
            }
        }
    }
}

#[test]
fn nobody_hands_over_when_all_are_equally_slow() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        starve(&mut cluster, &NODES, 60, |cluster| {
            assert_eq!(NODES.map(|node| unfit(cluster, node)), [None; 3], "seed {seed}");
        });
    }
}

#[test]
fn a_leader_that_its_own_work_makes_late_keeps_that_work() {
    let mut cluster = region(1);
    starve(&mut cluster, &[A], 20, |cluster| {
        cluster.raft(A).unwrap().note_busy();
        assert_eq!(leaders(cluster), NODES.map(Some));
    });
}

#[test]
fn a_node_does_not_blame_itself_for_two_busy_peers() {
    for seed in 0..10 {
        let mut cluster = region(seed);
        starve(&mut cluster, &NODES[1..], 20, |cluster| {
            NODES[1..].iter().for_each(|node| cluster.raft(*node).unwrap().note_busy());
            assert_eq!(NODES.map(|node| unfit(cluster, node)), [None; 3], "seed {seed}");
        });
    }
}

#[test]
fn a_late_node_stays_while_a_peer_is_stopping() {
    let mut cluster = region(5);
    cluster.raft(NODES[2]).unwrap().abdicate();
    starve(&mut cluster, &[A], 10, |cluster| {
        assert_eq!((unfit(cluster, A), cluster.leader(GROUPS[0])), (None, Some(A)));
    });
}

#[test]
fn a_probation_ends_once_one_peer_would_be_left_with_everything() {
    let mut cluster = region(6);
    starve(&mut cluster, &[A], 5, |_| {});
    cluster.run_for(ms(5000));
    assert_eq!(unfit(&mut cluster, A), Some(Unfit::Slow));
    cluster.crash(NODES[2]);
    cluster.run_until(ms(3000), |cluster| cluster.leader(GROUPS[0]) == Some(A)).unwrap();
    assert_eq!(unfit(&mut cluster, A), None);
}

#[test]
fn a_node_that_still_loses_packets_stays_aside_while_a_peer_is_stopping() {
    let mut cluster = region(7);
    cluster.raft(NODES[2]).unwrap().abdicate();
    for _ in 0..50 {
        cluster.raft(A).unwrap().note_lost_packets();
        cluster.run_for(ms(200));
        assert_eq!(unfit(&mut cluster, A), Some(Unfit::Slow));
    }
}

#[test]
fn a_node_that_comes_back_leads_only_once_it_has_caught_up() {
    let mut cluster = region(2);
    cluster.crash(A);
    for _ in 0..2000 {
        cluster.write(NODES[2], GROUPS[2]);
        cluster.run_for(ms(1));
    }
    cluster.node(A).sync_time = ms(40);
    cluster.start(A);
    let missed = cluster.committed(GROUPS[2]);
    while unfit(&mut cluster, A) == Some(Unfit::CatchingUp) {
        assert_ne!(cluster.leader(GROUPS[0]), Some(A));
        assert!(cluster.now < ms(60_000));
        cluster.run_for(ms(10));
    }
    assert!(cluster.raft(A).unwrap().status(GROUPS[2]).unwrap().committed >= missed);
    cluster.run_until(ms(2000), |cluster| cluster.leader(GROUPS[0]) == Some(A)).unwrap();
}

#[test]
fn a_node_takes_its_groups_back_from_peers_that_fall_behind_under_them() {
    for (seed, overloaded) in (0..10).flat_map(|seed| [(seed, &NODES[1..2]), (seed, &NODES[1..])]) {
        let mut cluster = region(seed);
        starve(&mut cluster, &[A], 5, |_| {});
        assert_eq!(unfit(&mut cluster, A), Some(Unfit::Slow));
        starve(&mut cluster, overloaded, 5, |cluster| {
            overloaded.iter().for_each(|node| cluster.raft(*node).unwrap().note_busy());
        });
        assert_eq!(NODES.map(|node| unfit(&mut cluster, node)), [None; 3], "seed {seed}");
        cluster.run_until(ms(7000), |cluster| leaders(cluster) == NODES.map(Some)).unwrap();
    }
}

#[test]
fn a_member_that_wins_out_of_turn_after_a_kill_hands_over_before_it_has_warmed_up() {
    let mut cluster = region(8);
    cluster.cuts.insert((A, NODES[1]));
    cluster.write(A, GROUPS[0]);
    cluster.run_for(ms(20));
    cluster.crash(A);
    NODES[1..].iter().for_each(|node| cluster.raft(*node).unwrap().peer_stopped(A));
    for leader in [NODES[2], NODES[1]] {
        cluster.run_until(ms(250), |it| it.leader(GROUPS[0]) == Some(leader)).unwrap();
    }
}

#[test]
fn only_the_node_that_is_cut_off_says_so() {
    let mut cluster = region(3);
    cluster.cuts.extend(NODES[1..].iter().flat_map(|other| [(A, *other), (*other, A)]));
    cluster.run_for(ms(4000));
    assert_eq!(NODES.map(|node| unfit(&mut cluster, node)), [Some(Unfit::CutOff), None, None]);
}

#[test]
fn a_leader_that_stops_serves_on_while_it_has_work_but_not_for_ever() {
    for finishes in [true, false] {
        let mut cluster = region(4);
        cluster.raft(A).unwrap().set_unfinished(GROUPS[0], true);
        cluster.raft(A).unwrap().abdicate();
        cluster.run_for(ms(3000));
        assert_eq!(cluster.leader(GROUPS[0]), Some(A));
        assert!(cluster.raft(A).unwrap().is_winding_down(GROUPS[0]));
        cluster.raft(A).unwrap().set_unfinished(GROUPS[0], !finishes);
        let limit = ms(if finishes { 200 } else { 2300 });
        cluster.run_until(limit, |it| it.leader(GROUPS[0]) == Some(NODES[1])).unwrap();
    }
}

#[test]
fn a_leader_that_could_stay_gives_a_group_back_when_its_work_ends_or_after_a_minute() {
    for finishes in [true, false] {
        let mut cluster = region(4);
        cluster.crash(A);
        cluster.run_until(ms(3000), |it| it.leader(GROUPS[0]) == Some(NODES[1])).unwrap();
        cluster.raft(NODES[1]).unwrap().set_unfinished(GROUPS[0], true);
        cluster.start(A);
        cluster.run_for(ms(59_000));
        assert_eq!(cluster.leader(GROUPS[0]), Some(NODES[1]));
        assert!(!cluster.raft(NODES[1]).unwrap().is_winding_down(GROUPS[0]));
        cluster.raft(NODES[1]).unwrap().set_unfinished(GROUPS[0], !finishes);
        let limit = ms(if finishes { 300 } else { 10_000 });
        cluster.run_until(limit, |it| it.leader(GROUPS[0]) == Some(A)).unwrap();
    }
}
