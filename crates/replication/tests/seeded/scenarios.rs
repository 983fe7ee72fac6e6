//! What a group does, and how soon, in particular situations. Time is simulated.

use crate::cluster::{Cluster, ms};
use rand::{Rng, seq::SliceRandom};
use std::time::Duration;
use tidewater_model::{GroupId, NodeId};
use tidewater_replication::{Disk, SimDisk, Word};

const G: GroupId = GroupId(7);
const A: NodeId = NodeId(1);
const B: NodeId = NodeId(2);
const C: NodeId = NodeId(3);
const SPARE: NodeId = NodeId(4);

fn settle(cluster: &mut Cluster) {
    let took = cluster.run_until(ms(10_000), |cluster| cluster.is_settled(G));
    assert!(took.is_some(), "{}", cluster.describe(G));
}

fn group_of_three(seed: u64, one_way: Duration) -> Cluster {
    let mut cluster = Cluster::new(seed, 4);
    cluster.latency = one_way;
    cluster.start_all();
    cluster.found(G, &[A, B, C]);
    settle(&mut cluster);
    cluster
}

/// Writes and reads at the leader, and returns how long the slower of the two took.
fn request(cluster: &mut Cluster) -> Duration {
    let (leader, start) = (cluster.leader(G).unwrap(), cluster.now);
    let (committed, reads) = (cluster.committed(G), cluster.reads_answered);
    cluster.write(leader, G);
    cluster.read(leader, G);
    while cluster.committed(G) == committed || cluster.reads_answered == reads {
        assert!(cluster.now < start + ms(5000), "{}", cluster.describe(G));
        cluster.run_for(ms(1) / 10);
    }
    cluster.now - start
}

fn isolate(cluster: &mut Cluster, node: NodeId) {
    cluster.cuts.extend([A, B, C].into_iter().flat_map(|other| [(node, other), (other, node)]));
}

#[test]
fn failover_takes_under_a_second_in_a_region() {
    for seed in 0..60 {
        let mut cluster = group_of_three(seed, ms(1) / 5);
        cluster.run_for(ms(seed * 7));
        cluster.write(A, G);
        match seed % 3 {
            0 => cluster.crash(A),
            1 => isolate(&mut cluster, A),
            _ => cluster.cuts.extend([(B, A), (C, A)]),
        }
        let took = cluster.run_until(ms(900), |it| it.leader(G).is_some_and(|leader| leader != A));
        assert!(took.is_some(), "seed {seed}{}", cluster.describe(G));
    }
}

#[test]
fn word_that_the_leader_stopped_hastens_failover_and_is_harmless_if_false() {
    for seed in 0..20 {
        let mut cluster = group_of_three(seed, ms(1) / 5);
        let term = cluster.raft(A).unwrap().term(G);
        cluster.raft(B).unwrap().peer_stopped(A);
        cluster.run_for(ms(1000));
        assert_eq!((cluster.leader(G), cluster.raft(B).unwrap().term(G)), (Some(A), term));

        // On odd seeds the follower whose turn comes first has the shorter log.
        cluster.cuts.extend((seed % 2 == 1).then_some((A, B)));
        request(&mut cluster);
        cluster.crash(A);
        [B, C].into_iter().for_each(|node| cluster.raft(node).unwrap().peer_stopped(A));
        let took = cluster.run_until(ms(80), |it| it.leader(G).is_some_and(|leader| leader != A));
        assert!(took.is_some(), "seed {seed}{}", cluster.describe(G));
    }
}

#[test]
fn the_second_member_comes_to_lead_even_if_the_third_won_the_election() {
    let mut cluster = group_of_three(1, ms(1) / 5);
    cluster.cuts.insert((A, B));
    request(&mut cluster);
    cluster.crash(A);
    cluster.run_until(ms(1000), |it| it.leader(G) == Some(C)).unwrap();
    cluster.run_until(ms(2000), |it| it.leader(G) == Some(B)).unwrap();
    let term = cluster.raft(B).unwrap().term(G);
    cluster.run_for(ms(10_000));
    assert_eq!(cluster.raft(B).unwrap().serving(G), Some(term));
}

