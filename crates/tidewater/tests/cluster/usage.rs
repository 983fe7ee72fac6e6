//! `_usage`: what each database has used, by the hour.

use crate::support::{cluster_with, eventually, printed, query_now};
use rustix::process::Signal;
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster};

const TOTALS: &str = "SELECT _db, sum(requests), sum(rows_read), sum(rows_written) FROM _usage
                      GROUP BY _db ORDER BY _db";

/// The app `crm` has `acme` and `idle`, and `hr` has `staff`.
fn start(seconds: u32) -> (Cluster, Client) {
    let often = format!("edge.usage_seconds={seconds}");
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth", "--set", &often]);
    let client = cluster.client();
    for (db, app) in [("acme", "crm"), ("idle", "crm"), ("staff", "hr")] {
        client.publish(app, 1, "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, v)").unwrap();
        client.create(db, "us-east", Some(app)).unwrap();
    }
    (cluster, client)
}

/// The snapshot in which the query first gives these rows.
fn wait_for(client: &Client, sql: &str, rows: &Value) -> Value {
    eventually(&format!("{sql} gives {rows}"), || {
        let mut reply = client.query("crm", sql, Value::Null).ok()?;
        (reply["rows"] == *rows).then(|| reply["snapshot"].take())
    })
}

#[test]
fn counts_are_exact_stay_in_their_snapshots_and_heed_scopes_and_erasures() {
    let (cluster, client) = start(1);
    let slow = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 30000)
                INSERT INTO t(v) SELECT i FROM n";
    client.sql("acme", slow).unwrap();
    client.sql("acme", "SELECT * FROM t").unwrap();
    client.script("acme", "BEGIN; DELETE FROM t WHERE id < 9; ROLLBACK").unwrap();
    let keyed = client.with_header("Idempotency-Key", "once");
    for _ in 0..2 {
        keyed.sql("acme", "DELETE FROM t WHERE id <= 2").unwrap();
    }
    client.sql("staff", "SELECT 1").unwrap();
    let totals = json!([["acme", 5, 30_000, 30_002], ["idle", 0, 0, 0]]);
    let snapshot = wait_for(&client, TOTALS, &totals);
    for db in ["acme", "idle"] {
        let size = client.get(&format!("/v1/databases/{db}")).unwrap()["size_bytes"].take();
        let sql = format!(
            "SELECT max(stored_bytes) FROM _usage WHERE _db = '{db}'
             AND hour > now() - interval '2 hours' AND hour = date_trunc('hour', hour)"
        );
        assert_eq!(query_now(&client, "crm", &sql), json!([[size]]));
    }
    for none in [
        "hour > now()",
        "hour < '2020-01-01'",
        "true GROUP BY _db_id, hour HAVING count(*) > 1",
        "_db = 'staff'",
    ] {
        assert_eq!(
            query_now(&client, "crm", &format!("SELECT 1 FROM _usage WHERE {none}")),
            json!([])
        );
    }
    let token = client.post("/v1/tokens", json!({"lake": "hr"})).unwrap();
    let analyst = client.with_token(token["token"].as_str().unwrap());
    assert_eq!(analyst.query("crm", TOTALS, Value::Null).unwrap_err().code, "FORBIDDEN");

    client.sql("idle", "SELECT 1").unwrap();
    client.delete("/v1/databases/idle").unwrap();
    wait_for(&client, TOTALS, &json!([totals[0], ["idle", 1, 1, 0]]));
    client.post("/v1/lake/compact", json!({})).unwrap();
    assert_eq!(client.query("crm", TOTALS, snapshot.clone()).unwrap()["rows"], totals);

    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    assert_eq!(query_now(&client, "crm", TOTALS), json!([["idle", 1, 1, 0]]));
    assert_eq!(client.query("crm", TOTALS, snapshot.clone()).unwrap_err().code, "ERASED");
    client.query("crm", "SELECT * FROM _usage WHERE _db = 'idle'", snapshot.clone()).unwrap();
    let without = json!({"app": "crm", "sql": TOTALS, "at": snapshot, "without_erased": true});
    assert_eq!(client.post("/v1/lake/query", without).unwrap()["rows"], json!([totals[1]]));
}

#[test]
fn an_edge_that_is_stopped_hands_its_counts_over() {
    let (cluster, client) = start(3600);
    client.sql("acme", "INSERT INTO t(v) VALUES (1)").unwrap();
    let shown = client.get("/v1/databases/acme").unwrap();
    cluster.signal(shown["leader"].as_str().unwrap(), Signal::TERM).unwrap();
    wait_for(&cluster.client_of("lake-1").unwrap(), TOTALS, &json!([["acme", 1, 0, 1]]));
}

#[test]
fn no_write_counts_twice_while_edges_are_killed() {
    let (cluster, _) = start(1);
    let client = cluster.client_of("lake-1").unwrap();
    let write = |db| client.persistently(|it| it.sql(db, "INSERT INTO t(v) VALUES (1)")).unwrap();
    std::thread::scope(|threads| {
        let killer = threads.spawn(|| {
            for edge in crate::write_off::edges("us-east") {
                query_now(&client, "crm", "SELECT 1");
                cluster.kill(&edge).and_then(|()| cluster.start_node(&edge)).unwrap();
            }
        });
        while !killer.is_finished() {
            write("acme");
        }
    });
    // Its size shows when the last write's counts have come.
    client
        .persistently(|it| it.sql("acme", "INSERT INTO t(v) VALUES (zeroblob(4000000))"))
        .unwrap();
    wait_for(
        &client,
        "SELECT DISTINCT _db FROM _usage WHERE stored_bytes > 4000000",
        &json!([["acme"]]),
    );
    let sql = "SELECT sum(requests), sum(rows_written), (SELECT count(*) FROM t) FROM _usage";
    let [[requests, counted, written]]: [[u64; 3]; 1] =
        serde_json::from_value(query_now(&client, "crm", sql)).unwrap();
    assert!(
        requests == counted && (1..=written).contains(&counted),
        "{requests} {counted} {written}"
    );
}
