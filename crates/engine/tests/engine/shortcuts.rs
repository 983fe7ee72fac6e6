//! A shortcut must give what the long way gives. Every upgrade of a [`Home`] is held to that, so the
//! generated migrations are too.

use crate::support::Home;
use std::sync::Arc;
use tidewater_engine::*;
use tidewater_model::Version;
use tidewater_model::sql::{SqlRequest, Statement};
use tidewater_schema::{Migration, Route, publish};

fn at_home() -> Allowance {
    Allowance { is_home: true, ..Allowance::default() }
}

impl Home {
    /// The shortcut's commit if there is one, once it has been compared with the long way's.
    pub fn checked_shortcut(&mut self, to: Version) -> Option<Commit> {
        let engine = self.engine.clone();
        let done = |upgraded| match upgraded {
            Upgraded::Done { commit, failure: None } => commit,
            _ => None,
        };
        // The first works it out, and the second remembers it.
        let [short, again] = [(); 2]
            .map(|()| done(engine.upgrade_by_shortcut(self.context(Budget::Full), to, &at_home())));
        assert!(short == again);
        let short = short?;
        let long = engine.upgrade_the_long_way(self.context(Budget::Full), to, &at_home());
        let long = done(long).expect("the long way succeeds too");
        assert_eq!((&short.changes, short.writer), (&long.changes, long.writer));
        let [(contents, layout), (long_contents, long_layout)] =
            [&short, &long].map(|it| self.contents_after(it));
        assert_eq!(contents, long_contents);
        // The long way copies a table that loses columns to other b-trees, and stops at no version.
        let app = self.app.as_ref().unwrap();
        let from = self.log.last().unwrap().version;
        if Route::stops(app, from, to) == [to]
            && !Route::new(app, from, to).unwrap().drops_columns()
        {
            assert_eq!(layout, long_layout);
        }
        Some(short)
    }

    /// What the database holds, and how its schema is laid out.
    fn contents_after(&self, commit: &Commit) -> (String, String) {
        let mut copy = Self::new(&Engine::new(), None);
        (copy.pages, copy.app) = (self.pages.clone(), self.app.clone());
        copy.pages.apply(&commit.delta);
        let tables = copy.sql("SELECT name FROM sqlite_schema WHERE type = 'table'").unwrap();
        let tables = tables.iter().map(|row| match &row[0] {
            tidewater_model::Value::Text(name) => {
                tidewater_schema::sql::quote(&String::from_utf8_lossy(name.as_ref()))
            }
            other => panic!("{other:?} is no name"),
        });
        let whole = [
            "PRAGMA integrity_check",
            "SELECT type, name, tbl_name, sql FROM sqlite_schema ORDER BY 1, 2",
        ];
        let all = tables
            .flat_map(|name| {
                ["*", "_rowid_"].map(|it| format!("SELECT {it} FROM {name} NOT INDEXED"))
            })
            .chain(whole.map(String::from));
        let mut header = [0; PAGE_BYTES];
        assert!(copy.pages.read(0, &mut header).is_ok());
        let contents = format!("{:?}", Vec::from_iter(all.map(|sql| copy.sql(&sql))));
        // The cookie comes from the fingerprint, which covers the stored text, its order and the roots.
        let layout =
            ["PRAGMA schema_version", "SELECT * FROM sqlite_schema"].map(|it| copy.sql(it));
        (contents, format!("{layout:?} {:?}", &header[..FINGERPRINT_END]))
    }
}

const FINGERPRINT_END: usize = 21;

fn release(app: &mut App, sql: &str) {
    let migration = Migration { sql: sql.into(), ..Migration::default() };
    let next = publish(app, &migration).unwrap();
    app.push(Arc::new(next));
}

fn workspace(other_tables: usize, own: &str) -> Home {
    let mut first = String::from(
        "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, n UNIQUE); CREATE TABLE u(a);
         CREATE TABLE child(of REFERENCES T ON DELETE CASCADE); CREATE TABLE audit(what);
         CREATE TRIGGER noted AFTER DELETE ON Child BEGIN INSERT INTO audit VALUES (OLD.of); END;
         CREATE VIRTUAL TABLE words USING fts5(body);",
    );
    for n in 0..other_tables {
        first += &format!(
            "CREATE TABLE other_{n}(id TEXT PRIMARY KEY, title TEXT NOT NULL, due INTEGER);
             CREATE INDEX other_{n}_due ON other_{n}(due);"
        );
    }
    let mut app = App::default();
    release(&mut app, &first);
    let mut home = Home::new(&Engine::new(), Some(app));
    let rows = "INSERT INTO t(n) VALUES (1), (2), (3); INSERT INTO child VALUES (1), (2); \
                INSERT INTO u VALUES (0), (0), (1)";
    for sql in rows.split(';').chain(own.split_terminator(';')) {
        home.sql(sql).unwrap();
    }
    home
}