/// Followers notice a failure at different times, and a busy one reads its mail late.
#[test]
fn followers_that_campaign_at_the_same_moment_do_not_split_the_vote() {
    for gap in 100..140 {
        let mut cluster = group_of_three(gap, ms(5));
        let term = cluster.raft(A).unwrap().term(G);
        cluster.crash(A);
        cluster.run_for(ms(10));
        cluster.raft(C).unwrap().peer_stopped(A);
        cluster.run_for(ms(gap));
        cluster.raft(B).unwrap().peer_stopped(A);
        let took = cluster.run_until(ms(100), |it| it.leader(G).is_some());
        assert!(took.is_some(), "{gap} ms apart{}", cluster.describe(G));
        assert_eq!(cluster.raft(B).unwrap().term(G), term.next());
    }
}

/// It outranks both followers, and campaigns for ever.
#[test]
fn giving_way_to_a_deaf_leader_does_not_keep_the_others_from_electing_one() {
    for (seed, one_way) in (0..40).flat_map(|seed| [(seed, ms(5)), (seed, ms(100))]) {
        let mut cluster = group_of_three(seed, one_way);
        cluster.run_for(ms(seed * 7));
        cluster.cuts.extend([(B, A), (C, A)]);
        let has_another = |it: &mut Cluster| it.leader(G).is_some_and(|leader| leader != A);
        let took = cluster.run_until(ms(900) + 14 * one_way, has_another);
        assert!(took.is_some(), "seed {seed}{}", cluster.describe(G));
    }
}

#[test]
fn a_group_across_slow_links_keeps_its_leader_and_fails_over() {
    let mut cluster = group_of_three(1, ms(100));
    let term = cluster.raft(A).unwrap().term(G);
    for _ in 0..100 {
        assert!(request(&mut cluster) < ms(205));
    }
    assert_eq!(cluster.raft(A).unwrap().serving(G), Some(term));
    cluster.crash(A);
    cluster.run_until(ms(1600), |it| it.leader(G).is_some()).unwrap();
}

#[test]
fn one_slow_member_costs_nothing() {
    for slow in [A, B, C] {
        let mut cluster = group_of_three(2, ms(1) / 5);
        cluster.node(slow).sync_time = ms(2000);
        for _ in 0..200 {
            assert!(request(&mut cluster) <= ms(2));
        }
    }
}

#[test]
fn a_leader_whose_disk_hangs_hands_over() {
    let mut cluster = group_of_three(12, ms(1) / 5);
    cluster.run_for(ms(1000));
    cluster.node(A).sync_time = ms(600_000);
    for _ in 0..1000 {
        cluster.write(A, G);
        cluster.run_for(ms(1));
    }
    assert_eq!(cluster.leader(G), Some(B));
    assert!(cluster.raft(A).unwrap().uncheckpointed_bytes() < 40_000);
}

#[test]
fn full_disks_stop_commits_but_not_reads_and_then_recover() {
    let mut cluster = group_of_three(13, ms(1));
    [A, B, C].into_iter().for_each(|node| cluster.node(node).disk.set_capacity(Some(0)));
    let (committed, reads) = (cluster.committed(G), cluster.reads_answered);
    for _ in 0..100 {
        cluster.write(A, G);
        cluster.read(A, G);
        cluster.run_for(ms(50));
    }
    assert!(cluster.committed(G) < committed + 50);
    assert_eq!(cluster.reads_answered, reads + 100);

    [A, B, C].into_iter().for_each(|node| cluster.node(node).disk.set_capacity(None));
    cluster.run_until(ms(1000), |it| it.committed(G) == committed + 100).unwrap();
    [A, B, C].into_iter().for_each(|node| cluster.crash(node));
    cluster.start_all();
    settle(&mut cluster);
}

#[test]
fn reads_soon_go_round_a_mute_follower() {
    for mute in [B, C] {
        let mut cluster = group_of_three(3, ms(1) / 5);
        request(&mut cluster);
        isolate(&mut cluster, mute);
        for patience in [ms(4), ms(1), ms(1)] {
            let reads = cluster.reads_answered;
            cluster.read(A, G);
            cluster.run_for(patience);
            assert_eq!(cluster.reads_answered, reads + 1);
        }
    }
}

#[test]
fn a_follower_that_was_cut_off_does_not_disturb_the_leader() {
    let mut cluster = group_of_three(4, ms(1));
    let term = cluster.raft(A).unwrap().term(G);
    cluster.cuts.insert((A, B));
    cluster.run_for(ms(5000));
    cluster.cuts.clear();
    settle(&mut cluster);
    assert_eq!(cluster.raft(A).unwrap().serving(G), Some(term));
}

