//! Any file can be withdrawn. A database that skipped it is as it was, and one that took it shows what
//! its older clients saw.

use super::files::Author;
use super::{Pair, Story, blur, shown};
use crate::schema_model::seeds;
use crate::support::Home;
use rand::prelude::*;
use tidewater_engine::{Allowance, App, Budget, Upgraded};
use tidewater_model::{Timestamp, Version};

impl Pair {
    fn follow(&mut self, app: &App) {
        (self.app, self.home.app) = (app.clone(), Some(app.clone()));
    }

    fn withdraw(&mut self) {
        let app = self
            .home
            .engine
            .withdraw(&self.app, Timestamp::default(), &["t".into()], Default::default())
            .unwrap();
        crate::images::assert_same_as_a_replay(&app);
        self.follow(&app);
    }

    fn upgrades_at_home(&mut self) -> bool {
        let (engine, to) = (self.home.engine.clone(), self.app.newest());
        let allowance = Allowance { is_home: true, ..Allowance::default() };
        let tried = engine.upgrade_within(self.home.context(Budget::Full), to, &allowance);
        matches!(tried, Upgraded::Done { failure: None, .. }) && self.upgrade().is_ok()
    }

    /// All that a version with the first one's tables reads.
    fn contents(&mut self, version: u32) -> Vec<Vec<String>> {
        let first = self.app.version(Version(1)).unwrap();
        let tables = first.schema.tables.iter().filter(|it| !it.shadow);
        let read = tables.map(|table| {
            let select = format!("SELECT * FROM {}", table.name);
            let mut rows = shown(&self.read(Version(version), &select));
            rows.sort();
            rows
        });
        read.collect()
    }
}

/// A database that skipped the file, and one that took it and has come back, if it could do both.
fn withdrawn(schema: &str, rows: &str, file: &str, later: &str) -> Option<(Pair, Option<Pair>)> {
    let [mut skipper, mut taker] = [(); 2].map(|()| Pair::new(schema, rows));
    let untouched = skipper.contents(1);
    taker.publish(file, false).ok()?;
    let took = taker.upgrade().is_ok();
    if took {
        taker.read(Version(2), later);
    }
    let expected = taker.contents(1);
    taker.withdraw();
    skipper.follow(&taker.app);

    assert_eq!(skipper.upgrade(), Ok(()));
    assert_eq!(skipper.home.log.last().unwrap().changes.iter().count(), 0);
    assert_eq!(skipper.contents(3), untouched);
    let is_back = match taker.upgrade() {
        Ok(()) => true,
        Err(cause) => {
            assert!(took && cause.contains("constraint"), "{cause}");
            false
        }
    };
    if is_back {
        assert_eq!([taker.contents(1), taker.contents(3)], [expected.clone(), expected]);
        assert_eq!(taker.read(Version(3), "PRAGMA integrity_check"), [["ok".into()]]);
        taker.assert_history_agrees();
    }
    Some((skipper, Some(taker).filter(|_| took && is_back)))
}

/// As [`withdrawn`], for a file that takes the rowids of `t` away, and so must retire version 1.
/// Says whether it came back.
fn withdraw_retiring(schema: &str, rows: &str, file: &str, later: &str) -> bool {
    let [mut skipper, mut taker] = [(); 2].map(|()| Pair::new(schema, rows));
    let untouched = skipper.contents(1);
    let refusal = taker.publish(file, false).unwrap_err();
    assert!(refusal.cause.contains("is live"), "{refusal}");
    taker.publish(file, true).unwrap();
    assert_eq!(taker.upgrade(), Ok(()));
    taker.read(Version(2), later);
    // A generated column is gone with the version that had it.
    if schema.contains(" AS ") {
        let refusal =
            taker.home.engine.withdraw(&taker.app, Timestamp::default(), &[], Default::default());
        assert!(refusal.is_err_and(|it| it.message.contains("it drops t.c and retires")));
        taker.assert_history_agrees();
        return false;
    }
    let read = "SELECT a, b, c FROM t ORDER BY a";
    let expected = taker.read(Version(2), read);
    taker.withdraw();
    skipper.follow(&taker.app);

    assert_eq!(skipper.upgrade(), Ok(()));
    assert_eq!(skipper.home.log.last().unwrap().changes.iter().count(), 0);
    assert_eq!(skipper.contents(3), untouched);
    assert_eq!(taker.upgrade(), Ok(()));
    assert_eq!(taker.read(Version(3), read), expected);
    assert_eq!(taker.read(Version(3), "SELECT count(DISTINCT rowid) FROM t"), [[3.into()]]);
    assert_eq!(taker.read(Version(3), "PRAGMA integrity_check"), [["ok".into()]]);
    taker.assert_history_agrees();
    true
}

