//! The folders that earlier versions left are converted, however often that is cut short.

use crate::fleet::*;
use std::path::Path;
use tidewater_formats::stored::CHECKPOINT;
use tidewater_model::home::NodeCall;
use tidewater_model::{GroupId, NodeId, Value};
use tidewater_replication::{Disk, SimDisk};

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

/// The edges of an earlier version's fixture that are home to `acme`.
fn earlier_disks(version: &str) -> Vec<(NodeId, SimDisk)> {
    let fixtures = concat!(env!("CARGO_MANIFEST_DIR"), "/../tidewater/tests/fixtures");
    let (folder, mut tar) = (tempfile::tempdir().unwrap(), std::process::Command::new("tar"));
    tar.arg("-C").arg(folder.path()).arg("-xzf").arg(format!("{fixtures}/{version}.tar.gz"));
    assert!(tar.status().unwrap().success());
    let load = |node: u32| {
        let root = folder.path().join(format!("eu-west-{node}"));
        let disk = SimDisk::default();
        copy_in(&disk, &root, &root);
        (NodeId(node + 3), disk)
    };
    (1..=3).map(load).collect()
}

fn loose_files(disk: &SimDisk, group: GroupId) -> usize {
    let folder = format!("groups/{group}");
    let count = |inner: &String| disk.list(&format!("{folder}/{inner}/pages")).unwrap().len();
    disk.list(&folder).unwrap().iter().map(count).sum()
}

fn is_converted(disk: &SimDisk, group: GroupId) -> bool {
    let checkpoint = disk.read(&format!("groups/{group}/checkpoint")).unwrap();
    checkpoint.is_none_or(|it| CHECKPOINT.is_of(&it)) && loose_files(disk, group) == 0
}

fn check(fleet: &mut Fleet, members: &[NodeId], group: GroupId) {
    for _ in 0..2 {
        for node in members {
            fleet.start(*node);
            assert!(is_converted(&fleet.disks[node], group));
        }
        let leader = fleet.leader(group);
        fleet.core(leader).node_call(NodeCall::Vouch(None));
        let locate = NodeCall::Locate { names: vec!["acme".into()], groups: vec![group] };
        let (_, acme, _) = fleet.core(leader).node_call(locate).found[0];
        let costs = fleet.sql(group, acme, "SELECT sum(cost), count(*) FROM jobs");
        assert_eq!(costs, [[Value::Real(33.5), 4.into()]]);
        assert_eq!(fleet.sql(group, acme, "PRAGMA integrity_check"), [["ok".into()]]);
        members.iter().for_each(|node| fleet.crash(*node));
    }
}

#[test]
fn an_earlier_version_s_folder_is_converted_though_the_node_stops_at_any_point() {
    for (version, group) in [("0.1.0", 2), ("0.2.0", 3), ("0.3.0", 2), ("0.3.1", 6)] {
        let earlier = earlier_disks(version);
        let members: Vec<_> = earlier.iter().map(|(node, _)| *node).collect();
        for operations in 0.. {
            let mut was_done = true;
            for is_kill in [false, true] {
                let mut fleet = Fleet::with(|config| config.checkpoint_bytes = 1);
                fleet.lake.down = true;
                (1..=6).for_each(|node| fleet.crash(NodeId(node)));
                for (node, disk) in &earlier {
                    let disk = disk.copy();
                    disk.fail_after(operations);
                    fleet.disks.insert(*node, disk.clone());
                    was_done &= fleet.try_to_start(*node).is_ok();
                    if is_kill { disk.mend() } else { fleet.crash(*node) }
                }
                check(&mut fleet, &members, GroupId(group));
            }
            if was_done {
                assert!(operations > 10);
                break;
            }
        }
    }
}
