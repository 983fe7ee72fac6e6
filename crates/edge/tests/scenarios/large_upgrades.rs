//! Upgrades that are too large for memory, with something going wrong at each step.

use crate::fleet::*;
use crate::serving::{next_version, publish, with_app, within};
use std::sync::Arc;
use tidewater_edge::Reply;
use tidewater_model::changes::Key;
use tidewater_model::home::{DatabaseInfo, GroupCall, GroupReply, NewDatabase, Refusal};
use tidewater_model::record::Event;
use tidewater_model::sql::SqlRequest;
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Epoch, GroupId, NodeId, Value, Version};
use tidewater_replication::Disk;

pub const LARGE: DbId = DbId(11);
pub const ROWS: i64 = 2000;
/// Done twice, or to only some rows, it gives another sum.
pub const BACKFILL: &str = "UPDATE t SET n = n + 1";
pub const SUM: &str = "SELECT sum(n - id) FROM t";

/// A megabyte at version 2, where an upgrade may change 64 KiB in memory.
pub fn large() -> (Fleet, Vec<Arc<StoredVersion>>) {
    let mut fleet = Fleet::with(|config| config.upgrade_bytes = 64 << 10);
    let mut versions = with_app(&mut fleet, LARGE);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD body BLOB", false);
    fill(&mut fleet, LARGE);
    (fleet, versions)
}

pub fn fill(fleet: &mut Fleet, db: DbId) {
    fleet.fill(A, db, ROWS as u32);
    fleet.sql(A, db, "UPDATE t SET n = id");
    fleet.check_lake(A, db);
}

pub fn describe(fleet: &mut Fleet, group: GroupId, db: DbId) -> DatabaseInfo {
    match fleet.call(group, GroupCall::Describe(db)) {
        Ok(GroupReply::Databases(mut found)) => found.remove(0),
        other => panic!("{other:?}"),
    }
}

pub fn as_version(fleet: &mut Fleet, version: u32, sql: &str) -> Reply {
    fleet.run(A, LARGE, SqlRequest { version: Some(Version(version)), ..request(sql) })
}

pub fn value(reply: Reply) -> Value {
    rows(&sql_reply(reply)).unwrap().remove(0).remove(0)
}

fn packed_bytes(fleet: &Fleet, node: NodeId) -> u64 {
    crate::packs::bytes_in(fleet, node, "packs")
}

pub fn until_parts_are_sent(fleet: &mut Fleet) {
    fleet.until("some rows are at the lake", |fleet| fleet.lake.parts.len() > 20);
}

/// Crashes and starts the whole group, or else its leader.
pub fn crash(fleet: &mut Fleet, is_whole_group: bool) {
    if is_whole_group {
        return fleet.restart_group(A);
    }
    let leader = fleet.leader(A);
    fleet.crash(leader);
    fleet.leader(A);
    fleet.start(leader);
}

fn until_pages_are_written(fleet: &mut Fleet) {
    let leader = fleet.leader(A);
    until_parts_are_sent(fleet);
    let before = packed_bytes(fleet, leader);
    fleet
        .until("the new file is begun", |fleet| packed_bytes(fleet, leader) > before + (200 << 10));
    assert_eq!(describe(fleet, A, LARGE).version, Version(2));
}

/// Waits for the backfill, which must reach every member and the lake wholly and once.
fn check_backfilled(fleet: &mut Fleet, group: GroupId, db: DbId) {
    fleet.until("it is upgraded", |fleet| describe(fleet, group, db).version == Version(3));
    assert_eq!(fleet.sql(group, db, SUM), [[ROWS.into()]]);
    assert_eq!(fleet.sql(group, db, "PRAGMA integrity_check"), [["ok".into()]]);
    assert_eq!(describe(fleet, group, db).failed_upgrade, None);
    fleet.check_members(group, db);
    fleet.check_lake(group, db);

    let mut upgrades = fleet.lake.records[&db].iter().filter(|it| it.version == Version(3));
    let record = upgrades.next().unwrap();
    let Event::LargeUpgrade { parts } = &record.event else { panic!("{:?}", record.event) };
    let mut next = 1;
    for part in parts {
        let part = &fleet.lake.parts[usize::from_le_bytes(part[..].try_into().unwrap())];
        assert_eq!((part.record.db, part.record.lsn), (db, record.lsn));
        assert_eq!(i64::from(part.first_sequence), next - 1);
        for change in part.record.changes.iter() {
            let n = change.row.fields().nth(1).unwrap().1.to_value();
            assert_eq!((change.key, n), (Key::Rowid(next), (next + 1).into()));
            next += 1;
        }
    }
    assert_eq!(next - 1, ROWS);
}

