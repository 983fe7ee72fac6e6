//! Undoing an upgrade puts back what it changed, and loses no later write.

use crate::support::*;
use serde_json::{Value, json};
use std::cell::Cell;
use std::collections::BTreeSet;
use tidewater_dev::{Client, Cluster, Failure};

const PRICES: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price INTEGER, note TEXT)";
const DAMAGE: &str = "UPDATE jobs SET price = price / 100";

/// A database with an app of its own, both under one name.
struct Workspace {
    client: Client,
    name: &'static str,
    version: Cell<u32>,
}

impl Workspace {
    fn new(cluster: &Cluster, name: &'static str, schema: &str, rows: &str) -> Self {
        let made = Self { client: cluster.client(), name, version: Cell::new(0) };
        made.publish(schema);
        made.client.persistently(|it| it.create(name, REGIONS[0], Some(name))).unwrap();
        made.write(rows);
        made
    }

    fn publish(&self, sql: &str) {
        self.version.update(|it| it + 1);
        let path = format!("/v1/apps/{}/versions/{}", self.name, self.version.get());
        let body = json!({"sql": sql, "abandon_writes": ["jobs"]});
        self.client.persistently(|it| it.put(&path, body.clone())).unwrap();
    }

    fn release(&self, sql: &str) {
        self.publish(sql);
        let newest = format!("{}/schema/{}", self.name, self.version.get());
        self.client.persistently(|it| it.sql(&newest, "SELECT 1")).unwrap();
    }

    /// Each statement is a record.
    fn write(&self, sql: &str) {
        sql.split(';').for_each(|sql| self.client.script(self.name, sql).unwrap());
    }

    fn read(&self, sql: &str) -> Value {
        self.client.sql(self.name, sql).unwrap()
    }

    fn restore(&self, body: Value) -> Result<Value, Failure> {
        let path = format!("/v1/history/{}/restore", self.name);
        self.client.patiently(|it| it.post(&path, body.clone()))
    }

    fn undo(&self, version: u32) -> Value {
        self.undo_despite(version, &[])
    }

    /// The names of an undo's doubts. If it has any, it must be refused.
    fn doubts(&self, mut body: Value) -> Vec<String> {
        let real = body.clone();
        body["preview"] = json!(true);
        let preview = self.restore(body.clone()).unwrap();
        let names = preview["doubts"].as_array().unwrap().iter();
        let names = BTreeSet::from_iter(names.map(|it| it["name"].as_str().unwrap().to_owned()));
        for name in &names {
            let refusal = self.restore(real.clone()).unwrap_err();
            assert!(
                refusal.code == "CONFLICT" && refusal.message.contains(&format!("--accept {name}"))
            );
            assert_eq!(
                self.restore(body.clone()).unwrap()["current"]["lsn"],
                preview["current"]["lsn"]
            );
        }
        names.into_iter().collect()
    }

    /// Gives each row that is left as its table and key, and sees that a repeat changes nothing.
    fn undo_despite(&self, version: u32, accept: &[&str]) -> Value {
        let doubts = self.doubts(json!({"undo_upgrade": version}));
        assert!(doubts.iter().all(|it| accept.contains(&it.as_str())), "{}: {doubts:?}", self.name);
        let first = self.restore(json!({"undo_upgrade": version, "accept": accept})).unwrap();
        let again = self.restore(json!({"undo_upgrade": version})).unwrap();
        assert_eq!((&again["applied"], left(&again)), (&json!(false), left(&first)), "{again}");
        assert_eq!(self.read("PRAGMA integrity_check"), json!([["ok"]]));
        assert_eq!(self.read("PRAGMA foreign_key_check"), json!([]));
        left(&first)
    }
}

fn left(reply: &Value) -> Value {
    let of_table = |table: &Value| {
        let rows = table["rows"].as_array().unwrap().iter();
        Vec::from_iter(rows.map(|row| json!([table["table"], row["key"][0]])))
    };
    reply["left"].as_array().unwrap().iter().flat_map(of_table).collect()
}

fn jobs(count: u32) -> String {
    format!(
        "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {count})
         INSERT INTO jobs(id, price) SELECT i, 100 * i + 50 FROM n"
    )
}

#[test]
fn only_cells_that_nobody_has_written_since_go_back() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(7));
    it.release(DAMAGE);
    it.write(
        "UPDATE jobs SET note = 'later' WHERE id = 1; UPDATE jobs SET price = 9 WHERE id IN (2, 3);
         UPDATE jobs SET price = 3 WHERE id = 3; DELETE FROM jobs WHERE id IN (4, 7);
         REPLACE INTO jobs VALUES (5, 5, 'saved'); INSERT INTO jobs VALUES (NULL, 7, 'stranger')",
    );
    let all = "SELECT * FROM jobs";
    let (damaged, moment) = (it.read(all), now());
    let preview = it.restore(json!({"undo_upgrade": 2, "preview": true})).unwrap();
    assert_eq!((&preview["tables"][0]["updated"], it.read(all)), (&json!(3), damaged.clone()));
    let listed = json!({
        "key": [2], "reason": "it has been written since", "columns": ["price"],
        "before": [250], "upgraded": [2], "now": [9],
    });
    assert_eq!(preview["left"][0]["rows"][0], listed);

    let stay = json!([["jobs", 2], ["jobs", 3], ["jobs", 4], ["jobs", 7]]);
    assert_eq!(it.undo_despite(2, &["saved"]), stay);
    let mended = json!([
        [1, 150, "later"],
        [2, 9, null],
        [3, 3, null],
        [5, 550, "saved"],
        [6, 650, null],
        [7, 7, "stranger"]
    ]);
    assert_eq!(it.read(all), mended);

    // It never takes a value that a client has chosen, or that a restore has.
    let undone = now();
    it.write("UPDATE jobs SET price = 6 WHERE id = 6");
    it.undo(2);
    assert_eq!(it.read("SELECT price FROM jobs WHERE id = 6"), json!([[6]]));
    it.restore(json!({"at": moment})).unwrap();
    let restored = Value::from_iter([1, 2, 3, 4, 5, 7].map(|id| json!(["jobs", id])));
    assert_eq!((it.undo(2), it.read(all)), (restored, damaged));
    it.restore(json!({"at": undone})).unwrap();
    assert_eq!((it.undo(2), it.read(all)), (stay, mended));
}

