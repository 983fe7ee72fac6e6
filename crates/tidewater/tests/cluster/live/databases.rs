//! What a database's events say, whether the home or the lake gives them.

use super::*;
use crate::one_history::wait_for_empty_buffers;
use crate::support::{cluster, cluster_with, eventually, printed};
use std::io::{Read, Write};

/// Takes the events so far, and sees that the lake gives the same, before and after compaction.
fn heard_and_replayed(cluster: &Cluster, events: &mut Events, path: &str) -> Vec<Value> {
    let (client, lake) = (cluster.client(), cluster.client_of("lake-1").unwrap());
    let last = last_lsn(&client, "acme");
    let heard = up_to(events, last);
    wait_for_empty_buffers(&client);
    for _ in 0..2 {
        for (place, event) in heard.iter().enumerate() {
            let path = format!("{path}?after={}", event["lsn"].as_u64().unwrap() - 1);
            assert_eq!(up_to(&mut listen(&lake, &path), last), heard[place..], "{path}");
        }
        client.persistently(|it| it.post("/v1/lake/compact", json!({}))).unwrap();
    }
    assert!(metric(&lake, r#"tidewater_listener_reads_total{at="lake""#) > 0.0);
    heard
}

#[test]
fn an_event_has_all_that_its_transaction_committed_and_nothing_else() {
    let cluster = cluster(1);
    let client = workspace(
        &cluster,
        "CREATE TABLE jobs (id INTEGER PRIMARY KEY AUTOINCREMENT, v, twice AS (id * 2));
         CREATE TABLE tags (job REFERENCES jobs ON DELETE CASCADE, tag, PRIMARY KEY (tag, job)) WITHOUT ROWID;
         CREATE TABLE log (line);
         CREATE TRIGGER logs AFTER DELETE ON jobs BEGIN INSERT INTO log VALUES ('gone'); END",
    );
    write(&client, "acme", "INSERT INTO jobs VALUES (1, 'before')");
    let mut events = listen(&client, "/db/acme/changes");
    write(&client, "acme", "BEGIN; DELETE FROM jobs; ROLLBACK");
    write(
        &client,
        "acme",
        "BEGIN; UPDATE jobs SET v = x'ff00'; INSERT INTO tags VALUES (1, 'a'); COMMIT",
    );
    write(&client, "acme", "DELETE FROM jobs");
    write(&client, "acme", "INSERT INTO jobs (v) VALUES (NULL), (2.0), (9e999), ('é' || char(10))");

    let heard = heard_and_replayed(&cluster, &mut events, "/db/acme/changes");
    let tag = json!({"job": 1, "tag": "a"});
    let changes = json!([
        {"table": "jobs", "op": "update", "key": {"id": 1}, "row": {"id": 1, "v": {"base64": "/wA="}}},
        {"table": "tags", "op": "insert", "key": tag, "row": tag},
    ]);
    let time = crate::support::query_now(
        &client,
        "field",
        "SELECT _time FROM history.jobs WHERE _lsn = 3",
    );
    let [time, told] = [&time[0][0], &heard[0]["time"]].map(|it| it.as_str().unwrap());
    assert_eq!(time.parse::<tidewater_model::Moment>().unwrap(), told.parse().unwrap());
    let first =
        json!({"lsn": 3, "time": told, "schema_version": 1, "cause": "write", "changes": changes});
    assert_eq!(heard[0], first);
    assert_eq!(each(&heard[1..2], "key"), json!([{"id": 1}, tag, {"rowid": 1}]));
    assert_eq!(each(&heard[1..2], "row"), json!([null, null, {"line": "gone"}]));
    let values = json!([
        {"id": 2, "v": null}, {"id": 3, "v": 2.0}, {"id": 4, "v": {"real": "inf"}}, {"id": 5, "v": "é\n"},
    ]);
    assert_eq!(each(&heard[2..], "row"), values);

    assert_eq!(next(&mut client.listen("/db/acme/changes?after=0", Some("3")).unwrap()), heard[1]);
    for (path, expected) in [
        ("acme/changes?after=x", json!([400, "BAD_REQUEST"])),
        ("acme/changes?since=1", json!([400, "BAD_REQUEST"])),
        ("acme/at/r1/changes", json!([400, "BAD_REQUEST"])),
        ("acme/changes?after=6", json!([410, "PAST_RETENTION"])),
        ("acme/schema/2/changes", json!([404, "NOT_FOUND"])),
        ("nobody/changes", json!([404, "NOT_FOUND"])),
    ] {
        assert_eq!(refusal(&client, &format!("/db/{path}")), expected, "{path}");
    }
    client.delete("/v1/databases/acme").unwrap();
    assert_eq!(end_of(&mut events), ("NOT_FOUND".into(), 1));
}

#[test]
fn a_listener_keeps_its_version_through_releases_until_that_is_retired() {
    let cluster = cluster(1);
    let client = workspace(&cluster, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, code TEXT, old)");
    let paths = ["/db/acme/schema/1/changes", "/db/acme/changes"];
    let [mut old, mut any] = paths.map(|path| listen(&client, path));
    write(&client, "acme", "INSERT INTO jobs VALUES (1, '007', 'x')");
    let release = "ALTER TABLE jobs RENAME TO tasks; ALTER TABLE tasks DROP COLUMN old;
        ALTER TABLE tasks ALTER COLUMN code TO code INTEGER; ALTER TABLE tasks ADD new DEFAULT 5;
        CREATE TABLE more (n); INSERT INTO more VALUES (1)";
    client.publish("field", 2, release).unwrap();
    write(&client, "acme", "INSERT INTO tasks VALUES (2, '007', NULL)");
    write(&client, "acme/schema/1", "INSERT INTO jobs VALUES (3, 8, 'y')");

    let heard = heard_and_replayed(&cluster, &mut old, paths[0]);
    let first = json!({"id": 1, "code": "007", "old": "x"});
    let rows =
        json!([first, {"id": 2, "code": 7, "old": null}, {"id": 3, "code": "8", "old": "y"}]);
    assert_eq!(
        (each(&heard, "row"), each(&heard, "table")),
        (rows, json!(["jobs", "jobs", "jobs"]))
    );
    let heard = heard_and_replayed(&cluster, &mut any, paths[1]);
    let rows = json!([first, {"n": 1}, {"id": 2, "code": 7, "new": null}, {"id": 3, "code": "8", "new": 5}]);
    assert_eq!(each(&heard, "row"), rows);
    assert_eq!((&heard[1]["cause"], &heard[1]["schema_version"]), (&json!("upgrade"), &json!(2)));
    let early = next(&mut listen(&client, "/db/acme/schema/2/changes?after=1"));
    assert_eq!(each(&[early], "row"), json!([{"id": 1, "code": "007", "new": 5}]));

    client.put("/v1/apps/field/versions/3", json!({"sql": "", "retire_before": 2})).unwrap();
    assert_eq!(end_of(&mut old).0, "VERSION_RETIRED");
    assert_eq!(refusal(&client, paths[0]), json!([410, "VERSION_RETIRED"]));
}

#[test]
fn a_listener_whose_key_no_longer_tells_a_row_is_told_to_reload() {
    let cluster = cluster(1);
    let client = workspace(&cluster, "CREATE TABLE parts (code TEXT PRIMARY KEY, serial TEXT)");
    let rebuild = "CREATE TABLE new (code TEXT, serial TEXT PRIMARY KEY);
        INSERT INTO new SELECT * FROM parts; DROP TABLE parts; ALTER TABLE new RENAME TO parts";
    // The rebuild gives it another rowid, and so deletes and inserts it.
    write(&client, "acme", "INSERT INTO parts (rowid, code, serial) VALUES (2, 'a', 'b')");
    let mut any = listen(&client, "/db/acme/changes");
    client.publish("field", 2, rebuild).unwrap();
    write(&client, "acme", "INSERT INTO parts VALUES ('c', 'd')");
    assert_eq!(end_of(&mut any), ("PAST_RETENTION".into(), 0));
    let mut events = listen(&client, "/db/acme/schema/1/changes");
    write(&client, "acme", "DELETE FROM parts");
    assert_eq!(end_of(&mut events), ("PAST_RETENTION".into(), 0));
}

#[test]
fn own_tables_have_the_names_of_their_time_even_while_the_lake_is_away() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", "us-east", None).unwrap();
    write(&client, "acme", "CREATE TABLE a (x)");
    wait_for_empty_buffers(&client);
    cluster.cut("lake", "us-east").unwrap();
    let mut events = listen(&client, "/db/acme/changes");
    write(&client, "acme", "INSERT INTO a VALUES (1)");
    assert_eq!(each(&[next(&mut events)], "row"), json!([{"x": 1}]));
    for sql in [
        "ALTER TABLE a RENAME x TO y",
        "UPDATE a SET y = 2",
        "DROP TABLE a",
        "CREATE TABLE a AS SELECT 3 z",
    ] {
        write(&client, "acme", sql);
    }
    let resumed = up_to(&mut listen(&client, "/db/acme/changes?after=4"), 7);
    assert_eq!(each(&resumed, "row"), json!([{"y": 2}, {"z": 3}]));
    assert_eq!(
        Value::from_iter(resumed.iter().map(|it| it["ddl"].clone())),
        json!([null, true, true])
    );
    cluster.heal().unwrap();
    assert_eq!(heard_and_replayed(&cluster, &mut events, "/db/acme/changes")[1..], resumed);
    assert_eq!(refusal(&client, "/db/acme/schema/1/changes"), json!([404, "NOT_FOUND"]));
}

#[test]
fn a_large_upgrade_a_fork_and_a_restore_each_give_their_rows_once() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--buffer", "4MiB"]);
    let client = workspace(&cluster, JOBS);
    let fill = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1000)
                INSERT INTO jobs (state) SELECT hex(randomblob(150)) FROM n";
    (0..5).for_each(|_| write(&client, "acme", fill));
    let mut events = listen(&client, "/db/acme/changes");
    client.publish("field", 2, "UPDATE jobs SET state = state || '.'").unwrap();
    let summary = |events: &[Value]| {
        let count = |it: &Value| json!([it["cause"], it["changes"].as_array().unwrap().len()]);
        Value::from_iter(events.iter().map(count).filter(|it| it[1] != 0))
    };
    assert_eq!(summary(&[next(&mut events)]), json!([["upgrade", 5000]]));

    let before = format!("r{}", last_lsn(&client, "acme"));
    write(&client, "acme", "DELETE FROM jobs WHERE id < 4");
    printed(&cluster, &["db", "restore", "acme", &before]);
    let heard = up_to(&mut events, last_lsn(&client, "acme"));
    assert_eq!(summary(&heard), json!([["write", 3], ["restore", 3]]));

    printed(&cluster, &["db", "create", "copy", "--region", "us-east", "--from", "acme"]);
    let heard = up_to(&mut listen(&client, "/db/copy/changes?after=0"), last_lsn(&client, "copy"));
    assert_eq!(summary(&heard), json!([["copy", 5000]]));
}

