//! Reports the work that SQLite does within one step, so that no statement can run for long unheard.
//! The engine decides what follows.

use crate::sys::*;
use rusqlite::ffi::sqlite3;
use std::ffi::CStr;
use std::sync::OnceLock;

/// SQLite calls these on the thread that runs the statement, and they must not panic.
pub struct Listener {
    /// Hears of work, in steps of the virtual machine, and says whether the statement must stop.
    pub stops: extern "C" fn(i64) -> bool,
    /// Hears that a running statement's virtual table was refused a value as too long to bind. FTS3
    /// and FTS4 don't look, and store `NULL` in its place.
    pub value_refused: extern "C" fn(),
    /// Hears that the lack of memory which follows is one of stack.
    pub too_deep: extern "C" fn(),
}

static LISTENER: OnceLock<Listener> = OnceLock::new();

/// The first listener stays for the life of the process.
pub fn report_to(listener: Listener) {
    LISTENER.get_or_init(|| listener);
}

#[unsafe(export_name = "twStops")]
extern "C" fn stops(steps: i64) -> bool {
    LISTENER.get().is_some_and(|it| (it.stops)(steps))
}

/// For a function that is about to be called. It may go over its longest argument once for each of
/// the others.
#[unsafe(export_name = "twStopsCall")]
extern "C" fn stops_call(call: Call) -> bool {
    const SHORT_BYTES: i32 = 256;
    const BYTES_IN_A_STEP: i64 = 16;
    let arguments = call.arguments();
    let mut longest = SHORT_BYTES;
    for argument in arguments.iter() {
        if let Some(bytes) = argument.get().byte_count().filter(|it| *it > longest) {
            std::hint::cold_path();
            longest = bytes;
        }
    }
    longest > SHORT_BYTES
        && stops(i64::from(longest) * i64::from(arguments.len()) / BYTES_IN_A_STEP)
}

#[unsafe(export_name = "twValueRefused")]
extern "C" fn report_refused_value() {
    if let Some(listener) = LISTENER.get() {
        (listener.value_refused)();
    }
}

pub(crate) fn report_too_deep() {
    if let Some(listener) = LISTENER.get() {
        (listener.too_deep)();
    }
}

/// Lets the planner use an index for a function, as for the built-in `LIKE` or `GLOB`. SQLite has no
/// public way to say so.
///
/// # Safety
///
/// The connection must be open, and the function's data must start as SQLite's `compareInfo` does.
pub unsafe fn plan_as_like(db: *mut sqlite3, name: &CStr, arguments: i32, ignores_case: bool) {
    // SAFETY: the caller has promised it.
    let db = unsafe { Db::from_raw(db) };
    if let Some(function) = Text::lend(name, |name| db.function(name, arguments)) {
        let case = if ignores_case { 0 } else { SQLITE_FUNC_CASE };
        function.flags_mut().insert(SQLITE_FUNC_LIKE | case);
    }
}
