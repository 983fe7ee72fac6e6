//! What older clients keep of the keys, collations and triggers that a release takes away, and what
//! that may not cost newer ones.

use crate::fleet::Fleet;

const USERS: &str = "CREATE TABLE users(id INTEGER PRIMARY KEY, email TEXT, seen INT DEFAULT 0);
                     CREATE UNIQUE INDEX one ON users(email)";
const UPSERT: &str =
    "INSERT INTO users(email) VALUES ('a') ON CONFLICT (email) DO UPDATE SET seen = seen + 1";

/// How many indexes are stored, which no client is shown.
fn stored_indexes(fleet: &mut Fleet) -> u32 {
    fleet.upgrade().unwrap();
    let count = "SELECT count(*) FROM main.sqlite_schema WHERE type = 'index'";
    fleet.connection.query_row(count, [], |row| row.get(0)).unwrap()
}

#[test]
fn a_key_that_is_gone_finds_old_clients_conflicts_and_constrains_nobody() {
    let mut fleet = Fleet::new(USERS);
    fleet.sql(1, UPSERT);
    fleet.publish("DROP INDEX one; ALTER TABLE users ADD name; UPDATE users SET name = 'Ann'");
    fleet.publish("UPDATE users SET seen = 10");
    fleet.sql(1, UPSERT);
    fleet.sql(1, "REPLACE INTO users(id, email, seen) SELECT 5, email, seen FROM users");
    assert_eq!(fleet.sql(3, "SELECT * FROM users"), "5|'a'|11|'Ann'");
    assert!(fleet.try_sql(2, UPSERT).unwrap_err().contains("does not match"));

    fleet.sql(2, "REPLACE INTO users(email) VALUES ('a')");
    fleet.sql(1, "INSERT INTO users(email) VALUES ('a')");
    fleet.sql(1, "UPDATE OR REPLACE users SET email = email");
    assert_eq!(fleet.sql(1, "SELECT id FROM users WHERE email = 'a' ORDER BY id"), "5 6 7");
    fleet.sql(1, "DELETE FROM users WHERE id = 6");
    assert_eq!(fleet.sql(3, "SELECT name FROM pragma_index_list('users')"), "");
    assert_eq!(stored_indexes(&mut fleet), 1);
    fleet.try_publish("", Some(2)).unwrap();
    assert_eq!(stored_indexes(&mut fleet), 0);
}

#[test]
fn a_newer_trigger_goes_by_the_newest_keys_and_collations_whoever_fires_it() {
    let mut fleet = Fleet::new(&format!("{USERS}; CREATE TABLE events(email)"));
    fleet.sql(1, "INSERT INTO users(email) VALUES ('a'), ('A')");
    fleet.publish(
        "DROP INDEX one; ALTER TABLE users ALTER COLUMN email TO email TEXT COLLATE NOCASE
           CHECK (email <> 'X');
         CREATE TRIGGER t AFTER INSERT ON events BEGIN
           UPDATE users SET seen = 1 WHERE email = NEW.email;
           INSERT OR IGNORE INTO users(email) VALUES (NEW.email);
         END",
    );
    fleet.sql(1, "INSERT INTO events VALUES ('a')");
    assert_eq!(fleet.sql(1, "SELECT email, seen FROM users ORDER BY id"), "'a'|1 'A'|1 'a'|0");
    assert!(fleet.try_sql(1, "UPDATE users SET email = 'x'").unwrap_err().contains("CHECK"));
    let count = "SELECT count(*) FROM users WHERE email = 'A'";
    assert_eq!([1, 2].map(|version| fleet.sql(version, count)), ["1", "3"]);
}

#[test]
fn an_old_upsert_overwrites_no_row_that_only_a_newer_collation_matches() {
    let mut fleet = Fleet::new(USERS);
    fleet.sql(1, "INSERT INTO users(email) VALUES ('A')");
    fleet.publish("ALTER TABLE users ALTER COLUMN email TO email TEXT COLLATE NOCASE");
    assert!(fleet.try_sql(1, UPSERT).unwrap_err().contains("UNIQUE"));
    fleet.sql(2, UPSERT);
    assert_eq!(fleet.sql(1, "SELECT email, seen FROM users"), "'A'|1");
}