#[test]
fn a_restart_waits_for_a_dead_member_until_it_is_declared_dead() {
    let mut cluster = group_of_three(5, ms(1));
    cluster.crash(C);
    cluster.crash(B);
    cluster.start(B);
    cluster.run_for(ms(5000));
    assert_eq!(cluster.leader(G), None);
    assert_eq!(cluster.raft(B).unwrap().status(G).unwrap().waiting_for, [C]);

    cluster.raft(B).unwrap().declare_dead(&[C]);
    cluster.run_until(ms(1000), |it| it.leader(G).is_some()).unwrap();
    cluster.crash(B);
    cluster.start(B);
    cluster.run_for(ms(2000));
    assert!(request(&mut cluster) < ms(10), "the declaration outlasts a restart");
}

#[test]
fn an_empty_disk_does_not_elect_the_member_that_missed_a_write() {
    let mut cluster = group_of_three(6, ms(1));
    isolate(&mut cluster, C);
    request(&mut cluster);
    cluster.node(B).disk = SimDisk::default();
    cluster.crash(B);
    cluster.crash(A);
    cluster.start(B);
    cluster.cuts.clear();
    cluster.run_for(ms(5000));
    assert_eq!(cluster.leader(G), None);
    cluster.start(A);
    settle(&mut cluster);
}

#[test]
fn losing_every_copy_of_a_commit_stops_a_group_only_if_it_may_have_served() {
    for is_vouched in [true, false] {
        let mut cluster = group_of_three(6, ms(1));
        let leader = cluster.leader(G).unwrap();
        if is_vouched {
            cluster.raft(leader).unwrap().vouch(G);
            cluster.raft(leader).unwrap().record_vouching(G, tidewater_model::Timestamp(1));
        }
        cluster.run_for(ms(500));
        let old = [A, B, C].map(|node| cluster.node(node).disk.copy());
        let committed = cluster.committed(G);
        request(&mut cluster);
        cluster.run_for(ms(500));
        [B, C].into_iter().for_each(|node| cluster.crash(node));
        // They hear of the commit, but wait for each other and so can't elect its last holder.
        cluster.cuts.extend([(B, C), (C, B)]);
        for (node, disk) in [A, B, C].into_iter().zip(old).rev() {
            cluster.run_for(ms(5000));
            cluster.crash(node);
            cluster.node(node).disk = disk;
            cluster.start(node);
        }
        cluster.forget_commits_after(G, committed);
        cluster.cuts.clear();
        let elected = cluster.run_until(ms(20_000), |it| it.leader(G).is_some());
        assert_eq!(elected.is_none(), is_vouched, "{}", cluster.describe(G));
    }
}

#[test]
fn a_spare_replaces_a_dead_member_from_a_copy() {
    let mut cluster = group_of_three(7, ms(1));
    request(&mut cluster);
    cluster.checkpoint(A);
    cluster.run_for(ms(500));
    cluster.crash(C);
    cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
    settle(&mut cluster);
    cluster.crash(B);
    cluster.start(B);
    settle(&mut cluster);

    cluster.start(C);
    cluster.run_until(ms(2000), |it| it.raft(C).unwrap().groups().is_empty()).unwrap();
    cluster.crash(C);
    cluster.start(C);
    cluster.found(G, &[A, B, C]);
    settle(&mut cluster);
}

#[test]
fn a_member_stays_until_all_that_are_wanted_are_whole() {
    let mut cluster = group_of_three(14, ms(1));
    cluster.raft(A).unwrap().set_whole(G, vec![A, B, C]);
    cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
    cluster.run_for(ms(5000));
    assert_eq!(cluster.raft(A).unwrap().known_voters(G), [A, B, C, SPARE]);
    cluster.raft(A).unwrap().set_whole(G, vec![A, B, SPARE]);
    settle(&mut cluster);
}

#[test]
fn a_member_that_is_declared_dead_is_not_kept_for_repairs() {
    let mut cluster = group_of_three(15, ms(1));
    cluster.crash(C);
    cluster.raft(A).unwrap().set_whole(G, Vec::new());
    cluster.raft(A).unwrap().declare_dead(&[C]);
    cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
    settle(&mut cluster);
}

