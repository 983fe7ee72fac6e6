//! A retyped column behaves as its declared type would in stock SQLite, and keeps its values as written.

use crate::fleet::{Fleet, written};
use tidewater_model::Version;
use tidewater_stock::Stock;

const OTHER: &str = "CREATE TABLE o(id INTEGER PRIMARY KEY, c, key); CREATE INDEX by_c ON t(c)";

const STATEMENTS: &str = "
    INSERT INTO t VALUES (1, '7', 0), (2, 12, 0), (3, 'x', 0), (4, NULL, 0), (5, -3, 0), (6, 1, 0);
    INSERT INTO o VALUES (1, '7', 7), (2, 7, '7');
    SELECT id FROM t WHERE c = '7' OR c == 12;
    SELECT id FROM t WHERE '12' = c OR 7 = t.c OR main.t.c = -3 OR c = TRUE;
    SELECT id FROM t WHERE c <> '7' AND c != 12;
    SELECT id FROM t WHERE NOT c IN ('7', 12, 'x') OR c NOT IN (7, '12', NULL);
    SELECT id, c < '8', c >= 8, '8' > c, 8 <= c, c IS '7', c IS NOT 7, c IS TRUE FROM t;
    SELECT c BETWEEN '1' AND '9' yes, c NOT BETWEEN 1 AND 9 AS no, c = 7 key, c = 7 'q' FROM t;
    SELECT c = '1' + 6, +c = '7', +c = 7, c || '' = 7, c = (1 + 1) * 6, -(3) = c FROM t;
    SELECT c > strftime('%d', '2027-01-05'), c = length('1234567'), (c = '7') FROM t;
    SELECT c FROM t GROUP BY c HAVING c IS NULL AND count(*) = 1 OR c = count(*) || 'x';
    SELECT count(*) FILTER (WHERE c = '7'), sum(CASE WHEN c = 12 THEN 1 END) FROM t;
    SELECT CASE WHEN c = '7' OR c = 12 THEN 'y' END FROM t GROUP BY c HAVING c > '0' ORDER BY c;
    SELECT o.id, a.id FROM o JOIN t a ON a.c = '7' AND a.c = 7 WHERE o.c = 7;
    SELECT id FROM t WHERE id IN (SELECT id FROM o WHERE c = '7' AND t.c = 7 AND t.c = '7');
    SELECT id FROM o WHERE c = '7' UNION ALL SELECT id FROM t WHERE c = '12' AND c = 12;
    SELECT t.c, n AS m FROM t EXCEPT SELECT c, 0 FROM o ORDER BY m, t.c;
    SELECT c FROM t UNION ALL SELECT id FROM o ORDER BY id LIMIT 4;
    WITH r(i) AS (SELECT c FROM t WHERE id = 6 UNION ALL SELECT i + 1 FROM r ORDER BY 1 LIMIT 9)
        SELECT i, (SELECT id FROM t WHERE c = i UNION ALL SELECT i + 20 ORDER BY 1) FROM r;
    WITH w AS (SELECT c FROM t UNION ALL SELECT c FROM t ORDER BY c DESC LIMIT 3 OFFSET 1)
        SELECT c, c, 1 FROM w UNION ALL SELECT *, count(*) OVER () FROM w, w x ORDER BY 3, 1;
    WITH t(c) AS (VALUES (7), ('7')) SELECT c FROM t WHERE c = '7';
    SELECT * FROM (SELECT c = '7', c = 7 FROM t WHERE c IN ('7', 12));
    UPDATE t SET n = (c = '12'), c = '8' WHERE c = '12' AND c = 12 RETURNING c = '8', c = 8, n;
    UPDATE t AS a SET n = 5 FROM o WHERE o.c = 7 AND a.c = '7' AND a.c = 7;
    INSERT INTO t SELECT id, 0, 0 FROM o WHERE c = '7'
        ON CONFLICT DO UPDATE SET n = n + 1, c = 9 WHERE c = '7' AND c = 7;
    DELETE FROM t WHERE c = '9' AND c = 9 RETURNING n;
    INSERT INTO o(c) SELECT c FROM t UNION SELECT c FROM t EXCEPT SELECT 12 RETURNING c;
    SELECT c + 1, sum(DISTINCT c), -c, +c FROM t UNION SELECT t.c, 1, 2, 3 FROM t ORDER BY 1;
    SELECT t.c, n FROM t UNION ALL SELECT 'none', count(*) FROM o ORDER BY 1;
    SELECT * FROM t";

fn retyped(from: &str, to: &str) -> Fleet {
    let mut fleet =
        Fleet::new(&format!("CREATE TABLE t(id INTEGER PRIMARY KEY, c {from}, n); {OTHER}"));
    fleet.publish(&format!("ALTER TABLE t ALTER COLUMN c TO c {to}"));
    fleet
}

