//! The notes of a table with no primary key.
//!
//! Turso drops no table's column once any trigger names a rowid, other than as `main.old.rowid` or
//! `main.new.rowid`. So these triggers read rowids through a view, or within a table that has a column of
//! that name, as [`looked_up`] does.

use super::{FIRST_CLASH, FIRST_ROW, OWN_ROWS, Table, blank_change, exists, follows_replayed};
use super::{REPLAY, noted, of_row, relay, take_notes, unrecorded};
use crate::Shape;
use crate::notes::layout::Column;
use crate::notes::{
    DELETES, IS_OWN, Likeness, NEW, OLD, PREFIX, REFERS, ROWS, UNSURE, any, looked_up,
    unsynced_view,
};
use tidewater_schema::sql::definition::is_constant;
use tidewater_schema::sql::{commas, literal, quote};

/// While a replayed note makes its change, `last_insert_rowid()` is the sum of this and its row's rowid.
const CHOSEN: i64 = -(1 << 61);

impl Table<'_> {
    /// Such a table's updates and deletes go by the rowid, but its inserts get new ones. So the notes
    /// stand in for them, in a replay too.
    pub fn note_rows(&self, shape: &Shape) -> String {
        let Self { name, quoted: table, rowid, layout } = self;
        let (notes, likely) = (quote(&format!("{ROWS}{name}")), noted(OLD, rowid));
        let is_unsure = |it: &Column| shape.is_set_by_trigger(name, &it.name);
        let old = |it: &Column| {
            let sure = if shape.follows_parent(name, &it.name) { REFERS } else { OLD };
            noted(if is_unsure(it) { UNSURE } else { sure }, &it.name)
        };
        let columns = || layout.columns.iter();
        let values = columns().map(|it| (&*it.name, format!("new.{}", old(it)), is_unsure(it)));
        let likeness = Likeness { table: name, rowid, values: values.collect() };
        // The defaults are for notes that were taken before their column was added.
        let declared = commas(columns().map(|it| {
            let default = it.default.as_deref().filter(|it| is_constant(it)).unwrap_or("NULL");
            format!("{} DEFAULT ({default}), {} DEFAULT ({default})", old(it), noted(NEW, &it.name))
        }));
        let listed = commas(columns().flat_map(|it| [old(it), noted(NEW, &it.name)]));
        let [after_row, after_clash] = [FIRST_ROW, FIRST_CLASH].map(follows_replayed);
        let (last_note, table_name) = (unsynced_view("last_note", name), literal(name));
        let is_own = |row: &str| {
            format!(
                "EXISTS (SELECT 1 FROM {OWN_ROWS} WHERE name = {table_name} AND least <= main.{row}.{rowid})"
            )
        };
        let is_choosing =
            format!("(last_insert_rowid() BETWEEN {} AND {})", CHOSEN / 2 * 3, CHOSEN / 2);
        let noting = format!("{PREFIX}noting_{name}");
        let places =
            |row: &str| commas((0..2 + 2 * layout.columns.len()).map(|it| format!("{row}v{it}")));
        let take = take_notes(&format!(
            "INSERT INTO {notes}(rowid, {likely}, kind, {listed}) \
             VALUES ({FIRST_ROW} - last_insert_rowid(), {})",
            places("new.")
        ));
        let on = |event: &str, after: &str, deletes: i64| {
            let values =
                commas(columns().map(|it| format!("old.{0}, {after}.{0}", quote(&it.name))));
            // An update may also be of a column that the client has added, and that notes lack.
            let differs =
                |it: &Column| format!("old.{0} IS NOT {after}.{0} COLLATE BINARY", quote(&it.name));
            let differs = any(columns().map(differs));
            let pass_over = format!(
                "SELECT RAISE(IGNORE) WHERE {is_choosing}; SELECT RAISE(IGNORE) \
                 WHERE (SELECT * FROM {last_note}) & {DELETES} = {deletes} AND ({deletes} OR {differs})"
            );
            let note = format!(
                "INSERT INTO {} VALUES (main.old.{rowid}, {deletes} + {IS_OWN} * {}, {values})",
                quote(&noting),
                is_own("old")
            );
            let is_blocked = exists(self.rows_in_the_way(of_row).filter(|_| deletes == 0));
            let is_fresh =
                format!("NOT ({after_row} OR {after_clash} OR {is_choosing} OR {is_blocked})");
            let may_pass_over = format!(
                "{after_row} OR {is_choosing} AND last_insert_rowid() != {CHOSEN} + main.old.{rowid}"
            );
            let before = format!("BEFORE {event}");
            self.trigger(&format!("replayed {event}"), &before, table, &may_pass_over, &pass_over)
                + &self.relaying(event, &before, [&is_fresh, &is_fresh], &note)
        };
        let own = unrecorded(&format!(
            "UPDATE {OWN_ROWS} SET least = main.new.{rowid} WHERE name = {table_name}"
        ));
        format!(
            "CREATE TABLE {notes}({likely}, kind, {declared});
             INSERT INTO {notes}(rowid) VALUES ({FIRST_ROW});
             INSERT INTO {OWN_ROWS}(name) VALUES ({table_name});
             CREATE VIEW {last_note} AS SELECT kind FROM {notes} WHERE rowid = last_insert_rowid();"
        ) + &relay(&noting, &places(""), &take)
            + &on("UPDATE", "new", 0)
            + &on("DELETE", "old", 1)
            + &self.trigger("own", "AFTER INSERT", table, &format!("NOT {}", is_own("new")), &own)
            + &self.replay_rows(&notes, &likeness)
    }

    fn replay_rows(&self, notes: &str, likeness: &Likeness<'_>) -> String {
        let Self { quoted: table, rowid, layout, .. } = self;
        let set = |it: &Column| format!("{} = new.{}", quote(&it.name), noted(NEW, &it.name));
        let sets = commas(layout.columns.iter().map(set));
        let likely = format!("new.{}", noted(OLD, rowid));
        let is_replayed = format!("main.new.rowid > {FIRST_ROW} AND {likely} IS NOT NULL");
        let [is_same, is_similar] = [true, false].map(|it| likeness.test("r.", it));
        let rows = format!("{rowid} FROM {table} r WHERE");
        let best = format!("ORDER BY {is_same} DESC, {rowid} = {likely} DESC, 1 DESC LIMIT 1");
        let in_place = looked_up(&format!("{rows} {rowid} = {likely} AND {is_same}"), "");
        let elsewhere = looked_up(&format!("{rows} {in_place} ISNULL AND {is_similar}"), &best);
        let chosen = format!("{CHOSEN} + coalesce({in_place}, {elsewhere}, 0)");
        let (deletes, is_like) = (format!("(new.kind & {DELETES})"), likeness.test("", false));
        // The change is recorded before the note, so a blank one has the next replay pass it over.
        // The two that follow leave only a `last_insert_rowid()`, which lets it through unnoted.
        let body = format!(
            "INSERT INTO {notes}(kind) VALUES (new.kind); \
             {}; DELETE FROM turso_cdc WHERE change_id = last_insert_rowid(); \
             DELETE FROM {table} WHERE {deletes} AND {is_like}; \
             UPDATE OR IGNORE {table} SET {sets} WHERE NOT {deletes} AND {is_like}",
            blank_change(&chosen)
        );
        self.trigger(REPLAY, "AFTER INSERT", notes, &is_replayed, &body)
    }
}
