//! A region that is destroyed without an evacuation.

use crate::support::{cluster, eventually, now, query_now, tidewater};
use serde_json::{Value, json};

#[test]
fn writing_off_a_lost_region_frees_the_lake_and_changes_no_past_answer() {
    let cluster = cluster(3);
    let client = cluster.client();
    let run = |line: &str| {
        let output = tidewater(&cluster, &line.split(' ').collect::<Vec<_>>());
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()
    };
    client.publish("field", 1, "CREATE TABLE jobs(title TEXT)").unwrap();
    for (db, region) in [("acme", "ap-south"), ("bolt", "ap-south"), ("core", "us-east")] {
        client.create(db, region, Some("field")).unwrap();
        client.sql(db, &format!("INSERT INTO jobs VALUES ('{db}')")).unwrap();
    }
    client.move_to("bolt", "eu-west").unwrap();
    let (all, sql) = (json!([["acme"], ["bolt"], ["core"]]), "SELECT title FROM jobs ORDER BY 1");
    let before = json!(now());
    assert_eq!(query_now(&client, "field", sql), all);

    let nodes = ["ap-south-1", "ap-south-2", "ap-south-3"];
    nodes.iter().for_each(|node| cluster.kill(node).unwrap());
    for node in nodes {
        let path = format!("/v1/nodes/{node}/declare-dead");
        eventually("it is declared dead", || client.post(&path, json!({})).ok());
    }
    let reply = run("cluster write-off --json");
    assert_eq!(reply["databases"], json!(["acme"]));
    assert_eq!(query_now(&client, "field", sql), json!([["bolt"], ["core"]]));
    assert_eq!(client.query("field", sql, before).unwrap()["rows"], all);
    assert_eq!(client.create("dune", "ap-south", None).unwrap_err().code, "CONFLICT");
    client.publish("field", 2, "CREATE INDEX by_title ON jobs(title)").unwrap();

    run(&format!(
        "db create acme --region us-east --json --from acme@{}",
        reply["at"].as_str().unwrap()
    ));
    assert_eq!(client.sql("acme", sql).unwrap(), json!([["acme"]]));
    assert_eq!(query_now(&client, "field", sql), all);
    assert_eq!(run("cluster write-off --json")["groups"], json!([]));
    run("status --wait 60 --json");
}
