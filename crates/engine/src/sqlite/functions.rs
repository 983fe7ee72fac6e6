//! Puts [`crate::functions`] in the place of SQLite's own, and converts arguments as those do.

use super::handle::succeeded;
use super::{Halt, Handle, containing, with_host};
use crate::functions::pattern::{self, CASE_SENSITIVE_LIKE, GLOB, LIKE, Syntax};
use crate::functions::text::{self, Ends};
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};
use std::ffi::{CStr, c_int};
use std::{ptr, slice};
use tidewater_sqlite::limits::plan_as_like;

pub(super) fn register(handle: &Handle) -> rusqlite::Result<()> {
    define(handle, c"instr", 2, &Instr)?;
    define(handle, c"replace", 3, &Replace)?;
    define(handle, c"unhex", 2, &Unhex)?;
    define(handle, c"trim", 2, &Ends { left: true, right: true })?;
    define(handle, c"ltrim", 2, &Ends { left: true, right: false })?;
    define(handle, c"rtrim", 2, &Ends { left: false, right: true })?;
    define_pattern(handle, c"glob", 2, &GLOB)?;
    register_like(handle, false)
}

pub(super) fn register_like(handle: &Handle, is_case_sensitive: bool) -> rusqlite::Result<()> {
    let syntax = if is_case_sensitive { &CASE_SENSITIVE_LIKE } else { &LIKE };
    (2..=3).try_for_each(|arguments| define_pattern(handle, c"like", arguments, syntax))
}

trait Function {
    /// `None` leaves the result NULL, or the error that has been set.
    fn call(&self, call: &Call<'_>) -> Option<()>;
}

impl Function for Syntax {
    fn call(&self, call: &Call<'_>) -> Option<()> {
        let pattern = call.text(0);
        if pattern.map_or(0, <[u8]>::len) > call.limit(ffi::SQLITE_LIMIT_LIKE_PATTERN_LENGTH) {
            return call.fail(c"LIKE or GLOB pattern too complex");
        }
        let mut escape = None;
        if call.arguments.len() == 3 {
            escape = pattern::escape(call.text(2)?);
            if escape.is_none() {
                return call.fail(c"ESCAPE expression must be a single character");
            }
        }
        let matches = self.matches(pattern?, call.text(1)?, escape, &pace);
        call.give_integer(call.unless_stopped(matches)?.into())
    }
}

struct Instr;

impl Function for Instr {
    fn call(&self, call: &Call<'_>) -> Option<()> {
        let is_text = !(call.is_blob(0) && call.is_blob(1));
        call.give_integer(text::instr(call.bytes(0)?, call.bytes(1)?, is_text) as i64)
    }
}

struct Replace;

impl Function for Replace {
    fn call(&self, call: &Call<'_>) -> Option<()> {
        let (text, old) = (call.text(0)?, call.text(1)?);
        if matches!(old, [] | [0, ..]) {
            return call.give_text(text);
        }
        match text::replace(text, old, call.text(2)?, call.limit(ffi::SQLITE_LIMIT_LENGTH)) {
            Some(replaced) => call.give_text(&replaced),
            None => call.fail_as(ffi::SQLITE_TOOBIG),
        }
    }
}

impl Function for Ends {
    fn call(&self, call: &Call<'_>) -> Option<()> {
        call.give_text(call.unless_stopped(text::trim(
            call.text(0)?,
            call.text(1)?,
            self,
            &pace,
        ))?)
    }
}

struct Unhex;

impl Function for Unhex {
    fn call(&self, call: &Call<'_>) -> Option<()> {
        call.give_blob(&text::unhex(call.text(0)?, call.text(1)?)?)
    }
}

fn pace(steps: u64) -> Result<(), Halt> {
    with_host(|host| host.progress(steps)).unwrap_or(Ok(()))
}

fn define<F: Function>(
    handle: &Handle,
    name: &CStr,
    arguments: c_int,
    function: &'static F,
) -> rusqlite::Result<()> {
    let flags = ffi::SQLITE_UTF8 | ffi::SQLITE_DETERMINISTIC | ffi::SQLITE_INNOCUOUS;
    let (name, data) = (name.as_ptr(), ptr::from_ref(function).cast_mut().cast());
    // SAFETY: the connection is open, and the data lives for ever and is only read.
    succeeded(unsafe {
        let (db, run) = (handle.raw(), Some(run::<F> as _));
        ffi::sqlite3_create_function_v2(db, name, arguments, flags, data, run, None, None, None)
    })
}

fn define_pattern(
    handle: &Handle,
    name: &CStr,
    arguments: c_int,
    syntax: &'static Syntax,
) -> rusqlite::Result<()> {
    define(handle, name, arguments, syntax)?;
    // SAFETY: the function has just been defined, with data that the planner can read.
    unsafe { plan_as_like(handle.raw(), name, arguments, syntax.ignores_case) };
    Ok(())
}

unsafe extern "C" fn run<F: Function>(
    context: *mut sqlite3_context,
    count: c_int,
    arguments: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes that many arguments, and the data that `define` gave it.
    unsafe {
        let call = Call { context, arguments: slice::from_raw_parts(arguments, count as usize) };
        let function = &*ffi::sqlite3_user_data(context).cast::<F>();
        containing(|| function.call(&call)).unwrap_or_else(|| call.fail_as(ffi::SQLITE_INTERRUPT));
    }
}

/// Its pointers are live for as long as it is. Each argument may be read once.
struct Call<'a> {
    context: *mut sqlite3_context,
    arguments: &'a [*mut sqlite3_value],
}

