//! The tables and triggers by which a client's file takes notes, and refuses what it could never push.

mod keys;
mod nulls;
mod rows;
mod unnoted;

use super::layout::{Column, Layout, UniqueKey, rows};
use super::upserts::{COLUMNS_PER_NOTE, digest_of_names};
use super::{CLASHES, Fate, NOTED_KEY_COLUMNS, Origin, PREFIX, TWICE, any, looked_up, unsynced};
use crate::Shape;
use rusqlite::{Connection, Result};
use std::collections::BTreeSet;
use std::iter::repeat;
use tidewater_model::schema::SYNC_CURSORS;
use tidewater_schema::sql::{commas, literal, quote, rowid_name};

/// Tables of notes start with a row at one of these rowids. A replay gives a note the next rowid above,
/// so `last_insert_rowid()` tells a trigger that its change is being replayed, and after which note.
const FIRST_CLASH: i64 = -(3 << 61);
/// Triggers put their own notes below this one, which tells those from the replayed.
const FIRST_ROW: i64 = -(2 << 61);
const MOST_CHANGES_AT_ONCE: i64 = 1 << 24;
const MOST_NOTES: i64 = 1 << 32;
const MOST_UNIQUE_KEYS: usize = 32;
/// A note has two columns for each of these, and SQLite allows 2,000.
const MOST_COLUMNS: usize = 999;

/// A view, so that no trigger need name a rowid. Earlier ones follow its first row.
const LAST_CLASH: &str = "turso_tw_sync_last_clash";
/// The same for the last note, if that is of [`Fate::Sets`].
const LAST_SETS: &str = "turso_tw_sync_last_sets";
/// It stays empty. An insert into it takes the note of a clash.
const CLASHING: &str = "turso_tw_sync_clashing";
/// The same for the note of a row's update, just after a clash, and for that of a column which it sets.
const UPDATING: &str = "turso_tw_sync_updating";
const SETTING: &str = "turso_tw_sync_setting";
/// The same for [`probe_policy`], with each of its defaults.
const PROBING: &str = "turso_tw_sync_probing";
const PROBING_DEFAULT: &str = "turso_tw_sync_probing_default";
/// For each table with no primary key, the least rowid that the client has given out since its pull.
const OWN_ROWS: &str = "turso_tw_sync_own_rows";
/// Such a trigger outlasts its table, and the client then names it as it refuses an `ALTER TABLE`.
const REPLAY: &str = "replay (sync between DROP TABLE and ALTER TABLE)";
/// The client's list of changes, and the values after the id of one that it neither pushes nor replays.
const CHANGES: &str =
    "turso_cdc(change_id, change_time, change_txn_id, change_type, table_name, id, after)";
const BLANK: &str = "0, 0, 1, 'sqlite_gap', 0, x'0200'";
/// The table that it names.
const GAP: &str = "sqlite_gap";
/// Those in that list that are not commits.
const RECORDS: &str = "FROM turso_cdc WHERE change_type != 2";
/// It ends a `WHERE`. Without a range, Turso 0.8 sorts the whole list in a correlated subquery.
const LAST: &str = "AND change_id <= 9223372036854775807 ORDER BY change_id DESC LIMIT 1";
/// `turso_version()` gives only the version that wrote the file.
const IS_BEFORE_0_8: &str = "(sqlite_source_id() < '2026-09')";

