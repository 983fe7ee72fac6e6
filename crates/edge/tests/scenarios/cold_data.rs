//! What an app of 120 tables costs on the disk, and in reads from it. `--nocapture` shows the figures.

use crate::fleet::*;
use crate::packs::bytes_in;
use crate::serving::{next_version, publish};
use crate::storage::{erase, places};
use rand::Rng;
use std::{ops::Range, time::Duration};
use tidewater_model::home::{GroupCall, NewDatabase, Refusal};
use tidewater_model::{AppId, DbId};

fn schema() -> String {
    let table = |t| {
        format!(
            "CREATE TABLE t{t} (id INTEGER PRIMARY KEY, parent_id INTEGER, external_ref TEXT,
             title TEXT NOT NULL DEFAULT '', status TEXT NOT NULL DEFAULT 'open', assignee_id INTEGER,
             amount_cents INTEGER NOT NULL DEFAULT 0, notes TEXT, updated_at INTEGER);
             CREATE INDEX t{t}_by_status ON t{t} (status, updated_at);
             CREATE INDEX t{t}_by_parent ON t{t} (parent_id);
             CREATE INDEX t{t}_by_ref ON t{t} (external_ref);"
        )
    };
    (0..120).map(table).collect()
}

fn create(fleet: &mut Fleet, ids: Range<u64>) {
    let app = Some(AppId(1));
    let new =
        |n| NewDatabase { db: DbId(n), name: format!("db{n}"), app, hidden: false, floor: None };
    fleet.call(A, GroupCall::Create(ids.map(new).collect())).unwrap();
}

fn fill(fleet: &mut Fleet, db: u64, table: u32, rows: u32) {
    let sql = format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows})
         INSERT INTO t{table} (external_ref, title, notes, updated_at)
         SELECT hex(randomblob(8)), 'job ' || i, hex(randomblob(100)), abs(random()) % 1000000 FROM n"
    );
    fleet.sql(A, DbId(db), &sql);
}

fn stored_bytes(fleet: &mut Fleet) -> u64 {
    fleet.wait(40.0);
    ["packs", "ledger"].iter().map(|kind| bytes_in(fleet, route(A).members[2], kind)).sum()
}

/// What the leader reads from its device for one statement.
fn read_bytes(fleet: &mut Fleet, db: DbId, sql: &str) -> usize {
    let leader = fleet.leader(A);
    fleet.disks[&leader].take_read_bytes();
    fleet.sql(A, db, sql);
    fleet.disks[&leader].take_read_bytes()
}

#[test]
fn empty_workspaces_share_their_pages_across_restarts_and_copies() {
    let mut fleet = Fleet::new();
    publish(&mut fleet, &mut Vec::new(), &schema(), false);
    create(&mut fleet, 100..101);
    let first = stored_bytes(&mut fleet);
    create(&mut fleet, 101..106);
    for db in 106..111 {
        fleet.wait(4.0);
        fleet.restart_group(A);
        create(&mut fleet, db..db + 1);
    }
    let each = (stored_bytes(&mut fleet) - first) / 10;
    println!("an empty workspace takes {each} bytes on a replica");
    assert!(each < 5_000);
    let node = route(A).members[2];
    fleet.crash(node);
    fleet.disks.insert(node, Default::default());
    fleet.start(node);
    assert!(stored_bytes(&mut fleet) < first + 50_000);
    fleet.lead_from(A, node);
    assert_eq!(fleet.sql(A, DbId(110), "PRAGMA integrity_check"), [["ok".into()]]);
}

#[test]
fn shared_pages_outlast_their_first_owner_and_their_pack_and_damage() {
    let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 16 << 20);
    publish(&mut fleet, &mut Vec::new(), &schema(), false);
    create(&mut fleet, 100..105);
    fleet.fill(A, DB, 2000);
    fleet.wait(7.0);
    let (node, mark) = (route(A).members[2], b"CREATE INDEX t100_by_ref");
    let before = places(&fleet, node, mark);
    fill(&mut fleet, 101, 119, 1);
    [DB, DbId(100)].into_iter().for_each(|db| _ = fleet.call(A, GroupCall::Delete(db)).unwrap());
    fleet.wait(40.0);
    let after = places(&fleet, node, mark);
    assert!(after.len() == before.len() && after != before, "{before:?} became {after:?}");
    erase(&fleet, node, mark);
    create(&mut fleet, 105..106);
    fleet.wait(4.0);
    fleet.restart_group(A);
    fleet.lead_from(A, node);
    for db in (101..106).map(DbId) {
        assert_eq!(fleet.sql(A, db, "PRAGMA integrity_check"), [["ok".into()]]);
        assert_eq!(fleet.sql(A, db, "SELECT id FROM t119").len(), usize::from(db.0 == 101));
    }
}

