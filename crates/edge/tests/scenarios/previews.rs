//! Reads that need an upgrade which can't commit.

use crate::fleet::*;
use crate::large_upgrades::*;
use crate::serving::{begin, publish, with_app, within};
use tidewater_edge::Reply;
use tidewater_model::{Code, NodeId, Value, Version};

/// In an outage, version 3 has been put off, as its rows don't fit the buffer.
fn put_off(migration: &str) -> Fleet {
    let (mut fleet, mut versions) = larger_than_the_buffer();
    fleet.lake.down = true;
    fleet.fill(A, DB, 1);
    publish(&mut fleet, &mut versions, migration, false);
    await_reads(&mut fleet);
    fleet
}

/// A leader must first find out that the rows don't fit.
fn await_reads(fleet: &mut Fleet) {
    fleet.until("reads go on", |fleet| newest(fleet, "SELECT 1").is_ok());
    assert_eq!(describe(fleet, A, LARGE).version, Version(2));
}

fn newest(fleet: &mut Fleet, sql: &str) -> Reply {
    fleet.run(A, LARGE, request(sql))
}

fn end_outage(fleet: &mut Fleet) {
    fleet.lake.down = false;
    fleet.until("it is upgraded", |fleet| describe(fleet, A, LARGE).version == Version(3));
    fleet.check_members(A, LARGE);
    fleet.check_lake(A, LARGE);
    fleet.wait(60.0);
    for node in route(A).members {
        assert_eq!(crate::packs::bytes_in(fleet, node, "scratch"), 0);
    }
}

#[test]
fn p9_a_new_column_is_read_as_it_will_be_and_beside_every_older_write() {
    let mut fleet = put_off("ALTER TABLE t ADD twice; UPDATE t SET twice = 2 * n");
    let twice = "SELECT sum(twice) FROM t";
    for round in 0..6 {
        let write = format!("UPDATE t SET body = {round} WHERE id = 1");
        rows(&sql_reply(as_version(&mut fleet, 2, &write))).unwrap();
        if round == 3 {
            crash(&mut fleet, false);
            await_reads(&mut fleet);
        }
        assert_eq!(
            fleet.sql(A, LARGE, "SELECT body, twice FROM t LIMIT 1"),
            [[round, 2].map(Value::from)]
        );
        assert_eq!(value(as_version(&mut fleet, 3, twice)), (ROWS * (ROWS + 1)).into());
        let contradicting = as_version(&mut fleet, 2, "UPDATE t SET n = 0");
        assert_eq!(code(&contradicting), Some(Code::Unavailable));
        assert_eq!(code(&newest(&mut fleet, "UPDATE t SET body = 1")), Some(Code::Unavailable));
        fleet.wait(2.0);
    }
    let previewed = fleet.contents(A, LARGE);
    end_outage(&mut fleet);
    assert!(fleet.contents(A, LARGE) == previewed);
}

#[test]
fn p9_no_read_sees_what_an_older_client_or_the_upgrade_itself_would_contradict() {
    let cases = [
        (BACKFILL, "SELECT count(*), max(id) FROM t", "SELECT count(*) FROM t WHERE n > 5"),
        (BACKFILL, "SELECT length(body) FROM t", "SELECT * FROM t"),
        ("UPDATE t SET n = 0; DELETE FROM t WHERE id = 1", "SELECT 1", "SELECT count(*) FROM t"),
        ("ALTER TABLE t ADD at; UPDATE t SET at = CURRENT_TIMESTAMP", SUM, "SELECT at FROM t"),
        ("ALTER TABLE t ADD r; UPDATE t SET r = random()", SUM, "SELECT r FROM t"),
    ];
    for (migration, served, refused) in cases {
        let mut fleet = put_off(migration);
        let previewed = fleet.sql(A, LARGE, served);
        assert_eq!(code(&newest(&mut fleet, refused)), Some(Code::Unavailable), "{refused}");
        assert_eq!(value(as_version(&mut fleet, 2, SUM)), 0.into());
        end_outage(&mut fleet);
        assert!(fleet.sql(A, LARGE, served) == previewed, "{served}");
    }
}

