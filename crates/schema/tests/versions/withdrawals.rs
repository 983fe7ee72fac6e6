//! A withdrawal leaves sound rows, and a group that hears of it late runs nothing that it took back.

use crate::fleet::Fleet;
use std::sync::Arc;
use tidewater_model::rollout::{Halt, Rollout, Stage};
use tidewater_model::{Timestamp, Version};
use tidewater_schema::{App, Migration, publish, withdraw};

impl Fleet {
    fn withdraw(&mut self) {
        self.app = withdraw(&self.app, Timestamp::default(), &[], Default::default()).unwrap();
    }

    fn pause(&mut self) {
        let pause = Rollout { halt: Some(Halt::Paused), ..Rollout::default() };
        self.app.set_rollout(Some(Arc::new(pause)));
    }
}

fn rebuild(definition: &str) -> String {
    format!(
        "CREATE TABLE n{definition}; INSERT INTO n SELECT * FROM t; DROP TABLE t;
         ALTER TABLE n RENAME TO t;"
    )
}

/// Whether a group that has only the first few versions would run the second.
fn backfills_on_the_way(app: &App) -> bool {
    let sent = app.for_group(Version(1));
    (1..=sent.len()).any(|count| {
        let part = App::from_iter(sent[..count].iter().cloned());
        let open = part.open_to("acme", Version(1), false);
        part.path(Version(1), open).any(|it| it == Version(2))
    })
}

#[test]
fn a_pause_holds_across_a_version_that_was_withdrawn_in_its_stage() {
    let mut fleet = Fleet::new("CREATE TABLE t(a)");
    fleet.publish("UPDATE t SET a = 0");
    fleet.publish("ALTER TABLE t ADD b");
    let stage = Stage::of_percent(5.0);
    fleet.app.set_rollout(Some(Arc::new(Rollout { stage, ..Rollout::default() })));
    fleet.withdraw();
    fleet.publish("ALTER TABLE t ADD c");
    assert!(backfills_on_the_way(&fleet.app));
    fleet.pause();
    assert!(fleet.app.for_group(Version(3))[0].rollout.as_ref().unwrap().is_staged());
    assert!(!backfills_on_the_way(&fleet.app));
}

#[test]
fn a_group_that_has_only_some_of_the_versions_opens_none_that_is_held() {
    let [mut withdrawn, mut paused] = [(); 2].map(|()| {
        let mut fleet = Fleet::new("CREATE TABLE t(a)");
        fleet.publish("UPDATE t SET a = 0");
        assert!(backfills_on_the_way(&fleet.app));
        fleet
    });
    withdrawn.withdraw();
    paused.publish("ALTER TABLE t ADD b");
    paused.publish("ALTER TABLE t ADD c");
    paused.pause();
    assert!(!backfills_on_the_way(&withdrawn.app) && !backfills_on_the_way(&paused.app));

    paused.withdraw();
    paused.pause();
    let open = [0, 1, 2, 3, 4].map(|at| paused.app.open_to("acme", Version(at), false).0);
    assert_eq!(open, [5, 1, 5, 5, 5]);
}

#[test]
fn a_paused_withdrawal_holds_the_retirement_of_its_version() {
    let mut fleet = Fleet::new("CREATE TABLE t(a)");
    fleet.try_publish("ALTER TABLE t ADD b", Some(2)).unwrap();
    fleet.withdraw();
    fleet.pause();
    assert_eq!([0, 1, 2].map(|at| fleet.app.open_to("acme", Version(at), false).0), [3, 1, 3]);
}

#[test]
fn a_second_withdrawal_holds_a_retirement_for_a_database_between_the_two_releases() {
    let mut fleet = Fleet::new("CREATE TABLE t(a)");
    fleet.publish("ALTER TABLE t ADD b");
    fleet.try_publish("ALTER TABLE t ADD c", Some(2)).unwrap();
    fleet.withdraw();
    fleet.withdraw();
    fleet.pause();
    let open = [0, 1, 2, 3, 4].map(|at| fleet.app.open_to("acme", Version(at), false).0);
    assert_eq!(open, [5, 1, 2, 5, 5]);
}

