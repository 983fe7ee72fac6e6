//! Groups, the catalog and the store, each put back from an old copy or swapped for another's.

use crate::support::{
    PROGRAM, cluster, cluster_with, complaint, eventually, now, printed_json, query_now, rows_at,
    tidewater,
};
use serde_json::{Value, json};
use std::io::{BufRead, BufReader, Write};
use std::process::Command;
use tidewater_dev::{Client, Cluster, copy_folder};

const JOBS: &str = "SELECT id, title FROM jobs ORDER BY id";
const APP: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT);
                   CREATE TABLE tags(tag TEXT PRIMARY KEY COLLATE NOCASE, n REAL) WITHOUT ROWID";

pub fn wait_for_problem(cluster: &Cluster, words: &str) {
    eventually(&format!("status says \"{words}\""), || {
        let status = cluster.client().get("/v1/status").ok()?;
        status["problems"].to_string().contains(words).then_some(())
    });
}

fn run(client: &Client, db: &str, sql: &str) -> Value {
    client.patiently(|client| client.sql(db, sql)).unwrap()
}

/// Until homes have heard that the lake has it all, they would simply ship it again.
pub fn wait_for_empty_buffers(client: &Client) {
    eventually("the buffers are empty", || {
        let status = client.get("/v1/status").ok()?;
        let mut nodes = status["nodes"].as_array()?.iter();
        nodes.all(|it| it["buffer_bytes"].as_u64().is_none_or(|bytes| bytes == 0)).then_some(())
    });
}

fn assert_lost(client: &Client, db: &str, time: &str) {
    let read = client.patiently(|it| it.sql(&format!("{db}/at/{time}"), JOBS));
    assert_eq!(read.expect_err(db).code, "PAST_RETENTION", "{db}");
}

/// Each database's action, and the rows that the lake loses and gains.
fn steps(reply: &Value) -> Value {
    let step = |it: &Value| {
        let name = it["name"].as_str().unwrap().to_string();
        (name, json!([it["action"], it["rows_deleted"], it["rows_inserted"]]))
    };
    let steps = reply["databases"].as_array().unwrap().iter().map(step);
    // The catalog's rows change with each call, as it holds the audit trail.
    steps.filter(|(name, _)| name != "tidewater.catalog").collect::<serde_json::Map<_, _>>().into()
}

/// Reseeds, having seen that the preview says the same and that a second run finds nothing.
fn reseed(cluster: &Cluster) -> Value {
    let preview = printed_json(cluster, &["lake", "reseed", "--preview"]);
    let done = printed_json(cluster, &["lake", "reseed"]);
    assert_eq!(steps(&preview), steps(&done));
    printed_json(cluster, &["status", "--wait", "60"]);
    let again = printed_json(cluster, &["lake", "reseed"]);
    assert_eq!((&again["groups"], &again["databases"]), (&json!([]), &json!([])));
    done
}

/// The lake's newest state of a database is its home's, and the feed adds up to it.
fn check_in_step(client: &Client, db: &str, own_tables: &[&str]) {
    run(client, db, "INSERT INTO jobs(title) VALUES ('later')");
    let moment = now();
    for table in ["jobs", "tags", "sqlite_sequence"].iter().chain(own_tables) {
        let sql = format!("SELECT * FROM {table} ORDER BY 1");
        assert_eq!(rows_at(client, db, &moment, &sql), run(client, db, &sql), "{table} of {db}");
    }
    let net = format!(
        "SELECT id FROM history.jobs WHERE _db = '{db}' GROUP BY id
         HAVING sum(CASE _op WHEN 'insert' THEN 1 WHEN 'delete' THEN -1 ELSE 0 END) != 0 ORDER BY id"
    );
    assert_eq!(
        query_now(client, "field", &net),
        run(client, db, "SELECT id FROM jobs ORDER BY id")
    );
}

fn with_databases(cluster: &Cluster, region: &str, names: &[&str]) -> Client {
    let client = cluster.client();
    client.publish("field", 1, APP).unwrap();
    for db in names {
        client.create(db, region, Some("field")).unwrap();
        let fill = "INSERT INTO jobs VALUES (1, 'kept'), (2, 'old');
                    INSERT INTO tags VALUES ('b', 1), ('A', 2), ('ab', 3);
                    CREATE TABLE notes(text); INSERT INTO notes VALUES ('mine')";
        client.script(db, fill).unwrap();
    }
    query_now(&client, "field", JOBS);
    client
}

#[test]
fn the_lake_alone_stops_a_group_that_is_put_back() {
    let cluster = cluster(3);
    let client = with_databases(&cluster, "eu-west", &["acme"]);
    query_now(&client, "field", JOBS);
    cluster.back_up(&["eu-west"]).unwrap();
    run(&client, "acme", "UPDATE jobs SET title = 'new' WHERE id = 2");
    query_now(&client, "field", JOBS);
    cluster.put_back(&["eu-west"]).unwrap();
    wait_for_problem(&cluster, "the lake is ahead of it");
}

