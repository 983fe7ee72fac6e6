//! A restore of some rows keeps them apart from the others, and says what it does to each.

use crate::support::*;
use serde_json::{Value, json};
use tidewater_dev::{Client, Failure};

/// A database with no app. Returns the moment between two scripts.
fn workspace(client: &Client, db: &str, before: &str, after: &[&str]) -> String {
    client.create(db, REGIONS[0], None).unwrap();
    client.script(db, before).unwrap();
    let moment = now();
    after.iter().for_each(|sql| client.script(db, sql).unwrap());
    moment
}

fn restore(client: &Client, db: &str, body: Value) -> Result<Value, Failure> {
    client.patiently(|client| client.post(&format!("/v1/history/{db}/restore"), body.clone()))
}

#[test]
fn a_preview_counts_the_rows_of_tables_that_are_dropped_or_made_anew() {
    let cluster = cluster(1);
    let client = cluster.client();
    let at = workspace(
        &client,
        "acme",
        "CREATE TABLE a(n); INSERT INTO a VALUES (1), (2); CREATE VIRTUAL TABLE notes USING fts5(body)",
        &["ALTER TABLE a ADD m; UPDATE a SET m = 1 WHERE n = 2; INSERT INTO a(n) VALUES (3), (4), (5);
           CREATE TABLE b AS SELECT * FROM a; INSERT INTO notes VALUES ('Dog')"],
    );
    let counts = json!([
        {"table": "b", "inserted": 0, "updated": 0, "deleted": 5},
        {"table": "a", "inserted": 0, "updated": 1, "deleted": 3},
        {"table": "notes", "inserted": 0, "updated": 0, "deleted": 1},
    ]);
    for preview in [true, false] {
        assert_eq!(
            restore(&client, "acme", json!({"at": at, "preview": preview})).unwrap()["tables"],
            counts
        );
    }
}

#[test]
fn a_replaced_parent_keeps_its_children_and_a_stranger_keeps_its_own() {
    let cluster = cluster(1);
    let client = cluster.client();
    let tables = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
        CREATE TABLE visits(site REFERENCES sites ON DELETE CASCADE, note);
        INSERT INTO sites VALUES (1, 'north'), (2, 'south'); INSERT INTO visits VALUES (1, 'n'), (2, 's')";
    let read = "SELECT name, note FROM visits JOIN sites ON id = site ORDER BY 1";
    let at = workspace(&client, "replaced", tables, &["REPLACE INTO sites VALUES (1, 'North')"]);
    restore(&client, "replaced", json!({"at": at, "only_deleted": true})).unwrap();
    assert_eq!(client.sql("replaced", read).unwrap(), json!([["North", "n"], ["south", "s"]]));

    let stranger = "DELETE FROM sites WHERE id = 2; INSERT INTO sites(name) VALUES ('west');
        INSERT INTO visits VALUES (2, 'w')";
    let at = workspace(&client, "taken", tables, &[stranger]);
    let refusal = restore(&client, "taken", json!({"at": at, "table": "sites"})).unwrap_err();
    assert!(refusal.message.contains("rows of visits"), "{refusal}");
}

#[test]
fn deleted_rows_with_no_key_are_told_by_their_values_across_a_rebuild() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE t(a)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    client
        .script("acme", "INSERT INTO t VALUES (0), (1), (2), (2), (3); DELETE FROM t WHERE a = 0")
        .unwrap();
    let at = now();
    client.sql("acme", "DELETE FROM t WHERE rowid = 2").unwrap();
    let rebuild = "CREATE TABLE n(a NOT NULL); INSERT INTO n(a) SELECT a FROM t; DROP TABLE t;
        ALTER TABLE n RENAME TO t";
    client.publish("field", 2, rebuild).unwrap();
    client.sql("acme", "DELETE FROM t WHERE rowid = 1").unwrap();
    for _ in 0..2 {
        restore(&client, "acme", json!({"at": at, "only_deleted": true})).unwrap();
        assert_eq!(
            client.sql("acme", "SELECT a FROM t ORDER BY a").unwrap(),
            json!([[1], [2], [2], [3]])
        );
    }
}

