//! Transactions that are too large for memory, with something going wrong at each step.

use crate::fleet::*;
use crate::large_upgrades::{BACKFILL, LARGE, ROWS, SUM, crash, fill, large, until_parts_are_sent};
use crate::serving::publish;
use tidewater_edge::CallId;
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::record::Event;
use tidewater_model::sql::{Access, SqlRequest};
use tidewater_model::{AppId, Code, DbId};
use tidewater_replication::Disk;

fn commit() -> SqlRequest {
    SqlRequest { idempotency_key: Some("large".into()), ..request("COMMIT") }
}

/// Changes every row in a large transaction, and sends its commit.
fn send_large_write(fleet: &mut Fleet, db: DbId) -> CallId {
    let (access, mut session) = (Access::LargeLoad, Default::default());
    for sql in ["BEGIN", BACKFILL] {
        let request = SqlRequest { access, session, close: false, ..request(sql) };
        session = sql_reply(fleet.run(A, db, request)).session;
    }
    fleet.send_sql(A, db, SqlRequest { access, session, ..commit() })
}

/// Whether the write is there: at every member and the lake, wholly and once, as its key also says.
fn is_applied(fleet: &mut Fleet, db: DbId) -> bool {
    let is_applied = rows(&sql_reply(fleet.run(A, db, commit()))).is_ok();
    assert_eq!(fleet.sql(A, db, SUM), [[(ROWS * i64::from(is_applied)).into()]]);
    assert_eq!(fleet.sql(A, db, "PRAGMA integrity_check"), [["ok".into()]]);
    fleet.check_members(A, db);
    fleet.check_lake(A, db);
    let records = fleet.lake.records[&db].iter();
    let parts = records.filter(|it| matches!(it.event, Event::LargeWrite { .. }));
    let changes = parts.flat_map(|it| it.event.parts()).map(|part| {
        let part = &fleet.lake.parts[usize::from_le_bytes(part[..].try_into().unwrap())];
        part.record.changes.iter().count() as i64
    });
    assert_eq!(changes.sum::<i64>(), ROWS * i64::from(is_applied));
    is_applied
}

#[test]
fn p4_a_crash_at_any_moment_leaves_all_of_a_large_write_or_none() {
    let mut seen = Vec::new();
    for tenths in (1..80).step_by(5) {
        let (mut fleet, _) = large();
        let write = send_large_write(&mut fleet, LARGE);
        fleet.wait(f64::from(tenths) / 10.0);
        let is_acknowledged = fleet.is_answered(write);
        crash(&mut fleet, tenths % 2 == 0);
        seen.push(is_applied(&mut fleet, LARGE));
        assert!(seen.ends_with(&[true]) || !is_acknowledged);
    }
    seen.dedup();
    assert_eq!(seen, [false, true]);
}

#[test]
fn large_writes_of_one_group_take_turns_and_leave_no_files() {
    let (mut fleet, _) = large();
    let db = DbId(12);
    let new =
        NewDatabase { db, name: "second".into(), app: Some(AppId(1)), hidden: false, floor: None };
    fleet.call(A, GroupCall::Create(vec![new])).unwrap();
    fill(&mut fleet, db);
    let writes = [LARGE, db].map(|db| send_large_write(&mut fleet, db));
    assert_eq!(fleet.sql(A, db, SUM), [[0.into()]]);
    writes.into_iter().for_each(|write| _ = rows(&sql_reply(fleet.reply(write))).unwrap());
    assert!(is_applied(&mut fleet, LARGE) && is_applied(&mut fleet, db));
    for disk in fleet.disks.values() {
        assert!(disk.list(&format!("groups/{A}/scratch")).unwrap().is_empty());
    }
}

#[test]
fn a_large_write_is_rolled_back_without_the_lake_or_if_its_app_is_locked_meanwhile() {
    let (mut fleet, _) = large();
    fleet.lake.down = true;
    let write = send_large_write(&mut fleet, LARGE);
    assert_eq!(code(&fleet.reply(write)), Some(Code::Unavailable));
    fleet.lake.down = false;
    assert!(!is_applied(&mut fleet, LARGE));

    let (mut fleet, mut versions) = large();
    let write = send_large_write(&mut fleet, LARGE);
    until_parts_are_sent(&mut fleet);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD more", true);
    assert_eq!(code(&fleet.reply(write)), Some(Code::Unavailable));
    assert!(!is_applied(&mut fleet, LARGE));
}

#[test]
fn a_large_write_whose_leader_steps_down_is_answered() {
    let (mut fleet, _) = large();
    let leader = fleet.leader(A);
    let write = send_large_write(&mut fleet, LARGE);
    until_parts_are_sent(&mut fleet);
    // A leader that is still wanted would finish the write first.
    let others = route(A).members.into_iter().filter(|node| *node != leader);
    fleet.call(A, GroupCall::SetMembers(others.collect(), None)).unwrap();
    fleet.until("the leader changes", |fleet| fleet.leader(A) != leader);
    assert!(fleet.is_answered(write));
    assert_eq!(code(&fleet.reply(write)), Some(Code::OutcomeUnknown));
    fleet.call(A, GroupCall::SetMembers(route(A).members, None)).unwrap();
    assert!(!is_applied(&mut fleet, LARGE));
}

#[test]
fn a_leader_that_could_stay_finishes_a_large_write_before_it_hands_over() {
    let (mut fleet, _) = large();
    let leader = fleet.leader(A);
    let write = send_large_write(&mut fleet, LARGE);
    until_parts_are_sent(&mut fleet);
    fleet.lead_from(A, route(A).members.into_iter().find(|node| *node != leader).unwrap());
    rows(&sql_reply(fleet.reply(write))).unwrap();
    assert!(is_applied(&mut fleet, LARGE));
}