#[test]
fn comparisons_give_the_rows_and_labels_of_stock_sqlite() {
    for (version, declared) in [(1, "TEXT"), (2, "INTEGER")] {
        let (mut fleet, stock) = (retyped("TEXT", "INTEGER"), Stock::new(""));
        let table = format!("CREATE TABLE t(id INTEGER PRIMARY KEY, c {declared}, n); {OTHER}");
        stock.run(&table).unwrap();
        for sql in STATEMENTS.split(';') {
            let sorted = |rows: String| {
                let mut rows: Vec<_> = rows.split(' ').map(str::to_owned).collect();
                rows.sort();
                rows
            };
            let (ours, (labels, theirs)) =
                (fleet.sql(version, sql), stock.run_labelled(sql).unwrap());
            assert_eq!(sorted(ours), sorted(written(theirs)), "{sql} as {declared}");
            let lens = fleet.app.lens(fleet.stored, Some(Version(version))).unwrap();
            let ours = fleet.connection.prepare(&lens.rewrite(sql).unwrap()).unwrap();
            assert!(ours.column_names().eq(&labels), "{sql}");
        }
    }
}

#[test]
fn a_parameter_finds_what_it_wrote_and_what_was_there_by_way_of_the_index() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', 0), (2, '8', 0)");
    fleet.sql(2, "INSERT INTO t VALUES (3, '007', 0)");
    let lens = fleet.app.lens(fleet.stored, None).unwrap();
    let sql = lens.rewrite("SELECT group_concat(quote(c)) FROM t WHERE c = ? AND n = ?").unwrap();
    let ask = |sql: &str, column| {
        fleet.connection.query_row(sql, ("007", 0), |row| row.get::<_, String>(column)).unwrap()
    };
    assert_eq!(ask(&sql, 0), "'007',7");
    assert!(ask(&format!("EXPLAIN QUERY PLAN {sql}"), 3).contains("USING INDEX by_c (c=?)"));
}

#[test]
fn a_hint_to_the_planner_changes_no_comparison() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', 0), (2, '10', 0)");
    fleet.sql(2, "INSERT INTO t VALUES (3, 8, 0)");
    for c in ["likely(c)", "unlikely(c)", "likelihood(c, 0.5)"] {
        assert_eq!(fleet.sql(2, &format!("SELECT id FROM t WHERE {c} = 7")), "1");
        assert_eq!(fleet.sql(2, &format!("SELECT id FROM t WHERE {c} IS likely(7)")), "1");
        assert_eq!(fleet.sql(2, &format!("SELECT {c} FROM t ORDER BY {c}")), "'007' 8 '10'");
        assert_eq!(fleet.sql(2, &format!("SELECT max({c}) FROM t")), "10");
        assert_eq!(
            fleet.sql(2, &format!("SELECT id FROM (SELECT id, {c} v FROM t) WHERE v < 8")),
            "1"
        );
        assert_eq!(fleet.sql(1, &format!("SELECT id FROM t WHERE {c} = '8'")), "3");
    }
}

#[test]
fn an_older_text_client_finds_an_infinite_real_by_way_of_the_index() {
    let mut fleet = retyped("TEXT", "REAL");
    fleet.sql(2, "INSERT INTO t VALUES (1, 9e999, 0), (2, 'Inf', 0), (3, -9e999, 0), (4, 7, 0)");
    for (from, found) in [
        ("t WHERE c = 'Inf'", "1 2"),
        ("t WHERE c = 9e999", "1 2"),
        ("t WHERE '-Inf' IS c", "3"),
        ("t WHERE c IN ('-Inf', '7.0')", "3 4"),
        ("t WHERE c IN (SELECT 'Inf')", "1 2"),
        ("t s CROSS JOIN t USING (c) WHERE s.id = 1", "1 2"),
    ] {
        assert_eq!(
            fleet.sql(1, &format!("SELECT t.id FROM {from} ORDER BY +t.id")),
            found,
            "{from}"
        );
        let plan = fleet.sql(1, &format!("EXPLAIN QUERY PLAN SELECT t.* FROM {from}"));
        assert!(plan.contains("INDEX by_c (c=?)"), "{from}: {plan}");
    }
    fleet.publish("DROP INDEX by_c");
    let join = "SELECT count(t.n) FROM t s LEFT JOIN t USING (c)";
    assert_eq!(fleet.sql(1, join), "6");
    assert!(fleet.sql(1, &format!("EXPLAIN QUERY PLAN {join}")).contains("AUTOMATIC"));
}

