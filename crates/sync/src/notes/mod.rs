//! Has Turso's clients say what their pushes leave out.
//!
//! Such a client pushes each changed row as a statement of its own making, which may lack the row's old
//! key, or name it by a rowid that means another row at the home. But it runs its file's triggers, and
//! pushes their writes too. So a copy has [`triggers`] that write the missing facts to tables of *notes*,
//! and [`mend`] uses those to correct a push. No note reaches the home.
//!
//! A pull replays unpushed changes, notes included, on the new pages. If that fails, the client is left
//! broken, so no trigger may refuse a change that it has let through before.

mod changes;
mod departures;
mod keyless;
mod keys;
mod layout;
mod origin;
mod placed;
mod pulls;
mod replaces;
mod triggers;
mod upserts;

pub use changes::{explain, refusal, refused};
pub use departures::Departures;
pub use keys::{extra_updates, has_key};
pub use origin::Origin;
pub use placed::Placed;
pub use pulls::{
    CLIENTS_TABLES, NEW_COLUMNS, NEW_COLUMNS_BYTES, NEW_COLUMNS_PAGE, Pulled, UNNOTED,
    with_new_columns,
};
pub use triggers::{add_to_copy, add_to_new_table};

use crate::Pusher;
use crate::pushed::Form;
use changes::Changes;
use tidewater_model::Value;
use tidewater_model::sql::{Statement, Step};
use tidewater_schema::sql::quote;
use tidewater_transfer::SYNC_NOTES;

/// Every name that this module gives starts with one of these two.
const PREFIX: &str = SYNC_NOTES[0];
const UNSYNCED: &str = SYNC_NOTES[1];
/// Before an insert, for each row that has one of its unique keys: the table, the start of that
/// row's primary key, or else its rowid, and its [`Fate`].
const CLASHES: &str = "turso_tw_sync_clashes";
const NOTED_KEY_COLUMNS: usize = 4;
/// With a table's name. After a change of primary key, the old and new values of the key's columns,
/// and in an app's table of the others.
const KEYS: &str = "turso_tw_sync_keys_";
/// With the name of a table that has no primary key. Before an update or a delete: the rowid, the two
/// flags below, and each column's old and new values.
const ROWS: &str = "turso_tw_sync_rows_";
const DELETES: i64 = 1;
/// The client may have inserted the row, which then has any rowid at the home.
const IS_OWN: i64 = 2;

/// Its column `reads` has 1 and then 0. The others have the names of a rowid.
const TWICE: &str = "turso_tw_sync_twice";

/// A note's columns are named by one of these and the table's column.
const OLD: &str = "old ";
const NEW: &str = "new ";
/// In place of [`OLD`], for a column that the row need not be found by, as one that triggers set.
const UNSURE: &str = "was ";
/// In place of [`OLD`], for a column with a foreign key that has an action.
const REFERS: &str = "ref ";

/// What becomes of the row in a note of [`CLASHES`].
#[derive(Clone, Copy, PartialEq)]
enum Fate {
    /// Nothing so far: the insert may be ignored.
    Open,
    Replaced,
    Upserted,
    /// A later statement updates or deletes it, so no earlier note is about that change.
    Apart,
    /// The upsert whose note follows sets columns. In place of a key, this has a bit for each,
    /// and the number and a digest of the table's columns.
    Sets,
}

/// The name of a trigger of which the client neither pushes nor replays any change.
fn unsynced(purpose: &str, table: &str) -> String {
    quote(&format!("{UNSYNCED}{purpose}: {table}"))
}

/// The same for a view, whose name the client doesn't always quote.
fn unsynced_view(purpose: &str, table: &str) -> String {
    format!("{UNSYNCED}{purpose}_{:x}", crate::digest(table.as_bytes()))
}

/// A trigger's subquery, from its value to the end of its `WHERE`, and the `rest`.
///
/// Turso 0.7 aborts its app if a statement fails while a trigger's cursor is on a page that the statement
/// began. So the subquery runs again and reads nothing, which leaves it a new cursor.
fn looked_up(query: &str, rest: &str) -> String {
    format!("(SELECT max((SELECT {query} AND {TWICE}.reads {rest})) FROM {TWICE})")
}

