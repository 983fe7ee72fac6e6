//! Bits that flip on the embedded store's disk.

use crate::one_history::wait_for_problem;
use crate::support::{cluster, eventually, now, printed_json, query_now, rows_at};
use serde_json::{Value, json};
use tidewater_dev::{Client, Failure};

const JOBS: &str = "SELECT id, title FROM jobs";
const LAKE_NODES: [&str; 2] = ["lake-1", "lake-2"];

#[test]
fn damaged_objects_are_refused_to_every_reader_and_named_until_they_are_put_right() {
    let cluster = cluster(1);
    let (client, rows) = (cluster.client(), json!([[1, "kept"]]));
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)").unwrap();
    client.create("acme", "us-east", Some("field")).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (1, 'kept')").unwrap();
    let held = now();
    assert_eq!(query_now(&client, "field", JOBS), rows);
    let folder = eventually("Iceberg shows the row", || {
        client.post("/v1/lake/compact", json!({})).ok()?;
        query_now(&client, "field", JOBS);
        let table = client.get("/iceberg/v1/namespaces/field/tables/jobs").ok()?;
        let shown = &table["metadata"]["snapshots"][0];
        let list = shown["manifest-list"].as_str()?.strip_prefix("s3:/")?;
        (shown["summary"]["total-records"] == "1").then(|| list.replace("/snapshot.avro", ""))
    });

    LAKE_NODES.iter().for_each(|node| cluster.kill(node).unwrap());
    let sound = cluster.damage_store(&["parquet", "avro", "json"], |size| size / 2).unwrap();
    LAKE_NODES.iter().for_each(|node| cluster.start_node(node).unwrap());

    let is_refused = |what: &str, read: &dyn Fn(&Client) -> Result<Value, Failure>| {
        eventually(&format!("{what} is refused for the damage"), || {
            read(&client).expect_err(what).message.contains("is damaged").then_some(())
        });
    };
    is_refused("the past", &|it| it.sql(&format!("acme/at/{held}"), JOBS));
    is_refused("a query", &|it| it.query("field", JOBS, json!(held)));
    for file in ["data-0.parquet", "data.avro", "table.metadata.json"] {
        is_refused(file, &|it| it.get(&format!("{folder}/{file}")));
    }
    wait_for_problem(&cluster, ".parquet in the store is damaged");
    client.persistently(|it| it.sql("acme", "REPLACE INTO jobs VALUES (2, 'meanwhile')")).unwrap();

    sound.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    printed_json(&cluster, &["status", "--wait", "120"]);
    assert_eq!(rows_at(&client, "acme", &held, JOBS), rows);
    assert_eq!(query_now(&client, "field", "SELECT count(*) FROM jobs"), json!([[2]]));
    let metadata = client.patiently(|it| it.get(&format!("{folder}/table.metadata.json")));
    assert_eq!(metadata.unwrap()["format-version"], 2);
}