#[test]
fn a_deleted_row_takes_the_computed_default_of_a_later_column_and_comes_back_once() {
    let cluster = cluster(1);
    for (name, key, rule) in [("keyed", "PRIMARY KEY", ""), ("keyless", "", "NOT NULL")] {
        let schema = format!("CREATE TABLE jobs(id INTEGER {key}, price)");
        let it = Workspace::new(&cluster, name, &schema, &jobs(3));
        it.release("DELETE FROM jobs WHERE id = 1");
        it.release(&format!(
            "CREATE TABLE new(id INTEGER {key}, price, mark {rule} DEFAULT (hex(randomblob(4))), note);
             INSERT INTO new(id, price) SELECT id, price FROM jobs;
             DROP TABLE jobs; ALTER TABLE new RENAME TO jobs"
        ));
        assert_eq!(it.undo(2), json!([]));
        let rows = it.read("SELECT price, length(mark), note FROM jobs ORDER BY id");
        assert_eq!(rows, json!([[150, 8, null], [250, 8, null], [350, 8, null]]), "{name}");
    }
}

#[test]
fn rows_that_triggers_and_cascades_changed_go_back_unless_a_foreign_key_would_break() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name); CREATE TABLE log(what);
        CREATE TABLE kinds(name TEXT PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE visits(code TEXT PRIMARY KEY, site REFERENCES sites ON DELETE CASCADE, kind REFERENCES kinds);
        CREATE TRIGGER gone AFTER DELETE ON sites BEGIN INSERT INTO log VALUES ('-' || old.name); END;
        CREATE TRIGGER came AFTER INSERT ON sites BEGIN INSERT INTO log VALUES ('+' || new.name); END";
    let rows = "INSERT INTO sites VALUES (1, 'a'), (2, 'b'), (3, 'c');
        INSERT INTO visits(code, site) VALUES ('va', 1), ('vb', 2), ('vc', 3);
        CREATE TABLE mine(site REFERENCES sites ON DELETE SET NULL); INSERT INTO mine VALUES (2), (3)";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release("DELETE FROM sites WHERE id > 1; INSERT INTO kinds VALUES ('used'), ('unused')");
    it.write("INSERT INTO sites(name) VALUES ('new'); INSERT INTO visits VALUES ('vn', 2, 'used')");
    // The log may have the only copy of the site that can't go back.
    let left = json!([
        ["sites", 2],
        ["log", 4],
        ["log", 5],
        ["kinds", "used"],
        ["visits", "vb"],
        ["mine", 1]
    ]);
    assert_eq!(it.undo_despite(2, &["partly"]), left);
    let visits = "SELECT code, name FROM visits JOIN sites ON id = site ORDER BY 1";
    assert_eq!(it.read(visits), json!([["va", "a"], ["vc", "c"], ["vn", "new"]]));
    assert_eq!(it.read("SELECT * FROM kinds"), json!([["used"]]));
    assert_eq!(it.read("SELECT * FROM mine"), json!([[null], [3]]));
    assert_eq!(it.read("SELECT group_concat(what, '') FROM log"), json!([["+a+b+c-b-c+new"]]));
}

#[test]
fn no_row_goes_back_at_the_cost_of_another_or_twice() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE steps(id INTEGER PRIMARY KEY, place UNIQUE ON CONFLICT REPLACE);
        CREATE TABLE spans(id INTEGER PRIMARY KEY, low, high, CHECK (low <= high)); CREATE TABLE log(what)";
    let rows = "INSERT INTO steps VALUES (1, 1), (2, 2), (3, 3), (4, 4);
        INSERT INTO spans VALUES (1, 5, 9), (2, 5, 9); INSERT INTO log VALUES ('a'), ('a'), ('b')";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release(
        "UPDATE steps SET place = -place; UPDATE steps SET place = iif(id < 3, 3 - id, id + 1);
         UPDATE spans SET low = 0; DELETE FROM log",
    );
    it.write("INSERT INTO steps VALUES (5, 3); UPDATE spans SET high = 1 WHERE id = 2; INSERT INTO log VALUES ('c')");
    assert_eq!(it.undo_despite(2, &["partly"]), json!([["steps", 3], ["steps", 4], ["spans", 2]]));
    assert_eq!(
        it.read("SELECT * FROM steps ORDER BY id"),
        json!([[1, 1], [2, 2], [3, 4], [4, 5], [5, 3]])
    );
    assert_eq!(it.read("SELECT * FROM spans"), json!([[1, 5, 9], [2, 0, 1]]));
    assert_eq!(it.read("SELECT * FROM log ORDER BY 1"), json!([["a"], ["a"], ["b"], ["c"]]));
}