#[test]
fn seeded_files_are_withdrawn_and_can_then_be_published_again() {
    let (seeds, mut returns) = (seeds(200), 0);
    for seed in seeds.clone() {
        let mut author = Author::new(seed);
        let (schema, rows, file) = (author.schema(), author.rows(), author.file());
        let _story = Story(format!("{schema};\n{rows};\n-- withdrawn\n{file};\n"), seed);
        let Some((mut skipper, taker)) = withdrawn(&schema, &rows, &file, "SELECT 1") else {
            continue;
        };
        returns += usize::from(taker.is_some());
        let mut direct = Pair::new(&schema, &rows);
        let outcomes = [&mut skipper, &mut direct].map(|pair| {
            pair.publish(&file, false).unwrap();
            pair.upgrade().map(|()| pair.assert_history_agrees()).is_ok()
        });
        assert_eq!((outcomes[0], skipper.contents(1)), (outcomes[1], direct.contents(1)));
    }
    assert!(returns >= seeds.count() / 4, "only {returns} came back");
}

const JOBS: &str = "CREATE TABLE sites(id INTEGER PRIMARY KEY AUTOINCREMENT, town TEXT UNIQUE);
    CREATE TABLE jobs(id INTEGER PRIMARY KEY, site REFERENCES sites, title TEXT NOT NULL, cost TEXT)";
const ROWS: &str =
    "INSERT INTO sites VALUES (1, 'Hull'); INSERT INTO jobs VALUES (1, 1, 'pump', '007')";

fn taker(file: &str, later: &str) -> Option<Pair> {
    withdrawn(JOBS, ROWS, file, later).expect(file).1
}

#[test]
fn dropped_columns_and_tables_come_back_with_their_values_and_keys() {
    let file =
        "ALTER TABLE jobs DROP COLUMN cost; ALTER TABLE jobs DROP COLUMN site; DROP TABLE sites";
    let mut pair = taker(file, "INSERT INTO jobs VALUES (2, 'later')").unwrap();
    let all = pair
        .read(Version(3), "SELECT title, cost, town FROM jobs LEFT JOIN sites ON sites.id = site");
    assert_eq!(shown(&all), ["'pump' '007' 'Hull'", "'later' Null Null"]);
    assert_eq!(pair.home.code("DELETE FROM sites"), "SQLITE_CONSTRAINT");
}

#[test]
fn values_that_a_withdrawn_type_wrote_stay_as_written() {
    let file =
        "ALTER TABLE jobs ALTER COLUMN cost TO cost INTEGER; ALTER TABLE sites RENAME TO places";
    let mut pair = taker(file, "INSERT INTO jobs VALUES (2, 1, 'later', '12')").unwrap();
    pair.read(Version(3), "INSERT INTO jobs VALUES (3, 1, 'last', 13)");
    assert_eq!(
        shown(&pair.read(Version(3), "SELECT cost FROM jobs")),
        ["'007'", "Integer(12)", "'13'"]
    );
}

