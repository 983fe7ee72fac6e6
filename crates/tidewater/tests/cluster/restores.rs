//! A restore brings the rows back, or says why not.

use crate::support::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};
use tidewater_dev::Client;

const PATH: &str = "/v1/history/acme/restore";

fn restore(client: &Client, body: Value) -> Value {
    client.patiently(|client| client.post(PATH, body.clone())).unwrap()
}

fn workspace(client: &Client, tables: &str, rows: &str) -> String {
    client.publish("field", 1, tables).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.script("acme", rows).unwrap();
    now()
}

#[test]
fn a_restore_names_the_releases_that_change_its_rows_and_can_leave_them_out() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(
        &client,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, notes TEXT, cost INTEGER, site TEXT)",
        "INSERT INTO jobs VALUES (1, 'Gate code', 5, 'north'), (2, 'Dog', 7, 'south')",
    );
    let jobs = || client.sql("acme", "SELECT id, notes, cents, site FROM jobs").unwrap();
    let command = |more: &[&'static str]| [&["db", "restore", "acme", &moment], more].concat();
    let convert =
        "ALTER TABLE jobs RENAME COLUMN cost TO cents; UPDATE jobs SET cents = cents * 100";
    client.publish("field", 2, convert).unwrap();
    assert!(complaint(&cluster, &command(&[])).contains("--without-release 2"));

    client.sql("acme", "DELETE FROM jobs WHERE id = 2").unwrap();
    // The database is idle, so it is still at version 2 when the preview is asked for.
    client.publish("field", 3, "ALTER TABLE jobs ADD COLUMN crew DEFAULT 'east'").unwrap();
    let preview = restore(&client, json!({"at": moment, "preview": true, "limit": 9}));
    assert_eq!(preview["tables"][0]["rows"][0]["after"], json!([2, "Dog", 700, "south", "east"]));
    assert!(printed(&cluster, &command(&[])).contains("Release 2 changes"));
    let converted = json!([[1, "Gate code", 500, "north"], [2, "Dog", 700, "south"]]);
    assert_eq!(jobs(), converted);

    let wipes = [
        "UPDATE jobs SET notes = NULL",
        "CREATE TABLE new_jobs(id INTEGER PRIMARY KEY, notes TEXT, cents INTEGER, site TEXT, crew);
         INSERT INTO new_jobs SELECT id, notes, cents, 'unknown', crew FROM jobs;
         DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs",
        "DELETE FROM jobs WHERE id = 1",
    ];
    for (version, sql) in (4..).zip(wipes) {
        client.publish("field", version, sql).unwrap();
    }
    client.sql("acme", "INSERT INTO jobs(id) VALUES (3)").unwrap();
    let said = complaint(&cluster, &command(&[]));
    for version in [2, 4, 5, 6] {
        assert!(said.contains(&format!("release {version} ")), "{said}");
    }
    assert!(
        said.contains("`--without-release 4 --without-release 5 --without-release 6`"),
        "{said}"
    );
    assert!(complaint(&cluster, &command(&["--without-release", "1"])).contains("2 to 6"));

    let mixed = ["--without-release", "4", "--with-release", "5", "--with-release", "6"];
    printed(&cluster, &command(&mixed));
    assert_eq!(jobs(), json!([[2, "Dog", 700, "unknown"]]));
    restore(&client, json!({"at": moment, "without_releases": [4, 5, 6]}));
    assert_eq!(jobs(), converted);

    client.sql("acme", "UPDATE jobs SET site = id").unwrap();
    let clashing = now();
    client.sql("acme", "UPDATE jobs SET crew = id").unwrap();
    client.publish("field", 7, "CREATE UNIQUE INDEX crews ON jobs(crew)").unwrap();
    let said = complaint(&cluster, &["db", "restore", "acme", &clashing]);
    assert!(said.contains("release 7") && said.contains("--from acme@r"), "{said}");
}

#[test]
fn a_restore_names_the_releases_that_dropped_its_values() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(
        &client,
        "CREATE TABLE jobs(title, notes, unused); CREATE TABLE crew(name); CREATE TABLE vans(plate)",
        "INSERT INTO jobs VALUES ('Survey', 'Dog', NULL); INSERT INTO crew VALUES ('Ann')",
    );
    let releases = [
        "ALTER TABLE jobs DROP unused; DROP TABLE vans",
        "ALTER TABLE jobs DROP notes",
        "DROP TABLE crew",
    ];
    for (version, sql) in (2..).zip(releases) {
        let body = json!({"sql": sql, "retire_before": version});
        client.put(&format!("/v1/apps/field/versions/{version}"), body).unwrap();
    }
    let said = printed(&cluster, &["db", "restore", "acme", &moment]);
    assert!(said.contains("Release 3 dropped jobs.notes,"), "{said}");
    assert!(said.contains("Release 4 dropped crew,"), "{said}");
    assert!(!said.contains("Release 2") && !said.contains("already as it was"), "{said}");
}