#[test]
fn a_withdrawal_that_would_orphan_a_row_fails_until_that_is_mended() {
    for (old, new, parent, child) in [
        ("(a TEXT PRIMARY KEY, b)", "(a TEXT COLLATE NOCASE PRIMARY KEY, b)", "'x', 1", "'X'"),
        ("(a TEXT PRIMARY KEY, b)", "(a INT PRIMARY KEY, b)", "'007', 1", "7"),
        ("(a PRIMARY KEY, b)", "(a, b PRIMARY KEY)", "1, 2", "2"),
    ] {
        let mut fleet = Fleet::new(&format!("CREATE TABLE t{old}; CREATE TABLE c(a REFERENCES t)"));
        fleet.sql(1, &format!("INSERT INTO t VALUES ({parent})"));
        fleet.publish(&rebuild(new));
        fleet.sql(2, &format!("INSERT INTO c VALUES ({child})"));
        fleet.withdraw();
        assert!(fleet.upgrade().expect_err(new).cause.contains("FOREIGN KEY"), "{new}");
        fleet.connection.execute_batch("PRAGMA writable_schema = RESET; DELETE FROM c").unwrap();
        assert_eq!(fleet.sql(3, "SELECT count(*) FROM t"), "1");
    }
}

#[test]
fn a_counter_lasts_while_a_live_version_declares_it() {
    for file in [
        rebuild("(id INTEGER PRIMARY KEY, a)"),
        rebuild("(id INTEGER CONSTRAINT k PRIMARY KEY ASC ON CONFLICT FAIL, a)"),
        rebuild("(id INTEGER, a, PRIMARY KEY (id) ON CONFLICT FAIL)"),
        rebuild("(id, a)") + &rebuild("(id INTEGER PRIMARY KEY, a)"),
        rebuild("(id INTEGER PRIMARY KEY, a)") + "ALTER TABLE t RENAME TO u",
    ] {
        let mut fleet = Fleet::new("CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, a)");
        let next_id = |fleet: &mut Fleet| {
            fleet.sql(1, "INSERT INTO t(a) VALUES (0)");
            fleet.sql(1, "DELETE FROM t RETURNING id")
        };
        assert_eq!(next_id(&mut fleet), "1");
        fleet.publish(&file);
        assert_eq!(next_id(&mut fleet), "2", "{file}");
        fleet.withdraw();
        assert_eq!(next_id(&mut fleet), "3", "{file}");
    }
}

#[test]
fn a_table_keeps_its_rowids_while_a_live_version_has_them() {
    let mut fleet = Fleet::new("CREATE TABLE t(a TEXT PRIMARY KEY)");
    let file = rebuild("(a TEXT PRIMARY KEY) WITHOUT ROWID");
    assert!(fleet.refusal(&file).contains("the rowids of t"));
    fleet.try_publish(&file, Some(2)).unwrap();
    fleet.publish("ALTER TABLE t ADD b");
}

#[test]
fn a_withdrawn_drop_leaves_no_dropped_key() {
    let mut fleet = Fleet::new("CREATE TABLE t(a PRIMARY KEY); CREATE TABLE c(a REFERENCES t)");
    fleet.publish("DROP TABLE c");
    fleet.withdraw();
    fleet.publish("DROP TABLE c");
    assert_eq!([2, 3, 4].map(|at| fleet.app.dropped_keys(Version(at)).unwrap().len()), [1, 0, 1]);
}

