//! Upgrades that are too large for memory, as clients, support and analysts see them.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::{Client, Cluster};

const ROWS: u32 = 6000;
const SUMS: &str = "SELECT count(*), sum(n - id) FROM jobs";

/// Publishes a version that retires all before it, and waits for the database to reach it.
fn release(client: &Client, version: u32, sql: &str) {
    let body = json!({"sql": sql, "retire_before": version});
    client
        .persistently(|it| it.put(&format!("/v1/apps/app/versions/{version}"), body.clone()))
        .unwrap();
    let db = format!("big/schema/{version}");
    eventually("the database is upgraded", || client.sql(&db, "SELECT 1").ok());
}

fn snapshot(client: &Client) -> u64 {
    client.get("/v1/lake").unwrap()["snapshot"].as_u64().unwrap()
}

fn cluster_with_a_large_database() -> Cluster {
    // An upgrade may change a quarter of this in memory.
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--buffer", "4MiB"]);
    let client = &cluster.client();
    let table =
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER, cost REAL, body TEXT, old TEXT)";
    client.persistently(|client| client.publish("app", 1, table)).unwrap();
    client.persistently(|client| client.create("big", REGIONS[0], Some("app"))).unwrap();
    for first in (1..=ROWS).step_by(1000) {
        let fill = format!(
            "WITH RECURSIVE n(i) AS (SELECT {first} UNION ALL SELECT i + 1 FROM n LIMIT 1000) \
             INSERT OR IGNORE INTO jobs SELECT i, i, i, hex(randomblob(150)), 'x' FROM n"
        );
        eventually("the buffer has room", || client.sql("big", &fill).ok());
    }
    cluster
}

#[test]
fn p4_every_kind_of_migration_works_on_a_large_database_and_no_moment_shows_half_of_one() {
    let cluster = cluster_with_a_large_database();
    let client = &cluster.client();
    let (before, after) = (json!([[ROWS, 0]]), json!([[ROWS, ROWS]]));
    assert_eq!(query_now(client, "app", SUMS), before);
    let (earlier, first) = (now(), snapshot(client));

    release(client, 2, "UPDATE jobs SET n = n + 1");
    let later = now();
    assert_eq!(query_now(client, "app", SUMS), after);
    let last = snapshot(client);
    let check_the_past = || {
        assert_eq!(rows_at(client, "big", &earlier, SUMS), before);
        assert_eq!(rows_at(client, "big", &later, SUMS), after);
        let at = |id: u64| {
            let rows = client.query("app", SUMS, json!(id)).unwrap()["rows"].take();
            assert_eq!(rows_at(client, "big", &id.to_string(), SUMS), rows);
            rows
        };
        let mut states: Vec<Value> = (first..=last).map(at).collect();
        states.dedup();
        assert_eq!(states, [before.clone(), after.clone()]);
        let changes = "SELECT count(*), count(DISTINCT _seq), count(DISTINCT _lsn), \
            count(DISTINCT _snapshot), count(DISTINCT _time), min(_op), min(n - id) \
            FROM history.jobs WHERE _schema_version = 2";
        let changes = format!("{changes} AND _time > '{earlier}' AND _time < '{later}'");
        assert_eq!(query_now(client, "app", &changes), json!([[ROWS, ROWS, 1, 1, 1, "update", 1]]));
    };
    check_the_past();
    client.persistently(|client| client.post("/v1/lake/compact", json!({}))).unwrap();
    check_the_past();

    let create = "CREATE TABLE new(id INTEGER PRIMARY KEY, n INTEGER, cost TEXT, \
        body TEXT UNIQUE, kind TEXT NOT NULL DEFAULT 'c')";
    let swap = "DROP TABLE jobs; ALTER TABLE new RENAME TO jobs";
    let rebuild = format!(
        "{create}; INSERT INTO new SELECT id, n, cost, body, kind FROM jobs; \
         DELETE FROM new WHERE id <= 10; UPDATE new SET body = lower(body); {swap}"
    );
    for (version, sql) in (3..).zip([
        "CREATE INDEX by_body ON jobs(body)",
        "ALTER TABLE jobs DROP COLUMN old; ALTER TABLE jobs ADD kind TEXT DEFAULT 'a'",
        "ALTER TABLE jobs ALTER COLUMN kind TO kind TEXT DEFAULT 'b'",
        "ALTER TABLE jobs ALTER COLUMN cost TO cost TEXT",
        &rebuild,
    ]) {
        release(client, version, sql);
    }
    let check = |case: &str, gone: u32| {
        let all = format!(
            "SELECT count(*), min(id), min(kind), max(kind), sum(n - id) FROM jobs \
             WHERE body = {case}(body)"
        );
        let expected = json!([[ROWS - gone, gone + 1, "a", "a", ROWS - gone]]);
        assert_eq!(client.sql("big", &all).unwrap(), expected);
        assert_eq!(client.sql("big", "PRAGMA integrity_check").unwrap(), json!([["ok"]]));
        assert_eq!(rows_at(client, "big", &now(), &all), expected);
        assert_eq!(query_now(client, "app", &all), expected);
        (all, expected)
    };
    check("lower", 10);

    // Here the copy itself changes and drops rows, so only comparing the tables can find them.
    let sql = format!(
        "{create}; INSERT INTO new SELECT id, n, cost, upper(body), kind FROM jobs WHERE id > 20; {swap}"
    );
    release(client, 8, &sql);
    let (all, expected) = check("upper", 20);

    let leader = cluster.leader_of("big").unwrap();
    cluster.kill(&leader.name).unwrap();
    let other = cluster.nodes().into_iter().find(|it| it.name != leader.name).unwrap();
    let other = cluster.client_of(&other.name).unwrap();
    assert_eq!(other.patiently(|client| client.sql("big", &all)).unwrap(), expected);
}

