//! The hooks that `limits.patch` adds to SQLite, for what its progress handler never hears of, and
//! the same for our own work on SQL text.

use super::{unwind, with_host};
use rusqlite::ffi::sqlite3;
use std::ffi::{c_char, c_int};
use std::sync::Once;
use tidewater_schema::sql::effort::Effort;

const LOOKS_TO_A_STEP: u64 = 4;

unsafe extern "C" {
    fn tidewater_set_limit_hooks(
        stops: extern "C" fn(i64) -> c_int,
        refused: extern "C" fn(),
        too_deep: extern "C" fn(),
    );

    /// Lets the planner use an index for a function, as for the built-in `LIKE` or `GLOB`.
    pub(super) fn tidewater_plan_as_like(
        db: *mut sqlite3,
        name: *const c_char,
        arguments: c_int,
        ignores_case: c_int,
    );
}

pub(super) fn install() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        // SAFETY: it stores three pointers atomically, and the functions live for ever.
        unsafe { tidewater_set_limit_hooks(stops, value_refused, too_deep) };
        tidewater_schema::sql::effort::report_to(pace_text);
    });
}

fn pace_text(effort: Effort) {
    let paced = with_host(|host| match effort {
        Effort::Looks(looks) => host.progress(looks / LOOKS_TO_A_STEP),
        Effort::Text(bytes) => host.rewritten(bytes),
    });
    paced.unwrap_or(Ok(())).unwrap_or_else(|halt| unwind(halt));
}

extern "C" fn stops(steps: i64) -> c_int {
    (with_host(|host| host.progress(steps as u64).is_err()) == Some(true)).into()
}

extern "C" fn value_refused() {
    with_host(|host| host.value_refused());
}

extern "C" fn too_deep() {
    with_host(|host| host.too_deep());
}
