//! Versions that 0.2.0 or 0.3.0 published keep their meaning, except that none does harm at a home.
//! Each file in `tests/earlier` is an app's versions as that Tidewater made them, their SQL included.

use crate::fleet::Fleet;
use std::path::Path;
use std::sync::Arc;
use tidewater_formats::{codec, earlier};
use tidewater_model::schema::AppVersion;

/// A database at version 1, with two rows.
fn published(name: &str) -> Fleet {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/earlier/{name}.bin"));
    let versions: Vec<Arc<AppVersion>> =
        codec::decode(&earlier::versions(&std::fs::read(path).unwrap()).unwrap()).unwrap();
    let mut fleet = Fleet::new("");
    fleet.app = versions[..1].iter().cloned().collect();
    fleet.sql(1, "INSERT INTO jobs(id, tag) VALUES (1, 'boiler'), (2, '007')");
    fleet.app = versions.into_iter().collect();
    fleet
}

#[test]
fn a_copy_still_filters_rows_and_keeps_their_rowids_and_values() {
    assert_eq!(published("filter").sql(1, "SELECT rowid, * FROM jobs"), "2|'2'|'007'|'kept'");
}

#[test]
fn a_copy_with_a_join_keeps_the_dropped_column() {
    let mut fleet = published("join");
    assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "1|'boiler' 2|'007'");
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1|1 2|2");
}

#[test]
fn a_delete_by_type_spares_what_sqlite_would_have_converted() {
    assert_eq!(published("typeof").sql(2, "SELECT * FROM jobs"), "2|'007'");
}

/// Version 2 rebuilds `jobs` with `tag` as `INTEGER`. Version 3 copies `tag` into a new text column, and
/// then has `DELETE FROM jobs WHERE length(tag) > 2`.
#[test]
fn a_later_delete_by_form_spares_what_sqlite_would_have_converted() {
    assert_eq!(published("length").sql(3, "SELECT * FROM jobs"), "2|'007'|'007'");
}

/// Versions 2 and 3 rebuild `jobs` with `tag` as `INTEGER`, and then as `TEXT` again.
#[test]
fn a_new_file_may_not_read_what_they_retyped_twice() {
    let refusal = published("twice").refusal("DELETE FROM jobs WHERE length(tag) > 2");
    assert!(refusal.contains("through two retypes"), "{refusal}");
}

#[test]
fn a_copy_whose_rows_cannot_be_traced_fails_until_it_wipes_nothing() {
    let mut fleet = published("union");
    let failure = fleet.upgrade().unwrap_err();
    assert!(failure.cause.contains("would empty \"tag\""), "{failure}");
    fleet.connection.execute("UPDATE jobs SET tag = NULL", []).unwrap();
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1 2 9");

    let mut fleet = published("union");
    fleet.try_publish("", Some(2)).unwrap();
    assert_eq!(fleet.sql(2, "SELECT * FROM jobs"), "1 2 9");
}

/// Version 2 rebuilds `jobs` with `CAST(tag AS INTEGER)`.
#[test]
fn a_copy_that_would_change_an_older_versions_value_fails_only_at_a_home() {
    let mut fleet = published("cast");
    let failure = fleet.upgrade().unwrap_err();
    assert!(failure.cause.contains("would change a value of tag"), "{failure}");
    fleet.connection.execute("UPDATE jobs SET tag = NULL WHERE id = 1", []).unwrap();
    assert_eq!(fleet.sql(2, "SELECT tag + 0 FROM jobs"), "NULL 7");

    let mut past = Fleet { is_home: false, ..published("cast") };
    assert_eq!(past.sql(2, "SELECT tag FROM jobs"), "0 7");
}

/// Version 2 rebuilds `jobs` with `tag` as `INTEGER`. Version 3 blanks each tag that is no integer.
#[test]
fn an_update_that_would_misread_a_retyped_value_fails_only_at_a_home() {
    let mut fleet = published("blank");
    let app = fleet.app.clone();
    let failure = fleet.upgrade().unwrap_err();
    assert!(failure.cause.contains("convert them first"), "{failure}");
    fleet.app = app.versions().take(2).collect();
    fleet.sql(2, "UPDATE jobs SET tag = tag");
    fleet.app = app;
    assert_eq!(fleet.sql(3, "SELECT tag FROM jobs"), "NULL 7");

    let mut past = Fleet { is_home: false, ..published("blank") };
    assert_eq!(past.sql(3, "SELECT tag FROM jobs"), "NULL NULL");
}

/// Version 2 inserts the job 3, adds a column, and fills that with `last_insert_rowid()`.
#[test]
fn a_replay_gets_the_last_rowid_that_ddl_left_and_a_home_that_of_sqlite() {
    let read = "SELECT DISTINCT last FROM jobs";
    assert_eq!(published("rowid").sql(2, read), "3");
    assert_eq!(Fleet { is_home: false, ..published("rowid") }.sql(2, read), "1");
}

