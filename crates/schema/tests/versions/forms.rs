//! Awkward definitions and statements. An old client must get what stock SQLite would give it,
//! though a later version has renamed, added, retyped and reordered what it could.

use crate::fleet::{Fleet, rows};
use tidewater_stock::Stock;

/// Runs each line as version 1 and on stock SQLite. Only the outcome of a failure must match.
#[track_caller]
fn same_as_stock(first: &str, second: &str, lines: &str) {
    let (mut fleet, stock) = (Fleet::new(first), Stock::new(first));
    fleet.upgrade().unwrap();
    fleet.publish(second);
    for line in lines.lines().map(str::trim) {
        let (ours, theirs) = (fleet.try_sql(1, line), rows(&stock, line));
        assert_eq!(ours.as_ref().ok(), theirs.as_ref().ok(), "{line}: {ours:?}, {theirs:?}");
    }
}

#[test]
fn names_that_are_keywords_functions_or_need_quotes() {
    same_as_stock(
        r#"CREATE TABLE "a ""b"([date] TEXT CHECK (date(date) IS date), `end` INT, desc TEXT COLLATE nocase,
             "nocase" DEFAULT nocase, text TEXT CHECK (CAST(text AS text) NOT LIKE 'x%'), "é;" AS (end + 1) STORED,
             CHECK (CASE WHEN end > 5 THEN 0 ELSE 1 END) CONSTRAINT k UNIQUE ('desc' COLLATE nocase DESC)); -- ;
           CREATE INDEX i ON "a ""b"(desc DESC, end + 1) WHERE text IS NOT 'end' AND "a ""b".end > 0"#,
        r#"ALTER TABLE "a ""b" RENAME date TO d; ALTER TABLE "a ""b" RENAME end TO e; ALTER TABLE "a ""b" RENAME desc TO x;
           ALTER TABLE "a ""b" RENAME nocase TO n; ALTER TABLE "a ""b" RENAME text TO t; ALTER TABLE "a ""b" RENAME TO c;
           ALTER TABLE c ADD more DEFAULT -1; ALTER TABLE c ALTER e TO e TEXT"#,
        r#"INSERT INTO "a ""b" VALUES ('2027-01-05', '1', 'A', 2, 3) RETURNING *
           INSERT INTO "a ""b"(desc) VALUES ('a')
           INSERT INTO "a ""b"(end) VALUES (6)
           INSERT INTO "a ""b"(date) VALUES ('soon')
           INSERT INTO "a ""b"(text) VALUES ('xy')
           REPLACE INTO main."a ""b"(desc, end) VALUES ('a', 2.0)
           INSERT INTO "a ""b" DEFAULT VALUES
           SELECT * FROM "a ""b""#,
    );
}

#[test]
fn every_form_of_write_and_of_star() {
    same_as_stock(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a TEXT UNIQUE, b INT); CREATE TABLE u(id, c);
         CREATE VIEW v AS SELECT * FROM t;
         CREATE TRIGGER via INSTEAD OF INSERT ON v BEGIN INSERT INTO t VALUES (NEW.id, NEW.a, NEW.b); END",
        "DROP VIEW v; CREATE TABLE n(b TEXT, x, a INT UNIQUE, id INTEGER PRIMARY KEY);
         INSERT INTO n(id, a, b) SELECT id, a, b FROM t; DROP TABLE t; ALTER TABLE n RENAME TO t",
        "INSERT INTO u VALUES (1, 10), (2, '20')
         WITH s(n) AS (VALUES (1), (2)) INSERT INTO t SELECT n, n, n || '' FROM s ORDER BY n RETURNING *, b
         INSERT INTO t AS x(a, b) VALUES(1, 5)ON CONFLICT(a) DO UPDATE SET b = x.b || excluded.b WHERE 1 RETURNING*
         INSERT OR IGNORE INTO t(a) VALUES (2), (3) /* c */ ; -- d
         INSERT INTO v VALUES (9, 9, '9')
         INSERT INTO t SELECT id + 10, a || 'x', b FROM t
         INSERT INTO t VALUES (1, 2)
         UPDATE t SET b = c FROM u WHERE u.id = t.id
         UPDATE OR REPLACE t AS x SET (a, b) = (SELECT c, c FROM u WHERE u.id = x.id) WHERE id = 2
         UPDATE t SET (b) = ('3'), a = b IS DISTINCT FROM 2 WHERE id = 3
         UPDATE t SET b = replace(a, 'x', '') WHERE id > 10
         REPLACE INTO t(rowid, a) VALUES (9, 99)
         SELECT * FROM v
         SELECT*FROM(SELECT DISTINCT * FROM t)UNION ALL SELECT t.* FROM main.t ORDER BY 1
         SELECT *, count(*), 2 * 3 FROM t, u x WHERE x.id = t.id GROUP BY t.id
         SELECT * FROM u LEFT JOIN t USING (id)
         SELECT * FROM t JOIN (SELECT 1 AS one) ON one = id
         SELECT * FROM u NATURAL JOIN t
         SELECT * FROM (t x JOIN u ON u.id = x.id)
         SELECT * FROM u FULL JOIN main.t USING (id)
         SELECT * FROM t, json_each('[1]') AS j WHERE t.id = 1 AND EXISTS (SELECT * FROM t)
         WITH t AS (SELECT 1, 2) SELECT * FROM t
         DELETE FROM t WHERE id = 1 RETURNING *",
    );
}

#[test]
fn foreign_keys_strict_tables_and_composite_keys() {
    same_as_stock(
        "CREATE TABLE p(a TEXT, b INT, v ANY, n INT, PRIMARY KEY (b DESC, a)) STRICT, WITHOUT ROWID;
         CREATE TABLE c(id INTEGER PRIMARY KEY DESC, a, b DEFAULT NULL, up REFERENCES c ON DELETE SET NULL NOT DEFERRABLE,
           FOREIGN KEY (a, b) REFERENCES p(a, b) ON UPDATE CASCADE ON DELETE SET DEFAULT)",
        "ALTER TABLE p RENAME a TO z; ALTER TABLE p RENAME TO q; ALTER TABLE q ALTER n TO n TEXT;
         ALTER TABLE q ADD w INT DEFAULT 1; ALTER TABLE c RENAME b TO a2; ALTER TABLE c RENAME TO p",
        "INSERT INTO p VALUES ('x', '1', '007', '5')
         INSERT INTO p VALUES ('x', 'no', 1, 1)
         INSERT INTO c VALUES (5, 'x', 1, NULL), (6, NULL, NULL, 5)
         INSERT INTO c VALUES (7, 'y', 1, NULL)
         UPDATE p SET a = 'y'
         SELECT c.rowid, * FROM c, p
         REPLACE INTO p VALUES ('y', 1, 7.0, 7.0)
         DELETE FROM c WHERE id = 5
         SELECT * FROM c, p",
    );
}