#[test]
fn rows_with_no_key_are_neither_mistaken_for_others_nor_orphaned() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE tags(name TEXT PRIMARY KEY, color); CREATE TABLE sites(id INTEGER PRIMARY KEY);
        CREATE TABLE votes(site REFERENCES sites)";
    let rows = "INSERT INTO tags VALUES (NULL, 'red'), (NULL, 'blue');
        INSERT INTO sites VALUES (1), (2), (3); INSERT INTO votes VALUES (1), (2), (3)";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release("UPDATE tags SET name = color; DELETE FROM votes");
    it.write("DELETE FROM sites WHERE id = 1; INSERT INTO votes VALUES (3), (NULL); DELETE FROM votes WHERE site ISNULL");
    assert_eq!(it.undo_despite(2, &["partly"]), json!([["votes", 1], ["votes", 3]]));
    assert_eq!(it.read("SELECT * FROM tags"), json!([[null, "red"], [null, "blue"]]));
    assert_eq!(it.read("SELECT * FROM votes"), json!([[3], [2]]));
    it.write("DELETE FROM votes WHERE site = 2");
    it.undo(2);
    assert_eq!(it.read("SELECT * FROM votes"), json!([[3]]));
}

#[test]
fn it_follows_renames_rebuilds_and_retypes_and_keeps_what_the_version_added() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(3));
    it.release("ALTER TABLE jobs ADD tax; UPDATE jobs SET price = price / 100, tax = id");
    it.release(
        "CREATE TABLE next(note TEXT, id INTEGER PRIMARY KEY, tax, cost TEXT);
         INSERT INTO next SELECT note, id, tax, price FROM jobs; DROP TABLE jobs;
         ALTER TABLE next RENAME TO jobs; UPDATE jobs SET note = 'n'",
    );
    it.release("ALTER TABLE jobs RENAME TO orders; ALTER TABLE orders ADD urgent DEFAULT 0");
    it.write(
        "UPDATE orders SET cost = 'free' WHERE id = 2; UPDATE orders SET urgent = 1 WHERE id = 3",
    );
    let notes =
        it.restore(json!({"undo_upgrade": 2, "preview": true})).unwrap()["notes"].to_string();
    assert!(notes.contains("added orders.tax"), "{notes}");
    assert_eq!(it.undo_despite(2, &["saved"]), json!([["orders", 2]]));
    let expected = json!([["n", 1, 1, 150, 0], ["n", 2, 2, "free", 0], ["n", 3, 3, 350, 1]]);
    assert_eq!(it.read("SELECT * FROM orders"), expected);
}

#[test]
fn rows_that_got_other_keys_go_back_all_together_or_not_at_all() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE users(email TEXT PRIMARY KEY COLLATE NOCASE, name);
        CREATE TABLE log(what, cost); CREATE TABLE copied(what)";
    let rows = "INSERT INTO users VALUES ('Ann@X', 'Ann'), ('Bo@X', 'Bo');
        INSERT INTO log(rowid, what, cost) VALUES (2, 'a', 1), (3, 'b', 2);
        INSERT INTO copied(rowid, what) VALUES (2, 'a'), (3, 'b')";
    let release = "UPDATE users SET email = lower(email);
        CREATE TABLE next(what, cost NOT NULL); INSERT INTO next SELECT what, cost FROM log;
        DROP TABLE log; ALTER TABLE next RENAME TO log; UPDATE log SET cost = 0;
        CREATE TABLE next(what NOT NULL); INSERT INTO next SELECT what FROM copied;
        DROP TABLE copied; ALTER TABLE next RENAME TO copied";
    let [quiet, busy] = ["quiet", "busy"].map(|name| Workspace::new(&cluster, name, schema, rows));
    let all = "SELECT * FROM users UNION ALL SELECT * FROM log ORDER BY 2";
    let before = quiet.read(all);
    quiet.release(release);
    quiet.write("UPDATE copied SET what = 'c' WHERE what = 'b'");
    assert_eq!((quiet.undo(2), quiet.read(all)), (json!([]), before));
    assert_eq!(quiet.read("SELECT * FROM copied"), json!([["a"], ["c"]]));

    busy.release(release);
    busy.write("UPDATE users SET name = 'Anna' WHERE name = 'Ann'");
    let refusal = busy.restore(json!({"undo_upgrade": 2})).unwrap_err();
    assert!(refusal.code == "CONFLICT" && refusal.message.contains("users"), "{refusal}");
    busy.restore(json!({"undo_upgrade": 2, "table": "log", "accept": ["partly"]})).unwrap();
    assert_eq!(busy.read(all), json!([["a", 1], ["b", 2], ["ann@x", "Anna"], ["bo@x", "Bo"]]));
}

#[test]
fn a_row_that_has_moved_to_anothers_key_does_not_get_its_values() {
    let cluster = cluster(1);
    let kinds = [("ids", "INTEGER", ""), ("keys", "INT", ""), ("trees", "INT", "WITHOUT ROWID")];
    for (name, key, option) in kinds {
        let schema = format!("CREATE TABLE jobs(id {key} PRIMARY KEY, price) {option}");
        let it = Workspace::new(&cluster, name, &schema, &jobs(8));
        it.release("UPDATE jobs SET price = 0");
        let script = "BEGIN; DELETE FROM jobs WHERE id = 1; UPDATE jobs SET id = 1 WHERE id = 2;
            UPDATE jobs SET id = -id WHERE id IN (3, 4); UPDATE jobs SET id = 7 + id WHERE id < 0;
            UPDATE OR REPLACE jobs SET id = 5 WHERE id = 6; REPLACE INTO jobs VALUES (7, 0); COMMIT";
        it.client.script(name, script).unwrap();
        assert_eq!(
            it.undo_despite(2, &["saved"]),
            Value::from_iter((1..=6).map(|id| json!(["jobs", id]))),
            "{name}"
        );
        assert_eq!(
            it.read("SELECT * FROM jobs WHERE price ORDER BY 1"),
            json!([[7, 750], [8, 850]])
        );
    }
}

