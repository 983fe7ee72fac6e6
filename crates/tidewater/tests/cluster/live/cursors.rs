//! A cursor holds at any node and through any failure, or else is refused.

use super::*;
use crate::one_history::{wait_for_empty_buffers, wait_for_problem};
use crate::support::{cluster, cluster_with, eventually, tidewater};

fn add_job(client: &Client, id: usize) {
    let keyed = client.with_header("Idempotency-Key", &id.to_string());
    keyed
        .persistently(|it| it.sql("acme", &format!("INSERT INTO jobs (id) VALUES ({id})")))
        .unwrap();
}

fn must_reload(client: &Client, after: u64) {
    let refused =
        client.patiently(|it| it.listen(&format!("/db/acme/changes?after={after}"), None));
    let refused = refused.err().unwrap_or_else(|| panic!("{after} is taken"));
    assert_eq!((refused.status, &*refused.code), (410, "PAST_RETENTION"));
    assert!(refused.message.contains("reload"), "{refused}");
}

#[test]
fn one_stream_lasts_through_a_failover_and_moves_and_resumes_at_every_node() {
    let cluster = cluster(2);
    workspace(&cluster, JOBS);
    let client = cluster.client_of("eu-west-2").unwrap();
    let (mut events, leader) =
        (listen(&client, "/db/acme/changes"), cluster.leader_of("acme").unwrap());
    add_job(&client, 1);
    cluster.kill(&leader.name).unwrap();
    add_job(&client, 2);
    cluster.start_node(&leader.name).unwrap();
    for (id, region) in [(3, "eu-west"), (4, "us-east")] {
        client.persistently(|it| it.move_to("acme", region)).unwrap();
        add_job(&client, id);
    }
    let last = last_lsn(&client, "acme");
    let heard = up_to(&mut events, last);
    assert_eq!(each(&heard, "key"), json!([{"id": 1}, {"id": 2}, {"id": 3}, {"id": 4}]));
    for node in cluster.nodes().iter().filter(|node| node.name != "store") {
        let mut resumed = listen(&client.at(&node.url), "/db/acme/changes?after=2");
        assert_eq!(up_to(&mut resumed, last), heard[1..], "{}", node.name);
    }
}

#[test]
fn a_cursor_runs_from_the_lake_through_spooled_records_to_new_ones() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    add_job(&client, 1);
    wait_for_empty_buffers(&client);
    cluster.cut("lake", "us-east").unwrap();
    let leader = client.at(&cluster.leader_of("acme").unwrap().url);
    let checkpoints = || metric(&leader, "tidewater_checkpoints_total");
    let before = checkpoints();
    while checkpoints() == before {
        write(&client, "acme", "REPLACE INTO jobs VALUES (2, hex(randomblob(200000)))");
    }
    add_job(&client, 3);
    let last = last_lsn(&client, "acme");
    let mut events = listen(&client, "/db/acme/changes?after=2");
    let from_home = up_to(&mut events, last);
    assert_eq!(metric(&client, r#"tidewater_listener_reads_total{at="lake""#), 0.0);

    cluster.heal().unwrap();
    wait_for_empty_buffers(&client);
    let mut events = listen(&client, "/db/acme/changes?after=0");
    add_job(&client, 4);
    assert!(up_to(&mut events, last)[2..] == from_home);
    assert_eq!(each(&[next(&mut events)], "key"), json!([{"id": 4}]));
}

#[test]
fn a_cursor_past_retention_is_refused_but_an_idle_database_s_last_is_not() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--retention", "3s"]);
    let client = workspace(&cluster, JOBS);
    add_job(&client, 1);
    wait_for_empty_buffers(&client);
    let snapshot = client.get("/v1/lake").unwrap()["snapshot"].as_u64();
    eventually("it has expired", || {
        client.post("/v1/lake/compact", json!({})).ok()?;
        (client.get("/v1/lake").ok()?["oldest_snapshot"].as_u64() >= snapshot).then_some(())
    });
    (0..2).for_each(|after| must_reload(&client, after));
    assert_eq!(refusal(&client, "/v1/apps/field/changes?after=0"), json!([410, "PAST_RETENTION"]));
    let mut events = listen(&client, "/db/acme/changes?after=2");
    add_job(&client, 2);
    assert_eq!(next(&mut events)["lsn"], 3);
}