#[test]
fn a_key_that_cannot_be_kept_for_a_live_version_must_retire_it() {
    let rebuild = "CREATE TABLE new(a, b); INSERT INTO new SELECT * FROM t; DROP TABLE t;
                   ALTER TABLE new RENAME TO t";
    for (schema, cause) in [
        ("CREATE TABLE t(a UNIQUE ON CONFLICT REPLACE, b)", "ON CONFLICT REPLACE"),
        ("CREATE TABLE t(a, b, PRIMARY KEY (a, b) ON CONFLICT IGNORE)", "ON CONFLICT IGNORE"),
        ("CREATE TABLE t(a, b); CREATE UNIQUE INDEX i ON t(a ->> 'id')", "upserts"),
    ] {
        let mut fleet = Fleet::new(schema);
        fleet.publish("CREATE TABLE other(a)");
        let refusal = fleet.refusal(rebuild);
        assert!(refusal.contains(cause) && refusal.contains("--retire-before 3"), "{refusal}");
        fleet.try_publish(rebuild, Some(3)).unwrap();
    }
}

#[test]
fn a_dropped_table_that_an_index_failed_on_can_be_dropped_without_it() {
    let mut fleet = Fleet::new("CREATE TABLE t(a); CREATE TABLE other(a)");
    fleet.sql(1, "INSERT INTO t VALUES (1), (1)");
    fleet.publish("CREATE UNIQUE INDEX one ON t(a)");
    fleet.upgrade().unwrap_err();
    fleet.publish("DROP INDEX one; DROP TABLE t");
    assert_eq!(fleet.sql(1, "SELECT count(*) FROM t"), "2");
}

const JOBS: &str = "CREATE TABLE sites(id INTEGER PRIMARY KEY);
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INT NOT NULL REFERENCES sites ON DELETE CASCADE);
    CREATE INDEX by_site ON jobs(site)";

#[test]
fn a_dropped_columns_cascade_is_for_old_clients_and_reaches_no_strangers_child() {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "INSERT INTO sites VALUES (1), (2)");
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 1), (2, 2)");
    fleet.publish("DROP INDEX by_site; ALTER TABLE jobs DROP site");
    assert!(!fleet.app.reads_rows(fleet.stored));
    fleet.sql(2, "DELETE FROM sites WHERE id = 2");
    fleet.sql(2, "INSERT INTO jobs VALUES (3)");
    assert_eq!(fleet.sql(1, "INSERT INTO sites DEFAULT VALUES RETURNING id"), "2");
    fleet.sql(1, "DELETE FROM sites");
    assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "2|NULL 3|NULL");
    let plan = fleet.sql(1, "EXPLAIN QUERY PLAN SELECT 1 FROM jobs WHERE site = 1");
    assert!(plan.contains("INDEX"), "{plan}");
}

#[test]
fn a_dropped_parent_takes_no_row_whose_column_the_newest_version_has() {
    let mut fleet = Fleet::new(JOBS);
    fleet.sql(1, "INSERT INTO sites VALUES (1)");
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 1)");
    fleet.publish("ALTER TABLE jobs ALTER COLUMN site TO site INT; DROP TABLE sites");
    fleet.sql(1, "DELETE FROM sites");
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1|1");
}

#[test]
fn a_trigger_that_also_wrote_what_stays_is_not_fired_beside_its_successor() {
    let count = "UPDATE totals SET n = n + 1";
    let mut fleet = Fleet::new(&format!(
        "CREATE TABLE t(a, copy); CREATE TABLE log(a); CREATE TABLE totals(n); INSERT INTO totals VALUES (0);
         CREATE TRIGGER both AFTER INSERT ON t BEGIN INSERT INTO log VALUES (NEW.a); {count}; END;
         CREATE TRIGGER copies AFTER INSERT ON t BEGIN UPDATE t SET copy = a WHERE rowid = NEW.rowid; END"
    ));
    fleet.publish(&format!(
        "DROP TRIGGER both; DROP TRIGGER copies; DROP TABLE log; ALTER TABLE t DROP copy;
         CREATE TRIGGER copies AFTER INSERT ON t BEGIN {count}; END"
    ));
    fleet.sql(1, "INSERT INTO t(a) VALUES (7)");
    assert_eq!(fleet.sql(1, "SELECT * FROM t, totals"), "7|7|1");
}

