//! The audit trail says who did what, and loses none of it.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::Client;

/// `WHO ACTION DATABASE` for each entry, oldest first.
fn summary(reply: &Value) -> Vec<String> {
    let line = |entry: &Value| {
        let words = [&entry["who"]["name"], &entry["action"], &entry["db"]];
        words.iter().filter_map(|word| word.as_str()).collect::<Vec<_>>().join(" ")
    };
    reply["entries"].as_array().unwrap().iter().rev().map(line).collect()
}

#[test]
fn each_sensitive_call_is_recorded_once_with_its_caller() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let admin = cluster.client();
    admin.publish("field", 1, "CREATE TABLE jobs (title TEXT)").unwrap();
    admin.create("acme", REGIONS[0], Some("field")).unwrap();
    admin.sql("acme", "INSERT INTO jobs VALUES ('first')").unwrap();
    let made = admin.post("/v1/tokens", json!({"support": true, "name": "Ann"})).unwrap();
    let (ann, then) = (admin.with_token(made["token"].as_str().unwrap()), now());
    admin.sql("acme", "DELETE FROM jobs").unwrap();

    rows_at(&ann, "acme", &then, "SELECT * FROM jobs");
    ann.get(&format!("/v1/history/acme/export?at={then}")).unwrap();
    ann.post("/v1/history/acme/restore", json!({"at": then, "preview": true})).unwrap();
    let restored = ann.post("/v1/history/acme/restore", json!({"at": then})).unwrap();
    let fork = json!({"name": "copy", "region": REGIONS[0], "at": then});
    admin.post("/v1/history/acme/fork", fork).unwrap();
    admin.delete("/v1/databases/copy").unwrap();
    query_now(&admin, "field", "SELECT 1");
    ann.delete("/v1/databases/acme").unwrap_err();
    admin.publish("field", 2, "not SQL").unwrap_err();

    let all = printed_json(&cluster, &["audit"]);
    let expected = [
        "admin release",
        "admin token",
        "Ann read acme",
        "Ann export acme",
        "Ann read acme",
        "Ann restore acme",
        "admin fork acme",
        "admin delete copy",
        "admin query",
    ];
    assert_eq!(summary(&all), expected);
    assert!(!all.to_string().contains("eyJ") && !all.to_string().contains("CREATE TABLE"));
    assert_eq!(summary(&printed_json(&cluster, &["audit", "--since", &then])), expected[2..]);
    assert_eq!(summary(&printed_json(&cluster, &["audit", "--db", "copy"])), expected[6..8]);
    assert!(printed(&cluster, &["audit", "--db", "acme"]).contains("Ann"));
    let newest = ann.get("/v1/audit?limit=4").unwrap();
    let older = ann.get(&format!("/v1/audit?before={}", newest["next"].as_str().unwrap()));
    assert_eq!([summary(&older.unwrap()), summary(&newest)].concat(), expected);

    let restore = ann.get("/v1/audit?db=acme&action=restore").unwrap()["entries"][0].take();
    assert_eq!((&restore["who"]["id"], &restore["outcome"]), (&made["id"], &json!("done")));
    assert_eq!(restore["details"]["lsn"], restored["lsn"]);
    assert_eq!(restore["details"]["restored"], restored["restored"]);
}

#[test]
fn a_read_without_the_catalog_is_on_record_after_its_node_is_killed() {
    let cluster = cluster(1);
    let (admin, lake) = (cluster.client(), cluster.client_of("lake-1").unwrap());
    admin.create("acme", REGIONS[0], None).unwrap();
    let then = now();
    rows_at(&lake, "acme", &then, "SELECT 1");
    cluster.cut("lake-1", "us-east").unwrap();
    rows_at(&lake, "acme", &then, "SELECT 2");
    cluster.kill("lake-1").unwrap();
    cluster.heal().unwrap();
    let trail = |client: &Client| client.persistently(|it| it.get("/v1/audit")).unwrap();
    assert_eq!(trail(&admin)["unheard"], json!(["lake-1"]));
    cluster.start_node("lake-1").unwrap();
    let whole =
        eventually("it answers", || Some(trail(&admin)).filter(|it| it["unheard"] == json!([])));
    assert_eq!(summary(&whole), ["admin read acme"; 2]);
}

