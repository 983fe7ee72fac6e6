//! A region that is destroyed without an evacuation.

use crate::one_history::wait_for_problem;
use crate::support::{
    cluster, cluster_with, complaint, eventually, now, printed_json, query_now, rows_at, tidewater,
};
use serde_json::{Value, json};
use std::time::Duration;
use tidewater_dev::{Client, Cluster};

pub fn edges(region: &str) -> impl Iterator<Item = String> {
    (1..=3).map(move |number| format!("{region}-{number}"))
}

pub fn declare_dead(client: &Client, region: &str) {
    for node in edges(region) {
        let path = format!("/v1/nodes/{node}/declare-dead");
        eventually("it is declared dead", || client.post(&path, json!({})).ok());
    }
}

/// Makes a database with one row, and leaves it sealed for a region whose edges are paused. An open
/// transaction holds the seal back until they are.
fn seal(cluster: &Cluster, from: &str, to: &str) -> String {
    let (client, mut attempt) = (cluster.client_of(&format!("{from}-1")).unwrap(), 0);
    let hasty = client.with_timeout(Duration::from_secs(1));
    eventually("a database is sealed", || {
        attempt += 1;
        let db = format!("to-{to}-{attempt}");
        client.persistently(|client| client.create(&db, from, Some("field"))).unwrap();
        let run = |baton: &Value, sql: &str| {
            let body = json!({"baton": baton, "requests": [{"type": "sequence", "sql": sql}]});
            client.post(&format!("/db/{db}/v2/pipeline"), body).ok()
        };
        let open = run(&Value::Null, &format!("BEGIN; INSERT INTO jobs VALUES ('{db}')"))?;
        std::thread::scope(|threads| {
            threads.spawn(|| client.with_timeout(Duration::from_secs(2)).move_to(&db, to));
            std::thread::sleep(Duration::from_millis(600));
            edges(to).for_each(|node| cluster.pause(&node).unwrap());
            let committed = run(&open["baton"], "COMMIT");
            let is_sealed = committed.is_some_and(|reply| reply["results"][0]["type"] == "ok")
                && hasty.sql(&db, "SELECT 1").is_err();
            if !is_sealed {
                edges(to).for_each(|node| cluster.resume(&node).unwrap());
            }
            is_sealed.then(|| db.clone())
        })
    })
}

#[test]
fn a_database_that_was_moving_into_a_lost_region_stays_and_one_moving_out_can_be_forked() {
    let cluster = cluster(3);
    let (client, sql) = (cluster.client(), "SELECT title FROM jobs");
    client.publish("field", 1, "CREATE TABLE jobs(title TEXT)").unwrap();
    let outbound = seal(&cluster, "ap-south", "eu-west");
    eventually("the lake has its row", || {
        let rows = client.query("field", sql, Value::Null).ok()?["rows"].take();
        rows.as_array()?.contains(&json!([outbound])).then_some(())
    });
    let inbound = seal(&cluster, "us-east", "ap-south");
    edges("ap-south").chain(edges("eu-west")).for_each(|node| cluster.kill(&node).unwrap());
    edges("eu-west").for_each(|node| cluster.start_node(&node).unwrap());
    declare_dead(&client, "ap-south");

    let reply = printed_json(&cluster, &["cluster", "write-off", "--yes", "--switched-off"]);
    assert_eq!(reply["resumed"], json!([inbound]));
    let loss = reply["losses"].as_array().unwrap().iter().find(|it| it["name"] == inbound);
    assert!(loss.is_some_and(|it| it["lost_after"].is_string() && it["region"] == "us-east"));
    let lsn = client.get(&format!("/v1/databases/{inbound}")).unwrap()["lsn"].as_u64();
    assert!(lsn > Some(1_000_000), "the lost target may have used LSN {lsn:?}");
    let deleted = reply["databases"].as_array().unwrap();
    assert!(deleted.contains(&json!(outbound)) && !deleted.contains(&json!(inbound)), "{reply}");
    let from = format!("{outbound}@{}", reply["at"].as_str().unwrap());
    printed_json(&cluster, &["db", "create", &outbound, "--region", "us-east", "--from", &from]);
    for db in [&inbound, &outbound] {
        cluster
            .client_of("eu-west-2")
            .unwrap()
            .sql(db, "INSERT INTO jobs VALUES ('after')")
            .unwrap();
        let rows = json!([[db], ["after"]]);
        assert_eq!(client.sql(db, sql).unwrap(), rows);
        assert_eq!(rows_at(&client, db, &now(), sql), rows);
    }
    assert_eq!(client.move_to(&inbound, "eu-west").unwrap()["epoch"], 4);
    printed_json(&cluster, &["status", "--wait", "60"]);
}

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

    edges("ap-south").for_each(|node| cluster.kill(&node).unwrap());
    declare_dead(&client, "ap-south");
    let reply = run("cluster write-off --yes --switched-off --json");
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
    assert_eq!(run("cluster write-off --yes --json"), reply);
    run("status --wait 60 --json");
}