#[test]
fn an_index_gets_back_only_what_its_triggers_or_its_app_had_put_in_it() {
    let cluster = cluster(1);
    let client = cluster.client();
    let triggers = "CREATE TRIGGER added AFTER INSERT ON notes WHEN new.kind <> 'private' BEGIN
          INSERT INTO search(rowid, body) SELECT new.rowid, replace(new.body, 'secret', ''); END;";
    let by_app =
        "INSERT INTO search(rowid, body) SELECT rowid, body FROM notes WHERE kind = 'open';";
    for (number, (first, then, found)) in
        [(triggers, "", 2), ("", by_app, 1)].into_iter().enumerate()
    {
        for (name, mut body) in
            [("rows", json!({"only_deleted": true})), ("table", json!({"table": "notes"}))]
        {
            let db = format!("{name}-{number}");
            let before = format!(
                "CREATE TABLE notes(body, kind); CREATE VIRTUAL TABLE search USING fts5(body, content = notes);
                 {first} INSERT INTO notes VALUES ('pump', 'open'), ('pump secret', 'private'),
                 ('pump secret', 'masked'); {then}"
            );
            // The new row takes the first one's rowid.
            let after = "DELETE FROM notes; INSERT INTO search(search) VALUES ('delete-all');
                INSERT INTO notes VALUES ('roof', 'private')";
            body["at"] = json!(workspace(&client, &db, &before, &[after]));
            restore(&client, &db, body).unwrap();
            let read = "SELECT (SELECT count(*) FROM search('pump') WHERE body GLOB 'pump*'),
                (SELECT count(*) FROM search('secret OR roof'))";
            assert_eq!(client.sql(&db, read).unwrap(), json!([[found, 0]]), "{db}");
        }
    }
}

#[test]
fn the_entries_of_an_index_go_back_with_their_rows_and_no_others_do() {
    let cluster = cluster(1);
    let client = cluster.client();
    let view = "CREATE VIEW entries AS SELECT * FROM found;
        CREATE TRIGGER put INSTEAD OF INSERT ON entries BEGIN INSERT INTO found VALUES (new.id, new.low, new.high); END;";
    for (kind, module, view, into) in [
        ("five", "fts5", "", "found"),
        ("four", "fts4", "", "found"),
        ("tree", "rtree_i32", "", "found"),
        ("view", "fts5", view, "entries"),
    ] {
        let add = format!("INSERT INTO {into} VALUES (new.id, new.size, new.size);");
        let remove = "DELETE FROM found WHERE id = old.id;";
        let triggers = ["jobs", "sites"].map(|it| {
            format!(
                "CREATE TABLE {it}(id INTEGER PRIMARY KEY, size INT);
                 CREATE TRIGGER {it}_i AFTER INSERT ON {it} BEGIN {add} END;
                 CREATE TRIGGER {it}_d AFTER DELETE ON {it} BEGIN {remove} END;
                 CREATE TRIGGER {it}_u AFTER UPDATE ON {it} BEGIN {remove} {add} END;"
            )
        });
        let before = format!(
            "CREATE VIRTUAL TABLE found USING {module}(id, low, high); {view} {}
             INSERT INTO jobs VALUES (1, 10), (2, 20), (3, 30); INSERT INTO sites VALUES (7, 70)",
            triggers.concat()
        );
        let after = "DELETE FROM jobs WHERE id = 1; INSERT INTO sites VALUES (8, 80);
            UPDATE jobs SET size = 21 WHERE id = 2; INSERT INTO jobs VALUES (4, 40)";
        for (way, mut body, jobs) in [
            ("table", json!({"table": "jobs"}), "10,20,30"),
            ("rows", json!({"only_deleted": true}), "10,21,30,40"),
        ] {
            let db = format!("{kind}-{way}");
            body["at"] = json!(workspace(&client, &db, &before, &Vec::from_iter(after.split(';'))));
            restore(&client, &db, body).unwrap();
            let read = "SELECT (SELECT group_concat(size) FROM jobs), group_concat(low ORDER BY id) FROM found";
            assert_eq!(
                client.sql(&db, read).unwrap(),
                json!([[jobs, format!("{jobs},70,80")]]),
                "{db}"
            );
        }
    }
}