#[test]
fn the_copy_of_a_moved_row_stays_if_the_row_cannot_go_back() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title); CREATE TABLE old(what)";
    let rows = "INSERT INTO jobs VALUES (1, 'a'), (2, 'b'); INSERT INTO old VALUES (NULL), (NULL)";
    let by_trigger =
        "CREATE TRIGGER t AFTER DELETE ON jobs BEGIN INSERT INTO old VALUES (old.title); END";
    for (name, copy, kept) in [
        ("plain", "INSERT INTO old SELECT title FROM jobs", "a,b"),
        ("converted", "INSERT INTO old SELECT upper(title) FROM jobs", "A,B"),
        ("cells", "UPDATE old SET what = (SELECT title FROM jobs WHERE id = old.rowid)", "a,b"),
        ("trigger", by_trigger, "a,b"),
    ] {
        let it = Workspace::new(&cluster, name, schema, rows);
        it.release(&format!("{copy}; DELETE FROM jobs"));
        it.write("INSERT INTO jobs(title) VALUES ('new')");
        it.undo_despite(2, &["partly"]);
        assert_eq!(it.read("SELECT title FROM jobs"), json!([["new"], ["b"]]), "{name}");
        assert_eq!(it.read("SELECT group_concat(what) FROM old"), json!([[kept]]), "{name}");
    }
}

#[test]
fn a_copy_stays_if_it_was_converted_or_merged_or_its_table_is_undone_alone() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title); CREATE TABLE old(what)";
    let rows =
        "INSERT INTO jobs VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO old VALUES (NULL)";
    let logged = "CREATE TRIGGER t AFTER DELETE ON jobs BEGIN
        INSERT INTO old VALUES ('lost ' || old.title); END";
    let all =
        "SELECT group_concat(title) FROM (SELECT title FROM jobs UNION ALL SELECT * FROM old)";
    for (name, copy, kept) in [
        ("logged", logged, "a,new,c,lost b,lost c"),
        ("chance", &logged.replace("'lost ' || old.title", "'plan b'"), "a,new,c,plan b,plan b"),
        ("cell", "UPDATE old SET what = (SELECT upper(title) FROM jobs WHERE id = 2)", "a,new,c,B"),
        (
            "merged",
            "UPDATE jobs SET title = (SELECT group_concat(title, '+') FROM jobs) WHERE id = 1",
            "a+b+c,new,c",
        ),
        ("unrelated", "INSERT INTO old SELECT id FROM jobs WHERE title != 'b'", "a,new,c,1,3"),
        ("partly", "INSERT INTO old SELECT id FROM jobs", "a,new,c,1,2,3"),
    ] {
        let it = Workspace::new(&cluster, name, schema, rows);
        it.release(&format!("{copy}; DELETE FROM jobs WHERE id > 1"));
        it.write("INSERT INTO jobs(title) VALUES ('new')");
        it.undo_despite(2, &["partly"]);
        assert_eq!(it.read(all), json!([[kept]]), "{name}");
    }
    let it = Workspace::new(&cluster, "alone", schema, rows);
    it.release("INSERT INTO old SELECT title FROM jobs; DELETE FROM jobs");
    let both = json!(["old", "jobs"]);
    for (table, kept) in [(json!("old"), "a,b,c"), (json!("jobs"), "a,b,c,a,b,c"), (both, "a,b,c")]
    {
        let doubts = it.doubts(json!({"undo_upgrade": 2, "table": table}));
        assert_eq!(doubts == ["partly"], table == "jobs", "{table}: {doubts:?}");
        it.restore(json!({"undo_upgrade": 2, "table": table, "accept": doubts})).unwrap();
        assert_eq!(it.read(all), json!([[kept]]), "{table}");
    }
}

#[test]
fn what_was_wiped_goes_back_and_what_came_from_a_dropped_column_stays() {
    let cluster = cluster(1);
    let rebuild = |columns: &str, copy: &str| {
        format!(
            "CREATE TABLE next(id INTEGER PRIMARY KEY, {columns}); INSERT INTO next{copy} FROM jobs;
             DROP TABLE jobs; ALTER TABLE next RENAME TO jobs;"
        )
    };
    let drop = "ALTER TABLE jobs DROP note";
    for (name, release, price, left) in [
        ("forgot", rebuild("price INTEGER, note TEXT", "(id, note) SELECT id, note"), 500, 0),
        (
            "column",
            "ALTER TABLE jobs DROP price; ALTER TABLE jobs ADD price DEFAULT 1".into(),
            500,
            0,
        ),
        ("table", format!("DROP TABLE jobs; {PRICES}"), 500, 0),
        ("beside", format!("{DAMAGE}; {drop}"), 500, 0),
        ("itself", format!("UPDATE jobs SET note = note || '!'; {drop}"), 500, 0),
        ("rebuilt", rebuild("price INTEGER", " SELECT id, price") + DAMAGE, 500, 0),
        ("merged", format!("UPDATE jobs SET price = price + note; {drop}"), 507, 1),
    ] {
        let it = Workspace::new(&cluster, name, PRICES, "INSERT INTO jobs VALUES (1, 500, '7')");
        it.release(&release);
        let accept = &["later:2"][..usize::from(["forgot", "column", "table"].contains(&name))];
        assert_eq!(it.undo_despite(2, accept).as_array().unwrap().len(), left, "{name}");
        assert_eq!(it.read("SELECT price FROM jobs"), json!([[price]]), "{name}");
    }
}