#[test]
fn p3_a_region_that_was_only_cut_off_is_recovered_elsewhere_and_fenced_when_it_returns() {
    let cluster = cluster_with(&["--regions", "3", "--latency", "0", "--auth", "--lease", "10s"]);
    let client = cluster.client();
    let app = "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT, old TEXT)";
    client.publish("field", 1, app).unwrap();
    client.create("acme", "ap-south", Some("field")).unwrap();
    client.create("own", "ap-south", None).unwrap();
    client.create("empty", "ap-south", None).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (5, 'first', 'hidden')").unwrap();
    client.publish("field", 2, "ALTER TABLE jobs DROP old").unwrap();
    client.sql("acme", "INSERT INTO jobs(title) VALUES (hex(zeroblob(1500000)))").unwrap();
    let own = "CREATE TABLE t(a, b); INSERT INTO t VALUES (1, 2); ALTER TABLE t DROP b;
               CREATE VIRTUAL TABLE words USING fts5(text); INSERT INTO words VALUES ('tide water');
               CREATE TABLE dropped(a); INSERT INTO dropped VALUES (1); DROP TABLE dropped;
               PRAGMA user_version = 7";
    client.script("own", own).unwrap();
    let token = printed_json(&cluster, &["token", "create", "--db", "acme"]);
    let (user, before) = (client.with_token(token["token"].as_str().unwrap()), now());
    let feed = "SELECT id, _op FROM history.jobs ORDER BY id";
    assert_eq!(query_now(&client, "field", feed), json!([[5, "insert"], [6, "insert"]]));

    cluster.cut_from("ap-south", &["us-east", "eu-west", "lake"]).unwrap();
    let stranded = cluster.client_of("ap-south-1").unwrap();
    stranded.patiently(|it| it.sql("acme", "INSERT INTO jobs(title) VALUES ('lost')")).unwrap();
    declare_dead(&client, "ap-south");
    let words = ["cluster", "write-off", "--recover-to", "us-east,eu-west"];
    let reply = printed_json(&cluster, &words);
    assert_eq!(reply["recovered"], json!(["acme", "own", "empty"]));
    assert!(reply["losses"][0]["lost_after"].as_str().unwrap() >= &before[..19], "{reply}");
    assert_eq!(printed_json(&cluster, &words), reply);

    let ids = "SELECT id FROM jobs ORDER BY id";
    assert_eq!(
        user.sql("acme/schema/1", "SELECT old FROM jobs WHERE id = 5").unwrap(),
        json!([["hidden"]])
    );
    user.sql("acme", "INSERT INTO jobs(title) VALUES ('after')").unwrap();
    assert_eq!(
        query_now(&client, "field", feed),
        json!([[5, "insert"], [6, "insert"], [7, "insert"]])
    );
    assert_eq!(rows_at(&client, "acme", &before, ids), json!([[5], [6]]));
    let more = "ALTER TABLE t ADD c; CREATE TABLE again(a); INSERT INTO words VALUES ('high tide')";
    client.script("own", more).unwrap();
    client.sql("empty", "CREATE TABLE t(a)").unwrap();
    let all = "SELECT a, c, (SELECT count(*) FROM again), (SELECT count(*) FROM words('tide')),
                  (SELECT user_version FROM pragma_user_version) FROM t";
    assert_eq!(client.sql("own", all).unwrap(), json!([[1, null, 0, 2, 7]]));
    assert_eq!(rows_at(&client, "own", &now(), all), json!([[1, null, 0, 2, 7]]));

    cluster.heal().unwrap();
    wait_for_problem(&cluster, "was written off, and has come back");
    let title = "SELECT title FROM jobs WHERE id = 7";
    for node in edges("ap-south") {
        let client = cluster.client_of(&node).unwrap();
        eventually("it leads to the new home", || {
            client.sql("acme", title).ok().filter(|it| it[0][0] == "after")
        });
    }
    let file = cluster.dir().join("lost.sqlite");
    printed_json(&cluster, &["db", "export", "acme", file.to_str().unwrap(), "--written-off"]);
    let exported = rusqlite::Connection::open(file).unwrap();
    assert_eq!(exported.query_row(title, [], |row| row.get::<_, String>(0)).unwrap(), "lost");
    assert_eq!(query_now(&client, "field", title), json!([["after"]]));
}

