//! A database's own objects, beside the versions of its app.

use crate::fleet::Fleet;

const JOBS: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)";

#[test]
fn no_object_may_take_a_name_that_a_live_version_has() {
    let mut fleet = Fleet::new(&format!(
        "{JOBS}; CREATE TABLE notes_data(a); CREATE TRIGGER noted AFTER INSERT ON jobs BEGIN SELECT 1; END"
    ));
    fleet.publish("ALTER TABLE jobs RENAME TO tasks; DROP TABLE notes_data");
    fleet.sql(2, "CREATE TABLE mine(a)");
    for (version, ddl) in [
        (2, "CREATE TABLE IF NOT EXISTS main.JOBS(a)"),
        (2, "CREATE VIEW jobs AS SELECT 1"),
        (2, "CREATE UNIQUE INDEX jobs ON mine(a)"),
        (2, "CREATE TRIGGER tasks AFTER INSERT ON mine BEGIN SELECT 1; END"),
        (2, "CREATE TABLE noted(a)"),
        (2, "CREATE VIRTUAL TABLE notes USING fts5(a)"),
        (2, "ALTER TABLE mine RENAME TO 'jobs'"),
        (1, "CREATE TABLE tasks AS SELECT 1"),
    ] {
        let refusal = fleet.try_sql(version, ddl).unwrap_err();
        assert!(refusal.contains("a live version of the app has"), "{ddl}: {refusal}");
    }
    fleet.sql(1, "CREATE TABLE IF NOT EXISTS jobs(a)");
    fleet.try_publish("", Some(2)).unwrap();
    fleet.sql(2, "CREATE TABLE jobs(a)");
}

#[test]
fn only_the_newest_names_may_rename_or_drop_an_own_column() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish("ALTER TABLE jobs ADD done");
    fleet.sql(1, "CREATE TABLE mine(a, b)");
    for change in ["DROP b", "DROP COLUMN b", "RENAME b TO c", "RENAME COLUMN b TO c"] {
        let refusal = fleet.try_sql(1, &format!("ALTER TABLE mine {change}")).unwrap_err();
        assert!(refusal.contains("as a client of the newest version"), "{refusal}");
    }
    fleet.sql(1, "ALTER TABLE mine ADD c");
    fleet.sql(1, "ALTER TABLE mine RENAME TO ours");
    fleet.sql(2, "ALTER TABLE ours DROP b");
}

#[test]
fn a_trigger_that_is_stored_in_other_words_runs_as_the_app_has_it() {
    let trigger = "CREATE TRIGGER tidy AFTER INSERT ON jobs BEGIN DELETE FROM jobs WHERE \"title\" ISNULL; END";
    let mut fleet = Fleet::new(&format!("{JOBS}; {trigger}"));
    fleet.upgrade().unwrap();
    let spoil = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'ISNULL', 'NOTNULL')";
    fleet.connection.execute_batch(spoil).unwrap();
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 'pump')");
    assert_eq!(fleet.sql(1, "SELECT id FROM jobs"), "1");
}

#[test]
fn an_older_client_adds_a_column_only_where_it_has_the_stored_text() {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "CREATE TABLE mine(job REFERENCES jobs, a)");
    fleet.publish("ALTER TABLE jobs ADD done");
    fleet.sql(1, "ALTER TABLE mine ADD b");
    fleet.publish("ALTER TABLE jobs RENAME TO tasks_of_the_day");
    let refusal = fleet.try_sql(1, "ALTER TABLE mine ADD c").unwrap_err();
    assert!(refusal.contains("as a client of the newest version"), "{refusal}");
    fleet.sql(3, "ALTER TABLE mine ADD c");
}