#[test]
fn a_group_that_is_put_back_stops_until_it_is_reseeded() {
    let cluster = cluster(3);
    let names = ["acme", "idle", "gone", "moved"];
    let client = with_databases(&cluster, "eu-west", &names);
    // The region's other groups may lose nothing, and then they never stop.
    let group_of = |db: &str| client.get(&format!("/v1/databases/{db}")).unwrap()["group"].take();
    let neighbour = (0..200).map(|n| format!("empty-{n}")).find(|db| {
        client.create(db, "eu-west", Some("field")).unwrap();
        group_of(db) == group_of("acme")
    });
    let neighbour = neighbour.expect("some database shares its group");
    query_now(&client, "field", JOBS);
    cluster.back_up(&["eu-west"]).unwrap();
    let lost = "UPDATE jobs SET title = 'new' WHERE id = 2; DELETE FROM tags WHERE tag = 'A';
                CREATE TABLE dropped(a); INSERT INTO dropped VALUES (1), (2);
                WITH n(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n WHERE i < 30002)
                INSERT INTO jobs SELECT i, 'lost' FROM n";
    client.script("acme", lost).unwrap();
    run(&client, "acme", "DROP TABLE dropped");
    client.create("born", "eu-west", Some("field")).unwrap();
    run(&client, "born", "INSERT INTO jobs VALUES (7, 'only the lake has it')");
    client.delete("/v1/databases/gone").unwrap();
    client.move_to("moved", "us-east").unwrap();
    let (count, held) = ("SELECT count(*) FROM jobs", now());
    assert_eq!(query_now(&client, "field", count), json!([[30_007]]));

    cluster.put_back(&["eu-west"]).unwrap();
    // The lake objects, and so do the marks of the delete and the move. Either may be first.
    wait_for_problem(&cluster, "it was put back from an older copy");
    for sql in [JOBS, "INSERT INTO jobs VALUES (3, 'twice')"] {
        eventually("it refuses, and names the remedy", || {
            let refusal = client.sql("acme", sql).expect_err(sql);
            refusal.message.contains("tidewater lake reseed").then_some(())
        });
    }
    let stopped = now();
    let expected = json!({
        "acme": ["reseed", 30_002, 3],
        "born": ["recover", null, null],
        "gone": ["delete", null, null],
        "moved": ["drop_copy", null, null],
    });
    assert_eq!(steps(&reseed(&cluster)), expected);

    assert_eq!(run(&client, "acme", JOBS), json!([[1, "kept"], [2, "old"]]));
    assert_eq!(run(&client, "born", JOBS), json!([[7, "only the lake has it"]]));
    client.script("acme", "CREATE TABLE same_id(a); INSERT INTO same_id VALUES (2)").unwrap();
    check_in_step(&client, "acme", &["notes", "same_id"]);
    ["born", "idle", "moved"].iter().for_each(|db| check_in_step(&client, db, &[]));
    assert_eq!(rows_at(&client, "acme", &held, count), json!([[30_002]]));
    assert_eq!(client.query("field", count, json!(held)).unwrap()["rows"], json!([[30_007]]));
    assert_eq!(rows_at(&client, "idle", &held, count), json!([[2]]));
    ["acme", &neighbour].iter().for_each(|db| assert_lost(&client, db, &stopped));
    assert_eq!(client.query("field", count, json!(stopped)).unwrap_err().code, "PAST_RETENTION");
}

