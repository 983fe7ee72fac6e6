//! `tidewater top` finds the busiest and the slowest, whichever nodes took their requests.

use crate::support::{REGIONS, cluster, printed_json};
use serde_json::json;
use tidewater_dev::Client;
use tidewater_dev::hrana::{Cell, Request, Statement};

#[test]
fn top_names_the_busiest_and_the_slowest_and_no_value() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, note TEXT)").unwrap();
    for name in ["busy", "slow"] {
        client.create(name, REGIONS[0], Some("field")).unwrap();
    }
    let edges = cluster.nodes().into_iter().filter(|node| node.name.starts_with(REGIONS[0]));
    let edges: Vec<_> = edges.map(|node| Client::new(&node.url)).collect();
    for (id, edge) in (7_654_300..).zip(edges.iter().cycle().take(30)) {
        let insert = format!("INSERT INTO jobs VALUES ({id}, 'secret {id}' || ?) -- secret");
        let steps =
            [("BEGIN", vec![]), (&insert, vec![Cell::Text("secret".into())]), ("COMMIT", vec![])];
        let batch = Request::chain(steps.map(|(sql, args)| Statement::new(sql, args)));
        edge.stream("busy").run(batch).unwrap();
    }
    // It waits out the abandoned transaction, which takes seconds on any machine.
    client.stream("slow").execute("BEGIN IMMEDIATE", Vec::new()).unwrap();
    client.sql("slow", "DELETE FROM jobs WHERE note = lower(\"secret\")").unwrap();

    let top = printed_json(&cluster, &["top"]);
    let (databases, statements) = (&top["databases"], &top["statements"]);
    assert_eq!(databases["busiest"][0]["db"], "busy", "{top}");
    assert_eq!(databases["slowest"][0]["db"], "slow", "{top}");
    assert_eq!(statements["busiest"][0]["sql"], "INSERT INTO jobs VALUES (? || ?)", "{top}");
    assert_eq!(statements["slowest"][0]["sql"], "DELETE FROM jobs WHERE note = lower(?)", "{top}");
    assert_eq!(statements["slowest"][0]["db"], "slow");
    assert_eq!(top["unheard"], json!([]));
    assert!(!top.to_string().contains("secret") && !top.to_string().contains("76543"), "{top}");
    assert!(client.get("/v1/top?limit=0").is_err());
}