#[test]
fn a_large_upgrade_holds_up_only_its_own_writers_and_leaves_no_files() {
    let (mut fleet, mut versions) = large();
    publish(&mut fleet, &mut versions, BACKFILL, false);
    until_parts_are_sent(&mut fleet);
    let write = fleet.send_sql(A, LARGE, request("UPDATE t SET body = 'late' WHERE id = 1"));
    let mut rounds = 0;
    while !fleet.is_answered(write) {
        let began = fleet.now().steady;
        fleet.fill(A, DB, 1);
        assert!((fleet.now().steady - began).as_millis() <= 50, "a neighbour waited");
        let sum = value(as_version(&mut fleet, 2, SUM));
        assert!(sum == 0.into() || sum == ROWS.into(), "a read saw half of it: {sum:?}");
        rounds += 1;
    }
    assert!(rounds > 10);
    rows(&sql_reply(fleet.reply(write))).unwrap();
    check_backfilled(&mut fleet, A, LARGE);

    fleet.wait(8.0);
    for node in route(A).members {
        let size = describe(&mut fleet, A, LARGE).size_bytes;
        assert!(packed_bytes(&fleet, node) < size + size / 2, "the old pages stay");
        assert!(fleet.disks[&node].list(&format!("groups/{A}/scratch")).unwrap().is_empty());
    }
    fleet.restart_group(A);
    assert_eq!(fleet.sql(A, LARGE, "SELECT body FROM t WHERE id = 1"), [["late".into()]]);
}

#[test]
fn p4_a_crash_at_any_moment_leaves_all_of_a_large_upgrade_or_none() {
    let mut seen = Vec::new();
    for tenths in (1..80).step_by(5) {
        let (mut fleet, mut versions) = large();
        publish(&mut fleet, &mut versions, BACKFILL, false);
        fleet.wait(f64::from(tenths) / 10.0);
        crash(&mut fleet, tenths % 2 == 0);
        seen.push(value(as_version(&mut fleet, 2, SUM)));
        check_backfilled(&mut fleet, A, LARGE);
    }
    seen.dedup();
    assert_eq!(seen, [0.into(), ROWS.into()]);
}

#[test]
fn a_member_that_is_copied_in_the_middle_gets_the_new_file() {
    let (mut fleet, mut versions) = large();
    let leader = fleet.leader(A);
    let lagging = route(A).members.into_iter().find(|node| *node != leader).unwrap();
    fleet.crash(lagging);
    publish(&mut fleet, &mut versions, BACKFILL, false);
    until_pages_are_written(&mut fleet);
    fleet.start(lagging);
    check_backfilled(&mut fleet, A, LARGE);
}

#[test]
fn a_move_in_the_middle_takes_the_upgraded_database() {
    for until in [until_parts_are_sent, until_pages_are_written] {
        let (mut fleet, mut versions) = large();
        publish(&mut fleet, &mut versions, BACKFILL, false);
        until(&mut fleet);
        let moved =
            fleet.call(A, GroupCall::Move { databases: vec![(LARGE, Epoch(1))], target: route(B) });
        assert!(matches!(&moved, Ok(GroupReply::Moved(it)) if it[0].1.is_ok()), "{moved:?}");
        assert_eq!(describe(&mut fleet, B, LARGE).version, Version(3));
        check_backfilled(&mut fleet, B, LARGE);
    }
}

