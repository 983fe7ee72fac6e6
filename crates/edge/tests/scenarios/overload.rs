//! A leader that gets more calls than it can run.

use crate::fleet::{A, DB, Fleet, request, sql_reply};
use tidewater_edge::{CallId, Reply};
use tidewater_model::DbId;
use tidewater_model::home::{GroupCall, Refusal, is_overloaded};
use tidewater_model::sql::SqlRequest;

const LIGHT: DbId = DbId(11);
const COUNT: &str = "SELECT count(*) FROM t";
const INSERT: &str = "INSERT INTO t (body) VALUES (1)";

/// Its leader begins six calls in each step of 5 ms, or two during an overload.
fn fleet() -> Fleet {
    let mut fleet =
        Fleet::with(|config| (config.burst_calls, config.overload.flood_calls) = (6, 90));
    fleet.create(A, LIGHT);
    fleet
}

fn queue(fleet: &mut Fleet, db: DbId, request: SqlRequest) -> CallId {
    fleet.queue(A, GroupCall::Sql { db, request, witness: None })
}

/// Offers three times what the leader can run.
fn flood(fleet: &mut Fleet, steps: usize, sql: &str) -> Vec<CallId> {
    let step = |_| {
        let calls = [(); 18].map(|()| queue(fleet, DB, request(sql)));
        fleet.step();
        calls
    };
    (0..steps).flat_map(step).collect()
}

fn is_shed(reply: &Reply) -> bool {
    matches!(reply, Err(Refusal::Failed(error)) if is_overloaded(error))
}

#[test]
fn an_overloaded_leader_runs_all_that_it_can_and_keeps_no_backlog() {
    let mut fleet = fleet();
    let calls = flood(&mut fleet, 400, INSERT);
    fleet.wait(0.2);
    assert!(calls.iter().all(|call| fleet.is_answered(*call)));
    let (shed, run): (Vec<_>, Vec<_>) = calls.iter().map(|it| fleet.reply(*it)).partition(is_shed);
    assert!(run.iter().all(Result::is_ok) && run.len() >= 2 * 400 && shed.len() > run.len());
    assert_eq!(fleet.contents(A, DB).len(), run.len());
}

#[test]
fn an_overload_holds_up_no_light_database_open_transaction_or_call_of_the_cluster() {
    let mut fleet = fleet();
    let begin = SqlRequest { close: false, ..request("BEGIN IMMEDIATE") };
    let session = sql_reply(fleet.run(A, DB, begin)).session;
    flood(&mut fleet, 200, COUNT);
    let calls = [
        queue(&mut fleet, LIGHT, request(COUNT)),
        queue(&mut fleet, DB, SqlRequest { session, ..request("COMMIT") }),
        fleet.queue(A, GroupCall::Describe(DB)),
    ];
    flood(&mut fleet, 8, COUNT);
    for call in calls {
        assert!(fleet.is_answered(call));
        fleet.reply(call).unwrap();
    }
}

#[test]
fn a_keyed_write_whose_repeat_is_shed_still_has_its_first_reply() {
    let mut fleet = fleet();
    let keyed = SqlRequest { idempotency_key: Some("k".into()), ..request(INSERT) };
    let first = sql_reply(fleet.run(A, DB, keyed.clone()));
    flood(&mut fleet, 100, COUNT);
    let repeat = queue(&mut fleet, DB, keyed.clone());
    flood(&mut fleet, 100, COUNT);
    assert!(is_shed(&fleet.reply(repeat)));
    assert_eq!(sql_reply(fleet.run(A, DB, keyed)).results, first.results);
    assert_eq!(fleet.contents(A, DB).len(), 1);
}

#[test]
fn a_crowd_that_comes_at_once_is_served_to_the_last() {
    let mut fleet = fleet();
    let calls = Vec::from_iter((0..1800).map(|_| queue(&mut fleet, DB, request(COUNT))));
    assert!(calls.into_iter().all(|call| fleet.reply(call).is_ok()));
}

#[test]
fn costly_calls_leave_no_backlog_either() {
    let costly = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 2000) \
                  SELECT sum(i) FROM n";
    let (mut fleet, mut calls) =
        (Fleet::with(|config| config.overload.flood_calls = 90), Vec::new());
    for _ in 0..60 {
        calls.extend([(); 40].map(|()| queue(&mut fleet, DB, request(costly))));
        fleet.step();
    }
    fleet.wait(0.2);
    assert!(calls.iter().all(|call| fleet.is_answered(*call)));
    assert!(calls.into_iter().any(|call| is_shed(&fleet.reply(call))));
}
