//! Updating Tidewater one node at a time, rolling that back, and finalizing it.
//!
//! The one build stands in for others, by speaking other cluster versions.

use crate::support::{PROGRAM, cluster, complaint, eventually, printed, printed_json};
use clap::Parser;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use tidewater_dev::Cluster;
use tidewater_faults::RunOptions;
use tidewater_model::updates::{Spoken, TIDEWATER};

const OLD: &str = "3-3";
pub const NEW: &str = "3-4";
const AFTER_NEXT: &str = "4-5";

fn build(folder: &Path, speaks: &str) -> PathBuf {
    let path = folder.join(format!("tidewater-{speaks}"));
    let script = format!("#!/bin/sh\nTIDEWATER_SPEAKS={speaks} exec '{PROGRAM}' \"$@\"\n");
    std::fs::write(&path, script).unwrap();
    std::fs::set_permissions(&path, PermissionsExt::from_mode(0o755)).unwrap();
    path
}

/// With the database `a`, whose table `t` has a row.
pub fn old_cluster(options: &[&str]) -> Cluster {
    let options = [&["--regions", "1", "--latency", "0"], options].concat();
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[("TIDEWATER_SPEAKS", OLD)]).unwrap();
    cluster.start_again().unwrap();
    let client = cluster.client();
    client.patiently(|it| it.create("a", "us-east", None)).unwrap();
    client.patiently(|it| it.sql("a", "CREATE TABLE t AS SELECT 7 AS n")).unwrap();
    cluster
}

pub fn names(cluster: &Cluster) -> Vec<String> {
    cluster.nodes().into_iter().map(|node| node.name).collect()
}

pub fn start_as(cluster: &Cluster, node: &str, speaks: &str) -> anyhow::Result<()> {
    cluster.install(node, &build(cluster.dir(), speaks))?;
    cluster.start_node(node)
}

pub fn update(cluster: &Cluster, nodes: &[String], speaks: &str) {
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    nodes.iter().rev().for_each(|node| start_as(cluster, node, speaks).unwrap());
    printed(cluster, &["status", "--wait", "60"]);
}

fn assert_serves(cluster: &Cluster) {
    assert_eq!(cluster.client().patiently(|it| it.sql("a", "SELECT n FROM t")), Ok(json!([[7]])));
}

fn version(cluster: &Cluster) -> Value {
    cluster.client().get("/v1/cluster").unwrap()["version"].take()
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    let read = |path: PathBuf| match path.is_dir() {
        true => files(&path),
        false => [(path.clone(), std::fs::read(path).unwrap())].into(),
    };
    paths.flat_map(read).collect()
}

/// Starts a node that must exit with no change to its folder, and returns its last words.
pub fn refusal(cluster: &Cluster, node: &str, speaks: &str) -> String {
    let before = files(&cluster.dir().join(node));
    assert!(start_as(cluster, node, speaks).is_err(), "{node} runs");
    let after = files(&cluster.dir().join(node));
    assert!(after == before, "{:?} became {:?}", before.keys(), after.keys());
    let log = std::fs::read_to_string(cluster.dir().join(format!("logs/{node}.log"))).unwrap();
    log.lines().rfind(|line| line.starts_with("error: ")).unwrap().into()
}

/// Leaves only the name of its cluster.
fn empty(cluster: &Cluster, node: &str) {
    let files = files(&cluster.dir().join(node)).into_keys();
    files.filter(|it| !it.ends_with("cluster")).for_each(|it| std::fs::remove_file(it).unwrap());
}

#[test]
fn a_new_cluster_needs_no_finalizing() {
    let (cluster, newest) = (cluster(1), Spoken::BUILT.newest);
    let said = printed(&cluster, &["cluster", "finalize"]);
    assert_eq!(said.trim(), format!("The cluster is already at version {newest}."));
}

