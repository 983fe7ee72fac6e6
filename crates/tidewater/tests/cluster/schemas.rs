//! Schema changes on real clusters: the manual's example, the model, and a storm of versions.

#[path = "../../../engine/tests/engine/schema_model/mod.rs"]
mod schema_model;

use crate::support::{PROGRAM, REGIONS, cluster, cluster_with, now, repository, rows_at};
use rand::prelude::*;
use schema_model::{DATABASES, Subject, Table};
use serde_json::{Value, json};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};
use std::time::{Duration, Instant};
use tidewater_dev::Client;

/// So that replaced files are deleted under the readers.
const SHORT_GRACE: &str = "lake.grace_seconds = 30";

fn publish(client: &Client, version: usize, body: Value) {
    let path = format!("/v1/apps/app/versions/{version}");
    client.persistently(|client| client.put(&path, body.clone())).unwrap();
}

fn compact(client: &Client) {
    client.persistently(|client| client.post("/v1/lake/compact", json!({}))).unwrap();
}

/// Each `sql` block is a file. Each line after a command must be part of what that prints.
#[test]
fn the_manuals_example_does_what_it_says() {
    let (cluster, folder) = (cluster(1), tempfile::tempdir().unwrap());
    let page = std::fs::read_to_string(repository().join("docs/schema-changes.md")).unwrap();
    let squeezed = |text: &str| text.split_whitespace().collect::<Vec<_>>().join(" ");
    for block in page.split("```").skip(1).step_by(2) {
        if let Some((file, sql)) =
            block.strip_prefix("sql\n-- ").and_then(|rest| rest.split_once('\n'))
        {
            let file = folder.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, sql).unwrap();
        }
        for step in block.split("\n$ tidewater ").skip(1) {
            let (arguments, expected) = step.split_once('\n').unwrap_or((step, ""));
            let mut shell = Command::new("sh");
            shell
                .args(["-c", &format!("\"$0\" {arguments} 2>&1"), PROGRAM])
                .current_dir(folder.path());
            let output = shell.env("TIDEWATER_URL", cluster.manifest().url).output().unwrap();
            let printed = String::from_utf8(output.stdout).unwrap();
            assert!(output.status.success() || !expected.is_empty(), "{arguments}\n{printed}");
            for line in expected.lines() {
                assert!(
                    squeezed(&printed).contains(&squeezed(line)),
                    "{arguments}\n{printed}\nlacks {line}"
                );
            }
        }
    }
}

#[test]
fn p7_sleeping_moved_stuck_and_cut_off_databases_are_no_way_round_a_lock() {
    let cluster = cluster(3);
    let (client, path) = (&cluster.client(), "/v1/apps/app/versions/2");
    publish(client, 1, json!({"sql": "CREATE TABLE t(n INTEGER)"}));
    let homes = [("sleeping", 0), ("moved", 0), ("stuck", 0), ("cut-off", 2)];
    for (db, region) in homes {
        client.persistently(|client| client.create(db, REGIONS[region], Some("app"))).unwrap();
    }
    client.sql("stuck", "INSERT INTO t VALUES (1), (1)").unwrap();

    // A lock that some group lacks must not be reported as done.
    let lock = json!({"sql": "CREATE UNIQUE INDEX one ON t(n)", "locked": true});
    REGIONS[..2].iter().for_each(|other| cluster.cut(REGIONS[2], other).unwrap());
    assert!(client.put(path, lock.clone()).is_err());
    cluster.heal().unwrap();
    publish(client, 2, lock);
    client.persistently(|client| client.move_to("moved", REGIONS[1])).unwrap();
    for (db, _) in homes {
        let write = |sql| client.patiently(|client| client.sql(&format!("{db}/schema/1"), sql));
        for sql in ["INSERT INTO t VALUES (5), ('fi' || 've')", "CREATE TABLE mine(x)"] {
            assert_eq!(write(sql).unwrap_err().code, "SCHEMA_LOCKED", "{db}: {sql}");
        }
        write("INSERT INTO t VALUES (5)").unwrap();
    }

    let refusal =
        |path, body| client.patiently(|c| c.put(path, Value::clone(&body))).unwrap_err().message;
    assert!(refusal(path, json!({"sql": "SELECT 1"})).contains("different text"));
    let retire = json!({"sql": "", "retire_before": 2});
    assert!(refusal("/v1/apps/app/versions/3", retire).contains("stuck is stuck"));
}

