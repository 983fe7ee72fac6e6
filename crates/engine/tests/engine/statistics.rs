//! `ANALYZE`, among databases that share connections.

use crate::support::*;
use std::sync::Arc;
use tidewater_engine::*;
use tidewater_model::sql::{Access, Command, SqlRequest, Statement};
use tidewater_model::{Code, Value, ValueRef, Version};
use tidewater_schema::{Migration, publish};

const SCHEMA: &str = "CREATE TABLE notes(office, kind, job, body);
    CREATE INDEX by_job ON notes(job);
    CREATE INDEX by_kind ON notes(office, kind);";
const QUERY: &str = "SELECT body FROM notes WHERE office = 1 AND kind = 1 AND job = 1 LIMIT ?";
const ROWS: &str = "WITH RECURSIVE n(i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
    INSERT INTO notes SELECT";

/// One in which only `by_job` narrows the search, or else only `by_kind`.
fn home(engine: &Engine, has_many_jobs: bool) -> Home {
    let mut home = Home::new(engine, None);
    let values = if has_many_jobs { "1, 1, i / 5" } else { "i / 5, 1, 1" };
    let script = format!("{SCHEMA} {ROWS} {values}, i FROM n");
    home.send(vec![Command::Sequence(script)]).remove(0).unwrap();
    home
}

/// Whether the query finds its five rows within the inline budget, which it can only by the right index.
fn is_quick(home: &mut Home, limit: i64) -> bool {
    let request = SqlRequest::single(Statement::new(QUERY, vec![limit.into()]));
    match home.attempt(&request, Budget::Inline) {
        Outcome::Done(mut done) => assert_eq!(answer(done.results.remove(0)).unwrap().len(), 5),
        Outcome::OverBudget => return false,
        _ => panic!("the query was refused"),
    }
    true
}

fn plan(home: &mut Home, sql: &str) -> String {
    let rows = home.sql(&format!("EXPLAIN QUERY PLAN {sql}")).unwrap();
    let step = |row: &Vec<Value>| match row[3].as_ref() {
        ValueRef::Text(step) => String::from_utf8_lossy(step).into_owned(),
        other => panic!("{other:?} is no step of a plan"),
    };
    rows.iter().map(step).collect()
}

#[test]
fn each_database_is_planned_by_its_own_statistics_and_no_others() {
    let engine = Engine::new();
    let [mut jobs, mut offices, mut plain] = [true, false, true].map(|it| home(&engine, it));
    assert!(!is_quick(&mut jobs, 9));
    for home in [&mut jobs, &mut offices] {
        home.sql("ANALYZE").unwrap();
        assert!(home.log.last().unwrap().changes.0.is_empty());
    }
    // Another limit has SQLite plan a prepared statement again.
    for limit in [9, 9, 10, 11, 11] {
        assert!(is_quick(&mut jobs, limit) && is_quick(&mut offices, limit));
        assert!(is_quick(&mut jobs, limit) && !is_quick(&mut plain, limit));
    }
    jobs.engine = Engine::new();
    assert!(is_quick(&mut jobs, 9));
    assert_eq!(jobs.value("SELECT count(*) FROM sqlite_schema"), 3.into());
    assert_eq!(jobs.value("PRAGMA integrity_check"), "ok".into());
}

#[test]
fn it_takes_effect_when_its_transaction_commits() {
    let mut home = home(&Engine::new(), true);
    let records = home.log.len();
    for sql in ["BEGIN", "ANALYZE", "ROLLBACK", "BEGIN", "ANALYZE notes"] {
        home.sql(sql).unwrap();
    }
    assert_eq!(home.log.len(), records);
    home.sql("COMMIT").unwrap();
    assert!(is_quick(&mut home, 9));
    home.sql("ANALYZE").unwrap();
    assert_eq!(home.log.len(), records + 1, "the same statistics make no record");

    let script = "BEGIN; UPDATE notes SET office = job, job = 1; ANALYZE; COMMIT";
    home.send(vec![Command::Sequence(script.into())]).remove(0).unwrap();
    assert!(is_quick(&mut home, 9));
    let script = "DELETE FROM notes WHERE body > 20; ANALYZE; CREATE TABLE later(a)";
    home.send(vec![Command::Sequence(script.into())]).remove(0).unwrap();
    assert_eq!(home.value("PRAGMA integrity_check"), "ok".into());
}