#[test]
fn a_store_that_is_put_back_or_emptied_stops_the_lake_and_no_snapshot_changes() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme", "bolt", "idle"]);
    let snapshot = || {
        query_now(&client, "field", JOBS);
        client.query("field", JOBS, Value::Null).unwrap()
    };
    let kept = snapshot();
    cluster.back_up(&["store"]).unwrap();
    // With a default, the sweep would give the idle databases a record to lose.
    client.publish("field", 2, "ALTER TABLE jobs ADD cost").unwrap();
    run(&client, "acme", "UPDATE jobs SET title = 'new' WHERE id = 2");
    client.create("born", "us-east", Some("field")).unwrap();
    let (moment, lost) = (now(), snapshot());

    // The lake nodes go on running, and their caches have what the store has lost.
    cluster.put_back(&["store"]).unwrap();
    wait_for_problem(&cluster, "put back from an older copy");
    // A node that had heard of no later snapshot than the copy's learns of it from the other.
    for node in ["lake-1", "lake-2"] {
        let ask = || cluster.client_of(node).unwrap().query("field", JOBS, Value::Null).err();
        eventually("it refuses", || {
            ask().filter(|it| it.message.contains("tidewater lake reseed"))
        });
    }
    let refusal = client.query("field", JOBS, Value::Null).unwrap_err();
    assert!(refusal.message.contains("tidewater lake reseed"), "{refusal}");
    run(&client, "acme", "INSERT INTO jobs(title) VALUES ('meanwhile')");
    run(&client, "bolt", "INSERT INTO jobs(title) VALUES ('only buffered')");
    let done = reseed(&cluster);
    let expected = json!({
        "acme": ["reseed", 2, 3],
        "born": ["reseed", 0, 0],
    });
    assert_eq!(steps(&done), expected);
    ["acme", "bolt", "born", "idle"].iter().for_each(|db| check_in_step(&client, db, &[]));
    let at = |reply: &Value| client.query("field", JOBS, reply["snapshot"].clone());
    assert_eq!(at(&kept).unwrap()["rows"], kept["rows"]);
    assert_eq!(at(&lost).unwrap_err().code, "PAST_RETENTION");
    assert_eq!(client.sql(&format!("acme/at/{moment}"), JOBS).unwrap_err().code, "PAST_RETENTION");
    let feed_after = |reply: &Value| {
        let sql = format!("SELECT id FROM history.jobs WHERE _snapshot > {}", reply["snapshot"]);
        client.query("field", &sql, Value::Null)
    };
    assert_ne!(feed_after(&kept).unwrap()["rows"], json!([]));
    assert_eq!(feed_after(&lost).unwrap_err().code, "PAST_RETENTION");
    let second = snapshot();
    assert!(second["snapshot"].as_u64() > lost["snapshot"].as_u64());

    cluster.put_back(&["store", "lake"]).unwrap();
    wait_for_problem(&cluster, "emptied");
    reseed(&cluster);
    assert_eq!(at(&second).unwrap_err().code, "PAST_RETENTION");
    assert_eq!(snapshot()["rows"], second["rows"]);
    assert!(snapshot()["snapshot"].as_u64() > second["snapshot"].as_u64());
    check_in_step(&client, "acme", &["notes"]);
}

#[test]
fn a_catalog_that_is_put_back_gives_out_no_id_or_version_twice() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    cluster.back_up(&["us-east"]).unwrap();
    client.publish("field", 2, "ALTER TABLE jobs ADD cost").unwrap();
    let born = client.create("born", "us-east", Some("field")).unwrap();
    run(&client, "born", "INSERT INTO jobs VALUES (1, 'theirs', 9)");
    query_now(&client, "field", JOBS);
    eventually("the lake has the catalog", || {
        let status = client.get("/v1/status").ok()?;
        (status["groups"][0]["lag_seconds"] == 0.0).then_some(())
    });

    cluster.cut("us-east", "lake").unwrap();
    cluster.put_back(&["us-east"]).unwrap();
    // The operator's word is wrong.
    eventually("the old catalog serves", || {
        client.post("/v1/cluster/vouch", json!({})).ok()?;
        let status = client.get("/v1/status").ok()?;
        let is_led = status["groups"].as_array()?.iter().all(|it| it["leader"].is_string());
        (is_led && !status["problems"].to_string().contains("restarted")).then_some(())
    });
    let other = client.persistently(|it| it.create("other", "us-east", Some("field"))).unwrap();
    assert!(other["id"].as_u64() > born["id"].as_u64());
    run(&client, "other", "INSERT INTO jobs VALUES (1, 'ours')");
    cluster.heal().unwrap();
    wait_for_problem(&cluster, "the catalog has stopped");
    assert!(client.publish("field", 2, "ALTER TABLE jobs ADD another").is_err());

    printed_json(&cluster, &["lake", "reseed"]);
    printed_json(&cluster, &["status", "--wait", "60"]);
    assert_eq!(
        client.publish("field", 2, "ALTER TABLE jobs ADD another").unwrap_err().code,
        "CONFLICT"
    );
    assert_eq!(run(&client, "born", "SELECT * FROM jobs"), json!([[1, "theirs", 9]]));
    let all = query_now(&client, "field", "SELECT _db, title FROM jobs WHERE id = 1 ORDER BY 1");
    assert_eq!(all, json!([["acme", "kept"], ["born", "theirs"], ["other", "ours"]]));
    ["acme", "born", "other"].iter().for_each(|db| check_in_step(&client, db, &[]));
}