#[test]
fn a_cursor_that_an_erased_namesake_reached_needs_its_database_s_id() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    add_job(&client, 1);
    let id = || listen(&client, "/db/acme/changes").db_id.unwrap();
    let (old, after_2) = (id(), |id: &str| format!("/db/acme/changes?after=2&db_id={id}"));
    client.persistently(|it| it.post("/v1/databases/acme/erase", json!({"yes": true}))).unwrap();
    workspace(&cluster, JOBS);
    (1..6).for_each(|id| add_job(&client, id));
    must_reload(&client, 2);
    assert_eq!(refusal(&client, &after_2(&old)), json!([410, "PAST_RETENTION"]));
    assert_eq!(next(&mut listen(&client, &after_2(&id())))["lsn"], 3);
    for after in [0, 5] {
        let mut events = listen(&client, &format!("/db/acme/changes?after={after}"));
        assert_eq!(next(&mut events)["lsn"], after + 1);
    }
}

fn check_cursors_after_putting_back(nodes: &[&str]) -> (Cluster, Value) {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    add_job(&client, 1);
    wait_for_empty_buffers(&client);
    cluster.back_up(nodes).unwrap();
    (2..4).for_each(|id| add_job(&client, id));
    wait_for_empty_buffers(&client);
    let snapshot = client.get("/v1/lake").unwrap()["snapshot"].take();
    cluster.put_back(nodes).unwrap();
    wait_for_problem(&cluster, "tidewater lake reseed");
    eventually("it is reseeded", || {
        tidewater(&cluster, &["lake", "reseed", "--yes"]).status.success().then_some(())
    });
    (0..=4).for_each(|after| must_reload(&client, after));
    let mut events = listen(&client, "/db/acme/changes");
    write(&client, "acme", "INSERT INTO jobs (id) VALUES (9)");
    let heard = next(&mut events);
    wait_for_empty_buffers(&client);
    let path = format!("/db/acme/changes?after={}", heard["lsn"].as_u64().unwrap() - 1);
    assert_eq!(next(&mut listen(&client, &path)), heard);
    (cluster, snapshot)
}

#[test]
fn a_cursor_from_before_the_edges_were_put_back_is_refused() {
    let (cluster, snapshot) = check_cursors_after_putting_back(&["us-east"]);
    let mended = apps::transactions(&cluster.client(), &snapshot.to_string());
    assert_eq!(mended[0]["cause"], "reseed");
    assert_eq!(each(&mended, "op"), json!(["delete", "delete", "insert"]));
}

#[test]
fn a_cursor_from_before_the_store_was_put_back_is_refused() {
    let (cluster, snapshot) = check_cursors_after_putting_back(&["store"]);
    let path = format!("/v1/apps/field/changes?after={snapshot}");
    assert_eq!(refusal(&cluster.client(), &path), json!([410, "PAST_RETENTION"]));
}

#[test]
fn db_watch_prints_each_transaction_once_though_its_node_is_killed() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS).at(&cluster.client_of("us-east-2").unwrap().url);
    let lines =
        first_lines(&cluster, &["db", "watch", "acme", "--after", "0", "--json"], 3, |line| {
            if line == 1 {
                cluster.kill("us-east-1").and_then(|()| cluster.start_node("us-east-1")).unwrap();
            }
            add_job(&client, line);
        });
    let events = Vec::from_iter(lines.iter().map(|line| line.parse::<Value>().unwrap()));
    assert_eq!(each(&events, "key"), json!([{"id": 0}, {"id": 1}]));
    let lines =
        first_lines(&cluster, &["db", "watch", "acme", "--after", "2", "--schema", "1"], 2, drop);
    assert!(lines[0].starts_with("r3  ") && lines[0].ends_with("write  version 1"), "{lines:?}");
    assert_eq!(lines[1], r#"  insert jobs {"id":1,"state":null}"#);
}
