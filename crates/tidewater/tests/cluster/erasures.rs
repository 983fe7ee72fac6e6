//! `db erase`, `ERASED` and `without_erased`.

use crate::one_history::wait_for_problem;
use crate::support::*;
use serde_json::{Value, json};
use std::path::PathBuf;
use std::process::Command;
use tidewater_dev::{Client, Cluster, Failure};
use tidewater_faults::{Drill, iceberg_rows};
use tidewater_model::Moment;

const SECRET: &str = "q7Zk2VwXe9LbT4nYc1HsG8dR";
const JOBS: &str = "SELECT _db, title FROM jobs ORDER BY 1";
const QUICKLY: [&str; 2] = ["--set", "lake.erase_seconds=4"];

fn start(options: &[&str]) -> (Cluster, Client, Value) {
    let cluster = cluster_with(&[&["--regions", "1", "--latency", "0"], options].concat());
    let (client, snapshot) = fill(&cluster, REGIONS[0]);
    (cluster, client, snapshot)
}

/// Makes `acme`, which has the secret, and `zenith`, and gives a snapshot of both.
fn fill(cluster: &Cluster, region: &str) -> (Client, Value) {
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)").unwrap();
    for (db, title) in [("acme", SECRET), ("zenith", "kept")] {
        client.create(db, region, Some("field")).unwrap();
        client.sql(db, &format!("INSERT INTO jobs VALUES (1, '{title}')")).unwrap();
    }
    let snapshot = snapshot_now(&client);
    (client, snapshot)
}

fn snapshot_now(client: &Client) -> Value {
    query_now(client, "field", JOBS);
    client.query("field", JOBS, Value::Null).unwrap()["snapshot"].take()
}

fn kept() -> Value {
    json!([["zenith", "kept"]])
}

fn erase(cluster: &Cluster, db: &str) -> Value {
    printed_json(cluster, &["db", "erase", db, "--yes"])
}

fn code<T: std::fmt::Debug>(outcome: Result<T, Failure>) -> String {
    outcome.unwrap_err().code
}

fn names(databases: &Value) -> Vec<&str> {
    databases.as_array().unwrap().iter().map(|it| it["name"].as_str().unwrap()).collect()
}

fn with_token(cluster: &Cluster, scope: &[&str]) -> (Client, String) {
    let made = printed_json(cluster, &[&["token", "create"], scope].concat());
    let token = made["token"].as_str().unwrap();
    (cluster.client().with_token(token), token.into())
}

fn traces(cluster: &Cluster) -> Vec<PathBuf> {
    cluster.nodes().iter().flat_map(|node| tidewater_faults::traces(&node.dir, SECRET)).collect()
}

fn completed(cluster: &Cluster) -> Value {
    eventually("the erasure is complete", || {
        let erasure =
            cluster.client().get("/v1/databases/acme/erasures").ok()?["erasures"][0].take();
        (erasure["complete"] == true).then_some(erasure)
    })
}

#[test]
fn a_planted_value_leaves_every_file_though_nodes_are_killed_on_the_way() {
    let options = ["--regions", "2", "--latency", "0", "--auth", "--set", "lake.erase_seconds=6"];
    Drill::Erasure.run(&cluster_with(&options)).unwrap();
}