pub fn add_to_copy(copy: &Connection, shape: &Shape) -> Result<()> {
    if !shape.takes_notes {
        return copy.execute_batch(&format!("DROP TABLE {}", super::NEW_COLUMNS));
    }
    let tables = "SELECT name FROM sqlite_schema WHERE type = 'table' AND name NOT GLOB ?";
    let tables: Vec<String> = rows(copy, tables, "sqlite_*", |row| row.get(0))?;
    let columns = clash_columns("");
    copy.execute_batch(&format!(
        "BEGIN; CREATE TABLE {CLASHES}({columns});
         CREATE VIEW {LAST_CLASH} AS SELECT fate || name || k0 FROM {CLASHES} \
           WHERE fate IS NOT {0} ORDER BY rowid DESC LIMIT {MOST_UNIQUE_KEYS};
         CREATE VIEW {LAST_SETS} AS SELECT CASE fate WHEN {0} THEN k0 END \
           FROM {CLASHES} ORDER BY rowid DESC LIMIT 1;
         CREATE TABLE {OWN_ROWS}(name, least);
         CREATE TABLE {TWICE}(reads, rowid, _rowid_, oid);
         INSERT INTO {TWICE}(reads) VALUES (1), (0);
         INSERT INTO {CLASHES}(rowid) VALUES ({FIRST_CLASH})",
        Fate::Sets as u8
    ))?;
    copy.execute_batch(&(take_clashes() + &take_upserts()))?;
    for (name, default) in [(PROBING, "IGNORE"), (PROBING_DEFAULT, "REPLACE")] {
        copy.execute_batch(&relay(name, "blank", &probe_policy(default)))?;
    }
    tables.iter().try_for_each(|table| add_to_table(copy, shape, table))?;
    super::pulls::add_to_copy(copy)?;
    copy.execute_batch(&(nulls::add_to_copy() + &unnoted::add_to_copy()))?;
    Origin::write(copy, shape)?;
    copy.execute_batch("COMMIT")
}

pub fn add_to_new_table(copy: &Connection, shape: &Shape, name: &str) -> Result<()> {
    if !shape.takes_notes {
        return Ok(());
    }
    add_to_table(copy, shape, name).and_then(|()| Origin::write(copy, shape))
}