#[test]
#[ignore = "a measurement that takes minutes"]
fn rows_that_went_through_78_releases_take_little_more_disk() {
    let stored = |is_aged| {
        let (mut fleet, mut versions) = (Fleet::new(), Vec::new());
        publish(&mut fleet, &mut versions, &schema(), false);
        for version in 2..=79 {
            if version == if is_aged { 2 } else { 79 } {
                create(&mut fleet, 100..108);
                (0..32).for_each(|n| fill(&mut fleet, 100 + n / 4, n as u32 % 4 * 7, 300));
            }
            let table = version * 7 % 24;
            let sql = match version % 6 {
                0 => format!("CREATE INDEX i{version} ON t{table} (assignee_id)"),
                3 => format!("CREATE TABLE x{version} (id INTEGER PRIMARY KEY, body TEXT)"),
                _ => format!("ALTER TABLE t{table} ADD COLUMN c{version} TEXT"),
            };
            publish(&mut fleet, &mut versions, &sql, false);
            for db in (100..108).filter(|_| is_aged) {
                fleet.sql(
                    A,
                    DbId(db),
                    "UPDATE t0 SET amount_cents = amount_cents + 1 WHERE id = 1",
                );
            }
            fleet.wait(3.0);
        }
        fleet.wait(40.0);
        bytes_in(&fleet, route(A).members[2], "packs")
    };
    let (fresh, aged) = (stored(false), stored(true));
    println!("8 workspaces take {fresh} bytes, and {aged} after 78 releases");
    assert!(10 * aged < 15 * fresh);
}

#[test]
fn a_cold_read_fetches_little_more_than_its_pages() {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 400 << 10);
    publish(&mut fleet, &mut Vec::new(), &schema(), false);
    create(&mut fleet, 100..101);
    (0..30).for_each(|n| fill(&mut fleet, 100, n % 3, 1000));
    fleet.wait(10.0);
    let mut mean = |sql: fn(u32, u32) -> String| {
        let read = |n: u32| {
            let sql = sql(n % 3, fleet.random.random_range(1..10_000));
            read_bytes(&mut fleet, DbId(100), &sql)
        };
        // The largest are left out, as the scrub may have run beside them.
        let mut all: Vec<_> = (0..205).map(read).collect();
        all.sort_unstable();
        all[..200].iter().sum::<usize>() / 200
    };
    let row = mean(|table, n| format!("SELECT * FROM t{table} WHERE id = {n}"));
    let page = mean(|table, n| {
        format!(
            "SELECT * FROM t{table} WHERE status = 'open' AND updated_at > 80 * {n} ORDER BY updated_at LIMIT 30"
        )
    });
    println!("a cold row reads {row} bytes, and a page of 30 rows {page}");
    // Such a page misses about 35 pages, and one in four of those lies across two of the device's blocks.
    assert!(row < 10_000 && page < 190_000);
}

#[test]
fn a_new_leader_fetches_the_pages_that_the_last_one_kept_using() {
    let mut fleet = Fleet::with(|config| config.checkpoint_every = Duration::from_secs(30));
    fleet.fill(A, DB, 1000);
    fleet.wait(45.0);
    let read = "SELECT length(body) FROM t WHERE id IN (1, 300, 600, 900)";
    for _ in 0..3 {
        fleet.sql(A, DB, read);
        fleet.wait(1.0);
    }
    let leader = fleet.leader(A);
    fleet.crash(leader);
    fleet.leader(A);
    fleet.wait(0.3);
    assert_eq!(read_bytes(&mut fleet, DB, read), 0);
    assert!(read_bytes(&mut fleet, DB, "SELECT length(body) FROM t WHERE id = 450") > 0);
}

#[test]
fn p3_a_read_that_waited_for_a_page_is_answered_only_by_a_confirmed_leader() {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 16 << 10);
    fleet.fill(A, DB, 1000);
    fleet.wait(10.0);
    let old = fleet.leader(A);
    fleet.sql(A, DB, "SELECT sum(length(body)) FROM t");
    fleet.wait(0.5);
    fleet.disks[&old].cache_nothing();
    fleet.cut.insert(old);
    let send = |n: u32| {
        let request = request(&format!("SELECT length(body) FROM t WHERE id = {n}"));
        fleet.send_to(old, A, GroupCall::Sql { db: DB, request, witness: None })
    };
    let reads: Vec<_> = (1..1000).step_by(100).map(send).collect();
    fleet.holds_reads = true;
    fleet.step();
    fleet.holds_reads = false;
    assert!(!fleet.held_reads.is_empty());
    for (node, read) in std::mem::take(&mut fleet.held_reads) {
        fleet.core(node).finish_read(read.run());
    }
    fleet.sql(A, DB, "DELETE FROM t");
    fleet.cut.clear();
    for read in reads {
        assert!(matches!(fleet.reply(read), Err(Refusal::NotLeader { .. })));
    }
}

