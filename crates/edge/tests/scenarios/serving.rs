//! What a reply promises, whoever leads and whatever else is running.

use crate::fleet::*;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::home::{GroupCall, GroupReply, NewDatabase, Refusal};
use tidewater_model::sql::{Access, Command, Condition, Session, SqlRequest, Statement, Step};
use tidewater_model::versions::StoredVersion;
use tidewater_model::{AppId, Code, DbId, Timestamp, Value, Version};
use tidewater_schema::Migration;

const OTHER: DbId = DbId(11);
const COUNT: &str = "SELECT count(*) FROM t";

pub fn within(session: Session, sql: &str) -> SqlRequest {
    SqlRequest { session, close: false, ..request(sql) }
}

/// Opens a transaction, and runs one statement in it.
pub fn begin(fleet: &mut Fleet, db: DbId, sql: &str) -> Session {
    let begun = sql_reply(fleet.run(A, db, within(Session::default(), "BEGIN")));
    let reply = sql_reply(fleet.run(A, db, within(begun.session, sql)));
    rows(&reply).unwrap();
    reply.session
}

pub fn next_version(
    versions: &[Arc<StoredVersion>],
    sql: &str,
    locked: bool,
) -> Arc<StoredVersion> {
    let migration = Migration {
        app: AppId(1),
        app_name: "app".into(),
        sql: sql.into(),
        locked: Some(locked),
        retire_before: None,
        published_at: Timestamp(1),
        ..Migration::default()
    };
    let app =
        tidewater_engine::Engine::new().publish(&versions.iter().cloned().collect(), &migration);
    app.unwrap().last().unwrap().clone()
}

pub fn publish(fleet: &mut Fleet, versions: &mut Vec<Arc<StoredVersion>>, sql: &str, locked: bool) {
    versions.push(next_version(versions, sql, locked));
    fleet.call(A, GroupCall::Publish(versions.clone())).unwrap();
}

/// Makes `db` a database of a new app.
pub fn with_app(fleet: &mut Fleet, db: DbId) -> Vec<Arc<StoredVersion>> {
    let mut versions = Vec::new();
    publish(fleet, &mut versions, "CREATE TABLE t (id INTEGER PRIMARY KEY, n INTEGER)", false);
    let new =
        NewDatabase { db, name: "of-app".into(), app: Some(AppId(1)), hidden: false, floor: None };
    fleet.call(A, GroupCall::Create(vec![new])).unwrap();
    versions
}

fn describe(fleet: &mut Fleet, db: DbId) -> tidewater_model::home::DatabaseInfo {
    let Ok(GroupReply::Databases(mut found)) = fleet.call(A, GroupCall::Describe(db)) else {
        panic!()
    };
    found.remove(0)
}

#[test]
fn p1_an_acknowledged_write_survives_its_leader() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 3);
    let leader = fleet.leader(A);
    fleet.crash(leader);
    assert_eq!(fleet.contents(A, DB).len(), 3);
    fleet.check_lake(A, DB);
}

#[test]
pub fn p3_a_leader_that_is_cut_off_answers_nothing_and_forgets_what_it_ran() {
    let mut fleet = Fleet::new();
    fleet.check_lake(A, DB);
    let old = fleet.leader(A);
    fleet.cut.insert(old);
    let to_old = |fleet: &mut Fleet, sql| {
        fleet.send_to(old, A, GroupCall::Sql { db: DB, request: request(sql), witness: None })
    };
    let read = to_old(&mut fleet, COUNT);
    let write = to_old(&mut fleet, "INSERT INTO t VALUES (1, 'lost')");
    fleet.sql(A, DB, "INSERT INTO t VALUES (2, 'kept')");
    fleet.cut.clear();

    assert!(matches!(fleet.reply(read), Err(Refusal::NotLeader { .. })));
    assert!(matches!(fleet.reply(write), Err(Refusal::NotLeader { .. })), "its fate is known");
    fleet.lead_from(A, old);
    assert_eq!(fleet.contents(A, DB), [[Value::from(2), "kept".into()]]);
    fleet.check_lake(A, DB);
}