#[test]
fn a_rows_history_goes_on_through_rebuilds_of_an_own_table() {
    let cluster = cluster(1);
    let client = &cluster.client();
    client.persistently(|client| client.create("db", REGIONS[0], None)).unwrap();
    for script in [
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b); INSERT INTO t VALUES (1, 1, 'x'), (2, 2, 'y');
         CREATE TABLE plain(a); INSERT INTO plain VALUES ('first'), ('second')",
        "UPDATE t SET a = 5 WHERE id = 1",
        "BEGIN; CREATE TABLE new(b, id INTEGER PRIMARY KEY, a);
         INSERT INTO new SELECT b, id, a FROM t WHERE id = 1;
         DROP TABLE t; ALTER TABLE new RENAME TO t; COMMIT",
        "CREATE TABLE new(a); INSERT INTO new SELECT a FROM plain WHERE a = 'second'",
        "DROP TABLE plain; ALTER TABLE new RENAME TO plain",
        "ALTER TABLE t RENAME TO old",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a, b)",
        "INSERT INTO t SELECT id, a + 1, b FROM old",
        "DROP TABLE old; ALTER TABLE t RENAME a TO c; ALTER TABLE t RENAME TO u",
        "UPDATE u SET b = 'z'",
    ] {
        client.script("db", script).unwrap();
    }
    let history = |row: &str| -> Value {
        let path = format!("/v1/history/db/row?to=now&table={row}");
        let reply = client.patiently(|client| client.get(&path)).unwrap();
        let changes = reply["changes"].as_array().unwrap().iter();
        changes.map(|change| json!([change["op"], change["values"]])).collect()
    };
    let first = json!([
        ["insert", [1, 1, "x"]],
        ["update", [1, 5, "x"]],
        ["update", [1, 6, "x"]],
        ["update", [1, 6, "z"]]
    ]);
    assert_eq!(history("u&key=[1]"), first);
    assert_eq!(history("u&rowid=1&limit=3"), json!(first.as_array().unwrap()[1..]));
    assert_eq!(history("u&key=[2]"), json!([["insert", [2, 2, "y"]], ["delete", null]]));
    // The copy gave this rowid to another row.
    assert_eq!(history("plain&rowid=1"), json!([["insert", ["second"]]]));
}

struct Fleet(Client);

struct Mark {
    time: String,
    snapshot: Value,
}

impl Subject for Fleet {
    type Mark = Mark;

    fn publish(&mut self, version: usize, sql: &str, retire_before: usize) {
        publish(&self.0, version, json!({"sql": sql, "retire_before": retire_before}));
        for db in (0..DATABASES).filter(|_| version == 1) {
            self.0
                .persistently(|client| {
                    client.create(&format!("db{db}"), REGIONS[db % 2], Some("app"))
                })
                .unwrap();
        }
    }

    fn sql(&mut self, db: usize, version: usize, sql: &str) -> Value {
        self.0.patiently(|client| client.sql(&format!("db{db}/schema/{version}"), sql)).unwrap()
    }

    fn disturb(&mut self, random: &mut StdRng) {
        let (db, region) = (
            format!("db{}", random.random_range(0..DATABASES)),
            REGIONS[random.random_range(0..2)],
        );
        self.0.persistently(|client| client.move_to(&db, region)).unwrap();
        compact(&self.0);
    }

    fn mark(&mut self) -> Mark {
        let time = now();
        self.0.patiently(|client| client.query("app", "SELECT 1", json!(time))).unwrap();
        Mark { time, snapshot: self.0.get("/v1/lake").unwrap()["snapshot"].take() }
    }

    /// Half are read at the time, and half at the snapshot.
    fn past(&mut self, mark: &Mark, db: usize, version: usize, sql: &str) -> Value {
        let moment = if (db + version).is_multiple_of(2) {
            mark.time.clone()
        } else {
            mark.snapshot.to_string()
        };
        rows_at(&self.0, &format!("db{db}"), &format!("{moment}/schema/{version}"), sql)
    }

    fn lake(&mut self, mark: &Mark, db: usize, table: &Table) -> (Value, Vec<usize>) {
        let typed = |name: &String| {
            format!(", as_integer(\"{name}\"), as_real(\"{name}\"), as_text(\"{name}\")")
        };
        let columns: String = table.columns.iter().map(|column| typed(&column.name)).collect();
        let sql = format!(
            "SELECT _schema_version, id{columns} FROM {} WHERE _db = 'db{db}' ORDER BY id",
            table.name
        );
        let at = if db.is_multiple_of(2) { json!(mark.time) } else { mark.snapshot.clone() };
        let reply = self.0.patiently(|client| client.query("app", &sql, at.clone())).unwrap();
        let rows = reply["rows"].as_array().unwrap().iter().map(|row| {
            let row = row.as_array().unwrap();
            let written = |three: &[Value]| three.iter().find(|value| !value.is_null()).cloned();
            let values = row[2..].chunks(3).map(|three| written(three).unwrap_or_default());
            (
                std::iter::once(row[1].clone()).chain(values).collect::<Value>(),
                row[0].as_u64().unwrap() as usize,
            )
        });
        let (rows, writers): (Vec<_>, _) = rows.unzip();
        (rows.into(), writers)
    }
}