#[test]
fn a_search_index_that_was_added_goes_again() {
    let file = "CREATE VIRTUAL TABLE words USING fts5(title, content=jobs, content_rowid=id);
        CREATE TRIGGER index_it AFTER INSERT ON jobs BEGIN
            INSERT INTO words(rowid, title) VALUES (NEW.id, NEW.title); END;
        INSERT INTO words(words) VALUES ('rebuild')";
    let later = "INSERT INTO jobs VALUES (2, 1, 'valve', '1')";
    let (skipper, taker) = withdrawn(JOBS, ROWS, file, later).unwrap();
    for (mut pair, valves) in [(skipper, 0), (taker.unwrap(), 1)] {
        let left = "SELECT count(*) FROM sqlite_schema WHERE sql LIKE '%words%'";
        assert_eq!(pair.home.value(left), 0.into());
        pair.publish(file, false).unwrap();
        assert_eq!(pair.home.value("SELECT count(*) FROM words('valve')"), valves.into());
    }
}

#[test]
fn rows_that_break_a_returning_constraint_fail_the_upgrade() {
    let later = "INSERT INTO jobs(id) VALUES (2)";
    assert!(taker("ALTER TABLE jobs DROP COLUMN title", later).is_none());
    assert!(taker("ALTER TABLE jobs DROP COLUMN title", "SELECT 1").is_some());
}

#[test]
fn a_withdrawn_version_seeds_no_new_database_and_claims_no_name() {
    let rows = format!("{ROWS}; CREATE TABLE kinds(own)");
    let file = "CREATE TABLE kinds(name); INSERT INTO sites(town) VALUES ('Seed')";
    let (mut skipper, _) = withdrawn(JOBS, &rows, file, "SELECT 1").unwrap();
    assert_eq!(skipper.home.value("SELECT count(own) FROM kinds"), 0.into());
    let mut new = Home::new(&skipper.home.engine, Some(skipper.app));
    assert_eq!(new.value("SELECT count(*) FROM sites"), 0.into());
}

#[test]
fn history_follows_a_table_back_to_any_key_or_kind_of_column() {
    let shapes = [
        "(a INT NOT NULL, b TEXT, c TEXT)",
        "(a INT PRIMARY KEY, b TEXT, c TEXT) WITHOUT ROWID",
        "(a INT, b TEXT COLLATE NOCASE, c TEXT, PRIMARY KEY (b, a)) WITHOUT ROWID",
        "(c ANY, b ANY, a INT UNIQUE) STRICT",
        "(a INT, b REAL, c)",
        "(a INT, b TEXT, c TEXT AS (b || a))",
        "(a INT, b TEXT, c TEXT AS (a || b) STORED)",
    ];
    let mut returns = 0;
    for (old, new) in shapes.into_iter().flat_map(|old| shapes.map(|new| (old, new))) {
        let columns = if new.contains(" AS ") { "a, b" } else { "a, b, c" };
        let file = format!(
            "CREATE TABLE n{new}; INSERT INTO n({columns}) SELECT {columns} FROM t;
             DROP TABLE t; ALTER TABLE n RENAME TO t"
        );
        let insert = |rows| format!("INSERT INTO t(a, b) VALUES {rows}");
        // A formula reads its inputs by the newest type, so these are spelled alike in each.
        let (rows, later) = (insert("(9, '7.5'), (3, 'x')"), insert("(5, 1.50)"));
        let schema = format!("CREATE TABLE t{old}");
        if new.ends_with("ROWID") && !old.ends_with("ROWID") {
            returns += usize::from(withdraw_retiring(&schema, &rows, &file, &later));
            continue;
        }
        let pairs = withdrawn(&schema, &rows, &file, &later);
        returns += usize::from(pairs.is_some_and(|(_, taker)| taker.is_some()));
    }
    assert!(returns >= 40, "only {returns} came back");
}

