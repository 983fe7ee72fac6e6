//! SQL across databases, and analysts' own tools from `tests/analysts`.

use crate::support::*;
use rusqlite::types::ValueRef;
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;
use tidewater_dev::Client;

/// Installs the tools, and gives the folder of their tests.
pub fn install() -> PathBuf {
    let folder = repository().join("tests/analysts");
    assert!(Command::new(folder.join("install")).status().unwrap().success());
    folder
}

fn series(rows: u32, select: &str) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {rows}) {select}"
    )
}

/// Waits for every acknowledged write, and gives a snapshot that has them.
fn settled_snapshot(client: &Client, app: &str) -> Value {
    query_now(client, app, "SELECT 1");
    client.query(app, "SELECT 1", Value::Null).unwrap()["snapshot"].take()
}

/// Updates, deletes, a rename, a retype and an added default. Gives a snapshot from before them.
fn fill_field_app(client: &Client) -> Value {
    let first =
        "CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT, cost, reading TEXT, photo BLOB);
        CREATE TABLE Tags (Name TEXT, JobId INTEGER, PRIMARY KEY (Name, JobId)) WITHOUT ROWID;
        CREATE TABLE unused (id INTEGER PRIMARY KEY, twice AS (2 * id));
        CREATE VIEW sizes AS SELECT count(*) AS jobs FROM jobs;";
    client.publish("field", 1, first).unwrap();
    let jobs =
        series(300, "INSERT INTO jobs SELECT i, 'job ' || i, i + 0.5, '007', x'00ff' FROM n");
    for db in ["acme", "bolt", "idle", "gone"] {
        client.create(db, REGIONS[0], Some("field")).unwrap();
        client.script(db, &format!("{jobs}; INSERT INTO Tags VALUES ('a', 1), ('b', 2)")).unwrap();
    }
    let old = settled_snapshot(client, "field");

    let second = "ALTER TABLE jobs RENAME COLUMN title TO summary;
        ALTER TABLE jobs ALTER COLUMN reading TO reading INTEGER;
        ALTER TABLE jobs ADD COLUMN priority INTEGER DEFAULT 3;";
    client.publish("field", 2, second).unwrap();
    let changes = "UPDATE jobs SET reading = id, cost = id, priority = NULL WHERE id % 10 = 0;
        UPDATE Tags SET Name = 'c' WHERE Name = 'b'";
    client.script("acme", changes).unwrap();
    client.delete("/v1/databases/gone").unwrap();
    settled_snapshot(client, "field");
    client.post("/v1/lake/compact", json!({})).unwrap();
    client
        .script("bolt", "DELETE FROM jobs WHERE id > 290; UPDATE jobs SET cost = 1 WHERE id = 1")
        .unwrap();
    let newest = settled_snapshot(client, "field");
    client.post("/v1/lake/compact", json!({})).unwrap();
    eventually("Iceberg shows every write, and the added column", || {
        let table = client.get("/iceberg/v1/namespaces/field/tables/jobs").ok()?["metadata"].take();
        let has_column = table["schemas"].to_string().contains("priority");
        (has_column && table["current-snapshot-id"].as_u64() >= newest.as_u64()).then_some(())
    });
    old
}