/// The last two of `releases` make `jobs.notes` and `crew` again.
fn assert_counted_as_wiped(releases: &[&str]) {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(
        &client,
        "CREATE TABLE jobs(title, notes); CREATE TABLE crew(name TEXT PRIMARY KEY, phone)",
        "INSERT INTO jobs VALUES ('Survey', 'Dog'); INSERT INTO crew VALUES ('Ann', 4711)",
    );
    for (version, sql) in (2..).zip(releases) {
        let body = json!({"sql": sql, "retire_before": version});
        client.put(&format!("/v1/apps/field/versions/{version}"), body).unwrap();
    }
    let (one, other) = (releases.len(), releases.len() + 1);
    let said = complaint(&cluster, &["db", "restore", "acme", &moment]);
    assert!(
        said.contains(&format!("`--without-release {one} --without-release {other}`")),
        "{said}"
    );
    restore(&client, json!({"at": moment, "without_releases": [one, other]}));
    let rows = client.sql("acme", "SELECT * FROM jobs, crew").unwrap();
    assert_eq!(rows, json!([["Survey", "Dog", 4711, "Ann", null]]));
}

#[test]
fn a_column_or_table_that_is_dropped_and_made_again_counts_as_wiped() {
    assert_counted_as_wiped(&[
        "ALTER TABLE jobs DROP COLUMN notes; ALTER TABLE jobs ADD COLUMN notes",
        "DROP TABLE crew; CREATE TABLE crew(phone, name TEXT PRIMARY KEY, role)",
    ]);
}

#[test]
fn so_does_one_that_a_later_release_makes_again() {
    assert_counted_as_wiped(&[
        "ALTER TABLE jobs DROP COLUMN notes; DROP TABLE crew",
        "ALTER TABLE jobs ADD COLUMN notes",
        "CREATE TABLE crew(phone, name TEXT PRIMARY KEY, role)",
    ]);
}

#[test]
fn so_does_a_column_that_a_copy_blanks_whether_or_not_a_live_version_reads_it() {
    for retire_before in [None, Some(2)] {
        let cluster = cluster(1);
        let client = cluster.client();
        let columns = "(id INTEGER PRIMARY KEY, notes TEXT)";
        let rows = "INSERT INTO jobs VALUES (1, 'x'), (2, 'y')";
        let moment = workspace(&client, &format!("CREATE TABLE jobs{columns}"), rows);
        let sql = format!(
            "CREATE TABLE new{columns}; INSERT INTO new SELECT id, NULL FROM jobs;
             DROP TABLE jobs; ALTER TABLE new RENAME TO jobs"
        );
        let body = json!({"sql": sql, "retire_before": retire_before});
        client.put("/v1/apps/field/versions/2", body).unwrap();
        let said = complaint(&cluster, &["db", "restore", "acme", &moment]);
        assert!(said.contains("`--without-release 2`"), "{said}");
        restore(&client, json!({"at": moment, "without_releases": [2]}));
        assert_eq!(client.sql("acme", "SELECT notes FROM jobs").unwrap(), json!([["x"], ["y"]]));
    }
}

#[test]
fn deleted_rows_with_no_key_are_not_guessed_across_a_rebuild() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(&client, "CREATE TABLE t(a)", "INSERT INTO t VALUES (1), (2), (3)");
    client.script("acme", "DELETE FROM t WHERE a = 1; UPDATE t SET a = 9 WHERE a = 3").unwrap();
    let rebuild = "CREATE TABLE n(a NOT NULL); INSERT INTO n(a) SELECT a FROM t; DROP TABLE t;
        ALTER TABLE n RENAME TO t";
    client.publish("field", 2, rebuild).unwrap();
    let said = complaint(&cluster, &["db", "restore", "acme", &moment, "--only-deleted"]);
    assert!(said.contains("release 2 numbered its rows anew"), "{said}");
    assert_eq!(client.sql("acme", "SELECT a FROM t").unwrap(), json!([[2], [9]]));
}

