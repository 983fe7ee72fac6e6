//! A fork or an import is whole or absent, for everyone.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::Client;
use tidewater_model::sql::Statement;

/// Returns the path for the import's other calls.
fn begin_import(client: &Client, db: &str) -> String {
    let (path, wanted) =
        (format!("/v1/history/{db}/import"), json!({"region": REGIONS[0], "app": "field"}));
    let begun = client.patiently(|it| it.post(&path, wanted.clone())).unwrap();
    format!("{path}/{}", begun["id"].as_str().unwrap())
}

fn add(client: &Client, import: &str, batch: u32, sql: &str) -> Value {
    let body = postcard::to_stdvec(&vec![Statement::new(sql, Vec::new())]).unwrap();
    let request = client.prepare(reqwest::Method::POST, &format!("{import}?batch={batch}"));
    request.body(body).send().unwrap().json().unwrap()
}

#[test]
fn p4_a_copy_enters_at_one_snapshot_and_a_failed_one_never_does() {
    let cluster = cluster(1);
    let client = cluster.client();
    let tables = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost INTEGER);
        CREATE TABLE tags(name TEXT PRIMARY KEY) WITHOUT ROWID; INSERT INTO tags VALUES ('seed');
        CREATE VIEW totals AS SELECT count(*) AS jobs FROM jobs";
    client.publish("field", 1, tables).unwrap();
    let rows = |sql: &str| query_now(&client, "field", sql);
    let fill = |count| {
        format!(
            "INSERT INTO jobs(cost) WITH RECURSIVE n(i) AS
             (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count}) SELECT i FROM n"
        )
    };
    let [large, small, failed] = ["large", "small", "failed"].map(|db| begin_import(&client, db));
    assert_eq!(add(&client, &large, 1, &fill(9000)), json!({}));
    assert_eq!(add(&client, &small, 1, &fill(2)), json!({}));
    assert_eq!(add(&client, &failed, 1, "INSERT INTO jobs VALUES (1, 'text')"), json!({}));
    assert_eq!(add(&client, &failed, 2, "INSERT INTO jobs VALUES (1, 1)")["code"], "BAD_REQUEST");

    let halfway = now();
    client.patiently(|it| it.query("field", "SELECT 1", json!(halfway))).unwrap();
    let before = client.query("field", "SELECT 1", Value::Null).unwrap();
    let all = "SELECT _db FROM jobs UNION ALL SELECT _db FROM history.tags
        UNION ALL SELECT _db FROM totals UNION ALL SELECT _db FROM history._deleted_databases";
    assert_eq!(rows(all), json!([]));
    client.post("/v1/lake/compact", json!({})).unwrap();

    // Any lake node takes any call, as often as it is sent.
    for node in ["lake-1", "lake-2"] {
        assert_eq!(add(&cluster.client_of(node).unwrap(), &large, 2, &fill(1000)), json!({}));
    }
    for (import, node) in [(&large, "lake-1"), (&large, "lake-2"), (&small, "lake-2")] {
        let lake = cluster.client_of(node).unwrap();
        lake.patiently(|lake| lake.put(import, json!({}))).unwrap();
    }
    assert_eq!(client.put(&failed, json!({})).unwrap_err().code, "NOT_FOUND");
    client.delete(&small).unwrap();

    for _ in 0..2 {
        let feed = format!(
            "SELECT _db, _op, count(*), count(DISTINCT _snapshot), count(DISTINCT _time)
             FROM history.jobs WHERE _snapshot > {} AND _time > '{halfway}' GROUP BY 1, 2 ORDER BY 1",
            before["snapshot"]
        );
        assert_eq!(
            rows(&feed),
            json!([["large", "insert", 10000, 1, 1], ["small", "insert", 2, 1, 1]])
        );
        assert_eq!(
            rows("SELECT _db, jobs FROM totals ORDER BY 1"),
            json!([["large", 10000], ["small", 2]])
        );
        assert_eq!(rows("SELECT count(*) FROM history.tags"), json!([[2]]));
        // The failed copy's text would have made the column mixed.
        assert_eq!(rows("SELECT sum(cost + 1) FROM jobs WHERE _db = 'small'"), json!([[5]]));
        assert_eq!(client.query("field", all, json!(halfway)).unwrap()["rows"], json!([]));
        let sum = "SELECT count(*), sum(cost) FROM jobs";
        assert_eq!(rows_at(&client, "large", &now(), sum), client.sql("large", sum).unwrap());
        assert_eq!(client.sql(&format!("large/at/{halfway}"), sum).unwrap_err().code, "NOT_FOUND");
        client.post("/v1/lake/compact", json!({})).unwrap();
    }
    let timeline = printed_json(&cluster, &["db", "timeline", "large"]);
    assert_eq!(
        (&timeline["writes"], &timeline["records"][0]["kind"]),
        (&json!(0), &json!("create"))
    );
}