pub fn is_note(form: &Form) -> bool {
    form.table.starts_with(PREFIX)
}

pub fn is_note_of_key(form: &Form) -> bool {
    form.table.starts_with(KEYS)
}

/// Whether it is a note that stands for no change by itself.
pub fn only_explains(form: &Form, args: &[Value]) -> bool {
    let is_of_row = form.table.starts_with(ROWS) && args.first() != Some(&Value::Null);
    is_note(form) && !is_of_row && !is_note_of_key(form)
}

/// Each step keeps its place, and one that is not to run is left with no text. It gives further
/// statements in order, each with the place of the step that it must directly follow.
pub fn mend(steps: &mut [Step], file: &Pusher) -> Vec<(usize, Statement)> {
    // The client sends the renaming of a column again for each view that has it.
    for same in steps.chunk_by_mut(|one, other| one.statement.sql == other.statement.sql) {
        if same[0]
            .statement
            .sql
            .trim_start()
            .get(..5)
            .is_some_and(|it| it.eq_ignore_ascii_case("ALTER"))
        {
            same[1..].iter_mut().for_each(|repeat| repeat.statement.sql.clear());
        }
    }
    let (mut start, mut added, placed) = (0, Vec::new(), file.placed.as_ref());
    // A table that the client makes in a dropped one's place takes no notes.
    for steps in steps.split_mut(|it| it.statement.sql.starts_with("DROP table ")) {
        let mut changes = Changes::new(steps, start);
        start += changes.places().end + 1;
        changes.take_extra_updates();
        let departed = departures::Departed::new(&file.departures, &changes);
        keys::mend_upserts(&mut changes);
        replaces::mend(&mut changes);
        keys::mend(&mut changes);
        keyless::mend(&mut changes, &departed, placed);
        for at in changes.places() {
            if changes.is_note(at) {
                changes.take(at);
            }
        }
        keys::match_nulls(&mut changes);
        placed.inspect(|it| it.record_inserts(&mut changes));
        added.append(&mut changes.added);
    }
    placed.inspect(|it| it.bound(&mut added));
    added
}

/// How to find a row of a table with no primary key. Rows with equal values are as good as each other.
struct Likeness<'a> {
    table: &'a str,
    rowid: &'a str,
    /// Each column, SQL for the value that it had, and whether that is [`UNSURE`].
    values: Vec<(&'a str, String, bool)>,
}

impl Likeness<'_> {
    /// SQL for whether the row with this prefix has those values.
    fn test(&self, row: &str, with_unsure: bool) -> String {
        let values = self.values.iter().filter(|it| with_unsure || !it.2);
        all(values.map(|(name, value, _)| is_exactly(&format!("{row}{}", quote(name)), value)))
    }

    /// SQL for the rowid of such a row, which is `likely` if that will do, or else for `otherwise`.
    fn find(&self, likely: &str, otherwise: &str) -> String {
        let (table, rowid) = (quote(self.table), self.rowid);
        let mut tries = Vec::from([true, false].map(|with_unsure| {
            let select =
                format!("SELECT r.{rowid} FROM {table} r WHERE {}", self.test("r.", with_unsure));
            format!("({select} AND r.{rowid} = {likely}), ({select} ORDER BY 1 DESC LIMIT 1)")
        }));
        tries.dedup();
        format!("coalesce({}, {otherwise})", tries.join(", "))
    }
}

/// The first test lets an index of any collation serve.
fn is_exactly(column: &str, value: &str) -> String {
    format!("({column} IS {value} AND {column} IS {value} COLLATE BINARY)")
}

fn all(tests: impl IntoIterator<Item = String>) -> String {
    joined(&Vec::from_iter(tests), "AND", "1")
}

fn any(tests: impl IntoIterator<Item = String>) -> String {
    joined(&Vec::from_iter(tests), "OR", "0")
}

/// In halves, since the depth of an expression is limited.
fn joined(tests: &[String], operator: &str, if_none: &str) -> String {
    match tests {
        [] => if_none.into(),
        [only] => only.clone(),
        _ => {
            let (left, right) = tests.split_at(tests.len() / 2);
            let [left, right] = [left, right].map(|half| joined(half, operator, if_none));
            format!("({left} {operator} {right})")
        }
    }
}