/// Publishes a version, and upgrades to it. Returns the shortcut's commit, if there is one.
fn upgrade(home: &mut Home, sql: &str) -> Option<Commit> {
    let app = home.app.as_mut().unwrap();
    release(app, sql);
    let to = app.newest();
    let commit = home.checked_shortcut(to);
    home.apply(commit.clone());
    assert_eq!(home.value("PRAGMA integrity_check"), "ok".into());
    commit
}

#[test]
fn ordinary_releases_take_a_shortcut_with_or_without_own_tables() {
    let own = "CREATE TABLE mine(of REFERENCES t ON DELETE CASCADE); INSERT INTO mine VALUES (1)";
    for mut home in ["", own].map(|own| workspace(2, own)) {
        for (sql, is_short) in [
            ("ALTER TABLE t ADD m NOT NULL DEFAULT 1; CREATE VIEW v AS SELECT n FROM t", true),
            ("ALTER TABLE u RENAME TO w; ALTER TABLE t RENAME n TO k; DROP VIEW v", true),
            ("create  index if not exists by_a on W(a DESC) where a < 5", true),
            (
                "CREATE TABLE x(a PRIMARY KEY, b UNIQUE) WITHOUT ROWID; CREATE INDEX xb ON x(b, a)",
                true,
            ),
            (
                "CREATE TABLE y(id INTEGER PRIMARY KEY AUTOINCREMENT, a); INSERT INTO y(a) SELECT a FROM w",
                true,
            ),
            ("UPDATE t SET m = random() || datetime(); INSERT INTO audit VALUES (changes())", true),
            ("DELETE FROM t WHERE id = 1; ALTER TABLE audit RENAME TO trail", true),
            ("ALTER TABLE w ADD b; UPDATE w SET b = rowid; CREATE UNIQUE INDEX by_b ON w(b)", true),
            ("INSERT INTO words VALUES ('pump')", false),
            ("ALTER TABLE w ADD c CHECK (c > 0)", false),
            ("DROP INDEX by_a", true),
            ("", true),
            ("ALTER TABLE w ALTER a TO a NOT NULL", false),
            ("ALTER TABLE w ALTER a TO a TEXT NOT NULL", false),
            ("CREATE INDEX by_c ON w(c)", true),
            ("ALTER TABLE t RENAME TO counted", false),
        ] {
            assert_eq!(upgrade(&mut home, sql).is_some(), is_short, "{sql}");
        }
    }
}

/// Publishes a version that retires all others. Returns the shortcut's commit, if there is one.
fn retire(home: &mut Home, sql: &str) -> Option<Commit> {
    let app = home.app.as_mut().unwrap();
    let to = app.newest().next();
    let migration = Migration { sql: sql.into(), retire_before: Some(to), ..Migration::default() };
    app.push(Arc::new(publish(app, &migration).unwrap()));
    home.checked_shortcut(to)
}

#[test]
fn releases_that_retire_columns_and_tables_take_a_shortcut() {
    let tables =
        "CREATE TABLE wide(old TEXT, id TEXT PRIMARY KEY, price REAL, body, of REFERENCES t);
        CREATE INDEX by_price ON wide(price); ALTER TABLE t ADD old;
        CREATE TABLE counted(id INTEGER PRIMARY KEY AUTOINCREMENT);
        CREATE TABLE typed(old ANY, id INTEGER PRIMARY KEY AUTOINCREMENT, a ANY, r REAL) STRICT";
    let rows = [
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 300) INSERT INTO wide(rowid, old, id, \
         price, body) SELECT 7 * i - 50, printf('%.*c', i * 20, 'x'), -i, i / 2.0, zeroblob(i % 9 * 900) FROM n",
        "INSERT INTO typed VALUES (1, 5, '007', 2), (2, 9, 1.0, NULL)",
        "UPDATE t SET old = n",
    ];
    for own in ["", "CREATE TABLE mine(of UNIQUE REFERENCES t); INSERT INTO mine VALUES (1)"] {
        let mut home = workspace(3, "");
        upgrade(&mut home, tables).unwrap();
        rows.into_iter()
            .chain(own.split_terminator(';'))
            .for_each(|it| drop(home.sql(it).unwrap()));
        for (dropping, retiring) in [
            ("ALTER TABLE wide ADD late REAL DEFAULT 3; ALTER TABLE wide DROP old", ""),
            (
                "ALTER TABLE t DROP old; ALTER TABLE typed DROP old",
                "ALTER TABLE t ADD b TEXT DEFAULT 4",
            ),
            (
                "ALTER TABLE wide DROP body",
                "CREATE INDEX by_late ON wide(late); UPDATE wide SET of = 1",
            ),
            ("DROP TABLE other_0", "CREATE TABLE fresh(a UNIQUE); CREATE INDEX by_a ON u(a)"),
            ("DROP INDEX by_price; CREATE INDEX by_price ON wide(price, id)", "DROP INDEX by_a"),
            ("DROP TABLE typed; ALTER TABLE other_1 DROP title", "DROP TABLE wide"),
        ] {
            upgrade(&mut home, dropping).expect(dropping);
            let commit = retire(&mut home, retiring).expect(dropping);
            home.apply(Some(commit));
            assert_eq!(home.value("PRAGMA integrity_check"), "ok".into());
        }
    }
}