/// Gives the app's group some hundreds of requests a second.
fn keep_busy(fleet: &mut Fleet, ids: Range<u64>) {
    let send = |db| fleet.send_sql(A, DbId(db), request("SELECT count(*) FROM t1"));
    let calls = Vec::from_iter(ids.cycle().take(3000).map(send));
    calls.into_iter().for_each(|call| _ = sql_reply(fleet.reply(call)));
}

#[test]
fn a_busy_group_fetches_what_its_upgrades_will_read_before_it_logs_a_version() {
    let (mut fleet, mut versions) = (Fleet::new(), Vec::new());
    publish(&mut fleet, &mut versions, &schema(), false);
    create(&mut fleet, 100..104);
    (100..104).for_each(|db| fill(&mut fleet, db, 0, 100));
    fleet.wait(40.0);
    fleet.restart_group(A);
    (100..103).for_each(|db| _ = fleet.sql(A, DbId(db), "SELECT count(*) FROM t1"));
    keep_busy(&mut fleet, 100..103);
    let migration = "ALTER TABLE t7 ADD due; CREATE INDEX by_title ON t0 (title)";
    publish(&mut fleet, &mut versions, migration, false);
    let read =
        [100, 101, 102, 103].map(|db| read_bytes(&mut fleet, DbId(db), "SELECT count(*) FROM t1"));
    assert!(read[..3] == [0; 3] && read[3] > 20_000, "{read:?}");
}

#[test]
fn a_wider_stage_is_warmed_up_for_the_databases_that_it_adds() {
    use tidewater_model::rollout::{Rollout, Stage};
    let (mut fleet, mut versions) = (Fleet::new(), Vec::new());
    publish(&mut fleet, &mut versions, "CREATE TABLE t1 (n)", false);
    create(&mut fleet, 100..102);
    let version = next_version(&versions, "UPDATE t1 SET n = 10 * n", false);
    let staged = |at, names: &[&str]| {
        let databases = names.iter().map(ToString::to_string).collect();
        let (changed_at, stage) =
            (tidewater_model::Timestamp(at), Stage { databases, millionths: 0 });
        let mut version = version.clone();
        let rollout = Rollout { changed_at, stage: Some(stage), ..Rollout::default() };
        std::sync::Arc::make_mut(&mut version).rollout = Some(rollout.into());
        GroupCall::Publish(vec![version])
    };
    keep_busy(&mut fleet, 100..101);
    fleet.stall_jobs = true;
    let idle = fleet.send(A, staged(1, &["db101"]));
    fleet.wait(0.5);
    assert!(fleet.is_answered(idle), "the busy database is outside this stage");
    fleet.stall_jobs = false;
    fleet.wait(0.5);
    keep_busy(&mut fleet, 100..101);
    fleet.stall_jobs = true;
    let wider = fleet.send(A, staged(2, &["db100", "db101"]));
    fleet.wait(0.5);
    assert!(!fleet.is_answered(wider) && fleet.stalled_jobs() == 1);
    fleet.stall_jobs = false;
    fleet.reply(wider).unwrap();
}

#[test]
fn a_warm_up_that_hangs_holds_up_no_write_and_the_version_only_for_a_while() {
    let (mut fleet, mut versions) = (Fleet::new(), Vec::new());
    publish(&mut fleet, &mut versions, "CREATE TABLE t1 (n)", false);
    create(&mut fleet, 100..101);
    fleet.sql(A, DbId(100), "INSERT INTO t1 VALUES (1)");
    keep_busy(&mut fleet, 100..101);
    fleet.stall_jobs = true;
    let version = next_version(&versions, "UPDATE t1 SET n = 10 * n", false);
    let published = fleet.send(A, GroupCall::Publish(vec![version]));
    fleet.until("the warm-up has begun", |fleet| fleet.stalled_jobs() == 1);
    fleet.sql(A, DbId(100), "INSERT INTO t1 VALUES (2)");
    assert!(!fleet.is_answered(published));
    fleet.reply(published).unwrap();
    fleet.stall_jobs = false;
    assert_eq!(fleet.sql(A, DbId(100), "SELECT sum(n) FROM t1"), [[30.into()]]);
    fleet.check_lake(A, DbId(100));
}
