//! What a diff, the effects of records and a row's history say of drops, rebuilds and virtual tables.

use crate::support::*;
use rand::prelude::*;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use tidewater_dev::{Client, Cluster};

const REBUILD: &str = "CREATE TABLE new(word); INSERT INTO new SELECT word FROM words;
    DROP TABLE words; ALTER TABLE new RENAME TO words";

struct Workspace {
    cluster: Cluster,
    client: Client,
    version: u32,
}

impl Workspace {
    /// The schema is an app's, or else the database's own.
    fn new(schema: &str, has_app: bool) -> Self {
        let cluster = cluster(1);
        let mut it = Self { client: cluster.client(), cluster, version: has_app.into() };
        if has_app {
            it.client.publish("field", 1, schema).unwrap();
        }
        it.client.create("acme", REGIONS[0], has_app.then_some("field")).unwrap();
        if !has_app {
            it.migrate(schema);
        }
        it
    }

    /// Each of these two makes one record, and returns its moment.
    fn migrate(&mut self, sql: &str) -> String {
        if self.version == 0 {
            return self.write(sql);
        }
        self.version += 1;
        self.client.publish("field", self.version, sql).unwrap();
        self.client.sql(&format!("acme/schema/{}", self.version), "SELECT 1").unwrap();
        self.moment()
    }

    fn write(&self, sql: &str) -> String {
        self.client.script("acme", &format!("BEGIN; {sql}; COMMIT")).unwrap();
        self.moment()
    }

    fn moment(&self) -> String {
        format!("r{}", self.client.get("/v1/databases/acme").unwrap()["lsn"])
    }

    fn get(&self, route: &str) -> Value {
        self.client.patiently(|it| it.get(&format!("/v1/history/acme/{route}"))).unwrap()
    }

    fn diff(&self, from: &str) -> Value {
        self.get(&format!("diff?from={from}&to=now"))
    }

    /// What the last record did, which the diff across it must say too.
    fn effects(&self) -> Value {
        let timeline = self.get("timeline?to=now&effects=true");
        let [.., before, last] = &timeline["records"].as_array().unwrap()[..] else { panic!() };
        let alone = self.get("timeline?to=now&effects=true&limit=1");
        assert_eq!(alone["records"][0], *last);
        assert_eq!(counts(last), counts(&self.diff(before["moment"].as_str().unwrap())));
        counts(last)
    }

    fn history(&self, query: &str) -> Value {
        let reply = self.get(&format!("row?to=now&table=words&{query}"));
        let changes = reply["changes"].as_array().unwrap().iter();
        changes.map(|it| json!([it["op"], it["values"][0]])).collect()
    }
}

/// By table, the rows that were inserted, updated and deleted.
fn counts(reply: &Value) -> Value {
    let of = |it: &Value| json!([it["inserted"], it["updated"], it["deleted"]]);
    let tables = reply["tables"].as_array().unwrap().iter();
    Value::Object(tables.map(|it| (it["table"].as_str().unwrap().into(), of(it))).collect())
}

#[test]
fn a_record_that_drops_or_rebuilds_a_table_counts_its_rows() {
    let create = "CREATE TABLE a(id INTEGER PRIMARY KEY, n)";
    let fill = "INSERT INTO a VALUES (1, 1), (2, 2), (3, 3)";
    for has_app in [false, true] {
        let mut acme = Workspace::new(create, has_app);
        acme.write(fill);
        acme.migrate(&format!("DROP TABLE a; {create}"));
        assert_eq!(acme.effects(), json!({"a": [0, 0, 3]}));
        acme.write(fill);
        acme.migrate(
            "DELETE FROM a WHERE id > 1; CREATE TABLE b(id INTEGER PRIMARY KEY, n NOT NULL);
             INSERT INTO b SELECT * FROM a; DROP TABLE a; ALTER TABLE b RENAME TO a",
        );
        assert_eq!(acme.effects(), json!({"a": [0, 0, 2]}));
        acme.migrate("ALTER TABLE a ADD more DEFAULT 5");
        assert_eq!(acme.effects(), json!({}));
        acme.write("UPDATE a SET more = 5");
        assert_eq!(acme.effects(), json!({}));
        acme.migrate("DROP TABLE a");
        assert_eq!(acme.effects(), json!({"a": [0, 0, 1]}));
    }
}

