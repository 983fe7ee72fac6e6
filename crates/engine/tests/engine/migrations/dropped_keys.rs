//! A dropped foreign key refuses no newer writer, and its children never come under another row.

use super::{Pair, shown};
use crate::schema_model::seeds;
use rand::prelude::*;
use tidewater_model::Version;
use tidewater_model::sql::Command;

const OWNERS: &str = "SELECT url, name FROM photos LEFT JOIN jobs ON job = id ORDER BY url";
const ROWS: &str = "INSERT INTO jobs VALUES (1, 'Ann'), (2, 'Bob');
    INSERT INTO photos(job, url) VALUES (1, 'a'), (2, 'b')";

fn jobs(key: &str) -> Pair {
    let schema = format!(
        "CREATE TABLE jobs(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
         CREATE TABLE photos(job {key}, url TEXT)"
    );
    Pair::new(&schema, ROWS)
}

fn run(pair: &mut Pair, script: &str) {
    pair.home.send(vec![Command::Sequence(script.into())]).remove(0).expect(script);
}

fn first_reads(pair: &mut Pair, select: &str) -> String {
    shown(&pair.read(Version(1), select)).join(", ").replace('\'', "")
}

#[test]
fn children_follow_their_parent_or_go_with_it_under_a_newer_client_or_release() {
    let cases = [
        ("DELETE FROM jobs WHERE id = 2; INSERT INTO jobs(name) VALUES ('Cy')", "a Ann"),
        ("BEGIN; DELETE FROM jobs; INSERT INTO jobs VALUES (1, 'Ann'), (NULL, 'Cy'); END", "a Ann"),
        ("REPLACE INTO jobs VALUES (1, 'Anne')", "a Anne, b Bob"),
        ("REPLACE INTO jobs VALUES (1, 'Bob'); INSERT INTO jobs(name) VALUES ('Cy')", "a Bob"),
        ("UPDATE jobs SET id = id - 1; INSERT INTO jobs(name) VALUES ('Cy')", "a Ann, b Bob"),
        ("UPDATE OR REPLACE jobs SET id = 1 WHERE id = 2", "b Bob"),
        ("PRAGMA foreign_keys = OFF; DELETE FROM jobs WHERE id = 2", "a Ann, b Null"),
    ];
    let actions = ["", "ON DELETE RESTRICT", "ON DELETE SET NULL", "DEFERRABLE INITIALLY DEFERRED"];
    for (action, declared) in actions.iter().zip(["INT", "TEXT", "", "REAL"]) {
        for ((script, expected), way) in cases.iter().flat_map(|it| [0, 1, 2].map(|way| (it, way)))
        {
            let mut pair = jobs(&format!("{declared} NOT NULL REFERENCES jobs {action}"));
            let rest = if way == 0 { script } else { "" };
            pair.publish(&format!("DROP TABLE photos; {rest}"), false).unwrap();
            match way {
                1 => pair.publish(script, false).unwrap(),
                2 => run(&mut pair, script),
                _ => {}
            }
            pair.upgrade().unwrap();
            assert_eq!(first_reads(&mut pair, OWNERS), *expected, "{action}, way {way}: {script}");
            pair.assert_history_agrees();
        }
    }
}

#[test]
fn a_key_that_a_client_gives_in_a_later_transaction_has_no_children() {
    let mut pair = Pair::new(
        "CREATE TABLE users(team INT, login TEXT COLLATE NOCASE, PRIMARY KEY (login, team)) WITHOUT ROWID;
         CREATE TABLE notes(id INTEGER PRIMARY KEY, team TEXT NOT NULL, login,
           FOREIGN KEY (login, team) REFERENCES users);
         CREATE TABLE tags(note NOT NULL REFERENCES notes, tag)",
        "INSERT INTO users VALUES (1, 'ann'), (2, 'ann');
         INSERT INTO notes VALUES (1, 1, 'ANN'), (2, 2, 'Ann');
         INSERT INTO tags VALUES (1, 'x'), (2, 'y')",
    );
    pair.publish("DROP TABLE tags; DROP TABLE notes", false).unwrap();
    run(&mut pair, "REPLACE INTO users VALUES (2, 'ANN'); DELETE FROM users WHERE team = 1");
    assert_eq!(pair.home.value("SELECT changes()"), 1.into());
    run(&mut pair, "INSERT INTO users VALUES (1, 'ann')");
    assert_eq!(first_reads(&mut pair, "SELECT login, tag FROM notes, tags"), "Ann y");
    pair.assert_history_agrees();
}