#[test]
fn p3_a_read_waits_for_the_write_that_it_saw() {
    let mut fleet = Fleet::new();
    let write = fleet.send_sql(A, DB, request(&insert(1)));
    let read = fleet.send_sql(A, DB, request(COUNT));
    assert_eq!(rows(&sql_reply(fleet.reply(read))).unwrap(), [[Value::from(1)]]);
    assert!(fleet.is_answered(write));
}

#[test]
fn a_members_term_saves_the_round_only_while_it_is_current() {
    let mut fleet = Fleet::new();
    let leader = fleet.leader(A);
    let member = route(A).members.into_iter().find(|node| *node != leader).unwrap();
    let term = fleet.core(member).local_groups().get(A).unwrap().term;
    fleet.cut.insert(leader);
    for (id, witness) in [(1000, term), (1001, term.next())] {
        let call = GroupCall::Sql { db: DB, request: request(COUNT), witness: Some(witness) };
        fleet.core(leader).group_call(tidewater_edge::CallId(id), member, A, call);
    }
    fleet.step();
    assert!(fleet.reply(tidewater_edge::CallId(1000)).is_ok());
    assert!(fleet.reply(tidewater_edge::CallId(1001)).is_err());
}

#[test]
fn an_open_transaction_holds_up_only_its_own_databases_writers() {
    let mut fleet = Fleet::new();
    fleet.create(A, OTHER);
    let session = begin(&mut fleet, DB, &insert(1));
    let queued = fleet.send_sql(A, DB, request(&insert(1)));
    fleet.fill(A, OTHER, 1);
    assert_eq!(fleet.contents(A, DB).len(), 0);
    assert!(!fleet.is_answered(queued));

    rows(&sql_reply(fleet.run(A, DB, within(session, "COMMIT")))).unwrap();
    fleet.reply(queued).unwrap();
    assert_eq!(fleet.contents(A, DB).len(), 2);
}

#[test]
fn a_read_only_clients_transaction_does_not_displace_a_writers() {
    let mut fleet = Fleet::new();
    let session = begin(&mut fleet, DB, &insert(1));
    let reading = SqlRequest { access: Access::ReadOnly, ..within(Session::default(), "BEGIN") };
    let reading = fleet.send_sql(A, DB, reading);
    fleet.wait(0.1);
    rows(&sql_reply(fleet.run(A, DB, within(session, "COMMIT")))).unwrap();
    fleet.reply(reading).unwrap();
    assert_eq!(fleet.contents(A, DB).len(), 1);
}

#[test]
fn a_read_only_transaction_reads_one_state_and_holds_up_nobody() {
    let mut fleet = Fleet::new();
    let writer = begin(&mut fleet, DB, &insert(1));
    let reader = sql_reply(fleet.run(A, DB, within(Session::default(), "BEGIN READONLY"))).session;
    rows(&sql_reply(fleet.run(A, DB, within(writer, "COMMIT")))).unwrap();
    fleet.fill(A, DB, 1);
    let counted = sql_reply(fleet.run(A, DB, within(reader, COUNT)));
    assert_eq!(rows(&counted).unwrap(), [[Value::from(0)]]);

    let mut ending = within(counted.session, "COMMIT");
    ending.commands.extend(request(COUNT).commands);
    assert_eq!(rows(&sql_reply(fleet.run(A, DB, ending))).unwrap(), [[Value::from(2)]]);

    let reader = sql_reply(fleet.run(A, DB, within(Session::default(), "BEGIN READONLY"))).session;
    fleet.fill(A, DB, 1);
    let mut ending = within(reader, COUNT);
    ending.commands.extend([request("COMMIT").commands, request(COUNT).commands].concat());
    let after_its_end = rows(&sql_reply(fleet.run(A, DB, ending)));
    assert!(after_its_end.unwrap_err().is(Code::Conflict), "the old state must not be read");
}

#[test]
fn a_repeated_commit_waits_for_the_first_and_gets_its_reply() {
    // The larger commits on another thread.
    for count in [1, 100, 2000] {
        let mut fleet = Fleet::new();
        let session = begin(&mut fleet, DB, &insert(count));
        let commit = SqlRequest { idempotency_key: Some("k".into()), ..within(session, "COMMIT") };
        for call in [fleet.send_sql(A, DB, commit.clone()), fleet.send_sql(A, DB, commit)] {
            rows(&sql_reply(fleet.reply(call))).unwrap();
        }
        assert_eq!(fleet.contents(A, DB).len(), count as usize);
    }
}

