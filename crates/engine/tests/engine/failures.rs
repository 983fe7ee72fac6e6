//! A failure ends as much as it must, and never lets part of a transaction commit.

use crate::support::*;
use std::time::Duration;
use tidewater_engine::{
    Allowance, App, Context, Engine, MemoryPages, Outcome, Page, PageFault, Pages, Upgraded, Writes,
};
use tidewater_model::sql::{Command, Output, SqlRequest};
use tidewater_model::{Code, Value};
use tidewater_schema::{Migration, publish};

const SCHEMA: &str = "CREATE TABLE t(a UNIQUE); CREATE TABLE files(a, b);
    CREATE TRIGGER r BEFORE INSERT ON t WHEN new.a < 0 BEGIN SELECT RAISE(ROLLBACK, 'no'); END";

#[test]
fn whatever_error_ends_a_transaction_its_rest_fails() {
    for failing in [
        "INSERT OR ROLLBACK INTO t VALUES (1)",
        "INSERT INTO t VALUES (-1)",
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT 1 FROM n) INSERT INTO files SELECT 1, zeroblob(7e6) FROM n",
    ] {
        for (begin, end) in [("BEGIN", "COMMIT"), ("SAVEPOINT s", "ROLLBACK")] {
            let rest =
                ["INSERT INTO t VALUES (2)", "SELECT 1", "BEGIN", "ROLLBACK TO s", "RELEASE s"];
            let mut home = Home::with(SCHEMA);
            let all = [begin, "INSERT INTO t VALUES (1)", failing].into_iter().chain(rest);
            let results = home.send(all.map(execute).chain([Command::GetAutocommit]).collect());
            assert!(results[2].is_err(), "{failing}");
            assert!(
                results[3..8].iter().all(|it| it.as_ref().is_err_and(|e| e.is(Code::Conflict)))
            );
            assert_eq!(results[8], Ok(Output::Autocommit(false)));
            rest.into_iter().for_each(|sql| assert_eq!(home.code(sql), "CONFLICT"));
            assert_eq!(home.sql(end).is_ok(), end == "ROLLBACK");
            assert_eq!((home.value("SELECT count(*) FROM t"), home.log.len()), (0.into(), 2));
            home.sql("INSERT INTO t VALUES (1)").unwrap();
        }
    }
}

#[test]
fn a_value_or_row_that_is_too_long_fails_only_its_statement() {
    let half = "printf('%.*c', 5000000, 'x')";
    let name = "x".repeat(5_000_000);
    for failing in [
        format!("INSERT INTO files VALUES (3, {half}, {half})"),
        format!("INSERT INTO files VALUES (3, 3, 3), (4, {half}, {half})"),
        format!("INSERT OR FAIL INTO files SELECT id + 2, {half}, iif(id = 2, {half}) FROM files"),
        format!("REPLACE INTO files VALUES (1, {half}, {half})"),
        format!("REPLACE INTO keyed VALUES (1, {half}, {half})"),
        format!("UPDATE files SET a = {half}, b = iif(id = 2, {half})"),
        format!("DELETE FROM files RETURNING {half} || {half}"),
        "INSERT INTO files VALUES (3, 3, zeroblob(9000000))".into(),
        format!("INSERT INTO five VALUES ({half}, {half})"),
        format!("INSERT INTO four VALUES ({half}, {half})"),
        format!("UPDATE five SET a = {half}, b = {half}"),
        format!("CREATE TABLE copy AS SELECT {half} a, iif(id = 2, {half}) b FROM files"),
        format!("CREATE VIEW {name} AS SELECT 1"),
    ] {
        let mut twin = Twin::new(&Engine::new());
        twin.run_script(
            "CREATE TABLE files(id INTEGER PRIMARY KEY, a, b); CREATE TABLE keyed(k UNIQUE, a, b);
             CREATE VIRTUAL TABLE five USING fts5(a, b); CREATE VIRTUAL TABLE four USING fts4(a, b);
             INSERT INTO files VALUES (1, 1, 1); INSERT INTO keyed VALUES (1, 1, 1)",
        );
        twin.run(&[
            "BEGIN",
            "INSERT INTO files VALUES (2, 2, 2)",
            "INSERT INTO five VALUES ('a', 'b')",
        ]);
        assert_eq!(twin.home.code(&failing), "SQLITE_TOOBIG", "{failing:.80}");
        twin.run(&["INSERT INTO files VALUES (9, 9, 9)", "COMMIT"]);
        twin.run(&["SELECT * FROM files", "SELECT * FROM keyed", "SELECT * FROM five('a')"]);
        twin.run(&[
            "SELECT * FROM four",
            "SELECT name FROM sqlite_schema",
            "PRAGMA integrity_check",
        ]);
        twin.check();
    }
}

#[test]
fn a_keyed_commit_keeps_its_key_though_writes_were_refused_as_it_began() {
    let mut home = Home::with(SCHEMA);
    home.send(["BEGIN", "INSERT INTO t VALUES (1)"].map(execute).into());
    let (session, key) = (home.session.clone(), Some("payment".into()));
    let commit = SqlRequest { idempotency_key: key, ..single("COMMIT") };
    home.writes = Writes::Refused(Code::BufferFull.error("full"));
    let first = home.request(commit.clone()).unwrap();
    home.session = session;
    assert_eq!(home.request(commit), Ok(first));
}

