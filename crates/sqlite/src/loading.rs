//! Rows that one connection has stored must load into another, whatever their schema would make of
//! them by now. So a connection that is loading runs no more of the schema than its b-trees need,
//! and no connection stores what only its own settings would compute.

use crate::needs::{Needs, stored_columns};
use crate::sys::*;

fn takes_stored(db: Db) -> bool {
    db.is_loading() || db.gives_stored()
}

/// A load's `INSERT` may name a stored generated column, which then takes the value as given.
#[unsafe(export_name = "twIsGiven")]
pub extern "C" fn is_given(parse: Parse, table: Table, column: i32) -> bool {
    takes_stored(parse.db())
        && table.columns().get(column).is_some_and(|it| it.flags().has(COLFLAG_STORED))
        && parse.insert_names(table, column)
}

/// Marks as computed the generated columns that a load gives, and those that nothing stores. The
/// latter hold a 0, which passes `NOT NULL`. They are computed after all for the sake of a `CHECK`.
#[unsafe(export_name = "twSkipGenerated")]
extern "C" fn skip_generated(parse: Parse, table: Table, row: i32) {
    let db = parse.db();
    if !takes_stored(db) {
        return;
    }
    let Some(needs) = Needs::of_all_trees(db, table) else { return };
    for (place, column) in table.columns().numbered() {
        let is_unused = column.flags().has(COLFLAG_VIRTUAL)
            && !needs.contains(place)
            && db.flags().has(SQLITE_IgnoreChecks);
        if is_unused {
            parse.vdbe().add(OP_Integer, [0, row + table.storage_place(place)]);
        }
        if is_unused || is_given(parse, table, place) {
            column.flags_mut().remove(COLFLAG_NOTAVAIL);
        }
    }
}

/// A load makes a virtual table's shadow tables itself. The constructor may look for other tables,
/// which may come later or be gone.
#[unsafe(export_name = "twSkipsConstructor")]
extern "C" fn skips_constructor(db: Db, table: Table) -> bool {
    db.is_loading() && table.module(db).is_some_and(|it| it.methods().have_shadow_tables())
}

/// Text that spells -2^63 as a real is stored as that real, which a second conversion would make an
/// integer. Every other value comes through its column's affinity twice as it does once. To save a
/// call for each real that is stored, the patch asks only about those that are nearly so low.
#[unsafe(export_name = "twStaysReal")]
extern "C" fn stays_real(value: Value) -> bool {
    value.real() == Some(i64::MIN as f64) && value.db().is_some_and(Db::is_loading)
}

/// A value that a load computes has had no conversion yet, so that real becomes an integer after all.
#[unsafe(export_name = "twConvertComputed")]
extern "C" fn convert_computed(parse: Parse, column: Column, register: i32) {
    let makes_integers = matches!(column.affinity(), SQLITE_AFF_NUMERIC | SQLITE_AFF_INTEGER);
    if parse.db().is_loading() && makes_integers {
        let (v, least) = (parse.vdbe(), parse.new_registers(1));
        v.load_integer(i64::MIN, least);
        v.jump_over(OP_Ne, [least, 0, register], || {
            v.set_p5(u16::from(SQLITE_AFF_BLOB) | SQLITE_JUMPIFNULL);
            v.load_integer(i64::MIN, register);
        });
    }
}

/// SQLite converts a computed value once more as it stores it.
#[unsafe(export_name = "twConvertStored")]
extern "C" fn convert_stored(parse: Parse, table: Table, row: i32) {
    if parse.db().is_loading() {
        for (place, column) in computed_columns(parse, table) {
            convert_computed(parse, column, row + table.storage_place(place));
        }
    }
}

/// The stored generated columns that an `INSERT` doesn't give, after their places.
pub fn computed_columns(parse: Parse, table: Table) -> impl Iterator<Item = (i32, Column)> {
    stored_columns(table).filter(move |(place, _)| !is_given(parse, table, *place))
}

/// Up to 0.3.0, a `STRICT` table's rows could be given a new column's default of another type.
#[unsafe(export_name = "twLoadsDefault")]
extern "C" fn loads_default(db: Db, table: Table, column: Column, value: Value) -> bool {
    db.is_loading()
        && db.flags().has(SQLITE_IgnoreChecks)
        && !column.is_generated()
        && value.equals_constant(db, table.default_or_formula(column), column.affinity())
}

/// Whether a column's formula can tell JSON from text.
pub fn reads_subtypes(db: Db, table: Table, column: Column) -> bool {
    let function = |call: Expr| db.function(call.token()?, call.list().len());
    let reads = |node: Expr| {
        node.op() == TK_FUNCTION && function(node).is_some_and(|it| it.flags().has(SQLITE_SUBTYPE))
    };
    table.default_or_formula(column).is_some_and(|formula| formula.any_node(reads))
}

/// An `UPDATE` computes every stored column again, and the row's values have lost their JSON subtypes
/// by then. So one may change though its inputs don't, and its indexes must follow.
#[unsafe(export_name = "twMayComeOutOtherwise")]
extern "C" fn may_come_out_otherwise(db: Db, table: Table, place: i32) -> bool {
    let stored = table.columns().get(place).filter(|it| it.flags().has(COLFLAG_STORED));
    let may_matter = |it: &Column| Some(*it) == stored || it.flags().has(COLFLAG_VIRTUAL);
    stored.is_some()
        && table.columns().iter().filter(may_matter).any(|it| reads_subtypes(db, table, it))
}

/// Every other connection would compute other values and index entries for the same rows. If just
/// one index is `filled`, it need not be on the table's list yet.
#[unsafe(export_name = "twRefuseOtherLike")]
extern "C" fn refuse_other_like(parse: Parse, table: Table, filled: Option<Index>) {
    let db = parse.db();
    if !db.function(Text::of(c"like"), 2).is_some_and(|it| it.flags().has(SQLITE_FUNC_CASE)) {
        return;
    }
    let needs = match filled {
        Some(index) => Needs::of(db, table, [], [index]),
        None => Needs::of_all_trees(db, table),
    };
    if needs.is_some_and(|it| it.uses_like()) {
        parse.refuse(&[
            table.name().unwrap_or_default().bytes(),
            b" has a stored column or an index that uses LIKE, so it can't be written under \
              PRAGMA case_sensitive_like: turn that off, or use GLOB",
        ]);
    }
}
