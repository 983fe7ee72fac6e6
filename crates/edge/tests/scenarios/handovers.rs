//! What a change of leader costs the requests that follow it.

use crate::fleet::*;
use std::time::Duration;
use tidewater_edge::Config;
use tidewater_model::home::{GroupCall, GroupRoute, NodeCall};
use tidewater_model::updates::Spoken;
use tidewater_model::{DbId, GroupId, NodeId};

/// It needs about 200,000 bytes of pages.
const READ: &str = "SELECT sum(length(body)) FROM t WHERE id < 400";
const FEW_BYTES: usize = 20_000;
const FIRST: NodeId = NodeId(1);
const HEIR: NodeId = NodeId(2);

/// An heir keeps only a few of the pages unasked.
fn small_cache(config: &mut Config) {
    config.page_cache_bytes = 1 << 20;
}

fn db_in(group: GroupId) -> DbId {
    DbId(DB.0 + u64::from(group.0 - A.0))
}

fn fill(fleet: &mut Fleet, group: GroupId) {
    fleet.call(group, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    fleet.fill(group, db_in(group), 1000);
    fleet.wait(45.0);
}

fn keep_busy(fleet: &mut Fleet, groups: &[GroupId], seconds: u64) {
    let end = fleet.now().steady + Duration::from_secs(seconds);
    while fleet.now().steady < end {
        groups.iter().for_each(|group| _ = fleet.sql(*group, db_in(*group), READ));
    }
}

fn with_a_busy_leader(tweak: fn(&mut Config)) -> Fleet {
    let mut fleet = Fleet::with(tweak);
    fill(&mut fleet, A);
    keep_busy(&mut fleet, &[A], 12);
    assert_eq!(fleet.leader(A), FIRST);
    fleet
}

/// What a node reads from its disk between its election and its first answer.
fn bytes_read_in_its_term(fleet: &mut Fleet, node: NodeId) -> usize {
    fleet.until("it leads", |fleet| {
        let leads = fleet.core(node).is_leading();
        if !leads {
            fleet.disks[&node].take_read_bytes();
        }
        leads
    });
    fleet.sql(A, DB, READ);
    fleet.disks[&node].take_read_bytes()
}

#[test]
fn the_first_heir_has_the_busiest_pages_when_the_leader_crashes_as_far_as_its_share_goes() {
    let [ample, small] = [(|_| {}) as fn(&mut Config), small_cache].map(|tweak| {
        let mut fleet = with_a_busy_leader(tweak);
        fleet.crash(FIRST);
        bytes_read_in_its_term(&mut fleet, HEIR)
    });
    assert!(ample < FEW_BYTES && small > 5 * FEW_BYTES, "{ample} and {small} bytes");
}

#[test]
fn a_leader_that_stops_has_its_heir_fetch_its_pages_first() {
    let mut fleet = with_a_busy_leader(small_cache);
    fleet.core(FIRST).abdicate();
    assert!(bytes_read_in_its_term(&mut fleet, HEIR) < FEW_BYTES);
}

#[test]
fn a_member_that_returns_fetches_the_pages_before_it_leads() {
    let mut fleet = with_a_busy_leader(small_cache);
    fleet.crash(FIRST);
    keep_busy(&mut fleet, &[A], 5);
    fleet.start(FIRST);
    assert!(bytes_read_in_its_term(&mut fleet, FIRST) < FEW_BYTES);
}

#[test]
fn pages_that_change_after_the_heir_has_fetched_them_are_not_served() {
    let (mut fleet, mut bytes) = (with_a_busy_leader(|_| {}), 399 * 500_i64);
    let mut write_and_read = |fleet: &mut Fleet| {
        let id = 1 + bytes * 37 % 399;
        fleet.sql(A, DB, &format!("UPDATE t SET body = substr(body, 2) WHERE id = {id}"));
        bytes -= 1;
        assert_eq!(fleet.sql(A, DB, READ), [[bytes.into()]]);
    };
    // Checkpoints fall at other moments in each round.
    for round in 0..4 {
        (0..100 + 30 * round).for_each(|_| write_and_read(&mut fleet));
        fleet.crash(FIRST);
        (0..100).for_each(|_| write_and_read(&mut fleet));
        fleet.start(FIRST);
        while !fleet.core(FIRST).is_leading() {
            write_and_read(&mut fleet);
        }
    }
    write_and_read(&mut fleet);
    fleet.check_members(A, DB);
}

#[test]
fn an_heir_that_never_answers_holds_up_a_stop_only_briefly_and_the_leader_serves_meanwhile() {
    let mut fleet = with_a_busy_leader(small_cache);
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    fleet.core(FIRST).abdicate();
    fleet.wait(1.2);
    fleet.fill(A, DB, 1);
    assert_eq!(fleet.leader(A), FIRST);
    fleet.wait(0.6);
    assert!(!fleet.core(FIRST).is_leading());
}

#[test]
fn busy_groups_are_handed_over_and_back_one_at_a_time() {
    let (mut fleet, other) = (Fleet::with(small_cache), GroupId(9));
    for node in route(A).members {
        fleet.core(node).node_call(NodeCall::FoundGroup(GroupRoute { group: other, ..route(A) }));
    }
    fleet.until("it registers", |fleet| fleet.lake.complete.contains_key(&other));
    fleet.create(other, db_in(other));
    [A, other].into_iter().for_each(|group| fill(&mut fleet, group));
    let gap_between_changes = |fleet: &mut Fleet, counts: [usize; 2]| {
        let [first, second] = counts.map(|count| {
            fleet.until("its groups change", |fleet| {
                fleet.core(FIRST).node_call(NodeCall::Status).leading.len() == count
            });
            fleet.now().steady
        });
        second - first
    };
    keep_busy(&mut fleet, &[A, other], 12);
    fleet.core(FIRST).abdicate();
    assert!(gap_between_changes(&mut fleet, [1, 0]) >= Duration::from_millis(150));
    fleet.crash(FIRST);
    keep_busy(&mut fleet, &[A, other], 12);
    fleet.start(FIRST);
    assert!(gap_between_changes(&mut fleet, [1, 2]) >= Duration::from_millis(150));
}