/// From here on the versions are 0.3.0's. This one renames `jobs` to `old`, and a copy to `jobs`.
#[test]
fn a_write_to_a_table_whose_copy_has_its_name_is_refused_until_triggers_pass_it_on() {
    let mut fleet = published("swapped");
    let writes = [
        "INSERT INTO jobs VALUES (3, 'a')",
        "UPDATE jobs SET tag = 'b'",
        "DELETE FROM jobs WHERE id = 1",
    ];
    for write in writes {
        let refusal = fleet.try_sql(1, write).unwrap_err();
        assert!(refusal.contains("a copy in the place of jobs,"), "{write}: {refusal}");
    }
    assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "1|'boiler' 2|'007'");
    assert_eq!(fleet.sql(1, "SELECT name FROM sqlite_schema"), "'jobs'");
    fleet.sql(2, "INSERT INTO old VALUES (4, 'c')");

    let passing = ["INSERT", "UPDATE", "DELETE"].map(|on| {
        format!(
            "CREATE TRIGGER on_{on} AFTER {on} ON old BEGIN
             DELETE FROM jobs; INSERT INTO jobs SELECT * FROM old; END;"
        )
    });
    fleet.publish(&passing.concat());
    writes.into_iter().for_each(|write| drop(fleet.sql(1, write)));
    assert_eq!(fleet.sql(3, "SELECT * FROM jobs"), "2|'b' 3|'b' 4|'b'");
}

/// `spare` fills a new column, and later gives it the name of `tag`. `aside` renames `tag` first.
#[test]
fn so_is_a_value_for_a_column_whose_copy_has_its_name() {
    for mut fleet in ["spare", "aside"].map(published) {
        for write in ["INSERT INTO jobs VALUES (3, 'a')", "UPDATE jobs SET tag = 'b'"] {
            let refusal = fleet.try_sql(1, write).unwrap_err();
            assert!(refusal.contains("in the place of jobs.tag,"), "{write}: {refusal}");
        }
        fleet.sql(1, "INSERT INTO jobs(id) VALUES (3)");
        fleet.sql(1, "UPDATE jobs SET id = 4, tag = tag WHERE id = 1");
        assert_eq!(fleet.sql(1, "SELECT * FROM jobs"), "2|'007' 3|NULL 4|'boiler'");
    }
}

/// It makes `tag` again, and then `jobs`, and fills neither from the old one.
#[test]
fn a_namesake_that_is_no_copy_stops_no_write() {
    let mut fleet = published("fresh");
    for version in 1..=3 {
        fleet.sql(version, "INSERT INTO jobs(tag) VALUES ('a')");
    }
}

/// Version 2 drops `jobs`, and version 3 makes it again.
#[test]
fn a_table_that_is_made_again_inherits_no_children_at_a_home() {
    let with_part = |is_home| {
        let fleet = Fleet { is_home, ..published("again") };
        fleet.connection.execute("INSERT INTO parts VALUES (1)", []).unwrap();
        fleet
    };
    let mut fleet = with_part(true);
    let failure = fleet.upgrade().unwrap_err();
    assert!(failure.version.0 == 3 && failure.cause.contains("made again"), "{failure}");
    fleet.publish("DELETE FROM parts");
    assert_eq!(fleet.sql(4, "SELECT count(*) FROM parts"), "0");

    assert_eq!(published("again").sql(3, "SELECT count(*) FROM jobs"), "0");
    assert_eq!(with_part(false).sql(3, "SELECT * FROM parts"), "1");
}

#[test]
fn a_later_release_adopts_none_of_those_children() {
    for has_upgraded in [false, true] {
        let mut fleet = Fleet { is_home: false, ..published("again") };
        fleet.connection.execute("INSERT INTO parts VALUES (1)", []).unwrap();
        if has_upgraded {
            fleet.upgrade().unwrap();
        }
        fleet.is_home = true;
        fleet.publish("INSERT INTO jobs(id, tag) VALUES (1, 'stranger')");
        let failure = fleet.upgrade().unwrap_err();
        assert!(failure.cause.contains("FOREIGN KEY constraint failed"), "{failure}");
        fleet.connection.execute("DELETE FROM parts", []).unwrap();
        assert_eq!(fleet.sql(4, "SELECT tag FROM jobs"), "'stranger'");
    }
}

/// Version 2 gives each row a random tag.
#[test]
fn a_home_draws_values_that_do_not_follow_from_the_databases_id() {
    let drawn = |is_home, entropy| {
        Fleet { is_home, entropy, ..published("random") }
            .sql(2, "SELECT tag FROM jobs WHERE id = 1")
    };
    assert_ne!(drawn(true, 1), drawn(true, 2));
    assert_eq!(drawn(false, 1), drawn(false, 2));
}

/// Version 2 adds `INTEGER DEFAULT ''` to a `STRICT` table. A database that 0.3.0 upgraded has such rows.
#[test]
fn a_copy_of_the_past_takes_a_default_that_does_not_fit() {
    let mut fleet = published("misfit");
    fleet.connection.execute("DELETE FROM jobs", []).unwrap();
    fleet.upgrade().unwrap();
    let insert = |value| fleet.connection.execute("INSERT INTO jobs(rating) VALUES (?)", [value]);
    insert("").unwrap_err();
    tidewater_sqlite::start_loading(&fleet.connection).unwrap();
    insert("").unwrap();
    insert("another").unwrap_err();
}