#[test]
fn a_repeated_commit_is_told_its_outcome_beside_anothers_slow_write() {
    let mut fleet = Fleet::new();
    let commit = within(begin(&mut fleet, DB, &insert(1)), "COMMIT");
    rows(&sql_reply(fleet.run(A, DB, commit.clone()))).unwrap();
    fleet.stall_jobs = true;
    fleet.send_sql(A, DB, request(&insert(2000)));
    assert_eq!(code(&fleet.run(A, DB, commit)), Some(Code::OutcomeUnknown));
}

#[test]
fn a_repeat_that_outwaits_its_own_commit_is_not_told_that_nothing_was_applied() {
    let mut fleet = Fleet::new();
    let last = script(begin(&mut fleet, DB, &insert(1)), &[SLOW, "COMMIT"]);
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    let [_, repeat] = [last.clone(), last].map(|it| fleet.send_sql(A, DB, it));
    fleet.wait(11.0);
    assert_eq!(code(&fleet.reply(repeat)), Some(Code::OutcomeUnknown));
}

#[test]
fn a_slow_request_that_reads_before_it_writes_has_the_lock_for_its_first_run() {
    let mut fleet = Fleet::new();
    fleet.stall_jobs = true;
    let slow = fleet.send_sql(A, DB, script(Session::default(), &[SLOW, &insert(1)]));
    fleet.wait(0.5);
    let later = fleet.send_sql(A, DB, request(&insert(1)));
    fleet.wait(1.0);
    assert!(!fleet.is_answered(later));
    fleet.stall_jobs = false;
    [slow, later].into_iter().for_each(|call| drop(rows(&sql_reply(fleet.reply(call))).unwrap()));
}

#[test]
fn a_transaction_leaves_the_cores_thread_only_for_a_slow_statement_and_loses_nothing() {
    let mut fleet = Fleet::new();
    fleet.create(A, OTHER);
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    let session = begin(&mut fleet, DB, &insert(1));
    let seen = sql_reply(fleet.run(A, DB, within(session, "SELECT * FROM t")));
    let slow = fleet.send_sql(A, DB, within(seen.session.clone(), &insert(2000)));
    let writer = fleet.send_sql(A, DB, request(&insert(1)));
    assert_eq!(fleet.sql(A, OTHER, COUNT), [[Value::from(0)]]);
    fleet.wait(1.0);
    assert!(!fleet.is_answered(slow) && !fleet.is_answered(writer));

    fleet.stall_jobs = false;
    let session = sql_reply(fleet.reply(slow)).session;
    rows(&sql_reply(fleet.run(A, DB, within(session, "COMMIT")))).unwrap();
    rows(&sql_reply(fleet.reply(writer))).unwrap();
    assert_eq!(fleet.sql(A, DB, "SELECT * FROM t WHERE id = 1"), rows(&seen).unwrap());
    assert_eq!(fleet.contents(A, DB).len(), 2002);
    fleet.check_lake(A, DB);
}

#[test]
fn a_read_only_transaction_keeps_its_state_through_a_slow_statement() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 2);
    let reader = sql_reply(fleet.run(A, DB, within(Session::default(), "BEGIN READONLY"))).session;
    let reader = sql_reply(fleet.run(A, DB, within(reader, COUNT))).session;
    fleet.fill(A, DB, 1);
    let slow = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) \
                SELECT count(*) FROM n, t";
    let counted = sql_reply(fleet.run(A, DB, within(reader, slow)));
    assert_eq!(rows(&counted).unwrap(), [[Value::from(40_000)]]);
}

#[test]
fn an_abandoned_transaction_is_rolled_back() {
    let mut fleet = Fleet::new();
    let session = begin(&mut fleet, DB, &insert(5));
    fleet.fill(A, DB, 1);
    assert_eq!(code(&fleet.run(A, DB, within(session, "COMMIT"))), Some(Code::Conflict));
    assert_eq!(fleet.contents(A, DB).len(), 1);
}

#[test]
fn a_transaction_is_void_in_a_later_term_of_the_same_node() {
    let mut fleet = Fleet::new();
    let (first, session) = (fleet.leader(A), begin(&mut fleet, DB, &insert(5)));
    fleet.lead_from(A, route(A).members[1]);
    fleet.lead_from(A, first);
    assert_eq!(code(&fleet.run(A, DB, within(session, "COMMIT"))), Some(Code::Conflict));
    assert_eq!(fleet.contents(A, DB).len(), 0);
}