#[test]
fn a_child_that_can_do_without_a_parent_stays_and_fires_no_trigger() {
    let column = "ALTER TABLE photos DROP job;
        CREATE TRIGGER t AFTER UPDATE ON photos BEGIN DELETE FROM photos; END";
    for (key, release) in [("", "DROP TABLE photos"), ("NOT NULL", column)] {
        let mut pair = jobs(&format!("INT {key} REFERENCES jobs"));
        pair.publish(release, false).unwrap();
        run(&mut pair, "DELETE FROM jobs WHERE id = 2; INSERT INTO jobs VALUES (2, 'Cy')");
        assert_eq!(first_reads(&mut pair, OWNERS), "a Ann, b Null");
        pair.assert_history_agrees();
    }
}

#[test]
fn an_own_key_to_a_dropped_table_refuses_no_newer_clients_delete() {
    for (option, left) in [
        ("", "Integer(1)"),
        ("DEFERRABLE INITIALLY DEFERRED", "Integer(1)"),
        ("ON DELETE RESTRICT", "Integer(1)"),
        ("ON DELETE SET NULL NOT NULL", "Integer(1)"),
        ("ON DELETE SET NULL", "Null"),
    ] {
        let mut pair = jobs("INT NOT NULL UNIQUE REFERENCES jobs");
        let own = format!("CREATE TABLE own(job REFERENCES photos(job) {option})");
        run(&mut pair, &format!("{own}; INSERT INTO own VALUES (1)"));
        pair.publish("DROP TABLE photos", false).unwrap();
        run(&mut pair, "DELETE FROM jobs");
        assert_eq!(first_reads(&mut pair, "SELECT name FROM jobs"), "");
        run(&mut pair, "INSERT INTO jobs(name) VALUES ('Cy'), ('Di')");
        assert_eq!(first_reads(&mut pair, OWNERS), "", "{option}");
        assert_eq!(first_reads(&mut pair, "SELECT * FROM own"), left, "{option}");
        pair.assert_history_agrees();
    }
}

/// Each photo has its job's name, which no other job gets. Statements fail, and are rolled back.
#[test]
fn each_job_has_just_its_own_photo_whatever_a_newer_client_does() {
    const STATEMENTS: &[&str] = &[
        "DELETE FROM jobs WHERE id = $i",
        "DELETE FROM jobs WHERE id > $i",
        "INSERT INTO jobs(name) VALUES ('new$n')",
        "REPLACE INTO jobs SELECT * FROM jobs WHERE id = $i",
        "UPDATE OR REPLACE jobs SET id = id + 1 WHERE id = $i",
        "UPDATE jobs SET id = 2 * id - $i",
        "UPDATE OR FAIL jobs SET id = 2 * id - $i",
        "BEGIN",
        "COMMIT",
        "ROLLBACK",
        "SAVEPOINT s",
        "ROLLBACK TO s",
        "RELEASE s",
    ];
    for seed in seeds(60) {
        let (mut random, mut pair) =
            (StdRng::seed_from_u64(seed), jobs("NOT NULL REFERENCES jobs"));
        let more = "INSERT INTO jobs(name) VALUES ('Cy'), ('Di'), ('Ed'); DELETE FROM photos";
        run(&mut pair, &format!("{more}; INSERT INTO photos SELECT * FROM jobs"));
        pair.publish("DROP TABLE photos", false).unwrap();
        for n in 0..20 {
            let sql = STATEMENTS.choose(&mut random).unwrap().replace("$n", &n.to_string());
            _ = pair.home.sql(&sql.replace("$i", &random.random_range(1..7).to_string()));
        }
        _ = pair.home.sql("COMMIT");
        let [photos, jobs] = ["photos", "jobs WHERE name NOT LIKE 'new%'"]
            .map(|from| first_reads(&mut pair, &format!("SELECT * FROM {from} ORDER BY 1")));
        assert_eq!(photos, jobs, "seed {seed}");
        pair.assert_history_agrees();
    }
}

