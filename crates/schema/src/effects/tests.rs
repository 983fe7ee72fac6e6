use super::*;
use crate::{Migration, publish};

const FIRST: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, n, k);
    CREATE TABLE u(id INTEGER PRIMARY KEY, t REFERENCES t ON DELETE CASCADE, name UNIQUE)";
const T: TableId = TableId(1);
const U: TableId = TableId(2);

fn effects(sql: &str) -> Arc<Effects> {
    let mut versions = Vec::<Arc<tidewater_model::schema::AppVersion>>::new();
    for (sql, retire_before) in [(FIRST, None), (sql, Some(Version(2)))] {
        let migration = Migration { sql: sql.into(), retire_before, ..Migration::default() };
        versions.push(Arc::new(publish(&App::from_iter(versions.clone()), &migration).expect(sql)));
    }
    let recorded = App::from_iter(versions.clone()).effects(Version(2)).unwrap();
    // An earlier Tidewater's version has no record, and must get the same.
    let plan = Plan::of(&versions[1]).unwrap();
    assert_eq!(plan.effects.as_ref(), Some(&*recorded));
    Arc::make_mut(&mut versions[1]).plan =
        Plan { effects: None, ..plan }.encode(&versions[1].schema);
    assert_eq!(App::from_iter(versions).effects(Version(2)).unwrap(), recorded);
    recorded
}

fn rebuild(value: &str, more: [&str; 2]) -> String {
    format!(
        "CREATE TABLE new(id INTEGER PRIMARY KEY, n, k); {} INSERT INTO new SELECT id, {value}, k FROM t;
         {} DROP TABLE t; ALTER TABLE new RENAME TO t",
        more[0], more[1]
    )
}

#[test]
fn rows_are_related_however_that_is_spelled() {
    for (sql, relates) in [
        ("UPDATE t SET n = k * 100", false),
        ("UPDATE t SET n = (SELECT count(*) FROM u WHERE u.t = t.id)", false),
        ("UPDATE t SET n = k; CREATE VIEW v AS SELECT rank() OVER (ORDER BY k) FROM t", false),
        ("UPDATE t SET n = (SELECT count(*) FROM t o WHERE o.id <= t.id)", true),
        ("UPDATE t SET n = EXISTS (SELECT 1 FROM t o WHERE o.id < t.id)", true),
        ("UPDATE t SET n = o.k FROM t o WHERE o.id = t.id - 1", true),
        ("CREATE VIEW v AS SELECT max(k) m FROM t; UPDATE t SET n = (SELECT m FROM v)", true),
        (
            "CREATE TEMP TABLE s AS SELECT id FROM t ORDER BY k;
             UPDATE t SET n = (SELECT rowid FROM s WHERE s.id = t.id)",
            true,
        ),
        (
            "CREATE TRIGGER r AFTER UPDATE OF name ON u BEGIN
             UPDATE t SET n = (SELECT max(n) + 1 FROM t) WHERE id = NEW.t; END; UPDATE u SET name = name",
            true,
        ),
        (&rebuild("row_number() OVER ()", [""; 2]), true),
    ] {
        assert_eq!(effects(sql).relates_rows(T), relates, "{sql}");
    }
}

#[test]
fn rows_go_by_cascade_and_by_replace_too() {
    let cascade = effects("DELETE FROM t WHERE n; INSERT INTO u(name) VALUES ('a')");
    assert!(cascade.deletes_from(T) && !cascade.refills(T));
    assert!(!cascade.deletes_from(U) && cascade.refills(U) && !cascade.copies_back(U));
    let off = "PRAGMA foreign_keys = OFF; DELETE FROM t; INSERT INTO u(name) VALUES ('a')";
    assert!(!effects(off).refills(U));
    assert!(effects("REPLACE INTO u(name) VALUES ('a')").refills(U));
    assert!(!effects("INSERT INTO u(name) VALUES ('a'); UPDATE u SET id = id + 1").refills(U));
    let aside =
        "CREATE TEMP TABLE s AS SELECT * FROM u; DELETE FROM u; INSERT INTO u SELECT * FROM s";
    assert!(effects(aside).copies_back(U));
}

#[test]
fn a_rebuild_goes_by_its_tables_ids_and_loses_no_row() {
    let idle = effects(&rebuild(
        "n + 1",
        ["DELETE FROM new;", "PRAGMA foreign_keys = OFF; DELETE FROM t;"],
    ));
    assert!(!idle.deletes_from(T) && !idle.refills(T) && !idle.draws_for(T));
    assert!(effects(&rebuild("n + 1", ["", "DELETE FROM new WHERE k;"])).deletes_from(T));
    assert!(effects(&rebuild("random()", [""; 2])).draws_for(T));
}

#[test]
fn random_numbers_are_followed_from_a_default() {
    let effects = effects(
        "CREATE TABLE codes(id, code DEFAULT (random())); INSERT INTO codes(id) SELECT id FROM t;
         UPDATE t SET n = (SELECT code FROM codes c WHERE c.id = t.id); UPDATE u SET name = 'a'",
    );
    assert!(effects.draws_for(T) && !effects.draws_for(U));
}