#[test]
fn postgres_and_iceberg_clients_get_the_same_rows() {
    let folder = install();
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--auth"]);
    let (client, manifest) = (cluster.client(), cluster.manifest());
    client.publish("other", 1, "CREATE TABLE jobs (id, done BOOLEAN)").unwrap();
    client.create("elsewhere", REGIONS[0], Some("other")).unwrap();
    client.script("elsewhere", "INSERT INTO jobs VALUES (1, true), (2, false)").unwrap();
    let old_snapshot = fill_field_app(&client);
    let token = |app| {
        let made = tidewater(&cluster, &["token", "create", "--lake", app, "--json"]);
        serde_json::from_slice::<Value>(&made.stdout).unwrap()["token"].take()
    };
    let other = client.with_token(token("other").as_str().unwrap());
    assert_eq!(other.query("field", "SELECT 1", Value::Null).unwrap_err().code, "FORBIDDEN");

    let files = tempfile::tempdir().unwrap();
    let save = |sql, name: &str| {
        let file = files.path().join(name);
        tidewater(&cluster, &["query", "field", sql, "--output", file.to_str().unwrap()]);
        std::fs::read(file).ok()
    };
    let first_job = "SELECT id, summary FROM jobs ORDER BY id LIMIT 1";
    assert_eq!(save(first_job, "a.csv").unwrap(), b"id,summary\r\n1,job 1\r\n");
    assert_eq!(save("SELECT NULL AS n", "null.csv").unwrap(), b"n\r\n\"\"\r\n");
    assert!(save(first_job, "a.json").unwrap().ends_with(br#""rows":[[1,"job 1"]]}"#));
    assert!(save(first_job, "a.parquet").unwrap().ends_with(b"PAR1"));
    let time = now();
    assert_eq!(client.query("field", first_job, json!(time)).unwrap()["snapshot"], Value::Null);
    let file = files.path().join("then.csv");
    for more in [&[][..], &["--output", file.to_str().unwrap()]] {
        let said =
            tidewater(&cluster, &[&["query", "field", first_job, "--at", &time], more].concat());
        let words = String::from_utf8([said.stdout, said.stderr].concat()).unwrap();
        assert!(
            said.status.success() && words.contains(" at 2") && !words.contains("snapshot"),
            "{words}"
        );
    }
    assert_eq!(save("SELECT id / 0 FROM jobs", "b.csv"), None);

    let described = json!({
        "url": manifest.url,
        "postgres_port": reqwest::Url::parse(&manifest.postgres_url).unwrap().port(),
        "token": token("field"),
        "other_token": token("other"),
        "old_snapshot": old_snapshot,
    });
    let mut pytest = Command::new(folder.join(".venv/bin/pytest"));
    pytest.args(["-q", "--tb=short", "-p", "no:cacheprovider"]).current_dir(&folder);
    let output = pytest.env("TIDEWATER_CLUSTER", described.to_string()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

/// For a cluster that isn't `dev`: its Postgres port takes TLS, and nothing else.
pub fn check_postgres_tls(port: u16, app: &str, token: &str, authority: &Path) {
    install();
    let psql = |mode: &str| {
        let mut psql = Command::new("psql");
        psql.args(["-XAtc", "SELECT 7", &format!("postgres://analyst@127.0.0.1:{port}/{app}")]);
        psql.env("PGPASSWORD", token.trim()).env("PGSSLROOTCERT", authority);
        psql.env("PGSSLMODE", mode).output().unwrap()
    };
    eventually("psql gets its answer", || (psql("verify-full").stdout == b"7\n").then_some(()));
    assert!(String::from_utf8_lossy(&psql("disable").stderr).contains("needs TLS"));
}

#[test]
fn p5_expired_history_is_refused_unless_it_has_a_lower_bound() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--retention", "3s"]);
    let client = cluster.client();
    client.publish("brief", 1, "CREATE TABLE t (id INTEGER PRIMARY KEY)").unwrap();
    client.create("acme", REGIONS[0], Some("brief")).unwrap();
    client.script("acme", "INSERT INTO t VALUES (1), (2); DELETE FROM t WHERE id = 2").unwrap();
    let early = settled_snapshot(&client, "brief");
    let ask = |sql: &str| client.query("brief", sql, Value::Null).map(|mut it| it["rows"].take());

    let refusal = eventually("the first changes expire", || {
        client.post("/v1/lake/compact", json!({})).unwrap();
        ask("SELECT count(*) FROM history.t").map(|rows| assert_eq!(rows, json!([[3]]))).err()
    });
    assert_eq!(refusal.code, "PAST_RETENTION");
    assert_eq!(ask("SELECT id FROM t"), Ok(json!([[1]])));
    let recent = "SELECT id FROM history.t WHERE _time > now() - INTERVAL '1 second'";
    assert_eq!(ask(recent), Ok(json!([])));
    let oldest = client.get("/v1/lake").unwrap()["oldest_snapshot"].take();
    assert_eq!(ask(&format!("SELECT id FROM history.t WHERE _snapshot > {oldest}")), Ok(json!([])));
    eventually("the snapshot expires", || {
        client.post("/v1/lake/compact", json!({})).unwrap();
        client
            .query("brief", "SELECT 1", early.clone())
            .err()
            .filter(|it| it.code == "PAST_RETENTION")
    });
}

fn rows_in_sqlite(db: &rusqlite::Connection, sql: &str) -> Vec<Vec<Value>> {
    let mut statement = db.prepare(sql).unwrap();
    let columns = statement.column_count();
    let cell = |value: ValueRef| match value {
        ValueRef::Integer(n) => json!(n),
        ValueRef::Real(x) => json!(x),
        ValueRef::Text(text) => json!(String::from_utf8_lossy(text)),
        ValueRef::Null | ValueRef::Blob(_) => Value::Null,
    };
    let rows =
        statement.query_map([], |row| (0..columns).map(|i| row.get_ref(i).map(cell)).collect());
    rows.unwrap().collect::<Result<_, _>>().unwrap()
}

/// Chinook's rows as statements, with each table after those that it refers to.
fn chinook_inserts(chinook: &rusqlite::Connection) -> String {
    let tables = "Artist Album Genre MediaType Track Employee Customer Invoice InvoiceLine";
    let insert = |table| {
        let quoted = format!(
            "SELECT group_concat('quote(' || name || ')', ' || '','' || ') FROM pragma_table_info('{table}')"
        );
        let quoted: String = chinook.query_row(&quoted, [], |row| row.get(0)).unwrap();
        let rows = format!("SELECT group_concat('(' || {quoted} || ')') FROM {table}");
        let rows: String = chinook.query_row(&rows, [], |row| row.get(0)).unwrap();
        format!("INSERT INTO {table} VALUES {rows};")
    };
    tables.split(' ').map(insert).collect()
}

#[test]
#[ignore = "needs the outside test data in ../shared"]
fn outside_chinook_databases_join_as_in_sqlite() {
    let file = shared("data/chinook.sqlite");
    let chinook =
        rusqlite::Connection::open_with_flags(file, rusqlite::OpenFlags::SQLITE_OPEN_READ_ONLY)
            .unwrap();
    let schema = "SELECT group_concat(sql, ';') FROM sqlite_schema";
    let schema: String = chinook.query_row(schema, [], |row| row.get(0)).unwrap();
    let (cluster, inserts) = (cluster(2), chinook_inserts(&chinook));
    let client = cluster.client();
    client.publish("chinook", 1, &schema).unwrap();

    let select =
        "g.Name, count(*), sum(l.Quantity), round(sum(l.UnitPrice * l.Quantity), 2), max(t.Name)";
    let joins =
        "FROM InvoiceLine l JOIN Track t USING (DB TrackId) JOIN Genre g USING (DB GenreId)";
    let mut expected = Vec::new();
    for (number, change) in [
        "SELECT 1",
        "DELETE FROM InvoiceLine WHERE InvoiceId % 3 = 0",
        "UPDATE InvoiceLine SET UnitPrice = 2, Quantity = 3 WHERE TrackId % 5 = 0; UPDATE Genre SET Name = lower(Name)",
    ].into_iter().enumerate() {
        let (name, stock) = (format!("shop{number}"), rusqlite::Connection::open_in_memory().unwrap());
        client.create(&name, REGIONS[number % 2], Some("chinook")).unwrap();
        client.script(&name, &format!("{inserts} {change}")).unwrap();
        stock.execute_batch(&format!("{schema}; {inserts} {change}")).unwrap();
        let sql = format!("SELECT '{name}', {select} {} GROUP BY 2 ORDER BY 2", joins.replace("DB", ""));
        expected.extend(rows_in_sqlite(&stock, &sql));
    }
    assert!(expected.len() > 60);

    let sql = format!(
        "SELECT l._db, {select} {} GROUP BY 1, 2 ORDER BY 1, 2",
        joins.replace("DB", "_db,")
    );
    assert_eq!(query_now(&client, "chinook", &sql), json!(expected));
    client.post("/v1/lake/compact", json!({})).unwrap();
    assert_eq!(query_now(&client, "chinook", &sql), json!(expected));
}

const SPREAD: &str = "tidewater_queries_spread_total";
const RERUNS: &str = "tidewater_query_reruns_total";

fn counter(client: &Client, name: &str) -> u64 {
    let metrics = client.get("/metrics").unwrap();
    let mut lines = metrics.as_str().unwrap().lines();
    lines.find_map(|line| line.strip_prefix(name)?.trim().parse().ok()).unwrap_or(0)
}

#[test]
fn p5_a_lost_worker_costs_time_and_never_rows() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--lakes", "3"]);
    let client = cluster.client_of("lake-1").unwrap();
    client.publish("big", 1, "CREATE TABLE t (id INTEGER PRIMARY KEY, x REAL)").unwrap();
    for db in (0..16).map(|number| format!("db{number}")) {
        client.create(&db, REGIONS[0], Some("big")).unwrap();
        client.script(&db, &series(15_000, "INSERT INTO t SELECT i, 1.0 / i FROM n")).unwrap();
    }
    let at = settled_snapshot(&client, "big");
    // The hashing keeps the workers busy for long enough to be caught in the act.
    let sql = "SELECT id % 1000, sum(x), max(md5(repeat(_db || id, 200))) FROM t GROUP BY 1";
    let ask = || client.patiently(|client| client.query("big", sql, at.clone())).unwrap();
    let (counter, spread, reruns) = (|name| counter(&client, name), SPREAD, RERUNS);
    let expected = ask();
    assert_eq!(expected["rows"].as_array().unwrap().len(), 1000);
    assert_eq!((counter(spread), counter(reruns)), (1, 0));

    let faults: [&dyn Fn(); 2] =
        [&|| cluster.kill("lake-2").unwrap(), &|| cluster.pause("lake-3").unwrap()];
    for fault in faults {
        let before = (counter(spread), counter(reruns));
        std::thread::scope(|scope| {
            let answer = scope.spawn(ask);
            while counter(spread) == before.0 && !answer.is_finished() {}
            fault();
            assert_eq!(answer.join().unwrap(), expected);
        });
        assert!(counter(reruns) > before.1, "the fault came too late to matter");
    }
}

const COMPUTED: &str = "
    CREATE TABLE people (id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE NOT NULL UNIQUE, about,
        initial TEXT AS (upper(substr(name, 1, 1))), age AS (about ->> 'age'), half AS (age / 2));
    CREATE TABLE hours (person INTEGER, day TEXT, spent NUMERIC CHECK (spent > 0), rate INT,
        cost AS (spent * rate) STORED, PRIMARY KEY (day, person)) WITHOUT ROWID;
    CREATE INDEX by_person ON hours (person, spent DESC);
    CREATE VIEW totals AS SELECT name, half, sum(cost) AS cost, group_concat(day) AS days,
        strftime('%w', max(day)) AS weekday FROM people LEFT JOIN hours ON person = id GROUP BY id;
    CREATE VIEW top (who, cost) AS SELECT name, cost FROM totals ORDER BY cost DESC LIMIT 1;
    CREATE VIEW size AS SELECT count(*) AS people, date('now') > '2020' AS late FROM people;
    CREATE VIEW everyone AS SELECT * FROM people WHERE id <> '2';
    CREATE VIEW lucky AS SELECT name FROM people ORDER BY random();
    CREATE VIRTUAL TABLE notes USING fts5(body);
    CREATE VIEW found AS SELECT body FROM notes;";

#[test]
fn views_and_virtual_columns_equal_sqlite_or_are_refused_by_name() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("crew", 1, COMPUTED).unwrap();
    let rows = r#"INSERT INTO people VALUES (1, 'ann', '{"age": 41}'), (2, 'Bo', '{"age": 7}'),
        (3, 'cy', NULL); INSERT INTO hours (person, day, spent, rate) VALUES
        (1, '2027-01-04', 2, 10), (1, '2027-01-05', 3, 10), (2, '2027-01-04', 8, 1);"#;
    let mut homes = Vec::new();
    for (name, script) in [
        ("a", rows.to_owned()),
        ("b", format!("{rows} DELETE FROM people WHERE id = 1; UPDATE hours SET rate = 5")),
        ("empty", "SELECT 1".into()),
    ] {
        client.create(name, REGIONS[0], Some("crew")).unwrap();
        client.script(name, &script).unwrap();
        let stock = rusqlite::Connection::open_in_memory().unwrap();
        stock.execute_batch(&format!("{COMPUTED} {script}")).unwrap();
        homes.push((name, stock));
    }
    for compacted in [false, true] {
        for (columns, from) in [
            ("id, initial, age, half", "people"),
            ("name, half, cost, days, weekday", "totals"),
            ("name", "totals WHERE name = 'BO'"),
            ("who, cost", "top"),
            ("people, late", "size"),
            ("id, name, about, half", "everyone"),
        ] {
            let select = |db: &str| format!("SELECT {db}, {columns} FROM {from} ORDER BY 1, 2");
            let in_each =
                homes.iter().map(|(name, db)| rows_in_sqlite(db, &select(&format!("'{name}'"))));
            let expected = json!(in_each.flatten().collect::<Vec<_>>());
            assert_eq!(query_now(&client, "crew", &select("_db")), expected, "{from} {compacted}");
        }
        client.post("/v1/lake/compact", json!({})).unwrap();
    }
    let ask = |sql| query_now(&client, "crew", sql);
    let joined = "SELECT sum(t.cost), sum(p.half) FROM totals t JOIN people p USING (_db, name)";
    assert_eq!(ask(joined), json!([[98, 26]]));
    assert_eq!(ask("SELECT * FROM top WHERE _db = 'b'"), json!([["Bo", 40, "b"]]));
    let changes = "SELECT _op, half FROM history.people WHERE _db = 'b' AND id = 1";
    assert_eq!(ask(changes), json!([["delete", null], ["insert", 20]]));

    // Stock SQLite has no retypes, so here the home is the judge.
    let retype = "ALTER TABLE hours ALTER COLUMN person TO person TEXT;
        ALTER TABLE hours ADD kind AS (typeof(person) || (person = '1'));
        CREATE VIEW kinds AS SELECT person, kind FROM hours INDEXED BY by_person WHERE person = '1';";
    client.publish("crew", 2, retype).unwrap();
    client.script("a", "INSERT INTO hours (person, day, spent) VALUES (1, 'later', 1)").unwrap();
    for (columns, from) in [("person, kind", "kinds"), ("name, cost, days", "totals")] {
        let at_home = client.sql("a", &format!("SELECT {columns} FROM {from} ORDER BY 1, 2"));
        let across = format!("SELECT {columns} FROM {from} WHERE _db = 'a' ORDER BY 1, 2");
        assert_eq!(query_now(&client, "crew", &across), json!(at_home.unwrap()));
    }
    assert_eq!(ask("SELECT DISTINCT kind FROM kinds"), json!([["text1"]]));
    for (view, why) in [("lucky", "random"), ("found", "notes")] {
        let refusal = client.query("crew", &format!("SELECT * FROM {view}"), Value::Null);
        let message = refusal.unwrap_err().message;
        assert!(message.contains(&format!("view {view}")) && message.contains(why), "{message}");
    }
}

#[test]
fn views_and_virtual_columns_spread_over_lake_nodes() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0"]);
    let client = cluster.client_of("lake-1").unwrap();
    let schema = "CREATE TABLE t (id INTEGER PRIMARY KEY, odd AS (id % 2));
        CREATE VIEW odds AS SELECT id FROM t WHERE odd";
    client.publish("big", 1, schema).unwrap();
    for db in (0..16).map(|number| format!("db{number}")) {
        client.create(&db, REGIONS[0], Some("big")).unwrap();
        client.script(&db, &series(15_000, "INSERT INTO t SELECT i FROM n")).unwrap();
    }
    let sql = "SELECT count(*), sum(odd) FROM odds JOIN t USING (_db, id)";
    assert_eq!(query_now(&client, "big", sql), json!([[120_000, 120_000]]));
    assert_eq!((counter(&client, SPREAD), counter(&client, RERUNS)), (1, 0));
}