#[test]
fn a_failure_at_the_last_row_leaves_the_database_serving_until_it_is_mended() {
    let (mut fleet, mut versions) = large();
    fleet.sql(A, LARGE, &format!("UPDATE t SET n = NULL WHERE id = {ROWS}"));
    let fails = "UPDATE t SET n = ifnull(n + 1, abs(-9223372036854775807 - 1 + id - id))";
    publish(&mut fleet, &mut versions, fails, false);
    fleet.until("it fails", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    let failure = describe(&mut fleet, A, LARGE).failed_upgrade.unwrap();
    assert_eq!(failure, (Version(3), "line 1: integer overflow".into()));
    assert_eq!(code(&as_version(&mut fleet, 3, SUM)), Some(Code::Conflict));
    assert_eq!(value(as_version(&mut fleet, 2, SUM)), 0.into());

    let failed = describe(&mut fleet, A, LARGE);
    assert_eq!(failed.upgrade_failed_at, Some(failed.position.lsn));

    // Writes make it try again. However long that takes, they don't wait for it.
    fleet.stall_jobs = true;
    for _ in 0..10 {
        fleet.wait(0.5);
        rows(&sql_reply(as_version(&mut fleet, 2, "UPDATE t SET body = random() WHERE id = 1")))
            .unwrap();
    }
    assert_eq!(describe(&mut fleet, A, LARGE).upgrade_failed_at, None);
    fleet.stall_jobs = false;
    fleet.until("a try has seen the last write", |fleet| {
        let info = describe(fleet, A, LARGE);
        info.upgrade_failed_at == Some(info.position.lsn)
    });
    assert!(fleet.lake.parts.is_empty());
    fleet.sql(A, LARGE, &format!("UPDATE t SET n = id WHERE id = {ROWS}"));
    check_backfilled(&mut fleet, A, LARGE);
}

fn check_old_writers_are_not_held(fleet: &mut Fleet) {
    for _ in 0..60 {
        let write = request("UPDATE t SET body = random() WHERE id = 1");
        let write = fleet.send_sql(A, LARGE, SqlRequest { version: Some(Version(2)), ..write });
        fleet.wait(0.5);
        assert!(fleet.is_answered(write));
        rows(&sql_reply(fleet.reply(write))).unwrap();
    }
}

#[test]
fn p9_without_the_lake_a_backfill_is_put_off_and_an_index_is_not() {
    let (mut fleet, mut versions) = large();
    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, BACKFILL, false);
    fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    assert!(describe(&mut fleet, A, LARGE).failed_upgrade.unwrap().1.contains("the lake"));
    rows(&sql_reply(as_version(&mut fleet, 2, "UPDATE t SET body = 'x' WHERE id = 1"))).unwrap();
    // Once the outage is plain, it no longer holds the writers to try.
    fleet.wait(40.0);
    check_old_writers_are_not_held(&mut fleet);
    fleet.lake.down = false;
    check_backfilled(&mut fleet, A, LARGE);

    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, "CREATE INDEX by_body ON t (body)", false);
    let indexed = "SELECT count(*) FROM t INDEXED BY by_body WHERE body NOTNULL";
    assert_eq!(value(as_version(&mut fleet, 4, indexed)), ROWS.into());
}

/// Asks for version 3 as a client would, for as long as it is told to try again.
fn read_newest(fleet: &mut Fleet) -> Value {
    for _ in 0..60 {
        match as_version(fleet, 3, SUM) {
            reply if code(&reply) == Some(Code::Unavailable) => fleet.wait(0.5),
            reply => return value(reply),
        }
    }
    panic!("reads of the new version have stopped");
}

#[test]
fn p9_a_backfill_that_a_read_needs_waits_for_the_lake_in_the_buffer() {
    type Outage = fn(&mut Fleet, &mut Vec<Arc<StoredVersion>>);
    let outages: [Outage; 3] = [
        |fleet, versions| {
            fleet.lake.down = true;
            publish(fleet, versions, BACKFILL, false);
        },
        // It has long been put off.
        |fleet, versions| {
            fleet.lake.down = true;
            fleet.fill(A, DB, 1);
            publish(fleet, versions, BACKFILL, false);
            fleet.wait(40.0);
        },
        // The lake has some of its parts.
        |fleet, versions| {
            publish(fleet, versions, BACKFILL, false);
            until_parts_are_sent(fleet);
            fleet.lake.down = true;
        },
    ];
    for (outage, home) in outages.into_iter().flat_map(|outage| [(outage, A), (outage, B)]) {
        let (mut fleet, mut versions) = large();
        outage(&mut fleet, &mut versions);
        assert_eq!(read_newest(&mut fleet), ROWS.into());
        fleet.sql(A, LARGE, "UPDATE t SET body = 'later' WHERE id = 1");
        fleet.restart_group(A);
        if home == B {
            let databases = vec![(LARGE, Epoch(1))];
            fleet.call(A, GroupCall::Move { databases, target: route(B) }).unwrap();
            route(A).members.into_iter().for_each(|node| fleet.crash(node));
        }
        fleet.lake.down = false;
        check_backfilled(&mut fleet, home, LARGE);
        assert!(!fleet.lake.buffered_parts.is_empty());
    }
}

