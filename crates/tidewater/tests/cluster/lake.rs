//! The lake's nodes and store fail on a real cluster, and its answers don't change.

use crate::support::{PROGRAM, REGIONS, cluster, eventually, now, query_now};
use serde_json::json;
use std::fs::File;
use std::process::{Command, Stdio};
use tidewater_dev::{Client, END_WITH_PARENT};

const HISTORY: &str =
    "SELECT count(*), count(DISTINCT _db || '.' || _lsn), sum(n) FROM history.counts";

/// Writes to every database, and checks that the lake then holds each write so far exactly once.
fn write_and_check(edge: &Client, lake: &Client, rounds: &mut i64) -> u64 {
    *rounds += 1;
    for db in 0..16 {
        edge.sql(&format!("db{db}"), &format!("INSERT INTO counts (n) VALUES ({rounds})")).unwrap();
    }
    let (writes, sum) = (16 * *rounds, 8 * *rounds * (*rounds + 1));
    assert_eq!(query_now(lake, "app", HISTORY), json!([[writes, writes, sum]]));
    lake.get("/v1/lake").unwrap()["snapshot"].as_u64().unwrap()
}

#[test]
fn p2_p5_p8_the_lake_carries_on_through_pauses_cuts_and_crashes() {
    let cluster = cluster(1);
    let (edge, lakes) =
        (cluster.client(), ["lake-1", "lake-2"].map(|n| cluster.client_of(n).unwrap()));
    edge.publish("app", 1, "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)").unwrap();
    (0..16).for_each(|db| drop(edge.create(&format!("db{db}"), REGIONS[0], Some("app")).unwrap()));
    let mut rounds = 0;
    let mut snapshots = vec![write_and_check(&edge, &lakes[0], &mut rounds)];
    let first = edge.query("app", "SELECT * FROM counts", json!(snapshots[0])).unwrap();

    // One of the two is the committer, and wakes to find itself replaced.
    for (paused, other) in [("lake-1", &lakes[1]), ("lake-2", &lakes[0])] {
        cluster.pause(paused).unwrap();
        snapshots.push(write_and_check(&edge, other, &mut rounds));
        cluster.resume(paused).unwrap();
    }
    for (a, b) in [("lake-1", "lake-2"), ("lake-1", "store")] {
        cluster.cut(a, b).unwrap();
        snapshots.push(write_and_check(&edge, &lakes[1], &mut rounds));
        cluster.heal().unwrap();
    }
    cluster.cut(REGIONS[0], "lake").unwrap();
    let lag = |client: &Client| client.get("/v1/lake").ok()?["lag_seconds"].as_f64();
    eventually("the lag shows the cut", || lag(&lakes[0]).filter(|lag| *lag > 5.0));
    cluster.heal().unwrap();

    cluster.kill("lake-2").unwrap();
    snapshots.push(write_and_check(&edge, &lakes[0], &mut rounds));
    lakes[0].post("/v1/lake/compact", json!({})).unwrap();
    snapshots.push(write_and_check(&edge, &lakes[0], &mut rounds));
    assert!(snapshots.is_sorted_by(|a, b| a < b), "{snapshots:?}");
    assert_eq!(lakes[0].query("app", "SELECT * FROM counts", json!(snapshots[0])).unwrap(), first);
}

#[test]
fn a_node_outlives_a_log_that_takes_no_more() {
    let cluster = cluster(1);
    cluster.kill("lake-1").unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["node", "--name", "lake-1", END_WITH_PARENT, "--config"]);
    command.arg(cluster.dir().join("cluster.toml")).env("TIDEWATER_LOG", "info");
    let full_disk = File::create("/dev/full").unwrap();
    let mut node = command.stdin(Stdio::piped()).stderr(full_disk).spawn().unwrap();

    // It has to load every shard, and says so for each.
    cluster.kill("lake-2").unwrap();
    let (edge, lake) = (cluster.client(), cluster.client_of("lake-1").unwrap());
    edge.publish("app", 1, "CREATE TABLE counts (id INTEGER PRIMARY KEY, n INTEGER)").unwrap();
    (0..16).for_each(|db| drop(edge.create(&format!("db{db}"), REGIONS[0], Some("app")).unwrap()));
    eventually("it serves", || {
        assert_eq!(node.try_wait().unwrap(), None);
        lake.get("/v1/lake").ok()
    });
    write_and_check(&edge, &lake, &mut 0);
    assert!(node.wait().unwrap().success());
}

#[test]
fn an_idle_lake_rests_without_lagging_and_still_answers_for_now() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    client.script("acme", "CREATE TABLE t (v); INSERT INTO t VALUES (7)").unwrap();
    let lake = || client.get("/v1/lake").unwrap();
    let mut seen = (lake()["snapshot"].take(), std::time::Instant::now());
    eventually("a snapshot lasts, while every group keeps up", || {
        let lake = lake();
        if lake["snapshot"] != seen.0 {
            seen = (lake["snapshot"].clone(), std::time::Instant::now());
        }
        let age = seen.1.elapsed().as_secs_f64();
        (age > 5.0 && lake["lag_seconds"].as_f64()? < age).then_some(())
    });
    let read = client.sql(&format!("acme/at/{}", now()), "SELECT v FROM t");
    assert_eq!(read.unwrap(), json!([[7]]));
}
