//! A cursor holds at any node and through any failure, or else is refused.

use super::*;
use crate::one_history::{wait_for_empty_buffers, wait_for_problem};
use crate::support::{cluster, cluster_with, eventually, printed, tidewater};
use crate::updates;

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

#[test]
fn a_reused_name_never_has_an_lsn_twice() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    client.persistently(|it| it.create("source", "us-east", Some("field"))).unwrap();
    let mut floor = 0;
    for is_fork in [false, true, false] {
        add_job(&client, floor as usize);
        floor = last_lsn(&client, "acme") + 1;
        client.delete("/v1/databases/acme").unwrap();
        let fork = json!({"name": "acme", "region": "us-east"});
        let made = client.persistently(|it| match is_fork {
            true => it.post("/v1/history/source/fork", fork.clone()),
            false => it.create("acme", "us-east", Some("field")),
        });
        let (made, skip) = (made.unwrap(), floor + 2);
        assert!(made["lsn"].as_u64() >= Some(skip), "{made}");
        if is_fork {
            continue;
        }
        add_job(&client, 1_000_000 + floor as usize);
        // The records come from the home at first, and then from the lake.
        for _ in 0..2 {
            let mut events = listen(&client, "/db/acme/changes?after=0");
            let heard = [(); 3].map(|()| next(&mut events));
            assert_eq!(heard.each_ref().map(|it| &it["lsn"]), [1, skip, skip + 1]);
            assert_eq!((&heard[1]["after"], &heard[1]["changes"]), (&json!(1), &json!([])));
            if floor < 4 {
                assert_eq!(next(&mut listen(&client, "/db/acme/changes?after=1")), heard[1]);
            }
            for after in [format!("{skip}"), format!("{skip}-db{}", made["id"])] {
                let path = format!("/db/acme/changes?after={after}");
                assert_eq!(next(&mut listen(&client, &path)), heard[2]);
            }
            (2..skip).for_each(|after| must_reload(&client, after));
            wait_for_empty_buffers(&client);
        }
    }
}

#[test]
fn the_cursor_1_is_refused_if_a_database_of_the_name_was_created_with_rows() {
    let cluster = cluster(1);
    let client = workspace(&cluster, &format!("{JOBS}; INSERT INTO jobs VALUES (1, 'seeded')"));
    client.persistently(|it| it.publish("bare", 1, JOBS)).unwrap();
    for app in ["bare", "field"] {
        client.delete("/v1/databases/acme").unwrap();
        client.persistently(|it| it.create("acme", "us-east", Some(app))).unwrap();
        must_reload(&client, 1);
    }
}

#[test]
fn a_name_that_was_reused_before_an_update_gets_its_skip_once_that_is_finalized() {
    let cluster = updates::old_cluster(&[]);
    let client = workspace(&cluster, JOBS);
    (1..=6).for_each(|id| add_job(&client, id));
    client.delete("/v1/databases/acme").unwrap();
    let made = client.persistently(|it| it.create("acme", "us-east", Some("field"))).unwrap();
    (7..=9).for_each(|id| add_job(&client, id));
    updates::update(&cluster, &updates::names(&cluster), updates::NEW);
    must_reload(&client, 4);
    let held = format!("/db/acme/changes?after=4-db{}", made["id"]);
    let mut events = listen(&client, &held);
    add_job(&client, 10);
    let mut heard = vec![next(&mut events)];
    assert_eq!(heard[0]["cursor"], format!("5-db{}", made["id"]));

    printed(&cluster, &["cluster", "finalize"]);
    heard.push(next(&mut events));
    let skip = last_lsn(&client, "acme");
    assert_eq!((&heard[1]["after"], &heard[1]["lsn"]), (&json!(5), &json!(skip)));
    add_job(&client, 11);
    heard.push(next(&mut events));
    assert_eq!((&heard[2]["lsn"], &heard[2]["cursor"]), (&json!(skip + 1), &Value::Null));
    // The first database ended at its record 8.
    (2..=8).for_each(|after| must_reload(&client, after));
    wait_for_empty_buffers(&client);
    let mut resumed = listen(&client, &held);
    assert_eq!(heard, [(); 3].map(|()| next(&mut resumed)));
    assert_eq!(last_lsn(&client, "a"), 2, "a name that was never used before has no skip");
}

#[test]
fn a_browser_that_was_told_of_a_start_which_failed_must_reload() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    client.create("pilot", "us-east", Some("field")).unwrap();
    let release = json!({"sql": "ALTER TABLE jobs ADD due", "stage": {"databases": ["pilot"]}});
    client.put("/v1/apps/field/versions/2", release).unwrap();
    let (browser, path) =
        (client.with_header("Accept", "text/event-stream"), "/db/acme/schema/2/changes");
    let [fresh, resumed] = [None, Some("1")].map(|after| {
        let mut events = browser.listen(path, after).unwrap();
        assert_eq!(end_of(&mut events).1, 0);
        events.last_id
    });
    client.post("/v1/apps/field/rollout", json!({"percent": 100})).unwrap();
    write(&client, "acme/schema/2", "INSERT INTO jobs (id) VALUES (1)");
    let refused = client.patiently(|it| it.listen(path, fresh.as_deref())).err();
    assert_eq!(refused.map(|it| it.status), Some(410));
    let mut events = client.patiently(|it| it.listen(path, resumed.as_deref())).unwrap();
    assert_eq!(next(&mut events)["lsn"], 2);
}

#[test]
fn a_listener_with_no_cursor_gets_its_first_in_an_event_with_data() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    add_job(&client, 1);
    let reply = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let reply = reply.get(format!("{}/db/acme/changes", client.url)).send().unwrap();
    let lines = BufReader::new(reply).lines().map(Result::unwrap);
    assert_eq!(
        Vec::from_iter(lines.take_while(|line| !line.is_empty())),
        ["retry: 500", "id: 2", "event: start", r#"data: {"cursor":"2","lsn":2,"changes":[]}"#]
    );
}