#[test]
fn alter_column_sets_off_no_action_and_leaves_no_orphan() {
    let mut home = Home::with(
        "CREATE TABLE sites(code TEXT COLLATE NOCASE); CREATE UNIQUE INDEX i ON sites(code);
         CREATE TABLE jobs(site TEXT REFERENCES sites(code) ON UPDATE SET NULL, other);
         INSERT INTO sites VALUES ('12'), ('a'); INSERT INTO jobs VALUES ('12', 5), ('A', 5)",
    );
    home.sql("ALTER TABLE sites ALTER COLUMN code TO code INTEGER COLLATE NOCASE").unwrap();
    for sql in [
        "ALTER TABLE sites ALTER COLUMN code TO code INTEGER",
        "ALTER TABLE jobs ALTER COLUMN other TO other REFERENCES sites(code)",
    ] {
        assert_eq!(home.code(sql), "SQLITE_CONSTRAINT", "{sql}");
    }
    assert_eq!(home.sql("SELECT site FROM jobs").unwrap().concat(), ["12", "A"].map(Value::from));
    assert_eq!(home.code("INSERT INTO jobs VALUES ('b', 5)"), "SQLITE_CONSTRAINT");
}

/// Panics at its nth read.
struct Fragile(MemoryPages, u32);

impl Pages for Fragile {
    fn count(&self) -> u32 {
        self.0.count()
    }

    fn peek(&self, number: u32) -> Option<&Page> {
        self.0.0.get(number as usize)
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        self.1 = self.1.wrapping_sub(1);
        if self.1 == 0 {
            assert!(tidewater_engine::is_containing_panics());
            std::panic::resume_unwind(Box::new("a bug"));
        }
        self.0.read(number, page)
    }
}

#[test]
fn a_panic_in_a_callback_or_outside_one_fails_only_its_request() {
    let mut home = Home::with(SCHEMA);
    for reads in 1.. {
        let mut pages = Fragile(home.pages.clone(), reads);
        match home.engine.run(&single("INSERT INTO t VALUES (1)"), Context::new(&mut pages, None)) {
            Outcome::Refused(error) => assert!(error.message.contains("a bug in"), "{error}"),
            Outcome::Done(done) => {
                assert!(pages.1 > 0 && pages.1 < reads && reads > 4 && done.commit.is_some());
                break;
            }
            _ => panic!("it has all that it needs"),
        }
        assert_eq!(home.value("SELECT count(*) FROM t"), 0.into());
    }
    assert!(!tidewater_engine::is_containing_panics());
}

/// Stands still at its first read, as a machine that is paused does.
struct Pausing(MemoryPages, Duration);

impl Pages for Pausing {
    fn count(&self) -> u32 {
        self.0.count()
    }

    fn peek(&self, number: u32) -> Option<&Page> {
        // The upgrade's time starts once the header has been read.
        self.0.0.first().filter(|_| number == 0)
    }

    fn read(&mut self, number: u32, page: &mut Page) -> Result<(), PageFault> {
        if number > 1 {
            std::thread::sleep(std::mem::take(&mut self.1));
        }
        self.0.read(number, page)
    }
}

#[test]
fn an_upgrade_whose_time_runs_out_in_a_pause_starts_again() {
    let mut app = App::default();
    let mut release = |sql: &str| {
        let migration = Migration { sql: sql.into(), ..Migration::default() };
        app.push(publish(&app, &migration).unwrap().into());
        app.clone()
    };
    let mut home = Home::new(&Engine::new(), Some(release("CREATE TABLE t(a)")));
    home.sql("WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT 300) INSERT INTO t SELECT i FROM n").unwrap();
    let app = release("UPDATE t SET a = (SELECT count(*) FROM t other WHERE other.a < t.a)");
    let least_time = Duration::from_secs(5);
    let mut pages = Pausing(home.pages, least_time + Duration::from_millis(100));
    let (context, allowance) =
        (Context::new(&mut pages, Some(&app)), Allowance { least_time, ..Allowance::default() });
    match home.engine.upgrade_within(context, app.newest(), &allowance) {
        Upgraded::Done { commit, failure } => assert!(commit.is_some(), "{failure:?}"),
        _ => panic!("the upgrade didn't run"),
    }
    assert!(pages.1.is_zero());
}

#[test]
fn a_transaction_goes_on_after_a_table_that_fails_its_last_check() {
    let mut home = Home::new(&Engine::new(), None);
    let statements = [
        "BEGIN",
        "CREATE TABLE t(a)",
        "CREATE TABLE looped(a AS (b), b AS (a), c)",
        "INSERT INTO t VALUES (1)",
        "COMMIT",
    ];
    let results = home.send(statements.map(execute).into());
    assert_eq!(Vec::from_iter(results.iter().map(Result::is_ok)), [true, true, false, true, true]);
    assert_eq!(home.value("SELECT count(*) FROM t"), 1.into());
}