fn add_to_table(copy: &Connection, shape: &Shape, name: &str) -> Result<()> {
    if name == SYNC_CURSORS || name.starts_with(PREFIX) {
        return Ok(());
    }
    copy.execute_batch(&super::pulls::refuse_shifts(name))?;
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
        _ => table.note_keys(is_of_app) + &table.refuse_lossy_replays(),
    };
    let values = if is_of_app {
        table.refuse_infinity() + &table.refuse_defaulting()
    } else {
        String::new()
    };
    let remade = if shape.has_followers(name) { table.refuse_remaking() } else { String::new() };
    // The last to be made runs first.
    let displaced = table.delete_displaced_by_default() + &table.delete_displaced(is_of_app);
    let scripts = [table.note_clashes(), by_key, displaced, values, remade];
    copy.execute_batch(&(scripts.concat() + &table.record_renamings()))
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
        let name = unsynced(purpose, self.name);
        format!("CREATE TRIGGER {name} {event} ON {on} WHEN {when} BEGIN {body}; END;")
    }

    /// A trigger that inserts into a [`relay`]. Outside a transaction that records a commit too, which a
    /// second trigger removes if `has_noted`.
    fn relaying(
        &self,
        purpose: &str,
        event: &str,
        [when, has_noted]: [&str; 2],
        insert: &str,
    ) -> String {
        let last = looked_up("change_type FROM turso_cdc WHERE 1", LAST);
        let is_parted = format!("{has_noted} AND {last} = 2");
        self.trigger(&format!("join {purpose}"), event, &self.quoted, &is_parted, &join_notes())
            + &self.trigger(purpose, event, &self.quoted, when, insert)
    }

    /// The client records a column's renaming once for each trigger whose text that changes, and so not
    /// at all if there is none. This is the table's only one that isn't [`unsynced`]. It is spelt as the
    /// client would spell it, so that a renaming in another table leaves it as it is.
    fn record_renamings(&self) -> String {
        format!(
            "CREATE TRIGGER {} AFTER UPDATE OF {} ON {} WHEN 0 BEGIN SELECT 1; END;",
            quote(&format!("{PREFIX}columns: {}", self.name)),
            commas(self.layout.columns.iter().map(|it| quote(&it.name))),
            self.quoted
        )
    }

    fn key(&self) -> impl Iterator<Item = String> {
        let key = &self.layout.primary_key;
        key.iter().map(|it| quote(it)).chain(key.is_empty().then(|| self.rowid.into()))
    }

    /// A `REPLACE` is pushed just as a delete and an insert are, and so is an upsert that was replayed.
    fn note_clashes(&self) -> String {
        let (table, name) = (&self.quoted, literal(self.name));
        let key = |read: &dyn Fn(String) -> String| {
            commas(self.key().map(read).chain(repeat("NULL".into())).take(NOTED_KEY_COLUMNS))
        };
        let Layout { unique_keys, computed_clashes, .. } = &self.layout;
        // With no primary key, a push is refused for a delete that no note explains.
        let replaces =
            |key| self.layout.primary_key.is_empty() && self.layout.replacing_keys.contains(key);
        let plain = clash_tests(unique_keys, |it| of_row("new", it));
        let plain = plain.zip(unique_keys.iter().map(replaces));
        let tests =
            Vec::from_iter(plain.chain(computed_clashes.iter().map(|it| (it.clone(), false))));
        if tests.is_empty() {
            return String::new();
        }
        let when = exists(tests.iter().map(|it| format!("FROM {table} WHERE {}", it.0)));
        let clashes = tests.iter().map(|(test, replaces)| {
            let read = |it: String| looked_up(&format!("{it} FROM {table} WHERE {test}"), "");
            format!("SELECT {}, {}, {}", read(name.clone()), key(&read), u8::from(*replaces))
        });
        let body =
            format!("INSERT INTO {CLASHING} {}", Vec::from_iter(clashes).join(" UNION ALL "));
        let clash = self.relaying("clash", "BEFORE INSERT", [&when, &when], &body);
        // With no key, the notes of rows say the rest.
        let Some(first) = self.layout.primary_key.first() else { return clash };
        let old = key(&|it| format!("old.{it}"));
        let note =
            |into: &str, fate: &str| format!("INSERT INTO {into} VALUES ({name}, {old}, {fate})");
        let [upserted, apart] = [Fate::Upserted, Fate::Apart].map(|it| (it as u8).to_string());
        let (is_open, is_replayed) = (self.is_open_clash(first), follows_replayed(FIRST_CLASH));
        let is_noted = format!("{} AND ({is_open} OR NOT {is_replayed})", follows_clash());
        let update =
            note(UPDATING, &format!("CASE WHEN {is_open} THEN {upserted} ELSE {apart} END"));
        let is_fresh = format!("NOT {is_replayed} AND {}", follows_clash());
        clash
            + &self.relaying("upsert", "BEFORE UPDATE", [&is_noted, &follows_clash()], &update)
            + &self.note_set_columns(first)
            + &self.trigger(
                "no clash",
                "BEFORE DELETE",
                table,
                &is_fresh,
                &take_notes(&note(CLASHES, &apart)),
            )
    }

    /// An upsert is pushed as if it had set every column. `key` is the first of the primary key's.
    fn note_set_columns(&self, key: &str) -> String {
        let Layout { columns, primary_key, .. } = &self.layout;
        let (count, digest) = (columns.len(), digest_of_names(columns.iter().map(|it| &it.name)));
        let others = columns.iter().enumerate().filter(|it| !primary_key.contains(&it.1.name));
        let places = others.map(|(place, it)| (place, quote(&it.name)));
        // The last is for an upsert that sets only the key.
        String::from_iter(places.chain([(count, commas(self.key()))]).map(|(place, names)| {
            let (group, bit) = (place / COLUMNS_PER_NOTE, 1u64 << (place % COLUMNS_PER_NOTE));
            let bits = ((group as u64) << COLUMNS_PER_NOTE) | bit;
            let note = format!("INSERT INTO {SETTING} VALUES ({bits}, {count}, {digest})");
            let (purpose, event) = (format!("sets {place}"), format!("BEFORE UPDATE OF {names}"));
            let when = format!("{} AND {}", follows_clash(), self.is_open_clash(key));
            self.trigger(&purpose, &event, &self.quoted, &when, &note)
        }))
    }

    /// Whether the last thing recorded is an open clash with the old row, whose key starts with `key`.
    fn has_just_clashed(&self, key: &str) -> String {
        format!("({} AND {})", self.is_of_old_row(key, 0), follows_clash())
    }

    /// An insert may clash with another row for each unique key, and then update any of them.
    fn is_open_clash(&self, key: &str) -> String {
        let Layout { unique_keys, computed_clashes, .. } = &self.layout;
        let notes = (unique_keys.len() + computed_clashes.len()).min(MOST_UNIQUE_KEYS);
        let is_among = any((0..notes).map(|it| self.is_of_old_row(key, it)));
        if notes == 1 {
            return is_among;
        }
        format!("((SELECT * FROM {LAST_CLASH}) LIKE '{}%' AND {is_among})", Fate::Open as u8)
    }

    /// Whether the note of a clash that has `later` ones after it is open, and of the old row.
    fn is_of_old_row(&self, key: &str, later: usize) -> String {
        let (key, name, open) = (quote(key), literal(self.name), Fate::Open as u8);
        let skip = if later == 0 { String::new() } else { format!(" LIMIT 1 OFFSET {later}") };
        format!("(SELECT * FROM {LAST_CLASH}{skip}) IS ({open} || {name} || old.{key})")
    }

    /// For each unique key, a `FROM` with the other row that has an update's new values in it.
    fn rows_in_the_way(&self, value: fn(&str, &str) -> String) -> impl Iterator<Item = String> {
        self.rows_in_the_way_of(&self.layout.unique_keys, value)
    }

    fn rows_in_the_way_of(
        &self,
        keys: &[UniqueKey],
        value: fn(&str, &str) -> String,
    ) -> impl Iterator<Item = String> {
        let tests = |row: &'static str| clash_tests(keys, move |it| value(row, it));
        tests("new").zip(tests("old")).map(|(test, is_old)| {
            format!("FROM {} WHERE {test} AND ({is_old}) IS NOT 1", self.quoted)
        })
    }

    /// The client records nothing of the rows that an `UPDATE OR REPLACE` displaces, so this deletes
    /// them first.
    fn delete_displaced(&self, is_of_app: bool) -> String {
        let Self { name, quoted: table, layout, .. } = self;
        let columns = BTreeSet::from_iter(layout.unique_keys.iter().flatten().map(|it| &*it.0));
        if columns.len() == usize::from(layout.key_is_rowid) {
            return String::new();
        }
        let event = format!("BEFORE UPDATE OF {}", commas(columns.iter().map(|it| quote(it))));
        // A relay that named a table would outlast it if the client drops it, and fail its `ALTER TABLE`.
        if !is_of_app {
            return self.probe_and_displace(PROBING, &event, "1", &layout.unique_keys);
        }
        let when = exists(self.rows_in_the_way(of_row));
        let pairs = |value: fn(&str, &str) -> String| {
            commas(columns.iter().flat_map(|it| [value("old", it), value("new", it)]))
        };
        let displacing = format!("{PREFIX}displacing_{name}");
        let insert = format!("INSERT INTO {} VALUES ({})", quote(&displacing), pairs(of_row));
        let rows = self.rows_in_the_way(|row, it| format!("new.{}", noted(row, it)));
        let deletes = rows.map(|it| format!("; DELETE {it} AND last_insert_rowid() > 0"));
        let body = probe_policy("IGNORE") + &String::from_iter(deletes);
        relay(&displacing, &pairs(noted), &body)
            + &self.trigger("displace", &event, table, &when, &insert)
    }

    /// The same for a constraint's own `ON CONFLICT REPLACE`. With no primary key, an update that meets a
    /// row in its way would take no note.
    fn delete_displaced_by_default(&self) -> String {
        let Layout { primary_key, replacing_keys, .. } = &self.layout;
        if replacing_keys.is_empty() || !primary_key.is_empty() {
            return String::new();
        }
        // An update that follows a replayed note is passed over.
        let is_fresh = format!("NOT {}", follows_replayed(FIRST_ROW));
        self.probe_and_displace(PROBING_DEFAULT, "BEFORE UPDATE", &is_fresh, replacing_keys)
    }

    /// The deletes have a trigger to themselves, which doesn't run for an update that a key will fail.
    fn probe_and_displace(
        &self,
        probe: &str,
        event: &str,
        when: &str,
        keys: &[UniqueKey],
    ) -> String {
        let rows = || self.rows_in_the_way_of(keys, of_row);
        let when = format!("{when} AND {}", exists(rows()));
        let replaces = format!("{when} AND {} IS '{GAP}'", last_record());
        let deletes = Vec::from_iter(rows().map(|it| format!("DELETE {it}"))).join("; ");
        let insert = format!("INSERT INTO {probe} VALUES (NULL)");
        self.trigger(&format!("after {probe}"), event, &self.quoted, &replaces, &deletes)
            + &self.trigger(probe, event, &self.quoted, &when, &insert)
    }

    /// The client can't read its own record of such an update, even if the value stays, and never syncs
    /// again. It can read that of an upsert, which has just noted a clash, and is how it replays inserts.
    fn refuse_setting(&self, key: &str) -> String {
        let column = quote(key);
        let when =
            format!("new.{column} IS NOT old.{column} OR NOT {}", self.has_just_clashed(key));
        let refusal = refusal(&format!(
            "an update that sets {}.{key}, an INTEGER PRIMARY KEY: leave that column out, or \
             change it at the server",
            self.name
        ));
        let event = format!("BEFORE UPDATE OF {column}");
        self.trigger("key", &event, &self.quoted, &when, &refusal)
    }

    /// `UPDATE OR REPLACE` stores the default for such a NULL, but beside any of these triggers the client
    /// records the NULL.
    fn refuse_defaulting(&self) -> String {
        let columns = self.layout.columns.iter().zip(0..);
        let columns = columns.filter(|(it, _)| it.is_required && it.default.is_some());
        String::from_iter(columns.map(|(Column { name, .. }, place)| {
            let refusal = refusal(&format!(
                "an UPDATE OR REPLACE that sets {}.{name} to NULL: set its default instead",
                self.name
            ));
            let body = format!(
                "INSERT INTO {PROBING} VALUES (NULL); {refusal} WHERE {} IS '{GAP}'",
                last_record()
            );
            let event = format!("BEFORE UPDATE OF {}", quote(name));
            let when = format!("new.{} IS NULL", quote(name));
            self.trigger(&format!("default {place}"), &event, &self.quoted, &when, &body)
        }))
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
}