#[test]
fn a_remade_column_gets_the_old_values_only_if_it_is_defined_alike() {
    let cluster = cluster(1);
    let schema =
        "CREATE TABLE sites(id INTEGER PRIMARY KEY); CREATE TABLE vans(id INTEGER PRIMARY KEY);
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, place INT REFERENCES sites, state TEXT)";
    let rows = "INSERT INTO sites VALUES (1); INSERT INTO vans VALUES (1);
        INSERT INTO jobs VALUES (1, 1, 'open')";
    for (name, column, definition, value) in [
        ("alike", "place", "INTEGER references \"sites\"", json!(1)),
        ("spelled", "place", "INT REFERENCES sites(ID) ON DELETE SET NULL", json!(1)),
        ("elsewhere", "place", "INT REFERENCES vans", json!(null)),
        ("retyped", "state", "INTEGER", json!(null)),
    ] {
        let it = Workspace::new(&cluster, name, schema, rows);
        it.release(&format!(
            "ALTER TABLE jobs DROP {column}; ALTER TABLE jobs ADD {column} {definition}"
        ));
        it.undo_despite(2, &["later:2"]);
        assert_eq!(it.read(&format!("SELECT {column} FROM jobs")), json!([[value]]), "{name}");
    }
}

#[test]
fn the_old_values_of_what_was_made_anew_are_listed_unless_they_are_there() {
    let cluster = cluster(1);
    let remake =
        |kind: &str| format!("ALTER TABLE jobs DROP note; ALTER TABLE jobs ADD note {kind}");
    let read = "UPDATE jobs SET price = 0 WHERE note = 'void'";
    let aside = format!("CREATE TABLE aside AS SELECT * FROM jobs; DROP TABLE jobs; {PRICES}");
    let back =
        |rows: &str| format!("{aside}; INSERT INTO jobs SELECT * FROM {rows}; DROP TABLE aside");
    let rekeyed = "CREATE TABLE jobs(id INTEGER, note TEXT PRIMARY KEY) WITHOUT ROWID";
    let (cell, row) = (json!([["open"]]), json!([[1, 5, "open"], [2, 6, null]]));
    for (name, release, listed) in [
        ("alike", remake("TEXT"), json!([])),
        ("read", format!("{read}; {}", remake("TEXT")), cell.clone()),
        ("retyped", remake("INTEGER"), cell.clone()),
        ("checked", remake("TEXT CHECK (note != '')"), cell),
        (
            "kept",
            "ALTER TABLE jobs RENAME note TO was; ALTER TABLE jobs ADD note".into(),
            json!([]),
        ),
        ("rekeyed", format!("DROP TABLE jobs; {rekeyed}"), row.clone()),
        ("aside", aside.clone(), row),
        ("copied", back("aside"), json!([])),
    ] {
        let rows = "INSERT INTO jobs VALUES (1, 5, 'open'), (2, 6, NULL)";
        let it = Workspace::new(&cluster, name, PRICES, rows);
        it.release(&release);
        let reply = it.restore(json!({"undo_upgrade": 2, "accept": ["later:2"]})).unwrap();
        let tables = reply["left"].as_array().unwrap().iter();
        let rows = tables.flat_map(|table| table["rows"].as_array().unwrap());
        assert_eq!(
            Value::from_iter(rows.map(|row| row["before"].clone())),
            listed,
            "{name}: {reply}"
        );
    }
}

#[test]
fn it_asks_if_a_client_may_have_chosen_a_value_that_goes_back() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(3));
    it.release("UPDATE jobs SET price = 0");
    for (write, doubts) in
        [("price = 7 WHERE id = 1", &[][..]), ("price = 0 WHERE id = 2", &["saved"])]
    {
        it.write(&format!("UPDATE jobs SET {write}"));
        assert_eq!(it.doubts(json!({"undo_upgrade": 2})), doubts);
    }
    let reply = it.restore(json!({"undo_upgrade": 2, "keep_saved": true})).unwrap();
    assert_eq!(left(&reply), json!([["jobs", 1], ["jobs", 2]]));
    assert_eq!(it.read("SELECT price FROM jobs"), json!([[7], [0], [350]]));
}

#[test]
fn an_index_over_a_join_finds_its_parents_for_as_long_as_it_needs_them() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, site); CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
        CREATE VIEW docs AS SELECT jobs.id, name FROM jobs JOIN sites ON sites.id = site;
        CREATE VIRTUAL TABLE words USING fts5(name, content = docs, content_rowid = id);
        CREATE TRIGGER added AFTER INSERT ON jobs BEGIN
          INSERT INTO words(rowid, name) SELECT * FROM docs WHERE id = new.id; END;
        CREATE TRIGGER removed BEFORE DELETE ON jobs BEGIN
          INSERT INTO words(words, rowid, name) SELECT 'delete', * FROM docs WHERE id = old.id; END";
    let rows = "INSERT INTO sites VALUES (1, 'dock'); INSERT INTO jobs VALUES (1, 1)";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release(
        "DELETE FROM jobs; DELETE FROM sites;
         INSERT INTO sites VALUES (2, 'yard'); INSERT INTO jobs VALUES (2, 2)",
    );
    assert_eq!(it.undo(2), json!([]));
    assert_eq!(it.read("SELECT rowid FROM words('dock OR yard')"), json!([[1]]));
}