#[test]
fn it_waits_for_the_lock_and_does_nothing_where_it_may_not_write() {
    let mut home = home(&Engine::new(), true);
    let pages = home.pages.clone();
    home.writes = Writes::Locked;
    assert!(matches!(home.attempt(&single("ANALYZE"), Budget::Full), Outcome::MustWait));
    home.writes = Writes::Refused(Code::BufferFull.error("wait"));
    home.sql("ANALYZE").unwrap();
    home.writes = Writes::Allowed;
    for sql in ["BEGIN READONLY", "ANALYZE", "COMMIT"] {
        home.sql(sql).unwrap();
    }
    home.access = Access::ReadOnly;
    home.sql("ANALYZE").unwrap();
    assert!(home.pages == pages);

    home.access = Access::ReadWrite;
    home.sql("ANALYZE").unwrap();
    home.writes = Writes::Locked;
    home.sql("ANALYZE").expect("it finds nothing new, and so needs no lock");
}

#[test]
fn joins_and_later_indexes_and_tables_without_rowids_are_planned_well() {
    let mut home = home(&Engine::new(), true);
    let script = "CREATE TABLE few(job PRIMARY KEY) WITHOUT ROWID; INSERT INTO few VALUES (1), (2);
        CREATE TABLE keyed(a, b, c, PRIMARY KEY (a, b)) WITHOUT ROWID; CREATE INDEX by_c ON keyed(c);
        INSERT INTO keyed SELECT 1, body, job FROM notes; ANALYZE;";
    home.send(vec![Command::Sequence(script.into())]).remove(0).unwrap();
    assert!(plan(&mut home, "SELECT body FROM notes JOIN few USING (job)").contains("SCAN few"));
    assert!(plan(&mut home, "SELECT * FROM keyed WHERE a = 1 AND c = 7").contains("by_c"));
    home.sql("DROP INDEX by_kind").unwrap();
    home.sql("CREATE INDEX by_kind ON notes(body, kind, office)").unwrap();
    let found = home.sql("SELECT job FROM notes WHERE body = 77 AND kind = 1").unwrap();
    assert_eq!(found, [[Value::from(15)]]);
}

#[test]
fn a_locked_apps_older_client_may_run_it_and_an_upgrade_ignores_and_keeps_it() {
    let release = |app: &mut App, sql: &str| {
        let migration = Migration { sql: sql.into(), locked: Some(true), ..Migration::default() };
        app.push(Arc::new(publish(app, &migration).unwrap()));
    };
    let (engine, mut app) = (Engine::new(), App::default());
    release(&mut app, SCHEMA);
    release(&mut app, "ALTER TABLE notes ADD later");
    let [mut analysed, mut plain] = [(); 2].map(|()| Home::new(&engine, Some(app.clone())));
    let older = SqlRequest { version: Some(Version(1)), ..single("ANALYZE") };
    // The rows come in another order by each index.
    let copy = "CREATE TABLE copies(body);
        INSERT INTO copies SELECT body FROM notes WHERE office = 1 AND kind = 1 AND job IN (7, 8)";
    for home in [&mut analysed, &mut plain] {
        home.sql(&format!("{ROWS} 1, 1, (20000 - i) / 5, i, NULL FROM n")).unwrap();
    }
    analysed.request(older).unwrap().remove(0).unwrap();
    assert!(is_quick(&mut analysed, 9));
    let [copied, expected] = [&mut analysed, &mut plain].map(|home| {
        release(home.app.as_mut().unwrap(), copy);
        home.sql("SELECT rowid, body FROM copies").unwrap()
    });
    assert_eq!((copied.len(), copied), (10, expected));
    assert!(is_quick(&mut analysed, 9) && !is_quick(&mut plain, 9));
}