#[test]
fn a_query_over_the_postgres_protocol_is_recorded() {
    use std::io::{Read, Write};
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "").unwrap();
    eventually("the lake has the app", || client.query("field", "SELECT 1", Value::Null).ok());
    let config = tidewater_net::read_config(&cluster.dir().join("cluster.toml")).unwrap();
    let port = config.node_named("lake-1").unwrap().postgres_port.unwrap();
    let mut socket = std::net::TcpStream::connect(("127.0.0.1", port)).unwrap();
    let messages: [(&[u8], &[u8]); 2] =
        [(b"", b"\0\x03\0\0user\0field\0\0"), (b"Q", b"SELECT 'an answer'\0")];
    for (kind, body) in messages {
        socket.write_all(&[kind, &(body.len() as u32 + 4).to_be_bytes(), body].concat()).unwrap();
        let (mut reply, mut byte) = (Vec::new(), [0]);
        while !reply.ends_with(b"Z\0\0\0\x05I") {
            socket.read_exact(&mut byte).unwrap();
            reply.extend(byte);
        }
    }
    let trail = client.get("/v1/audit?action=query").unwrap();
    assert_eq!(summary(&trail), ["admin query"; 2]);
    assert_eq!(trail["entries"][0]["app"], "field");
}

#[test]
fn an_entry_holds_only_what_its_handler_took() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let admin = cluster.client();
    admin.publish("field", 1, "CREATE TABLE jobs (title TEXT)").unwrap();
    admin.create("acme", REGIONS[0], Some("field")).unwrap();
    query_now(&admin, "field", "SELECT 1");
    let made = admin.post("/v1/tokens", json!({"lake": "field", "name": "Ann"})).unwrap();
    let ann = admin.with_token(made["token"].as_str().unwrap());

    assert_eq!(ann.post("/v1/lake/query", json!(["field", "SELECT 1"])).unwrap_err().status, 400);
    let forged = json!({"app": "payroll", "db": "acme", "sql": "SELECT 1"});
    assert_eq!(ann.post("/v1/lake/query", forged).unwrap_err().status, 400);
    eventually("Iceberg has the table", || {
        admin.post("/v1/lake/compact", json!({})).ok()?;
        ann.get("/iceberg/v1/any-client/namespaces/field/tables/jobs?db=acme&table=x").ok()
    });

    let trail = admin.get("/v1/audit?action=query").unwrap();
    assert_eq!(summary(&trail), ["admin query", "Ann query", "Ann query"]);
    let told = |entry: &Value| json!([entry["app"], entry["details"]]);
    assert_eq!(told(&trail["entries"][0]), json!(["field", {"table": "jobs"}]));
    assert_eq!(told(&trail["entries"][1]), json!([null, {"failed": true}]));
}

#[test]
fn an_entry_that_was_stored_too_deep_to_parse_is_listed_without_that_detail() {
    let cluster = cluster(1);
    let entry = |id: &str, depth: usize| {
        let deep = "[".repeat(depth) + &"]".repeat(depth);
        format!(
            r#"{{"id":"{id}","time":"2027-01-05T14:03:00Z","action":"token","outcome":"unknown",
            "who":{{"name":"{id}","scope":"admin"}},"details":{{"restored":{{"a":{deep}}}}}}}"#
        )
        .replace('\n', "")
    };
    cluster.kill("lake-1").unwrap();
    let file = cluster.manifest().node("lake-1").unwrap().dir.join("audit-1");
    std::fs::write(file, [entry("01", 123), entry("02", 125)].join("\n")).unwrap();
    cluster.start_node("lake-1").unwrap();
    let listed = || printed_json(&cluster, &["audit"]);
    let trail =
        eventually("both are listed", || Some(listed()).filter(|it| summary(it).len() == 2));
    assert_eq!(summary(&trail), ["01 token", "02 token"]);
    assert_eq!(trail["entries"][1]["details"], json!({}));
}
