//! What checkpoints cost, the garbage that they leave, and the folders of earlier releases.

use crate::fleet::*;
use crate::storage::{files, scribble, work};
use rand::Rng;
use std::path::Path;
use tidewater_model::home::{GroupCall, GroupReply, NewDatabase};
use tidewater_model::{DbId, GroupId, NodeId, Value};
use tidewater_replication::{Disk, SimDisk};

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
    let new = |n| NewDatabase { db: DbId(n), name: format!("idle{n}"), app: None, hidden: false };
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

fn copy_in(disk: &SimDisk, root: &Path, folder: &Path) {
    for entry in std::fs::read_dir(folder).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            copy_in(disk, root, &path);
        } else {
            let name = path.strip_prefix(root).unwrap().to_str().unwrap();
            disk.replace(name, &std::fs::read(&path).unwrap()).unwrap();
        }
    }
}

/// The edges of a released version's fixture that are home to `acme`.
fn released_disks(version: &str) -> Vec<(NodeId, SimDisk)> {
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/../tidewater/tests/fixtures");
    let (folder, mut tar) = (tempfile::tempdir().unwrap(), std::process::Command::new("tar"));
    tar.arg("-C").arg(folder.path()).arg("-xzf").arg(format!("{fixtures}/{version}.tar.gz"));
    assert!(tar.status().unwrap().success());
    let load = |node: u32| {
        let (disk, root) = (SimDisk::default(), folder.path().join(format!("eu-west-{node}")));
        copy_in(&disk, &root, &root);
        (NodeId(node + 3), disk)
    };
    (1..=3).map(load).collect()
}

fn has_loose_files(disk: &SimDisk, group: GroupId) -> bool {
    let folder = format!("groups/{group}");
    let has_some =
        |inner: &String| !disk.list(&format!("{folder}/{inner}/pages")).unwrap().is_empty();
    disk.list(&folder).unwrap().iter().any(has_some)
}

#[test]
fn a_released_versions_files_become_packs_though_the_power_is_cut_at_any_point() {
    let acme = DbId(2);
    for (version, group) in [("0.1.0", GroupId(2)), ("0.2.0", GroupId(3))] {
        let released = released_disks(version);
        let (mut operations, mut interrupted) = (0, 0);
        loop {
            let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 1);
            fleet.lake.down = true;
            (1..=6).for_each(|node| fleet.crash(NodeId(node)));
            for (node, disk) in &released {
                fleet.disks.insert(*node, disk.copy());
                fleet.start(*node);
                fleet.disks[node].fail_after(operations);
            }
            fleet.wait(5.0);
            let is_left = |fleet: &Fleet| {
                released.iter().any(|it| has_loose_files(&fleet.disks[&it.0], group))
            };
            let was_done = !is_left(&fleet);
            interrupted += u32::from(!was_done);
            released.iter().for_each(|(node, _)| fleet.crash(*node));
            released.iter().for_each(|(node, _)| fleet.start(*node));
            fleet.until("the old files are gone", |fleet| !is_left(fleet));
            for _ in 0..2 {
                let costs = fleet.sql(group, acme, "SELECT sum(cost), count(*) FROM jobs");
                assert_eq!(costs, [[Value::Real(33.5), 4.into()]], "{version}, {operations}");
                assert_eq!(fleet.sql(group, acme, "PRAGMA integrity_check"), [["ok".into()]]);
                released.iter().for_each(|(node, _)| fleet.crash(*node));
                released.iter().for_each(|(node, _)| fleet.start(*node));
            }
            if was_done {
                break;
            }
            operations += 1;
        }
        assert!(interrupted > 10);
    }
}
