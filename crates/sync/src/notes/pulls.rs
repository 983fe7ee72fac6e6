//! Has a file note each pull that replayed changes, since no request says what its pulls have brought.
//!
//! A pull sets the file's cursor twice. Before the replay, which is not recorded, it overwrites the
//! cursor that came with the pages. After the replay it is recorded, so a note follows the replayed
//! changes, in their transaction. Later pulls replay it with them.
//!
//! The replay has committed by then, and the client may fail in between. So the first setting also
//! records a note that leads the changes, which the second takes back. The app may also commit in
//! between, so that a batch ends before the following note. The leading one then stays.

use super::{UNSYNCED, looked_up, unsynced};
use crate::PAGE_BYTES;
use crate::layout::{column_digest, table_digest};
use crate::pushed::{Form, Verb};
use bytes::Bytes;
use rusqlite::{Connection, Result};
use tidewater_model::Value;
use tidewater_model::schema::{CREATE_SYNC_CURSORS, SYNC_CURSORS};
use tidewater_schema::sql::{literal, quote};

const PULLS: &str = "turso_tw_sync_pulls";
/// The same table, in the record of a leading note whose replay is over.
const PULLS_AFTERWARDS: &str = "turso_tw_sync_PULLS";
/// A file that can't push keeps this many notes, and the one that follows its last push.
const KEPT_NOTES: u32 = 64;
/// The tables in which the client records its changes.
pub const CLIENTS_TABLES: [&str; 2] = ["turso_cdc", "turso_cdc_version"];

/// A copy's first table, which so has its second page. Each pull writes in the table's one value which
/// columns it adds to that file, and in which tables it moves them.
pub const NEW_COLUMNS: &str = "turso_tw_sync_new_columns";
pub const NEW_COLUMNS_PAGE: u32 = 1;
pub const NEW_COLUMNS_BYTES: usize = 4000;
/// It stands there if the file took no notes before that pull.
pub const UNNOTED: &str = "(unnoted)";
const BLANK: &str = "~";
/// A row of [`PULLS`] in SQLite's record format: three integers of eight bytes, a text, and the number 1.
const LEADING_NOTE: &str = "unhex(printf('07060606%02x%02x09%016x%016x%016x', \
    128 + (13 + 2 * length(new_columns)) / 128, (13 + 2 * length(new_columns)) % 128, \
    generation, seen_generation, seen_change) || hex(new_columns))";

pub fn add_to_copy(copy: &Connection) -> Result<()> {
    let blank = BLANK.repeat(NEW_COLUMNS_BYTES);
    let begin = |seen: &str| {
        format!(
            "BEGIN INSERT INTO {PULLS} SELECT new.pull_gen, {seen}, rtrim(digests, '{BLANK}'), 0 \
             FROM {NEW_COLUMNS}; \
             INSERT INTO turso_cdc SELECT 1, 0, 0, 1, '{PULLS}', 0, NULL, {LEADING_NOTE}, NULL \
             FROM {PULLS} LIMIT 1; END"
        )
    };
    // The client would make its own two tables only after the first of these triggers is compiled.
    copy.execute_batch(&format!(
        "{CREATE_SYNC_CURSORS};
         CREATE TABLE turso_cdc (change_id INTEGER PRIMARY KEY AUTOINCREMENT, change_time INTEGER, \
           change_txn_id INTEGER, change_type INTEGER, table_name TEXT, id, before BLOB, after BLOB, \
           updates BLOB);
         CREATE TABLE turso_cdc_version (table_name TEXT PRIMARY KEY, version TEXT NOT NULL);
         INSERT INTO turso_cdc_version VALUES ('turso_cdc', 'v2');
         INSERT INTO {NEW_COLUMNS} VALUES ('{blank}');
         CREATE TABLE {PULLS}(generation, seen_generation, seen_change, new_columns, leads);
         CREATE TRIGGER {UNSYNCED}pulls_first AFTER INSERT ON {SYNC_CURSORS} {};
         CREATE TRIGGER {UNSYNCED}pulls_begin AFTER UPDATE ON {SYNC_CURSORS} \
           WHEN new.pull_gen != old.pull_gen {};
         CREATE TRIGGER {UNSYNCED}pulls_end BEFORE UPDATE ON {SYNC_CURSORS} \
           WHEN new.pull_gen = old.pull_gen AND EXISTS \
             (SELECT 1 FROM turso_cdc WHERE change_id > 0 \
               AND table_name NOT IN ('{PULLS}', '{SYNC_CURSORS}')) \
           BEGIN INSERT INTO {PULLS} SELECT * FROM {PULLS} LIMIT 1; END;
         CREATE TRIGGER {UNSYNCED}pulls_ended BEFORE UPDATE ON {SYNC_CURSORS} \
           WHEN new.pull_gen = old.pull_gen \
           BEGIN DELETE FROM turso_cdc WHERE change_id = 1 AND table_name = '{PULLS}'; \
           INSERT OR IGNORE INTO turso_cdc \
             SELECT 1, 0, 0, 1, '{PULLS_AFTERWARDS}', 0, NULL, {LEADING_NOTE}, NULL FROM {PULLS} \
             WHERE EXISTS (SELECT 1 FROM turso_cdc WHERE change_type = 2) LIMIT 1; END;
         CREATE TRIGGER {UNSYNCED}pulls_forget BEFORE INSERT ON {PULLS} \
           WHEN (SELECT new.generation < generation - {KEPT_NOTES} \
             AND new.generation != seen_generation + 1 FROM {PULLS} LIMIT 1) \
           BEGIN SELECT RAISE(IGNORE); END",
        begin("0, 0"),
        begin("old.pull_gen, old.change_id"),
    ))
}

