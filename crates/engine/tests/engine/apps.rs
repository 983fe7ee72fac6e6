//! Databases of an app: upgrades, old clients, locks, and tables of their own.

use crate::support::*;
use std::sync::Arc;
use tidewater_engine::*;
use tidewater_model::sql::{Output, SqlRequest};
use tidewater_model::{Code, Value, Version};
use tidewater_schema::{Migration, publish};

const JOBS: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INT)";

fn release(app: &mut App, sql: &str, locked: bool) {
    let migration = Migration { sql: sql.into(), locked: Some(locked), ..Migration::default() };
    app.push(Arc::new(publish(app.versions(), &migration).unwrap()));
}

fn home(locked: bool) -> Home {
    let mut app = App::default();
    release(&mut app, JOBS, locked);
    Home::new(&Engine::new(), Some(app))
}

fn as_version(version: u32, sql: &str) -> SqlRequest {
    SqlRequest { version: Some(Version(version)), ..single(sql) }
}

#[test]
fn an_old_client_reads_without_an_upgrade_and_writes_after_one() {
    let mut home = home(false);
    home.sql("INSERT INTO jobs VALUES (1, 5)").unwrap();
    let migration = "ALTER TABLE jobs RENAME hours TO time; ALTER TABLE jobs ADD crew DEFAULT 'a'";
    release(home.app.as_mut().unwrap(), migration, false);
    let read = as_version(1, "SELECT * FROM jobs");
    assert!(matches!(home.attempt(&read, Budget::Full), Outcome::Done(_)));

    home.request(as_version(1, "UPDATE jobs SET hours = 6")).unwrap().remove(0).unwrap();
    let versions: Vec<_> =
        home.log.iter().map(|commit| (commit.version.0, commit.writer.0)).collect();
    assert_eq!(versions, [(1, 1), (1, 1), (2, 2), (2, 1)]);
    assert_eq!(home.log[3].changes.iter().next().unwrap().row.fields().count(), 3);
    assert_eq!(answer(home.request(read).unwrap().remove(0)), Ok(vec![vec![1.into(), 6.into()]]));
    assert_eq!(home.value("SELECT time || crew FROM jobs"), "6a".into());
}

#[test]
fn each_version_is_told_the_type_that_it_declared() {
    let mut home = home(false);
    release(home.app.as_mut().unwrap(), "ALTER TABLE jobs ALTER COLUMN hours TO hours TEXT", false);
    for (version, declared) in [(2, "TEXT"), (1, "INT")] {
        let results = home.request(as_version(version, "SELECT hours AS h FROM jobs")).unwrap();
        let Ok(Output::Execute(rows)) = &results[0] else { panic!("{results:?}") };
        assert_eq!(rows.columns.to_vec()[0].declared_type.as_deref(), Some(declared));
    }
}

#[test]
fn an_upgrade_goes_as_far_as_the_rows_allow() {
    let mut home = home(false);
    home.sql("INSERT INTO jobs VALUES (1, 5), (2, 5)").unwrap();
    for sql in ["UPDATE jobs SET hours = 7", "CREATE UNIQUE INDEX one ON jobs(hours)"] {
        release(home.app.as_mut().unwrap(), sql, false);
    }
    let upgraded = home.engine.clone().upgrade(home.context(Budget::Full), Version(3));
    let Upgraded::Done { commit: Some(commit), failure: Some((Version(3), _)) } = upgraded else {
        panic!()
    };
    assert_eq!((commit.version, commit.changes.iter().count()), (Version(2), 2));
}

#[test]
fn a_lock_refuses_a_statement_whole_and_the_transaction_goes_on() {
    let mut home = home(true);
    let bad = "INSERT OR FAIL INTO jobs VALUES (1, 1), (2, 'many')";
    for sql in [bad, "CREATE TABLE mine(a)", "DROP TABLE jobs"] {
        assert_eq!(home.code(sql), "SCHEMA_LOCKED");
    }
    home.send(["BEGIN", "INSERT INTO jobs VALUES (3, '3')"].map(execute).to_vec());
    assert_eq!(home.code(bad), "SCHEMA_LOCKED");
    home.sql("COMMIT").unwrap();
    assert_eq!(home.sql("SELECT * FROM jobs"), Ok(vec![vec![3.into(), 3.into()]]));
    assert_eq!((home.log.len(), home.log[1].changes.iter().count()), (2, 1));
}

#[test]
fn a_lock_reaches_transactions_that_are_already_open() {
    for (sql, refused) in [
        ("INSERT INTO jobs VALUES (1, 'many')", true),
        ("CREATE TABLE mine(a)", true),
        ("INSERT INTO jobs VALUES (1, 2)", false),
    ] {
        let mut home = home(false);
        home.send(["BEGIN", sql].map(execute).to_vec());
        release(home.app.as_mut().unwrap(), "", true);
        assert_eq!(home.sql("COMMIT").is_err_and(|error| error.is(Code::SchemaLocked)), refused);
        assert_eq!(home.log.len(), if refused { 1 } else { 2 });
    }
}

#[test]
fn an_open_app_allows_own_tables_but_keeps_its_own() {
    let mut home = home(false);
    release(home.app.as_mut().unwrap(), "ALTER TABLE jobs RENAME hours TO time", false);
    for sql in ["DROP TABLE jobs", "ALTER TABLE jobs ADD x", "CREATE INDEX i ON jobs(time)"] {
        assert_eq!(home.code(sql), "BAD_REQUEST");
    }
    let script = ["BEGIN", "CREATE TABLE a(x)", "ALTER TABLE a RENAME TO b", "COMMIT"];
    let insert = "INSERT INTO jobs(hours) VALUES (1)";
    let commands = script.into_iter().chain([insert, "INSERT INTO b VALUES (2)"]).map(execute);
    let request = SqlRequest { commands: commands.collect(), ..as_version(1, "") };
    home.request(request).unwrap().into_iter().for_each(|result| _ = result.unwrap());
    let own = home.log.last().unwrap().own_schema.clone().unwrap();
    assert_eq!(own.tables.iter().map(|table| &table.name).collect::<Vec<_>>(), ["b"]);

    release(home.app.as_mut().unwrap(), "CREATE TABLE crews(name)", false);
    assert_eq!(home.value("SELECT time + x FROM jobs, b"), Value::from(3));
    home.sql("DELETE FROM b").unwrap();
    assert_eq!(home.log.last().unwrap().changes.iter().next().unwrap().table, own.tables[0].id);
}