#[test]
fn own_objects_follow_renames_through_views_and_search_tables() {
    let mut fleet =
        Fleet::new(&format!("{JOBS}; CREATE VIEW titles AS SELECT id, title FROM jobs"));
    for sql in [
        "INSERT INTO jobs VALUES (1, 'pump')",
        "CREATE TABLE log(seen)",
        r#"CREATE VIEW a AS SELECT "title", "no column" AS text FROM titles"#,
        r#"CREATE VIEW b AS SELECT "title", text FROM a WHERE "title" IN (SELECT title FROM jobs)"#,
        "CREATE TRIGGER c INSTEAD OF UPDATE OF title ON b BEGIN INSERT INTO log VALUES (new.title); END",
        "CREATE VIRTUAL TABLE d USING fts5(title, content='jobs', content_rowid=id)",
        "INSERT INTO d(d) VALUES ('rebuild')",
    ] {
        fleet.sql(1, sql);
    }
    fleet.publish(
        "ALTER TABLE jobs RENAME title TO name; ALTER TABLE jobs RENAME id TO number;
         ALTER TABLE jobs RENAME TO tasks",
    );
    for (version, column) in [(1, "title"), (2, "name")] {
        assert_eq!(fleet.sql(version, "SELECT * FROM b"), "'pump'|'no column'");
        fleet.sql(version, &format!("UPDATE b SET {column} = {version}"));
        assert_eq!(
            fleet.sql(version, &format!("SELECT rowid, {column} FROM d('pump')")),
            "1|'pump'"
        );
    }
    assert_eq!(fleet.sql(2, "SELECT * FROM log"), "'1' '2'");
}

#[test]
fn an_own_view_that_cannot_follow_holds_the_upgrade_back() {
    for column in ["title", "\"title\""] {
        let mut fleet = Fleet::new(JOBS);
        fleet.sql(1, &format!("CREATE VIEW mine AS SELECT {column} FROM (SELECT title FROM jobs)"));
        fleet.publish("ALTER TABLE jobs RENAME title TO name");
        let failure = fleet.upgrade().unwrap_err();
        assert!(failure.cause.contains("own mine can't follow"), "{failure}");
    }
}

#[test]
fn what_is_dropped_constrains_nothing_and_is_never_read_as_text() {
    for retires_at_once in [false, true] {
        let mut fleet = Fleet::new(&format!("{JOBS}; CREATE TABLE sites(id INTEGER PRIMARY KEY)"));
        fleet.sql(1, "INSERT INTO jobs VALUES (1, 'pump')");
        fleet.sql(1, r#"CREATE VIEW mine AS SELECT "title" FROM jobs"#);
        fleet.sql(
            1,
            "CREATE TABLE visits(a REFERENCES sites ON DELETE SET DEFAULT NOT NULL, job REFERENCES jobs,
             CONSTRAINT k FOREIGN KEY (job) REFERENCES sites(id))",
        );
        let release = "DROP TABLE sites; ALTER TABLE jobs DROP title";
        fleet.try_publish(release, retires_at_once.then_some(2)).unwrap();
        fleet.upgrade().unwrap();
        fleet.try_publish("", Some(2)).unwrap();
        assert!(fleet.try_sql(3, "SELECT * FROM mine").unwrap_err().contains("no such column"));
        fleet.sql(3, "ALTER TABLE visits ADD note");
        fleet.sql(3, "INSERT INTO visits VALUES (9, 1, '')");
        for row in ["9, 2", "NULL, 1"] {
            let refusal = fleet.try_sql(3, &format!("INSERT INTO visits VALUES ({row}, '')"));
            assert!(refusal.unwrap_err().contains("constraint failed"));
        }
    }
}

#[test]
fn an_own_join_on_a_renamed_column_fails_alone_for_older_clients() {
    for join in ["t NATURAL JOIN mine", "t JOIN mine USING (b)"] {
        let mut fleet = Fleet::new("CREATE TABLE t(a)");
        fleet.publish("ALTER TABLE t RENAME a TO b");
        for sql in [
            "INSERT INTO t VALUES (1), (2)",
            "CREATE TABLE mine(b)",
            "CREATE VIEW plain AS SELECT b + 1 FROM t",
            &format!("CREATE VIEW joined AS SELECT count(*) FROM {join}"),
            &format!(
                "CREATE TRIGGER tidy AFTER INSERT ON mine BEGIN
                DELETE FROM mine WHERE 0 IS NOT DISTINCT FROM (SELECT count(*) FROM {join}); END"
            ),
            "INSERT INTO mine VALUES (1)",
        ] {
            fleet.sql(2, sql);
        }
        assert_eq!(fleet.sql(1, "SELECT a, plain.* FROM t, plain"), "1|2 1|3 2|2 2|3");
        fleet.try_sql(1, "SELECT * FROM joined").unwrap_err();
        fleet.try_sql(1, "INSERT INTO mine VALUES (2)").unwrap_err();
        assert_eq!(fleet.sql(2, "SELECT * FROM joined"), "1");
    }
}