#[test]
fn a_forwarder_vouches_only_while_it_makes_a_majority_of_every_membership_in_force() {
    let mut cluster = group_of_three(15, ms(1));
    let term = cluster.raft(A).unwrap().term(G);
    cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
    let mut stages = Vec::new();
    for _ in 0..10_000 {
        let leader = cluster.raft(A).unwrap();
        let mut vouching = vec![B, C, SPARE];
        vouching.retain(|&node| leader.is_confirmed_by(G, node, term));
        stages.push((leader.known_voters(G).len(), vouching));
        cluster.run_for(ms(1) / 2);
    }
    stages.dedup();
    // Only the one that stays does, from the proposal of a fourth voter until the swap is committed.
    assert_eq!(stages, [(3, vec![B, C]), (3, vec![B]), (4, vec![B]), (3, vec![B, SPARE])]);
}

/// The logs end before the members are restated, which 0.1.0 never did.
#[test]
fn a_group_comes_back_without_a_member_whose_removal_was_never_restated() {
    let mut cluster = group_of_three(0, ms(1));
    cluster.raft(A).unwrap().set_members(G, &[B, C, SPARE]).unwrap();
    let all = [A, B, C, SPARE];
    let has_removal = |cluster: &mut Cluster, node| {
        let raft = cluster.raft(node).unwrap();
        raft.is_majority(G, &[B, C]) && raft.is_majority(G, &[C, SPARE])
    };
    while !has_removal(&mut cluster, B) {
        assert!(cluster.now < ms(30_000), "{}", cluster.describe(G));
        cluster.run_for(ms(1) / 10);
    }
    // The others take the removal, and their leader never hears of that.
    cluster.cuts.extend(all.map(|from| (from, B)));
    cluster.run_for(ms(100));
    assert!([C, SPARE].into_iter().all(|node| has_removal(&mut cluster, node)));
    all.into_iter().for_each(|node| cluster.crash(node));
    cluster.cuts.clear();
    [B, C, SPARE].into_iter().for_each(|node| cluster.start(node));
    crate::open_bug::fails_with("nobody leads", || {
        let took = cluster.run_until(ms(5000), |cluster| cluster.leader(G).is_some());
        assert!(took.is_some(), "nobody leads: {}", cluster.describe(G));
    });
}

#[test]
fn a_group_comes_back_without_a_member_that_left_since_its_checkpoint() {
    for seed in 0..20 {
        let mut cluster = group_of_three(seed, ms(1));
        cluster.raft(A).unwrap().set_members(G, &[B, C, SPARE]).unwrap();
        let has_left = |cluster: &mut Cluster| {
            let status = cluster.raft(B).unwrap().status(G).unwrap();
            !status.members.contains(A) && status.leavers.is_empty()
        };
        while !has_left(&mut cluster) {
            assert!(cluster.now < ms(30_000), "{}", cluster.describe(G));
            cluster.run_for(ms(1) / 2);
        }
        [A, B, C, SPARE].into_iter().for_each(|node| cluster.crash(node));
        [B, C, SPARE].into_iter().for_each(|node| cluster.start(node));
        let took = cluster.run_until(ms(5000), |cluster| cluster.leader(G).is_some());
        assert!(took.is_some(), "{}", cluster.describe(G));
        request(&mut cluster);
    }
}

#[test]
fn a_node_with_a_skewed_clock_does_not_lead() {
    for error_ms in [-600, 600] {
        let mut cluster = group_of_three(8, ms(1));
        cluster.node(A).clock_error_ms = error_ms;
        cluster.run_for(ms(500));
        for _ in 0..100 {
            assert!(matches!(cluster.leader(G), Some(B | C)));
            cluster.run_for(ms(100));
        }
        cluster.node(A).clock_error_ms = error_ms / 2;
        settle(&mut cluster);
    }
}

#[test]
fn a_clean_stop_hands_over_at_once() {
    let mut cluster = group_of_three(9, ms(1) / 5);
    cluster.run_for(ms(1000));
    let committed = cluster.committed(G);
    cluster.write(A, G);
    cluster.raft(A).unwrap().abdicate();
    cluster.run_until(ms(20), |it| it.leader(G) == Some(B)).unwrap();
    assert_eq!(cluster.committed(G), committed + 2, "the write, and the new term's entry");
}

#[test]
fn idle_groups_share_their_heartbeats() {
    let messages_in_ten_seconds = |groups: u32| {
        let mut cluster = group_of_three(10, ms(1));
        (100..100 + groups).for_each(|group| cluster.found(GroupId(group), &[A, B, C]));
        cluster.run_for(ms(2000));
        let before = cluster.messages_sent;
        cluster.run_for(ms(10_000));
        cluster.messages_sent - before
    };
    assert!(messages_in_ten_seconds(200) <= messages_in_ten_seconds(0) + 10);
}

