//! A `REPLACE` keeps the columns that its writer doesn't know. Before the new row is checked, this
//! seeks the row that it will replace, by the very keys that SQLite is about to test.

use crate::client_keys::is_key_here;
use crate::sys::*;

/// Begins a name at the end of an insert's column list, and goes on with a column to keep.
const KEEP: &str = "__hidden__keep_";

/// The registers of a row that is being inserted: its rowid, and then its columns.
#[derive(Clone, Copy)]
pub struct NewRow {
    pub parse: Parse,
    pub table: Table,
    pub rowid: i32,
}

/// Whether a conflict ends in a replacement, given what the statement and the constraint say.
pub fn replaces(statement: u8, constraint: u8) -> bool {
    OE_Replace == if statement == OE_Default { constraint } else { statement }
}

/// How many names at the end of an insert's list are columns to keep.
#[unsafe(export_name = "twCountKept")]
extern "C" fn count_kept(list: IdList) -> i32 {
    // A copy of a trigger's list lacks the names that there was no memory for.
    let is_kept = |id: &Id| id.name().is_some_and(|name| name.starts_with(KEEP));
    list.ids().iter().rev().take_while(is_kept).count() as i32
}

/// A `REPLACE` gives a `NOT NULL` column its default for a `NULL`, and that may be part of a key.
#[unsafe(export_name = "twReplaceNulls")]
pub extern "C" fn replace_nulls(parse: Parse, table: Table, rowid: i32, on_error: u8) {
    for (place, column) in table.columns().numbered() {
        let is_replaced = || column.on_null() != OE_None && replaces(on_error, column.on_null());
        if column.has_default() && !table.is_rowid(place) && is_replaced() {
            let register = NewRow { parse, table, rowid }.register(place);
            let give_default = || parse.code(table.default_or_formula(column), register);
            parse.vdbe().jump_over(OP_NotNull, [register], give_default);
        }
    }
}

/// Fills the kept columns of the new row. If it replaces several rows, they come from the one that
/// has its primary key, and otherwise from the first that an index finds.
#[unsafe(export_name = "twKeep")]
unsafe extern "C" fn keep(
    parse: Parse,
    table: Table,
    list: Option<IdList>,
    count: i32,
    cursor: i32,
    first_index_cursor: i32,
    rowid: i32,
    gives_rowid: bool,
    on_error: u8,
) {
    let Some(list) = list.filter(|_| count > 0) else { return };
    if table.kind() != TABTYP_NORM || !replaces(on_error, OE_Replace) {
        return;
    }
    // SAFETY: the insert has hidden from SQLite as many names as `count_kept` found.
    let names = unsafe { list.ids_past_end(count) };
    let kept = || {
        let all = names.iter().filter_map(|id| table.column_named(id.name()?.strip_prefix(KEEP)?));
        all.filter(|(_, column)| !column.is_generated())
    };
    let (v, row) = (parse.vdbe(), NewRow { parse, table, rowid });
    let (found, done) = (parse.new_label(), parse.new_label());

    // SQLite works defaults out only once, and the last row may have overwritten them.
    for (place, column) in kept().filter(|(place, _)| !table.is_rowid(*place)) {
        parse.code(table.default_or_formula(column), row.register(place));
    }
    row.seek_replaced([cursor, first_index_cursor], gives_rowid, on_error, found);
    v.goto(done);

    v.place_label(found);
    for (place, _) in kept() {
        v.read_column(table, cursor, place, row.register(place));
    }
    row.code_generated();
    v.place_label(done);
}

impl NewRow {
    pub fn register(self, column: i32) -> i32 {
        match column == XN_ROWID || self.table.is_rowid(column) {
            true => self.rowid,
            false => self.rowid + 1 + self.table.storage_place(column),
        }
    }

    fn code_generated(self) {
        if self.table.flags().has(TF_HasGenerated) {
            self.parse.code_all_generated(self.table, self.rowid + 1);
        }
    }

    pub fn apply_affinities(self) {
        self.parse.vdbe().apply_affinities(self.table, self.rowid + 1);
    }

    /// Works out its key in an index, and returns the first register. Jumps if it has none.
    pub fn code_key(self, index: Index, if_none: i32) -> i32 {
        let parse = self.parse;
        let key = parse.new_registers(index.columns().count() as i32);
        parse.with_row_at(self.rowid + 1, || {
            if let Some(condition) = index.condition() {
                parse.code_jump_unless(condition, if_none);
            }
            for (field, column) in index.key_columns() {
                match column {
                    XN_EXPR => parse.code(index.expressions().expr(field), key + field),
                    _ => _ = parse.vdbe().add(OP_Copy, [self.register(column), key + field]),
                }
            }
        });
        key
    }

    /// Completes the row, and jumps with the table's cursor on the one that it will replace.
    pub fn seek_replaced(self, cursors: [i32; 2], gives_rowid: bool, on_error: u8, found: i32) {
        let ([cursor, first_index_cursor], v) = (cursors, self.parse.vdbe());
        self.code_generated();
        self.apply_affinities();
        let has_rowid = !self.table.flags().has(TF_WithoutRowid);
        if has_rowid && gives_rowid && replaces(on_error, self.table.on_rowid_conflict()) {
            v.jump_over(OP_NotExists, [cursor, 0, self.rowid], || v.goto(found));
        }
        self.seek_by_indexes(cursor, first_index_cursor, on_error, found);
    }

    /// Jumps with the table's cursor on the first row that an index would have it replace.
    fn seek_by_indexes(self, cursor: i32, first_index_cursor: i32, on_error: u8, found: i32) {
        let (parse, v) = (self.parse, self.parse.vdbe());
        for wants_primary in [true, false] {
            for (index_cursor, index) in (first_index_cursor..).zip(self.table.indexes()) {
                if index.is_primary_key() == wants_primary
                    && (index.is_unique() || is_key_here(parse, index, false, on_error, false))
                    && replaces(on_error, index.on_conflict())
                {
                    let none = parse.new_label();
                    self.seek_by(index, cursor, index_cursor, none);
                    v.goto(found);
                    v.place_label(none);
                }
            }
        }
    }

    /// Moves the table's cursor to the row that has its key in an index, or jumps.
    fn seek_by(self, index: Index, cursor: i32, index_cursor: i32, if_none: i32) {
        let (v, key) = (self.parse.vdbe(), self.code_key(index, if_none));
        v.add(OP_NoConflict, [index_cursor, if_none, key, index.key_length()]);
        if !self.table.flags().has(TF_WithoutRowid) {
            v.add(OP_IdxRowid, [index_cursor, key]);
            v.add(OP_NotExists, [cursor, if_none, key]);
        } else if let Some(primary) = self.table.primary_key().filter(|it| *it != index) {
            for (field, column) in primary.key_columns() {
                v.add(OP_Column, [index_cursor, index.field_of(column), key + field]);
            }
            v.add(OP_NotFound, [cursor, if_none, key, primary.key_length()]);
        }
    }
}