/// For each key, whether a row has in it what `other` gives for each column.
fn clash_tests(
    keys: &[UniqueKey],
    other: impl Fn(&str) -> String + Copy,
) -> impl Iterator<Item = String> {
    let test = move |(name, collation): &(String, String)| match collation.as_str() {
        "BINARY" => format!("{} = {}", quote(name), other(name)),
        _ => format!("{} = {} COLLATE {collation}", quote(name), other(name)),
    };
    keys.iter().map(move |key| Vec::from_iter(key.iter().map(test)).join(" AND "))
}

/// A table that stays empty, and an insert into which runs `body`.
///
/// Turso 0.7 keeps a trigger's cursors open unless it ends with `RAISE(IGNORE)`. If the statement then
/// fails with one of them on a new page, the client aborts. So a table's triggers write through these.
fn relay(name: &str, columns: &str, body: &str) -> String {
    let (trigger, table) = (unsynced("relay", name), quote(name));
    format!(
        "CREATE TABLE {table}({columns});
         CREATE TRIGGER {trigger} BEFORE INSERT ON {table} BEGIN {body}; SELECT RAISE(IGNORE); END;"
    )
}

/// It ends with a blank change under a policy of `REPLACE`, and else with a note. A trigger's insert
/// inherits its statement's policy, or else has the `default`.
fn probe_policy(default: &str) -> String {
    format!(
        "{}; INSERT INTO {CLASHES}(name) VALUES (NULL); \
         INSERT OR {default} INTO {CLASHES}(rowid) VALUES (last_insert_rowid()); \
         INSERT INTO {CHANGES} SELECT NULL, {BLANK} WHERE changes()",
        gap()
    )
}