#[test]
fn p6_a_value_is_calculated_with_as_its_readers_type_and_returned_as_written() {
    let mut fleet = retyped("TEXT", "NUMERIC");
    fleet.publish("ALTER TABLE t ALTER c TO c REAL");
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', 0)");
    fleet.sql(2, "INSERT INTO t VALUES (2, 7, 0)");
    fleet.sql(3, "INSERT INTO t VALUES (3, 7, 0)");
    for (id, written) in [(1, "'007'"), (2, "7"), (3, "7.0")] {
        let row = format!("FROM t WHERE id = {id}");
        let calculated = format!("SELECT max(c), min(c), sum(c), c / 2, abs(c) {row}");
        assert_eq!(fleet.sql(2, &calculated), "7|7|7|3|7");
        assert_eq!(fleet.sql(3, &calculated), "7.0|7.0|7.0|3.5|7.0");
        for sql in [
            format!("SELECT coalesce(c, 0) {row}"),
            format!("SELECT DISTINCT c {row} ORDER BY c"),
            format!("SELECT c {row} UNION SELECT c {row}"),
            format!("SELECT c {row} INTERSECT SELECT c FROM t ORDER BY 1"),
            format!("SELECT * FROM (SELECT c {row} EXCEPT SELECT NULL) WHERE c = 7"),
        ] {
            assert_eq!(fleet.sql(2, &sql), written, "{sql}");
        }
    }
    assert_eq!(fleet.sql(3, "SELECT group_concat(c), max(length(c)) FROM t"), "'007,7,7.0'|3");
    assert_eq!(fleet.sql(3, "SELECT DISTINCT c FROM t"), "'007'");
    fleet.sql(2, "UPDATE t SET c = 9007199254740993 WHERE id = 2");
    assert_eq!(fleet.sql(3, "SELECT max(c) FROM t"), "9007199254740993");
}

#[test]
fn p6_copying_a_value_to_a_column_of_its_own_type_keeps_it() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', 0)");
    fleet.publish("ALTER TABLE t ALTER n TO n TEXT; UPDATE t SET n = coalesce(c, 'none')");
    fleet.sql(3, "INSERT INTO t(n) SELECT coalesce(c, 'none') FROM t");
    assert_eq!(fleet.sql(3, "SELECT n FROM t"), "'007' '007'");
}

#[test]
fn sorting_a_compound_changes_none_of_its_values() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.publish("CREATE TABLE m(r REAL, i INT); INSERT INTO m VALUES (2, 9007199254740993)");
    for compound in ["UNION", "UNION ALL"] {
        let sql = format!("SELECT r FROM m {compound} SELECT i FROM m UNION SELECT 1 ORDER BY 1");
        assert_eq!(fleet.sql(3, &sql), "1 2.0 9007199254740993", "{compound}");
    }
}

#[test]
fn a_trigger_sorts_a_compound_of_columns_that_its_writer_does_not_know() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.publish(
        "ALTER TABLE t ADD hidden DEFAULT 5;
         CREATE TRIGGER logs AFTER INSERT ON t BEGIN
            INSERT INTO o(c, key) SELECT hidden, id FROM t UNION SELECT 9, 9 ORDER BY 1 LIMIT 1;
         END",
    );
    fleet.sql(2, "INSERT INTO t VALUES (1, 2, 3)");
    assert_eq!(fleet.sql(3, "SELECT c, key FROM o"), "5|1");
}

#[test]
fn lookups_and_sorts_use_the_index() {
    let mut fleet = retyped("TEXT", "INTEGER");
    for (version, query) in [
        (2, "* FROM t WHERE c > '7'"),
        (2, "* FROM t WHERE c IN (7, '8')"),
        (2, "* FROM t ORDER BY c"),
        (2, "max(c) FROM t"),
        (2, "* FROM o CROSS JOIN (SELECT * FROM t) s ON s.c = o.key"),
        (1, "* FROM t WHERE c = 7"),
        (1, "* FROM t WHERE c IN ('7', '8')"),
    ] {
        let plan = fleet.sql(version, &format!("EXPLAIN QUERY PLAN SELECT {query}"));
        assert!(plan.contains("INDEX by_c") && !plan.contains("TEMP"), "{query}: {plan}");
    }
    for (version, declared) in [(1, "'TEXT'"), (2, "'INTEGER'")] {
        let ask = "SELECT type FROM pragma_table_info('t') WHERE name = 'c'";
        assert_eq!(fleet.sql(version, ask), declared);
    }
}

#[test]
fn each_retype_orders_keys_again_and_checks_them() {
    let mut fleet = Fleet::new("CREATE TABLE t(c TEXT, u TEXT UNIQUE); CREATE INDEX by_c ON t(c)");
    fleet.sql(1, "INSERT INTO t VALUES ('9', '7'), ('10', '007')");
    for (version, declared, order) in [(2, "INT", "'9' '10'"), (3, "TEXT", "'10' '9'")] {
        fleet.publish(&format!("ALTER TABLE t ALTER c TO c {declared}"));
        assert_eq!(fleet.sql(version, "SELECT c FROM t INDEXED BY by_c ORDER BY c"), order);
    }
    fleet.publish("ALTER TABLE t ALTER u TO u INT");
    assert_eq!(fleet.upgrade().unwrap_err().cause, "UNIQUE constraint failed: t.u");
}

