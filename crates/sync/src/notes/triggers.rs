//! The tables and triggers by which a client's file takes notes, and refuses what it could never push.

use super::any;
use super::layout::{Column, Layout, rows};
use super::{CLASHES, KEYS, Likeness, NEW, NOTED_KEY_COLUMNS, OLD, PREFIX, ROWS, UNSURE};
use crate::Shape;
use rusqlite::{Connection, Result};
use std::collections::BTreeSet;
use std::iter::repeat;
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_schema::sql::definition::is_constant;
use tidewater_schema::sql::{commas, literal, quote, rowid_name};

/// Tables of notes start with a row at one of these rowids. A replay gives a note the next rowid above,
/// so `last_insert_rowid()` tells a trigger that its change is being replayed, and after which note.
const FIRST_CLASH: i64 = -(3 << 61);
/// Triggers put their own notes below this one, which tells those from the replayed.
const FIRST_ROW: i64 = -(2 << 61);
const MOST_CHANGES_AT_ONCE: i64 = 1 << 24;
const MOST_NOTES: i64 = 1 << 32;
/// A note has two columns for each of these, and SQLite allows 2,000.
const MOST_COLUMNS: usize = 999;

/// A view, so that no trigger need name a rowid.
const LAST_CLASH: &str = "__tw_sync_last_clash";
/// The client's list of changes, and the values after the id of one that it neither pushes nor replays.
const CHANGES: &str =
    "turso_cdc(change_id, change_time, change_txn_id, change_type, table_name, id, after)";
const BLANK: &str = "0, 0, 1, 'sqlite_gap', 0, x'0200'";

pub fn add_to_copy(copy: &Connection, shape: &Shape) -> Result<()> {
    if !shape.features.pushes() {
        return Ok(());
    }
    let tables = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB ?";
    let tables: Vec<String> = rows(copy, tables, "sqlite_*", |row| row.get(0))?;
    let key = commas((0..NOTED_KEY_COLUMNS).map(|it| format!("k{it}")));
    copy.execute_batch(&format!(
        "BEGIN; CREATE TABLE {CLASHES}(name, {key});
         CREATE VIEW {LAST_CLASH} AS SELECT k0 || name FROM {CLASHES} ORDER BY rowid DESC LIMIT 1;
         INSERT INTO {CLASHES}(rowid) VALUES ({FIRST_CLASH})"
    ))?;
    tables.iter().try_for_each(|table| add_to_table(copy, shape, table))?;
    copy.execute_batch("COMMIT")
}

pub fn add_to_table(copy: &Connection, shape: &Shape, name: &str) -> Result<()> {
    if !shape.features.pushes() || name == SYNC_CURSORS {
        return Ok(());
    }
    let layout = Layout::read(copy, name)?;
    let Some(rowid) = rowid_name(layout.columns.iter().map(|it| it.name.as_str())) else {
        return Ok(());
    };
    let table = Table { name, quoted: quote(name), rowid, layout };
    // A client can drop its own tables' columns, but none that a trigger names.
    let is_of_app = shape.is_of_app(name);
    let by_key = match &table.layout.primary_key[..] {
        [] if table.layout.columns.len() > MOST_COLUMNS => table.refuse_changes(),
        [] => table.note_rows(shape),
        [key] if table.layout.key_is_rowid => table.refuse_setting(key),
        _ => table.note_keys(is_of_app),
    };
    let finite = if is_of_app { table.refuse_infinity() } else { String::new() };
    // The last to be made runs first.
    copy.execute_batch(&[table.note_clashes(), by_key, table.delete_displaced(), finite].concat())
}

/// Its methods give scripts.
struct Table<'a> {
    name: &'a str,
    quoted: String,
    rowid: &'static str,
    layout: Layout,
}