#[test]
fn a_deleted_row_has_the_columns_and_values_that_it_had() {
    for has_app in [false, true] {
        let mut acme = Workspace::new("CREATE TABLE jobs(id INTEGER PRIMARY KEY, status)", has_app);
        let before = acme.write("INSERT INTO jobs VALUES (1, 'void'), (2, 'done')");
        acme.write("DELETE FROM jobs WHERE id = 1");
        acme.migrate("ALTER TABLE jobs DROP status");
        acme.migrate("ALTER TABLE jobs ADD status DEFAULT 'open'");
        let jobs = &acme.diff(&before)["tables"][0];
        assert_eq!(jobs["columns"], json!(["id", "status", "status"]));
        assert_eq!((&jobs["dropped"], &jobs["updated"]), (&json!([2]), &json!(0)));
        let row = &jobs["rows"][0];
        assert_eq!((&row["before"], &row["absent"]), (&json!([1, null, "void"]), &json!([1])));
        let text = printed(&acme.cluster, &["db", "diff", "acme", &before]);
        assert!(text.contains("status (dropped)") && text.contains("'void'"), "{text}");
        assert!(!text.contains("open") && !text.contains("NULL"), "{text}");
    }
}

#[test]
fn what_an_older_client_writes_to_a_dropped_table_or_column_is_a_change() {
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, notes); CREATE TABLE tags(tag)";
    let mut acme = Workspace::new(schema, true);
    acme.write("INSERT INTO jobs VALUES (1, 'ladder'); INSERT INTO tags VALUES ('a')");
    let before = acme.migrate("ALTER TABLE jobs DROP notes; DROP TABLE tags");
    let write = "BEGIN; UPDATE jobs SET notes = ''; DELETE FROM tags; COMMIT";
    acme.client.script("acme/schema/1", write).unwrap();
    assert_eq!(acme.effects(), json!({"jobs": [0, 1, 0], "tags (dropped)": [0, 0, 1]}));
    let jobs = &acme.diff(&before)["tables"][0];
    assert_eq!((&jobs["columns"], &jobs["dropped"]), (&json!(["id", "notes"]), &json!([1])));
    assert_eq!(jobs["rows"][0]["before"], json!([1, "ladder"]));
}

#[test]
fn rows_with_no_key_are_known_by_their_values_across_a_rebuild() {
    for has_app in [false, true] {
        let mut acme = Workspace::new("CREATE TABLE words(word)", has_app);
        let before = acme.write("INSERT INTO words VALUES ('one'), ('two'), ('three'), ('two')");
        acme.write("DELETE FROM words WHERE word = 'one'");
        acme.migrate(REBUILD);
        assert_eq!(acme.effects(), json!({}));
        let diff = acme.diff(&before);
        assert_eq!(counts(&diff), json!({"words": [0, 0, 1]}));
        assert_eq!(diff["tables"][0]["rows"][0]["before"], json!(["one"]));

        acme.write("UPDATE words SET word = 'drei' WHERE word = 'three'");
        let of = |rowid| acme.history(&format!("at={before}&key=[{rowid}]"));
        assert_eq!(of(1), json!([["insert", "one"], ["delete", null]]));
        assert_eq!(of(4), json!([["insert", "two"]]));
        assert_eq!(acme.history("rowid=1"), json!([["insert", "two"]]));
        let three = json!([["insert", "three"], ["update", "drei"]]);
        assert_eq!(acme.history("rowid=2"), three);
        // An own table's rebuild may take many records, and its history says where it stops.
        assert_eq!(of(3), if has_app { three } else { json!([["insert", "three"]]) });
    }
}

