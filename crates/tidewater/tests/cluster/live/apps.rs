//! An app's stream: every table of every database, in whole transactions.

use super::*;
use crate::support::{cluster, complaint, counted, printed, query_now};
use std::collections::BTreeMap;

/// Every event so far, with those that mark snapshots.
fn events(client: &Client, after: &str) -> Vec<Value> {
    events_until(client, after, "now")
}

fn events_until(client: &Client, after: &str, until: &str) -> Vec<Value> {
    let mut stream = listen(client, &format!("/v1/apps/field/changes?after={after}&until={until}"));
    let mut all = vec![next(&mut stream)];
    while all[all.len() - 1]["last"] != true {
        all.push(next(&mut stream));
    }
    all
}

pub fn transactions(client: &Client, after: &str) -> Vec<Value> {
    events(client, after).into_iter().filter(|it| it["changes"].is_array()).collect()
}

/// A warehouse's copy of a table, as analysts would list it.
fn loaded(events: &[Value], table: &str, columns: &[&str]) -> Value {
    let mut rows = BTreeMap::new();
    for event in events {
        let db = event["db_id"].as_u64();
        for change in event["changes"].as_array().unwrap().iter().filter(|it| it["table"] == table)
        {
            let values =
                [&event["db"]].into_iter().chain(columns.iter().map(|it| &change["row"][it]));
            let key = (db, change["key"]["id"].as_i64());
            let old = match change["op"] == "delete" {
                true => rows.remove(&key),
                false => rows.insert(key, Value::from_iter(values.cloned())),
            };
            assert_eq!(old.is_none(), change["op"] == "insert", "{event}");
        }
        rows.retain(|key, _| event["deleted"] != true || key.0 != db);
    }
    rows.into_values().collect()
}

#[test]
fn a_warehouse_ends_with_the_lake_s_rows_and_can_resume_after_any_event() {
    let cluster = cluster(1);
    let client =
        workspace(&cluster, &format!("{JOBS}; CREATE TABLE notes (id INTEGER PRIMARY KEY, body)"));
    client.publish("other", 1, JOBS).unwrap();
    for (db, app) in [("beta", "field"), ("gone", "field"), ("stranger", "other")] {
        client.create(db, "us-east", Some(app)).unwrap();
        write(&client, db, "INSERT INTO jobs VALUES (1, 'open'), (2, NULL)");
    }
    let mut tail = listen(&client, "/v1/apps/field/changes?after=0");
    let both = "BEGIN; INSERT INTO notes VALUES (7, 1.5); INSERT INTO jobs VALUES (1, 'new');
                UPDATE notes SET id = 3; COMMIT";
    write(&client, "acme", both);
    write(&client, "beta", "CREATE TABLE own AS SELECT 1 id");
    query_now(&client, "field", "SELECT 1");
    client.publish("field", 2, "ALTER TABLE jobs ADD priority DEFAULT 4").unwrap();
    ["acme", "beta"]
        .iter()
        .for_each(|db| write(&client, db, "INSERT INTO jobs VALUES (5, 'x', 1)"));
    client.delete("/v1/databases/gone").unwrap();

    let all = transactions(&client, "0");
    let jobs = query_now(
        &client,
        "field",
        "SELECT _db, id, state, priority FROM jobs ORDER BY _db_id, id",
    );
    assert_eq!(loaded(&all, "jobs", &["id", "state", "priority"]), jobs);
    assert_eq!(loaded(&all, "notes", &["id", "body"]), json!([["acme", 3, 1.5]]));
    assert_eq!(loaded(&all, "own", &[]), json!([]));
    let whole = all.iter().find(|it| it["db"] == "acme" && it["lsn"] == 2).unwrap();
    assert_eq!(
        each(std::slice::from_ref(whole), "table"),
        json!(["notes", "jobs", "notes", "notes"])
    );
    let followed = std::iter::repeat_with(|| next(&mut tail)).filter(|it| it["changes"].is_array());
    assert_eq!(Vec::from_iter(followed.take(all.len())), all);

    client.persistently(|it| it.post("/v1/lake/compact", json!({}))).unwrap();
    assert_eq!(transactions(&client, "0"), all);
    client.persistently(|it| it.post("/v1/lake/reshard", json!({"shards": 16}))).unwrap();
    let (lake, marked) = (cluster.client_of("lake-2").unwrap(), events(&client, "0"));
    assert_eq!(transactions(&lake, "0"), all);
    for pair in marked.windows(2).filter(|pair| pair[1]["last"] != true) {
        let cursor = pair[0]["cursor"].as_str();
        assert_eq!(
            next(&mut lake.listen("/v1/apps/field/changes?after=0", cursor).unwrap()),
            pair[1]
        );
    }

    let lines =
        printed(&cluster, &["changes", "field", "--after", "0", "--until", "now", "--json"]);
    let lines = lines.lines().map(|line| line.parse::<Value>().unwrap());
    assert_eq!(Vec::from_iter(lines.filter(|it| it["changes"].is_array())), all);
    assert!(complaint(&cluster, &["changes", "nothing"]).contains("no app"));
    for (query, status) in [("after=x", 400), ("after=0-1-1", 400), ("after=99999999", 425)] {
        let refused = client.listen(&format!("/v1/apps/field/changes?{query}"), None).err();
        assert_eq!(refused.map(|it| it.status), Some(status));
    }
}

#[test]
fn the_stream_reads_each_file_once_however_many_tables_there_are() {
    let cluster = cluster(1);
    let for_each =
        |sql: &str| String::from_iter((0..200).map(|n| sql.replace('#', &n.to_string())));
    let client = workspace(&cluster, &for_each("CREATE TABLE t# (n);"));
    write(&client, "acme", &format!("BEGIN; {} COMMIT", for_each("INSERT INTO t# VALUES (#);")));
    let all = transactions(&client, "0");
    assert_eq!(each(&all, "row").as_array().unwrap().len(), 200);

    // The create may be in earlier snapshots. The write's has its file, and perhaps the catalog's.
    let files = || counted(&cluster, "tidewater_lake_gathered_files_total");
    let (before, snapshot) = (files(), all.last().unwrap()["snapshot"].as_u64().unwrap());
    let mut again = events_until(&client, &(snapshot - 1).to_string(), &snapshot.to_string());
    again.retain(|it| it["changes"].is_array());
    assert_eq!(again.last(), all.last());
    let read = files() - before;
    assert!((1..=2).contains(&read), "{read} files");
}
