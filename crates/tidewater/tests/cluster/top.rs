//! `tidewater top` finds the busiest and the slowest, whichever nodes took their requests.

use crate::support::{REGIONS, cluster, printed_json};
use serde_json::json;
use tidewater_dev::Client;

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
        let insert = json!({
            "sql": format!("INSERT INTO jobs VALUES ({id}, 'secret {id}' || ?) -- secret"),
            "args": [{"type": "text", "value": "secret"}],
        });
        let steps = [json!({"sql": "BEGIN"}), insert, json!({"sql": "COMMIT"})]
            .map(|it| json!({"stmt": it}));
        let batch = json!({"requests": [{"type": "batch", "batch": {"steps": steps}}]});
        edge.post("/db/busy/v2/pipeline", batch).unwrap();
    }
    // It waits out the abandoned transaction, which takes seconds on any machine.
    let begin = json!({"requests": [{"type": "execute", "stmt": {"sql": "BEGIN IMMEDIATE"}}]});
    client.post("/db/slow/v2/pipeline", begin).unwrap();
    client.sql("slow", "DELETE FROM jobs WHERE note = \"secret\"").unwrap();

    let top = printed_json(&cluster, &["top"]);
    let (databases, statements) = (&top["databases"], &top["statements"]);
    assert_eq!(databases["busiest"][0]["db"], "busy", "{top}");
    assert_eq!(databases["slowest"][0]["db"], "slow", "{top}");
    assert_eq!(statements["busiest"][0]["sql"], "INSERT INTO jobs VALUES (? || ?)", "{top}");
    assert_eq!(statements["slowest"][0]["sql"], "DELETE FROM jobs WHERE note = ?", "{top}");
    assert_eq!(statements["slowest"][0]["db"], "slow");
    assert_eq!(top["unheard"], json!([]));
    assert!(!top.to_string().contains("secret") && !top.to_string().contains("76543"), "{top}");
    assert!(client.get("/v1/top?limit=0").is_err());
}