#[test]
fn each_version_lists_just_its_own_counters() {
    let mut fleet = Fleet::new("CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT)");
    fleet.publish("ALTER TABLE jobs RENAME TO tasks");
    fleet.sql(2, "INSERT INTO tasks VALUES (7)");
    for (version, name) in [(1, "'jobs'"), (2, "'tasks'")] {
        for select in [
            "SELECT * FROM sqlite_sequence",
            "SELECT main.sqlite_sequence.name, main.sqlite_sequence.seq FROM main.sqlite_sequence",
            "SELECT * FROM sqlite_sequence NOT INDEXED",
            "SELECT * FROM sqlite_sequence ORDER BY rowid",
            "SELECT * FROM main.sqlite_sequence NOT INDEXED WHERE main.sqlite_sequence.oid > 0",
            "SELECT s.* FROM (SELECT 1) LEFT JOIN sqlite_sequence AS s ON s.rowid > 0",
            "SELECT last.* FROM sqlite_sequence last NOT INDEXED",
            "SELECT s.name, seq FROM (SELECT 1) JOIN main.\"sqlite_sequence\" AS s ORDER BY s.rowid",
            "SELECT sqlite_sequence.name, (SELECT sum(seq) FROM sqlite_sequence) FROM sqlite_sequence",
        ] {
            assert_eq!(fleet.sql(version, select), format!("{name}|7"), "{select}");
        }
    }
    fleet.sql(1, "DELETE FROM jobs");
    fleet.sql(1, "DELETE FROM sqlite_sequence");
    assert_eq!(fleet.sql(2, "INSERT INTO tasks DEFAULT VALUES RETURNING id"), "1");
}

#[test]
fn a_view_lists_its_versions_counters_and_a_trigger_still_finds_the_newest_name() {
    let mut fleet = Fleet::new(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE log(n);
         CREATE VIEW counters AS SELECT last.* FROM sqlite_sequence last;
         CREATE VIEW shared AS SELECT * FROM sqlite_sequence",
    );
    fleet.publish(
        "ALTER TABLE jobs RENAME TO tasks;
         CREATE TRIGGER t AFTER INSERT ON log BEGIN
           UPDATE log SET n = (SELECT seq FROM shared WHERE name = 'tasks');
         END",
    );
    fleet.sql(1, "INSERT INTO jobs VALUES (7)");
    fleet.sql(1, "INSERT INTO log VALUES (0)");
    assert_eq!(fleet.sql(1, "SELECT n FROM log"), "7");
    let listed = [1, 2].map(|version| fleet.sql(version, "SELECT * FROM counters"));
    assert_eq!(listed, ["'jobs'|7", "'tasks'|7"]);

    fleet.sql(2, "CREATE TABLE own(a, b)");
    fleet.sql(2, "ALTER TABLE own DROP b");
    assert_eq!(fleet.sql(2, "SELECT * FROM counters"), "'tasks'|7");
    fleet.try_publish("", Some(2)).unwrap();
    assert_eq!(fleet.sql(3, "SELECT * FROM counters"), "'tasks'|7");
}

