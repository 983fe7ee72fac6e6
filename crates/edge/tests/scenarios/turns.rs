//! Calls that wait their turn: for another thread, for their database's lock, or for the members' memory.

use crate::fleet::*;
use tidewater_edge::CallId;
use tidewater_formats::cluster::Spoken;
use tidewater_model::DbId;
use tidewater_model::home::GroupCall;
use tidewater_model::sql::{Command, Session, SqlRequest, Statement};

const SLOW: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 10000) \
                    INSERT INTO t (body) SELECT max(i) FROM n";

fn open(fleet: &mut Fleet, db: DbId, begin: &str) -> Session {
    sql_reply(fleet.run(A, db, SqlRequest { close: false, ..request(begin) })).session
}

fn several(session: Session, all: &[&str]) -> SqlRequest {
    let commands = all.iter().map(|sql| Command::Execute(Statement::new(*sql, Vec::new())));
    SqlRequest { session, commands: commands.collect(), ..request("") }
}

fn crowd() -> (Fleet, Vec<DbId>) {
    let (mut fleet, dbs) = (Fleet::with(|it| it.cores = 1), Vec::from_iter((100..130).map(DbId)));
    dbs.iter().for_each(|db| fleet.create(A, *db));
    (fleet, dbs)
}

fn must_succeed(fleet: &mut Fleet, call: CallId) {
    assert!(sql_reply(fleet.reply(call)).results.iter().all(Result::is_ok));
}

#[test]
fn slow_writes_to_many_databases_wait_without_their_locks_and_all_commit() {
    let (mut fleet, dbs) = crowd();
    fleet.stall_jobs = true;
    let calls = Vec::from_iter(dbs.iter().map(|db| fleet.send_sql(A, *db, request(SLOW))));
    let short = fleet.send_sql(A, dbs[15], request("INSERT INTO t (body) VALUES (0)"));
    must_succeed(&mut fleet, short);
    assert!(!fleet.is_answered(calls[15]));
    fleet.stall_jobs = false;
    calls.into_iter().for_each(|call| must_succeed(&mut fleet, call));
    assert!(dbs.iter().all(|db| fleet.contents(A, *db).len() == 1 + usize::from(*db == dbs[15])));
}

#[test]
fn transactions_wait_their_turns_too_and_all_commit() {
    let (mut fleet, dbs) = crowd();
    let sessions = Vec::from_iter(dbs.iter().map(|db| open(&mut fleet, *db, "BEGIN IMMEDIATE")));
    let send =
        |(db, session): (&DbId, _)| fleet.send_sql(A, *db, several(session, &[SLOW, "COMMIT"]));
    let calls = Vec::from_iter(dbs.iter().zip(sessions).map(send));
    calls.into_iter().for_each(|call| must_succeed(&mut fleet, call));
    assert!(dbs.iter().all(|db| fleet.contents(A, *db).len() == 1));
}

#[test]
fn what_follows_a_read_only_transaction_sees_the_newest_state_and_waits_for_the_lock() {
    let mut fleet = Fleet::new();
    let [reader, writer] = [(); 2].map(|()| open(&mut fleet, DB, "BEGIN TRANSACTION READONLY"));
    fleet.fill(A, DB, 1);
    let holder = open(&mut fleet, DB, "BEGIN IMMEDIATE");
    let read = sql_reply(fleet.run(A, DB, several(reader, &["END", "SELECT count(*) FROM t"])));
    assert_eq!(rows(&read).unwrap(), [[1.into()]]);
    let write = fleet.send_sql(A, DB, several(writer, &["ROLLBACK;", &insert(1)]));
    fleet.wait(2.0);
    assert!(!fleet.is_answered(write));
    fleet.run(A, DB, several(holder, &[&insert(1), "COMMIT"])).unwrap();
    must_succeed(&mut fleet, write);
    assert_eq!(fleet.contents(A, DB).len(), 3);
}

#[test]
fn a_handover_that_was_put_off_takes_the_first_gap_between_two_transactions() {
    let mut fleet = Fleet::new();
    let (old, mut session) = (fleet.leader(A), open(&mut fleet, DB, "BEGIN IMMEDIATE"));
    let mut members = route(A).members;
    members.sort_by_key(|member| *member == old);
    fleet.call(A, GroupCall::SetMembers(members, None)).unwrap();
    for _ in 0..15 {
        fleet.wait(1.0);
        let next = SqlRequest { close: false, ..several(session, &[&insert(1)]) };
        session = sql_reply(fleet.run(A, DB, next)).session;
    }
    assert_eq!(fleet.leader(A), old);
    fleet.run(A, DB, several(session, &["COMMIT"])).unwrap();
    open(&mut fleet, DB, "BEGIN IMMEDIATE");
    assert_ne!(fleet.leader(A), old);
    assert_eq!(fleet.contents(A, DB).len(), 15);
}

fn with_room_for_one_large_write() -> Fleet {
    let mut fleet = Fleet::with(|config| config.large_write_bytes = 4 << 20);
    fleet.call(A, GroupCall::Finalize(Spoken::BUILT.newest)).unwrap();
    fleet
}

#[test]
fn a_large_write_waits_until_every_member_has_memory_for_it() {
    for node in route(A).members {
        let mut fleet = with_room_for_one_large_write();
        (fleet.stall_jobs, fleet.stall_files) = (true, [node].into());
        fleet.fill(A, DB, 1500);
        let second = fleet.send_sql(A, DB, request(&insert(1500)));
        fleet.wait(5.0);
        assert!(!fleet.is_answered(second));
        fleet.stall_jobs = false;
        must_succeed(&mut fleet, second);
    }
}

#[test]
fn a_large_write_does_without_a_member_that_is_down() {
    let mut fleet = with_room_for_one_large_write();
    let leader = fleet.leader(A);
    fleet.crash(route(A).members.into_iter().find(|it| *it != leader).unwrap());
    (0..3).for_each(|_| fleet.fill(A, DB, 1500));
}
