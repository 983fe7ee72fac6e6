//! A statement's values, read where they lie. SQLite's own interface takes three or four calls for each.

use crate::sys::*;
use rusqlite::ffi::{sqlite3_stmt, sqlite3_value};
use rusqlite::types::ValueRef;
use std::ptr::NonNull;

/// The row that a statement has just stepped to.
///
/// # Safety
///
/// The statement must be live and at a row, and stay so for `'a`.
#[inline]
pub unsafe fn of_row<'a>(statement: NonNull<sqlite3_stmt>) -> impl Iterator<Item = ValueRef<'a>> {
    // SAFETY: as the caller promises.
    unsafe { Vdbe::from_raw(statement).row().iter().map(|value| value.borrow()) }
}

/// # Safety
///
/// `value` must stay valid and unchanged for `'a`.
#[inline]
pub unsafe fn borrow<'a>(value: NonNull<sqlite3_value>) -> ValueRef<'a> {
    // SAFETY: as the caller promises.
    unsafe { Value::from_raw(value).borrow() }
}

/// The size of what a statement's handle points to.
pub const STATEMENT_BYTES: usize = Vdbe::OWN_BYTES;

/// The start and size of the other pieces of memory that each run of a statement touches.
///
/// # Safety
///
/// The statement must be live.
#[inline]
pub unsafe fn memory_of(statement: NonNull<sqlite3_stmt>) -> [(*const u8, usize); 4] {
    // SAFETY: as the caller promises.
    unsafe { Vdbe::from_raw(statement) }.arrays()
}