/// Compaction writes only the newest version's defaults, and the catalog is a second behind it.
#[test]
fn iceberg_never_shows_a_column_that_its_snapshot_has_dropped() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0"]);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs (id INTEGER PRIMARY KEY, c1 INTEGER)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let compact = || client.patiently(|it| it.post("/v1/lake/compact", json!({}))).unwrap();
    for (version, before) in [(2, 1), (3, 2), (4, 3)] {
        client.sql("acme", "INSERT INTO jobs DEFAULT VALUES").unwrap();
        settled_snapshot(&client, "field");
        // Version 3's default is never written.
        if before < 3 {
            compact();
        }
        let sql = format!(
            "ALTER TABLE jobs ADD COLUMN c{version} INTEGER DEFAULT 7;
             ALTER TABLE jobs DROP COLUMN c{before}"
        );
        client.publish("field", version, &sql).unwrap();
    }
    eventually("the lake has version 4", || {
        client.query("field", "SELECT c4 FROM jobs", Value::Null).ok()
    });
    eventually("Iceberg shows the newest column", || {
        compact();
        let table = client.get("/iceberg/v1/namespaces/field/tables/jobs").ok()?["metadata"].take();
        let at = &table["current-snapshot-id"];
        let ours =
            client.patiently(|it| it.query("field", "SELECT * FROM jobs", at.clone())).unwrap();
        let fields = table["schemas"][0]["fields"].as_array().unwrap();
        for name in fields.iter().map(|field| &field["name"]) {
            assert!(ours["columns"].as_array().unwrap().contains(name), "{name} is not in {ours}");
        }
        fields.iter().any(|field| field["name"] == "c4").then_some(())
    });
}