#[test]
fn the_log_stays_bounded_while_a_member_is_down() {
    let mut cluster = Cluster::new(11, 3);
    cluster.retain_bytes = 10_000;
    cluster.start_all();
    cluster.found(G, &[A, B, C]);
    settle(&mut cluster);
    cluster.crash(C);
    for _ in 0..100 {
        (0..10).for_each(|_| _ = request(&mut cluster));
        cluster.checkpoint(A);
        cluster.run_for(ms(200));
        assert!(cluster.raft(A).unwrap().log_bytes() < 14_000);
        assert!(cluster.node(A).disk.list("log").unwrap().len() < 12);
    }
    cluster.start(C);
    settle(&mut cluster);
}

/// `C` gets an entry of `G` and never hears whether it was committed, while `A` goes on writing to another group.
fn cluster_with_a_stuck_entry() -> (Cluster, GroupId) {
    let (mut cluster, busy) = (Cluster::new(11, 4), GroupId(8));
    (cluster.retain_bytes, cluster.latency) = (10_000, ms(10));
    cluster.start_all();
    cluster.found(G, &[B, C, SPARE]);
    cluster.found(busy, &[A, C]);
    assert!(cluster.run_until(ms(10_000), |it| it.is_settled(G) && it.is_settled(busy)).is_some());
    cluster.crash(SPARE);
    cluster.write(B, G);
    assert!(cluster.run_until(ms(100), |it| it.committed(G) > 0 && is_stuck(it)).is_some());
    cluster.cuts.extend([(B, C)]);
    (cluster, busy)
}

fn is_stuck(cluster: &Cluster) -> bool {
    let status = cluster.nodes[&C].running.as_ref().unwrap().raft.status(G).unwrap();
    status.last.index > status.committed
}

fn write_and_check_the_bound(cluster: &mut Cluster, busy: GroupId) {
    for _ in 0..100 {
        (0..10).for_each(|_| cluster.write(A, busy));
        cluster.run_for(ms(100));
        cluster.checkpoint(C);
        cluster.run_for(ms(300));
        assert!(cluster.raft(C).unwrap().log_bytes() < 16_000);
    }
    assert!(is_stuck(cluster));
}

#[test]
fn the_log_stays_bounded_beside_an_entry_that_cannot_commit_and_keeps_that_entry() {
    let (mut cluster, busy) = cluster_with_a_stuck_entry();
    let last = cluster.raft(C).unwrap().status(G).unwrap().last;
    for _ in 0..2 {
        write_and_check_the_bound(&mut cluster, busy);
        cluster.crash(C);
        cluster.start(C);
        assert_eq!(cluster.raft(C).unwrap().status(G).unwrap().last, last);
        cluster.run_for(ms(3000));
    }
    cluster.cuts.clear();
    cluster.start(SPARE);
    settle(&mut cluster);
}

#[test]
fn an_entry_that_is_written_again_still_holds_up_the_purge_of_the_log() {
    let (mut cluster, busy) = cluster_with_a_stuck_entry();
    cluster.run_for(ms(100));
    cluster.raft(C).unwrap().condemn_log();
    write_and_check_the_bound(&mut cluster, busy);
    let raft = cluster.raft(C).unwrap();
    assert!(!raft.is_log_purged() && raft.condemned_entries().any(|(group, _)| group == G));
}

#[test]
fn a_member_catches_up_from_the_leaders_disk_and_gets_a_copy_only_if_that_has_lost_the_log() {
    for is_lost in [false, true] {
        let mut cluster = Cluster::new(11, 3);
        (cluster.retain_bytes, cluster.log_room_bytes) = (0, 1 << 20);
        cluster.start_all();
        cluster.found(G, &[A, B, C]);
        settle(&mut cluster);
        cluster.crash(C);
        cluster.raft(A).unwrap().set_being_sent(G, true);
        for _ in 0..20 {
            (0..10).for_each(|_| _ = request(&mut cluster));
            cluster.checkpoint(A);
            cluster.run_for(ms(200));
        }
        let disk = cluster.node(A).disk.clone();
        if is_lost {
            let mut segments =
                disk.list("log").unwrap().into_iter().filter(|it| it.ends_with(".log"));
            disk.remove(&format!("log/{}", segments.nth(5).unwrap())).unwrap();
        }
        cluster.start(C);
        settle(&mut cluster);
        let has_a_copy = !cluster.node(C).disk.list("state").unwrap().is_empty();
        assert_eq!(has_a_copy, is_lost);
    }
}