#[test]
fn a_name_that_an_old_catalog_gave_out_again_is_left_to_one_database_and_the_other_has_its_past() {
    let cluster = cluster(3);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    let members = client.get("/v1/status").unwrap()["groups"][0]["members"].take();
    let members: Vec<_> = members.as_array().unwrap().iter().flat_map(Value::as_str).collect();
    cluster.back_up(&members).unwrap();
    client.persistently(|it| it.create("twice", "eu-west", Some("field"))).unwrap();
    run(&client, "twice", "INSERT INTO jobs VALUES (1, 'first')");
    query_now(&client, "field", JOBS);
    wait_for_empty_buffers(&client);

    let regions = ["us-east", "eu-west", "ap-south"];
    cluster.cut_from("lake", &regions).unwrap();
    // No edge is left to remember the catalog's mark.
    let edges = regions.iter().flat_map(|region| (1..=3).map(move |n| format!("{region}-{n}")));
    let others: Vec<_> = edges.filter(|edge| !members.contains(&&**edge)).collect();
    others.iter().for_each(|edge| cluster.kill(edge).unwrap());
    cluster.put_back(&members).unwrap();
    others.iter().for_each(|edge| cluster.start_node(edge).unwrap());
    // The operator's word is wrong.
    let south = cluster.client_of("ap-south-2").unwrap();
    let second = eventually("the old catalog gives the name out", || {
        south.post("/v1/cluster/vouch", json!({})).ok()?;
        south.create("twice", "ap-south", Some("field")).ok()
    });
    run(&south, "twice", "INSERT INTO jobs VALUES (2, 'second')");
    cluster.heal().unwrap();
    wait_for_problem(&cluster, "the catalog has stopped");
    run(&cluster.client_of("eu-west-2").unwrap(), "twice", JOBS);
    let before = now();
    query_now(&client, "field", JOBS);

    assert!(complaint(&cluster, &["lake", "reseed"]).contains("--yes"));
    let done = printed_json(&cluster, &["lake", "reseed", "--yes"]);
    assert_eq!(steps(&done), json!({"twice": ["delete", null, null]}));
    assert_eq!(client.get("/v1/databases/twice").unwrap()["id"], second["id"]);
    for region in regions {
        let client = cluster.client_of(&format!("{region}-2")).unwrap();
        assert_eq!(run(&client, "twice", JOBS), json!([[2, "second"]]), "{region}");
    }
    let from = format!("twice@{before}");
    printed_json(&cluster, &["db", "create", "first", "--region", "eu-west", "--from", &from]);
    assert_eq!(run(&client, "first", JOBS), json!([[1, "first"]]));
}

/// The runbook in `docs/recovery.md`: the bucket is copied while it is written, and nothing else
/// but the keys and the configuration survives.
#[test]
fn a_cluster_comes_back_from_a_copy_of_its_bucket() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme", "bolt"]);
    let (live, backup) =
        (cluster.dir().join("store/objects"), cluster.dir().join("store.old/objects"));
    std::fs::create_dir_all(&backup).unwrap();
    let held = now();
    query_now(&client, "field", JOBS);
    let head = std::fs::read(live.join("head")).unwrap();
    run(&client, "acme", "INSERT INTO jobs(title) VALUES ('after the backup began')");
    client.post("/v1/lake/compact", json!({})).unwrap();
    for object in std::fs::read_dir(&live).unwrap().flatten() {
        _ = std::fs::copy(object.path(), backup.join(object.file_name()));
    }
    std::fs::write(backup.join("head"), head).unwrap();

    cluster.put_back(&["store", "lake", "us-east"]).unwrap();
    wait_for_problem(&cluster, "the catalog has stopped");
    let mut check = Command::new(PROGRAM);
    let checked = check.args(["check-backup", "--config"]).arg(cluster.dir().join("cluster.toml"));
    assert!(String::from_utf8_lossy(&checked.output().unwrap().stdout).contains("is whole"));
    printed_json(&cluster, &["lake", "reseed"]);
    printed_json(&cluster, &["status", "--wait", "60"]);
    for db in ["acme", "bolt"] {
        assert_eq!(run(&client, db, JOBS), json!([[1, "kept"], [2, "old"]]));
        assert_eq!(rows_at(&client, db, &held, JOBS), json!([[1, "kept"], [2, "old"]]));
        check_in_step(&client, db, &["notes"]);
    }
}

#[test]
fn another_clusters_store_or_folder_is_refused_and_left_as_it_was() {
    let (mut first, second) = (cluster(1), cluster(1));
    with_databases(&first, "us-east", &["acme"]);
    let client = with_databases(&second, "us-east", &["bolt"]);
    first.stop();
    let objects = |cluster: &Cluster, store: &str| cluster.dir().join(store).join("objects");
    std::fs::create_dir(second.dir().join("store.old")).unwrap();
    copy_folder(&objects(&first, "store"), &objects(&second, "store.old")).unwrap();
    second.put_back(&["store"]).unwrap();
    wait_for_problem(&second, "another cluster");
    run(&client, "bolt", "INSERT INTO jobs(title) VALUES ('buffered')");
    assert!(
        client.query("field", JOBS, Value::Null).unwrap_err().message.contains("another cluster")
    );
    assert!(complaint(&second, &["lake", "reseed"]).contains("another cluster"));
    let head = |cluster| std::fs::read(objects(cluster, "store").join("head")).unwrap();
    assert_eq!(head(&first), head(&second));

    second.kill("us-east-2").unwrap();
    copy_folder(&first.dir().join("us-east-2"), &second.dir().join("us-east-2")).unwrap();
    let config = second.dir().join("cluster.toml");
    let started =
        tidewater(&second, &["node", "--name", "us-east-2", "--config", config.to_str().unwrap()]);
    assert!(String::from_utf8_lossy(&started.stderr).contains("belongs to another cluster"));
}