#[test]
fn an_old_write_takes_no_row_that_only_a_newer_type_matches() {
    for table in [
        "(id INTEGER PRIMARY KEY, code TEXT, n, UNIQUE (code))",
        "(id INT UNIQUE, code TEXT, n, PRIMARY KEY (code)) WITHOUT ROWID",
        "(id INT UNIQUE, code TEXT, n, UNIQUE (code) ON CONFLICT REPLACE)",
        "(id INTEGER PRIMARY KEY, code TEXT, n INT); CREATE UNIQUE INDEX i ON t(code, sign(n)) WHERE n > '0'",
    ] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t{table}"));
        fleet.sql(1, "INSERT INTO t VALUES (1, '007', 1), (2, '8', 1)");
        fleet.publish("ALTER TABLE t ALTER COLUMN code TO code INT");
        for sql in [
            "REPLACE INTO t VALUES (3, '9', 2), (4, '7', 2)",
            "INSERT INTO t VALUES (3, 7, 2)",
            "INSERT OR IGNORE INTO t VALUES (3, '7', 2)",
            "INSERT INTO t VALUES (3, '7', 2) ON CONFLICT DO UPDATE SET n = 2",
            "UPDATE OR REPLACE t SET code = '7' WHERE id = 2",
        ] {
            assert!(fleet.try_sql(1, sql).is_err_and(|it| it.contains("UNIQUE")), "{table}: {sql}");
            assert_eq!(fleet.sql(1, "SELECT * FROM t ORDER BY id"), "1|'007'|1 2|'8'|1");
        }
        fleet.sql(1, "REPLACE INTO t VALUES (3, '007', 2)");
        fleet.sql(1, "REPLACE INTO t VALUES (3, '07', 3)");
        fleet.sql(1, "UPDATE t SET id = 4, code = '7' WHERE id = 3");
        fleet.sql(2, "REPLACE INTO t VALUES (5, '08', 4)");
        fleet.sql(1, "INSERT INTO t VALUES (6, '8', 5) ON CONFLICT DO UPDATE SET n = 5");
        assert_eq!(fleet.sql(1, "SELECT * FROM t ORDER BY id"), "4|'7'|3 5|8|5");
    }
}

#[test]
fn an_old_replace_takes_no_row_that_only_a_newer_type_matches_in_a_key_that_is_gone() {
    let mut fleet = Fleet::new(USERS);
    fleet.sql(1, "INSERT INTO users(email) VALUES ('007')");
    fleet.publish("DROP INDEX one; ALTER TABLE users ALTER COLUMN email TO email INT");
    assert!(fleet.try_sql(1, "REPLACE INTO users(email) VALUES ('7')").is_err());
    fleet.sql(1, "REPLACE INTO users(email, seen) VALUES ('007', 1)");
    assert_eq!(fleet.sql(1, "SELECT email, seen FROM users"), "'007'|1");
}

#[test]
fn an_old_insert_seeks_its_retyped_key() {
    for (old, new) in [("TEXT", "INT"), ("INT", "TEXT"), ("TEXT", "BLOB"), ("BLOB", "REAL")] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t(code {old}, UNIQUE (code))"));
        fleet.sql(1, "INSERT INTO t VALUES (1), (2), (3)");
        fleet.publish(&format!("ALTER TABLE t ALTER COLUMN code TO code {new}"));
        fleet.sql(1, "SELECT 1");
        let mut insert = fleet.connection.prepare("INSERT INTO t VALUES ('4')").unwrap();
        insert.execute([]).unwrap();
        assert_eq!(insert.get_status(rusqlite::StatementStatus::FullscanStep), 0, "{old} to {new}");
    }
}

#[test]
fn an_old_write_takes_no_row_that_only_a_newer_formula_or_filter_matches() {
    for rest in [
        "); CREATE UNIQUE INDEX i ON t(max(code, 0))",
        "); CREATE UNIQUE INDEX i ON t(n) WHERE t.code = 7",
        ", tag AS ('#' || code) UNIQUE)",
        ", low AS (lower(code)), tag TEXT AS (low || n) STORED, UNIQUE (tag))",
        ", low AS (lower(code))); CREATE UNIQUE INDEX i ON t(trim(low), n)",
    ] {
        let mut fleet =
            Fleet::new(&format!("CREATE TABLE t(id INTEGER PRIMARY KEY, code TEXT, n{rest}"));
        fleet.sql(1, "INSERT INTO t VALUES (1, '007', 1), (2, '8', 1)");
        fleet.publish("ALTER TABLE t ALTER COLUMN code TO code INT");
        for sql in [
            "REPLACE INTO t VALUES (3, '7', 1)",
            "INSERT OR IGNORE INTO t VALUES (3, '7', 1)",
            "INSERT INTO t VALUES (3, '7', 1) ON CONFLICT DO UPDATE SET n = 2",
            "UPDATE OR REPLACE t SET code = '7' WHERE id = 2",
        ] {
            assert!(fleet.try_sql(1, sql).is_err_and(|it| it.contains("UNIQUE")), "{rest}: {sql}");
        }
        fleet.sql(1, "REPLACE INTO t VALUES (1, '07', 1), (3, '9', 1)");
        let rows = fleet.sql(1, "SELECT id, code FROM t ORDER BY id");
        assert_eq!(rows, "1|'07' 2|'8' 3|'9'", "{rest}");
    }
}