#[test]
fn a_follower_that_cannot_go_back_with_the_rows_is_a_doubt() {
    let cluster = cluster(1);
    let client = cluster.client();
    let tables = |action: &str| {
        format!(
            "CREATE TABLE sites(id INTEGER PRIMARY KEY, total INT); CREATE TABLE log(what);
             CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites ON UPDATE CASCADE ON DELETE {action});
             INSERT INTO sites VALUES (1, 1), (2, 1); INSERT INTO jobs VALUES (1, 1), (2, 2);"
        )
    };
    let trigger = |event: &str, body: &str| {
        format!("CREATE TRIGGER on_{event} AFTER {event} ON jobs BEGIN {body}; END;")
    };
    let count =
        |event, change| trigger(event, &format!("UPDATE sites SET total = total {change}.site"));
    let counted = tables("CASCADE")
        + &count("delete", "- 1 WHERE id = old")
        + &count("insert", "+ 1 WHERE id = new");
    let logged = tables("CASCADE") + &trigger("update", "INSERT INTO log VALUES (1)");
    let (site, job) = ("DELETE FROM sites WHERE id = 1", "DELETE FROM jobs WHERE id = 1");
    let (deleted, of) = (json!({"only_deleted": true}), |tables: &[&str]| json!({"table": tables}));
    let together = "BEGIN; UPDATE sites SET total = 5; UPDATE jobs SET site = 2; COMMIT";
    let late = trigger("delete", "INSERT INTO log VALUES (1)");
    for (n, (before, after, mut body, doubt)) in [
        (tables("CASCADE"), site.into(), deleted.clone(), None),
        (tables("CASCADE"), site.into(), of(&["sites", "jobs"]), None),
        (tables("CASCADE"), together.into(), of(&["sites"]), None),
        (tables("CASCADE"), site.into(), of(&["sites"]), Some("jobs")),
        (tables("SET NULL"), site.into(), deleted.clone(), Some("jobs")),
        (tables("CASCADE"), format!("{job}; {late}"), deleted.clone(), Some("log")),
        (logged, job.into(), deleted.clone(), None),
        (counted.clone(), site.into(), deleted.clone(), None),
        (counted.clone(), job.into(), of(&["sites", "jobs"]), None),
        (counted.clone(), job.into(), of(&["sites"]), Some("sites")),
        (counted, format!("{site}; INSERT INTO jobs VALUES (1, 2)"), deleted, Some("sites")),
    ]
    .into_iter()
    .enumerate()
    {
        let db = format!("case-{n}");
        body["at"] = json!(workspace(&client, &db, &before, &[&after]));
        if let Some(name) = doubt.map(|it| format!("follows:{it}")) {
            let refusal = restore(&client, &db, body.clone()).expect_err(&db);
            assert!(refusal.message.contains(&format!("`--accept {name}`")), "{db}: {refusal}");
            body["accept"] = json!([name]);
        }
        assert_eq!(restore(&client, &db, body).expect(&db)["applied"], true, "{db}");
    }
}

#[test]
fn a_counter_outlasts_its_table() {
    let cluster = cluster(1);
    let client = cluster.client();
    let table = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT)";
    let at = workspace(&client, "acme", table, &["INSERT INTO t VALUES (7)", "DROP TABLE t"]);
    restore(&client, "acme", json!({"at": at})).unwrap();
    assert_eq!(
        client.sql("acme", "INSERT INTO t VALUES (NULL) RETURNING id").unwrap(),
        json!([[8]])
    );
}

#[test]
fn a_preview_shows_a_box_that_has_only_moved() {
    let cluster = cluster(1);
    let client = cluster.client();
    let boxes = "CREATE VIRTUAL TABLE areas USING rtree(id, west, east); INSERT INTO areas
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500) SELECT i, i, i + 2 FROM n";
    let at = workspace(&client, "acme", boxes, &["UPDATE areas SET east = 8 WHERE id = 7"]);
    let preview = restore(&client, "acme", json!({"at": at, "preview": true, "limit": 9})).unwrap();
    let rows = preview["tables"][0]["rows"].as_array().unwrap().iter();
    let rows = Vec::from_iter(rows.map(|row| json!([row["before"], row["after"]])));
    assert_eq!(rows, [json!([[7, 7.0, 8.0], [7, 7.0, 9.0]])]);
    restore(&client, "acme", json!({"at": at})).unwrap();
    assert_eq!(client.sql("acme", "SELECT east FROM areas WHERE id = 7").unwrap(), json!([[9.0]]));
}

#[test]
fn a_cancel_leaves_a_preview_good() {
    let cluster = cluster(1);
    let client = cluster.client();
    let at = workspace(&client, "acme", "CREATE TABLE t(a)", &["INSERT INTO t VALUES (1)"]);
    let preview = restore(&client, "acme", json!({"at": at, "preview": true})).unwrap();
    client.delete("/v1/history/acme/restore/first").unwrap();
    let body = json!({"at": at, "if_lsn": preview["current"]["lsn"]});
    assert_eq!(restore(&client, "acme", body).unwrap()["applied"], true);
}

#[test]
fn a_preview_names_a_dropped_table_and_refuses_a_record_that_was_never_written() {
    let cluster = cluster(1);
    let client = cluster.client();
    client.publish("field", 1, "CREATE TABLE jobs(a); CREATE TABLE vans(plate)").unwrap();
    client.create("acme", REGIONS[0], Some("field")).unwrap();
    let at = now();
    client.publish("field", 2, "DROP TABLE vans").unwrap();
    client.sql("acme/schema/1", "INSERT INTO vans VALUES ('B-1')").unwrap();
    let preview = restore(&client, "acme", json!({"at": at, "preview": true})).unwrap();
    assert_eq!(preview["tables"][0]["table"], "vans (dropped)");
    let refusal = restore(&client, "acme", json!({"at": "r180", "preview": true})).unwrap_err();
    assert!(refusal.code == "NOT_FOUND" && refusal.message.contains("no record 180"), "{refusal}");
}
