//! What checkpoints cost, and the garbage that they leave.

use crate::fleet::*;
use crate::storage::{files, scribble, work};
use rand::Rng;
use tidewater_model::home::{GroupCall, GroupReply, NewDatabase};
use tidewater_model::{DbId, NodeId};
use tidewater_replication::Disk;

pub fn bytes_in(fleet: &Fleet, node: NodeId, kind: &str) -> u64 {
    let size = |path: &String| fleet.disks[&node].open(path).unwrap().size().unwrap();
    files(fleet, node, kind).iter().map(size).sum()
}

fn size_bytes(fleet: &mut Fleet) -> u64 {
    match fleet.call(A, GroupCall::Status) {
        Ok(GroupReply::Status(status)) => status.size_bytes,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_checkpoint_writes_what_changed_however_many_databases_there_are() {
    let mut fleet = Fleet::new();
    let new = |n| NewDatabase {
        db: DbId(n),
        name: format!("idle{n}"),
        app: None,
        hidden: false,
        floor: None,
    };
    fleet.call(A, GroupCall::Create((100..1100).map(new).collect())).unwrap();
    fleet.fill(A, DB, 100);
    fleet.wait(10.0);
    let node = route(A).members[2];
    let written = |fleet: &Fleet| bytes_in(fleet, node, "packs") + bytes_in(fleet, node, "ledger");
    let before = written(&fleet);
    fleet.sql(A, DB, "UPDATE t SET body = randomblob(500) WHERE id = 7");
    fleet.wait(4.0);
    assert!((500..1000).contains(&(written(&fleet) - before)));
    assert!(fleet.disks[&node].read("groups/2/checkpoint").unwrap().unwrap().len() < 2000);
    fleet.restart_group(A);
    fleet.sql(A, DbId(1099), "CREATE TABLE t (a)");
    fleet.check_members(A, DB);
}

#[test]
fn garbage_stays_bounded_as_databases_change_shrink_and_go() {
    let mut fleet = Fleet::with(|config| config.page_cache_bytes = 64 << 10);
    let mut databases: Vec<_> = (20..40).map(DbId).collect();
    for &db in &databases {
        fleet.create(A, db);
        fleet.fill(A, db, 10 * (db.0 as u32 - 19));
    }
    let node = route(A).members[2];
    for round in 0..80 {
        for _ in 0..20 {
            let db = databases[fleet.random.random_range(0..databases.len())];
            let change = match fleet.random.random_range(0..20) {
                0 => "DELETE FROM t WHERE id > (SELECT avg(id) FROM t)".into(),
                1 => "PRAGMA incremental_vacuum".into(),
                2 => insert(50),
                _ => "UPDATE t SET body = randomblob(500) WHERE abs(random()) % 50 = 0".into(),
            };
            fleet.sql(A, db, &change);
        }
        if round % 10 == 9 {
            fleet.call(A, GroupCall::Delete(databases.pop().unwrap())).unwrap();
            fleet.wait(7.0);
        }
        fleet.wait(3.1);
        assert!(bytes_in(&fleet, node, "packs") < 2 * size_bytes(&mut fleet), "round {round}");
        assert!(bytes_in(&fleet, node, "ledger") < 16 << 10);
    }
    let expected: Vec<_> = databases.iter().map(|db| fleet.contents(A, *db)).collect();
    fleet.restart_group(A);
    for (&db, expected) in databases.iter().zip(expected) {
        assert!(fleet.contents(A, db) == expected);
        fleet.check_members(A, db);
        assert_eq!(fleet.sql(A, db, "PRAGMA integrity_check"), [["ok".into()]]);
    }
}

#[test]
fn a_damaged_ledger_is_written_again_before_a_restart_needs_it() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let expected = fleet.contents(A, DB);
    for node in route(A).members {
        scribble(&fleet, node, &files(&fleet, node, "ledger")[0], 20);
    }
    fleet.wait(20.0);
    fleet.restart_group(A);
    assert!(fleet.contents(A, DB) == expected);
}

#[test]
fn a_sync_that_fails_anywhere_in_a_checkpoint_loses_nothing_at_a_later_power_cut() {
    let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 1);
    fleet.lake.down = true;
    fleet.fill(A, DB, 50);
    let (members, mut stops) = (route(A).members, 0);
    for syncs in 0..12 {
        fleet.sql(A, DB, "UPDATE t SET body = randomblob(400) WHERE abs(random()) % 5 = 0");
        let expected = fleet.contents(A, DB);
        members.iter().for_each(|node| fleet.disks[node].fail_sync_after(syncs));
        fleet.wait(4.0);
        for &node in &members {
            fleet.disks[&node].mend();
            if !fleet.is_up(node) {
                stops += 1;
                fleet.start(node);
            }
        }
        fleet.wait(3.0);
        fleet.restart_group(A);
        assert!(fleet.contents(A, DB) == expected, "after {syncs} syncs");
    }
    assert!(stops >= 15);
    fleet.lake.down = false;
    fleet.check_members(A, DB);
    fleet.check_lake(A, DB);
}

#[test]
fn a_checkpoint_that_finds_the_disk_full_at_any_point_goes_on_later() {
    let mut fleet = Fleet::new();
    work(&mut fleet);
    let node = route(A).members[2];
    for room in (0..40_000).step_by(1500) {
        fleet.sql(A, DB, "UPDATE t SET body = randomblob(400) WHERE abs(random()) % 20 = 0");
        fleet.disks[&node].set_capacity(Some(fleet.disks[&node].used_bytes() + room));
        fleet.wait(3.5);
        assert!(fleet.is_up(node));
        fleet.disks[&node].set_capacity(None);
        fleet.wait(5.0);
    }
    assert!(bytes_in(&fleet, node, "packs") < 2 * size_bytes(&mut fleet));
    assert_eq!(files(&fleet, node, "ledger").len(), 1);
    fleet.restart_group(A);
    fleet.check_members(A, DB);
}

#[test]
fn the_log_gives_back_its_spare_segments_when_the_disk_is_full() {
    let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 2 << 20);
    fleet.fill(A, DB, 20);
    (0..100).for_each(|_| _ = fleet.sql(A, DB, "UPDATE t SET body = randomblob(500)"));
    fleet.wait(20.0);
    // Just under the reserve.
    route(A).members.into_iter().for_each(|node| fleet.leave_free(node, 900 << 10));
    fleet.wait(30.0);
    fleet.fill(A, DB, 1);
}