/// These notes follow another, and so a gap.
fn take_upserts() -> String {
    let update =
        format!("INSERT INTO {CLASHES} VALUES ({}); {}", clash_columns("new."), join_notes());
    let last = format!("(SELECT * FROM {LAST_SETS})");
    // It takes the place of its group's note so far, as each is a long statement in a push.
    let set = format!(
        "DELETE FROM turso_cdc WHERE change_id = (SELECT change_id {RECORDS} {LAST}) \
         AND ({last} >> {COLUMNS_PER_NOTE}) = (new.bits >> {COLUMNS_PER_NOTE}); \
         INSERT INTO {CLASHES}(k0, k1, k2, fate) \
         VALUES (iif(changes(), {last}, 0) | new.bits, new.among, new.digest, {})",
        Fate::Sets as u8
    );
    relay(UPDATING, &clash_columns(""), &update) + &relay(SETTING, "bits, among, digest", &set)
}

/// Those of [`CLASHES`], each after a prefix.
fn clash_columns(row: &str) -> String {
    let key = commas((0..NOTED_KEY_COLUMNS).map(|it| format!("{row}k{it}")));
    format!("{row}name, {key}, {row}fate")
}

fn take_clashes() -> String {
    let key = |row: &str| commas((0..NOTED_KEY_COLUMNS).map(|it| format!("{row}k{it}")));
    // A trigger's insert inherits a policy of `REPLACE`, and only under it does the second one count.
    let note = take_notes(&format!(
        "{}; INSERT OR IGNORE INTO {CHANGES} VALUES (last_insert_rowid(), {BLANK}); \
         INSERT INTO {CLASHES} \
         VALUES (new.name, {}, CASE WHEN changes() OR new.replaces THEN {} ELSE {} END)",
        blank_change("NULL"),
        key("new."),
        Fate::Replaced as u8,
        Fate::Open as u8
    ));
    let body = format!("SELECT RAISE(IGNORE) WHERE new.name IS NULL; {note}");
    relay(CLASHING, &format!("name, {}, replaces", key("")), &body)
}