#[test]
fn a_slow_listener_holds_up_nobody_is_dropped_and_can_resume() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    let mut slow = std::net::TcpStream::connect(client.url.trim_start_matches("http://")).unwrap();
    write!(slow, "GET /db/acme/changes HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n")
        .unwrap();
    slow.read_exact(&mut [0; 12]).unwrap();
    let mut quick = listen(&client, "/db/acme/changes");
    for _ in 0..40 {
        write(&client, "acme", "REPLACE INTO jobs VALUES (1, hex(randomblob(250000)))");
        next(&mut quick);
    }
    eventually("it is dropped", || {
        (metric(&client, "tidewater_slow_listeners") == 1.0).then_some(())
    });
    let mut got = String::new();
    slow.read_to_string(&mut got).unwrap();
    let whole = got.matches("]}\n\n").count();
    assert!(got.len() < 1 << 20, "the node kept {} bytes for it", got.len());
    let rest = up_to(&mut listen(&client, &format!("/db/acme/changes?after={}", whole + 1)), 41);
    assert_eq!(whole + rest.len(), 40);
}

#[test]
fn a_home_sends_a_node_each_record_once_and_none_of_a_database_without_listeners() {
    let cluster = cluster(1);
    let client = workspace(&cluster, JOBS);
    let others = Vec::from_iter((0..12).map(|it| format!("other-{it}")));
    others.iter().for_each(|db| _ = client.create(db, "us-east", Some("field")).unwrap());
    let mut all = Vec::from_iter((0..50).map(|_| listen(&client, "/db/acme/changes")));
    for db in others.iter().map(String::as_str).chain(["acme"; 3]) {
        write(&client, db, "INSERT INTO jobs (state) VALUES ('open')");
    }
    all.iter_mut().for_each(|events| assert_eq!(up_to(events, 4).len(), 3));
    assert_eq!(metric(&client, "tidewater_listeners"), 50.0);
    assert!((1.0..=3.0).contains(&metric(&client, "tidewater_watched_records_total")));
}