#[test]
fn a_row_goes_back_once_the_release_that_gave_away_its_parents_id_is_undone() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites)";
    let rows = "INSERT INTO sites VALUES (1, 'dock'); INSERT INTO jobs VALUES (7, 1)";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release("DELETE FROM jobs");
    it.release("DELETE FROM sites; INSERT INTO sites(name) VALUES ('yard')");
    assert_eq!(
        [2, 3, 2].map(|version| it.undo(version)),
        [json!([["jobs", 7]]), json!([]), json!([])]
    );
    assert_eq!(it.read("SELECT name FROM jobs JOIN sites ON sites.id = site"), json!([["dock"]]));
}

#[test]
fn a_row_goes_back_to_a_table_that_was_remade_since_only_if_its_parent_is_there() {
    let cluster = cluster(1);
    let sites = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name);";
    let schema =
        format!("{sites} CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites)");
    let rows = "INSERT INTO sites VALUES (1, 'dock'); INSERT INTO jobs VALUES (7, 1)";
    let remake = format!("DROP TABLE sites; {sites}");
    let copy = format!(
        "CREATE TABLE aside AS SELECT * FROM sites; {remake}
         INSERT INTO sites SELECT * FROM aside; DROP TABLE aside"
    );
    let remade = |name, releases: &[&String]| {
        let it = Workspace::new(&cluster, name, &schema, rows);
        it.release("DELETE FROM jobs");
        releases.iter().for_each(|sql| it.release(sql));
        it.release("ALTER TABLE sites RENAME TO places");
        it.write("INSERT INTO places(name) VALUES ('yard')");
        it
    };
    let it = remade("copied", &[&copy]);
    it.undo_despite(2, &["later:3"]);
    assert_eq!(it.read("SELECT name FROM jobs JOIN places ON places.id = site"), json!([["dock"]]));
    for (name, releases) in [("twice", [&remake, &remake]), ("both", [&remake, &copy])] {
        let doubts = remade(name, &releases).doubts(json!({"undo_upgrade": 2}));
        assert!(doubts.iter().any(|it| it.starts_with("later:")), "{name}: {doubts:?}");
    }
}

#[test]
fn a_row_gets_no_stranger_who_differs_only_in_an_added_column() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE sites(id INTEGER PRIMARY KEY, name);
        CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites ON DELETE CASCADE)";
    let rows = "INSERT INTO sites VALUES (1, 'dock'); INSERT INTO jobs VALUES (7, 1)";
    let it = Workspace::new(&cluster, "acme", schema, rows);
    it.release("DELETE FROM sites");
    it.release("ALTER TABLE sites ADD town");
    it.write("INSERT INTO sites(name, town) VALUES ('dock', 'Hull')");
    it.undo(2);
    assert_eq!(it.read("SELECT * FROM jobs"), json!([]));
}

#[test]
fn a_row_gets_no_stranger_in_an_own_table_that_was_remade_since() {
    let cluster = cluster(1);
    let vans =
        "CREATE TABLE vans(id INTEGER PRIMARY KEY, name); INSERT INTO vans VALUES (1, 'red')";
    let rows = format!(
        "{}; {vans}, (2, 'blue'); CREATE TABLE trips(job REFERENCES jobs ON DELETE CASCADE, van REFERENCES vans);
         INSERT INTO trips VALUES (1, 1), (1, 2)",
        jobs(1)
    );
    let it = Workspace::new(&cluster, "acme", PRICES, &rows);
    it.release("DELETE FROM jobs");
    it.write(&format!("DROP TABLE vans; {vans}, (2, 'green')"));
    assert_eq!(it.doubts(json!({"undo_upgrade": 2})), ["later:vans"]);
}

#[test]
fn releases_are_undone_in_turn_but_for_what_a_client_wrote() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(4));
    it.release(DAMAGE);
    it.write("UPDATE jobs SET price = 9 WHERE id = 1; UPDATE jobs SET price = 1 WHERE id = 1");
    it.release("UPDATE jobs SET price = price * 100; DELETE FROM jobs WHERE id = 4");
    it.write("UPDATE jobs SET price = 2 WHERE id = 2; UPDATE jobs SET note = 'n' WHERE id = 3");
    it.undo_despite(3, &["partly", "saved"]);
    assert_eq!(it.undo_despite(2, &["saved", "later:3"]), json!([["jobs", 1], ["jobs", 2]]));
    assert_eq!(it.read("SELECT price FROM jobs"), json!([[1], [2], [350], [450]]));
}

