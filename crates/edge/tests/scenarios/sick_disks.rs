//! Disks that are full or fail to read, on one member or on all.

use crate::fleet::*;
use tidewater_model::fitness::Fault;
use tidewater_model::home::{GroupCall, NodeCall};
use tidewater_model::updates::Spoken;
use tidewater_model::{Code, NodeId};

fn finalized() -> Fleet {
    let mut fleet = Fleet::new();
    fleet.call(A, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    fleet.fill(A, DB, 100);
    fleet.wait(5.0);
    fleet
}

fn faults(fleet: &mut Fleet, node: NodeId) -> Vec<Fault> {
    let fitness = fleet.core(node).node_call(NodeCall::Status).fitness.unwrap();
    fitness.ailments.iter().map(|it| it.fault).collect()
}

#[test]
fn a_group_takes_writes_beside_one_full_disk_whose_member_later_catches_up() {
    for (place, free_bytes) in [(0, 0), (1, 0), (2, 512 << 10), (1, 1100 << 10)] {
        let (mut fleet, full) = (finalized(), route(A).members[place]);
        fleet.leave_free(full, free_bytes);
        fleet.wait(3.0);
        for _ in 0..30 {
            fleet.fill(A, DB, 300);
            fleet.wait(1.0);
            assert_eq!(faults(&mut fleet, full), [Fault::FullDisk]);
        }
        fleet.disks[&full].set_capacity(None);
        fleet.wait(10.0);
        assert_eq!(faults(&mut fleet, full), []);
        fleet.check_members(A, DB);
    }
}

#[test]
fn a_full_disk_refuses_writes_again_once_its_group_needs_it() {
    for is_second_full in [false, true] {
        let mut fleet = finalized();
        let [_, first, second] = route(A).members[..] else { panic!() };
        fleet.leave_free(first, 512 << 10);
        fleet.wait(3.0);
        fleet.fill(A, DB, 1);
        if is_second_full {
            fleet.leave_free(second, 512 << 10)
        } else {
            fleet.crash(second)
        }
        fleet.wait(3.0);
        let reply = sql_reply(fleet.run(A, DB, request(&insert(1))));
        assert!(rows(&reply).unwrap_err().is(Code::BufferFull));
        assert_eq!(fleet.contents(A, DB).len(), 101);
    }
}

#[test]
fn members_that_start_while_their_disks_fail_to_read_give_up_nothing() {
    let mut fleet = finalized();
    // The last rows are in the log alone.
    fleet.fill(A, DB, 5);
    let expected = fleet.contents(A, DB);
    for node in route(A).members {
        fleet.crash(node);
        fleet.disks[&node].fail_reads(true);
    }
    for node in route(A).members {
        let refusal = fleet.try_to_start(node).unwrap_err().to_string();
        assert!(refusal.contains("Nothing has been given up"), "{refusal}");
        fleet.disks[&node].fail_reads(false);
    }
    route(A).members.into_iter().for_each(|node| fleet.start(node));
    assert!(fleet.contents(A, DB) == expected);
    fleet.check_members(A, DB);
}

#[test]
fn a_disk_that_keeps_failing_to_read_is_reported() {
    let mut fleet = finalized();
    fleet.restart_group(A);
    fleet.disks.values().for_each(|disk| disk.fail_reads(true));
    let leader = fleet.leader(A);
    drop(fleet.run(A, DB, request("SELECT * FROM t")));
    fleet.until("it says so", |fleet| faults(fleet, leader) == [Fault::FailingReads]);
    fleet.disks.values().for_each(|disk| disk.fail_reads(false));
    fleet.wait(65.0);
    assert_eq!(faults(&mut fleet, leader), []);
}