#[test]
fn foreign_keys_join_values_of_either_type() {
    for (from, to) in [("TEXT", "INT"), ("INT", "TEXT")] {
        let mut fleet = Fleet::new(&format!(
            "CREATE TABLE p(k {from} PRIMARY KEY); CREATE TABLE held(k {from} REFERENCES p);
             CREATE TABLE led(k {from} REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE);
             CREATE INDEX by_k ON led(k)"
        ));
        fleet.sql(1, "INSERT INTO p VALUES (1), (2)");
        fleet.publish(&format!(
            "ALTER TABLE p ALTER k TO k {to}; ALTER TABLE held ALTER k TO k {to} REFERENCES p;
             ALTER TABLE led ALTER k TO k {to} REFERENCES p ON DELETE CASCADE ON UPDATE CASCADE"
        ));
        fleet.sql(2, "INSERT INTO p VALUES (3), (4)");
        fleet.sql(2, "INSERT INTO held VALUES (1)");
        fleet.sql(1, "INSERT INTO held VALUES (3)");
        for version in [1, 2] {
            fleet.sql(version, "INSERT INTO led VALUES (2), (4)");
            for sql in [
                "DELETE FROM p WHERE k = 1",
                "DELETE FROM p WHERE k = 3",
                "INSERT INTO led VALUES (5)",
            ] {
                assert!(fleet.try_sql(version, sql).unwrap_err().contains("FOREIGN KEY"), "{sql}");
            }
        }
        fleet.sql(1, "UPDATE p SET k = 6 WHERE k = 4");
        fleet.sql(2, "DELETE FROM p WHERE k = 2");
        assert_eq!(fleet.sql(2, "SELECT k + 0 FROM led"), "6 6");
        assert_eq!(fleet.sql(2, "PRAGMA foreign_key_check"), "");
    }
}

#[test]
fn a_replace_keeps_hidden_columns_for_each_row_and_for_its_triggers() {
    let mut fleet = Fleet::new(
        "CREATE TABLE t(name TEXT DEFAULT 'none'); CREATE UNIQUE INDEX one ON t(lower(name));
         CREATE TABLE log(seen)",
    );
    fleet.publish(
        "ALTER TABLE t ADD hidden DEFAULT 0;
         CREATE TRIGGER logs BEFORE INSERT ON t BEGIN INSERT INTO log VALUES (NEW.hidden); END",
    );
    fleet.sql(2, "INSERT INTO t VALUES ('a', 1), ('b', 2), ('none', 3), ('d', 4)");
    fleet.sql(1, "REPLACE INTO t VALUES ('A'), ('c'), ('B')");
    fleet.sql(1, "REPLACE INTO t DEFAULT VALUES");
    fleet.sql(1, "CREATE TABLE inbox(name)");
    let body = "INSERT INTO t(name) VALUES (NEW.name)";
    fleet.sql(1, &format!("CREATE TRIGGER files AFTER INSERT ON inbox BEGIN {body}; END"));
    fleet.sql(1, "REPLACE INTO inbox VALUES ('D')");
    assert_eq!(fleet.sql(2, "SELECT * FROM t"), "'A'|1 'c'|0 'B'|2 'none'|3 'D'|4");
    assert_eq!(fleet.sql(2, "SELECT * FROM log WHERE rowid > 4"), "1 0 2 3 4");
}

#[test]
fn a_strict_table_checks_each_writer_against_its_own_type() {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, c TEXT, n INT) STRICT");
    fleet.publish("ALTER TABLE t ALTER COLUMN c TO c INTEGER");
    fleet.sql(1, "INSERT INTO t VALUES (1, 'old', 0), (2, 5, 0)");
    fleet.sql(2, "INSERT INTO t VALUES (3, '7', 0), (4, NULL, 0)");
    fleet.sql(2, "UPDATE t SET n = 1");
    for (version, sql) in [
        (2, "INSERT OR IGNORE INTO t VALUES (5, 'new', 0)"),
        (2, "UPDATE t SET c = 1.5"),
        (2, "INSERT INTO t VALUES (1, 1, 0) ON CONFLICT DO UPDATE SET c = 'new'"),
        (1, "REPLACE INTO t VALUES (3, x'00', 0)"),
    ] {
        assert!(fleet.try_sql(version, sql).unwrap_err().contains("cannot store"), "{sql}");
    }
    assert_eq!(fleet.sql(2, "SELECT c, n FROM t"), "'old'|1 '5'|1 7|1 NULL|1");
}