#[test]
fn a_node_whose_cluster_id_is_damaged_starts_and_writes_it_again() {
    let cluster = cluster(1);
    with_databases(&cluster, "us-east", &["acme"]);
    let file = cluster.dir().join("us-east-2/cluster");
    let sound = std::fs::read(&file).unwrap();
    let other_digit = [if sound[0] == b'0' { b"1" } else { b"0" }, &sound[1..]].concat();
    for damaged in [&other_digit[..], &sound[..7], &[0xAB; 26], &[]] {
        cluster.kill("us-east-2").unwrap();
        std::fs::write(&file, damaged).unwrap();
        cluster.start_node("us-east-2").unwrap();
        assert_eq!(std::fs::read(&file).unwrap(), sound);
    }
    run(&cluster.client_of("us-east-2").unwrap(), "acme", JOBS);
}

#[test]
fn p5_lost_times_are_refused_for_databases_that_moved_or_were_deleted_meanwhile() {
    let cluster = cluster(2);
    // One of the two moves from a group that is reseeded before its new one.
    let client = with_databases(&cluster, "us-east", &["west", "gone"]);
    with_databases(&cluster, "eu-west", &["east"]);
    let held = now();
    query_now(&client, "field", JOBS);
    cluster.back_up(&["store"]).unwrap();
    client.move_to("west", "eu-west").unwrap();
    client.move_to("east", "us-east").unwrap();
    let names = ["west", "east", "gone"];
    names.iter().for_each(|db| _ = run(&client, db, "DELETE FROM jobs"));
    let lost = now();
    client.delete("/v1/databases/gone").unwrap();
    assert_eq!(query_now(&client, "field", JOBS), json!([]));
    wait_for_empty_buffers(&client);

    cluster.put_back(&["store"]).unwrap();
    wait_for_problem(&cluster, "put back from an older copy");
    printed_json(&cluster, &["lake", "reseed"]);
    for db in names {
        assert_eq!(rows_at(&client, db, &held, JOBS), json!([[1, "kept"], [2, "old"]]));
        assert_lost(&client, db, &lost);
    }
}

#[test]
fn p5_lost_times_are_refused_when_the_store_and_the_group_have_both_lost_them() {
    // In the first, other regions know that the store is old. In the second, nobody does.
    for (regions, region, is_emptied) in [(3, "eu-west", false), (1, "us-east", true)] {
        let cluster = cluster(regions);
        let client = with_databases(&cluster, region, &["acme", "bolt"]);
        let held = now();
        query_now(&client, "field", JOBS);
        wait_for_empty_buffers(&client);
        cluster.back_up(&["store", region][..if is_emptied { 1 } else { 2 }]).unwrap();
        ["acme", "bolt"].iter().for_each(|db| _ = run(&client, db, "DELETE FROM jobs"));
        let lost = now();
        assert_eq!(rows_at(&client, "acme", &lost, JOBS), json!([]));
        client.create("witness", "us-east", Some("field")).unwrap();
        wait_for_empty_buffers(&client);

        cluster.put_back(&["store", "lake", region]).unwrap();
        wait_for_problem(&cluster, "tidewater lake reseed");
        printed_json(&cluster, &["lake", "reseed"]);
        printed_json(&cluster, &["status", "--wait", "60"]);
        check_in_step(&client, "bolt", &[]);
        for db in ["acme", "bolt"] {
            assert_eq!(rows_at(&client, db, &held, JOBS), json!([[1, "kept"], [2, "old"]]));
            assert_lost(&client, db, &lost);
        }
        let across = client.patiently(|it| it.query("field", JOBS, json!(lost)));
        assert_eq!(across.unwrap_err().code, "PAST_RETENTION");
    }
}

#[test]
fn a_script_must_say_yes_before_a_reseed_discards_writes_for_good() {
    let cluster = cluster(3);
    let client = with_databases(&cluster, "eu-west", &["moved"]);
    let old_home = cluster.client_of("eu-west-1").unwrap();
    cluster.back_up(&["eu-west"]).unwrap();
    client.move_to("moved", "us-east").unwrap();
    query_now(&client, "field", JOBS);
    // The catalog would send the write to the new home, and the lake would stop the old one.
    let others = cluster.nodes().into_iter().filter(|node| node.region != "eu-west");
    let others: Vec<_> = others.map(|node| node.name).collect();
    cluster.cut_from("eu-west", &Vec::from_iter(others.iter().map(String::as_str))).unwrap();
    cluster.put_back(&["eu-west"]).unwrap();
    let write = "REPLACE INTO jobs VALUES (3, 'only here')";
    eventually("an operator's wrong word lets it serve", || {
        old_home.post("/v1/cluster/vouch", json!({"region": "eu-west"})).ok()?;
        old_home.sql("moved", write).ok()
    });
    cluster.heal().unwrap();
    // The lake may object first, or the mark that the move left with the catalog.
    wait_for_problem(&cluster, "it was put back from an older copy");

    let refusal = complaint(&cluster, &["lake", "reseed"]);
    assert!(refusal.contains("go with them: moved") && refusal.contains("--yes"), "{refusal}");
    let done = printed_json(&cluster, &["lake", "reseed", "--yes"]);
    assert_eq!(steps(&done), json!({"moved": ["drop_copy", null, null]}));
}