#[test]
fn a_withdrawal_gives_children_back_only_to_the_same_parents() {
    const PARENT: &str = "CREATE TABLE t(id INTEGER PRIMARY KEY, name);";
    let anew = format!("DELETE FROM c; DROP TABLE t; {PARENT}");
    let other = |column| {
        format!(
            "DELETE FROM c; CREATE TABLE u(id INTEGER PRIMARY KEY, {column});
             ALTER TABLE c ALTER COLUMN a TO a REFERENCES u;"
        )
    };
    let some =
        |name| other("name") + &format!("INSERT INTO u SELECT * FROM t WHERE name = '{name}';");
    let all = |column, value| other(column) + &format!("INSERT INTO u SELECT id, {value} FROM t;");
    let in_step = |from, to| {
        format!(
            "CREATE TRIGGER i{from} AFTER INSERT ON {from} BEGIN INSERT OR IGNORE INTO {to} VALUES (new.id, new.name); END;
             CREATE TRIGGER d{from} AFTER DELETE ON {from} BEGIN DELETE FROM {to} WHERE id = old.id; END;"
        )
    };
    for (file, write, is_same) in [
        (anew.clone(), "INSERT INTO t VALUES (1, 'South')", false),
        (anew + "INSERT INTO t VALUES (1, 'North')", "INSERT INTO t VALUES (2, 'South')", true),
        (other("name") + "INSERT INTO u VALUES (1, 'N')", "INSERT INTO u VALUES (2, 'S')", false),
        (
            other("name") + "INSERT INTO u VALUES (1, 'North')",
            "INSERT INTO u VALUES (2, 'S')",
            true,
        ),
        (other("name") + "INSERT INTO u VALUES (2, 'E')", "INSERT INTO u VALUES (1, 'S')", false),
        (other("title"), "INSERT INTO u VALUES (1, 'South')", false),
        (all("name", "name"), "UPDATE u SET name = 'E' WHERE id = 2", true),
        (all("name", "name"), "DELETE FROM u; INSERT INTO u(name) VALUES ('South')", false),
        (all("title", "name") + "DROP TABLE t", "DELETE FROM u WHERE id = 2", true),
        (all("title", "name"), "REPLACE INTO u VALUES (1, 'South')", false),
        (all("name", "upper(name)"), "UPDATE u SET name = 'E' WHERE id = 2", true),
        (all("name", "upper(name)") + "DROP TABLE t", "DELETE FROM u WHERE id = 2", true),
        (all("name", "upper(name)"), "REPLACE INTO u VALUES (1, 'SOUTH')", false),
        (other("name") + "INSERT INTO u SELECT 3 - id, name FROM t", "SELECT 1", false),
        (
            all("name", "name") + &in_step("t", "u") + &in_step("u", "t"),
            "UPDATE u SET name = 'N'",
            false,
        ),
        (
            all("name", "name")
                + &in_step("t", "u")
                + &in_step("u", "t")
                + "CREATE TRIGGER uu AFTER UPDATE ON u BEGIN UPDATE t SET name = new.name WHERE id = new.id; END;",
            "UPDATE u SET name = 'N'; UPDATE u SET name = 'North'; INSERT INTO u VALUES (3, 'West')",
            true,
        ),
        (all("name", "name") + &in_step("t", "u"), "REPLACE INTO u VALUES (1, 'South')", false),
        (
            all("name, open", "name, 1") + "UPDATE u SET name = trim(name)",
            "REPLACE INTO u VALUES (1, 'South', 1)",
            false,
        ),
        (all("name", "name") + "UPDATE u SET name = trim(name)", "SELECT 1", true),
        (
            some("East") + &in_step("t", "u") + &in_step("u", "t"),
            "INSERT INTO u VALUES (1, 'South')",
            false,
        ),
        (some("North"), "INSERT INTO u VALUES (2, 'South')", true),
        (some("North") + "DROP TABLE t", "REPLACE INTO u VALUES (1, 'South')", false),
        (some("East"), "INSERT INTO u VALUES (1, 'South')", false),
        (some("East") + "DROP TABLE t", "INSERT INTO u VALUES (1, 'South')", false),
    ] {
        let mut fleet = Fleet::new(&format!("{PARENT} CREATE TABLE c(a REFERENCES t)"));
        fleet.sql(1, "INSERT INTO t VALUES (1, 'North'), (2, 'East')");
        fleet.publish_abandoning(&file, "t");
        write.split(';').for_each(|sql| drop(fleet.sql(2, sql)));
        fleet.sql(2, "INSERT INTO c VALUES (1)");
        fleet.app =
            withdraw(&fleet.app, Timestamp::default(), &["u".into()], Default::default()).unwrap();
        if !is_same {
            assert!(fleet.upgrade().expect_err(&file).cause.contains("other rows of the t"));
            fleet.connection.execute_batch("UPDATE c SET a = NULL").unwrap();
        }
        let parents = fleet.sql(3, "SELECT name FROM c JOIN t ON id = a");
        assert_eq!(parents, if is_same { "'North'" } else { "" }, "{file}");
    }
}

