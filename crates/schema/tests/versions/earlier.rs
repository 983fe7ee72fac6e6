//! Versions that 0.2.0 published keep their meaning, except that none wipes a value. Each file in
//! `tests/earlier` is an app's versions as that release made them, their SQL included.

use crate::fleet::Fleet;
use std::path::Path;
use std::sync::Arc;
use tidewater_model::schema::AppVersion;

/// A database at version 1, with two rows.
fn published(name: &str) -> Fleet {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/earlier/{name}.bin"));
    let versions: Vec<Arc<AppVersion>> =
        postcard::from_bytes(&std::fs::read(path).unwrap()).unwrap();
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
    fleet.app = app.versions()[..2].iter().cloned().collect();
    fleet.sql(2, "UPDATE jobs SET tag = tag");
    fleet.app = app;
    assert_eq!(fleet.sql(3, "SELECT tag FROM jobs"), "NULL 7");

    let mut past = Fleet { is_home: false, ..published("blank") };
    assert_eq!(past.sql(3, "SELECT tag FROM jobs"), "NULL NULL");
}