#[test]
fn iceberg_reads_a_plus_as_a_space_unless_both_tables_exist() {
    let cluster = cluster_with(&["--regions", "1", "--latency", "0"]);
    let client = cluster.client();
    let tables = ["work orders", "c++", "a b", "a+b"];
    let schema = tables.map(|name| format!(r#"CREATE TABLE "{name}" ("in {name}");"#));
    client.publish("field", 1, &schema.concat()).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let column = |table: &str| {
        let loaded = client.get(&format!("/iceberg/v1/namespaces/field/tables/{table}"));
        loaded.map(|mut it| it["metadata"]["schemas"][0]["fields"][0]["name"].take())
    };
    eventually("the catalog has the app", || {
        // An idle lake makes no snapshots, and the catalog is a second behind the newest.
        client.script("acme", r#"INSERT INTO "a b" VALUES (1)"#).ok()?;
        client.post("/v1/lake/compact", json!({})).ok()?;
        column("a%20b").ok().filter(|it| it == "in a b")
    });
    assert_eq!(column("work+orders").unwrap(), "in work orders");
    assert_eq!(column("c++").unwrap(), "in c++");
    assert!(column("a+b").is_err());
}

/// An app of the tables `t0` and `t1`, each of which is loaded at another lake node.
struct TwoTables {
    lakes: [Client; 2],
    client: Client,
    _cluster: tidewater_dev::Cluster,
}

impl TwoTables {
    fn new() -> Self {
        let cluster = cluster_with(&["--regions", "1", "--latency", "0"]);
        let client = cluster.client();
        client.publish("field", 1, "CREATE TABLE t0 (v); CREATE TABLE t1 (v)").unwrap();
        client.create("acme", REGIONS[0], Some("field")).unwrap();
        let lakes = ["lake-1", "lake-2"].map(|node| cluster.client_of(node).unwrap());
        Self { lakes, client, _cluster: cluster }
    }

    /// The prefix of a new reader.
    fn attach(&self) -> Value {
        self.client.get("/iceberg/v1/config").unwrap()["overrides"]["prefix"].take()
    }

    fn load(&self, reader: &Value, n: usize) -> Option<u64> {
        let prefix = reader.as_str().map_or(String::new(), |it| format!("/{it}"));
        let loaded =
            self.lakes[n].get(&format!("/iceberg/v1{prefix}/namespaces/field/tables/t{n}"));
        loaded.ok()?["metadata"]["current-snapshot-id"].as_u64()
    }

    fn move_on(&self) -> Option<Value> {
        self.client.script("acme", "INSERT INTO t0 VALUES (1)").ok()?;
        self.client.post("/v1/lake/compact", json!({})).ok()
    }
}

#[test]
fn iceberg_tables_that_are_loaded_together_have_one_snapshot() {
    let app = TwoTables::new();
    // A round counts only if no two of its loads were far apart, which a busy machine can't promise.
    let (reader, held) = eventually("the catalog moves on beside a series of loads", || {
        app.move_on()?;
        let (reader, began) = (app.attach(), Instant::now());
        let (mut last, held, mut has_moved) = (began, app.load(&reader, 0)?, false);
        loop {
            // Any two of these may be one statement's.
            for n in [1, 0] {
                let asked = Instant::now();
                let snapshot = app.load(&reader, n)?;
                (last.elapsed().as_secs() < 3 && began.elapsed().as_secs() < 30).then_some(())?;
                assert_eq!(snapshot, held, "table {n}");
                last = asked;
            }
            if has_moved && began.elapsed().as_secs() >= 4 {
                return Some((reader, held));
            }
            app.move_on()?;
            has_moved = app.load(&app.attach(), 0)? > held;
        }
    });
    // A longer pause than the series allows.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert!(eventually("the table is loaded", || app.load(&reader, 1)) > held);
}

#[test]
fn iceberg_statements_that_one_client_runs_at_once_have_one_snapshot_each() {
    let app = TwoTables::new();
    // A round counts only if no two of its loads were far apart, which a busy machine can't promise.
    let is_close = |asked: Instant| (asked.elapsed().as_secs() < 3).then_some(());
    let (first, second) = eventually("the catalog moves on during a statement", || {
        app.move_on()?;
        let (reader, began) = (app.attach(), Instant::now());
        let first = app.load(&reader, 0)?;
        app.move_on()?;
        while app.load(&app.attach(), 0)? <= first {
            is_close(began).and(app.move_on())?;
        }
        std::thread::scope(|scope| {
            // Another statement begins with the same table. Its load may wait for this one's next.
            let another = scope.spawn(|| app.load(&reader, 0));
            let asked = Instant::now();
            while !another.is_finished() && asked.elapsed().as_millis() < 300 {
                std::thread::sleep(std::time::Duration::from_millis(10));
            }
            let second = app.load(&reader, 1);
            is_close(began).and(second).map(|second| (first, second))
        })
    });
    assert_eq!(first, second, "one statement has two snapshots");
}

#[test]
fn an_iceberg_client_that_polls_one_table_gets_the_newest_snapshot() {
    let app = TwoTables::new();
    let reader = app.attach();
    let mut last = eventually("the table is loaded", || app.move_on().and(app.load(&reader, 0)));
    for _ in 0..2 {
        eventually("the catalog moves on", || {
            let newest = app.move_on().and(app.load(&app.attach(), 0))?;
            let polled = app.load(&reader, 0)?;
            assert!(polled >= newest, "it is held at {polled}, behind {newest}");
            (std::mem::replace(&mut last, polled) < polled).then_some(())
        });
    }
}

#[test]
fn duckdb_stays_at_its_iceberg_snapshot_and_never_waits_for_the_next() {
    let app = TwoTables::new();
    let load = |reader: &Value| {
        let path = format!("/iceberg/v1/{}/namespaces/field/tables/t0", reader.as_str()?);
        let request = app.lakes[0].prepare(reqwest::Method::GET, &path);
        let reply = tidewater_dev::send(request.header("user-agent", "duckdb/v1.4")).ok()?;
        reply.json::<Value>().ok()?["metadata"]["current-snapshot-id"].as_u64()
    };
    // A busy machine can spoil a round with a pause. A load that waits spoils them all.
    eventually("the catalog moves on, and DuckDB doesn't", || {
        app.move_on()?;
        let reader = app.attach();
        let held = load(&reader)?;
        loop {
            app.move_on()?;
            let has_moved = app.load(&app.attach(), 0)? > held;
            (load(&reader)? == held).then_some(())?;
            if has_moved {
                return Some(());
            }
        }
    });
}

#[test]
fn an_iceberg_namespace_that_names_a_snapshot_stays_there() {
    let app = TwoTables::new();
    let reader = app.attach();
    let first = eventually("the table is loaded", || app.move_on().and(app.load(&reader, 0)));
    let newest = eventually("the catalog moves on", || {
        app.move_on().and(app.load(&app.attach(), 0)).filter(|newest| *newest > first)
    });
    let get = |path: String| app.lakes[1].get(&format!("/iceberg/v1/namespaces/field{path}"));
    for (snapshot, table) in [(first, "t1"), (newest, "t0"), (first, "t0")] {
        let loaded = get(format!("@{snapshot}/tables/{table}")).unwrap();
        assert_eq!(loaded["metadata"]["current-snapshot-id"], snapshot);
    }
    let listed = get(format!("@{first}/tables")).unwrap();
    assert_eq!(listed["identifiers"][0]["namespace"], json!([format!("field@{first}")]));
    let named = get(String::new()).unwrap()["properties"]["tidewater.snapshot"].take();
    assert!(named.as_str().unwrap().parse::<u64>().unwrap() >= newest);
    for unknown in ["999999999", "", "now"] {
        assert_eq!(get(format!("@{unknown}/tables/t0")).unwrap_err().status, 400);
    }
}

#[test]
fn a_busy_iceberg_client_never_has_one_table_under_two_names() {
    let app = TwoTables::new();
    app.client.publish("field", 2, "CREATE TABLE x (in_x); CREATE TABLE y (in_y)").unwrap();
    let load = |reader: &Value, table: &str| {
        let path = format!("/iceberg/v1/{}/namespaces/field/tables/{table}", reader.as_str()?);
        let mut loaded = app.client.get(&path).ok()?;
        Some(loaded["metadata"]["schemas"][0]["fields"][0]["name"].take())
    };
    let mut versions = 3..;
    // A busy machine can spoil a round with a pause, and then the names are passed on once more.
    eventually("the client stays behind a release", || {
        let version = versions.next()?;
        let (last, next) = (format!("z{version}"), format!("x{version}"));
        let first = if version == 3 { "x".into() } else { format!("x{}", version - 1) };
        eventually("it is listed", || app.move_on().and(load(&app.attach(), &first)));
        let reader = app.attach();
        let held = app.load(&reader, 0)?;
        let release = format!(
            "ALTER TABLE y RENAME TO {last}; ALTER TABLE {first} RENAME TO y;
             CREATE TABLE {next} (in_{next})"
        );
        app.client.publish("field", version, &release).unwrap();
        eventually("the catalog has the release", || {
            app.load(&reader, 1).and(app.move_on()).and(app.load(&reader, 0))?;
            load(&app.attach(), &last)
        });
        let columns = [load(&reader, "y")?, load(&reader, &last).unwrap_or_default()];
        assert_ne!(columns[0], columns[1]);
        (app.load(&reader, 0)? == held).then_some(())
    });
}

#[test]
fn an_iceberg_statement_that_pauses_between_its_loads_has_one_snapshot() {
    crate::open_bug::fails_with("one statement has two snapshots", || {
        let app = TwoTables::new();
        let reader = app.attach();
        let first = eventually("the table is loaded", || app.move_on().and(app.load(&reader, 0)));
        eventually("the catalog moves on", || {
            app.move_on().and(app.load(&app.attach(), 0)).filter(|newest| *newest > first)
        });
        // A longer pause than the series allows.
        std::thread::sleep(std::time::Duration::from_secs(4));
        let second = eventually("the other table is loaded", || app.load(&reader, 1));
        assert_eq!(first, second, "one statement has two snapshots");
    });
}