#[test]
fn a_withdrawal_gives_children_to_an_edited_parent_once_that_is_mended_or_their_key_is_abandoned() {
    for abandons_key in [false, true] {
        let mut fleet = Fleet::new(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, name); CREATE TABLE c(a REFERENCES t)",
        );
        fleet.sql(1, "INSERT INTO t VALUES (1, 'North')");
        let file = "CREATE TABLE u(id INTEGER PRIMARY KEY, name); INSERT INTO u SELECT * FROM t;
            ALTER TABLE c ALTER COLUMN a TO a REFERENCES u";
        fleet.publish_abandoning(file, "t");
        fleet.sql(2, "UPDATE u SET name = 'N'");
        fleet.sql(2, "INSERT INTO c VALUES (1)");
        let refusal =
            withdraw(&fleet.app, Timestamp::default(), &[], Default::default()).unwrap_err().cause;
        assert!(refusal.contains("unless you abandon c.a too"), "{refusal}");
        let names = ["u", if abandons_key { "c.a" } else { "u" }].map(String::from);
        fleet.app = withdraw(&fleet.app, Timestamp::default(), &names, Default::default()).unwrap();
        assert_eq!(fleet.upgrade().is_ok(), abandons_key);
        fleet.connection.execute_batch("UPDATE t SET name = 'N'").unwrap();
        assert_eq!(fleet.sql(3, "SELECT name FROM c JOIN t ON id = a"), "'N'");
    }
}

#[test]
fn a_withdrawal_knows_constants_by_all_columns_of_their_key() {
    let table = |name| {
        format!(
            "CREATE TABLE t(a, b, name, UNIQUE (a, b));
             INSERT INTO t VALUES ('it''s', x'01', '{name}'), (NULL, 2, '{name}');"
        )
    };
    for (key, is_same) in [("'it''s', x'01'", true), ("'it''s', 2", false)] {
        let child = "CREATE TABLE c(a, b, FOREIGN KEY (a, b) REFERENCES t(a, b))";
        let mut fleet = Fleet::new(&(table("Done") + child));
        fleet.sql(1, "INSERT INTO t VALUES ('it''s', 2, 'North')");
        fleet.publish(&format!("DELETE FROM c; DROP TABLE t; {}", table("Done")));
        fleet.sql(2, "INSERT INTO t VALUES ('it''s', 2, 'South')");
        fleet.sql(2, &format!("INSERT INTO c VALUES ({key})"));
        fleet.withdraw();
        assert_eq!(fleet.upgrade().is_ok(), is_same, "{key}");
    }
}

#[test]
fn rows_can_be_mended_to_fit_a_check_that_returns() {
    let check = |column, value| format!("{column} CHECK ({column} IN ('open', '{value}'))");
    let mut fleet = Fleet::new(&format!(
        "CREATE TABLE t({}, {}, n CHECK (n > 0))",
        check("a", "done"),
        check("b", "done")
    ));
    fleet.sql(1, "INSERT INTO t VALUES ('done', 'done', 1)");
    let rename = |it| {
        let alter = format!("ALTER TABLE t ALTER COLUMN {it} TO");
        format!("{alter} {it}; UPDATE t SET {it} = 'closed'; {alter} {};", check(it, "closed"))
    };
    fleet.publish(&(rename("a") + &rename("b") + "ALTER TABLE t RENAME b TO c"));
    assert!(fleet.try_sql(1, "UPDATE t SET a = 'done'").is_err());
    fleet.withdraw();
    fleet.upgrade().unwrap_err();
    fleet.app.lens(Version(2), Some(Version(1))).unwrap().fit(&fleet.connection).unwrap();
    let fits = |set| fleet.connection.execute_batch(&format!("UPDATE t SET {set}")).is_ok();
    assert_eq!(["a = 'other'", "n = 0"].map(fits), [false; 2]);
    assert_eq!(["a = 'closed'", "a = 'done'", "b = 'done'"].map(fits), [true; 3]);
    assert_eq!(fleet.sql(3, "SELECT * FROM t"), "'done'|'done'|1");
}

