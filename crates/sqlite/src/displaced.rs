//! Tells which deletes are of rows that a statement *displaces*: it replaces them, as they are in its way.
//!
//! A trigger's statement inherits the `OR REPLACE` of the statement that fires it, so the rows that it replaces
//! for that reason count too. Those that a trigger deletes, or replaces on its own account, don't.

use crate::sys::Parse;
use std::cell::Cell;

/// A flag of `OP_Delete`, beyond those that SQLite has.
const DISPLACES: i32 = 0x100;

thread_local!(static IS_DISPLACED: Cell<bool> = const { Cell::new(false) });

/// The flags for the delete of a row that is in the way of the write which is being compiled.
#[unsafe(export_name = "twDisplacing")]
extern "C" fn displacing(parse: Parse) -> i32 {
    if parse.trigger_table().is_none() || parse.inherits_replace() { DISPLACES } else { 0 }
}

/// Comes just before the pre-update hook hears of a delete.
#[unsafe(export_name = "twDeleting")]
extern "C" fn deleting(flags: i32) {
    IS_DISPLACED.set(flags & DISPLACES != 0);
}

/// Whether the row of the last delete on this thread was displaced. Ask in the pre-update hook.
pub fn is_displaced() -> bool {
    IS_DISPLACED.get()
}