#[test]
fn a_row_that_is_as_it_was_is_no_change_though_its_key_is_shared_across_a_rebuild() {
    let mut acme = Workspace::new("CREATE TABLE tags(id INTEGER PRIMARY KEY, tag)", false);
    let before =
        acme.write("INSERT INTO tags VALUES (1, 'a'), (2, 'a'), (3, 'b'), (5, 'c'), (6, 'c')");
    acme.write("DELETE FROM tags WHERE id IN (1, 5); UPDATE tags SET id = id + 1 WHERE id > 2");
    acme.migrate(
        "CREATE TABLE new(id, tag PRIMARY KEY); INSERT INTO new SELECT * FROM tags;
         DROP TABLE tags; ALTER TABLE new RENAME TO tags",
    );
    let rows = acme.diff(&before)["tables"][0]["rows"].take();
    let rows = rows.as_array().unwrap().iter().map(|it| json!([it["before"], it["after"]]));
    let expected = json!([
        [[1, "a"], null],
        [[3, "b"], [4, "b"]],
        [[5, "c"], null],
        [[6, "c"], null],
        [null, [7, "c"]]
    ]);
    assert_eq!(Value::from_iter(rows), expected);
}

#[test]
fn a_virtual_column_that_a_rebuild_stores_is_a_new_one() {
    let mut acme = Workspace::new("CREATE TABLE sums(n, twice AS (2 * n))", false);
    let before = acme.write("INSERT INTO sums VALUES (1), (2)");
    acme.migrate(
        "CREATE TABLE new(n, twice); INSERT INTO new SELECT * FROM sums;
         DROP TABLE sums; ALTER TABLE new RENAME TO sums",
    );
    let diff = acme.diff(&before);
    assert_eq!(counts(&diff), json!({"sums": [0, 2, 0]}));
    let said = ["Column sums.twice was dropped", "Column sums.twice was added"];
    assert_eq!(diff["schema"], json!(said));
}

#[test]
fn a_diff_from_within_a_rebuild_deletes_no_row_that_the_table_still_has() {
    let mut acme = Workspace::new("CREATE TABLE words(word)", false);
    acme.write("INSERT INTO words VALUES ('one'), ('two'), ('three')");
    let within =
        acme.write("CREATE TABLE new(word); INSERT INTO new SELECT word FROM words LIMIT 2");
    acme.migrate("DROP TABLE words; ALTER TABLE new RENAME TO words");
    assert_eq!(acme.effects(), json!({"words": [0, 0, 1]}));
    assert_eq!(acme.diff(&within)["schema"], json!(["Table words was replaced by new"]));
}

#[test]
fn a_table_that_took_a_name_shows_the_rows_that_it_lost_under_its_own() {
    let create = |name| format!("CREATE TABLE {name}(id INTEGER PRIMARY KEY, item)");
    let mut acme = Workspace::new(&format!("{}; {}", create("orders"), create("staged")), false);
    acme.write("INSERT INTO staged VALUES (1, 'kept'), (2, 'changed'), (3, 'deleted')");
    acme.migrate(&format!(
        "UPDATE staged SET item = 'x' WHERE id = 2; DELETE FROM staged WHERE id = 3;
         INSERT INTO staged VALUES (4, 'new'); DROP TABLE orders;
         ALTER TABLE staged RENAME TO orders; {}",
        create("staged")
    ));
    assert_eq!(acme.effects(), json!({"orders": [3, 0, 0], "staged (now orders)": [0, 1, 1]}));
}

#[test]
fn a_diff_speaks_of_a_definition_only_if_more_than_names_and_columns_changed() {
    let schema =
        "CREATE TABLE teams(id INTEGER PRIMARY KEY, size INT CHECK (size > 0), old DEFAULT 1);
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, team REFERENCES teams(id), UNIQUE (team))";
    for has_app in [false, true] {
        let mut acme = Workspace::new(schema, has_app);
        let mut redefined = |sql: &str| {
            let before = acme.write("INSERT INTO jobs(team) VALUES (NULL)");
            acme.migrate(sql);
            let said = acme.diff(&before)["schema"].to_string();
            ["crews", "jobs"].map(|it| said.contains(&format!("{it} has another definition")))
        };
        for plain in [
            "ALTER TABLE teams RENAME TO crews",
            "ALTER TABLE crews RENAME id TO crew; ALTER TABLE crews RENAME size TO heads",
            "ALTER TABLE crews DROP old; ALTER TABLE jobs ADD note TEXT NOT NULL DEFAULT ''",
        ] {
            assert_eq!(redefined(plain), [false, false], "{plain}");
        }
        let rebuild = "CREATE TABLE new(id INTEGER PRIMARY KEY, team REFERENCES crews(crew),
                note TEXT NOT NULL DEFAULT '', more);
            INSERT INTO new(id, team, note) SELECT id, team, note FROM jobs;
            DROP TABLE jobs; ALTER TABLE new RENAME TO jobs";
        assert_eq!(redefined(rebuild), [false, true]);
    }
}

