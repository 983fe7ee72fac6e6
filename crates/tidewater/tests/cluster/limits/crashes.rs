//! What follows a bug that nobody has found: a panic in the engine, or the end of a process.

use crate::support::*;
use crate::tallies::{await_health, status};
use rustix::process::Signal;
use serde_json::json;
use tidewater_dev::{Client, Cluster, Node};
use tidewater_model::Code;

/// With a client of the lake, which outlives any edge.
fn planted() -> (Cluster, Client) {
    let (options, bug) = (["--regions", "1", "--latency", "0"], "crash-on-request");
    let mut cluster = Cluster::prepare(PROGRAM, &options, &[("TIDEWATER_PLANT", bug)]).unwrap();
    cluster.start_again().unwrap();
    let client = cluster.client_of("lake-1").unwrap();
    for db in ["acme", "bolt"] {
        client.create(db, REGIONS[0], None).unwrap();
    }
    (cluster, client)
}

fn stopped(cluster: &Cluster) -> Vec<Node> {
    cluster.nodes().into_iter().filter(|node| node.pid.is_none()).collect()
}

#[test]
fn a_panic_in_the_engine_fails_only_its_request() {
    let (cluster, client) = planted();
    let failure = client.persistently(|it| it.sql("acme", "SELECT 'planted panic'")).unwrap_err();
    assert!(failure.message.contains("a bug in Tidewater"), "{failure}");
    assert_eq!(client.persistently(|it| it.sql("acme", "SELECT 1")).unwrap(), json!([[1]]));
    assert!(stopped(&cluster).is_empty());
}

#[test]
fn a_statement_that_has_crashed_a_node_is_refused_there_and_named() {
    let (cluster, client) = planted();
    let mut crashed = Vec::new();
    let refusal = eventually("the statement is refused", || {
        let failure = client.sql("acme", "SELECT 'planted crash'").unwrap_err();
        let down = stopped(&cluster);
        assert!(down.len() <= 2, "one request has stopped every edge");
        for node in down {
            assert!(!crashed.contains(&node.name), "{} has crashed twice", node.name);
            cluster.start_node(&node.name).unwrap();
            crashed.push(node.name);
        }
        Some(failure).filter(|failure| failure.is(Code::BadRequest))
    });
    assert!(refusal.message.contains("has crashed this node before"), "{refusal}");
    for db in ["acme", "bolt"] {
        assert_eq!(client.persistently(|it| it.sql(db, "SELECT 1")).unwrap(), json!([[1]]));
    }
    let named = format!("{} refuses statement", crashed[0]);
    eventually("status names it", || {
        status(&client)["problems"].to_string().contains(&named).then_some(())
    });
}

#[test]
fn a_signal_from_outside_blames_no_statement() {
    let (cluster, client) = planted();
    let (leader, slow) = (cluster.leader_of("acme").unwrap(), client.clone());
    let endless = "WITH n(i) AS (VALUES (1) UNION ALL SELECT 1 FROM n) SELECT count(*) FROM n";
    let before = super::metric(&cluster, "tidewater_slow_requests_total");
    std::thread::spawn(move || slow.sql("acme", endless));
    eventually("it runs", || {
        (super::metric(&cluster, "tidewater_slow_requests_total") > before).then_some(())
    });
    cluster.signal(&leader.name, Signal::ABORT).unwrap();
    eventually("the node ends", || stopped(&cluster).pop());
    cluster.start_node(&leader.name).unwrap();
    await_health(&client);
}