#[test]
fn p9_full_disks_stop_no_read_of_a_new_column_or_index_and_log_nothing_for_it() {
    for full in [2, 3] {
        let mut fleet = Fleet::with(|config| config.raft.ballast_bytes = 1 << 20);
        let mut versions = with_app(&mut fleet, LARGE);
        fleet.sql(A, LARGE, "INSERT INTO t VALUES (1, 10), (2, 20)");
        let set_capacity = |fleet: &Fleet, node: NodeId, is_full: bool| {
            fleet.disks[&node].set_capacity(is_full.then(|| fleet.disks[&node].used_bytes()));
        };
        let members = route(A).members;
        members[..full].iter().for_each(|node| set_capacity(&fleet, *node, true));
        fleet.wait(5.0);
        let migration = "ALTER TABLE t ADD twice; UPDATE t SET twice = 2 * n; \
                         CREATE INDEX by_twice ON t (twice)";
        publish(&mut fleet, &mut versions, migration, false);
        let read = "SELECT id FROM t INDEXED BY by_twice WHERE twice = 40";
        assert_eq!(fleet.sql(A, LARGE, read), [[2.into()]]);
        assert_eq!(code(&newest(&mut fleet, "DELETE FROM t")), Some(Code::BufferFull));
        assert_eq!(describe(&mut fleet, A, LARGE).version, Version(1));

        members.iter().for_each(|node| set_capacity(&fleet, *node, false));
        fleet.wait(5.0);
        fleet.sql(A, LARGE, "INSERT INTO t VALUES (3, 20, 40)");
        assert_eq!(fleet.sql(A, LARGE, read), [[2.into()], [3.into()]]);
        fleet.check_lake(A, LARGE);
    }
}

#[test]
fn p9_no_list_of_words_or_check_of_keys_shows_what_a_read_may_not_see() {
    let mut fleet = put_off(
        "PRAGMA foreign_keys = OFF; CREATE TABLE owners(id INTEGER PRIMARY KEY);
         ALTER TABLE t ADD owner REFERENCES owners; UPDATE t SET owner = nullif(random() % 2, 0);
         CREATE VIRTUAL TABLE five USING fts5(word); INSERT INTO five VALUES (random());
         CREATE VIRTUAL TABLE four USING fts4(word); INSERT INTO four VALUES (random());
         CREATE VIRTUAL TABLE words USING fts5vocab('five', row);
         CREATE VIRTUAL TABLE terms USING fts4aux(four);
         CREATE VIEW listed AS SELECT term FROM words",
    );
    let mut answered = vec![
        "SELECT term FROM words",
        "SELECT count(*) FROM terms",
        "SELECT * FROM listed",
        "PRAGMA foreign_key_check",
        "PRAGMA main.FOREIGN_KEY_CHECK(t)",
        "SELECT count(*) FROM pragma_foreign_key_check",
        "PRAGMA table_info(t)",
        "PRAGMA foreign_keys",
    ];
    answered.retain(|sql| code(&newest(&mut fleet, sql)) != Some(Code::Unavailable));
    assert_eq!(answered, ["PRAGMA table_info(t)", "PRAGMA foreign_keys"]);
}