#[test]
fn a_slow_read_holds_up_nobody_and_sees_one_state() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 300);
    fleet.wait(4.0);
    fleet.restart_group(A);
    fleet.leader(A);
    fleet.stall_jobs = true;
    let slow = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) \
                SELECT count(DISTINCT length(body)) FROM t WHERE (SELECT max(i) FROM n) > 0";
    let read = fleet.send_sql(A, DB, request(slow));
    fleet.step();
    // Only both writes together leave every row the same length, and a checkpoint comes between.
    fleet.sql(A, DB, "UPDATE t SET body = 'x' WHERE id = 300");
    fleet.wait(4.0);
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(500) WHERE id = 300");
    fleet.stall_jobs = false;
    assert_eq!(rows(&sql_reply(fleet.reply(read))).unwrap(), [[Value::from(1)]]);
}

#[test]
fn a_slow_read_that_a_checkpoint_overtook_runs_again_and_still_holds_up_nobody() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 300);
    fleet.wait(4.0);
    fleet.restart_group(A);
    fleet.leader(A);
    fleet.stall_jobs = true;
    let slow = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 200000) \
                SELECT count(DISTINCT length(body)) FROM t WHERE (SELECT max(i) FROM n) > 0";
    let read = fleet.send_sql(A, DB, request(slow));
    fleet.until("it has started", |fleet| fleet.stalled_jobs() == 1);
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(500) WHERE id = 300");
    fleet.wait(4.0);
    fleet.stall_jobs = false;
    fleet.step();
    fleet.stall_jobs = true;
    fleet.until("it has started again", |fleet| fleet.stalled_jobs() == 1);
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(500) WHERE id = 200");
    assert!(!fleet.is_answered(read));
    fleet.stall_jobs = false;
    assert_eq!(rows(&sql_reply(fleet.reply(read))).unwrap(), [[Value::from(1)]]);
}

#[test]
fn each_transaction_has_its_own_minute_though_one_request_ends_it_and_begins_the_next() {
    use tidewater_model::sql::{Command, Statement};
    let write = "INSERT INTO t (body) VALUES (1)";
    let kinds = [
        ("BEGIN", write, "COMMIT"),
        ("BEGIN", write, "ROLLBACK"),
        ("BEGIN READONLY", "SELECT * FROM t", "COMMIT"),
    ];
    for (begin, work, end) in kinds {
        let mut fleet = Fleet::new();
        let mut session = Session::default();
        let mut send = |fleet: &mut Fleet, statements: &[&str]| {
            let execute = |sql: &&str| Command::Execute(Statement::new(*sql, Vec::new()));
            let commands = statements.iter().map(execute).collect();
            let request = SqlRequest { commands, ..within(session.clone(), "") };
            let reply = fleet.run(A, DB, request);
            fleet.wait(4.0);
            reply.is_ok() && {
                let reply = sql_reply(reply);
                session = reply.session.clone();
                rows(&reply).is_ok()
            }
        };
        assert!(send(&mut fleet, &[begin]));
        assert!((0..20).all(|_| send(&mut fleet, &[work, end, begin])), "{begin} and {end}");
        assert_eq!((0..20).take_while(|_| send(&mut fleet, &[work])).count(), 14);
    }
}

#[test]
fn a_large_write_goes_in_chunks_and_applies_wholly_or_not_at_all() {
    let mut fleet = Fleet::new();
    fleet.create(A, OTHER);
    let large = fleet.send_sql(A, DB, request(&insert(2000)));
    fleet.wait(0.05);
    fleet.fill(A, OTHER, 1);
    assert!(!fleet.is_answered(large), "the small write overtakes it");
    let leader = fleet.leader(A);
    fleet.crash(leader);
    assert_eq!(fleet.contents(A, DB).len(), 0);

    fleet.start(leader);
    fleet.fill(A, DB, 2000);
    fleet.check_members(A, DB);
    fleet.check_lake(A, DB);
}

