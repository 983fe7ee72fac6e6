//! A view of a value is a cast that converts only what a column of that type would have.

use super::{By, is_retyped, retyped};
use crate::clients::HIDDEN;
use crate::sys::*;
use rusqlite::ffi;
use std::ffi::CStr;

// The types that views cast to. SQLite takes each that starts with `NUM` for `NUMERIC`.
const TEXT: &CStr = c"__hidden__TEXT";
const WRITTEN: &CStr = c"__hidden__BLOB";
const REAL: &CStr = c"__hidden__NUMR";
pub const NUMBER: &CStr = c"__hidden__NUMB";
/// For a term that may only drive an automatic index.
pub const LOOSE: &CStr = c"__hidden__NUML";
/// For a value on its way into a column that its writer declares `REAL`, which rounds integers.
const STORED_REAL: &CStr = c"__hidden__REAL";

/// Stands for [`STORED_REAL`] in a program.
const ROUNDS: u8 = SQLITE_AFF_FLEXNUM;

pub fn view(db: Db, expr: Expr, affinity: u8) -> Expr {
    let name = match affinity {
        SQLITE_AFF_NUMERIC => NUMBER,
        SQLITE_AFF_REAL => REAL,
        SQLITE_AFF_TEXT => TEXT,
        _ => WRITTEN,
    };
    expr.enclosed(db, TK_CAST, Some(name))
}

/// The affinity is zero for a column that isn't retyped.
#[unsafe(export_name = "twView")]
extern "C" fn view_if_retyped(parse: Parse, expr: Option<Expr>, affinity: u8) -> Option<Expr> {
    expr.map(|expr| if affinity == 0 { expr } else { view(parse.db(), expr, affinity) })
}

/// What a view casts to, if the expression is one.
#[inline]
pub fn name_of(expr: Expr) -> Option<Text> {
    if expr.op() == TK_CAST { expr.token().filter(|it| it.starts_with(HIDDEN)) } else { None }
}

#[unsafe(export_name = "twIsView")]
pub extern "C" fn is_view(expr: Expr) -> bool {
    name_of(expr).is_some()
}

/// The retyped column that an expression is a view of, if it is one.
#[inline]
pub fn viewed(expr: Expr) -> Option<Column> {
    name_of(expr).and_then(|_| retyped(expr.left()?))
}

/// The type that a view converts to, or zero for any other expression.
#[unsafe(export_name = "twViewType")]
extern "C" fn type_of(expr: Expr) -> u8 {
    match name_of(expr) {
        None => 0,
        Some(name) if name.as_c_str() == STORED_REAL => ROUNDS,
        Some(name) if name.as_c_str() == REAL => SQLITE_AFF_REAL,
        Some(_) => expr.affinity(),
    }
}

/// Carries out a view. Unlike a `REAL` column it rounds no integer, so it keeps the order of keys.
#[unsafe(export_name = "twConvert")]
extern "C" fn convert(db: Db, value: Value, to: u8) -> i32 {
    // No numeric affinity changes an integer.
    if to < SQLITE_AFF_NUMERIC || value.integer().is_none() {
        value.apply_affinity(if to == ROUNDS { SQLITE_AFF_REAL } else { to }, db.encoding());
    }
    if let Some(integer) = value.integer()
        && (to == ROUNDS || (to == SQLITE_AFF_REAL && fits_a_real(integer)))
    {
        value.set_real(integer as f64);
    }
    if db.is_out_of_memory() { ffi::SQLITE_NOMEM } else { ffi::SQLITE_OK }
}

fn fits_a_real(integer: i64) -> bool {
    let bits = integer.unsigned_abs();
    let fits = |bits: u64| bits >> f64::MANTISSA_DIGITS == 0;
    fits(bits) || fits(bits >> bits.trailing_zeros())
}

/// Views a register in place.
pub fn code_view(v: Vdbe, register: i32, affinity: u8) {
    v.add(OP_Cast, [register, affinity.into(), affinity.into()]);
}

/// A value that a foreign key's action writes, as the client's type for the column would store it.
#[unsafe(export_name = "twAsStored")]
extern "C" fn as_stored(parse: Parse, expr: Option<Expr>, column: Column) -> Option<Expr> {
    expr.map(|expr| match By::Client.type_of(column) {
        _ if !is_retyped(column) => expr,
        SQLITE_AFF_REAL => expr.enclosed(parse.db(), TK_CAST, Some(STORED_REAL)),
        affinity => view(parse.db(), expr, affinity),
    })
}

/// The same for the row that an `UPDATE` of an SQL view hands its triggers.
#[unsafe(export_name = "twConvertForView")]
unsafe extern "C" fn convert_update(parse: Parse, table: Table, changes: Field<i32>, row: i32) {
    if table.kind() != TABTYP_VIEW {
        return;
    }
    // SAFETY: SQLite has a number for each column, which is negative if that isn't set.
    let changes = unsafe { Array::starting_at(changes, table.columns().len()) };
    for ((place, column), change) in table.columns().numbered().zip(changes.iter()) {
        if is_retyped(column) && change.get() >= 0 {
            let affinity = By::Client.type_of(column);
            let to = if affinity == SQLITE_AFF_REAL { ROUNDS } else { affinity };
            parse.vdbe().add(OP_Cast, [row + place, affinity.into(), to.into()]);
        }
    }
}