#[test]
fn a_reseed_neither_misses_nor_drops_the_parts_that_wait_in_the_buffer() {
    use tidewater_model::mend::{Mend, Mended, Rejoin};
    let (mut fleet, mut versions) = large();
    fleet.check_lake(A, LARGE);
    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, BACKFILL, false);
    assert_eq!(read_newest(&mut fleet), ROWS.into());
    let mut mend = |what| fleet.call(A, GroupCall::Mend(what)).unwrap();
    let GroupReply::Mended(Mended::Buffered(buffered)) = mend(Mend::Buffered) else { panic!() };
    let [upgrade] = &buffered.with_parts[..] else { panic!("{buffered:?}") };
    assert!(!upgrade.event.has_stand_ins());

    mend(Mend::Halt);
    let (time, kept) = (upgrade.time, vec![(LARGE, upgrade.time)]);
    mend(Mend::Rejoin(Rejoin { heard: <_>::default(), time, kept, stubs: Vec::new() }));
    fleet.lake.down = false;
    check_backfilled(&mut fleet, A, LARGE);
}

#[test]
fn p4_a_crash_while_a_backfill_is_buffered_leaves_all_of_it_or_none() {
    for tenths in (1..120).step_by(13) {
        let (mut fleet, mut versions) = large();
        fleet.lake.down = true;
        fleet.wait(4.0);
        publish(&mut fleet, &mut versions, BACKFILL, false);
        fleet.send_sql(A, LARGE, SqlRequest { version: Some(Version(3)), ..request(SUM) });
        fleet.wait(f64::from(tenths) / 10.0);
        crash(&mut fleet, tenths % 2 == 0);
        assert_eq!(read_newest(&mut fleet), ROWS.into());
        fleet.lake.down = false;
        check_backfilled(&mut fleet, A, LARGE);
        let leader = fleet.leader(A);
        fleet.until("the buffer is empty", |fleet| {
            fleet.core(leader).node_call(tidewater_model::home::NodeCall::Status).buffer_bytes == 0
        });
    }
}

pub fn larger_than_the_buffer() -> (Fleet, Vec<Arc<StoredVersion>>) {
    let mut fleet =
        Fleet::with(|config| (config.upgrade_bytes, config.buffer_bytes) = (64 << 10, 1 << 20));
    let mut versions = with_app(&mut fleet, LARGE);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD body BLOB", false);
    for _ in 0..4 {
        fleet.fill(A, LARGE, ROWS as u32 / 4);
        fleet.sql(A, LARGE, "UPDATE t SET n = id WHERE n IS NULL");
        fleet.wait(2.0);
    }
    (fleet, versions)
}

#[test]
fn p9_a_backfill_that_does_not_fit_the_buffer_takes_none_of_it_and_holds_no_writer_again() {
    let (mut fleet, mut versions) = larger_than_the_buffer();
    fleet.lake.down = true;
    fleet.fill(A, DB, 1);
    publish(&mut fleet, &mut versions, BACKFILL, false);
    while fleet.now().steady.as_secs() < 60 {
        assert_eq!(code(&as_version(&mut fleet, 3, SUM)), Some(Code::Unavailable));
        let write = request("UPDATE t SET body = random() WHERE id = 1");
        assert_eq!(code(&fleet.run(A, LARGE, write)), Some(Code::Unavailable));
        fleet.wait(0.5);
    }
    check_old_writers_are_not_held(&mut fleet);
    fleet.lake.down = false;
    check_backfilled(&mut fleet, A, LARGE);
    assert!(fleet.lake.buffered_parts.is_empty());
}

/// In an outage, the database is on version 2, and versions 3 and 4 come before any request does.
/// The backfill in one of them doesn't fit the buffer.
fn put_off_across(third: &str, fourth: &str) -> Fleet {
    let (mut fleet, mut versions) = larger_than_the_buffer();
    fleet.lake.down = true;
    fleet.fill(A, DB, 1);
    versions.push(next_version(&versions, third, false));
    publish(&mut fleet, &mut versions, fourth, false);
    fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    assert_eq!(describe(&mut fleet, A, LARGE).version, Version(2));
    fleet
}