#[test]
fn own_triggers_and_views_convert_values_and_keep_hidden_columns() {
    let mut fleet = retyped("TEXT", "INTEGER");
    fleet.publish("ALTER TABLE t ADD a DEFAULT 0; ALTER TABLE t ADD b DEFAULT 0");
    fleet.sql(3, "INSERT INTO t VALUES (1, 1, 1, 1, 1)");
    fleet.sql(3, "CREATE TABLE mine(c)");
    fleet.sql(3, "CREATE VIEW eights AS SELECT id FROM t WHERE c = '8'");
    let body = "REPLACE INTO t(id, c, a) VALUES (1, NEW.c, 2)";
    fleet.sql(3, &format!("CREATE TRIGGER copies AFTER INSERT ON mine BEGIN {body}; END"));
    fleet.sql(1, "INSERT INTO mine VALUES (7)");
    assert_eq!(fleet.sql(3, "SELECT * FROM t"), "1|'7'|NULL|2|1");
    fleet.sql(3, "INSERT INTO mine VALUES ('8')");
    assert_eq!(fleet.sql(3, "SELECT c FROM t JOIN eights USING (id)"), "8");
    assert!(fleet.sql(3, "SELECT sql FROM sqlite_schema WHERE name = 'copies'").contains(body));
}

#[test]
fn an_own_trigger_converts_values_when_a_migration_fires_it() {
    let mut fleet = retyped("TEXT", "INTEGER");
    for sql in [
        "INSERT INTO o VALUES (1, 0, 0)",
        "CREATE TABLE mine(o REFERENCES o ON DELETE CASCADE)",
        "CREATE TRIGGER gone AFTER DELETE ON mine BEGIN INSERT INTO t(c) VALUES ('7'); END",
        "INSERT INTO mine VALUES (1)",
    ] {
        fleet.sql(2, sql);
    }
    fleet.publish("DELETE FROM o");
    assert_eq!(fleet.sql(3, "SELECT c FROM t"), "7");
    assert!(!fleet.sql(3, "SELECT sql FROM sqlite_schema WHERE name = 'gone'").contains("__"));
}

#[test]
fn a_value_for_a_retyped_column_is_computed_for_each_row() {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, a INTEGER, b, c)");
    fleet.publish(
        "ALTER TABLE t ALTER COLUMN a TO a TEXT; ALTER TABLE t ALTER COLUMN c TO c REAL;
         CREATE TABLE go(x);
         CREATE TRIGGER draws AFTER INSERT ON go BEGIN UPDATE t SET a = random(); END",
    );
    fleet.sql(1, "INSERT INTO t(id) VALUES (1), (2), (3)");
    for (version, sql) in [
        (1, "UPDATE t SET a = random()"),
        (2, "UPDATE t SET (b, a) = ((random(), random()))"),
        (2, "INSERT INTO go VALUES (1)"),
        (2, "INSERT INTO t(id) VALUES (1), (2), (3) ON CONFLICT DO UPDATE SET a = random()"),
        (2, "UPDATE t SET a = row_number() OVER () FROM go"),
    ] {
        fleet.sql(2, "UPDATE t SET a = NULL");
        fleet.sql(version, sql);
        assert_eq!(fleet.sql(2, "SELECT count(DISTINCT a) FROM t"), "3", "{sql}");
    }
    let mixed = "SELECT 1, c FROM t WHERE 0 UNION ALL SELECT 2, 9007199254740993";
    fleet.sql(2, "DELETE FROM t");
    fleet.sql(2, "INSERT INTO t(a, b) VALUES (1, CAST(1 AS REAL)), (2, 9007199254740993)");
    fleet.sql(2, &format!("INSERT INTO t(a, b) {mixed}"));
    fleet.sql(2, &format!("UPDATE t SET (a, b) = ({mixed}), c = 9007199254740993 WHERE id = 1"));
    assert_eq!(fleet.sql(2, "SELECT DISTINCT a, b FROM t"), "'2'|9007199254740993");
    assert_eq!(fleet.sql(2, "SELECT c FROM t WHERE id = 1"), "9007199254740992.0");
}

