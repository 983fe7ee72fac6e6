//! An export with retyped columns answers as its home does, and can be imported again.

use crate::plain::Plain;
use crate::support::*;

#[test]
fn an_export_keeps_values_as_written_and_converts_them_where_they_are_used() {
    let cluster = cluster(1);
    let client = cluster.client();
    let first = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT);
        CREATE TABLE sites(code TEXT PRIMARY KEY); CREATE TABLE visits(site INT REFERENCES sites, cost TEXT);
        INSERT INTO jobs VALUES (1, '007'), (2, '50'); INSERT INTO sites VALUES ('12');
        INSERT INTO visits VALUES (12, '007')";
    let second = "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER CHECK (cost < 100);
        ALTER TABLE sites ALTER COLUMN code TO code INT PRIMARY KEY;
        CREATE INDEX dear ON jobs(id) WHERE cost > 10;
        CREATE VIEW cheap AS SELECT j.cost FROM jobs j, visits v
            WHERE j.cost < 10 AND v.cost = '007' ORDER BY j.cost;
        CREATE VIEW costs AS SELECT cost FROM jobs UNION SELECT 1 ORDER BY cost;
        CREATE TRIGGER copied AFTER INSERT ON jobs WHEN new.cost > 90 BEGIN
            UPDATE jobs SET cost = 90 WHERE id = new.id; END";
    client.publish("field", 1, first).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.publish("field", 2, second).unwrap();
    client.sql("acme", "INSERT INTO jobs VALUES (3, 8)").unwrap();

    let file = cluster.dir().join("acme.sqlite").to_str().unwrap().to_owned();
    printed(&cluster, &["db", "export", "acme", &file]);
    let export = Plain::open(&file);
    assert_eq!(export.texts("SELECT quote(cost) FROM jobs"), ["'007'", "'50'", "8"]);
    assert_eq!(export.texts("SELECT quote(cost) FROM cheap"), ["'007'", "8"]);
    assert_eq!(export.texts("SELECT quote(count(*)) FROM costs"), ["4"]);
    assert_eq!(export.texts("PRAGMA integrity_check"), ["ok"]);
    assert!(export.texts("PRAGMA foreign_key_check").is_empty());
    let as_written =
        "SELECT table_name || '.' || column_name || row || quote(value) FROM tidewater_as_written";
    assert_eq!(export.texts(as_written), ["sites.code1'12'"]);

    printed(
        &cluster,
        &["db", "create", "again", "--region", REGIONS[0], "--app", "field", "--from", &file],
    );
    let read = "SELECT * FROM cheap";
    assert_eq!(client.sql("again", read).unwrap(), client.sql("acme", read).unwrap());
}

