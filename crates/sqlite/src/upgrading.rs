//! What an upgrade must keep as it renames and copies tables, and SQLite would not.

use crate::loading::{computed_columns, is_given, reads_subtypes};
use crate::needs::Needs;
use crate::sys::*;

/// The functions whose text is always JSON.
#[rustfmt::skip]
const JSON_BUILDERS: &[&str] = &[
    "json", "json_array", "json_array_insert", "json_insert", "json_object", "json_patch",
    "json_quote", "json_remove", "json_replace", "json_set", "->",
];

/// A full-text table has a hidden column of its own name, as in `docs MATCH 'pump'`. Where
/// `ALTER TABLE` doesn't test what it leaves, the views and triggers that use that column follow its
/// renaming. This gives its place there.
fn own_column(parse: Parse, table: Table) -> Option<i32> {
    let is_followed = parse.db().has_writable_schema() && table.kind() == TABTYP_VTAB;
    let (place, column) = table.column_named(table.name().filter(|_| is_followed)?)?;
    column.flags().has(COLFLAG_HIDDEN).then_some(place)
}

#[unsafe(export_name = "twRenameOwnColumn")]
extern "C" fn rename_own_column(parse: Parse, renaming: Renaming, expr: Expr) {
    if own_column(parse, renaming.table()) == Some(expr.place()) {
        renaming.add(parse, expr);
    }
}

#[unsafe(export_name = "twRenameListedColumn")]
extern "C" fn rename_listed_column(parse: Parse, renaming: Renaming, list: Option<IdList>) {
    if own_column(parse, renaming.table()).is_some() {
        renaming.add_listed(parse, list, renaming.table().name().unwrap_or_default());
    }
}

/// A stored column that is computed nests another's JSON, which it knows by a subtype that no stored
/// value has. So one that it reads, and that a copy gives, needs its subtype again. That may take
/// running its formula, which can fail now that the JSON in its row is plain text.
#[unsafe(export_name = "twAwaitSubtypes")]
extern "C" fn await_subtypes(parse: Parse, table: Table) {
    let db = parse.db();
    let wants_subtypes = |(place, column): (i32, Column)| {
        column.is_generated() && !is_given(parse, table, place) && reads_subtypes(db, table, column)
    };
    if !db.gives_stored() || !table.columns().numbered().any(wants_subtypes) {
        return;
    }
    let computed = computed_columns(parse, table).map(|(place, _)| place);
    let Some(needs) = Needs::of(db, table, computed, []) else { return };
    for (place, column) in table.columns().numbered() {
        if needs.contains(place) && is_given(parse, table, place) {
            column.flags_mut().insert(COLFLAG_NOTAVAIL);
        }
    }
}

/// Says whether the column was given, and is now ready in its register.
#[unsafe(export_name = "twTakeSubtype")]
extern "C" fn take_subtype(parse: Parse, table: Table, place: i32, register: i32) -> bool {
    let given = table.columns().get(place).filter(|_| is_given(parse, table, place));
    let Some(column) = given else { return false };
    let (v, subtype) = (parse.vdbe(), parse.new_registers(1));
    if table.default_or_formula(column).is_some_and(|it| it.is_call_of(JSON_BUILDERS)) {
        v.add(OP_Integer, [JSON_SUBTYPE, subtype]);
    } else {
        let computed = parse.new_registers(1);
        parse.code_generated(table, column, computed);
        v.add(OP_GetSubtype, [computed, subtype]);
    }
    v.add(OP_IsNull, [register, v.next_address() + 2]);
    v.add(OP_SetSubtype, [subtype, register]);
    column.flags_mut().remove(COLFLAG_NOTAVAIL);
    true
}