fn check_reaches_version_4(fleet: &mut Fleet, sum: i64) {
    fleet.lake.down = false;
    fleet.until("it is upgraded", |fleet| describe(fleet, A, LARGE).version == Version(4));
    assert_eq!(fleet.sql(A, LARGE, SUM), [[sum.into()]]);
    assert_eq!(describe(fleet, A, LARGE).failed_upgrade, None);
    fleet.check_members(A, LARGE);
    fleet.check_lake(A, LARGE);
}

#[test]
fn p9_a_version_before_the_one_that_is_put_off_is_served() {
    for (has_new_leader, is_full) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut fleet = put_off_across("UPDATE t SET n = n + 7 WHERE id = 1", BACKFILL);
        while is_full && rows(&sql_reply(fleet.run(A, DB, request(&insert(10))))).is_ok() {}
        if has_new_leader {
            crash(&mut fleet, false);
        }
        assert_eq!(value(as_version(&mut fleet, 3, SUM)), 7.into());
        assert_eq!(describe(&mut fleet, A, LARGE).failed_upgrade.unwrap().0, Version(4));
        assert_eq!(code(&as_version(&mut fleet, 4, SUM)), Some(Code::Unavailable));
        assert_eq!(code(&fleet.run(A, LARGE, request(SUM))), Some(Code::Unavailable));
        check_reaches_version_4(&mut fleet, ROWS + 7);
    }
}

#[test]
fn p9_a_version_that_is_itself_too_large_is_refused_and_holds_no_writer() {
    let mut fleet = put_off_across(BACKFILL, "ALTER TABLE t ADD note");
    while fleet.now().steady.as_secs() < 60 {
        assert_eq!(code(&as_version(&mut fleet, 3, SUM)), Some(Code::Unavailable));
        fleet.wait(0.5);
    }
    // No further try at it would end.
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    let read = fleet.send_sql(A, LARGE, SqlRequest { version: Some(Version(3)), ..request(SUM) });
    check_old_writers_are_not_held(&mut fleet);
    fleet.stall_jobs = false;
    assert_eq!(code(&fleet.reply(read)), Some(Code::Unavailable));
    check_reaches_version_4(&mut fleet, ROWS);
}

/// Most of a backfill that takes half of the buffer is in there, as the lake is away.
fn half_buffered() -> Fleet {
    let mut fleet =
        Fleet::with(|config| (config.upgrade_bytes, config.buffer_bytes) = (64 << 10, 2 << 20));
    let mut versions = with_app(&mut fleet, LARGE);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD body BLOB", false);
    for _ in 0..4 {
        fleet.fill(A, LARGE, ROWS as u32 / 4);
        fleet.sql(A, LARGE, "UPDATE t SET n = id WHERE n IS NULL");
        fleet.wait(5.0);
    }
    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, BACKFILL, false);
    until_mostly_buffered(&mut fleet);
    fleet
}

fn until_mostly_buffered(fleet: &mut Fleet) {
    fleet.send_sql(A, LARGE, SqlRequest { version: Some(Version(3)), ..request(SUM) });
    let leader = fleet.leader(A);
    fleet.until("most of its parts are buffered", |fleet| fleet.buffered(leader) > 900_000);
}

/// Each member has one try's parts, and the lake gets no others.
fn check_buffered_once(fleet: &mut Fleet, home: GroupId) {
    fleet.wait(8.0);
    for node in route(home).members {
        assert!((1_000_000..1_200_000).contains(&fleet.buffered(node)), "{}", fleet.buffered(node));
    }
    fleet.lake.down = false;
    check_backfilled(fleet, home, LARGE);
    let named = fleet.lake.records[&LARGE].iter().map(|it| it.event.parts().len()).sum::<usize>();
    assert_eq!(fleet.lake.buffered_parts.len(), named);
    for node in [A, B].into_iter().flat_map(|group| route(group).members) {
        fleet.until("the buffer is empty", |fleet| fleet.buffered(node) == 0);
    }
}

#[test]
fn p9_the_parts_of_a_try_that_a_failover_cut_short_leave_room_for_the_next() {
    for is_whole_group in [false, true] {
        let mut fleet = half_buffered();
        crash(&mut fleet, is_whole_group);
        assert_eq!(read_newest(&mut fleet), ROWS.into());
        check_buffered_once(&mut fleet, A);
    }
}