/// A script for the triggers that fail a pull, and so leave the file as it was, sooner than let it replay
/// a change in a table whose columns it has moved. Only the file knows whether it has any.
pub fn refuse_shifts(table: &str) -> String {
    let why = literal(&format!(
        "columns of {table} have been dropped or moved, so this pull would put unpushed values in \
         the wrong places: open the file again and push first, with its former version in the URL \
         if it has one"
    ));
    String::from_iter(["INSERT", "UPDATE", "DELETE"].map(|event| {
        format!(
            "CREATE TRIGGER {} BEFORE {event} ON {} WHEN {} BEGIN SELECT RAISE(ABORT, {why}); END;",
            unsynced(&format!("pulls {event}"), table),
            quote(table),
            pull_says(&table_digest(table))
        )
    }))
}

/// SQL for whether a pull is replaying the file's changes, and has this word in [`NEW_COLUMNS`].
pub fn pull_says(word: &str) -> String {
    let note = format!("FROM turso_cdc WHERE change_id = 1 AND table_name = '{PULLS}'");
    looked_up(&format!("instr(hex(after), hex('{word}')) {note}"), "")
}

/// SQL for whether a pull is replaying the file's changes.
pub fn is_replaying() -> String {
    format!("EXISTS (SELECT 1 FROM turso_cdc WHERE change_id = 1 AND table_name = '{PULLS}')")
}

/// Fills in [`NEW_COLUMNS_PAGE`]. A copy by 0.4.0 has another table there, which stays as it is.
pub fn with_new_columns(page: Bytes, list: &str) -> Bytes {
    if !page.ends_with(BLANK.repeat(NEW_COLUMNS_BYTES).as_bytes()) {
        return page;
    }
    let mut page = page.to_vec();
    page[PAGE_BYTES - NEW_COLUMNS_BYTES..][..list.len()].copy_from_slice(list.as_bytes());
    page.into()
}

/// A pull that replayed changes.
pub struct Pulled<'a> {
    /// The one that it began.
    pub generation: i64,
    /// The last change of the generation before that its pages had. Later ones were replayed.
    pub had: i64,
    /// Whether they follow the note, and so have no known end.
    pub leads: bool,
    new_columns: &'a str,
}

impl<'a> Pulled<'a> {
    pub fn of(form: &Form, args: &'a [Value]) -> Option<Self> {
        use Value::{Integer, Text};
        (form.verb == Verb::Insert && form.table.eq_ignore_ascii_case(PULLS)).then_some(())?;
        let [Integer(generation), Integer(seen), Integer(change), Text(columns), leads] = args
        else {
            return None;
        };
        let had = if seen.checked_add(1) == Some(*generation) { *change } else { 0 };
        Some(Self {
            generation: *generation,
            had,
            leads: *leads == Integer(1),
            new_columns: str::from_utf8(columns).ok()?,
        })
    }

    pub fn brought(&self, table: &str, column: &str) -> bool {
        self.new_columns.contains(&column_digest(table, column))
    }
}