#[test]
fn a_group_whose_disks_are_all_emptied_is_rebuilt_from_the_lake() {
    let cluster = cluster(3);
    let client = with_databases(&cluster, "eu-west", &["acme"]);
    cluster.put_back(&["eu-west"]).unwrap();
    wait_for_problem(&cluster, "tidewater lake reseed");
    assert_eq!(steps(&reseed(&cluster)), json!({"acme": ["recover", null, null]}));
    assert_eq!(run(&client, "acme", JOBS), json!([[1, "kept"], [2, "old"]]));
    check_in_step(&client, "acme", &["notes"]);
}

#[test]
fn autoincrement_gives_no_id_again_after_a_rebuild_from_the_lake() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    let tables = ["jobs", "emptied", "renamed", "raised"];
    for table in ["emptied", "first", "raised"] {
        let make = format!("CREATE TABLE {table}(id INTEGER PRIMARY KEY AUTOINCREMENT, title)");
        run(&client, "acme", &make);
    }
    let count_to_40 = "INSERT INTO jobs(id) VALUES (40); DELETE FROM jobs WHERE id = 40;
        INSERT INTO emptied(id) VALUES (40); DELETE FROM emptied;
        INSERT INTO first(id) VALUES (1), (40); DELETE FROM first WHERE id = 40;
        ALTER TABLE first RENAME TO renamed;
        INSERT INTO raised(id) VALUES (1);
        UPDATE sqlite_sequence SET seq = 40 WHERE name = 'raised'";
    client.script("acme", count_to_40).unwrap();
    // The second time, the lake has the counters only from a reseed's record.
    for (next, empties_the_store) in [(41, false), (42, true)] {
        query_now(&client, "field", JOBS);
        wait_for_empty_buffers(&client);
        if empties_the_store {
            cluster.put_back(&["store"]).unwrap();
            wait_for_problem(&cluster, "tidewater lake reseed");
            printed_json(&cluster, &["lake", "reseed"]);
            query_now(&client, "field", JOBS);
        }
        cluster.put_back(&["us-east"]).unwrap();
        wait_for_problem(&cluster, "tidewater lake reseed");
        let reply = printed_json(&cluster, &["lake", "reseed"]);
        assert_eq!(steps(&reply)["acme"][0], "recover");
        for table in tables {
            let insert = format!("INSERT INTO {table}(title) VALUES ('new') RETURNING id");
            assert_eq!(run(&client, "acme", &insert), json!([[next]]), "{table}");
            run(&client, "acme", &format!("DELETE FROM {table} WHERE id = {next}"));
        }
    }
}

#[test]
fn a_newer_copy_of_the_store_can_be_put_back_after_an_older_one_was_reseeded() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    let (copy, mut held) = (cluster.dir().join("store.old"), Vec::new());
    for folder in ["store.older", "store.newer"].map(|name| cluster.dir().join(name)) {
        run(&client, "acme", "INSERT INTO jobs(title) VALUES ('more')");
        query_now(&client, "field", JOBS);
        let answer = client.query("field", JOBS, Value::Null).unwrap();
        cluster.back_up(&["store"]).unwrap();
        std::fs::rename(&copy, &folder).unwrap();
        held.push((folder, answer));
    }
    // The lake nodes go on running, so each copy meets what they have cached of the other.
    for (folder, answer) in held {
        std::fs::rename(folder, &copy).unwrap();
        cluster.put_back(&["store"]).unwrap();
        wait_for_problem(&cluster, "put back from an older copy");
        printed_json(&cluster, &["lake", "reseed"]);
        for node in ["lake-1", "lake-2"] {
            let ask = |it: &Client| it.query("field", JOBS, answer["snapshot"].clone());
            let again = cluster.client_of(node).unwrap().patiently(ask).unwrap();
            assert_eq!(again["rows"], answer["rows"]);
        }
    }
    check_in_step(&client, "acme", &["notes"]);
}

#[test]
fn a_reseed_asks_before_it_drops_a_copy_whose_writes_a_store_that_was_put_back_lacks() {
    let cluster = cluster(2);
    let client = with_databases(&cluster, "eu-west", &["moved"]);
    cluster.back_up(&["store"]).unwrap();
    run(&client, "moved", "INSERT INTO jobs VALUES (3, 'not in the old store')");
    cluster.back_up(&["eu-west"]).unwrap();
    client.move_to("moved", "us-east").unwrap();
    query_now(&client, "field", JOBS);
    wait_for_empty_buffers(&client);
    cluster.put_back(&["store", "lake", "eu-west"]).unwrap();
    wait_for_problem(&cluster, "put back from an older copy");

    eventually("it stops after its preview", || {
        complaint(&cluster, &["lake", "reseed"]).contains("go with them: moved").then_some(())
    });
    let unasked = client.post("/v1/lake/reseed", json!({"yes": false})).unwrap_err();
    assert!(unasked.message.contains("--yes"), "{unasked}");
    printed_json(&cluster, &["lake", "reseed", "--yes"]);
    check_in_step(&client, "moved", &["notes"]);
}