#[test]
fn nor_are_those_with_a_null_in_their_key() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(
        &client,
        "CREATE TABLE t(k TEXT PRIMARY KEY, a); CREATE TABLE u(k TEXT PRIMARY KEY, a)",
        "INSERT INTO t(a) VALUES (1), (2); INSERT INTO u VALUES ('x', 1), ('y', 2)",
    );
    let mut rebuilds = String::new();
    for t in ["t", "u"] {
        client
            .script("acme", &format!("DELETE FROM {t} WHERE a = 1; UPDATE {t} SET a = 9"))
            .unwrap();
        rebuilds += &format!(
            "CREATE TABLE n(k TEXT PRIMARY KEY, a NOT NULL); INSERT INTO n(k, a) SELECT k, a FROM {t};
             DROP TABLE {t}; ALTER TABLE n RENAME TO {t};"
        );
    }
    client.publish("field", 2, &rebuilds).unwrap();
    let said = complaint(&cluster, &["db", "restore", "acme", &moment, "--only-deleted"]);
    assert!(said.contains("t has rows with no primary key"), "{said}");
    restore(&client, json!({"at": moment, "only_deleted": true, "table": "u"}));
    let rows = client.sql("acme", "SELECT * FROM u ORDER BY k").unwrap();
    assert_eq!(rows, json!([["x", 1], ["y", 9]]));

    let said = complaint(&cluster, &["db", "row", "acme", "t", "null"]);
    assert!(said.contains("give this one's rowid"), "{said}");
    let said =
        printed(&cluster, &["db", "row", "acme", "t", "null", "--rowid", "2", "--at", &moment]);
    assert_eq!(said.matches("insert").count(), 1, "{said}");
}

#[test]
fn a_restore_of_a_deleted_database_says_how_to_bring_it_back() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(&client, "CREATE TABLE t(a)", "INSERT INTO t VALUES (1)");
    client.delete("/v1/databases/acme").unwrap();
    let said = complaint(&cluster, &["db", "restore", "acme", &moment]);
    assert!(said.contains("has been deleted") && said.contains("--from acme@r2-db"), "{said}");
}

