//! Fails a pull, which leaves the file as it was, sooner than let it lose a change to a key with a NULL.
//!
//! In a replay, Turso 0.7 finds no such row. Later versions delete them all before they insert another.

use super::{IS_BEFORE_0_8, Table, take_notes};
use crate::notes::pulls::is_replaying;
use crate::notes::{UNSYNCED, any};
use tidewater_schema::sql::quote;

/// Before each update or delete of such a row.
const NULLS: &str = "turso_tw_sync_nulls";
const REFUSAL: &str = "SELECT RAISE(ABORT, 'this pull would lose a change to a row with a NULL in its \
    primary key: open the file again, and push first')";

pub fn add_to_copy() -> String {
    format!(
        "CREATE TABLE {NULLS}(deletes);
         CREATE TRIGGER {UNSYNCED}nulls BEFORE INSERT ON {NULLS} \
           WHEN {} AND {IS_BEFORE_0_8} BEGIN {REFUSAL}; END;",
        is_replaying()
    )
}

impl Table<'_> {
    pub fn refuse_lossy_replays(&self) -> String {
        let Self { quoted: table, layout, .. } = self;
        let key = layout.columns.iter().filter(|it| layout.primary_key.contains(&it.name));
        let nullable = key.filter(|it| !it.is_required);
        let tests = Vec::from_iter(nullable.map(|it| format!("old.{} IS NULL", quote(&it.name))));
        if tests.is_empty() {
            return String::new();
        }
        let note = |deletes| take_notes(&format!("INSERT INTO {NULLS} VALUES ({deletes})"));
        let (has_null, is_replaying) = (any(tests), is_replaying());
        let is_fresh = format!("{has_null} AND NOT {is_replaying}");
        let is_made_up = format!(
            "{has_null} AND {is_replaying} AND (SELECT table_name FROM turso_cdc \
             WHERE change_type != 2 ORDER BY change_id DESC LIMIT 1) != '{NULLS}'"
        );
        self.trigger("null update", "BEFORE UPDATE", table, &is_fresh, &note(0))
            + &self.trigger("null delete", "BEFORE DELETE", table, &is_fresh, &note(1))
            + &self.trigger("null insert", "BEFORE DELETE", table, &is_made_up, REFUSAL)
    }
}