#[test]
fn each_node_s_version_is_shown_and_finalizing_waits_for_those_that_are_needed() {
    let cluster = old_cluster(&["--edges", "4"]);
    let (client, last) = (cluster.client(), "us-east-4");
    let others = Vec::from_iter(names(&cluster).into_iter().filter(|it| it != last));
    update(&cluster, &others, NEW);

    for node in client.get("/v1/cluster").unwrap()["nodes"].as_array().unwrap() {
        let speaks = if node["name"] == last { json!([3]) } else { json!([3, 4]) };
        assert_eq!((&node["version"], &node["cluster_versions"]), (&json!(TIDEWATER), &speaks));
    }
    let status = printed(&cluster, &["status", "--wait", "60"]);
    assert!(
        status.contains(&format!("{TIDEWATER}, of cluster version 3, on {last}, but")),
        "{status}"
    );
    assert!(status.contains("The cluster is at version 3."), "{status}");
    let metrics = client.get("/metrics").unwrap();
    let build = format!("tidewater_build_info{{version=\"{TIDEWATER}\"}} 1");
    for line in ["tidewater_cluster_version 3", "tidewater_newest_cluster_version 4", &build] {
        assert!(metrics.as_str().unwrap().lines().any(|it| it == line), "{line}");
    }

    let said = complaint(&cluster, &["cluster", "finalize"]);
    assert!(said.contains("nothing was changed, as us-east-4 still runs"), "{said}");
    printed(&cluster, &["cluster", "drain", last]);
    assert!(
        printed(&cluster, &["status", "--wait", "60"]).contains("run `tidewater cluster finalize`")
    );
    for node in ["store", "lake-1"] {
        cluster.kill(node).unwrap();
        let said = complaint(&cluster, &["cluster", "finalize"]);
        assert!(said.contains(&format!("{node} is not answering")), "{said}");
        assert_eq!(version(&cluster), 3);
        cluster.start_node(node).unwrap();
    }

    for previous in [3, 4] {
        let reply = printed_json(&cluster, &["cluster", "finalize"]);
        assert_eq!(reply, json!({"version": 4, "previous_version": previous}));
    }
    assert_eq!(version(&cluster), 4);
    eventually("the old node has exited", || {
        cluster.manifest().node(last).unwrap().pid.is_none().then_some(())
    });
    assert!(printed(&cluster, &["audit"]).contains("finalize"));
    assert_serves(&cluster);
}

#[test]
fn a_build_that_is_too_new_or_too_old_exits_having_changed_nothing() {
    let (cluster, edge, lake) = (old_cluster(&[]), "us-east-2", "lake-1");
    let advice = |age| {
        move |said: String| {
            let is_right =
                said.contains(age) && said.contains(&format!("Install Tidewater {TIDEWATER}."));
            assert!(is_right, "{said}");
        }
    };
    let (too_new, too_old) = (advice("is too new"), advice("is too old"));
    update(&cluster, &names(&cluster), NEW);
    cluster.kill(edge).unwrap();
    too_new(refusal(&cluster, edge, AFTER_NEXT));
    start_as(&cluster, edge, NEW).unwrap();
    printed(&cluster, &["status", "--wait", "60"]);
    printed(&cluster, &["cluster", "finalize"]);

    for node in ["store", lake, edge] {
        cluster.kill(node).unwrap();
        too_old(refusal(&cluster, node, OLD));
    }
    // With an empty folder it hears from its peers.
    empty(&cluster, edge);
    too_old(refusal(&cluster, edge, OLD));
    too_new(refusal(&cluster, edge, "5-6"));

    ["store", lake, edge].iter().for_each(|node| start_as(&cluster, node, NEW).unwrap());
    assert_serves(&cluster);
}

/// The cluster stays at version 3, since a build that stands in for an older one panics at the fields of version 4.
#[test]
fn a_lake_node_with_no_version_in_its_folder_exits_at_a_head_that_is_too_new() {
    let (cluster, lake) = (old_cluster(&[]), "lake-1");
    eventually("`head` has the cluster's version", || {
        let finalized = cluster.client().post("/v1/cluster/finalize", json!({}));
        finalized.and_then(|_| cluster.client().get("/v1/lake")).ok()
    });
    names(&cluster).iter().for_each(|node| cluster.kill(node).unwrap());
    start_as(&cluster, "store", OLD).unwrap();
    // The node writes this file a moment after it learns the version, so it may have been killed first.
    let version = cluster.dir().join(lake).join("version");
    if version.exists() {
        std::fs::remove_file(version).unwrap();
    }
    let objects = files(&cluster.dir().join("store/objects"));
    let said = refusal(&cluster, lake, "1-2");
    assert!(said.contains("`head`, as it is of cluster version 3"), "{said}");
    assert!(files(&cluster.dir().join("store/objects")) == objects);

    names(&cluster).iter().for_each(|node| start_as(&cluster, node, OLD).unwrap());
    assert_serves(&cluster);
}