#[test]
fn older_writes_wait_for_formulas_that_may_fail_and_for_new_children() {
    let write = Access { tables: [T].into(), ..Access::default() };
    let set = |column| Access { updates: [(T, ColumnId(column))].into(), ..write.clone() };
    let writes = [set(2), set(3), Access { inserts: [T].into(), ..write.clone() }];
    let child = "PRAGMA foreign_keys = OFF; CREATE TABLE c(t REFERENCES t);";
    for (sql, waits) in [
        ("ALTER TABLE t ADD g AS (n ->> 'a')", [true, false, true]),
        ("ALTER TABLE t ADD g AS (k + 1); CREATE INDEX i ON t(abs(g))", [false, true, true]),
        ("ALTER TABLE t ADD g AS (n * 2)", [false; 3]),
        ("CREATE INDEX i ON t(id) WHERE json_extract(n, '$.a')", [true, false, true]),
        ("CREATE INDEX i ON t(n, k DESC) WHERE k IN (1, 2)", [false; 3]),
        ("ALTER TABLE t ADD c; CREATE UNIQUE INDEX i ON t(ifnull(c, ''))", [false, false, true]),
        ("ALTER TABLE t ADD c; CREATE UNIQUE INDEX i ON t(c ISNULL)", [false, false, true]),
        ("ALTER TABLE t ADD c; CREATE UNIQUE INDEX i ON t(c DESC) WHERE c NOTNULL", [false; 3]),
        ("ALTER TABLE u ADD c REFERENCES t", [false; 3]),
        ("ALTER TABLE u ADD c REFERENCES t; UPDATE u SET c = t", [false, false, true]),
        (child, [false; 3]),
        (&format!("{child} INSERT INTO c VALUES (1)"), [false, false, true]),
    ] {
        let rules = &effects(sql).rules;
        assert_eq!(writes.each_ref().map(|it| !it.commutes_with(rules)), waits, "{sql}");
    }
}

#[test]
fn older_writes_go_ahead_only_of_changes_that_commute_with_them() {
    const SCHEMA: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, n CHECK (n > 0), k NOT NULL, g AS (n + 1));
        CREATE TABLE u(id INTEGER PRIMARY KEY, x); CREATE UNIQUE INDEX one ON t(k); CREATE VIEW v AS SELECT n FROM t;
        CREATE TRIGGER r AFTER UPDATE ON u BEGIN SELECT * FROM v; END; CREATE VIEW unused AS SELECT 1";
    let write = Access { tables: [T].into(), ..Access::default() };
    let set = |table, column| Access {
        tables: [table].into(),
        updates: [(table, ColumnId(column))].into(),
        ..Access::default()
    };
    let reads_formula = Access { reads: [(T, ColumnId(4))].into(), ..write.clone() };
    let writes =
        [set(T, 2), set(T, 3), Access { inserts: [T].into(), ..write }, reads_formula, set(U, 2)];
    let formula = "PRAGMA legacy_alter_table = ON;
        CREATE TABLE new(id INTEGER PRIMARY KEY AUTOINCREMENT, n CHECK (n > 0), k NOT NULL, g AS (n * 2));
        INSERT INTO new(id, n, k) SELECT id, n, k FROM t; DROP TABLE t; ALTER TABLE new RENAME TO t;
        CREATE UNIQUE INDEX one ON t(k)";
    for (sql, waits) in [
        (
            "ALTER TABLE u RENAME x TO y; CREATE TABLE w(a); CREATE INDEX i ON t(n); DROP VIEW unused",
            "",
        ),
        ("DROP INDEX one", "k insert"),
        ("ALTER TABLE t ALTER COLUMN n TO n", "n insert trigger"),
        ("ALTER TABLE t ALTER COLUMN k TO k", "k insert trigger"),
        ("CREATE UNIQUE INDEX i ON t(n); DROP INDEX i", "n insert"),
        ("DROP VIEW v; CREATE VIEW v AS SELECT n * 2 AS n FROM t", "trigger"),
        (formula, "insert formula trigger"),
        ("CREATE TABLE last AS SELECT seq FROM sqlite_sequence", "insert"),
    ] {
        let app = [SCHEMA, sql].iter().fold(App::default(), |mut app, sql| {
            app.push(
                publish(&app, &Migration { sql: sql.to_string(), ..Migration::default() })
                    .expect(sql)
                    .into(),
            );
            app
        });
        let pending = app.pending(Version(1)).unwrap();
        let held = ["n", "k", "insert", "formula", "trigger"].into_iter().zip(&writes);
        let held = Vec::from_iter(held.filter(|it| !it.1.commutes_with(&pending)).map(|it| it.0));
        assert_eq!(held.join(" "), waits, "{sql}");
    }
}