#[test]
fn undoing_one_mistake_keeps_the_good_writes_that_came_after_it() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment = workspace(
        &client,
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, code TEXT UNIQUE, title TEXT);
         CREATE TABLE visits(job REFERENCES jobs ON DELETE CASCADE, day);
         CREATE TABLE parts(code TEXT PRIMARY KEY, stock); CREATE TABLE tags(name PRIMARY KEY) WITHOUT ROWID;
         CREATE VIRTUAL TABLE notes USING fts5(body);
         CREATE VIRTUAL TABLE titles USING fts5(title, content = jobs, content_rowid = id);
         CREATE TRIGGER added AFTER INSERT ON jobs BEGIN
           INSERT INTO titles(rowid, title) VALUES (new.id, new.title); END;
         CREATE TRIGGER removed AFTER DELETE ON jobs BEGIN
           INSERT INTO titles(titles, rowid, title) VALUES ('delete', old.id, old.title); END",
        "INSERT INTO jobs VALUES (1, 'a', 'boiler'), (2, 'b', 'pump'), (3, 'c', 'roof'), (4, 'd', 'door');
         INSERT INTO visits VALUES (2, 20), (3, 30), (4, 40), (1, 10); INSERT INTO tags VALUES ('old');
         INSERT INTO parts VALUES ('pump', 1), ('seal', 2); INSERT INTO notes VALUES ('gate code'), ('dog')",
    );
    let mistake = "DELETE FROM jobs WHERE id > 1; DELETE FROM visits; DELETE FROM parts;
        DELETE FROM tags; DELETE FROM notes WHERE rowid = 1";
    client.script("acme", mistake).unwrap();
    let good = "INSERT INTO jobs(code, title) VALUES ('c', 'fence'); UPDATE jobs SET title = 'tank' WHERE id = 1;
        INSERT INTO visits VALUES (1, 11); INSERT INTO parts VALUES ('valve', 3), ('seal', 4);
        INSERT INTO tags VALUES ('new'); INSERT INTO notes VALUES ('ladder')";
    client.script("acme", good).unwrap();
    let rows = |sql: &str| client.sql("acme", sql).unwrap();
    let command = |more: &[&'static str]| [&["db", "restore", "acme", &moment], more].concat();

    let diff = printed_json(&cluster, &["db", "diff", "acme", &moment, "--table", "parts"]);
    let ops = diff["tables"][0]["rows"].as_array().unwrap().iter();
    let mut ops: Vec<_> = ops.map(|row| format!("{} {}", row["key"][0], row["op"])).collect();
    ops.sort();
    assert_eq!(ops, [r#""pump" "delete""#, r#""seal" "update""#, r#""valve" "insert""#]);

    assert!(complaint(&cluster, &command(&["--table", "visits"])).contains("restore jobs first"));
    assert!(complaint(&cluster, &command(&["--table", "job"])).contains("no table job"));
    // Job 2 has lost its id to a new one, and job 3 its code.
    let said = printed(&cluster, &command(&["--only-deleted"]));
    assert!(
        said.contains("jobs: 2 rows left out") && said.contains("visits: 2 rows left out"),
        "{said}"
    );
    for _ in 0..2 {
        assert_eq!(
            rows("SELECT id, title FROM jobs"),
            json!([[1, "tank"], [2, "fence"], [4, "door"]])
        );
        assert_eq!(rows("SELECT * FROM visits ORDER BY day"), json!([[1, 10], [1, 11], [4, 40]]));
        assert_eq!(
            rows("SELECT * FROM parts ORDER BY 1"),
            json!([["pump", 1], ["seal", 4], ["valve", 3]])
        );
        assert_eq!(rows("SELECT * FROM tags"), json!([["new"], ["old"]]));
        assert_eq!(
            rows("SELECT rowid FROM notes('gate OR dog OR ladder')"),
            json!([[1], [2], [3]])
        );
        assert_eq!(rows("SELECT rowid FROM titles('door')"), json!([[4]]));
        assert_eq!(restore(&client, json!({"at": moment, "only_deleted": true}))["applied"], false);
    }

    client
        .script("acme", "INSERT INTO jobs(id) VALUES (9); INSERT INTO visits VALUES (9, 90)")
        .unwrap();
    assert!(complaint(&cluster, &command(&["--table", "jobs"])).contains("rows of visits"));
    let restored = restore(&client, json!({"at": moment, "table": "PARTS"}));
    let counts = json!([{"table": "parts", "inserted": 0, "updated": 1, "deleted": 1}]);
    assert_eq!(restored["tables"], counts);
    assert_eq!(rows("SELECT rowid, * FROM parts"), json!([[1, "pump", 1], [2, "seal", 2]]));
    assert_eq!(rows("SELECT count(*) FROM visits"), json!([[4]]));
}

#[test]
fn a_restore_of_only_what_changed_equals_the_past() {
    let cluster = cluster(1);
    let client = cluster.client();
    let tables = ["ids", "names", "pairs", "plain", "notes", "notes_data", "boxes"];
    workspace(
        &client,
        "CREATE TABLE ids(k INTEGER PRIMARY KEY AUTOINCREMENT, v UNIQUE);
         CREATE TABLE names(k TEXT PRIMARY KEY, v); CREATE TABLE plain(k, v);
         CREATE TABLE pairs(k PRIMARY KEY DESC, v UNIQUE) WITHOUT ROWID;
         CREATE VIRTUAL TABLE notes USING fts5(k, v); CREATE VIRTUAL TABLE boxes USING rtree(k, v, w);
         INSERT INTO ids VALUES (1, 1), (2, 2); INSERT INTO names VALUES (1, 1)",
        "DELETE FROM ids WHERE k = 1",
    );
    let all = || {
        let select = |table| {
            format!("SELECT {}, * FROM {table}", if table == "pairs" { "1" } else { "rowid" })
        };
        tables.map(|table| client.sql("acme", &select(table)).unwrap())
    };
    let (mut rng, mut moments) = (StdRng::seed_from_u64(14), vec![(now(), all())]);
    for round in 0..6 {
        let mut write = || {
            let [k, v] = [(); 2].map(|()| rng.random_range(1..12));
            let table = tables[rng.random_range(0..5)];
            match rng.random_range(0..6) {
                0 => format!("DELETE FROM {table} WHERE k = {k} OR v = {v}"),
                1 => format!("UPDATE OR REPLACE {table} SET k = {k} WHERE v = {v}"),
                2 => format!("REPLACE INTO boxes VALUES ({k}, {v}, 99)"),
                _ => format!("REPLACE INTO {table}(k, v) VALUES ({k}, {v})"),
            }
        };
        client.script("acme", &Vec::from_iter((0..60).map(|_| write())).join(";")).unwrap();
        moments.push((now(), all()));
        if round == 3 {
            client.post("/v1/lake/compact", json!({})).unwrap();
        }
        let (moment, rows) = &moments[rng.random_range(0..=round)];
        assert_eq!(restore(&client, json!({"at": moment}))["applied"], true);
        assert_eq!(&all(), rows, "round {round}");
    }
}

#[test]
fn a_busy_workspace_gets_its_deleted_rows_back_and_loses_no_write() {
    let cluster = cluster(1);
    let client = &cluster.client();
    let moment = workspace(
        client,
        "CREATE TABLE parts(code TEXT PRIMARY KEY); CREATE TABLE ticks(n)",
        "INSERT INTO parts WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 3000)
         SELECT 'old' || i FROM n",
    );
    for (body, table) in
        [(json!({"only_deleted": true}), "parts"), (json!({"table": "parts"}), "ticks")]
    {
        client.sql("acme", "DELETE FROM parts").unwrap();
        let mut body = body;
        body["at"] = json!(moment);
        let written = std::thread::scope(|scope| {
            let restore = scope.spawn(|| restore(client, body));
            let write = |n| {
                client.patiently(|it| {
                    it.sql("acme", &format!("INSERT INTO {table} VALUES ('new{n}')"))
                })
            };
            (0..).take_while(|_| !restore.is_finished()).inspect(|n| _ = write(*n).unwrap()).count()
        });
        let counts = format!(
            "SELECT (SELECT count(*) FROM parts WHERE code GLOB 'old*'),
             (SELECT count(*) FROM (SELECT 1 AS v WHERE 0 UNION ALL SELECT * FROM {table}) WHERE v GLOB 'new*')"
        );
        assert_eq!(client.sql("acme", &counts).unwrap(), json!([[3000, written]]));
    }
}

#[test]
fn a_cancelled_restore_stops_or_says_that_it_was_applied() {
    let cluster = cluster(1);
    let client = cluster.client();
    let moment =
        workspace(&client, "CREATE TABLE jobs(title)", "INSERT INTO jobs VALUES ('Survey')");
    let lakes = ["lake-1", "lake-2"].map(|node| cluster.client_of(node).unwrap());
    let cancel = |lake: &Client, id: &str| lake.delete(&format!("{PATH}/{id}")).unwrap();
    let is_back = || client.sql("acme", "SELECT count(*) FROM jobs").unwrap() == json!([[1]]);
    client.sql("acme", "DELETE FROM jobs").unwrap();

    // The cancel overtakes the restore.
    assert_eq!(cancel(&lakes[1], "early")["applied"], false);
    let refusal =
        lakes[0].patiently(|it| it.post(PATH, json!({"at": moment, "id": "early"}))).unwrap_err();
    assert!(refusal.message.contains("cancelled") && !is_back(), "{refusal}");

    // The restore can't get past its wait for the last write.
    for (lake, id) in lakes.iter().zip(["here", "elsewhere"]) {
        cluster.pause("store").unwrap();
        client.script("acme", "INSERT INTO jobs VALUES (1); DELETE FROM jobs").unwrap();
        std::thread::scope(|scope| {
            let restore = scope.spawn(|| lakes[0].post(PATH, json!({"at": moment, "id": id})));
            std::thread::sleep(std::time::Duration::from_millis(300));
            assert_eq!(cancel(lake, id)["applied"], false);
            cluster.resume("store").unwrap();
            restore.join().unwrap().unwrap_err();
        });
        assert!(!is_back());
    }

    let restored = restore(&lakes[0], json!({"at": moment, "id": "late"}));
    for lake in &lakes {
        assert_eq!(cancel(lake, "late"), json!({"applied": true, "lsn": restored["lsn"]}));
    }
    assert!(is_back());
}

#[test]
fn a_restore_outlasts_the_leader_that_had_its_transaction() {
    let cluster = cluster(1);
    let client = cluster.client();
    let fill = "INSERT INTO jobs WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n
        LIMIT 50000) SELECT hex(randomblob(100)) FROM n";
    let full = workspace(&client, "CREATE TABLE jobs(title)", fill);
    client.sql("acme", "DELETE FROM jobs").unwrap();
    let leader = client.get("/v1/databases/acme").unwrap()["leader"].clone();
    let (lake, leader) = (cluster.client_of("lake-1").unwrap(), leader.as_str().unwrap());

    let begun = counted(&cluster, "tidewater_history_restore_transactions_total");
    std::thread::scope(|scope| {
        let restore = scope.spawn(|| lake.post(PATH, json!({"at": full})));
        while counted(&cluster, "tidewater_history_restore_transactions_total") == begun {
            assert!(!restore.is_finished(), "{:?}", restore.join());
        }
        cluster.kill(leader).unwrap();
        let reply = restore.join().unwrap().unwrap();
        assert_eq!(
            (&reply["applied"], &reply["tables"][0]["inserted"]),
            (&json!(true), &json!(50000))
        );
    });
    let left = lake.patiently(|lake| lake.post(PATH, json!({"at": full, "preview": true})));
    assert_eq!(left.unwrap()["tables"], json!([]));
}

#[test]
fn a_table_at_its_limits_is_restored_exported_and_imported() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    let columns = Vec::from_iter((1..2000).map(|n| format!("c{n}"))).join(", ");
    let schema = format!(
        "CREATE TABLE wide({columns}, last REAL UNIQUE);
         INSERT INTO wide(rowid, c1, c1000, c1001, last) VALUES (5, 1, 'a', x'00', 1), (9, 2, 'b', 7, 2);
         CREATE TABLE full(data); INSERT INTO full VALUES (zeroblob({}));
         ALTER TABLE full ADD status DEFAULT '{}'",
        (8 << 20) - 40,
        "x".repeat(100)
    );
    client.script("acme", &schema).unwrap();
    let read = |db: &str| {
        let wide = "SELECT rowid, c1, c1000, quote(c1001), c1999, last FROM wide";
        [wide, "SELECT length(data), status FROM full"].map(|sql| client.sql(db, sql).unwrap())
    };
    let (then, moment) = (read("acme"), now());
    let damage =
        "DELETE FROM wide WHERE c1 = 1; UPDATE wide SET last = 1, c1000 = NULL; DELETE FROM full";
    for damage in [damage, "DROP TABLE wide; CREATE TABLE wide(other); INSERT INTO wide VALUES (1)"]
    {
        client.script("acme", damage).unwrap();
        printed(&cluster, &["db", "restore", "acme", &moment]);
        assert_eq!(read("acme"), then);
    }
    let file = cluster.dir().join("acme.sqlite").to_str().unwrap().to_owned();
    let import = ["db", "create", "again", "--region", REGIONS[0], "--from", &file];
    printed(&cluster, &["db", "export", "acme", &file]);
    assert!(complaint(&cluster, &import).contains("a row of full is over 8 MiB"));
    rusqlite::Connection::open(&file).unwrap().execute("DELETE FROM full", []).unwrap();
    printed(&cluster, &import);
    assert_eq!(read("again")[0], then[0]);
}

