//! A database's largest size, and its suspension.

use crate::one_history::wait_for_problem;
use crate::support::{cluster, complaint, eventually, now, printed, printed_json, query_now};
use crate::write_off::{declare_dead, edges};
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster, Failure};

const APP: &str = "CREATE TABLE files(id INTEGER PRIMARY KEY, body)";

fn start(regions: u32, region: &str) -> (Cluster, Client) {
    let cluster = cluster(regions);
    let client = cluster.client();
    client.publish("drive", 1, APP).unwrap();
    client.create("acme", region, Some("drive")).unwrap();
    (cluster, client)
}

fn set(client: &Client, body: Value) -> Result<Value, Failure> {
    Ok(client.request("PATCH".parse().unwrap(), "/v1/databases/acme", Some(&body))?.body)
}

fn add(kilobytes: u32) -> String {
    format!("INSERT INTO files(body) VALUES (zeroblob({kilobytes}000))")
}

/// `ok`, or the error's code.
fn outcome(client: &Client, sql: &str) -> String {
    client.persistently(|it| it.script("acme", sql)).map_or_else(|it| it.code, |()| "ok".into())
}

/// The stream's baton, and each script's outcome.
fn pipeline(client: &Client, baton: &Value, scripts: &[&str]) -> Result<(Value, Value), Failure> {
    let requests =
        Vec::from_iter(scripts.iter().map(|sql| json!({"type": "sequence", "sql": sql})));
    let reply =
        client.post("/db/acme/v2/pipeline", json!({"baton": baton, "requests": requests}))?;
    let results = reply["results"].as_array().unwrap().iter();
    let outcomes = results.map(|it| it["error"]["code"].as_str().unwrap_or("ok")).collect();
    Ok((reply["baton"].clone(), outcomes))
}

fn count(client: &Client) -> Value {
    client.persistently(|it| it.sql("acme", "SELECT count(*) FROM files")).unwrap()[0][0].take()
}

fn caps(client: &Client) -> Value {
    let shown = client.persistently(|it| it.get("/v1/databases/acme")).unwrap();
    json!([shown["max_bytes"], shown["suspended"]])
}

#[test]
fn a_cap_refuses_whole_transactions_that_grow_past_it() {
    let (cluster, client) = start(1, "us-east");
    assert_eq!(caps(&client), json!([null, false]));
    printed(&cluster, &["db", "set", "acme", "--max-size", "100KiB"]);
    assert!(printed(&cluster, &["db", "show", "acme"]).contains("100.0 KiB"));
    assert_eq!(outcome(&client, &add(80)), "ok");
    for sql in [
        add(30),
        add(5000),
        format!("BEGIN; {}; {}; COMMIT", add(1), add(30)),
        format!("SAVEPOINT a; DELETE FROM files WHERE id = 9; {}; RELEASE a", add(30)),
        "UPDATE files SET body = zeroblob(120000)".into(),
        "CREATE TABLE copy AS SELECT * FROM files".into(),
    ] {
        assert_eq!(outcome(&client, &sql), "TOO_LARGE", "{sql}");
    }
    let (baton, _) = pipeline(&client, &Value::Null, &["BEGIN", &add(1), &add(30)]).unwrap();
    assert_eq!(pipeline(&client, &baton, &["COMMIT"]).unwrap().1, json!(["TOO_LARGE"]));
    assert_eq!(count(&client), 1);
    let swap = format!("BEGIN; {}; DELETE FROM files WHERE id = 1; COMMIT", add(70));
    assert_eq!(outcome(&client, &swap), "ok");
    // The file now has free pages, which are no room under the cap.
    assert_eq!(outcome(&client, &add(40)), "TOO_LARGE");
    printed(&cluster, &["db", "set", "acme", "--max-size", "none"]);
    assert_eq!(outcome(&client, &add(40)), "ok");
    let sizes = "SELECT length(body) FROM files ORDER BY id";
    assert_eq!(query_now(&client, "drive", sizes), json!([[70_000], [40_000]]));

    for body in [
        json!({}),
        json!({"max_bytes": 0}),
        json!({"max_bytes": -1}),
        json!({"max_bytes": u64::MAX}),
        json!({"suspended": null}),
        json!({"size": 1}),
    ] {
        assert_eq!(set(&client, body).unwrap_err().code, "BAD_REQUEST");
    }
    assert!(
        complaint(&cluster, &["db", "set", "nobody", "--suspended", "true"]).contains("nobody")
    );
}

#[test]
fn deletes_and_upgrades_work_past_the_cap_and_a_trigger_is_no_way_round_it() {
    let (_cluster, client) = start(1, "us-east");
    let own = "CREATE VIRTUAL TABLE notes USING fts5(text); CREATE TABLE bin(body);
        CREATE TABLE mine(id INTEGER PRIMARY KEY, body);
        CREATE TRIGGER binned AFTER DELETE ON mine BEGIN INSERT INTO bin VALUES (zeroblob(old.body)); END;
        INSERT INTO mine VALUES (1, 20000), (2, 2000000);
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 2000)
        INSERT INTO notes SELECT group_concat(hex(randomblob(4)), ' ') FROM n GROUP BY i % 100";
    assert_eq!(outcome(&client, own), "ok");
    let pages = client.sql("acme", "PRAGMA page_count").unwrap()[0][0].as_u64().unwrap();
    set(&client, json!({"max_bytes": pages * 1024})).unwrap();
    assert_eq!(outcome(&client, "DELETE FROM mine WHERE id = 1"), "ok");
    assert_eq!(outcome(&client, "DELETE FROM mine WHERE id = 2"), "TOO_LARGE");
    set(&client, json!({"max_bytes": 1})).unwrap();
    for row in (1..100).step_by(5) {
        assert_eq!(outcome(&client, &format!("DELETE FROM notes WHERE rowid = {row}")), "ok");
    }
    assert_eq!(outcome(&client, "UPDATE mine SET body = 7; DROP TABLE notes; VACUUM"), "ok");
    set(&client, json!({"suspended": true})).unwrap();
    client.publish("drive", 2, &add(50)).unwrap();
    assert_eq!((count(&client), caps(&client)), (json!(1), json!([1, true])));
}

