//! `tidewater db verify`. Planted bugs make the lake differ.

use crate::support::*;
use serde_json::{Value, json};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tidewater_dev::{Client, Cluster};

const SCHEMA: &str = "CREATE TABLE jobs (id INTEGER PRIMARY KEY AUTOINCREMENT, note TEXT);
                      CREATE TABLE tags (name TEXT PRIMARY KEY, uses INT) WITHOUT ROWID";
const LOGS_ROLLED_BACK_ROWS: &str = "capture-keeps-rolled-back-rows";
const JOBS: &str = "SELECT id, note FROM jobs ORDER BY id";

fn with_a_bug(name: &str) -> (Cluster, Client) {
    let plant = [("TIDEWATER_PLANT", name)];
    let mut cluster =
        Cluster::prepare(PROGRAM, &["--regions", "2", "--latency", "0"], &plant).unwrap();
    cluster.start_again().unwrap();
    let client = cluster.client();
    client.publish("field", 1, SCHEMA).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    (cluster, client)
}

fn only_in_the_lake(client: &Client, sql: &str) {
    let script = format!(
        "BEGIN; SAVEPOINT s; {sql}; ROLLBACK TO s; REPLACE INTO tags VALUES ('kept', random()); COMMIT"
    );
    client.script("acme", &script).unwrap();
}

fn verify(client: &Client, mend: bool) -> Value {
    client.patiently(|it| it.post("/v1/history/acme/verify", json!({"mend": mend}))).unwrap()
}

fn counts(report: &Value) -> Value {
    json!([report["rows_missing"], report["rows_extra"], report["rows_changed"]])
}

#[test]
fn verify_finds_the_rows_that_differ_and_mends_them_from_then_on() {
    let (cluster, client) = with_a_bug(LOGS_ROLLED_BACK_ROWS);
    client.create("sound", REGIONS[0], None).unwrap();
    let own = "CREATE VIRTUAL TABLE doc USING fts5(body); INSERT INTO doc VALUES ('red kite');
               CREATE TABLE t (a, b); INSERT INTO t VALUES (1, 2); ALTER TABLE t DROP COLUMN b;
               CREATE TABLE u (a); INSERT INTO u VALUES (1); DROP TABLE u";
    client.script("sound", own).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (1, 'one'), (2, 'two'), (9, 'nine')").unwrap();
    assert_eq!(printed_json(&cluster, &["db", "verify", "--all"])["agreeing"], 2);

    let ghosts = "DELETE FROM jobs WHERE id = 1; UPDATE jobs SET note = 'wrong' WHERE id = 2;
                  INSERT INTO jobs VALUES (3, 'ghost'); INSERT INTO tags VALUES ('ghost', 1)";
    only_in_the_lake(&client, ghosts);
    let (wrong, then) = (query_now(&client, "field", JOBS), json!(now()));
    let found = verify(&client, false);
    assert_eq!((counts(&found), &found["tables"]), (json!([1, 2, 1]), &json!(["jobs", "tags"])));
    assert!(complaint(&cluster, &["db", "verify", "--all"]).contains("--mend"));
    let asked = complaint(&cluster, &["db", "verify", "--all", "--mend"]);
    assert!(
        ["jobs", "nothing was changed", "--yes"].iter().all(|it| asked.contains(it)),
        "{asked}"
    );
    assert_eq!(query_now(&client, "field", JOBS), wrong);

    let mended = printed_json(&cluster, &["db", "verify", "--all", "--mend", "--yes"]);
    assert_eq!((&mended["agreeing"], counts(&mended["databases"][0])), (&json!(1), counts(&found)));
    let right = json!([[1, "one"], [2, "two"], [9, "nine"]]);
    assert_eq!(query_now(&client, "field", JOBS), right);
    assert_eq!(rows_at(&client, "acme", &now(), JOBS), right);
    assert_eq!(client.query("field", JOBS, then).unwrap()["rows"], wrong);

    cluster.kill(&cluster.leader_of("acme").unwrap().name).unwrap();
    let client = cluster.client_of("lake-1").unwrap();
    client.persistently(|it| it.move_to("acme", REGIONS[1])).unwrap();
    assert_eq!(client.sql("acme", JOBS).unwrap(), right);
    assert_eq!(verify(&client, false)["agrees"], true);
}

/// Its pages take several calls, and so do its mends.
#[test]
fn a_large_database_is_mended_while_it_is_written_and_no_write_is_undone() {
    let (_cluster, client) = with_a_bug(LOGS_ROLLED_BACK_ROWS);
    let fill = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 6000)
                INSERT INTO jobs SELECT i, hex(randomblob(500)) FROM n";
    client.sql("acme", fill).unwrap();
    only_in_the_lake(&client, "UPDATE jobs SET note = 'wrong' WHERE id <= 4000");
    let is_done = AtomicBool::new(false);
    let report = std::thread::scope(|threads| {
        threads.spawn(|| {
            for id in (1..=2000).take_while(|_| !is_done.load(Relaxed)) {
                let write = format!("UPDATE jobs SET note = 'later' WHERE id = {id}");
                client.patiently(|it| it.sql("acme", &write)).unwrap();
            }
        });
        let report = client.post("/v1/history/acme/verify", json!({"mend": true}));
        is_done.store(true, Relaxed);
        report.unwrap()
    });
    assert!(report["rows_changed"].as_u64().unwrap() >= 2000, "{report}");
    let notes =
        "SELECT length(note), count(*) FROM jobs WHERE note <> 'wrong' GROUP BY 1 ORDER BY 1";
    assert_eq!(query_now(&client, "field", notes), client.sql("acme", notes).unwrap());
    assert_eq!(verify(&client, false)["agrees"], true);
}

#[test]
fn a_change_of_schema_that_the_lake_missed_is_mended() {
    let (_cluster, client) = with_a_bug("log-no-own-schema");
    client.script("acme", "CREATE TABLE own (a, b); INSERT INTO own VALUES (1, 'x')").unwrap();
    let found = verify(&client, false);
    assert_eq!((&found["own_schema_differs"], &found["agrees"]), (&json!(true), &json!(false)));
    assert_eq!(verify(&client, true)["mended_to"], "r3");
    assert_eq!(rows_at(&client, "acme", &now(), "SELECT * FROM own"), json!([[1, "x"]]));
    assert_eq!(verify(&client, false)["agrees"], true);
}
