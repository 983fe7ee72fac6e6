//! What an edge may hold in memory beside its budget for requests.

use crate::fleet::*;
use crate::serving::{publish, with_app};
use tidewater_model::home::{GroupCall, NewDatabase};
use tidewater_model::{AppId, DbId};

#[test]
fn a_load_waits_while_any_members_checkpoints_are_behind() {
    for node in route(A).members {
        let mut fleet = Fleet::with(|config| config.most_unwritten_bytes = 512 << 10);
        let quiet = DbId(11);
        fleet.create(A, quiet);
        fleet.sql(A, quiet, "INSERT INTO t VALUES (1, 1)");
        (fleet.stall_jobs, fleet.stall_files) = (true, [node].into());
        let waiting = (0..40).find_map(|_| {
            let write = fleet.send_sql(A, DB, request(&insert(20)));
            fleet.wait(0.1);
            (!fleet.is_answered(write)).then_some(write)
        });
        let waiting = waiting.expect("the load went on past 800 KB");
        fleet.sql(A, quiet, "UPDATE t SET body = 2");
        fleet.wait(5.0);
        assert!(!fleet.is_answered(waiting));
        fleet.stall_jobs = false;
        rows(&sql_reply(fleet.reply(waiting))).unwrap();
    }
}

#[test]
fn a_write_that_is_logged_in_chunks_counts_for_both_of_its_copies() {
    let mut fleet = Fleet::with(|config| {
        (config.checkpoint_bytes, config.most_unwritten_bytes) = (4 << 20, 1 << 20);
    });
    (fleet.stall_jobs, fleet.stall_files) = (true, route(A).members.into_iter().collect());
    // Each has 25 KB of rows, and as much of pages.
    let taken = (0..40).take_while(|_| {
        let write = fleet.send_sql(A, DB, request(&insert(50)));
        fleet.wait(0.2);
        fleet.is_answered(write)
    });
    let taken = taken.count();
    assert!((8..=12).contains(&taken), "{taken} writes of 100 KB were let into 1 MiB");
}

#[test]
fn a_load_does_not_wait_for_a_checkpoint_that_takes_its_pace_from_the_load() {
    let mut fleet = Fleet::with(|config| {
        (config.checkpoint_bytes, config.most_unwritten_bytes) = (256 << 10, 400 << 10);
        config.checkpoint_every = std::time::Duration::from_secs(120);
    });
    for _ in 0..100 {
        let began = fleet.now().steady;
        fleet.fill(A, DB, 20);
        let waited = fleet.now().steady - began;
        assert!(waited.as_millis() < 1000, "a write waited {waited:?} beside idle disks");
    }
}

#[test]
fn the_upgrades_that_requests_need_take_turns() {
    let mut fleet = Fleet::with(|config| config.upgrade_bytes = 256 << 10);
    let mut versions = with_app(&mut fleet, DbId(100));
    let databases = || (100..160).map(DbId);
    for db in databases() {
        let new = NewDatabase {
            db,
            name: format!("db{db}"),
            app: Some(AppId(1)),
            hidden: false,
            floor: None,
        };
        fleet.call(A, GroupCall::Create(vec![new])).unwrap();
        fleet.sql(A, db, "INSERT INTO t VALUES (1, zeroblob(90000))");
    }
    (fleet.stall_jobs, fleet.stall_transactions) = (true, true);
    publish(&mut fleet, &mut versions, "UPDATE t SET n = randomblob(100000)", false);
    let read = |db| fleet.send_sql(A, db, request("SELECT length(n) FROM t"));
    let reads: Vec<_> = databases().map(read).collect();
    fleet.wait(0.5);
    // Each node may also be measuring its disk.
    assert!(fleet.stalled_jobs() < 45, "{} run at once", fleet.stalled_jobs());
    fleet.stall_jobs = false;
    for read in reads {
        assert_eq!(rows(&sql_reply(fleet.reply(read))).unwrap(), [[100_000.into()]]);
    }
}