#[test]
fn an_import_that_lacks_a_batch_fails_and_leaves_nothing() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(id)").unwrap();
    let insert = "INSERT INTO jobs VALUES (1)";
    let [first, middle, last, none] =
        ["first", "middle", "last", "none"].map(|db| begin_import(&client, db));
    for import in [&middle, &last, &none] {
        assert_eq!(add(&client, import, 1, insert), json!({}));
    }
    assert_eq!(add(&client, &first, 2, insert)["code"], "CONFLICT");
    assert_eq!(add(&client, &middle, 3, insert)["code"], "CONFLICT");
    let finish = |import: &str, batches: u32| {
        client.persistently(|it| it.put(&format!("{import}?batches={batches}"), json!({})))
    };
    assert!(finish(&last, 2).unwrap_err().message.contains("lacks rows"));
    for db in ["first", "middle", "last"] {
        assert_eq!(client.sql(db, "SELECT 1").unwrap_err().code, "NOT_FOUND");
    }
    for _ in 0..2 {
        finish(&none, 1).unwrap();
    }
    assert_eq!(client.sql("none", "SELECT id FROM jobs").unwrap(), json!([[1]]));
}

#[test]
fn a_copy_that_a_release_overtakes_is_upgraded_once_it_is_whole() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(title, cost)").unwrap();
    let import = begin_import(&client, "acme");
    assert_eq!(add(&client, &import, 1, "INSERT INTO jobs VALUES ('Survey', 1)"), json!({}));
    let sql = "ALTER TABLE jobs RENAME COLUMN title TO name; UPDATE jobs SET cost = cost * 100";
    client.put("/v1/apps/field/versions/2", json!({"sql": sql, "retire_before": 2})).unwrap();
    assert_eq!(
        add(&client, &import, 2, "INSERT INTO jobs(title, cost) VALUES ('Fit', 2)"),
        json!({})
    );
    client.patiently(|client| client.put(&import, json!({}))).unwrap();

    let (sql, all) =
        ("SELECT name, cost FROM jobs ORDER BY cost", json!([["Survey", 100], ["Fit", 200]]));
    eventually("it is upgraded unasked", || {
        (query_now(&client, "field", sql) == all).then_some(())
    });
    assert_eq!(client.sql("acme", sql).unwrap(), all);
}

