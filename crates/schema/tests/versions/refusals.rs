//! Releases that would lose a live version's rows or writes, and their harmless kin.

use crate::fleet::Fleet;

const JOBS: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cost TEXT)";

#[test]
fn a_copy_may_not_take_the_name_of_what_a_live_version_still_writes() {
    let copy =
        "CREATE TABLE new(id INTEGER PRIMARY KEY, cost); INSERT INTO new SELECT * FROM jobs;";
    let fill = "ALTER TABLE jobs ADD cents; UPDATE jobs SET cents = cost * 100;";
    let swap = "ALTER TABLE jobs DROP cost; ALTER TABLE jobs RENAME cents TO cost";
    let aside = "ALTER TABLE jobs RENAME TO old;";
    for (earlier, sql) in [
        ("", format!("{copy} {aside} ALTER TABLE new RENAME TO jobs")),
        ("", format!("{aside} {JOBS}; INSERT INTO jobs SELECT * FROM old")),
        ("", format!("{aside} CREATE TABLE jobs AS SELECT * FROM old")),
        (copy, "DROP TABLE jobs; ALTER TABLE new RENAME TO jobs".into()),
        ("", format!("{fill} {swap}")),
        (fill, swap.into()),
        (
            "",
            format!(
                "{aside} CREATE TEMP TABLE via AS SELECT * FROM old; {JOBS};
                 INSERT INTO jobs SELECT * FROM via"
            ),
        ),
        (
            "",
            format!(
                "{copy} {aside} ALTER TABLE new RENAME TO jobs;
                 CREATE TRIGGER t AFTER DELETE ON old BEGIN DELETE FROM jobs WHERE id = old.id; END"
            ),
        ),
        ("", "ALTER TABLE jobs RENAME cost TO was; ALTER TABLE jobs ADD cost; UPDATE jobs SET cost = was".into()),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(earlier);
        let refusal = fleet.refusal(&sql);
        assert!(refusal.contains("would go on writing to the old jobs"), "{sql}: {refusal}");
        // An earlier copy has missed version 1's writes.
        let missed = if earlier.is_empty() { &[][..] } else { &["jobs"] };
        fleet.try_abandoning(&sql, Some(3), missed).unwrap();
    }
    let mut fleet = Fleet::new(JOBS);
    fleet.publish(&format!("{aside} {JOBS}"));
    assert!(fleet.refusal("INSERT INTO jobs SELECT * FROM old").contains("would go on writing"));
    let passing = ["INSERT", "UPDATE", "DELETE"].map(|on| {
        format!(
            "CREATE TRIGGER on_{on} AFTER {on} ON old BEGIN
             DELETE FROM jobs; INSERT INTO jobs SELECT * FROM old; END;"
        )
    });
    fleet.publish(&format!("INSERT INTO jobs SELECT * FROM old; {}", passing.concat()));
    for sql in [
        format!("{aside} {JOBS}"),
        "ALTER TABLE jobs DROP cost; ALTER TABLE jobs ADD cost; UPDATE jobs SET cost = id".into(),
        "CREATE TABLE backup AS SELECT * FROM jobs".into(),
    ] {
        Fleet::new(JOBS).publish(&sql);
    }
}

#[test]
fn no_table_may_have_a_name_that_sqlite_keeps_for_a_virtual_table() {
    let (table, search) = ("CREATE TABLE x_stat(a);", "CREATE VIRTUAL TABLE x USING fts3(a);");
    for (first, second) in [
        (table, search.to_owned()),
        (search, table.to_owned()),
        (search, "CREATE TABLE y(a); ALTER TABLE y RENAME TO x_stat".to_owned()),
        (table, format!("ALTER TABLE x_stat RENAME TO y; {search}")),
    ] {
        let refusal = Fleet::new(first).refusal(&second);
        assert!(refusal.contains("take x_stat for part of"), "{second}: {refusal}");
    }
    Fleet::new(search).publish("CREATE TABLE IF NOT EXISTS x_content(a); CREATE TABLE x_notes(a)");
}

