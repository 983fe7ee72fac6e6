//! Every management call is safe to repeat: the second changes nothing, and gets the first's reply.
//! A fork says instead that its name is taken.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::Client;

/// Sends a call as a client would that lost the first reply. `moving` are the fields that may differ.
fn twice(client: &Client, call: &str, body: Value, moving: &[&str]) -> Value {
    let (method, path) = call.split_once(' ').unwrap();
    let [first, second] = ["first", "second"].map(|turn| {
        let send = |client: &Client| client.request(method.parse().unwrap(), path, Some(&body));
        let reply = client.patiently(send).unwrap_or_else(|e| panic!("the {turn} {call}: {e}"));
        let mut reply = reply.body;
        reply.as_object_mut().unwrap().retain(|key, _| !moving.contains(&&**key));
        reply
    });
    assert_eq!(first, second, "{call}");
    first
}

#[test]
fn calls_about_apps_and_databases_can_be_repeated() {
    let cluster = cluster(2);
    let client = cluster.client();
    let again =
        |call: &str, body| twice(&client, call, body, &["size_bytes", "requests_per_second"]);
    let jobs = |db| client.sql(db, "SELECT title FROM jobs").unwrap();
    again("PUT /v1/apps/field/versions/1", json!({"sql": "CREATE TABLE jobs (title TEXT)"}));
    again("PUT /v1/databases/acme", json!({"region": "us-east", "app": "field"}));
    again("PATCH /v1/databases/acme", json!({"max_bytes": 1 << 30, "suspended": false}));
    again("POST /v1/databases", json!({"databases": [{"name": "bare", "region": "eu-west"}]}));
    client.sql("acme", "INSERT INTO jobs VALUES ('first')").unwrap();
    let then = now();
    client.sql("acme", "INSERT INTO jobs VALUES ('second')").unwrap();
    assert_eq!(again("POST /v1/databases/acme/move", json!({"region": "eu-west"}))["epoch"], 2);

    let fork = json!({"name": "copy", "region": "us-east", "at": then});
    let fork = || client.patiently(|client| client.post("/v1/history/acme/fork", fork.clone()));
    let copy = fork().unwrap();
    assert_eq!(fork().unwrap_err().code, "CONFLICT");
    assert_eq!(client.get("/v1/databases/copy").unwrap()["id"], copy["id"]);
    assert_eq!(jobs("copy"), json!([["first"]]));
    twice(
        &client,
        "POST /v1/history/acme/restore",
        json!({"at": then}),
        &["current", "tables", "applied"],
    );
    assert_eq!(jobs("acme"), json!([["first"]]));
    let begun = client.post("/v1/history/loaded/import", json!({"region": "us-east"})).unwrap();
    let id = begun["id"].to_string().replace('"', "");
    again(&format!("PUT /v1/history/loaded/import/{id}"), json!({}));
    let begun = client.post("/v1/history/dropped/import", json!({"region": "us-east"})).unwrap();
    let id = begun["id"].to_string().replace('"', "");
    again(&format!("DELETE /v1/history/dropped/import/{id}"), json!({}));
    again("DELETE /v1/history/acme/restore/never-sent", json!({}));

    let release = "ALTER TABLE jobs ADD COLUMN cost INT";
    again(
        "PUT /v1/apps/field/versions/2",
        json!({"sql": release, "locked": true, "retire_before": 2}),
    );
    again("PUT /v1/apps/field/versions/1", json!({"sql": "CREATE TABLE jobs (title TEXT)"}));
    let moving = ["snapshot", "lag_seconds", "complete_to", "slowest_group", "files", "bytes"];
    twice(&client, "POST /v1/lake/compact", json!({}), &moving);
    twice(&client, "POST /v1/tokens/revoke", json!({"db": "acme"}), &["revoked_before"]);
    again("DELETE /v1/databases/bare", json!({}));
    let listed = client.get("/v1/databases").unwrap()["databases"].take();
    let names: Vec<_> = listed.as_array().unwrap().iter().map(|it| &it["name"]).collect();
    assert_eq!(json!(names), json!(["acme", "copy", "loaded"]));
}

#[test]
fn a_state_at_a_time_is_named_alike_after_later_snapshots() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", "us-east", None).unwrap();
    client.sql("acme", "CREATE TABLE jobs (title TEXT)").unwrap();
    let then = now();
    let state = |at: &str| {
        let path = format!("/v1/history/acme/diff?from={at}&to={at}");
        client.patiently(|it| it.get(&path)).unwrap()["to"].take()
    };
    let first = state(&then);
    client.sql("acme", "INSERT INTO jobs VALUES ('later')").unwrap();
    assert!(state(&now())["snapshot"].as_u64() > first["snapshot"].as_u64());
    assert_eq!(state(&then), first);
}

#[test]
fn calls_about_regions_and_nodes_can_be_repeated() {
    let cluster = cluster(2);
    let client = cluster.client();
    let again = |call: &str| twice(&client, call, json!({}), &[]);
    client.create("acme", "eu-west", None).unwrap();
    assert_eq!(again("POST /v1/regions/eu-west/evacuate"), json!({"moved": 1}));
    again("POST /v1/regions/eu-west/reopen");
    cluster.add_node("us-east-4", "us-east").unwrap();
    let is_known = || client.get("/v1/cluster").ok()?.to_string().find("us-east-4");
    eventually("the node is known", is_known);
    again("POST /v1/nodes/us-east-4/add");
    again("POST /v1/nodes/us-east-3/drain");
    cluster.kill("us-east-3").unwrap();
    again("POST /v1/nodes/us-east-3/declare-dead");
    twice(&client, "POST /v1/lake/write-off", json!({}), &["at"]);
    assert_eq!(client.sql("acme", "SELECT 7").unwrap(), json!([[7]]));
}
