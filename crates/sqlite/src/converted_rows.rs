//! Has a table's other triggers see a write as its [converting triggers](CONVERTING_TRIGGER) have completed it.
//!
//! Those fire first. The row is then read once, and the rest get it as their `NEW`. So that keeps its columns'
//! collations, and no later change of the row can show in it.

use crate::clients::CONVERTING_TRIGGER;
use crate::keeping::NewRow;
use crate::sys::*;

/// The states of one write's triggers. Any other is the first register of the rows that were read.
pub const UNCONVERTED: i32 = 0;
const CONVERTED: i32 = -1;

/// `rows` and the result are where `OLD` and then `NEW` lie, each a rowid and then the columns. An insert has
/// nothing in the place of `OLD`.
#[unsafe(export_name = "twRowFor")]
pub extern "C" fn row_for(
    parse: Parse,
    trigger: Trigger,
    table: Table,
    rows: i32,
    has_old: bool,
    state: &mut i32,
) -> i32 {
    if trigger.name().is_some_and(|it| it.starts_with(CONVERTING_TRIGGER)) {
        *state = CONVERTED;
        return rows;
    }
    if *state == CONVERTED {
        *state = read_again(parse, table, rows, has_old);
    }
    if *state == UNCONVERTED { rows } else { *state }
}

/// It works on a copy, since SQLite may keep a constant in its own registers from one row to the next.
fn read_again(parse: Parse, table: Table, rows: i32, has_old: bool) -> i32 {
    let (vdbe, width) = (parse.vdbe(), 1 + table.columns().len());
    let (copy, first) = (parse.new_registers(2 * width), if has_old { 0 } else { width });
    vdbe.add(OP_Copy, [rows + first, copy + first, 2 * width - first - 1]);
    read_into(NewRow { parse, table, rowid: copy + width });
    copy
}

/// Gives the registers of a row the values that it has in its table by now.
pub fn read_into(row @ NewRow { parse, table, rowid }: NewRow) {
    let (vdbe, register) = (parse.vdbe(), |column| row.register(column));
    let (cursor, gone, stored) = (parse.new_cursor(), parse.new_label(), parse.new_registers(1));
    parse.open_to_read(table, cursor);
    match table.primary_key().filter(|_| table.flags().has(TF_WithoutRowid)) {
        None => vdbe.add(OP_NotExists, [cursor, gone, rowid]),
        Some(index) => {
            let key = parse.new_registers(index.key_length());
            for (field, column) in index.key_columns() {
                vdbe.add(OP_Copy, [register(column), key + field]);
            }
            vdbe.add(OP_NotFound, [cursor, gone, key, index.key_length()])
        }
    };
    for column in (0..table.columns().len()).filter(|it| !table.is_rowid(*it)) {
        vdbe.read_column(table, cursor, column, stored);
        // A value that stays keeps its subtype.
        vdbe.jump_over(OP_Eq, [stored, 0, register(column)], || {
            vdbe.set_p5(SQLITE_NULLEQ);
            vdbe.add(OP_Copy, [stored, register(column)]);
        });
    }
    vdbe.place_label(gone);
    vdbe.add(OP_Close, [cursor]);
}