#[test]
fn a_retirement_that_would_raise_a_counter_is_left_to_the_long_way() {
    let mut home = workspace(0, "UPDATE t SET id = 50 WHERE id = 3");
    upgrade(&mut home, "ALTER TABLE t ADD old").unwrap();
    assert!(retire(&mut home, "ALTER TABLE t DROP old").is_none());
}

#[test]
fn any_number_of_backfills_and_retirements_take_one_shortcut() {
    for own in ["", "CREATE TABLE mine(a); INSERT INTO mine VALUES (1)"] {
        let mut home = workspace(2, own);
        let app = home.app.as_mut().unwrap();
        for n in 1..=40 {
            let sql = match n % 4 {
                0 => format!("ALTER TABLE u DROP c{}; DROP INDEX i{}", n - 3, n - 2),
                1 => format!("ALTER TABLE u ADD c{n}; UPDATE u SET c{n} = random(), a = a + 1"),
                2 => format!("CREATE INDEX i{n} ON u(a); INSERT INTO t(n) VALUES ({n}0)"),
                _ => format!(
                    "CREATE TABLE t{n}(a); INSERT INTO t{n} SELECT n FROM t; DELETE FROM child"
                ),
            };
            let migration =
                Migration { sql, retire_before: Some(Version(n + 1)), ..Migration::default() };
            app.push(Arc::new(publish(app, &migration).unwrap()));
        }
        let commit = home.checked_shortcut(Version(41));
        assert!(commit.is_some());
        home.apply(commit);
        assert_eq!(home.value("SELECT sum(a) FROM u"), 31.into());
    }
}

#[test]
fn a_database_that_slept_gets_the_schema_of_one_that_took_each_backfill_as_it_came() {
    let mut awake = workspace(2, "");
    let mut asleep = Home::new(&awake.engine, awake.app.clone());
    asleep.sql("INSERT INTO u VALUES (7)").unwrap();
    for n in 0..6 {
        let sql = format!(
            "UPDATE u SET a = a + 1; CREATE INDEX i{n} ON t(n, id); CREATE TABLE t{n}(a UNIQUE)"
        );
        upgrade(&mut awake, &sql).unwrap();
    }
    asleep.app.clone_from(&awake.app);
    let commit = asleep.checked_shortcut(Version(7));
    assert_eq!(commit.as_ref().unwrap().changes.iter().count(), 1);
    asleep.apply(commit);
    assert_eq!(asleep.value("SELECT a FROM u"), 13.into());
    assert_eq!(asleep.pages.0[0][..FINGERPRINT_END], awake.pages.0[0][..FINGERPRINT_END]);
}