#[test]
fn the_members_that_stay_outlive_both_sides_of_a_swap_at_every_step() {
    for (leaver, is_down) in [(A, false), (A, true), (C, false), (C, true)] {
        let stayers: Vec<_> = [A, B, C].into_iter().filter(|node| *node != leaver).collect();
        for step in 0.. {
            let mut cluster = group_of_three(step, ms(10));
            cluster.raft(A).unwrap().set_members(G, &[SPARE, stayers[0], stayers[1]]).unwrap();
            request(&mut cluster);
            if is_down {
                cluster.crash(leaver);
            }
            cluster.run_for(ms(15 * step));
            let has_ended = cluster.raft(B).unwrap().known_voters(G).iter().all(|it| *it != leaver);
            [leaver, SPARE].into_iter().for_each(|node| cluster.crash(node));
            cluster.run_for(ms(3000));
            assert!(cluster.leader(G).is_some(), "step {step}{}", cluster.describe(G));
            request(&mut cluster);
            if has_ended {
                break;
            }
        }
    }
}

#[test]
fn a_swap_outlasts_a_restart_from_checkpoints() {
    let mut cluster = group_of_three(16, ms(1));
    cluster.raft(A).unwrap().set_whole(G, Vec::new());
    cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
    cluster.run_for(ms(3000));
    for node in [A, B] {
        cluster.checkpoint(node);
        cluster.crash(node);
        cluster.start(node);
        let members = cluster.raft(node).unwrap().status(G).unwrap().members;
        assert_eq!((members.swap, members.learners), (Some([C, SPARE]), vec![]));
    }
}

/// Some members are told that one is dead, and it returns. Another then misses some writes, and the
/// third goes back to an older disk while the leader crashes.
fn an_old_disk_beside_a_member_that_was_declared_dead(seed: u64) {
    let mut cluster = group_of_three(seed, ms(1));
    let mut roles = [A, B, C];
    roles.shuffle(&mut cluster.rng);
    let [dead, absent, put_back] = roles;
    cluster.crash(dead);
    for node in [absent, put_back] {
        if cluster.rng.random_bool(0.7) {
            cluster.raft(node).unwrap().declare_dead(&[dead]);
        }
    }
    cluster.run_for(ms(1000));
    cluster.start(dead);
    cluster.run_for(ms(4000));
    let old = cluster.node(put_back).disk.copy();
    match cluster.rng.random() {
        true => isolate(&mut cluster, absent),
        false => cluster.node(absent).sync_time = ms(60_000),
    }
    for _ in 0..20 {
        cluster.run_for(ms(100));
        [A, B, C].into_iter().for_each(|node| cluster.write(node, G));
    }
    [absent, put_back].into_iter().for_each(|node| cluster.crash(node));
    (cluster.node(put_back).disk, cluster.node(absent).sync_time) = (old, ms(1));
    cluster.cuts.clear();
    isolate(&mut cluster, dead);
    cluster.start_all();
    cluster.run_for(ms(2000));
    cluster.cuts.clear();
    cluster.run_for(ms(4000));
    assert!(cluster.leader(G).is_some(), "seed {seed}{}", cluster.describe(G));
    request(&mut cluster);
}