#[test]
fn views_and_triggers_follow_the_column_that_has_a_full_text_tables_name() {
    for module in ["fts3", "fts4", "fts5"] {
        let mut fleet = Fleet::new(&format!("CREATE VIRTUAL TABLE docs USING {module}(body)"));
        let marked = if module == "fts5" {
            "highlight(docs, 0, '<', '>')"
        } else {
            "snippet(docs, '<', '>')"
        };
        for sql in [
            "CREATE TABLE banned(word, docs)",
            &format!("CREATE VIEW marked AS SELECT {marked} FROM docs WHERE docs.docs MATCH 'pump'"),
            "CREATE VIEW aliased AS SELECT (SELECT docs FROM banned) FROM docs d WHERE \"docs\" MATCH 'pump'",
            "CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM docs WHERE docs MATCH new.word;
             INSERT INTO docs(docs) VALUES ('optimize'); END",
            "CREATE VIEW stale AS SELECT * FROM missing",
            "INSERT INTO docs VALUES ('pump'), ('valve')",
        ] {
            fleet.sql(1, sql);
        }
        fleet.try_publish("ALTER TABLE docs RENAME TO search", Some(2)).unwrap();
        fleet.sql(2, "INSERT INTO banned VALUES ('valve', 5)");
        assert_eq!(fleet.sql(2, "SELECT * FROM marked, aliased, search"), "'<pump>'|5|'pump'");
    }
}

#[test]
fn a_virtual_table_is_not_renamed_if_that_breaks_a_view_or_a_trigger() {
    let select = "SELECT search FROM docs, mine";
    for code in [
        format!("CREATE VIEW v AS {select}"),
        format!("CREATE TRIGGER v AFTER UPDATE OF search ON mine BEGIN {select}; END"),
    ] {
        let mut fleet = Fleet::new("CREATE VIRTUAL TABLE docs USING fts5(body)");
        fleet.sql(1, "CREATE TABLE mine(search)");
        fleet.sql(1, &code);
        fleet.try_publish("ALTER TABLE docs RENAME TO search", Some(2)).unwrap();
        let failure = fleet.upgrade().unwrap_err();
        assert!(failure.cause.contains("ambiguous column name: search"), "{failure}");
    }
}

#[test]
fn a_star_keeps_an_own_result_whose_column_was_dropped() {
    for select in [
        "SELECT title, id FROM jobs",
        "SELECT DISTINCT (j.title) COLLATE NOCASE, id FROM jobs j ORDER BY title",
        "SELECT * FROM (SELECT title, id FROM jobs)",
        "WITH w AS (SELECT title, id FROM jobs) SELECT w.* FROM w",
        "SELECT title, id FROM jobs UNION SELECT title, id FROM jobs ORDER BY title",
        "SELECT * FROM plain",
        "SELECT title, id FROM plain WHERE title NOTNULL",
    ] {
        let mut fleet = Fleet::new(&format!("{JOBS}; INSERT INTO jobs VALUES (1, 'pump')"));
        fleet.sql(1, "CREATE VIEW plain AS SELECT title, id FROM jobs");
        fleet.sql(1, &format!("CREATE VIEW report AS {select}"));
        fleet.sql(1, "CREATE TABLE mine(a)");
        fleet.publish("ALTER TABLE jobs DROP title");
        fleet.sql(2, "ALTER TABLE mine RENAME TO ours");
        for version in [1, 2] {
            assert_eq!(
                fleet.sql(version, "SELECT *, title FROM report"),
                "'pump'|1|'pump'",
                "{select}"
            );
        }
        fleet.publish("ALTER TABLE jobs RENAME id TO title");
        assert_eq!(fleet.sql(3, "SELECT *, title FROM report"), "'pump'|1|1", "{select}");
    }
}

#[test]
fn a_write_to_an_own_view_reaches_its_dropped_column() {
    let mut fleet = Fleet::new(JOBS);
    for ddl in [
        "CREATE VIEW report AS SELECT id, title FROM jobs",
        "CREATE TRIGGER put INSTEAD OF INSERT ON report
         BEGIN INSERT INTO jobs(id, title) VALUES (new.id, new.title); END",
        "CREATE TABLE mine(a)",
        "CREATE TRIGGER pass AFTER INSERT ON mine BEGIN INSERT INTO report(title) SELECT new.a; END",
    ] {
        fleet.sql(1, ddl);
    }
    fleet.publish("ALTER TABLE jobs DROP title");
    fleet.sql(2, "INSERT INTO report VALUES (1, 'pump')");
    fleet.sql(2, "INSERT INTO mine VALUES ('valve')");
    assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "1|'pump' 2|'valve'");
}