#[test]
fn p9_tries_that_are_cut_short_again_and_again_leave_nothing_in_the_buffer_or_the_spool() {
    let mut fleet = half_buffered();
    for round in 0..4 {
        crash(&mut fleet, round == 2);
        fleet.fill(A, DB, 1);
        fleet.wait(20.0);
        // What was dropped stays so when it is read from a checkpoint.
        if round % 2 == 1 {
            fleet.restart_group(A);
            fleet.wait(4.0);
        }
        for node in route(A).members {
            assert!(fleet.buffered(node) < 50_000, "node {node} holds {}", fleet.buffered(node));
            assert!(crate::packs::bytes_in(&fleet, node, "spool") < 50_000);
        }
        until_mostly_buffered(&mut fleet);
    }
    assert_eq!(read_newest(&mut fleet), ROWS.into());
    check_buffered_once(&mut fleet, A);
    fleet.check_lake(A, DB);
}

#[test]
fn p9_a_try_that_runs_out_of_room_gives_it_back_and_waits_until_all_of_it_fits() {
    let mut fleet = half_buffered();
    fleet.fill(A, DB, 1500);
    fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    fleet.wait(1.0);
    let leader = fleet.leader(A);
    for _ in 0..60 {
        assert_eq!(code(&as_version(&mut fleet, 3, SUM)), Some(Code::Unavailable));
        assert!(fleet.buffered(leader) < 800_000, "{}", fleet.buffered(leader));
        fleet.wait(1.0);
    }
    fleet.lake.down = false;
    check_backfilled(&mut fleet, A, LARGE);
    assert!(fleet.lake.buffered_parts.is_empty());
}

#[test]
fn a_member_is_copied_and_repaired_around_the_parts_that_were_dropped() {
    let mut fleet = half_buffered();
    let emptied = fleet.leader(A);
    fleet.crash(emptied);
    assert_eq!(read_newest(&mut fleet), ROWS.into());
    fleet.wait(8.0);
    fleet.disks.insert(emptied, Default::default());
    fleet.start(emptied);
    fleet.wait(15.0);
    fleet.lead_from(A, emptied);
    let disk = fleet.disks[&emptied].clone();
    crate::storage::files(&fleet, emptied, "spool").iter().for_each(|path| disk.spoil_at(path, 20));
    check_buffered_once(&mut fleet, A);
}

#[test]
fn p9_a_move_takes_no_parts_of_a_try_that_comes_to_nothing() {
    let mut fleet = half_buffered();
    let move_to = |target| GroupCall::Move {
        databases: vec![(LARGE, Epoch(u32::MAX))],
        target: route(target),
    };
    fleet.send(A, move_to(B));
    fleet.wait(0.1);
    crash(&mut fleet, false);
    assert_eq!(read_newest(&mut fleet), ROWS.into());
    for (source, target) in [(A, B), (B, A), (A, B)] {
        let moved = fleet.call(source, move_to(target));
        assert!(matches!(&moved, Ok(GroupReply::Moved(it)) if it[0].1.is_ok()), "{moved:?}");
    }
    check_buffered_once(&mut fleet, B);
}

#[test]
fn p9_an_upgrade_that_was_put_off_is_no_conflict_for_the_next_leader_or_home() {
    for (pause, is_full, moves) in [0.0, 0.02, 0.1, 0.3]
        .into_iter()
        .flat_map(|it| [(it, false, false), (it, true, false), (it, false, true)])
    {
        let mut fleet =
            Fleet::with(|config| (config.upgrade_bytes, config.buffer_bytes) = (64 << 10, 4 << 20));
        let mut versions = with_app(&mut fleet, LARGE);
        publish(&mut fleet, &mut versions, "ALTER TABLE t ADD body BLOB", false);
        fill(&mut fleet, LARGE);
        fleet.lake.down = true;
        publish(&mut fleet, &mut versions, BACKFILL, false);
        fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
        if is_full {
            while rows(&sql_reply(fleet.run(A, DB, request(&insert(100))))).is_ok() {}
        }
        let home = if moves { B } else { A };
        if moves {
            let databases = vec![(LARGE, Epoch(1))];
            fleet.call(A, GroupCall::Move { databases, target: route(B) }).unwrap();
        } else {
            crash(&mut fleet, false);
        }
        fleet.wait(pause);
        let is_read = (0..400).any(|_| {
            let reply =
                fleet.run(home, LARGE, SqlRequest { version: Some(Version(3)), ..request(SUM) });
            fleet.wait(0.1);
            code(&reply) != Some(Code::Unavailable) && {
                assert_eq!(value(reply), ROWS.into());
                true
            }
        });
        assert_eq!(is_read, !is_full);
    }
}