#[test]
fn a_suspension_ends_open_transactions_and_no_refusal_is_kept_under_a_key() {
    let (_cluster, client) = start(1, "us-east");
    let (baton, _) = pipeline(&client, &Value::Null, &["BEGIN", &add(1)]).unwrap();
    set(&client, json!({"suspended": true, "max_bytes": 50_000})).unwrap();
    assert_eq!(pipeline(&client, &baton, &["COMMIT"]).unwrap().1, json!(["READ_ONLY"]));
    for sql in ["DELETE FROM files", "CREATE TABLE mine(a)", "PRAGMA user_version = 3"] {
        assert_eq!(outcome(&client, sql), "READ_ONLY", "{sql}");
    }
    let keyed = |key: &str, scripts: &[&str]| {
        let sent = pipeline(&client.with_header("Idempotency-Key", key), &Value::Null, scripts);
        sent.map_or_else(|failure| json!(failure.code), |it| it.1)
    };
    assert_eq!(keyed("one", &[&add(60)]), json!(["READ_ONLY"]));
    set(&client, json!({"suspended": false})).unwrap();
    assert_eq!(keyed("one", &[&add(60)]), json!(["TOO_LARGE"]));
    assert_eq!(keyed("two", &[&add(1), &add(60)]), "TOO_LARGE");
    assert_eq!(count(&client), 0);
    set(&client, json!({"max_bytes": null})).unwrap();
    for _ in 0..2 {
        assert_eq!(keyed("one", &[&add(60)]), json!(["ok"]));
        assert_eq!(keyed("two", &[&add(1), &add(60)]), json!(["ok", "ok"]));
    }
    assert_eq!(count(&client), 3);
}

#[test]
fn a_restore_is_held_to_the_caps_and_a_fork_has_none() {
    let (_cluster, client) = start(1, "us-east");
    outcome(&client, &add(80));
    let then = now();
    outcome(&client, "DELETE FROM files");
    let body = json!({"at": then, "id": "same"});
    let restore = || client.patiently(|it| it.post("/v1/history/acme/restore", body.clone()));
    set(&client, json!({"max_bytes": 50_000})).unwrap();
    let refusal = restore().unwrap_err();
    assert!(refusal.code == "TOO_LARGE" && refusal.message.contains("--max-size"), "{refusal}");
    set(&client, json!({"suspended": true})).unwrap();
    assert_eq!(restore().unwrap_err().code, "READ_ONLY");
    let fork = json!({"name": "copy", "region": "us-east", "at": then});
    client.patiently(|it| it.post("/v1/history/acme/fork", fork.clone())).unwrap();
    client.sql("copy", &add(80)).unwrap();
    set(&client, json!({"max_bytes": 100_000, "suspended": false})).unwrap();
    restore().unwrap();
    assert_eq!(count(&client), 1);
}

#[test]
fn caps_outlast_a_move_a_restart_a_failover_and_the_loss_of_their_region() {
    let (mut cluster, client) = start(3, "eu-west");
    set(&client, json!({"max_bytes": 50_000, "suspended": true})).unwrap();
    let check = |client: &Client| {
        assert_eq!(outcome(client, &add(1)), "READ_ONLY");
        assert_eq!(caps(client), json!([50_000, true]));
    };
    client.persistently(|it| it.move_to("acme", "ap-south")).unwrap();
    check(&client);
    cluster.stop();
    cluster.start_again().unwrap();
    let client = cluster.client();
    check(&client);
    query_now(&client, "drive", "SELECT 1");
    let leader = cluster.leader_of("acme").unwrap().name;
    cluster.kill(&leader).unwrap();
    check(&client);
    edges("ap-south").filter(|it| *it != leader).for_each(|it| cluster.kill(&it).unwrap());
    declare_dead(&client, "ap-south");
    printed(
        &cluster,
        &["cluster", "write-off", "--yes", "--switched-off", "--recover-to", "us-east"],
    );
    check(&client);
}

#[test]
fn a_reseed_gives_caps_back_to_edges_that_were_put_back_from_before_them() {
    for (regions, region) in [(3, "eu-west"), (1, "us-east")] {
        let (cluster, client) = start(regions, region);
        query_now(&client, "drive", "SELECT 1");
        cluster.back_up(&[region]).unwrap();
        assert_eq!(outcome(&client, &add(1)), "ok");
        client.persistently(|it| set(it, json!({"max_bytes": 50_000, "suspended": true}))).unwrap();
        query_now(&client, "drive", "SELECT 1");
        cluster.put_back(&[region]).unwrap();
        wait_for_problem(&cluster, "reseed");
        printed_json(&cluster, &["lake", "reseed", "--yes"]);
        eventually("the home has them", || (caps(&client) == json!([50_000, true])).then_some(()));
        assert_eq!(outcome(&client, &add(1)), "READ_ONLY");
    }
}

#[test]
fn a_sync_clients_push_is_refused_whole_and_taken_once_the_caps_are_lifted() {
    crate::clients::tests("python", &[]);
    crate::clients::run("js", &["node", "--test", "js/caps.test.js"]);
}
