//! Support's tools on a database of an app, across releases.

use crate::plain::Plain;
use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::Client;

const FIRST: &str = "
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, meter TEXT, note TEXT);
    CREATE TABLE visits(job INT REFERENCES jobs, day INT);
    CREATE VIEW busy AS SELECT job, count(*) AS days FROM visits GROUP BY job;
    CREATE TRIGGER first_visit AFTER INSERT ON jobs BEGIN INSERT INTO visits VALUES (new.id, 0); END;
    INSERT INTO jobs VALUES (1, 'a', '007', 'seeded');";
const SECOND: &str = "
    ALTER TABLE jobs RENAME COLUMN code TO label;
    ALTER TABLE jobs ALTER COLUMN meter TO meter INTEGER;
    ALTER TABLE jobs DROP COLUMN note;
    ALTER TABLE jobs ADD COLUMN crew TEXT DEFAULT 'none';
    UPDATE jobs SET crew = 'east' WHERE id = 2;";

/// Returns a moment under each version, each after a write.
fn workspace(client: &Client) -> [String; 2] {
    client.publish("field", 1, FIRST).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (2, 'b', '12', 'gate code 4')").unwrap();
    let first = now();
    client.publish("field", 2, SECOND).unwrap();
    client.script("acme", "BEGIN; UPDATE jobs SET label = 'x' WHERE id = 1;
         UPDATE jobs SET label = 'a', meter = 13 WHERE id = 2; UPDATE jobs SET label = 'b' WHERE id = 1;
         INSERT INTO jobs(id, label) VALUES (3, 'c'); COMMIT").unwrap();
    [first, now()]
}

#[test]
fn p5_the_past_reads_the_same_under_any_version_on_any_node() {
    let cluster = cluster(1);
    let client = cluster.client();
    let [first, second] = workspace(&client);
    let jobs = |moment: &str| rows_at(&client, "acme", moment, "SELECT * FROM jobs");
    assert_eq!(jobs(&first), json!([[1, "a", "007", "seeded"], [2, "b", "12", "gate code 4"]]));
    assert_eq!(
        jobs(&format!("{first}/schema/2")),
        json!([[1, "a", "007", "none"], [2, "b", "12", "east"]])
    );
    assert_eq!(jobs(&second), client.sql("acme", "SELECT * FROM jobs").unwrap());
    assert_eq!(
        jobs(&format!("{second}/schema/1")),
        client.sql("acme/schema/1", "SELECT * FROM jobs").unwrap()
    );
    assert_eq!(rows_at(&client, "acme", &first, "SELECT * FROM busy"), json!([[1, 1], [2, 1]]));

    let mut baton = Value::Null;
    for (sql, is_open) in [("BEGIN", true), ("SELECT * FROM visits", true), ("COMMIT", false)] {
        let requests =
            json!([{"type": "execute", "stmt": {"sql": sql}}, {"type": "get_autocommit"}]);
        let body = json!({"baton": baton, "requests": requests});
        let mut reply = client.post(&format!("/db/acme/at/{first}/v3/pipeline"), body).unwrap();
        assert_eq!(reply["results"][0]["type"], "ok", "{reply}");
        assert_eq!(reply["results"][1]["response"]["is_autocommit"], !is_open, "{reply}");
        baton = reply["baton"].take();
    }

    let code = |db: &str, sql| client.sql(db, sql).unwrap_err().code;
    assert_eq!(code(&format!("acme/at/{first}"), "DELETE FROM jobs"), "READ_ONLY");
    assert_eq!(code(&format!("acme/at/{first}/schema/3"), "SELECT 1"), "NOT_FOUND");
    // These would tell which tables this node happens to have loaded.
    for sql in ["PRAGMA page_count", "SELECT * FROM pragma_freelist_count"] {
        assert_eq!(code(&format!("acme/at/{first}"), sql), "BAD_REQUEST");
    }
    assert_eq!(code("acme/at/0", "SELECT 1"), "NOT_FOUND");

    let unsteady = "SELECT random(), datetime('now', 'subsec'), group_concat(job) FROM visits";
    let answer = rows_at(&client, "acme", &second, unsteady);
    client.delete("/v1/databases/acme").unwrap();
    client.create("acme", REGIONS[0], None).unwrap();
    for node in ["lake-1", "lake-2"] {
        cluster.kill(node).unwrap();
        assert_eq!(rows_at(&client, "acme", &second, unsteady), answer);
        cluster.start_node(node).unwrap();
    }
    assert_eq!(
        rows_at(&client, "acme", &now(), "SELECT count(*) FROM sqlite_schema"),
        json!([[0]])
    );
}

#[test]
fn p5_a_snapshot_with_two_databases_of_one_name_reads_the_same_on_every_node() {
    let cluster = cluster(2);
    let [early, late] = ["eu-west-1", "eu-west-2"].map(|node| cluster.client_of(node).unwrap());
    late.publish("field", 1, "CREATE TABLE t(home)").unwrap();
    let create = |region: &str| {
        late.create("acme", region, Some("field")).unwrap();
        late.sql("acme", &format!("INSERT INTO t VALUES ('{region}')")).unwrap();
    };
    let home_at = |client, moment: &str| rows_at(client, "acme", moment, "SELECT * FROM t");
    create(REGIONS[0]);
    // One node learns the name while it has a single database.
    assert_eq!(home_at(&early, &now()), json!([[REGIONS[0]]]));
    cluster.cut(REGIONS[0], "lake").unwrap();
    late.delete("/v1/databases/acme").unwrap();
    create(REGIONS[1]);
    let newest = eventually("both are in the lake", || {
        let reply = late.query("field", "SELECT count(*) FROM history.t", Value::Null).ok()?;
        (reply["rows"] == json!([[2]])).then(|| reply["snapshot"].to_string())
    });
    assert_eq!(home_at(&early, &newest), home_at(&late, &newest));
    cluster.heal().unwrap();
    assert_eq!(home_at(&early, &now()), json!([[REGIONS[1]]]));
}

#[test]
fn support_can_see_what_changed_and_put_it_back() {
    let cluster = cluster(1);
    let client = cluster.client();
    let [first, second] = workspace(&client);

    let diff = printed_json(&cluster, &["db", "diff", "acme", &first]);
    assert!(
        diff["schema"]
            .as_array()
            .unwrap()
            .contains(&json!("Column jobs.code was renamed to label"))
    );
    let changed = &diff["tables"][0]["rows"][1];
    assert_eq!(changed["before"], json!([2, "b", "12", "none"]));
    assert_eq!(
        (&changed["after"], &changed["changed"]),
        (&json!([2, "a", 13, "east"]), &json!([1, 2, 3]))
    );
    let text = printed(&cluster, &["db", "diff", "acme", &first, &second]);
    assert!(
        text.contains("jobs: 1 row inserted, 2 rows updated") && text.contains("'12'"),
        "{text}"
    );

    let row = printed_json(&cluster, &["db", "row", "acme", "jobs", "1"]);
    let labels: Vec<_> =
        row["changes"].as_array().unwrap().iter().map(|c| c["values"][1].clone()).collect();
    assert_eq!(labels, ["a", "x", "b"]);
    let timeline = printed_json(&cluster, &["db", "timeline", "acme"]);
    let kinds: Vec<_> =
        timeline["records"].as_array().unwrap().iter().map(|r| r["kind"].clone()).collect();
    assert_eq!(kinds, ["create", "write", "upgrade", "write"]);

    let jobs = || client.sql("acme", "SELECT * FROM jobs").unwrap();
    let (before, preview) =
        (jobs(), printed_json(&cluster, &["db", "restore", "acme", &first, "--preview"]));
    assert_eq!(
        preview["tables"][0],
        json!({"table": "jobs", "inserted": 0, "updated": 2, "deleted": 1})
    );
    client.sql("acme", "INSERT INTO visits VALUES (1, 9)").unwrap();
    let stale = json!({"at": first, "if_lsn": preview["current"]["lsn"]});
    assert_eq!(client.post("/v1/history/acme/restore", stale).unwrap_err().code, "CONFLICT");
    assert_eq!(jobs(), before);

    let restored = printed_json(&cluster, &["db", "restore", "acme", &first]);
    assert_eq!(restored["lsn"], restored["current"]["lsn"].as_u64().unwrap() + 1);
    assert_eq!(jobs(), json!([[1, "a", "007", "none"], [2, "b", "12", "east"]]));
    assert_eq!(
        client.sql("acme/schema/1", "SELECT note FROM jobs").unwrap(),
        json!([["seeded"], ["gate code 4"]])
    );
    assert_eq!(client.sql("acme", "SELECT * FROM busy").unwrap(), json!([[1, 1], [2, 1]]));
    printed(&cluster, &["db", "restore", "acme", restored["current"]["time"].as_str().unwrap()]);
    assert_eq!(jobs(), before);
}

/// Enough of them that a lake node packs the first ones.
#[test]
fn the_past_reads_the_same_after_many_retired_versions() {
    let cluster = cluster(1);
    let client = cluster.client();
    let [first, _] = workspace(&client);
    let mut moments = Vec::new();
    for version in 3..=72 {
        let view = format!("DROP VIEW IF EXISTS release; CREATE VIEW release AS SELECT {version}");
        let more = match version {
            3 => "CREATE TABLE drafts(kept, dropped)",
            4 => "ALTER TABLE drafts DROP COLUMN dropped",
            67 => "DROP TABLE drafts",
            _ => "",
        };
        let retire_before = if version < 68 { 3 } else { 66 };
        let body = json!({"sql": format!("{view}; {more}"), "retire_before": retire_before});
        client.put(&format!("/v1/apps/field/versions/{version}"), body).unwrap();
        client.sql("acme", &format!("UPDATE jobs SET crew = {version} WHERE id = 1")).unwrap();
        moments.push((version, now()));
    }
    // With no release at hand, with a later one, and with both an earlier and a later one.
    for (version, at) in [67, 0, 66, 30, 69].map(|place| &moments[place]) {
        let rows =
            rows_at(&client, "acme", at, "SELECT crew, r.* FROM jobs, release r WHERE id = 1");
        assert_eq!(rows, json!([[version.to_string(), version]]));
    }
    let upgraded = rows_at(&client, "acme", &format!("{first}/schema/72"), "SELECT crew FROM jobs");
    assert_eq!(upgraded, json!([["none"], ["east"]]));
    let file = cluster.dir().join("new.sqlite").to_str().unwrap().to_string();
    printed(&cluster, &["db", "export", "acme", &file]);
    assert_eq!(Plain::open(&file).texts("SELECT quote(meter) FROM jobs WHERE id = 1"), ["'007'"]);
}

#[test]
fn copies_are_exact_and_a_failed_one_leaves_nothing() {
    let cluster = cluster(1);
    let client = cluster.client();
    let [first, _] = workspace(&client);
    let path = |name: &str| cluster.dir().join(name).to_str().unwrap().to_string();
    let (old, new) = (path("old.sqlite"), path("new.sqlite"));
    printed(&cluster, &["db", "export", &format!("acme@{first}"), &old]);
    printed(&cluster, &["db", "export", "acme", &new]);
    assert!(!tidewater(&cluster, &["db", "export", "acme", &old]).status.success());
    assert_eq!(Plain::open(&old).texts("SELECT note FROM jobs"), ["seeded", "gate code 4"]);
    assert_eq!(
        Plain::open(&new).texts("SELECT quote(meter) FROM jobs ORDER BY id"),
        ["'007'", "13", "NULL"]
    );
    assert_eq!(Plain::open(&new).texts("PRAGMA integrity_check"), ["ok"]);

    let create = |more: &[&str]| {
        tidewater(&cluster, &[&["db", "create", "--region", REGIONS[0]], more].concat())
    };
    let refusal = |more: &[&str]| String::from_utf8(create(more).stderr).unwrap();
    assert!(refusal(&["copy", "--app", "field", "--from", &old]).contains("doesn't match"));
    assert!(refusal(&["acme", "--from", &new]).contains("CONFLICT"));
    assert_eq!(client.get("/v1/databases/copy").unwrap_err().code, "NOT_FOUND");
    assert!(create(&["copy", "--app", "field", "--from", &new]).status.success());
    let all = "SELECT * FROM jobs, visits ORDER BY id, job";
    assert_eq!(client.sql("copy", all).unwrap(), client.sql("acme", all).unwrap());

    // A fork may keep values from before a lock. An import may have only the types that some version allowed.
    client.put("/v1/apps/field/versions/3", json!({"sql": "", "locked": true})).unwrap();
    assert!(create(&["retyped", "--app", "field", "--from", &new]).status.success());
    assert_eq!(client.sql("retyped", all).unwrap(), client.sql("acme", all).unwrap());
    Plain::open(&new).run("UPDATE jobs SET meter = x'07' WHERE id = 3").unwrap();
    assert!(refusal(&["late", "--app", "field", "--from", &new]).contains("SCHEMA_LOCKED"));
    assert!(create(&["late", "--from", &format!("acme@{first}")]).status.success());
    let fork = client.sql("late/schema/1", "SELECT * FROM jobs").unwrap();
    assert_eq!(fork, rows_at(&client, "acme", &first, "SELECT * FROM jobs"));
}

#[test]
fn a_fork_into_a_group_that_lacks_the_newest_version_is_migrated_once() {
    let cluster = cluster(3);
    let (client, lake) = (cluster.client(), cluster.client_of("lake-1").unwrap());
    client.publish("field", 1, "CREATE TABLE jobs(cost)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (1)").unwrap();
    let fork = json!({"name": "copy", "region": REGIONS[2], "at": now()});

    // The lake reaches the third region, but neither the publisher nor the catalog's leader does.
    cluster.cut_from(REGIONS[2], &REGIONS[..2]).unwrap();
    let publish = |client: &Client| client.publish("field", 2, "UPDATE jobs SET cost = cost * 100");
    let release = client.persistently(publish).unwrap();
    assert!(release["groups_behind"].to_string().contains(REGIONS[2]), "{release}");
    lake.patiently(|lake| lake.post("/v1/history/acme/fork", fork.clone())).unwrap();

    cluster.heal().unwrap();
    client.persistently(publish).unwrap();
    let costs = client.patiently(|client| client.sql("copy", "SELECT cost FROM jobs"));
    assert_eq!(costs.unwrap(), json!([[100]]));
}

#[test]
fn a_fork_that_was_put_off_can_be_sent_again_under_its_name() {
    let cluster = cluster(3);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    client.sql("acme", "CREATE TABLE jobs AS SELECT 1 AS id").unwrap();
    let body = json!({"name": "copy", "region": REGIONS[2], "at": now()});
    let fork = |client: &Client| client.post("/v1/history/acme/fork", body.clone());

    // The first try takes the name, and then can't make the database.
    cluster.cut_from(REGIONS[2], &[REGIONS[0], REGIONS[1], "lake"]).unwrap();
    client.patiently(|client| client.get("/v1/databases/acme")).unwrap();
    for _ in 0..2 {
        let failure = fork(&client).unwrap_err();
        assert!(failure.is_transient() || failure.code == "OUTCOME_UNKNOWN", "{failure}");
    }

    cluster.heal().unwrap();
    client.persistently(fork).unwrap();
    assert_eq!(client.sql("copy", "SELECT id FROM jobs").unwrap(), json!([[1]]));
    assert_eq!(fork(&client).unwrap_err().code, "CONFLICT");
}

#[test]
fn p6_each_version_sees_the_past_as_it_saw_the_home() {
    let cluster = cluster(1);
    let client = cluster.client();
    let releases = [
        "CREATE TABLE a(id INTEGER PRIMARY KEY AUTOINCREMENT, v REAL); CREATE TABLE b(k TEXT PRIMARY KEY, v) WITHOUT ROWID;
         CREATE VIRTUAL TABLE notes USING fts5(v)",
        "ALTER TABLE a ADD COLUMN w TEXT DEFAULT 'first'; DROP TABLE b",
        "CREATE TABLE b(n INTEGER PRIMARY KEY, v TEXT); ALTER TABLE a ALTER COLUMN v TO v TEXT",
        "CREATE TABLE new_a(id INTEGER PRIMARY KEY AUTOINCREMENT, w TEXT DEFAULT 'second', v TEXT, x AS (v || w) STORED);
         INSERT INTO new_a(id, w, v) SELECT id, w, v FROM a; DROP TABLE a; ALTER TABLE new_a RENAME TO a",
        "ALTER TABLE a RENAME TO c; CREATE TABLE a(v); INSERT INTO notes(notes, rank) VALUES ('rank', 'bm25(3.0)')",
    ];
    let views = |db: &str, newest: u32| -> Vec<_> {
        let view = |version| {
            let db = format!("{db}/schema/{version}");
            let queries = [
                "SELECT *, typeof(v) FROM a",
                "SELECT * FROM b",
                "SELECT rowid, rank FROM notes('x')",
            ];
            queries.map(|sql| {
                client.patiently(|client| client.sql(&db, sql)).map_err(|failure| failure.message)
            })
        };
        (1..=newest).map(view).collect()
    };
    let mut seen = Vec::new();
    for (newest, sql) in (1..).zip(releases) {
        client.publish("field", newest, sql).unwrap();
        client.create("acme", REGIONS[0], Some("field")).unwrap();
        for writer in 1..=newest {
            let db = format!("acme/schema/{writer}");
            client
                .script(&db, "INSERT INTO a(v) VALUES (2); INSERT INTO notes VALUES ('x y')")
                .unwrap();
            if writer != 2 {
                client.sql(&db, &format!("INSERT INTO b VALUES ({newest}{writer}, 1.0)")).unwrap();
            }
            seen.push((now(), newest, views("acme", newest)));
        }
    }
    for (time, newest, at_home) in &seen {
        assert_eq!(&views(&format!("acme/at/{time}"), *newest), at_home, "under version {newest}");
    }
    printed(&cluster, &["db", "create", "fork", "--region", REGIONS[0], "--from", "acme"]);
    assert_eq!(views("fork", 5), views("acme", 5));
    printed(&cluster, &["db", "restore", "acme", &seen[2].0]);
    let then = rows_at(&client, "acme", &format!("{}/schema/5", seen[2].0), "SELECT * FROM c");
    assert_eq!(client.sql("acme", "SELECT * FROM c").unwrap(), then);
    assert_eq!(
        client.sql("acme/schema/1", "SELECT * FROM b").unwrap(),
        json!([["11", 1.0], ["21", 1.0]])
    );
}

/// Most of a restore's comparing comes before it holds the writers back.
#[test]
fn a_restore_also_undoes_the_writes_that_come_while_it_compares() {
    let cluster = cluster(1);
    let client = &cluster.client();
    client.persistently(|client| client.create("acme", REGIONS[0], None)).unwrap();
    let tables = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER UNIQUE);
        CREATE TABLE tags(name TEXT COLLATE NOCASE PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE busy(yes); CREATE VIRTUAL TABLE notes USING fts5(body);
        CREATE TRIGGER noted AFTER DELETE ON jobs BEGIN INSERT INTO notes VALUES (old.n); END;
        INSERT INTO jobs WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 5000)
        SELECT i, i FROM n; INSERT INTO tags SELECT 'tag' || id FROM jobs";
    client.script("acme", tables).unwrap();
    let all = || {
        let tables = ["jobs", "tags", "busy", "notes", "notes_data"];
        tables.map(|table| client.sql("acme", &format!("SELECT * FROM {table}")).unwrap())
    };
    let (before, moment) = (all(), now());
    client.sql("acme", "INSERT INTO busy VALUES (1)").unwrap();
    let restored = std::thread::scope(|scope| {
        let restore =
            || client.patiently(|it| it.post("/v1/history/acme/restore", json!({"at": moment})));
        let restore = scope.spawn(restore);
        // Once the restore has emptied `busy`, these change nothing.
        for n in (1..).step_by(2).take_while(|_| !restore.is_finished()) {
            let busy = "EXISTS (SELECT 1 FROM busy)";
            let writes = format!(
                "BEGIN; DELETE FROM jobs WHERE id = {n} AND {busy};
                 UPDATE jobs SET n = {n} WHERE id = {n} + 1 AND {busy};
                 INSERT INTO jobs SELECT -{n}, -{n} WHERE {busy};
                 UPDATE tags SET name = upper(name) WHERE name = 'tag{n}' AND {busy}; COMMIT"
            );
            client.patiently(|client| client.script("acme", &writes)).unwrap();
        }
        restore.join().unwrap().unwrap()
    });
    assert!(restored["tables"].as_array().unwrap().len() > 1, "{restored}");
    assert!(all() == before);
}
