//! An index holds a retyped column's values as they were written, in the order of their views by the
//! newest type. So it is the index that the newest version would have, and `UNIQUE`, upserts and
//! foreign keys follow.

use super::views::code_view;
use super::{By, is_retyped};
use crate::sys::*;

/// The sort flag that has a key's field compared by this affinity.
pub fn sort_flag(affinity: u8) -> u8 {
    match affinity {
        SQLITE_AFF_TEXT => TW_KEY_AS_TEXT,
        SQLITE_AFF_NUMERIC => TW_KEY_AS_NUMBER,
        _ => 0,
    }
}

pub fn convert_field(key: KeyInfo, field: i32, affinity: u8) {
    if let (Some(first), Some(own)) = (key.sort_flags().get(0), key.sort_flags().get(field)) {
        own.insert(sort_flag(affinity));
        first.insert(TW_KEY_CONVERTS);
    }
}

#[unsafe(export_name = "twMarkKey")]
extern "C" fn mark_key(key: KeyInfo, index: Index) {
    for (field, place) in index.columns().filter(|(_, place)| *place >= 0) {
        let affinity = index.table().columns().get(place).map_or(0, Column::key_as);
        if affinity >= SQLITE_AFF_TEXT {
            convert_field(key, field, affinity);
        }
    }
}

/// Stands in for `sqlite3VdbeRecordCompare`, for a key that converts.
#[unsafe(export_name = "twCompareKeys")]
unsafe extern "C" fn compare_keys(length: i32, record: Record, probe: Probe) -> i32 {
    // SAFETY: SQLite is comparing them.
    match unsafe { probe.compare(record, length as u32, convert) } {
        Ok(0) => {
            probe.has_met_equal_mut().set(true);
            probe.order_if_equal().into()
        }
        Ok(order) => order,
        Err(code) => {
            probe.fail(code);
            0
        }
    }
}

/// Both flags together make numbers, and then text of the infinite ones.
#[inline(always)]
fn convert(field: &KeyValue, sort_flags: u8) -> Result<(), u8> {
    let as_number = sort_flags.has(TW_KEY_AS_NUMBER);
    if as_number {
        field.make_number()?;
    }
    let is_infinite = || field.value().real().is_some_and(|it| !it.is_finite());
    if sort_flags.has(TW_KEY_AS_TEXT) && (!as_number || is_infinite()) {
        field.make_text();
    }
    Ok(())
}

/// Jumps to `own` if the primary key at `key` is that of the row being updated. Two keys may differ
/// as written and be one, as '7' and 7 are, or the other way round, as 7 and 7.0 are for text.
#[unsafe(export_name = "twJumpIfOwnKey")]
extern "C" fn jump_if_own_key(parse: Parse, primary: Index, key: i32, old_row: i32, own: i32) {
    let (v, table, count) = (parse.vdbe(), primary.table(), primary.key_length());
    let pairs = parse.new_registers(2 * count);
    for (field, place) in primary.key_columns() {
        let affinity = table.columns().get(place).map_or(0, Column::key_as);
        let sides = [key + field, old_row + 1 + table.storage_place(place)];
        for (copy, side) in (pairs + 2 * field..).zip(sides) {
            v.add(OP_Copy, [side, copy]);
            if affinity != 0 {
                code_view(v, copy, affinity);
            }
        }
    }
    let other = v.next_address() + count;
    for (field, collation) in primary.key_collations().numbered() {
        let (op, to) = if field == count - 1 { (OP_Eq, own) } else { (OP_Ne, other) };
        parse.code_comparison(op, [pairs + 2 * field, to, pairs + 2 * field + 1], collation.get());
        v.set_p5(SQLITE_NOTNULL);
    }
}

/// A child looks for its parent by its newest type, since that is how a parent looks for its children.
#[unsafe(export_name = "twConvertChild")]
extern "C" fn convert_child(v: Vdbe, column: Column, register: i32) {
    let affinity = By::Newest.type_of(column);
    if is_retyped(column) && affinity > SQLITE_AFF_BLOB {
        code_view(v, register, affinity);
    }
}