#[test]
fn p7_a_lock_stops_a_transaction_that_began_before_it() {
    let mut fleet = Fleet::new();
    let mut versions = with_app(&mut fleet, OTHER);
    let session = begin(&mut fleet, OTHER, "INSERT INTO t VALUES (1, 'not a number')");
    publish(&mut fleet, &mut versions, "", true);
    let commit = fleet.run(A, OTHER, within(session, "COMMIT"));
    assert!(commit.is_err() || rows(&sql_reply(commit)).is_err());
    assert_eq!(fleet.contents(A, OTHER).len(), 0);
}

#[test]
fn the_sweep_upgrades_idle_databases_and_a_failure_is_listed_until_it_is_mended() {
    let mut fleet = Fleet::new();
    let mut versions = with_app(&mut fleet, OTHER);
    fleet.sql(A, OTHER, "INSERT INTO t VALUES (1, 7), (2, 7)");
    publish(
        &mut fleet,
        &mut versions,
        "UPDATE t SET n = n + 1; CREATE UNIQUE INDEX u ON t (n)",
        false,
    );
    fleet.until("the upgrade fails", |fleet| describe(fleet, OTHER).failed_upgrade.is_some());
    assert_eq!(describe(&mut fleet, OTHER).version, Version(1));

    fleet.sql(A, OTHER, "DELETE FROM t WHERE id = 2");
    fleet.until("the upgrade succeeds", |fleet| describe(fleet, OTHER).version == Version(2));
    assert_eq!(describe(&mut fleet, OTHER).failed_upgrade, None);
    assert_eq!(fleet.contents(A, OTHER), [[Value::from(1), 8.into()]]);
}

#[test]
fn a_late_creation_does_not_bring_a_deleted_database_back() {
    let mut fleet = Fleet::new();
    for db in [DB, OTHER] {
        fleet.call(A, GroupCall::Delete(db)).unwrap();
        let new = NewDatabase { db, name: "late".into(), app: None, hidden: false, floor: None };
        fleet.call(A, GroupCall::Create(vec![new])).unwrap();
        assert_eq!(code(&fleet.run(A, db, request("SELECT 1"))), Some(Code::NotFound));
    }
}

#[test]
fn a_dry_run_tries_a_database_that_is_not_loaded() {
    let (mut fleet, db) = (Fleet::new(), DbId(11));
    let mut versions = with_app(&mut fleet, db);
    publish(&mut fleet, &mut versions, "ALTER TABLE t ADD body BLOB", false);
    fleet.fill(A, db, 6000);
    fleet.sql(A, db, "UPDATE t SET n = 1");
    fleet.lead_from(A, route(A).members[1]);
    let versions = vec![next_version(&versions, "CREATE UNIQUE INDEX one ON t (n)", false)];
    let Ok(GroupReply::Trials(trials)) = fleet.call(A, GroupCall::Trial { versions, sample: 10 })
    else {
        panic!()
    };
    let [Ok(trial)] = &trials[..] else { panic!("{trials:?}") };
    assert!(trial.cause.as_ref().unwrap().contains("UNIQUE"), "{trial:?}");
}

#[test]
fn a_leader_whose_clock_jumps_ahead_dates_nothing_by_it() {
    for steps_into_the_write in 0..4 {
        let mut fleet = Fleet::new();
        fleet.wait(0.9);
        let (leader, sent) = (fleet.leader(A), fleet.now().wall);
        let slow = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300000)
                    INSERT INTO t SELECT max(i), NULL FROM n";
        fleet.stall_jobs = true;
        let write = fleet.send_sql(A, DB, request(slow));
        (0..steps_into_the_write).for_each(|_| fleet.step());
        fleet.ahead.insert(leader, std::time::Duration::from_secs(365 * 86_400));
        fleet.stall_jobs = false;
        let _ = fleet.reply(write);
        (0..20).for_each(|_| fleet.fill(A, DB, 1));
        fleet.check_lake(A, DB);
        assert_ne!(fleet.leader(A), leader);
        assert!(fleet.lake.complete[&A] <= fleet.now().wall);
        for record in &fleet.lake.records[&DB][2..] {
            assert!((sent..=fleet.now().wall).contains(&record.time), "{record:?}");
        }
    }
}