#[test]
fn it_previews_with_the_forks_needs_yes_and_an_admin_and_is_audited() {
    let (cluster, client, snapshot) = start(&["--auth"]);
    printed(&cluster, &["db", "create", "copy", "--region", REGIONS[0], "--from", "acme"]);
    printed(&cluster, &["db", "create", "copy-of-copy", "--region", REGIONS[0], "--from", "copy"]);
    printed(&cluster, &["db", "delete", "copy"]);

    let preview = tidewater(&cluster, &["db", "erase", "acme"]);
    let [shown, advice] = [preview.stdout, preview.stderr].map(|it| String::from_utf8(it).unwrap());
    assert!(!preview.status.success() && advice.contains("--yes"), "{advice}");
    assert!(shown.contains("This would erase acme") && shown.contains("copy-of-copy"), "{shown}");
    let preview = client.post("/v1/databases/acme/erase", json!({})).unwrap();
    assert_eq!(names(&preview["forks"]), ["copy", "copy-of-copy"]);

    let yes = json!({"yes": true});
    for scope in [&["--db", "acme"][..], &["--app", "field"], &["--lake", "field"], &["--support"]]
    {
        let refusal = with_token(&cluster, scope).0.post("/v1/databases/acme/erase", yes.clone());
        assert_eq!(code(refusal), "FORBIDDEN", "{scope:?}");
    }
    for (db, body, expected) in [
        ("nobody", yes.clone(), "NOT_FOUND"),
        ("tidewater.catalog", yes.clone(), "BAD_REQUEST"),
        ("acme", json!({"yes": "true"}), "BAD_REQUEST"),
        ("acme", json!({"yes": true, "id": preview["forks"][0]["id"]}), "NOT_FOUND"),
    ] {
        assert_eq!(code(client.post(&format!("/v1/databases/{db}/erase"), body)), expected, "{db}");
    }
    assert_eq!(client.query("field", JOBS, snapshot).unwrap()["rows"][0][1], SECRET);

    assert_eq!(names(&erase(&cluster, "acme")["forks"]), ["copy", "copy-of-copy"]);
    assert_eq!(client.sql("copy-of-copy", "SELECT title FROM jobs").unwrap(), json!([[SECRET]]));
    let trail = eventually("it is audited", || {
        let mut trail = printed_json(&cluster, &["audit", "--action", "erase", "--db", "acme"]);
        Some(trail["entries"].take()).filter(|it| it.to_string().contains("\"done\""))
    });
    assert_eq!(trail.to_string().matches("\"done\"").count(), 1, "{trail}");

    let shown = printed_json(&cluster, &["db", "show", "acme"]);
    let time = |key: &str| match shown[key].as_str().unwrap().parse() {
        Ok(Moment::Time(time)) => time,
        other => panic!("{other:?}"),
    };
    assert_eq!(time("due_at").since(time("erased_at")).as_secs(), 7 * 86_400);
    assert_eq!(shown["complete"], false);
    assert_eq!(erase(&cluster, "acme")["erased_at"], shown["erased_at"]);
}

#[test]
fn no_node_gives_its_past_from_any_cache_or_to_its_own_token() {
    let (cluster, client, snapshot) = start(&["--auth"]);
    let (time, own) = (now(), with_token(&cluster, &["--db", "acme", "--history"]).1);
    client.sql("acme", "INSERT INTO jobs VALUES (2, 'later')").unwrap();
    let later = snapshot_now(&client);
    let reads = || {
        let mut outcomes = Vec::new();
        for node in cluster.nodes().iter().filter(|node| node.name != "store") {
            let admin = client.at(&node.url);
            for moment in [snapshot.to_string(), time.clone()] {
                let read = |it: &Client| it.sql(&format!("acme/at/{moment}"), "SELECT * FROM jobs");
                outcomes.extend(
                    [read(&admin), read(&admin.with_token(&own))]
                        .map(|it| (moment.clone(), it.err())),
                );
            }
            for path in [
                "timeline".into(),
                format!("diff?from={snapshot}&to={later}"),
                format!("row?at={snapshot}&table=jobs&rowid=1"),
                format!("export?at={snapshot}"),
            ] {
                let request =
                    admin.prepare(reqwest::Method::GET, &format!("/v1/history/acme/{path}"));
                outcomes.push((path, tidewater_dev::send(request).err()));
            }
        }
        outcomes.into_iter().map(|(read, failure)| (read, failure.map(|it| it.code)))
    };
    reads().for_each(|(read, code)| assert_eq!(code, None, "{read}"));
    erase(&cluster, "acme");
    reads().for_each(|(read, code)| assert_eq!(code.as_deref(), Some("ERASED"), "{read}"));

    assert_eq!(code(client.sql("acme", "SELECT 1")), "NOT_FOUND");
    assert_eq!(client.get("/v1/databases/acme").unwrap_err().status, 410);
    let source = format!("acme@{snapshot}");
    assert!(
        complaint(&cluster, &["db", "create", "copy", "--region", REGIONS[0], "--from", &source])
            .contains("erased")
    );
    assert_eq!(rows_at(&client, "zenith", &time, "SELECT title FROM jobs"), json!([["kept"]]));

    // A new database of its name has none of its past.
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    assert!(complaint(&cluster, &["db", "restore", "acme", &time]).contains("erased"));
    assert_eq!(rows_at(&client, "acme", &now(), "SELECT * FROM jobs"), json!([]));
}