fn take_notes(inserts: &str) -> String {
    format!("{}; {inserts}; {}", gap(), join_notes())
}

/// Outside a transaction, the client records a commit after each of a trigger's inserts, and may end a
/// batch of its push there. This removes those since the last gap, so that a note travels with its change.
fn join_notes() -> String {
    format!(
        "{}; DELETE FROM turso_cdc WHERE {} AND (change_type = 2 OR change_id = last_insert_rowid())",
        blank_change("NULL"),
        follows_gap()
    )
}

/// Just after a [`blank_change`], whether a record has come since the last gap.
fn follows_gap() -> String {
    format!("change_id > last_insert_rowid() - {}", MOST_CHANGES_AT_ONCE / 2)
}

/// Has an update or a delete be neither pushed nor replayed.
fn unrecorded(update: &str) -> String {
    let first = blank_change("NULL");
    format!("{first}; {update}; DELETE FROM turso_cdc WHERE change_id >= last_insert_rowid()")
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
    any(rows.map(|it| format!("({} IS 1)", looked_up(&format!("1 {it}"), ""))))
}

fn follows_clash() -> String {
    format!("{} IS '{CLASHES}'", last_record())
}

/// The table of the client's last record.
fn last_record() -> String {
    looked_up(&format!("table_name {RECORDS}"), LAST)
}

fn follows_replayed(first_note: i64) -> String {
    format!("(last_insert_rowid() BETWEEN {first_note} AND {})", first_note + MOST_NOTES)
}

/// A column of a trigger's `old` or `new`.
fn of_row(row: &str, column: &str) -> String {
    format!("{row}.{}", quote(column))
}

fn noted(kind: &str, column: &str) -> String {
    quote(&format!("{kind}{column}"))
}

fn refusal(what: &str) -> String {
    format!("SELECT RAISE(ABORT, {})", literal(&format!("this client can't sync {what}")))
}