#[test]
fn a_release_that_indexes_a_column_and_then_renames_or_drops_it_can_be_left_out() {
    let cluster = cluster(1);
    let client = cluster.client();
    let ends = [
        "ALTER TABLE jobs RENAME title TO name",
        "ALTER TABLE jobs DROP title",
        "ALTER TABLE jobs RENAME TO tasks",
        "ALTER TABLE jobs RENAME title TO name; ALTER TABLE jobs ADD title",
        "CREATE TABLE new(id INTEGER PRIMARY KEY, cost); INSERT INTO new SELECT id, cost FROM jobs;
         DROP TABLE jobs; ALTER TABLE new RENAME TO jobs",
    ];
    for (n, end) in ends.into_iter().enumerate() {
        let name = format!("field-{n}");
        client.publish(&name, 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title, cost)").unwrap();
        client.create(&name, REGIONS[0], Some(&name)).unwrap();
        client.sql(&name, "INSERT INTO jobs VALUES (1, 'Pump', 5)").unwrap();
        let moment = now();
        client.sql(&name, "UPDATE jobs SET title = 'Valve'").unwrap();
        let release = format!(
            "UPDATE jobs SET cost = NULL; CREATE VIRTUAL TABLE found USING fts5(body);
             INSERT INTO found(rowid, body) SELECT id, title FROM jobs; {end}"
        );
        let body = json!({"sql": release, "abandon_writes": ["jobs"]});
        client.put(&format!("/v1/apps/{name}/versions/2"), body).unwrap();
        printed(&cluster, &["db", "restore", &name, &moment, "--without-release", "2"]);
        let table = if end.ends_with("tasks") { "tasks" } else { "jobs" };
        let read = format!("SELECT body, cost FROM found('pump') JOIN {table} ON id = found.rowid");
        assert_eq!(client.sql(&name, &read).unwrap(), json!([["Pump", 5]]), "{end}");
    }
}
