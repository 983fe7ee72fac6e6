//! Every kind of change, with an old and a new client at once.

use crate::fleet::Fleet;

const JOBS: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT NOT NULL, cost TEXT)";

fn jobs() -> Fleet {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 'pump', '007')");
    fleet
}

#[test]
fn an_old_client_keeps_the_columns_that_it_cannot_see() {
    let mut fleet = jobs();
    fleet.publish(
        "ALTER TABLE jobs ADD rank INT NOT NULL DEFAULT 4; CREATE INDEX by_rank ON jobs(rank)",
    );
    assert_eq!(fleet.sql(2, "UPDATE jobs SET rank = rank + 5 RETURNING *"), "1|'pump'|'007'|9");
    assert_eq!(fleet.sql(1, "UPDATE jobs SET title = 'a' RETURNING *"), "1|'a'|'007'");
    fleet.sql(1, "REPLACE INTO jobs VALUES (1, 'b', NULL), (2, 'c', NULL)");
    fleet.sql(1, "INSERT OR REPLACE INTO jobs(title, id) SELECT 'd', '1'");
    fleet.sql(
        1,
        "INSERT INTO jobs VALUES (1, 'e', 1) ON CONFLICT DO UPDATE SET cost = excluded.cost",
    );
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1|'d'|'1'|9 2|'c'|NULL|4");
    assert!(fleet.try_sql(1, "SELECT rank FROM jobs").is_err());
    assert!(fleet.try_sql(1, "SELECT __hidden__t1_c4 FROM jobs").unwrap_err().contains("reserved"));
}

#[test]
fn replace_finds_its_row_by_any_kind_of_key() {
    for (columns, verb) in [
        ("k TEXT PRIMARY KEY, v)", "REPLACE"),
        ("k TEXT COLLATE NOCASE, v, PRIMARY KEY (k)) WITHOUT ROWID", "INSERT OR REPLACE"),
        ("id INTEGER PRIMARY KEY, k UNIQUE, v)", "REPLACE"),
        ("k TEXT PRIMARY KEY ON CONFLICT REPLACE, v)", "INSERT"),
    ] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t({columns}"));
        fleet.publish("ALTER TABLE t ADD note DEFAULT 'none'");
        fleet.sql(2, "INSERT INTO t(k, v, note) VALUES ('a', 1, NULL), ('b', 1, 'kept')");
        fleet.sql(1, &format!("{verb} INTO t(k, v) VALUES ('a', 2), ('b', 2), ('c', 2)"));
        let rows = fleet.sql(2, "SELECT v, note FROM t ORDER BY k");
        assert_eq!(rows, "2|NULL 2|'kept' 2|'none'", "{columns}");
    }
}

#[test]
fn replace_tries_every_key_that_it_is_given() {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, k UNIQUE)");
    fleet.publish("ALTER TABLE t ADD note DEFAULT key");
    fleet.sql(2, "INSERT INTO t VALUES (1, 'a', 'kept')");
    fleet.sql(1, "REPLACE INTO t VALUES (NULL, 'a')");
    fleet.sql(1, "REPLACE INTO t(_rowid_, k) VALUES (2, 'b'), (3, 'c')");
    assert_eq!(fleet.sql(2, "SELECT * FROM t"), "2|'b'|'kept' 3|'c'|'key'");
}

#[test]
fn each_version_has_its_own_names() {
    let mut fleet = jobs();
    fleet.publish(
        "ALTER TABLE jobs RENAME title TO x; ALTER TABLE jobs RENAME cost TO title;
         ALTER TABLE jobs RENAME x TO cost; ALTER TABLE jobs RENAME TO tasks;
         CREATE TABLE jobs(other UNIQUE)",
    );
    fleet.sql(2, "INSERT INTO tasks(cost, title) VALUES ('valve', '3')");
    assert_eq!(fleet.sql(1, "SELECT title FROM jobs"), "'pump' 'valve'");
    assert_eq!(fleet.sql(2, "SELECT title FROM tasks"), "'007' '3'");
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "");
}