#[test]
fn a_read_that_was_large_starts_on_a_worker_until_it_is_small() {
    let mut fleet = Fleet::new();
    fleet.fill(A, DB, 2000);
    let all = "SELECT * FROM t";
    assert_eq!(fleet.sql(A, DB, all).len(), 2000);
    fleet.sql(A, DB, "DELETE FROM t WHERE id = 1");
    assert_eq!(fleet.sql(A, DB, all).len(), 1999);
    for _ in 0..200 {
        // Each is too short for a worker, whose next read would replace what the leader remembers.
        fleet.sql(A, DB, "DELETE FROM t WHERE id IN (SELECT id FROM t WHERE id > 2 LIMIT 10)");
    }

    fleet.stall_jobs = true;
    let guessed = fleet.send_sql(A, DB, request(all));
    assert_eq!(fleet.sql(A, DB, COUNT), [[Value::from(1)]]);
    assert!(!fleet.is_answered(guessed));
    fleet.stall_jobs = false;
    assert_eq!(rows(&sql_reply(fleet.reply(guessed))).unwrap().len(), 1);
    fleet.stall_jobs = true;
    assert_eq!(fleet.sql(A, DB, all).len(), 1);
}

#[test]
fn a_write_commits_only_if_its_lease_lasts_until_it_is_logged() {
    let mut fleet = Fleet::new();
    // Each arrives in time, and then waits for the lock: a small write, a slow one and a large one.
    for rows in [1, 2_000, 20_000] {
        for is_renewed in [false, true] {
            let before = fleet.sql(A, DB, COUNT);
            let (holder, leader) =
                (begin(&mut fleet, DB, "DELETE FROM t WHERE 0"), fleet.leader(A));
            let (write, now) = (fleet.send_sql(A, DB, request(&insert(rows))), fleet.now().steady);
            fleet.core(leader).start_lease(write, now + Duration::from_millis(500));
            fleet.wait(1.0);
            if is_renewed {
                fleet.core(leader).renew_lease(write, now + Duration::from_secs(100));
            }
            sql_reply(fleet.run(A, DB, within(holder, "ROLLBACK")));
            assert_eq!(code(&fleet.reply(write)), (!is_renewed).then_some(Code::NotHome));
            assert_eq!(fleet.sql(A, DB, COUNT) != before, is_renewed);
        }
    }
}

/// It doesn't fit the small budget.
const SLOW: &str =
    "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 20000) SELECT count(*) FROM n";

fn script(session: Session, statements: &[&str]) -> SqlRequest {
    let commands = statements.iter().flat_map(|sql| request(sql).commands).collect();
    SqlRequest { commands, ..within(session, "") }
}

#[test]
fn readers_of_any_kind_and_number_go_on_beside_an_open_writer() {
    let mut fleet = Fleet::new();
    let writer = begin(&mut fleet, DB, &insert(1));
    let reads = [(); 12].map(|()| fleet.send_sql(A, DB, request(SLOW)));
    let first = script(Session::default(), &["BEGIN READONLY", SLOW]);
    let begun = [(); 12].map(|()| fleet.send_sql(A, DB, first.clone()));
    let sessions = begun.map(|call| sql_reply(fleet.reply(call)).session);
    let ends = sessions.map(|it| fleet.send_sql(A, DB, script(it, &[SLOW, "COMMIT", SLOW])));
    for call in reads.into_iter().chain(ends) {
        assert_eq!(rows(&sql_reply(fleet.reply(call))), Ok(vec![vec![20_000.into()]]));
    }
    rows(&sql_reply(fleet.run(A, DB, within(writer, "COMMIT")))).unwrap();
}

#[test]
fn a_writer_begins_beside_as_many_readers_as_may_be_open() {
    let mut fleet = Fleet::new();
    let readers =
        [(); 100].map(|()| fleet.send_sql(A, DB, within(Session::default(), "BEGIN READONLY")));
    assert!(readers.map(|call| fleet.reply(call)).iter().any(Result::is_err));
    let writer = begin(&mut fleet, DB, &insert(1));
    rows(&sql_reply(fleet.run(A, DB, within(writer, "COMMIT")))).unwrap();
}

#[test]
fn a_readers_slow_request_holds_no_lock() {
    let mut fleet = Fleet::new();
    let session = sql_reply(fleet.run(A, DB, within(Session::default(), "BEGIN READONLY"))).session;
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    let read = fleet.send_sql(A, DB, script(session, &[SLOW, SLOW]));
    fleet.sql(A, DB, &insert(1));
    assert!(!fleet.is_answered(read));
    fleet.stall_jobs = false;
    rows(&sql_reply(fleet.reply(read))).unwrap();
}