#[test]
fn an_old_write_that_means_a_row_which_only_its_own_type_matches_stores_no_second_one() {
    for (rest, newer) in [
        (", UNIQUE (code))", "TEXT"),
        (", UNIQUE (code))", "BLOB"),
        (", PRIMARY KEY (n, code DESC)) WITHOUT ROWID", "TEXT"),
        (", UNIQUE (code COLLATE NOCASE, n))", "TEXT"),
        ("); CREATE UNIQUE INDEX i ON t(code) WHERE n NOTNULL", "TEXT"),
        ("); CREATE UNIQUE INDEX i ON t(n) WHERE code = 7", "TEXT"),
        (", tag AS ('#' || code) UNIQUE)", "TEXT"),
    ] {
        for spelling in ["'007'", "' +7.0 '", "'.7E1'", "'70e-1'"] {
            let mut fleet = Fleet::new(&format!("CREATE TABLE t(code INT, n INT, v{rest}"));
            fleet.publish(&format!(
                "ALTER TABLE t ALTER COLUMN code TO code {newer}; ALTER TABLE t ALTER COLUMN n TO n TEXT"
            ));
            fleet.sql(2, &format!("INSERT INTO t VALUES ({spelling}, '01', 1), ('0070', 1, 2)"));
            for sql in [
                "REPLACE INTO t VALUES (7, 1, 3)",
                "INSERT INTO t VALUES (7, 1, 3) ON CONFLICT DO UPDATE SET v = 3",
                "UPDATE OR REPLACE t SET code = 7 WHERE v = 2",
            ] {
                let outcome = fleet.try_sql(1, sql);
                let is_refused = outcome.as_ref().is_err_and(|it| it.contains("UNIQUE"));
                assert!(is_refused, "{rest}, {spelling}: {sql}: {outcome:?}");
            }
            fleet.sql(1, "INSERT OR IGNORE INTO t VALUES (7, 1, 3), (8, 1, 4)");
            fleet.sql(1, "INSERT INTO t VALUES (7, 1, 3) ON CONFLICT DO NOTHING");
            fleet.sql(1, "REPLACE INTO t VALUES (700, 1, 5)");
            assert_eq!(fleet.sql(1, "SELECT v FROM t ORDER BY v"), "1 2 4 5", "{rest}, {spelling}");
            fleet.sql(1, "UPDATE OR REPLACE t SET code = 7, n = 1 WHERE code = 7");
            fleet.sql(1, "REPLACE INTO t VALUES (7, 1, 6)");
            assert_eq!(fleet.sql(1, "SELECT v FROM t WHERE code = 7"), "6");
        }
    }
}

#[test]
fn an_old_replace_seeks_the_other_spellings_of_its_key() {
    for (key, spelled) in [
        ("(code)", "printf('%07d', i)"),
        ("(team, code)", "-i"),
        ("(code, team) WHERE gone IS NULL", "i"),
        ("(kind, code COLLATE NOCASE DESC)", "i || '.0'"),
    ] {
        let mut fleet = Fleet::new(&format!(
            "CREATE TABLE t(code INT, team INT, gone INT, kind); CREATE UNIQUE INDEX i ON t{key}"
        ));
        let retype = |name| format!("ALTER TABLE t ALTER COLUMN {name} TO {name} TEXT;");
        fleet.publish(&["code", "team", "gone"].map(retype).concat());
        let numbers = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 2 FROM n LIMIT 20000)";
        fleet.sql(2, &format!("{numbers} INSERT INTO t SELECT {spelled}, 1, NULL, 1 FROM n"));
        fleet.sql(1, "SELECT 1");
        for code in [0, 10, 12346, -12346] {
            let mut replace =
                fleet.connection.prepare("REPLACE INTO t VALUES (?, 1, NULL, 1)").unwrap();
            replace.execute([code]).unwrap();
            let steps = replace.get_status(rusqlite::StatementStatus::VmStep);
            println!("{key}: {steps} steps for {code}");
            assert!(steps < 4000);
        }
    }
}