#[test]
fn a_dropped_column_stays_until_its_last_version_is_retired() {
    let mut fleet = jobs();
    fleet.publish("ALTER TABLE jobs DROP title; ALTER TABLE jobs ADD title INT");
    fleet.sql(2, "REPLACE INTO jobs VALUES (1, 'x', 5), (2, 'y', 6)");
    assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "1|'pump'|'x' 2|NULL|'y'");
    fleet.try_publish("", Some(2)).unwrap();
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1|'x'|5 2|'y'|6");
    assert_eq!(fleet.sql(3, "SELECT count(*) FROM pragma_table_xinfo('jobs')"), "3");
    assert!(fleet.try_sql(1, "SELECT 1").unwrap_err().contains("retired"));
}

#[test]
fn a_dropped_table_serves_old_clients_and_constrains_nothing() {
    let mut fleet = Fleet::new(&format!("{JOBS}; CREATE TABLE notes(job REFERENCES jobs, body)"));
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 'a', 1)");
    fleet.sql(1, "INSERT INTO notes VALUES (1, 'old')");
    fleet.publish("DROP TABLE notes; CREATE TABLE notes(body)");
    fleet.sql(2, "DELETE FROM jobs");
    assert_eq!(fleet.sql(1, "SELECT * FROM notes"), "1|'old'");
    assert_eq!(fleet.sql(2, "SELECT * FROM notes"), "");
}

#[test]
fn p6_a_retyped_column_keeps_each_value_as_its_writer_declared_it() {
    let mut fleet = jobs();
    fleet.publish("ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER DEFAULT '5'");
    assert_eq!(fleet.sql(2, "INSERT INTO jobs VALUES (2, 'a', 7.0) RETURNING cost"), "7");
    fleet.sql(1, "INSERT INTO jobs VALUES (3, 'a', 7)");
    fleet.sql(2, "INSERT INTO jobs(title) VALUES ('a')");
    fleet.sql(2, "UPDATE jobs SET title = 'b'");
    assert_eq!(fleet.sql(1, "SELECT cost FROM jobs"), "'007' 7 '7' 5");
    fleet.sql(1, "UPDATE jobs SET (title, cost) = ('c', cost + 1) WHERE id = 2");
    fleet.sql(2, "UPDATE jobs SET cost = cost || '0', title = 'd' WHERE id = 3");
    fleet.sql(
        2,
        "INSERT INTO jobs VALUES (4, 'e', 1) ON CONFLICT DO UPDATE SET cost = '1' || excluded.cost",
    );
    assert_eq!(fleet.sql(2, "SELECT cost FROM jobs"), "'007' '8' 70 11");
}

#[test]
fn whole_reals_and_added_defaults_are_written_out() {
    let mut fleet = Fleet::new("CREATE TABLE t(x REAL)");
    fleet.sql(1, "INSERT INTO t VALUES (2)");
    fleet.publish("ALTER TABLE t ADD y TEXT DEFAULT 4");
    fleet.upgrade().unwrap();
    fleet.publish("ALTER TABLE t ALTER y TO y TEXT DEFAULT 5; ALTER TABLE t ADD z INT DEFAULT 1");
    fleet.publish("ALTER TABLE t ALTER x TO x TEXT; ALTER TABLE t ALTER z TO z INT DEFAULT 2");
    fleet.sql(1, "INSERT INTO t VALUES (3)");
    assert_eq!(fleet.sql(4, "SELECT * FROM t"), "2.0|'4'|1 3.0|'5'|2");
}