#[test]
fn a_dropped_column_keeps_its_values_and_its_type_when_its_table_becomes_strict() {
    let types = [
        "",
        "BLOB",
        "ANY",
        "INT",
        "REAL",
        "VARCHAR(9)",
        "DATETIME",
        "AS (id || '')",
        "BIGINT AS (id + 6 || '')",
        "INT AS ('n/a') STORED",
        "VARCHAR(9) AS (id + 6) STORED",
        "DOUBLE GENERATED ALWAYS AS (id + 6)",
    ];
    for declared in types {
        let first = format!("CREATE TABLE t(id INTEGER PRIMARY KEY, c {declared})");
        let (mut fleet, stock) = (Fleet::new(&first), Stock::new(&first));
        let write = |fleet: &mut Fleet, values: &str| {
            let sql = match declared.contains("AS") {
                true => "INSERT INTO t DEFAULT VALUES".into(),
                false => format!("INSERT INTO t(c) VALUES {values}"),
            };
            fleet.sql(1, &sql);
            stock.run(&sql).unwrap();
        };
        write(&mut fleet, "('007'), (7), (7.0), (1.5), ('n/a'), (x'00')");
        fleet.publish(
            "CREATE TABLE new(id INTEGER PRIMARY KEY) STRICT; INSERT INTO new SELECT id FROM t;
             DROP TABLE t; ALTER TABLE new RENAME TO t",
        );
        write(&mut fleet, "('008'), (8), (8.0), ('none')");
        for sql in ["SELECT * FROM t", "SELECT id FROM t WHERE c = '7' OR c = 8"] {
            assert_eq!(fleet.sql(1, sql), written(stock.run(sql).unwrap()), "{declared}: {sql}");
        }
    }
}

#[test]
fn any_stays_as_written_for_a_version_whose_table_was_strict() {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, a ANY, b ANY) STRICT");
    fleet.publish(
        "CREATE TABLE new(id INTEGER PRIMARY KEY, a ANY); INSERT INTO new SELECT id, a FROM t;
         DROP TABLE t; ALTER TABLE new RENAME TO t",
    );
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', '007')");
    fleet.sql(2, "INSERT INTO t VALUES (2, '007')");
    assert_eq!(fleet.sql(1, "SELECT a, b FROM t"), "'007'|'007' 7|NULL");
}

#[test]
fn a_retyped_child_has_a_parent_just_if_that_parent_has_it() {
    let types = ["TEXT", "INTEGER", "REAL", ""];
    let values = ["7", "7.0", "'7'", "'007'", "'7.0'", "'x'"];
    let retypes =
        types.iter().flat_map(|old| types.map(|new| (old, new))).filter(|it| *it.0 != it.1);
    for ((old, new), parent) in retypes.flat_map(|it| types.map(|parent| (it, parent))) {
        let key = "REFERENCES sites ON DELETE CASCADE";
        let mut fleet = Fleet::new(&format!(
            "CREATE TABLE sites(code {parent} UNIQUE PRIMARY KEY) WITHOUT ROWID; CREATE TABLE jobs(site {old} {key})"
        ));
        fleet.sql(1, "SELECT 1");
        fleet.publish(&format!("ALTER TABLE jobs ALTER COLUMN site TO site {new} {key}"));
        for (code, site) in values.iter().flat_map(|code| values.map(|site| (code, site))) {
            let case = format!("{site} as {old}, then {new}, under {code} as {parent}");
            fleet.sql(1, &format!("INSERT INTO sites VALUES ({code})"));
            let insert = format!("INSERT INTO jobs VALUES ({site})");
            let is_taken = fleet.try_sql(1, &insert).is_ok();
            if !is_taken {
                let unchecked =
                    format!("PRAGMA foreign_keys = OFF; {insert}; PRAGMA foreign_keys = ON");
                fleet.connection.execute_batch(&unchecked).unwrap();
            }
            let is_sound = fleet.sql(1, "PRAGMA foreign_key_check").is_empty();
            fleet.sql(1, "DELETE FROM sites");
            let is_gone = fleet.sql(1, "DELETE FROM jobs RETURNING 1").is_empty();
            assert!(is_sound == is_gone && (is_sound || !is_taken), "{case}");
        }
    }
}