impl Table<'_> {
    fn trigger(&self, purpose: &str, event: &str, on: &str, when: &str, body: &str) -> String {
        let name = quote(&format!("{PREFIX}{purpose}: {}", self.name));
        format!("CREATE TRIGGER {name} {event} ON {on} WHEN {when} BEGIN {body}; END;")
    }

    /// The rowid is the last resort: Turso drops no table's column once any trigger names one.
    fn key(&self) -> impl Iterator<Item = String> {
        let key = &self.layout.primary_key;
        key.iter().map(|it| quote(it)).chain(key.is_empty().then(|| self.rowid.into()))
    }

    /// A `REPLACE` is pushed just as a delete and an insert are, and so is an upsert that was replayed.
    fn note_clashes(&self) -> String {
        let (table, name) = (&self.quoted, literal(self.name));
        let key = self.key().map(|it| format!("r.{it}")).chain(repeat("NULL".into()));
        let key = commas(key.take(NOTED_KEY_COLUMNS));
        let tests = self.clash_tests("r.");
        let rows = Vec::from_iter(tests.map(|test| format!("FROM {table} r WHERE {test}")));
        if rows.is_empty() {
            return String::new();
        }
        let when = exists(rows.iter().cloned());
        let notes =
            rows.iter().map(|it| format!("INSERT INTO {CLASHES} SELECT {name}, {key} {it}"));
        let body = take_notes(&Vec::from_iter(notes).join("; "));
        self.trigger("clash", "BEFORE INSERT", table, &when, &body)
    }

    /// For each unique key, whether the row with this prefix has the new row's values in it.
    fn clash_tests(&self, row: &str) -> impl Iterator<Item = String> {
        let test = move |(name, collation): &(String, String)| match collation.as_str() {
            "BINARY" => format!("{row}{0} = new.{0}", quote(name)),
            _ => format!("{row}{0} = new.{0} COLLATE {collation}", quote(name)),
        };
        self.layout
            .unique_keys
            .iter()
            .map(move |key| Vec::from_iter(key.iter().map(test)).join(" AND "))
    }

    /// For each unique key, a `FROM` with the other row that has an update's new values in it.
    fn rows_in_the_way(&self) -> impl Iterator<Item = String> {
        let is_other = any(self.key().map(|it| format!("{it} IS NOT old.{it}")));
        self.clash_tests("")
            .map(move |test| format!("FROM {} WHERE {test} AND {is_other}", self.quoted))
    }

    /// The client records nothing of the rows that an `UPDATE OR REPLACE` displaces, so this deletes
    /// them first. A trigger's insert inherits that policy, and only under it does the second one count.
    fn delete_displaced(&self) -> String {
        let Self { quoted: table, layout, .. } = self;
        let columns =
            BTreeSet::from_iter(layout.unique_keys.iter().flatten().map(|it| quote(&it.0)));
        if columns.len() == usize::from(layout.key_is_rowid) {
            return String::new();
        }
        let when = exists(self.rows_in_the_way());
        let deletes =
            self.rows_in_the_way().map(|it| format!("; DELETE {it} AND last_insert_rowid() > 0"));
        let body = format!(
            "{gap}; INSERT INTO {CLASHES}(name) VALUES (NULL); \
             INSERT OR IGNORE INTO {CLASHES}(rowid) VALUES (last_insert_rowid()); \
             INSERT INTO {CHANGES} SELECT NULL, {BLANK} WHERE changes(){}",
            String::from_iter(deletes),
            gap = gap(),
        );
        self.trigger(
            "displace",
            &format!("BEFORE UPDATE OF {}", commas(columns)),
            table,
            &when,
            &body,
        )
    }

    /// The client can't read its own record of such an update, even if the value stays, and never syncs
    /// again. It can read that of an upsert, which has just noted a clash, and is how it replays inserts.
    fn refuse_setting(&self, key: &str) -> String {
        let column = quote(key);
        let when = format!(
            "new.{column} IS NOT old.{column} OR (SELECT table_name FROM turso_cdc \
             WHERE change_type != 2 ORDER BY change_id DESC LIMIT 1) IS NOT '{CLASHES}' \
             OR (SELECT * FROM {LAST_CLASH}) IS NOT (old.{column} || {})",
            literal(self.name)
        );
        let refusal = refusal(&format!(
            "an update that sets {}.{key}, an INTEGER PRIMARY KEY: leave that column out, or \
             change it at the server",
            self.name
        ));
        let event = format!("BEFORE UPDATE OF {column}");
        self.trigger("key", &event, &self.quoted, &when, &refusal)
    }

    /// The client sends either infinity as JSON's `null`.
    fn refuse_infinity(&self) -> String {
        let numeric = self.layout.columns.iter().filter(|it| !it.is_text).map(|it| &it.name);
        let is_rowid = |it: &String| self.layout.key_is_rowid && *it == self.layout.primary_key[0];
        let columns = Vec::from_iter(numeric.filter(|it| !is_rowid(it)).map(|it| quote(it)));
        if columns.is_empty() {
            return String::new();
        }
        let refusal = refusal("an infinite number: store a finite one");
        let is_infinite = |it: &String| format!("new.{it} IN (9e999, -9e999)");
        let became = |it| format!("({} AND new.{it} IS NOT old.{it})", is_infinite(it));
        let (is, became) = (any(columns.iter().map(is_infinite)), any(columns.iter().map(became)));
        let update = format!("BEFORE UPDATE OF {}", commas(&columns));
        self.trigger("finite insert", "BEFORE INSERT", &self.quoted, &is, &refusal)
            + &self.trigger("finite update", &update, &self.quoted, &became, &refusal)
    }

    fn refuse_changes(&self) -> String {
        let refusal =
            refusal(&format!("changes to the rows of {}: give it a primary key", self.name));
        self.trigger("update", "BEFORE UPDATE", &self.quoted, "1", &refusal)
            + &self.trigger("delete", "BEFORE DELETE", &self.quoted, "1", &refusal)
    }

    /// Turso 0.7 looks for an updated row by its new key, in a replay too, so there the note makes the
    /// change itself. That takes a new note in its place.
    fn note_keys(&self, is_of_app: bool) -> String {
        let Self { name, quoted: table, layout, .. } = self;
        let (notes, key) = (quote(&format!("{KEYS}{name}")), &layout.primary_key);
        let others =
            layout.columns.iter().map(|it| &it.name).filter(|it| is_of_app && !key.contains(it));
        let names = |kind, it: &String| [quote(it), noted(kind, it), noted(NEW, it)];
        let columns = key.iter().map(|it| names(OLD, it)).chain(others.map(|it| names(UNSURE, it)));
        let columns = Vec::from_iter(columns);
        let key = || columns[..key.len()].iter();

        let event = format!("AFTER UPDATE OF {}", commas(key().map(|[it, ..]| it)));
        let differs = any(key().map(|[it, ..]| format!("new.{it} IS NOT old.{it} COLLATE BINARY")));
        let values = commas(columns.iter().map(|[it, ..]| format!("old.{it}, new.{it}")));
        let note = take_notes(&format!("INSERT INTO {notes} VALUES ({values})"));

        let is_old = key()
            .map(|[it, old, _]| format!("{it} = new.{old} AND {it} IS new.{old} COLLATE BINARY"));
        let is_old = Vec::from_iter(is_old).join(" AND ");
        let is_there = format!("EXISTS (SELECT 1 FROM {table} WHERE {is_old})");
        let sets = commas(columns.iter().map(|[it, old, new]| {
            format!("{it} = CASE WHEN new.{old} IS new.{new} THEN {it} ELSE new.{new} END")
        }));
        let replay = format!(
            "UPDATE OR IGNORE {table} SET {sets} WHERE {is_old}; SELECT RAISE(IGNORE) WHERE changes()"
        );
        format!("CREATE TABLE {notes}({});", commas(columns.iter().flat_map(|it| &it[1..])))
            + &self.trigger("key", &event, table, &differs, &note)
            + &self.trigger("replay", "BEFORE INSERT", &notes, &is_there, &replay)
    }

    /// Such a table's updates and deletes go by the rowid, but its inserts get new ones. So the notes
    /// stand in for them, in a replay too.
    fn note_rows(&self, shape: &Shape) -> String {
        let Self { name, quoted: table, rowid, layout } = self;
        let (notes, likely) = (quote(&format!("{ROWS}{name}")), noted(OLD, rowid));
        let is_unsure = |it: &Column| shape.is_set_by_trigger(name, &it.name);
        let old = |it: &Column| noted(if is_unsure(it) { UNSURE } else { OLD }, &it.name);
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
        let on = |event: &str, after: &str, deletes: u8| {
            let values =
                commas(columns().map(|it| format!("old.{0}, {after}.{0}", quote(&it.name))));
            // An update may also be of a column that the client has added, and that notes lack.
            let differs =
                |it: &Column| format!("old.{0} IS NOT {after}.{0} COLLATE BINARY", quote(&it.name));
            let differs = any(columns().map(differs));
            let pass_over = format!(
                "SELECT RAISE(IGNORE) FROM {notes} \
                 WHERE rowid = last_insert_rowid() AND deletes = {deletes} AND (deletes OR {differs})"
            );
            let note = take_notes(&format!(
                "INSERT INTO {notes}(rowid, {likely}, deletes, {listed}) VALUES \
                 ({FIRST_ROW} - last_insert_rowid(), old.{rowid}, {deletes}, {values})"
            ));
            let is_blocked = exists(self.rows_in_the_way().filter(|_| deletes == 0));
            let is_fresh = format!("NOT ({after_row} OR {after_clash} OR {is_blocked})");
            let before = format!("BEFORE {event}");
            self.trigger(&format!("replayed {event}"), &before, table, &after_row, &pass_over)
                + &self.trigger(event, &before, table, &is_fresh, &note)
        };
        format!("CREATE TABLE {notes}({likely}, deletes, {declared});")
            + &format!("INSERT INTO {notes}(rowid) VALUES ({FIRST_ROW});")
            + &on("UPDATE", "new", 0)
            + &on("DELETE", "old", 1)
            + &self.replay_rows(&notes, &likeness)
    }

    fn replay_rows(&self, notes: &str, likeness: &Likeness<'_>) -> String {
        let Self { quoted: table, rowid, layout, .. } = self;
        let set = |it: &Column| format!("{} = new.{}", quote(&it.name), noted(NEW, &it.name));
        let sets = commas(layout.columns.iter().map(set));
        let likely = format!("new.{}", noted(OLD, rowid));
        let is_replayed = format!("new.rowid > {FIRST_ROW} AND {likely} IS NOT NULL");
        let found = likeness.find(&likely, "NULL");
        // The change is recorded before the note, so a blank one has the next replay pass it over.
        // The two that follow leave only a `last_insert_rowid()`, which lets it through unnoted.
        let body = format!(
            "INSERT INTO {notes}(deletes) VALUES (new.deletes); \
             {}; DELETE FROM turso_cdc WHERE change_id = {FIRST_CLASH}; \
             DELETE FROM {table} WHERE new.deletes AND {rowid} = {found}; \
             UPDATE OR IGNORE {table} SET {sets} WHERE NOT new.deletes AND {rowid} = {found}",
            blank_change(&FIRST_CLASH.to_string())
        );
        self.trigger("replay", "AFTER INSERT", notes, &is_replayed, &body)
    }
}

