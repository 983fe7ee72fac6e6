//! A home keeps what clients wrote to a release's new columns and tables, if a withdrawal didn't abandon that.

use crate::support::*;
use std::time::Duration;
use tidewater_engine::*;
use tidewater_formats::cluster::Spoken;
use tidewater_model::sql::{Command, SqlRequest};
use tidewater_model::{Timestamp, Version};
use tidewater_schema::Migration;

const RELEASE: &str = "ALTER TABLE jobs ADD cents REAL DEFAULT 0; UPDATE jobs SET cents = price * 100;
    ALTER TABLE jobs ADD note; CREATE TABLE tags(name);
    CREATE TRIGGER t AFTER UPDATE OF price ON jobs BEGIN UPDATE jobs SET cents = new.price * 100; END";

fn published(app: &App, sql: &str) -> App {
    let cluster_version = Spoken::BUILT.newest;
    let migration = Migration { sql: sql.into(), cluster_version, ..Migration::default() };
    Engine::new().publish(app, &migration).unwrap()
}

fn home_after(version: u32, script: &str) -> Home {
    let first = published(&App::default(), "CREATE TABLE jobs(id INTEGER PRIMARY KEY, price)");
    let mut home = Home::new(&Engine::new(), Some(first.clone()));
    home.sql("INSERT INTO jobs VALUES (1, 5)").unwrap();
    home.app = Some(published(&first, RELEASE));
    home.sql("SELECT * FROM tags").unwrap();
    let commands = vec![Command::Sequence(script.into())];
    let request = SqlRequest { commands, version: Some(Version(version)), ..SqlRequest::default() };
    home.request(request).unwrap().remove(0).unwrap();
    home
}

/// The cause of the upgrade's failure.
fn withdrawing(home: &mut Home, abandoned: &[String]) -> Option<String> {
    let (engine, mut context) = (home.engine.clone(), home.context(Budget::Full));
    let (time, in_force) = (Timestamp::default(), Spoken::BUILT.newest);
    let app = engine.withdraw(context.app.unwrap(), time, abandoned, in_force).unwrap();
    context.app = Some(&app);
    let allowance = Allowance { is_home: true, ..Allowance::default() };
    match engine.upgrade_within(context, Version(3), &allowance) {
        Upgraded::Done { failure, .. } => failure.map(|it| it.1),
        _ => panic!("the upgrade didn't run"),
    }
}

#[test]
fn only_a_clients_own_values_hold_a_withdrawal_back() {
    for (version, script, wanted) in [
        (1, "REPLACE INTO jobs VALUES (1, 6), (2, 7)", ""),
        (
            2,
            "UPDATE jobs SET price = 6, note = NULL; INSERT INTO jobs(id, cents) VALUES (2, 0)",
            "",
        ),
        (2, "BEGIN; INSERT INTO tags VALUES ('red'); ROLLBACK", ""),
        (
            2,
            "SAVEPOINT a; UPDATE jobs SET note = 1; ROLLBACK TO a; UPDATE jobs SET id = 3; RELEASE a",
            "",
        ),
        (2, "UPDATE jobs SET cents = 550", "jobs.cents"),
        (
            2,
            "UPDATE jobs SET cents = 0, note = 'x'; INSERT INTO tags VALUES (1)",
            "jobs.note, tags",
        ),
    ] {
        let mut home = home_after(version, script);
        let (engine, additions) =
            (home.engine.clone(), home.app.as_ref().unwrap().additions(Version(2)));
        let (context, time) = (home.context(Budget::Full), Duration::from_secs(60));
        let names = engine.written_additions(context, (Version(2), &additions), time).unwrap();
        assert_eq!(names.join(", "), wanted, "{script}");
        let failure = withdrawing(&mut home, &[]);
        assert_eq!(failure.map(|it| it.contains(wanted)), (!names.is_empty()).then_some(true));
        assert_eq!(withdrawing(&mut home, &names), None);
        home.sql("PRAGMA abandon_writes").unwrap();
        assert_eq!(withdrawing(&mut home, &[]), None);
    }
}