#[test]
fn a_parent_that_is_left_with_no_key_loses_its_children_and_a_computed_key_refuses_nothing() {
    let mut pair = Pair::new(
        "CREATE TABLE jobs(name UNIQUE, low AS (lower(name)) UNIQUE, up AS (upper(name)) STORED UNIQUE);
         CREATE TABLE photos(name NOT NULL REFERENCES jobs(name), low REFERENCES jobs(low));
         CREATE TABLE notes(up NOT NULL REFERENCES jobs(up))",
        "INSERT INTO jobs VALUES ('Ann'), ('Bob'), ('Cy');
         INSERT INTO photos SELECT name, low FROM jobs; INSERT INTO notes SELECT up FROM jobs",
    );
    pair.publish("DROP TABLE photos; DROP TABLE notes", false).unwrap();
    run(&mut pair, "UPDATE jobs SET name = nullif(name, 'Ann'); DELETE FROM jobs WHERE rowid = 2");
    assert_eq!(first_reads(&mut pair, "SELECT name, up FROM photos, notes"), "Cy CY");
}

#[test]
fn many_parents_go_at_once_after_a_rebuild_and_a_rename() {
    let mut pair = jobs("INT NOT NULL REFERENCES jobs");
    run(
        &mut pair,
        "WITH n(i) AS (SELECT 3 UNION ALL SELECT i + 1 FROM n LIMIT 30000)
           INSERT INTO jobs SELECT i, i FROM n;
         INSERT INTO photos SELECT * FROM jobs WHERE id > 2",
    );
    let release = "DROP TABLE photos; CREATE TEMP TABLE kept AS SELECT * FROM jobs;
        DELETE FROM jobs; INSERT INTO jobs SELECT * FROM kept;
        CREATE TABLE new(name TEXT, id INTEGER PRIMARY KEY); INSERT INTO new SELECT name, id FROM jobs;
        DROP TABLE jobs; ALTER TABLE new RENAME TO jobs";
    pair.publish(release, false).unwrap();
    pair.publish("ALTER TABLE jobs RENAME TO tasks", false).unwrap();
    run(&mut pair, "DELETE FROM tasks WHERE id > 2");
    assert_eq!(first_reads(&mut pair, OWNERS), "a Ann, b Bob");
}

#[test]
fn children_follow_a_virtual_key_or_go_with_it() {
    let script =
        "DELETE FROM jobs WHERE name = 'Ann'; UPDATE jobs SET team = 'x' WHERE name = 'Bob';
        UPDATE jobs SET name = 'CY' WHERE name = 'Cy'; REPLACE INTO jobs(name) VALUES ('DI');
        UPDATE jobs SET name = NULL WHERE name = 'Ed'";
    for is_release in [false, true] {
        let mut pair = Pair::new(
            "CREATE TABLE jobs(low AS (lower(name)), name, id AS (low || ifnull(team, '')) UNIQUE, team);
             CREATE TABLE photos(job NOT NULL REFERENCES jobs(id), url)",
            "INSERT INTO jobs(name) VALUES ('Ann'), ('Bob'), ('Cy'), ('Di'), ('Ed');
             INSERT INTO photos SELECT id, substr(id, 1, 1) FROM jobs",
        );
        pair.publish("DROP TABLE photos", false).unwrap();
        match is_release {
            true => pair.publish(script, false).unwrap(),
            false => run(&mut pair, script),
        }
        run(&mut pair, "INSERT INTO jobs(name) VALUES ('ann'), ('bob'), ('ed')");
        assert_eq!(first_reads(&mut pair, OWNERS), "b Bob, c CY, d DI");
        pair.assert_history_agrees();
    }
}