#[test]
fn a_request_that_runs_again_has_only_the_rest_of_its_time() {
    for (seconds, has_time) in [(1.0, true), (61.0, false)] {
        let mut fleet = Fleet::new();
        fleet.stall_jobs = true;
        // So long a text isn't searched for a write, and is first tried as a read.
        let long = format!("{SLOW} -- {}", "x".repeat(300 << 10));
        let call = fleet.send_sql(A, DB, script(Session::default(), &[&long, &insert(1)]));
        fleet.wait(seconds);
        // Its first run has no lock, so only a second can write.
        fleet.fill(A, DB, 1);
        assert!(fleet.stalled_jobs() == 1 && !fleet.is_answered(call));
        fleet.stall_jobs = false;
        fleet.step();
        fleet.stall_jobs = true;
        fleet.until("it runs again", |fleet| fleet.stalled_jobs() == 1);
        assert!(!fleet.is_answered(call));
        fleet.stall_jobs = false;
        let is_done = fleet.reply(call).is_ok_and(|reply| rows(&sql_reply(Ok(reply))).is_ok());
        assert_eq!(is_done, has_time);
        assert_eq!(fleet.sql(A, DB, COUNT), [[(1 + i64::from(has_time)).into()]]);
    }
}

#[test]
fn a_stop_waits_for_no_slow_read() {
    let mut fleet = Fleet::new();
    let leader = fleet.leader(A);
    fleet.stall_jobs = true;
    fleet.send_sql(A, DB, request(SLOW));
    fleet.until("it runs", |fleet| fleet.stalled_jobs() == 1);
    assert!(fleet.core(leader).slow_writes().is_empty());
}

#[test]
fn a_slow_write_is_stopped_and_sent_on_when_its_term_ends() {
    let mut fleet = Fleet::new();
    let leader = fleet.leader(A);
    fleet.stall_jobs = true;
    let call = fleet.send_sql(A, DB, script(Session::default(), &[SLOW, &insert(1)]));
    fleet.until("it runs", |fleet| fleet.stalled_jobs() == 1);
    let client = fleet.core(leader).slow_writes()[0].upgrade().unwrap();
    fleet.core(leader).abdicate();
    fleet.wait(4.0);
    assert!(!client.is_gone());
    fleet.until("another leads", |fleet| fleet.leader(A) != leader);
    assert!(client.is_gone());
    fleet.stall_jobs = false;
    assert!(matches!(fleet.reply(call), Err(Refusal::NotLeader { .. })));
    assert_eq!(fleet.sql(A, DB, COUNT), [[0.into()]]);
}

#[test]
fn a_slow_request_that_comes_to_no_write_goes_on_beside_an_open_writer() {
    let mut fleet = Fleet::new();
    let writer = begin(&mut fleet, DB, &insert(1));
    let step = |condition, sql: &str| Step { condition, statement: Statement::new(sql, vec![]) };
    let steps = vec![step(None, SLOW), step(Some(Condition::Error(0)), &insert(1))];
    for request in [
        SqlRequest { commands: vec![Command::Batch(steps)], ..request("") },
        script(Session::default(), &["PRAGMA query_only = 1", SLOW, &insert(1)]),
        script(Session::default(), &["BEGIN READONLY", SLOW, &insert(1), "COMMIT"]),
    ] {
        sql_reply(fleet.run(A, DB, request));
    }
    rows(&sql_reply(fleet.run(A, DB, within(writer, "COMMIT")))).unwrap();
}

#[test]
fn the_time_that_other_leaders_gave_a_request_counts_towards_its_limits() {
    let mut fleet = Fleet::new();
    let mut ends_well = |seconds: u64, request| {
        let request = SqlRequest { ran_for_ms: seconds * 1000, ..request };
        fleet.run(A, DB, request).is_ok_and(|reply| rows(&sql_reply(Ok(reply))).is_ok())
    };
    let several = || SqlRequest {
        commands: [SLOW; 2].map(|it| request(it).commands).concat(),
        ..request("")
    };
    assert!(ends_well(1, request(SLOW)) && !ends_well(30, request(SLOW)));
    assert!(ends_well(30, several()) && !ends_well(60, several()));
}