/// Outside a transaction, the client records a commit after each of a trigger's inserts, and may end a
/// batch of its push there. This removes those records, so that a note travels with its change.
fn take_notes(inserts: &str) -> String {
    format!(
        "{}; {inserts}; {}; DELETE FROM turso_cdc WHERE change_id > last_insert_rowid() - {} \
         AND (change_type = 2 OR change_id = last_insert_rowid())",
        gap(),
        blank_change("NULL"),
        MOST_CHANGES_AT_ONCE / 2
    )
}

/// Turso 0.7 numbers a statement's changes in a run, over those that its triggers have recorded since
/// the first. This leaves room for them, so a note may come after all of its statement's changes.
fn gap() -> String {
    // A subquery for the last id would cost the client a temporary table each time.
    let beyond = format!("last_insert_rowid() + {MOST_CHANGES_AT_ONCE}");
    ["NULL", &beyond].map(blank_change).join("; ")
}

fn blank_change(id: &str) -> String {
    format!("INSERT INTO {CHANGES} VALUES ({id}, {BLANK})")
}

fn exists(rows: impl Iterator<Item = String>) -> String {
    any(rows.map(|it| format!("EXISTS (SELECT 1 {it})")))
}

fn follows_replayed(first_note: i64) -> String {
    format!("(last_insert_rowid() BETWEEN {first_note} AND {})", first_note + MOST_NOTES)
}

fn noted(kind: &str, column: &str) -> String {
    quote(&format!("{kind}{column}"))
}

fn refusal(what: &str) -> String {
    format!("SELECT RAISE(ABORT, {})", literal(&format!("this client can't sync {what}")))
}