#[test]
fn triggers_and_own_views_find_each_counter_once() {
    let log = |from| format!("INSERT INTO log SELECT name FROM {from};");
    let mut fleet = Fleet::new(&format!(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT); CREATE TABLE log(name);
         CREATE TABLE asks(a); CREATE VIEW shared AS SELECT * FROM sqlite_sequence;
         CREATE TRIGGER t AFTER INSERT ON asks BEGIN {0} {1} END;
         CREATE VIEW front AS SELECT 1 AS a; CREATE TRIGGER u INSTEAD OF INSERT ON front BEGIN {0} END",
        log("sqlite_sequence"),
        log("shared")
    ));
    fleet.sql(1, "CREATE VIEW mine AS SELECT name FROM sqlite_sequence");
    fleet.sql(1, "CREATE VIEW last AS SELECT seq FROM sqlite_sequence WHERE name = 'jobs'");
    fleet.sql(1, "CREATE TABLE own(a)");
    fleet.sql(
        1,
        &format!("CREATE TRIGGER v AFTER INSERT ON own BEGIN {} END", log("sqlite_sequence")),
    );
    fleet.publish("ALTER TABLE jobs RENAME TO tasks");
    fleet.sql(2, "INSERT INTO tasks VALUES (7)");
    for (version, name) in [(1, "'jobs'"), (2, "'tasks'")] {
        for view in ["mine", "shared"] {
            assert_eq!(fleet.sql(version, &format!("SELECT name FROM {view}")), name, "{view}");
        }
        assert_eq!(fleet.sql(version, "SELECT * FROM last"), "7");
        for (table, logged) in [("asks", "'tasks' 'tasks'"), ("front", name), ("own", name)] {
            fleet.sql(version, &format!("INSERT INTO {table} VALUES (1)"));
            assert_eq!(fleet.sql(version, "DELETE FROM log RETURNING name"), logged, "{table}");
        }
    }
}

#[test]
fn a_hidden_trigger_leaves_no_trace_in_a_clients_counts() {
    for (version, table) in [(1, "jobs"), (2, "tasks")] {
        let mut fleet = Fleet::new(
            "CREATE TABLE jobs(id INTEGER PRIMARY KEY AUTOINCREMENT, up REFERENCES jobs)",
        );
        fleet.publish("ALTER TABLE jobs RENAME TO tasks");
        fleet.sql(version, "SELECT 1");
        let (connection, before) = (&fleet.connection, fleet.connection.total_changes());
        connection.execute_batch(&format!("INSERT INTO {table} VALUES (7, NULL)")).unwrap();
        connection.execute_batch(&format!("INSERT INTO {table} VALUES (8, 9)")).unwrap_err();
        assert_eq!((connection.total_changes() - before, connection.last_insert_rowid()), (1, 7));
    }
}

#[test]
fn a_dropped_formula_reads_null_from_what_is_no_json() {
    for formula in [
        "(d ->> 'a')",
        "(upper(JSON_EXTRACT(d, '$.a'))) STORED",
        "(d -> '$' ->> 'a')",
        "(json_object('in', d ->> '$') ->> 'in' ->> 'a')",
        "(json_extract(CASE WHEN d NOTNULL THEN coalesce(d, '') END, '$.a'))",
        "(iif(typeof(d) = 'blob', d ->> 'a', '' || d ->> 'a'))",
    ] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t(d, a AS {formula})"));
        fleet.sql(1, "INSERT INTO t VALUES ('{a:\"A\"}'), (jsonb_object('a', 'B'))");
        fleet.publish("ALTER TABLE t DROP a");
        fleet.sql(2, "INSERT INTO t VALUES ('plain')");
        fleet.publish("ALTER TABLE t ADD b; UPDATE t SET d = d");
        assert_eq!(fleet.sql(1, "SELECT a FROM t"), "'A' 'B' NULL", "{formula}");
    }
}
