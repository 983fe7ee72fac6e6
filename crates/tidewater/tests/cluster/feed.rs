//! A consumer that follows the change feed ends up with what the homes have.

use crate::support::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_dev::Client;

/// The rows of a consumer that knows them by their first column.
fn replayed(client: &Client, table: &str) -> Value {
    let sql = format!("SELECT _op, code, stock FROM history.{table} ORDER BY _lsn, _seq");
    let mut rows = BTreeMap::new();
    for change in query_now(client, "field", &sql).as_array().unwrap() {
        let (op, code) = (change[0].as_str().unwrap(), change[1].as_str().unwrap().to_owned());
        let known = match op {
            "delete" => rows.remove(&code),
            _ => rows.insert(code, json!([change[1], change[2]])),
        };
        assert_eq!(known.is_none(), op == "insert", "{change}");
    }
    rows.into_values().collect()
}

#[test]
fn the_feed_knows_rows_by_their_primary_key() {
    let cluster = cluster(1);
    let client = cluster.client();
    let tables = "CREATE TABLE parts(code TEXT COLLATE NOCASE PRIMARY KEY, stock INTEGER);
        CREATE TABLE bins(code TEXT PRIMARY KEY REFERENCES parts ON UPDATE CASCADE, stock)";
    client.publish("field", 1, tables).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let check = |after: &str| {
        for table in ["parts", "bins"] {
            let sql = format!("SELECT code, stock FROM {table} ORDER BY code COLLATE BINARY");
            let at_home = client.sql("acme", &sql).unwrap();
            assert_eq!(replayed(&client, table), at_home, "{table} after {after}");
        }
    };
    client.sql("acme", "INSERT INTO parts VALUES ('a', 1), ('b', 2), ('c', 3)").unwrap();
    let moment = now();
    let writes = "DELETE FROM parts WHERE code = 'c'; INSERT INTO parts VALUES ('d', 4);
        INSERT INTO bins VALUES ('a', 9); UPDATE parts SET code = 'e' WHERE code = 'a';
        UPDATE parts SET code = 'a' WHERE code = 'b'; UPDATE parts SET code = 'D' WHERE code = 'd';
        INSERT INTO parts VALUES ('a', 5) ON CONFLICT DO UPDATE SET code = 'f'";
    client.script("acme", writes).unwrap();
    check("writes");
    printed(&cluster, &["db", "restore", "acme", &moment]);
    check("a restore");

    let releases = [
        "UPDATE parts SET code = code || '!'; UPDATE parts SET code = char(100 - stock)",
        "DELETE FROM parts WHERE stock = 3; INSERT INTO parts VALUES ('z', 3)",
        "CREATE TABLE new_parts(code TEXT PRIMARY KEY, stock INTEGER);
         INSERT INTO new_parts SELECT code || 'x', stock FROM parts ORDER BY stock DESC;
         DROP TABLE parts; ALTER TABLE new_parts RENAME TO parts",
    ];
    for (version, sql) in (2..).zip(releases) {
        // A copy may compute new keys only once no older version reads them.
        let body = json!({"sql": sql, "retire_before": if version == 4 { 4 } else { 1 }});
        client.put(&format!("/v1/apps/field/versions/{version}"), body).unwrap();
        check(sql);
    }
}

#[test]
fn the_feed_says_when_a_database_is_deleted_and_tells_namesakes_apart() {
    let cluster = cluster(1);
    let client = cluster.client();
    for app in ["field", "other"] {
        client.publish(app, 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)").unwrap();
    }
    let create = |app| {
        let id = client.create("acme", REGIONS[0], Some(app)).unwrap()["id"].take();
        client.sql("acme", "INSERT INTO jobs VALUES (1)").unwrap();
        id
    };
    let first = create("field");
    client.patiently(|it| it.query("field", "SELECT 1", json!(now()))).unwrap();
    let before = client.query("field", "SELECT 1", Value::Null).unwrap();
    client.delete("/v1/databases/acme").unwrap();
    create("other");
    client.delete("/v1/databases/acme").unwrap();
    let second = create("field");

    for _ in 0..2 {
        let rows = |sql: &str| query_now(&client, "field", sql);
        assert_eq!(
            rows("SELECT _db_id FROM history.jobs ORDER BY _time"),
            json!([[first], [second]])
        );
        assert_eq!(rows("SELECT _db, _db_id FROM jobs"), json!([["acme", second]]));
        let deleted = "SELECT _db, _db_id, _lsn FROM history._deleted_databases";
        let since = format!("{deleted} WHERE _snapshot > {}", before["snapshot"]);
        for sql in [deleted, &since, &format!("{deleted} WHERE _db = 'acme'")] {
            assert_eq!(rows(sql), json!([["acme", first, 3]]));
        }
        let then = client.query("field", deleted, before["snapshot"].clone()).unwrap();
        assert_eq!(then["rows"], json!([]));
        client.post("/v1/lake/compact", json!({})).unwrap();
    }
}
