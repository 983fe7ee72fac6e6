//! Disks that stop answering, on nodes that go on running.

use crate::fleet::*;
use tidewater_model::NodeId;
use tidewater_model::home::NodeCall;

fn warm() -> (Fleet, NodeId) {
    let mut fleet = Fleet::new();
    fleet.wait(3.0);
    let leader = fleet.leader(A);
    (fleet, leader)
}

fn unready(fleet: &mut Fleet) -> Vec<NodeId> {
    let mut members = route(A).members;
    members.retain(|node| fleet.is_up(*node) && fleet.core(*node).health().check().is_err());
    members
}

fn check_nobody_stands_aside(fleet: &mut Fleet, leader: NodeId, seconds: u32) {
    for _ in 0..10 * seconds {
        fleet.wait(0.1);
        assert_eq!((unready(fleet), fleet.leader(A)), (vec![], leader));
    }
}

#[test]
fn a_leader_whose_disk_hangs_stands_aside_until_it_answers_again() {
    let (mut fleet, sick) = warm();
    fleet.disks[&sick].set_hung(true);
    check_nobody_stands_aside(&mut fleet, sick, 2);
    fleet.wait(2.0);
    for _ in 0..30 {
        assert_eq!(unready(&mut fleet), [sick]);
        assert!(fleet.core(sick).node_call(NodeCall::Status).has_hung_disk);
        assert_ne!(fleet.leader(A), sick);
        fleet.fill(A, DB, 100);
        fleet.wait(1.0);
    }
    fleet.disks[&sick].set_hung(false);
    fleet.until("it leads again", |fleet| fleet.leader(A) == sick);
    assert_eq!(unready(&mut fleet), []);
    fleet.check_members(A, DB);
}

#[test]
fn disks_that_stall_together_set_nobody_aside() {
    let (mut fleet, leader) = warm();
    for node in route(A).members {
        fleet.disks[&node].set_hung(true);
        fleet.wait(0.7);
    }
    check_nobody_stands_aside(&mut fleet, leader, 20);
}

#[test]
fn a_leader_stays_while_no_other_could_be_elected() {
    for is_dead in [false, true] {
        let (mut fleet, leader) = warm();
        let other = route(A).members.into_iter().find(|it| *it != leader).unwrap();
        fleet.disks[&leader].set_hung(true);
        if is_dead {
            fleet.crash(other);
        } else {
            fleet.disks[&other].set_hung(true);
        }
        check_nobody_stands_aside(&mut fleet, leader, 20);
        assert_eq!(fleet.sql(A, DB, "SELECT count(*) FROM t"), [[0.into()]]);
    }
}

#[test]
fn a_pause_in_the_middle_of_a_call_is_no_hung_disk() {
    let (mut fleet, leader) = warm();
    let other = route(A).members.into_iter().find(|it| *it != leader).unwrap();
    fleet.disks[&other].set_hung(true);
    fleet.wait(0.3);
    fleet.while_paused(other, |fleet| fleet.wait(20.0));
    fleet.wait(0.3);
    fleet.disks[&other].set_hung(false);
    check_nobody_stands_aside(&mut fleet, leader, 5);
}