#[test]
fn p9_nor_is_it_while_the_next_leader_finds_out_that_it_is_large() {
    let (mut fleet, mut versions) = large();
    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, BACKFILL, false);
    fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    crash(&mut fleet, false);
    fleet.wait(1.0);
    let read = fleet.send_sql(A, LARGE, SqlRequest { version: Some(Version(3)), ..request(SUM) });
    fleet.wait(1.0);
    fleet.stall_jobs = false;
    let reply = fleet.reply(read);
    assert_eq!(code(&reply), Some(Code::Unavailable), "{reply:?}");
    assert_eq!(read_newest(&mut fleet), ROWS.into());
}

/// Sets a row's `n` while the backfill is put off, and gives it as it is afterwards.
fn written_while_put_off(version: Option<Version>, has_new_leader: bool) -> Value {
    let (mut fleet, mut versions) = large();
    fleet.lake.down = true;
    publish(&mut fleet, &mut versions, BACKFILL, false);
    fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
    if has_new_leader {
        crash(&mut fleet, false);
    }
    let write = SqlRequest { version, ..request("UPDATE t SET n = 500 WHERE id = 1") };
    fleet.until("the write is taken", |fleet| code(&fleet.run(A, LARGE, write.clone())).is_none());
    fleet.lake.down = false;
    fleet.until("it is upgraded", |fleet| describe(fleet, A, LARGE).version == Version(3));
    value(as_version(&mut fleet, 3, "SELECT n FROM t WHERE id = 1"))
}

#[test]
fn a_write_that_names_no_version_comes_after_an_upgrade_that_is_put_off() {
    for has_new_leader in [false, true] {
        assert_eq!(written_while_put_off(None, has_new_leader), 500.into());
    }
}

#[test]
fn an_older_clients_write_comes_after_an_upgrade_that_is_put_off() {
    for has_new_leader in [false, true] {
        assert_eq!(written_while_put_off(Some(Version(2)), has_new_leader), 500.into());
    }
}

#[test]
fn only_the_writes_that_commute_with_an_upgrade_go_ahead_of_it() {
    let (mut fleet, mut versions) = large();
    let more = "ALTER TABLE t RENAME body TO content;
        CREATE TABLE notes(text); CREATE TABLE bumps(id); CREATE TABLE codes(code, label);
        CREATE TRIGGER bump AFTER INSERT ON bumps BEGIN UPDATE t SET n = 0 WHERE id = NEW.id; END";
    publish(&mut fleet, &mut versions, more, false);
    fleet.sql(A, LARGE, "INSERT INTO codes VALUES (1, 'a')");
    // Only a lack of disk keeps it put off once a request has asked for it.
    let leader = fleet.leader(A);
    let disk = fleet.disks[&leader].clone();
    fleet.wait(8.0);
    disk.set_capacity(Some(disk.used_bytes() + (7 << 19)));
    fleet.wait(2.0);
    let release = format!("{BACKFILL}; CREATE UNIQUE INDEX one ON codes(code)");
    publish(&mut fleet, &mut versions, &release, false);
    assert_eq!(code(&as_version(&mut fleet, 4, SUM)), Some(Code::Unavailable));
    for (sql, commutes) in [
        ("INSERT INTO notes VALUES ('a')", true),
        ("UPDATE t SET content = 'b' WHERE id = 1", true),
        ("UPDATE codes SET label = 'c'", true),
        ("UPDATE t SET content = n WHERE id = 1", false),
        ("INSERT INTO t(n) VALUES (1)", false),
        ("DELETE FROM t WHERE id = 1", false),
        ("INSERT INTO bumps VALUES (1)", false),
        ("INSERT INTO notes SELECT 1 FROM t JOIN (SELECT 1 AS n) USING (n)", false),
        ("INSERT INTO codes VALUES (1, 'twice')", false),
    ] {
        let reply = as_version(&mut fleet, 3, sql);
        assert_eq!(code(&reply), (!commutes).then_some(Code::Unavailable), "{sql}");
        assert!(!commutes || rows(&sql_reply(reply)).is_ok(), "{sql}");
    }
    // A transaction goes as a whole, and an older version is judged under its own names.
    let old = |session, sql| SqlRequest { version: Some(Version(2)), ..within(session, sql) };
    let mut reply = fleet.run(A, LARGE, old(Default::default(), "BEGIN"));
    for sql in ["UPDATE t SET body = 'undone' WHERE id = 2", "UPDATE t SET n = 0 WHERE id = 2"] {
        reply = fleet.run(A, LARGE, old(sql_reply(reply).session, sql));
    }
    assert_eq!(code(&reply), Some(Code::Unavailable));
    disk.set_capacity(None);
    fleet.until("it is upgraded", |fleet| describe(fleet, A, LARGE).version == Version(4));
    assert_eq!(
        fleet.sql(A, LARGE, "SELECT count(*) FROM t WHERE content = 'undone'"),
        [[0.into()]]
    );
    assert_eq!(fleet.sql(A, LARGE, SUM), [[ROWS.into()]]);
}