#[test]
fn a_repeated_reseed_takes_the_steps_that_no_preview_shows() {
    let asked = std::sync::Mutex::new(Vec::new());
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    std::thread::scope(|threads| {
        threads.spawn(|| {
            for mut stream in listener.incoming().flatten() {
                let mut request = Vec::new();
                let bytes = BufReader::new(&stream).read_until(b'}', &mut request).unwrap();
                if bytes == 0 {
                    return;
                }
                let is_preview = String::from_utf8_lossy(&request).contains("\"preview\":true");
                asked.lock().unwrap().push(is_preview);
                let reply = "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: 2\r\n\r\n{}";
                stream.write_all(reply.as_bytes()).unwrap();
            }
        });
        let done = Command::new(PROGRAM).args(["lake", "reseed", "--url", &url]).output();
        drop(std::net::TcpStream::connect(listener.local_addr().unwrap()));
        assert!(done.unwrap().status.success());
    });
    assert_eq!(asked.into_inner().unwrap(), [true, false]);
}

#[test]
fn a_node_that_runs_through_a_restore_builds_no_release_on_a_lost_version() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    let lake = cluster.client_of("lake-1").unwrap();
    cluster.back_up(&["store", "us-east"]).unwrap();
    lake.publish("field", 2, "ALTER TABLE jobs ADD lost").unwrap();
    query_now(&client, "field", "SELECT lost FROM jobs");
    cluster.put_back(&["store", "us-east"]).unwrap();
    wait_for_problem(&cluster, "put back from an older copy");
    eventually("it is reseeded", || client.post("/v1/lake/reseed", json!({})).ok());

    client.patiently(|it| it.publish("field", 2, "ALTER TABLE jobs ADD kept")).unwrap();
    lake.publish("field", 3, "UPDATE jobs SET kept = id").unwrap();
    assert_eq!(run(&client, "acme", "SELECT kept FROM jobs"), json!([[1], [2]]));
}

/// The first groups rejoin well before the last, and all before their databases are recovered.
#[test]
fn p5_lost_times_are_refused_in_every_group_of_a_cluster_that_was_emptied() {
    let cluster = cluster(2);
    let client = with_databases(&cluster, "us-east", &[]);
    let mut homes = std::collections::BTreeMap::new();
    for n in 0..24 {
        let db = format!("db-{n}");
        client.create(&db, ["us-east", "eu-west"][n % 2], Some("field")).unwrap();
        homes.insert(client.get(&format!("/v1/databases/{db}")).unwrap()["group"].to_string(), db);
    }
    query_now(&client, "field", JOBS);
    wait_for_empty_buffers(&client);
    cluster.back_up(&["store"]).unwrap();
    homes.values().for_each(|db| _ = run(&client, db, "INSERT INTO jobs VALUES (1, 'lost')"));
    let lost = now();

    cluster.put_back(&["store", "lake", "us-east", "eu-west"]).unwrap();
    wait_for_problem(&cluster, "tidewater lake reseed");
    printed_json(&cluster, &["lake", "reseed"]);
    homes.values().for_each(|db| assert_lost(&client, db, &lost));
}

/// The first is held up just after it has resumed the lake. The catalog hears of that late if it
/// ships to the same node.
#[test]
fn a_reseed_that_follows_an_unfinished_one_leaves_nothing_out_of_step() {
    for [first, second] in [["lake-1", "lake-2"], ["lake-2", "lake-1"]] {
        let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--store-latency", "50"]);
        let client = with_databases(&cluster, "us-east", &["acme"]);
        cluster.back_up(&["store"]).unwrap();
        client.create("later", "us-east", Some("field")).unwrap();
        query_now(&client, "field", JOBS);
        wait_for_empty_buffers(&client);
        let head = |store: &str| std::fs::read(cluster.dir().join(store).join("objects/head")).ok();
        let old = head("store.old");
        cluster.put_back(&["store"]).unwrap();
        wait_for_problem(&cluster, "put back from an older copy");

        let [door, other_door] = [first, second].map(|node| cluster.client_of(node).unwrap());
        let reseed = |door: &Client| door.post("/v1/lake/reseed", json!({"yes": true}));
        std::thread::scope(|threads| {
            let unfinished = threads.spawn(|| reseed(&door));
            while head("store") == old && !unfinished.is_finished() {
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
            cluster.pause(first).unwrap();
            let done = other_door.persistently(reseed);
            cluster.kill(first).unwrap();
            done.unwrap();
        });
        cluster.start_node(first).unwrap();
        printed_json(&cluster, &["status", "--wait", "60"]);
        wait_for_empty_buffers(&client);
        assert_eq!(other_door.patiently(reseed).unwrap()["groups"], json!([]));
        check_in_step(&client, "later", &[]);
    }
}

fn stored_objects(cluster: &Cluster) -> impl Iterator<Item = std::fs::DirEntry> + use<> {
    std::fs::read_dir(cluster.dir().join("store/objects")).unwrap().flatten()
}

/// Empties the store while the lake is stopped, but for the objects of these names.
fn empty_store_but(cluster: &Cluster, kept: &[&str]) {
    ["lake-1", "lake-2", "store"].into_iter().for_each(|node| cluster.kill(node).unwrap());
    for object in stored_objects(cluster).filter(|it| kept.iter().all(|k| it.file_name() != *k)) {
        std::fs::remove_file(object.path()).unwrap();
    }
    ["store", "lake-1", "lake-2"].into_iter().for_each(|node| cluster.start_node(node).unwrap());
}

#[test]
fn a_reseed_mends_a_store_that_was_emptied_of_all_but_its_head() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    wait_for_empty_buffers(&client);
    empty_store_but(&cluster, &["head"]);
    // Deleting `head` takes an operator's word.
    assert!(!tidewater(&cluster, &["lake", "reseed"]).status.success());
    assert!(cluster.dir().join("store/objects/head").exists());
    printed_json(&cluster, &["lake", "reseed", "--yes"]);
    check_in_step(&client, "acme", &["notes"]);
}