#[test]
fn a_search_index_that_triggers_keep_follows_the_rows() {
    let cluster = cluster(1);
    let schema = format!(
        "{PRICES}; CREATE TABLE log(what);
         CREATE VIRTUAL TABLE words USING fts5(note, content = jobs, content_rowid = id);
         CREATE TRIGGER added AFTER INSERT ON jobs WHEN new.price > 0 BEGIN
           INSERT INTO words(rowid, note) VALUES (new.id, new.note); END;
         CREATE TRIGGER changed AFTER UPDATE OF note ON jobs WHEN new.price > 0 BEGIN
           INSERT INTO words(words, rowid, note) VALUES ('delete', old.id, old.note);
           INSERT INTO log VALUES (new.note);
           INSERT INTO words(rowid, note) VALUES (new.id, new.note); END"
    );
    let rows = "INSERT INTO jobs VALUES (1, 1, 'pump'), (2, 1, 'pump'), (3, 0, 'pump')";
    let it = Workspace::new(&cluster, "acme", &schema, rows);
    it.release("UPDATE jobs SET note = 'oops'");
    it.write("UPDATE jobs SET note = 'valve' WHERE id = 2");
    assert_eq!(it.undo_despite(2, &["partly"]), json!([["jobs", 2], ["log", 1], ["log", 2]]));
    let found = ["pump", "valve", "oops"]
        .map(|word| it.read(&format!("SELECT rowid FROM words('{word}')")));
    assert_eq!(found, [json!([[1]]), json!([[2]]), json!([])]);
    assert_eq!(it.read("SELECT * FROM log"), json!([["oops"], ["oops"], ["valve"]]));
}

#[test]
fn one_version_is_undone_of_several_that_one_record_passed() {
    let cluster = cluster(1);
    let it = Workspace::new(
        &cluster,
        "acme",
        PRICES,
        &(jobs(2) + "; INSERT INTO jobs VALUES (3, 150, '')"),
    );
    it.publish("CREATE UNIQUE INDEX once ON jobs(price); UPDATE jobs SET price = price + 1000");
    it.publish(DAMAGE);
    it.publish("UPDATE jobs SET note = 'fourth'");
    assert_eq!(it.restore(json!({"undo_upgrade": 3})).unwrap()["upgraded"], Value::Null);
    it.read("SELECT 1");
    printed(&cluster, &["schema", "mend", "acme", "DELETE FROM jobs WHERE id = 3"]);
    let preview = it.restore(json!({"undo_upgrade": 3, "preview": true})).unwrap();
    assert_eq!(["restored", "upgraded"].map(|it| preview[it]["schema_version"].clone()), [1, 4]);
    assert_eq!(it.undo(3), json!([]));
    assert_eq!(it.read("SELECT * FROM jobs"), json!([[1, 1150, "fourth"], [2, 1250, "fourth"]]));
}

#[test]
fn a_large_undo_loses_no_write_that_races_with_it() {
    const ROWS: u32 = 6000;
    let cluster = cluster_with(&["--regions", "1", "--latency", "0", "--buffer", "4MiB"]);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(ROWS));
    let client = &it.client;
    let write = |sql: &str| eventually("the buffer has room", || client.sql("acme", sql).ok());
    for part in 0..4 {
        write(&format!("UPDATE jobs SET note = hex(randomblob(200)) WHERE id % 4 = {part}"));
    }
    it.release(DAMAGE);
    let (parts, mut written) = (|| counted(&cluster, "tidewater_lake_upgrade_parts_total"), 0);
    let of_upgrade = parts();
    std::thread::scope(|scope| {
        let undo = |it: &Client| it.post("/v1/history/acme/restore", json!({"undo_upgrade": 2}));
        let undo = scope.spawn(move || client.patiently(undo).unwrap());
        while !undo.is_finished() {
            written += 1;
            write(&format!("UPDATE jobs SET price = -1 WHERE id = {written}"));
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    let counts = "SELECT sum(price = -1), sum(price = 100 * id + 50) FROM jobs";
    assert_eq!(it.read(counts), json!([[written, ROWS - written]]));
    assert!(0 < of_upgrade && of_upgrade < parts());
}

#[test]
fn a_child_gets_no_stranger_under_any_kind_of_key() {
    let cluster = cluster(1);
    for (name, users) in [
        ("text", "(login TEXT PRIMARY KEY, name)"),
        ("tree", "(login TEXT PRIMARY KEY, name) WITHOUT ROWID"),
        ("unique", "(id INTEGER PRIMARY KEY, login TEXT UNIQUE, name)"),
    ] {
        let schema = format!(
            "CREATE TABLE users{users}; CREATE TABLE notes(id INTEGER PRIMARY KEY, login REFERENCES users(login))"
        );
        let rows =
            "INSERT INTO users(login, name) VALUES ('sam', 'Sam'), ('ann', 'Ann'), ('cy', 'Cy');
            INSERT INTO notes VALUES (1, 'sam'), (2, 'ann')";
        let it = Workspace::new(&cluster, name, &schema, rows);
        it.release("DELETE FROM notes");
        it.write(
            "DELETE FROM users WHERE login = 'sam'; UPDATE users SET login = 'sam' WHERE login = 'cy';
             REPLACE INTO users(login, name) VALUES ('ann', 'Anna')",
        );
        assert_eq!(it.undo(2), json!([["notes", 1]]), "{name}");
        assert_eq!(it.read("SELECT name FROM notes JOIN users USING (login)"), json!([["Anna"]]));
    }
}

#[test]
fn only_a_rebuild_that_repeats_the_rows_needs_no_option() {
    let cluster = cluster(1);
    let schema = "CREATE TABLE jobs(id TEXT NOT NULL PRIMARY KEY, price INT, note TEXT)";
    for (name, columns, values, doubts) in [
        ("plain", "note TEXT, kind", "note, NULL", &[][..]),
        ("required", "note TEXT NOT NULL, kind", "coalesce(note, ''), 'new'", &[]),
        ("derived", "note TEXT, cents", "note, price * 100", &["later:3"]),
    ] {
        let it = Workspace::new(&cluster, name, schema, &jobs(2));
        it.release(DAMAGE);
        it.release(&format!(
            "PRAGMA foreign_keys = OFF; CREATE TABLE next(id TEXT NOT NULL PRIMARY KEY, price INT, {columns});
             INSERT INTO next SELECT id, price, {values} FROM jobs; DROP TABLE jobs;
             ALTER TABLE next RENAME TO jobs; PRAGMA foreign_key_check"
        ));
        assert_eq!(it.doubts(json!({"undo_upgrade": 2})), doubts, "{name}");
        assert_eq!(it.undo_despite(2, doubts), json!([]));
        assert_eq!(it.read("SELECT price FROM jobs"), json!([[150], [250]]));
    }
}

#[test]
fn the_command_skips_and_counts_the_databases_in_doubt() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(1));
    it.client.create("bolt", REGIONS[0], Some("acme")).unwrap();
    it.client.script("bolt", &jobs(1)).unwrap();
    it.release(DAMAGE);
    it.client.script("bolt", "UPDATE jobs SET note = 'seen'").unwrap();
    let all = ["db", "restore", "--app", "acme", "--undo-upgrade", "2"];
    let prices = || {
        ["acme", "bolt"]
            .map(|db| it.client.sql(db, "SELECT price FROM jobs").unwrap()[0][0].clone())
    };
    let preview = printed_json(&cluster, &[&all[..], &["--preview"]].concat());
    assert_eq!(preview["in_doubt"][0]["needs"], "--accept saved");
    let output = tidewater(&cluster, &all);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains("skipped 1 database") && prices() == [150, 1],
        "{said}"
    );
    printed(&cluster, &[&all[..], &["--accept", "saved"]].concat());
    assert_eq!(prices(), [150, 150]);
}

