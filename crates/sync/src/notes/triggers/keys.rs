//! The notes of a table whose primary key is not its rowid.

use super::{IS_BEFORE_0_8, MOST_COLUMNS, REPLAY, Table, exists, noted, relay, take_notes};
use crate::notes::{KEYS, NEW, OLD, PREFIX, UNSURE, any};
use tidewater_schema::sql::{commas, literal, quote};

/// A column's name, and those of its old and new values in a note.
type Names = [String; 3];

impl Table<'_> {
    /// Turso 0.7 looks for an updated row by its new key, in a push and in a replay.
    ///
    /// A client may drop an own table or its columns, and then alters no table while a trigger names
    /// them. So only an app's table has its other columns noted, and a trigger that replays its notes.
    pub fn note_keys(&self, is_of_app: bool) -> String {
        let Self { name, quoted: table, layout, .. } = self;
        let (notes, key) = (quote(&format!("{KEYS}{name}")), &layout.primary_key);
        let others = layout.columns.iter().map(|it| &it.name).filter(|it| !key.contains(it));
        let names = |kind, it: &String| [quote(it), noted(kind, it), noted(NEW, it)];
        let columns = key.iter().map(|it| names(OLD, it)).chain(others.map(|it| names(UNSURE, it)));
        let most = if is_of_app { MOST_COLUMNS } else { 0 };
        let columns = Vec::from_iter(columns.take(most.max(key.len())));

        let mut differs =
            any(self.key().map(|it| format!("new.{it} IS NOT old.{it} COLLATE BINARY")));
        let replay = if is_of_app {
            self.replay_keys(&notes, &columns)
        } else {
            // The client does find a row whose new key equals its old one, as by `NOCASE`.
            let tests = self.key().map(|it| format!("{it} = old.{it} AND {it} = new.{it}"));
            let found = format!("FROM {table} WHERE {}", Vec::from_iter(tests).join(" AND "));
            differs = format!("CASE WHEN {differs} THEN NOT {} END", exists([found].into_iter()));
            self.refuse_replaying_keys(&notes)
        };
        let in_notes = || columns.iter().flat_map(|it| &it[1..]);
        let (declared, draft) = (commas(in_notes()), format!("{PREFIX}draft_{name}"));
        let note = take_notes(&format!(
            "INSERT INTO {notes}({}{declared}) VALUES ({}{})",
            if is_of_app { "" } else { "rowid, " },
            if is_of_app { "" } else { "last_insert_rowid(), " },
            commas(in_notes().map(|it| format!("new.{it}")))
        ));
        let pairs = commas(columns.iter().map(|[it, ..]| format!("old.{it}, new.{it}")));
        let write_draft = format!("INSERT INTO {} VALUES ({pairs})", quote(&draft));
        let event = format!("AFTER UPDATE OF {}", commas(self.key()));
        format!("CREATE TABLE {notes}({declared});")
            + &relay(&draft, &declared, &note)
            + &self.relaying("key", &event, [&differs, &differs], &write_draft)
            + &replay
    }

    /// A replayed note makes its change itself, which takes a new note in its place.
    fn replay_keys(&self, notes: &str, columns: &[Names]) -> String {
        let (table, key) = (&self.quoted, &columns[..self.layout.primary_key.len()]);
        let is_old = key
            .iter()
            .map(|[it, old, _]| format!("{it} = new.{old} AND {it} IS new.{old} COLLATE BINARY"));
        let is_old = Vec::from_iter(is_old).join(" AND ");
        let sets = commas(columns.iter().map(|[it, old, new]| {
            format!("{it} = CASE WHEN new.{old} IS new.{new} THEN {it} ELSE new.{new} END")
        }));
        let replay = format!(
            "UPDATE OR IGNORE {table} SET {sets} WHERE {is_old}; SELECT RAISE(IGNORE) WHERE changes()"
        );
        let is_there = format!("EXISTS (SELECT 1 FROM {table} WHERE {is_old})");
        self.trigger(REPLAY, "BEFORE INSERT", notes, &is_there, &replay)
    }

    /// Only a replayed note comes without a rowid. Later clients replay the update soundly, which takes
    /// a new note. Turso 0.7 would lose it, so its pull fails, and leaves the file as it was.
    fn refuse_replaying_keys(&self, notes: &str) -> String {
        let why = literal(&format!(
            "this pull would lose a change to a primary key of {}: open the file again, and push \
             first",
            self.name
        ));
        let body =
            format!("SELECT RAISE(ABORT, {why}) WHERE {IS_BEFORE_0_8}; SELECT RAISE(IGNORE)");
        self.trigger("replayed key", "BEFORE INSERT", notes, "main.new.rowid = -1", &body)
    }
}