#[test]
fn the_part_that_undoes_a_file_is_left_out_in_each_tools_spelling() {
    for (up, down) in [
        ("-- +migrate Up notransaction", "-- +migrate Down notransaction"),
        ("", "-- migrate:down transaction:false"),
        ("-- // add a job", "-- //@UNDO"),
        ("-- Up Migration", "-- Down Migration"),
        ("", "---- create above / drop below ----"),
    ] {
        let mut fleet = Fleet::new(JOBS);
        fleet
            .publish(&format!("{up}\nINSERT INTO jobs VALUES (1, '');\n{down}\nDELETE FROM jobs;"));
        assert_eq!(fleet.sql(2, "SELECT id FROM jobs"), "1", "{down}");
    }
    let insert = "INSERT INTO jobs(cost) VALUES ('');";
    for prose in ["-- migrate down the old rows", "-- Migrate: down payments", "-- Down migration:"]
    {
        let mut fleet = Fleet::new(JOBS);
        fleet.publish(&format!("{prose}\n{insert}"));
        assert_eq!(fleet.sql(2, "SELECT id FROM jobs"), "1", "{prose}");
    }
    for unsure in ["-- Rollback:", "-- undo", "-- Down migration:"] {
        let refusal = Fleet::new(JOBS).refusal(&format!("-- Up\n{insert}\n{unsure}\n{insert}"));
        assert!(refusal.contains("may start the part that undoes"), "{refusal}");
    }
}

#[test]
fn a_table_that_is_made_again_gets_none_of_the_old_ones_children() {
    let child = "CREATE TABLE parts(job REFERENCES jobs ON DELETE CASCADE)";
    let mut fleet = Fleet::new(&format!("{JOBS}; {child}"));
    fleet.sql(1, "INSERT INTO jobs VALUES (1, ''), (2, '')");
    fleet.sql(1, "INSERT INTO parts VALUES (1), (2)");
    fleet.publish("DROP TABLE jobs");
    assert!(fleet.refusal(JOBS).contains("may still refer to the jobs that was dropped"));
    fleet.publish(&format!("DELETE FROM parts WHERE job = 1; {JOBS}"));
    assert!(fleet.upgrade().unwrap_err().cause.contains("without rows that others refer to"));
    fleet.connection.execute("DELETE FROM parts", []).unwrap();
    fleet.upgrade().unwrap();
}

#[test]
fn a_refilled_table_keeps_the_old_ones_children_only_with_keys_from_a_copy_of_it() {
    let (drop, back) = ("DROP TABLE jobs;", "INSERT INTO jobs SELECT * FROM backup");
    let backup = "CREATE TABLE backup AS SELECT * FROM jobs;";
    let stranger = "INSERT INTO jobs(cost) SELECT cost FROM leads;";
    for (earlier, file, adopts) in [
        ("", format!("{drop} {JOBS}; {stranger} {stranger}"), true),
        ("", format!("{drop} {JOBS}; INSERT INTO jobs SELECT * FROM leads"), true),
        (drop, format!("{JOBS}; INSERT INTO jobs SELECT * FROM leads"), true),
        (backup, format!("{drop} {JOBS}; INSERT INTO jobs(cost) SELECT cost FROM backup"), true),
        (backup, format!("{drop} {JOBS}; {back} WHERE id = 1; {stranger}"), true),
        (backup, format!("{drop} {JOBS}; {back}; {stranger}"), false),
        (backup, format!("{drop} {JOBS}; INSERT INTO jobs VALUES (0, ''); {back}"), false),
        (&format!("{backup} {drop}"), format!("{JOBS}; {back}"), false),
        ("", format!("{backup} {drop} {JOBS}; {back}"), false),
        ("", format!("PRAGMA foreign_keys = OFF; {drop} {JOBS}; {stranger}"), false),
    ] {
        let mut fleet = Fleet::new(&format!(
            "{JOBS}; CREATE TABLE parts(job REFERENCES jobs ON DELETE CASCADE); CREATE TABLE leads(id, cost)"
        ));
        fleet.sql(1, "INSERT INTO jobs VALUES (1, ''), (2, '')");
        fleet.sql(1, "INSERT INTO leads SELECT * FROM jobs");
        fleet.sql(1, "INSERT INTO parts VALUES (1), (2)");
        fleet.publish_abandoning(earlier, "jobs");
        fleet.try_abandoning(&file, Some(3), &["jobs"]).unwrap();
        let failure = fleet.upgrade().err().map(|failure| failure.cause);
        assert_eq!(
            failure.map(|it| it.contains("would inherit")),
            adopts.then_some(true),
            "{file}"
        );
    }
}

#[test]
fn a_file_takes_no_id_from_a_counter_that_two_tables_share() {
    let table = "CREATE TABLE t(id INTEGER PRIMARY KEY AUTOINCREMENT, a)";
    let mut fleet = Fleet::new(table);
    fleet.sql(1, "INSERT INTO t VALUES (500, 0)");
    fleet.publish(&format!("DROP TABLE t; {table}; INSERT INTO t VALUES (1, 0)"));
    assert!(fleet.refusal("INSERT INTO t(a) VALUES (0)").contains("shares its AUTOINCREMENT"));
}
