//! What an upgrade may store, in a locked app and after a retype.

use crate::fleet::Fleet;
use std::sync::Arc;
use tidewater_formats::cluster::Spoken;
use tidewater_model::Version;
use tidewater_schema::{Migration, outlooks, publish};

fn locked() -> Fleet {
    let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, price REAL, n INT)");
    fleet.sql(1, "INSERT INTO t VALUES (1, 19.99, 'from before the lock'), (2, 5, 7)");
    let lock = Migration {
        locked: Some(true),
        cluster_version: Spoken::BUILT.newest,
        ..Migration::default()
    };
    fleet.app.push(Arc::new(publish(&fleet.app, &lock).unwrap()));
    fleet
}

#[test]
fn an_upgrade_fails_if_it_stores_what_the_lock_forbids() {
    let rebuild = |value| {
        format!(
            "CREATE TABLE u(id INTEGER PRIMARY KEY, price REAL, n INT, m INT);
             INSERT INTO u SELECT id, price, n, {value} FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t"
        )
    };
    for (sql, fits) in [
        ("ALTER TABLE t ADD cents INT; UPDATE t SET cents = price * 100", false),
        (
            "ALTER TABLE t ADD cents INT; UPDATE t SET cents = price * 100; UPDATE t SET cents = round(cents)",
            true,
        ),
        ("UPDATE t SET n = n / 2.0 WHERE id = 2", false),
        ("UPDATE t SET n = '8' WHERE id = 2", true),
        ("CREATE TABLE u(n INT); INSERT INTO u SELECT n FROM t", false),
        ("ALTER TABLE t ADD made INT DEFAULT CURRENT_TIMESTAMP", false),
        ("ALTER TABLE t ADD made TEXT DEFAULT CURRENT_TIMESTAMP", true),
        ("ALTER TABLE t ALTER COLUMN price TO price INT; UPDATE t SET price = price * 100", false),
        (
            "ALTER TABLE t ALTER COLUMN price TO price INT; UPDATE t SET price = round(price * 100)",
            true,
        ),
        (
            "ALTER TABLE t ALTER COLUMN price TO price INT; UPDATE t SET price = 6 WHERE id = 2",
            true,
        ),
        ("UPDATE t SET n = iif(id = 1, 0, 1.5)", false),
        (&rebuild("id"), true),
        (&rebuild("price"), false),
    ] {
        let mut fleet = locked();
        fleet.publish(sql);
        assert_eq!(
            fleet.upgrade().map_err(|it| it.cause.contains("locked")),
            fits.then_some(()).ok_or(true),
            "{sql}"
        );
    }
    for sql in ["INSERT INTO t(n) VALUES ('seed')", "ALTER TABLE t ADD m INT DEFAULT ''"] {
        assert!(locked().refusal(sql).contains("locked"), "{sql}");
    }
}

#[test]
fn a_retype_converts_its_values_or_the_dry_run_says_how_to() {
    let rebuild =
        "CREATE TABLE u(id INTEGER PRIMARY KEY, n INT); INSERT INTO u SELECT id, n FROM t;
        DROP TABLE t; ALTER TABLE u RENAME TO t";
    let alter = "ALTER TABLE t ALTER COLUMN n TO n INT";
    for (sql, retire_before, converts) in
        [(rebuild, Some(2), true), (rebuild, None, false), (alter, Some(2), false)]
    {
        let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY, n TEXT)");
        fleet.sql(1, "INSERT INTO t(n) VALUES ('90'), ('1.5'), ('about 7')");
        fleet.try_publish(sql, retire_before).unwrap();
        let risks = outlooks(&fleet.app, Version(1)).unwrap().pop().unwrap().risks;
        assert_eq!(risks.is_empty(), converts, "{risks:?}");
        if let Some(risk) = risks.first() {
            assert_eq!(fleet.sql(2, "SELECT n FROM t"), "'90' '1.5' 'about 7'");
            fleet.publish(risk.split_once("migration: ").unwrap().1);
        }
        assert_eq!(fleet.sql(2, "SELECT n FROM t"), "90 1.5 'about 7'", "{sql}");
    }
}