#[test]
fn every_version_obeys_the_newest_constraints_and_triggers() {
    let mut fleet = jobs();
    fleet.publish(
        "ALTER TABLE jobs RENAME title TO name;
         ALTER TABLE jobs ADD edits INT DEFAULT 0 CHECK (edits < 2);
         CREATE UNIQUE INDEX one_name ON jobs(lower(name)) WHERE name <> 'name';
         CREATE TABLE archive(id, name, cost, edits);
         CREATE VIEW names AS SELECT name FROM jobs;
         CREATE TRIGGER edited AFTER UPDATE OF name ON jobs BEGIN
           UPDATE jobs SET edits = edits + 1 WHERE id = NEW.id;
           INSERT INTO archive SELECT * FROM jobs WHERE id = NEW.id;
         END",
    );
    assert!(
        fleet.try_sql(1, "INSERT INTO jobs VALUES (2, 'PUMP', 1)").unwrap_err().contains("UNIQUE")
    );
    fleet.sql(1, "UPDATE jobs SET title = 'valve'");
    assert_eq!(fleet.sql(2, "SELECT * FROM archive, names"), "1|'valve'|'007'|1|'valve'");
    assert!(fleet.try_sql(1, "UPDATE jobs SET title = 'x'").unwrap_err().contains("CHECK"));
    fleet.publish("DROP TRIGGER edited; DROP INDEX one_name; DROP VIEW names");
    fleet.sql(1, "INSERT INTO jobs VALUES (2, 'valve', 1)");
    assert_eq!(fleet.sql(2, "SELECT * FROM names"), "'valve' 'valve'");
}

#[test]
fn a_rebuilt_table_keeps_its_ids_and_each_version_its_order() {
    let mut fleet = jobs();
    fleet.publish(
        "PRAGMA foreign_keys=OFF;
         CREATE TABLE new_jobs(cost INTEGER, urgent DEFAULT 0, id INTEGER PRIMARY KEY, name TEXT);
         INSERT INTO new_jobs(cost, id, name) SELECT cost, id, title FROM jobs;
         DROP TABLE jobs; ALTER TABLE new_jobs RENAME TO jobs; PRAGMA foreign_keys=ON;",
    );
    assert!(!fleet.app.changes_data(fleet.stored));
    assert_eq!(fleet.sql(1, "INSERT INTO jobs VALUES (2, 'a', 3) RETURNING *"), "2|'a'|'3'");
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "'007'|0|1|'pump' '3'|0|2|'a'");
    let joined = "SELECT *, b.* FROM jobs a JOIN jobs AS b USING (id, cost) WHERE id = 2";
    assert_eq!(fleet.sql(1, joined), "2|'a'|'3'|'a'|2|'a'|'3'");
}

#[test]
fn a_rebuild_that_changes_rows_keeps_what_old_clients_see() {
    for key in ["id INTEGER PRIMARY KEY", "id TEXT PRIMARY KEY", "id"] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t({key}, a, gone, n TEXT)"));
        fleet.sql(
            1,
            "INSERT INTO t VALUES (1, 0, 'x', '1'), (2, NULL, 'y', '02'), (3, 3, 'z', '3')",
        );
        fleet.publish(&format!(
            "CREATE TABLE u({key}, a NOT NULL, n INT);
             INSERT INTO u SELECT id, coalesce(a, 9), n FROM t; DELETE FROM u WHERE a = 0;
             DROP TABLE t; ALTER TABLE u RENAME TO t"
        ));
        assert_eq!(
            fleet.sql(1, "SELECT rowid, a, gone, n FROM t"),
            "2|9|'y'|'02' 3|3|'z'|'3'",
            "{key}"
        );
    }
}

#[test]
fn other_ways_to_rebuild_keep_ids_too() {
    let new = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)";
    for sql in [
        format!("ALTER TABLE jobs RENAME TO old; {new}; INSERT INTO jobs SELECT id, title FROM old; DROP TABLE old"),
        format!(
            "BEGIN; CREATE TEMPORARY TABLE backup(id, title); INSERT INTO backup SELECT id, title FROM jobs;
             DROP TABLE jobs; {new}; INSERT INTO jobs SELECT * FROM backup; DROP TABLE backup; COMMIT"
        ),
    ] {
        let mut fleet = jobs();
        fleet.publish(&sql);
        fleet.sql(2, "UPDATE jobs SET title = 5");
        assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "1|'5'|'007'", "{sql}");
    }
}