#[test]
fn a_withdrawal_is_checked_and_logged_as_the_same_step_back_in_a_release() {
    let shapes = [
        "(a TEXT PRIMARY KEY, b)",
        "(a TEXT COLLATE NOCASE PRIMARY KEY, b TEXT)",
        "(a INT PRIMARY KEY, b REAL)",
        "(a INTEGER PRIMARY KEY, b NOT NULL)",
        "(a INTEGER PRIMARY KEY AUTOINCREMENT, b UNIQUE)",
        "(a REAL PRIMARY KEY, b CHECK (b <> 7))",
        "(a TEXT PRIMARY KEY, b INT) WITHOUT ROWID",
        "(a INT PRIMARY KEY, b TEXT COLLATE NOCASE UNIQUE) WITHOUT ROWID",
        "(a TEXT, b PRIMARY KEY)",
        "(a ANY PRIMARY KEY, b ANY) STRICT",
    ];
    let values = ["7", "'7'", "'007'", "3", "12", "'x'", "'X'", "1.5", "NULL"];
    let release = |pair: &mut Pair, shape: &str| {
        let file = format!(
            "CREATE TABLE n{shape}; INSERT INTO n SELECT * FROM t; DROP TABLE t;
             ALTER TABLE n RENAME TO t"
        );
        pair.publish(&file, false).or_else(|_| pair.publish(&file, true)).is_ok()
    };
    let mut verdicts = [0, 0];
    for seed in seeds(200) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let [old, new] = [(); 2].map(|()| *shapes.choose(rng).unwrap());
        let writes = [(); 4].map(|()| {
            let [a, b, child] = [(); 3].map(|()| values.choose(rng).unwrap());
            [format!("INSERT INTO t VALUES ({a}, {b})"), format!("INSERT INTO c VALUES ({child})")]
        });
        let _story = Story(format!("{old}\n{new}\n{writes:?}"), seed);
        let schema = format!("CREATE TABLE t{old}; CREATE TABLE c(t REFERENCES t)");
        let [mut withdrawn, mut released] = [(); 2].map(|()| {
            let mut pair = Pair::new(&schema, "INSERT INTO t VALUES ('2', 2)");
            assert!(release(&mut pair, new) && pair.upgrade().is_ok());
            writes.as_flattened().iter().for_each(|sql| drop(pair.home.sql(sql)));
            pair
        });
        // Only another kind of key needs to retire the one version that kept the counter.
        if old.contains("AUTOINCREMENT") && !new.contains("INTEGER PRIMARY KEY") {
            let refusal = withdrawn.home.engine.withdraw(
                &withdrawn.app,
                Timestamp::default(),
                &[],
                Default::default(),
            );
            assert!(refusal.is_err_and(|it| it.message.contains("its counter is gone")));
            withdrawn.assert_history_agrees();
            continue;
        }
        withdrawn.withdraw();
        let is_back = withdrawn.upgrades_at_home();
        if is_back {
            withdrawn.assert_history_agrees();
            assert!(withdrawn.read(Version(3), "PRAGMA foreign_key_check").is_empty());
            assert_eq!(withdrawn.read(Version(3), "PRAGMA integrity_check"), [["ok".into()]]);
        }
        if release(&mut released, old) {
            assert_eq!(is_back, released.upgrades_at_home());
            verdicts[usize::from(is_back)] += 1;
            if is_back {
                // Only a withdrawal gives keys that were rowids their first type again.
                let rows = [&mut withdrawn, &mut released].map(|pair| {
                    let mut parents = pair.read(Version(3), "SELECT * FROM t ORDER BY a");
                    parents.iter_mut().for_each(|row| blur(&mut row[0]));
                    [parents, pair.read(Version(3), "SELECT * FROM c")]
                });
                assert_eq!(rows[0], rows[1]);
            }
        }
    }
    assert!(verdicts.iter().all(|it| *it >= seeds(200).count() / 10), "{verdicts:?}");
}