#[test]
fn a_dead_region_whose_groups_span_regions_can_be_evacuated() {
    let cluster = cluster_with(&["--regions", "4", "--latency", "0", "--spanning", "ap-south"]);
    let client = cluster.client();
    client.create("acme", "ap-south", None).unwrap();
    client.script("acme", "CREATE TABLE t(a); INSERT INTO t VALUES (1)").unwrap();
    edges("ap-south").for_each(|node| cluster.kill(&node).unwrap());
    let evacuate = || client.post("/v1/regions/ap-south/evacuate", json!({})).ok();
    assert_eq!(eventually("it is evacuated", evacuate)["moved"], 1);
    assert_ne!(client.get("/v1/databases/acme").unwrap()["region"], "ap-south");
    assert_eq!(client.sql("acme", "SELECT a FROM t").unwrap(), json!([[1]]));
}

#[test]
fn a_database_that_cannot_be_recovered_holds_up_no_other_and_can_be_given_up() {
    let cluster = cluster(3);
    let client = cluster.client();
    let names = ["odd", "acme", "bolt", "core"];
    for db in names {
        let app = if db == "odd" { "broken" } else { "field" };
        client.publish(app, 1, "CREATE TABLE jobs(id)").unwrap();
        client.create(db, "ap-south", Some(app)).unwrap();
        client.sql(db, "INSERT INTO jobs VALUES (1)").unwrap();
    }
    // So many fill a pack, which is an object of its own.
    (2..=65).for_each(|version| drop(client.publish("broken", version, "").unwrap()));
    query_now(&client, "field", "SELECT 1");
    // No lake node has read that app's definition yet.
    let objects = std::fs::read_dir(cluster.dir().join("store/objects")).unwrap().flatten();
    for file in objects.filter(|it| it.file_name().to_string_lossy().starts_with("apps")) {
        if String::from_utf8_lossy(&std::fs::read(file.path()).unwrap()).contains("broken") {
            std::fs::remove_file(file.path()).unwrap();
        }
    }
    edges("ap-south").for_each(|node| cluster.kill(&node).unwrap());
    declare_dead(&client, "ap-south");

    let refusal =
        complaint(&cluster, &["cluster", "write-off", "--switched-off", "--recover-to", "us-east"]);
    assert!(refusal.contains("could not be recovered: odd."), "{refusal}");
    wait_for_problem(&cluster, "has not finished");
    // The first call's word that the machines are off still holds.
    let reply = printed_json(&cluster, &["cluster", "write-off", "--yes"]);
    assert_eq!((&reply["recovered"], &reply["databases"]), (&json!(names[1..]), &json!(names)));
    for db in &names[1..] {
        assert_eq!(client.sql(db, "SELECT id FROM jobs").unwrap(), json!([[1]]));
    }
}