impl Call<'_> {
    fn is_blob(&self, n: usize) -> bool {
        // SAFETY: the value is live.
        unsafe { ffi::sqlite3_value_type(self.arguments[n]) == ffi::SQLITE_BLOB }
    }

    /// `None` for NULL, or if SQLite is out of memory, which it then knows.
    fn text(&self, n: usize) -> Option<&[u8]> {
        // SAFETY: the value is live, and its bytes stay until it is next converted.
        unsafe { self.starting_at(ffi::sqlite3_value_text(self.arguments[n]), n) }
    }

    /// The same, but a blob stays one.
    fn bytes(&self, n: usize) -> Option<&[u8]> {
        if !self.is_blob(n) {
            return self.text(n);
        }
        // SAFETY: as for text. An empty blob has no address.
        let blob =
            unsafe { self.starting_at(ffi::sqlite3_value_blob(self.arguments[n]).cast(), n) };
        Some(blob.unwrap_or_default())
    }

    /// # Safety
    /// `start` must be null, or what SQLite has just given for this argument.
    unsafe fn starting_at(&self, start: *const u8, n: usize) -> Option<&[u8]> {
        // SAFETY: as the caller promises.
        (!start.is_null()).then(|| unsafe {
            slice::from_raw_parts(start, ffi::sqlite3_value_bytes(self.arguments[n]) as usize)
        })
    }

    fn limit(&self, which: c_int) -> usize {
        // SAFETY: the context is live, and a negative value changes nothing.
        unsafe { ffi::sqlite3_limit(ffi::sqlite3_context_db_handle(self.context), which, -1) as _ }
    }

    fn give_integer(&self, integer: i64) -> Option<()> {
        // SAFETY: the context is live.
        unsafe { ffi::sqlite3_result_int64(self.context, integer) };
        Some(())
    }

    fn give_text(&self, text: &[u8]) -> Option<()> {
        let (start, length) = (text.as_ptr().cast(), text.len() as c_int);
        // SAFETY: the context is live, and SQLite copies the text.
        unsafe { ffi::sqlite3_result_text(self.context, start, length, ffi::SQLITE_TRANSIENT()) };
        Some(())
    }

    fn give_blob(&self, blob: &[u8]) -> Option<()> {
        let (start, length) = (blob.as_ptr().cast(), blob.len() as c_int);
        // SAFETY: the context is live, and SQLite copies the blob.
        unsafe { ffi::sqlite3_result_blob(self.context, start, length, ffi::SQLITE_TRANSIENT()) };
        Some(())
    }

    fn fail(&self, message: &CStr) -> Option<()> {
        // SAFETY: the context is live, and SQLite copies the message.
        unsafe { ffi::sqlite3_result_error(self.context, message.as_ptr(), -1) };
        None
    }

    fn fail_as<T>(&self, code: c_int) -> Option<T> {
        // SAFETY: the context is live.
        unsafe { ffi::sqlite3_result_error_code(self.context, code) };
        None
    }

    fn unless_stopped<T>(&self, result: Result<T, Halt>) -> Option<T> {
        result.map_or_else(|Halt| self.fail_as(ffi::SQLITE_INTERRUPT), Some)
    }
}