#[test]
fn p9_no_own_object_undoes_an_upgrade_that_reads_have_seen() {
    let mut fleet = put_off(
        "ALTER TABLE t ADD twice; UPDATE t SET twice = 2 * n; CREATE TABLE notes(text);
         ALTER TABLE t RENAME body TO content",
    );
    let mut made = vec![
        "CREATE TABLE own(a)",
        "CREATE INDEX by_a ON own(a)",
        "CREATE VIEW joined AS SELECT id FROM t JOIN (SELECT 1 AS body) USING (body)",
        "CREATE TABLE child(id REFERENCES t)",
        "CREATE TABLE Notes(a)",
        "ALTER TABLE own RENAME TO notes",
        "DROP TABLE own",
    ];
    made.retain(|sql| code(&as_version(&mut fleet, 2, sql)) != Some(Code::Unavailable));
    assert_eq!(made, ["CREATE TABLE own(a)", "CREATE INDEX by_a ON own(a)", "DROP TABLE own"]);
    end_outage(&mut fleet);
}

#[test]
fn a_repeated_commit_is_told_its_outcome_while_an_upgrade_is_put_off() {
    let (mut fleet, mut versions) = larger_than_the_buffer();
    fleet.lake.down = true;
    let commit = within(begin(&mut fleet, LARGE, &insert(1)), "COMMIT");
    rows(&sql_reply(fleet.run(A, LARGE, commit.clone()))).unwrap();
    publish(&mut fleet, &mut versions, BACKFILL, false);
    await_reads(&mut fleet);
    assert_eq!(code(&fleet.run(A, LARGE, commit)), Some(Code::OutcomeUnknown));
}

#[test]
fn no_older_write_fails_the_default_of_a_version_that_reads_have_seen() {
    let (add, remove) = ("INSERT INTO jobs VALUES (1), (2)", "DELETE FROM teams");
    let strict = "jobs RENAME TO old; CREATE TABLE jobs(id INT) STRICT;
                  INSERT INTO jobs SELECT id FROM old; DROP TABLE old";
    for (change, write, is_held_back) in [
        ("jobs ADD visits DEFAULT 0 CHECK (visits > 0)", add, true),
        ("jobs ADD team DEFAULT 2 REFERENCES teams", add, true),
        ("jobs ADD code DEFAULT 0; CREATE UNIQUE INDEX codes ON jobs(code)", add, true),
        ("t ADD team DEFAULT 1 REFERENCES teams", remove, true),
        ("t ADD team REFERENCES teams; UPDATE t SET team = 1", remove, true),
        ("teams ADD twice AS (2 * id) CHECK (twice > 0)", "UPDATE teams SET id = -1", true),
        (strict, "UPDATE jobs SET id = 'free'", true),
        ("jobs ADD visits INT DEFAULT '0' CHECK (jobs.visits < 1)", add, false),
        ("jobs ADD team REFERENCES teams", add, false),
    ] {
        let (mut fleet, mut versions) = larger_than_the_buffer();
        let tables = "CREATE TABLE jobs(id INT); CREATE TABLE teams(id INTEGER PRIMARY KEY)";
        publish(&mut fleet, &mut versions, tables, false);
        fleet.sql(A, LARGE, "INSERT INTO teams VALUES (1)");
        fleet.lake.down = true;
        fleet.fill(A, DB, 1);
        publish(&mut fleet, &mut versions, &format!("ALTER TABLE {change}; {BACKFILL}"), false);
        fleet.until("it is put off", |fleet| describe(fleet, A, LARGE).failed_upgrade.is_some());
        // A new formula gets no preview.
        if !change.contains(" AS ") {
            fleet.until("a preview is read", |fleet| as_version(fleet, 4, "SELECT 1").is_ok());
        }
        assert_eq!(describe(&mut fleet, A, LARGE).version, Version(3));
        let written = as_version(&mut fleet, 3, write);
        fleet.lake.down = false;
        fleet.until(change, |fleet| describe(fleet, A, LARGE).version == Version(4));
        assert_eq!(code(&written), is_held_back.then_some(Code::Unavailable), "{change}");
    }
}

#[test]
#[should_panic(expected = "a changed column can't be read")]
fn p9_a_changed_column_is_read_while_its_upgrade_is_put_off() {
    assert!(newest(&mut put_off(BACKFILL), SUM).is_ok(), "a changed column can't be read");
}
