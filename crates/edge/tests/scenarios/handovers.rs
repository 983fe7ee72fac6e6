//! What a change of leader costs the requests that follow it.

use crate::fleet::*;
use tidewater_model::{DbId, NodeId};

const READ: &str = "SELECT sum(length(body)) FROM t WHERE id < 900";

fn with_a_warm_leader() -> (Fleet, NodeId) {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 4 << 20);
    fleet.fill(A, DB, 1000);
    fleet.wait(45.0);
    (0..3).for_each(|_| _ = fleet.sql(A, DB, READ));
    let leader = fleet.leader(A);
    (fleet, leader)
}

fn bytes_read_at_once(fleet: &mut Fleet, leader: NodeId) -> usize {
    fleet.disks[&leader].take_read_bytes();
    fleet.sql(A, DB, "SELECT length(body) FROM t WHERE id IN (1, 200, 400, 600, 800)");
    fleet.disks[&leader].take_read_bytes()
}

#[test]
fn a_leader_that_stops_has_its_heir_fetch_its_pages_first() {
    let (mut fleet, old) = with_a_warm_leader();
    fleet.core(old).begin_to_stop();
    fleet.until("it has handed over", |fleet| !fleet.core(old).is_leading());
    let new = fleet.leader(A);
    assert_eq!(bytes_read_at_once(&mut fleet, new), 0);
}

#[test]
fn a_member_that_returns_fetches_the_pages_before_it_leads() {
    let (mut fleet, first) = with_a_warm_leader();
    fleet.crash(first);
    fleet.wait(2.0);
    (0..3).for_each(|_| _ = fleet.sql(A, DB, READ));
    fleet.wait(3.0);
    fleet.start(first);
    fleet.until("it leads again", |fleet| fleet.core(first).is_leading());
    assert_eq!(bytes_read_at_once(&mut fleet, first), 0);
}

#[test]
fn pages_that_change_after_the_heir_has_fetched_them_are_not_served() {
    let (mut fleet, first) = with_a_warm_leader();
    let mut bytes: i64 = 899 * 500;
    // Checkpoints fall at other moments in each round.
    for _ in 0..4 {
        fleet.crash(first);
        fleet.wait(2.0);
        (0..3).for_each(|_| _ = fleet.sql(A, DB, READ));
        fleet.start(first);
        while !fleet.core(first).is_leading() {
            let id = 1 + bytes * 37 % 899;
            fleet.sql(A, DB, &format!("UPDATE t SET body = substr(body, 2) WHERE id = {id}"));
            bytes -= 1;
        }
        assert_eq!(fleet.sql(A, DB, READ), [[bytes.into()]]);
    }
    fleet.check_members(A, DB);
}

#[test]
fn an_heir_that_never_answers_holds_up_a_stop_for_two_seconds() {
    let (mut fleet, old) = with_a_warm_leader();
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    fleet.core(old).begin_to_stop();
    fleet.wait(1.5);
    fleet.fill(A, DB, 1);
    assert_eq!(fleet.leader(A), old);
    fleet.wait(0.8);
    assert!(!fleet.core(old).is_leading());
}

#[test]
fn a_crowd_of_cold_requests_holds_up_no_other_database() {
    let (mut fleet, other) = (Fleet::with(|config| config.page_cache_bytes = 16 << 10), DbId(77));
    fleet.create(A, other);
    [DB, other].into_iter().for_each(|db| fleet.fill(A, db, 1000));
    (0..24).for_each(|_| fleet.fill(A, DB, 1000));
    fleet.wait(10.0);
    fleet.stall_jobs = true;
    let mut read =
        |db, id| fleet.send_sql(A, db, request(&format!("SELECT id FROM t WHERE id = {id}")));
    let crowd = Vec::from_iter((0..3000).map(|page| read(DB, 8 * page)));
    let lone = read(other, 500);
    sql_reply(fleet.reply(lone));
    assert!(!fleet.is_answered(crowd[2999]));
    crowd.into_iter().for_each(|call| _ = sql_reply(fleet.reply(call)));
    assert_eq!(fleet.stalled_jobs(), 0, "none has needed a thread of its own");
}

#[test]
fn a_copy_slows_down_while_clients_wait_for_the_disk_but_still_ends() {
    let [alone, beside_clients] = [0, 900].map(|reads| {
        let mut fleet = Fleet::with(|config| config.page_cache_bytes = 16 << 10);
        (0..8).for_each(|_| fleet.fill(A, DB, 1000));
        fleet.wait(40.0);
        let member = route(A).members[2];
        fleet.crash(member);
        fleet.disks.insert(member, Default::default());
        fleet.start(member);
        fleet.until("the copy has begun", |fleet| fleet.copy_bytes > 0);
        for page in 0..reads {
            fleet.send_sql(A, DB, request(&format!("SELECT id FROM t WHERE id = 8 * {page}")));
        }
        let before = fleet.copy_messages;
        (0..20).for_each(|_| fleet.step());
        let sent = fleet.copy_messages - before;
        fleet.wait(10.0);
        fleet.check_members(A, DB);
        sent
    });
    assert!(beside_clients < alone, "{beside_clients} messages, and {alone} without clients");
}