#[test]
fn a_write_off_is_refused_while_the_group_answers() {
    let cluster = cluster(3);
    let client = cluster.client();
    client.create("acme", "ap-south", None).unwrap();
    cluster.cut_from("ap-south", &["us-east", "eu-west", "lake"]).unwrap();
    declare_dead(&client, "ap-south");
    // Only the lake's nodes, which run the write-off, reach it again.
    edges("ap-south").for_each(|node| cluster.pause(&node).unwrap());
    cluster.heal().unwrap();
    cluster.cut_from("ap-south", &["us-east", "eu-west"]).unwrap();
    edges("ap-south").for_each(|node| cluster.resume(&node).unwrap());
    let lake = cluster.client_of("lake-1").unwrap();
    eventually("the lake node reaches the group", || lake.sql("acme", "SELECT 1").ok());

    let refusal = lake.post("/v1/lake/write-off", json!({"recover_to": ["us-east"]})).unwrap_err();
    assert!(refusal.message.contains("still has a leader"), "{refusal}");
    let url = cluster.manifest().node("lake-1").unwrap().url.clone();
    for options in [&["--recover-to", "us-east"][..], &["--yes", "--switched-off"]] {
        let said =
            complaint(&cluster, &[&["cluster", "write-off", "--url", &url], options].concat());
        assert!(said.contains("still has a leader"), "{options:?}: {said}");
    }
    assert_eq!(lake.get("/v1/lake/write-off").unwrap()["groups"], json!([]));
}

#[test]
fn a_written_off_copy_is_exported_though_its_members_know_of_deaths_or_one_is_gone() {
    let cluster = cluster(3);
    let client = cluster.client();
    client.create("acme", "ap-south", None).unwrap();
    client
        .persistently(|it| it.sql("acme", "CREATE TABLE IF NOT EXISTS jobs AS SELECT 1"))
        .unwrap();
    rows_at(&client, "acme", &now(), "SELECT 1");
    let lakes = ["lake-1", "lake-2"];
    lakes.iter().for_each(|node| cluster.kill(node).unwrap());
    client.persistently(|it| it.sql("acme", "UPDATE jobs SET rowid = 2")).unwrap();
    // The edges go one by one, so each hears of the deaths before its own.
    for node in edges("ap-south") {
        cluster.kill(&node).unwrap();
        let path = format!("/v1/nodes/{node}/declare-dead");
        eventually("it is declared dead", || client.post(&path, json!({})).ok());
    }
    lakes.iter().for_each(|node| cluster.start_node(node).unwrap());
    let words = ["cluster", "write-off", "--switched-off", "--recover-to", "us-east"];
    eventually("it is written off", || tidewater(&cluster, &words).status.success().then_some(()));

    let names: Vec<_> = edges("ap-south").collect();
    for back in [&names[..], &names[1..], &names[..2]] {
        back.iter().for_each(|node| cluster.start_node(node).unwrap());
        let file = cluster.dir().join(format!("{}.sqlite", back.join("+")));
        let words = ["db", "export", "acme", file.to_str().unwrap(), "--written-off"];
        eventually("it is exported", || {
            if back.len() < names.len() {
                tidewater(&cluster, &["cluster", "vouch", "ap-south"]);
            }
            tidewater(&cluster, &words).status.success().then_some(())
        });
        let exported = rusqlite::Connection::open(&file).unwrap();
        assert_eq!(exported.query_row("SELECT rowid FROM jobs", [], |row| row.get(0)), Ok(2));
        back.iter().for_each(|node| cluster.kill(node).unwrap());
    }
    assert_eq!(client.sql("acme", "SELECT rowid FROM jobs").unwrap(), json!([[1]]));
}