#[test]
fn a_reseed_mends_a_store_that_has_only_its_head_and_its_newest_file() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme"]);
    wait_for_empty_buffers(&client);
    let names = stored_objects(&cluster).map(|it| it.file_name().into_string().unwrap());
    let id = |name: &String| name.rsplit("%2F").next().map(String::from);
    let newest = names.filter(|it| it.ends_with("parquet")).max_by_key(id).unwrap();
    empty_store_but(&cluster, &["head", &newest]);
    crate::open_bug::fails_with("the lake is still unreadable", || {
        tidewater(&cluster, &["lake", "reseed", "--yes"]);
        let read = client.query("field", JOBS, Value::Null);
        assert!(read.is_ok(), "the lake is still unreadable");
    });
    empty_store_but(&cluster, &[]);
    wait_for_problem(&cluster, "tidewater lake reseed");
    printed_json(&cluster, &["lake", "reseed"]);
    check_in_step(&client, "acme", &["notes"]);
}

/// A rebuild takes a while on a slow store.
#[test]
fn a_database_that_is_deleted_while_a_reseed_rebuilds_it_stays_deleted() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--store-latency", "50"]);
    let names: Vec<_> = (0..30).map(|n| format!("db-{n}")).collect();
    let client = with_databases(&cluster, "us-east", &Vec::from_iter(names.iter().map(|it| &**it)));
    wait_for_empty_buffers(&client);
    cluster.put_back(&["us-east"]).unwrap();
    wait_for_problem(&cluster, "tidewater lake reseed");
    std::thread::scope(|threads| {
        let reseed = threads.spawn(|| printed_json(&cluster, &["lake", "reseed"]));
        let have_rejoined = || {
            let status = client.get("/v1/status").ok()?;
            let groups = status["groups"].as_array()?;
            let are_led = groups.len() > 1 && groups.iter().all(|it| !it["leader"].is_null());
            Some(are_led && !status["problems"].to_string().contains("reseed"))
        };
        while have_rejoined() != Some(true) && !reseed.is_finished() {}
        for db in &names {
            client.persistently(|it| it.delete(&format!("/v1/databases/{db}"))).unwrap();
            // This only spreads the deletes over the rebuild.
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    });
    assert_eq!(query_now(&client, "field", "SELECT DISTINCT _db FROM jobs"), json!([]));
}

#[test]
fn idle_databases_keep_a_default_whose_upgrade_the_store_has_lost() {
    let cluster = cluster(1);
    let client = with_databases(&cluster, "us-east", &["acme", "idle"]);
    let count = query_now(&client, "field", "SELECT count(*) FROM jobs");
    cluster.back_up(&["store"]).unwrap();
    client.publish("field", 2, "ALTER TABLE jobs ADD cost DEFAULT 5").unwrap();
    eventually("the sweep has upgraded both", || {
        let status = printed_json(&cluster, &["schema", "status", "field"]);
        (status["versions"][1]["databases"] == 2).then_some(())
    });
    wait_for_empty_buffers(&client);

    cluster.put_back(&["store"]).unwrap();
    wait_for_problem(&cluster, "put back from an older copy");
    // One of them may not have the app's versions in its cache.
    for node in ["lake-1", "lake-2"] {
        cluster.client_of(node).unwrap().post("/v1/lake/reseed", json!({"preview": true})).unwrap();
    }
    assert_eq!(steps(&reseed(&cluster))["idle"][0], "reseed");
    assert_eq!(query_now(&client, "field", "SELECT count(*) FROM jobs WHERE cost = 5"), count);
    ["acme", "idle"].iter().for_each(|db| check_in_step(&client, db, &[]));
}