#[test]
fn a_retype_orphans_no_child_that_is_there_already() {
    let with_child = |code: &str, site: &str| {
        let mut fleet = Fleet::new(
            "CREATE TABLE sites(code TEXT COLLATE NOCASE PRIMARY KEY);
             CREATE TABLE jobs(site TEXT REFERENCES sites, title)",
        );
        fleet.sql(1, &format!("INSERT INTO sites VALUES ('{code}')"));
        fleet.sql(1, &format!("INSERT INTO jobs(site) VALUES ('{site}')"));
        let orphan = "PRAGMA foreign_keys = OFF; INSERT INTO jobs VALUES ('99', 0); PRAGMA foreign_keys = ON";
        fleet.connection.execute_batch(orphan).unwrap();
        fleet
    };
    let child = "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites";
    let parent = "ALTER TABLE sites ALTER COLUMN code TO code INT";
    let renamed = format!("{child}; ALTER TABLE sites RENAME TO places");
    for (code, site, file) in [("007", "007", child), ("007", "007", &renamed), ("a", "A", parent)]
    {
        let mut fleet = with_child(code, site);
        fleet.publish(file);
        let failure = fleet.upgrade().expect_err("the retype has orphaned a child");
        assert!(failure.cause.contains("would lose their parents"), "{file}: {failure}");
        fleet.connection.execute("UPDATE jobs SET site = site WHERE title ISNULL", []).unwrap();
    }
    for (code, files) in [
        ("7", &[child][..]),
        ("007", &[&format!("{child}; {parent}")]),
        ("007", &[child, parent]),
        ("007", &[child, "DELETE FROM jobs WHERE site = 7"]),
    ] {
        let mut fleet = with_child(code, code);
        files.iter().for_each(|file| fleet.publish(file));
        assert_eq!(fleet.sql(2, "SELECT count(*) FROM pragma_foreign_key_check"), "1", "{files:?}");
        fleet.sql(2, "UPDATE jobs SET site = site WHERE title ISNULL");
        fleet.sql(2, "UPDATE jobs SET title = 'orphan or not'");
    }
    let mut unchecked = with_child("007", "007");
    unchecked.publish(&format!("PRAGMA foreign_keys = OFF; {child}"));
    unchecked.upgrade().unwrap();
    let mut replay = Fleet { is_home: false, ..with_child("007", "007") };
    replay.publish(child);
    replay.upgrade().unwrap();
}

const RETYPED_CHILD: &str = "ALTER TABLE jobs ALTER COLUMN site TO site INTEGER REFERENCES sites";

#[test]
fn a_retype_orphans_no_child_whose_table_came_in_the_same_upgrade() {
    let mut fleet = Fleet::new("CREATE TABLE sites(id TEXT PRIMARY KEY)");
    fleet.sql(1, "INSERT INTO sites VALUES ('007')");
    fleet.publish(
        "CREATE TABLE jobs(site TEXT REFERENCES sites); INSERT INTO jobs SELECT id FROM sites",
    );
    fleet.publish(RETYPED_CHILD);
    let failure = fleet.upgrade().expect_err("the retype has orphaned a child");
    assert!(failure.cause.contains("would lose their parents"), "{failure}");
}

#[test]
fn a_retype_is_not_blamed_for_the_orphans_of_another_release() {
    let mut fleet = Fleet::new(
        "CREATE TABLE sites(id INTEGER PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites)",
    );
    fleet.sql(1, "INSERT INTO sites VALUES (1)");
    fleet.sql(1, "INSERT INTO jobs VALUES (1)");
    fleet.publish(RETYPED_CHILD);
    fleet.publish("PRAGMA foreign_keys = OFF; DELETE FROM sites; PRAGMA foreign_keys = ON");
    fleet.upgrade().unwrap();
}

const KEYS_OFF: &str = "PRAGMA foreign_keys = OFF";

fn with_two_jobs(code: &str) -> Fleet {
    let mut fleet = Fleet::new(
        "CREATE TABLE sites(id TEXT PRIMARY KEY); CREATE TABLE jobs(site TEXT REFERENCES sites, title)",
    );
    fleet.sql(1, &format!("INSERT INTO sites VALUES ('{code}'), ('b')"));
    fleet.sql(1, &format!("INSERT INTO jobs VALUES ('{code}', 'same'), ('b', 'same')"));
    fleet
}

#[test]
fn a_release_with_keys_off_drops_an_index_that_failed_beside_a_retype() {
    let mut fleet = with_two_jobs("7");
    fleet.publish(&format!("{RETYPED_CHILD}; CREATE UNIQUE INDEX by_title ON jobs(title)"));
    fleet.upgrade().unwrap_err();
    fleet.publish(&format!("{KEYS_OFF}; DROP INDEX by_title"));
    assert_eq!(fleet.sql(3, "SELECT count(*) FROM jobs"), "2");
}

#[test]
fn a_release_with_keys_off_may_mend_a_retypes_orphans_and_make_others() {
    let mut fleet = with_two_jobs("007");
    fleet.publish(RETYPED_CHILD);
    fleet.publish(&format!("{KEYS_OFF}; DELETE FROM sites WHERE id = 'b'"));
    assert_eq!(fleet.upgrade().unwrap_err().version, Version(2));

    let mut fleet = with_two_jobs("007");
    fleet.publish(RETYPED_CHILD);
    fleet.publish(&format!(
        "{KEYS_OFF}; DELETE FROM jobs WHERE site = 7; DELETE FROM sites WHERE id = 'b'"
    ));
    assert_eq!(fleet.sql(3, "SELECT site FROM jobs"), "'b'");
}