#[test]
fn a_disk_without_room_puts_it_off_and_costs_nobody_a_write() {
    let (mut fleet, mut versions) = large();
    let leader = fleet.leader(A);
    let disk = fleet.disks[&leader].clone();
    fleet.wait(8.0);
    disk.set_capacity(Some(disk.used_bytes() + (7 << 19)));
    fleet.wait(2.0);
    publish(&mut fleet, &mut versions, BACKFILL, false);
    assert_eq!(code(&as_version(&mut fleet, 3, SUM)), Some(Code::Unavailable));
    assert!(describe(&mut fleet, A, LARGE).failed_upgrade.unwrap().1.contains("disk"));
    fleet.fill(A, DB, 1);
    assert_eq!(value(as_version(&mut fleet, 2, SUM)), 0.into());
    disk.set_capacity(None);
    check_backfilled(&mut fleet, A, LARGE);
}

#[test]
fn large_databases_of_one_group_take_turns() {
    let (mut fleet, mut versions) = large();
    let db = DbId(12);
    let new =
        NewDatabase { db, name: "second".into(), app: Some(AppId(1)), hidden: false, floor: None };
    fleet.call(A, GroupCall::Create(vec![new])).unwrap();
    fill(&mut fleet, db);
    publish(&mut fleet, &mut versions, BACKFILL, false);
    fleet.until("the second waits", |fleet| describe(fleet, A, db).failed_upgrade.is_some());
    let write = request("UPDATE t SET body = 'meanwhile' WHERE id = 1");
    assert_eq!(code(&fleet.run(A, db, write.clone())), Some(Code::Unavailable));
    rows(&sql_reply(fleet.run(A, db, SqlRequest { version: Some(Version(2)), ..write }))).unwrap();
    assert_eq!(describe(&mut fleet, A, LARGE).version, Version(2));
    fleet.until("both are done", |fleet| describe(fleet, A, db).version == Version(3));
    check_backfilled(&mut fleet, A, LARGE);
    check_backfilled(&mut fleet, A, db);
}

#[test]
fn a_reader_whose_file_an_upgrade_has_replaced_is_not_told_of_damage() {
    let (mut fleet, mut versions) = large();
    // So that the reader's pages are on disk, and not in memory.
    fleet.wait(120.0);
    crash(&mut fleet, true);
    let old = |session, sql| SqlRequest { version: Some(Version(2)), ..within(session, sql) };
    let mut reply = fleet.run(A, LARGE, old(Default::default(), "BEGIN READONLY"));
    publish(&mut fleet, &mut versions, BACKFILL, false);
    for _ in 0..50 {
        fleet.wait(1.0);
        fleet.fill(A, DB, 200);
        reply = fleet.run(A, LARGE, old(sql_reply(reply).session, "SELECT 1"));
    }
    let reply = fleet.run(A, LARGE, old(sql_reply(reply).session, SUM));
    let Err(Refusal::Failed(error)) = reply else { panic!("{reply:?}") };
    assert!(error.code == Code::Conflict && error.message.contains("overtaken"), "{error}");
}