fn psql(cluster: &Cluster, token: &str, statements: &[&str]) -> String {
    let port = reqwest::Url::parse(&cluster.manifest().postgres_url).unwrap().port().unwrap();
    let mut psql = Command::new("psql");
    psql.args(["-XAtq", &format!("postgres://analyst@127.0.0.1:{port}/field")]);
    let output = psql
        .args(statements.iter().flat_map(|it| ["-c", it]))
        .env("PGPASSWORD", token)
        .output()
        .unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[test]
fn an_earlier_snapshot_is_refused_unless_a_request_a_setting_or_a_token_leaves_it_out() {
    let (cluster, client, snapshot) = start(&["--auth"]);
    let (analyst, token) = with_token(&cluster, &["--lake", "field"]);
    let (tool, tool_token) = with_token(&cluster, &["--lake", "field", "--without-erased"]);
    erase(&cluster, "acme");

    for sql in [JOBS, "SELECT count(*) FROM jobs", "SELECT count(*) FROM history.jobs"] {
        let refusal = analyst.query("field", sql, snapshot.clone()).unwrap_err();
        assert_eq!((refusal.status, &*refusal.code), (410, "ERASED"), "{sql}");
    }
    let rows = |client: &Client, sql, at: &Value| {
        client.query("field", sql, at.clone()).unwrap()["rows"].take()
    };
    assert_eq!(
        rows(&analyst, "SELECT _db, title FROM jobs WHERE _db = 'zenith'", &snapshot),
        kept()
    );
    assert_eq!(rows(&analyst, JOBS, &Value::Null), kept());
    assert_eq!(rows(&analyst, "SELECT _db, title FROM history.jobs", &Value::Null), kept());
    assert_eq!(rows(&tool, JOBS, &snapshot), kept());
    assert_eq!(rows(&tool, "SELECT count(*) FROM jobs", &snapshot), json!([[1]]));

    let query = ["query", "field", JOBS, "--at", &snapshot.to_string(), "--without-erased"];
    assert!(complaint(&cluster, &query[..5]).contains("--without-erased"));
    assert_eq!(printed_json(&cluster, &query)["rows"], kept());

    let at = format!("SET tidewater.at = '{snapshot}'");
    assert!(psql(&cluster, &token, &[&at, JOBS]).contains("ERASED"));
    assert_eq!(
        psql(&cluster, &token, &[&at, "SET tidewater.without_erased = on", JOBS]),
        "zenith|kept\n"
    );
    assert_eq!(psql(&cluster, &tool_token, &[&at, JOBS]), "zenith|kept\n");
    assert!(
        psql(&cluster, &token, &["SET tidewater.without_erased = maybe"]).contains("on or off")
    );
    assert_eq!(
        code(client.post("/v1/tokens", json!({"kind": "support", "without_erased": true}))),
        "BAD_REQUEST"
    );
}

#[test]
fn the_feed_sees_a_deleted_database_though_another_is_erased_between_its_queries() {
    let (cluster, client, bound) = start(&[]);
    for db in ["acme", "zenith"] {
        client.sql(db, "UPDATE jobs SET title = title || '!'").unwrap();
    }
    let id = erase(&cluster, "acme")["id"].take();
    snapshot_now(&client);
    let ask = |sql: &str, at: &Value| {
        let sql = format!("{sql} WHERE _snapshot > {bound}");
        let body = json!({"app": "field", "sql": sql, "at": at, "without_erased": true});
        client.post("/v1/lake/query", body).unwrap()
    };
    let changes = ask("SELECT _db, title FROM history.jobs", &Value::Null);
    assert_eq!(changes["rows"], json!([["zenith", "kept!"]]));
    erase(&cluster, "zenith");
    let deleted = ask("SELECT _db_id FROM history._deleted_databases", &changes["snapshot"]);
    assert_eq!(deleted["rows"], json!([[id]]));
}

#[test]
fn iceberg_lacks_it_at_once_and_refuses_an_earlier_snapshot_unless_the_token_leaves_it_out() {
    let (cluster, client, _) = start(&["--auth"]);
    let titles = |client: &Client, namespace: &str| {
        let rows = iceberg_rows(client, namespace, "jobs").map_err(|error| error.to_string())?;
        Ok::<_, String>(Value::from_iter(
            rows.as_array().unwrap().iter().map(|it| it["title"].clone()),
        ))
    };
    client.post("/v1/lake/compact", json!({})).unwrap();
    eventually("Iceberg has both", || titles(&client, "field").ok()?.get(1).cloned());
    let config = client.get("/iceberg/v1/config").unwrap();
    let path = format!(
        "/iceberg/v1/{}/namespaces/field/tables/jobs",
        config["overrides"]["prefix"].as_str().unwrap()
    );
    let loaded = client.get(&path).unwrap()["metadata"].take();
    let earlier = format!("field@{}", loaded["current-snapshot-id"]);

    erase(&cluster, "acme");
    for node in cluster.nodes().iter().filter(|node| node.name.starts_with("lake")) {
        let client = client.at(&node.url);
        assert_eq!(titles(&client, "field"), Ok(json!(["kept"])));
        assert!(titles(&client, &earlier).unwrap_err().contains("erased"));
        let list = &loaded["snapshots"][0]["manifest-list"].as_str().unwrap()["s3:/".len()..];
        let refusal = tidewater_dev::send(client.prepare(reqwest::Method::GET, list)).unwrap_err();
        assert_eq!(refusal.status, 410);
    }
    let tool = with_token(&cluster, &["--lake", "field", "--without-erased"]).0;
    assert_eq!(titles(&tool, &earlier), Ok(json!(["kept"])));
}

#[test]
fn a_repeat_without_an_id_spares_the_next_database_of_the_name() {
    let (cluster, client, _) = start(&[]);
    printed(&cluster, &["db", "erase", "acme", "--yes"]);
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let message = complaint(&cluster, &["db", "erase", "acme", "--yes"]);
    assert!(message.contains("may be a repeat"), "{message}");
    client.sql("acme", "INSERT INTO jobs VALUES (1, 'new')").unwrap();

    let id = client.post("/v1/databases/acme/erase", json!({})).unwrap()["id"].to_string();
    printed(&cluster, &["db", "erase", "acme", "--yes", "--id", &id]);
    assert_eq!(code(client.sql("acme", "SELECT 1")), "NOT_FOUND");
}

#[test]
fn one_that_was_deleted_long_ago_is_erased_by_its_id_and_show_says_when_its_bytes_went() {
    let (cluster, client, snapshot) = start(&QUICKLY);
    printed(&cluster, &["db", "delete", "acme"]);
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (1, 'new')").unwrap();
    let preview = client.post("/v1/databases/acme/erase", json!({})).unwrap();
    assert!(!traces(&cluster).is_empty());

    printed(
        &cluster,
        &["db", "erase", "acme", "--yes", "--id", &preview["namesakes"][0]["id"].to_string()],
    );
    assert_eq!(code(client.sql(&format!("acme/at/{snapshot}"), "SELECT 1")), "ERASED");
    let erasure = completed(&cluster);
    assert_eq!(traces(&cluster), [] as [PathBuf; 0]);
    let shown = printed(&cluster, &["db", "show", "acme"]);
    assert!(shown.contains("Left the bucket") && shown.contains("Left the edges"), "{shown}");
    assert_eq!(printed_json(&cluster, &["db", "show", "acme"])["erasures"], json!([erasure]));
    assert_eq!(query_now(&client, "field", JOBS), json!([["acme", "new"], ["zenith", "kept"]]));
}

#[test]
fn a_node_that_is_away_is_named_and_holds_up_the_end_until_it_has_purged_too() {
    let (cluster, client, snapshot) = start(&QUICKLY);
    let away = ["lake-2", "us-east-3"];
    away.iter().for_each(|node| cluster.kill(node).unwrap());
    client.persistently(|it| it.post("/v1/databases/acme/erase", json!({}))).unwrap();
    let message = complaint(&cluster, &["db", "erase", "acme", "--yes"]);
    assert!(away.iter().all(|node| message.contains(node)), "{message}");
    wait_for_problem(&cluster, "tidewater db show acme");
    eventually("it names the edge", || {
        let shown = printed_json(&cluster, &["db", "show", "acme"]);
        assert_eq!(shown["complete"], false);
        shown["waits_for"].as_str()?.contains("us-east-3").then_some(())
    });

    for node in away {
        cluster.start_node(node).unwrap();
        let past = |it: &Client| it.sql(&format!("acme/at/{snapshot}"), "SELECT 1");
        assert_eq!(code(cluster.client_of(node).unwrap().patiently(past)), "ERASED");
    }
    completed(&cluster);
    assert_eq!(traces(&cluster), [] as [PathBuf; 0]);
}

/// Puts some nodes back to before an erasure that is complete, and has the others remember it.
fn put_back(nodes: &[&str]) {
    let (cluster, client, snapshot) = start(&QUICKLY);
    cluster.back_up(nodes).unwrap();
    client.persistently(|it| it.post("/v1/databases/acme/erase", json!({"yes": true}))).unwrap();
    completed(&cluster);
    cluster.put_back(nodes).unwrap();
    assert!(!traces(&cluster).is_empty());

    let hasty = client.with_timeout(std::time::Duration::from_secs(1));
    let check_reads = || {
        let own = ["acme".into(), format!("acme/at/{snapshot}")]
            .map(|db| hasty.sql(&db, "SELECT * FROM jobs"));
        let all = [Value::Null, snapshot.clone()].map(|at| hasty.query("field", JOBS, at));
        assert!(!format!("{own:?} {all:?}").contains(SECRET), "{own:?} {all:?}");
    };
    check_reads();
    eventually("it is reseeded", || {
        _ = client.post("/v1/cluster/vouch", json!({}));
        client.post("/v1/lake/reseed", json!({"yes": true})).ok()?;
        client.sql("zenith", "SELECT 1").ok()
    });
    check_reads();
    eventually("its bytes have gone again", || traces(&cluster).is_empty().then_some(()));
    completed(&cluster);
    assert_eq!(query_now(&client, "field", JOBS), kept());
    assert_eq!(names(&client.get("/v1/databases").unwrap()["databases"]), ["zenith"]);
}

#[test]
fn an_old_bucket_and_old_lake_nodes_do_not_bring_it_back() {
    put_back(&["store", "lake"]);
}

#[test]
fn old_copies_of_every_node_do_not_bring_it_back_while_the_bucket_remembers() {
    put_back(&[REGIONS[0], "lake"]);
}

#[test]
fn a_write_off_of_its_home_neither_recovers_nor_exports_it() {
    let options = ["--regions", "3", "--latency", "0", "--lease", "10s"];
    let cluster = cluster_with(&[&options[..], &QUICKLY].concat());
    let (client, _) = fill(&cluster, "ap-south");
    let lost = ["ap-south-1", "ap-south-2", "ap-south-3"];
    lost.iter().for_each(|node| cluster.kill(node).unwrap());
    for path in lost.map(|node| format!("/v1/nodes/{node}/declare-dead")) {
        eventually("it is declared dead", || client.post(&path, json!({})).ok());
    }
    let message = complaint(&cluster, &["db", "erase", "acme", "--yes"]);
    assert!(message.contains("once its home answers"), "{message}");

    let words = ["cluster", "write-off", "--switched-off", "--recover-to", "us-east"];
    assert_eq!(printed_json(&cluster, &words)["recovered"], json!(["zenith"]));
    assert_eq!(query_now(&client, "field", JOBS), kept());
    erase(&cluster, "acme");
    completed(&cluster);
    assert!(traces(&cluster).iter().all(|file| file.to_str().unwrap().contains("ap-south-")));

    lost.iter().for_each(|node| cluster.start_node(node).unwrap());
    let export = |db: &str| {
        let path = format!("/v1/history/{db}/export?written_off=true");
        tidewater_dev::send(client.prepare(reqwest::Method::GET, &path))
    };
    eventually("the group answers", || export("zenith").ok());
    assert_eq!(code(export("acme")), "ERASED");
}
