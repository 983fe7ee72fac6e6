//! Requests that wait for reads of the device, while the world changes around them.

use crate::fleet::*;
use crate::storage::files;
use tidewater_edge::CallId;
use tidewater_model::home::{GroupCall, Refusal};
use tidewater_model::{Code, DbId, NodeId, Value};

const LENGTH: &str = "SELECT length(body) FROM t WHERE id = ";

/// A leader that has next to nothing in its cache.
fn cold() -> (Fleet, NodeId) {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 16 << 10);
    fleet.fill(A, DB, 1000);
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(400)");
    fleet.wait(10.0);
    let leader = fleet.leader(A);
    // This opens its packs.
    fleet.sql(A, DB, "SELECT sum(length(body)) FROM t");
    fleet.wait(0.5);
    fleet.disks[&leader].cache_nothing();
    (fleet, leader)
}

/// Sends a read of some row, which is left waiting for the device. Gives the row's id too.
fn held_read(fleet: &mut Fleet) -> (CallId, u32) {
    fleet.sql(A, DB, &format!("{LENGTH}1"));
    fleet.holds_reads = true;
    for id in (500..1000).step_by(37) {
        let call = fleet.send_sql(A, DB, request(&format!("{LENGTH}{id}")));
        fleet.wait(0.05);
        if !fleet.held_reads.is_empty() {
            assert!(!fleet.is_answered(call));
            fleet.holds_reads = false;
            return (call, id);
        }
    }
    panic!("every page was at hand");
}

fn release(fleet: &mut Fleet) {
    for (node, read) in std::mem::take(&mut fleet.held_reads) {
        fleet.core(node).finish_read(read.run());
    }
}

fn answer(fleet: &mut Fleet, call: CallId) -> Vec<Vec<Value>> {
    rows(&sql_reply(fleet.reply(call))).unwrap()
}

#[test]
fn a_write_that_has_waited_for_the_lock_keeps_it_while_it_reads_its_pages() {
    use tidewater_model::sql::SqlRequest;
    let (mut fleet, _) = cold();
    let begin = SqlRequest { close: false, ..request("BEGIN IMMEDIATE") };
    let session = sql_reply(fleet.run(A, DB, begin.clone())).session;
    let write = fleet.send_sql(A, DB, request("DELETE FROM t WHERE id IN (300, 600, 900)"));
    fleet.wait(0.5);
    fleet.send_sql(A, DB, begin);
    fleet.run(A, DB, SqlRequest { session, ..request("COMMIT") }).unwrap();
    fleet.wait(0.5);
    assert!(fleet.is_answered(write), "the later transaction went first");
    answer(&mut fleet, write);
}

#[test]
fn requests_that_miss_one_page_share_its_read() {
    let (mut fleet, _) = cold();
    let (first, id) = held_read(&mut fleet);
    let reads = fleet.held_reads.len();
    fleet.holds_reads = true;
    let send = |_| fleet.send_sql(A, DB, request(&format!("{LENGTH}{id}")));
    let others = Vec::from_iter((0..100).map(send));
    fleet.wait(0.05);
    assert_eq!(fleet.held_reads.len(), reads);
    assert!(others.iter().all(|call| !fleet.is_answered(*call)));
    fleet.holds_reads = false;
    release(&mut fleet);
    for call in others.into_iter().chain([first]) {
        assert_eq!(answer(&mut fleet, call), [[400.into()]]);
    }
}

#[test]
fn bytes_that_were_read_before_a_write_and_a_cleaning_do_not_undo_them() {
    let (mut fleet, leader) = cold();
    let (call, id) = held_read(&mut fleet);
    let packs = files(&fleet, leader, "packs");
    let read = Vec::from_iter(fleet.held_reads.drain(..).map(|(_, read)| read.run()));
    // It is slow from its start, or it would wait for the same read.
    let update = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 100000)
                  UPDATE t SET body = randomblob(399) WHERE (SELECT count(*) FROM n) > 0";
    fleet.sql(A, DB, update);
    fleet.until("a pack has been deleted", |fleet| {
        packs.iter().any(|pack| !files(fleet, leader, "packs").contains(pack))
    });
    read.into_iter().for_each(|read| fleet.core(leader).finish_read(read));
    assert_eq!(answer(&mut fleet, call), [[399.into()]]);
    assert_eq!(fleet.sql(A, DB, &format!("{LENGTH}{id}")), [[399.into()]]);
}