#[test]
fn an_index_with_neither_text_nor_sizes_shows_that_it_changed() {
    for (module, part) in [
        ("fts5(body, content='', columnsize=0)", "found_data"),
        ("fts4(body, content='', matchinfo=fts3)", "found_segdir"),
    ] {
        let acme = Workspace::new(&format!("CREATE VIRTUAL TABLE found USING {module}"), false);
        acme.write("INSERT INTO found(rowid, body) VALUES (1, 'boiler')");
        assert_ne!(acme.effects()[part], Value::Null, "{module}");
    }
}

#[test]
fn a_tree_and_a_contentless_index_have_rows_like_any_table() {
    let schema = "CREATE VIRTUAL TABLE boxes USING rtree(id, low, high, +label);
        CREATE VIRTUAL TABLE found USING fts5(body, content='')";
    for has_app in [false, true] {
        let (acme, mut rng) = (Workspace::new(schema, has_app), StdRng::seed_from_u64(1));
        let rows = || {
            let rows = acme.client.sql("acme", "SELECT * FROM boxes").unwrap();
            let rows = rows.as_array().unwrap().iter();
            BTreeMap::from_iter(rows.map(|row| (row[0].as_i64(), row.clone())))
        };
        for round in 0..12 {
            let (step, low) = (rng.random_range(2..9), rng.random_range(0..500));
            let (before, fill) = (rows(), 900 + 100 * round);
            acme.write(&match round % 4 {
                0 => format!(
                    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {fill})
                     INSERT OR REPLACE INTO boxes SELECT i, i % 97, 600, 'a' FROM n"
                ),
                1 => format!("UPDATE boxes SET low = {low} WHERE id % {step} = 0"),
                2 => format!("UPDATE boxes SET label = id % 2 WHERE id % {step} = 1"),
                _ => format!("DELETE FROM boxes WHERE id % {step} <> 0"),
            });
            let after = rows();
            let kept = after.iter().filter_map(|(id, row)| Some(before.get(id)? != row));
            let (updated, kept) = (kept.clone().filter(|it| *it).count(), kept.count());
            let expected = json!({"boxes": [after.len() - kept, updated, before.len() - kept]});
            assert_eq!(acme.effects(), expected, "round {round}");
        }
        let before = acme.write("INSERT INTO boxes VALUES (5000, 1, 2, 'x')");
        acme.write("UPDATE boxes SET high = 2.5 WHERE id = 5000");
        let boxes = &acme.diff(&before)["tables"][0];
        assert_eq!(boxes["columns"], json!(["id", "low", "high", "label"]));
        assert_eq!(boxes["rows"][0]["after"], json!([5000, 1.0, 2.5, "x"]));
        acme.write("INSERT INTO found(rowid, body) VALUES (7, 'pump')");
        assert_eq!(acme.effects(), json!({"found_docsize": [1, 0, 0]}));
    }
}

#[test]
fn a_write_that_leaves_a_row_as_it_was_is_not_counted() {
    let schema = "CREATE TABLE a(code TEXT PRIMARY KEY, n); CREATE TABLE b(code PRIMARY KEY, n) WITHOUT ROWID";
    let acme = Workspace::new(schema, true);
    for table in ["a", "b"] {
        acme.write(&format!("INSERT INTO {table} VALUES ('x', 1), ('y', 2), ('z', 0.0)"));
        for (sql, expected) in [
            ("REPLACE INTO t SELECT * FROM t", json!({})),
            ("UPDATE t SET n = 9 WHERE n = 1; UPDATE t SET n = 1 WHERE n = 9", json!({})),
            ("UPDATE t SET n = 2 WHERE n > 0", json!({table: [0, 1, 0]})),
            ("UPDATE t SET n = 0 WHERE code = 'z'", json!({table: [0, 1, 0]})),
        ] {
            acme.write(&sql.replace(" t", &format!(" {table}")));
            assert_eq!(acme.effects(), expected, "{sql} in {table}");
        }
    }
}
