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
    app.push(Arc::new(publish(app, &migration).unwrap()));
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

#[test]
fn a_transaction_that_begins_while_writes_are_refused_is_upgraded_first() {
    let mut home = home(false);
    release(home.app.as_mut().unwrap(), "DELETE FROM jobs", false);
    let in_session = |sql| SqlRequest { close: false, ..as_version(1, sql) };
    home.writes = Writes::Refused(Code::BufferFull.error("full"));
    home.request(in_session("BEGIN")).unwrap().remove(0).unwrap();
    home.writes = Writes::Allowed;
    for sql in ["INSERT INTO jobs VALUES (1, 5)", "COMMIT"] {
        home.request(in_session(sql)).unwrap().remove(0).unwrap();
    }
    assert_eq!(home.value("SELECT count(*) FROM jobs"), 1.into());
}

#[test]
fn nothing_that_follows_a_commit_in_its_request_escapes_a_release() {
    for next in ["INSERT INTO jobs VALUES (2, 5)", "BEGIN"] {
        let mut home = home(false);
        home.send(["BEGIN", "INSERT INTO jobs VALUES (1, 5)"].map(execute).into());
        release(home.app.as_mut().unwrap(), "CREATE UNIQUE INDEX one ON jobs(hours)", false);
        let commands = ["COMMIT", next].map(execute).into();
        let refusal = home.request(SqlRequest { commands, ..SqlRequest::default() }).unwrap_err();
        assert_eq!((refusal.code, home.log.len()), (Code::Conflict, 1));
    }
}

#[test]
fn an_old_client_keeps_its_version_whatever_makes_sqlite_load_the_schema_again() {
    for first in [
        "CREATE TABLE drafts(body)",
        "INSERT INTO notes(notes, rank) VALUES ('rank', 'bm25(2.0)')",
        "PRAGMA user_version = 7",
    ] {
        for switch in ["query_only", "reverse_unordered_selects"] {
            let mut home = home(false);
            home.sql("CREATE VIRTUAL TABLE notes USING fts5(body)").unwrap();
            release(home.app.as_mut().unwrap(), "ALTER TABLE jobs ADD note", false);
            home.sql("INSERT INTO jobs VALUES (1, 5, 'hidden')").unwrap();
            let mut send = |all: &[&str]| {
                let commands = all.iter().map(|sql| execute(sql)).collect();
                let request = SqlRequest { commands, close: false, ..as_version(1, "") };
                let answers = home.request(request).unwrap().into_iter().map(answer);
                answers.collect::<Result<Vec<_>, _>>().unwrap().concat()
            };
            send(&[first, &format!("PRAGMA {switch} = ON"), "BEGIN"]);
            assert_eq!(send(&["SELECT * FROM jobs"]), [[1.into(), 5.into()]], "{first}");
        }
    }
}

#[test]
fn rewriting_a_statement_is_held_to_the_limits() {
    let mut home = home(false);
    let columns = Vec::from_iter((0..150).map(|n| format!("column_number_{n} TEXT"))).join(", ");
    let app = home.app.as_mut().unwrap();
    release(app, &format!("CREATE TABLE wide(a, {columns})"), false);
    let copy = format!(
        "CREATE TABLE new({columns}, a); INSERT INTO new(a) SELECT a FROM wide; DROP TABLE wide;
         ALTER TABLE new RENAME TO wide; ALTER TABLE jobs ALTER COLUMN hours TO hours TEXT"
    );
    let names = Vec::from_iter((0..150).map(|n| format!("column_number_{n}"))).join(", ");
    release(app, &copy.replace("(a) SELECT a", &format!("(a, {names}) SELECT a, {names}")), false);
    home.sql("SELECT * FROM wide").unwrap();

    let stars = format!("SELECT {}* FROM wide", "*, ".repeat(200_000));
    assert_eq!(home.request(as_version(2, &stars)).unwrap_err().code, Code::TooLarge);

    // Each of these tables is looked for among all the tokens.
    let (steps, quadratic) =
        (std::cell::Cell::new(0), format!("SELECT * FROM wide{}", ",wide".repeat(3000)));
    let context = Context { steps: Some(&steps), ..home.context(Budget::Full) };
    Engine::new().run(&as_version(2, &quadratic), context);
    assert!(steps.get() > 1_000_000, "{steps:?}");
}