#[test]
fn a_request_whose_database_is_deleted_meanwhile_is_refused() {
    let (mut fleet, _) = cold();
    let (call, _) = held_read(&mut fleet);
    fleet.call(A, GroupCall::Delete(DB)).unwrap();
    release(&mut fleet);
    assert!(fleet.reply(call).is_err());
}

#[test]
fn a_request_is_sent_elsewhere_as_soon_as_its_leader_is_deposed() {
    let (mut fleet, leader) = cold();
    let (call, _) = held_read(&mut fleet);
    let other = route(A).members.into_iter().find(|it| *it != leader).unwrap();
    fleet.cut.insert(leader);
    assert!(matches!(fleet.reply(call), Err(Refusal::NotLeader { .. })));
    fleet.cut.clear();
    fleet.lead_from(A, other);
    fleet.lead_from(A, leader);
    release(&mut fleet);
    assert_eq!(fleet.sql(A, DB, "SELECT sum(length(body)) FROM t"), [[400_000.into()]]);
}

#[test]
fn a_read_that_fails_once_costs_its_request_only_time() {
    let (mut fleet, _) = cold();
    let (call, _) = held_read(&mut fleet);
    for (node, read) in std::mem::take(&mut fleet.held_reads) {
        fleet.core(node).finish_read(read.fail(std::io::ErrorKind::OutOfMemory.into()));
    }
    assert_eq!(answer(&mut fleet, call), [[400.into()]]);
}

#[test]
fn a_request_whose_read_hangs_is_refused_in_the_end() {
    let (mut fleet, _) = cold();
    let (call, _) = held_read(&mut fleet);
    fleet.wait(9.0);
    assert!(!fleet.is_answered(call));
    assert_eq!(code(&fleet.reply(call)), Some(Code::Unavailable));
    release(&mut fleet);
    fleet.wait(0.1);
}

#[test]
fn a_crowd_at_a_new_leader_whose_packs_are_not_open_takes_few_workers() {
    let (mut fleet, _) = cold();
    let databases = Vec::from_iter((100..160).map(DbId));
    for &db in &databases {
        fleet.create(A, db);
        fleet.fill(A, db, 3);
    }
    fleet.wait(10.0);
    fleet.restart_group(A);
    fleet.leader(A);
    fleet.wait(1.0);
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    let send = |db| fleet.send_sql(A, db, request("SELECT count(*) FROM t"));
    let calls = Vec::from_iter(databases.into_iter().map(send));
    fleet.wait(0.05);
    assert!((16..25).contains(&fleet.stalled_jobs()), "{}", fleet.stalled_jobs());
    fleet.stall_jobs = false;
    for call in calls {
        assert_eq!(answer(&mut fleet, call), [[3.into()]]);
    }
}

#[test]
fn a_call_s_reads_can_start_before_its_burst_ends() {
    let (mut fleet, leader) = cold();
    let sql = GroupCall::Sql { db: DB, request: request(&format!("{LENGTH}700")), witness: None };
    let call = fleet.queue(A, sql);
    let core = fleet.core(leader);
    assert_eq!(core.take_reads().count(), 0);
    core.begin_new_calls();
    let reads = Vec::from_iter(core.take_reads());
    assert!(!reads.is_empty() && core.take_reads().count() == 0);
    reads.into_iter().for_each(|read| core.finish_read(read.run()));
    assert_eq!(answer(&mut fleet, call), [[Value::Integer(400)]]);
}