#[test]
fn a_database_has_no_stake_in_a_release_only_if_that_changes_and_tests_none_of_its_rows() {
    for (sql, is_spared) in [
        ("UPDATE other_0 SET due = 1", true),
        ("DELETE FROM other_0; ALTER TABLE other_1 ADD n NOT NULL DEFAULT 4", true),
        ("CREATE UNIQUE INDEX one ON other_0(title)", true),
        ("ALTER TABLE u ADD b; CREATE INDEX i ON t(id, n)", true),
        ("CREATE TABLE x(a); UPDATE x SET a = 1", true),
        ("UPDATE u SET a = 1 WHERE 0", false),
        ("UPDATE other_0 SET due = (SELECT max(a) FROM u)", false),
        ("ALTER TABLE u ADD n DEFAULT 4", false),
        ("CREATE UNIQUE INDEX one ON u(a)", false),
        ("CREATE INDEX i ON u(a COLLATE NOCASE DESC); ALTER TABLE u RENAME a TO b", true),
        ("ALTER TABLE other_0 ADD n AS (due * 2) STORED", true),
        ("ALTER TABLE u ADD n AS (a * 2) STORED", false),
        ("ALTER TABLE u ADD n DEFAULT (random())", false),
        ("ALTER TABLE u ADD n AS (a ->> 'k'); CREATE INDEX i ON u(n)", false),
        ("CREATE INDEX i ON u(a ->> 'k')", false),
        ("CREATE INDEX i ON u(a) WHERE a ->> 'k'", false),
        ("ALTER TABLE u ALTER a TO a CHECK (a > 0)", false),
        ("INSERT INTO other_0 SELECT count(*), 'none', 1 FROM other_1", false),
        ("UPDATE sqlite_sequence SET seq = 9", false),
        ("DELETE FROM words", false),
        ("CREATE VIRTUAL TABLE more USING fts5(body)", false),
        (
            "CREATE VIEW v AS SELECT 1 a; CREATE TRIGGER w INSTEAD OF UPDATE ON v
             BEGIN INSERT INTO audit VALUES (1); END; UPDATE v SET a = 2",
            false,
        ),
    ] {
        let mut home = workspace(2, "INSERT INTO words VALUES ('pump')");
        for sql in [sql, "UPDATE other_1 SET due = 2"] {
            release(home.app.as_mut().unwrap(), sql);
        }
        let (engine, stakes) = (home.engine.clone(), home.app.as_ref().unwrap().stakes(Version(1)));
        let found = stakes.is_some_and(|it| engine.has_no_row_in(home.context(Budget::Full), &it));
        assert_eq!(found, is_spared, "{sql}");
        if is_spared {
            let upgraded = engine.upgrade(home.context(Budget::Full), Version(3));
            let Upgraded::Done { commit: Some(commit), failure: None } = upgraded else { panic!() };
            assert_eq!(commit.changes.iter().count(), 0, "{sql}");
        }
    }
}

#[test]
fn what_a_database_does_not_fit_is_left_to_the_long_way() {
    for (own, sql) in [
        ("SELECT 1", "CREATE UNIQUE INDEX one ON u(a)"),
        ("CREATE TABLE Tags(a)", "CREATE TABLE tags(b)"),
        ("CREATE TRIGGER mine AFTER DELETE ON kept BEGIN DELETE FROM u; END", "DELETE FROM t"),
        ("CREATE VIEW mine AS SELECT a FROM u", "ALTER TABLE u RENAME a TO b"),
    ] {
        let mut home = workspace(0, "CREATE TABLE kept(of REFERENCES t ON DELETE CASCADE)");
        home.sql(own).unwrap();
        release(home.app.as_mut().unwrap(), sql);
        assert!(home.checked_shortcut(Version(2)).is_none(), "{sql}");
    }
}

#[test]
fn a_release_logs_little_however_wide_the_schema() {
    // The roots of the wider one pass a page of auto-vacuum's map.
    for mut home in [3, 268].map(|tables| workspace(tables, "")) {
        let mut logged = Vec::new();
        for n in 0..4 {
            for sql in [
                format!("ALTER TABLE u ADD c{n}"),
                format!("CREATE INDEX i{n} ON u(c{n})"),
                format!("CREATE TABLE t{n}(id INTEGER PRIMARY KEY)"),
                format!("UPDATE u SET c{n} = 1"),
            ] {
                logged.push(upgrade(&mut home, &sql).expect(&sql).delta.0.len());
            }
        }
        assert!(logged.iter().all(|bytes| *bytes < 8000), "{logged:?}");
    }
}

#[test]
fn a_new_database_has_room_in_its_schema_for_its_first_releases() {
    let table =
        |n| format!("CREATE TABLE t{n}(id TEXT PRIMARY KEY, due); CREATE INDEX i{n} ON t{n}(due);");
    let (engine, mut app) = (Engine::new(), App::default());
    // The first image is made from nothing, and the second from the first.
    for sql in [(0..200).map(table).collect(), table(200)] {
        app = engine.publish(&app, &Migration { sql, ..Migration::default() }).unwrap();
        let mut home = Home::new(&engine, Some(app.clone()));
        let logged = upgrade(&mut home, &table(201)).unwrap().delta.0.len();
        assert!(logged < 8000, "{logged}");

        release(home.app.as_mut().unwrap(), "ALTER TABLE t0 ADD n CHECK (n > 0)");
        let to = Version(app.newest().0 + 2);
        let upgraded = engine.upgrade_the_long_way(home.context(Budget::Full), to, &at_home());
        let Upgraded::Done { commit: Some(commit), .. } = upgraded else { panic!("it failed") };
        assert!(commit.delta.0.len() < 8000, "{}", commit.delta.0.len());
    }
}