#[test]
fn p6_homes_the_past_and_the_lake_match_the_model_through_moves_and_compaction() {
    for seed in schema_model::seeds(1) {
        let cluster = cluster_with(&["--regions", "2", "--latency", "0", "--set", SHORT_GRACE]);
        schema_model::run(&mut Fleet(cluster.client()), seed, 160)
            .unwrap_or_else(|wrong| panic!("{wrong}"));
    }
}

/// `value` changes its type and its name over and over, beside a column that comes and goes.
fn stormy_migration(version: u32) -> String {
    let name = format!("value{}", (version - 1) / 4);
    match version % 4 {
        1 => format!("ALTER TABLE readings RENAME value{} TO {name}", (version - 2) / 4),
        2 => "ALTER TABLE readings ADD note TEXT DEFAULT 'none'".into(),
        3 => {
            let kind = ["INTEGER", "REAL", "TEXT"][version as usize / 4 % 3];
            format!("ALTER TABLE readings ALTER {name} TO {name} {kind}")
        }
        _ => "UPDATE readings SET note = id WHERE id = 1; ALTER TABLE readings DROP note".into(),
    }
}

/// 200 versions, in as many seconds as `TIDEWATER_STORM_SECONDS` says: 3600 is the real pace.
#[test]
fn p5_no_answer_changes_while_200_versions_race_compaction() {
    const LAST: u32 = 201;
    let seconds = std::env::var("TIDEWATER_STORM_SECONDS").map_or(10, |text| text.parse().unwrap());
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--set", SHORT_GRACE]);
    let (client, newest) = (&cluster.client(), &AtomicU32::new(1));
    publish(
        client,
        1,
        json!({"sql": "CREATE TABLE readings(id INTEGER PRIMARY KEY, value0 TEXT)"}),
    );
    for db in 0..4 {
        client
            .persistently(|client| client.create(&format!("db{db}"), REGIONS[0], Some("app")))
            .unwrap();
    }
    let deadline = Instant::now() + Duration::from_secs(seconds + 240);
    let is_raging = move || newest.load(SeqCst) < LAST && Instant::now() < deadline;
    let mut answers: Vec<(Value, &str, Value)> = Vec::new();
    let ask = |at: &Value, sql: &str| match at.as_str() {
        Some(time) => rows_at(client, "db0", time, sql),
        None => client.patiently(|client| client.query("app", sql, at.clone())).unwrap(),
    };
    let written: u64 = std::thread::scope(|scope| {
        let write = move |db: u32| {
            let acknowledged = (0..).take_while(|_| is_raging()).map(|n: u32| {
                let version = newest.load(SeqCst).saturating_sub(n % 8).max(1);
                let sql =
                    format!("INSERT INTO readings(value{}) VALUES ('0{n}')", (version - 1) / 4);
                client
                    .patiently(|client| client.sql(&format!("db{db}/schema/{version}"), &sql))
                    .unwrap();
                std::thread::sleep(Duration::from_millis(10 * seconds.div_ceil(60)));
            });
            acknowledged.count() as u64
        };
        let writers: Vec<_> = (0..4).map(|db| scope.spawn(move || write(db))).collect();
        scope.spawn(move || {
            for version in 2..=LAST {
                let body = json!({"sql": stormy_migration(version), "retire_before": version.saturating_sub(40).max(1)});
                publish(client, version as usize, body);
                newest.store(version, SeqCst);
                std::thread::sleep(Duration::from_secs(seconds) / LAST);
            }
        });
        scope.spawn(move || {
            while is_raging() {
                compact(client);
                std::thread::sleep(Duration::from_millis(200));
            }
        });
        rows_at(client, "db3", &now(), "SELECT 1");
        while is_raging() {
            let lake = client.patiently(|client| client.get("/v1/lake")).unwrap();
            assert!(lake["lag_seconds"].as_f64().unwrap() < 30.0, "{lake}");
            for (at, sql) in [
                (lake["snapshot"].clone(), "SELECT * FROM readings ORDER BY _db, id"),
                (json!(now()), "SELECT * FROM readings ORDER BY id"),
            ] {
                answers.push((at.clone(), sql, ask(&at, sql)));
            }
            let (at, sql, answer) = answers.choose(&mut rand::rng()).unwrap();
            assert_eq!(ask(at, sql), *answer, "at {at}");
        }
        writers.into_iter().map(|writer| writer.join().unwrap()).sum()
    });
    compact(client);
    for (at, sql, answer) in &answers {
        assert_eq!(ask(at, sql), *answer, "at {at}");
    }
    assert_eq!(newest.load(SeqCst), LAST);
    assert_eq!(
        crate::support::query_now(client, "app", "SELECT count(*) FROM readings"),
        json!([[written]])
    );
}