#[test]
fn finalizing_that_is_cut_short_ends_by_itself() {
    let mut cluster = old_cluster(&[]);
    update(&cluster, &names(&cluster), NEW);
    cluster.cut("lake", "store").unwrap();
    let client = cluster.client();
    let call = std::thread::spawn(move || client.post("/v1/cluster/finalize", json!({})));
    let is_under_way = |cluster: &Cluster| {
        let status = cluster.client().get("/v1/status").unwrap();
        status["warnings"].to_string().contains("cluster version 4 is being finalized")
    };
    eventually("it has been decided", || is_under_way(&cluster).then_some(()));
    cluster.stop();
    assert!(call.join().unwrap().is_err());

    cluster.start_again().unwrap();
    eventually("the driver has finished it", || (!is_under_way(&cluster)).then_some(()));
    assert_eq!(printed_json(&cluster, &["cluster", "finalize"])["previous_version"], 4);
    assert_serves(&cluster);
}

#[test]
fn groups_list_their_leaders_through_an_update() {
    let cluster = old_cluster(&[]);
    let groups = || crate::tallies::groups(&cluster.client());
    let before = Vec::from_iter(groups().iter().map(|group| group["leaders"][0].clone()));
    update(&cluster, &names(&cluster), NEW);
    eventually("each group lists its new leader, and the one before", || {
        let lists_both = |(group, before): (&Value, &Value)| {
            group["leaders"][0]["name"] == group["leader"]
                && group["leaders"].as_array().unwrap().iter().skip(1).any(|it| it == before)
        };
        (!before.is_empty() && groups().iter().zip(&before).all(lists_both)).then_some(())
    });
}

#[test]
fn a_lake_node_of_0_3_1_is_named() {
    let cluster = cluster(1);
    cluster.kill("lake-1").unwrap();
    let config = tidewater_net::read_config(&cluster.dir().join("cluster.toml")).unwrap();
    let (edge, lake) = (&config.nodes[0], config.node_named("lake-1").unwrap());
    let label = std::fs::read_to_string(edge.dir.join("cluster")).unwrap();
    let id = u64::from_str_radix(label.split(' ').next().unwrap(), 16).unwrap();
    let greeting = (4u32, id, None::<String>, lake.id, &lake.region, edge.id, 0u32);
    let greeting = postcard::to_stdvec(&greeting).unwrap();
    eventually("status names it", || {
        let mut socket = std::net::TcpStream::connect((&*edge.host, edge.peer_port)).unwrap();
        socket.write_all(&[&[0, greeting.len() as u8], &greeting[..]].concat()).unwrap();
        let problems = cluster.client().get("/v1/status").unwrap()["problems"].to_string();
        problems.contains("lake-1 runs Tidewater 0.3.1 or earlier").then_some(())
    });
}

#[test]
fn the_promises_hold_under_faults_through_an_update_a_rollback_and_finalizing() {
    let mut folder = tempfile::tempdir().unwrap();
    let paths =
        [build(folder.path(), OLD), build(folder.path(), NEW), folder.path().join("record")];
    let [old, new, record] = paths.each_ref().map(|path| path.to_str().unwrap());
    let options = "--faults kill,pause,isolate,kill-lake-node,empty,old-copy --plain --clients 6 \
        --databases 4 --retention-seconds 3600 --bulk-mib 1 -- --regions 2 --set stop_notice_seconds=1";
    let programs = ["", "--program", old, "--update-to", new, "--record", record];
    let arguments = programs.into_iter().chain(options.split_whitespace());
    let report = tidewater_faults::run(&RunOptions::parse_from(arguments)).unwrap();
    folder.disable_cleanup(!report.violations.is_empty());
    assert!(report.violations.is_empty(), "{report}\nthe record is {record}");
    assert!(report.figures["acknowledged writes"] > 0 && !report.faults.is_empty(), "{report}");
    assert!(report.requests["balanced"]["ok"] > 0, "{report}");
}