/// A release with keys off comes after each retype, so no count of orphans can judge it.
#[test]
fn a_retype_is_blamed_for_just_the_orphans_that_it_makes() {
    let types = ["TEXT", "TEXT COLLATE NOCASE", "INT", "REAL", ""];
    let pairs = [("7", "7"), ("'007'", "'007'"), ("7", "'007'"), ("'7'", "7.0"), ("'a'", "'A'")];
    let key = "FOREIGN KEY (n, code) REFERENCES sites";
    let with_rows = |[parent, child]: [&str; 2], (code, site): (&str, &str)| {
        let mut fleet = Fleet::new(&format!(
            "CREATE TABLE sites(n INT, code {parent}, PRIMARY KEY (n, code));
             CREATE TABLE jobs(id PRIMARY KEY, n INT, code {child}, {key}) WITHOUT ROWID"
        ));
        fleet.sql(1, &format!("INSERT INTO sites VALUES (1, {code}), (1, NULL)"));
        let jobs = format!("INSERT INTO jobs VALUES (1, 1, {site}), (2, 2, 0), (3, 1, NULL)");
        let unchecked = format!("{KEYS_OFF}; {jobs}; PRAGMA foreign_keys = ON");
        fleet.connection.execute_batch(&unchecked).unwrap();
        fleet
    };
    let orphans = |fleet: &mut Fleet| fleet.sql(1, "SELECT count(*) FROM pragma_foreign_key_check");
    let mut refused = 0;
    for before in types.iter().flat_map(|parent| types.map(|child| [*parent, child])) {
        for (table, new) in types.iter().flat_map(|new| [("sites", new), ("jobs", new)]) {
            let retype = format!("ALTER TABLE {table} ALTER COLUMN code TO code {new}");
            for pair in pairs {
                let [mut unchecked, mut fleet] = [0, 1].map(|_| with_rows(before, pair));
                let had = orphans(&mut unchecked);
                unchecked.publish(&format!("{KEYS_OFF}; {retype}"));
                let parts = orphans(&mut unchecked) > had;
                fleet.publish(&retype);
                fleet.publish(&format!("{KEYS_OFF}; CREATE TABLE other(a)"));
                assert_eq!(fleet.upgrade().is_err(), parts, "{before:?}, {pair:?}: {retype}");
                refused += usize::from(parts);
            }
        }
    }
    assert!(refused > 0);
}

#[test]
fn a_retype_orphans_no_child_whose_key_is_generated_from_it() {
    for kind in ["STORED", "VIRTUAL"] {
        for (raw, parts) in [("'007'", true), ("'7'", false)] {
            let mut fleet = Fleet::new(&format!(
                "CREATE TABLE sites(id TEXT PRIMARY KEY);
                 CREATE TABLE jobs(raw TEXT, bare AS (trim(raw)), site TEXT AS (bare || '') {kind} REFERENCES sites)"
            ));
            fleet.sql(1, &format!("INSERT INTO sites VALUES ({raw})"));
            fleet.sql(1, &format!("INSERT INTO jobs VALUES ({raw})"));
            fleet.publish("ALTER TABLE jobs ALTER COLUMN raw TO raw INTEGER");
            assert!(fleet.app.reads_rows(fleet.stored));
            assert_eq!(fleet.upgrade().is_err(), parts, "{raw}, {kind}");
        }
    }
}

#[test]
fn a_retype_is_judged_by_the_rows_that_it_meets() {
    let tidy =
        "UPDATE jobs SET site = CAST(site AS INTEGER) WHERE typeof(site) = 'text' AND site = 7";
    let adds = "INSERT INTO sites VALUES ('08'); INSERT INTO jobs VALUES ('08', 0)";
    for (code, files, parts) in [
        ("007", &[RETYPED_CHILD, &format!("{KEYS_OFF}; {tidy}")][..], true),
        ("7", &[&format!("{adds}; {RETYPED_CHILD}")], true),
        ("007", &[&format!("UPDATE jobs SET site = NULL; {RETYPED_CHILD}")], false),
        ("7", &[RETYPED_CHILD, &format!("{KEYS_OFF}; UPDATE sites SET id = '0' || id")], false),
    ] {
        let mut fleet = with_two_jobs(code);
        files.iter().for_each(|file| fleet.publish(file));
        assert_eq!(fleet.upgrade().is_err(), parts, "{files:?}");
    }
}

#[test]
fn a_retype_orphans_no_row_of_a_databases_own_table() {
    let mut fleet = Fleet::new("CREATE TABLE sites(id TEXT COLLATE NOCASE PRIMARY KEY)");
    fleet.sql(1, "CREATE TABLE mine(site REFERENCES sites)");
    fleet.sql(1, "INSERT INTO sites VALUES ('a')");
    fleet.sql(1, "INSERT INTO mine VALUES ('A')");
    fleet.publish(
        "ALTER TABLE sites RENAME TO places; ALTER TABLE places ALTER COLUMN id TO id TEXT",
    );
    assert!(fleet.upgrade().unwrap_err().cause.contains("would lose their parents"));
}
