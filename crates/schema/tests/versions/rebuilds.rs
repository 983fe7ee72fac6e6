//! What a rebuild leaves to older versions, when it is refused, and when its copy is skipped.

use crate::fleet::Fleet;

const TABLE: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT UNIQUE, gone)";
const SWAP: &str = "DROP TABLE t; ALTER TABLE new RENAME TO t";

fn filled(table: &str) -> Fleet {
    let mut fleet = Fleet::new(&format!("{table}; CREATE TABLE o(k PRIMARY KEY, a)"));
    fleet.sql(1, "INSERT INTO t VALUES (1, '007', 'x'), (3, NULL, 'y')");
    fleet
}

#[test]
fn a_copy_that_may_leave_rows_out_is_refused_while_a_live_version_sees_them() {
    for (column, copy, part) in [
        ("a", "INSERT INTO new SELECT id, a FROM t WHERE a NOTNULL", "WHERE"),
        ("a", "INSERT INTO new SELECT id, o.a FROM t JOIN o ON k = id", "inner join"),
        ("a", "INSERT INTO new SELECT id, o.a FROM o LEFT JOIN t ON k = id", "inner join"),
        ("a", "INSERT INTO new SELECT id, a FROM t GROUP BY a", "GROUP BY"),
        ("a", "INSERT INTO new SELECT id, a FROM t LIMIT 1", "LIMIT"),
        ("a", "INSERT INTO new(a) SELECT DISTINCT a FROM t", "DISTINCT"),
        ("a", "INSERT INTO new SELECT id, (SELECT max(t.a)) FROM t", "aggregate"),
        ("a", "INSERT INTO new SELECT * FROM (SELECT id, a FROM t)", "subquery"),
        (
            "a",
            "CREATE VIEW v AS SELECT id, a FROM t; INSERT INTO new SELECT * FROM v; DROP VIEW v",
            "subquery",
        ),
        ("a TEXT NOT NULL", "INSERT OR IGNORE INTO new SELECT id, a FROM t", "conflict clause"),
        (
            "a INT UNIQUE ON CONFLICT REPLACE",
            "INSERT INTO new SELECT id, a FROM t",
            "conflict clause",
        ),
    ] {
        let mut fleet = filled(TABLE);
        let sql = format!("CREATE TABLE new(id INTEGER PRIMARY KEY, {column});\n{copy};\n{SWAP}");
        let refusal = fleet.refusal(&sql);
        let start =
            format!("line 2: version 1 is live and could lose rows of t, as this copy's {part}");
        assert!(refusal.starts_with(&start), "{copy}: {refusal}");
        fleet.try_publish(&sql, Some(2)).unwrap();
        fleet.upgrade().unwrap();
    }
}

#[test]
fn a_copy_that_keeps_every_row_keeps_what_older_versions_read() {
    for copy in [
        "INSERT INTO new SELECT id, o.a FROM t LEFT JOIN o ON k = id",
        "INSERT INTO new SELECT id, NULL AS a FROM t",
        "INSERT INTO new(id) SELECT DISTINCT id FROM main.t ORDER BY a",
        "INSERT OR IGNORE INTO new SELECT ALL new.id, new.a FROM t new",
        "REPLACE INTO new SELECT \"id\", [a] b FROM `t` WHERE true",
    ] {
        let mut fleet = filled(TABLE);
        fleet.publish(&format!(
            "CREATE TABLE new(id INTEGER PRIMARY KEY, a TEXT UNIQUE); {copy}; {SWAP}"
        ));
        assert_eq!(fleet.sql(1, "SELECT * FROM t"), "1|'007'|'x' 3|NULL|'y'", "{copy}");
    }
}

#[test]
fn a_copy_is_skipped_only_if_nothing_could_tell() {
    let plain = "id INTEGER PRIMARY KEY, a INT";
    let trigger = "CREATE TRIGGER g AFTER INSERT ON new BEGIN SELECT 1; END;";
    for (columns, before, after, is_skipped) in [
        (plain, "", "", true),
        (plain, "", "; CREATE INDEX i ON t(a)", true),
        (plain, "", "; UPDATE o SET a = changes()", false),
        (plain, trigger, "", false),
        ("id INTEGER PRIMARY KEY, a TEXT, b TEXT DEFAULT 'b'", "", "", true),
        ("id INTEGER PRIMARY KEY, a TEXT, b TEXT DEFAULT 9223372036854775808", "", "", false),
        ("id INTEGER PRIMARY KEY, a INT CHECK (typeof(a) <> 'text')", "", "", false),
        (
            "id INTEGER PRIMARY KEY, a TEXT REFERENCES o",
            "INSERT INTO o VALUES ('007', 1);",
            "",
            false,
        ),
    ] {
        let mut fleet = filled(TABLE);
        let copy = "INSERT INTO new(id, a) SELECT id, a FROM t";
        let sql = format!("CREATE TABLE new({columns}); {before} {copy}; {SWAP} {after}");
        fleet.publish(&sql);
        assert_eq!(!fleet.app.changes_data(fleet.stored), is_skipped, "{sql}");
        assert_eq!(fleet.sql(1, "SELECT id, gone FROM t WHERE a = 7 OR a = '007'"), "1|'x'");
    }
}