#[test]
fn a_pause_holds_only_the_lock_of_its_own_version() {
    for locks in
        [[false, false, true, true], [true, true, false, false], [false, false, false, true]]
    {
        let mut fleet = Fleet::new("CREATE TABLE t(a)");
        for locked in locks.map(Some) {
            let migration =
                Migration { sql: "UPDATE t SET a = 0".into(), locked, ..Migration::default() };
            fleet.app.push(publish(&fleet.app, &migration).unwrap().into());
        }
        fleet.pause();
        assert_eq!(fleet.app.held_at(Version(2)).locked(), locks[2]);
        assert_eq!(fleet.app.up_to(Version(2)).locked(), locks[0]);
    }
}

#[test]
fn a_held_database_keeps_the_lenses_that_no_later_version_has_changed() {
    let (first, second) = (Version(1), Version(2));
    let mut fleet = Fleet::new("CREATE TABLE t(a CHECK (a > 0))");
    let lens = fleet.app.lens(first, None).unwrap();
    fleet.publish(&rebuild("(a CHECK (a > 5))"));
    fleet.app.lens(second, None).unwrap();
    fleet.pause();
    let held = fleet.app.held_at(first);
    assert!(held.known_lens(first, first).is_some_and(|it| Arc::ptr_eq(&it, &lens)));
    assert!(held.past_lens(second, second).is_err());

    let before = fleet.app.past_lens(second, first).unwrap().id();
    fleet.withdraw();
    assert_ne!(fleet.app.past_lens(second, first).unwrap().id(), before);
    assert_eq!(fleet.app.up_to(second).past_lens(second, first).unwrap().id(), before);
}

#[test]
fn releases_are_withdrawn_in_turn_from_whichever_version_a_database_has() {
    for reached in 1..=4 {
        let mut fleet = Fleet::new("CREATE TABLE t(a, b TEXT, c); CREATE TABLE u(t)");
        fleet.sql(1, "INSERT INTO t VALUES (1, '2', 3)");
        fleet.publish(
            "UPDATE t SET a = a + 1; ALTER TABLE t DROP c; CREATE VIRTUAL TABLE f USING fts5(a)",
        );
        for step in 2..=4 {
            if step == reached {
                fleet.upgrade().unwrap();
            }
            match step {
                2 => fleet.publish(
                    "ALTER TABLE t ALTER COLUMN b TO b INT; DROP TABLE u; CREATE VIRTUAL TABLE g USING fts5(a)",
                ),
                _ => fleet.withdraw(),
            }
        }
        assert!(!backfills_on_the_way(&fleet.app));
        let live = [1, 2, 3, 4, 5].map(|it| fleet.app.admit(Version(it)).is_ok());
        assert_eq!(live, [true, false, false, false, true]);
        fleet.app.past_lens(Version(4), Version(2)).unwrap();
        let row = if reached == 1 { "1|'2'|3" } else { "2|'2'|3" };
        assert_eq!(fleet.sql(5, "SELECT * FROM t"), row, "from version {reached}");
        assert_eq!(fleet.sql(5, "SELECT name FROM sqlite_schema ORDER BY 1"), "'t' 'u'");
        fleet.publish("ALTER TABLE t ADD d; CREATE VIRTUAL TABLE f USING fts5(a)");
        assert_eq!(fleet.sql(1, "SELECT * FROM t"), row);
    }
}