#[test]
fn a_member_that_was_declared_dead_counts_for_commits_and_floors_or_for_neither() {
    (0..200).for_each(an_old_disk_beside_a_member_that_was_declared_dead);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a committed entry changed")]
fn counting_a_member_that_was_declared_dead_is_caught() {
    tidewater_model::planted::plant(Some("count-the-dead"));
    (0..200).for_each(an_old_disk_beside_a_member_that_was_declared_dead);
}

#[test]
fn beside_a_dead_member_the_node_whose_clock_was_not_set_leads() {
    for (restarts, has_heard_the_dead) in [(true, true), (true, false), (false, false)] {
        let mut cluster = group_of_three(17, ms(1));
        cluster.crash(C);
        [A, B].into_iter().for_each(|node| cluster.raft(node).unwrap().declare_dead(&[C]));
        cluster.run_for(ms(500));
        if !has_heard_the_dead {
            [A, B].into_iter().for_each(|node| cluster.crash(node));
            [A, B].into_iter().for_each(|node| cluster.start(node));
            cluster.run_for(ms(3000));
        }
        cluster.node(A).clock_error_ms = 2 * 86_400_000;
        if restarts {
            cluster.crash(A);
            cluster.start(A);
        }
        cluster.run_for(ms(2000));
        for _ in 0..100 {
            assert_eq!(cluster.leader(G), Some(B));
            cluster.run_for(ms(100));
        }
    }
}

#[test]
fn a_word_for_the_group_outlasts_a_rolling_restart_but_not_a_full_one() {
    let words = |it: &mut Cluster| [A, B, C].map(|node| it.raft(node).unwrap().word(G));
    let mut cluster = group_of_three(18, ms(1));
    assert_eq!(words(&mut cluster), [Word::None; 3]);
    cluster.raft(A).unwrap().vouch(G);
    for nodes in [&[A][..], &[B], &[C], &[A, B], &[A, B, C]] {
        cluster.run_for(ms(500));
        nodes.iter().for_each(|node| cluster.crash(*node));
        cluster.start_all();
        settle(&mut cluster);
        cluster.run_for(ms(500));
        let word = [Word::Vouched, Word::Doubted, Word::None][nodes.len() - 1];
        assert_eq!(words(&mut cluster), [word; 3], "after {nodes:?}");
    }
}

#[test]
fn a_new_group_can_start_without_a_founder_but_an_old_one_still_waits() {
    let mut cluster = Cluster::new(19, 3);
    [A, B].into_iter().for_each(|node| cluster.start(node));
    cluster.found(G, &[A, B, C]);
    for has_begun in [false, true] {
        cluster.run_for(ms(3000));
        assert_eq!(cluster.leader(G), None);
        [A, B].into_iter().for_each(|node| cluster.raft(node).unwrap().found_without(G, &[C]));
        cluster.run_for(ms(3000));
        assert_eq!(cluster.leader(G).is_none(), has_begun);
        cluster.crash(B);
        cluster.start(B);
    }
    cluster.start(C);
    settle(&mut cluster);
}

#[test]
fn a_node_that_avoids_one_group_goes_on_leading_the_others() {
    let (mut cluster, other) = (group_of_three(20, ms(1)), GroupId(8));
    cluster.found(other, &[A, B, C]);
    cluster.run_for(ms(5000));
    cluster.raft(A).unwrap().set_avoided(&[G]);
    cluster.run_for(ms(5000));
    assert_eq!([cluster.leader(G), cluster.leader(other)], [Some(B), Some(A)]);
    cluster.raft(A).unwrap().set_avoided(&[]);
    settle(&mut cluster);
}

#[test]
fn a_written_off_group_waits_for_a_member_that_may_have_the_only_copy_of_a_write() {
    for seed in 0..20 {
        let mut cluster = group_of_three(seed, ms(1));
        request(&mut cluster);
        cluster.run_for(ms(500));
        let old = cluster.node(B).disk.copy();
        cluster.crash(C);
        request(&mut cluster);
        [A, B].into_iter().for_each(|node| cluster.crash(node));
        cluster.node(B).disk = old;
        for node in [B, C] {
            cluster.start(node);
            cluster.raft(node).unwrap().declare_dead(&[A, B, C]);
            cluster.raft(node).unwrap().write_off(G);
        }
        cluster.run_for(ms(20_000));
        assert_eq!(cluster.leader(G), None, "seed {seed}");
        cluster.start(A);
        cluster.run_for(ms(8000));
        request(&mut cluster);
    }
}

#[test]
fn a_majority_of_a_written_off_group_elects_a_leader_whoever_was_declared_dead() {
    for seed in 0..60 {
        let mut cluster = group_of_three(seed, ms(1));
        cluster.raft(A).unwrap().vouch(G);
        request(&mut cluster);
        for node in [A, B, C] {
            let dead: Vec<_> =
                [A, B, C].into_iter().filter(|_| cluster.rng.random_bool(0.8)).collect();
            cluster.raft(node).unwrap().declare_dead(&dead);
        }
        cluster.run_for(ms(2000));
        let mut back = vec![A, B, C];
        back.shuffle(&mut cluster.rng);
        if seed % 3 > 0 {
            back.iter().for_each(|node| cluster.crash(*node));
            back.truncate(1 + seed as usize % 3);
            back.iter().for_each(|node| cluster.start(*node));
        }
        cluster.raft(back[0]).unwrap().write_off(G);
        if back.len() < 3 {
            back.iter().for_each(|node| cluster.raft(*node).unwrap().note_disks_are_current(G));
        }
        cluster.run_for(ms(8000));
        assert!(cluster.leader(G).is_some(), "seed {seed}{}", cluster.describe(G));
        request(&mut cluster);
        assert!(back.iter().all(|node| !cluster.raft(*node).unwrap().is_vouched(G)));
    }
}

#[test]
fn a_written_off_group_carries_out_no_replacement_that_was_planned_before() {
    for seed in 0..10 {
        let mut cluster = group_of_three(seed, ms(1));
        cluster.crash(SPARE);
        cluster.raft(A).unwrap().set_members(G, &[A, B, SPARE]).unwrap();
        request(&mut cluster);
        [A, B, C].into_iter().for_each(|node| cluster.crash(node));
        cluster.start_all();
        [A, B, C].into_iter().for_each(|node| cluster.raft(node).unwrap().write_off(G));
        cluster.run_for(ms(10_000));
        let leader = cluster.leader(G).expect("it has a leader");
        assert_eq!(cluster.raft(leader).unwrap().known_voters(G), [A, B, C], "seed {seed}");
    }
}

#[test]
fn a_group_rests_on_copies_if_they_and_empty_disks_are_a_majority() {
    for (seed, copied) in (0..40).zip([0, 1, 2, 3].into_iter().cycle()) {
        let mut cluster = group_of_three(seed, ms(1));
        request(&mut cluster);
        cluster.run_for(ms(500));
        let mut nodes = [A, B, C];
        nodes.shuffle(&mut cluster.rng);
        nodes.iter().for_each(|node| cluster.crash(*node));
        let is_one_emptied = seed >= 20 && copied < 3;
        if is_one_emptied {
            cluster.node(nodes[2]).disk = SimDisk::default();
        }
        cluster.start_all();
        nodes[..copied].iter().for_each(|node| cluster.raft(*node).unwrap().note_copied(G));
        settle(&mut cluster);
        let leader = cluster.leader(G).unwrap();
        let expected = copied + usize::from(is_one_emptied) >= 2;
        assert_eq!(cluster.raft(leader).unwrap().rests_on_copies(G), expected, "seed {seed}");
        let must_remember = copied == 3 || is_one_emptied && copied > 0;
        assert_eq!(cluster.raft(nodes[2]).unwrap().is_copied(G), must_remember, "seed {seed}");
        cluster.raft(leader).unwrap().vouch(G);
        request(&mut cluster);
        cluster.run_for(ms(1000));
        assert!(nodes.iter().all(|node| !cluster.raft(*node).unwrap().is_copied(G)), "seed {seed}");
    }
}

/// One member sleeps through the restart of the others, which may have gone on without it.
fn two_restart_beside_one_that_is_paused(seed: u64) {
    let mut cluster = group_of_three(seed, ms(1));
    cluster.raft(A).unwrap().vouch(G);
    cluster.run_for(ms(500));
    let mut nodes = [A, B, C];
    nodes.shuffle(&mut cluster.rng);
    cluster.node(nodes[0]).paused_until = cluster.now + ms(2000);
    nodes[1..].iter().for_each(|node| cluster.crash(*node));
    cluster.start_all();
    if cluster.rng.random() {
        cluster.cuts.extend([(nodes[0], nodes[1]), (nodes[1], nodes[0])]);
    }
    let before = (cluster.committed(G), cluster.reads_answered);
    for _ in 0..1000 {
        cluster.run_for(ms(5));
        for node in nodes {
            if cluster.raft(node).unwrap().is_vouched(G) {
                cluster.read(node, G);
                cluster.read_via(nodes[2], node, G);
                assert!(cluster.reads_answered == before.1, "a stale word served");
            }
        }
    }
    assert!(cluster.reads_answered == before.1, "a stale word served");
    cluster.cuts.clear();
    settle(&mut cluster);
    assert!(cluster.committed(G) > before.0);
    let term = cluster.raft(A).unwrap().term(G);
    cluster.raft(A).unwrap().vouch(G);
    cluster.run_for(ms(1000));
    assert!(nodes.iter().all(|node| cluster.raft(*node).unwrap().is_vouched(G)));
    assert_eq!(cluster.raft(A).unwrap().term(G), term);
}

#[test]
fn a_paused_member_does_not_vouch_for_two_that_restarted() {
    (0..30).for_each(two_restart_beside_one_that_is_paused);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "a stale word served")]
fn a_paused_member_that_vouches_is_caught() {
    tidewater_model::planted::plant(Some("overlook-a-doubt"));
    (0..30).for_each(two_restart_beside_one_that_is_paused);
}