#[test]
fn typeof_in_a_later_file_goes_by_the_declared_type_unless_it_converts() {
    let mut fleet = filled(TABLE);
    fleet.sql(1, "INSERT INTO t VALUES (4, 'n/a', 'z')");
    fleet.publish("ALTER TABLE t ALTER a TO a INTEGER");
    fleet.publish("DELETE FROM t WHERE typeof(t.a) = 'text'");
    assert_eq!(fleet.sql(3, "SELECT a FROM t ORDER BY id"), "'007' NULL");
    fleet.publish("UPDATE t SET a = CAST(a AS INTEGER) WHERE typeof(a) = 'text'");
    assert_eq!(fleet.sql(3, "SELECT a FROM t ORDER BY id"), "7 NULL");
}

#[test]
fn a_name_that_is_freed_may_be_taken_though_own_objects_use_the_table() {
    let mut fleet =
        filled(&format!("{TABLE}; CREATE VIEW v AS SELECT 1 one; CREATE VIEW w AS SELECT 2 two"));
    fleet.sql(1, "CREATE VIEW mine(x, y, z) AS SELECT t.a, k, two FROM t LEFT JOIN o, w");
    let sql = "ALTER TABLE t DROP gone; ALTER TABLE t RENAME a TO gone; DROP VIEW v;
               ALTER TABLE t RENAME TO v; ALTER TABLE o RENAME TO t";
    fleet.try_publish(sql, Some(2)).unwrap();
    assert_eq!(fleet.sql(2, "SELECT * FROM mine ORDER BY 1"), "NULL|NULL|2 '007'|NULL|2");
}

#[test]
fn a_virtual_table_that_is_made_again_must_be_filled_again() {
    let mut fleet = Fleet::new("CREATE VIRTUAL TABLE s USING fts5(a)");
    fleet.sql(1, "INSERT INTO s VALUES ('pump')");
    let again = "DROP TABLE s; CREATE VIRTUAL TABLE s USING fts5(a, b)";
    assert!(fleet.refusal(again).contains("s is made again and left empty"));
    fleet.publish(&format!(
        "CREATE TEMP TABLE b AS SELECT a FROM s; {again}; INSERT INTO s(a) SELECT a FROM b"
    ));
    assert_eq!(fleet.sql(1, "SELECT * FROM s('pump')"), "'pump'");
}

#[test]
fn columns_may_not_hide_a_rowid() {
    let mut fleet = Fleet::new("CREATE TABLE t(rowid, OID, x)");
    for sql in [
        "CREATE TABLE a(x);\nCREATE TABLE u(rowid, oid, _rowid_ INTEGER PRIMARY KEY)",
        "\nCREATE TABLE u AS SELECT rowid, oid, x AS _rowid_ FROM t",
    ] {
        let refusal = fleet.refusal(sql);
        assert!(
            refusal.starts_with("line 2: the columns of") && refusal.contains("hide its rowid"),
            "{refusal}"
        );
    }
    fleet.publish("CREATE TABLE u(rowid PRIMARY KEY, oid, _rowid_) WITHOUT ROWID");
}

#[test]
fn what_an_upgrade_cannot_do_as_sqlite_does_is_refused() {
    let mut fleet = filled(TABLE);
    for (sql, refusal) in [
        ("CREATE TEMP TABLE IF NOT EXISTS t(id); DELETE FROM t", "the temporary t would hide"),
        (
            "CREATE TEMP TABLE u(id); CREATE TABLE main.u(id); DROP TABLE u",
            "the temporary u would hide",
        ),
        ("CREATE TEMP VIEW v AS SELECT 1", "only a table or its index can be temporary"),
        ("PRAGMA reverse_unordered_selects = 2", "a migration can't turn"),
        ("COMMIT", "cannot commit"),
        ("BEGIN; BEGIN", "cannot start a transaction"),
        ("SELECT json('{')", "malformed JSON"),
    ] {
        assert!(fleet.refusal(sql).contains(refusal), "{sql}: {}", fleet.refusal(sql));
    }
}

#[test]
fn a_wide_table_can_be_rebuilt() {
    let columns = Vec::from_iter((0..900).map(|n| format!("c{n}"))).join(", ");
    let mut fleet = Fleet::new(&format!("CREATE TABLE t({columns})"));
    fleet.sql(1, "INSERT INTO t(c899) VALUES (7)");
    fleet.publish(&format!(
        "CREATE TABLE new({columns}); INSERT INTO new SELECT * FROM t; DROP TABLE t;
         ALTER TABLE new RENAME TO t"
    ));
    assert_eq!(fleet.sql(2, "SELECT c899 FROM t"), "7");
}