#[test]
fn the_command_undoes_a_version_in_every_database_that_took_it() {
    let cluster = cluster(1);
    let it = Workspace::new(&cluster, "acme", PRICES, &jobs(2));
    let add = |name| {
        it.client.create(name, REGIONS[0], Some("acme")).unwrap();
        it.client.script(name, &jobs(2)).unwrap();
    };
    add("bolt");
    it.release(DAMAGE);
    it.client.script("bolt", "UPDATE jobs SET price = 7 WHERE id = 2").unwrap();
    add("late");
    let all = ["db", "restore", "--app", "acme", "--undo-upgrade", "2"];
    let said = printed(&cluster, &[&all[..], &["--preview"]].concat());
    assert!(
        said.contains("2 databases took version 2. This would put back 3 rows, and leave 1 row"),
        "{said}"
    );
    let reply = printed_json(&cluster, &all);
    assert_eq!(
        (&reply["databases"][1]["db"], left(&reply["databases"][1])),
        (&json!("bolt"), json!([["jobs", 2]]))
    );
    let prices = ["acme", "bolt", "late"]
        .map(|db| it.client.sql(db, "SELECT sum(price) FROM jobs").unwrap());
    assert_eq!(prices, [400, 157, 400].map(|sum| json!([[sum]])));
    let said = printed(&cluster, &["db", "restore", "bolt", "--undo-upgrade", "2"]);
    assert!(said.contains("jobs: 1 row left") && said.contains("bolt is unchanged"), "{said}");

    for (body, code) in [
        (json!({"undo_upgrade": 2, "accept": ["all"]}), "BAD_REQUEST"),
        (json!({"undo_upgrade": 2, "table": []}), "BAD_REQUEST"),
        (json!({"undo_upgrade": 3}), "NOT_FOUND"),
        (json!({"undo_upgrade": 0}), "NOT_FOUND"),
        (json!({"undo_upgrade": 2, "at": "now"}), "BAD_REQUEST"),
        (json!({"undo_upgrade": 2, "only_deleted": true}), "BAD_REQUEST"),
        (json!({"undo_upgrade": 2, "table": "job"}), "NOT_FOUND"),
        (json!({}), "BAD_REQUEST"),
    ] {
        assert_eq!(it.restore(body.clone()).unwrap_err().code, code, "{body}");
    }
}

#[test]
fn one_side_of_a_transfer_goes_back_only_if_that_is_accepted() {
    let cluster = cluster(1);
    let schema = format!("{PRICES}; CREATE TABLE tills(id INTEGER PRIMARY KEY, cash INTEGER)");
    let take = "UPDATE jobs SET price = price - 10 WHERE id = 1";
    let give = "UPDATE jobs SET price = price + 10 WHERE id = 2";
    for (name, release, is_doubted) in [
        ("rows", format!("{take}; {give}"), true),
        ("tables", format!("{take}; UPDATE tills SET cash = cash + 10"), true),
        ("case", "UPDATE jobs SET price = price + iif(id = 1, -10, 10)".into(), true),
        ("alike", format!("{DAMAGE}; ALTER TABLE jobs ADD tax; UPDATE jobs SET tax = 0"), false),
    ] {
        let it = Workspace::new(
            &cluster,
            name,
            &schema,
            &(jobs(2) + "; INSERT INTO tills VALUES (1, 0)"),
        );
        it.release(&release);
        assert!(it.doubts(json!({"undo_upgrade": 2})).is_empty(), "{name}");
        it.write("UPDATE jobs SET price = price + 1 WHERE id = 1");
        assert_eq!(it.doubts(json!({"undo_upgrade": 2})) == ["partly"], is_doubted, "{name}");
        assert_eq!(it.undo_despite(2, &["partly"]), json!([["jobs", 1]]));
    }
}