#[test]
fn a_moment_that_a_later_constraint_rejects_can_be_forked_into_its_app() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE crew(name TEXT, phone TEXT)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client.sql("acme", "INSERT INTO crew VALUES ('Ann', '1'), ('Bo', '1')").unwrap();
    let moment = now();
    client.sql("acme", "DELETE FROM crew WHERE name = 'Bo'").unwrap();
    client.publish("field", 2, "ALTER TABLE crew ADD COLUMN role DEFAULT 'fitter'").unwrap();
    client.publish("field", 3, "CREATE UNIQUE INDEX phones ON crew(phone)").unwrap();
    client.sql("acme", "UPDATE crew SET role = 'lead'").unwrap();
    client.put("/v1/apps/field/versions/4", json!({"sql": "", "retire_before": 3})).unwrap();

    let from = format!("acme@{moment}");
    let fork =
        printed_json(&cluster, &["db", "create", "then", "--region", REGIONS[0], "--from", &from]);
    assert_eq!((&fork["app"], &fork["schema_version"]), (&json!("field"), &json!(2)));
    assert_eq!(fork["held_back"]["by_version"], 3);
    let both = json!([["Ann", "1", "fitter"], ["Bo", "1", "fitter"]]);
    assert_eq!(client.sql("then", "SELECT * FROM crew").unwrap(), both);
    let in_lake = "SELECT name, phone, role FROM crew WHERE _db = 'then' ORDER BY 1";
    assert_eq!(query_now(&client, "field", in_lake), both);

    client.sql("then", "UPDATE crew SET phone = '2' WHERE name = 'Bo'").unwrap();
    eventually("it has upgraded", || client.sql("then/schema/4", "SELECT 1").ok());
}

#[test]
fn the_past_a_fork_and_a_restore_keep_each_stored_value() {
    let cluster = cluster(1);
    let client = cluster.client();
    let table = "CREATE TABLE t(code, matches AS (code LIKE 'a%'), small AS (matches) STORED,
        size AS (length(code)) STORED)";
    client.publish("field", 1, table).unwrap();
    // As a case-sensitive session, and a fault of SQLite that has been mended since, have left it.
    let import = begin_import(&client, "acme");
    assert_eq!(
        add(&client, &import, 1, "INSERT INTO t(code, small, size) VALUES ('ABC', 0, 9)"),
        json!({})
    );
    client.patiently(|client| client.put(&import, json!({}))).unwrap();

    let read = "SELECT small, size FROM t";
    assert_eq!(client.sql("acme", read).unwrap(), json!([[0, 9]]));
    assert_eq!(rows_at(&client, "acme", &now(), read), json!([[0, 9]]));
    printed(&cluster, &["db", "create", "copy", "--region", REGIONS[0], "--from", "acme"]);
    assert_eq!(client.sql("copy", read).unwrap(), json!([[0, 9]]));
    let before = now();
    for (write, only_deleted) in [("UPDATE t SET code = code", false), ("DELETE FROM t", true)] {
        client.sql("copy", write).unwrap();
        let restore = json!({"at": before, "only_deleted": only_deleted});
        client.patiently(|it| it.post("/v1/history/copy/restore", restore.clone())).unwrap();
        assert_eq!(client.sql("copy", read).unwrap(), json!([[0, 9]]), "{write}");
    }
    for write in ["INSERT INTO t VALUES ('b')", "UPDATE t SET code = 'b'", "DELETE FROM t"] {
        let script = format!("PRAGMA case_sensitive_like = ON; {write}");
        assert!(client.script("acme", &script).unwrap_err().message.contains("uses LIKE"));
    }
}

#[test]
fn the_past_computes_a_stale_json_value_again_if_its_row_has_no_json() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE t(a, doc AS (json_array(a)) STORED)").unwrap();
    // As an earlier version of Tidewater has left the first row in the lake, and as `json()` wrote
    // the second.
    let import = begin_import(&client, "acme");
    let rows = "INSERT INTO t(a, doc) VALUES (120, '[110]'), ('[1]', '[[1]]')";
    assert_eq!(add(&client, &import, 1, rows), json!({}));
    client.patiently(|client| client.put(&import, json!({}))).unwrap();
    assert_eq!(
        rows_at(&client, "acme", &now(), "SELECT doc FROM t"),
        json!([["[120]"], ["[[1]]"]])
    );
}