#[test]
fn an_import_is_refused_if_a_stored_column_would_get_another_value() {
    let cluster = cluster(1);
    let file = cluster.dir().join("old.sql").to_str().unwrap().to_owned();
    // As a SQLite that computes the expression otherwise has left it.
    let dump = "CREATE TABLE t(net, total AS (net + 1) STORED); INSERT INTO t VALUES (1);
        PRAGMA writable_schema = ON; UPDATE sqlite_schema SET sql = replace(sql, '+ 1', '+ 2');";
    std::fs::write(&file, dump).unwrap();
    let said =
        complaint(&cluster, &["db", "create", "acme", "--region", REGIONS[0], "--from", &file]);
    assert!(said.contains(r#"generated column "total" of t"#), "{said}");
}

#[test]
fn an_import_takes_a_file_that_only_spells_its_app_otherwise() {
    let cluster = cluster(1);
    let client = cluster.client();
    let app = "CREATE TABLE t(id INTEGER PRIMARY KEY, site REFERENCES sites); CREATE INDEX i ON t(site ASC)";
    client.publish("field", 1, app).unwrap();
    let file = cluster.dir().join("old.sql").to_str().unwrap().to_owned();
    let dump = "CREATE TABLE sites(id INTEGER PRIMARY KEY); INSERT INTO sites VALUES (2);
        CREATE TABLE t(id INT PRIMARY KEY, site REFERENCES sites); CREATE INDEX i ON t(site);
        INSERT INTO t VALUES (7, 2);";
    std::fs::write(&file, dump).unwrap();
    printed(
        &cluster,
        &["db", "create", "acme", "--region", REGIONS[0], "--app", "field", "--from", &file],
    );
    assert_eq!(client.sql("acme", "SELECT * FROM t").unwrap(), serde_json::json!([[7, 2]]));
}

#[test]
fn an_exports_views_follow_a_retyped_column_wherever_it_is_passed() {
    let cluster = cluster(1);
    let client = cluster.client();
    let first = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT); CREATE TABLE parts(id, cost TEXT);
        INSERT INTO jobs VALUES (1, '7'), (2, '50'), (3, '100'), (4, '007'); INSERT INTO parts SELECT * FROM jobs;
        CREATE TABLE bills(cost TEXT); INSERT INTO bills VALUES ('07'); CREATE TABLE sizes AS SELECT 1 id, 7 n";
    let views = [
        "SELECT id, cost AS price FROM jobs",
        "SELECT id FROM (SELECT id, cost FROM jobs) WHERE cost > 10",
        "SELECT id FROM (SELECT id, cost FROM parts) WHERE cost > 10",
        "SELECT j.id FROM (SELECT * FROM jobs) j JOIN (SELECT * FROM parts) p ON j.id = p.id AND j.cost > 10 AND p.cost < '6'",
        "SELECT id FROM v0 WHERE price BETWEEN 8 AND 60",
        "SELECT id FROM (SELECT id, cost AS price FROM parts) WHERE price > 60",
        "WITH c(id, cost) AS (SELECT id, cost FROM jobs) SELECT id FROM c ORDER BY cost DESC",
        "SELECT id FROM v0 WHERE EXISTS (SELECT 1 FROM parts WHERE parts.id = 1 AND price < 60)",
        "SELECT id, cost amount FROM jobs ORDER BY amount",
        "SELECT id, price FROM v0 ORDER BY 2",
        "SELECT 0 UNION ALL SELECT id FROM (SELECT * FROM (SELECT * FROM jobs)) WHERE (cost < 60)",
        "SELECT id FROM sizes WHERE n IN (SELECT cost FROM jobs)",
        "SELECT 1 WHERE 7 IN (SELECT cost FROM jobs)",
        "SELECT 1 WHERE (SELECT cost FROM jobs WHERE id=1) = 7",
        "SELECT 1 WHERE 10 > (SELECT cost FROM jobs WHERE id=1)",
        "SELECT 1 FROM jobs WHERE (cost) > 10",
        "SELECT id FROM jobs WHERE 7 IN (cost, 1)",
        "SELECT id FROM jobs WHERE (cost, id) > (10, 0)",
        "SELECT id FROM jobs WHERE 20 BETWEEN 1 AND cost",
        "SELECT id FROM jobs WHERE cost COLLATE NOCASE > 10",
        "SELECT id FROM jobs WHERE CASE 7 WHEN cost THEN 1 END",
        "SELECT id FROM jobs WHERE 7 IS NOT cost",
        "SELECT id FROM jobs WHERE 7 IS DISTINCT FROM cost",
        "SELECT id FROM jobs WHERE max(cost, 10) = 10",
        "SELECT id FROM jobs WHERE nullif(cost, 7) ISNULL",
        "SELECT id FROM jobs WHERE coalesce(cost, 0) > 10",
        "SELECT jobs.id FROM jobs JOIN bills USING (cost)",
        "SELECT id FROM jobs NATURAL JOIN bills",
        "SELECT count(*) FROM (SELECT DISTINCT cost FROM jobs)",
        "SELECT count(*) FROM (SELECT DISTINCT 1, cost FROM jobs)",
        "SELECT count(DISTINCT cost) FROM jobs",
        "SELECT count(*) FROM (SELECT cost FROM jobs UNION SELECT 7)",
        "SELECT count(*) FROM (SELECT cost FROM jobs INTERSECT SELECT 7)",
        "SELECT count(*) FROM jobs GROUP BY cost",
        "SELECT id FROM (SELECT id FROM jobs ORDER BY cost LIMIT 3) UNION ALL SELECT 9",
        "SELECT id FROM jobs WHERE cost LIKE '0%'",
        "SELECT id, cost FROM jobs UNION ALL SELECT 9, 20 ORDER BY cost, id",
        "SELECT * FROM jobs ORDER BY 2, 1",
        "SELECT rank() OVER (ORDER BY cost) FROM jobs",
        "SELECT max(cost) FROM jobs",
        "SELECT id, cost FROM jobs UNION SELECT 9, 20 ORDER BY cost COLLATE NOCASE DESC, id",
        "SELECT length(c) FROM (SELECT (SELECT cost FROM jobs WHERE id = 4 UNION SELECT 9 ORDER BY 1) c)",
        "SELECT count(*) over, 1 FROM jobs window WHERE window.cost > 10",
        "WITH a AS (SELECT id FROM b WHERE cost > 10), b AS (SELECT id, cost, 1 a FROM jobs WHERE (a)) SELECT * FROM a",
        "SELECT DISTINCT id FROM jobs WHERE length(cost) > 2",
        "SELECT id FROM jobs WHERE cost NOT LIKE '0%' AND replace(cost, '0', '') = '7'",
    ];
    let made = views.iter().enumerate().map(|(n, sql)| format!("CREATE VIEW v{n} AS {sql};"));
    let second = format!(
        "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
         ALTER TABLE bills ALTER COLUMN cost TO cost INTEGER; {}
         CREATE TRIGGER swept INSTEAD OF DELETE ON v0 WHEN old.price > 10 BEGIN
            DELETE FROM parts WHERE id IN (SELECT id FROM v0 WHERE price < 60 AND id = old.id); END",
        String::from_iter(made)
    );
    client.publish("field", 1, first).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.publish("field", 2, &second).unwrap();
    client.sql("acme/schema/2", "SELECT 1").unwrap();
    let file = cluster.dir().join("acme.sqlite").to_str().unwrap().to_owned();
    printed(&cluster, &["db", "export", "acme", &file]);
    let export = rusqlite::Connection::open(&file).unwrap();
    let check = |from: &str, what: &str| {
        let select = format!("SELECT * FROM {from}");
        let home = client.sql("acme", &select).unwrap();
        let home = Vec::from_iter(home.as_array().unwrap().iter().map(|row| row[0].as_i64()));
        let mut select = export.prepare(&select).unwrap();
        let rows = select.query_map([], |row| row.get::<_, Option<i64>>(0)).unwrap();
        assert_eq!(Vec::from_iter(rows.map(Result::unwrap)), home, "{what}");
    };
    views.iter().enumerate().for_each(|(n, sql)| check(&format!("v{n}"), sql));
    client.sql("acme", "DELETE FROM v0").unwrap();
    export.execute("DELETE FROM v0", []).unwrap();
    check("parts", "the trigger");
}

#[test]
fn the_table_of_counters_outlives_its_last_counter_in_the_past_and_in_copies() {
    let cluster = cluster(1);
    let client = cluster.client();
    let make = "CREATE TABLE kept(a); CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT);
        INSERT INTO t VALUES (5)";
    client.create("own", REGIONS[0], None).unwrap();
    client.script("own", &format!("{make}; DROP TABLE t")).unwrap();
    client.publish("field", 1, "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT)").unwrap();
    client.create("of-app", REGIONS[0], Some("field")).unwrap();
    let release =
        serde_json::json!({"sql": "DROP TABLE t; CREATE TABLE kept(a)", "retire_before": 2});
    client.put("/v1/apps/field/versions/2", release).unwrap();
    let read = "SELECT * FROM sqlite_sequence";
    for db in ["own", "of-app"] {
        client.sql(db, "INSERT INTO kept VALUES (1)").unwrap();
        let (home, moment, fork) = (client.sql(db, read).unwrap(), now(), format!("{db}-fork"));
        assert_eq!(rows_at(&client, db, &moment, read), home);
        let file = cluster.dir().join(db).to_str().unwrap().to_owned();
        printed(&cluster, &["db", "export", db, &file]);
        assert!(Plain::open(&file).texts(read).is_empty());
        printed(&cluster, &["db", "create", &fork, "--region", REGIONS[0], "--from", db]);
        assert_eq!(client.sql(&fork, read).unwrap(), home);
        client.sql(db, "DELETE FROM kept").unwrap();
        printed(&cluster, &["db", "restore", db, &moment]);
        assert!(!printed(&cluster, &["db", "timeline", db]).contains("sqlite_sequence"));
    }
}

#[test]
fn an_export_declares_each_type_that_converts_no_value_and_refuses_what_it_cannot_convert() {
    let cluster = cluster(1);
    let client = cluster.client();
    let first = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT, hours);
        CREATE TABLE parts(size TEXT) STRICT;
        INSERT INTO jobs VALUES (1, '007', 3), (2, '50', NULL); INSERT INTO parts VALUES ('large')";
    let long = "CREATE VIEW long AS SELECT id FROM jobs WHERE hours > '2'";
    let second = format!(
        "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER;
         ALTER TABLE jobs ALTER COLUMN hours TO hours INTEGER;
         ALTER TABLE parts ALTER COLUMN size TO size INTEGER; {long};
         CREATE VIEW both AS SELECT id FROM jobs WHERE hours > '2' AND cost < 10;
         CREATE VIEW endless AS WITH r(c) AS (SELECT cost FROM jobs UNION SELECT c FROM r LIMIT 2)
            SELECT c FROM r"
    );
    client.publish("field", 1, first).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.publish("field", 2, &second).unwrap();
    let own = "CREATE VIEW cheap AS SELECT cost FROM jobs WHERE cost < 10";
    client.sql("acme/schema/2", own).unwrap();
    let deep = format!("{}jobs{}", "(SELECT DISTINCT cost FROM ".repeat(9), ")".repeat(9));
    client.sql("acme", &format!("CREATE VIEW deep AS SELECT * FROM {deep}")).unwrap();

    let file = cluster.dir().join("acme.sqlite").to_str().unwrap().to_owned();
    printed(&cluster, &["db", "export", "acme", &file]);
    let export = Plain::open(&file);
    assert_eq!(export.texts("PRAGMA integrity_check"), ["ok"]);
    let types = "SELECT c.type FROM sqlite_schema t, pragma_table_info(t.name) c
                 WHERE t.type = 'table' ORDER BY c.name";
    assert_eq!(export.texts(types), ["", "INTEGER", "INTEGER", "ANY"]);
    assert_eq!(export.texts("SELECT sql FROM sqlite_schema WHERE name = 'long'"), [long]);
    assert_eq!(export.texts("SELECT quote(id) FROM both"), ["1"]);
    assert_eq!(export.texts("SELECT quote(cost) FROM cheap"), ["'007'"]);
    for view in ["endless", "deep"] {
        let refusal = export.run(&format!("SELECT * FROM {view}")).unwrap_err().to_string();
        assert!(refusal.contains("be exported"), "{refusal}");
    }

    printed(
        &cluster,
        &["db", "create", "again", "--region", REGIONS[0], "--app", "field", "--from", &file],
    );
    for view in ["both", "cheap", "endless"] {
        let read = format!("SELECT * FROM {view}");
        assert_eq!(client.sql("again", &read).unwrap(), client.sql("acme", &read).unwrap());
    }
}

#[test]
fn tables_named_like_pragmas_are_copied_and_restored() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.create("acme", REGIONS[0], None).unwrap();
    let names =
        "table_list table_xinfo table_info index_list index_xinfo foreign_key_list page_size";
    let tables = names.split(' ').map(|name| format!("CREATE TABLE pragma_{name}(a);"));
    let rows = "CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE); INSERT INTO t VALUES (1, 2)";
    client.script("acme", &(String::from_iter(tables) + rows)).unwrap();
    let (moment, read, kept) = (now(), "SELECT * FROM t", serde_json::json!([[1, 2]]));
    assert_eq!(rows_at(&client, "acme", &moment, read), kept);
    let file = cluster.dir().join("acme.sqlite").to_str().unwrap().to_owned();
    printed(&cluster, &["db", "export", "acme", &file]);
    for (db, source) in [("fork", "acme"), ("import", &file)] {
        printed(&cluster, &["db", "create", db, "--region", REGIONS[0], "--from", source]);
        assert_eq!(client.sql(db, read).unwrap(), kept);
    }
    client.sql("acme", "DELETE FROM t").unwrap();
    printed(&cluster, &["db", "restore", "acme", &moment]);
    assert_eq!(client.sql("acme", read).unwrap(), kept);
}
