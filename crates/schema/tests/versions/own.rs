//! A database's own objects, beside the versions of its app.

use crate::fleet::Fleet;

const JOBS: &str = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, title TEXT)";

#[test]
fn no_object_may_take_a_name_that_a_live_version_has() {
    let mut fleet = Fleet::new(&format!(
        "{JOBS}; CREATE TABLE notes_data(a); CREATE TRIGGER noted AFTER INSERT ON jobs BEGIN SELECT 1; END"
    ));
    fleet.publish("ALTER TABLE jobs RENAME TO tasks; DROP TABLE notes_data");
    fleet.sql(2, "CREATE TABLE mine(a)");
    for (version, ddl) in [
        (2, "CREATE TABLE IF NOT EXISTS main.JOBS(a)"),
        (2, "CREATE VIEW jobs AS SELECT 1"),
        (2, "CREATE UNIQUE INDEX jobs ON mine(a)"),
        (2, "CREATE TRIGGER tasks AFTER INSERT ON mine BEGIN SELECT 1; END"),
        (2, "CREATE TABLE noted(a)"),
        (2, "CREATE VIRTUAL TABLE notes USING fts5(a)"),
        (2, "ALTER TABLE mine RENAME TO 'jobs'"),
        (1, "CREATE TABLE tasks AS SELECT 1"),
    ] {
        let refusal = fleet.try_sql(version, ddl).unwrap_err();
        assert!(refusal.contains("a live version of the app has"), "{ddl}: {refusal}");
    }
    fleet.sql(1, "CREATE TABLE IF NOT EXISTS jobs(a)");
    fleet.try_publish("", Some(2)).unwrap();
    fleet.sql(2, "CREATE TABLE jobs(a)");
}

#[test]
fn only_the_newest_names_may_rename_or_drop_an_own_column() {
    let mut fleet = Fleet::new(JOBS);
    fleet.publish("ALTER TABLE jobs ADD done");
    fleet.sql(1, "CREATE TABLE mine(a, b)");
    for change in ["DROP b", "DROP COLUMN b", "RENAME b TO c", "RENAME COLUMN b TO c"] {
        let refusal = fleet.try_sql(1, &format!("ALTER TABLE mine {change}")).unwrap_err();
        assert!(refusal.contains("as a client of the newest version"), "{refusal}");
    }
    fleet.sql(1, "ALTER TABLE mine ADD c");
    fleet.sql(1, "ALTER TABLE mine RENAME TO ours");
    fleet.sql(2, "ALTER TABLE ours DROP b");
}

#[test]
fn a_trigger_that_is_stored_in_other_words_runs_as_the_app_has_it() {
    let trigger = "CREATE TRIGGER tidy AFTER INSERT ON jobs BEGIN DELETE FROM jobs WHERE \"title\" ISNULL; END";
    let mut fleet = Fleet::new(&format!("{JOBS}; {trigger}"));
    fleet.upgrade().unwrap();
    let spoil = "PRAGMA writable_schema = ON;
        UPDATE sqlite_schema SET sql = replace(sql, 'ISNULL', 'NOTNULL')";
    fleet.connection.execute_batch(spoil).unwrap();
    fleet.sql(1, "INSERT INTO jobs VALUES (1, 'pump')");
    assert_eq!(fleet.sql(1, "SELECT id FROM jobs"), "1");
}
