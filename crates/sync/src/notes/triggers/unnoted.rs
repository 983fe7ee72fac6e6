//! Fails the pull that brings a file its first triggers, sooner than let it turn an upsert into a delete.
//!
//! A replay records an upsert as a delete and an insert. With no note to join them, the delete would take
//! the row's children at the home. Pushed first, the upsert is sent as one.

use super::{Table, unrecorded};
use crate::notes::pulls::{UNNOTED, pull_says};
use tidewater_schema::sql::literal;

/// Its one value names the row that such a replay has deleted last.
const DELETED: &str = "turso_tw_sync_deleted";

pub fn add_to_copy() -> String {
    format!("CREATE TABLE {DELETED}(name); INSERT INTO {DELETED} VALUES (NULL);")
}

impl Table<'_> {
    pub fn refuse_remaking(&self) -> String {
        let Self { name, quoted: table, layout, .. } = self;
        if layout.primary_key.is_empty() {
            return String::new();
        }
        let [old, new] = ["old", "new"].map(|row| {
            self.key().fold(literal(name), |name, it| format!("{name} || ' ' || quote({row}.{it})"))
        });
        let why = literal(&format!(
            "this file's first pull since the server's update could make its change to a row of \
             {name} delete the rows that refer to it: open the file again, and push first"
        ));
        let is_first = pull_says(UNNOTED);
        let remember = unrecorded(&format!("UPDATE {DELETED} SET name = {old}"));
        let is_remade = format!("{is_first} AND (SELECT name FROM {DELETED}) = {new}");
        let refuse = format!("SELECT RAISE(ABORT, {why})");
        self.trigger("unnoted delete", "BEFORE DELETE", table, &is_first, &remember)
            + &self.trigger("unnoted insert", "BEFORE INSERT", table, &is_remade, &refuse)
    }
}