#[test]
fn a_backfill_reads_the_publish_time_and_seeded_numbers() {
    let backfill = "ALTER TABLE jobs ADD made TEXT DEFAULT CURRENT_TIMESTAMP; ALTER TABLE jobs ADD salt;
                    UPDATE jobs SET salt = random() || hex(randomblob(4)), cost = unixepoch('now', '+1 second')";
    let [first, second] = [true, false].map(|at_once| {
        let mut fleet = jobs();
        fleet.publish(backfill);
        if at_once {
            fleet.upgrade().unwrap();
        }
        fleet.publish("");
        assert_eq!(
            fleet.sql(2, "SELECT made, cost FROM jobs"),
            "'2027-01-15 08:00:01'|'1800000002'"
        );
        fleet.sql(2, "SELECT salt FROM jobs")
    });
    assert_eq!(first, second);
}

#[test]
fn a_counter_of_autoincrement_outlives_rebuilds_and_renames() {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, v TEXT)");
    fleet.sql(1, "INSERT INTO t VALUES (7, 'a')");
    fleet.sql(1, "DELETE FROM t");
    fleet.publish("ALTER TABLE t ALTER v TO v INT; ALTER TABLE t RENAME TO u");
    for (version, table, id) in [(2, "u", "8"), (1, "t", "9"), (2, "u", "10"), (1, "t", "11")] {
        assert_eq!(
            fleet.sql(version, &format!("INSERT INTO {table}(v) VALUES (1) RETURNING id")),
            id
        );
        fleet.sql(version, &format!("DELETE FROM {table}"));
    }
}

#[test]
fn full_text_search_follows_old_clients_writes() {
    let mut fleet = jobs();
    fleet.publish(
        "CREATE VIRTUAL TABLE search USING fts5(title); INSERT INTO search(rowid, title) SELECT id, title FROM jobs;
         CREATE TRIGGER indexed AFTER INSERT ON jobs BEGIN INSERT INTO search(rowid, title) VALUES (NEW.id, NEW.title); END",
    );
    fleet.publish("ALTER TABLE jobs RENAME title TO name");
    fleet.sql(1, "INSERT INTO jobs VALUES (2, 'big pump', 1)");
    assert_eq!(fleet.sql(3, "SELECT rowid FROM search('pump') ORDER BY 1"), "1 2");
}

#[test]
fn a_failed_upgrade_names_the_first_version_that_fails() {
    let mut fleet = jobs();
    fleet.sql(1, "INSERT INTO jobs VALUES (2, 'pump', 1)");
    for sql in ["", "ALTER TABLE jobs ADD x", "CREATE UNIQUE INDEX one ON jobs(title)", "", ""] {
        fleet.publish(sql);
    }
    let failure = fleet.upgrade().unwrap_err();
    assert_eq!(
        (failure.version.0, failure.cause.as_str()),
        (4, "UNIQUE constraint failed: jobs.title")
    );
}

#[test]
fn a_mistake_is_refused_with_its_line_and_cause() {
    let mut fleet = jobs();
    for (sql, expected) in [
        (
            "\u{feff}-- one\r\nSELECT 1;\r\nCREATE TABLE t(\r\na,,\r\nb)",
            "line 4: near \",\": syntax error",
        ),
        ("\n\nUPDATE jobs\nSET title = nothing_", "line 4: no such column: nothing_"),
        (
            "SELECT 1;\nINSERT INTO jobs VALUES (1, NULL, 1)",
            "line 2: it fails on a new database: NOT NULL",
        ),
        ("\nALTER TABLE jobs ADD who TEXT NOT NULL", "line 2: version 1 is live and would break"),
        ("\nALTER TABLE jobs ALTER nope TO nope INT", "line 2: no such column"),
        (
            "\nCREATE VIEW v AS SELECT nope FROM jobs",
            "line 2: v can't be read: no such column: nope",
        ),
        (
            "CREATE TRIGGER t AFTER DELETE ON jobs BEGIN DELETE FROM nope; END",
            "line 1: jobs can't be written",
        ),
        (
            "CREATE TABLE new(id, due);\nINSERT INTO new SELECT \"id\", \"due\" FROM jobs",
            "line 2: no such column: \"due\"",
        ),
        ("CREATE TABLE new AS SELECT \"titel\" FROM jobs", "line 1: no such column: \"titel\""),
        ("ATTACH 'x' AS x", "line 1: a migration can't use ATTACH"),
        ("SELECT 1;\n/* c */\nSELECT 'open", "line 3: unrecognized token"),
        ("DELETE FROM jobs WHERE id = ?", "line 1: a migration has no parameters"),
    ] {
        let refusal = fleet.refusal(sql);
        assert!(refusal.starts_with(expected), "{sql}: {refusal}");
    }
    fleet.try_publish("ALTER TABLE jobs ADD who TEXT NOT NULL", Some(2)).unwrap();
}

