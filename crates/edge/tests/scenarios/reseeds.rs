//! What a reseed leaves a group with: the word that it is no old copy, and a log of its own.

use crate::fleet::*;
use tidewater_model::NodeId;
use tidewater_model::home::{GroupCall, NodeCall};
use tidewater_model::mend::{Mend, Rejoin};
use tidewater_replication::SimDisk;

fn rejoin(fleet: &Fleet) -> GroupCall {
    let rejoin = Rejoin { heard: <_>::default(), time: fleet.now().wall, kept: Vec::new() };
    GroupCall::Mend(Mend::Rejoin(rejoin))
}

fn reseed(fleet: &mut Fleet) {
    fleet.call(A, GroupCall::Mend(Mend::Halt)).unwrap();
    fleet.call(A, rejoin(fleet)).unwrap();
    fleet.wait(1.0);
}

fn put_in(fleet: &mut Fleet, node: NodeId, disk: SimDisk) {
    fleet.crash(node);
    fleet.disks.insert(node, disk);
    fleet.start(node);
}

/// Only a checkpoint that something asks for is made, so the log keeps what it may.
fn fleet() -> Fleet {
    let mut fleet = Fleet::with(|config| {
        (config.checkpoint_bytes, config.raft.retain_bytes) = (1 << 30, 1 << 30);
        config.checkpoint_every = std::time::Duration::from_secs(3600);
    });
    fleet.lake.takes_no_records = true;
    fleet
}

fn write(fleet: &mut Fleet, times: u32) {
    (0..times).for_each(|_| fleet.fill(A, DB, 1));
}

fn found_again(fleet: &mut Fleet) {
    let members = route(A).members;
    members.iter().for_each(|node| put_in(fleet, *node, SimDisk::default()));
    members.iter().for_each(|it| _ = fleet.core(*it).node_call(NodeCall::FoundGroup(route(A))));
    fleet.wait(2.0);
    fleet.create(A, DB);
}

/// Checks that members which are put back from `images` end with the rows that the group has now.
fn check_put_back(fleet: &mut Fleet, images: Vec<(NodeId, SimDisk)>) {
    let expected = fleet.contents(A, DB);
    images.into_iter().for_each(|(node, image)| put_in(fleet, node, image));
    fleet.wait(5.0);
    assert!(fleet.contents(A, DB) == expected, "the group has other rows");
    fleet.check_members(A, DB);
}

fn images(fleet: &Fleet, count: usize) -> Vec<(NodeId, SimDisk)> {
    route(A).members[..count].iter().map(|node| (*node, fleet.disks[node].copy())).collect()
}

#[test]
fn r5_members_from_before_a_rebuild_take_the_new_history() {
    for (elections, old_writes, new_writes) in [(0, 3, 30), (0, 30, 3), (6, 3, 30), (6, 30, 3)] {
        for (put_back, was_reseeded) in [(1, false), (1, true), (2, false)] {
            let mut fleet = fleet();
            if was_reseeded {
                reseed(&mut fleet);
            }
            for turn in 1..=elections {
                fleet.lead_from(A, route(A).members[turn % 3]);
            }
            write(&mut fleet, old_writes);
            let images = images(&fleet, put_back);
            found_again(&mut fleet);
            reseed(&mut fleet);
            write(&mut fleet, new_writes);
            check_put_back(&mut fleet, images);
        }
    }
}

#[test]
fn r5_a_member_with_writes_that_a_reseed_gave_up_takes_the_new_history() {
    let mut fleet = fleet();
    let backup = images(&fleet, 3);
    for turn in 1..=6 {
        fleet.lead_from(A, route(A).members[turn % 3]);
        write(&mut fleet, 5);
    }
    let newest = images(&fleet, 1);
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    reseed(&mut fleet);
    write(&mut fleet, 3);
    check_put_back(&mut fleet, newest);
}

/// A reseed leaves alone a group that is in step with the lake, so that one doesn't leap.
#[test]
fn a_member_from_before_an_idle_group_was_put_back_takes_the_new_history() {
    let mut fleet = fleet();
    let backup = images(&fleet, 3);
    for turn in 1..=6 {
        fleet.lead_from(A, route(A).members[turn % 3]);
    }
    let newest = images(&fleet, 1);
    backup.into_iter().for_each(|(node, image)| put_in(&mut fleet, node, image));
    write(&mut fleet, 3);
    crate::open_bug::fails_with("until a leader is elected", || check_put_back(&mut fleet, newest));
}

#[test]
fn a_member_that_was_down_during_a_reseed_catches_up() {
    let mut fleet = fleet();
    write(&mut fleet, 3);
    fleet.crash(NodeId(3));
    reseed(&mut fleet);
    write(&mut fleet, 3);
    fleet.start(NodeId(3));
    fleet.check_members(A, DB);
}

#[test]
fn a_member_that_is_put_back_before_its_emptied_group_is_reseeded_agrees_with_the_rest() {
    let mut fleet = fleet();
    write(&mut fleet, 3);
    let (node, image) = images(&fleet, 1).remove(0);
    found_again(&mut fleet);
    write(&mut fleet, 3);
    put_in(&mut fleet, node, image);
    crate::open_bug::fails_with("was written at", || {
        fleet.wait(5.0);
        fleet.check_members(A, DB);
    });
}

#[test]
fn r6_a_reseed_vouches_for_a_group_whose_lead_passes_on_just_then() {
    for steps in 0..20 {
        let mut fleet = Fleet::new();
        fleet.lake.cannot_vouch = true;
        fleet.restart_group(A);
        fleet.call(A, GroupCall::Mend(Mend::Halt)).unwrap();
        fleet.wait(3.0);
        (0..steps).for_each(|_| fleet.step());
        let leader = fleet.leader(A);
        fleet.call(A, rejoin(&fleet)).unwrap();
        fleet.core(leader).abdicate();
        fleet.wait(2.0);
        let leader = fleet.leader(A);
        assert!(fleet.core(leader).node_call(NodeCall::Status).unvouched.is_empty(), "it waits");
        fleet.fill(A, DB, 1);
    }
}
