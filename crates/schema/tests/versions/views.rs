//! What an older client gets from views, stars and descriptions of its tables.

use crate::fleet::{Fleet, rows};
use tidewater_stock::Stock;

#[test]
fn the_newest_triggers_use_the_newest_views_whoever_fires_them() {
    let first = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, a, b); CREATE TABLE log(seen);
        CREATE VIEW total AS SELECT sum(a) AS total FROM jobs;
        CREATE VIEW notes AS SELECT seen FROM log;
        CREATE TRIGGER noting INSTEAD OF INSERT ON notes BEGIN INSERT INTO log VALUES ('old'); END";
    let second = r#"DROP VIEW total; DROP TRIGGER noting;
        ALTER TABLE jobs RENAME a TO x; ALTER TABLE jobs RENAME b TO a; ALTER TABLE jobs RENAME x TO b;
        ALTER TABLE jobs ADD rate DEFAULT 10; ALTER TABLE jobs RENAME TO tasks;
        CREATE VIEW jobs AS SELECT * FROM tasks;
        CREATE VIEW total AS SELECT max("a" * "rate") AS total FROM jobs;
        CREATE TRIGGER noting INSTEAD OF INSERT ON notes BEGIN
            INSERT INTO log SELECT new.seen + b FROM tasks ORDER BY id DESC LIMIT 1;
        END;
        CREATE TRIGGER added AFTER INSERT ON tasks BEGIN INSERT INTO notes SELECT total.total FROM total; END"#;
    let (mut fleet, stock) = (Fleet::new(first), Stock::new(&format!("{first}; {second}")));
    fleet.publish(second);
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 2, 3)");
    stock.run("INSERT INTO tasks VALUES (1, 2, 3, 10)").unwrap();
    assert_eq!(Ok(fleet.sql(2, "SELECT * FROM log")), rows(&stock, "SELECT * FROM log"));
    fleet.sql(1, "INSERT INTO notes VALUES (0)");
    assert_eq!(fleet.sql(1, "SELECT seen, total FROM notes, total"), "32|2 'old'|2");
}

#[test]
fn an_older_client_has_its_own_order_of_columns_in_every_spelling() {
    let first = "CREATE TABLE t(a INTEGER DEFAULT 4, b TEXT NOT NULL, window, PRIMARY KEY (b, a));
        CREATE TABLE k(conflict); CREATE VIEW v AS SELECT * FROM t";
    let (mut fleet, stock) = (Fleet::new(first), Stock::new(first));
    fleet.publish(
        "DROP VIEW v; CREATE TABLE new(window, b TEXT, g AS (1), a TEXT);
         INSERT INTO new(a, b, window) SELECT * FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t",
    );
    for sql in [
        "INSERT INTO t VALUES (1, 'b', 'w')",
        "INSERT INTO k VALUES ('w')",
        "SELECT *, t.window, window FROM t",
        "SELECT * FROM k JOIN t ON conflict = t.window JOIN t u WINDOW w AS ()",
        "WITH t AS (SELECT * FROM main.t) SELECT * FROM t",
        "SELECT * FROM t, (WITH t AS (SELECT 9 z) SELECT * FROM t) s",
        "SELECT j.*, * FROM (t) j",
        "SELECT (1, 'b', 'w') IN t, (1, 'b', 'w') NOT IN main.t",
        "WITH t AS (SELECT 1) SELECT 1 IN t",
        "PRAGMA table_info(t)",
        "PRAGMA table_xinfo(v)",
        "SELECT m.name, p.* FROM sqlite_schema m, pragma_table_xinfo(m.name) p ORDER BY 1, 2",
    ] {
        assert_eq!(fleet.try_sql(1, sql), Ok(rows(&stock, sql).unwrap()), "{sql}");
    }
}

#[test]
fn an_older_client_reads_a_rowid_beside_the_star_of_a_natural_join() {
    let first =
        "CREATE TABLE t(a, gone, \"b\"\"2:\", c); CREATE INDEX i ON t(a); CREATE TABLE k(c, a, z);
        CREATE TABLE copy(w, x, y, z); CREATE VIEW v AS SELECT *, t.rowid FROM k NATURAL JOIN t";
    let (mut fleet, stock) = (Fleet::new(first), Stock::new(first));
    fleet.publish(
        "DROP VIEW v; CREATE TABLE new(c, z, \"b\"\"2:\", a); INSERT INTO new(a, \"b\"\"2:\", c)
         SELECT a, \"b\"\"2:\", c FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t; CREATE INDEX i ON t(a)",
    );
    let mut statements = Vec::from(
        [
            "INSERT INTO t VALUES (1, 'g', 'b', 2), (3, 'h', 'd', 4)",
            "INSERT INTO k VALUES (4, 3, 'z'), (5, 6, 'y')",
            "INSERT INTO copy SELECT * FROM (t)",
            "SELECT * FROM copy",
            "SELECT * FROM v",
            "CREATE VIEW own AS SELECT *, t.oid FROM t NATURAL FULL JOIN (SELECT c FROM k)",
            "SELECT * FROM own ORDER BY 1",
            "SELECT *, main.t.a FROM k NATURAL JOIN main.t INDEXED BY i",
            "SELECT *, t.rowid FROM t, (SELECT 1) ORDER BY 1",
        ]
        .map(String::from),
    );
    for join in ["NATURAL JOIN", "NATURAL LEFT JOIN", "NATURAL RIGHT JOIN", "NATURAL FULL JOIN"] {
        for from in ["k # t", "t # k", "k # T AS t", "copy, (k # t)", "(t # k) # t u", "k # (t)"] {
            for results in ["*, t.rowid", "t._rowid_, *, t.*"] {
                let from = from.replace('#', join);
                statements.push(format!("SELECT {results} FROM {from} ORDER BY 1, 2, 3, 4, 5, 6"));
            }
        }
    }
    for sql in statements {
        assert_eq!(fleet.try_sql(1, &sql), Ok(rows(&stock, &sql).expect(&sql)), "{sql}");
    }
}