#[test]
fn after_one_database_has_warmed_up_the_others_upgrade_and_are_served_inline() {
    let mut one = workspace(20, "");
    let (engine, mut other) = (one.engine.clone(), Home::new(&one.engine, one.app.clone()));
    other.sql("INSERT INTO u VALUES (7)").unwrap();
    let migration = "ALTER TABLE u ADD b; CREATE INDEX by_b ON u(b); UPDATE u SET b = 1";
    release(one.app.as_mut().unwrap(), migration);
    other.app.clone_from(&one.app);
    assert!(engine.warm_up(one.context(Budget::Full), &at_home(), &[Version(1), Version(2)]));

    let upgraded =
        engine.upgrade_by_shortcut(other.context(Budget::Inline), Version(2), &at_home());
    let Upgraded::Done { commit, failure: None } = upgraded else { panic!("it needed a worker") };
    assert!(commit == other.checked_shortcut(Version(2)));
    other.apply(commit);
    for version in [1, 2].map(Version).map(Some) {
        let request = SqlRequest { version, ..crate::support::single("SELECT * FROM u") };
        assert!(matches!(other.attempt(&request, Budget::Inline), Outcome::Done(_)));
    }
    // It was prepared ahead, and fits only the version that it was written for.
    let insert = crate::support::single(" INSERT INTO u VALUES (0), (0), (1)");
    for (version, fits) in [(1, true), (2, false)] {
        let request = SqlRequest { version: Some(Version(version)), ..insert.clone() };
        assert_eq!(other.request(request).unwrap()[0].is_ok(), fits);
    }
    assert_eq!(other.value("SELECT count(*) FROM u"), 4.into());
}

/// Whether a pooled connection serves it, since a wide schema is never parsed inline.
fn runs_inline(home: &mut Home, sql: &str) -> bool {
    let request = SqlRequest::single(Statement::new(sql, Vec::new()));
    matches!(home.attempt(&request, Budget::Inline), Outcome::Done(_))
}

#[test]
fn databases_with_other_own_tables_share_a_connection_and_see_only_their_own() {
    let mut one = workspace(20, "CREATE TABLE first(a UNIQUE); INSERT INTO first VALUES (1)");
    let mut other = Home::new(&one.engine, one.app.clone());
    other.sql("CREATE TABLE second(of UNIQUE REFERENCES t ON DELETE CASCADE)").unwrap();
    other.sql("INSERT INTO t(n) VALUES (7)").unwrap();
    other.sql("INSERT INTO second VALUES (1)").unwrap();
    for (version, sql) in [(1, "ALTER TABLE t RENAME n TO k"), (3, "")] {
        release(one.app.as_mut().unwrap(), sql);
        other.app.clone_from(&one.app);
        assert_eq!(other.value("SELECT of FROM Second"), 1.into());
        assert!(!runs_inline(&mut other, "SELECT * FROM t"));
        assert_eq!(one.value("SELECT sum(k) FROM t"), 6.into());
        assert!(runs_inline(&mut other, "SELECT * FROM t"));
        assert_eq!(other.value("SELECT sum(k) FROM t"), 7.into());
        assert!(other.sql("SELECT * FROM first").unwrap_err().message.contains("no such table"));

        let update = format!("UPDATE t SET {0} = {0}", if version == 1 { "n" } else { "k" });
        let request = SqlRequest::single(Statement::new(update, Vec::new()));
        let request = SqlRequest { version: Some(Version(version)), ..request };
        one.request(request).unwrap().remove(0).unwrap();
    }
    let cookie = one.value("PRAGMA schema_version");
    one.sql("INSERT INTO u VALUES (zeroblob(20000))").unwrap();
    assert_eq!(one.value("PRAGMA schema_version"), cookie);
    assert_eq!(one.value("PRAGMA integrity_check"), "ok".into());
    assert_eq!(one.value("SELECT count(*) FROM pragma_table_info('fir' || 'st')"), 1.into());
    other.sql("DELETE FROM t").unwrap();
    assert_eq!(other.value("SELECT count(*) FROM second"), 0.into());
}
