//! The notes of a table whose primary key is not its rowid.

use super::{
    CHANGES, MOST_COLUMNS, REPLAY, Table, follows_gap, noted, relay, take_notes, unrecorded,
};
use crate::notes::{KEYS, NEW, OLD, PREFIX, UNSURE, any};
use tidewater_schema::sql::{commas, literal, quote};

/// SQL for a column's values.
struct Values {
    /// Around a change of key.
    old: String,
    new: String,
    /// In the row of a note that is being replayed.
    present: String,
}

impl Table<'_> {
    /// Turso 0.7 looks for an updated row by its new key, in a replay too, so there the note makes the
    /// change itself. That takes a new note in its place.
    pub fn note_keys(&self, is_of_app: bool) -> String {
        let Self { name, quoted: table, layout, .. } = self;
        let (notes, key) = (quote(&format!("{KEYS}{name}")), &layout.primary_key);
        let others = layout.columns.iter().map(|it| &it.name).filter(|it| !key.contains(it));
        let names = |kind, it: &String| [quote(it), noted(kind, it), noted(NEW, it)];
        let columns = key.iter().map(|it| names(OLD, it)).chain(others.map(|it| names(UNSURE, it)));
        let columns = Vec::from_iter(columns.take(MOST_COLUMNS.max(key.len())));
        let (key, others) = columns.split_at(key.len());

        let event = format!("UPDATE OF {}", commas(self.key()));
        let differs = any(self.key().map(|it| format!("new.{it} IS NOT old.{it} COLLATE BINARY")));
        let is_old = key
            .iter()
            .map(|[it, old, _]| format!("{it} = new.{old} AND {it} IS new.{old} COLLATE BINARY"));
        let is_old = Vec::from_iter(is_old).join(" AND ");

        // A client can drop its own tables' columns, but none that a trigger needs. So those are read
        // within a table that has their names too, and that keeps their values during the update.
        let before = quote(&format!("{PREFIX}before_{name}"));
        let droppable = if is_of_app { &[] } else { others };
        let is = |row: &str| {
            Vec::from_iter(self.key().map(|it| format!("{it} = {row}.{it}"))).join(" AND ")
        };
        let read = |it: &str, test: &str| format!("(SELECT {it} FROM {table} WHERE {test})");
        let values = |column: &[String; 3]| match &column[0] {
            it if droppable.contains(column) => Values {
                old: format!("(SELECT {before}.{it} FROM {before})"),
                new: format!(
                    "(SELECT CASE WHEN {} THEN {before}.{it} ELSE {} END FROM {before})",
                    any(self.key().map(|it| format!("new.{it} IS NULL"))),
                    read(it, &is("new"))
                ),
                present: format!("(SELECT {} FROM {before})", read(it, &is_old)),
            },
            it => {
                Values { old: format!("old.{it}"), new: format!("new.{it}"), present: it.clone() }
            }
        };
        let declared = commas(columns.iter().flat_map(|it| &it[1..]));
        let pairs = commas(columns.iter().map(values).flat_map(|it| [it.old, it.new]));
        let mut script = format!("CREATE TABLE {notes}({declared});");
        let (draft, after) = (format!("{PREFIX}draft_{name}"), format!("AFTER {event}"));
        let write_draft = format!("INSERT INTO {} VALUES ({pairs})", quote(&draft));
        if let [[first, ..], ..] = droppable {
            let names = || droppable.iter().map(|[it, ..]| it);
            let sets = commas(names().map(|it| format!("{it} = {}", read(it, &is("old")))));
            let keep = unrecorded(&format!("UPDATE {before} SET {sets}"));
            script += &format!(
                "CREATE TABLE {before}({}); INSERT INTO {before}({first}) VALUES (NULL); {}",
                commas(names()),
                self.trigger("before key", &format!("BEFORE {event}"), table, &differs, &keep)
            );
            // An insert into the notes would compile their trigger, which sets a dropped column too.
            script += &format!("CREATE TABLE {}({declared});", quote(&draft));
            let is_draft = format!("table_name = {} COLLATE NOCASE", literal(&draft));
            let note = format!(
                "{write_draft}; INSERT INTO {CHANGES} VALUES (NULL, 0, 0, 1, {}, 0, \
                 (SELECT after FROM turso_cdc WHERE {is_draft} ORDER BY change_id DESC LIMIT 1)); \
                 DELETE FROM turso_cdc WHERE {} AND {is_draft}",
                literal(&format!("{KEYS}{name}")),
                follows_gap()
            );
            script += &self.trigger("key", &after, table, &differs, &take_notes(&note));
        } else {
            let values =
                commas(columns.iter().flat_map(|it| &it[1..]).map(|it| format!("new.{it}")));
            let note = take_notes(&format!("INSERT INTO {notes} VALUES ({values})"));
            script += &relay(&draft, &declared, &note);
            script += &self.relaying("key", &after, [&differs, &differs], &write_draft);
        }

        let sets = commas(columns.iter().map(|column @ [it, old, new]| {
            let present = values(column).present;
            format!("{it} = CASE WHEN new.{old} IS new.{new} THEN {present} ELSE new.{new} END")
        }));
        let replay = format!(
            "UPDATE OR IGNORE {table} SET {sets} WHERE {is_old}; SELECT RAISE(IGNORE) WHERE changes()"
        );
        let is_there = format!("EXISTS (SELECT 1 FROM {table} WHERE {is_old})");
        script + &self.trigger(REPLAY, "BEFORE INSERT", &notes, &is_there, &replay)
    }
}