#[test]
fn mend_reports_the_try_that_follows_its_write() {
    let cluster = cluster_with_a_large_database();
    let client = &cluster.client();
    client.sql("big", &format!("UPDATE jobs SET n = 1 WHERE id = {ROWS}")).unwrap();
    let sql = "UPDATE jobs SET old = 'y'; CREATE UNIQUE INDEX one_n ON jobs(n)";
    client.persistently(|client| client.publish("app", 2, sql)).unwrap();
    eventually("the upgrade fails on the rows", || {
        let database = client.get("/v1/databases/big").ok()?;
        database["failed_upgrade"]["cause"].as_str()?.contains("UNIQUE").then_some(())
    });
    let set = |n: u32| format!("UPDATE jobs SET n = {n} WHERE id = {ROWS}");
    let said = complaint(&cluster, &["schema", "mend", "big", &set(2)]);
    assert!(said.contains("has not reached version 2") && said.contains("UNIQUE"), "{said}");
    let said = printed(&cluster, &["schema", "mend", "big", &set(ROWS)]);
    assert_eq!(said, "big is mended, and on version 2.\n");
    assert_eq!(client.sql("big/schema/2", SUMS).unwrap(), json!([[ROWS, 0]]));
}

#[test]
fn an_upgrade_that_runs_away_holds_its_database_once_and_mend_stops_waiting_for_it() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0"]);
    let client = &cluster.client();
    let publish = |version, sql| client.persistently(|it| it.publish("app", version, sql)).unwrap();
    publish(1, "CREATE TABLE parts(id INTEGER PRIMARY KEY, parent INT, depth INT)");
    client.persistently(|client| client.create("acme", REGIONS[0], Some("app"))).unwrap();
    client.sql("acme", "INSERT INTO parts VALUES (1, 1, 0)").unwrap();
    publish(
        2,
        "UPDATE parts SET depth = (WITH RECURSIVE up(id) AS (SELECT parts.parent UNION ALL \
         SELECT p.parent FROM parts p JOIN up USING (id)) SELECT count(*) FROM up)",
    );
    // It may run for a minute, which is as long as `eventually` waits.
    std::thread::sleep(tidewater_model::limits::TRANSACTION_TIME);
    eventually("the upgrade runs out of time", || {
        let database = client.get("/v1/databases/acme").ok()?;
        database["failed_upgrade"]["cause"].as_str()?.contains("ran for over").then_some(())
    });
    let said = complaint(
        &cluster,
        &["schema", "mend", "acme", "UPDATE parts SET depth = 1", "--wait", "3s"],
    );
    assert!(said.contains("the statements ran") && said.contains("schema status app"), "{said}");
    client.sql("acme", "UPDATE parts SET depth = depth + 1").unwrap();
    assert_eq!(client.sql("acme", "SELECT depth FROM parts").unwrap(), json!([[2]]));
    let failure = client.get("/v1/databases/acme").unwrap()["failed_upgrade"].take();
    assert!(failure["tried_at_lsn"].is_null(), "the requests waited for a try to end: {failure}");
}
