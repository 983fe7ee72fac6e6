//! A group whose members have all restarted serves only once somebody has vouched for it.

use crate::support::{cluster, eventually, printed, tidewater};
use serde_json::json;
use tidewater_dev::Cluster;

const EDGES: [&str; 3] = ["us-east-1", "us-east-2", "us-east-3"];

fn with_a_row() -> Cluster {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", "us-east", None).unwrap();
    client
        .persistently(|it| it.sql("acme", "CREATE TABLE IF NOT EXISTS jobs AS SELECT 1"))
        .unwrap();
    cluster
}

fn serves(cluster: &Cluster) {
    let rows = eventually("it serves", || cluster.client().sql("acme", "SELECT * FROM jobs").ok());
    assert_eq!(rows, json!([[1]]));
}

fn status(cluster: &Cluster) -> String {
    String::from_utf8(tidewater(cluster, &["status"]).stdout).unwrap()
}

fn restart(cluster: &Cluster, nodes: &[&str]) {
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    nodes.iter().for_each(|node| cluster.start_node(node).unwrap());
}

#[test]
fn a_region_that_restarts_without_the_lake_waits_for_an_operator() {
    let cluster = with_a_row();
    cluster.cut("us-east", "lake").unwrap();
    restart(&cluster, &EDGES);
    let is_waiting = |text: &str| text.contains("6 of the groups in us-east has restarted");
    let said =
        eventually("status names the wait", || Some(status(&cluster)).filter(|it| is_waiting(it)));
    assert!(said.contains("tidewater cluster vouch us-east"), "{said}");
    for _ in 0..2 {
        let refusal = cluster.client().sql("acme", "SELECT * FROM jobs").unwrap_err();
        assert_eq!(refusal.code, "UNAVAILABLE");
    }
    eventually("the wait ends", || {
        printed(&cluster, &["cluster", "vouch", "us-east"]);
        cluster.client().sql("acme", "SELECT * FROM jobs").ok()
    });
    assert!(status(&cluster).contains("every member of the catalog has restarted"));
}

#[test]
fn a_running_lake_node_vouches_without_the_store() {
    let cluster = with_a_row();
    cluster.kill("store").unwrap();
    restart(&cluster, &EDGES);
    serves(&cluster);
}

#[test]
fn a_rolling_restart_without_the_lake_goes_on_serving() {
    let cluster = with_a_row();
    cluster.cut("us-east", "lake").unwrap();
    for edge in EDGES {
        restart(&cluster, &[edge]);
        eventually("it has caught up", || cluster.client_of(edge).ok()?.get("/ready").ok());
        serves(&cluster);
    }
}
