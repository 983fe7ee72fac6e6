//! Adding, draining, losing and restarting nodes, with clients writing throughout.

use crate::support::{cluster, cluster_with, eventually, tidewater};
use crate::tallies::{Tallies, await_health, groups, status};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::sync::atomic::Ordering::Relaxed;
use tidewater_dev::{Client, Failure};

fn order(client: &Client, node: &str, verb: &str) -> Result<Value, Failure> {
    client.post(&format!("/v1/nodes/{node}/{verb}"), json!({}))
}

fn seats(client: &Client, node: &str) -> usize {
    let is_member = |group: &&Value| group["members"].as_array().unwrap().contains(&json!(node));
    groups(client).iter().filter(is_member).count()
}

#[test]
fn an_added_node_takes_its_share_and_a_drained_one_can_be_switched_off() {
    let cluster = cluster(1);
    let client = cluster.client_of("us-east-2").unwrap();
    let tallies = Tallies::create(&client, "us-east", 240);
    assert!(order(&client, "us-east-1", "drain").unwrap_err().message.contains("add one first"));
    tallies.written_during(&client, || {
        cluster.add_node("us-east-4", "us-east").unwrap();
        eventually("the node is known", || order(&client, "us-east-4", "add").ok());
        eventually("databases spread to its groups", || {
            let led = groups(&client).into_iter().filter(|group| group["leader"] == "us-east-4");
            (led.filter_map(|group| group["databases"].as_u64()).sum::<u64>() >= 20).then_some(())
        });
        order(&client, "us-east-1", "drain").unwrap();
        assert_eq!(seats(&client, "us-east-1"), 0);
        cluster.kill("us-east-1").unwrap();
    });
    await_health(&client);
    assert_eq!(tallies.failures.load(Relaxed), 0);
    tallies.check(&client);
}

#[test]
fn the_whole_cluster_restarts_without_a_drained_node() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--edges", "4"]);
    let client = cluster.client_of("us-east-2").unwrap();
    let tallies = Tallies::create(&client, "us-east", 8);
    tallies.written_during(&client, || ());
    order(&client, "us-east-1", "drain").unwrap();
    let edges = ["us-east-1", "us-east-2", "us-east-3", "us-east-4"];
    edges.iter().for_each(|node| cluster.kill(node).unwrap());
    edges[1..].iter().for_each(|node| cluster.start_node(node).unwrap());
    await_health(&client);
    tallies.check(&client);
}

#[test]
fn a_spare_replaces_a_member_that_stays_down() {
    let options = ["--regions", "1", "--latency", "0", "--edges", "4", "--replace-after", "1"];
    let cluster = cluster_with(&options);
    let client = cluster.client_of("us-east-4").unwrap();
    let tallies = Tallies::create(&client, "us-east", 8);
    tallies.written_during(&client, || {
        cluster.kill("us-east-1").unwrap();
        eventually("it is replaced", || {
            let problems = status(&client)["problems"].as_array().cloned()?;
            (seats(&client, "us-east-1") == 0 && problems.len() == 1).then_some(())
        });
        cluster.kill("us-east-2").unwrap();
    });
    tallies.check(&client);
}

#[test]
fn declaring_a_node_dead_frees_the_groups_that_wait_for_it_the_catalogs_too() {
    let cluster = cluster(1);
    let client = cluster.client_of("us-east-3").unwrap();
    let tallies = Tallies::create(&client, "us-east", 3);
    tallies.written_during(&client, || ());
    assert_eq!(order(&client, "us-east-1", "declare-dead").unwrap_err().code, "CONFLICT");
    cluster.kill("us-east-1").unwrap();
    cluster.kill("us-east-2").unwrap();
    cluster.start_node("us-east-2").unwrap();
    let problems = status(&client)["problems"].to_string();
    assert!(problems.contains("tidewater cluster declare-dead us-east-1"), "{problems}");
    assert!(problems.contains("can't vote until it hears from us-east-1"), "{problems}");
    order(&client, "us-east-1", "declare-dead").unwrap();
    tallies.written_during(&client, || ());
    tallies.check(&client);
}

#[test]
fn a_rolling_restart_refuses_nothing() {
    let cluster = cluster(1);
    let client = cluster.client_of("lake-1").unwrap();
    let tallies = Tallies::create(&client, "us-east", 6);
    tallies.written_during(&client, || {
        for node in ["us-east-1", "us-east-2", "us-east-3"] {
            cluster.signal(node, Signal::TERM).unwrap();
            let is_down = || cluster.manifest().node(node).unwrap().pid.is_none();
            eventually("it has stopped", || is_down().then_some(()));
            cluster.start_node(node).unwrap();
            assert!(tidewater(&cluster, &["status", "--wait", "60"]).status.success());
        }
    });
    assert_eq!(tallies.failures.load(Relaxed), 0);
    eventually("each edge leads its own groups again", || {
        let leaders: Vec<_> = groups(&client)[1..].iter().map(|g| g["leader"].clone()).collect();
        (leaders == ["us-east-1", "us-east-2", "us-east-3"].repeat(2)).then_some(())
    });
    tallies.check(&client);
}