#[test]
fn a_double_quoted_string_in_an_old_trigger_does_not_block_a_backfill() {
    let mut fleet = jobs();
    fleet.publish(r#"CREATE TRIGGER t AFTER UPDATE ON jobs BEGIN SELECT "changed"; END"#);
    fleet.publish(r#"UPDATE jobs SET "title" = 'new'"#);
    fleet.upgrade().unwrap();
}

#[test]
fn a_new_constraint_is_checked_against_the_rows_that_are_there() {
    for (sql, cause) in [
        ("ALTER TABLE jobs ALTER cost TO cost TEXT NOT NULL", "NULL value in jobs.cost"),
        ("ALTER TABLE jobs ALTER title TO title TEXT CHECK (title < 'q')", "CHECK constraint"),
        ("ALTER TABLE jobs ADD n INT DEFAULT 0 CHECK (n > 0)", "CHECK constraint"),
        ("ALTER TABLE jobs ALTER cost TO cost TEXT REFERENCES jobs(id)", "FOREIGN KEY"),
    ] {
        let mut fleet = jobs();
        fleet.sql(1, "INSERT INTO jobs VALUES (2, 'valve', NULL)");
        fleet.publish(sql);
        let failure = fleet.upgrade().unwrap_err();
        assert!(failure.cause.contains(cause), "{sql}: {failure}");
    }
}

#[test]
fn each_version_reads_its_own_definitions() {
    let mut fleet = jobs();
    fleet.sql(1, "CREATE TABLE mine(x)");
    fleet.publish("DROP TABLE jobs; CREATE TABLE tasks(x)");
    let tables = "SELECT name FROM sqlite_master WHERE type = 'table' ORDER BY sqlite_master.name";
    assert_eq!(fleet.sql(1, tables), "'jobs' 'mine'");
    assert_eq!(fleet.sql(2, tables), "'mine' 'tasks'");
    let sql = fleet.sql(1, "SELECT m.sql FROM main.sqlite_schema m WHERE m.name = 'jobs'");
    assert_eq!(sql, format!("'{JOBS}'"));
}

#[test]
fn own_views_and_foreign_keys_follow_the_apps_renames() {
    let mut fleet = jobs();
    fleet.sql(1, "CREATE TABLE mine(job REFERENCES jobs(id) ON DELETE CASCADE)");
    fleet.sql(1, "CREATE VIEW titles(t) AS SELECT title FROM jobs, mine");
    fleet.publish("ALTER TABLE jobs RENAME title TO name; ALTER TABLE jobs RENAME TO tasks");
    for version in [1, 2] {
        assert!(
            fleet.try_sql(version, "INSERT INTO mine VALUES (9)").unwrap_err().contains("FOREIGN")
        );
        fleet.sql(version, "INSERT INTO mine VALUES (1)");
        assert_eq!(fleet.sql(version, "SELECT DISTINCT t FROM titles"), "'pump'");
    }
    assert!(
        fleet.try_sql(1, "CREATE VIEW v AS SELECT 1 FROM jobs").unwrap_err().contains("newest")
    );
    fleet.publish("CREATE TABLE mine(x)");
    assert!(fleet.upgrade().unwrap_err().cause.contains("its own mine"));
}