#[test]
fn the_past_has_no_stale_json_value_in_a_row_that_holds_json() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE t(a, doc AS (json_array(a)) STORED)").unwrap();
    // As an earlier version of Tidewater has left the row in the lake, once it had computed `doc`
    // again.
    let import = begin_import(&client, "acme");
    let row = "INSERT INTO t(a, doc) VALUES ('[120]', '[[110]]')";
    assert_eq!(add(&client, &import, 1, row), json!({}));
    client.patiently(|client| client.put(&import, json!({}))).unwrap();
    let past = rows_at(&client, "acme", &now(), "SELECT doc FROM t");
    assert_eq!(past, json!([[r#"["[120]"]"#]]));
}

#[test]
fn the_past_keeps_each_stored_value_that_a_mix_of_json_and_text_gave() {
    let cluster = cluster(1);
    let client = cluster.client();
    let table =
        "CREATE TABLE t(size AS (length(doc)) STORED, a, b TEXT, pair AS (json_array(a, b)),
        doc AS (json_object('pair', pair)) STORED, outer_doc AS (json_array(doc, a)) STORED)";
    client.publish("field", 1, table).unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    for write in [
        "INSERT INTO t(a, b) VALUES ('[1]', '[2]')",
        "INSERT INTO t(a, b) VALUES (json('[1]'), '[2]')",
        "INSERT INTO t(a, b) VALUES ('[1]', json('[2]'))",
        "INSERT INTO t(a, b) VALUES (jsonb('[1]'), json_quote('x')), (1.5, NULL)",
        "INSERT INTO t(a, b) VALUES (json('[3]'), json('[4]'))",
        "UPDATE t SET b = json('{}') WHERE rowid = 2",
    ] {
        client.sql("acme", write).unwrap();
    }
    let read = "SELECT size, doc, outer_doc FROM t";
    assert_eq!(rows_at(&client, "acme", &now(), read), client.sql("acme", read).unwrap());
}

fn begin_plain_import(lake: &Client, db: &str, region: &str) -> String {
    let path = format!("/v1/history/{db}/import");
    let begun = lake.patiently(|it| it.post(&path, json!({"region": region}))).unwrap();
    let import = format!("{path}/{}", begun["id"].as_str().unwrap());
    assert_eq!(add(lake, &import, 1, "CREATE TABLE jobs(title)"), json!({}));
    import
}

#[test]
fn a_copy_is_found_everywhere_once_its_home_serves_it() {
    let cluster = cluster(3);
    let lake = cluster.client_of("lake-1").unwrap();
    let leader = eventually("the catalog has a leader", || {
        let groups = lake.get("/v1/status").ok()?["groups"].take();
        let catalog = groups.as_array()?.iter().find(|it| it["region"].is_null())?;
        Some(catalog["leader"].as_str()?.to_owned())
    });
    let (far, others): (Vec<&str>, Vec<_>) = REGIONS.iter().partition(|it| leader.starts_with(*it));
    let import = begin_plain_import(&lake, "acme", others[0]);
    let [home, elsewhere] =
        [0, 1].map(|at| cluster.client_of(&format!("{}-1", others[at])).unwrap());

    // The loader can tell the home, and not the catalog.
    cluster.cut("lake-1", far[0]).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| lake.put(&import, json!({})));
        eventually("its region serves it", || home.sql("acme", "SELECT * FROM jobs").ok());
        cluster.kill("lake-1").unwrap();
    });
    assert_eq!(elsewhere.sql("acme", "SELECT * FROM jobs").unwrap(), json!([]));
    elsewhere.patiently(|it| it.get("/v1/databases/acme")).unwrap();
}

#[test]
fn an_import_ends_once_its_copy_is_given_up() {
    let cluster = cluster(3);
    let lake = cluster.client_of("lake-1").unwrap();
    let import = begin_plain_import(&lake, "acme", REGIONS[1]);
    (1..=3).for_each(|number| cluster.kill(&format!("{}-{number}", REGIONS[1])).unwrap());
    eventually("the catalog has the deletion", || {
        lake.delete("/v1/databases/acme").err().filter(|it| it.message.contains("will be deleted"))
    });
    let refusal = add(&lake, &import, 2, "INSERT INTO jobs VALUES ('Survey')");
    assert_eq!(refusal["code"], "CONFLICT", "{refusal}");
}
