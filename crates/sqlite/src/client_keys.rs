//! Resolves an older client's conflicts by the unique keys that its version declared. [`FORMER_KEY`]
//! and [`NEWER_KEY`] mark the indexes for which that differs from what is stored.

use crate::clients::{FORMER_KEY, NEWER_KEY};
use crate::keeping::{NewRow, replaces};
use crate::replacing::is_triggers_own_policy;
use crate::retyped::goes_by_newest;
use crate::sys::*;

/// Newer clients may have stored duplicates, so nothing may count on its being unique.
#[unsafe(export_name = "twTakeFormerKey")]
extern "C" fn take_former_key(index: Index) {
    if index.is_unique() && index.name().starts_with(FORMER_KEY) {
        index.set_former_key(true);
        index.on_conflict_mut().set(OE_None);
        index.set_unique_and_not_null(false);
    }
}

/// An index that a constraint makes has no `name`.
#[unsafe(export_name = "twTakeNewerKey")]
extern "C" fn take_newer_key(parse: Parse, index: Index, name: Option<Token>) {
    if !index.is_unique() || !parse.db().is_reading_schema() {
        return;
    }
    let is_marked = |it: &[u8]| it.strip_suffix(b"]").unwrap_or(it).ends_with(NEWER_KEY.as_bytes());
    if let Some(name) = name {
        index.set_newer_key(name.onwards().is_some_and(|rest| is_marked(rest.bytes())));
    } else if let Some(mark) = parse.constraint_name().filter(|it| is_marked(it.bytes())) {
        index.set_newer_key(true);
        mark.clear();
    }
}

/// Whether the index is a former key in which a write looks for conflicts. An update doesn't, as its
/// row may rightly have a twin by now. Nor does a trigger, which a newer version wrote.
#[unsafe(export_name = "twIsKeyHere")]
pub extern "C" fn is_key_here(
    parse: Parse,
    index: Index,
    is_update: bool,
    on_error: u8,
    is_upsert: bool,
) -> bool {
    let resolves = is_upsert || [OE_Update, OE_Ignore, OE_Replace].contains(&on_error);
    resolves && !is_update && index.is_former_key() && !goes_by_newest(parse)
}

/// Fails the statement if several rows have the key, as nothing says which one it means.
fn refuse_duplicates(parse: Parse, index: Index, cursor: i32, key: i32) {
    let (v, single) = (parse.vdbe(), parse.new_label());
    let seek = [cursor, single, key, index.key_length()];
    v.add(OP_NoConflict, seek);
    v.add(OP_SeekGE, seek);
    v.add(OP_Next, [cursor, v.next_address() + 2]);
    v.goto(single);
    v.add(OP_IdxGT, seek);
    parse.may_write_many_rows();
    parse.code_unique_failure(index);
    v.place_label(single);
}

/// A `REPLACE` looks for duplicates before any of its keys has deleted one.
#[unsafe(export_name = "twCheckFormerKeys")]
extern "C" fn check_former_keys(
    parse: Parse,
    table: Table,
    first_cursor: i32,
    rowid: i32,
    on_error: u8,
) {
    if on_error != OE_Replace {
        return;
    }
    let row = NewRow { parse, table, rowid };
    for (cursor, index) in (first_cursor..).zip(table.indexes()) {
        if is_key_here(parse, index, false, on_error, false) {
            let none = parse.new_label();
            row.apply_affinities();
            refuse_duplicates(parse, index, cursor, row.code_key(index, none));
            parse.vdbe().place_label(none);
        }
    }
}

/// Comes before a key is tested, and returns what to do about a conflict. A statement changes no row
/// that its own version's keys don't single out, nor does a trigger that inherits its `REPLACE`. An insert
/// jumps to `passed` for a newer key, since its own keys may yet take the row that is in the way.
#[unsafe(export_name = "twStartKeyCheck")]
extern "C" fn start_key_check(
    parse: Parse,
    index: Index,
    cursor: i32,
    key: i32,
    on_error: u8,
    is_update: bool,
    upsert: Option<Upsert>,
    passed: i32,
) -> u8 {
    if (on_error != OE_Replace && on_error != OE_Update) || is_triggers_own_policy(parse) {
        return on_error;
    }
    if index.is_former_key() && !goes_by_newest(parse) {
        refuse_duplicates(parse, index, cursor, key);
    }
    if !index.is_newer_key() || upsert.is_some_and(|it| !it.target().is_empty()) {
        return on_error;
    }
    parse.may_write_many_rows();
    if !is_update {
        parse.vdbe().goto(passed);
    }
    OE_Abort
}

/// Tests the keys that an insert may have jumped over.
#[unsafe(export_name = "twCheckNewerKeys")]
unsafe extern "C" fn check_newer_keys(
    parse: Parse,
    table: Table,
    first_cursor: i32,
    records: Field<i32>,
    on_error: u8,
    upsert: Option<Upsert>,
) {
    // SAFETY: SQLite has a register for each index's record, whose fields are in the next ones.
    let records = unsafe { Array::starting_at(records, table.indexes().count() as i32) };
    for ((place, record), index) in records.numbered().zip(table.indexes()) {
        let overwrites = upsert.is_some() || replaces(on_error, index.on_conflict());
        if overwrites && index.is_newer_key() && !is_triggers_own_policy(parse) {
            let (v, passed, record) = (parse.vdbe(), parse.new_label(), record.get());
            if index.condition().is_some() {
                v.add(OP_IsNull, [record, passed]);
            }
            v.add(OP_NoConflict, [first_cursor + place, passed, record + 1, index.key_length()]);
            parse.code_unique_failure(index);
            v.place_label(passed);
        }
    }
}
